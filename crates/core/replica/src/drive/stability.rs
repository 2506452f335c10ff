//! Damping a drive that is dropped again and again.
//!
//! Invariant: the first drop costs no rest, each further one doubles it up to a bound, and time
//! without a drop wipes the slate. A group that has no other second copy ignores the rest.

use holdfast_block::Time;

use crate::config::Timing;

/// The first rest, of 3.6 s, gives managers time to find out whether the drive limps.
const SKIPPED_DOUBLINGS: u32 = 2;
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Stability {
    strikes: u32,
    last_strike: Option<Time>,
}

impl Stability {
    /// One of the drive's copies stopped being counted while it ran. Returns when it may be again.
    pub fn handle_drop(&mut self, now: Time, timing: &Timing) -> Time {
        let longest_rest = timing.silence * (1 << MAX_DOUBLINGS);
        match self.last_strike.map(|last| now - last) {
            // One fault drops the drive from all its groups.
            Some(since) if since < timing.silence => {}
            Some(since) if since < longest_rest * 4 => {
                (self.strikes, self.last_strike) = (self.strikes + 1, Some(now));
            }
            _ => (self.strikes, self.last_strike) = (0, Some(now)),
        }
        match self.strikes {
            0 => now,
            strikes => {
                now + timing.silence * (1 << (strikes + SKIPPED_DOUBLINGS).min(MAX_DOUBLINGS))
            }
        }
    }
}
