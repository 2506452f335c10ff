//! A hostile guest, and a hostile QEMU, in front of a vhost-user-blk device.
//!
//! Invariant: only commands that fit the disk come out, and no two under way have the same tag.

use std::fs::File;
use std::io::{IoSlice, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_golden::input::Input;
use holdfast_vhost::{Closer, Command, Device, Disk, Error, Migrations, Outcome, Tag, Taken};
use mio::net::UnixStream;
use mio::{Poll, Token};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::Deserialize;

const DISK_BYTES: u64 = 1 << 36;
const MEMORY_BYTES: u64 = 0x10000;
/// Both queues are here, with room for 256 entries. Headers and data come after them.
const DESCRIPTORS: [u64; 2] = [0, 0x3000];
const AVAILABLE: u64 = 0x1000;
const USED: u64 = 0x2000;
const HEADERS: u64 = 0x6000;
const DATA: u64 = 0x8000;
const FLUSH_AND_EVENT_INDEX: u64 = 1 << 9 | 1 << 29;
const NEXT: u16 = 1;
const WRITABLE: u16 = 2;

#[derive(Deserialize)]
enum Step {
    Raw(Bytes),
    Control {
        request: u8,
        wants_ack: bool,
        words: Vec<u64>,
        files: Vec<Passed>,
    },
    Stop {
        queue: bool,
    },
    Log {
        bytes: u64,
    },
    /// A well-formed chain, which the other steps can then spoil.
    Request {
        queue: bool,
        head: u8,
        kind: u8,
        sector: u64,
        length: u32,
        range: (u64, u64),
    },
    Descriptor {
        index: u16,
        address: u64,
        length: u32,
        flags: u16,
        next: u16,
    },
    Offer {
        queue: bool,
        head: u16,
    },
    /// The guest writes in either ring, or anywhere.
    Scribble {
        page: u8,
        at: u16,
        value: u16,
    },
    Shrink(u16),
    Take(u8),
    Finish {
        nth: u8,
        fails: bool,
    },
    Defer(u8),
    Retry,
    WantKicks(bool),
    Grow,
    /// The gateway dies, and QEMU describes everything to the next.
    Restart {
        size_log2: u8,
        features: u64,
    },
}

#[derive(Deserialize)]
enum Passed {
    Memory,
    Event,
    Socket,
}

struct Guest {
    memory: File,
    offered: [u16; 2],
    ring_size: u16,
    read_only: bool,
}

struct Connection {
    device: Device,
    socket: UnixStream,
    event: OwnedFd,
    under_way: Vec<(Tag, Command)>,
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let Some((read_only, first)) = input.value::<(bool, u16)>() else { return };
    let memory = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).expect("a memfd"));
    memory.set_len(MEMORY_BYTES).expect("room for the guest");
    let mut guest = Guest { memory, offered: [first; 2], ring_size: 8, read_only };
    for table in DESCRIPTORS {
        guest.store(table + AVAILABLE + 2, &first.to_le_bytes());
        guest.store(table + USED + 2, &first.to_le_bytes());
    }
    let mut connection = Connection::open(&guest, FLUSH_AND_EVENT_INDEX);
    for step in input.steps() {
        if let Step::Restart { size_log2, features } = step {
            guest.ring_size = 256 >> (size_log2 % 9);
            connection = Connection::open(&guest, features ^ FLUSH_AND_EVENT_INDEX);
        } else if let Some(open) = &mut connection
            && open.take(&mut guest, step).and_then(|()| open.turn()).is_err()
        {
            connection = None;
        }
    }
}

impl Guest {
    fn store(&self, at: u64, bytes: &[u8]) {
        self.memory.write_all_at(bytes, at % MEMORY_BYTES).expect("room for the guest");
    }

    fn describe(&self, index: u64, address: u64, length: u32, flags: u16, next: u16) {
        let rest = u64::from(length) | u64::from(flags) << 32 | u64::from(next) << 48;
        self.store(index * 16, [address, rest].map(u64::to_le_bytes).as_flattened());
    }

    fn offer(&mut self, queue: usize, head: u16) {
        let (ring, index) = (DESCRIPTORS[queue] + AVAILABLE, self.offered[queue]);
        self.offered[queue] = index.wrapping_add(1);
        self.store(ring + 4 + 2 * u64::from(index % self.ring_size), &head.to_le_bytes());
        self.store(ring + 2, &self.offered[queue].to_le_bytes());
    }
}

impl Connection {
    fn open(guest: &Guest, features: u64) -> Option<Self> {
        let (socket, theirs) = UnixStream::pair().expect("a pair of sockets");
        let registry = Poll::new().and_then(|poll| poll.registry().try_clone()).expect("a poller");
        let disk = Disk {
            name: "disk".into(),
            serial: "disk".into(),
            size_bytes: DISK_BYTES,
            read_only: guest.read_only,
        };
        let (closer, migrations, tokens) =
            (Closer::trusting(), Migrations::default(), [0, 1].map(Token));
        let device =
            Device::new(theirs, disk, closer, migrations, Arc::new(registry), tokens).ok()?;
        let event = eventfd(0, EventfdFlags::CLOEXEC).expect("an eventfd");
        let mut this = Self { device, socket, event, under_way: Vec::new() };
        this.control(2, false, &[features], &[]);
        this.control(5, false, &[1, 0, MEMORY_BYTES, 0, 0], &[guest.memory.as_fd()]);
        for (queue, table) in (0..).zip(DESCRIPTORS) {
            this.control(8, false, &[queue | u64::from(guest.ring_size) << 32], &[]);
            this.control(9, false, &[queue, table, table + USED, table + AVAILABLE, 0], &[]);
            this.control(13, false, &[queue], &[this.event.as_fd()]);
            this.control(12, false, &[queue], &[this.event.as_fd()]);
        }
        this.turn().ok().map(|()| this)
    }

