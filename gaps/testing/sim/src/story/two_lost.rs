//! A group drops a copy for a witness, and then loses both of the copies that it still counts.
//!
//! Invariant: unless a drive was restored from an image, the plot waits for service while those two
//! are still off. No block may be lost, and the operator may do nothing but trust what is left.
//!
//! The cluster is that of the plots against witnesses. The copy that is dropped is `c`.

use holdfast_drive::Drive;
use holdfast_drive::sim::Image;
use holdfast_manager::api::{Request, TrustSurvivors};

use super::last_copies::is_fetch_of_a_delta;
use super::snapshots::Deed;
use super::witnesses::{Cast, Plot};
use crate::Failure;
use crate::dice::millis;
use crate::world::{Role, World};

impl<'a> World<'a> {
    pub(super) fn lose_two_copies(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); _] = [
            ("two-lost-in-a-staggered-cut", Self::two_lost_in_a_staggered_cut),
            ("two-lost-as-they-go-on", Self::two_lost_as_they_go_on),
            ("two-lost-with-a-tail", Self::two_lost_with_a_tail),
            ("two-lost-in-a-merge", Self::two_lost_in_a_merge),
            ("two-lost-as-the-copy-returns", Self::two_lost_as_the_copy_returns),
            ("two-lost-after-witnesses-change", Self::two_lost_after_witnesses_change),
            ("two-lost-in-turn", Self::two_lost_in_turn),
            ("two-replaced", Self::two_replaced),
            ("two-return-late", Self::two_return_late),
            ("two-lost-beside-an-old-image", Self::two_lost_beside_an_old_image),
            ("two-lost-after-witnesses-take-turns", Self::two_lost_after_witnesses_take_turns),
        ];
        self.write_everything();
        self.hatch(plots[self.scenario.seed as usize % plots.len()])
    }

    /// The copy goes under load. The epoch may then end once more, so that the delta is taken again.
    fn drop_under_load(&mut self, [a, _, c]: Cast) -> Result<usize, Failure> {
        self.rush_a_while()?;
        let witness = self.lose_copy(c)?;
        if self.dice.chance(0.4) {
            self.rush_a_while()?;
            self.cut_hypervisors();
            self.cut_for(a, millis(1));
            self.work()?;
            // The first member takes the lead back, which ends the epoch again.
            self.run_for(self.silence() * 4)?;
        }
        Ok(witness)
    }

    fn rush_a_while(&mut self) -> Result<(), Failure> {
        self.nemesis.guests_rest = false;
        let events = self.dice.scale(1, 600);
        self.rush(events)
    }

    /// Says whether status offered to trust what is left of the group.
    fn trust_if_offered(&mut self) -> Result<bool, Failure> {
        let group = self.first_group().id;
        let is_offered = self.status()?.groups_with_survivor.contains(&group);
        if is_offered {
            self.tally.add("operator", "trust-survivor", 1);
            // A drive that is just restarting makes the managers refuse, and the plot asks again.
            let _ = self.ask(Request::TrustSurvivors(TrustSurvivors { groups: vec![group] }))?;
        }
        Ok(is_offered)
    }

    /// The two are off. They return only once guests have read everything, and written again.
    fn restore_without(&mut self, lost: [usize; 2], config: u32) -> Result<(), Failure> {
        self.network.fetches_left = None;
        self.insist("an old copy and a witness do not restore their group", |world| {
            let record = world.first_group();
            let is_up = |drive| (0..world.slots.len()).any(|it| world.drive_in(it) == Some(drive));
            let is_succeeded = record.config > config && is_up(record.primary);
            if !is_succeeded {
                world.trust_if_offered()?;
            }
            Ok(is_succeeded.then_some(()))
        })?;
        if self.dice.chance(0.3) {
            // Perhaps in the middle of the succession.
            let end = self.events + self.dice.scale(1, 600);
            self.run_until(millis(1000), |world| world.events >= end)?;
            self.cut_site(&[]);
            self.run_for(self.silence() * 10 + millis(3000))?;
            self.trust_if_offered()?;
        }
        self.quiesce()?;
        self.work()?;
        lost.into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// The rest of the site goes dark, hypervisors included, and `returning` comes back with it.
    pub(super) fn lose_with_the_site(
        &mut self,
        lost: [usize; 2],
        returning: &[usize],
    ) -> Result<(), Failure> {
        let config = self.first_group().config;
        self.cut_site(&lost);
        returning.iter().for_each(|&id| self.restore_power(id));
        self.restore_without(lost, config)
    }

    fn two_lost_in_a_staggered_cut(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.drop_under_load(cast)?;
        self.rush_a_while()?;
        self.lose_with_the_site([a, b], &[c])
    }

    /// At any step from the change of the record to the first writes.
    fn two_lost_as_they_go_on(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.nemesis.guests_rest = false;
        self.cut_power(c);
        self.run_until(self.silence() * 40, |world| !world.first_group().witnesses.is_empty())?;
        self.rush_a_while()?;
        let config = self.first_group().config;
        [a, b].into_iter().for_each(|id| self.cut_power(id));
        self.machines_of(Role::Server).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        self.restore_power(c);
        self.restore_without([a, b], config)
    }

    /// A dead guest's last writes missed the copy that is dropped, and the next guest reads them.
    fn two_lost_with_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let [a, b, c] = self.copies();
        self.leave_behind(c)?;
        self.nemesis.guests_rest = true;
        self.cut_hypervisors();
        self.cut_power(c);
        self.insist("no witness is named", |it| Ok(it.first_group().witnesses().next()))?;
        self.read_everything();
        self.await_answers()?;
        self.lose_with_the_site([a, b], &[c])
    }

    /// A merge would remove a layer in which the old copy has outdated blocks.
    fn two_lost_in_a_merge(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.perform(Deed::Snapshot)?;
        self.work()?;
        let is_under_way = self.dice.chance(0.5);
        if is_under_way {
            self.perform(Deed::DeleteSnapshot)?;
            let events = self.dice.scale(1, 3000);
            self.run_events(events)?;
        }
        self.lose_copy(c)?;
        if !is_under_way {
            self.perform(Deed::DeleteSnapshot)?;
        }
        self.run_for(self.silence() * 10)?;
        self.lose_with_the_site([a, b], &[c])?;
        self.settle_archive()
    }

    /// The old copy has begun to catch up, and has taken new writes.
    fn two_lost_as_the_copy_returns(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.drop_under_load(cast)?;
        self.network.fetches_left = Some(0);
        self.restore_power(c);
        self.run_until(millis(20_000), |world| world.drive_in(c).is_some())?;
        self.run_for(self.silence() * 2)?;
        (0..3).try_for_each(|_| self.write_a_little())?;
        self.lose_with_the_site([a, b], &[])
    }

    /// The next witness must fetch all that the first one took, and may not have got far with that.
    fn two_lost_after_witnesses_change(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        let first = self.drop_under_load(cast)?;
        let (drive, is_sudden) = (self.drive_in(first), self.dice.chance(0.6));
        if is_sudden {
            self.write_everything();
            self.quiesce()?;
        }
        self.cut_power(first);
        if !is_sudden {
            self.work()?;
        }
        self.insist("no other witness is named", |world| {
            Ok(world.first_group().witnesses().find(|&it| Some(it) != drive))
        })?;
        if is_sudden {
            self.rush_a_while()?;
            return self.lose_with_the_site([a, b], &[c, first]);
        }
        self.restore_power(first);
        self.work()?;
        self.lose_with_the_site([a, b], &[c])
    }

    /// No witness gets to fetch what the others have saved, unless the group would stand still without that.
    fn two_lost_after_witnesses_take_turns(
        &mut self,
        cast @ [a, b, c]: Cast,
    ) -> Result<(), Failure> {
        self.drop_under_load(cast)?;
        let is_answered = |world: &Self| world.guests().all(|it| it.is_idle());
        for _ in 0..self.dice.within(2..=12) {
            self.write_a_little()?;
            // Once the writes are known to be settled, the next witness serves before it has fetched them.
            self.run_for(millis(2000))?;
            self.network.loses_all = Some(is_fetch_of_a_delta);
            let witness =
                self.insist("no witness is named", |it| Ok(it.first_group().witnesses().next()))?;
            let slot = self.slot_of(witness);
            self.cut_power(slot);
            self.read_back(true);
            self.run_until(millis(5000), |world| !world.first_group().is_witness(witness))?;
            self.restore_power(slot);
            self.run_for(self.silence() * 8)?;
            if !self.run_until(millis(3000), is_answered)? {
                self.network.loses_all = None;
            }
        }
        self.write_a_little()?;
        self.network.loses_all = None;
        self.lose_with_the_site([a, b], &[c])
    }

    /// The old copy is the witness of the last counted one, and may be ahead of the standby.
    fn two_lost_in_turn(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        let standby = self.drop_under_load(cast)?;
        self.network.fetches_left = Some(0);
        self.cut_power(b);
        self.restore_power(c);
        self.insist("a lone survivor does not go on", |world| {
            Ok(world.first_group().has_one_whole_copy().then_some(()))
        })?;
        self.write_a_little()?;
        self.nemesis.guests_rest = false;
        self.leave_behind(standby)?;
        let config = self.first_group().config;
        self.cut_site(&[a]);
        self.restore_without([a, b], config)
    }

    /// Blank drives take their place. The witness has not restarted, so no operator is needed.
    fn two_replaced(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.drop_under_load(cast)?;
        self.rush_a_while()?;
        for slot in [a, b] {
            // Not through `list_as_harmed`, which would excuse the group.
            self.excuses.note_harmed(slot, self.drive_in(slot).expect("its server runs"));
            self.swap_image(slot, Image::blank(self.slots[slot].drive.blocks()), millis(1));
        }
        self.restore_power(c);
        self.quiesce()?;
        self.work()
    }

    /// Power returns rack by rack. The witness has not restarted, and yet nobody goes on without the two.
    fn two_return_late(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.drop_under_load(cast)?;
        let counted: Vec<_> = self.first_group().counted().collect();
        [a, b].into_iter().for_each(|id| self.cut_power(id));
        self.restore_power(c);
        let wait = self.silence() * 20 + millis(15_000);
        self.run_for(wait)?;
        let has_gone_on = !self.first_group().counted().eq(counted);
        if has_gone_on != (self.scenario.timers.rebuild_grace < wait) {
            return Err(self.explain("an old copy does not wait for the grace", String::new()));
        }
        [a, b].into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// The old copy is from before the base, or the witness from before its last writes.
    fn two_lost_beside_an_old_image(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(c);
        self.work()?;
        self.run_for(millis(1000))?;
        let (old_copy, is_of_copy) = (self.drive_in(c).expect("it runs"), self.dice.chance(0.5));
        let witness = self.lose_copy(c)?;
        if is_of_copy {
            self.list_as_harmed(c, old_copy);
            [a, b].into_iter().for_each(|id| self.cut_power(id));
            self.cut_hypervisors();
            let image = self.slots[c].snapshot.take().expect("it was taken above");
            self.swap_image(c, image, millis(1));
        } else {
            self.take_snapshot(witness);
            self.work()?;
            self.restore_image(witness, &[a, b]);
        }
        self.restore_power(c);
        self.read_without(&[a, b])
    }
}
