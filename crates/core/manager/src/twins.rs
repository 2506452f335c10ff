//! Notices two servers that run under one name. Each one's connections displace the other's, so their
//! reports take turns.
//!
//! Invariant: a name is suspected only when drives that had all given way to others are back within
//! seconds, which no exchange of drives can do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{ServerId, ShardId};
use holdfast_wire::control::{DriveState, Report};

/// A server whose connection has been displaced dials again, and reports, well within this.
const SHOWS_WITHIN: Duration = Duration::from_secs(4);
const BACK_WITHIN: Duration = Duration::from_secs(10);
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct Twins {
    shards: BTreeMap<ShardId, Turns>,
    found: BTreeMap<ServerId, Found>,
    slots: BTreeMap<ServerId, BTreeMap<String, (Content, Time)>>,
}

/// A slot's drive if that is known, and whether it is starting.
type Content = (Option<DriveId>, bool);

#[derive(Clone, Default)]
struct Turns {
    drives: BTreeSet<DriveId>,
    /// Those that it reported before, and when they gave way.
    earlier: Option<(BTreeSet<DriveId>, Time)>,
}

#[derive(Clone)]
pub struct Found {
    at: Time,
    pub name: String,
    /// One of each machine's.
    pub drives: [DriveId; 2],
}

impl Twins {
    pub fn hear(&mut self, now: Time, shard: ShardId, report: &Report) {
        let slots = self.slots.entry(shard.server).or_default();
        for bay in &report.drives {
            let content = (bay.drive, bay.state == DriveState::Starting);
            if slots.get(&bay.slot).is_none_or(|it| it.0 != content) {
                slots.insert(bay.slot.clone(), (content, now));
            }
        }
        let drives = BTreeSet::from_iter(report.drives.iter().filter_map(|bay| bay.drive));
        let Some(&own) = drives.first() else { return };
        let turns = self.shards.entry(shard).or_default();
        let last = std::mem::replace(&mut turns.drives, drives);
        let Some(&other) = last.first().filter(|_| last.is_disjoint(&turns.drives)) else { return };
        if let Some((earlier, until)) = turns.earlier.replace((last, now))
            && now - until < BACK_WITHIN
            && !earlier.is_disjoint(&turns.drives)
        {
            let drives = [own.min(other), own.max(other)];
            self.found.insert(shard.server, Found { at: now, name: report.server.clone(), drives });
        }
    }

    /// Whether the slot has been the same for so long that a twin would have contradicted it.
    pub fn is_undisputed(&self, now: Time, server: ServerId, slot: &str) -> bool {
        let heard = self.slots.get(&server).and_then(|slots| slots.get(slot));
        heard.is_some_and(|&(_, since)| now - since >= SHOWS_WITHIN)
    }

    pub fn all(&self, now: Time) -> impl Iterator<Item = &Found> {
        self.found.keys().filter_map(move |&server| self.of(now, server))
    }

    pub fn of(&self, now: Time, server: ServerId) -> Option<&Found> {
        self.found.get(&server).filter(|found| now - found.at < REMEMBERED_FOR)
    }
}
