//! A site's power cut as it really happens: rack after rack, and some drives never come back.
//!
//! Invariant: a group may wait for an operator afterwards only if it has lost two of its drives.
//! Every volume that has no part in such a group is served, and reads back all that it saved. Once
//! the operator has trusted what is left, so is every volume but for groups that lost three.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_manager::api::{Request, TrustSurvivors};
use holdfast_map::{COPIES, GroupRecord};
use holdfast_replica::Bay;

use super::guests::{Guest, Mood};
use super::world::{MANAGERS, Process};
use super::{RESTART_BUDGET, Story};
use crate::world::{Core, Input, Pid};

const DARK: Duration = Duration::from_millis(2500);
const DRIVES_FOR_EACH_LOST: usize = 100;
const MOST_DESCRIBED: usize = 10;

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct StaggeredCut {
    pub drives_lost: usize,
    /// Groups that went dark with a copy dropped.
    pub groups_degraded: usize,
    /// Those of them that then lost a counted copy, and so could not serve without a second.
    pub groups_left_with_one_voter: usize,
    /// Groups that were down to one copy and were given a new member. Here it is filled at once,
    /// but at real size the survivor would still be the only whole copy when its own power went.
    pub groups_rebuilding_from_one_copy: usize,
    /// The distinct sets of three drives whose loss would have lost saved writes: groups' copies, and
    /// the two copies and the witness of those that had dropped one.
    pub fatal_triples: usize,
    pub groups_that_lost_two_drives: usize,
    pub groups_waiting: usize,
    pub volumes_waiting: usize,
    /// Those of the waiting groups that had lost every counted copy, and were restored all the same.
    pub groups_restored_from_a_witness: usize,
    /// Those for which only an accepted loss is left.
    pub groups_lost: usize,
    /// From the power's return until every other guest has had a flush answered.
    pub restart_s: f64,
}

