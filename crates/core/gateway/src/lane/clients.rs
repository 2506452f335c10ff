//! A lane's clients, as they come and go.
//!
//! Invariant: each client's [`Access`] is the one that its attachment last gave it, and whatever may change
//! that is followed by [`Lane::review`]. Once it has lost its disk, nothing gives that back.

use std::collections::BTreeSet;

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, Refusal};

use super::{Client, Lane};
use crate::attachment::{Access, Attachment, Past, State};
use crate::context::Rare;
use crate::volume::Volume;
use crate::{
    Asked, ClientId, Error, Event, Frontend, GuestId, Hello, Life, Note, Origin, Parting, Verdict,
};

impl Lane {
    pub fn attachment(&self, volume: VolumeId) -> Option<AttachmentId> {
        self.attachments.get(&volume).map(Attachment::id)
    }

    /// The volume whose snapshot this export shows. `None` for anything but an export.
    pub fn origin(&self, export: VolumeId) -> Option<VolumeId> {
        let grant = self.attachments.get(&export)?.grant();
        let own = grant.backing.sources.first().filter(|_| grant.volume.is_export())?;
        Some(grant.backing.origin.unwrap_or(own.volume))
    }

    /// Whether the volume's attachment has a name, and so a vhost-user socket of its own.
    pub fn is_named(&self, volume: VolumeId) -> bool {
        self.attachments.get(&volume).is_some_and(Attachment::is_named)
    }

    /// The guests whose attachments have ended under them. Each needs a socket, to get its errors.
    pub fn stranded(&self) -> impl Iterator<Item = Note> {
        let is_live =
            |id: AttachmentId| !self.knows_its_volumes() || self.attachment(id.volume) == Some(id);
        self.notes.stranded(&self.cx, is_live)
    }

    /// Whether any guest may have had a volume here without leaving a note.
    pub fn has_unknown_guests(&self) -> bool {
        !self.cx.tenure.unknown_before.is_zero()
    }

    pub fn is_connected(&self, volume: VolumeId, guest: GuestId) -> bool {
        self.clients.values().any(|it| (it.volume, it.origin) == (volume, Origin::Local(guest)))
    }

    /// Whether it has the volume's present attachment open, by the notes that outlive a process.
    pub fn has_open(&self, volume: VolumeId, guest: GuestId) -> bool {
        self.attachment(volume).is_some_and(|id| self.notes.bound(&self.cx, id, guest).is_some())
    }

    /// Whether it has been admitted, and has not lost its disk since.
    pub fn has_disk(&self, id: ClientId) -> bool {
        let attachment = self.clients.get(&id).and_then(|it| self.attachments.get(&it.volume));
        attachment.is_some_and(|it| it.has_client(id))
    }

    /// Whether it may have had another disk by the name that it gives, so that it would not be admitted.
    pub fn is_stale(&self, hello: &Hello) -> bool {
        if let Some(attachment) = self.attachments.get(&hello.volume) {
            return attachment.is_stale(&self.cx, hello);
        }
        let Some(guest) = hello.guest() else {
            return hello.asked != Asked::Bare && self.knows_its_volumes();
        };
        // Several volumes of one name share its sockets, whichever lanes they had.
        let note = self.stranded().find(|it| it.attachment.volume == hello.volume);
        Past::of(&self.cx, guest).has_lost(&self.cx, note.map(|it| it.name))
    }

    /// `None` means that its handshake must wait for an [`Event::Verdict`].
    pub fn greet(&mut self, id: ClientId, hello: Hello) -> Option<Verdict> {
        let Hello { volume, origin, frontend, .. } = hello;
        let client = Client {
            volume,
            origin,
            frontend,
            left_behind: None,
            access: Access::Parked,
            life: Life::Here,
            broken_queue: None,
        };
        assert!(self.clients.insert(id, client).is_none(), "{id:?} is already in use");
        let knocked = self.attachments.get_mut(&volume).map(|it| it.knock(&mut self.cx, id, hello));
        match knocked {
            Some(Ok(())) => self.review(volume),
            Some(Err(why)) => self.pronounce(id, Verdict::Refused(why)),
            None if self.is_stale(&hello) => self.pronounce(id, Verdict::ErrorsOnly),
            None => self.pronounce(id, Verdict::Refused(Refusal::NotOffered)),
        }
        self.cx.has_news = true;
        let (place, verdict) =
            self.events.iter().enumerate().find_map(|(place, it)| match *it {
                Event::Verdict(client, verdict) if client == id => Some((place, verdict)),
                _ => None,
            })?;
        self.events.remove(place);
        Some(verdict)
    }

