//! Processes that want a disk for which no migration is meant.
//!
//! Invariant: one is refused while another has the disk open, and admitted once that has closed it.

use holdfast_gateway::{GuestId, Program};
use holdfast_manager::api::{Attach, Request};

use super::super::operator::IN_USE_BY_ANOTHER;
use super::{INTERRUPTED, Told};
use crate::guest::Part;
use crate::world::{Role, World};

impl World<'_> {
    /// Its admission would fail the run by itself.
    pub(super) fn start_a_second_guest(&mut self, disk: usize) -> Told {
        self.settle(disk)?;
        let first = self.begin_episode(disk)?;
        let home = self.host_of(first).expect("no time has passed");
        // Over TCP, the newest client of an attachment is taken for its guest.
        let is_beside_it = !self.disks[disk].remote && self.dice.chance(0.4);
        let host = if is_beside_it { home } else { self.another_host(home) };
        if self.disks[disk].holder.is_some() && !is_beside_it {
            let name = self.disks[disk].info.name.clone();
            let how = Attach { holder: Some("another".into()), ..self.attachment_for(disk, host) };
            return match self.ask(Request::Attach { name, how })? {
                Err(error) if error.message.contains(IN_USE_BY_ANOTHER) => Ok("second-name"),
                other => Err(self.failure("a second name is attached", format!("{other:?}"))),
            };
        }
        if !self.offer_at(disk, host, None, Some(first))? || self.guest(first).is_none() {
            return INTERRUPTED;
        }
        let programs = [Program::BootedQemu, Program::QemuTool, Program::Other];
        let program = if is_beside_it { programs[0] } else { self.dice.pick(&programs) };
        let second = self.start_process_at(disk, host, Part::Stopped);
        (second.program, second.may_be_refused) = (program, true);
        let second = second.id;
        self.interlude(disk)?;
        self.await_verdict(second)?;
        Ok(if is_beside_it { "second-guest-on-its-host" } else { "second-guest" })
    }

    /// If the destination gets the volume, which nobody has open, its source must be refused.
    pub(super) fn start_the_source_late(&mut self, disk: usize, guest: GuestId) -> Told {
        let from = self.host_of(guest).expect("no time has passed");
        if self.disks[disk].remote || self.disks[disk].holder.is_some() {
            return self.start_a_second_guest(disk);
        }
        let to = self.another_host(from);
        self.vacate(disk, to)?;
        self.offer_at(disk, to, None, None)?;
        let destination = self.start_process_at(disk, to, Part::Incoming);
        (destination.program, destination.may_be_refused) = (Program::IncomingQemu, true);
        let destination = destination.id;
        if !self.await_verdict(destination)?
            || !self.offer_at(disk, from, None, Some(destination))?
            || self.guest(destination).is_none()
        {
            return INTERRUPTED;
        }
        let source = self.start_process_at(disk, from, Part::Stopped);
        source.may_be_refused = true;
        let source = source.id;
        self.await_verdict(source)?;
        self.stop_guests(|it| it.id == destination);
        Ok("late-source")
    }

    pub(super) fn replug(&mut self, disk: usize) -> Told {
        self.settle(disk)?;
        let id = self.begin_episode(disk)?;
        let home = self.host_of(id).expect("no time has passed");
        let program = self.guest(id).expect("likewise").program;
        self.cast(id, Part::Stopped);
        self.await_idle(id)?;
        if !self.unplug(id) {
            self.machines[home].memory.end_guest(id);
            return INTERRUPTED;
        }
        let boots = self.machines[home].boots;
        if self.dice.chance(0.8) {
            let host = self.dice.pick(&self.machines_of(Role::Gateway));
            self.vacate(disk, host)?;
            self.offer_at(disk, host, None, None)?;
            let other = self.start_process_at(disk, host, Part::Running).id;
            self.interlude(disk)?;
            self.commit(other)?;
        }
        self.vacate(disk, home)?;
        self.offer_at(disk, home, None, None)?;
        // If its host has lost power since, the guest has booted again, and awaits no migration.
        let has_booted = program == Program::IncomingQemu && self.machines[home].boots > boots;
        let program = if has_booted { Program::BootedQemu } else { program };
        let guest = self.add_guest(id, disk, home, Part::Running);
        (guest.program, guest.is_announced) = (program, true);
        self.commit(id).map(|_| "replugged")
    }
}
