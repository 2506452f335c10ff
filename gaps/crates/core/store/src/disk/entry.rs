//! The index's keys and entries, and how a sorted list of entries is written.
//!
//! Invariant: an entry's size on the drive depends on the entry before it only through its key,
//! and adding an entry to a list never makes another key longer. So the most that a change can add
//! to the index is known without reading the index.

use std::ops::Range;

use holdfast_block::{BlockSet, Checksum, LayerId, Version};
use serde::{Deserialize, Serialize};

use super::slot::{Address, Marker, Slot, Value};
use super::{append, encoded_bytes};

/// The most that a key adds to an entry, beyond the one byte that says "the next block".
pub const MAX_KEY_BYTES: usize = 16;
pub const MAX_DATA_BYTES: usize = 35;
pub const MAX_MARKER_BYTES: usize = 24;
/// An entry for data that follows its neighbour, with the shortest version.
pub const MIN_DATA_BYTES: usize = 18;
/// What one entry can add to a list: itself, and the far end of a run of markers that it splits.
pub const MAX_GROWTH_BYTES: usize = MAX_KEY_BYTES + MAX_DATA_BYTES + MAX_MARKER_BYTES + 1;

/// Stands in keys for one volume's objects in one group. A volume that is deleted and then written
/// again gets a new prefix, so a deletion takes effect without touching the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix(pub u32);

impl Prefix {
    /// Prefixes are below this, so that every key has a greater one to end a range with.
    pub const LIMIT: Self = Self(u32::MAX);

    pub fn keys(self) -> Range<Key> {
        let first = |prefix| ObjectId { prefix, index: 0, layer: LayerId(0) }.at(0);
        first(self)..first(Self(self.0 + 1))
    }
}

/// An object's name in the index. The order keeps the layers of one place next to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId {
    pub prefix: Prefix,
    pub index: u32,
    pub layer: LayerId,
}

impl ObjectId {
    pub const fn at(self, block: u8) -> Key {
        Key { object: self, block }
    }

    /// The mebibyte of a volume that this object is one layer of.
    pub fn place(self) -> (Prefix, u32) {
        (self.prefix, self.index)
    }

    pub fn next(self) -> Self {
        let Self { prefix, index, layer } = self;
        match (layer.0.checked_add(1), index.checked_add(1)) {
            (Some(layer), _) => Self { prefix, index, layer: LayerId(layer) },
            (None, Some(index)) => Self { prefix, index, layer: LayerId(0) },
            (None, None) => prefix.keys().end.object,
        }
    }

    pub fn keys(self) -> Range<Key> {
        self.at(0)..self.next().at(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub object: ObjectId,
    pub block: u8,
}

pub const ALL_KEYS: Range<Key> = ObjectId { prefix: Prefix(0), index: 0, layer: LayerId(0) }.at(0)
    ..ObjectId { prefix: Prefix::LIMIT, index: 0, layer: LayerId(0) }.at(0);

/// One block of data, or a run of blocks that share a marker. An entry that says "absent" is a
/// tombstone: it hides older entries until it meets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub object: ObjectId,
    pub first: u8,
    pub last: u8,
    pub slot: Slot,
}

impl Entry {
    pub fn first_key(&self) -> Key {
        self.object.at(self.first)
    }

    pub fn last_key(&self) -> Key {
        self.object.at(self.last)
    }

    pub fn blocks(&self) -> BlockSet {
        BlockSet::range(self.first.into()..u16::from(self.last) + 1)
    }

    pub fn block_count(&self) -> u64 {
        u64::from(self.last - self.first) + 1
    }

    /// Whether it begins with the block after the last of `previous`.
    pub fn follows(&self, previous: &Self) -> bool {
        self.object == previous.object && self.first.checked_sub(1) == Some(previous.last)
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    key: StoredKey,
    value: StoredValue,
    version: Version,
}

/// The fields of the first key, from the first one that differs from the entry before.
#[derive(Serialize, Deserialize)]
enum StoredKey {
    NextBlock,
    Block(u8),
    Layer(LayerId, u8),
    Index(u32, LayerId, u8),
    Whole(Key),
}

#[derive(Serialize, Deserialize)]
enum StoredValue {
    Data(Address, Checksum),
    Absent { last: u8 },
    Zero { last: u8 },
    Lost { last: u8 },
    GivenUp { last: u8 },
}

impl Stored {
    fn of(entry: &Entry, previous: Option<&Entry>) -> Self {
        let Entry { object, first, last, slot } = *entry;
        let key = match previous {
            Some(previous) if entry.follows(previous) => StoredKey::NextBlock,
            Some(previous) if previous.object == object => StoredKey::Block(first),
            Some(previous) if previous.object.place() == object.place() => {
                StoredKey::Layer(object.layer, first)
            }
            Some(previous) if previous.object.prefix == object.prefix => {
                StoredKey::Index(object.index, object.layer, first)
            }
            _ => StoredKey::Whole(entry.first_key()),
        };
        let value = match slot.value {
            Value::Data { address, checksum } => StoredValue::Data(address, checksum),
            Value::Marker(Marker::Absent) => StoredValue::Absent { last },
            Value::Marker(Marker::Zero) => StoredValue::Zero { last },
            Value::Marker(Marker::Lost) => StoredValue::Lost { last },
            Value::Marker(Marker::GivenUp) => StoredValue::GivenUp { last },
        };
        Self { key, value, version: slot.version }
    }

