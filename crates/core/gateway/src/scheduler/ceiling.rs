//! How wide a funnel may be on a network that drops packets before it delays them.
//!
//! Invariant: it falls only while most of the lane's connections lose many packets, so no one server's link lowers it.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::lateness::Losses;

/// A connection is lossy if it loses one packet in so many. A bad cable loses fewer, and sending less would not help.
const ONE_IN: u32 = 12;
/// The share of lossy reports is a mean over about so many.
const REPORTS: f32 = 6.0;
/// It halves at most so often, and doubles again far more slowly, since reports are a second or two old.
const HALVES_EVERY: Duration = Duration::from_millis(300);
const DOUBLES_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Ceiling {
    lossy: f32,
    /// When it last fell, and to what.
    fell: Option<(Time, f32)>,
}

impl Ceiling {
    pub fn get(&self, now: Time) -> f32 {
        let risen = |(at, to): (Time, f32)| to * (now - at).div_duration_f32(DOUBLES_EVERY).exp2();
        self.fell.map_or(f32::MAX, risen).min(f32::MAX)
    }

    /// So much is on its way at present. It falls no lower than `least`.
    pub fn hear(&mut self, now: Time, losses: Losses, in_flight: u32, least: u32) {
        let is_lossy = losses.lost.saturating_mul(ONE_IN) > losses.packets;
        self.lossy += (f32::from(is_lossy) - self.lossy) / REPORTS;
        if is_lossy && self.lossy > 0.6 && self.fell.is_none_or(|it| now - it.0 >= HALVES_EVERY) {
            self.fell = Some((now, (self.get(now).min(in_flight as f32) / 2.0).max(least as f32)));
        }
    }

    pub fn has_just_fallen(&self, now: Time) -> bool {
        self.fell.is_some_and(|it| now - it.0 < DOUBLES_EVERY * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds in which each of three servers has reported so many of 100 packets lost.
    fn ceiling_after(lost: [u32; 3]) -> (Ceiling, Time) {
        let (mut ceiling, mut now) = (Ceiling::default(), Time(0));
        for lost in lost.into_iter().cycle().take(30) {
            now = now + Duration::from_millis(333);
            ceiling.hear(now, Losses { towards_lane: true, packets: 100, lost }, 500, 4);
        }
        (ceiling, now)
    }

    #[test]
    fn it_falls_only_for_heavy_losses_on_most_paths_and_rises_again() {
        for lost in [[90, 0, 0], [5; 3]] {
            let (ceiling, now) = ceiling_after(lost);
            assert_eq!(ceiling.get(now), f32::MAX);
        }
        let (ceiling, now) = ceiling_after([20; 3]);
        assert_eq!([0, 30].map(|it| ceiling.get(now + Duration::from_secs(it))), [4.0, 4096.0]);
    }
}
