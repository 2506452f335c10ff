//! The processes on this host that have opened a lane's attachments.
//!
//! Invariant: the host knows of all these too, so a guest that was connected when the gateway died is not
//! taken for a new one, or for gone. A process is bound to the attachment that it opened until it ends, or
//! is known to have closed all its openings. If it loses that first, then for as long as it runs that name
//! opens nothing for it, unless it gives the id of another attachment.

use std::collections::BTreeMap;
use std::io;

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, Grant};

use crate::context::Context;
use crate::{EVERY_VOLUME, GuestId, Name, Note, Program, Standing};

pub struct Notes(BTreeMap<(AttachmentId, GuestId), Note>);

/// The bar that only the present attachment's id gets past.
fn bar_unless_exact(name: &str) -> String {
    format!("{name}~")
}

fn is_barred(cx: &Context, guest: GuestId, name: &str, is_exact: bool) -> bool {
    let is_barred = |name| cx.host.is_barred(guest, name);
    is_barred(name) || is_barred(EVERY_VOLUME) || (!is_exact && is_barred(&bar_unless_exact(name)))
}

/// Whether it has its disk open, if that attachment is live.
fn is_open(cx: &Context, note: &Note) -> bool {
    matches!(note.standing, Standing::Open | Standing::Arriving) && note.tenure == cx.tenure.since
}

/// Whether its guest may come back for its disk, given that this has gone.
fn may_come_back(cx: &Context, note: &Note) -> bool {
    note.standing != Standing::Closed || is_barred(cx, note.guest, note.name.as_str(), false)
}

/// A process loses its command line before it closes its sockets.
fn has_ended(cx: &Context, note: &Note) -> bool {
    let program = || cx.host.program(note.guest, note.name.as_str(), note.attachment);
    let is_ending = || program().is_ok_and(|it| it == Program::Other);
    !cx.host.is_running(note.guest) || (note.program.reconnects() && is_ending())
}

/// What one process has had on this host. The host is asked, because a name may pass to a volume of
/// another lane.
pub struct Past {
    guest: GuestId,
    notes: Vec<Note>,
    /// It may have used a shared memory that is gone.
    pub is_unknown: bool,
}

impl Past {
    pub fn of(cx: &Context, guest: GuestId) -> Self {
        let notes = cx.host.notes_of(guest);
        let is_unknown = cx.host.started_at(guest) < cx.tenure.unknown_before
            && notes.iter().all(|it| it.tenure != cx.tenure.since);
        Self { guest, notes, is_unknown }
    }

    fn by_name(&self, name: &str) -> impl Iterator<Item = &Note> {
        let name = Name::new(name);
        self.notes.iter().filter(move |it| it.name == name)
    }

    pub fn has_opened(&self, name: &str) -> bool {
        self.by_name(name).next().is_some()
    }

    /// Whether it may take the granted disk for one that it has lost. `is_exact` says that it has asked for
    /// this very attachment.
    pub fn is_stale(&self, cx: &Context, grant: &Grant, is_exact: bool) -> bool {
        let (name, present) = (grant.volume.name.as_str(), grant.attachment);
        let is_lost = |note: &Note| match note.standing {
            Standing::Closed => false,
            // Another export of the same snapshot is the same disk.
            _ if grant.volume.is_export() => note.attachment.number != present.number && !is_exact,
            _ if note.attachment == present => !is_open(cx, note),
            _ => !is_exact,
        };
        let mut before_a_rename = self
            .notes
            .iter()
            .filter(|it| it.attachment.volume == present.volume && it.name != Name::new(name));
        self.is_unknown
            || self.by_name(name).any(is_lost)
            || before_a_rename
                .any(|it| is_lost(it) || is_barred(cx, self.guest, it.name.as_str(), is_exact))
            || is_barred(cx, self.guest, name, is_exact)
    }

    /// Whether it may have lost a disk of this name, which the lane lacks.
    pub fn has_lost(&self, cx: &Context, name: Option<Name>) -> bool {
        cx.host.started_at(self.guest) < cx.tenure.unknown_before
            || self.notes.iter().any(|it| Some(it.name) == name && may_come_back(cx, it))
    }
}

