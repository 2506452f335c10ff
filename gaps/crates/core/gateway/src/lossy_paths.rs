//! Which servers the lane reaches only over a path that loses many packets.
//!
//! Invariant: it takes several reports to convict a path, and it is convicted only while most others
//! are clean. If they are not, the fault is at the hypervisor, and no other primary would help.

use std::collections::BTreeMap;

use holdfast_block::Time;
use holdfast_map::ServerId;
use holdfast_wire::lateness::Losses;

/// A path's score rises by this for each packet that it loses, and falls by one for each that it is given.
const FOR_A_LOSS: i64 = 33;
const CONVICTING: i64 = 1000;
/// So one burst of losses, as in a short outage, convicts nothing.
const MOST_FOR_A_REPORT: i64 = 200;
/// A path that is avoided carries only a ping a second, so it is trusted after two clean minutes.
const MOST_WHILE_AVOIDED: i64 = 120;

#[derive(Default)]
pub struct LossyPaths(BTreeMap<ServerId, Path>);

#[derive(Default)]
struct Path {
    /// One for each direction.
    scores: [i64; 2],
    convicted_at: Option<Time>,
}

impl Path {
    fn score(&self) -> i64 {
        self.scores[0].max(self.scores[1])
    }
}

impl LossyPaths {
    pub fn hear(&mut self, now: Time, server: ServerId, losses: Losses) {
        let path = self.0.entry(server).or_default();
        let most = if path.convicted_at.is_some() { MOST_WHILE_AVOIDED } else { CONVICTING };
        let change = i64::from(losses.lost) * FOR_A_LOSS - i64::from(losses.packets);
        path.scores[usize::from(losses.towards_lane)] += change.min(MOST_FOR_A_REPORT);
        path.scores = path.scores.map(|it| it.clamp(0, most));
        match path.score() {
            0 => path.convicted_at = None,
            CONVICTING => self.convict(now, server),
            _ => {}
        }
    }

    fn convict(&mut self, now: Time, server: ServerId) {
        let is_clean = |it: &&Path| it.convicted_at.is_none() && it.score() < MOST_WHILE_AVOIDED;
        if self.0.values().filter(is_clean).count() * 2 >= self.0.len() {
            self.0.entry(server).and_modify(|it| it.convicted_at = Some(now));
        }
    }

    pub fn convicted_at(&self, server: ServerId) -> Option<Time> {
        self.0.get(&server)?.convicted_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each of so many reports, each server's path loses so many of 100 packets.
    fn convicted(paths: &mut LossyPaths, reports: usize, lost: [u32; 3]) -> [bool; 3] {
        for (server, lost) in (0..reports).flat_map(|_| (0..).zip(lost)) {
            paths.hear(
                Time(1),
                ServerId(server),
                Losses { towards_lane: true, packets: 100, lost },
            );
        }
        [0, 1, 2].map(|it| paths.convicted_at(ServerId(it)).is_some())
    }

    #[test]
    fn a_path_is_convicted_for_lasting_losses_that_are_its_own_until_they_end() {
        let paths = &mut LossyPaths::default();
        assert_eq!(convicted(paths, 2, [100, 0, 0]), [false; 3]);
        assert_eq!(convicted(paths, 100, [2, 1, 0]), [false; 3]);
        assert_eq!(convicted(paths, 5, [20, 1, 0]), [true, false, false]);
        assert_eq!(convicted(paths, 100, [5, 0, 0]), [true, false, false]);
        assert_eq!(convicted(paths, 2, [0; 3]), [false; 3]);
        assert_eq!(convicted(paths, 100, [20; 3]), [false; 3]);
    }
}
