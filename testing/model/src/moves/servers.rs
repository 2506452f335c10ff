//! What a body's primary does on the managers' orders.
//!
//! Invariant: a journal keeps a prefix, so whatever is made durable takes all before it along.

use super::state::{ABSENT, Body, FIRST, GARBLED, LAYERS, NEW, Phase, State};
use super::{BodyStep, Moves, Rule};
use crate::steps::require;

impl Moves {
    pub(super) fn step_body(&self, state: &mut State, id: usize, step: BodyStep) -> Option<()> {
        let (map, other) = (state.map, state.bodies[1 - id]);
        let body = &mut state.bodies[id];
        require(!body.is_erased)?;
        match step {
            BodyStep::Save => body.durable = body.held,
            BodyStep::Seal => {
                let holder = state.gateways[usize::from(map.holder)];
                let retained = (0..).zip(holder.retained).find(|it| it.1 != ABSENT).map(|it| it.0);
                let vacated = retained.unwrap_or(holder.grant?.writing);
                let below =
                    if self.obeys(Rule::SealOnlyVacated) { vacated } else { map.homes.writing };
                require(map.homes.has(id))?;
                body.sealed_below = body.sealed_below.max(below);
                body.has_the_moves_shape |= map.phase != Phase::Before;
                body.durable = body.held;
            }
            BodyStep::Copy | BodyStep::CopyGarbled => {
                let (layer, block) = self.next_to_copy(body, &other)?;
                let is_garbled = step == BodyStep::CopyGarbled && block != ABSENT;
                require(!body.is_full)?;
                body.held.blocks[layer] = if is_garbled { GARBLED } else { block };
            }
            BodyStep::CopyLate => {
                require(id == NEW && body.held.carried_below > 0 && !self.obeys(Rule::CarryOnce))?;
                body.held.blocks[0] = FIRST;
            }
            BodyStep::Carry => {
                let (layer, block) = self.next_to_copy(body, &other)?;
                let copy = body.held.blocks[layer];
                require(copy == block || (copy == GARBLED && !self.obeys(Rule::Verify)))?;
                body.held.carried_below = layer as u8 + 1;
            }
            BodyStep::MergeDown | BodyStep::Prune => {
                let (upper, lower) = self.next_to_merge(body)?;
                let blocks = &mut body.held.blocks;
                if step == BodyStep::MergeDown {
                    blocks[lower] = blocks[upper];
                } else {
                    require(blocks[lower] == blocks[upper])?;
                    blocks[upper] = ABSENT;
                }
                body.durable = body.held;
            }
            BodyStep::Erase => {
                let is_last =
                    id == map.homes.writing_body() && self.obeys(Rule::EraseTheWritingBodyLast);
                require(map.phase != Phase::Before && !map.needs(id))?;
                require(other.is_erased || !is_last)?;
                body.is_erased = true;
            }
            BodyStep::DeleteNeighbour => {
                // A gap stops short of ids that have yet to be given out, and of every live fence.
                let is_spared = match map.phase {
                    Phase::Before => self.obeys(Rule::FreshId),
                    _ => map.homes.has(id) || self.obeys(Rule::GapsSpareBothBodies),
                };
                require(id == NEW && !is_spared && body.fence.is_none())?;
                body.is_erased = true;
            }
            BodyStep::Fill => {
                require(id == NEW && matches!(map.phase, Phase::Moving { .. }))?;
                body.is_full = true;
            }
        }
        Some(())
    }

    /// The layer, and what the source answers for it.
    fn next_to_copy(&self, body: &Body, source: &Body) -> Option<(usize, u8)> {
        let mut uncarried = body.held.carried_below..LAYERS as u8;
        let layer = uncarried.find(|it| body.copy_orders >> it & 1 == 1)?;
        require(!source.is_erased)?;
        require(layer < source.sealed_below || !self.obeys(Rule::CopyOnlySealed))?;
        require(source.has_the_moves_shape || !self.obeys(Rule::StopMerges))?;
        Some((layer.into(), source.held.blocks[usize::from(layer)]))
    }

    /// The lowest layer that has the block and can go down, and the lowest with the same readers.
    fn next_to_merge(&self, body: &Body) -> Option<(usize, usize)> {
        let order = body.merge_order?;
        let is_late = body.has_the_moves_shape && !order.has_the_moves_shape;
        require(!(is_late && self.obeys(Rule::StopMerges)))?;
        let lowest_like = |layer| (1..=layer).rfind(|it| order.snapshots >> (it - 1) & 1 == 1);
        let sealed = 1..usize::from(order.below.min(body.sealed_below));
        let mut pairs = sealed.map(|layer| (layer, lowest_like(layer).unwrap_or(0)));
        pairs.find(|&(upper, lower)| lower < upper && body.held.blocks[upper] != ABSENT)
    }
}
