//! Whether a lane holds the queue that all its work meets short.
//!
//! Invariant: it does so only after a long queue has stood, and only while that costs little. A full
//! wire carries as much with a short queue. A path that is slow for any other reason carries far less.

use std::time::Duration;

use holdfast_block::Time;

/// For how long a long queue stands before it is taken for an overload's, and for none of the gateways' making.
const BEGINS_AFTER: Duration = Duration::from_millis(50);
const DRAINS_WITHIN: Duration = Duration::from_millis(700);
const RATE_OVER: Duration = Duration::from_millis(100);
const PEAK_OVER: Duration = Duration::from_secs(2);
const HELD_FOR: Duration = Duration::from_millis(400);
const FUTILE_FOR: Duration = Duration::from_secs(5);
/// A hold that has carried enough for so long has shown that the wire is full. If it then carries less, others
/// are using the wire or a machine has stalled, and to let go would overflow it. So it outlasts a longer dip.
const PROVEN_AFTER: Duration = Duration::from_secs(1);
const LONGEST_DIP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Overload {
    state: State,
    /// The cost of the work that it could have held back, answered in about the last [`RATE_OVER`].
    carried: f32,
    /// The most that this has lately been. Just after a stall it is too low to judge by.
    peak: f32,
    answered_at: Time,
    /// When the present hold began, and when it last carried enough.
    began: Time,
    sound_at: Time,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Clear,
    /// It goes on while work is waiting, and at least `enough` is carried.
    Held {
        enough: f32,
        until: Time,
    },
    Futile {
        until: Time,
    },
}

impl Overload {
    pub fn is_held(&self, now: Time) -> bool {
        matches!(self.state, State::Held { until, .. } if now < until)
    }

    fn outlasts_a_dip(&self, now: Time) -> bool {
        self.sound_at - self.began >= PROVEN_AFTER && now - self.sound_at < LONGEST_DIP 
    }

    /// A long queue has `stood` so long on its path.
    pub fn note_answer(&mut self, now: Time, cost: u32, stood: Duration, is_waiting: bool) {
        let span = now - std::mem::replace(&mut self.answered_at, now);
        self.carried = self.carried / (1.0 + span.div_duration_f32(RATE_OVER)) + cost as f32;
        self.peak = self.carried.max(self.peak / (1.0 + span.div_duration_f32(PEAK_OVER)));
        let held = |enough| State::Held { enough, until: now + HELD_FOR };
        self.state = match self.state {
            State::Clear if (BEGINS_AFTER..DRAINS_WITHIN).contains(&stood) => {
                (self.began, self.sound_at) = (now, now);
                held(self.peak / 3.0)
            }
            State::Held { enough, .. }
                if is_waiting && self.carried >= enough && stood < DRAINS_WITHIN =>
            {
                self.sound_at = now;
                held(enough)
            }
            State::Held { enough, .. } if is_waiting && self.outlasts_a_dip(now) && std::env::var("OLD").is_err() && (stood < DRAINS_WITHIN || std::env::var("STOOD").is_err()) && (stood.is_zero() || std::env::var("QUICK").is_err()) => held(enough),
            // One lost packet stops a link for 200 ms, so a short dip says nothing.
            State::Held { until, .. } if is_waiting && now >= until => {
                eprintln!("{}", format!("TRU {} {} {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), cost, stood.as_millis()));
                State::Futile { until: until + FUTILE_FOR }
            }
            State::Held { until, .. } | State::Futile { until } if now >= until => State::Clear,
            same => same,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Whether it holds after each stretch, of so many milliseconds with an answer every so many. Work is always waiting.
    fn holds<const N: usize>(stretches: [(u32, u32); N]) -> [bool; N] {
        let (mut overload, mut now) = (Overload::default(), Time(0));
        let mut run = |(length, gap): (u32, u32), stood| {
            for _ in 0..length / gap {
                now = now + MS * gap;
                overload.note_answer(now, 4, stood, true);
            }
            overload.is_held(now)
        };
        assert!(!run((1000, 1), Duration::ZERO) && run((1, 1), BEGINS_AFTER));
        stretches.map(|it| run(it, Duration::ZERO))
    }

    #[test]
    fn a_hold_that_has_proved_itself_outlasts_a_flood_of_other_traffic_and_a_stall() {
        assert_eq!(holds([(1500, 1), (2000, 10), (200, 1), (600, 600), (200, 1)]), [true; 5]);
    }

    #[test]
    fn a_hold_that_carries_little_ends_at_once_if_it_is_new_and_within_seconds_if_not() {
        assert_eq!(holds([(300, 1), (700, 10)]), [true, false]);
        assert_eq!(holds([(10_000, 1), (3700, 10)]), [true, false]);
    }
}
