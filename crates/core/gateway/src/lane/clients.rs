//! A lane's clients: whose requests may go to a volume, whose must wait, and whose fail.
//!
//! Invariant: only a guest of the current term reaches a volume's streams. Once a guest on another
//! host has written, no guest of an earlier term reads or writes again, and nor does one that
//! opened the volume before the writer did and has yet to be given it. Their flushes fail too, because a
//! guest that can flush can migrate, and its next process would be let in.

use std::collections::BTreeSet;
use std::io;

use holdfast_block::{Time, VolumeId};
use holdfast_map::{Asker, AttachmentId, Grant, Reason, Terms, Visits};

use super::Lane;
use crate::context::Rare;
use crate::migration::{Visit, Waiting, has_lost, would_bar};
use crate::volume::{Caller, ClientCall, MissingClient, Volume};
use crate::{ClientId, Error, Event, GuestId, Origin, Pin, Program, Request, Resident};

#[derive(Clone, Copy)]
pub struct Client {
    pub volume: VolumeId,
    origin: Origin,
    barred: bool,
    /// The date of the volume's visits when its guest opened the volume. See [`Lane::joined`].
    joined: u64,
    has_written: bool,
    pub state: ClientState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientState {
    /// It has yet to have the volume, and would ask for it for this reason.
    New(Reason),
    /// It has had the volume, in this term.
    Resident(u64),
    /// The owner has turned it down, or an earlier attachment was taken from it by force.
    Refused,
    /// The volume has left this gateway since it connected.
    Ended,
}

impl ClientState {
    /// A guest that boots must not read what another may yet change.
    pub fn reads_through_owner(self) -> bool {
        matches!(self, Self::New(Reason::Arrival | Reason::Stranger))
    }

    /// What it would ask a handover for, unless it never can have the volume.
    pub fn reason(self, terms: Terms) -> Option<Reason> {
        match self {
            Self::New(reason) => Some(reason),
            Self::Resident(term) => (terms.previous == Some(term)).then_some(Reason::Return),
            Self::Refused | Self::Ended => None,
        }
    }
}

impl Lane {
    pub(super) fn grant_of(&self, volume: VolumeId) -> Option<&Grant> {
        let owned = self.volumes.get(&volume).map(|volume| &volume.grant);
        owned.or_else(|| self.visits.get(&volume).map(|visit| &visit.grant))
    }

    pub fn attachment(&self, volume: VolumeId) -> Option<AttachmentId> {
        self.grant_of(volume).map(Grant::attachment)
    }

    /// Whether the name that a client has asked for may mean another disk than this one to it. The
    /// notes tell what a guest on this host has had. Over TCP only the name can.
    pub fn is_misnamed(
        &self,
        volume: VolumeId,
        origin: Origin,
        named: Option<AttachmentId>,
    ) -> bool {
        let Some(grant) = self.grant_of(volume) else { return false };
        let present = grant.attachment();
        match (origin, named) {
            // A certificate names an export by its id alone.
            (_, Some(it))
                if grant.volume.is_export() && (it.volume, it.generation) == (volume, 0) =>
            {
                false
            }
            (Origin::Remote, Some(named)) => named != present,
            (Origin::Remote, None) => {
                // What the name meant in an earlier tenure has gone with that memory.
                grant.visits.terms.first > 1
                    || self.cx.tenure.since > 1
                    || self.cx.host.meaning_of(&grant.volume.name).is_some_and(|it| it != volume)
            }
            (Origin::Local(_), Some(named)) if !grant.volume.is_export() => {
                named.volume != volume || named.generation > present.generation
            }
            // Another export of the same snapshot is the same disk.
            (Origin::Local(_), Some(named)) => named.generation != present.generation,
            (Origin::Local(_), None) => false,
        }
    }

    /// Whether the guest would get only errors, if it connected now by any but the present full name.
    pub fn would_bar(&self, volume: VolumeId, guest: GuestId) -> bool {
        self.grant_of(volume).is_some_and(|grant| would_bar(&self.cx, grant, guest))
    }

