//! What a copy keeps in its store beside the data. docs/protocol.md lists it.
//!
//! Invariant: notes share the journal's order with the data, so a note that survives a crash is
//! true of the data that survives with it.

use bytes::Bytes;
use holdfast_block::{Epoch, GroupId, Version, VolumeId};
use holdfast_plant::planted;
use holdfast_store::{Change, Entry, Refusal, Store, Ticket};
use holdfast_wire::peer::{Fence, Holder, Lineage};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;

const LEDGER: u64 = 0;
const LINEAGE: u64 = 1;
/// Never set.
const NOTHING: u64 = 2;
/// Plus the volume's id.
const FENCE: u64 = 1 << 32;
/// Plus the volume's id: its fence says "deleted", and its data may still be here.
const UNPURGED: u64 = 2 << 32;

/// The first byte of every note.
const FORMAT: u8 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub activated: Epoch,
    pub outdated: bool,
    pub settled: Version,
    /// The record's `history_from` when `settled` was learned. An accepted loss voids it.
    pub settled_under: u32,
}

impl Ledger {
    pub fn load(store: &Store, group: GroupId) -> Self {
        load(store, group, LEDGER).unwrap_or_default()
    }

    pub fn as_change(&self) -> Change {
        set(LEDGER, self)
    }
}

/// The last epoch whose starting state the copy held in full while counted.
pub fn activated(store: &Store, group: GroupId) -> Epoch {
    Ledger::load(store, group).activated
}

/// The history that the copy holds, up to its head.
pub fn lineage(store: &Store, group: GroupId) -> Lineage {
    load::<Lineage>(store, group, LINEAGE).unwrap_or_default().extended_to(store.head(group))
}

pub fn set_lineage(lineage: &Lineage) -> Change {
    set(LINEAGE, lineage)
}

/// A change that only carries a new head.
pub fn nothing() -> Change {
    Change::Note { name: NOTHING, value: None }
}

pub fn fence(cx: &Context, volume: VolumeId) -> Option<Fence> {
    load(&cx.local.store, cx.group(), FENCE + u64::from(volume.0))
}

pub fn is_deleted(cx: &Context, volume: VolumeId) -> bool {
    fence(cx, volume).is_some_and(|fence| fence.holder == Holder::Nobody)
}

/// Ascending by volume.
pub fn fences(
    store: &Store,
    group: GroupId,
    after: Option<VolumeId>,
) -> impl Iterator<Item = (VolumeId, Fence)> {
    volumes_under(store, group, FENCE)
        .filter(move |&(volume, _)| Some(volume) > after)
        .filter_map(|(volume, bytes)| Some((volume, decode(bytes)?)))
}

/// Sets or removes a fence. One that deletes the volume also drops its data.
pub fn set_fence(
    cx: &mut Context,
    volume: VolumeId,
    fence: Option<Fence>,
    head: Option<Version>,
) -> Result<Ticket, Refusal> {
    let name = FENCE + u64::from(volume.0);
    let change = Change::Note { name, value: fence.as_ref().map(encode) };
    if fence.is_none_or(|fence| fence.holder != Holder::Nobody) {
        return cx.submit(change, head);
    }
    cx.submit(set(UNPURGED + u64::from(volume.0), &()), None)?;
    cx.submit(change, head)?;
    let [delete, done] = purge(volume);
    if !planted("delete-keeps-data") {
        cx.submit(delete, None)?;
    }
    cx.submit(done, None)
}

/// Completes the deletes that a crash interrupted.
pub fn finish_purges(store: &mut Store, group: GroupId) -> Result<(), Refusal> {
    let volumes: Vec<_> = volumes_under(store, group, UNPURGED).map(|(volume, _)| volume).collect();
    for volume in volumes {
        let fence = load::<Fence>(store, group, FENCE + u64::from(volume.0));
        let [delete, done] = purge(volume);
        if fence.is_some_and(|fence| fence.holder == Holder::Nobody) {
            store.submit(Entry { group, change: delete, head: None })?;
        }
        store.submit(Entry { group, change: done, head: None })?;
    }
    Ok(())
}

fn purge(volume: VolumeId) -> [Change; 2] {
    let done = Change::Note { name: UNPURGED + u64::from(volume.0), value: None };
    [Change::Delete { volume }, done]
}

fn volumes_under(
    store: &Store,
    group: GroupId,
    base: u64,
) -> impl Iterator<Item = (VolumeId, &Bytes)> {
    store.notes(group).filter_map(move |(name, bytes)| {
        Some((VolumeId(name.checked_sub(base)?.try_into().ok()?), bytes))
    })
}

pub fn load<T: DeserializeOwned>(store: &Store, group: GroupId, name: u64) -> Option<T> {
    decode(store.note(group, name)?)
}

pub fn set(name: u64, value: &impl Serialize) -> Change {
    Change::Note { name, value: Some(encode(value)) }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("notes are plain values").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()
}
