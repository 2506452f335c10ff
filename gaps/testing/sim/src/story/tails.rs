//! Conspiracies in which a write that was never saved lies over a block that was.
//!
//! Invariant: while some drive has the saved block, even beneath such a write, it is not lost. An
//! operator may have to trust a copy that nobody seconds, but gives nothing up.
//!
//! The cluster is that of the plots against witnesses.

use holdfast_drive::Drive;
use holdfast_drive::sim::{Faults, Image};
use holdfast_wire::Message;
use holdfast_wire::peer::{Body, Query};

use super::last_writes;
use super::witnesses::{Cast, Plot};
use crate::Failure;
use crate::dice::{micros, millis};
use crate::nemesis::Undo;
use crate::world::{Role, World};

/// Only the first leaves a block on no drive.
const PLOTS: u64 = 8;

/// A new group serves with its three copies in config 2.
fn widens_a_delta(message: &Message) -> bool {
    let Message::Peer(envelope) = message else { return false };
    let Body::Pull { query: Query::Blocks { newer_than, .. }, .. } = envelope.body else {
        return false;
    };
    newer_than.is_some_and(|base| base.epoch.config == 2)
}

impl<'a> World<'a> {
    pub(super) fn plot_against_tails(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); PLOTS as usize] = [
            ("damaged-survivor-is-all-that-is-left", Self::damaged_survivor_is_all_that_is_left),
            ("survivors-tail-rots", Self::survivors_tail_rots),
            ("tail-rots-beside-a-witness", Self::tail_rots_beside_a_witness),
            ("only-whole-copys-tail-rots", Self::only_whole_copys_tail_rots),
            ("dropped-copy-has-a-tail", Self::dropped_copy_has_a_tail),
            ("last-old-copy-has-a-tail", Self::last_old_copy_has_a_tail),
            ("copies-have-tails-in-turn", Self::copies_have_tails_in_turn),
            ("earlier-witness-has-a-tail", Self::earlier_witness_has_a_tail),
        ];
        let number = self.scenario.seed % PLOTS;
        self.write_everything();
        self.hatch(plots[number as usize])?;
        match self.excuses.lost_blocks() {
            1.. if number > 0 => Err(self.explain("a block beneath a tail is lost", String::new())),
            _ => Ok(()),
        }
    }

    pub(super) fn plot_against_shared_tails(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); 6] = [
            ("third-copy-is-destroyed", Self::third_copy_is_destroyed),
            ("third-copy-lacks-the-tail", Self::third_copy_lacks_the_tail),
            ("third-copy-has-the-tail", Self::third_copy_has_the_tail),
            ("third-copy-is-an-old-image", Self::third_copy_is_an_old_image),
            ("voters-restart-as-the-third-returns", Self::voters_restart_as_the_third_returns),
            ("last-write-rots", last_writes::only_the_late_third_has_it),
        ];
        let number = match self.scenario.seed as usize % 55 {
            40.. => 5,
            seed => seed % 5,
        };
        self.write_everything();
        self.hatch(plots[number])?;
        match self.excuses.lost_blocks() {
            1.. if matches!(number, 1 | 2 | 4 | 5) => {
                Err(self.explain("a block beneath a tail is lost", String::new()))
            }
            _ => Ok(()),
        }
    }

    /// The hypervisor dies, `dark` loses power, and the other two copies rot. They may restart too.
    fn rot_a_shared_tail(&mut self, [a, b, dark]: Cast) -> Result<(), Failure> {
        self.cut_hypervisors();
        self.cut_power(dark);
        [a, b].into_iter().for_each(|slot| self.rot_everything(slot));
        if self.dice.chance(0.5) {
            self.cut_site(&[]);
        }
        self.run_for(self.silence() * 40 + millis(3000))
    }

    /// The other copies take writes that never reach this drive, and then it is time for it to go dark.
    fn write_past(&mut self, slot: usize) -> Result<(), Failure> {
        self.nemesis.guests_rest = true;
        self.quiesce()?;
        // Long enough for their journals to vouch for those writes. Meanwhile nobody can be dropped.
        let span = millis(300);
        self.machines_of(Role::Manager).into_iter().for_each(|id| self.pause(id));
        if self.drive_in(slot) == Some(self.first_group().primary) {
            self.afflict(slot, Faults::hung(), span + micros(1));
        } else {
            let others = Vec::from_iter((0..self.slots.len()).filter(|&it| it != slot));
            let wall = self.build_wall(&[slot], &others, (true, true));
            self.undo_after(span + millis(1), wall);
        }
        self.write_everything();
        self.run_for(span)?;
        self.machines_of(Role::Manager).into_iter().for_each(|id| self.resume(id));
        Ok(())
    }

    /// Ends as soon as the guest is told that its writes are saved.
    fn save_writes(&mut self) -> Result<(), Failure> {
        self.nemesis.guests_rest = true;
        self.write_everything();
        self.run_until(millis(20_000), |world| world.guests().all(|it| it.is_idle())).map(drop)
    }

    fn third_copy_lacks_the_tail(&mut self, cast @ [_, _, c]: Cast) -> Result<(), Failure> {
        self.write_past(c)?;
        self.rot_a_shared_tail(cast)?;
        self.restore_power(c);
        self.await_health()
    }

    /// The drive that lacks the tail is a copy, with or without a standby to replace it, or a witness.
    fn voters_restart_as_the_third_returns(&mut self, cast: Cast) -> Result<(), Failure> {
        let [a, b, c] = cast;
        let rest = Vec::from_iter((0..self.slots.len()).filter(|it| !cast.contains(it)));
        let (away, mut dark) = match self.dice.below(3) {
            0 => (c, Vec::new()),
            1 => (c, rest),
            _ => (self.lose_copy(c)?, Vec::new()),
        };
        self.write_past(away)?;
        dark.iter().for_each(|&id| self.cut_power(id));
        dark.extend((away != c).then_some(c));
        self.cut_hypervisors();
        let others = Vec::from_iter((0..self.slots.len()).filter(|&it| it != away));
        let undo = match self.drive_in(away) != Some(self.first_group().primary)
            && self.dice.chance(0.7)
        {
            true => self.build_wall(&[away], &others, (true, true)),
            false => {
                self.cut_power(away);
                Undo::Power(away)
            }
        };
        [a, b].into_iter().for_each(|slot| self.rot_everything(slot));
        self.run_for(self.silence() * 10 + millis(1000))?;
        self.undo_after(millis(1), undo);
        dark.into_iter().for_each(|id| self.restore_power(id));
        for _ in 0..self.dice.within(0..=3) {
            let (wait, voter) =
                (self.dice.span(millis(1), self.silence() * 4), self.dice.pick(&[a, b]));
            self.run_for(wait)?;
            let span = self.dice.span(millis(1), self.silence());
            self.cut_for(voter, span);
        }
        self.run_for(self.silence() * 2)?;
        self.await_health()
    }

    fn third_copy_has_the_tail(&mut self, cast @ [_, _, c]: Cast) -> Result<(), Failure> {
        self.save_writes()?;
        self.rot_a_shared_tail(cast)?;
        self.restore_power(c);
        self.await_health()
    }

    fn third_copy_is_destroyed(&mut self, cast @ [_, _, c]: Cast) -> Result<(), Failure> {
        self.write_past(c)?;
        self.list_as_harmed(c, self.drive_in(c).expect("its server runs"));
        self.rot_a_shared_tail(cast)?;
        self.swap_image(c, Image::blank(self.slots[c].drive.blocks()), millis(1));
        self.restore_power(c);
        self.quiesce()
    }

    /// The tail is saved, so the blocks beneath are stale.
    fn third_copy_is_an_old_image(&mut self, cast @ [_, _, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(c);
        self.save_writes()?;
        self.list_as_harmed(c, self.drive_in(c).expect("its server runs"));
        self.rot_a_shared_tail(cast)?;
        let image = self.slots[c].snapshot.take().expect("the plot took one");
        self.swap_image(c, image, millis(1));
        self.nemesis.operator_knows_of_old_image = true;
        self.restore_power(c);
        self.await_health()
    }

    /// A dead guest's last writes reach the primary alone, and rot there.
    fn rot_a_tail(&mut self, primary: usize, others: &[usize]) -> Result<(), Failure> {
        let span = self.silence() / 2;
        for &slot in others {
            self.afflict(slot, Faults::hung(), span + micros(1));
        }
        self.write_everything();
        self.run_for(span)?;
        self.cut_hypervisors();
        self.rot_everything(primary);
        others.iter().for_each(|&id| self.cut_power(id));
        Ok(())
    }

    /// For long enough that the survivor is given a new member, and could go on with it.
    fn stay_away(&mut self) -> Result<(), Failure> {
        self.insist("a survivor gets no new member", |world| {
            Ok((world.first_group().members.len() > 3).then_some(()))
        })?;
        self.run_for(self.silence() * 40 + millis(3000))
    }

    /// Blank drives take the other copies' place, so nothing is left to wait for.
    fn damaged_survivor_is_all_that_is_left(&mut self, _: Cast) -> Result<(), Failure> {
        let [a, b, c] = self.copies();
        let drives = [b, c].map(|slot| (slot, self.drive_in(slot).expect("its server runs")));
        self.rot_a_tail(a, &[b, c])?;
        self.stay_away()?;
        for (slot, drive) in drives {
            self.list_as_harmed(slot, drive);
            self.swap_image(slot, Image::blank(self.slots[slot].drive.blocks()), millis(1));
            self.restore_power(slot);
        }
        self.quiesce()
    }

    /// Both other copies have the saved blocks beneath. One of them may return long before the other.
    fn survivors_tail_rots(&mut self, _: Cast) -> Result<(), Failure> {
        let [a, b, c] = self.copies();
        self.rot_a_tail(a, &[b, c])?;
        self.stay_away()?;
        self.restore_power(b);
        if self.dice.chance(0.5) {
            self.run_for(self.silence() * 10 + millis(1000))?;
        }
        self.restore_power(c);
        Ok(())
    }

    /// The other counted copy has those blocks, and so have the old copy and the witness between them.
    fn tail_rots_beside_a_witness(&mut self, _: Cast) -> Result<(), Failure> {
        let [a, b, c] = self.copies();
        let witness = self.lose_copy(c)?;
        self.rot_a_tail(a, &[b, witness])?;
        self.restore_power(witness);
        self.stay_away()?;
        self.restore_power(c);
        self.run_for(self.silence() * 10 + millis(1000))?;
        self.restore_power(b);
        Ok(())
    }

    /// The group has long gone on from one copy. The old copies and the witnesses have those blocks between them.
    fn only_whole_copys_tail_rots(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.go_on_alone(cast)?;
        self.network.fetches_left = Some(0);
        self.write_a_little()?;
        let witnesses = self.witness_slots()?;
        let named = self.first_group().witnesses;
        self.rot_a_tail(a, &witnesses)?;
        witnesses.into_iter().for_each(|id| self.restore_power(id));
        self.stay_away()?;
        self.network.fetches_left = None;
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        // One was slow to restart. The other cannot prove alone that nothing has been saved since.
        if self.first_group().witnesses != named {
            self.await_health()?;
        }
        self.quiesce()
    }

    /// A dead guest's last writes reach the primary alone. It goes dark at once, or after its store has
    /// made a checkpoint of them.
    fn cut_off_a_tail(&mut self, primary: usize) -> Result<(), Failure> {
        let others = Vec::from_iter((0..self.slots.len()).filter(|&it| it != primary));
        self.nemesis.guests_rest = false;
        self.rush_for(200);
        let wall = self.build_wall(&[primary], &others, (true, true));
        self.nemesis.guests_rest = true;
        self.write_everything();
        self.run_for(self.silence() / 16)?;
        self.cut_hypervisors();
        if self.dice.chance(0.5) {
            self.run_for(millis(2000))?;
        }
        self.cut_power(primary);
        self.undo_after(millis(1), wall);
        Ok(())
    }

    /// The next guest has read the blocks beneath the tail, and then these drives are destroyed.
    fn leave_only(&mut self, old_copy: usize, destroyed: &[usize]) -> Result<(), Failure> {
        self.read_everything();
        self.await_answers()?;
        for &slot in destroyed {
            // Not through `list_as_harmed`, which would excuse the group.
            self.excuses.note_harmed(slot, self.drive_in(slot).expect("its server runs"));
            self.swap_image(slot, Image::blank(self.slots[slot].drive.blocks()), millis(1));
        }
        self.network.fetches_left = None;
        self.restore_power(old_copy);
        self.quiesce()?;
        self.work()
    }

    fn await_witness(&mut self) -> Result<(), Failure> {
        self.insist("no witness is named", |it| Ok(it.first_group().witnesses().next())).map(drop)
    }

    fn dropped_copy_has_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let [c, a, b] = self.copies();
        self.cut_off_a_tail(c)?;
        self.await_witness()?;
        self.leave_only(c, &[a, b])
    }

    /// The other old copy stays away until the survivor has been succeeded.
    fn last_old_copy_has_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let [c, a, b] = self.copies();
        self.cut_off_a_tail(c)?;
        // Cuts nest, and the next step makes another.
        self.undo_after(millis(1), Undo::Power(c));
        self.go_on_alone([a, b, c])?;
        self.network.fetches_left = Some(0);
        self.leave_only(c, &[a])?;
        self.restore_power(b);
        Ok(())
    }

    /// Witnesses go dark in turn, each with a tail that reached no copy. The next seldom gets to widen its delta.
    fn earlier_witness_has_a_tail(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        self.write_everything();
        self.quiesce()?;
        // Once those writes are known to be settled, no epoch waits for a witness to fetch them.
        self.run_for(millis(2000))?;
        for _ in 0..self.dice.within(1..=3) {
            let witness =
                self.insist("no witness is named", |it| Ok(it.first_group().witnesses().next()))?;
            let (slot, span) = (self.slot_of(witness), self.silence() / 8);
            self.nemesis.guests_rest = false;
            self.rush_for(200);
            [a, b].into_iter().for_each(|it| self.afflict(it, Faults::hung(), span + micros(1)));
            self.nemesis.guests_rest = true;
            self.write_everything();
            self.run_for(span)?;
            self.cut_site(&[slot]);
            self.network.loses_all = Some(widens_a_delta);
            self.run_until(millis(8000), |world| !world.first_group().is_witness(witness))?;
            self.run_for(self.silence())?;
            self.restore_power(slot);
            self.read_everything();
            if !self.run_until(millis(5000), |world| world.guests().all(|it| it.is_idle()))? {
                self.network.loses_all = None;
            }
            self.write_a_little()?;
            self.run_for(millis(1500))?;
        }
        self.network.loses_all = None;
        self.lose_with_the_site([a, b], &[c])
    }

    /// Each earlier tail has been overwritten by a catch-up, and must not come to light again.
    fn copies_have_tails_in_turn(&mut self, cast: Cast) -> Result<(), Failure> {
        for _ in 0..self.dice.within(1..=3) {
            let [primary, ..] = self.copies();
            self.cut_off_a_tail(primary)?;
            self.await_witness()?;
            self.write_a_little()?;
            self.restore_power(primary);
            self.await_health()?;
            self.await_balance()?;
        }
        self.dropped_copy_has_a_tail(cast)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Profile;
    use crate::scenario::Scenario;

    fn loses_nothing(plot: Plot<'static>) {
        for seed in 0..4 {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::SharedTails)), None);
            world.boot().unwrap();
            world.write_everything();
            world.hatch(("directed", plot)).unwrap();
            assert_eq!(world.excuses.lost_blocks(), 0, "a saved block is lost");
        }
    }

    /// No standby is up, so no drive pulls the tail.
    #[test]
    fn a_write_that_rots_on_two_copies_without_a_witness_costs_no_block() {
        loses_nothing(|world, cast @ [_, _, c]| {
            let others = Vec::from_iter((0..world.slots.len()).filter(|it| !cast.contains(it)));
            world.write_past(c)?;
            others.iter().for_each(|&id| world.cut_power(id));
            world.rot_a_shared_tail(cast)?;
            others.into_iter().chain([c]).for_each(|id| world.restore_power(id));
            world.await_health()
        });
    }

    /// The drive that lacks the tail is not a whole copy.
    #[test]
    fn a_write_that_rots_on_two_copies_as_their_witness_goes_dark_costs_no_block() {
        loses_nothing(|world, [a, b, c]| {
            let witness = world.lose_copy(c)?;
            world.write_past(witness)?;
            world.rot_a_shared_tail([a, b, witness])?;
            [witness, c].into_iter().for_each(|id| world.restore_power(id));
            world.await_health()
        });
    }

    /// The voters cannot tell whether those writes were saved, and no grace period ends their wait.
    #[test]
    fn two_copies_with_a_damaged_tail_take_no_write_until_the_third_returns() {
        loses_nothing(|world, cast @ [_, _, c]| {
            world.write_past(c)?;
            world.rot_a_shared_tail(cast)?;
            world.write_everything();
            let is_done =
                world.run_until(millis(60_000), |it| it.guests().all(|it| it.is_idle()))?;
            assert!(!is_done, "the group has gone on without the blocks beneath");
            world.restore_power(c);
            world.await_health()
        });
    }
}
