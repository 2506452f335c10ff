//! What must hold in every state, and what some run must get into for the search to mean anything.
//!
//! Invariant: these only look; they are the same whichever rule is left out.

use crate::Protocol;
use crate::state::{Replica, State, Term};

type Named = (&'static str, fn(&Protocol, &State) -> bool);

pub const ALWAYS: [Named; 4] = [
    ("saved means saved", saved_means_saved),
    ("reads are fresh", reads_are_fresh),
    ("copies are identical", copies_are_identical),
    ("a power cut needs no operator", two_voters_are_on_disk),
];

pub const SOMETIMES: [Named; 4] = [
    ("a write is saved after a cut", |_, state| state.cuts > 0 && state.gateway.saved.1 > (1, 1)),
    ("two primaries serve at once", |_, state| serving(state).count() == 2),
    ("an acknowledged write is missing until it is resent", |_, state| {
        state.stream().is_some_and(|(primary, _)| {
            state.copies[primary].cache.block.1 < state.gateway.acknowledged
        })
    }),
    ("a copy that joined serves", |_, state| {
        serving(state).any(|(own, _)| own.record.counted_since.iter().any(|&since| since > 1))
    }),
];

fn serving(state: &State) -> impl Iterator<Item = (&Replica, Term)> {
    state.copies.iter().filter_map(|own| Some((own, own.term.filter(|term| term.serving)?)))
}

/// Without help from the gateway, which may have died.
fn saved_means_saved(_: &Protocol, state: &State) -> bool {
    let (value, epoch) = state.gateway.saved;
    serving(state).all(|(own, term)| term.epoch < epoch || own.cache.block.1 >= value)
}

/// A read waits for the resend, and then sees the primary's block, which only a write changes.
fn reads_are_fresh(_: &Protocol, state: &State) -> bool {
    let gateway = &state.gateway;
    let resend_is_due = gateway.retains && gateway.sent.is_none();
    resend_is_due
        || state.stream().is_none_or(|(primary, _)| {
            let value = state.copies[primary].cache.block.1;
            value == gateway.acknowledged || gateway.retains && value == gateway.written
        })
}

/// Otherwise a block could change, without a write, at the next failover.
fn copies_are_identical(_: &Protocol, state: &State) -> bool {
    serving(state).all(|(own, term)| {
        term.activated.iter().filter(|&copy| term.same_incarnation.has(copy)).all(|copy| {
            let other = &state.copies[copy];
            other.promised != term.epoch
                || other.cache.head != own.cache.head
                || other.cache.block == own.cache.block
        })
    })
}

/// If every copy lost power now and came back, peering could finish.
fn two_voters_are_on_disk(protocol: &Protocol, state: &State) -> bool {
    let voters = state.etcd.counted().iter();
    let voters = voters.filter(|&copy| protocol.votes(&state.etcd, copy, &state.copies[copy].disk));
    state.drive_went_bad || voters.count() >= 2
}
