//! What an operator or a platform does on the hosts between which guests move.
//!
//! Invariant: it releases an attachment only if that is named, or may have lost a TCP client. All else that
//! a guest leaves in the record must go by itself.

use holdfast_checker::Request;
use holdfast_gateway::GuestId;
use holdfast_manager::api::{self, Attach, AttachmentInfo, AttachmentState, VolumeInfo};
use holdfast_map::AttachmentId;

use crate::Failure;
use crate::dice::millis;
use crate::guest::{Guest, Part};
use crate::world::{MachineId, Role, World};

fn id_of(attachment: &AttachmentInfo) -> AttachmentId {
    attachment.id.parse().expect("the managers print it")
}

/// No migration has left a trace, and the holder's gateway knows it.
fn is_clear(info: &VolumeInfo) -> bool {
    let is_quiet = |it: &AttachmentInfo| match it.state {
        AttachmentState::Offered => true,
        AttachmentState::Active => it.current,
        _ => false,
    };
    info.deposed.is_empty() && info.attachments.iter().all(is_quiet)
}

impl World<'_> {
    fn look_at(&mut self, disk: usize) -> Result<VolumeInfo, Failure> {
        let name = self.disks[disk].info.name.clone();
        self.disks[disk].info = self.call_about_volume(api::Request::Show { name })?;
        Ok(self.disks[disk].info.clone())
    }

    pub(super) fn is_record_clear(&mut self, disk: usize) -> Result<bool, Failure> {
        Ok(is_clear(&self.look_at(disk)?) && !self.disks[disk].may_be_opened_late)
    }

    pub(super) fn release(&mut self, id: AttachmentId, force: bool) -> Result<(), Failure> {
        let guests = self.processes.iter_mut().flat_map(|process| &mut process.guests);
        for guest in guests.filter(|it| it.attachment == id) {
            (guest.is_released, guest.may_lose, guest.may_be_refused) = (true, true, true);
        }
        self.call(api::Request::Release { id: id.to_string(), force }).map(drop)
    }

    /// As `holdfast volume qemu-args` does on that host. It gives up only if a power cut ends `source`, or
    /// if that host is the declared destination of a migration that is still open.
    pub(super) fn offer_at(
        &mut self,
        disk: usize,
        host: MachineId,
        from: Option<AttachmentId>,
        source: Option<GuestId>,
    ) -> Result<bool, Failure> {
        let how = Attach { from: from.map(|it| it.to_string()), ..self.attachment_for(disk, host) };
        let (name, gateway) = (self.disks[disk].info.name.clone(), how.gateway.clone());
        let info = self.look_at(disk)?;
        let is_held = info.gateway.is_some();
        let is_declared = |it: &AttachmentInfo| {
            let is_there = Some(&it.gateway) == gateway.as_ref();
            is_there && it.state == AttachmentState::Incoming && it.from.is_some()
        };
        let is_taken = from.is_none() && info.attachments.iter().any(is_declared);
        // A named successor is turned down if either of two processes could be the one to leave.
        let held = source.and_then(|it| self.guest(it)).map(|it| it.attachment);
        let sharers =
            self.guests().filter(|it| Some(it.attachment) == held && it.program.is_qemu()).count();
        let may_be_turned_down = how.holder.is_some() && sharers > 1;
        let request = match is_held && how.from.is_none() && how.holder.is_none() {
            true => api::Request::Invite { name, gateway: gateway.clone() },
            false => api::Request::Attach { name, how },
        };
        let is_moot = |world: &Self| source.is_some_and(|it| world.guest(it).is_none());
        let may_fail = |world: &Self| is_moot(world) || (is_taken && source.is_some());
        if let Err(error) = self.ask_unless(request.clone(), may_fail)? {
            let refused = self.failure("a call was refused", format!("{request:?}: {error}"));
            let is_fair = is_moot(self) || self.excuses.refused_offer(may_fail(self));
            return if is_fair { Ok(false) } else { Err(refused) };
        }
        self.insist("an attachment does not become ready", |world| {
            let all = world.look_at(disk)?.attachments;
            let own = all.iter().find(|it| Some(&it.gateway) == gateway.as_ref());
            Ok(match own {
                _ if is_moot(world) => Some(false),
                None if world.excuses.refused_offer(may_be_turned_down) => Some(false),
                own => own.is_some_and(|it| it.ready).then_some(true),
            })
        })
    }

    /// After [`Self::offer_at`].
    pub(super) fn start_process_at(
        &mut self,
        disk: usize,
        host: MachineId,
        part: Part,
    ) -> &mut Guest {
        let id = GuestId(self.fresh_number());
        let guest = self.add_guest(id, disk, host, part);
        guest.is_announced = true;
        guest
    }

    /// Returns whether it has been admitted, and is still there.
    pub(super) fn await_verdict(&mut self, id: GuestId) -> Result<bool, Failure> {
        let is_judged = |world: &Self| world.guest(id).is_none_or(|it| it.has_disk);
        self.insist("a handshake is not answered", |world| {
            Ok(world.run_until(millis(200), is_judged)?.then_some(()))
        })?;
        Ok(self.guest(id).is_some())
    }

    pub(super) fn await_idle(&mut self, id: GuestId) -> Result<(), Failure> {
        let is_idle = |world: &Self| world.guest(id).is_none_or(Guest::is_idle);
        self.insist("a migrating guest is not answered", |world| {
            Ok(world.run_until(millis(200), is_idle)?.then_some(()))
        })
    }

    /// Has it write and flush. Returns whether it still has its disk.
    pub(super) fn commit(&mut self, id: GuestId) -> Result<bool, Failure> {
        let Some(&Guest { disk, part, .. }) = self.guest(id) else { return Ok(false) };
        self.cast(id, Part::Stopped);
        for request in [self.disks[disk].workload.write(&mut self.dice), Request::Flush] {
            self.tell(id, [request]);
            self.await_idle(id)?;
        }
        self.cast(id, part);
        Ok(self.guest(id).is_some_and(|it| it.refusals == 0))
    }

    /// The process that runs the disk's guest, once it has been admitted. If there is none, one is booted.
    pub(super) fn running_guest(&mut self, disk: usize) -> Result<GuestId, Failure> {
        loop {
            let runs = |it: &&Guest| {
                it.disk == disk && matches!(it.part, Part::Running | Part::Reading) && !it.may_lose
            };
            let running = self.guests().find(runs).map(|it| it.id);
            match running {
                Some(id) if self.await_verdict(id)? => return Ok(id),
                Some(_) => {}
                None => self.start_afresh(disk)?,
            }
        }
    }

    /// Leaves the disk with one process, which has written, and with no trace of any other in its record.
    pub(super) fn settle(&mut self, disk: usize) -> Result<(), Failure> {
        loop {
            let id = self.running_guest(disk)?;
            self.stop_guests(|it| it.disk == disk && it.id != id);
            self.cast(id, Part::Running);
            if self.commit(id)? && self.tidy(disk, Some(id))? {
                self.disks[disk].is_unsettled = false;
                return Ok(());
            }
        }
    }

    /// Waits until the record is clear. `guest` is the only process left, and has written. Returns whether it
    /// is still there.
    pub(super) fn tidy(&mut self, disk: usize, guest: Option<GuestId>) -> Result<bool, Failure> {
        self.insist("a guest that has gone stays in the record", |world| {
            let info = world.look_at(disk)?;
            if guest.is_some_and(|it| world.guest(it).is_none()) {
                return Ok(Some(false));
            }
            let successor =
                info.attachments.iter().find(|it| it.state == AttachmentState::Incoming);
            if let Some(id) = successor.map(id_of).filter(|&it| world.needs_release(disk, it)) {
                world.release(id, false)?;
            } else if let Some(lost) = info.deposed.iter().find(|it| it.has_remote_clients) {
                world.release(id_of(lost), false)?;
            } else if is_clear(&info) {
                if !std::mem::take(&mut world.disks[disk].may_be_opened_late) {
                    return Ok(Some(true));
                }
                world.call(api::Request::Dismiss { name: info.name })?;
            }
            Ok(None)
        })
    }

    /// The operator stops every process of the disk, and boots one on any host.
    pub(super) fn start_afresh(&mut self, disk: usize) -> Result<(), Failure> {
        let host = self.dice.pick(&self.machines_of(Role::Gateway));
        self.vacate(disk, host)?;
        self.offer_at(disk, host, None, None)?;
        self.start_process_at(disk, host, Part::Running);
        Ok(())
    }

    /// Stops every process of the disk, and readies it for one on `host`.
    pub(super) fn vacate(&mut self, disk: usize, host: MachineId) -> Result<(), Failure> {
        self.stop_guests(|it| it.disk == disk);
        self.disks[disk].host = Some(host);
        loop {
            self.tidy(disk, None)?;
            let holder = self.disks[disk].info.attachments.first();
            let elsewhere = holder.filter(|it| it.gateway != self.machines[host].name).map(id_of);
            // Whether a TCP client is missed can turn on a restart that is yet to come.
            let Some(id) =
                elsewhere.filter(|&it| self.disks[disk].remote || self.needs_release(disk, it))
            else {
                return Ok(());
            };
            self.release(id, false)?;
        }
    }
}
