//! An operator's limits on a volume's requests and bytes each second.
//!
//! Invariant: over any span, a guest that heeds `Lane::has_room` gets at most what the limits allow
//! for that span and [`SLACK`] more, plus one request and its credit for a burst. It never passes
//! its burst rate by more than that slack. What visitors read counts too, and adds one more request.

use std::num::NonZeroU64;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::RateLimits;

use crate::Request;
use crate::timers::Alarm;

/// How much unused time any volume may save up.
const SLACK: Duration = Duration::from_millis(100);

/// When all that was let through will have been paid for, at the sustained rate and at the highest.
#[derive(Clone, Copy, Default)]
struct Meter {
    sustained: Time,
    peak: Time,
}

#[derive(Default)]
pub struct Throttle {
    requests: Meter,
    bytes: Meter,
    /// When a visitor's last request, and all before it, will have been paid for.
    visitors: Time,
    pub alarm: Alarm,
}

impl Throttle {
    pub fn opens_at(&self) -> Time {
        let Self { requests, bytes, .. } = self;
        requests.sustained.max(requests.peak).max(bytes.sustained).max(bytes.peak)
    }

    /// A visitor asks only now and then, so beside a busy guest it would never find the throttle open.
    /// It waits only for what was owed after its own last request. So the two take turns.
    pub fn opens_to_visitors_at(&self) -> Time {
        self.visitors
    }

    pub fn note_visitor(&mut self) {
        self.visitors = self.opens_at();
    }

    /// Flushes are free: a hypervisor sends hundreds a second that have nothing to do.
    pub fn charge(&mut self, now: Time, limits: RateLimits, request: &Request) {
        let bytes = match request {
            Request::Flush => return,
            Request::Read { length, .. } => u64::from(*length),
            Request::Write { data, .. } => data.len() as u64,
            Request::Zero { .. } | Request::Status { .. } | Request::Changes { .. } => 0,
        };
        let seconds = limits.seconds_of_burst();
        self.requests.pay(now, 1, limits.iops, (*limits.burst_iops, seconds));
        self.bytes.pay(
            now,
            bytes,
            limits.bytes_per_second,
            (*limits.burst_bytes_per_second, seconds),
        );
    }

    /// What was owed at the old price is forgiven, so that a raised limit takes hold at once.
    pub fn forgive(&mut self, now: Time) {
        for meter in [&mut self.requests, &mut self.bytes] {
            *meter = Meter { sustained: meter.sustained.min(now), peak: meter.peak.min(now) };
        }
        self.visitors = self.visitors.min(now);
    }
}

impl Meter {
    fn pay(
        &mut self,
        now: Time,
        amount: u64,
        rate: Option<NonZeroU64>,
        (burst_rate, seconds): (Option<NonZeroU64>, u64),
    ) {
        let Some(rate) = rate else { return };
        let mut most_saved = SLACK.as_nanos() as u64;
        if let Some(burst_rate) = burst_rate {
            advance(&mut self.peak, now, amount, burst_rate, most_saved);
            let excess = burst_rate.get().saturating_sub(rate.get()) as f64 / rate.get() as f64;
            most_saved = most_saved.saturating_add((excess * seconds as f64 * 1e9) as u64);
        }
        advance(&mut self.sustained, now, amount, rate, most_saved);
    }
}

fn advance(paid_at: &mut Time, now: Time, amount: u64, rate: NonZeroU64, most_saved_ns: u64) {
    let from = paid_at.0.max(now.0.saturating_sub(most_saved_ns));
    *paid_at = Time(from + (amount * 1_000_000_000).div_ceil(rate.get()));
}

#[test]
fn a_burst_lasts_its_time_and_is_earned_again_by_resting() {
    let [iops, burst, seconds] = [100, 300, 2].map(NonZeroU64::new);
    let limits = RateLimits {
        iops,
        burst_iops: burst.into(),
        burst_seconds: seconds.into(),
        ..RateLimits::default()
    };
    let mut throttle = Throttle::default();
    let mut flood = |second: u64| {
        let (mut now, mut count) = (Time(second * 1_000_000_000), 0);
        while now.max(throttle.opens_at()) < Time((second + 1) * 1_000_000_000) {
            now = now.max(throttle.opens_at());
            throttle.charge(now, limits, &Request::Read { offset: 0, length: 4096 });
            count += 1;
        }
        (count + 5) / 10 * 10
    };
    assert_eq!([100, 101, 102, 103].map(&mut flood), [330, 280, 100, 100]);
    assert_eq!([105, 106].map(&mut flood), [200, 100]);
}
