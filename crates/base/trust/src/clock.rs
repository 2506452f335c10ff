//! The time of day by which credentials run out.
//!
//! Invariant: it is never ahead of the machine's clock, and follows a jump forward only once that has
//! lasted a week. So a time source that goes wrong cuts off no running process, and a credential
//! that really runs out is still refused.

use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use crate::unix_time;

/// A jump can be right: the clock may have been behind when the process started.
const BELIEVED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
/// Both clocks are read in whole seconds.
const ROUNDING: u64 = 2;

struct SteadyClock {
    /// A time of day that is believed, and when it was that.
    anchor: (u64, Instant),
    ahead_since: Option<Instant>,
}

impl SteadyClock {
    fn read(&mut self, wall: u64, now: Instant) -> u64 {
        let steady = self.anchor.0 + (now - self.anchor.1).as_secs();
        if wall <= steady + ROUNDING {
            self.ahead_since = None;
        } else if now - *self.ahead_since.get_or_insert(now) < BELIEVED_AFTER {
            return steady;
        } else {
            (self.anchor, self.ahead_since) = ((wall, now), None);
        }
        wall
    }
}

/// Seconds since 1970. Jumps are measured from the first call.
pub(crate) fn steady_time() -> u64 {
    static CLOCK: LazyLock<Mutex<SteadyClock>> = LazyLock::new(|| {
        Mutex::new(SteadyClock { anchor: (unix_time(), Instant::now()), ahead_since: None })
    });
    CLOCK.lock().expect("no panic under this lock").read(unix_time(), Instant::now())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_forward_is_believed_only_once_it_has_lasted() {
        const DAY: u64 = 24 * 3600;
        let (began, start, jump) = (Instant::now(), 20_000 * DAY, 1000 * DAY);
        let mut clock = SteadyClock { anchor: (start, began), ahead_since: None };
        // The day, how far ahead the machine's clock is, and how much of that is believed.
        let days = [(1, 0, 0), (2, jump, 0), (8, 0, 0), (9, jump, 0), (15, jump, 0)];
        for (day, ahead, believed) in days.into_iter().chain([(16, jump, jump), (17, 0, 0)]) {
            let (truth, now) = (start + day * DAY, began + Duration::from_secs(day * DAY));
            assert_eq!(clock.read(truth + ahead, now), truth + believed, "day {day}");
        }
    }

    /// A process has only its first reading to go by, so every peer's credential seems to have run out.
    #[test]
    #[should_panic(expected = "a valid credential is taken for expired")]
    fn known_bug_a_process_that_starts_while_its_clock_is_ahead_refuses_its_peers() {
        const YEAR: u64 = 365 * 24 * 3600;
        let (began, truth) = (Instant::now(), 55 * YEAR);
        let (expires, wall) = (truth + YEAR, truth + 3 * YEAR);
        let mut clock = SteadyClock { anchor: (wall, began), ahead_since: None };
        let judged_at = clock.read(wall + 1, began + Duration::from_secs(1));
        assert!(judged_at <= expires, "a valid credential is taken for expired");
    }
}
