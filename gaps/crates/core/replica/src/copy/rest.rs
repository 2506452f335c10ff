//! When a copy's timers must next be looked at.
//!
//! A busy shard ticks ten times in a heartbeat. To look at all its copies each time would be a pause as long
//! as a commit, although most of them are **at rest**: all is well, and they wait for nothing.
//!
//! Invariant: a copy that is not at rest is due at every tick, and any other once in each heartbeat.

use std::time::Duration;

use holdfast_block::{GroupId, Time};

#[derive(Default)]
pub struct Rest {
    is_resting: bool,
    /// Groups have their turns at different moments of the heartbeat.
    turn_at: Time,
    /// A heartbeat after its last input, which is when a primary tells its followers what is settled.
    quiet_at: Option<Time>,
}

impl Rest {
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.ends_at()
    }

    pub fn ends_at(&self) -> Time {
        match self.is_resting {
            true => self.quiet_at.map_or(self.turn_at, |at| at.min(self.turn_at)),
            false => Time(0),
        }
    }

    pub fn note_state(&mut self, is_resting: bool) {
        self.is_resting = is_resting;
    }

    pub fn note_input(&mut self, now: Time, heartbeat: Duration) {
        self.quiet_at = Some(now + heartbeat);
    }

    pub fn note_tick(&mut self, now: Time, heartbeat: Duration, group: GroupId) {
        let period = heartbeat.as_nanos() as u64;
        let phase = u64::from(group.0.wrapping_mul(0x9E37_79B9));
        self.turn_at = Time(now.0 + period - (now.0 + phase) % period);
        self.quiet_at.take_if(|at| now >= *at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(100);

    #[test]
    fn resting_copies_share_out_the_ticks_of_a_heartbeat() {
        let mut copies = Vec::from_iter((0..100).map(|group| (GroupId(group), Rest::default())));
        let mut tick = |number| {
            let now = Time(0) + HEARTBEAT / 10 * number;
            let mut due = 0;
            for (group, rest) in copies.iter_mut().filter(|(_, rest)| rest.is_due(now)) {
                rest.note_tick(now, HEARTBEAT, *group);
                rest.note_state(true);
                due += 1;
            }
            due
        };
        assert_eq!(tick(0), 100);
        let due = Vec::from_iter((1..=10).map(tick));
        assert!(due.iter().sum::<u32>() == 100 && due.iter().all(|&it| it < 20), "{due:?}");
    }

    #[test]
    fn a_copy_is_due_while_it_is_not_at_rest_and_a_heartbeat_after_its_last_input() {
        let (mut rest, quiet_at) = (Rest::default(), Time(5) + HEARTBEAT);
        rest.note_input(Time(5), HEARTBEAT);
        rest.note_tick(Time(1) + HEARTBEAT, HEARTBEAT, GroupId(0));
        assert!(rest.is_due(Time(4) + HEARTBEAT));
        rest.note_state(true);
        assert!(!rest.is_due(Time(4) + HEARTBEAT) && rest.is_due(quiet_at));
    }
}
