//! Who may use a volume through this gateway. docs/design/attachments.md argues it.
//!
//! Invariant: a client is judged once, at its handshake, and belongs to one attachment. What it may do
//! from then on is its [`Access`], so no request comes through here but a write that shuts somebody out.

mod admission;
mod moves;
mod notes;
mod remote;
mod repeats;
mod state;
mod stays;
mod tickets;

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::Time;
use holdfast_map::{AttachmentId, Grant, LaneId, Leaving, Phase, Role, Successor};

use crate::context::Context;
use crate::timers::Alarm;
use crate::{ClientId, Frontend, GuestId, Hello, Life, Note, Origin, Parting, Program, Standing};
pub use notes::{Notes, Past};
use remote::RemoteUse;
pub use state::{Access, Progress, State};
use stays::Stays;
use tickets::{Ticket, Tickets};

/// This gateway's live attachment of one volume, or its export of a snapshot.
pub struct Attachment {
    grant: Grant,
    state: State,
    /// When the record last changed.
    changed_at: Time,
    /// The clients that wait at their handshakes.
    knocks: BTreeMap<ClientId, Knock>,
    /// The one of those for which an offer asks to be the successor.
    opener: Option<Opener>,
    clients: BTreeMap<ClientId, Hello>,
    /// Those of them whose guests are seen to run, and not to be migrating.
    staying: BTreeSet<ClientId>,
    remote: RemoteUse,
    stays: Stays,
    tickets: Tickets,
    /// When an offer last had a client, or was renewed.
    wanted_at: Time,
    /// It has admitted a client since it was last offered. A declaration is good for only one.
    is_spent: bool,
    alarm: Alarm,
    /// Something outside the lane keeps guests away.
    pub outer_fault: Option<String>,
}

#[derive(Clone, Copy)]
struct Knock {
    hello: Hello,
    /// `None` over TCP.
    program: Option<Program>,
    since: Time,
    /// Nothing holds it up but that the record has yet to say that there is a client over TCP.
    awaits_record: bool,
    ticket: Option<Ticket>,
}

#[derive(Clone, Copy)]
struct Opener {
    client: ClientId,
    migrates: bool,
    /// The offer's, when it began. The lane may miss every state in between.
    refusals: u32,
}

impl Attachment {
    /// Call [`Self::review`] next.
    pub fn new(cx: &Context, grant: Grant) -> Self {
        Self {
            state: State::Offered,
            changed_at: cx.now,
            knocks: BTreeMap::new(),
            opener: None,
            clients: BTreeMap::new(),
            staying: BTreeSet::new(),
            remote: RemoteUse::found(grant.own().is_some_and(|it| it.1.has_remote_client)),
            stays: Stays::inherit(cx.now, &cx.config.timing, &grant.attachments),
            tickets: Tickets::default(),
            wanted_at: cx.now,
            is_spent: false,
            alarm: Alarm::default(),
            outer_fault: None,
            grant,
        }
    }

    /// Whether the clients that it has can go on under `new`.
    pub fn goes_on(&self, new: &Grant) -> bool {
        let is_same_holding = new.visiting.is_none() && new.generation == self.grant.generation;
        new.attachment == self.id() && (self.grant.visiting.is_some() || is_same_holding)
    }

    /// Call [`Self::review`] next.
    pub fn follow(&mut self, cx: &Context, mut grant: Grant) {
        grant.volume.size_bytes = grant.volume.size_bytes.max(self.grant.volume.size_bytes);
        let old = std::mem::replace(&mut self.grant, grant);
        let (record, own) = (&self.grant.attachments, self.grant.own().map(|it| it.1));
        if record.serial != old.attachments.serial {
            self.changed_at = cx.now;
            self.remote.follow(own.is_some_and(|it| it.has_remote_client));
            self.stays.follow(cx.now, record);
        }
        if own.map(|it| it.since) != old.own().map(|it| it.1.since) {
            (self.wanted_at, self.is_spent) = (cx.now, false);
        }
    }

    pub fn grant(&self) -> &Grant {
        &self.grant
    }

    pub fn id(&self) -> AttachmentId {
        self.grant.attachment
    }

    pub fn state(&self) -> State {
        self.state
    }

    fn role(&self) -> Role {
        self.grant.own().map_or(Role::Holder, |it| it.0)
    }

    fn recorded_ticket(&self) -> u64 {
        self.grant.own().map_or(0, |it| *it.1.ticket)
    }

    pub fn is_named(&self) -> bool {
        self.grant.own().is_some_and(|it| it.1.name.is_some())
    }

