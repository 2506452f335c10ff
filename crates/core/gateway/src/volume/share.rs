//! A volume's fair share. Commits wait behind whatever is already on its way to the drives, so a
//! volume that floods them is held to a window while they have other tenants to serve.
//!
//! Invariant: only a *heavy* volume whose primaries report a *light* one is ever restrained, and
//! then never below `floor_blocks` or its assured rate. journal/fair-shares.md has the reasons.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_plant::planted;
use holdfast_wire::stream::WINDOW_BLOCKS;

use crate::Request;
use crate::config::Fairness;

/// A verdict changes only after this many periods in a row against it, so a burst is not a flood.
const PERIODS_TO_CHANGE: u8 = 3;
/// Probes start on whole multiples of this many periods, so that a host's floods pause together
/// and none takes another's queue for the drives' own delay.
const PERIODS_PER_PROBE: u32 = 40;
/// How many periods of its assured rate a volume may save up: enough for a database's checkpoint.
const PERIODS_SAVED: u32 = 4;

/// What a write costs the servers beyond its data, and so what it is charged of the assured rate.
const BLOCKS_PER_REQUEST: u32 = 3;
/// A volume that flushes more often than this is committing, and its tenant feels every delay. A
/// long write counts as several.
const WRITES_PER_COMMIT: usize = 8;
const BYTES_PER_WRITE: usize = 64 << 10;
/// In flight on average: more than a few writers that each wait for their writes would have.
const DEEP_BLOCKS: u32 = 16;
/// In flight on average: heavy at any rate. A volume that is committing may have twice as much.
const FLOOD_BLOCKS: u32 = 128;

pub struct Share {
    rules: Fairness,
    period: Period,
    is_heavy: bool,
    /// It writes deeply and waits for none of it, though not so much as to be heavy.
    is_bulk: bool,
    periods_against: u8,
    /// When all that it has written would have been sent at the assured rate.
    assured_until: Time,
    /// Present while the volume is restrained.
    window: Option<Window>,
}

#[derive(Default)]
struct Period {
    began: Time,
    saved: Tally,
    is_crowded: bool,
    was_held_back: bool,
    writes: usize,
    flushes: usize,
}

/// Blocks that became durable, and the sum of the times that each of them took.
#[derive(Default)]
struct Tally {
    blocks: u32,
    delay: Duration,
}

impl Tally {
    fn add(&mut self, blocks: u32, took: Duration) {
        self.blocks = self.blocks.saturating_add(blocks);
        self.delay += took * blocks;
    }

    fn take_mean(&mut self) -> Option<Duration> {
        let Self { blocks, delay } = std::mem::take(self);
        delay.checked_div(blocks)
    }
}

impl Share {
    pub fn new(now: Time, rules: Fairness) -> Self {
        let period = Period { began: now, ..Period::default() };
        Self {
            rules,
            period,
            is_heavy: false,
            is_bulk: false,
            periods_against: 0,
            assured_until: Time(0),
            window: None,
        }
    }

    /// Whether floods should make way for it.
    pub fn is_light(&self) -> bool {
        !self.is_heavy && !self.is_bulk
    }

    /// A new write may go while fewer blocks than this are on their way.
    pub fn window(&self, now: Time) -> Option<u32> {
        self.window.as_ref().map(|window| window.at(now, &self.rules))
    }

    /// Whether it has lately written less than its assured rate. No window binds it then.
    pub fn has_credit(&self, now: Time) -> bool {
        self.assured_until < now
    }

    /// Every write counts, inside the window or not, so a flood never has credit to spare.
    pub fn note_admitted(&mut self, now: Time, blocks: u32) {
        let saved = (self.rules.period * PERIODS_SAVED).as_nanos() as u64;
        let from = self.assured_until.max(Time(now.0.saturating_sub(saved)));
        let until = from + self.rules.assured_block_gap * (blocks + BLOCKS_PER_REQUEST);
        self.assured_until = until.min(now + self.rules.period);
    }

    pub fn note_request(&mut self, request: &Request) {
        match request {
            Request::Write { data, .. } => {
                self.period.writes += data.len().div_ceil(BYTES_PER_WRITE)
            }
            Request::Flush => self.period.flushes += 1,
            _ => {}
        }
    }

