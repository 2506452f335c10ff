//! Giving a volume's sealed layers to the groups that it is moving to. [`super::carrier`] asks for them.
//!
//! Invariant: an answer stays true. Its layers are durably sealed, and managers begin those seals only once the
//! volume's merges have ended. A block that any drive may still have is not given as lost.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::{Block, BlockSet, DriveId, ObjectKey};
use holdfast_map::ShardId;
use holdfast_wire::carrying::{Ask, Carrying, Gift, Want};

use super::carrier;
use super::fences::Fences;
use crate::commit::Sequencer;
use crate::config::LEASE_WAIT;
use crate::context::{Context, Found, Purpose, Slot, Work, before_volume, lost_among};
use crate::copy::member::Damage;

/// Others are asked again.
const MOST_WAITING: usize = 1024;
const MOST_REPAIRS_REMEMBERED: usize = 256;

type Asked = ((ShardId, DriveId), Ask);

#[derive(Default)]
pub struct Giver {
    /// For the drive's turn.
    waiting: VecDeque<Asked>,
    in_store: BTreeMap<u64, (Asked, Slot)>,
    /// The damaged blocks that a repair has been tried on, the latest first.
    repaired: VecDeque<(ObjectKey, BlockSet)>,
    /// No earlier primary can still answer a deposed gateway's reads.
    have_leases_ended: bool,
}

impl Giver {
    pub fn add(&mut self, from: (ShardId, DriveId), ask: Ask) {
        let mut known = self.waiting.iter().chain(self.in_store.values().map(|it| &it.0));
        if self.waiting.len() < MOST_WAITING && !known.any(|it| *it == (from, ask)) {
            self.waiting.push_back((from, ask));
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.in_store.is_empty()
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.in_store.contains_key(&id)
    }

    pub fn advance(&mut self, cx: &mut Context, sequencer: &Sequencer, fences: &Fences) {
        while let Some(&(from, ask)) = self.waiting.front() {
            self.have_leases_ended = cx.now() - sequencer.started() >= LEASE_WAIT;
            if !may_give(cx, fences, &ask) {
                self.waiting.pop_front();
                continue;
            } else if !fences.is_durable(sequencer, ask.body) {
                return;
            }
            let Some((turn, _)) = cx.try_fetch(None, Some(carrier::weight(ask.want))) else {
                return;
            };
            let (id, group) = (cx.shared.nonce(), cx.group());
            let purpose = Purpose::Carrying { id };
            match ask.want {
                Want::Objects { after } => {
                    cx.local.list_few(group, after.max(before_volume(ask.body)), purpose)
                }
                Want::Outline(object) => {
                    cx.local.read(group, object, BlockSet::ALL, false, purpose)
                }
                Want::Blocks(object, blocks) => cx.local.read(group, object, blocks, true, purpose),
            }
            self.in_store.insert(id, ((from, ask), turn));
            self.waiting.pop_front();
        }
    }

    pub fn handle_found(
        &mut self,
        cx: &mut Context,
        fences: &Fences,
        id: u64,
        found: Found,
        damage: &mut Damage,
    ) {
        let Some((((shard, drive), ask), turn)) = self.in_store.remove(&id) else { return };
        cx.local.pace.finish(cx.shared.now, Work::Fetch, turn);
        // A delete that began meanwhile may have removed what it was looking for.
        if !may_give(cx, fences, &ask) {
            return;
        }
        let gift = match (found, ask.want) {
            (Found::Objects { mut objects, more }, _) => {
                let more = more && objects.last().is_some_and(|it| it.volume == ask.body);
                objects.retain(|it| it.volume == ask.body);
                if !more && !self.have_leases_ended {
                    return;
                }
                Gift::Objects { objects, more }
            }
            (Found::Blocks { blocks, unreadable, .. }, Want::Blocks(object, asked))
                if !self.is_final(cx, (object, asked), (&blocks, unreadable), damage) =>
            {
                return;
            }
            (Found::Blocks { blocks, .. }, _) => Gift::Blocks(blocks),
        };
        carrier::send(cx, (shard, None), (ask.asker, drive), Carrying::Give { id: ask.id, gift });
    }

    /// Whether each block is intact, or past hoping for. If not, it has them repaired before they are asked for again.
    fn is_final(
        &mut self,
        cx: &Context,
        (object, asked): (ObjectKey, BlockSet),
        (blocks, unreadable): (&[Block], BlockSet),
        damage: &mut Damage,
    ) -> bool {
        let lost = lost_among(asked, blocks);
        if lost.is_empty() || damage.is_repairing(object) {
            return lost.is_empty();
        }
        let was_tried = self.repaired.contains(&(object, lost));
        if !was_tried {
            self.repaired.push_front((object, lost));
            self.repaired.truncate(MOST_REPAIRS_REMEMBERED);
        }
        if !was_tried || !lost.without(damage.beyond_repair(object)).is_empty() {
            damage.insist(object, lost);
            return false;
        }
        let record = &cx.route.record;
        lost.intersection(unreadable.union(damage.unreadable(object))).is_empty()
            && damage.needs(record).is_empty()
            && !record.may_have_old_copies()
    }
}

/// After an accepted loss, a block that is absent here may have been written.
fn may_give(cx: &Context, fences: &Fences, ask: &Ask) -> bool {
    let fence = fences.get(cx, ask.body);
    let is_within = match ask.want {
        Want::Objects { .. } => true,
        Want::Outline(object) | Want::Blocks(object, _) => {
            object.volume == ask.body && object.layer < ask.below
        }
    };
    is_within
        && !fence.holder.is_nobody()
        && ask.below <= fence.sealed_below
        && cx.route.record.loss_of(ask.body).is_none()
}