    /// For a client that has asked for the volume by its bare name.
    pub fn connect(&mut self, id: ClientId, volume: VolumeId, origin: Origin) -> Result<(), Error> {
        self.connect_named(id, volume, origin, None)
    }

    /// The guests whose volumes have left this lane under them. Each needs a socket, to get its errors.
    pub fn stranded(&self) -> impl Iterator<Item = Resident> {
        let is_served = |id| !self.knows_its_volumes() || self.grant_of(id).is_some();
        self.residents.stranded(&self.cx, is_served)
    }

    /// Whether any guest may have had a volume here without leaving a note.
    pub fn has_unknown_guests(&self) -> bool {
        !self.cx.tenure.unknown_before.is_zero()
    }

    /// Whether a client that asks for a volume which the lane lacks may have had it.
    fn is_deposed(&self, volume: VolumeId, origin: Origin, named: Option<AttachmentId>) -> bool {
        let Origin::Local(guest) = origin else {
            return named.is_some() && self.knows_its_volumes();
        };
        // Several volumes of one name share its sockets, whichever lanes they had.
        let name = self.stranded().find(|it| it.volume == volume).map(|it| it.name);
        let notes = self.cx.host.residents();
        self.cx.host.started_at(guest) < self.cx.tenure.unknown_before
            || notes
                .iter()
                .any(|it| it.guest == guest && Some(it.name) == name && has_lost(&self.cx, it))
    }

    /// Fails unless the volume is attached here, or visited from here, and is not being let go; or
    /// unless it has left, and the client may have had it.
    pub fn connect_named(
        &mut self,
        id: ClientId,
        volume: VolumeId,
        origin: Origin,
        named: Option<AttachmentId>,
    ) -> Result<(), Error> {
        let Some(grant) = self.grant_of(volume) else {
            return self
                .is_deposed(volume, origin, named)
                .then(|| self.connect_for_errors(id, volume, origin))
                .ok_or(Error::Revoked);
        };
        let (grant, state) = (grant.clone(), ClientState::New(Reason::Stranger));
        let name = &grant.volume.name;
        let is_bare = origin == Origin::Remote && named.is_none();
        if self.is_misnamed(volume, origin, named)
            || (is_bare
                && self.cx.host.meaning_of(name).is_none()
                && self.cx.host.give_meaning(name, volume).is_err())
        {
            let name = grant.attachment().full_name(name);
            tracing::error!(
                "a client that may have had another disk gets I/O errors; a new one must ask for {name}"
            );
            self.connect_for_errors(id, volume, origin);
            return Ok(());
        }
        if self.volumes.get(&volume).is_some_and(|it| grant.releasing && !self.is_in_use(it)) {
            return Err(Error::Releasing);
        }
        let joined = grant.visits.date();
        let mut client =
            Client { volume, origin, barred: false, joined, has_written: false, state };
        if let Origin::Local(guest) = origin {
            self.identify(&mut client, &grant, guest, named).map_err(|error| {
                tracing::error!(volume = grant.volume.name, %error, "{}", Error::Unidentified);
                Error::Unidentified
            })?;
        }
        let earlier = self.clients.insert(id, client);
        assert!(earlier.is_none(), "{id:?} is already in use");
        self.count_clients(volume, 1);
        self.review(id);
        if origin == Origin::Remote {
            self.count_remote_clients(volume);
        }
        Ok(())
    }

    /// Whether it is a destination that the volume's owner has yet to hear of. Until it has, no guest there
    /// could overtake it. So its handshake must wait, and then no guest can reach it.
    pub fn is_unannounced(&self, id: ClientId) -> bool {
        let Some(&client) = self.clients.get(&id) else { return false };
        let Some(Grant { visits, .. }) = self.grant_of(client.volume) else { return false };
        // If the volume is on its way from here, its next owner has heard nothing.
        let is_leaving = visits.handover.is_some();
        client.state == ClientState::New(Reason::Arrival)
            && self.visitor(client.volume).map_or(is_leaving, |me| {
                !me.is_present || self.joined(client) == visits.date() || !visits.is_heard()
            })
    }

