//! What a run found.
//!
//! Invariant: a tally counts what really happened, so that an empty run cannot pass for a clean one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::nemesis::Fault;
use crate::{Excuse, Profile};

const WATCHED: [(&str, &[&str]); 7] = [
    ("hardship", &["cold-volume", "fetch-lost", "long-outage"]),
    ("audited", &["epoch-served", "fence", "settled", "vote", "write-durable"]),
    ("fault", &["gateway-died-between-two-stores", "old-image-restored", "one-way-partition"]),
    ("network", &["message-lost", "message-overtaken", "message-repeated"]),
    ("etcd", &["applied-but-reported-failed", "late-or-repeated", "lost"]),
    ("guest-error", &["damaged", "no-space", "revoked"]),
    (
        "operator",
        &[
            "accept-loss",
            "create",
            "delete",
            "forced-takeover",
            "grow",
            "orderly-move",
            "replace-drive",
            "saw-damaged-volume",
            "saw-lost-blocks",
            "scrub",
            "trust-survivor",
        ],
    ),
];

#[derive(Clone, Debug)]
pub struct Outcome {
    pub seed: u64,
    pub profile: Profile,
    /// The first thing that went wrong.
    pub failure: Option<Failure>,
    pub tally: Tally,
    /// Those that it used.
    pub excuses: Vec<Excuse>,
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

    /// The simulator's own rare events start at zero, so that it shows if one never happens.
    pub(crate) fn watching() -> Self {
        let mut tally = Self::default();
        Fault::ALL.iter().for_each(|fault| tally.add("fault", fault.name(), 0));
        for (source, names) in WATCHED {
            names.iter().for_each(|name| tally.add(source, name, 0));
        }
        tally
    }

    pub fn cuts_under_load(&self) -> u64 {
        self.count(Self::CUTS.0, Self::CUTS.1)
    }

    pub(crate) fn count(&self, source: &'static str, name: &'static str) -> u64 {
        self.counts.get(&(source, name)).copied().unwrap_or(0)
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
