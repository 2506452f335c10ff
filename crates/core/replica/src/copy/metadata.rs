//! What a copy keeps in its store beside the data. The crate's README lists it.
//!
//! Invariant: metadata shares the journal's order with the data, so a value that survives a crash is
//! true of the data that survives with it.

use bytes::Bytes;
use holdfast_block::{Epoch, GroupId, Version};
use holdfast_format::{Format, Release, Since, Unreadable};
use holdfast_map::GroupRecord;
pub use holdfast_store::OF_THE_DRIVE;
use holdfast_store::{Change, Refusal, Store};
use holdfast_wire::peer::{Break, Delta, Fence, FenceRoom, Lineage, Stretch};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::doubt::Doubt;
use crate::context::Context;

const HARD_STATE: u64 = 0;
const LINEAGE: u64 = 1;
/// Never set.
const NOTHING: u64 = 2;
const DELTA: u64 = 3;
/// The objects in which the copy may lack blocks.
pub const DAMAGE: u64 = 4;
/// One object in which a scrub has found the copy to differ from another.
pub const DISAGREEMENT: u64 = 5;
const STRETCHES: List = List { first: 16, per_row: 2, most: MOST_STRETCHES };
const BREAKS: List = List { first: 32, per_row: 3, most: Lineage::BREAKS };
/// Plus a number made from an edition of the record and a part of its route.
pub const ROUTE: u64 = 1 << 48;
pub const PARTS_PER_CONFIG: u64 = 1 << 8;
/// Plus a volume's id.
pub const FENCE: u64 = 1 << 62;

/// The first byte of every value.
const VERSIONS: Format = Format::new(
    "copy-metadata",
    &[(9, Release::ONE), (10, Release::TWO), (11, Release::THREE), (12, Release::FOUR)],
);
pub const FORMAT: u8 = VERSIONS.newest();

/// A lone survivor's delta has a fixed base, so it can leave a stretch behind although there are enough.
pub const MOST_STRETCHES: usize = 2 * Stretch::MOST;

/// A value that takes several rows. They are written in order, and items only ever move towards the
/// first, so a cut may repeat an item but loses none.
struct List {
    first: u64,
    per_row: usize,
    most: usize,
}

impl List {
    fn names(&self) -> std::ops::Range<u64> {
        self.first..self.first + self.most.div_ceil(self.per_row) as u64
    }

    fn load<T: DeserializeOwned>(&self, store: &Store, group: GroupId) -> Vec<T> {
        self.names().filter_map(|name| load::<Vec<T>>(store, group, name)).flatten().collect()
    }

    /// The first `least_rows` are kept even if they are empty.
    fn save<T: Serialize>(
        &self,
        cx: &mut Context,
        items: &[T],
        least_rows: usize,
    ) -> Result<(), Refusal> {
        let mut rows = items.chunks(self.per_row);
        for (row, name) in self.names().enumerate() {
            let value = rows
                .next()
                .or((row < least_rows).then_some(&[]))
                .map(|it| encode(cx.release(), &it));
            if cx.local.store.metadata_value(cx.group(), name) != value.as_ref() {
                cx.submit(Change::Metadata { name, value }, None)?;
            }
        }
        assert!(rows.next().is_none(), "a list fits its rows");
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub activated: Epoch,
    pub outdated: bool,
    pub settled: Version,
    /// The record's `history_from` when `settled` was learned. An accepted loss voids it.
    pub settled_under: u32,
    /// As in `ReplicaInfo`. It is journaled ahead of each prune, and of the fence that ends a merge.
    pub pruned_through: Version,
    /// What was settled when the group last served with two whole copies.
    pub shared: Version,
    /// The same, with three counted copies. So the copy that was dropped next holds all up to it.
    pub shared_by_three: Version,
    pub intact: Intact,
    /// A duplicate of the drive has run in its place, and the copy has followed nobody since.
    pub displaced: Since<2, bool>,
    /// It lasts until the copy has matched a later history, or has taken an operation of one.
    pub doubt: Since<2, Doubt>,
}

/// How far the copy holds every write of its history. A power cut leaves `settled` up to a second
/// behind, and this is exact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intact {
    ToItsHead,
    /// A sync has begun that takes later writes back, or during which operations move the head.
    Through(Version),
}

impl Default for Intact {
    fn default() -> Self {
        Self::Through(Version::ZERO)
    }
}

