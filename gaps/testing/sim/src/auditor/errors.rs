//! Whether a block that a primary calls lost is on a drive that it could have asked.
//!
//! Invariant: it judges in the instant of the answer, since a repair or a write may follow at once.
//! A drive that was itself repaired in the course of that read may have been asked just too soon.
//! Only a block that has passed here may give a guest an error before the next calm.

use std::collections::BTreeSet;

use holdfast_block::{Block, BlockSet, Content, DriveId, Epoch, GroupId, ObjectKey, Version};
use holdfast_drive::sim::Counters;
use holdfast_map::{Endpoint, GroupRecord};
use holdfast_wire::Message;
use holdfast_wire::peer::{Body, Pulled, Query};
use holdfast_wire::stream::{Reply, Request, StreamId, ToLane, ToPrimary, Write};
use rustc_hash::FxHashMap;

use crate::opened::Opened;
use crate::world::World;

#[derive(Default)]
pub struct Errors {
    /// By its lane and the id of its answer, since two lanes that read one snapshot may number their
    /// streams and reads alike. A request may be repeated, so none is forgotten.
    asked: FxHashMap<(Endpoint, StreamId, u64), Question>,
    /// How many of those there have been.
    questions: u64,
    /// The objects that drives have asked for because they lack some block, by the id of that pull.
    repairs: FxHashMap<u64, ObjectKey>,
    /// What `questions` was when a drive was last sent a block for that reason.
    repaired: FxHashMap<(DriveId, ObjectKey, u16), u64>,
    unjudged: Vec<Loss>,
    judged: BTreeSet<(GroupId, Epoch, ObjectKey, u16, Version)>,
}

struct Question {
    number: u64,
    /// The top layer first.
    layers: Vec<ObjectKey>,
    blocks: BlockSet,
}

/// What one answer has called lost.
struct Loss {
    question: u64,
    group: GroupId,
    epoch: Epoch,
    layers: Vec<ObjectKey>,
    /// Each with its version, or a bound on that.
    blocks: Vec<(u16, Version)>,
}

impl Errors {
    pub fn overhear(&mut self, from: Endpoint, to: Endpoint, message: &Message) {
        match message {
            Message::ToPrimary(ToPrimary { stream, request, .. }) => {
                let (id, top, below, blocks) = match request {
                    Request::Read { read, .. } | Request::ReadSealed { read, .. } => {
                        (read.id, read.extent.object, &read.below, read.extent.blocks())
                    }
                    Request::Write(Write { extent, merge: Some(merge), .. }) => {
                        (merge.id, extent.object, &merge.below, merge.padding.blocks(*extent))
                    }
                    _ => return,
                };
                let below = below.iter().map(|layer| ObjectKey { layer, ..top });
                let mut layers: Vec<_> = below.chain([top]).collect();
                layers.sort_by(|a, b| b.cmp(a));
                self.questions += 1;
                self.asked.insert(
                    (from, *stream, id),
                    Question { number: self.questions, layers, blocks },
                );
            }
            Message::Peer(envelope) => match &envelope.body {
                Body::Pull { id, query: Query::Blocks { object, held, .. }, .. }
                    if held.contains(&None) =>
                {
                    self.repairs.insert(*id, *object);
                }
                Body::Pulled { id, answer: Some(Pulled::Blocks { blocks, .. }), .. } => {
                    let Some(&object) = self.repairs.get(id) else { return };
                    for (index, _) in blocks.iter().filter(|it| it.1.content != Content::Lost) {
                        self.repaired.insert((envelope.to, object, *index), self.questions);
                    }
                }
                _ => {}
            },
            Message::ToLane(ToLane { stream, reply: Reply::Blocks { epoch, id, blocks, .. } }) => {
                let Some(question) = self.asked.get(&(to, *stream, *id)) else { return };
                let (group, epoch) = (stream.group, *epoch);
                let lost = (question.blocks.iter().zip(blocks))
                    .filter(|(_, block)| block.content == Content::Lost)
                    .map(|(index, block)| (index, block.version));
                let blocks: Vec<_> = lost.collect();
                if !blocks.is_empty() {
                    let (layers, question) = (question.layers.clone(), question.number);
                    self.unjudged.push(Loss { question, group, epoch, layers, blocks });
                }
            }
            _ => {}
        }
    }
}

impl World<'_> {
    pub(super) fn audit_errors(&mut self) {
        while let Some(mut loss) = self.auditor.errors.unjudged.pop() {
            let (group, epoch, top) = (loss.group, loss.epoch, loss.layers[0]);
            for &(index, _) in &loss.blocks {
                self.excuses.note_called_lost(group, (top.volume, top.volume_block(index)));
            }
            let judged = &mut self.auditor.errors.judged;
            loss.blocks.retain(|&(index, bound)| judged.insert((group, epoch, top, index, bound)));
            // A later record may wait for drives that this primary knows nothing of.
            let record = self.auditor.records.get(&group).filter(|it| it.config == epoch.config);
            let Some(record) = record.filter(|_| !loss.blocks.is_empty()).cloned() else {
                continue;
            };
            self.tally.add("audited", "block-called-lost", loss.blocks.len() as u64);
            for drive in record.awaited() {
                if let Some(index) = self.block_held_by(drive, &record, &loss) {
                    let details = format!("{drive} has block {index} of {top:?} in {epoch:?}");
                    let what = "a read fails although a drive that writes wait for has the block";
                    return self.fail(what, details);
                }
            }
        }
    }

    fn block_held_by(&self, drive: DriveId, record: &GroupRecord, loss: &Loss) -> Option<u16> {
        let slot =
            &self.slots[(0..self.slots.len()).find(|&it| self.drive_in(it) == Some(drive))?];
        // Such a drive's image may have what its running store cannot get.
        let slips = |it: Counters| it.read_errors + it.lost_writes + it.misdirected_writes;
        if slips(slot.drive.counters()) > slips(slot.counters_at_calm) {
            return None;
        }
        let mut opened = Opened::new(&slot.drive).ok()?;
        let head = opened.store.head(loss.group);
        let is_primary = drive == record.primary;
        let is_whole = record.counts(drive) && !self.nemesis.harmed.contains(&drive);
        let mut is_held = |&&(index, bound): &&(u16, Version)| {
            let repaired = |&layer| self.auditor.errors.repaired.get(&(drive, layer, index));
            if loss.layers.iter().filter_map(repaired).any(|&when| when >= loss.question)
                && !is_primary
            {
                return false;
            }
            let place = BlockSet::range(index..index + 1);
            let mut found = (loss.layers.iter())
                .map_while(|&layer| opened.read(loss.group, layer, place).ok()?.pop());
            found.find(|it| *it != Block::ABSENT).is_some_and(|Block { version, content }| {
                matches!(content, Content::Zero | Content::Data { .. })
                    && (version == bound || is_whole && version < bound && bound <= head)
            })
        };
        loss.blocks.iter().find(&mut is_held).map(|&(index, _)| index)
    }
}
