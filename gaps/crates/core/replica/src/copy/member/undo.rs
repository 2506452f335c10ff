//! What lies beneath the unsettled writes of a witness.
//!
//! A witness has a gap if it may lack writes from before its delta's base. What it keeps beneath a
//! write is then right only if it is newer than that base, and a sync that fills the gap passes over
//! the block, because the write on top is the right one.
//!
//! Invariant: whatever a drive claims to hold, it also holds beneath its unsettled writes. So those that
//! lie over a gap are made final before the drive claims to have filled it. Only a successor's suppliers can
//! say what lay there, so it fills its gap beneath them.

use std::collections::BTreeMap;

use holdfast_block::{BlockSet, ObjectKey, Version};
use holdfast_store::{Refusal, Unsettled};
use holdfast_wire::peer::{Delta, Follow, Lineage, Supplier};

use super::damage::Damage;
use super::history::History;
use crate::context::{Context, Rare};
use crate::copy::metadata::{self, Intact};

pub fn has_gap(cx: &Context, history: &History) -> bool {
    history.delta.is_some_and(|it| !it.is_whole && whole_through(cx, history) < it.base)
}

/// The saved write as of which these suppliers fill the drive's gap. `None` if one reaches into the gap that gives
/// only its newest blocks, and so passes over those that the drive has too.
pub fn gap_filled_at(history: &History, suppliers: &[Supplier]) -> Option<Version> {
    let base = history.delta.filter(|_| !suppliers.is_empty())?.base;
    let (links, later): (Vec<&Supplier>, Vec<_>) = suppliers.iter().partition(|it| it.is_link);
    let reached = links.iter().map(|it| it.reached).max().filter(|&it| it >= base);
    reached.or(later.iter().all(|it| it.newer_than >= base).then_some(base))
}

fn whole_through(cx: &Context, history: &History) -> Version {
    history.hard_state.proves_through(&cx.route.record, cx.local.store.head(cx.group()))
}

/// The drive holds every write from the delta's base up to this one.
pub fn reach(cx: &Context, delta: Delta) -> Version {
    let head = cx.local.store.head(cx.group());
    if delta.epoch.config < cx.route.record.history_from {
        Version::ZERO
    } else if head.epoch <= delta.epoch {
        delta.intact_through.unwrap_or(head).min(head).max(delta.settled)
    } else {
        delta.settled
    }
}

/// Takes back the writes of a witness that the new history has gone on without. Its next delta may
/// begin after them, and they would then be settled along with the writes that follow.
///
/// This must follow [`History::begin_sync`], after which the drive no longer claims to hold them.
pub fn take_back_cut_off_writes(cx: &mut Context, history: &History, damage: &mut Damage) {
    let is_current = |it: &Delta| it.epoch.config >= cx.route.record.history_from;
    if let Some(delta) = history.delta.filter(|it| is_current(it) && it.intact_through.is_some()) {
        take_back_all(cx, reach(cx, delta).max(whole_through(cx, history)), damage);
    }
}

pub fn take_back_all(cx: &mut Context, after: Version, damage: &mut Damage) {
    for (object, blocks) in cx.local.store.take_back_all(cx.route.record.id, after) {
        cx.count(Rare::TailGivenUp);
        // Nothing has read those blocks since they were covered.
        damage.suspect(object, blocks);
    }
}

/// As in `ReplicaInfo`. `None` too if the copy could not stop claiming more than that.
pub fn intact_beneath(cx: &Context, history: &History) -> Option<Version> {
    let least = cx.local.store.unsettled_skips(cx.group()).map(|(.., through)| through).min();
    least.filter(|&it| history.delta.is_none() && history.hard_state.settled <= it)
}

/// A successor may have pulled a write that was then cut off, without those that came between. It goes
/// back to before all of them in that block, if earlier witnesses reach that far and will give it the rest.
pub fn take_back_pulled_writes(
    cx: &mut Context,
    follow: &Follow,
    history: &mut History,
    damage: &mut Damage,
) -> Result<(), Refusal> {
    let ([first, .., last], Some(floor)) = (&follow.roll_forward[..], intact_beneath(cx, history))
    else {
        return Ok(());
    };
    let (group, mut cut_off) =
        (cx.group(), Vec::from_iter(cx.local.store.unsettled_skips(cx.group())));
    cut_off.retain(|&(version, ..)| version <= last.reached && follow.lineage.may_lack(version));
    if cut_off.is_empty() || !first.is_link || first.newer_than > floor {
        return Ok(());
    }
    // The attempt may be abandoned while those blocks are stale.
    history.hard_state.intact = Intact::Through(floor.min(whole_through(cx, history)));
    cx.submit(history.hard_state.as_change(cx.release()), None)?;
    for (_, object, blocks, _) in cut_off {
        cx.count(Rare::TailGivenUp);
        blocks.iter().for_each(|it| _ = cx.local.store.take_back(group, object, it as u8, floor));
        damage.suspect(object, blocks);
    }
    Ok(())
}

/// The blocks of unsettled writes that are too old for the history to say whether they were cut off.
pub fn doubtful_blocks(cx: &Context, history: &Lineage) -> BTreeMap<ObjectKey, BlockSet> {
    unsettled_blocks(cx, |version| history.is_beyond_ends(version))
}

pub fn unsettled_blocks(
    cx: &Context,
    is_wanted: impl Fn(Version) -> bool,
) -> BTreeMap<ObjectKey, BlockSet> {
    let mut found = BTreeMap::new();
    for (version, object, blocks) in cx.local.store.unsettled(cx.group()) {
        if is_wanted(version) {
            let all = found.entry(object).or_insert(BlockSet::EMPTY);
            *all = all.union(blocks);
        }
    }
    found
}

/// Must come before any claim to hold more of the past. The drive has had all of that beneath each of
/// its writes since `through`.
pub fn fill_gap(cx: &mut Context, history: &History, through: Version) -> Result<(), Refusal> {
    if has_gap(cx, history) {
        // Unlike `Store::settle`, this is journaled even if the store has settled those writes unasked.
        let terms = Unsettled { settled: through, complete_through: None };
        cx.submit_unsettled(metadata::nothing(), None, terms)?;
    }
    Ok(())
}
