//! Conspiracies after which only a drive that the group has left behind, or only a gateway, knows better.
//!
//! Invariant: unless every copy has gone back in time, each block stays on some drive, so none may be lost.
//!
//! The cluster is that of the plots against witnesses.

use holdfast_block::{DriveId, VolumeId};
use holdfast_checker::{BLOCK, Extent};
use holdfast_drive::Drive;
use holdfast_drive::sim::{Faults, Image};
use holdfast_manager::api::{Maintenance, PlaceKind, Request};
use holdfast_map::COPIES;
use holdfast_wire::Message;
use holdfast_wire::peer::{Body, Query, SourceKind};

use super::snapshots::Deed;
use super::succession::saved_write;
use super::witnesses::{Cast, Plot};
use crate::Failure;
use crate::dice::{micros, millis};
use crate::remains::Remains;
use crate::world::{Role, World};

pub(super) fn is_fetch_of_a_delta(message: &Message) -> bool {
    let Message::Peer(envelope) = message else { return false };
    matches!(envelope.body, Body::Pull { query: Query::Blocks { newer_than: Some(_), .. }, .. })
}

fn is_repair_from_an_old_copy(message: &Message) -> bool {
    let Message::Peer(envelope) = message else { return false };
    matches!(envelope.body, Body::Pull { source: SourceKind::Any(_), .. })
}