    /// To turn it away would look like a restart, which QEMU waits out. It does not count as a user.
    fn connect_for_errors(&mut self, id: ClientId, volume: VolumeId, origin: Origin) {
        let state = ClientState::Ended;
        let client = Client { volume, origin, barred: true, joined: 0, has_written: false, state };
        assert!(self.clients.insert(id, client).is_none(), "{id:?} is already in use");
    }

    /// Fills in what is known of a guest on this host.
    fn identify(
        &mut self,
        client: &mut Client,
        grant: &Grant,
        guest: GuestId,
        named: Option<AttachmentId>,
    ) -> io::Result<()> {
        let program = self.cx.host.program(guest)?;
        // A QEMU keeps `-incoming` for as long as it runs, but only the disks that it was started
        // with are arriving with it. Any other has been plugged in since.
        let is_arriving = program == Program::IncomingQemu
            && self.cx.host.was_started_with(guest, &grant.volume.name)?;
        let is_exact = named == Some(grant.attachment());
        let Some(note) = self.residents.admit(&mut self.cx, grant, (guest, program), is_exact)?
        else {
            tracing::error!(volume = grant.volume.name, ?guest, "{}", Error::Barred);
            (client.barred, client.state) = (true, ClientState::Refused);
            return Ok(());
        };
        client.joined = note.joined;
        client.state = match (note.term, program) {
            (Some(term), _) if term >= grant.visits.terms.first => ClientState::Resident(term),
            (_, Program::QemuTool | Program::Other) => ClientState::New(Reason::Stranger),
            (None, _) if is_arriving || program == Program::Unseen => {
                ClientState::New(Reason::Arrival)
            }
            // One that has had an earlier attachment is not arriving.
            _ => ClientState::New(Reason::Vacancy),
        };
        // A virtual machine remembers what it reads, so that must not change either.
        if program.is_qemu() {
            self.dismiss_remote_clients(client.volume);
        }
        Ok(())
    }

    /// Its writes still take effect in order, unless they were parked; their completions are dropped.
    pub fn disconnect(&mut self, id: ClientId) {
        self.remove_client(id).inspect(|&volume| self.unpark(volume));
    }

    /// For a connection that has broken, or that the gateway itself has to end. Its guest has not
    /// hung up, and as after a restart it still has the disk.
    pub fn cut_off(&mut self, id: ClientId) {
        let Some(&Client { volume, origin, .. }) = self.clients.get(&id) else { return };
        if let Origin::Local(guest) = origin {
            self.residents.expect(&self.cx, (volume, guest));
        } else if self.volumes.get(&volume).is_some_and(|it| !it.spec().is_export()) {
            // A snapshot's reader neither writes nor flushes, so it would be missing for ever.
            self.miss(id, MissingClient { displaced_by: None, has_broken: true });
        }
        self.disconnect(id);
    }

    /// For a connection over TCP that must make way for another. Its guest may be idle, and still have the disk.
    pub fn displace(&mut self, id: ClientId, newcomer: ClientId) {
        self.miss(id, MissingClient { displaced_by: Some(newcomer), has_broken: false });
        self.disconnect(id);
    }

    fn miss(&mut self, id: ClientId, how: MissingClient) {
        if let Some(client) = self.clients.get(&id)
            && !client.barred
            && client.state != ClientState::Ended
            && let Some(volume) = self.volumes.get_mut(&client.volume)
        {
            volume.missing_client = Some(how);
        }
    }

    /// For a client whose guest had lost this disk before it came to this process.
    pub fn bar(&mut self, id: ClientId) {
        let Some(client) = self.clients.get_mut(&id).filter(|it| !it.barred) else { return };
        client.barred = true;
        if client.state == ClientState::Ended {
            return;
        }
        client.state = ClientState::Refused;
        let Client { volume, origin, .. } = *client;
        let name =
            self.grant_of(volume).expect("or the client would have ended").volume.name.clone();
        tracing::error!(volume = name, ?origin, "{}", Error::Barred);
        // Guests that cannot be seen share one id.
        if let Origin::Local(guest) = origin
            && !self.cx.host.program(guest).is_ok_and(|it| it == Program::Unseen)
            && self.cx.host.bar(guest, &name).is_ok()
        {
            self.residents.amend(&mut self.cx, (volume, guest), |it| it.has_hung_up = true);
        }
        self.cx.has_news = true;
        self.unpark(volume);
    }

