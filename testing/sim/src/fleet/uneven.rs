//! Machines of uneven speed, whose networks hesitate now and then. The first is much the slowest.
//!
//! Invariant: nothing is broken and nothing is lost, and no machine's speed changes.

use std::time::Duration;

use super::guests::Mood;
use super::network::Port;
use super::{Fleet, Story};
use crate::dice::{micros, millis};
use crate::world::Core;

/// In each tenth of a second, each machine's network stops for 100 ms divided by its number here.
/// They were drawn once, so that a change to the product cannot draw others: journal/uneven-machines.md.
const STOPS: [[u32; 9]; 60] = [
    [24, 21, 57, 88, 39, 13, 51, 16, 45],
    [37, 26, 13, 61, 21, 99, 97, 97, 82],
    [97, 47, 28, 77, 99, 72, 35, 47, 52],
    [59, 43, 33, 44, 62, 86, 19, 99, 63],
    [54, 69, 30, 20, 31, 50, 43, 73, 56],
    [99, 96, 55, 54, 88, 46, 9, 96, 63],
    [6, 68, 63, 99, 13, 9, 40, 4, 36],
    [81, 37, 81, 33, 67, 87, 85, 17, 9],
    [32, 32, 98, 6, 24, 29, 39, 100, 39],
    [87, 17, 62, 9, 17, 92, 30, 51, 92],
    [81, 28, 21, 92, 82, 22, 94, 27, 44],
    [56, 76, 86, 85, 80, 10, 7, 6, 18],
    [23, 44, 27, 56, 51, 15, 8, 63, 19],
    [95, 8, 69, 21, 67, 25, 70, 52, 6],
    [26, 45, 3, 19, 49, 93, 48, 71, 36],
    [62, 2, 68, 90, 1, 43, 7, 96, 98],
    [66, 70, 57, 3, 41, 7, 79, 85, 98],
    [9, 39, 60, 97, 81, 56, 83, 33, 52],
    [86, 55, 33, 35, 39, 88, 96, 64, 13],
    [44, 12, 33, 58, 83, 81, 80, 52, 44],
    [37, 98, 68, 75, 72, 20, 80, 19, 74],
    [95, 6, 52, 66, 75, 89, 14, 72, 8],
    [62, 90, 76, 19, 33, 8, 51, 56, 17],
    [98, 7, 18, 64, 83, 76, 75, 62, 16],
    [2, 53, 32, 24, 69, 35, 9, 67, 45],
    [62, 68, 77, 68, 23, 67, 32, 36, 7],
    [5, 96, 51, 13, 33, 57, 40, 9, 8],
    [38, 49, 22, 93, 90, 40, 85, 81, 65],
    [35, 18, 31, 42, 45, 53, 36, 10, 93],
    [46, 84, 67, 33, 81, 97, 17, 58, 23],
    [44, 14, 22, 43, 73, 89, 80, 24, 44],
    [68, 63, 9, 55, 61, 48, 25, 70, 38],
    [12, 93, 10, 89, 50, 10, 94, 48, 21],
    [4, 59, 91, 87, 71, 26, 74, 44, 11],
    [46, 59, 80, 53, 48, 87, 60, 38, 73],
    [3, 27, 53, 91, 45, 39, 17, 67, 17],
    [47, 98, 63, 29, 47, 79, 53, 47, 63],
    [96, 85, 63, 96, 5, 62, 9, 36, 23],
    [30, 35, 35, 39, 54, 3, 77, 81, 100],
    [95, 48, 26, 25, 90, 40, 63, 41, 5],
    [73, 18, 33, 16, 6, 7, 49, 95, 40],
    [87, 21, 98, 54, 75, 88, 84, 8, 76],
    [90, 65, 53, 9, 82, 71, 76, 81, 98],
    [15, 61, 86, 39, 44, 22, 89, 13, 71],
    [71, 6, 82, 10, 21, 34, 8, 30, 25],
    [3, 27, 2, 53, 11, 15, 66, 89, 27],
    [70, 26, 66, 49, 44, 84, 3, 66, 82],
    [99, 56, 14, 59, 26, 52, 28, 74, 23],
    [60, 86, 71, 89, 67, 77, 95, 72, 36],
    [4, 47, 5, 90, 37, 26, 40, 55, 20],
    [19, 34, 94, 1, 71, 77, 100, 78, 98],
    [52, 30, 81, 61, 2, 19, 63, 38, 4],
    [88, 81, 74, 73, 23, 79, 52, 14, 73],
    [20, 75, 49, 77, 26, 57, 43, 81, 79],
    [89, 3, 19, 27, 41, 50, 13, 91, 42],
    [12, 1, 5, 88, 6, 86, 63, 88, 61],
    [40, 93, 82, 50, 51, 44, 35, 65, 64],
    [56, 26, 94, 18, 12, 45, 3, 62, 52],
    [77, 90, 54, 2, 7, 66, 74, 64, 57],
    [44, 56, 72, 53, 41, 61, 88, 68, 90],
];

/// A server that is silent for 75 ms while others answer may rightly be dropped.
const ALWAYS_BORNE: Duration = Duration::from_millis(70);

/// What the groups did in a stretch of load.
#[derive(Debug)]
pub struct Churn {
    pub changes: usize,
    pub copies_let_back: u64,
}

impl Fleet {
    /// First under a load that all machines can carry, and then under one that is too much for the slowest.
    pub fn simulate_uneven(self) -> Result<[Churn; 2], String> {
        let tell = &mut |_: &_| {};
        let mut story = Story::begin(self, tell)?;
        story.limit_networks(40_000);
        story.world.ports[0] = Port::new(micros(111));
        let stretches = [
            (Mood::Committing, &STOPS[..30], Some(ALWAYS_BORNE)),
            (Mood::Peak, &STOPS[30..], None),
        ];
        let churns =
            stretches.map(|(mood, tenths, most)| story.pass_with_jitter(mood, tenths, most));
        story.verdict()?;
        Ok(churns)
    }
}

impl Story<'_> {
    /// Ten times a second, each machine's network stops. A stop that is twice as long is half as likely.
    fn pass_with_jitter(
        &mut self,
        mood: Mood,
        tenths: &[[u32; 9]],
        most: Option<Duration>,
    ) -> Churn {
        let (changes, let_back) = (self.world.costs.group_changes, self.copies_let_back());
        self.set_mood(mood);
        for stops in tenths {
            let world = &mut self.world;
            for (port, divisor) in world.ports.iter_mut().zip(stops.iter().copied().cycle()) {
                port.stop(world.now, millis(100) / divisor, most);
            }
            world.run_for(millis(100));
        }
        Churn {
            changes: self.world.costs.group_changes - changes,
            copies_let_back: self.copies_let_back() - let_back,
        }
    }

    fn copies_let_back(&self) -> u64 {
        let counts = self.world.processes.iter().flat_map(|process| match &process.core {
            Some(Core::Shard(shard)) => shard.rare_paths(),
            _ => Vec::new(),
        });
        counts.filter(|it| it.0 == "joiner counted").map(|it| it.1).sum()
    }
}
