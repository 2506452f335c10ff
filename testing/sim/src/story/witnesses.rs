//! Conspiracies of faults against a group that has a witness, or only one copy left.
//!
//! Invariant: wherever the protocol promises service without an operator, the plot waits for that
//! service while the lost drive is still off.
//!
//! Each server has one drive, so a slot's number is its server's too. One group holds all the data.

use holdfast_block::{DriveId, VolumeId};
use holdfast_checker::{BLOCK, Extent, Request};
use holdfast_drive::sim::{Faults, Image};
use holdfast_map::GroupRecord;

use super::snapshots::Deed;
use crate::Failure;
use crate::dice::{micros, millis};
use crate::guest::Workload;
use crate::opened::Opened;
use crate::trace::trace;
use crate::world::{Role, World};

/// The group's three copies, in a random order.
pub(super) type Cast = [usize; 3];
pub(super) type Plot<'a> = fn(&mut World<'a>, Cast) -> Result<(), Failure>;

const PLOTS: u64 = 13;
const MOST_FILLERS: usize = 6;
/// The smallest that a store can be.
const SMALL_DRIVE_BLOCKS: u64 = 1024;

impl<'a> World<'a> {
    /// The last plot needs more data than a small drive holds.
    pub(super) fn workload_for_witnesses(&mut self) -> Workload {
        match self.scenario.seed % PLOTS == PLOTS - 1 {
            true => Workload::bulk(&mut self.dice, SMALL_DRIVE_BLOCKS),
            false => Workload::draw(&mut self.dice),
        }
    }