    /// The caller must unpark the volume, which drops the client's parked requests.
    fn remove_client(&mut self, id: ClientId) -> Option<VolumeId> {
        let Client { volume, origin, state, barred, .. } = self.clients.remove(&id)?;
        let is_nameless = match origin {
            Origin::Remote => true,
            Origin::Local(guest) => {
                self.cx.host.is_running(guest)
                    && self.cx.host.program(guest).is_ok_and(|it| it == Program::Unseen)
            }
        };
        if is_nameless
            && !barred
            && let Some(volume) = self.volumes.get_mut(&volume)
        {
            volume.nameless_left_at = Some(self.cx.now);
        }
        // A group's fence can come before the managers' news.
        let has_failed = self.volumes.get(&volume).is_some_and(Volume::has_failed);
        match origin {
            Origin::Remote => self.count_remote_clients(volume),
            // One that has lost its disk does not get it back by connecting again.
            Origin::Local(_) if barred || has_failed || state == ClientState::Ended => {}
            Origin::Local(_) if self.connections(volume, origin) > 0 => {}
            Origin::Local(guest) => self.residents.hang_up(&mut self.cx, (volume, guest)),
        }
        if state != ClientState::Ended {
            self.count_clients(volume, -1);
        }
        self.open_writes.forget_answers_to(volume, id);
        Some(volume)
    }

    /// The network can deliver a dead client's requests at any later time.
    fn dismiss(&mut self, id: ClientId) {
        self.events.push_back(Event::Dismissed(id));
        self.remove_client(id);
    }

    fn dismiss_remote_clients(&mut self, id: VolumeId) {
        // A visit does not count them.
        let may_have_any = |it: &Volume| it.remote_clients > Some(0) && !it.spec().is_export();
        if self.volumes.get(&id).is_none_or(may_have_any) {
            let mut remote = self.clients_of(id);
            remote.retain(|it| self.clients[it].origin == Origin::Remote);
            for client in remote {
                self.miss(client, MissingClient { displaced_by: None, has_broken: false });
                self.dismiss(client);
            }
            self.unpark(id);
        }
    }

    fn count_clients(&mut self, id: VolumeId, change: i32) {
        if let Some(volume) = self.volumes.get_mut(&id) {
            volume.clients = volume.clients.saturating_add_signed(change);
            volume.had_guest = true;
        } else if let Some(visit) = self.visits.get_mut(&id) {
            (visit.clients, visit.used_at) =
                (visit.clients.saturating_add_signed(change), self.cx.now);
        }
        self.cx.has_news = true;
    }

    /// Submit only while this holds, and memory stays bounded and rate limits are kept.
    pub fn has_room(&self, id: ClientId) -> bool {
        let Some(client) = self.clients.get(&id) else { return true };
        let limits = &self.cx.config.limits;
        let waiting_bytes = self.parked.used_bytes(client.volume)
            + self.visits.get(&client.volume).map_or(0, Visit::used_bytes);
        let volume = self.volumes.get(&client.volume);
        if waiting_bytes >= limits.guaranteed_bytes
            || volume.is_some_and(|volume| volume.must_wait(self.cx.now))
        {
            return false;
        }
        let used_bytes = volume.map_or(0, Volume::used_bytes);
        used_bytes < limits.guaranteed_bytes
            || (used_bytes < limits.volume_bytes && self.used_bytes < limits.lane_bytes)
    }

    pub fn submit(&mut self, now: Time, id: ClientId, tag: u64, request: Request) {
        self.take_request(now, (id, tag), request, None, false);
    }

    /// For a client that does not tell its guest of a want of space, but tries again. With a `pin`,
    /// the request is a part of the write that it came with.
    pub fn submit_rest(
        &mut self,
        now: Time,
        id: ClientId,
        tag: u64,
        request: Request,
        pin: Option<&Pin>,
    ) {
        self.take_request(now, (id, tag), request, pin, true);
    }