impl HardState {
    pub fn load(store: &Store, group: GroupId) -> Self {
        load(store, group, HARD_STATE).unwrap_or_default()
    }

    /// As in `ReplicaInfo`. A prune leaves nothing that a delta could hold, so none may lie beyond it.
    pub fn base(&self) -> Version {
        self.shared.max(self.pruned_through)
    }

    /// Zero if an accepted loss has voided it.
    pub fn settled_in(&self, record: &GroupRecord) -> Version {
        if self.settled_under == record.history_from { self.settled } else { Version::ZERO }
    }

    /// Zero if an accepted loss has voided it.
    pub fn intact_in(&self, record: &GroupRecord, head: Version) -> Version {
        match self.intact {
            _ if self.settled_under != record.history_from => Version::ZERO,
            Intact::ToItsHead => head,
            Intact::Through(version) => version,
        }
    }

    /// A block of this copy is the one that a marker stands for, if it is older than the marker and
    /// the marker is no newer than this.
    pub fn proves_through(&self, record: &GroupRecord, head: Version) -> Version {
        self.settled_in(record).max(self.intact_in(record, head))
    }

    pub fn as_change(&self, release: Release) -> Change {
        set(release, HARD_STATE, self)
    }
}

/// The last epoch whose starting state the copy held in full while counted.
pub fn activated(store: &Store, group: GroupId) -> Epoch {
    HardState::load(store, group).activated
}

/// The history that the copy holds, up to its head.
pub fn lineage(store: &Store, group: GroupId) -> Lineage {
    let lineage = load::<Lineage>(store, group, LINEAGE).unwrap_or_default();
    lineage.with_breaks(BREAKS.load::<Break>(store, group)).extended_to(store.head(group))
}

/// How many rows the copy's breaks and stretches take. Both lists are bounded.
pub fn list_rows(store: &Store, group: GroupId) -> usize {
    let names = BREAKS.names().chain(STRETCHES.names());
    names.filter(|&name| store.metadata_value(group, name).is_some()).count()
}

pub fn stretches(store: &Store, group: GroupId) -> Vec<Stretch> {
    STRETCHES.load(store, group)
}

pub fn save_stretches(cx: &mut Context, stretches: &[Stretch]) -> Result<(), Refusal> {
    STRETCHES.save(cx, stretches, 0)
}

pub fn delta(store: &Store, group: GroupId) -> Option<Delta> {
    load(store, group, DELTA)
}

pub fn set_delta(release: Release, delta: Option<Delta>) -> Change {
    Change::Metadata { name: DELTA, value: delta.map(|it| encode(release, &it)) }
}

/// A drive that is out of rows remembers fewer breaks, since peering must go on.
pub fn save_lineage(cx: &mut Context, lineage: &Lineage) -> Result<(), Refusal> {
    let is_there = |&name: &u64| cx.local.store.metadata_value(cx.group(), name).is_some();
    let room = match cx.local.room_for_fences() {
        FenceRoom::Full => BREAKS.names().filter(is_there).count().max(1) * BREAKS.per_row,
        _ => BREAKS.most,
    };
    let lineage = lineage.clone().keeping_breaks(room);
    // This goes first, because it says which breaks are about to be forgotten.
    cx.submit(set(cx.release(), LINEAGE, &lineage.clone().with_breaks(Vec::new())), None)?;
    BREAKS.save(cx, lineage.breaks(), 1)
}

/// A change that only carries a new head.
pub fn nothing() -> Change {
    Change::Metadata { name: NOTHING, value: None }
}

/// A value that cannot be decoded would be taken for absent, and its copy for one with no history.
/// So a drive that has any is not opened.
pub fn check_format(store: &Store) -> Result<(), String> {
    let check = |group, (name, bytes): (u64, &Bytes)| match name {
        _ if group == OF_THE_DRIVE => Ok(VERSIONS.check(bytes)?),
        HARD_STATE => VERSIONS.decode_padded::<HardState>(bytes).map(drop),
        LINEAGE => VERSIONS.decode_padded::<Lineage>(bytes).map(drop),
        DELTA => VERSIONS.decode_padded::<Delta>(bytes).map(drop),
        FENCE.. => VERSIONS.decode_padded::<Fence>(bytes).map(drop),
        // A route is cut into parts, and only the first begins with the format.
        ROUTE.. if !name.is_multiple_of(PARTS_PER_CONFIG) => Ok(()),
        _ => Ok(VERSIONS.check(bytes)?),
    };
    let check_all = |&group: &GroupId| store.metadata(group).try_for_each(|it| check(group, it));
    store.groups().iter().try_for_each(check_all).map_err(|why| match why {
        Unreadable::Version(unknown) => {
            format!("the drive's copies have metadata of another format: {unknown}")
        }
        Unreadable::Garbled => "the drive's copies have metadata that is not what its version \
            says. Serve it with the build that wrote it, or format it"
            .to_owned(),
    })
}