    /// The successor, if it is a migration's.
    fn migration(&self) -> Option<&Successor> {
        self.grant.attachments.successor.as_ref().filter(|it| it.migrates)
    }

    pub fn is_migrating_away(&self) -> bool {
        self.state == State::Leaving && self.migration().is_some()
    }

    /// The clients that it has admitted, and those that wait.
    pub fn end(self) -> (Vec<ClientId>, Vec<ClientId>) {
        (self.clients.into_keys().collect(), self.knocks.into_keys().collect())
    }

    pub fn client_ids(&self) -> impl Iterator<Item = ClientId> {
        self.clients.keys().copied()
    }

    pub fn has_client(&self, id: ClientId) -> bool {
        self.clients.contains_key(&id)
    }

    fn remote_clients(&self) -> impl Iterator<Item = ClientId> {
        self.clients.iter().filter(|it| it.1.origin == Origin::Remote).map(|(&id, _)| id)
    }

    fn is_connected(&self, guest: GuestId) -> bool {
        self.clients.values().any(|it| it.origin == Origin::Local(guest))
    }

    fn note_of(&self, cx: &Context, notes: &Notes, id: ClientId) -> Option<Note> {
        notes.bound(cx, self.id(), self.clients.get(&id)?.guest()?)
    }

    /// Whether a QEMU's guest is seen to run here, and so is not the one that has arrived anywhere.
    fn has_staying_guest(&self, cx: &Context, notes: &Notes) -> bool {
        let mut staying = self.staying.iter().filter_map(|&id| self.note_of(cx, notes, id));
        staying.any(|it| it.program.is_qemu() && it.standing == Standing::Open)
    }

    /// Returns whether the client's guest is a second one, which passed for a migration's destination.
    pub fn note_stay(&mut self, cx: &Context, notes: &Notes, id: ClientId, stays: bool) -> bool {
        match stays {
            true => self.staying.insert(id),
            false => self.staying.remove(&id),
        };
        let own = self.note_of(cx, notes, id).filter(|_| stays);
        own.is_some_and(|it| it.standing == Standing::Arriving) && self.has_staying_guest(cx, notes)
    }

    /// The guests that have it open. After a restart an idle QEMU reconnects only when it next needs the disk.
    fn guests(&self, cx: &Context, notes: &Notes) -> impl Iterator<Item = Note> {
        let is_there = |it: &Note| self.is_connected(it.guest) || cx.host.is_running(it.guest);
        notes.open(cx, self.id()).filter(is_there)
    }

    /// How many of them are virtual machines.
    pub fn machines(&self, cx: &Context, notes: &Notes) -> usize {
        self.guests(cx, notes).filter(|it| it.program.is_qemu()).count()
    }

    /// Those of them that have no connection, and can be expected to make one.
    fn expected_guests(&self, cx: &Context, notes: &Notes) -> impl Iterator<Item = Note> {
        let guests = self.guests(cx, notes);
        guests.filter(|it| it.program != Program::Other && !self.is_connected(it.guest))
    }

    fn is_in_use(&self, cx: &Context, notes: &Notes) -> bool {
        self.is_used_by_another(cx, notes, None)
    }

    /// An operator's detach does not wait for a program that is not known to reconnect. Another host does.
    fn is_used_by_another(&self, cx: &Context, notes: &Notes, than: Option<GuestId>) -> bool {
        let has_guest = match self.grant.attachments.leaving {
            // It lists nobody as deposed, so it does wait for any that could migrate without a word.
            Some(Leaving::Detach) => {
                self.expected_guests(cx, notes).next().is_some()
                    || notes.has_silent_loser(cx, self.id(), true)
            }
            _ => self.guests(cx, notes).any(|it| Some(it.guest) != than),
        };
        self.is_named()
            || self.remote != RemoteUse::Unrecorded
            || !self.clients.is_empty()
            || has_guest
    }

    /// All its clients, also those that may come back; and its connections over TCP.
    pub fn count_clients(&self, cx: &Context, notes: &Notes) -> (u32, u32) {
        let remote = self.remote_clients().count();
        let is_missing = remote == 0 && self.remote == RemoteUse::Unaccounted;
        let absent = self.expected_guests(cx, notes).count() + usize::from(is_missing);
        ((self.clients.len() + absent) as u32, remote as u32)
    }

