//! A larger share of a full funnel for a volume that has no backlog. Its guest waits for each answer before it
//! asks again, so a round of the line for each would stall it far longer than one that keeps many under way.
//!
//! Invariant: a volume gets at most [`FOR_ONE`] such turns for the price of one, so nobody else is starved.

use holdfast_block::{Time, VolumeId};
use rustc_hash::FxHashMap;

const FOR_ONE: u32 = 8;
/// Among so few volumes a round is short, and shares stay equal.
const FEW: usize = 8;

/// For each volume that has had a turn since the line was last empty: when, and how many in a row were free.
#[derive(Default)]
pub struct LoneTurns(FxHashMap<VolumeId, (Time, u32)>);

impl LoneTurns {
    /// Work that came at `since` has no backlog before it if its volume has had no turn since.
    pub fn is_free(&self, volume: VolumeId, since: Time) -> bool {
        self.0.len() > FEW
            && self.0.get(&volume).is_none_or(|&(last, free)| last < since && free + 1 < FOR_ONE)
    }

    pub fn note(&mut self, now: Time, volume: VolumeId, was_free: bool) {
        let (last, free) = self.0.entry(volume).or_default();
        (*last, *free) = (now, if was_free { *free + 1 } else { 0 });
    }

    pub fn forget(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 80 turns, if each request has waited for so many of its volume's own.
    fn free_turns((others, backlog): (u64, u64)) -> usize {
        let (mut turns, volume) = (LoneTurns::default(), VolumeId(0));
        (1..=others).for_each(|it| turns.note(Time(0), VolumeId(it), false));
        let take = |&turn: &u64| {
            let is_free = turns.is_free(volume, Time((turn - backlog) * 10 - 1));
            turns.note(Time(turn * 10), volume, is_free);
            is_free
        };
        (10..90).filter(take).count()
    }

    #[test]
    fn only_a_volume_without_a_backlog_has_free_turns_and_it_pays_for_some() {
        // Anybody's first is free.
        assert_eq!([(99, 0), (99, 1), (99, 5), (4, 0)].map(free_turns), [70, 1, 1, 0]);
    }
}
