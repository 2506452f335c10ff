//! Replaces the running program with a newly installed one, without closing its NBD sockets or connections.
//!
//! Invariant: a guest that redials meanwhile waits in a socket's backlog. Refused even once, QEMU
//! would sleep for a second. The sockets travel as messages on the successor's standard input.
//! Each is one byte, which says what its descriptors are. A program closes those of a kind that it does not know.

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
use holdfast_gateway::Origin;
use holdfast_map::AttachmentId;
use nix::sys::signal::{SigSet, Signal};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;

use super::frontend::{IdleConnection, PassedClient, PassedConnection};

const HEIR: &str = "HOLDFAST_INHERITS_SOCKETS";
/// Linux allows 253.
const PER_MESSAGE: usize = 250;
const SPACE: usize = rustix::cmsg_space!(ScmRights(PER_MESSAGE));

const LISTENERS: u8 = 0;
const IDLE_CONNECTIONS: u8 = 1;
/// A file that says whose those are, in their order.
const OWNERS: u8 = 2;
const OWNERS_FORMAT: Format = Format::introduced_later("idle connections", &[(1, Release::THREE)]);
const PASSED_CONNECTIONS: u8 = 3;
/// Likewise.
const CLIENTS: u8 = 4;
const CLIENTS_FORMAT: Format =
    Format::introduced_later("passed connections", &[(1, Release::FOUR)]);

type Owners = Vec<(AttachmentId, Option<Vec<Vec<u8>>>)>;

/// On their way from the last program to the lanes, or from the lanes to the next.
#[derive(Default)]
pub struct Connections {
    pub passed: Vec<PassedConnection>,
    /// Over TCP. One may be in both lists, since the next program may be unable to go on with it.
    pub idle: Vec<IdleConnection>,
}

/// Returns only if it fails.
pub fn exec(program: &Path, listeners: &[OwnedFd], connections: &Connections) -> io::Error {
    let mut command = Command::new(program);
    command.args(std::env::args_os().skip(1)).env_remove(HEIR);
    match bequeath(listeners, connections) {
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

fn bequeath(
    listeners: &[OwnedFd],
    Connections { passed, idle }: &Connections,
) -> io::Result<UnixStream> {
    let (outbox, inbox) = UnixStream::pair()?;
    send(&outbox, LISTENERS, listeners.iter().map(AsFd::as_fd))?;
    send(&outbox, IDLE_CONNECTIONS, idle.iter().map(|it| it.socket.as_fd()))?;
    let owners: Owners = idle.iter().map(|it| (it.attachment, it.chain.clone())).collect();
    let owners = OWNERS_FORMAT.encode(Release::THREE, &owners).expect("they are plain");
    send_file(&outbox, OWNERS, &owners)?;
    let clients = Vec::from_iter(passed.iter().map(|it| &it.client));
    let clients = CLIENTS_FORMAT.encode(Release::FOUR, &clients).map_err(io::Error::other);
    let sent = send(&outbox, PASSED_CONNECTIONS, passed.iter().map(|it| it.socket.as_fd()));
    if let Err(error) = sent.and_then(|()| send_file(&outbox, CLIENTS, &clients?)) {
        tracing::warn!("clients will have to redial: {error}");
    }
    Ok(inbox)
}

fn send_file(outbox: &UnixStream, kind: u8, bytes: &[u8]) -> io::Result<()> {
    let file = File::from(memfd_create("holdfast-clients", MemfdFlags::CLOEXEC)?);
    file.write_all_at(bytes, 0)?;
    send(outbox, kind, [file.as_fd()])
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

/// Pairs each entry of the file with its socket. If any is missing, nobody can say which is whose.
fn pair<T: DeserializeOwned>(
    format: &Format,
    (file, sockets): (Option<OwnedFd>, Vec<OwnedFd>),
) -> impl Iterator<Item = (T, OwnedFd)> + use<T> {
    let read = |file| {
        let mut bytes = Vec::new();
        File::from(file).read_to_end(&mut bytes)?;
        let entries: Vec<T> = format.decode(&bytes).map_err(io::Error::other)?;
        let is_whole = entries.len() == sockets.len();
        is_whole.then_some(entries).ok_or_else(|| io::Error::other("some did not arrive"))
    };
    let entries = file.map(read).transpose();
    let entries = entries.inspect_err(|error| tracing::warn!("closing connections: {error}"));
    entries.ok().flatten().unwrap_or_default().into_iter().zip(sockets)
}

/// What the last program in this process left, if there was one.
pub fn inherit(serves_plain_tcp: bool) -> (Vec<UnixListener>, Connections) {
    let (mut listeners, mut idle, mut passed) =
        (Vec::new(), (None, Vec::new()), (None, Vec::new()));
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
                IDLE_CONNECTIONS => idle.1.extend(fds),
                OWNERS => idle.0 = fds.next(),
                PASSED_CONNECTIONS => passed.1.extend(fds),
                CLIENTS => passed.0 = fds.next(),
                _ => {}
            }
        }
    }
    let is_remote = |it: &PassedClient| it.origin() == Origin::Remote;
    let passed: Vec<_> = pair(&CLIENTS_FORMAT, passed)
        .filter(|(client, _)| serves_plain_tcp || !is_remote(client))
        .map(|(client, socket)| PassedConnection { client, socket })
        .collect();
    let goes_on = |id| passed.iter().any(|it| is_remote(&it.client) && it.client.attachment == id);
    let idle = pair(&OWNERS_FORMAT, idle)
        .map(|((attachment, chain), socket)| IdleConnection { attachment, chain, socket })
        .filter(|it| !goes_on(it.attachment))
        .collect();
    (listeners, Connections { passed, idle })
}

#[test]
fn golden_bytes() {
    holdfast_golden::fixed("reload-kinds", &[LISTENERS, IDLE_CONNECTIONS, OWNERS]);
    holdfast_golden::values::<Owners>("reload-idle-connections");
    holdfast_golden::fixed("reload-passed-kinds", &[PASSED_CONNECTIONS, CLIENTS]);
    holdfast_golden::values::<Vec<PassedClient>>("reload-passed-connections");
}