    /// Of each client that it has admitted.
    pub fn accesses(&self, cx: &Context, notes: &Notes) -> Vec<(ClientId, Access)> {
        let access = |hello: &Hello| {
            let note = hello.guest().map(|guest| notes.bound(cx, self.id(), guest));
            match (self.state, note) {
                (State::Offered, _) | (_, Some(None)) => Access::Barred,
                (State::Opened | State::Taking | State::Leaving, _) => Access::Parked,
                (State::Arriving, _) => Access::Relayed,
                (_, Some(Some(note))) if note.standing == Standing::Arriving => Access::Watched,
                (_, Some(Some(note))) => self.access_beside_repeaters(cx, notes, note),
                (State::Holding | State::Contested, None) => Access::Direct,
            }
        };
        self.clients.iter().map(|(&id, hello)| (id, access(hello))).collect()
    }

    /// For a client whose guest may be stopped: whether no twin of it can have written since, and its own
    /// writes would shut nobody out.
    pub fn takes_found_requests(
        &self,
        cx: &Context,
        notes: &Notes,
        id: ClientId,
        life: Life,
    ) -> bool {
        let own = self.note_of(cx, notes, id);
        if life == Life::Unknown && self.state == State::Arriving {
            // Its reads go to the holder, and its writes are parked without asking for the volume.
            return true;
        }
        let Some(own) = own.filter(|_| self.state.serves()) else { return false };
        let is_source = |it: Note| it.guest != own.guest && it.program.is_qemu();
        match life {
            Life::MayNotHaveBegun => false,
            Life::MayHaveArrived
                if matches!(own.program, Program::IncomingQemu | Program::Unseen) =>
            {
                false
            }
            // A destination on this host would share its note, and so would not have shut it out.
            Life::MayHaveLeft if own.program == Program::Unseen => false,
            _ => own.standing != Standing::Arriving || !self.guests(cx, notes).any(is_source),
        }
    }

    /// A client that is [watched](Access::Watched) is about to write.
    pub fn note_write(&self, cx: &mut Context, notes: &mut Notes, id: ClientId) {
        let Some(own) = self.note_of(cx, notes, id) else { return };
        self.stop_repeaters(cx, notes, own);
        if own.standing == Standing::Arriving {
            let is_source = |it: &Note| it.program.is_qemu() && it.guest != own.guest;
            for source in notes.open(cx, self.id()).filter(is_source).collect::<Vec<_>>() {
                notes.change(cx, source, Standing::Lost);
            }
            notes.change(cx, own, Standing::Open);
        }
    }

    /// The client's guest had lost this disk before it came to this process.
    pub fn bar(&mut self, cx: &mut Context, notes: &mut Notes, id: ClientId) {
        match self.note_of(cx, notes, id) {
            Some(note) if note.program != Program::Unseen => notes.change(cx, note, Standing::Lost),
            // The others that cannot be seen are not to blame.
            _ => {}
        }
        self.part(cx, notes, id, Parting::HangUp);
    }

    /// The client has lost its disk, and its going will change nothing.
    pub fn disown(&mut self, id: ClientId) {
        self.clients.remove(&id);
    }

    /// Also for a client that waits. Call [`Self::review`] next.
    pub fn part(&mut self, cx: &mut Context, notes: &mut Notes, id: ClientId, how: Parting) {
        self.wanted_at = cx.now;
        self.knocks.remove(&id);
        self.staying.remove(&id);
        let Some(hello) = self.clients.remove(&id) else { return };
        let Some(guest) = hello.guest() else {
            if how != Parting::Goodbye {
                self.remote.note_unexplained_end();
            }
            return;
        };
        let Some(note) = notes.bound(cx, self.id(), guest) else { return };
        let wants_it_still = match how {
            Parting::Goodbye => false,
            // Over NBD, QEMU says goodbye to a disk that it has done with.
            Parting::HangUp => note.program.reconnects() && hello.frontend == Frontend::Nbd,
            Parting::CutOff => note.program != Program::Other,
        };
        if wants_it_still {
            notes.cut_off(cx, note);
        } else if !note.is_unaccounted && !self.is_connected(guest) {
            notes.close(cx, note);
        }
    }

    /// Whether to answer a read that `peer` relays for this attachment.
    pub fn answers(
        &self,
        cx: &Context,
        peer: LaneId,
        asker: AttachmentId,
        written_at: Time,
    ) -> bool {
        let is_asker = |it: &Successor| {
            (it.attachment.gateway, it.attachment.id, it.phase)
                == (peer.gateway, asker, Phase::Heard)
        };
        self.state.serves()
            && self.migration().is_some_and(is_asker)
            && self.stays.may_read(asker, &cx.config.timing, written_at)
    }
}
