//! The room that a copy has granted its primary, in data blocks since the promise was made.
//!
//! Invariant: `flushed <= used <= granted`, and `granted - used` is reserved on the drive. New
//! room is granted only as writes become durable, which bounds every queue on the way.

use holdfast_block::OBJECT_BLOCKS;

use super::host::CopyHost;
use crate::context::{Rare, Tier};

#[derive(Default)]
pub struct Credits {
    granted: u64,
    used: u64,
    flushed: u64,
    /// What the primary needs for its next write, or for an object that it merges. That may be more than a small window.
    wanted: u64,
}

impl Credits {
    pub fn granted(&self) -> u64 {
        self.granted
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn want(&mut self, wanted: u64) {
        self.wanted = wanted;
    }

    pub fn is_short(&self) -> bool {
        self.wanted > self.granted
    }

    /// All that had been used by then is durable.
    pub fn note_flushed(&mut self, used: u64) {
        self.flushed = used;
    }

    /// False if the primary has overdrawn.
    pub fn spend(&mut self, cx: &mut impl CopyHost, blocks: u64) -> bool {
        let fits = self.used + blocks <= self.granted;
        if fits {
            self.used += blocks;
            cx.release(blocks);
        }
        fits
    }

    /// Frees what the primary counts as spent and never used. All that was used must be flushed.
    pub fn take_back(&mut self, cx: &mut impl CopyHost, spent: u64) {
        if spent > self.used && self.spend(cx, spent - self.used) {
            self.flushed = self.used;
            cx.count(Rare::CreditsHandedBack);
        }
    }

    /// Tops the credits up, and says whether it grew.
    pub fn renew(&mut self, cx: &mut impl CopyHost) -> bool {
        assert!(self.flushed <= self.used && self.used <= self.granted, "credits are overdrawn");
        // A primary keeps to the reserve's tiers only on the copies that it waits for. An operation gives
        // no room back until it is settled, so a group, which may stall, gets the last for one at a time.
        let tier = match cx.is_awaited() {
            false => Tier::Resends,
            true if cx.has_tail() => Tier::Upkeep,
            true => Tier::Freeing,
        };
        let window_end = self.flushed + cx.window();
        let is_fair = self.wanted <= window_end + u64::from(OBJECT_BLOCKS);
        let target = window_end.max(if is_fair { self.wanted } else { 0 });
        let grows = target > self.granted && cx.try_reserve(target - self.granted, tier);
        if grows {
            self.granted = target;
        }
        grows
    }

    pub fn end(self, cx: &mut impl CopyHost) {
        cx.release(self.granted - self.used);
    }
}
