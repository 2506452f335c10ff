//! How fast a shard's background work may go, by what its guests' commits feel of it.
//!
//! Invariant: the speed stays between [`SLOWEST`] and [`FASTEST`] whatever the delays are, so no load stops a
//! rebuild. Delays are compared only with the shard's own, so slow drives and long paths need no setting.

use std::time::Duration;

use holdfast_block::Time;

/// In units of each gate's usual rate. Even this keeps up with peak writes that are all to different objects.
pub const SLOWEST: f32 = 0.25;
const AT_FIRST: f32 = 0.5;
pub const FASTEST: f32 = 4.0;
const STEP_EVERY: Duration = Duration::from_millis(10);
const STEP_UP: f32 = 1.05;
const STEP_DOWN: f32 = 0.85;
/// After so long without any work or delay, the last one says nothing of the present.
const STALE_AFTER: Duration = Duration::from_millis(100);
/// How many times their calm mean they may take. A queue's slowest 1% grow faster than its mean.
const COMMITS_MAY_TAKE: f32 = 1.4;
/// These show the queues at a source, and at a shard that has just returned and leads no commits.
const FETCHES_MAY_TAKE: f32 = 1.5;
/// A larger write takes long by itself.
const COMMIT_BLOCKS: u32 = 8;

/// How many delays each mean is over.
const RECENT: f32 = 32.0;
const CALM: f32 = 1024.0;
const CALM_AT_SLOWEST: f32 = 8192.0;
/// In units of the calm mean. One failover is no queue.
const LONGEST_COUNTED: f32 = 4.0;

pub struct Steering {
    speed: f32,
    /// When some work last asked for the speed.
    worked_at: Option<Time>,
    step_at: Time,
    commits: Delays,
    fetches: Delays,
}

/// Means, in seconds.
#[derive(Default)]
struct Delays {
    recent: f32,
    calm: f32,
    /// Up to [`CALM`].
    count: f32,
    last_at: Time,
}

/// What background work was doing when a delay was noted.
#[derive(Clone, Copy)]
enum Beside {
    Nothing,
    Slowest,
    Faster,
}

impl Delays {
    fn note(&mut self, now: Time, took: Duration, beside: Beside) {
        (self.count, self.last_at) = (CALM.min(self.count + 1.0), now);
        let is_known = self.count > RECENT;
        let most = if is_known && self.calm > 0.0 { self.calm * LONGEST_COUNTED } else { f32::MAX };
        let took = took.as_secs_f32().min(most);
        self.recent += (took - self.recent) / self.count.min(RECENT);
        let over = match beside {
            _ if !is_known || self.recent < self.calm => self.count,
            Beside::Nothing => self.count,
            // The guests' own load may have risen. That must not keep a rebuild at its slowest for ever.
            Beside::Slowest => CALM_AT_SLOWEST,
            Beside::Faster => return,
        };
        self.calm += (if is_known { self.recent } else { took } - self.calm) / over;
    }

    fn are_recent(&self, now: Time) -> bool {
        self.count > 0.0 && now - self.last_at < STALE_AFTER
    }

    fn exceed(&self, now: Time, times_calm: f32) -> bool {
        self.are_recent(now) && self.recent > self.calm * times_calm
    }
}

impl Default for Steering {
    fn default() -> Self {
        let (commits, fetches, step_at) = Default::default();
        Self { speed: AT_FIRST, worked_at: None, step_at, commits, fetches }
    }
}

impl Steering {
    /// A guest's write, in a group that is led from here, has become durable on every copy.
    pub fn note_write(&mut self, now: Time, blocks: u32, took: Duration) {
        if blocks <= COMMIT_BLOCKS {
            self.commits.note(now, took, self.beside(now));
        }
    }

    pub fn note_fetch(&mut self, now: Time, took: Duration) {
        self.fetches.note(now, took, self.beside(now));
    }

    pub fn has_commits(&self, now: Time) -> bool {
        self.commits.are_recent(now)
    }

    /// For work that wants a turn now.
    pub fn speed(&mut self, now: Time) -> f32 {
        if matches!(self.beside(now), Beside::Nothing) {
            (self.speed, self.step_at) = (AT_FIRST, now + STEP_EVERY);
        }
        self.worked_at = Some(now);
        if now >= self.step_at {
            let is_felt = self.commits.exceed(now, COMMITS_MAY_TAKE)
                || self.fetches.exceed(now, FETCHES_MAY_TAKE);
            let step = if is_felt { STEP_DOWN } else { STEP_UP };
            self.speed = (self.speed * step).clamp(SLOWEST, FASTEST);
            self.step_at = now + STEP_EVERY;
        }
        self.speed
    }

    fn beside(&self, now: Time) -> Beside {
        match self.worked_at.filter(|&at| now - at < STALE_AFTER) {
            None => Beside::Nothing,
            Some(_) if self.speed <= SLOWEST => Beside::Slowest,
            Some(_) => Beside::Faster,
        }
    }
}

#[cfg(test)]
mod tests;
