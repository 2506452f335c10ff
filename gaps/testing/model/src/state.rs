//! Everything that the model remembers.
//!
//! Invariant: a state is a plain value with no history in it, so that equal situations merge.

use crate::{Bounds, Start};

pub const COPIES: usize = 3;
/// The most writes in one epoch, a resend included.
pub const MAX_LOG: usize = 3;

/// Config, then round.
pub type Epoch = (u8, u8);
/// Epoch, then sequence.
pub type Version = (Epoch, u8);

/// A change of members within an epoch adds this to the sequence, so that a version names its config.
pub const CHANGE: u8 = 16;

pub fn config_of(((config, _), sequence): Version) -> u8 {
    config + sequence / CHANGE
}

/// A set of copies, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(pub u8);

impl Set {
    pub const ALL: Self = Self((1 << COPIES) - 1);

    pub fn of(test: impl Fn(usize) -> bool) -> Self {
        Self((0..COPIES).filter(|&copy| test(copy)).map(|copy| 1 << copy).sum())
    }

    pub fn with(copies: impl IntoIterator<Item = usize>) -> Self {
        Self(copies.into_iter().fold(0, |set, copy| set | 1 << copy))
    }

    pub fn has(self, copy: usize) -> bool {
        self.0 & (1 << copy) != 0
    }

    pub fn put(&mut self, copy: usize, present: bool) {
        self.0 = self.0 & !(1 << copy) | u8::from(present) << copy;
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..u8::BITS as usize).filter(move |&copy| self.has(copy))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub config: u8,
    pub primary: u8,
    /// 0 for a member that is not counted.
    pub counted_since: [u8; COPIES],
    pub open_vote: bool,
}

impl Record {
    pub fn counted(&self) -> Set {
        Set::of(|copy| self.counted_since[copy] != 0)
    }
}

/// What a store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Image {
    pub activated: Epoch,
    pub head: Version,
    pub settled: Version,
    /// The one block: the version of the write that made it, and the guest's value.
    pub block: (Version, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// What the running process sees.
    pub cache: Image,
    /// What a power cut leaves.
    pub disk: Image,
    /// The disk no longer changes, so the next cut brings back an old image.
    pub frozen: bool,
    pub record: Record,
    pub promised: Epoch,
    /// It has not restarted since it was activated.
    pub unbroken: bool,
    pub term: Option<Term>,
}

impl Replica {
    pub fn flush(&mut self) {
        if !self.frozen {
            self.disk = self.cache;
        }
    }
}

/// A voter's answer to a prepare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vote {
    pub activated: Epoch,
    pub head: Version,
    pub unbroken: bool,
}

/// A primary's memory of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Term {
    pub epoch: Epoch,
    pub answered: Set,
    /// Those of `answered` that have not restarted since.
    pub same_incarnation: Set,
    pub votes: [Option<Vote>; COPIES],
    /// The authority and its vote.
    pub chosen: Option<(u8, Vote)>,
    pub synced: Set,
    pub activated: Set,
    pub serving: bool,
    /// The value written at each sequence number.
    pub log: [u8; MAX_LOG],
    pub held: [u8; COPIES],
    pub durable: [u8; COPIES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gateway {
    /// The primary and epoch of the open stream.
    pub stream: Option<(u8, Epoch)>,
    /// The guest writes 1, 2 and so on, each after the last was acknowledged.
    pub written: u8,
    pub acknowledged: u8,
    /// `written` has not been reported durable.
    pub retains: bool,
    /// The sequence number that `written` got on this stream.
    pub sent: Option<u8>,
    /// The last value reported durable, and the epoch that said so.
    pub saved: (u8, Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub etcd: Record,
    /// The record that a proposal on its way to etcd would make. Only one proposal for a config
    /// can win the swap, so the others need no place.
    pub proposed: Option<Record>,
    pub copies: [Replica; COPIES],
    pub gateway: Gateway,
    pub peerings: u8,
    pub swaps: u8,
    pub cuts: u8,
    pub drive_went_bad: bool,
}

impl State {
    pub fn new(bounds: &Bounds) -> Self {
        let third = u8::from(bounds.start != Start::Degraded);
        let open_vote = bounds.start == Start::New;
        let record = Record { config: 1, primary: 0, counted_since: [1, 1, third], open_vote };
        let mut copies = [Replica { record, ..Replica::default() }; COPIES];
        let mut gateway = Gateway::default();
        if !open_vote {
            let (epoch, counted) = ((1, 1), record.counted());
            let image = Image { activated: epoch, ..Image::default() };
            for copy in counted.iter() {
                copies[copy] = Replica {
                    cache: image,
                    disk: image,
                    promised: epoch,
                    unbroken: true,
                    ..copies[copy]
                };
            }
            copies[0].term = Some(Term {
                epoch,
                answered: counted,
                same_incarnation: counted,
                activated: counted,
                serving: true,
                ..Term::default()
            });
            gateway.stream = Some((0, epoch));
        }
        Self {
            etcd: record,
            proposed: None,
            copies,
            gateway,
            peerings: 0,
            swaps: 0,
            cuts: 0,
            drive_went_bad: false,
        }
    }

    /// Clears fields that no later step reads, so that more states merge.
    pub fn forget_what_cannot_matter(&mut self, bounds: &Bounds) {
        if self.peerings == bounds.peerings {
            (self.cuts, self.swaps, self.proposed) = (bounds.cuts, bounds.swaps, None);
        }
        for copy in &mut self.copies {
            if self.cuts == bounds.cuts {
                (copy.disk, copy.frozen) = (copy.cache, false);
            }
            // The higher `settled` is, the less a sync looks at, so saving it is the harder case.
            if !copy.frozen && copy.disk.head >= copy.cache.settled {
                copy.disk.settled = copy.cache.settled;
            }
        }
        for term in self.copies.iter_mut().filter_map(|copy| copy.term.as_mut()) {
            if term.chosen.is_some() {
                term.votes = [None; COPIES];
            }
            if let Some((_, vote)) = &mut term.chosen {
                *vote = Vote { head: vote.head, ..Vote::default() };
            }
            if term.serving {
                (term.chosen, term.synced) = (None, Set::default());
            }
        }
    }
}
