//! One suspect's lateness over the last few rounds, and its comparison with its peers'.
//!
//! Invariant: nobody stands out unless it is late several times as often as its peers, in several
//! rounds. So neither one hiccup nor a fleet that is slow all over accuses anybody.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::iter::Sum;
use std::time::Duration;

use holdfast_map::RackId;
use holdfast_wire::lateness::{Stage, THRESHOLDS};

use crate::mirror::Evidence;

pub const ROUNDS: usize = 12;
const PAST: usize = ROUNDS - 1;
/// A suspect must be late this many times as often as its peers,
const FACTOR: f64 = 4.0;
/// and late by some span this many times as often as its peers take even half that long. Otherwise
/// it does not double the tail that guests see anyway, and is only the unluckiest of a slow fleet,
const TAIL_FACTOR: f64 = 2.0;
/// and this many times more in all, so that chance does not explain it.
const SURPLUS: f64 = 8.0;
/// For each threshold: a round in which a smaller share is that late hardly touches a commit's p99. Any
/// busy server is a few milliseconds late now and then.
const HARMLESS_SHARES: [f64; THRESHOLDS.len()] = [0.02, 0.01, 0.004, 0.004, 0.004, 0.004];
/// A round in which a larger share is late counts as two.
const GRAVE_SHARE: f64 = 0.25;
/// This many bad rounds keep a probation from ending, and this many begin one. A single hiccup can
/// make two, because shards report at different moments.
const DOUBTFUL_ROUNDS: usize = 3;
const LASTING_ROUNDS: usize = 6;
/// One of those must be among so many of the newest. After a burst that made everyone late, the last to
/// finish stand out once the others' evidence has aged, although they have long been well.
const RECENT_ROUNDS: usize = 3;
/// A suspect that is written this many times as much as its peers is busy rather than broken. Its
/// witnesses would fare no better.
const BUSY_FACTOR: u64 = 3;
const FEWEST_PEERS: usize = 2;
/// Drives of one batch turn slow together, and would hide each other. So one also stands out beside the best two
/// thirds of its peers, but only by this much more, and only if this share of its writes is late.
const STARK_FACTOR: f64 = 4.0;
const STARK_SHARE: f64 = 0.2;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    operations: u64,
    blocks: u64,
    took: [u64; THRESHOLDS.len()],
    late: [u64; THRESHOLDS.len()],
}

/// A large fleet has over ten thousand, so a note touches only the present round, and a round's end one more.
#[derive(Clone, Default)]
#[repr(C)]
pub struct Series {
    present: Counts,
    /// The last round's place in the ring. Earlier ones follow it.
    last: usize,
    of_the_past: Counts,
    past: [Counts; PAST],
}

/// Which of its peers a suspect is compared with.
#[derive(Clone, Copy)]
pub enum Bar {
    /// Not the very worst, since a few of them may be limping too.
    NearlyWorst,
    TwoThirds,
}

/// What is usual among a suspect's peers.
pub struct Norm {
    bar: Bar,
    blocks: u64,
    took_shares: [f64; THRESHOLDS.len()],
    late_shares: [f64; THRESHOLDS.len()],
}

/// For each rack, what is usual outside it. Each is worked out when it is first needed.
pub struct Norms {
    bar: Bar,
    suspects: Vec<(RackId, Counts)>,
    known: BTreeMap<RackId, Option<Norm>>,
}

impl Counts {
    fn add(&mut self, other: &Self) {
        self.operations += other.operations;
        self.blocks += other.blocks;
        self.took = from_fn(|level| self.took[level] + other.took[level]);
        self.late = from_fn(|level| self.late[level] + other.late[level]);
    }

    /// `part` must be a part of it.
    pub fn without(&self, part: &Self) -> Self {
        Self {
            operations: self.operations - part.operations,
            blocks: self.blocks - part.blocks,
            took: from_fn(|level| self.took[level] - part.took[level]),
            late: from_fn(|level| self.late[level] - part.late[level]),
        }
    }

    pub fn has_late(&self) -> bool {
        self.late.iter().any(|&it| it > 0)
    }

    fn share(&self, level: usize) -> f64 {
        self.late[level] as f64 / self.operations.max(1) as f64
    }

    pub fn took_share(&self, level: usize) -> f64 {
        self.took[level] as f64 / self.operations.max(1) as f64
    }

    fn is_empty(&self) -> bool {
        self.operations == 0
    }

    pub fn per_mille_late_by(&self, threshold: Duration) -> u16 {
        per_mille(self.share(THRESHOLDS.partition_point(|&it| it < threshold)))
    }

    /// Rises with how often operations are late, and by how much.
    pub fn lateness(&self) -> f64 {
        (0..THRESHOLDS.len()).map(|level| self.share(level)).sum()
    }

    /// Rises also with how long they take.
    pub fn slowness(&self) -> f64 {
        self.lateness() + (0..THRESHOLDS.len()).map(|level| self.took_share(level)).sum::<f64>()
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        parts.for_each(|part| total.add(&part));
        total
    }
}

impl Series {
    pub fn note(&mut self, operations: u32, blocks: u32, stage: Stage) {
        let (operations, blocks) = (operations.into(), blocks.into());
        let (took, late) = (stage.took.map(u64::from), stage.late.map(u64::from));
        self.present.add(&Counts { operations, blocks, took, late });
    }

