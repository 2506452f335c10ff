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

#[derive(Default)]
pub struct Overload {
    state: State,
    /// The cost of the work that it could have held back, answered in about the last [`RATE_OVER`].
    carried: f32,
    /// The most that this has lately been. Just after a stall it is too low to judge by.
    peak: f32,
    answered_at: Time,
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
holdfast_block::trial::knob(1) == 0 && matches!(self.state, State::Held { until, .. } if now < until)
    }

    /// A long queue has `stood` so long on its path.
    pub fn note_answer(&mut self, now: Time, cost: u32, stood: Duration, is_waiting: bool) {
        let span = now - std::mem::replace(&mut self.answered_at, now);
        self.carried = self.carried / (1.0 + span.div_duration_f32(RATE_OVER)) + cost as f32;
        self.peak = self.carried.max(self.peak / (1.0 + span.div_duration_f32(PEAK_OVER)));
        let held = |enough| State::Held { enough, until: now + HELD_FOR };
        self.state = match self.state {
            State::Clear if (BEGINS_AFTER..DRAINS_WITHIN).contains(&stood) => held(self.peak / 3.0),
            State::Held { enough, .. }
                if is_waiting && self.carried >= enough && stood < DRAINS_WITHIN =>
            {
                held(enough)
            }
            // One lost packet stops a link for 200 ms, so a short dip says nothing.
            State::Held { until, .. } if is_waiting && now >= until => {
                State::Futile { until: until + FUTILE_FOR }
            }
            State::Held { until, .. } | State::Futile { until } if now >= until => State::Clear,
            same => same,
        };
    }
}
