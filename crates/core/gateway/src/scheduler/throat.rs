//! What all of a lane's work in one direction passes, and what that shows of the way to most servers.
//!
//! Invariant: a delay that all answers share is dealt with here and nowhere else. Only here do all the lane's
//! volumes stand in one line, so only here is a full network shared by volume and not by link.

use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_share::{Funnel, Line, Rank, Terms, cost_of};
use holdfast_wire::control::Backlog;
use holdfast_wire::lateness::Losses;

use super::ceiling::Ceiling;
use super::lone_turns::LoneTurns;
use super::overload::Overload;
use super::path::Path;
use crate::timers::RouteUser;

/// What it allows for each round trip. A write or a check makes two.
const COMMON_QUEUE: Duration = Duration::from_millis(25);
/// What it lets out however late every answer is.
const LEAST: u32 = cost_of(1);
/// A line that has not been empty for so long is a backlog. That is told for the time between two reports.
const STANDS_AFTER: Duration = Duration::from_millis(100);
const TOLD_FOR: Duration = Duration::from_secs(1);

pub struct Throat {
    pub funnel: Funnel,
    pub line: Line<VolumeId, RouteUser>,
    pub lone_turns: LoneTurns,
    allowed: Duration,
    /// By the answers that nothing overtook.
    path: Path,
    overload: Overload,
    ceiling: Ceiling,
    /// Since when every call has left others in the line.
    line_since: Option<Time>,
    backlog_until: Time,
}

impl Throat {
    pub fn new(round_trips: u32, size: u32) -> Self {
        let allowed = COMMON_QUEUE * round_trips;
        let (line, lone_turns, path, overload, ceiling, line_since, backlog_until) =
            Default::default();
        Self {
            funnel: Funnel::new(size),
            line,
            lone_turns,
            allowed,
            path,
            overload,
            ceiling,
            line_since,
            backlog_until,
        }
    }

    /// Somebody has been called from its line.
    pub fn note_call(&mut self, now: Time) {
        self.line_since = self.line_since.or(Some(now)).filter(|_| !self.line.is_empty());
        if self.line_since.is_some_and(|since| now - since >= STANDS_AFTER) {
            self.backlog_until = now + TOLD_FOR;
        }
    }

    /// A message of the volume has left.
    pub fn note_turn(&mut self, now: Time, volume: VolumeId, was_free: bool) {
        match self.line.is_empty() {
            true => self.lone_turns.forget(),
            false => self.lone_turns.note(now, volume, was_free),
        }
    }

    pub fn backlog(&self, now: Time) -> Backlog {
        match () {
            () if now < self.backlog_until => Backlog::Standing,
            () if self.funnel.delay(now).is_zero() => Backlog::Unknown,
            () => Backlog::Clear,
        }
    }

    /// Whether it holds the queue short, for the sake of prompt work.
    pub fn is_held(&self, now: Time) -> bool {
        self.overload.is_held(now) && self.funnel.far().is_none()
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.path.is_congested(now)
    }

    /// Prompt work need not wait for that, as long as there is room for it.
    pub fn lets_prompt_work_by(&self, now: Time) -> bool {
        self.is_held(now)
            && self.funnel.delay(now) < COMMON_QUEUE
            && !self.ceiling.has_just_fallen(now)
    }

    pub fn note_answer(&mut self, now: Time, rank: Rank, took: Duration) {
        let is_held = self.is_held(now);
        let short = self.path.distance() + self.path.allowed_queue(now, true);
        let allowed = if is_held { short.min(self.allowed) } else { self.allowed };
        let terms = Terms { allowed, least: LEAST as f32, most: self.ceiling.get(now) };
        if self.funnel.finish(now, rank, took, terms) {
            self.path.note_answer(now, took, is_held);
        }
    }

    pub fn note_losses(&mut self, now: Time, losses: Losses) {
        self.ceiling.hear(now, losses, self.funnel.window().in_flight(), LEAST);
    }

    /// Work that it could have held back has been answered.
    pub fn note_carried(&mut self, now: Time, cost: u32, took: Duration) {
        let stood = self.path.long_queue_has_lasted(now, took);
        let was_held = self.is_held(now);
        self.overload.note_answer(now, cost, stood, !self.line.is_empty());
        if self.is_held(now) && !was_held {
            self.funnel.halve_what_is_used();
        }
    }
}
