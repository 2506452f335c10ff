//! The reference model: what a store must hold, in ordered maps and with no thought for speed.
//!
//! Invariant: it shares no code with the store, and recognises data by its bytes, not its checksum.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, Content, GroupId, ObjectKey, Version};
use holdfast_store::{Change, Entry, Ticket};

pub type Place = (GroupId, ObjectKey);

/// The data block that `stamp` stands for. Every sector differs, and stamp 0 is all zeros.
pub fn pattern(stamp: u64) -> [u8; BLOCK_BYTES] {
    let mut bytes = [0; BLOCK_BYTES];
    let mut value = 0_u64;
    for word in bytes.as_chunks_mut().0 {
        value = value.wrapping_add(stamp);
        *word = value.to_le_bytes();
    }
    bytes
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Absent,
    Zero,
    Data { stamp: u64 },
    Lost,
    GivenUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell {
    pub version: Version,
    pub value: Value,
}

impl Cell {
    pub const ABSENT: Self = Self { version: Version::ZERO, value: Value::Absent };

    pub fn of(block: &Block) -> Self {
        let value = match &block.content {
            Content::Absent => Value::Absent,
            Content::Zero => Value::Zero,
            Content::Lost => Value::Lost,
            Content::GivenUp => Value::GivenUp,
            Content::Data { bytes, .. } => data(bytes),
        };
        Self { version: block.version, value }
    }

    /// Whether a store may answer `found` where this is the truth. A lost block must not pass for
    /// older than it is, or a copy with an older one could be taken to repair it.
    pub fn allows(self, found: Self, damage: Damage) -> bool {
        let lost = found.value == Value::Lost && found.version >= self.version;
        self == found || (damage == Damage::Possible && lost)
    }
}

fn data(bytes: &[u8]) -> Value {
    let stamp = u64::from_le_bytes(*bytes.first_chunk().expect("data came without its bytes"));
    assert!(*bytes == pattern(stamp), "a block holds bytes that no one write put there");
    Value::Data { stamp }
}

/// Whether the drive has done anything that excuses a lost block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    None,
    Possible,
}

#[derive(Clone, Debug)]
pub enum Step {
    Entry(Entry),
    Starts(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub starts: u64,
    pub heads: BTreeMap<GroupId, Version>,
    pub metadata: BTreeMap<(GroupId, u64), Bytes>,
    /// No object is empty, and no cell is absent.
    pub objects: BTreeMap<Place, BTreeMap<u16, Cell>>,
}

impl State {
    pub fn cell(&self, place: Place, index: u16) -> Cell {
        self.objects
            .get(&place)
            .and_then(|cells| cells.get(&index))
            .copied()
            .unwrap_or(Cell::ABSENT)
    }

    pub fn set(&mut self, place: Place, cells: impl IntoIterator<Item = (u16, Cell)>) {
        let object = self.objects.entry(place).or_default();
        for (index, cell) in cells {
            match cell == Cell::ABSENT {
                true => object.remove(&index),
                false => object.insert(index, cell),
            };
        }
        if object.is_empty() {
            self.objects.remove(&place);
        }
    }

    pub fn cells(&self) -> impl Iterator<Item = (Place, u16, Cell)> {
        self.objects.iter().flat_map(|(place, cells)| cells.iter().map(|(n, c)| (*place, *n, *c)))
    }

    pub fn data_blocks(&self) -> u64 {
        self.cells().filter(|(.., cell)| matches!(cell.value, Value::Data { .. })).count() as u64
    }

    pub fn apply(&mut self, step: &Step) {
        let Entry { group, change, head } = match step {
            Step::Starts(starts) => return self.starts = *starts,
            Step::Entry(entry) => entry,
        };
        let group = *group;
        match change {
            Change::Write { extent, version, payload } => {
                let values = payload.bytes.chunks(BLOCK_BYTES).map(data);
                let cells = values.map(|value| Cell { version: *version, value });
                self.set((group, extent.object), extent.indices().zip(cells));
            }
            Change::Zero { extent, version } => {
                let cell = Cell { version: *version, value: Value::Zero };
                self.set((group, extent.object), extent.indices().map(|index| (index, cell)));
            }
            Change::Restore { object, blocks } => {
                self.set((group, *object), blocks.iter().map(|(n, block)| (*n, Cell::of(block))));
            }
            Change::Erase { object } => drop(self.objects.remove(&(group, *object))),
            Change::Delete { volume } => {
                self.objects.retain(|(owner, key), _| (*owner, key.volume) != (group, *volume));
            }
            Change::Metadata { name, value: Some(value) } => {
                self.metadata.insert((group, *name), value.clone());
            }
            Change::Metadata { name, value: None } => drop(self.metadata.remove(&(group, *name))),
            Change::DropGroup => {
                self.heads.remove(&group);
                self.metadata.retain(|(owner, _), _| *owner != group);
                self.objects.retain(|(owner, _), _| *owner != group);
            }
        }
        self.heads.extend(head.map(|head| (group, head)));
    }

