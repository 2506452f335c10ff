//! A group goes on from one whole copy, and loses that copy before another is whole.
//!
//! Invariant: unless a drive was restored from an image, the plot waits for service while the
//! survivor is still off, and no operator helps.
//!
//! The cluster is that of the plots against witnesses. The survivor is `a`.

use holdfast_checker::{Extent, Request};
use holdfast_drive::sim::Faults;

use super::snapshots::Deed;
use super::witnesses::{Cast, Plot};
use crate::Failure;
use crate::dice::{micros, millis};
use crate::nemesis::Undo;
use crate::opened::Opened;
use crate::world::World;

impl<'a> World<'a> {
    pub(super) fn lose_a_lone_survivor(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); _] = [
            ("survivor-lost", Self::survivor_lost),
            ("survivor-lost-as-it-goes-on", Self::survivor_lost_as_it_goes_on),
            ("survivor-lost-with-a-tail", Self::survivor_lost_with_a_tail),
            ("survivor-lost-in-a-merge", Self::survivor_lost_in_a_merge),
            ("survivor-lost-as-a-copy-returns", Self::survivor_lost_as_a_copy_returns),
            ("site-cut-as-a-copy-returns", Self::site_cut_as_a_copy_returns),
            ("old-copies-have-a-tail", Self::old_copies_have_a_tail),
            ("delta-is-an-old-image", Self::delta_is_an_old_image),
            ("old-copy-is-an-old-image", Self::old_copy_is_an_old_image),
        ];
        self.write_everything();
        self.hatch(plots[self.scenario.seed as usize % plots.len()])
    }

    pub(super) fn write_everything(&mut self) {
        let writes: Vec<_> = self.disks[0].workload.regions().map(saved_write).collect();
        self.dictate(0, &writes);
    }

    /// Cuts two copies' power, and waits until the record counts the third alone. The new member gets
    /// only a part of the older data until the survivor is lost.
    pub(super) fn go_on_alone(&mut self, [_, b, c]: Cast) -> Result<(), Failure> {
        [b, c].into_iter().for_each(|id| self.cut_power(id));
        self.network.fetches_left = Some(self.dice.within(0..=6));
        match self.run_until(millis(30_000), |world| world.first_group().has_one_whole_copy())? {
            true => Ok(()),
            false => Err(self.explain("a lone survivor does not go on", String::new())),
        }
    }

    /// A few writes, all of them saved.
    pub(super) fn write_a_little(&mut self) -> Result<(), Failure> {
        let regions: Vec<_> = self.disks[0].workload.regions().collect();
        let writes: Vec<_> = (0..4).map(|_| saved_write(self.dice.pick(&regions))).collect();
        self.dictate(0, &writes);
        self.await_answers()
    }

    /// The member that is being filled, and the group's other witness.
    pub(super) fn witness_slots(&mut self) -> Result<[usize; 2], Failure> {
        let record = self.first_group();
        let slots: Vec<_> = record.witnesses().map(|drive| self.slot_of(drive)).collect();
        slots.try_into().map_err(|_| self.explain("a survivor lacks a witness", String::new()))
    }

    /// The survivor goes, alone or with the whole site, and some of the old copies come back.
    fn lose_survivor(&mut self, a: usize, returning: &[usize]) -> Result<(), Failure> {
        match self.dice.chance(0.7) {
            true => self.cut_site(&[a]),
            false => self.cut_power(a),
        }
        self.network.fetches_left = None;
        returning.iter().for_each(|&id| self.restore_power(id));
        if self.dice.chance(0.4) {
            // Perhaps in the middle of the succession.
            self.run_until(millis(10_000), |world| world.first_group().counted().count() > 1)?;
            let events = self.dice.scale(1, 600);
            self.rush(events)?;
            self.cut_site(&[]);
        }
        self.quiesce()?;
        self.work()?;
        self.restore_power(a);
        Ok(())
    }

    /// The second copy may go long after the first, and the survivor may restart while it is alone.
    fn survivor_lost(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        if self.dice.chance(0.5) {
            self.lose_copy(c)?;
            // Cuts nest, and the next step makes another.
            self.undo_after(millis(1), Undo::Power(c));
        }
        self.go_on_alone(cast)?;
        self.write_a_little()?;
        if self.dice.chance(0.5) {
            let events = self.dice.scale(1, 300);
            self.nemesis.guests_rest = false;
            self.rush(events)?;
            self.nemesis.guests_rest = true;
            self.cut_site(&[]);
            self.write_a_little()?;
        }
        self.nemesis.guests_rest = false;
        let events = self.dice.scale(1, 600);
        self.rush(events)?;
        if self.dice.chance(0.3) {
            let [member, _] = self.witness_slots()?;
            self.leave_behind(member)?;
        }
        self.lose_survivor(a, &[b, c])
    }

    /// At any step from the change of the record to the first writes.
    fn survivor_lost_as_it_goes_on(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.go_on_alone(cast)?;
        self.nemesis.guests_rest = false;
        let events = self.dice.scale(1, 600);
        self.rush(events)?;
        self.lose_survivor(a, &[b, c])
    }

    /// A dead guest's last writes are on the survivor alone, and the next guest reads them.
    fn survivor_lost_with_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let cast @ [a, b, c] = self.copies();
        self.run_ahead(cast, self.silence() / 2)?;
        self.cut_hypervisors();
        self.go_on_alone(cast)?;
        self.read_everything();
        self.await_answers()?;
        self.lose_survivor(a, &[b, c])
    }

    /// A merge would remove a layer in which the old copies have outdated blocks.
    fn survivor_lost_in_a_merge(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.perform(Deed::Snapshot)?;
        self.work()?;
        let is_under_way = self.dice.chance(0.5);
        if is_under_way {
            self.perform(Deed::DeleteSnapshot)?;
            let events = self.dice.scale(1, 3000);
            self.run_events(events)?;
        }
        self.go_on_alone(cast)?;
        self.write_a_little()?;
        if !is_under_way {
            self.perform(Deed::DeleteSnapshot)?;
        }
        self.run_for(self.silence() * 10)?;
        self.lose_survivor(a, &[b, c])?;
        self.settle_archive()
    }

    pub(super) fn run_events(&mut self, events: u64) -> Result<(), Failure> {
        let end = self.events + events;
        self.run_until(millis(10_000), |world| world.events >= end).map(drop)
    }

    /// The only old copy that returns has begun to catch up, and has taken new writes.
    fn survivor_lost_as_a_copy_returns(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.go_on_alone(cast)?;
        (0..3).try_for_each(|_| self.write_a_little())?;
        self.restore_power(b);
        self.run_until(millis(20_000), |world| world.drive_in(b).is_some())?;
        (0..3).try_for_each(|_| self.write_a_little())?;
        self.lose_survivor(a, &[])?;
        self.restore_power(c);
        Ok(())
    }

    /// A dead guest's last writes never reach the witnesses. Were they sent to the old copy that is
    /// catching up, it would succeed the survivor without the saved blocks beneath them. It must give
    /// those writes up only if the survivor has lost them too, and has gone on without them.
    fn site_cut_as_a_copy_returns(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.go_on_alone(cast)?;
        self.network.fetches_left = Some(0);
        self.write_a_little()?;
        self.restore_power(b);
        self.run_for(self.silence() * 4 + millis(1000))?;
        let (span, goes_on) = (self.silence() / 8, self.dice.chance(0.7));
        for slot in self.witness_slots()?.into_iter().chain(goes_on.then_some(a)) {
            self.afflict(slot, Faults::hung(), span + micros(1));
        }
        let writes: Vec<_> = self.disks[0].workload.regions().map(saved_write).collect();
        self.dictate(0, &writes);
        self.run_for(span)?;
        if goes_on {
            self.cut_site(&[b]);
            self.quiesce()?;
        }
        self.cut_site(&[a]);
        if goes_on {
            self.restore_power(b);
        }
        self.network.fetches_left = None;
        self.quiesce()?;
        [a, c].into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// A dead guest's last writes reached both old copies and not the survivor, and the next guest
    /// reads what they would have replaced. Those blocks must never change.
    fn old_copies_have_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let [b, a, c] = self.copies();
        let wall = self.build_wall(&[b], &[a], (true, false));
        self.nemesis.guests_rest = false;
        self.rush_for(200);
        self.run_for(self.silence() / 16)?;
        self.nemesis.guests_rest = true;
        self.cut_hypervisors();
        self.go_on_alone([a, b, c])?;
        self.undo_after(millis(1), wall);
        self.read_everything();
        self.await_answers()?;
        self.lose_survivor(a, &[b, c])
    }

    /// Has the old copy forget what lies beneath its last writes, as a drive that is short of room does.
    /// Excuses the blocks in which it differs from the survivor.
    pub(super) fn settle_writes_beyond(
        &mut self,
        survivor: usize,
        old_copy: usize,
    ) -> Result<(), Failure> {
        let group = self.first_group().id;
        let settled = Opened::new(&self.slots[old_copy].drive).and_then(|it| it.settled(group));
        let image = settled.map_err(|error| self.failure("a drive cannot be opened", error))?;
        self.slots[old_copy].drive.restore(image);
        let contents = |slot: usize| {
            let read = Opened::new(&self.slots[slot].drive).and_then(|mut it| it.contents(group));
            read.map_err(|error| self.failure("a drive cannot be opened", error))
        };
        let (truth, old) = (contents(survivor)?, contents(old_copy)?);
        let differs = |place: &&_| truth.get(*place) != old.get(*place);
        let blocks =
            old.keys().filter(differs).map(|&(it, index)| (it.volume, it.volume_block(index)));
        self.excuses.note_overwritten(blocks);
        Ok(())
    }

    /// The other witness repairs an image from its own epoch, and exposes an older one. Without that
    /// witness, neither the image nor its silence about a delta may be believed.
    fn delta_is_an_old_image(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.go_on_alone(cast)?;
        let [member, second] = self.witness_slots()?;
        if self.dice.chance(0.6) {
            self.write_a_little()?;
        }
        self.take_snapshot(member);
        self.write_a_little()?;
        let missing = if self.dice.chance(0.5) { vec![a, second] } else { vec![a] };
        self.network.fetches_left = None;
        self.restore_image(member, &missing);
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        self.read_without(&missing)
    }

    /// The image is from before the base, so it lacks writes that are in no delta either.
    fn old_copy_is_an_old_image(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(b);
        self.work()?;
        self.run_for(millis(1000))?;
        self.list_as_harmed(b, self.drive_in(b).expect("its server runs"));
        self.go_on_alone(cast)?;
        self.write_a_little()?;
        self.network.fetches_left = None;
        self.cut_site(&[a]);
        let image = self.slots[b].snapshot.take().expect("it was taken above");
        self.swap_image(b, image, millis(1));
        self.restore_power(b);
        self.read_without(&[a, c])
    }
}

pub(super) fn saved_write(extent: Extent) -> Request {
    Request::Write { extent, fua: true }
}
