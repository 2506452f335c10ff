//! Giving back the space of layers that nobody reads on their own any more.
//!
//! Invariant: no step changes what any reader sees, even if it survives a cut on some copies only.
//! So layers move down one at a time, lowest first, and an object is removed only once its blocks
//! are durable in the layer beneath on every counted copy. A block that some drive has failed to read
//! may be intact, so it does not move as a marker while anybody can still read it.

mod pass;
mod piece;
mod read_ahead;

use std::collections::VecDeque;

use holdfast_block::{
    Block, BlockSet, Content, Extent, Layers, OBJECT_BLOCKS, ObjectKey, Version, VolumeId,
};
use holdfast_wire::control::{Cover, LayerMerge, LayerTask};
use holdfast_wire::peer::Operation;
use holdfast_wire::stream::{MAX_WRITE_BLOCKS, Read};

use self::pass::Pass;
use self::read_ahead::ReadAhead;
use super::fences::Fences;
use super::space;
use crate::commit::{Origin, Sequencer};
use crate::context::{Context, Found, Purpose, Rare, Slot, Tier, Work, before_volume, lost_among};
use crate::copy::member::Damage;

/// What a merge leaves of its tier. If its epoch ends before it has pruned the object, the next needs a
/// little room to move that again.
const FOR_A_REPEAT: u64 = 4;
/// A page of a listing is charged like a move of so many blocks.
const BLOCKS_FOR_A_PAGE: u32 = 1;

pub struct LayerMerger {
    pub layer_task: LayerTask,
    merge: LayerMerge,
    pass: Pass,
    step: Step,
    slot: Option<Slot>,
    ahead: ReadAhead,
    /// Objects whose blocks have all been numbered, each with its last operation. The next is moved meanwhile.
    moved: VecDeque<(u64, ObjectKey)>,
    /// The drive's turns for the operations that are not yet durable.
    turns: VecDeque<(u64, Slot)>,
    /// The object's blocks that take no more room once they have been moved. Known only if room is short.
    replacing: Option<BlockSet>,
    /// The object's blocks that are known to be hidden from every reader.
    hidden: BlockSet,
    /// The object at which it waits, although it has looked for a rewrite.
    stuck_at: Option<ObjectKey>,
}

enum Step {
    Beginning,
    Next,
    Listing {
        id: u64,
    },
    Reading {
        id: u64,
        was_repaired: bool,
    },
    Repairing,
    /// For a standby that may have a lost block, and does not answer.
    AwaitingDrive,
    /// Until one of these blocks has been read at last, or is hidden.
    AwaitingReads(BlockSet),
    /// What each reader has in the place of those blocks.
    LookingAbove {
        /// Of the read for one of them.
        id: Option<u64>,
        unreadable: BlockSet,
        readers: Vec<Layers>,
        /// From all the readers so far.
        hidden: BlockSet,
    },
    Copying(VecDeque<(u16, Content)>),
    /// What the layer beneath has in the place of those blocks.
    LookingBeneath {
        id: u64,
        blocks: VecDeque<(u16, Content)>,
    },
    /// Once this operation is durable.
    Pruning {
        after: u64,
    },
    Pausing {
        until_durable: u64,
    },
    /// So that a copy which lacks a prune, beside a witness that has the last fence, is an old image.
    Draining {
        until_durable: u64,
    },
    Ending,
}

impl LayerMerger {
    /// `None` if the layer task reaches into layers that may still be written.
    pub fn start(layer_task: LayerTask) -> Option<Self> {
        let merge = layer_task
            .merge
            .clone()
            .filter(|merge| merge.layers().highest() < Some(layer_task.sealed_below))?;
        let (pass, step) = (Pass::default(), Step::Beginning);
        Some(Self {
            layer_task,
            merge,
            pass,
            step,
            slot: None,
            ahead: ReadAhead::default(),
            moved: VecDeque::new(),
            turns: VecDeque::new(),
            replacing: None,
            hidden: BlockSet::EMPTY,
            stuck_at: None,
        })
    }

