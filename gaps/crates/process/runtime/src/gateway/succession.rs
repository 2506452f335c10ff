//! Replaces the running program with a newly installed one, without closing its NBD sockets.
//!
//! Invariant: a guest that redials meanwhile waits in a socket's backlog. Refused even once, QEMU
//! would sleep for a second. The sockets travel as messages on the successor's standard input.
//! Each is one byte, which says what its descriptors are. Release 2 closes all but the listeners.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use holdfast_format::{Format, Release};
use holdfast_map::AttachmentId;
use nix::sys::signal::{SigSet, Signal};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

use super::frontend::IdleConnection;

const HEIR: &str = "HOLDFAST_INHERITS_SOCKETS";
/// Linux allows 253.
const PER_MESSAGE: usize = 250;
const SPACE: usize = rustix::cmsg_space!(ScmRights(PER_MESSAGE));

const LISTENERS: u8 = 0;
const IDLE_CONNECTIONS: u8 = 1;
/// A file that says whose those are, in their order.
const OWNERS: u8 = 2;
const OWNERS_FORMAT: Format = Format::introduced_later("idle connections", &[(1, Release::THREE)]);

type Owners = Vec<(AttachmentId, Option<Vec<Vec<u8>>>)>;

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
    send(&outbox, LISTENERS, listeners.iter().map(AsFd::as_fd))?;
    send(&outbox, IDLE_CONNECTIONS, idle.iter().map(|it| it.socket.as_fd()))?;
    let owners: Owners = idle.iter().map(|it| (it.attachment, it.chain.clone())).collect();
    let file = File::from(memfd_create("holdfast-owners", MemfdFlags::CLOEXEC)?);
    file.write_all_at(&OWNERS_FORMAT.encode(Release::THREE, &owners).expect("they are plain"), 0)?;
    send(&outbox, OWNERS, [file.as_fd()])?;
    Ok(inbox)
}

fn send<'a>(
    outbox: &UnixStream,
    kind: u8,
    all: impl IntoIterator<Item = BorrowedFd<'a>>,
) -> io::Result<()> {
    for some in Vec::from_iter(all).chunks(PER_MESSAGE) {
        let mut space = [MaybeUninit::uninit(); SPACE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(some)));
        sendmsg(outbox, &[IoSlice::new(&[kind])], &mut control, SendFlags::DONTWAIT)?;
    }
    Ok(())
}

fn read_owners(file: OwnedFd) -> io::Result<Owners> {
    let mut bytes = Vec::new();
    File::from(file).read_to_end(&mut bytes)?;
    OWNERS_FORMAT.decode(&bytes).map_err(io::Error::other)
}

/// What the last program in this process left, if there was one.
pub fn inherit() -> (Vec<UnixListener>, Vec<IdleConnection>) {
    let (mut listeners, mut sockets, mut owners) = (Vec::new(), Vec::new(), Owners::new());
    while std::env::var_os(HEIR).is_some() {
        let (mut space, mut kind) = ([MaybeUninit::uninit(); SPACE], [0]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let received = recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut kind)], &mut control, flags);
        if !received.is_ok_and(|message| message.bytes > 0) {
            break;
        }
        for message in control.drain() {
            let RecvAncillaryMessage::ScmRights(mut fds) = message else { continue };
            match kind[0] {
                LISTENERS => listeners.extend(fds.map(UnixListener::from)),
                IDLE_CONNECTIONS => sockets.extend(fds),
                OWNERS => match fds.next().map(read_owners).transpose() {
                    Ok(found) => owners = found.unwrap_or_default(),
                    Err(error) => tracing::warn!("closing the idle connections: {error}"),
                },
                _ => {}
            }
        }
    }
    let idle = owners.into_iter().zip(sockets);
    let idle =
        idle.map(|((attachment, chain), socket)| IdleConnection { attachment, chain, socket });
    (listeners, idle.collect())
}

#[test]
fn golden_bytes() {
    holdfast_golden::fixed("reload-kinds", &[LISTENERS, IDLE_CONNECTIONS, OWNERS]);
    holdfast_golden::values::<Owners>("reload-idle-connections");
}
