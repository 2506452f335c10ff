//! Machines of uneven speed, whose networks hesitate now and then. The first is much the slowest.
//!
//! Invariant: nothing is broken and nothing is lost, and no machine's speed changes.

use super::guests::Mood;
use super::network::Port;
use super::{Fleet, Story};
use crate::dice::{micros, millis};
use crate::world::Core;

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
        let churns = [Mood::Committing, Mood::Peak].map(|mood| story.pass_with_jitter(mood));
        story.verdict()?;
        Ok(churns)
    }
}

impl Story<'_> {
    /// Ten times a second, each machine's network stops. A stop that is twice as long is half as likely.
    fn pass_with_jitter(&mut self, mood: Mood) -> Churn {
        let (changes, let_back) = (self.world.costs.group_changes, self.copies_let_back());
        self.set_mood(mood);
        for _ in 0..30 {
            let world = &mut self.world;
            for port in &mut world.ports {
                port.stop(world.now, millis(100) / world.dice.within(1..=100) as u32);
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
