//! The model's gateway. It hashes what passes through it, and keeps nothing.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{Receiver, SyncSender};

use anyhow::Result;
use holdfast_block::ChecksumKey;
use rustix::event::{EventfdFlags, eventfd};

use super::links::{Kind, Links, Message, Outputs};
use super::{SERVERS, UP, hash};
use crate::closed_loop::{Request, Tag};

const REQUESTS_PER_TURN: usize = 32;
const GUEST_BUFFERS: usize = 8;

/// What vhost-user shares with a guest: a queue each way, its memory, and an interrupt.
pub struct Ring {
    requests: Receiver<(Tag, Request)>,
    answers: SyncSender<Tag>,
    memory: [Vec<u8>; GUEST_BUFFERS],
    interrupt: OwnedFd,
    owes_interrupt: bool,
}

impl Ring {
    pub fn new(
        requests: Receiver<(Tag, Request)>,
        answers: SyncSender<Tag>,
        bytes: usize,
    ) -> Result<Self> {
        let memory = std::array::from_fn(|_| vec![1; bytes]);
        let interrupt = eventfd(0, EventfdFlags::CLOEXEC)?;
        Ok(Self { requests, answers, memory, interrupt, owes_interrupt: false })
    }

    /// A write's data is copied out, since the guest could still change it.
    fn take<'a>(&mut self, copy: &'a mut Vec<u8>) -> Option<Message<'a>> {
        let (tag, request) = self.requests.try_recv().ok()?;
        copy.clear();
        if request == Request::Write {
            copy.extend_from_slice(&self.memory[usize::from(tag) % GUEST_BUFFERS]);
        }
        Some(Message { link: UP, kind: request.into(), tag, data: copy })
    }

    fn answer(&mut self, tag: Tag, data: &[u8]) -> Result<()> {
        self.memory[usize::from(tag) % GUEST_BUFFERS][..data.len()].copy_from_slice(data);
        self.owes_interrupt = true;
        Ok(self.answers.send(tag)?)
    }

    fn notify(&mut self) -> Result<()> {
        if std::mem::take(&mut self.owes_interrupt) {
            rustix::io::write(&self.interrupt, &1_u64.to_ne_bytes())?;
        }
        Ok(())
    }
}

pub struct Gateway {
    links: Links,
    /// Without one, the guest has a link.
    ring: Option<Ring>,
    key: ChecksumKey,
    copy: Vec<u8>,
}

impl Gateway {
    pub fn new(links: Links, ring: Option<Ring>) -> Self {
        Self { links, ring, key: ChecksumKey::new([1; 32]), copy: Vec::new() }
    }

    pub fn turn(&mut self) -> Result<()> {
        let Self { links, ring, key, copy } = self;
        links.receive(|outputs, message| pass_on(key, outputs, ring, message))?;
        ring.iter_mut().try_for_each(Ring::notify)?;
        for _ in 0..REQUESTS_PER_TURN {
            let Some(message) = ring.as_mut().and_then(|ring| ring.take(copy)) else { break };
            pass_on(key, &mut links.outputs, ring, message)?;
        }
        links.outputs.flush()?;
        ring.iter_mut().try_for_each(Ring::notify)
    }
}

fn pass_on(
    key: &ChecksumKey,
    outputs: &mut Outputs,
    ring: &mut Option<Ring>,
    Message { kind, tag, data, .. }: Message,
) -> Result<()> {
    hash(key, data);
    match (kind, ring) {
        (Kind::Write | Kind::Read, _) => {
            outputs.send(rand::random_range(0..SERVERS), kind, tag, data)
        }
        (_, Some(ring)) => ring.answer(tag, data),
        (_, None) => outputs.send(UP, Kind::Done, tag, data),
    }
}
