//! An operator who keeps reading `status`, in a storm and after it, and does what it says at once.
//!
//! Invariant: whatever this operator is told to do loses nothing that some drive still holds. They
//! do not wait to see whether a silent drive is dead, except before they give up data.

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{AcceptLoss, Problem, Request, Response, Status, TrustSurvivors};
use holdfast_wire::control::CopyState;

use crate::dice::{micros, millis};
use crate::errands::{Answer, Purpose};
use crate::opened::Opened;
use crate::remains::Remains;
use crate::world::World;

impl World<'_> {
    pub fn call_eager_operator(&mut self) {
        if self.scenario.hardships.eager_operator && !self.nemesis.is_status_watched {
            self.nemesis.is_status_watched = true;
            let pause = self.dice.span(millis(5), millis(500));
            self.send_errand(pause, Request::Status { fresh: true }, None, Purpose::Advice);
        }
    }

    pub(crate) fn follow_advice(&mut self, answer: Answer) {
        self.nemesis.is_status_watched = false;
        if self.nemesis.is_over() {
            return;
        }
        self.call_eager_operator();
        if let Ok(Response::Status(status)) = answer {
            self.act_at_once(&status);
        }
    }

    /// The advice that gives up data is judged instead of followed, since it says "if it is gone for good".
    pub(crate) fn act_at_once(&mut self, status: &Status) {
        // These commands warn of what they cannot see: a drive, or an etcd, that has gone back.
        let has_old_image =
            self.nemesis.may_have_an_old_image || self.nemesis.operator_knows_of_old_image;
        if !has_old_image && !status.groups_with_survivor.is_empty() {
            let groups = status.groups_with_survivor.clone();
            self.obey("trust-survivor-at-once", Request::TrustSurvivors(TrustSurvivors { groups }));
        }
        if !has_old_image && !status.groups_with_newer_copy.is_empty() {
            let groups = status.groups_with_newer_copy.clone();
            self.judge_copies_left_alone(&groups);
            let request = AcceptLoss { groups, discard_newer: true, ..AcceptLoss::default() };
            self.obey("discard-newer-at-once", Request::AcceptLoss(request));
        }
        let says = |words| status.problems.iter().any(|it| it.remedy.contains(words));
        if !self.scenario.loses_map && says("holdfast map confirm") {
            self.obey("map-confirm-at-once", Request::ConfirmMap);
        }
        for problem in &status.problems {
            self.judge_advice_to_accept_a_loss(status, problem);
            self.judge_advice_to_overwrite(status, problem);
            self.restart_as_advised(problem);
        }
        for drain in &status.drains {
            let advice = format!("Nothing is left on {}.", drain.place);
            if status.map_current && status.notes.iter().any(|it| it.starts_with(&advice)) {
                self.nemesis.places_removed.push(drain.place.to_string());
                self.obey(
                    "remove-at-once",
                    Request::Remove { place: drain.place.clone(), give_up_blocks: false },
                );
            }
        }
    }

    /// No story trusts an old image, so only an accepted loss leaves saved writes behind. But a drive
    /// that has more than a trusted one cannot know that the rest was never saved.
    pub(crate) fn judge_copies_left_alone(&mut self, groups: &[GroupId]) {
        for (slot, report) in self.drive_reports() {
            for copy in report.copies.iter().filter(|it| it.state == CopyState::LeftAlone) {
                let group = copy.group;
                if !groups.contains(&group) || self.excuses.given_up.iter().any(|it| it.0 == group)
                {
                    continue;
                }
                let has_more =
                    Opened::new(&self.slots[slot].drive).is_ok_and(|Opened { store, .. }| {
                        self.auditor.has_more_than_a_survivor(
                            group,
                            store.identity().drive,
                            store.head(group),
                        )
                    });
                if !self.excuses.left_alone(has_more) {
                    let details = format!("slot{slot}: {copy:?}");
                    return self.fail("a copy is left alone without cause", details);
                }
            }
        }
    }

    /// Once for each drive, as a person would.
    fn restart_as_advised(&mut self, problem: &Problem) {
        let mut sentences = problem.remedy.split(". ");
        let Some(advice) = sentences.find(|it| it.starts_with("Restart the server of")) else {
            return;
        };
        for slot in 0..self.slots.len() {
            let drive = self.drive_kept_in(slot).filter(|it| advice.contains(&it.to_string()));
            if drive.is_some_and(|it| self.nemesis.restarted_on_advice.insert(it)) {
                self.tally.add("operator", "restart-at-once", 1);
                self.kill_for(self.machine_of_slot(slot), millis(1));
            }
        }
    }

    fn obey(&mut self, deed: &'static str, request: Request) {
        self.tally.add("operator", deed, 1);
        let delay = self.dice.span(micros(100), millis(1000));
        self.send_errand(delay, request, None, Purpose::Stray);
    }

    /// If all the drives that it says to bring back have been destroyed, its data must be gone for good.
    fn judge_advice_to_accept_a_loss(&mut self, status: &Status, problem: &Problem) {
        let Problem { what, remedy, .. } = problem;
        if !remedy.contains("If the data is gone for good") || !remedy.starts_with("Bring back") {
            return;
        }
        let drives = Remains::of(self).drives();
        let is_list_cut_short = remedy.contains(" more.");
        if is_list_cut_short || drives.iter().any(|drive| remedy.contains(&drive.to_string())) {
            return;
        }
        self.tally.add("judged", "advice-to-accept-a-loss", 1);
        let has_old_image = self.nemesis.operator_knows_of_old_image;
        let words: Vec<_> = what.split([' ', ',', ':']).collect();
        let named = status.stalled_groups.iter().filter(|it| words.contains(&&*it.to_string()));
        if let Some(group) =
            named.copied().find(|&it| !self.excuses.accepted_loss(it, has_old_image))
        {
            self.fail("status advises a needless loss", format!("{group}: {problem}"));
        }
    }

    fn judge_advice_to_overwrite(&mut self, status: &Status, problem: &Problem) {
        if !problem.remedy.to_lowercase().contains("write there again") {
            return;
        }
        self.tally.add("judged", "advice-to-overwrite", 1);
        let remains = Remains::of(self);
        for (drive, write @ (_, object, index, _)) in self.needless_losses(&remains) {
            let offset = object.volume_block(index) * holdfast_checker::BLOCK;
            let names =
                self.disks.iter().filter(|it| it.info.id == self.mover.owner_of(object.volume));
            let is_named = names.map(|it| &it.info.name).any(|name| {
                problem.what.starts_with(&format!("Volume {name} "))
                    && status
                        .lost_blocks
                        .iter()
                        .any(|it| (&it.volume, it.offset_bytes) == (name, offset))
            });
            if is_named
                && !remains.has_lost_a_block_above(write)
                && !self.is_rightly_waited_for(drive, problem)
            {
                let details = format!("{drive} has offset {offset}: {problem}");
                return self.fail("status says to overwrite a block that a drive holds", details);
            }
        }
    }

    /// A calm ends by curing bad sectors, which nobody can know before the next read. Advice to wait for
    /// the very drive that had them is right.
    fn is_rightly_waited_for(&self, drive: DriveId, problem: &Problem) -> bool {
        problem.what.ends_with("but a drive whose reads fail may have it.")
            && problem.remedy.starts_with("Leave that data alone")
            && problem.remedy.contains(&drive.to_string())
            && (0..self.slots.len()).any(|slot| {
                self.drive_kept_in(slot) == Some(drive)
                    && self.slots[slot].drive.counters().read_errors > 0
            })
    }
}