    fn note_of(&self, id: ClientId) -> Option<Note> {
        let &Client { volume, origin: Origin::Local(guest), .. } = self.clients.get(&id)? else {
            return None;
        };
        self.notes.bound(&self.cx, self.attachments.get(&volume)?.id(), guest)
    }

    /// Has the host remember which guest is paused for want of space, since that says nothing by itself.
    pub(super) fn note_pauses(&mut self, volume: VolumeId) {
        let Some(attachment) = self.attachments.get(&volume) else { return };
        let paused = self.cx.meter.refused_client(volume).and_then(|it| self.note_of(it));
        let notes = self.notes.open(&self.cx, attachment.id());
        let is_outdated = |it: &Note| {
            it.is_paused != (Some(*it) == paused) && self.is_connected(volume, it.guest)
        };
        for note in Vec::from_iter(notes.filter(is_outdated)) {
            self.notes.rewrite(&mut self.cx, note, Note { is_paused: !note.is_paused, ..note });
        }
    }

    fn pronounce(&mut self, id: ClientId, verdict: Verdict) {
        let client = self.clients.get_mut(&id).expect("it was waiting");
        let attachment = self.attachments.get(&client.volume);
        let (volume, origin) =
            (attachment.map(|it| it.grant().volume.name.as_str()), client.origin);
        match verdict {
            Verdict::Admitted => {
                if let Some(note) = self.note_of(id).filter(|it| it.is_paused) {
                    self.cx.meter.recall_refusal(self.cx.now, note.attachment.volume, id);
                }
            }
            Verdict::ErrorsOnly => {
                let full_name = attachment.zip(volume).map(|(it, name)| it.id().full_name(name));
                tracing::error!(
                    volume,
                    ?origin,
                    full_name,
                    "a client gets I/O errors: {}",
                    Error::Barred
                );
                self.cx.rare.count(Rare::GuestDeposed);
                client.access = Access::Barred;
            }
            Verdict::Refused(_) => {
                self.cx.rare.count(Rare::ClientRefused);
                self.clients.remove(&id);
            }
        }
        self.events.push_back(Event::Verdict(id, verdict));
    }

    /// Also for one that waits at its handshake. Its writes still take effect in order, unless they were
    /// parked; their completions are dropped.
    pub fn disconnect(&mut self, id: ClientId, how: Parting) {
        if let Some(volume) = self.remove_client(id, how) {
            self.review(volume);
        }
    }

    /// The caller must review the volume, which drops the client's parked requests.
    fn remove_client(&mut self, id: ClientId, how: Parting) -> Option<VolumeId> {
        let Client { volume, origin, frontend, left_behind, .. } = self.clients.remove(&id)?;
        self.table(volume).forget(id);
        self.cx.has_news = true;
        if let Some(attachment) = self.attachments.get_mut(&volume) {
            // A group's fence can come before the managers' news.
            if origin != Origin::Remote && self.volumes.get(&volume).is_some_and(Volume::has_failed)
            {
                attachment.disown(id);
            }
            attachment.part(&mut self.cx, &mut self.notes, id, how);
        }
        if let Origin::Local(guest) = origin
            && !self.is_connected(volume, guest)
        {
            let has_done = how == Parting::Goodbye
                || (how, frontend) == (Parting::HangUp, Frontend::VhostUser);
            if let Some(own) = left_behind.filter(|_| has_done) {
                self.notes.close_unseen(&mut self.cx, own, guest);
            }
            self.notes.forget_if_ended(&mut self.cx, volume, guest);
        }
        Some(volume)
    }

    /// For a client whose guest had lost this disk before it came to this process.
    pub fn bar(&mut self, id: ClientId) {
        let has_disk = |it: &&mut Client| !matches!(it.access, Access::Barred | Access::Revoked);
        let Some(client) = self.clients.get_mut(&id).filter(has_disk) else { return };
        client.access = Access::Barred;
        let Client { volume, origin, .. } = *client;
        let attachment = self.attachments.get_mut(&volume).expect("or it would have lost its disk");
        tracing::error!(volume = attachment.grant().volume.name, ?origin, "{}", Error::Barred);
        attachment.bar(&mut self.cx, &mut self.notes, id);
        self.review(volume);
    }

