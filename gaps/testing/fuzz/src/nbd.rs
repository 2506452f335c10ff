//! A hostile client of the NBD server's session.
//!
//! Invariant: whatever it sends, only requests that fit the export come out, and no more of them at
//! once than the limit.

use std::io::IoSlice;

use bytes::Bytes;
use holdfast_golden::input::{Input, pick};
use holdfast_nbd::server::{
    Context, Event, Export, Limits, ProtocolError, Request, Segment, Session,
};
use holdfast_nbd::{Command, Errno, Extent, MAXIMUM_PAYLOAD, MINIMUM_BLOCK};
use serde::Deserialize;

const LIMITS: Limits = Limits { requests: 8, bytes: 1 << 20 };
const NAMES: [&str; 6] = ["", "disk", "base:allocation", "base:", "qemu:dirty-bitmap:a", "qemu:"];
const LONGEST_PAYLOAD_SENT: u32 = 256 << 10;

#[derive(Deserialize)]
enum Step {
    Raw(Bytes),
    Option {
        number: u32,
        body: Vec<Field>,
        claimed_length: Option<u32>,
    },
    /// Ends the handshake as QEMU does.
    Open {
        structured: bool,
    },
    Request {
        kind: u16,
        flags: u16,
        offset: u64,
        length: u32,
    },
    Answer {
        nth: u8,
        fails: bool,
        split: u32,
    },
    /// The client reads this much.
    Drain(u32),
    Grow(u32),
}

#[derive(Deserialize)]
enum Field {
    Name(u8),
    Names(Vec<u8>),
    Short(u16),
    Long(u32),
    Raw(Bytes),
}

struct Client {
    session: Session,
    export: Export,
    /// What the session has not wanted yet.
    unsent: Vec<u8>,
    piece: usize,
    requests: Vec<Request>,
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let Some((flags, read_only, piece)) = input.value::<(u32, bool, u16)>() else { return };
    let mut export = Export { read_only, ..Export::new(NAMES[1], 1 << 36) };
    export.contexts.push(Context { name: NAMES[4].into(), id: 1 });
    let mut client = Client {
        session: Session::new(LIMITS),
        export,
        unsent: (flags ^ 3).to_be_bytes().into(),
        piece: usize::from(piece) + 1,
        requests: Vec::new(),
    };
    let _ = input.steps().try_for_each(|step| {
        client.take(step);
        client.send()
    });
}

fn option(number: u32, body: &[Field], claimed_length: Option<u32>) -> Vec<u8> {
    let name = |&nth: &u8| {
        let name = pick(&NAMES, nth).expect("there are some");
        [&(name.len() as u32).to_be_bytes(), name.as_bytes()].concat()
    };
    let encode = |field: &Field| match field {
        Field::Name(nth) => name(nth),
        Field::Names(all) => {
            (all.len() as u32).to_be_bytes().into_iter().chain(all.iter().flat_map(name)).collect()
        }
        Field::Short(number) => number.to_be_bytes().into(),
        Field::Long(number) => number.to_be_bytes().into(),
        Field::Raw(bytes) => bytes.to_vec(),
    };
    let body = body.iter().map(encode).collect::<Vec<_>>().concat();
    let length = claimed_length.unwrap_or(body.len() as u32);
    [b"IHAVEOPT", &number.to_be_bytes()[..], &length.to_be_bytes(), &body].concat()
}

impl Client {
    fn take(&mut self, step: Step) {
        match step {
            Step::Raw(bytes) => self.unsent.extend_from_slice(&bytes),
            Step::Option { number, body, claimed_length } => {
                self.unsent.extend(option(number, &body, claimed_length));
            }
            Step::Open { structured } => {
                if structured {
                    self.unsent.extend(option(8, &[], None));
                    let contexts = [Field::Name(0), Field::Names(vec![2, 4])];
                    self.unsent.extend(option(10, &contexts, None));
                }
                self.unsent.extend(option(7, &[Field::Name(0), Field::Short(0)], None));
            }
            Step::Request { kind, flags, offset, length } => {
                let start = [0x2560, 0x9513, flags, kind, 0, 0, 0, 7].map(u16::to_be_bytes);
                self.unsent.extend(start.as_flattened());
                self.unsent.extend(offset.to_be_bytes().into_iter().chain(length.to_be_bytes()));
                let payload = if kind == 1 { length.min(LONGEST_PAYLOAD_SENT) } else { 0 };
                self.unsent.extend_from_slice(&vec![9; payload as usize]);
            }
            Step::Answer { nth, fails, split } if !self.requests.is_empty() => {
                let request = self.requests.swap_remove(usize::from(nth) % self.requests.len());
                self.answer(request, fails, split);
            }
            Step::Answer { .. } => {}
            Step::Drain(most) => {
                let mut slices = [IoSlice::new(&[]); 8];
                let count = self.session.output(&mut slices);
                let ready: usize = slices[..count].iter().map(|slice| slice.len()).sum();
                self.session.sent(ready.min(most as usize));
            }
            Step::Grow(sectors) => {
                self.export.size += u64::from(sectors) * u64::from(MINIMUM_BLOCK);
                self.session.grow(self.export.size);
            }
        }
    }

    fn send(&mut self) -> Result<(), ProtocolError> {
        let mut sent = 0;
        loop {
            while let Some(event) = self.session.poll(&self.export)? {
                if let Event::Request(request) = event {
                    self.check(&request.command);
                    self.requests.push(request);
                }
            }
            if sent == self.unsent.len() || !self.session.wants_input() {
                self.unsent.drain(..sent);
                return Ok(());
            }
            let rest = &self.unsent[sent..];
            // Long runs go in long pieces, or one payload would take all of a run's time.
            let mut piece = &rest[..rest.len().min(self.piece + rest.len() / 4)];
            let taken = self.session.read_from(&mut piece).expect("memory can be read");
            assert!(taken > 0, "the session wants input, and takes none");
            sent += taken;
        }
    }

    fn check(&self, command: &Command) {
        assert!(self.requests.len() < LIMITS.requests);
        let (offset, length, longest, changes) = match *command {
            Command::Flush => return,
            Command::Read { offset, length } => (offset, length, MAXIMUM_PAYLOAD, false),
            Command::Changes { .. } => panic!("a session cannot know what to compare with"),
            Command::Status { offset, length } => (offset, length, u32::MAX, false),
            Command::Write { offset, ref data, .. } => {
                (offset, data.len() as u32, MAXIMUM_PAYLOAD, true)
            }
            Command::Zero { offset, length, .. } => (offset, length, u32::MAX, true),
        };
        assert!((1..=longest).contains(&length) && offset + u64::from(length) <= self.export.size);
        assert!((offset | u64::from(length)).is_multiple_of(MINIMUM_BLOCK.into()));
        assert!(!(changes && self.export.read_only));
    }

    fn answer(&mut self, Request { command, ticket }: Request, fails: bool, split: u32) {
        match command {
            _ if fails => self.session.reply_error(ticket, Errno::Io, "it failed"),
            Command::Read { length, .. } => {
                let data = (split % length).min(LONGEST_PAYLOAD_SENT);
                let segments =
                    [Segment::Data(vec![1; data as usize].into()), Segment::Zeros(length - data)];
                self.session.reply_data(ticket, &segments[usize::from(data == 0)..]);
            }
            Command::Status { length, .. } => {
                let list = [Extent::data(split.max(1)), Extent::hole(length), Extent::hole(length)];
                self.session.reply_extents(ticket, &vec![list; self.session.contexts().len()]);
            }
            _ => self.session.reply_done(ticket),
        }
    }
}
