//! What the awaited drives have said of their room, beyond the credits that a plain write needs.
//!
//! Invariant: the group has only what its fullest awaited drive has.

use holdfast_wire::peer::{FenceRoom, Room};

use crate::commit::{Follower, Sequencer};
use crate::context::Tier;

/// What is left of a reserve for one tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    pub blocks: u64,
    /// How much one volume may have used in this group. It falls as the reserve is used, so a volume
    /// that goes on taking its share in every group stops with half of the tier left.
    pub share: u64,
}

/// `None` while every awaited drive has plenty of room.
pub fn allowance(sequencer: &Sequencer, tier: Tier) -> Option<Allowance> {
    let least = |a: Allowance, b: Allowance| Allowance {
        blocks: a.blocks.min(b.blocks),
        share: a.share.min(b.share),
    };
    sequencer.awaited().filter_map(|follower| allowance_of(follower, tier)).reduce(least)
}

/// Granting credits takes nothing from the allowance.
fn allowance_of(follower: &Follower, tier: Tier) -> Option<Allowance> {
    let reserve = follower.space().reserve.filter(|_| follower.space().room != Room::Plenty)?;
    let left = reserve.left.saturating_add(follower.unspent_credits());
    let blocks = left.saturating_sub(tier.must_leave(reserve));
    Some(Allowance { blocks, share: blocks / reserve.groups.max(1) })
}

/// Whether a drive that is short of room is large enough to have kept a whole object's for merges.
pub fn keeps_room_for_a_merge(sequencer: &Sequencer) -> bool {
    sequencer.awaited().filter_map(|it| it.space().reserve).any(|it| it.for_a_merge > 0)
}

pub fn lacks_headroom(sequencer: &Sequencer) -> bool {
    sequencer.awaited().any(|it| it.space().lacks_headroom)
}

pub fn room_for_fences(sequencer: &Sequencer) -> FenceRoom {
    sequencer.awaited().map(|it| it.space().room_for_fences).max().unwrap_or_default()
}

#[cfg(test)]
mod tests;
