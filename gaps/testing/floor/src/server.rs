//! One thread of a server: primary for the writes that the gateway sends it, and follower for the rest.
//!
//! Invariant: a drive has one barrier under way, and the writes that end meanwhile share the next.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem;
use std::os::fd::AsRawFd;

use bytes::Bytes;
use holdfast_block::BLOCK_BYTES;
use holdfast_drive::{Buffer, Drive, Operation, Request};
use holdfast_runtime::now;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use slab::Slab;

use crate::SERVERS;
use crate::link::{FIRST_FREE_TOKEN, Kind, Links, Message};

/// The other links lead to the other servers.
const GATEWAY: usize = 0;

/// The link that a request came by, and its tag.
type Asker = (usize, u32);

enum Job {
    Write(Asker),
    Read(Asker),
    /// With the writes that it covers.
    Barrier(Vec<Asker>),
}

struct Ring {
    drive: Box<dyn Drive + Send>,
    next_block: u64,
    jobs: Slab<Job>,
    written: Vec<Asker>,
    is_syncing: bool,
}

impl Ring {
    fn place(&mut self, blocks: usize) -> u64 {
        let fits = self.next_block + blocks as u64 <= self.drive.blocks();
        let first = if fits { self.next_block } else { 0 };
        self.next_block = first + blocks as u64;
        first
    }

    fn start(&mut self, job: Job, operation: Operation) {
        self.drive.submit(now(), Request { tag: self.jobs.insert(job) as u64, operation });
    }

    /// Adds the requests that are over, with what they read.
    fn advance(&mut self, over: &mut Vec<(Asker, Bytes)>) -> anyhow::Result<()> {
        loop {
            self.drive.kick();
            while let Some(completion) = self.drive.poll(now()) {
                completion.result?;
                match self.jobs.remove(completion.tag as usize) {
                    Job::Write(asker) => self.written.push(asker),
                    Job::Read(asker) => {
                        over.push((asker, Bytes::copy_from_slice(&completion.buffer)))
                    }
                    Job::Barrier(covered) => {
                        self.is_syncing = false;
                        over.extend(covered.into_iter().map(|asker| (asker, Bytes::new())));
                    }
                }
            }
            if self.is_syncing || self.written.is_empty() {
                return Ok(());
            }
            self.is_syncing = true;
            let covered = mem::take(&mut self.written);
            self.start(Job::Barrier(covered), Operation::Barrier);
        }
    }
}

pub struct Server {
    pub links: Links,
    rings: Vec<Ring>,
    last_ring: usize,
    /// For each write that it is primary for, how many copies are not durable yet.
    missing: BTreeMap<u32, usize>,
}

impl Server {
    pub fn new(links: Links, drives: Vec<Box<dyn Drive + Send>>) -> anyhow::Result<Self> {
        for fd in drives.iter().filter_map(|drive| drive.wake_fd()) {
            let source = &mut SourceFd(&fd.as_raw_fd());
            links.registry().register(source, Token(FIRST_FREE_TOKEN), Interest::READABLE)?;
        }
        let ring = |drive| Ring {
            drive,
            next_block: 0,
            jobs: Slab::new(),
            written: Vec::new(),
            is_syncing: false,
        };
        let rings = drives.into_iter().map(ring).collect();
        Ok(Self { links, rings, last_ring: 0, missing: BTreeMap::new() })
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let (mut messages, mut ready, mut over) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            ready.clear();
            self.links.wait(&mut messages, &mut ready)?;
            messages.drain(..).for_each(|(link, message)| self.handle(link, message));
            // The followers have the longer way to go, so their copies leave before the drives start.
            self.links.flush()?;
            self.rings.iter_mut().try_for_each(|ring| ring.advance(&mut over))?;
            for ((link, tag), data) in over.drain(..) {
                match link == GATEWAY && data.is_empty() {
                    true => self.count_copy(tag),
                    false => self.links.send(link, &Message::done(tag, data)),
                }
            }
            self.links.flush()?;
        }
    }

    fn handle(&mut self, link: usize, mut message: Message) {
        let asker = (link, message.tag);
        match message.kind {
            Kind::Write => {
                self.missing.insert(message.tag, SERVERS);
                message.kind = Kind::Copy;
                (GATEWAY + 1..SERVERS).for_each(|follower| self.links.send(follower, &message));
                self.handle(link, message);
            }
            Kind::Copy => {
                let (ring, buffer) = (self.next_ring(), Buffer::copy_of(&message.data));
                let block = ring.place(buffer.blocks());
                ring.start(Job::Write(asker), Operation::Write { block, buffer, fua: false });
            }
            Kind::Read => {
                let buffer = Buffer::zeroed((message.read_bytes as usize).div_ceil(BLOCK_BYTES));
                let ring = self.next_ring();
                let block = ring.place(buffer.blocks());
                ring.start(Job::Read(asker), Operation::Read { block, buffer });
            }
            Kind::Check => self.links.send(link, &Message::done(message.tag, Bytes::new())),
            Kind::Done => self.count_copy(message.tag),
        }
    }

    fn next_ring(&mut self) -> &mut Ring {
        self.last_ring = (self.last_ring + 1) % self.rings.len();
        &mut self.rings[self.last_ring]
    }

    fn count_copy(&mut self, tag: u32) {
        match self.missing.remove(&tag).expect("each copy is reported once") {
            1 => self.links.send(GATEWAY, &Message::done(tag, Bytes::new())),
            missing => drop(self.missing.insert(tag, missing - 1)),
        }
    }
}
