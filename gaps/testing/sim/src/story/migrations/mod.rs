//! Live migrations, finished, cancelled and botched, while faults strike.
//!
//! Invariant: all of a disk's processes are one guest to the checker, so nothing that any was told is done
//! may be lost. One may be refused at its start only while the record has a reason, and gets errors only
//! once its guest has gone on elsewhere. Every handshake and request is answered.

mod endings;
mod hosts;
mod strangers;

use holdfast_gateway::{GuestId, Program};

use super::snapshots::Deed;
use crate::Failure;
use crate::dice::micros;
use crate::guest::Part;
use crate::trace::trace;
use crate::world::{MachineId, Role, World};
use endings::Ending;

#[derive(Clone, Copy, Debug)]
enum Episode {
    Migration(Ending),
    /// Another guest boots with the same disk, on any host.
    SecondGuest,
    /// A destination is started before its source.
    LateSource,
    /// The disk is unplugged, used elsewhere, and plugged in again.
    Replug,
    /// The guest is switched off, and boots on any host.
    Restart,
}

const EPISODES: [(Episode, u32); 11] = [
    (Episode::Migration(Ending::Finished), 10),
    (Episode::Migration(Ending::Quiet), 3),
    (Episode::Migration(Ending::Cancelled), 2),
    (Episode::Migration(Ending::Released), 2),
    (Episode::Migration(Ending::Forced), 2),
    (Episode::Migration(Ending::Abandoned), 3),
    (Episode::Migration(Ending::Twins), 3),
    (Episode::SecondGuest, 3),
    (Episode::LateSource, 1),
    (Episode::Replug, 2),
    (Episode::Restart, 1),
];

const DEEDS: [Deed; 7] = [
    Deed::Snapshot,
    Deed::Snapshot,
    Deed::DeleteSnapshot,
    Deed::Backup,
    Deed::Clone,
    Deed::Flatten,
    Deed::Grow,
];

#[derive(Clone, Copy)]
struct Migration {
    disk: usize,
    from: MachineId,
    to: MachineId,
    source: GuestId,
    destination: GuestId,
}

/// How an episode has ended, for the tally.
type Told = Result<&'static str, Failure>;

/// A power cut has ended one of its processes.
const INTERRUPTED: Told = Ok("interrupted");

impl World<'_> {
    pub(super) fn migration_storms(&mut self) -> Result<(), Failure> {
        let before = self.dice.within(0..=2);
        for step in 0..before + self.dice.within(2..=12) {
            if step >= before && self.nemesis.is_over() {
                self.start_storm();
            }
            let (disk, episode) =
                (self.dice.pick(&self.live_disks()), self.dice.weighted(&EPISODES));
            let guest = self.begin_episode(disk)?;
            trace!(self, "operator", "BEGINS {episode:?} for {guest:?}");
            let told = match episode {
                Episode::Migration(ending) => self.migrate(disk, guest, ending),
                Episode::SecondGuest => self.start_a_second_guest(disk),
                Episode::LateSource => self.start_the_source_late(disk, guest),
                Episode::Replug => self.replug(disk),
                Episode::Restart => self.start_afresh(disk).map(|()| "restarted"),
            }?;
            self.tally.add("migration", told, 1);
            // Otherwise the next episode meets whatever this one has left running.
            if self.dice.chance(0.7) {
                self.settle(disk)?;
            }
        }
        self.live_disks().into_iter().try_for_each(|disk| self.settle(disk))?;
        self.settle_archive()
    }

    /// Returns the process that has the disk's guest.
    fn begin_episode(&mut self, disk: usize) -> Result<GuestId, Failure> {
        let guest = self.running_guest(disk)?;
        self.disks[disk].is_unsettled = true;
        Ok(guest)
    }

    fn migrate(&mut self, disk: usize, source: GuestId, ending: Ending) -> Told {
        let from = self.host_of(source).expect("no time has passed");
        // A gateway cannot tell two TCP clients of one attachment apart.
        let is_within_host = !self.disks[disk].remote && self.dice.chance(0.15);
        let to = if is_within_host { from } else { self.another_host(from) };
        let migration = match self.start_destination(disk, source, to)? {
            Ok(migration) => migration,
            Err(told) => return Ok(told),
        };
        self.tally.add("migration", "within-one-host", is_within_host.into());
        self.tally.add("migration", "named", self.disks[disk].holder.is_some().into());
        self.tally.add("migration", "over-tcp", self.disks[disk].remote.into());
        self.interlude(disk)?;
        self.end(migration, ending)
    }

    fn another_host(&mut self, than: MachineId) -> MachineId {
        let mut others = self.machines_of(Role::Gateway);
        others.retain(|&it| it != than);
        self.dice.pick(&others)
    }

    /// It must be admitted if the record is clear, or if the operator says where the guest is.
    fn start_destination(
        &mut self,
        disk: usize,
        source: GuestId,
        to: MachineId,
    ) -> Result<Result<Migration, &'static str>, Failure> {
        let from = self.host_of(source).expect("no time has passed");
        let held = self.guest(source).expect("likewise").attachment;
        let others = self.guests().filter(|it| it.disk == disk && it.id != source);
        let others = Vec::from_iter(others.map(|it| (it.id, it.attachment)));
        let is_clear = others.is_empty() && self.is_record_clear(disk)?;
        let (is_remote, is_named) = (self.disks[disk].remote, self.disks[disk].holder.is_some());
        let must_name = if is_named { !is_clear } else { is_remote };
        let names_source = must_name || self.dice.chance(0.4);
        if names_source {
            let elsewhere = others.iter().filter(|it| it.1 != held);
            elsewhere.for_each(|it| self.let_lose(it.0));
        }
        let is_offered = self.offer_at(disk, to, names_source.then_some(held), Some(source))?;
        if !is_offered || self.guest(source).is_none() {
            return INTERRUPTED.map(Err);
        }
        let is_certain = names_source && to != from && others.iter().all(|it| it.1 != held);
        let guest = self.start_process_at(disk, to, Part::Incoming);
        (guest.program, guest.source) = (Program::IncomingQemu, Some(source));
        (guest.names_source, guest.may_be_refused) = (names_source, !is_clear && !is_certain);
        let destination = guest.id;
        trace!(self, "operator", "MIGRATES {source:?} to {destination:?}");
        self.tally.add("migration", "with-from", names_source.into());
        Ok(match self.await_verdict(destination)? {
            true => Ok(Migration { disk, from, to, source, destination }),
            false if self.disks[disk].refused.contains_key(&destination) => Err("refused"),
            false => Err(INTERRUPTED?),
        })
    }

    /// From no time at all to long enough for a failover, and perhaps something else to do.
    fn interlude(&mut self, disk: usize) -> Result<(), Failure> {
        let events = self.dice.scale(10, 600);
        self.rush_for(events);
        if self.dice.chance(0.25) {
            let deed = self.dice.pick(&DEEDS);
            self.perform(deed)?;
        }
        if self.dice.chance(0.1) {
            let parity = self.dice.word() % 2;
            self.reset_connections(|it| it.disk == disk && it.has_disk && it.id.0 % 2 == parity);
        }
        let gap = self.dice.span(micros(10), self.scenario.timers.shard.silence * 2);
        self.run_for(gap)
    }
}
