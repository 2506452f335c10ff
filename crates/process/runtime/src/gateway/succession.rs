//! Replaces the running program with a newly installed one, without closing its NBD sockets.
//!
//! Invariant: a guest that redials meanwhile waits in a socket's backlog. Refused even once, QEMU
//! would sleep for a second. The sockets travel as messages on the successor's standard input.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::{SigSet, Signal};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

const HEIR: &str = "HOLDFAST_INHERITS_SOCKETS";
/// Linux allows 253.
const PER_MESSAGE: usize = 250;
const SPACE: usize = rustix::cmsg_space!(ScmRights(PER_MESSAGE));

/// Returns only if it fails.
pub fn exec(program: &Path, listeners: &[OwnedFd]) -> io::Error {
    let mut command = Command::new(program);
    command.args(std::env::args_os().skip(1)).env_remove(HEIR);
    match bequeath(listeners) {
        Ok(inbox) => _ = command.env(HEIR, "1").stdin(OwnedFd::from(inbox)),
        Err(error) => tracing::warn!("guests will have to redial: {error}"),
    }
    // A second request to reload would end the successor, until it has begun to catch them.
    if let Err(error) = SigSet::from(Signal::SIGHUP).thread_block() {
        return error.into();
    }
    crate::Log::drain();
    command.exec()
}

fn bequeath(listeners: &[OwnedFd]) -> io::Result<UnixStream> {
    let (outbox, inbox) = UnixStream::pair()?;
    for listeners in listeners.chunks(PER_MESSAGE) {
        let listeners: Vec<_> = listeners.iter().map(AsFd::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); SPACE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&listeners)));
        sendmsg(&outbox, &[IoSlice::new(&[0])], &mut control, SendFlags::DONTWAIT)?;
    }
    Ok(inbox)
}

/// What the last program in this process left, if there was one.
pub fn inherit() -> Vec<UnixListener> {
    let mut listeners = Vec::new();
    while std::env::var_os(HEIR).is_some() {
        let (mut space, mut byte) = ([MaybeUninit::uninit(); SPACE], [0]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let received = recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut byte)], &mut control, flags);
        if !received.is_ok_and(|message| message.bytes > 0) {
            break;
        }
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(fds) = message {
                listeners.extend(fds.map(UnixListener::from));
            }
        }
    }
    listeners
}
