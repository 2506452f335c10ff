//! Many tenants on several lanes, and one server that works in order of arrival. Time is virtual.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, Content, Payload, Time, Version, VolumeId};
use holdfast_gateway::{ClientId, Fairness, GuestId, Limits, Origin, Request};
use holdfast_map::{Attachment, AttachmentId, Attachments, Endpoint, SavedReceipt};
use holdfast_share::{Rivals, cost_of};
use holdfast_wire::stream::{self, Load, Progress, Reply, ToLane, ToPrimary};
use holdfast_wire::{Message, Node};

use crate::rig::*;

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
const SPAN_BLOCKS: u64 = 8192;
const LOG_BLOCKS: u64 = 512;

#[derive(Clone, Copy)]
pub struct Physics {
    /// What the server takes for one unit of cost.
    pub unit: Duration,
    /// These two add to a request's time, and keep nobody else waiting.
    pub round_trip: Duration,
    pub flush: Duration,
    /// Each way takes up to this much longer, at random. No answer overtakes another.
    pub jitter: Duration,
    /// A busy event loop answers only this often.
    pub turn: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    Read,
    Write,
    /// The same, in order.
    Copy,
    /// A write and then a flush: to scattered places, or in order.
    Commit,
    Append,
    /// One append to a circular log carries all that have fallen due, up to 1 MiB.
    GroupCommit,
}

/// One kind of work on one volume.
#[derive(Clone, Copy)]
pub struct Job {
    pub lane: usize,
    pub volume: u64,
    pub op: Op,
    pub blocks: u64,
    pub depth: usize,
    /// So many fall due together, this often on average. Without it, it is always as deep as it may be.
    pub pace: Option<(usize, Duration)>,
}

/// What a job has got since the last [`Town::run`] began.
pub struct Outcome {
    /// Sorted.
    pub waits: Vec<Duration>,
    /// Of the server's time.
    pub share: f64,
}

pub fn p99(outcomes: &[Outcome]) -> Duration {
    let of = |it: &Outcome| *it.waits.get(it.waits.len() * 99 / 100).expect("a job got nothing");
    outcomes.iter().map(of).max().unwrap()
}

pub fn share(outcomes: &[Outcome]) -> f64 {
    outcomes.iter().map(|it| it.share).sum()
}

struct Worker {
    job: Job,
    backlog: VecDeque<Time>,
    /// By tag: when its parts were due, and whether a flush is still to follow.
    open: BTreeMap<u64, (Vec<Time>, bool)>,
    /// Where its log ends, in parts.
    tail: u64,
    begun: u64,
    waits: Vec<Duration>,
}

enum Event {
    Due(usize),
    Arrival(usize, Endpoint, Box<Message>),
}

pub struct Town {
    pub physics: Physics,
    /// The longest that anything has waited for the server in the last run. A ping would have too.
    pub longest_queue: Duration,
    now: Time,
    rigs: Vec<Rig>,
    workers: Vec<Worker>,
    events: BTreeMap<(Time, u64), Event>,
    serial: u64,
    random: u64,
    free_at: Time,
    answered_at: Time,
    rivals: Rivals,
}

impl Rig {
    /// It is granted with the next list.
    pub fn add_neighbour(&mut self, number: u64) {
        let mut grant = self.grant.clone().unwrap();
        grant.volume.id = VolumeId(number);
        grant.attachment = AttachmentId { volume: VolumeId(number), number };
        let attachment = Attachment::new(grant.attachment, HERE);
        grant.attachments = Attachments::default().attaching(attachment).unwrap();
        self.neighbours.push(grant);
    }
}

impl Town {
    pub fn new(lanes: usize, physics: Physics) -> Self {
        Self::of((0..lanes).map(|_| Rig::new()).collect(), physics)
    }

    /// Its one lane holds nothing back.
    pub fn lawless(physics: Physics) -> Self {
        let fairness = Fairness {
            first_window: 1 << 24,
            first_funnel: 1 << 24,
            bulk_window: 1 << 24,
            leeway: 1e6,
        };
        Self::of(vec![Rig::with_limits(Limits { fairness, ..Limits::default() })], physics)
    }

    fn of(rigs: Vec<Rig>, physics: Physics) -> Self {
        Self {
            physics,
            longest_queue: Duration::ZERO,
            now: rigs[0].now,
            rigs,
            workers: Vec::new(),
            events: BTreeMap::new(),
            serial: 0,
            random: 1,
            free_at: Time(0),
            answered_at: Time(0),
            rivals: Rivals::default(),
        }
    }

