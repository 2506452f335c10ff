//! Saving the catalog entries that managers send.
//!
//! Invariant: an entry is reported saved only once it is durable on every counted copy. One batch
//! is written at a time. Nothing is remembered beyond the epoch, since managers repeat their orders.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{Block, BlockSet, Content, Extent, OBJECT_BLOCKS, Payload};
use holdfast_wire::catalog::{Entry, Fragment, Saved, Subject};
use holdfast_wire::peer::{Operation, Room};

use crate::catalog::{self, Packing};
use crate::commit::{Origin, Sequencer};
use crate::context::{Context, Purpose, lost_among};
use crate::copy::member::Damage;
use crate::copy::saved_fences;

const MOST_WAITING_BYTES: usize = 4 << 20;
/// A catalog of fewer blocks than this takes new subjects even on a full drive.
const BLOCKS_ALWAYS_ALLOWED: usize = 8;

#[derive(Default)]
pub struct Cataloguer {
    waiting: BTreeMap<Subject, Entry>,
    waiting_bytes: usize,
    /// Lost blocks that a manager has allowed to be overwritten.
    replaced: BTreeSet<u64>,
    /// The blocks that have been read so far. The catalog is read when an epoch first needs it.
    read: Vec<Option<Vec<Fragment>>>,
    packing: Packing,
    /// The entries that are being written.
    batch: Vec<Saved>,
    /// How many more entries may be taken before deleted volumes are cleared out again.
    sweep_after: usize,
    step: Step,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Unread,
    Reading {
        id: u64,
        was_repaired: bool,
    },
    Repairing,
    Idle,
    Writing,
    Flushing {
        until_durable: u64,
    },
    /// Another release wrote some of the catalog, so all of it is left alone.
    Foreign,
}

impl Cataloguer {
    pub fn add(&mut self, entry: &Entry) {
        let is_newest = |known: &Entry| known.version < entry.version;
        if self.waiting_bytes < MOST_WAITING_BYTES
            && self.waiting.get(&entry.subject).is_none_or(is_newest)
        {
            self.waiting_bytes += entry.bytes.len();
            self.waiting.insert(entry.subject, entry.clone());
        }
    }

    /// All that this lost block can have held has been saved again.
    pub fn overwrite(&mut self, block: u64) {
        self.replaced.insert(block);
    }

    pub fn is_waiting(&self) -> bool {
        let is_writing = matches!(self.step, Step::Writing | Step::Flushing { .. });
        is_writing || !self.waiting.is_empty() || !self.replaced.is_empty()
    }

    pub fn advance(&mut self, cx: &mut Context, sequencer: &mut Sequencer, damage: &Damage) {
        while self.is_waiting() {
            self.step = match self.step {
                Step::Unread => self.read_next(cx, false),
                Step::Repairing if !damage.is_repairing(catalog::object(self.next_object())) => {
                    self.read_next(cx, true)
                }
                Step::Idle => self.begin_batch(cx, sequencer),
                Step::Writing if !self.packing.is_dirty() => {
                    Step::Flushing { until_durable: sequencer.last() }
                }
                Step::Writing if sequencer.make_room(cx, 1) => self.write_next(cx, sequencer),
                Step::Flushing { until_durable } if is_durable(sequencer, until_durable) => {
                    self.packing.commit();
                    let map_version = cx.local.map_versions.newest;
                    let saved = self.batch.drain(..).map(|it| Saved { map_version, ..it });
                    cx.shared.post.saved.extend(saved);
                    Step::Idle
                }
                Step::Foreign => return *self = Self { step: Step::Foreign, ..Self::default() },
                _ => return,
            };
        }
    }

    fn next_object(&self) -> u32 {
        (self.read.len() / usize::from(OBJECT_BLOCKS)) as u32
    }

    fn read_next(&self, cx: &mut Context, was_repaired: bool) -> Step {
        let (id, group, object) =
            (cx.shared.nonce(), cx.group(), catalog::object(self.next_object()));
        cx.local.read(group, object, BlockSet::ALL, true, Purpose::Cataloguer { id });
        Step::Reading { id, was_repaired }
    }

    pub fn awaits(&self, answer: u64) -> bool {
        matches!(self.step, Step::Reading { id, .. } if id == answer)
    }

    pub fn handle_blocks(&mut self, blocks: &[Block], damage: &mut Damage) {
        let Step::Reading { was_repaired, .. } = self.step else { return };
        if let Err(unknown) = catalog::check_format(blocks) {
            tracing::error!("nothing is saved in a group's catalog, because {unknown}");
            self.step = Step::Foreign;
            return;
        }
        let (object, lost) =
            (catalog::object(self.next_object()), lost_among(BlockSet::ALL, blocks));
        let is_hopeless = was_repaired && lost.without(damage.beyond_repair(object)).is_empty();
        if !lost.is_empty() && !is_hopeless {
            self.step = Step::Repairing;
            return damage.insist(object, lost);
        }
        let in_use =
            blocks.iter().rposition(|it| it.content != Content::Absent).map_or(0, |it| it + 1);
        self.read.extend(blocks[..in_use].iter().map(catalog::decode));
        self.step = Step::Unread;
        if catalog::ends_in(blocks) {
            (self.packing, self.step) = (Packing::load(std::mem::take(&mut self.read)), Step::Idle);
        }
    }

    fn begin_batch(&mut self, cx: &Context, sequencer: &Sequencer) -> Step {
        // Sweeping looks at every entry, so a larger catalog is swept less often.
        let blocks = self.packing.block_count();
        self.sweep_after = self.sweep_after.saturating_sub(self.waiting.len());
        if self.sweep_after == 0 {
            self.packing.forget_deleted(|volume| saved_fences::is_deleted(cx, volume));
            self.sweep_after = blocks;
        }
        // A full drive's reserve may be used to change or delete a volume, but not to add more.
        let takes_new = sequencer.room() != Room::Full || blocks < BLOCKS_ALWAYS_ALLOWED;
        self.waiting_bytes = 0;
        for block in std::mem::take(&mut self.replaced) {
            self.packing.overwrite(block as usize);
        }
        for entry in std::mem::take(&mut self.waiting).into_values() {
            let saved = entry.saved_in(cx.group());
            match self.packing.version(saved.subject) {
                Some(stored) if stored > saved.version => continue,
                Some(stored) if stored == saved.version => {}
                None if !takes_new => continue,
                _ => self.packing.place(entry),
            }
            self.batch.push(saved);
        }
        Step::Writing
    }

    fn write_next(&mut self, cx: &mut Context, sequencer: &mut Sequencer) -> Step {
        let (number, bytes) = self.packing.take_dirty(cx.release()).expect("the packing is dirty");
        let (object, first) =
            (number / usize::from(OBJECT_BLOCKS), number % usize::from(OBJECT_BLOCKS));
        let extent =
            Extent { object: catalog::object(object as u32), first: first as u16, count: 1 };
        let payload = Payload::checksummed(&cx.local.store.identity().key, extent, bytes);
        sequencer.append(cx, Operation::Write { extent, payload }, Origin::Group);
        Step::Writing
    }
}

fn is_durable(sequencer: &Sequencer, sequence: u64) -> bool {
    sequence <= sequencer.durable()
}

#[cfg(test)]
mod tests;