    /// The first way in which `found` is not this state.
    pub fn difference(&self, found: &Self, damage: Damage) -> Option<String> {
        if (self.starts, &self.heads) != (found.starts, &found.heads) {
            let show = |state: &Self| format!("starts {} and {:?}", state.starts, state.heads);
            return Some(format!("expected {}, found {}", show(self), show(found)));
        }
        if self.metadata != found.metadata {
            return Some("the metadata differs".into());
        }
        if self.objects == found.objects {
            return None;
        }
        self.cells().chain(found.cells()).find_map(|(place, index, _)| {
            let (truth, found) = (self.cell(place, index), found.cell(place, index));
            (!truth.allows(found, damage))
                .then(|| format!("{place:?} block {index}: expected {truth:?}, found {found:?}"))
        })
    }
}

/// A store's history since a state that can no longer be lost.
#[derive(Clone, Default)]
pub struct History {
    floor: State,
    steps: Vec<(Ticket, Step)>,
    /// How many of `steps` the store has called durable.
    pub acknowledged: usize,
    pub current: State,
}

impl History {
    pub fn push(&mut self, ticket: Ticket, step: Step) {
        assert!(self.steps.last().is_none_or(|(last, _)| *last < ticket), "tickets go backwards");
        self.current.apply(&step);
        self.steps.push((ticket, step));
    }

    pub fn unacknowledged(&self) -> usize {
        self.steps.len() - self.acknowledged
    }

    pub fn acknowledge(&mut self, covers: impl Fn(Ticket) -> bool) {
        let covered = self.steps.partition_point(|(ticket, _)| covers(*ticket));
        assert!(covered >= self.acknowledged, "the durable point went backwards");
        self.acknowledged = covered;
    }

    /// Every object that any prefix could hold.
    pub fn places(&self) -> BTreeSet<Place> {
        let touched = self.steps.iter().filter_map(|(_, step)| match step {
            Step::Entry(Entry { group, change, .. }) => match change {
                Change::Write { extent, .. } | Change::Zero { extent, .. } => {
                    Some((*group, extent.object))
                }
                Change::Restore { object, .. } => Some((*group, *object)),
                _ => None,
            },
            Step::Starts(_) => None,
        });
        self.floor.objects.keys().copied().chain(touched).collect()
    }

    /// The promise itself: `found` is exactly a prefix, and one that holds all that was
    /// acknowledged. Starts again from that prefix, and returns how many steps it lacks.
    pub fn resume_from(&mut self, found: &State, damage: Damage) -> usize {
        let mut state = std::mem::take(&mut self.floor);
        let mut nearest = Vec::new();
        for length in 0..=self.steps.len() {
            if length >= self.acknowledged {
                let Some(difference) = state.difference(found, damage) else {
                    let lacking = self.steps.len() - length;
                    *self = Self { floor: state.clone(), current: state, ..Self::default() };
                    return lacking;
                };
                if nearest.is_empty() || state.heads == found.heads {
                    nearest.push(format!("after {length}: {difference}"));
                }
            }
            if let Some((_, step)) = self.steps.get(length) {
                state.apply(step);
            }
        }
        panic!(
            "the store holds no prefix of its {} changes with the {} acknowledged ones:\n{}",
            self.steps.len(),
            self.acknowledged,
            nearest.join("\n")
        );
    }

    /// For a drive that broke its own promises: any prefix will do, and salvage resets `starts`.
    pub fn lower_expectations(&mut self, starts: u64) {
        self.acknowledged = 0;
        self.floor.starts = starts;
        self.steps.retain(|(_, step)| !matches!(step, Step::Starts(_)));
    }
}