    pub(super) fn plot_against_witnesses(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); PLOTS as usize] = [
            ("staggered-cut", Self::staggered_cut),
            ("staggered-cut-in-a-merge", Self::staggered_cut_in_a_merge),
            ("storm-with-a-copy-out", Self::storm_with_a_copy_out),
            ("old-image-beside-a-witness", Self::old_image_beside_a_witness),
            ("old-image-beside-an-empty-witness", Self::old_image_beside_an_empty_witness),
            ("old-image-as-the-copy-returns", Self::old_image_as_the_copy_returns),
            ("old-image-as-witnesses-change", Self::old_image_as_witnesses_change),
            ("old-image-in-a-merge", Self::old_image_in_a_merge),
            ("witness-is-an-old-image", Self::witness_is_an_old_image),
            ("both-copies-rot", Self::both_copies_rot),
            ("lone-survivor", Self::lone_survivor),
            ("lone-survivor-has-a-tail", Self::lone_survivor_has_a_tail),
            ("witness-has-no-room", Self::witness_has_no_room),
        ];
        self.hatch(plots[(self.scenario.seed % PLOTS) as usize])
    }

    pub(super) fn hatch(&mut self, (name, plot): (&'static str, Plot<'a>)) -> Result<(), Failure> {
        self.await_balance()?;
        self.work()?;
        let mut cast = self.copies();
        cast.rotate_left(self.dice.below(3));
        trace!(self, "nemesis", "AMBUSH {name} on servers {cast:?}");
        self.tally.add("ambush", name, 1);
        plot(self, cast)?;
        self.read_back(true);
        self.calm()
    }

    pub(super) fn slot_of(&self, drive: DriveId) -> usize {
        (0..self.slots.len()).find(|&it| self.drive_in(it) == Some(drive)).expect("it runs")
    }

    /// The primary first.
    pub(super) fn copies(&self) -> Cast {
        let record = self.first_group();
        let mut drives: Vec<_> = record.counted().collect();
        drives.sort_by_key(|&drive| drive != record.primary);
        [0, 1, 2].map(|position| self.slot_of(drives[position]))
    }

    /// Cuts a copy's power, and returns the witness that has taken writes in its place.
    pub(super) fn lose_copy(&mut self, slot: usize) -> Result<usize, Failure> {
        self.cut_power(slot);
        self.work()?;
        let witness =
            self.insist("no witness is named", |it| Ok(it.first_group().witnesses().next()))?;
        self.work()?;
        Ok(self.slot_of(witness))
    }

    /// Every machine but the managers loses power, so no gateway remembers what was saved. All
    /// come straight back, except for `missing`.
    pub(super) fn cut_site(&mut self, missing: &[usize]) {
        self.cut_hypervisors();
        self.machines_of(Role::Server).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        missing.iter().for_each(|&id| self.cut_power(id));
    }

    pub(super) fn restore_image(&mut self, slot: usize, missing: &[usize]) {
        self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        self.cut_site(missing);
        let image = self.slots[slot].snapshot.take().expect("the plot took one");
        self.swap_image(slot, image, millis(1));
    }

    /// Guests read all that the group is willing to serve. Then the missing drives return.
    pub(super) fn read_without(&mut self, missing: &[usize]) -> Result<(), Failure> {
        self.read_back(true);
        self.run_for(self.silence() * 10 + millis(3000))?;
        missing.iter().for_each(|&id| self.restore_power(id));
        Ok(())
    }

    /// Without the flush that `read_back` adds.
    pub(super) fn read_everything(&mut self) {
        let reads: Vec<_> = self.disks[0].workload.regions().map(Request::Read).collect();
        self.dictate(0, &reads);
    }

    /// One rack goes first. The rest follow at any step of the failover, or well after it, and
    /// one more copy does not return.
    fn staggered_cut(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        let mut rack = self.rack_of(c);
        rack.retain(|&id| self.machines[id].role == Role::Server);
        self.nemesis.guests_rest = false;
        let config = self.first_group().config;
        rack.iter().for_each(|&id| self.cut_power(id));
        self.run_until(self.silence() * 20, |world| world.first_group().config > config)?;
        let events = self.dice.scale(1, 1500);
        self.rush(events)?;
        if self.dice.chance(0.3) {
            self.leave_behind(a)?;
        }
        self.cut_site(&[b]);
        rack.iter().for_each(|&id| self.restore_power(id));
        self.work()?;
        self.restore_power(b);
        Ok(())
    }

    /// The same when every drive is fuller than guests are promised, as after a rebuild.
    pub(super) fn full_standbys(&mut self, cast: Cast) -> Result<(), Failure> {
        for _ in 0..MOST_FILLERS {
            let percents = self.drive_reports().into_iter();
            let percents = percents.map(|(_, it)| it.used_blocks * 100 / it.capacity_blocks);
            if percents.min() > Some(85) {
                return self.staggered_cut(cast);
            }
            self.fill_a_group(|record| Some(record.primary), 87)?;
        }
        Err(self.explain("the drives are not filled evenly", String::new()))
    }

    /// Creates a volume, and writes what one of its group's drives lacks of being so full. Its guest then rests.
    pub(super) fn fill_a_group(
        &mut self,
        pick: impl Fn(&GroupRecord) -> Option<DriveId>,
        percent: u64,
    ) -> Result<(), Failure> {
        let workload = Workload::filler(&mut self.dice, self.scenario.topology.drive_blocks);
        let disk = self.create_volume(workload)?;
        let group = self.disks[disk].info.groups[0];
        let record = self.groups().into_iter().find(|it| it.id == group).expect("it is in the map");
        let reports = self.drive_reports();
        let Some((_, drive)) = reports.iter().find(|(_, it)| it.drive == pick(&record)) else {
            return Ok(());
        };
        let blocks = (drive.capacity_blocks * percent / 100).saturating_sub(drive.used_blocks);
        let start = self.disks[disk].workload.regions().next().expect("it has one").offset;
        let write = |first| Request::Write {
            extent: Extent { offset: start + first * BLOCK, length: 32 * BLOCK },
            fua: true,
        };
        let writes: Vec<_> = (0..blocks).step_by(32).map(write).collect();
        self.dictate(disk, &writes);
        self.await_answers()
    }

    /// The others take writes that this copy does not flush.
    pub(super) fn leave_behind(&mut self, slot: usize) -> Result<(), Failure> {
        let span = self.silence() / 4;
        self.afflict(slot, Faults::hung(), span + micros(1));
        self.rush_for(200);
        self.run_for(span)
    }

    fn staggered_cut_in_a_merge(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        for _ in 0..2 {
            self.perform(Deed::Snapshot)?;
            self.work()?;
        }
        self.perform(Deed::DeleteSnapshot)?;
        let events = self.dice.scale(1, 600);
        self.rush(events)?;
        self.leave_behind(a)?;
        self.cut_site(&[b]);
        self.restore_power(c);
        self.work()?;
        self.restore_power(b);
        self.settle_archive()
    }

    fn storm_with_a_copy_out(&mut self, [_, _, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        (self.scenario.meddling, self.nemesis.guests_rest) = (false, false);
        self.storm()?;
        self.restore_power(c);
        Ok(())
    }

    /// The witness repairs an image from its own epoch, and exposes an older one. Without the
    /// witness, the dropped copy must not pass for a second.
    fn old_image_beside_a_witness(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(a);
        let witness = self.lose_copy(c)?;
        if self.dice.chance(0.7) {
            self.take_snapshot(a);
            self.work()?;
        }
        let missing = if self.dice.chance(0.3) { vec![b, witness] } else { vec![b] };
        self.restore_image(a, &missing);
        self.restore_power(c);
        self.read_without(&missing)
    }

    /// The power goes just as the witness is named, so it knows nothing of what was saved.
    fn old_image_beside_an_empty_witness(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(a);
        self.work()?;
        self.cut_power(c);
        self.run_until(self.silence() * 40, |world| !world.first_group().witnesses.is_empty())?;
        self.restore_image(a, &[b]);
        self.restore_power(c);
        self.read_without(&[b])
    }

    /// The third copy is counted again but has not activated, so only the witness can speak.
    fn old_image_as_the_copy_returns(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        self.take_snapshot(a);
        self.work()?;
        self.restore_power(c);
        self.run_until(self.silence() * 40, |world| world.first_group().witnesses.is_empty())?;
        let span = self.silence() / 2;
        self.afflict(c, Faults::hung(), span + micros(1));
        self.run_for(span)?;
        self.restore_image(a, &[b]);
        self.read_without(&[b])
    }

    /// The new witness has flushed nothing, so the one that it replaces must keep what it has.
    fn old_image_as_witnesses_change(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        let witness = self.lose_copy(c)?;
        self.take_snapshot(a);
        self.work()?;
        let config = self.first_group().config;
        self.pause(witness);
        self.run_until(self.silence() * 40, |world| world.first_group().config > config)?;
        self.resume(witness);
        let span = self.silence() * 3 / 4;
        if let Some(next) = self.first_group().witnesses().next() {
            self.afflict(self.slot_of(next), Faults::hung(), span + micros(1));
        }
        self.run_for(span)?;
        self.restore_image(a, &[b]);
        self.restore_power(c);
        self.read_without(&[b])
    }

    /// The dropped copy is the second, and has moved a layer's blocks down and removed it. The image
    /// still has older blocks in that layer, which would hide the ones that it took from that copy.
    fn old_image_in_a_merge(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.perform(Deed::Snapshot)?;
        self.work()?;
        self.take_snapshot(a);
        self.work()?;
        self.perform(Deed::DeleteSnapshot)?;
        let pruned = self.dice.within(1..=2);
        self.run_until(millis(10_000), |world| world.count_in_shards("object pruned") >= pruned)?;
        let events = self.dice.scale(4, 60);
        self.rush(events)?;
        self.cut_power(c);
        self.run_until(self.silence() * 40, |world| !world.first_group().witnesses.is_empty())?;
        self.restore_image(a, &[b]);
        self.restore_power(c);
        self.read_without(&[b])?;
        self.settle_archive()
    }

    /// How often the servers that are running have taken a rare path, since they started.
    pub(super) fn count_in_shards(&self, path: &str) -> u64 {
        let shards = self.processes.iter().filter_map(|it| match &it.core {
            Some(crate::world::Core::Shard(shard)) => Some(shard.rare_paths()),
            _ => None,
        });
        shards.flatten().filter(|&(name, _)| name == path).map(|(_, count)| count).sum()
    }

    fn witness_is_an_old_image(&mut self, [_, b, c]: Cast) -> Result<(), Failure> {
        let witness = self.lose_copy(c)?;
        self.take_snapshot(witness);
        self.work()?;
        self.restore_image(witness, &[b]);
        self.restore_power(c);
        self.work()?;
        self.restore_power(b);
        Ok(())
    }

    /// The witness has the blocks that were written while it stood in, and nothing that is older.
    fn both_copies_rot(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        [a, b].into_iter().for_each(|slot| self.rot_everything(slot));
        self.quiesce()?;
        self.restore_power(c);
        Ok(())
    }

    /// All the group's data on that drive, and none of the drive's own records.
    pub(super) fn rot_everything(&mut self, slot: usize) {
        self.rot_volumes(slot, |_| true);
    }

    pub(super) fn rot_volumes(&mut self, slot: usize, picks: fn(VolumeId) -> bool) {
        self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        let (group, drive) = (self.first_group().id, &mut self.slots[slot].drive);
        let written = drive.image().written().into_iter();
        let live: Vec<_> =
            written.filter(|&it| Opened::would_miss_of(drive, it, group, picks)).collect();
        live.into_iter().for_each(|block| drive.rot(block));
    }

    /// Reads go on at once, and writes as soon as a new member can take them. A cut while that
    /// member is being filled needs no operator.
    fn lone_survivor(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.run_for(millis(1000))?;
        [b, c].into_iter().for_each(|id| self.cut_power(id));
        self.read_everything();
        self.await_answers()?;
        if self.first_group().members.len() > 3 {
            return Err(self.explain("a lone survivor answers no read", String::new()));
        }
        for slot in (0..self.slots.len()).filter(|&slot| slot != a) {
            self.afflict(slot, Faults::slow(self.silence() / 4), millis(12_000));
        }
        self.nemesis.guests_rest = false;
        self.run_until(millis(20_000), |world| world.first_group().counted().count() == 1)?;
        let events = self.dice.scale(1, 3000);
        self.rush(events)?;
        self.cut_site(&[]);
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        Ok(())
    }

    /// A dead guest's last writes, and the next guest's fence, are on the primary alone. If it let
    /// that guest read them, they would vanish when the other two go on without it.
    fn lone_survivor_has_a_tail(&mut self, _: Cast) -> Result<(), Failure> {
        let (cast @ [a, b, c], span) = (self.copies(), self.silence() / 2);
        self.run_ahead(cast, span)?;
        self.cut_hypervisors();
        self.run_for(span)?;
        [b, c].into_iter().for_each(|id| self.cut_power(id));
        self.read_everything();
        self.run_for(self.silence() * 4)?;
        self.cut_power(a);
        [b, c].into_iter().for_each(|id| self.restore_power(id));
        self.quiesce()?;
        self.restore_power(a);
        Ok(())
    }

    /// Every drive that could be the witness is too small for the writes. No guest may be refused.
    fn witness_has_no_room(&mut self, cast @ [_, _, c]: Cast) -> Result<(), Failure> {
        for slot in (0..self.slots.len()).filter(|slot| !cast.contains(slot)) {
            self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
            self.swap_image(slot, Image::blank(SMALL_DRIVE_BLOCKS), millis(1));
            self.await_health()?;
        }
        self.run_for(millis(3000))?;
        self.cut_power(c);
        (0..10).try_for_each(|_| self.work())?;
        self.restore_power(c);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Profile, Scenario};

    /// A copy and both standbys stop together, which leaves one drive that the primary does not know.
    /// The power goes before any report could show the managers what has happened.
    fn standbys_stop_before_a_cut(world: &mut World, [a, b, c]: Cast) -> Result<(), Failure> {
        let standbys = world.first_group().standbys.into_iter().map(|it| world.slot_of(it));
        let stopping = Vec::from_iter(standbys.chain([c]));
        let (seed, span) = (world.scenario.seed, millis(60_000));
        let stopped = world.drive_in(c).expect("its server runs");
        for &slot in &stopping {
            match seed % 2 {
                0 => world.afflict(slot, Faults::hung(), span),
                _ => world.cut_power(slot),
            }
        }
        world.nemesis.guests_rest = false;
        world.run_until(span, |world| !world.first_group().awaits(stopped))?;
        let dead = if seed % 4 < 2 { a } else { b };
        world.cut_site(&[dead]);
        for slot in stopping {
            match seed % 2 {
                0 => world.slots[slot].drive.set_faults(Faults::default()),
                _ => world.restore_power(slot),
            }
        }
        world.work()?;
        world.restore_power(dead);
        Ok(())
    }

    #[test]
    fn a_fourth_drive_becomes_the_witness_if_both_standbys_stop() {
        for seed in 0..12 {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::FullStandbys)), None);
            world.boot().unwrap();
            world.write_everything();
            world.hatch(("standbys-stop-before-a-cut", standbys_stop_before_a_cut)).unwrap();
            assert_eq!(world.tally.count("operator", "trust-survivor"), 0, "seed {seed}");
        }
    }
}