    fn take_request(
        &mut self,
        now: Time,
        (id, tag): (ClientId, u64),
        request: Request,
        pin: Option<&Pin>,
        waits_for_space: bool,
    ) {
        self.cx.now = now;
        let Some(client) = self.clients.get(&id) else { return };
        let stamp = self.cx.meter.arrive(now, client.volume, &request);
        let pin = pin.map(Pin::key);
        self.route(Waiting {
            caller: ClientCall { client: id, tag, stamp, receipt: None, pin, waits_for_space },
            request,
        });
    }

    pub(super) fn route(&mut self, waiting: Waiting) {
        let Some(&client) = self.clients.get(&waiting.caller.client) else {
            return self.cx.meter.abandon(waiting.caller.stamp);
        };
        let refusal = match (self.volumes.get(&client.volume), client.state) {
            _ if client.barred => Error::Barred,
            (_, ClientState::Ended) => Error::Revoked,
            (None, _) => return self.route_visiting(client, waiting),
            (Some(volume), state) => {
                let visits = &volume.grant.visits;
                let is_new = matches!(state, ClientState::New(_));
                if state != ClientState::Resident(visits.terms.current) && !is_new {
                    Error::Superseded
                } else if visits.handover.is_some() || self.is_in_doubt(client) {
                    return self.park(client.volume, waiting);
                } else {
                    return self.start(client, waiting);
                }
            }
        };
        waiting.caller.answer(&mut self.cx, Err(refusal));
    }

    /// Hands a request to its volume, unless it must follow an earlier one.
    fn start(&mut self, client: Client, Waiting { mut caller, request }: Waiting) {
        if request.is_write() && client.origin != Origin::Remote {
            // A client whose connection broke was most likely killed. If not, its disk is changing anyway.
            if let Some(volume) = self.volumes.get_mut(&client.volume) {
                volume.missing_client.take_if(|it| it.has_broken);
            }
            self.dismiss_remote_clients(client.volume);
        }
        if client.origin == Origin::Remote && (request.is_write() || request == Request::Flush) {
            self.note_remote_user(client.volume, caller.client);
        }
        if self.must_follow(client.volume, &request) {
            self.cx.rare.count(Rare::RequestFollowed);
            return self.parked.push(client.volume, Waiting { caller, request });
        }
        let volume = self.volumes.get_mut(&client.volume).expect("it is attached here");
        if !volume.is_ready_for(&mut self.cx, Caller::Client(caller), &request) {
            self.parked.push(client.volume, Waiting { caller, request });
            return self.finish_half_done(client.volume, true);
        }
        caller.receipt = self.open_writes.begin(client.volume, caller.client, &request);
        if request.is_write() && !client.has_written {
            self.note_first_write(caller.client);
        }
        let volume = self.volumes.get_mut(&client.volume).expect("it is attached here");
        self.demand.note(self.cx.now, &request, volume.requests_under_way(), &mut volume.depth);
        self.with_volume(client.volume, |volume, cx| {
            volume.submit(cx, Caller::Client(caller), client.origin, request);
        });
    }

    fn note_of(&self, client: Client) -> Option<Resident> {
        let Origin::Local(guest) = client.origin else { return None };
        self.residents.get((client.volume, guest))
    }

    /// The note of a destination that has waited for its guest has a later date than its clients.
    fn joined(&self, client: Client) -> u64 {
        self.note_of(client).map_or(client.joined, |note| note.joined)
    }

    /// Whether it was waiting for the volume when that was forced here, and some group has yet to say
    /// who has written meanwhile. An owner that yields has said so itself.
    fn is_in_doubt(&self, client: Client) -> bool {
        let may_be_overtaken = match client.state {
            ClientState::New(reason) => {
                reason == Reason::Arrival || client.origin == Origin::Remote
            }
            _ => false,
        };
        may_be_overtaken
            && self.volumes.get(&client.volume).is_some_and(|volume| {
                let visits = &volume.grant.visits;
                visits.terms.previous.is_none()
                    && self.joined(client) < visits.date()
                    && !volume.knows_its_writers()
            })
    }

