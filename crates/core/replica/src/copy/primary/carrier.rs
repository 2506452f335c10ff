//! Copying this group's share of a volume's sealed layers from the body that the volume is leaving.
//!
//! It lists one of the source's groups after another, a page at a time. Each piece of each object is fetched,
//! checked, numbered like any write, and read back once it is durable.
//!
//! Invariant: the fence's [`Carried`] passes an object only once all of it is durable on every counted copy, and
//! has been read back as the source gave it. Nothing is written to layers that the fence calls carried.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use holdfast_block::{Block, BlockSet, Content, DriveId, Epoch, GroupId, LayerId, ObjectKey, Time};
use holdfast_map::{ShardId, Site};
use holdfast_wire::carrying::{Ask, Carried, Carrying, Gift, Want};
use holdfast_wire::control::{Carry, LayerTask};
use holdfast_wire::peer::{Body, Envelope, Operation, Room};
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::fences::Fences;
use super::space;
use crate::commit::{Origin, Sequencer};
use crate::context::{Context, Found, Purpose, Rare, Slot, Work};

/// Of data. A guest's commit may find one such piece in its way, at either end.
const PIECE_BLOCKS: usize = 16;
const MOST_UNDER_WAY: usize = 64;
/// Twice the objects of the largest volume. The source's groups share them out.
const POSITIONS: u32 = 1 << 31;

type Sites = BTreeMap<GroupId, Site>;

#[derive(PartialEq, Eq)]
pub enum Outcome {
    Pending,
    Done,
    /// The body is erased, or has lost data.
    Void,
}

pub struct Carrier {
    pub task: LayerTask,
    carry: Carry,
    /// Those that are left, each with its position among the source's groups. The first is being listed.
    sources: VecDeque<(usize, GroupId)>,
    listed_through: Option<ObjectKey>,
    is_listed: bool,
    /// It has written something since the fence last said how far it had got.
    has_news: bool,
    unasked: VecDeque<Want>,
    /// By the id of the question, which is also that of the reading back.
    under_way: BTreeMap<u64, (Want, Step)>,
}

enum Step {
    Asked { at: Time, turn: Slot },
    Fetched(Contents),
    Numbered(Contents, u64),
    ReadingBack(Contents),
}

/// With the checksums of this body.
type Contents = Vec<(u16, Content)>;

impl Carrier {
    /// It goes on from what an earlier epoch has `carried`. `None` if the task makes no sense.
    pub fn start(cx: &mut Context, task: LayerTask, carried: Carried) -> Option<Self> {
        let carry = Carry::clone(task.carry.as_ref()?);
        let mut sources = VecDeque::from_iter(carry.sources_of(cx.group()));
        let among = sources.front().and(u32::try_from(carry.source.groups.len()).ok())?;
        let mut listed_through = None;
        if carried.below == task.sealed_below && carried != Carried::all_below(carried.below) {
            cx.count(Rare::CarryingResumed);
            let span = POSITIONS / among;
            let (place, row) = ((carried.position / span) as usize, carried.position % span);
            sources.retain(|it| it.0 >= place);
            let is_begun = sources.front().is_some_and(|it| it.0 == place);
            let (volume, layer) = (carry.source.id, LayerId(u32::MAX));
            let index = (row * among).checked_sub(1).filter(|_| is_begun);
            listed_through = index.map(|index| ObjectKey { volume, index, layer });
        }
        let (unasked, under_way) = Default::default();
        let (is_listed, has_news) = (false, false);
        Some(Self { task, carry, sources, listed_through, is_listed, has_news, unasked, under_way })
    }

