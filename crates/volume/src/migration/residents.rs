//! The guests that have a volume open on this host, and in which term each has had it.
//!
//! Invariant: the host knows of all these too, so a guest that was connected when the gateway died
//! is not taken for a new one, or for gone.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_plant::planted;

use crate::context::Context;
use crate::{GuestId, Resident};

pub struct Residents(BTreeMap<(VolumeId, GuestId), Note>);

#[derive(Clone, Copy)]
struct Note {
    term: Option<u64>,
    has_hung_up: bool,
}

impl Residents {
    pub fn recall(cx: &Context) -> Self {
        let mut all = cx.host.residents();
        all.retain(|it| cx.config.serves(it.volume) && !planted("residents-forgotten"));
        let entry =
            |Resident { volume, guest, term }| ((volume, guest), Note { term, has_hung_up: false });
        Self(all.into_iter().map(entry).collect())
    }

    pub fn term_of(&self, volume: VolumeId, guest: GuestId) -> Option<u64> {
        self.0.get(&(volume, guest))?.term
    }

    /// Those that are connected, or were when the gateway died.
    pub fn of(&self, volume: VolumeId) -> impl Iterator<Item = Resident> {
        let all = self.0.range((volume, GuestId(0))..=(volume, GuestId(u64::MAX)));
        all.filter(|(_, note)| !note.has_hung_up).map(|(&(volume, guest), note)| Resident {
            volume,
            guest,
            term: note.term,
        })
    }

    /// The old note goes only once the new one is there, and a later term is the one believed.
    pub fn add(&mut self, cx: &mut Context, resident: Resident) {
        let Resident { volume, guest, term } = resident;
        let old = self.0.insert((volume, guest), Note { term, has_hung_up: false });
        if old.is_some_and(|old| old.term == term) {
            return;
        }
        if let Err(error) = cx.host.add_resident(resident) {
            tracing::warn!(%volume, %error, "a restarted gateway will take this guest for new");
        }
        old.inspect(|old| cx.host.remove_resident(Resident { term: old.term, ..resident }));
    }

    /// A virtual machine may connect again, with the same memory of the disk. A tool's next
    /// connection is a new job.
    pub fn hang_up(&mut self, cx: &mut Context, volume: VolumeId, guest: GuestId) {
        match self.0.get_mut(&(volume, guest)) {
            Some(note) if cx.host.program(guest).is_qemu() => note.has_hung_up = true,
            _ => self.remove(cx, volume, guest),
        }
    }

    fn remove(&mut self, cx: &mut Context, volume: VolumeId, guest: GuestId) {
        if let Some(Note { term, .. }) = self.0.remove(&(volume, guest)) {
            cx.host.remove_resident(Resident { volume, guest, term });
        }
    }

    /// Forgets those that have ended.
    pub fn reclaim(&mut self, cx: &mut Context, is_connected: impl Fn(VolumeId, GuestId) -> bool) {
        let keys = self.0.keys().copied();
        let gone =
            keys.filter(|&(id, guest)| !is_connected(id, guest) && !cx.host.is_running(guest));
        for (volume, guest) in gone.collect::<Vec<_>>() {
            self.remove(cx, volume, guest);
        }
    }
}
