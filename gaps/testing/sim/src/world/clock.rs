//! Invariant: a machine's clock never goes backwards, and agrees with nobody else's.

use holdfast_block::Time;

use crate::dice::Dice;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    born: Time,
    reading_at_birth: u64,
    thousandths: u64,
}

impl Clock {
    /// It may begin near zero, as after a boot, or far from it.
    pub fn draw(dice: &mut Dice, now: Time, skew: u64) -> Self {
        let thousandths = dice.pick(&[1000 - skew, 1000, 1000 + skew]);
        Self { born: now, reading_at_birth: dice.scale(1, 1 << 52), thousandths }
    }

    pub fn read(&self, now: Time) -> Time {
        Time(self.reading_at_birth + (now.0 - self.born.0) * self.thousandths / 1000)
    }

    /// The first true time at which it shows `reading`.
    pub fn when(&self, reading: Time) -> Time {
        let ticks = reading.0.saturating_sub(self.reading_at_birth);
        Time(self.born.0 + ticks.saturating_mul(1000).div_ceil(self.thousandths))
    }
}