    /// A QEMU flushes before its guest leaves, even if that has written nothing, and left to itself never
    /// before it has arrived.
    pub(super) fn note_flush(&mut self, id: ClientId, newest_writer: u64) {
        if let Some(&Client { volume, origin: Origin::Local(guest), state, .. }) =
            self.clients.get(&id)
            && state == ClientState::New(Reason::Arrival)
            && self.residents.get((volume, guest)).is_some_and(|it| it.last_writer.is_none())
            && !self.cx.host.awaits_migration(guest)
        {
            self.residents.amend(&mut self.cx, (volume, guest), |note| {
                note.last_writer = Some(newest_writer);
            });
        }
    }

    fn note_first_write(&mut self, id: ClientId) {
        let client = self.clients.get_mut(&id).expect("its request is starting");
        client.has_written = true;
        let client = *client;
        if let Origin::Local(guest) = client.origin {
            let visits = &self.volumes[&client.volume].grant.visits;
            let (today, source) = (visits.date(), visits.newest_writer);
            let has_arrived =
                self.cx.host.program(guest).map_or(true, |it| it == Program::IncomingQemu);
            let arrived_by = self.residents.arrived_by((client.volume, guest));
            self.residents.amend(&mut self.cx, (client.volume, guest), |it| {
                if std::mem::take(&mut it.has_waited) {
                    // Its guest may have passed through any other that opened the volume before it arrived.
                    it.joined = arrived_by.unwrap_or(today);
                } else if has_arrived
                    && !it.has_written
                    && it.joined == source
                    && (1..today).contains(&source)
                {
                    // Or through one that has waited for the same source, and has taken its date.
                    it.joined += 1;
                }
                it.has_written = true;
            });
        }
        let joined = self.joined(client);
        let volume = self.volumes.get_mut(&client.volume).expect("it is attached here");
        volume.note_writer(&mut self.cx, joined);
        self.cx.has_news |= !volume.grant.visits.visitors.is_empty();
    }

    fn route_visiting(&mut self, client: Client, waiting: Waiting) {
        let was_refused = self.note_of(client).is_some_and(|it| it.was_refused);
        let dates = (Some(self.joined(client)), self.note_of(client).and_then(|it| it.last_writer));
        let visit = self.visits.get_mut(&client.volume).expect("or the client would have ended");
        let me = visit.grant.visits.visitor(self.cx.config.id.gateway);
        let may_read = client.state.reads_through_owner() && me.is_some_and(|it| it.is_invited);
        let needs_volume = match waiting.request {
            // A guest that has made no request must not ask: its own destination would keep the volume.
            Request::Flush => was_refused,
            _ => waiting.request.is_write() || !may_read,
        };
        if client.state.reason(visit.grant.visits.terms).is_none() {
            self.cx.rare.count(Rare::GuestSuperseded);
            waiting.caller.answer(&mut self.cx, Err(Error::Superseded));
        } else if needs_volume || self.parked.of(client.volume).next().is_some() {
            self.park(client.volume, waiting);
        } else {
            let is_arriving = client.state == ClientState::New(Reason::Arrival);
            let is_judged = is_arriving && waiting.request != Request::Flush;
            let dates = match client.state {
                ClientState::Resident(_) => (None, dates.1),
                _ if is_judged => dates,
                _ => (None, None),
            };
            visit.submit(&mut self.cx, waiting, dates);
        }
    }

    fn park(&mut self, volume: VolumeId, waiting: Waiting) {
        self.parked.push(volume, waiting);
        self.cx.has_news = true;
    }

    /// Looks again at each parked request. Those that must still wait are parked again.
    pub(super) fn unpark(&mut self, volume: VolumeId) {
        self.parked.take(volume).into_iter().for_each(|waiting| self.route(waiting));
    }

    pub(super) fn asker(&self, id: ClientId) -> Asker {
        Asker(match self.clients[&id].origin {
            Origin::Local(guest) => guest.0,
            Origin::Remote => self.cx.config.entropy ^ id.0,
        })
    }