    /// `None` unless it lies wholly after the key `after`, where the entry before it ended.
    fn entry(self, after: Option<Key>) -> Option<Entry> {
        let key = match self.key {
            StoredKey::NextBlock => after?.object.at(after?.block.checked_add(1)?),
            StoredKey::Block(block) => after?.object.at(block),
            StoredKey::Layer(layer, block) => ObjectId { layer, ..after?.object }.at(block),
            StoredKey::Index(index, layer, block) => {
                ObjectId { index, layer, ..after?.object }.at(block)
            }
            StoredKey::Whole(key) => key,
        };
        let (Key { object, block: first }, version) = (key, self.version);
        let (last, slot) = match self.value {
            StoredValue::Data(address, checksum) => {
                (first, Slot { value: Value::Data { address, checksum }, version })
            }
            StoredValue::Absent { last } => (last, Slot::ABSENT),
            StoredValue::Zero { last } => (last, Slot::marked(Marker::Zero, version)),
            StoredValue::Lost { last } => (last, Slot::marked(Marker::Lost, version)),
            StoredValue::GivenUp { last } => (last, Slot::marked(Marker::GivenUp, version)),
        };
        let is_in_order = after < Some(key) && first <= last && key < ALL_KEYS.end;
        is_in_order.then_some(Entry { object, first, last, slot })
    }
}

fn stored(entries: &[Entry]) -> impl Iterator<Item = Stored> {
    let previous = std::iter::once(None).chain(entries.iter().map(Some));
    entries.iter().zip(previous).map(|(entry, previous)| Stored::of(entry, previous))
}

/// The bytes that each entry of a list takes.
pub fn sizes(entries: &[Entry]) -> impl Iterator<Item = usize> {
    stored(entries).map(|stored| encoded_bytes(&stored))
}

pub fn encode(entries: &[Entry], bytes: &mut Vec<u8>) {
    stored(entries).for_each(|stored| append(&stored, bytes));
}

/// Takes `count` entries off the front of `bytes`.
pub fn decode(bytes: &mut &[u8], count: u16) -> Option<Vec<Entry>> {
    let mut entries: Vec<Entry> = Vec::with_capacity(bytes.len().min(count.into()));
    for _ in 0..count {
        let stored: Stored;
        (stored, *bytes) = super::take(bytes)?;
        entries.push(stored.entry(entries.last().map(Entry::last_key))?);
    }
    Some(entries)
}

/// The most that setting these `blocks` of one object can add to the leaves, if they take so many
/// entries for `data` and for `markers`.
pub fn growth_bytes(blocks: BlockSet, data: usize, markers: usize) -> u64 {
    let divided = blocks.runs().count() * (MAX_MARKER_BYTES + 1);
    (MAX_KEY_BYTES + data * MAX_DATA_BYTES + markers * MAX_MARKER_BYTES + divided) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stated_sizes_are_the_real_ones() {
        let far = u32::MAX - 1;
        let object = ObjectId { prefix: Prefix(far), index: far, layer: LayerId(far) };
        let data = |first, version| Entry {
            object,
            first,
            last: first,
            slot: Slot::data(7, Checksum(7), version),
        };
        let slot = Slot::marked(Marker::Zero, Version::MAX);
        let marker = Entry { object, first: 200, last: 255, slot };
        let entries =
            [data(0, Version::MAX), data(1, Version::MAX), data(2, Version::ZERO), marker];
        let stated =
            [MAX_KEY_BYTES + MAX_DATA_BYTES, MAX_DATA_BYTES, MIN_DATA_BYTES, MAX_MARKER_BYTES];
        assert_eq!(sizes(&entries).collect::<Vec<_>>(), stated);

        let mut bytes = Vec::new();
        encode(&entries, &mut bytes);
        assert_eq!(decode(&mut &bytes[..], 4).unwrap(), entries);
    }
}

#[test]
fn golden_bytes() {
    holdfast_golden::values::<Stored>("drive-entry");
}