    /// The newest first.
    fn rounds(&self) -> impl Iterator<Item = &Counts> {
        [&self.present].into_iter().chain(&self.past[self.last..]).chain(&self.past[..self.last])
    }

    pub fn add(&mut self, other: &Self) {
        self.present.add(&other.present);
        self.of_the_past.add(&other.of_the_past);
        for (age, round) in other.rounds().skip(1).enumerate() {
            self.past[(self.last + age) % PAST].add(round);
        }
    }

    /// Says whether any evidence is left.
    pub fn begin_round(&mut self) -> bool {
        self.last = (self.last + PAST - 1) % PAST;
        self.of_the_past = self.total().without(&self.past[self.last]);
        self.past[self.last] = std::mem::take(&mut self.present);
        !self.of_the_past.is_empty()
    }

    /// Whether it covers enough rounds to convict on.
    pub fn is_steady(&self) -> bool {
        self.rounds().filter(|round| !round.is_empty()).count() >= DOUBTFUL_ROUNDS
    }

    pub fn total(&self) -> Counts {
        [self.present, self.of_the_past].into_iter().sum()
    }

    /// Whether it would stand out among faultless peers. Nearly all are spared a comparison by this.
    pub fn is_often_late(&self) -> bool {
        let total = self.total();
        let mut levels = (0..THRESHOLDS.len()).filter(|&level| total.late[level] > 0);
        levels.any(|level| self.bad_rounds(ROUNDS, level, 0.0) >= DOUBTFUL_ROUNDS)
    }

    /// Of the `newest` rounds, those in which more than the `usual` share was late by this level's threshold.
    fn bad_rounds(&self, newest: usize, level: usize, usual: f64) -> usize {
        let shares = self.rounds().take(newest).map(|round| round.share(level));
        let bad = shares.filter(|&share| share > usual.max(HARMLESS_SHARES[level]));
        bad.map(|share| 1 + usize::from(share > GRAVE_SHARE)).sum()
    }

    /// If it stands out: how, and whether that has lasted until now.
    pub fn compare(&self, norm: &Norm) -> Option<(Evidence, bool)> {
        let total = self.total();
        if total.blocks > norm.blocks.max(total.operations) * BUSY_FACTOR {
            return None;
        }
        let bad_rounds = |level: usize| {
            let usual = norm.usual_share(level);
            let is_significant =
                total.late[level] as f64 >= usual * total.operations as f64 + SURPLUS;
            if is_significant { self.bad_rounds(ROUNDS, level, usual) } else { 0 }
        };
        let (rounds, level) = (0..THRESHOLDS.len()).map(|it| (bad_rounds(it), it)).max()?;
        let evidence = Evidence {
            late_by: THRESHOLDS[level],
            per_mille: per_mille(total.share(level)),
            peers_per_mille: per_mille(norm.late_shares[level]),
            ..Evidence::default()
        };
        let goes_on = self.bad_rounds(RECENT_ROUNDS, level, norm.usual_share(level)) > 0;
        (rounds >= DOUBTFUL_ROUNDS).then_some((evidence, rounds >= LASTING_ROUNDS && goes_on))
    }
}

impl Norms {
    pub fn new(bar: Bar, suspects: impl Iterator<Item = (RackId, Counts)>) -> Self {
        let suspects = suspects.filter(|(_, counts)| !counts.is_empty()).collect();
        Self { bar, suspects, known: BTreeMap::new() }
    }

    pub fn outside(&mut self, rack: RackId) -> Option<&Norm> {
        let peers = self.suspects.iter().filter(|it| it.0 != rack).map(|it| it.1);
        self.known
            .entry(rack)
            .or_insert_with(|| Norm::among(self.bar, &peers.collect::<Vec<_>>()))
            .as_ref()
    }
}

impl Norm {
    /// The share of its operations that anybody may have late by this level's threshold.
    fn usual_share(&self, level: usize) -> f64 {
        let half_as_long = level.saturating_sub(1);
        let usual =
            (self.late_shares[level] * FACTOR).max(self.took_shares[half_as_long] * TAIL_FACTOR);
        match self.bar {
            Bar::NearlyWorst => usual,
            Bar::TwoThirds => (usual * STARK_FACTOR).max(STARK_SHARE),
        }
    }

    pub fn among(bar: Bar, peers: &[Counts]) -> Option<Self> {
        if peers.len() < FEWEST_PEERS {
            return None;
        }
        let worse = match bar {
            Bar::NearlyWorst => (peers.len() / 3).min(1 + peers.len() / 10),
            Bar::TwoThirds => peers.len() / 3,
        };
        let at_the_bar = |figure: &dyn Fn(&Counts) -> f64| {
            let mut figures: Vec<_> = peers.iter().map(figure).collect();
            *figures.select_nth_unstable_by(worse, |a, b| b.total_cmp(a)).1
        };
        Some(Self {
            bar,
            blocks: at_the_bar(&|peer| peer.blocks as f64) as u64,
            took_shares: from_fn(|level| at_the_bar(&|peer| peer.took_share(level))),
            late_shares: from_fn(|level| at_the_bar(&|peer| peer.share(level))),
        })
    }
}

fn per_mille(share: f64) -> u16 {
    (share.min(1.0) * 1000.0).round() as u16
}
