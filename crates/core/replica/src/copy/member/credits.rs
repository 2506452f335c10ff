//! The room that a copy has granted its primary, in data blocks since the promise was made.
//!
//! Invariant: `flushed <= used <= granted`, and `granted - used` is reserved on the drive. New
//! room is granted only as writes become durable, which bounds every queue on the way.

use holdfast_block::OBJECT_BLOCKS;

use crate::context::{Context, Rare, Tier};

#[derive(Default)]
pub struct Credits {
    pub granted: u64,
    pub used: u64,
    pub flushed: u64,
    /// What the primary needs for its next write, or for an object that it merges. That may be more than a small window.
    pub wanted: u64,
}

impl Credits {
    /// False if the primary has overdrawn.
    pub fn spend(&mut self, cx: &mut Context, blocks: u64) -> bool {
        let fits = self.used + blocks <= self.granted;
        if fits {
            self.used += blocks;
            cx.local.reservations.release(blocks);
        }
        fits
    }

    /// Frees what the primary counts as spent and never used. All that was used must be flushed.
    pub fn take_back(&mut self, cx: &mut Context, spent: u64) {
        if spent > self.used && self.spend(cx, spent - self.used) {
            self.flushed = self.used;
            cx.count(Rare::CreditsHandedBack);
        }
    }

    /// Tops the credits up, and says whether it grew.
    pub fn renew(&mut self, cx: &mut Context) -> bool {
        assert!(self.flushed <= self.used && self.used <= self.granted, "credits are overdrawn");
        // A primary keeps to the reserve's tiers only on the copies that it waits for. An operation gives
        // no room back until it is settled, so a group, which may stall, gets the last for one at a time.
        let tier = match cx.route.record.awaits(cx.me()) {
            false => Tier::Resends,
            true if cx.local.store.has_tail(cx.group()) => Tier::Upkeep,
            true => Tier::Freeing,
        };
        let (space, reservations) = (cx.local.store.space(), &mut cx.local.reservations);
        let window_end = self.flushed + reservations.window(space);
        let is_fair = self.wanted <= window_end + u64::from(OBJECT_BLOCKS);
        let target = window_end.max(if is_fair { self.wanted } else { 0 });
        let grows = target > self.granted
            && target - self.granted <= reservations.spare_for(space, tier)
            && reservations.try_reserve(space, target - self.granted);
        if grows {
            self.granted = target;
        }
        grows
    }

    pub fn end(self, cx: &mut Context) {
        cx.local.reservations.release(self.granted - self.used);
    }
}