    /// It may wait for ever, so it holds up no other volume. It is begun again later, as after a new epoch.
    pub fn gives_way_to(&self, other: &LayerTask) -> bool {
        matches!(self.step, Step::AwaitingReads(_) | Step::LookingAbove { .. })
            && self.stuck_at == self.pass.objects.front().copied()
            && other.volume != self.layer_task.volume
    }

    /// Says whether it is finished.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        fences: &mut Fences,
        damage: &Damage,
    ) -> bool {
        let volume = self.layer_task.volume;
        loop {
            let fence = fences.get(cx, volume);
            if fence.holder.is_nobody() {
                return true;
            }
            self.settle(cx, sequencer);
            // Then an object is moved all at once, and gives its room back before the next takes any.
            let is_short = space::allowance(sequencer, Tier::Upkeep).is_some();
            self.step = match &mut self.step {
                Step::Next | Step::Copying(_) if is_short && !self.moved.is_empty() => {
                    return false;
                }
                Step::Beginning if fence.merged != Version::MAX => {
                    fences.change(cx, sequencer, volume, |fence| fence.merged = Version::MAX);
                    return false;
                }
                Step::Ending if fence.merged == Version::MAX => {
                    fences.change(cx, sequencer, volume, |fence| fence.merged = fence.version);
                    return false;
                }
                Step::Ending => return fences.is_durable(sequencer, volume),
                Step::Beginning if fences.is_durable(sequencer, volume) => Step::Next,
                Step::Pausing { until_durable } if *until_durable <= sequencer.durable() => {
                    Step::Next
                }
                Step::Draining { until_durable } if *until_durable <= sequencer.durable() => {
                    Step::Ending
                }
                Step::Next => match self.next(cx, sequencer, is_short) {
                    Some(step) => step,
                    None => return false,
                },
                Step::Repairing if !damage.is_repairing(self.pass.objects[0]) => {
                    self.read(cx, true)
                }
                Step::AwaitingDrive if damage.needs(&cx.route.record).is_empty() => Step::Next,
                Step::AwaitingReads(blocks)
                    if *blocks
                        != blocks
                            .intersection(damage.unreadable(self.pass.objects[0]))
                            .without(self.hidden) =>
                {
                    Step::Next
                }
                Step::LookingAbove { id: id @ None, unreadable, readers, hidden } => {
                    let object = self.pass.objects[0];
                    if let Some(reader) = readers.pop() {
                        *id = look_above(cx, object, &reader);
                        if id.is_none() {
                            *hidden = BlockSet::EMPTY;
                        }
                        continue;
                    }
                    self.hidden = *hidden;
                    self.stuck_at = unreadable.intersection(*hidden).is_empty().then_some(object);
                    Step::AwaitingReads(*unreadable)
                }
                Step::Copying(blocks) if blocks.is_empty() && is_short => {
                    Step::Pruning { after: sequencer.last() }
                }
                Step::Copying(blocks) if blocks.is_empty() => {
                    let object = self.leave_object();
                    self.moved.push_back((sequencer.last(), object));
                    Step::Next
                }
                Step::Copying(_) if self.ahead.is_reading() => return false,
                Step::Copying(_) if !is_short && !cx.has_turn(Work::Merge) => return false,
                Step::Copying(blocks) => {
                    let layer = self.merge.layers().lowest().expect("it has the layer being moved");
                    let object = ObjectKey { layer, ..self.pass.objects[0] };
                    let end = if is_short { blocks.len() } else { piece::length(blocks) };
                    let mut later = blocks.split_off(end);
                    let before = piece::data_among(blocks);
                    let replacing = self.replacing.unwrap_or_default();
                    let has_copied = copy_some(cx, sequencer, object, blocks, replacing);
                    let copied = piece::weight(before.without(piece::data_among(blocks)));
                    blocks.append(&mut later);
                    if has_copied {
                        if !is_short {
                            self.charge(cx, sequencer, copied);
                        }
                        continue;
                    } else if self.replacing.is_some() || !is_short {
                        return false;
                    }
                    let (id, group) = (cx.shared.nonce(), cx.group());
                    cx.local.read(group, object, BlockSet::ALL, false, Purpose::LayerMerger { id });
                    Step::LookingBeneath { id, blocks: std::mem::take(blocks) }
                }
                Step::Pruning { .. }
                    if matches!(self.merge, LayerMerge::DropCopies(_))
                        && fence.least_shape > self.layer_task.ended.least_shape =>
                {
                    Step::Draining { until_durable: sequencer.last() }
                }
                Step::Pruning { after }
                    if *after <= sequencer.durable()
                        && cx.has_turn(Work::Merge)
                        && sequencer.make_room(cx, 0) =>
                {
                    let object = self.leave_object();
                    self.prune(cx, sequencer, object);
                    self.charge(cx, sequencer, 0);
                    Step::Next
                }
                _ => return false,
            };
        }
    }

    /// Does what waited for operations to be durable.
    fn settle(&mut self, cx: &mut Context, sequencer: &mut Sequencer) {
        while let Some((_, turn)) = self.turns.pop_front_if(|it| it.0 <= sequencer.durable()) {
            cx.local.pace.finish(cx.shared.now, Work::Merge, turn);
        }
        while let Some(&(last, object)) = self.moved.front()
            && last <= sequencer.durable()
            && sequencer.make_room(cx, 0)
        {
            self.moved.pop_front();
            self.prune(cx, sequencer, object);
        }
    }

    /// Takes a turn for the operation that has just been numbered.
    fn charge(&mut self, cx: &mut Context, sequencer: &Sequencer, blocks: u32) {
        let turn = cx.local.pace.take(cx.shared.now, Work::Merge, blocks);
        self.turns.push_back((sequencer.last(), turn));
    }

    fn leave_object(&mut self) -> ObjectKey {
        self.slot.take_if(|_| self.ahead.is_empty());
        self.hidden = BlockSet::EMPTY;
        self.pass.objects.pop_front().expect("it is being worked on")
    }

    fn prune(&self, cx: &mut Context, sequencer: &mut Sequencer, object: ObjectKey) {
        let is_a_copy = matches!(self.merge, LayerMerge::DropCopies(_));
        cx.count(if is_a_copy { Rare::CopyDropped } else { Rare::ObjectPruned });
        sequencer.append(cx, Operation::Prune { object }, Origin::Group);
    }

    /// `None` while it must wait.
    fn next(&mut self, cx: &mut Context, sequencer: &Sequencer, is_short: bool) -> Option<Step> {
        let mut has_turn = || (is_short || cx.has_turn(Work::Merge)).then_some(());
        if let Some(&object) = self.pass.objects.front() {
            if !matches!(self.merge, LayerMerge::Merge(_)) {
                return Some(Step::Pruning { after: 0 });
            }
            if let Some(blocks) = self.ahead.take(object) {
                return Some(self.begin_copying(cx, blocks));
            }
            self.slot = None;
            has_turn()?;
            self.slot = Some(cx.local.pace.try_merge()?);
            self.ahead.start(cx, self.pass.objects.iter().copied().skip(1));
            return Some(self.read(cx, false));
        }
        if !self.pass.is_listed {
            has_turn()?;
            if !is_short {
                cx.local.pace.charge(cx.shared.now, Work::Merge, BLOCKS_FOR_A_PAGE);
            }
            let (id, group) = (cx.shared.nonce(), cx.group());
            let after = self.pass.listed_through.or(before_volume(self.layer_task.volume));
            cx.local.list_few(group, after, Purpose::LayerMerger { id });
            return Some(Step::Listing { id });
        }
        // An object that outlived its pass could be moved again, over a higher layer's blocks.
        if !self.moved.is_empty() {
            return None;
        }
        let Some(layer) = self.pass.next_layer else {
            return Some(Step::Draining { until_durable: sequencer.last() });
        };
        self.pass = Pass { layer: Some(layer), ..Pass::default() };
        Some(Step::Pausing { until_durable: sequencer.last() })
    }

    fn read(&self, cx: &mut Context, was_repaired: bool) -> Step {
        let (id, group) = (cx.shared.nonce(), cx.group());
        cx.local.read(
            group,
            self.pass.objects[0],
            BlockSet::ALL,
            true,
            Purpose::LayerMerger { id },
        );
        Step::Reading { id, was_repaired }
    }

    fn begin_copying(&mut self, cx: &Context, mut blocks: Vec<Block>) -> Step {
        self.replacing = None;
        self.ahead.note_object(&blocks);
        leave_out_accepted_loss(cx, self.layer_task.volume, &mut blocks);
        let present = (0..).zip(blocks).filter(|(_, block)| *block != Block::ABSENT);
        Step::Copying(present.map(|(index, block)| (index, block.content)).collect())
    }

    pub fn handle_cover(&mut self, Cover { layer_task, readers }: &Cover) {
        if let Step::AwaitingReads(unreadable) = self.step
            && *layer_task == self.layer_task
        {
            let (readers, hidden) = (readers.clone(), BlockSet::ALL);
            self.step = Step::LookingAbove { id: None, unreadable, readers, hidden };
        }
    }

    pub fn awaits(&self, answer: u64) -> bool {
        matches!(
            self.step,
            Step::Listing { id }
                | Step::Reading { id, .. }
                | Step::LookingAbove { id: Some(id), .. }
                | Step::LookingBeneath { id, .. } if id == answer
        ) || self.ahead.awaits(answer)
    }

    pub fn handle_found(&mut self, cx: &Context, id: u64, found: Found, damage: &mut Damage) {
        match (&mut self.step, found) {
            (_, found) if self.ahead.awaits(id) => self.ahead.handle_found(id, found),
            (Step::Listing { .. }, Found::Objects { objects, more }) => {
                self.pass.take_page(&self.merge, self.layer_task.volume, &objects, more);
                self.step = Step::Next;
            }
            (Step::LookingBeneath { blocks, .. }, Found::Blocks { blocks: beneath, .. }) => {
                let replaces =
                    |(index, above): &&(u16, Content)| match beneath[usize::from(*index)].content {
                        Content::Data { .. } => true,
                        Content::Absent => false,
                        _ => !matches!(above, Content::Data { .. }),
                    };
                self.replacing = Some(blocks.iter().filter(replaces).map(|it| it.0).collect());
                self.step = Step::Copying(std::mem::take(blocks));
            }
            (Step::LookingAbove { id, hidden, .. }, Found::Blocks { blocks: above, .. }) => {
                // Those writes come before the merge's own, so no cut keeps these without them.
                let hides = |it: &Block| matches!(it.content, Content::Data { .. } | Content::Zero);
                let rewritten = (0..).zip(&above).filter(|it| hides(it.1)).map(|it| it.0).collect();
                (*id, *hidden) = (None, hidden.intersection(rewritten));
            }
            (
                &mut Step::Reading { was_repaired, .. },
                Found::Blocks { mut blocks, unreadable, .. },
            ) => {
                leave_out_accepted_loss(cx, self.layer_task.volume, &mut blocks);
                let lost = lost_among(BlockSet::ALL, &blocks);
                let object = self.pass.objects[0];
                let is_hopeless =
                    was_repaired && lost.without(damage.beyond_repair(object)).is_empty();
                if !lost.is_empty() && !is_hopeless {
                    self.step = Step::Repairing;
                    return damage.insist(object, lost);
                }
                let unreadable = unreadable.union(damage.unreadable(object));
                let unreadable = lost.intersection(unreadable).without(self.hidden);
                if !unreadable.is_empty() {
                    (self.step, self.slot) = (Step::AwaitingReads(unreadable), None);
                    return;
                }
                // Once the marker has moved, it has a version that no drive could prove a block by.
                if !lost.is_empty() && !damage.needs(&cx.route.record).is_empty() {
                    (self.step, self.slot) = (Step::AwaitingDrive, None);
                    return;
                }
                // A drive that is away may have the block. Its return ends the epoch, and this wait.
                let is_final = lost.is_empty() || !cx.route.record.may_have_old_copies();
                self.step = match is_final {
                    true => self.begin_copying(cx, blocks),
                    false => Step::Pausing { until_durable: u64::MAX },
                };
                self.slot.take_if(|_| !is_final);
            }
            _ => {}
        }
    }
}

