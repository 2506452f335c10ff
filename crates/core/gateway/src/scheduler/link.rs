//! The gates on the way to one shard, which keep its queue too short to pass for a failure.
//!
//! Invariant: only bulk work that is in somebody's way is ever made to rest. For the rest, a shard that is slow for
//! any reason still gets a few requests at a time.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_share::{Terms, Turn, cost_of};

use super::gate::{Direction, Gate};
use super::path::Path;
use super::throat::Throat;
use crate::flow::Class;

/// Prompt work yields only to a longer queue than the rest does, in whatever lane that is.
pub const PROMPT_QUEUE: Duration = Duration::from_millis(40);
/// A delay that all links meet excuses at most so much of each one's. Slow drives would otherwise get deep queues.
const MOST_COMMON: Duration = Duration::from_millis(50);
/// What a lane's links are guaranteed between them. As many lanes meet at a shard as a lane has links, so its
/// queue is about that long at worst.
const LINKS_GUARANTEE: f32 = 512.0;

/// A link has a gate for each. The later yield to a shorter queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Prompt,
    Awaited,
    Bulk,
}

impl Tier {
    pub fn of(class: Class) -> Self {
        match class {
            Class::Prompt { .. } => Self::Prompt,
            Class::Light | Class::Busy => Self::Awaited,
            Class::Bulk | Class::Background => Self::Bulk,
        }
    }
}

pub struct Link {
    pub gates: [[Gate; 2]; 3],
    pub paths: [Path; 2],
    /// When the latest message that has been answered left.
    answered: [Time; 2],
    /// What the shard last said of them.
    pub rivals: u8,
    most_guaranteed: f32,
}

/// What a link cannot see for itself.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    pub throats: &'a [Throat; 2],
    pub links: usize,
    /// Some guest of the lane is waiting for an answer.
    pub is_awaited: bool,
}

impl Link {
    pub fn new(first_window: u32) -> Self {
        let gates = [3, 2, 2].map(|halves| Gate::pair(halves * first_window / 2));
        let (paths, answered, rivals) = Default::default();
        Self { gates, paths, answered, rivals, most_guaranteed: first_window as f32 / 2.0 }
    }

    /// The message that left at `sent_at` has spent `took` on the way there and back.
    pub fn finish(
        &mut self,
        now: Time,
        (tier, direction, turn): (Tier, Direction, Turn),
        (sent_at, took): (Time, Duration),
        around: Surroundings,
    ) {
        let way = direction as usize;
        self.paths[way].note_answer(now, took, around.throats[way].is_held(now));
        self.answered[way] = self.answered[way].max(sent_at);
        let terms = self.terms(now, (tier, direction), around);
        let window = &mut self.gates[tier as usize][way].window;
        // One that a later message has overtaken waited for something of its own, such as a slow follower.
        match sent_at < self.answered[way] && tier != Tier::Bulk {
            true => window.cancel(now, turn),
            false => window.finish(now, turn, took, terms),
        }
    }

    fn terms(
        &self,
        now: Time,
        (tier, direction): (Tier, Direction),
        around: Surroundings,
    ) -> Terms {
        let [(own, throat), (writes, writes_throat)] = [direction, Direction::Write]
            .map(|it| (&self.paths[it as usize], &around.throats[it as usize]));
        let is_crowded = around.is_awaited || self.rivals > 0;
        if tier == Tier::Bulk && is_crowded && throat.funnel.far().is_none() {
            let half = |path: &Path, throat: &Throat| {
                path.distance() + path.allowed_queue(now, throat.is_held(now)) / 2
            };
            let mut allowed = half(own, throat);
            // Scans that are a lane's only reads take their own queue for distance. Its commits know better.
            if writes.is_congested(now) {
                allowed = allowed.min(half(writes, writes_throat));
            }
            // Very many links may share one wire, so it is guaranteed under one small request.
            return Terms { allowed, least: 1.0, most: f32::MAX };
        }
        // What all links meet is the funnel's to deal with. It goes by the quickest answers, and a link by their mean.
        let common = (throat.funnel.lasting_delay(now) * 2).min(MOST_COMMON);
        let queue = if tier == Tier::Prompt { PROMPT_QUEUE } else { own.allowed_queue(now, false) };
        let allowed =
            (own.distance().max(common) + queue).max(throat.funnel.far().unwrap_or_default());
        let least = (LINKS_GUARANTEE / around.links as f32).max(cost_of(1) as f32);
        Terms { allowed, least: least.min(self.most_guaranteed), most: f32::MAX }
    }
}
