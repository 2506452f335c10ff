//! The time of day by which credentials run out.
//!
//! Invariant: it is never ahead of the machine's clock, and follows a jump forward only once that has
//! lasted a week. So a time source that goes wrong cuts off no process, and a credential that really
//! runs out is still refused. A process that starts takes for a jump whatever lies more than a month
//! beyond the last time that it believed.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::unix_time;

const DAY: u64 = 24 * 3600;
/// A jump can be right: the clock may have been behind, or the machine switched off for long.
const BELIEVED_AFTER: Duration = Duration::from_secs(7 * DAY);
/// `status` warns for as long of a credential's end, so an error this large cuts off nobody who heeds that.
const LONGEST_STOP: u64 = 30 * DAY;
/// Both clocks are read in whole seconds.
const ROUNDING: u64 = 2;

struct SteadyClock {
    /// A time of day that is believed, and when it was that.
    anchor: (u64, Instant),
    /// How long the machine's clock had been ahead, and when.
    ahead_for: Option<(Duration, Instant)>,
    /// The latest time of day of which it had no doubt.
    trusted: u64,
}

/// What a process leaves for its next start. It counts in days, so that it seldom has to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Memory {
    trusted_day: u64,
    /// By the machine's clock, if that was ahead.
    doubted_since_day: Option<u64>,
}

impl SteadyClock {
    fn start(wall: u64, now: Instant, memory: Option<Memory>) -> Self {
        let trusted = memory.map_or(wall, |it| it.trusted_day.saturating_mul(DAY));
        let believed = wall.min(trusted.saturating_add(LONGEST_STOP + DAY));
        // Otherwise a command, or a process that is often restarted, would never come to believe it.
        let since = memory.and_then(|it| it.doubted_since_day);
        let ahead_for = since.and_then(|day| wall.checked_sub(day.checked_mul(DAY)?));
        let ahead_for = ahead_for.map(|seconds| (Duration::from_secs(seconds), now));
        Self { anchor: (believed, now), ahead_for, trusted }
    }

    fn read(&mut self, wall: u64, now: Instant) -> u64 {
        let steady = self.anchor.0 + (now - self.anchor.1).as_secs();
        if wall > steady + ROUNDING {
            let (before, at) = *self.ahead_for.get_or_insert((Duration::ZERO, now));
            if before + (now - at) < BELIEVED_AFTER {
                return steady;
            }
            self.anchor = (wall, now);
        }
        (self.ahead_for, self.trusted) = (None, self.trusted.max(wall));
        wall
    }

    fn memory(&mut self, wall: u64, now: Instant) -> Memory {
        self.read(wall, now);
        let since = |(before, at): (Duration, Instant)| {
            wall.saturating_sub((before + (now - at)).as_secs()) / DAY
        };
        Memory { trusted_day: self.trusted / DAY, doubted_since_day: self.ahead_for.map(since) }
    }
}

impl Memory {
    /// `None` if it is damaged, which is like a first start.
    pub fn parse(text: &str) -> Option<Self> {
        let mut days = text.split_whitespace().map(str::parse);
        let trusted_day = days.next()?.ok()?;
        Some(Self { trusted_day, doubted_since_day: days.next().transpose().ok()? })
    }

    pub fn text(self) -> String {
        let days = [self.trusted_day].into_iter().chain(self.doubted_since_day);
        days.map(|day| format!("{day}\n")).collect()
    }
}

fn with_clock<T>(memory: Option<Memory>, act: fn(&mut SteadyClock, u64, Instant) -> T) -> T {
    static CLOCK: Mutex<Option<SteadyClock>> = Mutex::new(None);
    let mut clock = CLOCK.lock().expect("no panic under this lock");
    let (wall, now) = (unix_time(), Instant::now());
    act(clock.get_or_insert_with(|| SteadyClock::start(wall, now, memory)), wall, now)
}

/// Seconds since 1970. Jumps are measured from the first call of this or of [`remember`].
pub(crate) fn steady_time() -> u64 {
    with_clock(None, SteadyClock::read)
}

/// What to leave for the next start. The first call is given what the last start left.
pub(crate) fn remember(left: Option<Memory>) -> Memory {
    with_clock(left, SteadyClock::memory)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 20_000 * DAY;
    const JUMP: u64 = 1000 * DAY;

    #[test]
    fn a_jump_forward_is_believed_only_once_it_has_lasted() {
        let began = Instant::now();
        let mut clock = SteadyClock::start(START, began, None);
        // The day, how far ahead the machine's clock is, and how much of that is believed.
        let days = [(1, 0, 0), (2, JUMP, 0), (8, 0, 0), (9, JUMP, 0), (15, JUMP, 0)];
        for (day, ahead, believed) in days.into_iter().chain([(16, JUMP, JUMP), (17, 0, 0)]) {
            let (truth, now) = (START + day * DAY, began + Duration::from_secs(day * DAY));
            assert_eq!(clock.read(truth + ahead, now), truth + believed, "day {day}");
        }
    }

    /// The days that a process believes, if it is started at each of these by the machine's clock.
    fn believed_at_starts<const N: usize>(days: [u64; N]) -> [u64; N] {
        let (now, mut file) = (Instant::now(), String::new());
        days.map(|day| {
            let wall = START + day * DAY;
            let mut clock = SteadyClock::start(wall, now, Memory::parse(&file));
            file = clock.memory(wall, now).text();
            (clock.read(wall, now) - START) / DAY
        })
    }

    #[test]
    fn a_process_that_starts_while_its_clock_is_ahead_does_not_refuse_its_peers() {
        assert_eq!(believed_at_starts([0, 1000, 1000, 1006, 7, 2000]), [0, 31, 31, 31, 7, 38]);
    }

    #[test]
    fn time_that_really_passes_between_starts_is_believed() {
        assert_eq!(
            believed_at_starts([0, 30, 60, 160, 163, 167, 168]),
            [0, 30, 60, 91, 91, 167, 168]
        );
    }

    /// A power cut can reset a machine's clock to 1970.
    #[test]
    fn a_clock_that_was_behind_does_not_make_the_true_time_a_jump() {
        let (now, mut clock) = (Instant::now(), SteadyClock::start(START, Instant::now(), None));
        let memory = SteadyClock::start(0, now, Some(clock.memory(START, now))).memory(0, now);
        assert_eq!(SteadyClock::start(START, now, Some(memory)).read(START, now), START);
    }
}