impl Notes {
    pub fn recall(cx: &mut Context) -> Self {
        let own = cx.host.notes().into_iter().filter(|it| cx.config.serves(it.attachment.volume));
        let mut notes = Self(own.map(|it| ((it.attachment, it.guest), it)).collect());
        for note in notes.all(|it| matches!(it.standing, Standing::Open | Standing::Arriving)) {
            notes.cut_off(cx, note);
        }
        notes
    }

    /// Of every lane. Release 1 listed nobody as deposed, so the managers must be told.
    pub fn old_guests(cx: &Context) -> Vec<(String, VolumeId)> {
        let is_old = |it: &Note| {
            it.attachment == AttachmentId::any_of_release_1(it.attachment.volume)
                && it.standing != Standing::Closed
                && cx.host.is_running(it.guest)
        };
        let old = cx.host.notes().into_iter().filter(is_old);
        old.map(|it| (it.name.as_str().to_owned(), it.attachment.volume)).collect()
    }

    fn all(&self, which: impl Fn(&Note) -> bool) -> Vec<Note> {
        self.0.values().copied().filter(which).collect()
    }

    fn of(&self, id: AttachmentId) -> impl Iterator<Item = Note> {
        self.0.range((id, GuestId(0))..=(id, GuestId(u64::MAX))).map(|(_, &note)| note)
    }

    /// Of the guests that have this live attachment open, connected or not.
    pub fn open(&self, cx: &Context, id: AttachmentId) -> impl Iterator<Item = Note> {
        self.of(id).filter(|it| is_open(cx, it))
    }

    pub fn bound(&self, cx: &Context, id: AttachmentId, guest: GuestId) -> Option<Note> {
        self.0.get(&(id, guest)).copied().filter(|it| is_open(cx, it))
    }

    pub fn has_silent_loser(&self, cx: &Context, id: AttachmentId, is_live: bool) -> bool {
        self.silent_losers(cx, id, is_live).next().is_some()
    }

    /// Of an attachment that has ended. The unseen may have gone.
    pub fn sees_silent_loser(&self, cx: &Context, id: AttachmentId) -> bool {
        self.silent_losers(cx, id, false).any(|it| it.program != Program::Unseen)
    }

    /// The guests that have lost this attachment's disk, and could migrate without a word.
    fn silent_losers(
        &self,
        cx: &Context,
        id: AttachmentId,
        is_live: bool,
    ) -> impl Iterator<Item = Note> {
        let older = self.of(AttachmentId::any_of_release_1(id.volume));
        self.of(id).chain(older.filter(move |_| id.is_of_release_1())).filter(move |it| {
            it.may_migrate()
                && it.standing != Standing::Closed
                && !(is_live && is_open(cx, it))
                && cx.host.is_running(it.guest)
        })
    }

    /// Of the guests that may come back for an attachment that has ended.
    pub fn stranded(
        &self,
        cx: &Context,
        is_live: impl Fn(AttachmentId) -> bool,
    ) -> impl Iterator<Item = Note> {
        self.0.values().copied().filter(move |it| !is_live(it.attachment) && may_come_back(cx, it))
    }

    /// It takes the place of the guest's note of the same attachment, or of one that it has closed.
    pub fn put(&mut self, cx: &mut Context, note: Note) -> io::Result<()> {
        let (key, volume) = ((note.attachment, note.guest), note.attachment.volume);
        let is_closed = |it: &Note| (it.guest, it.standing) == (note.guest, Standing::Closed);
        let old = self.0.get(&key).copied().or_else(|| self.of_volume(volume).find(is_closed));
        self.replace(cx, old, note)
    }

    fn of_volume(&self, volume: VolumeId) -> impl Iterator<Item = Note> {
        let key = |end| (AttachmentId { volume, number: end }, GuestId(end));
        self.0.range(key(0)..=key(u64::MAX)).map(|(_, &note)| note)
    }

    fn replace(&mut self, cx: &mut Context, old: Option<Note>, new: Note) -> io::Result<()> {
        if old != Some(new) {
            cx.host.put_note(old, new)?;
            old.inspect(|old| _ = self.0.remove(&(old.attachment, old.guest)));
            self.0.insert((new.attachment, new.guest), new);
        }
        Ok(())
    }

