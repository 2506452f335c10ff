//! What a lane's volumes and streams share.
//!
//! Invariant: nothing here knows of any one volume's state.

use std::collections::VecDeque;

use holdfast_block::{Time, VolumeId};
use holdfast_map::MapReceipt;
use holdfast_wire::control::Tenure;
use rustc_hash::FxHashMap;

use crate::elder::Elder;
use crate::idle_checks::IdleChecks;
use crate::lateness::Lateness;
use crate::meter::Meter;
use crate::outbox::Outbox;
use crate::parent_read::ParentRead;
use crate::routes::Routes;
use crate::scheduler::{Bid, Scheduler, Ticket};
use crate::shared_word::SharedWord;
use crate::timers::Timers;
use crate::{Answer, Completion, Config, Error, Host};

pub struct Context {
    pub now: Time,
    pub config: Config,
    pub host: Box<dyn Host>,
    pub routes: Routes,
    pub outbox: Outbox,
    pub scheduler: Scheduler,
    pub idle_checks: IdleChecks,
    pub word: SharedWord,
    pub timers: Timers,
    pub completions: VecDeque<Completion>,
    /// The outcomes of visitors' requests, by tag.
    pub for_visitors: VecDeque<(u64, Result<Answer, Error>)>,
    /// Reads that have fallen through their volumes, for the lane to take further.
    pub parent_reads: VecDeque<ParentRead>,
    /// The volume of each body that has streams, unless it has the body's id.
    pub owners: FxHashMap<VolumeId, VolumeId>,
    /// For the newest map that this lane has obeyed, or that its retained writes were made under.
    pub receipt: Option<MapReceipt>,
    /// The one at which new regions of shared memory are written.
    pub release: holdfast_format::Release,
    /// Known before any volume is granted.
    pub tenure: Tenure,
    pub elder: Elder,
    pub last_number: u64,
    /// How often the lane has advanced.
    pub turn: u64,
    /// Something has changed that a manager may be waiting to hear.
    pub has_news: bool,
    pub meter: Meter,
    pub lateness: Lateness,
    pub rare: RareCounts,
}

impl Context {
    /// If the message may not leave now, its sender will be called.
    pub fn try_send(&mut self, bid: Bid) -> Option<Ticket> {
        let ticket = self.scheduler.try_send(self.now, bid);
        if ticket.is_none() && bid.class.is_heavy() {
            self.rare.count(Rare::FloodRestrained);
        }
        ticket
    }

    /// For a stream, a read of sealed layers or a visitor's question.
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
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
    PatchJoined => "gateway: patch joined to the one that it continues",
    BlockLost => "gateway: lost block reported",
    FloodRestrained => "gateway: flood held back for others",
    BurstPaced => "gateway: burst acknowledged only when durable",
    FlushDoubted => "gateway: flush held by doubt",
    WordAwaited => "gateway: flush waited for another stream's word",
    PrimaryMoved => "gateway: primary moved",
    GaveUp => "gateway: silent stream or link restarted",
    Fenced => "gateway: fenced",
    LayerLeftUnderLoad => "gateway: snapshot cut with requests in flight",
    ReadOtherBody => "gateway: read fell through to the volume's other body",
    TurnedUnderLoad => "gateway: volume changed bodies with requests in flight",
    AwaitedFences => "gateway: moving volume waited to fence both bodies",
    ParentMoved => "gateway: clone's read followed its parent's move",
    ReadFellThrough => "gateway: clone's read fell through to a parent",
    PatchFellThrough => "gateway: partial block merged with a parent's",
    SealedReadRepeated => "gateway: read of sealed layers repeated",
    SourceOutdated => "gateway: export's grant outdated",
    ParentReshaped => "gateway: parent reshaped under a clone",
    VisitorServed => "gateway: visitor's request answered",
    OwnerAskedAgain => "gateway: visitor's request repeated",
    VolumeMovedHere => "gateway: volume moved to its visitor",
    ClientRefused => "gateway: client refused at its handshake",
    GuestDeposed => "gateway: guest that has lost its disk gets errors",
    FlatteningBegun => "gateway: flattening begun",
}

pub struct RareCounts([u64; RARE_NAMES.len()]);

impl Default for RareCounts {
    fn default() -> Self {
        Self([0; RARE_NAMES.len()])
    }
}

impl RareCounts {
    pub fn count(&mut self, path: Rare) {
        self.0[path as usize] += 1;
    }

    pub fn named(&self) -> Vec<(&'static str, u64)> {
        RARE_NAMES.iter().copied().zip(self.0).collect()
    }
}
