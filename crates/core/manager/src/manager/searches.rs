//! What lanes have lately been told about the groups that they cannot find.
//!
//! In an overload every lane reports hundreds as lost, each second. To answer all that anew would take a
//! manager's core, and add megabytes a second to a network that is full.
//!
//! Invariant: only a repeat of what has not changed is left out, on a connection that has not broken, and for no
//! longer than the pause between whole reports. In a small cluster nothing is.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{GroupId, Time};
use holdfast_map::LaneId;
use holdfast_wire::control::pause_between_whole_reports;
use rustc_hash::FxHashMap;

use crate::etcd::Revision;
use crate::mirror::{Key, Mirror};

#[derive(Default)]
pub struct Searches(FxHashMap<LaneId, Answered>);

/// It began with a whole list of grants.
struct Answered {
    until: Time,
    /// The map's revision when each route was sent.
    routes: FxHashMap<GroupId, Revision>,
}

impl Searches {
    /// Those of the `lost` groups that need an answer.
    pub fn unanswered(
        &mut self,
        now: Time,
        map: &Mirror,
        lane: LaneId,
        lost: &[GroupId],
    ) -> Vec<GroupId> {
        let answered = self.current(now, lane);
        let is_news = |&group: &GroupId| {
            let sent_at = answered.and_then(|it| it.routes.get(&group));
            sent_at
                .is_none_or(|&at| at < map.modified(Key::Group(group)).max(map.drives_changed_at))
        };
        lost.iter().copied().filter(is_news).collect()
    }

    /// These routes are about to be sent. Says whether all the lane's grants must go with them, since any of its
    /// volumes may be what a lost group holds up.
    pub fn answer(
        &mut self,
        now: Time,
        map: &Mirror,
        lane: LaneId,
        lost: &BTreeSet<GroupId>,
    ) -> bool {
        if lost.is_empty() {
            return false;
        }
        let is_first = self.current(now, lane).is_none();
        let pause = pause_between_whole_reports(map.groups.len() as u32).as_secs();
        let until = now + Duration::from_secs(pause);
        let answered = self.0.entry(lane).or_insert(Answered { until, routes: <_>::default() });
        answered.routes.extend(lost.iter().map(|&it| (it, map.revision)));
        is_first
    }

    pub fn forget(&mut self, lane: LaneId) {
        self.0.remove(&lane);
    }

    fn current(&mut self, now: Time, lane: LaneId) -> Option<&Answered> {
        if self.0.get(&lane)?.until <= now {
            self.forget(lane);
        }
        self.0.get(&lane)
    }
}
