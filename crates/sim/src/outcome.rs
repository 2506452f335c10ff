//! What a run found.
//!
//! Invariant: a tally counts what really happened, so that an empty run cannot pass for a clean one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Profile;

#[derive(Clone, Debug)]
pub struct Outcome {
    pub seed: u64,
    pub profile: Profile,
    /// The first thing that went wrong.
    pub failure: Option<Failure>,
    pub tally: Tally,
    /// Of every event and its time. The same seed gives the same digest.
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The same words for the same kind of failure, whatever the seed.
    pub kind: String,
    pub details: String,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// By source and name. A path that was watched for and never ran is here with 0.
    pub counts: BTreeMap<(&'static str, &'static str), u64>,
    /// The longest that a guest waited, for each single fault that was measured.
    pub stalls: BTreeMap<&'static str, Duration>,
    pub virtual_time: Duration,
}

impl Tally {
    /// Every server lost power at once while some guest had a write unanswered or unflushed.
    pub(crate) const CUTS: (&'static str, &'static str) = ("fault", "whole-cluster-cut-under-load");

    pub fn cuts_under_load(&self) -> u64 {
        self.counts.get(&Self::CUTS).copied().unwrap_or(0)
    }

    pub fn never_ran(&self) -> Vec<String> {
        let zeros = self.counts.iter().filter(|(_, count)| **count == 0);
        zeros.map(|((source, name), _)| format!("{source}/{name}")).collect()
    }

    pub(crate) fn add(&mut self, source: &'static str, name: &'static str, count: u64) {
        *self.counts.entry((source, name)).or_default() += count;
    }

    pub(crate) fn note_stall(&mut self, fault: &'static str, stall: Duration) {
        let longest = self.stalls.entry(fault).or_default();
        *longest = stall.max(*longest);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(&(source, name), &count)| self.add(source, name, count));
        other.stalls.iter().for_each(|(fault, &stall)| self.note_stall(fault, stall));
        self.virtual_time += other.virtual_time;
    }
}
