//! Clients that may send a write again, because their connection ended before its answer.
//!
//! Invariant: no process writes beside one that may repeat a write. Nothing says whether it will, or when it
//! has, so that lasts for as long as it runs. A tool gives way to a virtual machine, and to any that writes first.

use super::{Access, Attachment, Notes};
use crate::context::Context;
use crate::{Note, Standing};

/// No volume can have this name.
fn bar_on_writes(note: Note) -> String {
    format!("writes-to{}", note.attachment.socket_stem())
}

fn may_only_read(cx: &Context, note: Note) -> bool {
    note.is_unaccounted && cx.host.is_barred(note.guest, &bar_on_writes(note))
}

/// Those keep each other out by the rules of migration.
fn is_machine(note: Note) -> bool {
    note.program.may_be_a_machine(note.frontend)
}

impl Attachment {
    fn repeaters_beside(&self, cx: &Context, notes: &Notes, own: Note) -> Vec<Note> {
        let others = notes.open(cx, self.id()).filter(|it| it.guest != own.guest);
        let may_repeat = |it: &Note| {
            it.is_unaccounted && !may_only_read(cx, *it) && cx.host.is_running(it.guest)
        };
        others.filter(may_repeat).collect()
    }

    /// Of a holder's local client.
    pub(super) fn access_beside_repeaters(&self, cx: &Context, notes: &Notes, own: Note) -> Access {
        let repeaters = self.repeaters_beside(cx, notes, own);
        let has_machine = self.remote.admits() || repeaters.iter().any(|&it| is_machine(it));
        if may_only_read(cx, own) || (has_machine && !is_machine(own)) {
            Access::ReadOnly
        } else if repeaters.iter().all(|&it| is_machine(it)) {
            Access::Direct
        } else {
            Access::Watched
        }
    }

    /// Before a write by `own`.
    pub(super) fn stop_repeaters(&self, cx: &mut Context, notes: &mut Notes, own: Note) {
        for tool in self.repeaters_beside(cx, notes, own).into_iter().filter(|&it| !is_machine(it))
        {
            if let Err(error) = cx.host.bar(tool.guest, &bar_on_writes(tool)) {
                tracing::error!(?tool, %error, "cannot record that a tool may only read");
                // That needs no room.
                notes.change(cx, tool, Standing::Lost);
            }
        }
    }
}
