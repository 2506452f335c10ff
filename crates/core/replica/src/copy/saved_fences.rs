//! The fences that a copy keeps: one for each live volume, and one for each gap between them.
//!
//! Invariant: a volume in a gap is deleted for good. The gap's row is written before anything in
//! it is removed, and once that is done, which a start completes, it is the only row in the gap.
//! So the rows next to a volume's id tell whether it is deleted, and deletes add up to no more
//! rows than there are live volumes, plus one.

use holdfast_block::{GroupId, Version, VolumeId};
use holdfast_store::{Change, Entry, Refusal, Store, Ticket};
use holdfast_wire::peer::{Fence, FenceRoom, Gap, Holder};

use super::metadata::{self, FENCE};
use crate::context::{Context, Rare};

const EVERY_ID: Gap = Gap { first: VolumeId(0), last: VolumeId::MAX };

/// The volume's own, or that of the gap that it lies in.
pub fn get(cx: &Context, volume: VolumeId) -> Option<Fence> {
    let (store, group) = (&cx.local.store, cx.group());
    metadata::load(store, group, name(volume))
        .or_else(|| gap_around(store, group, volume).map(|(_, fence)| fence))
}

pub fn is_deleted(cx: &Context, volume: VolumeId) -> bool {
    get(cx, volume).is_some_and(|fence| fence.holder.is_nobody())
}

/// All that concern the volumes after `after`, ascending by the id that each is kept under.
pub fn after(
    store: &Store,
    group: GroupId,
    after: Option<VolumeId>,
) -> impl Iterator<Item = (VolumeId, Fence)> {
    let next = after.map_or(Some(0), |volume| volume.0.checked_add(1)).map(VolumeId);
    next.into_iter().filter(|&next| next <= VolumeId::MAX).flat_map(move |next| {
        let first = gap_around(store, group, next).map_or(next, |(kept_under, _)| kept_under);
        within(store, group, Gap { first, ..EVERY_ID })
    })
}

/// Ascending.
pub fn within(
    store: &Store,
    group: GroupId,
    ids: Gap,
) -> impl DoubleEndedIterator<Item = (VolumeId, Fence)> {
    let found = store.metadata_among(group, name(ids.first)..=name(ids.last));
    found.filter_map(|(name, bytes)| Some((VolumeId(name - FENCE), metadata::decode(bytes)?)))
}

/// Sets or removes a fence. One that deletes volumes also drops their data.
pub fn set(
    cx: &mut Context,
    volume: VolumeId,
    fence: Option<Fence>,
    head: Option<Version>,
) -> Result<Ticket, Refusal> {
    match fence.and_then(|fence| fence.holder.gap()) {
        Some(gap) if gap.contains(volume) => add_gap(cx, gap, head),
        Some(_) => Err(Refusal::Invalid),
        None if is_deleted(cx, volume) => cx.submit(metadata::nothing(), head),
        None => match fence {
            Some(fence) => put(cx, volume, fence, head),
            None => cx.submit(Change::Metadata { name: name(volume), value: None }, head),
        },
    }
}

/// A copy that writes do not wait for holds up nobody, so it leaves the last rows to the others.
fn put(
    cx: &mut Context,
    volume: VolumeId,
    fence: Fence,
    head: Option<Version>,
) -> Result<Ticket, Refusal> {
    let is_new = cx.local.store.metadata_value(cx.group(), name(volume)).is_none();
    if is_new && !cx.route.record.awaits(cx.me()) && cx.local.room_for_fences() == FenceRoom::Full {
        return Err(Refusal::Full);
    }
    cx.submit(metadata::set(cx.release(), name(volume), &fence), head)
}

fn add_gap(cx: &mut Context, gap: Gap, head: Option<Version>) -> Result<Ticket, Refusal> {
    let (store, group) = (&cx.local.store, cx.group());
    let beyond = [gap.first.0.saturating_sub(1), gap.last.0.saturating_add(1)].map(VolumeId);
    let neighbours = beyond.into_iter().filter_map(|volume| get(cx, volume)?.holder.gap());
    let gap = neighbours.fold(gap, |gap, neighbour| gap.join(neighbour).unwrap_or(gap));
    // In the place of a fence that it ends, so that it needs no room.
    let kept_under = within(store, group, gap).next().map_or(gap.first, |(volume, _)| volume);
    if within(store, group, gap).nth(1).is_some() {
        cx.count(Rare::FencesJoined);
    }
    let fence = Fence { holder: Holder::Nobody(gap), ..Fence::default() };
    let mut ticket = put(cx, kept_under, fence, head)?;
    // Only a store that has failed refuses a removal, and its next start finishes them.
    for change in remains(&cx.local.store, group, kept_under, gap) {
        if matches!(change, Change::Delete { .. }) {
            cx.local.reservations.purge_wait.note_purge();
        }
        ticket = cx.submit(change, None)?;
    }
    Ok(ticket)
}

/// Completes the deletes that a crash interrupted.
pub fn finish_purges(store: &mut Store, group: GroupId) -> Result<(), Refusal> {
    let gaps = within(store, group, EVERY_ID).filter_map(|(id, it)| Some((id, it.holder.gap()?)));
    let changes: Vec<_> = gaps.flat_map(|(id, gap)| remains(store, group, id, gap)).collect();
    changes
        .into_iter()
        .try_for_each(|change| store.submit(Entry { group, change, head: None }).map(drop))
}

/// What removes all that is left in a gap. Objects are sought by themselves, because a copy that
/// was interrupted while it caught up may hold some without their fence.
fn remains(store: &Store, group: GroupId, kept_under: VolumeId, gap: Gap) -> Vec<Change> {
    let first_from = |id: u64| store.next_volume(group, VolumeId(id));
    let with_data =
        std::iter::successors(first_from(gap.first.0), |it| first_from(it.0.checked_add(1)?));
    let deletes = with_data
        .take_while(|&volume| gap.contains(volume))
        .map(|volume| Change::Delete { volume });
    let others = within(store, group, gap).filter(|&(volume, _)| volume != kept_under);
    deletes.chain(others.map(|(it, _)| Change::Metadata { name: name(it), value: None })).collect()
}

fn gap_around(store: &Store, group: GroupId, volume: VolumeId) -> Option<(VolumeId, Fence)> {
    let below = within(store, group, Gap { last: volume, ..EVERY_ID }).next_back();
    let above = within(store, group, Gap { first: volume, ..EVERY_ID }).next();
    let covers = |(_, fence): &(_, Fence)| fence.holder.gap().is_some_and(|it| it.contains(volume));
    below.into_iter().chain(above).find(covers)
}

fn name(volume: VolumeId) -> u64 {
    FENCE + volume.min(VolumeId::MAX).0
}
