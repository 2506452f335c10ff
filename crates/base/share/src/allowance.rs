//! The rate that a sender has earned, and may go on using whatever others do.
//!
//! Invariant: a rate is earned only by using it modestly while there is no queue, so all senders
//! together have earned no more than the cluster has shown that it can carry.

use std::time::Duration;

use holdfast_block::Time;

use crate::cost_of;

/// How often the earned rate is brought up to date.
const PERIOD: Duration = Duration::from_millis(250);
/// Rates are in cost for each second. Anybody has this one, of five small requests, but not beside a
/// queue: a lane's volumes together could fill a network with it.
const LEAST_RATE: f32 = 5.0 * cost_of(1) as f32;
const MOST_EARNED: f32 = 5000.0 * cost_of(1) as f32;
/// A sender may use this many times its earned rate, so that it can make up for a stall.
const HEADROOM: f32 = 2.0;
/// It may save up one small request, and its rate for this many seconds.
const SECONDS_SAVED: f32 = 0.05;
const LEAST_SAVED: f32 = cost_of(2) as f32;

#[derive(Default)]
pub struct Allowance {
    earned: f32,
    credit: f32,
    drawn_at: Time,
    period: Period,
}

/// The cost of its requests, of those that were modest or covered, and of the modest ones that met no queue.
#[derive(Default)]
struct Period {
    began: Time,
    all: u32,
    favoured: u32,
    unqueued: u32,
}

impl Allowance {
    /// Returns whether it covers a new request.
    pub fn draw(&mut self, now: Time, cost: u32, is_modest: bool, meets_queue: bool) -> bool {
        if now - self.period.began >= PERIOD {
            self.end_period(now);
        }
        let span = now - std::mem::replace(&mut self.drawn_at, now);
        let rate = if meets_queue { 0.0 } else { LEAST_RATE } + HEADROOM * self.earned;
        self.credit =
            (self.credit + rate * span.as_secs_f32()).min(LEAST_SAVED + rate * SECONDS_SAVED);
        let is_covered = cost as f32 <= self.credit;
        self.credit -= if is_covered { cost as f32 } else { 0.0 };
        self.period.all += cost;
        self.period.favoured += if is_covered || is_modest { cost } else { 0 };
        self.period.unqueued += if is_modest && !meets_queue { cost } else { 0 };
        is_covered
    }

    /// Beside a queue it can keep what it has earned, even through a lull, but it can earn no more.
    fn end_period(&mut self, now: Time) {
        let period =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let seconds = (now - period.began).as_secs_f32();
        let kept = self.earned.min(1.5 * period.favoured as f32 / seconds);
        let was_calm = period.unqueued >= period.all / 4 * 3;
        let used = if was_calm { period.unqueued as f32 / seconds } else { 0.0 };
        let shown = kept.max(used).min(MOST_EARNED);
        // It is earned within a second, and lost within a few.
        let pull = if shown > self.earned { 0.5 } else { (seconds / 2.0).min(1.0) };
        self.earned += (shown - self.earned) * pull;
    }
}