    /// Each gets a new volume. They are dealt out to these lanes.
    pub fn add(&mut self, count: usize, lanes: impl Iterator<Item = usize> + Clone, job: Job) {
        for lane in lanes.cycle().take(count) {
            let (rig, number) = (&mut self.rigs[lane], 100 + self.workers.len() as u64);
            rig.add_neighbour(number);
            (rig.now, rig.revision) = (self.now, rig.revision + 1);
            rig.push_grants(rig.revision, rig.grant.clone());
            rig.open(ClientId(number), VolumeId(number), Origin::Local(GuestId(number)));
            self.start(Job { lane, volume: number, ..job });
        }
    }

    /// On the volume of the last job.
    pub fn add_beside(&mut self, job: Job) {
        let Job { lane, volume, .. } = self.workers.last().unwrap().job;
        self.start(Job { lane, volume, ..job });
    }

    fn start(&mut self, job: Job) {
        self.schedule(self.now, Event::Due(self.workers.len()));
        let (backlog, open, waits) = Default::default();
        self.workers.push(Worker { job, backlog, open, tail: 0, begun: 0, waits });
    }

    /// Returns an outcome for each job, in the order in which they were added.
    pub fn run(&mut self, milliseconds: u64) -> Vec<Outcome> {
        let span = Duration::from_millis(milliseconds);
        let end = self.now + span;
        self.longest_queue = Duration::ZERO;
        while self.now < end {
            let alarms = self.rigs.iter().enumerate().map(|(lane, it)| (it.lane.wake_at(), lane));
            let (alarm, mut lane) = alarms.min().map(|it| (it.0.unwrap().min(end), it.1)).unwrap();
            match self.events.first_entry().filter(|it| it.key().0 <= alarm) {
                Some(entry) => {
                    self.now = entry.key().0;
                    let event = entry.remove();
                    lane = self.handle(event);
                }
                None => self.now = self.now.max(alarm),
            }
            self.turn(lane);
        }
        let finish = |worker: &mut Worker| {
            let mut waits = std::mem::take(&mut worker.waits);
            waits.sort();
            let busy = self.physics.unit * cost_of(worker.job.blocks as u32) * waits.len() as u32;
            Outcome { waits, share: busy.div_duration_f64(span) }
        };
        self.workers.iter_mut().map(finish).collect()
    }