    pub fn note_held_back(&mut self) {
        self.period.was_held_back = true;
        if let Some(window) = &mut self.window {
            window.was_full = true;
        }
    }

    pub fn note_crowded(&mut self) {
        self.period.is_crowded = true;
    }

    pub fn note_durable(&mut self, now: Time, sent_at: Time, blocks: u32) {
        self.period.saved.add(blocks, now - sent_at);
        if let Some(window) = &mut self.window {
            window.note_durable(now, sent_at, blocks, &self.rules);
        }
    }

    /// Ends the period if it is over. Returns whether that changed `is_light`.
    pub fn review(&mut self, now: Time) -> bool {
        let (span, rules) = (now - self.period.began, self.rules);
        if span < rules.period {
            return false;
        }
        let Period { saved, is_crowded, was_held_back, writes, flushes, .. } =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        // By Little's law, `delay / span` is the mean number of blocks in flight.
        let kept_in_flight = |blocks: u32| saved.delay >= span * blocks;
        let is_fast = rules.assured_block_gap * saved.blocks >= span;
        let is_committing = flushes * WRITES_PER_COMMIT > writes && !planted("commits-restrained");
        let is_deep = !is_committing && kept_in_flight(DEEP_BLOCKS);
        let looks_heavy = match is_committing {
            true => kept_in_flight(2 * FLOOD_BLOCKS),
            false => was_held_back || kept_in_flight(FLOOD_BLOCKS) || (is_deep && is_fast),
        };
        let was_light = self.is_light();
        self.is_bulk = is_deep;

        let agrees = looks_heavy == self.is_heavy;
        self.periods_against = if agrees { 0 } else { self.periods_against + 1 };
        let has_rested = self.is_heavy && !looks_heavy && span > rules.period * 4;
        if self.periods_against == PERIODS_TO_CHANGE || has_rested {
            (self.is_heavy, self.periods_against) = (looks_heavy, 0);
        }
        if self.is_heavy && is_crowded {
            self.window.get_or_insert_with(|| Window::new(&rules)).probe_if_due(now, &rules);
        } else {
            self.window = None;
        }
        was_light != self.is_light()
    }
}

/// As large as it can be while a write takes no longer than two of the quickest. Drives that flush
/// back to back give any write that wait, so only what goes beyond it is a queue.
struct Window {
    blocks: u32,
    /// The least time that a write took between the last two probes, and since the last began. A
    /// probe keeps the window at its floor, so that no queue of its own is in these.
    quickest: [Duration; 2],
    probe_until: Time,
    next_probe: Time,
    round: Tally,
    /// In this round. One that is not in the way says nothing about a larger one.
    was_full: bool,
}

impl Window {
    fn new(rules: &Fairness) -> Self {
        Self {
            blocks: rules.floor_blocks,
            quickest: [Duration::MAX; 2],
            probe_until: Time(0),
            next_probe: Time(0),
            round: Tally::default(),
            was_full: false,
        }
    }

    fn at(&self, now: Time, rules: &Fairness) -> u32 {
        if now < self.probe_until { rules.floor_blocks } else { self.blocks }
    }

    fn probe_if_due(&mut self, now: Time, rules: &Fairness) {
        if now >= self.next_probe {
            let gap = (rules.period * PERIODS_PER_PROBE).as_nanos() as u64;
            self.next_probe = Time((now.0 / gap + 1) * gap);
            self.probe_until = now + rules.period * 2;
            self.quickest = [self.quickest[1], Duration::MAX];
        }
    }

    fn note_durable(&mut self, now: Time, sent_at: Time, blocks: u32, rules: &Fairness) {
        self.quickest[1] = self.quickest[1].min(now - sent_at);
        if sent_at < self.probe_until {
            return;
        }
        self.round.add(blocks, now - sent_at);
        if self.round.blocks >= 2 * self.blocks
            && let Some(took) = self.round.take_mean()
        {
            let was_full = std::mem::take(&mut self.was_full);
            let blocks = match took > self.quickest[0].min(self.quickest[1]) * 2 {
                true => self.blocks * 3 / 4,
                false if was_full => self.blocks * 9 / 8 + 1,
                false => self.blocks,
            };
            self.blocks = blocks.clamp(rules.floor_blocks, WINDOW_BLOCKS);
        }
    }
}
