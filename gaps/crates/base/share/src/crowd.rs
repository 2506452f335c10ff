//! Who has lately used something: whether anybody is waiting for it, and how many are flooding it.
//!
//! Invariant: both take the same few bytes however many there are, and forget by themselves.

use std::time::Duration;

use holdfast_block::{Time, VolumeId};

const MEMORY: Duration = Duration::from_millis(250);
/// A flood's first requests look light. So a spell of them is remembered only for as long as it has
/// lasted, and this much more.
const LEAST_MEMORY: Duration = Duration::from_millis(10);
const SPELL_ENDS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Crowd {
    /// The last two volumes to have made a light request, and until when that counts. The latest is first.
    light: [Option<(VolumeId, Time)>; 2],
    spell_began: Time,
}

impl Crowd {
    pub fn note_light(&mut self, now: Time, volume: VolumeId) {
        if self.light[0].is_none_or(|(_, until)| now - until > SPELL_ENDS_AFTER) {
            self.spell_began = now;
        }
        if self.light[0].is_some_and(|(latest, _)| latest != volume) {
            self.light[1] = self.light[0];
        }
        self.light[0] = Some((volume, now + MEMORY.min(now - self.spell_began + LEAST_MEMORY)));
    }

    pub fn is_present(&self, now: Time) -> bool {
        self.light[0].is_some_and(|(_, until)| now < until)
    }

    /// Whether that volume's bulk work would be in another's way.
    pub fn surrounds(&self, now: Time, volume: VolumeId) -> bool {
        self.light.iter().flatten().any(|&(light, until)| light != volume && now < until)
    }
}

/// Counts the different senders of late. It misses a few once there are dozens, and stops at 128.
#[derive(Default)]
pub struct Census {
    /// A bit for each sender: in the last period, and so far in this one.
    seen: [u128; 2],
    period: u64,
}

impl Census {
    pub fn note(&mut self, now: Time, sender: [u64; 2]) {
        const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
        let hash =
            sender[0].wrapping_add(sender[1].wrapping_mul(SPREAD) >> 32).wrapping_mul(SPREAD);
        (self.seen, self.period) = (self.seen_at(now), period_of(now));
        self.seen[1] |= 1 << (hash >> 57);
    }

    pub fn count(&self, now: Time) -> u8 {
        let [earlier, latest] = self.seen_at(now);
        (earlier | latest).count_ones() as u8
    }

    fn seen_at(&self, now: Time) -> [u128; 2] {
        match period_of(now).saturating_sub(self.period) {
            0 => self.seen,
            1 => [self.seen[1], 0],
            _ => [0; 2],
        }
    }
}

fn period_of(now: Time) -> u64 {
    now.0 / (MEMORY.as_nanos() as u64 / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volumes_own_requests_neither_make_a_crowd_nor_hide_one() {
        let (mut crowd, [own, other]) = (Crowd::default(), [1, 2].map(VolumeId));
        crowd.note_light(Time(0), own);
        assert!(!crowd.surrounds(Time(1), own));
        [other, own, own].into_iter().for_each(|it| crowd.note_light(Time(1), it));
        assert!(crowd.surrounds(Time(2), own) && !crowd.surrounds(Time(1) + MEMORY, own));
    }

    #[test]
    fn a_census_counts_each_sender_once_and_forgets() {
        let mut census = Census::default();
        (0..100).for_each(|it| census.note(Time(it), [it % 20, 7]));
        assert_eq!((census.count(Time(100)), census.count(Time(0) + MEMORY)), (20, 0));
    }
}
