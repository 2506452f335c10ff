//! One thread's sockets. A message is encrypted in place with TLS's cipher, under a fixed key and
//! nonce: that costs the time, and keeps no secret.
//!
//! Invariant: nothing here waits.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustix::event::{Timespec, epoll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};

use super::UP;
use crate::closed_loop::{Request, Tag};

/// About what a real message has besides its data.
const HEADER_BYTES: usize = 64;
const READ_BYTES: usize = 256 << 10;
const WRITE_EARLY_BYTES: usize = 128 << 10;
/// Behind so much that has been handled, the rest of an input is moved to its front.
const HANDLED_BYTES: usize = 512 << 10;
/// Room for that, the largest message and a read.
const INPUT_BYTES: usize = 2 << 20;
/// The same for an output, whose rest can be far longer.
const SENT_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    Flush,
    Read,
    /// A write, passed on to a follower.
    Copy,
    /// The answer to any of those.
    Done,
}

const KINDS: [Kind; 5] = [Kind::Write, Kind::Flush, Kind::Read, Kind::Copy, Kind::Done];

impl From<Request> for Kind {
    fn from(request: Request) -> Self {
        KINDS[request as usize]
    }
}

pub struct Message<'a> {
    pub link: usize,
    pub kind: Kind,
    pub tag: Tag,
    pub data: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Secrecy {
    Plain,
    Encrypted,
}

impl Secrecy {
    fn cipher(self) -> Option<LessSafeKey> {
        let key = UnboundKey::new(&AES_128_GCM, &[7; 16]).expect("it has the cipher's length");
        (self == Self::Encrypted).then(|| LessSafeKey::new(key))
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; _])
}

struct Input {
    socket: OwnedFd,
    cipher: Option<LessSafeKey>,
    bytes: Vec<u8>,
    handled: usize,
    arrived: usize,
}

struct Output {
    socket: OwnedFd,
    cipher: Option<LessSafeKey>,
    bytes: Vec<u8>,
    sent: usize,
}

#[derive(Default)]
pub struct Outputs([Option<Output>; UP + 1]);

pub struct Links {
    poller: OwnedFd,
    inputs: [Option<Input>; UP + 1],
    pub outputs: Outputs,
}

impl Links {
    pub fn new() -> Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let (inputs, outputs) = Default::default();
        Ok(Self { poller, inputs, outputs })
    }

    pub fn add(&mut self, link: usize, socket: impl Into<OwnedFd>, secrecy: Secrecy) -> Result<()> {
        let (socket, name) = (socket.into(), epoll::EventData::new_u64(link as u64));
        epoll::add(&self.poller, &socket, name, epoll::EventFlags::IN)?;
        let (cipher, bytes) = (secrecy.cipher(), Vec::new());
        self.outputs.0[link] = Some(Output { socket: socket.try_clone()?, cipher, bytes, sent: 0 });
        let (cipher, bytes) = (secrecy.cipher(), vec![0; INPUT_BYTES]);
        self.inputs[link] = Some(Input { socket, cipher, bytes, handled: 0, arrived: 0 });
        Ok(())
    }

    /// Reads once from each socket that has something.
    pub fn receive(
        &mut self,
        mut handle: impl FnMut(&mut Outputs, Message) -> Result<()>,
    ) -> Result<()> {
        let mut room = [MaybeUninit::uninit(); UP + 1];
        let (events, _) = epoll::wait(&self.poller, &mut room, Some(&Timespec::default()))?;
        for link in events.iter().map(|event| { event.data }.u64() as usize) {
            let input = self.inputs[link].as_mut().expect("it was added");
            input.read()?;
            while let Some(message) = input.next(link)? {
                handle(&mut self.outputs, message)?;
            }
        }
        Ok(())
    }
}

impl Input {
    fn read(&mut self) -> Result<()> {
        if self.handled == self.arrived || self.handled > HANDLED_BYTES {
            self.bytes.copy_within(self.handled..self.arrived, 0);
            self.arrived -= std::mem::take(&mut self.handled);
        }
        let room = &mut self.bytes[self.arrived..][..READ_BYTES];
        self.arrived += recv(&self.socket, room, RecvFlags::DONTWAIT)?.1;
        Ok(())
    }

    fn next(&mut self, link: usize) -> Result<Option<Message<'_>>> {
        let unhandled = &mut self.bytes[self.handled..self.arrived];
        let Some((length, rest)) = unhandled.split_first_chunk_mut() else { return Ok(None) };
        let Some(mut body) = rest.get_mut(..u32::from_le_bytes(*length) as usize) else {
            return Ok(None);
        };
        self.handled += length.len() + body.len();
        if let Some(cipher) = &self.cipher {
            let opened = cipher.open_in_place(nonce(), Aad::empty(), body);
            body = opened.ok().context("a message is damaged")?;
        }
        let (kind, tag) = (KINDS[usize::from(body[0])], body[1]);
        Ok(Some(Message { link, kind, tag, data: &body[HEADER_BYTES..] }))
    }
}

impl Outputs {
    pub fn send(&mut self, link: usize, kind: Kind, tag: Tag, data: &[u8]) -> Result<()> {
        let output = self.0[link].as_mut().expect("it was added");
        let seal_bytes = output.cipher.as_ref().map_or(0, |it| it.algorithm().tag_len());
        output.bytes.extend(((HEADER_BYTES + data.len() + seal_bytes) as u32).to_le_bytes());
        let start = output.bytes.len();
        output.bytes.extend([kind as u8, tag]);
        output.bytes.resize(start + HEADER_BYTES, 0);
        output.bytes.extend_from_slice(data);
        if let Some(cipher) = &output.cipher {
            let body = &mut output.bytes[start..];
            let seal = cipher.seal_in_place_separate_tag(nonce(), Aad::empty(), body);
            output.bytes.extend_from_slice(seal.ok().context("a message is too long")?.as_ref());
        }
        if output.bytes.len() > WRITE_EARLY_BYTES { self.flush() } else { Ok(()) }
    }

    /// Writes once to each socket that has something to be sent.
    pub fn flush(&mut self) -> Result<()> {
        for output in self.0.iter_mut().flatten().filter(|it| !it.bytes.is_empty()) {
            match send(&output.socket, &output.bytes[output.sent..], SendFlags::DONTWAIT) {
                Err(Errno::AGAIN) => {}
                sent => output.sent += sent?,
            }
            if output.sent == output.bytes.len() || output.sent > SENT_BYTES {
                output.bytes.drain(..std::mem::take(&mut output.sent));
            }
        }
        Ok(())
    }
}
