//! What a lane's volumes and streams share.
//!
//! Invariant: an alarm is only a reminder to look. Its owner decides from its own state what is
//! due, so a stale or repeated alarm is harmless.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::{Endpoint, MapReceipt, ShardId, Signed, Site};
use holdfast_wire::control::Tenure;
use holdfast_wire::stream::{Request, StreamId, ToPrimary};
use holdfast_wire::{Message, Outgoing};

use crate::lateness::Lateness;
use crate::meter::Meter;
use crate::permits::Permits;
use crate::routes::Routes;
use crate::sealed::ParentRead;
use crate::{Answer, Completion, Config, Error, Host};

pub struct Context {
    pub now: Time,
    pub config: Config,
    pub host: Box<dyn Host>,
    pub routes: Routes,
    pub outbox: Outbox,
    pub timers: Timers,
    pub completions: VecDeque<Completion>,
    /// The outcomes of visitors' requests, by tag.
    pub for_visitors: VecDeque<(u64, Result<Answer, Error>)>,
    /// Reads that have fallen through their volumes, for the lane to take further.
    pub parent_reads: VecDeque<ParentRead>,
    /// For the newest map that this lane has obeyed, or that its retained writes were made under.
    pub receipt: Option<MapReceipt>,
    /// Known before any volume is granted.
    pub tenure: Tenure,
    pub last_number: u64,
    /// Something has changed that a manager may be waiting to hear.
    pub has_news: bool,
    pub meter: Meter,
    pub lateness: Lateness,
    pub rare: RareCounts,
}

impl Context {
    /// For a stream, a read of sealed layers or a visitor's question.
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

/// One volume's stream to the group at one position in its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamKey {
    pub volume: VolumeId,
    pub stripe: usize,
}

/// Whoever must start again when a group's primary moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RouteUser {
    Stream(StreamKey),
    Sealed(GroupId),
    Visit(VolumeId, GroupId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sleeper {
    Sealed(GroupId),
    Stream(StreamKey),
    Link(ShardId),
    Throttle(VolumeId),
    Visit(VolumeId),
}

/// When its owner will next be woken, if ever.
#[derive(Default)]
pub struct Alarm(Option<Time>);

impl Alarm {
    /// Whether the alarm that rang for `at` is this one, rather than one that it replaced.
    pub fn take(&mut self, at: Time) -> bool {
        self.0.take_if(|due| *due == at).is_some()
    }
}

/// Messages to send, and the permits that go with them.
#[derive(Default)]
pub struct Outbox {
    pub messages: VecDeque<Outgoing>,
    pub permits: Permits,
}

impl Outbox {
    pub fn ask(&mut self, site: &Site, mut stream: StreamId, request: Request) {
        let permit = match request {
            Request::Open { .. } => self.permits.of((stream.volume, stream.volume)),
            Request::Locate { .. } => self.permits.in_group(stream.group),
            _ => None,
        };
        stream.volume = permit.as_ref().map_or(stream.volume, |it| it.permit.volume);
        self.ask_with(site, stream, request, permit);
    }

    pub fn ask_with(
        &mut self,
        site: &Site,
        stream: StreamId,
        request: Request,
        permit: Option<Box<Signed>>,
    ) {
        self.messages.push_back(Outgoing {
            to: Endpoint::Shard(site.shard),
            address: Some(site.address),
            message: Message::ToPrimary(ToPrimary { drive: site.drive, stream, request, permit }),
        });
    }
}

#[derive(Default)]
pub struct Timers {
    alarms: BinaryHeap<Reverse<(Time, Sleeper)>>,
}

impl Timers {
    /// Free when an earlier alarm is set, so a busy stream touches the heap once per alarm, not
    /// once per request.
    pub fn wake_by(&mut self, at: Time, sleeper: Sleeper, alarm: &mut Alarm) {
        if alarm.0.is_none_or(|due| at < due) {
            alarm.0 = Some(at);
            self.alarms.push(Reverse((at, sleeper)));
        }
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.alarms.peek().map(|Reverse((at, _))| *at)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<(Time, Sleeper)> {
        self.next_alarm().filter(|&at| at <= now)?;
        self.alarms.pop().map(|Reverse(alarm)| alarm)
    }
}

macro_rules! rare_paths {
    ($($variant:ident => $name:literal,)*) => {
        /// Paths that ordinary runs seldom take. The simulator shows that it reaches them.
        #[derive(Clone, Copy)]
        pub enum Rare { $($variant),* }

        const RARE_NAMES: &[&str] = &[$($name),*];
    };
}

rare_paths! {
    AcknowledgedWriteResent => "gateway: acknowledged write resent",
    UnansweredWriteResent => "gateway: unanswered write resent",
    WriteRecovered => "gateway: retained write recovered after a restart",
    WriteFinished => "gateway: staged write finished after a restart",
    WritesDiscarded => "gateway: retained writes discarded",
    RetentionFull => "gateway: no room to retain",
    WriteRefused => "gateway: write refused for lack of space",
    RequestFollowed => "gateway: request waited for an overlapping write's answer",
    FollowerRefused => "gateway: write refused behind a refused write",
    BlockMerged => "gateway: partial block merged",
    BlockLost => "gateway: lost block reported",
    FloodRestrained => "gateway: flood held back for others",
    BurstPaced => "gateway: burst acknowledged only when durable",
    FlushDoubted => "gateway: flush held by doubt",
    PrimaryMoved => "gateway: primary moved",
    GaveUp => "gateway: silent stream or link restarted",
    Fenced => "gateway: fenced",
    LayerLeftUnderLoad => "gateway: snapshot cut with requests in flight",
    ReadFellThrough => "gateway: clone's read fell through to a parent",
    PatchFellThrough => "gateway: partial block merged with a parent's",
    SealedReadRepeated => "gateway: read of sealed layers repeated",
    SourceOutdated => "gateway: export's grant outdated",
    ParentReshaped => "gateway: parent reshaped under a clone",
    VisitorServed => "gateway: visitor's request answered",
    OwnerAskedAgain => "gateway: visitor's request repeated",
    VolumeMovedHere => "gateway: volume moved to its visitor",
    VolumeTakenBack => "gateway: volume taken back after a handover",
    GuestSuperseded => "gateway: guest refused for another host's",
    FlatteningBegun => "gateway: flattening begun",
}

#[derive(Default)]
pub struct RareCounts([u64; RARE_NAMES.len()]);

impl RareCounts {
    pub fn count(&mut self, path: Rare) {
        self.0[path as usize] += 1;
    }

    pub fn named(&self) -> Vec<(&'static str, u64)> {
        RARE_NAMES.iter().copied().zip(self.0).collect()
    }
}
