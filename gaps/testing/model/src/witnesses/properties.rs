//! What must hold in every state of the model of witnesses, and what some run must get into.
//!
//! Invariant: these only look; they are the same whichever rule is left out.

use super::Witnesses;
use super::state::{Contents, DRIVES, LOST, MEMBERS, State, Term};
use crate::state::{Set, config_of};

type Named = (&'static str, fn(&Witnesses, &State) -> bool);

const EVERYONE: Set = Set((1 << DRIVES) - 1);
const WITHOUT_TWO_COPIES: Set = Set(EVERYONE.0 & !0b11);

pub const ALWAYS: [Named; 6] = [
    ("saved means saved, whoever answers", saved_means_saved),
    ("a power cut needs no operator", |model, state| {
        state.old_images > 0 || model.choose(state, EVERYONE).is_some()
    }),
    ("nor does one drive that fails to return from it", one_lost_drive_needs_no_operator),
    ("nor does a lone survivor that fails to return", a_lost_survivor_needs_no_operator),
    ("two lost copies lose no group", two_lost_copies_lose_no_group),
    ("a drive that lacks the next operation proves it unsaved", lacking_proves_unsaved),
];

pub const SOMETIMES: [Named; 8] = [
    ("a witness that was named within the epoch repairs an old image", |model, state| {
        let is_repaired = |voter: usize| {
            let head = state.drives[voter].contents.head;
            config_of(head) < config_of(state.saved.head)
                && head.0 == state.saved.head.0
                && model.choose(state, Set(1 << voter | 1 << MEMBERS)).is_some()
        };
        state.voters().any(is_repaired)
    }),
    ("a copy votes that was counted within its epoch", |_, state| {
        let was_late = |term: &Term| state.drives[term.drive].activated.0 < term.since;
        state.etcd.counted().any(|term| was_late(term) && state.voters().any(|it| it == term.drive))
    }),
    ("an old copy and two standbys restore a saved write", |model, state| {
        let restores =
            |answering| !model.successions(state, answering, Some(MEMBERS + 1)).is_empty();
        state.saved.head.0.0 == state.etcd.config
            && restores(WITHOUT_TWO_COPIES)
            && !restores(Set(WITHOUT_TWO_COPIES.0 & !(1 << MEMBERS)))
    }),
    ("an old copy and a standby restore a saved write", |model, state| {
        state.saved.head > state.shared_by_three
            && state.drives[MEMBERS].delta.is_some()
            && !model.successions(state, WITHOUT_TWO_COPIES, Some(MEMBERS)).is_empty()
    }),
    ("an old copy succeeds a survivor that saved a write", |model, state| {
        state.saved.head > state.base
            && model.sets().any(|answering| !model.successions(state, answering, None).is_empty())
    }),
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
    // A successor may lose a block only where an old copy took a write that was then cut off.
    let is_sound_but_for_tails = |mut chosen: Contents| {
        for (index, block) in chosen.blocks.iter_mut().enumerate() {
            let then = state.saved.blocks[index];
            if *block == LOST && state.drives.iter().any(|it| it.contents.blocks[index] > then) {
                *block = then;
            }
        }
        is_sound(chosen)
    };
    let is_trustworthy = |&it: &usize| model.bounds.all_take_deltas && state.restored != Some(it);
    let mut trusted = (0..DRIVES).filter(is_trustworthy).map(Some).chain([None]);
    trusted.all(|trusted| {
        model.sets().all(|answering| match &model.successions(state, answering, trusted)[..] {
            [] => model.choose(state, answering).is_none_or(is_sound),
            successions => successions.iter().copied().all(is_sound_but_for_tails),
        })
    })
}

/// Writes in doubt and damaged tails are judged so: by the drives of the config that a head names.
fn lacking_proves_unsaved(model: &Witnesses, state: &State) -> bool {
    let Some(running) = state.running.as_ref().filter(|_| model.bounds.changes_in_epoch) else {
        return true;
    };
    let heads = running.log.iter().map(|operation| operation.version);
    let mut before_saved =
        [(running.epoch, 0)].into_iter().chain(heads).take(running.reached(state.saved.head));
    before_saved.all(|head| {
        let config = config_of(head);
        let covers = |it: &&Term| it.since <= config && it.until.is_none_or(|end| config < end);
        // One that has erased itself shows nothing.
        let mut asked =
            state.etcd.terms.iter().filter(covers).filter(|it| running.following.has(it.drive));
        asked.all(|term| state.drives[term.drive].contents.head > head)
    })
}

/// The group dropped its third copy for a witness, and has only changed its witness since.
fn two_lost_copies_lose_no_group(model: &Witnesses, state: &State) -> bool {
    let record = &state.etcd;
    let has_counted = |drive| record.counted().any(|it| (it.drive, it.since) == (drive, 1));
    let is_out = |drive| record.terms.iter().all(|it| it.drive != drive || it.until == Some(2));
    let is_one_out = has_counted(0) && has_counted(1) && is_out(2);
    let restores = |it| !model.successions(state, WITHOUT_TWO_COPIES, Some(it)).is_empty();
    !model.bounds.all_take_deltas
        || !is_one_out
        || model.bounds.lone_survivor
            && !record.awaited().any(|it| (it.drive, it.since) == (MEMBERS, 2))
        || state.third_copy_erased
        || state.old_images > 0
        || (0..DRIVES).any(restores)
}

/// The group went on from one whole copy and two witnesses, and has not changed since.
fn a_lost_survivor_needs_no_operator(model: &Witnesses, state: &State) -> bool {
    let record = &state.etcd;
    let is_alone = record.config == 2 && record.has_one_whole_copy();
    let others = Set(EVERYONE.0 & !1);
    !is_alone
        || record.awaited().count() < MEMBERS
        || state.old_images > 0
        || model.choose(state, others).is_some()
}

/// A lone survivor may have only one witness, which then has no second.
fn one_lost_drive_needs_no_operator(model: &Witnesses, state: &State) -> bool {
    let without = |lost: usize| Set(EVERYONE.0 & !(1 << lost));
    model.bounds.lone_survivor
        || state.old_images > 0
        || (0..DRIVES).all(|lost| model.choose(state, without(lost)).is_some())
}
