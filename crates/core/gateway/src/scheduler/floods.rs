//! The lane's own gates, which busy and bulk work pass while it is in somebody's way.
//!
//! Invariant: they allow little more than a light request usually takes, and a flood's own queue never becomes that usual time.

use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_map::ShardId;
use holdfast_share::{Baseline, Census, Terms, Turn, cost_of};

use super::gate::{Direction, Gate};
use crate::flow::Class;

/// Where answers usually take longer than this, the same rate keeps more work outstanding.
const QUICK_ANSWER: Duration = Duration::from_micros(600);
/// The same for the latest answers. The lane's gates let no flood delay them so long.
const SLOW_ANSWER: Duration = Duration::from_micros(1500);
/// Bulk work's guarantee grows with that up to so many times. Beyond, it must show that it makes no queue.
const MOST_SLOWNESS: f32 = 4.0;
/// A lane's busy work is guaranteed what so many shards would give it, and its bulk work what one would.
const MOST_SHARDS: f32 = 2.0;
/// Lanes that share a shard all hear the same good news, so each grows to only so many times its guarantee.
const MOST_GROWTH: f32 = 4.0;
/// The time of a larger message says more of its size than of the path.
const MOST_TYPICAL: u32 = cost_of(8);
/// Busy work is guaranteed this many times what bulk work is.
const BUSY_WINDOWS: u32 = 4;

pub struct Floods {
    pub busy: [Gate; 2],
    pub bulk: [Gate; 2],
    bulk_window: u32,
    /// Until the drives have done.
    baselines: [Baseline; 2],
    /// The mean of the last dozen or so of those that were no bulk work, with whatever queue they met.
    latest: [Duration; 2],
    /// The pairs of volume and shard between which the lane has bulk work.
    pairs: Census,
}

impl Floods {
    pub fn new(bulk_window: u32) -> Self {
        let (busy, bulk) = (Gate::pair(bulk_window * BUSY_WINDOWS), Gate::pair(bulk_window));
        let (baselines, latest, pairs) = Default::default();
        Self { busy, bulk, bulk_window, baselines, latest, pairs }
    }

    pub fn slowness(&self, direction: Direction) -> f32 {
        self.usual(direction).div_duration_f32(QUICK_ANSWER).max(1.0)
    }

    /// Busy work is judged by its rate and guaranteed one, however long answers take at present.
    pub fn present_slowness(&self, direction: Direction) -> f32 {
        let latest = self.latest[direction as usize];
        self.slowness(direction).max(latest.div_duration_f32(SLOW_ANSWER))
    }

    /// Reads that vary more than commits do have queued behind each other.
    fn usual(&self, direction: Direction) -> Duration {
        let spreads = self.baselines.iter().filter_map(Baseline::spread);
        let own = &self.baselines[direction as usize];
        let spread = if direction == Direction::Read { spreads.min() } else { own.spread() };
        own.quickest() + spread.unwrap_or_default()
    }

    pub fn note_heavy(&mut self, now: Time, volume: VolumeId, shard: ShardId) {
        self.pairs.note(now, [volume.0, shard.server.0 ^ u64::from(shard.index) << 48]);
    }

    /// Of any work, whether or not it has passed these gates.
    pub fn note_answer(
        &mut self,
        now: Time,
        (direction, class, cost): (Direction, Class, u32),
        took: Duration,
    ) {
        if class < Class::Bulk {
            let latest = &mut self.latest[direction as usize];
            *latest = (*latest * 15 + took) / 16;
        }
        let baseline = &mut self.baselines[direction as usize];
        match !class.is_heavy() && cost <= MOST_TYPICAL {
            true => baseline.note(now, took),
            false => baseline.note_unusual(now, took),
        }
    }

    /// So many `rivals` flood the shard that has answered.
    pub fn finish(
        &mut self,
        now: Time,
        (is_busy, direction, turn): (bool, Direction, Turn),
        took: Duration,
        rivals: u8,
    ) {
        // Each of the lane's floods has an equal part of its shard, whoever the others belong to.
        let shards = f32::from(self.pairs.count(now).max(1)) / f32::from(rivals.max(1));
        let windows = match is_busy {
            true => {
                BUSY_WINDOWS as f32 * shards.min(MOST_SHARDS) * self.present_slowness(direction)
            }
            false => shards.min(1.0) * self.slowness(direction).min(MOST_SLOWNESS),
        };
        let (allowed, least) = (self.usual(direction) * 9 / 8, self.bulk_window as f32 * windows);
        let most = if shards < 1.0 { least * MOST_GROWTH } else { f32::MAX };
        let gates = if is_busy { &mut self.busy } else { &mut self.bulk };
        let window = &mut gates[direction as usize].window;
        if window.size() as f32 >= least * 2.0 {
            self.baselines[direction as usize].hold(now);
        }
        window.finish(now, turn, took, Terms { allowed, least, most });
    }
}
