//! What must hold in every state of the model of witnesses, and what some run must get into.
//!
//! Invariant: these only look; they are the same whichever rule is left out.

use super::Witnesses;
use super::state::{Contents, DRIVES, MEMBERS, State};
use crate::state::Set;

type Named = (&'static str, fn(&Witnesses, &State) -> bool);

const EVERYONE: Set = Set((1 << DRIVES) - 1);

pub const ALWAYS: [Named; 3] = [
    ("saved means saved, whoever answers", saved_means_saved),
    ("a power cut needs no operator", |model, state| {
        state.old_images > 0 || model.choose(state, EVERYONE).is_some()
    }),
    ("nor does one drive that fails to return from it", one_lost_drive_needs_no_operator),
];

pub const SOMETIMES: [Named; 3] = [
    ("the witness is a known old image", |_, state| {
        state.etcd.awaits(MEMBERS) && state.drives[MEMBERS].outdated
    }),
    ("a witness repairs an old image", |model, state| {
        let is_repaired = |voter: usize| {
            let answering = Set(1 << voter | 1 << MEMBERS);
            state.drives[voter].contents.head < state.saved.head
                && model.choose(state, answering).is_some()
        };
        state.voters().any(is_repaired)
    }),
    ("a write is saved with one whole copy", |_, state| {
        state.etcd.counted().count() == 1 && state.saved.head.0.0 == state.etcd.config
    }),
];

/// Each block is as it was when the last write was saved, or has been written since.
fn saved_means_saved(model: &Witnesses, state: &State) -> bool {
    let is_sound = |chosen: Contents| {
        let mut blocks = chosen.blocks.into_iter().zip(state.saved.blocks);
        blocks.all(|(now, then)| now == then || now > state.saved.head)
    };
    model.sets().filter_map(|answering| model.choose(state, answering)).all(is_sound)
}

/// A lone survivor is the only whole copy, so nothing can make up for its loss.
fn one_lost_drive_needs_no_operator(model: &Witnesses, state: &State) -> bool {
    let without = |lost: usize| Set(EVERYONE.0 & !(1 << lost));
    model.bounds.lone_survivor
        || state.old_images > 0
        || (0..DRIVES).all(|lost| model.choose(state, without(lost)).is_some())
}
