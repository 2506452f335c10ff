//! Who is to be woken, and when.
//!
//! Invariant: an alarm is only a reminder to look. Its owner decides from its own state what is
//! due, so a stale or repeated alarm is harmless.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::ShardId;

/// One volume's stream to one group. `stripe` counts from the first that it has had in this attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamKey {
    pub volume: VolumeId,
    pub stripe: usize,
}

/// Whoever must start again when a group's primary moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RouteUser {
    Stream(StreamKey),
    Sealed(GroupId),
    Visit(VolumeId, GroupId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sleeper {
    Sealed(GroupId),
    Stream(StreamKey),
    Link(ShardId),
    Throttle(VolumeId),
    Visit(VolumeId),
    Attachment(VolumeId),
}

/// When its owner will next be woken, if ever.
#[derive(Default)]
pub struct Alarm(Option<Time>);

impl Alarm {
    /// Whether the alarm that rang for `at` is this one, rather than one that it replaced.
    pub fn take(&mut self, at: Time) -> bool {
        self.0.take_if(|due| *due == at).is_some()
    }
}

#[derive(Default)]
pub struct Timers {
    alarms: BinaryHeap<Reverse<(Time, Sleeper)>>,
}

impl Timers {
    /// Free when an earlier alarm is set, so a busy stream touches the heap once per alarm, not
    /// once per request.
    pub fn wake_by(&mut self, at: Time, sleeper: Sleeper, alarm: &mut Alarm) {
        if alarm.0.is_none_or(|due| at < due) {
            alarm.0 = Some(at);
            self.alarms.push(Reverse((at, sleeper)));
        }
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.alarms.peek().map(|Reverse((at, _))| *at)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<(Time, Sleeper)> {
        self.next_alarm().filter(|&at| at <= now)?;
        self.alarms.pop().map(|Reverse(alarm)| alarm)
    }
}
