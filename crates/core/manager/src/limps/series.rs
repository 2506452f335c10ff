//! One suspect's lateness over the last few rounds, and its comparison with its peers'.
//!
//! Invariant: nobody stands out unless it is late several times as often as its peers, in several
//! rounds. So neither one hiccup nor a fleet that is slow all over accuses anybody.

use std::array::from_fn;

use holdfast_plant::planted;
use holdfast_wire::lateness::{Stage, THRESHOLDS};

use crate::mirror::Evidence;

pub const ROUNDS: usize = 12;
/// A suspect must be late this many times as often as its peers,
const FACTOR: f64 = 4.0;
/// and late by some span this many times as often as its peers take that long at all, since
/// otherwise it does little to the tail that guests see anyway,
const TAIL_FACTOR: f64 = 2.0;
/// and this many times more in all, so that chance does not explain it.
const SURPLUS: f64 = 8.0;
/// A round in which a smaller share is late hardly touches a commit's p99.
const HARMLESS_SHARE: f64 = 0.004;
/// A round in which a larger share is late counts as two.
const GRAVE_SHARE: f64 = 0.25;
/// This many bad rounds keep a probation from ending, and this many begin one. A single hiccup can
/// make two, because shards report at different moments.
const DOUBTFUL_ROUNDS: usize = 3;
const LASTING_ROUNDS: usize = 6;
/// A suspect that is written this many times as much as its peers is busy rather than broken. Its
/// witnesses would fare no better.
const BUSY_FACTOR: u64 = 3;
const FEWEST_PEERS: usize = 2;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    operations: u64,
    blocks: u64,
    took: [u64; THRESHOLDS.len()],
    late: [u64; THRESHOLDS.len()],
}

/// The newest round first.
#[derive(Clone, Default)]
pub struct Series([Counts; ROUNDS]);

/// What is usual among a suspect's peers.
pub struct Norm {
    blocks: u64,
    took_shares: [f64; THRESHOLDS.len()],
    late_shares: [f64; THRESHOLDS.len()],
}

impl Counts {
    fn add(&mut self, other: &Self) {
        self.operations += other.operations;
        self.blocks += other.blocks;
        self.took = from_fn(|level| self.took[level] + other.took[level]);
        self.late = from_fn(|level| self.late[level] + other.late[level]);
    }

    fn share(&self, level: usize) -> f64 {
        self.late[level] as f64 / self.operations.max(1) as f64
    }

    fn took_share(&self, level: usize) -> f64 {
        self.took[level] as f64 / self.operations.max(1) as f64
    }

    pub fn is_empty(&self) -> bool {
        self.operations == 0
    }

    /// Rises with how often operations are slow or late, and by how much.
    pub fn gravity(&self) -> f64 {
        (0..THRESHOLDS.len()).map(|level| self.share(level) + self.took_share(level)).sum()
    }
}

impl Series {
    pub fn note(&mut self, operations: u32, blocks: u32, stage: Stage) {
        let (operations, blocks) = (operations.into(), blocks.into());
        let (took, late) = (stage.took.map(u64::from), stage.late.map(u64::from));
        self.0[0].add(&Counts { operations, blocks, took, late });
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| own.add(other));
    }

    pub fn begin_round(&mut self) {
        self.0.rotate_right(1);
        self.0[0] = Counts::default();
    }

    pub fn total(&self) -> Counts {
        let mut total = Counts::default();
        self.0.iter().for_each(|round| total.add(round));
        total
    }

    /// If it stands out: how, and whether that has lasted.
    pub fn compare(&self, norm: &Norm) -> Option<(Evidence, bool)> {
        let total = self.total();
        if total.blocks > norm.blocks.max(total.operations) * BUSY_FACTOR {
            return None;
        }
        let bad_rounds = |level: usize| {
            let usual =
                (norm.late_shares[level] * FACTOR).max(norm.took_shares[level] * TAIL_FACTOR);
            let is_bad = |share: &f64| *share > usual.max(HARMLESS_SHARE);
            let shares = self.0.iter().map(|round| round.share(level)).filter(is_bad);
            let is_significant =
                total.late[level] as f64 >= usual * total.operations as f64 + SURPLUS;
            let rounds: usize = shares.map(|share| 1 + usize::from(share > GRAVE_SHARE)).sum();
            if is_significant { rounds } else { 0 }
        };
        let (rounds, level) = (0..THRESHOLDS.len()).map(|it| (bad_rounds(it), it)).max()?;
        let evidence = Evidence {
            late_by: THRESHOLDS[level],
            per_mille: per_mille(total.share(level)),
            peers_per_mille: per_mille(norm.late_shares[level]),
        };
        (rounds >= DOUBTFUL_ROUNDS).then_some((evidence, rounds >= LASTING_ROUNDS))
    }
}

impl Norm {
    /// Takes nearly the worst of the peers, since a few of them may be limping too.
    pub fn among(peers: &[Counts]) -> Option<Self> {
        if planted("limps-judged-without-peers") {
            let (took_shares, late_shares) = Default::default();
            return Some(Self { blocks: u32::MAX.into(), took_shares, late_shares });
        }
        if peers.len() < FEWEST_PEERS {
            return None;
        }
        let worse = (peers.len() / 3).min(1 + peers.len() / 10);
        let nearly_worst = |figure: &dyn Fn(&Counts) -> f64| {
            let mut figures: Vec<_> = peers.iter().map(figure).collect();
            *figures.select_nth_unstable_by(worse, |a, b| b.total_cmp(a)).1
        };
        Some(Self {
            blocks: nearly_worst(&|peer| peer.blocks as f64) as u64,
            took_shares: from_fn(|level| nearly_worst(&|peer| peer.took_share(level))),
            late_shares: from_fn(|level| nearly_worst(&|peer| peer.share(level))),
        })
    }
}

fn per_mille(share: f64) -> u16 {
    (share.min(1.0) * 1000.0).round() as u16
}
