//! Everything that the model of witnesses remembers.
//!
//! Invariant: a drive is only what a power cut would leave of it. A write that is still in its
//! cache is one that has not reached it.

use crate::state::{CHANGE, Epoch, Set, Version, config_of};

/// The first drives are members, and the rest are standbys.
pub const MEMBERS: usize = 3;
pub const DRIVES: usize = 5;
pub const BLOCKS: usize = 2;
/// Stands for a block that reads as an error, until another drive supplies it or it is rewritten.
pub const LOST: Version = ((0, 0), 1);

/// The configs during which every write waited for one drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    pub drive: usize,
    pub is_witness: bool,
    pub since: u8,
    /// The first config that no longer waited for it.
    pub until: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub config: u8,
    pub terms: Vec<Term>,
}

impl Record {
    pub fn awaited(&self) -> impl Iterator<Item = &Term> {
        self.terms.iter().filter(|term| term.until.is_none())
    }

    pub fn counted(&self) -> impl Iterator<Item = &Term> {
        self.awaited().filter(|term| !term.is_witness)
    }

    pub fn awaited_set(&self) -> Set {
        Set::with(self.awaited().map(|term| term.drive))
    }

    pub fn counted_set(&self) -> Set {
        Set::with(self.counted().map(|term| term.drive))
    }

    pub fn has_one_whole_copy(&self) -> bool {
        self.counted().count() == 1
    }

    pub fn awaits(&self, drive: usize) -> bool {
        self.awaited().any(|term| term.drive == drive)
    }

    pub fn counts(&self, drive: usize) -> bool {
        self.counted().any(|term| term.drive == drive)
    }
}

/// Each block is the version of the write that made it, or zeros if the drive lacks it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    pub head: Version,
    pub blocks: [Version; BLOCKS],
}

impl Contents {
    pub fn apply(&mut self, &Operation { version, block, .. }: &Operation) {
        self.head = version;
        if let Some(block) = block {
            self.blocks[block] = version;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Drive {
    pub activated: Epoch,
    pub contents: Contents,
    pub outdated: bool,
    pub delta: Option<Delta>,
    /// It holds the saved writes after the first of these, through the second. An earlier delta left them.
    pub stretch: Option<(Version, Version)>,
    /// It holds every write up to this one, whatever has become of its head since.
    pub settled: Version,
    /// Its head has jumped, and it has yet to pull what lies between.
    pub has_gap: bool,
}

/// At the start of `epoch`, the drive held every block that was newer than `base`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delta {
    pub base: Version,
    /// It holds the older blocks too.
    pub is_whole: bool,
    pub epoch: Epoch,
}

impl Drive {
    pub fn is_whole_through(&self, base: Version) -> bool {
        !self.has_gap && self.contents.head.0 <= self.activated && self.contents.head >= base
    }

    /// Whether it has every write from its delta's base up to `version`.
    pub fn delta_reaches(&self, version: Version) -> bool {
        let head = self.contents.head;
        !self.has_gap && self.delta.is_some_and(|delta| head.0 <= delta.epoch && head >= version)
    }

    pub fn has_served_since(&self, config: u8) -> bool {
        self.activated.0.max(config_of(self.contents.head)) >= config
    }

    /// The config of the epoch that it has activated, or of the last change that it has taken in that epoch.
    pub fn config(&self) -> u8 {
        let head = self.contents.head;
        if head.0 == self.activated { config_of(head) } else { self.activated.0 }
    }
}

/// The one epoch that can still make progress.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Running {
    pub epoch: Epoch,
    /// The next operation waits for the drives of this.
    pub record: Record,
    /// What the authority held.
    pub start: Contents,
    pub log: Vec<Operation>,
    /// Those of them that writes do not wait for are sent only what is saved.
    pub following: Set,
    /// Those that the primary knows to have everything up to their heads.
    pub whole: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    pub version: Version,
    /// `None` for a change of members.
    pub block: Option<usize>,
    pub awaited: Set,
    /// From this operation on.
    pub counted: Set,
}

impl Running {
    pub fn new(epoch: Epoch, record: Record, start: Contents) -> Self {
        let (following, whole) = (record.awaited_set(), record.counted_set());
        Self { epoch, record, start, log: Vec::new(), following, whole }
    }

    /// How many of its operations lie at or before this version.
    pub fn reached(&self, (epoch, sequence): Version) -> usize {
        if epoch == self.epoch { usize::from(sequence % CHANGE) } else { 0 }
    }

    pub fn next_version(&self) -> Version {
        (self.epoch, self.log.last().map_or(0, |last| last.version.1) + 1)
    }

    pub fn after(&self, operations: usize) -> Contents {
        let mut contents = self.start;
        self.log[..operations].iter().for_each(|operation| contents.apply(operation));
        contents
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub etcd: Record,
    pub drives: [Drive; DRIVES],
    pub running: Option<Running>,
    /// The group's contents as of the last write that was reported durable.
    pub saved: Contents,
    /// The last write that was saved on two whole copies.
    pub base: Version,
    /// The last that was saved on three.
    pub shared_by_three: Version,
    /// An image that has been taken of a drive, and has yet to be put back.
    pub image: Option<(usize, Drive)>,
    pub old_images: u8,
    /// The drive that it was put back on, which no operator would trust.
    pub restored: Option<usize>,
    /// A standby has erased the third copy of saved writes, as one does that is short of room.
    pub third_copy_erased: bool,
    pub writes: u8,
    pub peerings: u8,
}

impl State {
    /// Three counted copies serve, and each has both blocks.
    pub(super) fn serving() -> Self {
        let (before, epoch) = ((1, 1), (1, 2));
        let term = |drive| Term { drive, is_witness: false, since: 1, until: None };
        let record = Record { config: 1, terms: (0..MEMBERS).map(term).collect() };
        let start = Contents { head: (before, 2), blocks: [(before, 1), (before, 2)] };
        let member = Drive { activated: epoch, contents: start, ..Drive::default() };
        Self {
            etcd: record.clone(),
            drives: std::array::from_fn(|it| if it < MEMBERS { member } else { Drive::default() }),
            running: Some(Running::new(epoch, record, start)),
            saved: start,
            base: start.head,
            shared_by_three: start.head,
            image: None,
            restored: None,
            third_copy_erased: false,
            old_images: 0,
            writes: 0,
            peerings: 0,
        }
    }

    /// The counted copies that have activated an epoch, or taken a change, since they became counted.
    pub fn voters(&self) -> impl Iterator<Item = usize> {
        let votes = |term: &&Term| {
            let drive = &self.drives[term.drive];
            drive.config() >= term.since && !drive.outdated
        };
        self.etcd.counted().filter(votes).map(|term| term.drive)
    }
}