    fn control(&self, request: u8, wants_ack: bool, words: &[u64], files: &[BorrowedFd]) {
        let header = [request.into(), 1 | u32::from(wants_ack) << 3, 8 * words.len() as u32];
        let body = words.iter().flat_map(|word| word.to_ne_bytes());
        let header = header.into_iter().flat_map(u32::to_ne_bytes);
        self.send(&Vec::from_iter(header.chain(body)), files);
    }

    fn send(&self, bytes: &[u8], files: &[BorrowedFd]) {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(16))];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        extras.push(SendAncillaryMessage::ScmRights(files));
        // A full socket loses the message, which is one more way to be hostile.
        let _ = sendmsg(&self.socket, &[IoSlice::new(bytes)], &mut extras, SendFlags::NOSIGNAL);
    }

    fn turn(&mut self) -> Result<(), Error> {
        while self.device.converse()? | self.device.notify()? {}
        let _ = self.socket.read(&mut [0; 4096]);
        Ok(())
    }

    fn take(&mut self, guest: &mut Guest, step: Step) -> Result<(), Error> {
        match step {
            Step::Raw(bytes) => self.send(&bytes, &[]),
            Step::Control { request, wants_ack, words, files } => {
                let (socket, _other_end) = UnixStream::pair()?;
                let file = |passed: &Passed| match passed {
                    Passed::Memory => guest.memory.as_fd(),
                    Passed::Event => self.event.as_fd(),
                    Passed::Socket => socket.as_fd(),
                };
                self.control(request, wants_ack, &words, &Vec::from_iter(files.iter().map(file)));
            }
            Step::Stop { queue } => self.control(11, false, &[queue.into()], &[]),
            Step::Log { bytes } => {
                self.control(2, false, &[FLUSH_AND_EVENT_INDEX | 1 << 26], &[]);
                self.control(6, false, &[bytes, DATA], &[guest.memory.as_fd()]);
            }
            Step::Request { queue, head, kind, sector, length, range } => {
                let (queue, head) = (usize::from(queue), u16::from(head % 32) * 3);
                let first = DESCRIPTORS[queue] / 16 + u64::from(head);
                let header = HEADERS + u64::from(head) * 16;
                let words = [kind.into(), sector, range.0, range.1];
                guest.store(header, words.map(u64::to_le_bytes).as_flattened());
                let data = if length == 16 { header + 16 } else { DATA };
                let direction = if [0, 8].contains(&kind) { WRITABLE } else { 0 };
                guest.describe(first, header, 16, NEXT, head + 1);
                guest.describe(first + 1, data, length, NEXT | direction, head + 2);
                guest.describe(first + 2, header + 32, 1, WRITABLE, 0);
                guest.offer(queue, head);
            }
            Step::Descriptor { index, address, length, flags, next } => {
                guest.describe(index.into(), address, length, flags, next);
            }
            Step::Offer { queue, head } => guest.offer(queue.into(), head),
            Step::Scribble { page, at, value } => {
                guest.store(u64::from(page) << 12 | u64::from(at) << 1, &value.to_le_bytes());
            }
            Step::Shrink(bytes) => guest.memory.set_len(bytes.into())?,
            Step::Take(count) => (0..=count).try_for_each(|_| self.take_request(guest))?,
            Step::Finish { nth, fails } => match self.remove(nth) {
                Some((tag, _)) if fails => self.device.finish(tag, &Outcome::Failed)?,
                Some((tag, Command::Read { length, .. })) => {
                    self.device.finish(tag, &Outcome::Data(vec![1; length as usize].into()))?;
                }
                Some((tag, _)) => self.device.finish(tag, &Outcome::Done)?,
                None => {}
            },
            Step::Defer(nth) => {
                self.remove(nth).map_or(Ok(()), |(tag, _)| self.device.defer(tag, Vec::new()))?
            }
            Step::Retry => self.device.retry_deferred(),
            Step::WantKicks(wanted) => self.device.want_kicks(wanted)?,
            Step::Grow => self.device.grow(DISK_BYTES),
            Step::Restart { .. } => unreachable!("it needs no connection"),
        }
        Ok(())
    }

    fn remove(&mut self, nth: u8) -> Option<(Tag, Command)> {
        let nth = usize::from(nth).checked_rem(self.under_way.len())?;
        Some(self.under_way.remove(nth))
    }

    fn take_request(&mut self, guest: &Guest) -> Result<(), Error> {
        let has_requests = self.device.has_requests();
        let taken = self.device.take()?;
        assert_eq!(taken.is_some(), has_requests);
        let Some(Taken::Command(tag, command)) = taken else { return Ok(()) };
        let (offset, length, changes) = match command {
            Command::Read { offset, length } => (offset, length.into(), false),
            Command::Write { offset, ref data, .. } => (offset, data.len() as u64, true),
            Command::Zero { offset, length, .. } => (offset, length.into(), true),
            Command::Status { .. } | Command::Changes { .. } => {
                panic!("virtio has no block status")
            }
            Command::Flush => (0, 512, false),
        };
        assert!(length > 0 && offset + length <= DISK_BYTES && (offset | length) % 512 == 0);
        assert!(!(changes && guest.read_only));
        assert!(self.under_way.iter().all(|(other, _)| *other != tag));
        self.under_way.push((tag, command));
        Ok(())
    }
}