impl Story<'_> {
    pub(super) fn staggered_cut(&mut self) -> Result<StaggeredCut, String> {
        let drives = self.drives();
        let mut records = Vec::new();
        self.stretch("going dark rack by rack", |story| {
            records = story.go_dark();
            Ok(())
        })?;
        let (lost_pids, lost) = self.draw_lost_drives(drives, &records);
        let counts_a_lost = |it: &&GroupRecord| it.counted().any(|drive| lost.contains(&drive));
        let degraded = || records.iter().filter(|it| it.counted().count() < it.members.len());
        let has_new_member = |it: &&GroupRecord| it.members.len() > COPIES;
        let may_wait: BTreeSet<_> =
            records.iter().filter(|it| drives_lost(it, &lost) >= 2).map(|it| it.id).collect();
        let mut outcome = StaggeredCut {
            drives_lost: lost.len(),
            groups_degraded: degraded().count(),
            groups_left_with_one_voter: degraded().filter(counts_a_lost).count(),
            groups_rebuilding_from_one_copy: records.iter().filter(has_new_member).count(),
            fatal_triples: fatal_triples(&records),
            groups_that_lost_two_drives: may_wait.len(),
            ..StaggeredCut::default()
        };

        self.stretch("its return without some drives", |story| {
            let returned = story.world.now;
            story.power_on_all_but(&lost_pids);
            let served = story.until_served_again(returned, &may_wait);
            outcome.restart_s = served
                .map_err(|error| error + &story.describe_waiting(&may_wait, &records, &lost))?
                .as_secs_f64();
            Ok(())
        })?;
        let waiting: BTreeSet<_> = self.status().stalled_groups.into_iter().collect();
        outcome.groups_waiting = waiting.len();
        let waits = |groups: &&Vec<GroupId>| groups.iter().any(|group| waiting.contains(group));
        outcome.volumes_waiting = self.groups_of.values().filter(waits).count();

        let beyond_help: BTreeSet<_> =
            records.iter().filter(|it| drives_lost(it, &lost) >= 3).map(|it| it.id).collect();
        self.stretch("trusting what is left", |story| {
            let trusted = story.trust_survivors()?;
            let served = story.until_served_again(trusted, &beyond_help);
            served
                .map_err(|error| error + &story.describe_waiting(&beyond_help, &records, &lost))?;
            Ok(())
        })?;
        let still_waiting = self.status().stalled_groups;
        let is_restored = |it: &&GroupRecord| {
            it.counted().all(|drive| lost.contains(&drive)) && !still_waiting.contains(&it.id)
        };
        outcome.groups_restored_from_a_witness = records.iter().filter(is_restored).count();
        outcome.groups_lost = still_waiting.len();
        Ok(outcome)
    }

    /// Returns when it began. It is repeated, since a group may not yet have said why it waits.
    fn trust_survivors(&mut self) -> Result<Time, String> {
        let began = self.world.now;
        self.set_mood(Mood::Working);
        self.until("no group waits to be trusted", |story| {
            let status = story.status();
            let groups = status.groups_with_survivor;
            let is_done =
                groups.is_empty() && status.groups.not_serving == status.stalled_groups.len();
            let call =
                Input::Call(story.world.now.0, Request::TrustSurvivors(TrustSurvivors { groups }));
            story.world.give(MANAGERS - 1, call);
            story.world.run_for(Duration::from_secs(2));
            story.world.responses.clear();
            is_done
        })?;
        Ok(began)
    }

    /// Returns how long it took until each guest that has no part in `may_wait` had a flush answered.
    pub(super) fn until_served_again(
        &mut self,
        returned: Time,
        may_wait: &BTreeSet<GroupId>,
    ) -> Result<Duration, String> {
        let mut excused = self.groups_of.clone();
        excused.retain(|_, its| its.iter().any(|group| may_wait.contains(group)));
        let all_are = |story: &mut Self, is_done: &dyn Fn(&Guest) -> bool| {
            story.guests().all(|guest| excused.contains_key(&guest.volume) || is_done(guest))
        };
        let end = returned + RESTART_BUDGET;
        self.until_by(end, "guests whose groups need not wait are served", |story| {
            all_are(story, &|guest| guest.flushed > returned)
        })?;
        let restart = self.world.now - returned;
        self.set_mood(Mood::ReadingBack);
        self.until("those guests have read all back", |it| all_are(it, &Guest::has_read_all_back))?;
        self.until("only groups that lost too many drives wait", |story| {
            story.world.run_for(Duration::from_millis(900));
            let status = story.status();
            status.groups.not_serving <= may_wait.len()
                && status.stalled_groups.iter().all(|group| may_wait.contains(group))
        })?;
        Ok(restart)
    }

    /// The groups that should serve and do not: each one's record, and what its drives hold.
    fn describe_waiting(
        &self,
        may_wait: &BTreeSet<GroupId>,
        when_dark: &[GroupRecord],
        lost: &BTreeSet<DriveId>,
    ) -> String {
        let Some(Core::Manager(manager)) = &self.world.processes[MANAGERS - 1].core else {
            return String::new();
        };
        let status = self.status();
        let mut text = format!("\n{:?}\nLost drives: {lost:?}", status.groups);
        let is_wrong = |it: &&GroupRecord| {
            status.stalled_groups.contains(&it.id) && !may_wait.contains(&it.id)
        };
        for record in manager.groups().filter(is_wrong).take(MOST_DESCRIBED) {
            let before = when_dark.iter().find(|it| it.id == record.id);
            text += &format!("\nWhen the site went dark: {before:?}\nNow: {record:?}");
            for (pid, drive) in self.drives().into_iter().filter(|it| record.lists(it.1)) {
                let Process { core: Some(Core::Shard(shard)), rack, .. } =
                    &self.world.processes[pid]
                else {
                    continue;
                };
                let head = shard.store(Bay(0)).map(|store| store.head(record.id));
                text += &format!("\n  {drive:?} in rack {rack:?} has {head:?}");
            }
        }
        text
    }

    pub(super) fn drives(&self) -> Vec<(Pid, DriveId)> {
        let drive_of = |(pid, process): (Pid, &Process)| match &process.core {
            Some(Core::Shard(shard)) => Some((pid, shard.store(Bay(0))?.identity().drive)),
            _ => None,
        };
        self.world.processes.iter().enumerate().filter_map(drive_of).collect()
    }

    /// The first two are always those that some degraded group counts, which chance may not give.
    fn draw_lost_drives(
        &mut self,
        mut drives: Vec<(Pid, DriveId)>,
        records: &[GroupRecord],
    ) -> (BTreeSet<Pid>, BTreeSet<DriveId>) {
        let count = drives.len().div_ceil(DRIVES_FOR_EACH_LOST);
        let degraded = records.iter().filter(|it| it.counted().count() < it.members.len());
        let counted =
            degraded.flat_map(|record| record.counted().map(move |drive| (drive, record)));
        let (first, record) = self.world.dice.pick(&Vec::from_iter(counted));
        let second = record.counted().find(|&drive| drive != first && count > 1);
        let is_needed =
            |&mut (_, drive): &mut (Pid, DriveId)| drive == first || Some(drive) == second;
        let mut lost: Vec<_> = drives.extract_if(.., is_needed).collect();
        lost.extend(
            (lost.len()..count).map(|_| drives.swap_remove(self.world.dice.below(drives.len()))),
        );
        lost.into_iter().unzip()
    }

    /// The managers' racks go last, so that as many copies as possible are dropped. Returns the map
    /// as it was at the end.
    fn go_dark(&mut self) -> Vec<GroupRecord> {
        let racks = self.fleet.racks;
        let mut moments: Vec<_> = (2..racks).map(|_| self.world.dice.within(0..=1000)).collect();
        moments.extend([0, 1000]);
        moments.sort_unstable();
        let (mut last, mut records) = (0, Vec::new());
        for (rack, moment) in (0..racks).rev().zip(moments) {
            self.world.run_for(self.fleet.going_dark * (moment - last) / 1000);
            last = moment;
            if let Some(Core::Manager(manager)) = &self.world.processes[rack.min(MANAGERS - 1)].core
            {
                records = manager.groups().cloned().collect();
            }
            self.cut(|other| other == rack);
        }
        self.world.run_for(DARK);
        records
    }
}

fn fatal_triples(records: &[GroupRecord]) -> usize {
    let members = records.iter().map(|it| it.members.iter().map(|it| it.drive).collect());
    let awaited = records.iter().map(|record| record.awaited().collect());
    members.chain(awaited).collect::<BTreeSet<BTreeSet<DriveId>>>().len()
}

/// Of its members, and of the standbys that have been its witnesses since it was last whole.
fn drives_lost(record: &GroupRecord, lost: &BTreeSet<DriveId>) -> usize {
    let is_its = |&drive: &DriveId| {
        let has_been_witness = record.terms().any(|term| term.drive == drive);
        record.member(drive).is_some() || (has_been_witness && !record.witnesses.is_empty())
    };
    record.drives().filter(is_its).filter(|drive| lost.contains(drive)).count()
}
