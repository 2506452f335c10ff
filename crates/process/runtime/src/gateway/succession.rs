//! Replaces the running program with a newly installed one, without closing its NBD sockets.
//!
//! Invariant: a guest that redials meanwhile waits in a socket's backlog. Refused even once, QEMU
//! would sleep for a second. The sockets travel as messages on the successor's standard input.
//! Each begins with a byte, which is 0 for listeners. Otherwise it counts idle connections, whose attachments'
//! ids follow. Release 2 passes over those, and closes the connections.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use holdfast_block::VolumeId;
use holdfast_map::AttachmentId;
use nix::sys::signal::{SigSet, Signal};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};

use super::frontend::IdleConnection;

const HEIR: &str = "HOLDFAST_INHERITS_SOCKETS";
/// Linux allows 253.
const PER_MESSAGE: usize = 250;
const SPACE: usize = rustix::cmsg_space!(ScmRights(PER_MESSAGE));

/// Returns only if it fails.
pub fn exec(program: &Path, listeners: &[OwnedFd], idle: &[IdleConnection]) -> io::Error {
    let mut command = Command::new(program);
    command.args(std::env::args_os().skip(1)).env_remove(HEIR);
    match bequeath(listeners, idle) {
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

fn bequeath(listeners: &[OwnedFd], idle: &[IdleConnection]) -> io::Result<UnixStream> {
    let (outbox, inbox) = UnixStream::pair()?;
    for listeners in listeners.chunks(PER_MESSAGE) {
        send(&outbox, &[0], &Vec::from_iter(listeners.iter().map(AsFd::as_fd)))?;
    }
    for idle in idle.chunks(PER_MESSAGE) {
        let words = idle.iter().flat_map(|it| [it.attachment.volume.0, it.attachment.number]);
        let bytes = [idle.len() as u8].into_iter().chain(words.flat_map(u64::to_le_bytes));
        let sockets = idle.iter().map(|it| it.socket.as_fd());
        send(&outbox, &Vec::from_iter(bytes), &Vec::from_iter(sockets))?;
    }
    Ok(inbox)
}

fn send(outbox: &UnixStream, bytes: &[u8], sockets: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(sockets)));
    match sendmsg(outbox, &[IoSlice::new(bytes)], &mut control, SendFlags::DONTWAIT)? {
        sent if sent == bytes.len() => Ok(()),
        _ => Err(io::ErrorKind::WriteZero.into()),
    }
}

/// What the last program in this process left, if there was one.
pub fn inherit() -> (Vec<UnixListener>, Vec<IdleConnection>) {
    let (mut listeners, mut idle) = (Vec::new(), Vec::new());
    while std::env::var_os(HEIR).is_some() {
        let (mut space, mut count) = ([MaybeUninit::uninit(); SPACE], [0]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let received =
            recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut count)], &mut control, flags);
        if !received.is_ok_and(|message| message.bytes > 0) {
            break;
        }
        let mut sockets = Vec::new();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(fds) = message {
                sockets.extend(fds);
            }
        }
        let mut ids = vec![[[0; 8]; 2]; count[0].into()];
        if ids.is_empty() {
            listeners.extend(sockets.into_iter().map(UnixListener::from));
        } else if recv(io::stdin(), ids.as_flattened_mut().as_flattened_mut(), flags).is_ok() {
            idle.extend(ids.into_iter().zip(sockets).map(|(id, socket)| {
                let [volume, number] = id.map(u64::from_le_bytes);
                IdleConnection {
                    attachment: AttachmentId { volume: VolumeId(volume), number },
                    socket,
                }
            }));
        }
    }
    (listeners, idle)
}