    /// Returns whether the requests that were found in the client's rings may be submitted. If not, ask again
    /// later. A client of which nothing is said runs.
    pub fn note_life(&mut self, id: ClientId, life: Life) -> bool {
        let Some(client) = self.clients.get_mut(&id) else { return true };
        self.cx.has_news |= std::mem::replace(&mut client.life, life) != life;
        life == Life::Here
            || matches!(client.access, Access::Barred | Access::Revoked)
            || self.attachments[&client.volume].takes_found_requests(
                &self.cx,
                &self.notes,
                id,
                life,
            )
    }

    /// Whether the client's guest is seen to run, and not to be migrating. Only vhost-user shows that.
    pub fn note_stay(&mut self, id: ClientId, stays: bool) {
        let attachment = self.clients.get(&id).and_then(|it| self.attachments.get_mut(&it.volume));
        if attachment.is_some_and(|it| it.note_stay(&self.cx, &self.notes, id, stays)) {
            tracing::error!("a guest was restored beside another that runs on the same volume");
            self.bar(id);
        }
    }

    /// The first of the client's queues that get no answers until its guest resets the disk.
    pub fn note_broken_queue(&mut self, id: ClientId, queue: Option<u8>) {
        self.clients.entry(id).and_modify(|it| it.broken_queue = queue);
    }

    pub(super) fn broken_queue(&self, attachment: &Attachment) -> Option<u8> {
        attachment.client_ids().find_map(|id| self.clients.get(&id)?.broken_queue)
    }

    /// A client that is [watched](Access::Watched) is about to write.
    pub(super) fn announce_write(&mut self, id: ClientId, volume: VolumeId) {
        self.attachments[&volume].note_write(&mut self.cx, &mut self.notes, id);
        self.review(volume);
    }

    /// Lets the volume's attachment look again at its state and its clients, and obeys it.
    pub(super) fn review(&mut self, volume: VolumeId) {
        if let Some(attachment) = self.attachments.get_mut(&volume) {
            let before = attachment.state();
            let verdicts = attachment.review(&mut self.cx, &mut self.notes);
            let state = attachment.state();
            self.cx.has_news |= state != before || !verdicts.is_empty();
            verdicts.into_iter().for_each(|(id, verdict)| self.pronounce(id, verdict));
            self.update_accesses(volume);
            let is_leaving = state == State::Leaving;
            if self.volumes.get(&volume).is_some_and(|it| it.is_leaving() != is_leaving) {
                self.with_volume(volume, |volume, _| volume.set_leaving(is_leaving));
                self.finish_half_done(volume, true);
            }
        }
        self.unpark(volume);
    }

    fn update_accesses(&mut self, volume: VolumeId) {
        let attachment = self.attachments.get_mut(&volume).expect("the caller has seen it");
        for (id, access) in attachment.accesses(&self.cx, &self.notes) {
            self.clients.get_mut(&id).expect("the lane has all its attachments' clients").access =
                access;
            if access == Access::Barred {
                self.cx.rare.count(Rare::GuestDeposed);
                attachment.disown(id);
            }
        }
    }

    pub(super) fn end_attachment(&mut self, volume: VolumeId) {
        let attachment = self.attachments.remove(&volume).expect("it is live");
        let left_behind = attachment.is_migrating_away().then(|| attachment.id());
        let is_called_off =
            attachment.state().is_successor() && attachment.grant().attachments.is_migrating();
        let why = if is_called_off { Refusal::CalledOff } else { Refusal::NotOffered };
        let (admitted, waiting) = attachment.end();
        for id in admitted {
            self.clients
                .entry(id)
                .and_modify(|it| (it.access, it.left_behind) = (Access::Revoked, left_behind));
        }
        waiting.into_iter().for_each(|id| self.pronounce(id, Verdict::Refused(why)));
        self.unpark(volume);
    }

    pub(super) fn sweep_notes(&mut self) {
        let connected: BTreeSet<_> = (self.clients.values())
            .filter_map(|it| match it.origin {
                Origin::Local(guest) => Some((it.volume, guest)),
                Origin::Remote => None,
            })
            .collect();
        self.notes.sweep(
            &mut self.cx,
            |volume, guest| connected.contains(&(volume, guest)),
            |id| self.attachments.get(&id.volume).is_some_and(|it| it.id() == id),
            &self.steering.deposed,
        );
    }
}
