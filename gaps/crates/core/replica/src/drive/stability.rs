//! Damping a drive that is dropped again and again.
//!
//! Invariant: the first drop costs no rest, each further one doubles it up to a bound, and time
//! without a drop wipes the slate. A group that has no other second copy ignores the rest.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, Time};

use crate::config::Timing;

/// The first rest, of 3.6 s, gives managers time to find out whether the drive limps.
const SKIPPED_DOUBLINGS: u32 = 2;
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Stability {
    strikes: u32,
    last_strike: Option<Time>,
    /// Those that have dropped it since.
    groups: BTreeSet<GroupId>,
}

impl Stability {
    /// One of the drive's copies stopped being counted while it ran. Returns when it may be again.
    pub fn handle_drop(&mut self, now: Time, group: GroupId, timing: &Timing) -> Time {
        let longest_rest = timing.silence * (1 << MAX_DOUBLINGS);
        match self.last_strike.map(|last| now - last) {
            // One fault drops the drive from all its groups, but from each only once.
            Some(since) if since < timing.silence && !self.groups.contains(&group) => {}
            Some(since) if since < longest_rest * 4 => {
                (self.strikes, self.last_strike) = (self.strikes + 1, Some(now));
                self.groups.clear();
            }
            _ => *self = Self { last_strike: Some(now), ..Self::default() },
        }
        self.groups.insert(group);
        match self.strikes {
            0 => now,
            strikes => {
                now + timing.silence * (1 << (strikes + SKIPPED_DOUBLINGS).min(MAX_DOUBLINGS))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_rests_once_one_group_has_dropped_it_twice_however_quickly() {
        let (mut stability, timing) = (Stability::default(), Timing::default());
        let mut rest_after = |ticks, group| {
            let now = Time(0) + timing.tick() * ticks;
            stability.handle_drop(now, GroupId(group), &timing) - now
        };
        assert!(rest_after(0, 1).is_zero() && rest_after(1, 2).is_zero());
        let rest = rest_after(30, 1);
        assert!(rest > timing.silence);
        assert_eq!(rest_after(31, 2), rest, "the same fault");
    }
}