pub fn load<T: DeserializeOwned>(store: &Store, group: GroupId, name: u64) -> Option<T> {
    decode(store.metadata_value(group, name)?)
}

pub fn set(release: Release, name: u64, value: &impl Serialize) -> Change {
    Change::Metadata { name, value: Some(encode(release, value)) }
}

pub fn encode(release: Release, value: &impl Serialize) -> Bytes {
    VERSIONS
        .encode(release.raised_for(value), value)
        .expect("metadata is made of plain values")
        .into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    VERSIONS.decode_padded(bytes).ok()
}

#[cfg(test)]
mod tests {
    use holdfast_block::{BlockSet, LayerId, ObjectKey};
    use holdfast_golden::{fixed, values};
    use holdfast_map::{Claim, KnownVersions, Route};
    use holdfast_wire::control::{Medium, PostedDeletes};
    use holdfast_wire::peer::Holder;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    #[test]
    fn the_largest_values_fit_their_rows() {
        let end = |back: u32| Epoch { config: u32::MAX, round: u32::MAX - back }.at(u64::MAX);
        let go_on = |it: Lineage, back| it.resumed_in(end(back).epoch).extended_to(end(back));
        let lineage = (0..20).rev().fold(Lineage::default(), go_on);
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        save_lineage(&mut it.cx(), &lineage).unwrap();
        assert_eq!(super::lineage(&it.local.store, GroupId(0)), lineage);
        let most = [Stretch { base: end(1), through: end(0), config: u32::MAX }; MOST_STRETCHES];
        save_stretches(&mut it.cx(), &most).unwrap();
        assert_eq!(stretches(&it.local.store, GroupId(0)), most);
        // Two million configs, 16,000 starts, and all the changes that an epoch may have.
        let far = Epoch { config: (1 << 21) - 1, round: (1 << 28) - 1 }
            .at_after(1 << 47, Epoch::MOST_CHANGES);
        let hard_state = HardState {
            activated: far.epoch,
            settled: far,
            settled_under: far.epoch.config,
            pruned_through: far,
            shared: far,
            shared_by_three: far,
            intact: Intact::Through(far),
            ..HardState::default()
        };
        assert!(encode(Release::LATEST, &hard_state).len() <= holdfast_store::MAX_METADATA_BYTES);
        // No epoch numbers 2^63 operations.
        let (version, max) = (end(0).epoch.at(u64::MAX / 2), u64::MAX);
        let fence = Fence {
            version,
            holder: Holder::Gateway(Claim { generation: max, start: max }),
            sealed_below: LayerId(u32::MAX),
            shape: max,
            least_shape: max,
            merged: Version::MAX,
            carried: max,
        };
        assert!(encode(Release::LATEST, &fence).len() <= holdfast_store::MAX_METADATA_BYTES);
    }

    #[test]
    fn golden_bytes() {
        let names = [HARD_STATE, LINEAGE, NOTHING, DELTA, DAMAGE, ROUTE, PARTS_PER_CONFIG, FENCE];
        let lists = [STRETCHES, BREAKS].map(|it| it.first);
        let names = names.into_iter().chain(lists).chain([DISAGREEMENT, OF_THE_DRIVE.0.into()]);
        fixed("copy-names", &names.flat_map(u64::to_le_bytes).collect::<Vec<_>>());
        values::<(HardState, Lineage, Delta)>("copy-history");
        values::<(Vec<Stretch>, Vec<Break>)>("copy-lists");
        values::<(ObjectKey, BlockSet)>("copy-disagreement");
        values::<Fence>("copy-fence");
        values::<Route>("copy-route");
        values::<(KnownVersions, Since<2, (PostedDeletes, Medium)>)>("copy-map-versions");
    }
}