    /// The group that it asks at present.
    pub fn source(&self) -> Option<GroupId> {
        self.sources.front().map(|it| it.1)
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.under_way.contains_key(&id)
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        fences: &mut Fences,
        sites: &Sites,
    ) -> Outcome {
        let (body, all) = (self.task.volume, Carried::all_below(self.task.sealed_below));
        let fence = fences.get(cx, body);
        // Its copies would be believed, although they lie beneath blocks that are lost.
        if fence.holder.is_nobody() || cx.route.record.loss_of(body).is_some() {
            return Outcome::Void;
        } else if fence.carried() >= all {
            self.under_way.clear();
            return if fences.is_durable(sequencer, body) {
                Outcome::Done
            } else {
                Outcome::Pending
            };
        } else if !cx.route.record.may_merge() {
            return Outcome::Pending;
        }
        self.write(cx, sequencer);
        if self.unasked.is_empty() && self.under_way.is_empty() {
            if std::mem::take(&mut self.is_listed) {
                self.sources.pop_front();
                self.listed_through = None;
            }
            let carried = self.position().map_or(all, |position| Carried { position, ..all });
            if (std::mem::take(&mut self.has_news) || carried == all) && carried > fence.carried() {
                fences.change(cx, sequencer, body, |it| it.carried = carried.into());
            }
            self.unasked
                .extend(self.source().map(|_| Want::Objects { after: self.listed_through }));
        }
        while let Some(&want) = self.unasked.front()
            && self.under_way.len() < MOST_UNDER_WAY
            && let Some((turn, _)) = cx.try_fetch(None, Some(weight(want)))
        {
            let id = cx.shared.nonce();
            self.unasked.pop_front();
            self.under_way.insert(id, (want, Step::Asked { at: cx.now(), turn }));
            self.ask(cx, sites, id, want);
        }
        Outcome::Pending
    }

    /// All that lies before it has been listed. A page may have ended among the layers of one object.
    fn position(&self) -> Option<u32> {
        let (among, place) =
            (self.carry.source.groups.len() as u32, self.sources.front()?.0 as u32);
        let span = POSITIONS / among;
        Some(place * span + self.listed_through.map_or(0, |it| (it.index / among).min(span - 1)))
    }

    fn write(&mut self, cx: &mut Context, sequencer: &mut Sequencer) {
        let mut has_room = sequencer.room() == Room::Plenty
            && (self.carry.may_use_headroom || !space::lacks_headroom(sequencer));
        for (&id, (want, step)) in &mut self.under_way {
            let Want::Blocks(object, asked) = *want else { continue };
            let object = ObjectKey { volume: self.task.volume, ..object };
            match step {
                Step::Fetched(contents) if has_room => {
                    let operation = Operation::Set { object, blocks: contents.clone() };
                    has_room = sequencer.make_room(cx, operation.data_blocks());
                    if has_room {
                        cx.count(Rare::BlocksCarried);
                        let sequence = sequencer.append(cx, operation, Origin::Group);
                        (*step, self.has_news) =
                            (Step::Numbered(std::mem::take(contents), sequence), true);
                    }
                }
                Step::Numbered(contents, sequence) if *sequence <= sequencer.durable() => {
                    cx.local.read(cx.group(), object, asked, true, Purpose::Carrying { id });
                    *step = Step::ReadingBack(std::mem::take(contents));
                }
                _ => {}
            }
        }
    }

    fn ask(&self, cx: &mut Context, sites: &Sites, id: u64, want: Want) {
        if let Some((&group, site)) = self.source().and_then(|it| sites.get_key_value(&it)) {
            let (asker, body, below) = (cx.group(), self.carry.source.id, self.task.sealed_below);
            let ask = Carrying::Ask(Ask { id, asker, body, below, want });
            send(cx, (site.shard, Some(site.address)), (group, site.drive), ask);
        }
    }

    /// Repeats the questions that are overdue, or all of them if the source has another primary.
    pub fn ask_again(&mut self, cx: &mut Context, sites: &Sites, all: bool) {
        let (now, patience) = (cx.now(), cx.timing().patience());
        let due = self.under_way.iter_mut().filter_map(|(&id, (want, step))| match step {
            Step::Asked { at, .. } if all || now - *at >= patience => {
                *at = now;
                Some((id, *want))
            }
            _ => None,
        });
        Vec::from_iter(due).into_iter().for_each(|(id, want)| self.ask(cx, sites, id, want));
    }

