//! The guests that have a volume open on this host, and in which term each has had it.
//!
//! Invariant: the host knows of all these too, so a guest that was connected when the gateway died
//! is not taken for a new one, or for gone.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_map::Grant;

use crate::context::Context;
use crate::{GuestId, Program, Resident};

pub struct Residents(BTreeMap<(VolumeId, GuestId), Note>);

#[derive(Clone, Copy)]
struct Note {
    resident: Resident,
    /// It was connected to an earlier process, and will connect to this one when it needs to.
    is_expected: bool,
}

fn name_hash(cx: &Context, grant: &Grant) -> u64 {
    cx.config.key.of_bytes(grant.volume.name.as_bytes()).0
}

impl Residents {
    pub fn recall(cx: &mut Context) -> Self {
        let mut notes = BTreeMap::new();
        let mut all = cx.host.residents();
        all.retain(|it| cx.config.serves(it.volume));
        all.sort_by_key(|it| (it.term, !it.has_hung_up));
        for resident in all {
            let program = cx.host.program(resident.guest);
            let may_return = program.reconnects() || program == Program::Unseen;
            let note = Note { resident, is_expected: may_return && !resident.has_hung_up };
            // A kill has come between the two steps of `replace`.
            if let Some(older) = notes.insert((resident.volume, resident.guest), note) {
                cx.host.remove_resident(older.resident);
            }
        }
        Self(notes)
    }

    pub fn term_of(&self, volume: VolumeId, guest: GuestId) -> Option<u64> {
        self.0.get(&(volume, guest))?.resident.term
    }

    fn notes(&self, volume: VolumeId) -> impl Iterator<Item = &Note> {
        self.0.range((volume, GuestId(0))..=(volume, GuestId(u64::MAX))).map(|(_, note)| note)
    }

    /// Those that are connected, or were when the gateway died.
    pub fn of(&self, volume: VolumeId) -> impl Iterator<Item = Resident> {
        self.notes(volume).map(|note| note.resident).filter(|it| !it.has_hung_up)
    }

    pub fn expected(&self, volume: VolumeId) -> impl Iterator<Item = Resident> {
        self.notes(volume).filter(|note| note.is_expected).map(|note| note.resident)
    }

    /// Whether the guest still has a disk of this name open whose attachment was ended by force.
    /// The volume may since have been rolled back, written elsewhere, or deleted and made anew. The
    /// host is asked, because a volume that was made anew may belong to another lane.
    pub fn was_evicted(cx: &Context, grant: &Grant, guest: GuestId) -> bool {
        let (name_hash, first) = (name_hash(cx, grant), grant.visits.terms.first);
        let is_open =
            |it: &Resident| (it.guest, it.name_hash) == (guest, name_hash) && !it.has_hung_up;
        let has_ended =
            |it: Resident| it.term.is_some_and(|term| it.volume != grant.volume.id || term < first);
        cx.host.program(guest).reconnects()
            && cx.host.residents().into_iter().filter(is_open).any(has_ended)
    }

    /// The note for a guest that is connected.
    pub fn note(cx: &Context, grant: &Grant, guest: GuestId, term: Option<u64>) -> Resident {
        let name_hash = name_hash(cx, grant);
        Resident { volume: grant.volume.id, guest, term, has_hung_up: false, name_hash }
    }

    /// The old note goes only once the new one is there, and of two the later term is believed, or
    /// else the one that is still connected.
    pub fn replace(&mut self, cx: &mut Context, resident: Resident) {
        let Resident { volume, guest, .. } = resident;
        let old = self.0.insert((volume, guest), Note { resident, is_expected: false });
        if old.is_some_and(|old| old.resident == resident) {
            return;
        }
        if let Err(error) = cx.host.add_resident(resident) {
            tracing::warn!(%volume, %error, "a restarted gateway will take this guest for new");
        }
        old.inspect(|old| cx.host.remove_resident(old.resident));
    }

    /// The guest's last connection has ended: by its own wish, or else with the attachment.
    pub fn disconnect(&mut self, cx: &mut Context, key: (VolumeId, GuestId), has_hung_up: bool) {
        match self.0.get(&key) {
            Some(&Note { resident, .. }) if cx.host.program(resident.guest).reconnects() => {
                self.replace(cx, Resident { has_hung_up, ..resident });
            }
            _ => self.remove(cx, key),
        }
    }

    fn remove(&mut self, cx: &mut Context, key: (VolumeId, GuestId)) {
        self.0.remove(&key).inspect(|note| cx.host.remove_resident(note.resident));
    }

    /// Forgets those that have ended.
    pub fn reclaim(&mut self, cx: &mut Context, is_connected: impl Fn(VolumeId, GuestId) -> bool) {
        let keys = self.0.keys().copied();
        let gone =
            keys.filter(|&(id, guest)| !is_connected(id, guest) && !cx.host.is_running(guest));
        for key in gone.collect::<Vec<_>>() {
            self.remove(cx, key);
        }
    }
}
