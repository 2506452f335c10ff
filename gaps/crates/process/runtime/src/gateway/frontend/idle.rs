//! A connection over TCP that was idle when the gateway reloaded.
//!
//! Invariant: it is never served, and ends as soon as its client sends anything, which makes that redial.
//! Until then it shows that the client is still there, so no second one can pass for it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use holdfast_block::Time;
use holdfast_gateway::{Asked, Completion, Lane};
use holdfast_map::AttachmentId;
use holdfast_nbd::server::Export;
use mio::Interest;
use mio::net::TcpStream;

use super::socket::Socket;
use super::{End, Frontend, Input, Seat, Signal};

pub struct IdleConnection {
    pub attachment: AttachmentId,
    /// The client's certificates, in DER, if it used TLS.
    pub chain: Option<Vec<Vec<u8>>>,
    pub socket: OwnedFd,
}

struct Idle {
    attachment: AttachmentId,
    socket: TcpStream,
}

impl IdleConnection {
    pub fn resume(self, Seat { token, registry, .. }: Seat) -> io::Result<Box<dyn Frontend>> {
        let mut socket = TcpStream::from(self.socket);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Box::new(Idle { attachment: self.attachment, socket }))
    }
}

impl Frontend for Idle {
    fn asked(&self) -> Option<Asked> {
        Some(Asked::Attachment(self.attachment))
    }

    fn accept(&mut self, _: bool) {}

    fn refuse(self: Box<Self>, _: &str) {}

    fn wake(&mut self, _: Signal) -> Result<(), End> {
        Err(End::Left)
    }

    fn probe(&self) -> io::Result<()> {
        self.socket.probe()
    }

    fn idle_socket(&self) -> Option<io::Result<OwnedFd>> {
        Some(self.socket.as_fd().try_clone_to_owned())
    }

    fn input(&self) -> Input {
        Input::Quiet
    }

    fn rest(&mut self) -> Result<(), End> {
        Ok(())
    }

    fn has_room(&self) -> bool {
        true
    }

    fn read(&mut self, _: &mut Lane) -> Result<Input, End> {
        Ok(Input::Quiet)
    }

    fn complete(&mut self, _: &mut Lane, _: Completion) -> Result<(), End> {
        unreachable!("it submits nothing")
    }

    fn has_output(&self) -> bool {
        false
    }

    fn send(&mut self, _: &mut Lane) -> Result<Option<Time>, End> {
        Ok(None)
    }

    fn update(&mut self, _: &Export) {}

    fn held_bytes(&self) -> usize {
        0
    }

    fn close(self: Box<Self>) -> bool {
        false
    }
}