    /// The server does nothing for a while.
    pub fn stall(&mut self, span: Duration) {
        self.free_at = self.free_at.max(self.now) + span;
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        if !most.is_zero() {
            self.random = self.random * 48271 % 0x7fff_ffff;
        }
        most * (self.random % 2001) as u32 / 2000
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    /// Returns the lane that it concerned.
    fn handle(&mut self, event: Event) -> usize {
        match event {
            Event::Arrival(lane, from, message) => {
                self.rigs[lane].lane.handle_message(self.now, from, *message);
                lane
            }
            Event::Due(index) => {
                if let Some((count, gap)) = self.workers[index].job.pace {
                    self.workers[index].backlog.extend(vec![self.now; count]);
                    let gap = self.up_to(gap * 2);
                    self.schedule(self.now + gap, Event::Due(index));
                }
                self.refill(index);
                self.workers[index].job.lane
            }
        }
    }

    fn refill(&mut self, index: usize) {
        let Worker { job, backlog, open, tail, begun, .. } = &mut self.workers[index];
        while open.len() < job.depth
            && let Some(due) = backlog.pop_front().or(job.pace.is_none().then_some(self.now))
        {
            *begun += 1;
            let mut due = vec![due];
            let place = if job.op == Op::GroupCommit {
                due.extend(backlog.drain(..backlog.len().min(256 / job.blocks as usize - 1)));
                let fits = (*tail + due.len() as u64) * job.blocks <= LOG_BLOCKS;
                let place = if fits { *tail } else { 0 };
                *tail = place + due.len() as u64;
                place
            } else {
                *begun * if matches!(job.op, Op::Append | Op::Copy) { 1 } else { 7 }
                    % (SPAN_BLOCKS / job.blocks)
            };
            let offset = (index as u64 % 4 * SPAN_BLOCKS + place * job.blocks) * BLOCK;
            let data = Bytes::from_static(&ZEROS[..(job.blocks * BLOCK) as usize * due.len()]);
            let request = match job.op {
                Op::Read => Request::Read { offset, length: data.len() as u32 },
                _ => Request::Write { offset, data, fua: false },
            };
            let tag = (index as u64) << 32 | *begun;
            open.insert(tag, (due, !matches!(job.op, Op::Read | Op::Write | Op::Copy)));
            self.rigs[job.lane].lane.submit(self.now, ClientId(job.volume), tag, request);
        }
    }

    fn turn(&mut self, lane: usize) {
        while let Some(done) = self.rigs[lane].lane.poll_completion() {
            assert!(done.result.is_ok());
            done.receipt.into_iter().for_each(|it| self.rigs[lane].lane.confirm_delivery(it));
            let index = (done.tag >> 32) as usize;
            let worker = &mut self.workers[index];
            let (due, needs_flush) = worker.open.remove(&done.tag).unwrap();
            if needs_flush {
                worker.open.insert(done.tag, (due, false));
                self.rigs[lane].lane.submit(self.now, done.client, done.tag, Request::Flush);
            } else {
                worker.waits.extend(due.iter().map(|&due| self.now - due));
                self.refill(index);
            }
        }
        self.rigs[lane].lane.advance(self.now);
        while let Some(outgoing) = self.rigs[lane].lane.poll_message() {
            self.serve(lane, outgoing.to, outgoing.message);
        }
    }

    /// Returns when the answer arrives.
    fn queue(&mut self, cost: u32) -> Time {
        self.longest_queue = self.longest_queue.max(self.free_at - self.now);
        self.free_at = self.free_at.max(self.now) + self.physics.unit * cost;
        let jitter = self.up_to(self.physics.jitter) + self.up_to(self.physics.jitter);
        let turn_ends =
            Time(self.free_at.0.next_multiple_of(self.physics.turn.as_nanos().max(1) as u64));
        self.answered_at = self.answered_at.max(turn_ends + self.physics.round_trip + jitter);
        self.answered_at
    }

    fn serve(&mut self, lane: usize, shard: Endpoint, message: Message) {
        let answers = match message {
            Message::Ping { sent } => vec![(self.queue(0), Message::Pong { sent })],
            Message::Challenge { sent } => {
                vec![(self.queue(0), Message::LivenessProof { sent, age: Duration::ZERO })]
            }
            Message::ToPrimary(ToPrimary { stream, request, .. }) => {
                let replies = self.replies(lane, stream.volume, request).into_iter();
                replies.map(|(at, reply)| (at, Message::ToLane(ToLane { stream, reply }))).collect()
            }
            _ => return,
        };
        for (at, answer) in answers {
            self.schedule(at, Event::Arrival(lane, shard, Box::new(answer)));
        }
    }

    fn replies(
        &mut self,
        lane: usize,
        volume: VolumeId,
        request: stream::Request,
    ) -> Vec<(Time, Reply)> {
        let sender = holdfast_map::LaneId { gateway: HERE, index: lane as u16 };
        let (epoch, rivals) = (self.rigs[0].groups[0].epoch, self.rivals.of(self.now, volume));
        match request {
            stream::Request::Open { .. } => vec![(self.queue(0), Reply::Opened { epoch })],
            stream::Request::Check { id, .. } => {
                vec![(
                    self.queue(0),
                    Reply::Checked { epoch, id, age: Duration::ZERO, stints: Default::default() },
                )]
            }
            stream::Request::Write(write) => {
                self.rivals.note_request(self.now, sender, volume, write.heavy);
                let (at, held) = (self.queue(cost_of(write.extent.count.into())), write.number);
                let saved = SavedReceipt::NONE;
                let report = |durable| {
                    Reply::Progress(Progress {
                        stints: Default::default(),
                        epoch,
                        held,
                        durable,
                        refused: 0,
                        drive_wait: None,
                        saved,
                        rivals,
                    })
                };
                let early = write.report_held.then(|| (at, report(0)));
                early.into_iter().chain([(at + self.physics.flush, report(held))]).collect()
            }
            stream::Request::Read { read, .. } => {
                self.rivals.note_request(self.now, sender, volume, read.heavy);
                let data =
                    Bytes::from_static(&ZEROS[..usize::from(read.extent.count) * BLOCK_BYTES]);
                let block = |&checksum| Block {
                    version: Version::ZERO,
                    content: Content::Data { checksum, bytes: data.slice(..BLOCK_BYTES) },
                };
                let checksums = Payload::checksummed(&key(), read.extent, data.clone()).checksums;
                let (blocks, load) =
                    (checksums.iter().map(block).collect(), Load { rivals, ..Load::default() });
                let at = self.queue(cost_of(read.extent.count.into()));
                vec![(
                    at,
                    Reply::Blocks {
                        epoch,
                        id: read.id,
                        blocks,
                        load,
                        empty_after: 0,
                        attestation: None,
                    },
                )]
            }
            _ => Vec::new(),
        }
    }
}