    pub fn handle_gift(&mut self, cx: &mut Context, id: u64, gift: Gift) {
        let is_asked = |_: &u64, it: &mut (Want, Step)| matches!(it.1, Step::Asked { .. });
        let asked = self.under_way.extract_if(id..=id, is_asked).next();
        let Some((_, (want, Step::Asked { turn, .. }))) = asked else { return };
        cx.local.pace.finish(cx.shared.now, Work::Fetch, turn);
        match (want, gift) {
            (Want::Objects { .. }, Gift::Objects { objects, more }) => {
                (self.listed_through, self.is_listed) = (objects.last().copied(), !more);
                let (groups, layers) =
                    (&self.carry.groups, self.carry.from..self.task.sealed_below);
                let is_ours = |it: &ObjectKey| {
                    groups[it.index as usize % groups.len()] == cx.group()
                        && layers.contains(&it.layer)
                };
                self.unasked.extend(objects.into_iter().filter(is_ours).map(Want::Outline));
            }
            (Want::Outline(object), Gift::Blocks(blocks))
                if blocks.len() == BlockSet::ALL.len() =>
            {
                pieces(&blocks)
                    .into_iter()
                    .rev()
                    .for_each(|it| self.unasked.push_front(Want::Blocks(object, it)));
            }
            (Want::Blocks(object, asked), Gift::Blocks(blocks)) => {
                match self.take_in(cx, (object, asked), blocks) {
                    Some(contents) if contents.is_empty() => {}
                    Some(contents) => {
                        drop(self.under_way.insert(id, (want, Step::Fetched(contents))))
                    }
                    None => self.begin_again(cx, want),
                }
            }
            _ => self.begin_again(cx, want),
        }
    }

    /// `None` unless they are intact.
    fn take_in(
        &self,
        cx: &mut Context,
        (object, asked): (ObjectKey, BlockSet),
        blocks: Vec<Block>,
    ) -> Option<Contents> {
        if blocks.iter().any(|it| it.content == Content::Lost) {
            cx.count(Rare::LossCarried);
        }
        let key = &cx.local.store.identity().key;
        let is_intact = |(index, block): (u16, &Block)| block.is_intact(key, object, index);
        if blocks.len() != asked.len() || !asked.iter().zip(&blocks).all(is_intact) {
            return None;
        }
        let mut contents =
            Vec::from_iter(asked.iter().zip(blocks.into_iter().map(|it| it.content)));
        contents.retain(|it| it.1 != Content::Absent);
        for (index, content) in &mut contents {
            if let Content::Data { checksum, .. } = content {
                *checksum = key.moved(*checksum, (object, *index), self.task.volume);
            }
        }
        Some(contents)
    }

    pub fn handle_read_back(&mut self, cx: &mut Context, id: u64, found: Found) {
        let Some((want, step)) = self.under_way.remove(&id) else { return };
        let (Want::Blocks(_, asked), Step::ReadingBack(contents), Found::Blocks { blocks, .. }) =
            (want, step, found)
        else {
            unreachable!("it reads nothing else from its own store")
        };
        let found = asked.iter().zip(blocks.into_iter().map(|it| it.content));
        if !found.filter(|it| it.1 != Content::Absent).eq(contents) {
            self.begin_again(cx, want);
        }
    }

    fn begin_again(&mut self, cx: &mut Context, want: Want) {
        cx.count(Rare::CarriedAgain);
        self.unasked.push_back(want);
    }
}

/// Each fits one operation.
fn pieces(outline: &[Block]) -> Vec<BlockSet> {
    let present = (0..).zip(outline).filter(|it| it.1.content != Content::Absent);
    let (zeros, others): (Vec<_>, Vec<_>) = present.partition(|it| it.1.content == Content::Zero);
    let pieces = others.chunks(PIECE_BLOCKS).chain(zeros.chunks(MAX_WRITE_BLOCKS.into()));
    pieces.map(|piece| piece.iter().map(|it| it.0).collect()).collect()
}

/// In blocks, as a drive's turn is charged at either end.
pub fn weight(want: Want) -> u16 {
    match want {
        Want::Objects { .. } | Want::Outline(_) => 1,
        Want::Blocks(_, blocks) => blocks.len().min(PIECE_BLOCKS) as u16,
    }
}

pub fn send(
    cx: &mut Context,
    (shard, address): (ShardId, Option<SocketAddr>),
    (group, to): (GroupId, DriveId),
    message: Carrying,
) {
    let (from, start, body) = (cx.me(), cx.local.start, Body::Carrying(Box::new(message)));
    cx.shared.post.tell_peer(
        shard,
        address,
        Envelope { group, from, start, to, epoch: Epoch::ZERO, body },
    );
}
