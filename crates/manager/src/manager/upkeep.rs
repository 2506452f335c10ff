//! The changes that nobody asks for: founding groups and rebuilding them.
//!
//! Invariant: one batch is under way at a time, so each is planned from a map that shows the last,
//! and it is small enough that a proposal never waits long behind it.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{GroupId, Time};
use holdfast_map::GroupRecord;

use super::{Job, Manager, Task};
use crate::api::DriveCondition;
use crate::decide::founding::Founder;
use crate::decide::rebuild;
use crate::etcd::Priority;
use crate::fleet::View;
use crate::mirror::Record;

const BATCH: usize = 480;
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// How many times `settle` to wait for a drive that is still starting.
const PATIENCE: u32 = 10;

pub struct Upkeep {
    /// Groups that a report has shown to be stalled or irregular.
    to_review: BTreeSet<GroupId>,
    review_at: Time,
    found_at: Time,
    drive_added_at: Time,
    /// Once begun, founding goes on until every drive has its full share.
    founding: bool,
    under_way: usize,
}

impl Upkeep {
    pub fn new(now: Time) -> Self {
        Self {
            to_review: BTreeSet::new(),
            review_at: now,
            found_at: now,
            drive_added_at: now,
            founding: false,
            under_way: 0,
        }
    }

    pub fn review(&mut self, group: GroupId) {
        self.to_review.insert(group);
    }

    pub fn drive_added(&mut self, now: Time) {
        self.drive_added_at = now;
    }

    pub fn edit_ended(&mut self) {
        self.under_way -= 1;
    }
}

impl Manager {
    pub(super) fn keep_up(&mut self, now: Time) {
        if self.upkeep.under_way > 0 || !self.session.is_usable(now) {
            return;
        }
        let mut batch = self.plan_rebuilds(now);
        if batch.is_empty() {
            batch = self.plan_founding(now);
        }
        self.upkeep.under_way = batch.len();
        for group in batch {
            let task = Task { job: Job::Upkeep, deadline: now, current: false };
            self.session.submit(task, self.map.put(Record::Group(group)), Priority::Background);
        }
    }

    fn plan_rebuilds(&mut self, now: Time) -> Vec<GroupRecord> {
        let view = View { now, map: &self.map, fleet: &self.fleet, since: None };
        let (mut batch, mut placer) = (Vec::new(), None);
        if now >= self.upkeep.review_at {
            while batch.len() < BATCH
                && let Some(id) = self.upkeep.to_review.pop_first()
            {
                let group = self.map.groups.get(&id);
                batch.extend(
                    group.and_then(|g| rebuild::review(view, &self.config, g, &mut placer)),
                );
            }
            if self.upkeep.to_review.is_empty() {
                self.upkeep.review_at = now + REVIEW_PERIOD;
            }
        }
        batch
    }

    /// Looks at every drive, though at no group, about once a second.
    fn plan_founding(&mut self, now: Time) -> Vec<GroupRecord> {
        let view = View { now, map: &self.map, fleet: &self.fleet, since: None };
        let (upkeep, settle) = (&mut self.upkeep, self.config.settle);
        let quiet = (now - upkeep.drive_added_at).min(view.listened_for());
        if now < upkeep.found_at || quiet < settle {
            return Vec::new();
        }
        // A drive that has just enrolled may not have reported yet.
        let awaited = |&drive: &_| {
            self.map.load(drive) == 0
                && matches!(
                    view.condition(drive),
                    DriveCondition::Starting | DriveCondition::Silent
                )
        };
        let unsettled =
            view.starting_bays().next().is_some() || self.map.drives.keys().any(awaited);
        let founder = Founder::new(view, self.config.groups_per_drive);
        upkeep.founding |= (!unsettled || quiet >= settle * PATIENCE) && founder.is_due();
        let batch: Vec<_> = founder.take(if upkeep.founding { BATCH } else { 0 }).collect();
        if batch.is_empty() {
            upkeep.founding = false;
            upkeep.found_at = now + settle;
        } else {
            tracing::info!("founding {} groups from {}", batch.len(), batch[0].id);
        }
        batch
    }
}