impl<'a> World<'a> {
    pub(super) fn plot_against_last_copies(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); _] = [
            ("survivor-is-an-old-image", Self::survivor_is_an_old_image),
            ("survivor-is-damaged", Self::survivor_is_damaged),
            ("replaced-witness-has-the-block", Self::replaced_witness_has_the_block),
            ("witness-goes-into-maintenance", Self::witness_goes_into_maintenance),
            ("every-copy-goes-back", Self::every_copy_goes_back),
            ("catch-up-meets-an-unsaved-write", Self::catch_up_meets_an_unsaved_write),
            ("read-meets-damage-in-two-layers", Self::read_meets_damage_in_two_layers),
            ("old-copy-meets-a-successors-marker", Self::old_copy_meets_a_successors_marker),
            ("drive-that-was-let-go-returns", Self::drive_that_was_let_go_returns),
        ];
        self.write_everything();
        self.hatch(plots[self.scenario.seed as usize % plots.len()])
    }

    /// Its witnesses expose it, and it must then do no more harm than if it were gone.
    fn survivor_is_an_old_image(&mut self, cast @ [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(a);
        self.go_on_alone(cast)?;
        self.write_a_little()?;
        self.restore_image(a, &[]);
        self.network.fetches_left = None;
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        self.quiesce()
    }

    fn shorten_grace(&mut self) -> Result<(), Failure> {
        // Managers read this when they start.
        self.scenario.timers.rebuild_grace = millis(500);
        self.machines_of(Role::Manager).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        self.run_for(millis(2000))?;
        self.await_health()
    }

    /// The old copies return to a group that has spread its losses to one new copy, or to two.
    fn survivor_is_damaged(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.shorten_grace()?;
        [b, c].into_iter().for_each(|id| self.cut_power(id));
        self.rot_everything(a);
        let old = self.first_group().config;
        let wanted = self.dice.within(1..=2);
        self.insist("a damaged survivor is not copied", |world| {
            let members = world.first_group().members;
            let new = members.iter().filter(|it| it.counted_since > Some(old));
            Ok((new.count() >= wanted).then_some(()))
        })?;
        self.run_for(millis(2000))?;
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// It is the third copy of what it has saved until the next witness has fetched that.
    fn replaced_witness_has_the_block(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        let first = self.lose_copy(c)?;
        let drive = self.drive_in(first);
        self.write_everything();
        self.quiesce()?;
        // Once the writes are known to be settled, the next witness serves before it has fetched them.
        self.run_for(millis(2000))?;
        self.nemesis.remains = Some(Remains::of(self));
        self.network.loses_all = Some(is_fetch_of_a_delta);
        self.cut_power(first);
        self.read_back(true);
        self.insist("no other witness is named", |world| {
            Ok(world.first_group().witnesses().find(|&it| Some(it) != drive))
        })?;
        self.restore_power(first);
        self.run_for(self.silence() * 20 + millis(3000))?;
        [a, b].into_iter().for_each(|slot| self.rot_everything(slot));
        self.network.loses_all = None;
        self.restore_power(c);
        Ok(())
    }

    /// The other standby is dark, so the witness must stay until managers have named a third.
    fn witness_goes_into_maintenance(&mut self, [_, _, c]: Cast) -> Result<(), Failure> {
        let witness = self.lose_copy(c)?;
        let record = self.first_group();
        let is_other = |&it: &DriveId| !record.is_witness(it);
        let others = record.pure_standbys().filter(is_other).map(|it| self.slot_of(it));
        let others: Vec<_> = others.collect();
        others.iter().for_each(|&id| self.cut_power(id));
        let place = self.place_of(witness, PlaceKind::Server);
        let maintenance = Maintenance { seconds: 3, token: Some(self.dice.word()) };
        self.call(Request::StartMaintenance { place, maintenance })?;
        self.nemesis.guests_rest = false;
        let is_short = |world: &Self| world.auditor.record(record.id).awaited().count() < COPIES;
        if self.run_until(millis(3000), is_short)? {
            return Err(self.explain("a witness is let go before there is another", String::new()));
        }
        others.into_iter().chain([c]).for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// The gateway shows that saved writes are gone. The group must remember that once the gateway has forgotten.
    fn every_copy_goes_back(&mut self, cast: Cast) -> Result<(), Failure> {
        cast.into_iter().for_each(|slot| self.take_snapshot(slot));
        self.write_everything();
        self.quiesce()?;
        for slot in cast {
            self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        }
        for slot in cast {
            let image = self.slots[slot].snapshot.take().expect("it was taken above");
            self.swap_image(slot, image, millis(1));
        }
        self.read_everything();
        self.run_for(self.silence() * 10 + millis(3000))?;
        self.cut_hypervisors();
        self.read_without(&[])
    }

    /// The returning copy skips a block, because the primary has a later write there. That write is
    /// then undone, so the copy must not have called its catch-up finished.
    fn catch_up_meets_an_unsaved_write(&mut self, _: Cast) -> Result<(), Failure> {
        let [a, b, c] = self.copies();
        let witness = self.lose_copy(c)?;
        self.write_everything();
        self.quiesce()?;
        self.network.fetches_left = Some(0);
        self.restore_power(c);
        self.run_for(self.silence() * 4 + millis(1000))?;
        // Long enough for the copy to ask again, and too short for the drives to be taken for hung.
        let span = self.dice.span(self.silence(), self.silence() * 3);
        for slot in [b, witness] {
            self.afflict(slot, Faults::hung(), span + micros(1));
        }
        self.write_everything();
        self.run_for(span / 8)?;
        self.network.fetches_left = None;
        self.run_for(span - span / 8)?;
        self.cut_site(&[a]);
        self.quiesce()?;
        self.restore_power(a);
        Ok(())
    }

    /// The read needs a block from each layer, and the repair of the lower one also brings a block that the upper hides.
    fn read_meets_damage_in_two_layers(&mut self, _: Cast) -> Result<(), Failure> {
        self.nemesis.guests_rest = true;
        self.write_everything();
        self.await_answers()?;
        self.perform(Deed::Snapshot)?;
        self.insist("a snapshot does not become ready", |world| {
            Ok(world.confirm_snapshots()?.then_some(()))
        })?;
        let firsts = self.disks[0].workload.regions().map(|it| Extent { length: BLOCK, ..it });
        self.dictate(0, &firsts.map(saved_write).collect::<Vec<_>>());
        self.await_answers()?;
        self.rot_everything(self.copies()[0]);
        self.read_everything();
        self.settle_archive()
    }

    /// The successor marks the blocks beneath its own cut-off writes as lost. The other old copy has the last
    /// copies of them, and only its head shows that they are right, since it lost power just after a write.
    fn old_copy_meets_a_successors_marker(&mut self, _: Cast) -> Result<(), Failure> {
        let [b, a, c] = self.copies();
        for _ in 0..self.dice.within(2..=4) {
            self.write_a_little()?;
        }
        let wall = self.build_wall(&[b], &[a, c], (true, false));
        self.write_everything();
        self.run_for(self.silence() / 8)?;
        self.cut_hypervisors();
        self.go_on_alone([a, b, c])?;
        self.undo_after(millis(1), wall);
        self.settle_writes_beyond(a, b)?;
        self.read_everything();
        self.await_answers()?;
        self.list_as_harmed(a, self.drive_in(a).expect("its server runs"));
        self.swap_image(a, Image::blank(self.slots[a].drive.blocks()), millis(1));
        self.network.fetches_left = None;
        self.restore_power(b);
        self.quiesce()?;
        self.network.loses_all = Some(is_repair_from_an_old_copy);
        self.restore_power(c);
        self.run_for(self.silence() * 4 + millis(1000))?;
        self.network.loses_all = None;
        Ok(())
    }

    /// Its copy was rebuilt elsewhere while it was dark, and all three have lost their blocks since. The
    /// group may be short of standbys as it returns, and any machine may restart.
    fn drive_that_was_let_go_returns(&mut self, [_, _, c]: Cast) -> Result<(), Failure> {
        self.shorten_grace()?;
        let drive = self.drive_in(c).expect("its server runs");
        self.cut_power(c);
        self.insist("a dark drive is not let go", |world| {
            Ok((!world.first_group().lists(drive)).then_some(()))
        })?;
        self.run_for(millis(2000))?;
        // The catalog may have changed since the drive left.
        for slot in self.copies() {
            self.rot_volumes(slot, |it| it != VolumeId::CATALOG);
        }
        self.nemesis.remains = Some(Remains::of(self));
        self.quiesce()?;
        let (record, copies) = (self.first_group(), self.copies());
        let copy = self.dice.pick(&copies);
        let is_spare = |&slot: &usize| self.drive_in(slot).is_some_and(|it| !record.counts(it));
        let mut dark: Vec<_> = (0..self.slots.len()).filter(is_spare).collect();
        dark.retain(|_| self.dice.chance(0.85));
        dark.extend(self.dice.chance(0.6).then_some(copy));
        dark.iter().for_each(|&id| self.cut_power(id));
        self.run_for(millis(5000))?;
        self.restore_power(c);
        for _ in 0..self.dice.within(0..=3) {
            let gap = self.dice.span(millis(1), millis(2000));
            self.run_for(gap)?;
            match self.dice.below(self.machines.len() * 2) {
                id if id < self.machines.len() => self.cut_for(id, millis(1)),
                _ => self.cut_site(&[]),
            }
        }
        self.run_for(millis(10_000))?;
        dark.into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::control::{DriveReport, Headroom};

    use super::*;
    use crate::Profile;
    use crate::opened::Opened;
    use crate::scenario::Scenario;

    /// No guest reads the blocks until the drive has been back for a while. A second block is then lost
    /// if the drive is let go again as soon as it has been asked for the first.
    fn rot_is_not_seen_before_a_drive_returns(
        world: &mut World<'_>,
        [_, _, c]: Cast,
    ) -> Result<(), Failure> {
        world.shorten_grace()?;
        world.quiesce()?;
        let drive = world.drive_in(c).expect("its server runs");
        world.cut_power(c);
        world.insist("a dark drive is not let go", |world| {
            Ok((!world.first_group().lists(drive)).then_some(()))
        })?;
        world.run_for(millis(2000))?;
        for slot in world.copies() {
            world.rot_volumes(slot, |it| it != VolumeId::CATALOG);
        }
        world.nemesis.remains = Some(Remains::of(world));
        world.restore_power(c);
        world.run_for(millis(15_000))
    }

    #[test]
    fn a_drive_that_was_let_go_brings_back_blocks_whose_rot_nobody_has_seen() {
        for seed in 0..5 {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::LastCopies)), None);
            world.boot().unwrap();
            world.write_everything();
            world.hatch(("rot-is-not-seen", rot_is_not_seen_before_a_drive_returns)).unwrap();
            assert_eq!(world.excuses.lost_blocks(), 0, "seed {seed}");
        }
    }

    /// The same, but the drive cannot read those blocks for the first half minute after its return.
    fn drive_returns_with_read_errors(
        world: &mut World<'_>,
        [_, _, c]: Cast,
    ) -> Result<(), Failure> {
        world.shorten_grace()?;
        world.quiesce()?;
        let (group, drive) = (world.first_group().id, world.drive_in(c).expect("its server runs"));
        let (its, is_data) = (&mut world.slots[c].drive, |it| it != VolumeId::CATALOG);
        let mut live = its.image().written();
        live.retain(|&it| Opened::would_miss_of(its, it, group, is_data));
        world.cut_power(c);
        world.insist("a dark drive is not let go", |world| {
            Ok((!world.first_group().lists(drive)).then_some(()))
        })?;
        world.run_for(millis(2000))?;
        world.copies().into_iter().for_each(|slot| world.rot_volumes(slot, is_data));
        live.into_iter().for_each(|block| world.slots[c].drive.make_unreadable(block));
        world.restore_power(c);
        world.run_for(millis(30_000))?;
        world.slots[c].drive.make_all_readable();
        Ok(())
    }

    #[test]
    fn a_drive_whose_read_errors_pass_is_not_erased_with_the_last_copy() {
        let mut world = World::new(Scenario::draw(0, Some(Profile::LastCopies)), None);
        world.boot().unwrap();
        world.write_everything();
        world.hatch(("read-errors-pass", drive_returns_with_read_errors)).unwrap();
        assert_eq!(world.excuses.lost_blocks(), 0, "a saved block is lost");
    }

    /// The old copy returns on a drive that is short of room, while its replacement is still empty. The
    /// two counted copies are then destroyed.
    fn old_copy_returns_to_a_full_drive(
        world: &mut World<'_>,
        [a, b, c]: Cast,
    ) -> Result<(), Failure> {
        world.call(Request::PauseBalancer { paused: true })?;
        world.quiesce()?;
        let (group, drive) = (world.first_group().id, world.drive_in(c).expect("its server runs"));
        world.insist("a drive is not filled", |world| {
            world.fill_a_group(|it| Some(drive).filter(|_| it.id == group), 96)?;
            let is_short =
                |it: &DriveReport| it.drive == Some(drive) && it.headroom == Headroom::Critical;
            Ok(world.drive_reports().iter().any(|(_, it)| is_short(it)).then_some(()))
        })?;
        world.cut_power(c);
        // The others' copies shrink, so there is room for a new one.
        for disk in 1..world.disks.len() {
            let trim = |extent| holdfast_checker::Request::Zero { extent, fua: true };
            world.dictate(disk, &Vec::from_iter(world.disks[disk].workload.regions().map(trim)));
        }
        world.await_answers()?;
        world.run_for(millis(2000))?;
        world.network.fetches_left = Some(0);
        world.scenario.timers.rebuild_grace = millis(500);
        world.machines_of(Role::Manager).into_iter().for_each(|id| world.cut_for(id, millis(1)));
        world.run_for(millis(2000))?;
        world.insist("no copy is rebuilt", |world| {
            Ok((world.first_group().members.len() > COPIES).then_some(()))
        })?;
        world.restore_power(c);
        world.run_for(millis(10_000))?;
        for slot in [a, b] {
            world.list_as_harmed(slot, world.drive_in(slot).expect("its server runs"));
        }
        for slot in [a, b] {
            world.swap_image(slot, Image::blank(world.slots[slot].drive.blocks()), millis(1));
        }
        world.network.fetches_left = None;
        Ok(())
    }

    #[test]
    fn an_old_copy_is_not_erased_for_lack_of_room() {
        for seed in 0..2 {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::FullStandbys)), None);
            world.boot().unwrap();
            world.write_everything();
            world.hatch(("old-copy-is-short-of-room", old_copy_returns_to_a_full_drive)).unwrap();
            assert_eq!(world.tally.count("operator", "accept-loss"), 0, "seed {seed}");
            assert_eq!(world.excuses.lost_blocks(), 0, "seed {seed}");
        }
    }
}
