//! Conspiracies of faults that chance alone would seldom hatch.
//!
//! Invariant: each is aimed at one rule of the protocol, and ends in the same calm as any storm.
//! They were written for the planted bugs that random storms missed.
//!
//! The cluster has three servers of one drive each, so a slot's number is its server's too.

use std::time::Duration;

use holdfast_block::GroupId;
use holdfast_drive::sim::{Faults, Image};
use holdfast_map::GroupRecord;
use holdfast_wire::Message;
use holdfast_wire::control::{CopyState, Stall};
use holdfast_wire::peer::{Body, Envelope, Order};
use holdfast_wire::stream::{Request, ToPrimary};

use super::PATIENCE;
use crate::Failure;
use crate::dice::{micros, millis};
use crate::opened::Opened;
use crate::trace::trace;
use crate::world::{Contents, Role, World};

/// The first volume's first group: its primary, and its followers.
type Cast = [usize; 3];
type Plot<'a> = fn(&mut World<'a>, Cast) -> Result<(), Failure>;

fn is_guests_write(message: &Message) -> bool {
    matches!(message, Message::ToPrimary(ToPrimary { request: Request::Write(_), .. }))
}

impl<'a> World<'a> {
    pub(super) fn ambush(&mut self) -> Result<(), Failure> {
        let plots: [(_, Plot<'a>); 16] = [
            ("old-image-leads", Self::old_image_leads),
            ("old-image-returns-first", Self::old_image_returns_first),
            ("two-old-images", Self::two_old_images),
            ("frozen-primary-wakes", Self::frozen_primary_wakes),
            ("new-guest-sees-a-tail", Self::new_guest_sees_a_tail),
            ("cut-while-recruiting", Self::cut_while_recruiting),
            ("old-stream-replayed", Self::old_stream_replayed),
            ("one-write-lost", Self::one_write_lost),
            ("half-done-write-resent", Self::half_done_write_resent),
            ("damaged-copy-is-ahead", Self::damaged_copy_is_ahead),
            ("catch-up-from-a-damaged-copy", Self::catch_up_from_a_damaged_copy),
            ("recruit-has-no-room", Self::recruit_has_no_room),
            ("old-map-restored", Self::old_map_restored),
            ("old-image-beside-damage", Self::old_image_beside_damage),
            ("damage-in-an-unsaved-tail", Self::damage_in_an_unsaved_tail),
            ("only-the-primary-is-told", Self::only_the_primary_is_told),
        ];
        let (name, plot) = plots[self.scenario.seed as usize % plots.len()];
        self.work()?;
        let primary = self.first_group().primary;
        let mut cast = if self.dice.chance(0.5) { [0, 1, 2] } else { [2, 1, 0] };
        cast.sort_by_key(|&slot| self.drive_in(slot) != Some(primary));
        trace!(self, "nemesis", "AMBUSH {name} on servers {cast:?}");
        self.tally.add("ambush", name, 1);
        plot(self, cast)?;
        self.read_back(true);
        self.calm()
    }

    /// A primary cannot drop a dark copy without etcd, so it stays in one round. The other follower's drive
    /// hangs for a while, which ends its promise, and it must not promise the same round again.
    pub(super) fn outbid_a_round(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        self.work()?;
        let primary = self.first_group().primary;
        let mut cast = [0, 1, 2];
        cast.sort_by_key(|&slot| self.drive_in(slot) != Some(primary));
        let step = self.silence() * 12 + millis(1000);
        self.cut_for(self.machines_of(Role::Etcd)[0], step * 3);
        self.cut_for(cast[2], step * 3);
        self.nemesis.guests_rest = false;
        self.prod_guests();
        self.run_for(step)?;
        self.afflict(cast[1], Faults::hung(), step);
        self.calm()
    }

    pub(super) fn first_group(&self) -> GroupRecord {
        let group = self.disks[0].info.groups[0];
        self.groups().into_iter().find(|record| record.id == group).expect("a manager runs")
    }

    pub(super) fn silence(&self) -> Duration {
        self.scenario.timers.shard.silence
    }

    /// Some writes, all of them saved.
    pub(super) fn work(&mut self) -> Result<(), Failure> {
        self.nemesis.guests_rest = false;
        let events = self.dice.within(200..=800);
        self.rush(events)?;
        self.quiesce()
    }

    /// So that no gateway remembers what was saved, and the copies must know it by themselves.
    pub(super) fn cut_hypervisors(&mut self) {
        self.machines_of(Role::Gateway).into_iter().for_each(|id| self.cut_for(id, micros(100)));
    }

    /// All lose power. `late` returns only when the others have given up waiting for it.
    fn cut_servers(&mut self, late: Option<usize>) {
        for id in 0..3 {
            self.cut_for(id, if Some(id) == late { self.silence() * 10 } else { millis(1) });
        }
    }

    fn roll_back(&mut self, slots: &[usize], late: Option<usize>) {
        for &slot in slots {
            self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        }
        self.cut_hypervisors();
        self.cut_servers(late);
        for &slot in slots {
            let image = self.slots[slot].snapshot.take().expect("the plot took one");
            self.swap_image(slot, image, millis(1));
        }
    }

    /// An image from since the last start, which no start count exposes, must lose the vote.
    fn old_image_leads(&mut self, [a, ..]: Cast) -> Result<(), Failure> {
        self.take_snapshot(a);
        self.work()?;
        self.roll_back(&[a], None);
        Ok(())
    }

    /// One of two counted copies is such an image, and must wait for the other.
    fn old_image_returns_first(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.kill(c);
        self.work()?;
        let (old, good) = self.dice.pick(&[(a, b), (b, a)]);
        self.take_snapshot(old);
        self.work()?;
        self.roll_back(&[old], Some(good));
        self.revive(c);
        Ok(())
    }

    /// Two images from before the last start must not outvote the one good copy.
    fn two_old_images(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.take_snapshot(a);
        self.take_snapshot(b);
        self.cut_servers(None);
        self.await_health()?;
        self.work()?;
        self.roll_back(&[a, b], Some(c));
        Ok(())
    }

    /// It sleeps through its own replacement and a takeover, and its old guest then reads.
    fn frozen_primary_wakes(&mut self, [a, ..]: Cast) -> Result<(), Failure> {
        let old = self.disks[0].host.expect("it is attached");
        let new = self.machines_of(Role::Gateway).into_iter().find(|&id| id != old);
        let others: Vec<_> = (0..self.machines.len()).filter(|id| ![a, old].contains(id)).collect();
        self.stop_guests(|guest| guest.disk != 0);
        self.work()?;
        // A broken connection would tell the primary.
        self.scenario.physics.link_timeout = PATIENCE;
        let wall = self.build_wall(&[a, old], &others, (true, true));
        self.pause(a);
        self.pause(old);
        self.depose_guest(0);
        self.attach(0, new.expect("there are two"), true)?;
        self.work()?;
        self.read_as_deposed_guests();
        self.resume(old);
        self.run_for(self.silence() / 8)?;
        self.resume(a);
        self.undo_after(self.silence() * 2, wall);
        self.wait_out_storm()?;
        self.work()
    }

    /// Leaves writes on the primary alone, while its followers' drives hang for `span` more.
    pub(super) fn run_ahead(&mut self, [_, b, c]: Cast, span: Duration) -> Result<(), Failure> {
        let writing = span / 8;
        self.afflict(b, Faults::hung(), writing + span + micros(1));
        self.afflict(c, Faults::hung(), writing + span + micros(1));
        (self.nemesis.guests_rush, self.nemesis.guests_rest) = (true, false);
        self.prod_guests();
        self.run_for(writing)?;
        (self.nemesis.guests_rush, self.nemesis.guests_rest) = (false, true);
        Ok(())
    }

    /// A dead guest's last writes are on the primary alone. What the next guest reads must stay.
    fn new_guest_sees_a_tail(&mut self, cast: Cast) -> Result<(), Failure> {
        let span = self.silence() / 2;
        self.run_ahead(cast, span)?;
        self.cut_hypervisors();
        self.read_back(true);
        self.run_for(span)?;
        self.cut_servers(Some(cast[0]));
        self.wait_out_storm()
    }

    fn damage(&mut self, slot: usize) {
        self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        self.rot_blocks(slot);
    }

    /// The copy with the longest history is the damaged one. Its losses must not spread.
    fn damaged_copy_is_ahead(&mut self, cast: Cast) -> Result<(), Failure> {
        let span = self.silence() / 2;
        self.run_ahead(cast, span)?;
        self.run_for(span)?;
        self.damage(cast[0]);
        self.cut_servers(None);
        self.wait_out_storm()
    }

    /// The same, with the damage in data that only that copy has.
    fn damage_in_an_unsaved_tail(&mut self, cast @ [a, ..]: Cast) -> Result<(), Failure> {
        let (span, before) = (self.silence() / 2, self.slots[a].drive.image().clone());
        self.run_ahead(cast, span)?;
        self.run_for(span)?;
        self.list_as_harmed(a, self.drive_in(a).expect("its server runs"));
        // A gateway would resend the tail, and so paper over the loss.
        self.cut_hypervisors();
        self.cut_servers(None);
        let (tail, group) = (self.blocks_written_since(a, &before), self.disks[0].info.groups[0]);
        let drive = &mut self.slots[a].drive;
        if let Some(block) = tail.into_iter().find(|&it| Opened::would_miss(drive, it, group)) {
            drive.rot(block);
        }
        self.wait_out_storm()
    }

    /// Of two counted copies, one is an image from a moment ago, and the other has lost a block that
    /// was saved in that moment. The image must not pass for a copy that merely lost its cache.
    fn old_image_beside_damage(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.kill(c);
        self.work()?;
        let (old, damaged) = self.dice.pick(&[(a, b), (b, a)]);
        self.take_snapshot(old);
        let before = self.slots[damaged].drive.image().clone();
        self.work()?;
        let mut saved = self.blocks_written_since(damaged, &before);
        // Until a later batch vouches for it, a damaged batch is just a torn tail to its store. A short
        // spell of work may be all reads.
        let unvouched = self.slots[damaged].drive.image().clone();
        while self.blocks_written_since(damaged, &unvouched).is_empty() {
            self.work()?;
        }
        self.list_as_harmed(damaged, self.drive_in(damaged).expect("its server runs"));
        self.roll_back(&[old], None);
        // On so small a drive, the very last batch may have reused one of those places.
        let reused = self.blocks_written_since(damaged, &unvouched);
        saved.retain(|block| !reused.contains(block));
        // Most of those blocks are dead by now, so half of the seeds look for one that is not.
        let (drive, group) = (&mut self.slots[damaged].drive, self.disks[0].info.groups[0]);
        let aims = self.dice.chance(0.5);
        let live = saved.iter().copied().find(|&it| aims && Opened::would_miss(drive, it, group));
        if !saved.is_empty() {
            drive.rot(live.unwrap_or_else(|| self.dice.pick(&saved)));
        }
        self.revive(c);
        self.wait_out_storm()?;
        self.read_back(true);
        self.run_for(millis(3000))?;
        self.nemesis.operator_knows_of_old_image = true;
        self.check_that_the_stall_is_steady(damaged)
    }

    /// A stalled group reads its damaged blocks again now and then. If it stopped reporting the
    /// stall meanwhile, an operator's decision that arrived just then would be refused.
    fn check_that_the_stall_is_steady(&mut self, damaged: usize) -> Result<(), Failure> {
        let (stalled, step) = (self.damage_stalls(), self.silence() / 16);
        if stalled.is_empty() {
            return Ok(());
        }
        self.afflict(damaged, Faults::slow(step), self.silence() * 40);
        for _ in 0..40 * 16 {
            self.run_for(step)?;
            let reports = self.drive_reports();
            let mut copies = reports
                .iter()
                .flat_map(|(slot, it)| it.copies.iter().map(move |copy| (slot, copy)));
            if copies.any(|(&slot, copy)| {
                copy.state == CopyState::Peering
                    && stalled.contains(&(slot, copy.group, copy.route))
            }) {
                return Err(self.explain("a stalled group stops saying so", String::new()));
            }
        }
        Ok(())
    }

    /// Each copy that says its group's last writes are damaged: its slot, group and route.
    fn damage_stalls(&mut self) -> Vec<(usize, GroupId, (u32, u64))> {
        let mut stalls = Vec::new();
        for (slot, report) in self.drive_reports() {
            for copy in report.copies {
                if matches!(copy.state, CopyState::Stalled(Stall::NewestIsDamaged { .. })) {
                    stalls.push((slot, copy.group, copy.route));
                }
            }
        }
        stalls
    }

    /// A copy that was away must not keep its old version of a block that its source has lost.
    fn catch_up_from_a_damaged_copy(&mut self, [a, _, c]: Cast) -> Result<(), Failure> {
        self.kill(c);
        self.work()?;
        self.damage(a);
        self.revive(c);
        self.await_health()
    }

    /// A lone survivor brings in a second copy. A cut at any step must not call for an operator.
    fn cut_while_recruiting(&mut self, [_, b, c]: Cast) -> Result<(), Failure> {
        self.kill(c);
        self.work()?;
        self.afflict(c, Faults::slow(self.silence() / 8), self.silence() * 20);
        self.kill(b);
        self.revive(c);
        let config = self.first_group().config + self.dice.within(1..=2);
        self.run_until(self.silence() * 20, |world| world.first_group().config >= config)?;
        self.cut_servers(None);
        self.revive(b);
        Ok(())
    }

    /// A whole earlier conversation arrives again in a new epoch, before its gateway does.
    fn old_stream_replayed(&mut self, [a, ..]: Cast) -> Result<(), Failure> {
        self.start_recording();
        self.reset_some_links(1.0);
        self.work()?;
        let recording = self.stop_recording();
        self.work()?;
        let gateways = self.machines_of(Role::Gateway);
        gateways.iter().for_each(|&id| self.pause(id));
        self.kill_for(a, millis(1));
        self.await_health()?;
        self.replay(recording);
        self.run_for(self.silence())?;
        gateways.iter().for_each(|&id| self.resume(id));
        Ok(())
    }

    /// On its way to the primary, or from it. Nobody is told, and little is written afterwards.
    fn one_write_lost(&mut self, _: Cast) -> Result<(), Failure> {
        self.nemesis.guests_rest = false;
        let writes: [fn(&Message) -> bool; 2] = [is_guests_write, |it| {
            matches!(
                it,
                Message::Peer(Envelope {
                    body: Body::Order { order: Order::Append { .. }, .. },
                    ..
                })
            )
        }];
        self.network.loses_next = Some(self.dice.pick(&writes));
        self.rush(100)?;
        self.quiesce()
    }

    /// One half of a write goes missing. The guest reads and overwrites the other half without
    /// waiting, and then the gateway restarts, so that the guest sends the whole write again.
    fn half_done_write_resent(&mut self, _: Cast) -> Result<(), Failure> {
        use holdfast_checker::{BLOCK, Request as Asked};
        let border = holdfast_block::OBJECT_BYTES as u64;
        self.network.loses_next = Some(is_guests_write);
        let (read, write) = (Asked::read(border, BLOCK), Asked::write(border, BLOCK));
        self.dictate(0, &[Asked::write(border - BLOCK, 2 * BLOCK), read, write, read]);
        self.run_for(self.silence() / 2)?;
        self.kill_for(self.disks[0].host.expect("it is attached"), micros(100));
        self.wait_out_storm()?;
        self.quiesce()
    }

    /// It restarts, and the operator takes it for an old image.
    fn give_up_on_survivor(&mut self, slot: usize) -> Result<(), Failure> {
        self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        self.cut_for(slot, millis(1));
        self.nemesis.operator_knows_of_old_image = true;
        self.run_for(self.silence() * 10 + millis(4000))?;
        // A stalled group that gains a member votes again, and shows no stall meanwhile. `accept-loss --all`
        // waits for each verdict too. By what `status` says, that takes well under a second.
        let deadline = self.now + millis(1000);
        let mut status = self.status()?;
        while status.groups.not_serving > status.stalled_groups.len() && self.now < deadline {
            self.run_for(millis(50))?;
            status = self.status()?;
        }
        self.accept_losses(&status)
    }

    /// The only possible second copy is too small to catch up, until a delete that needs it. Usually
    /// the group serves meanwhile with that copy as its witness. After an accepted loss it cannot.
    fn recruit_has_no_room(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        let hog = self.fill_drives()?;
        self.list_as_harmed(c, self.drive_in(c).expect("its server runs"));
        self.swap_image(
            c,
            Image::blank(self.scenario.topology.drive_blocks / 2),
            self.silence() * 2,
        );
        self.run_for(self.silence() * 2 + millis(3000))?;
        self.kill(b);
        if self.dice.chance(0.3) {
            self.give_up_on_survivor(a)?;
        }
        self.run_for(self.silence() * 2)?;
        self.delete_volume(hog)?;
        self.insist("a delete does not finish", |world| {
            Ok((world.status()?.purging_volumes == 0).then_some(()))
        })?;
        self.revive(b);
        self.calm()?;
        // The space must really be back.
        self.excuses.has_filled_drives = false;
        self.work()
    }

    /// etcd is restored from an old backup. If its revision does not give that away, the servers
    /// must refuse it, and say so. If it does, the managers must.
    fn old_map_restored(&mut self, [a, ..]: Cast) -> Result<(), Failure> {
        let (mut keys, mut whole) = (self.etcd.contents.clone(), self.etcd.contents.clone());
        self.kill(a);
        self.work()?;
        self.revive(a);
        self.await_health()?;
        for is_old in [true, false] {
            self.restart_on_another_map(|contents| contents.swap_keys(&mut keys))?;
            let refusal = CopyState::Stalled(Stall::MapWentBackwards);
            let reports = self.drive_reports();
            let mut copies = reports.iter().flat_map(|(_, drive)| &drive.copies);
            if copies.any(|copy| copy.state == refusal) != is_old {
                return Err(self.explain("an old map is not told from a new one", String::new()));
            }
        }
        self.await_health()?;
        self.restart_on_another_map(|contents| std::mem::swap(contents, &mut whole))?;
        let mut reports = self.drive_reports().into_iter();
        if reports.any(|(_, drive)| drive.copies.iter().any(|it| it.state == CopyState::Serving)) {
            return Err(self.explain("a group serves by an old map", String::new()));
        }
        self.restart_on_another_map(|contents| std::mem::swap(contents, &mut whole))
    }

    /// If the primary stayed dark after a cut, its followers alone would have to expose an old map.
    fn only_the_primary_is_told(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        let version_at = |world: &mut Self, slot| {
            world.drive_reports().into_iter().find(|(it, _)| *it == slot)?.1.map_versions.newest
        };
        let wall = self.build_wall(&[b, c], &self.machines_of(Role::Manager), (false, true));
        let before = version_at(self, a);
        self.call(holdfast_manager::api::Request::Scrub)?;
        let told = self.insist("a drive does not hear of a change", |world| {
            Ok(version_at(world, a).filter(|&it| Some(it) > before))
        })?;
        self.run_for(self.scenario.timers.shard.silence * 4)?;
        self.work()?;
        if version_at(self, b).max(version_at(self, c)) < Some(told) {
            return Err(self.explain("followers do not hear of the map", String::new()));
        }
        self.undo_after(millis(1), wall);
        Ok(())
    }

    fn restart_on_another_map(&mut self, swap: impl FnOnce(&mut Contents)) -> Result<(), Failure> {
        self.cut_servers(None);
        self.machines_of(Role::Manager).into_iter().for_each(|id| self.cut_for(id, millis(50)));
        self.run_for(millis(40))?;
        swap(&mut self.etcd.contents);
        self.run_for(self.silence() * 10)
    }
}
