//! A volume's fair share. Commits wait behind whatever is already on its way to the drives, so a
//! volume that floods them is held to a window while they have other tenants to serve.
//!
//! Invariant: only a *heavy* volume whose primaries report a *light* one is ever restrained, and
//! then never below `floor_blocks` or its assured rate. journal/fair-shares.md has the reasons.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::stream::WINDOW_BLOCKS;

use crate::config::Fairness;

/// A verdict changes only after this many periods in a row against it, so a burst is not a flood.
const PERIODS_TO_CHANGE: u8 = 3;
/// Probes start on whole multiples of this many periods, so that a host's floods pause together
/// and none takes another's queue for the drives' own delay.
const PERIODS_PER_PROBE: u32 = 40;
/// How many periods of its assured rate a volume may save up: enough for a database's checkpoint.
const PERIODS_SAVED: u32 = 4;

pub struct Share {
    rules: Fairness,
    period: Period,
    is_heavy: bool,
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
    least_window: Option<u32>,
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
            periods_against: 0,
            assured_until: Time(0),
            window: None,
        }
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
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
        let until = from + self.rules.assured_block_gap * blocks;
        self.assured_until = until.min(now + self.rules.period);
    }

    pub fn note_crowded(&mut self) {
        self.period.is_crowded = true;
    }

    pub fn note_durable(&mut self, now: Time, sent_at: Time, blocks: u32) {
        self.period.saved.add(blocks, now - sent_at);
        if let Some(window) = &mut self.window {
            window.note_durable(now, sent_at, blocks, &self.rules);
            let size = window.at(now, &self.rules);
            self.period.least_window = Some(self.period.least_window.unwrap_or(size).min(size));
        }
    }

    /// Ends the period if it is over. Returns whether that changed `is_heavy`.
    pub fn review(&mut self, now: Time) -> bool {
        let (span, rules) = (now - self.period.began, self.rules);
        if span < rules.period {
            return false;
        }
        let Period { saved, is_crowded, least_window, .. } =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        // By Little's law, `delay / span` is the mean number of blocks in flight.
        let kept_in_flight = |blocks: u32| saved.delay >= span * blocks;
        let is_fast = rules.assured_block_gap * saved.blocks >= span;
        let looks_heavy = kept_in_flight(rules.floor_blocks * 8)
            || (is_fast && kept_in_flight(rules.floor_blocks))
            || least_window.is_some_and(|window| kept_in_flight(window - window / 4));

        let agrees = looks_heavy == self.is_heavy;
        self.periods_against = if agrees { 0 } else { self.periods_against + 1 };
        let has_rested = self.is_heavy && !looks_heavy && span > rules.period * 4;
        let changes = self.periods_against == PERIODS_TO_CHANGE || has_rested;
        if changes {
            (self.is_heavy, self.periods_against) = (looks_heavy, 0);
        }
        if self.is_heavy && is_crowded {
            self.window.get_or_insert_with(|| Window::new(&rules)).probe_if_due(now, &rules);
        } else {
            self.window = None;
        }
        changes
    }
}

/// As large as it can be while writes take little longer than they do at the floor.
struct Window {
    blocks: u32,
    /// What a write took during the last probe, when the window was at its floor.
    base: Option<Duration>,
    probe: std::ops::Range<Time>,
    next_probe: Time,
    probed: Tally,
    round: Tally,
}

impl Window {
    fn new(rules: &Fairness) -> Self {
        Self {
            blocks: rules.floor_blocks,
            base: None,
            probe: Time(0)..Time(0),
            next_probe: Time(0),
            probed: Tally::default(),
            round: Tally::default(),
        }
    }

    fn at(&self, now: Time, rules: &Fairness) -> u32 {
        if now < self.probe.end { rules.floor_blocks } else { self.blocks }
    }

    fn probe_if_due(&mut self, now: Time, rules: &Fairness) {
        if now >= self.next_probe {
            let gap = (rules.period * PERIODS_PER_PROBE).as_nanos() as u64;
            self.next_probe = Time((now.0 / gap + 1) * gap);
            self.probe = now..now + rules.period * 2;
        }
    }

    fn note_durable(&mut self, now: Time, sent_at: Time, blocks: u32, rules: &Fairness) {
        if self.probe.contains(&sent_at) {
            return self.probed.add(blocks, now - sent_at);
        } else if sent_at < self.probe.start {
            return;
        }
        self.base = self.probed.take_mean().or(self.base);
        self.round.add(blocks, now - sent_at);
        if self.round.blocks >= 2 * self.blocks
            && let Some((took, base)) = self.round.take_mean().zip(self.base)
        {
            let is_queueing = took > base + base * rules.delay_percent / 100;
            let blocks = if is_queueing { self.blocks * 3 / 4 } else { self.blocks * 9 / 8 + 1 };
            self.blocks = blocks.clamp(rules.floor_blocks, WINDOW_BLOCKS);
        }
    }
}