/// Begins to read what the reader has above the object. `None` if it has no layer there.
fn look_above(cx: &mut Context, object: ObjectKey, reader: &Layers) -> Option<u64> {
    let below: Layers = reader.iter().filter(|&layer| layer > object.layer).collect();
    let object = ObjectKey { layer: below.highest()?, ..object };
    let (id, group) = (cx.shared.nonce(), cx.group());
    let extent = Extent { object, first: 0, count: OBJECT_BLOCKS };
    let read = Read { id, extent, below, with_data: false, heavy: true, looks_ahead: false };
    cx.local.read_through(group, &read, BlockSet::ALL, Purpose::LayerMerger { id });
    Some(id)
}

/// A block that moves gets a new version, which would make it believed again.
fn leave_out_accepted_loss(cx: &Context, volume: VolumeId, blocks: &mut [Block]) {
    if let Some(loss) = cx.route.record.loss_of(volume) {
        let lost = blocks.iter_mut().filter(|block| loss.includes(block.version));
        lost.for_each(|block| *block = Block::ABSENT);
    }
}

/// Numbers one write's worth of `blocks`, if there is room. A merge frees more than it takes, so it may
/// use nearly all of the drives' reserve. There it takes room for all the rest of the object or none,
/// or else the groups of a drive could each stop half way. Only the blocks that are `replacing` others
/// go in any case, since their room comes back. After an interruption, so do all that had been moved.
pub(super) fn copy_some(
    cx: &mut Context,
    sequencer: &mut Sequencer,
    object: ObjectKey,
    blocks: &mut VecDeque<(u16, Content)>,
    replacing: BlockSet,
) -> bool {
    let set = |blocks| Operation::Set { object, blocks };
    let most = space::allowance(sequencer, Tier::Upkeep).map_or(u64::MAX, |it| it.blocks);
    let rest = match space::keeps_room_for_a_merge(sequencer) {
        true => {
            let steps = blocks.make_contiguous().chunks(MAX_WRITE_BLOCKS.into());
            steps.map(|step| set(step.to_vec()).data_blocks()).sum()
        }
        false => 0,
    };
    let (movable, needed) = match rest == 0 || rest + FOR_A_REPEAT <= most {
        true => (BlockSet::ALL, rest),
        false => (replacing, 0),
    };
    let step = blocks.iter().filter(|it| movable.contains(it.0));
    let step: Vec<_> = step.take(most.min(MAX_WRITE_BLOCKS.into()) as usize).cloned().collect();
    let moved: BlockSet = step.iter().map(|it| it.0).collect();
    let operation = set(step);
    let fits = !moved.is_empty() && sequencer.make_room(cx, operation.data_blocks().max(needed));
    if fits {
        cx.count(Rare::BlocksMergedDown);
        sequencer.append(cx, operation, Origin::Group);
        blocks.retain(|it| !moved.contains(it.0));
    }
    fits
}

#[cfg(test)]
mod tests;
