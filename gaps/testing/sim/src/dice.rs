//! Invariant: this is the simulator's only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::SampleUniform;
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn word(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.0.random_bool(chance.min(1.0))
    }

    pub fn within<T: SampleUniform + PartialOrd>(&mut self, range: RangeInclusive<T>) -> T {
        self.0.random_range(range)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> T {
        let mut left = self.within(1..=choices.iter().map(|(_, weight)| weight).sum());
        let chosen = choices.iter().find(|(_, weight)| {
            left = left.saturating_sub(*weight);
            left == 0
        });
        chosen.expect("the weights add up").0
    }

    /// Every order of magnitude in the range is about as likely. In integers, so that a seed means
    /// the same on every platform.
    pub fn scale(&mut self, least: u64, most: u64) -> u64 {
        let most = most.max(least);
        let bits = self.within(least.ilog2()..=most.ilog2());
        self.within(least.max(1 << bits)..=most.min((2 << bits) - 1))
    }

    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_nanos(self.scale(least.as_nanos() as u64, most.as_nanos() as u64))
    }
}

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