    /// Brings a client's state up to date with its volume's grant.
    fn review(&mut self, id: ClientId) {
        let client @ Client { volume, origin, state, joined, .. } = self.clients[&id];
        let (note, here) = (self.note_of(client), self.cx.config.id.gateway);
        let Some(Grant { visits, visiting, generation, volume: spec, .. }) = self.grant_of(volume)
        else {
            return;
        };
        let refused = visits.visitor(here).and_then(|it| it.refused);
        let is_new = matches!(state, ClientState::New(_));
        // An owner may know more than the record does.
        let newest_writer = self.volumes.get(&volume).map_or(0, |it| it.newest_writer);
        let visits =
            &Visits { newest_writer: newest_writer.max(visits.newest_writer), ..visits.clone() };
        let is_overtaken = is_new
            && note.map_or(joined < visits.least_date(here), |it| it.is_overtaken(visits, here));
        if is_overtaken && origin == Origin::Remote {
            return self.dismiss(id);
        }
        let is_arriving = state == ClientState::New(Reason::Arrival);
        let is_out_of_date = is_overtaken && is_arriving;
        // One that connects during a handover has seen nothing, and need not share this term's fate.
        let has_the_volume =
            visiting.is_none() && visits.handover.is_none() && !self.is_in_doubt(client);
        let state = if is_new && has_the_volume && !is_out_of_date {
            ClientState::Resident(visits.terms.current)
        } else if is_out_of_date
            || (refused == Some(self.asker(id)) && state != ClientState::Refused)
        {
            tracing::error!(
                volume = spec.name,
                "a guest here wants the volume, but one on another host is using it or has written \
                 to it since; this one gets I/O errors. Stop it"
            );
            ClientState::Refused
        } else {
            state
        };
        let generation = *generation;
        if state == ClientState::Resident(visits.terms.current)
            && let Some(volume) = self.volumes.get_mut(&volume)
        {
            volume.usage.is_unused = false;
        }
        if let Origin::Local(guest) = origin
            && is_new
        {
            self.residents.amend(&mut self.cx, (volume, guest), |note| match state {
                ClientState::Resident(term) => {
                    (note.generation, note.term, note.last_writer) = (generation, Some(term), None);
                    note.was_refused = false;
                }
                ClientState::New(_) => note.generation = generation,
                // The managers forget a refusal at the next invitation, and its source goes on writing.
                ClientState::Refused if is_arriving => note.joined = 0,
                ClientState::Refused => {
                    note.was_refused |= client.state == ClientState::New(Reason::Vacancy)
                }
                ClientState::Ended => {}
            });
        }
        self.clients.get_mut(&id).expect("just seen").state = state;
    }

    fn clients_of(&self, volume: VolumeId) -> Vec<ClientId> {
        let is_own = |it: &Client| it.volume == volume && it.state != ClientState::Ended;
        self.clients.iter().filter(|(_, client)| is_own(client)).map(|(&id, _)| id).collect()
    }

    /// The caller must unpark the volume.
    pub(super) fn review_clients(&mut self, volume: VolumeId) {
        self.clients_of(volume).into_iter().for_each(|id| self.review(id));
    }

    pub(super) fn end_clients(&mut self, volume: VolumeId) {
        let own = self.clients.values_mut().filter(|client| client.volume == volume);
        own.for_each(|client| client.state = ClientState::Ended);
        self.unpark(volume);
    }

    pub(super) fn connections(&self, volume: VolumeId, origin: Origin) -> usize {
        self.clients_of(volume).iter().filter(|id| self.clients[id].origin == origin).count()
    }

    pub fn is_connected(&self, volume: VolumeId, guest: GuestId) -> bool {
        self.clients.values().any(|it| (it.volume, it.origin) == (volume, Origin::Local(guest)))
    }

    pub(super) fn has_client(&self, volume: VolumeId, which: impl Fn(ClientState) -> bool) -> bool {
        self.clients.values().any(|it| it.volume == volume && !it.barred && which(it.state))
    }

    pub(super) fn forget_ended_residents(&mut self) {
        let guest_of = |client: &Client| match client.origin {
            Origin::Local(guest) => Some((client.volume, guest)),
            Origin::Remote => None,
        };
        let connected: BTreeSet<_> = self.clients.values().filter_map(guest_of).collect();
        self.residents.reclaim(&mut self.cx, |volume, guest| connected.contains(&(volume, guest)));
    }
}
