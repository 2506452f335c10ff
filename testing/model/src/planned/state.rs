//! Everything that the model of planned changes remembers.
//!
//! Invariant: a drive's contents are what a power cut would leave. An operation that is still in its
//! cache is one that has not reached it.

use super::Bounds;
use crate::state::{Epoch, Set, Version, config_of};

pub const DRIVES: usize = 4;
const MOST_OPERATIONS: usize = 6;
const MOST_RECORDS: usize = 4;
/// Stands for all that was saved before the run.
const OLD_DATA: u8 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub config: u8,
    /// Orders the records of one config.
    pub advice: u8,
    pub primary: u8,
    /// 0 for a drive that is not counted.
    pub counted_since: [u8; DRIVES],
    pub members: Set,
    /// The epoch of the config before this one may take it up.
    pub is_planned: bool,
}

impl Record {
    pub fn counted(&self) -> Set {
        Set::with((0..DRIVES).filter(|&drive| self.counted_since[drive] != 0))
    }

    pub fn freshness(&self) -> (u8, u8) {
        (self.config, self.advice)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    pub head: Version,
    /// A bit for each of the guest's writes, which go to different blocks.
    pub writes: u8,
}

impl Contents {
    pub fn apply(&mut self, operation: &Operation) {
        self.head = operation.version;
        if let Deed::Write(number) = operation.deed {
            self.writes |= 1 << number;
        }
    }

    pub fn has_writes_through(&self, number: u8) -> bool {
        self.writes.trailing_ones() > u32::from(number)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Drive {
    /// The newest that it has heard of. It saves that before it acts on it.
    pub record: Record,
    pub activated: Epoch,
    pub contents: Contents,
    pub promised: Epoch,
    /// How many of the promised epoch's operations it has taken, while it follows that.
    pub applied: Option<u8>,
    /// It has not restarted since it was activated.
    pub unbroken: bool,
    pub runs_release_3: bool,
    /// A rebuild of the map has read it, so it takes no record from before then that is news to it.
    pub has_embargo: bool,
    pub lead: Option<Lead>,
}

impl Drive {
    pub fn follows(&self, epoch: Epoch) -> bool {
        self.promised == epoch && self.applied.is_some()
    }

    pub fn votes(&self, record: &Record, me: usize) -> bool {
        let head = self.contents.head;
        let config = if head.0 == self.activated { config_of(head) } else { self.activated.0 };
        record.counted().has(me) && config >= record.counted_since[me]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    pub version: Version,
    pub deed: Deed,
    /// The drives that have yet to make it durable, of those that it waits for.
    pub waits_for: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Deed {
    Write(u8),
    Change(Record),
}

/// The guest's writes are numbered from 1, through all its streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stream {
    pub opened_in: Epoch,
    pub received: u8,
    pub numbered: u8,
}

/// A primary's memory of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lead {
    pub epoch: Epoch,
    pub config: u8,
    /// The next operation waits for these.
    pub awaited: Set,
    /// They are whole, and are sent the operations. Those that are not awaited get only saved ones.
    pub followers: Set,
    pub start: Contents,
    pub is_serving: bool,
    pub log: [Option<Operation>; MOST_OPERATIONS],
    pub stream: Option<Stream>,
    /// It has sent every copy the handover to this record, and numbers nothing more.
    pub handover: Option<Record>,
}

impl Lead {
    pub fn new(epoch: Epoch, record: &Record, start: Contents) -> Self {
        let (config, counted) = (record.config, record.counted());
        Self { epoch, config, awaited: counted, followers: counted, start, ..Self::default() }
    }

    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.log.iter().flatten()
    }

    pub fn saved(&self) -> impl Iterator<Item = &Operation> {
        self.operations().take_while(|operation| operation.waits_for.len() == 0)
    }

    pub fn contents(&self) -> Contents {
        let mut contents = self.start;
        self.operations().for_each(|operation| contents.apply(operation));
        contents
    }

    pub fn append(&mut self, deed: Deed, waits_for: Set, skip: u8) {
        let last = self.operations().last().map_or(0, |last| last.version.1);
        let version = (self.epoch, last + 1 + skip);
        self.log[self.operations().count()] = Some(Operation { version, deed, waits_for });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub etcd: Record,
    /// What a restored copy of etcd could have instead.
    pub old_maps: [Option<Record>; MOST_RECORDS],
    pub drives: [Drive; DRIVES],
    /// The epoch in which the gateway opened its newest stream.
    pub stream: Epoch,
    /// The last write that it was told is saved.
    pub saved: u8,
    /// The last config in which a peering has activated a copy. Managers have endorsed or announced its drops.
    pub endorsed: u8,
    pub swaps: u8,
    pub peerings: u8,
    pub restarts: u8,
    pub advice: u8,
    /// The config that a rebuild of the map has given the group.
    pub rebuilt_at: Option<u8>,
}

impl State {
    pub fn serving(bounds: &Bounds) -> Self {
        let counted_since = std::array::from_fn(|drive| u8::from(drive < bounds.counted));
        let members = Set::with(0..bounds.members);
        let record = Record { config: 1, counted_since, members, ..Record::default() };
        let (epoch, contents) = ((1, 1), Contents { head: ((0, 1), 1), writes: OLD_DATA });
        let idle = Drive { record, ..Drive::default() };
        let (promised, applied) = (epoch, Some(0));
        let active =
            Drive { activated: epoch, contents, promised, applied, unbroken: true, ..idle };
        let mut drives = std::array::from_fn(|it| if it < bounds.counted { active } else { idle });
        let stream = Some(Stream { opened_in: epoch, ..Stream::default() });
        drives[0].lead =
            Some(Lead { is_serving: true, stream, ..Lead::new(epoch, &record, contents) });
        drives[2].runs_release_3 = bounds.has_an_old_member;
        Self {
            etcd: record,
            old_maps: [None; MOST_RECORDS],
            drives,
            stream: epoch,
            saved: 0,
            endorsed: 0,
            swaps: 0,
            peerings: 0,
            restarts: 0,
            advice: 0,
            rebuilt_at: None,
        }
    }

    pub fn leads(&self) -> impl Iterator<Item = &Lead> {
        self.drives.iter().filter_map(|drive| drive.lead.as_ref())
    }

    pub fn voters(&self, record: &Record, answering: Set) -> Set {
        Set::with(answering.iter().filter(|&drive| self.drives[drive].votes(record, drive)))
    }

    /// What an epoch would start from. One voter is enough if it has not restarted.
    pub fn choose(&self, voters: Set) -> Option<Contents> {
        let drives = || voters.iter().map(|drive| &self.drives[drive]);
        let best = drives().max_by_key(|drive| (drive.activated, drive.contents.head))?;
        (voters.len() >= 2 || best.unbroken).then_some(best.contents)
    }
}
