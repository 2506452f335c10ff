//! Messages on the control socket. The `vhost` crate's own handler waits for the rest of a message
//! and cannot put off a reply, which a thread that serves many guests must do the other way round.
//!
//! Invariant: it never waits, and never reads past the end of a message, so that descriptors stay
//! with the message that they came with.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use vhost::vhost_user::message::{FrontendReq, MAX_MSG_SIZE, VhostUserHeaderFlag as Flag};
use vm_memory::ByteValued;

use super::foreign::Keeper;
use crate::Error;
use crate::memory::MAX_REGIONS;

/// Three words: the request, flags, and the body's length.
const HEADER_BYTES: usize = 12;
const VERSION: u32 = 1;
/// The kernel's limit. Any that found no room it would close, on this thread.
const MOST_PASSED: usize = 253;

pub struct Message {
    pub request: FrontendReq,
    pub wants_ack: bool,
    pub body: Vec<u8>,
    pub files: Vec<OwnedFd>,
}

impl Message {
    pub fn read<T: ByteValued + Default>(&self, offset: usize) -> Result<T, Error> {
        let (mut value, short) = (T::default(), Error::Protocol("a message is too short"));
        let bytes = self.body.get(offset..offset + size_of::<T>()).ok_or(short)?;
        value.as_mut_slice().copy_from_slice(bytes);
        Ok(value)
    }

    pub fn take_file(&mut self) -> Result<OwnedFd, Error> {
        self.files.pop().ok_or(Error::Protocol("a message lacks its file descriptor"))
    }
}

/// What has come of the next message.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    files: Vec<OwnedFd>,
    /// The last message's last byte is still in the socket.
    has_left_a_byte: bool,
}

impl Inbox {
    /// `None` means that the socket is empty.
    pub fn receive(
        &mut self,
        socket: impl AsFd,
        keeper: &mut Keeper,
    ) -> Result<Option<Message>, Error> {
        if std::mem::take(&mut self.has_left_a_byte) {
            self.fill(&socket, 1, keeper)?;
            self.bytes.clear();
        }
        if !self.fill(&socket, HEADER_BYTES, keeper)? {
            return Ok(None);
        }
        let [request, flags, length] =
            [0, 1, 2].map(|at| u32::from_ne_bytes(self.bytes.as_chunks().0[at]));
        if flags & !Flag::NEED_REPLY.bits() != VERSION || length as usize > MAX_MSG_SIZE {
            return Err(Error::Protocol("a message's header is malformed"));
        }
        let request = request.try_into().map_err(|_| Error::Protocol("a request is unknown"))?;
        // A stop takes the rings' mark away just before its reply. If the process dies between the two, the
        // unread byte gives QEMU an error in place of a plain end, and after an error it still reads the log.
        let leaves_a_byte = request == FrontendReq::GET_VRING_BASE && length > 0;
        let wanted = HEADER_BYTES + length as usize - usize::from(leaves_a_byte);
        if !self.fill(&socket, wanted, keeper)? || (leaves_a_byte && !self.peek(&socket)?) {
            return Ok(None);
        }
        let Self { mut bytes, files, .. } = std::mem::take(self);
        self.has_left_a_byte = leaves_a_byte;
        let (body, wants_ack) = (bytes.split_off(HEADER_BYTES), flags != VERSION);
        Ok(Some(Message { request, wants_ack, body, files }))
    }

    fn peek(&mut self, socket: impl AsFd) -> Result<bool, Error> {
        let mut byte = [0];
        match rustix::net::recv(socket, &mut byte, RecvFlags::DONTWAIT | RecvFlags::PEEK) {
            Err(Errno::AGAIN) => return Ok(false),
            Ok((0, _)) => return Err(Error::Closed),
            result => result?,
        };
        self.bytes.extend(byte);
        Ok(true)
    }

    fn fill(
        &mut self,
        socket: impl AsFd,
        wanted: usize,
        keeper: &mut Keeper,
    ) -> Result<bool, Error> {
        while self.bytes.len() < wanted {
            let mut room = vec![0; wanted - self.bytes.len()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_PASSED))];
            let mut extras = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let got = match recvmsg(&socket, &mut [IoSliceMut::new(&mut room)], &mut extras, flags)
            {
                Err(Errno::AGAIN) => return Ok(false),
                result => result?,
            };
            for extra in extras.drain() {
                if let RecvAncillaryMessage::ScmRights(files) = extra {
                    // Every one must reach the keeper, even after one that it refuses.
                    let vetted: Vec<_> = files.map(|file| keeper.vet(file)).collect();
                    self.files.extend(vetted.into_iter().collect::<Result<Vec<_>, _>>()?);
                }
            }
            if got.bytes == 0 {
                return Err(Error::Closed);
            } else if got.flags.contains(ReturnFlags::CTRUNC) || self.files.len() > MAX_REGIONS {
                return Err(Error::Protocol(
                    "a message has too many file descriptors, or the gateway may open no more",
                ));
            }
            self.bytes.extend(&room[..got.bytes]);
        }
        Ok(true)
    }
}

pub fn reply(socket: impl AsFd, request: FrontendReq, body: &[u8]) -> Result<(), Error> {
    send(socket, request.into(), Flag::REPLY, body, &[])
}

pub fn has_input(socket: impl AsFd) -> bool {
    rustix::io::ioctl_fionread(socket).is_ok_and(|bytes| bytes > 0)
}

/// QEMU waits for each reply before it asks again, so there is always room for a whole one.
pub fn send(
    socket: impl AsFd,
    request: u32,
    flags: Flag,
    body: &[u8],
    file: &[BorrowedFd],
) -> Result<(), Error> {
    let header = [request, flags.bits() | VERSION, body.len() as u32].map(u32::to_ne_bytes);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut extras = SendAncillaryBuffer::new(&mut space);
    assert!(file.is_empty() || extras.push(SendAncillaryMessage::ScmRights(file)));
    let parts = [IoSlice::new(header.as_flattened()), IoSlice::new(body)];
    match sendmsg(socket, &parts, &mut extras, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
        Ok(sent) if sent == HEADER_BYTES + body.len() => Ok(()),
        Ok(_) | Err(Errno::AGAIN) => Err(Error::Protocol("it does not read its replies")),
        Err(error) => Err(error.into()),
    }
}
