//! What must hold in every state of the model of planned changes, and what some run must get into.
//!
//! Invariant: these only look; they are the same whichever rule is left out.

use super::Planned;
use super::state::{Deed, Lead, Record, State};
use crate::state::{Set, config_of};

type Named = (&'static str, fn(&Planned, &State) -> bool);

pub const ALWAYS: [Named; 6] = [
    ("saved means saved, whoever answers", |model, state| {
        model.sets().all(|answering| is_sound(state, state.voters(&state.etcd, answering)))
    }),
    ("the guest's primary has every saved write", |_, state| {
        let serves = |it: &&Lead| it.stream.is_some_and(|it| it.opened_in == state.stream);
        let newest = state.leads().filter(serves).max_by_key(|lead| lead.epoch);
        newest.is_none_or(|lead| {
            lead.handover.is_some() || lead.contents().has_writes_through(state.saved)
        })
    }),
    ("copies with one head have the same writes", |_, state| {
        let contents = || state.drives.iter().map(|drive| drive.contents);
        contents().all(|one| contents().all(|other| one.head != other.head || one == other))
    }),
    ("an old map serves no old data", an_old_map_serves_no_old_data),
    ("a power cut needs no operator", |_, state| {
        state.voters(&state.etcd, state.etcd.counted()).len() >= 2
    }),
    ("no voter is taken for an old image", |_, state| {
        let latest = state.drives.iter().map(|drive| drive.contents.head.0).max();
        let mut voters = state.voters(&state.etcd, state.etcd.counted()).iter();
        voters.all(|voter| Some(state.drives[voter].activated) >= latest)
    }),
];

pub const SOMETIMES: [Named; 6] = [
    ("a write is saved after two changes in one epoch", |_, state| {
        state.leads().any(|lead| has_saved_a_write_in(lead, lead.epoch.0 + 2))
    }),
    ("a write is saved after a change in a later epoch", |_, state| {
        state
            .leads()
            .any(|lead| lead.epoch > (1, 1) && has_saved_a_write_in(lead, lead.epoch.0 + 1))
    }),
    ("the first stream saves a write under another primary", |_, state| {
        state.stream == (1, 1)
            && state.drives[1].lead.is_some_and(|it| has_saved_a_write_in(&it, it.config))
    }),
    ("a copy is counted that advice took off and put back", |_, state| {
        state.etcd.advice == 2
            && state.leads().any(|lead| lead.config == 2 && has_saved_a_write_in(lead, 2))
    }),
    ("a rebuilt map lacks a change that a drive has taken", |_, state| {
        let knows_more = |it: &Record| it.counted() != state.etcd.counted();
        let has_changed = |lead: &&Lead| lead.config > lead.epoch.0;
        state.rebuilt_at == Some(state.etcd.config)
            && state
                .drives
                .iter()
                .any(|it| it.lead.iter().any(|it| has_changed(&it)) && knows_more(&it.record))
    }),
    ("a change is peered beside release 3", |_, state| {
        state.drives[2].runs_release_3
            && state.leads().any(|lead| lead.epoch.0 > 1 && lead.is_serving)
    }),
];

fn has_saved_a_write_in(lead: &Lead, config: u8) -> bool {
    lead.saved().any(|it| matches!(it.deed, Deed::Write(_)) && config_of(it.version) == config)
}

/// If these voters promised now, their history would have every write that is saved, or can yet be.
fn is_sound(state: &State, voters: Set) -> bool {
    let Some(chosen) = state.choose(voters) else { return true };
    let is_stopped = |lead: &Lead| {
        let can_take = |drives: Set| {
            drives.iter().all(|it| !voters.has(it) && state.drives[it].follows(lead.epoch))
        };
        for operation in lead.operations() {
            match operation.deed {
                _ if !can_take(operation.waits_for) => return true,
                Deed::Write(number) if chosen.writes & 1 << number == 0 => return false,
                _ => {}
            }
        }
        lead.handover.is_some() || !can_take(lead.awaited)
    };
    chosen.has_writes_through(state.saved) && state.leads().all(is_stopped)
}

/// A drive that has heard of a later config exposes the map. Managers hold back a lone survivor, or a
/// pair of drives that were both left behind, but only once a peering has had its drop endorsed or announced.
fn an_old_map_serves_no_old_data(model: &Planned, state: &State) -> bool {
    state.old_maps.iter().flatten().all(|old| {
        let is_endorsed = state.endorsed > old.config;
        let is_held_back =
            |voters: Set| is_endorsed && (voters.len() < 2 || model.bounds.members > 3);
        let believers =
            (0..model.bounds.members).filter(|&it| state.drives[it].record.config <= old.config);
        let believers = state.voters(old, Set::with(believers));
        let mut choices = model.sets().filter(|voters| voters.0 & !believers.0 == 0);
        choices.all(|voters| {
            is_held_back(voters)
                || state.choose(voters).is_none_or(|it| it.has_writes_through(state.saved))
        })
    })
}