    pub fn rewrite(&mut self, cx: &mut Context, old: Note, new: Note) {
        if let Err(error) = self.replace(cx, Some(old), new) {
            tracing::error!(?new, %error, "cannot keep the note of a guest up to date");
        }
    }

    pub fn change(&mut self, cx: &mut Context, note: Note, standing: Standing) {
        self.rewrite(cx, note, Note { standing, ..note });
    }

    pub fn cut_off(&mut self, cx: &mut Context, note: Note) {
        self.rewrite(cx, note, note.cut_off());
    }

    /// The note stays where it can matter later: a QEMU that has had the disk is no destination for it, and
    /// that the unseen have been here in this tenure is what lets an operator lift their bar.
    pub fn close(&mut self, cx: &mut Context, note: Note) {
        match note.program {
            Program::QemuTool | Program::Other => self.remove(cx, note),
            _ => self.change(cx, note, Standing::Closed),
        }
    }

    /// A migration's source has closed its last connection. The unseen never end, so unless one of them is
    /// unaccounted for, that must do instead.
    pub fn close_unseen(&mut self, cx: &mut Context, id: AttachmentId, guest: GuestId) {
        let note = self.bound(cx, id, guest);
        let note = note.filter(|it| it.program == Program::Unseen && !it.is_unaccounted);
        note.inspect(|&it| self.close(cx, it));
    }

    /// Bars its guest from `name`, and then stores the note.
    pub fn bar(&mut self, cx: &mut Context, note: Note, name: &str) {
        if let Err(error) = cx.host.bar(note.guest, name).and_then(|()| self.put(cx, note)) {
            tracing::error!(?note, %error, "cannot record that a guest has lost its disk");
        }
    }

    fn remove(&mut self, cx: &mut Context, note: Note) {
        self.0.remove(&(note.attachment, note.guest));
        cx.host.remove_note(note);
    }

    /// Call it when the guest has no connection to the volume.
    pub fn forget_if_ended(&mut self, cx: &mut Context, volume: VolumeId, guest: GuestId) {
        let own: Vec<_> = self.of_volume(volume).filter(|it| it.guest == guest).collect();
        if own.iter().any(|it| has_ended(cx, it)) {
            own.into_iter().for_each(|it| self.remove(cx, it));
        }
    }

    /// Forgets the guests that have ended. The unseen never do, so their lost disks become bars, which an
    /// operator can lift, once they are no longer `deposed`.
    pub fn sweep(
        &mut self,
        cx: &mut Context,
        is_connected: impl Fn(VolumeId, GuestId) -> bool,
        is_live: impl Fn(AttachmentId) -> bool,
        deposed: &[AttachmentId],
    ) {
        for note in self.all(|it| !is_connected(it.attachment.volume, it.guest)) {
            let (id, name) = (note.attachment, note.name.as_str());
            if !cx.host.is_running(note.guest) {
                self.remove(cx, note);
                cx.has_news |= deposed.contains(&id);
            } else if note.program == Program::Unseen && note.standing != Standing::Closed {
                let closed = Note { standing: Standing::Closed, ..note };
                match is_live(id) {
                    true if !is_open(cx, &note) => self.bar(cx, closed, name),
                    false if !deposed.contains(&id) => {
                        self.bar(cx, closed, &bar_unless_exact(name))
                    }
                    _ => {}
                }
            }
        }
    }

    /// Binds each note of release 1 to the attachment that its guest had. All of a volume's terms since it was
    /// last attached had the one id, so a guest of any but the last has lost the disk of that very id.
    pub fn settle_release_1(&mut self, cx: &mut Context, grants: &BTreeMap<VolumeId, Grant>) {
        for old in self.all(|it| matches!(it.standing, Standing::Release1 { .. })) {
            let Standing::Release1 { generation, term } = old.standing else { continue };
            let (grant, open) = (grants.get(&old.attachment.volume), Standing::Open);
            let (attachment, standing) = match grant.map(|it| (it, it.own())) {
                Some((export, None)) => (export.attachment, open),
                Some((_, Some((_, own))))
                    if own.release_1_term.is_some() && generation >= own.id.number =>
                {
                    (own.id, if own.release_1_term == term { open } else { Standing::Lost })
                }
                _ => (old.attachment, Standing::Lost),
            };
            self.rewrite(cx, old, Note { attachment, standing, ..old.cut_off() });
        }
    }
}
