//! A guest's connections: their handshakes, and how they end.
//!
//! Invariant: a guest sends nothing until every handshake has been answered. Only one that has never
//! been admitted may be refused, and only if the story has said so.

use holdfast_gateway::{Asked, ClientId, Frontend, Hello, Lane, Origin, Parting, Program, Verdict};
use holdfast_map::Refusal;

use super::{Disk, Guest, RemoteUse};
use crate::trace::trace;
use crate::world::{Core, Pid, World};

impl Guest {
    /// It will send again whatever is unanswered. `lane` is `None` if that has died.
    pub(super) fn part(&mut self, disk: &mut Disk, mut lane: Option<&mut Lane>, how: Parting) {
        let knock = self.knock.take();
        disk.may_be_opened_late |= knock.is_some() && !self.has_disk;
        let is_unaccounted = !self.connections.is_empty() && how != Parting::Goodbye;
        if let Some(record) = disk.remote_uses.get_mut(&self.attachment) {
            record.is_unaccounted |= is_unaccounted;
        }
        for client in self.connections.iter().map(|it| it.0).chain(knock) {
            lane.iter_mut().for_each(|lane| lane.disconnect(client, how));
        }
        self.connections.clear();
        let unanswered = std::mem::take(&mut self.unanswered).into_values();
        unanswered.rev().for_each(|sent| self.resends.push_front((sent.op, sent.request)));
    }

    /// The same, and the history hears of it.
    pub(super) fn lose_connections(
        &mut self,
        disk: &mut Disk,
        lane: Option<&mut Lane>,
        how: Parting,
    ) {
        self.connections.iter().for_each(|&(_, it)| disk.history.connection_lost(it));
        self.part(disk, lane, how);
    }
}

pub(super) fn lane_in(core: &mut Option<Core>) -> Option<&mut Lane> {
    match core {
        Some(Core::Lane(lane)) => Some(lane),
        _ => None,
    }
}

impl World<'_> {
    /// Has each of the lane's guests make the connections that it lacks, one after another.
    pub(super) fn greet_lane(&mut self, pid: Pid, lane: &mut Lane) {
        while let Some((place, hello)) = self.next_hello(pid, lane) {
            let client = ClientId(self.fresh_number());
            let (life, process) = (self.processes[pid].life, &mut self.processes[pid]);
            let guest = &mut process.guests[place];
            (guest.knock, guest.is_announced) = (Some(client), true);
            self.machines[process.machine].memory.set_program(guest.id, guest.program);
            if hello.origin == Origin::Remote {
                let first = RemoteUse { pid, life, is_unaccounted: false };
                self.disks[guest.disk].remote_uses.entry(guest.attachment).or_insert(first);
            }
            if let Some(verdict) = lane.greet(client, hello) {
                self.hear_verdict(pid, lane, client, verdict);
            }
        }
    }

    fn next_hello(&self, pid: Pid, lane: &Lane) -> Option<(usize, Hello)> {
        self.processes[pid].guests.iter().enumerate().find_map(|(place, guest)| {
            let disk = &self.disks[guest.disk];
            // A gateway admits one connection over TCP to a volume.
            let wanted = if disk.remote { 1 } else { disk.workload.connections };
            if guest.knock.is_some() || guest.connections.len() == wanted {
                return None;
            }
            let has_socket = match guest.is_announced {
                true => lane.knows_its_volumes(),
                false => lane.attachment(disk.info.id) == Some(guest.attachment),
            };
            let origin = if disk.remote { Origin::Remote } else { Origin::Local(guest.id) };
            // A vhost-user socket has the attachment's id in its name only if the attachment is named.
            let gives_id = disk.remote
                || disk.holder.is_some()
                || (disk.frontend == Frontend::Nbd && guest.id.0 % 2 == 0);
            let asked = match guest.program {
                _ if gives_id => Asked::Attachment(guest.attachment),
                Program::IncomingQemu => {
                    Asked::Attachment(guest.attachment.lasting(&disk.info.name))
                }
                _ => Asked::Bare,
            };
            let hello = Hello { volume: disk.info.id, origin, frontend: disk.frontend, asked };
            has_socket.then_some((place, hello))
        })
    }

    pub(super) fn hear_verdict(
        &mut self,
        pid: Pid,
        lane: &mut Lane,
        client: ClientId,
        verdict: Verdict,
    ) {
        let machine = self.processes[pid].machine;
        let guests = &mut self.processes[pid].guests;
        let Some(place) = guests.iter().position(|it| it.knock == Some(client)) else { return };
        let guest = &mut guests[place];
        if self.machines[machine].memory.is_killed() {
            return;
        }
        let (id, disk, is_new) = (guest.id, guest.disk, !guest.has_disk);
        let refusal = match verdict {
            Verdict::Refused(why) => Some(why),
            // Its firmware finds no disk.
            Verdict::ErrorsOnly if is_new => Some(Refusal::Ended),
            Verdict::ErrorsOnly | Verdict::Admitted => None,
        };
        if let Some(why) = refusal {
            let guest = guests.remove(place);
            self.machines[machine].memory.end_guest(id);
            lane.disconnect(client, Parting::HangUp);
            self.disks[disk].refused.insert(id, why);
            self.tally.add("guest-refused", name_of(why), 1);
            if !self.excuses.refused_guest(is_new && guest.may_be_refused) {
                self.fail("a guest is refused without cause", format!("{id:?}: {why}"));
            }
        } else {
            guest.knock = None;
            guest.greetings += 1;
            let history = &mut self.disks[disk].history;
            let connection = match guest.connections.first().filter(|_| guest.deposed) {
                Some(&(_, other)) => history.connect_beside(other),
                None => history.connect(),
            };
            guest.connections.push((client, connection));
            if is_new {
                guest.has_disk = true;
                guest.attachment = lane.attachment(guest.attachment.volume).expect("it admits");
                self.judge_admission(id);
            }
        }
        trace!(self, self.disks[disk].info.name, "guest {} is told {verdict:?}", id.0);
    }

    /// The connections of these guests break. Over TCP, a proxy may make that look like a close.
    pub fn reset_connections(&mut self, which: impl Fn(&Guest) -> bool) {
        for process in &mut self.processes {
            for guest in process.guests.iter_mut().filter(|it| which(it)) {
                let disk = &mut self.disks[guest.disk];
                let looks_closed = disk.remote && self.dice.chance(0.5);
                let how = if looks_closed { Parting::HangUp } else { Parting::CutOff };
                guest.lose_connections(disk, lane_in(&mut process.core), how);
                self.tally.add("migration", "reset", 1);
            }
        }
        self.prod_guests();
    }

    /// Whether a guest that quits says so first. One that is killed does not, and vhost-user has no way to.
    pub(super) fn draw_parting(&mut self, disk: usize, program: Program) -> Parting {
        let can = self.disks[disk].frontend == Frontend::Nbd && program != Program::Other;
        if can && self.dice.chance(0.6) { Parting::Goodbye } else { Parting::HangUp }
    }
}

fn name_of(refusal: Refusal) -> &'static str {
    match refusal {
        Refusal::MigrationIsOpen => "migration-is-open",
        Refusal::Deposed(_) => "deposed",
        Refusal::InUse => "in-use",
        Refusal::RemoteClient(_) => "remote-client",
        Refusal::SecondGuest => "second-guest",
        _ => "other",
    }
}
