//! Each gateway's share of a shard's or a manager's memory and time, however many lanes it opens.
//!
//! Invariant: a gateway's unsent messages and half-received frames together stay near [`MOST_HELD_BYTES`],
//! and each turn reads about as much from all its lanes as from one other peer.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, GatewayId, LaneId};
use mio::Token;

use super::landing::BUFFER_BYTES;
use super::{Breakage, State, Timer, Transport};

/// Beyond this, nothing more is read from the gateway until it has taken some of its answers.
const MOST_BYTES_BEFORE_PAUSE: usize = 128 << 20;
const PAUSE: Duration = Duration::from_millis(2);
/// Leaves room for the answers to what had been read by then. Beyond it, the longest link is broken.
const MOST_HELD_BYTES: usize = 384 << 20;
/// A link that holds less is not worth adding up for. All lanes can hold 32 MiB in this way.
const NEGLIGIBLE_BYTES: usize = 128 << 10;
/// Beyond this, what other gateways relay to it is dropped, so that they cannot use up its budget.
const MOST_BYTES_BEFORE_RELAYS: usize = 32 << 20;
/// A manager reads 4 MB a second from a gateway, which is several times its largest usual report.
const MANAGERS_TIME_PER_BYTE: Duration = Duration::from_nanos(250);
/// It may be this far ahead of that rate, which lets the largest frame through without a pause.
const MANAGERS_BURST: Duration = Duration::from_millis(2500);
/// A frame of a few bytes still costs a system call and a turn.
const LEAST_BYTES_PER_READ: usize = 256;

#[derive(Default)]
pub(super) struct Budget {
    /// One more than the highest index of a lane that has ever connected.
    lanes: u16,
    /// The last turn in which it was read from, and how much.
    read: (u64, usize),
    /// At a manager: when the rate would have allowed all that has been read.
    paid_until: Time,
    is_backlogged: bool,
    /// Connections that have something to read, and wait for [`Timer::Resume`].
    paused: Vec<Token>,
}

pub(super) enum Leave {
    Now,
    NextTurn,
    Later,
}

impl Transport {
    pub(super) fn count_lane(&mut self, lane: LaneId) {
        let budget = self.budgets.entry(lane.gateway).or_default();
        budget.lanes = budget.lanes.max(lane.index + 1);
    }

    pub(super) fn leave_to_read(&mut self, now: Time, lane: LaneId, token: Token) -> Leave {
        let budget = self.budgets.entry(lane.gateway).or_default();
        let debt = (budget.paid_until - now).saturating_sub(MANAGERS_BURST);
        if budget.is_backlogged || !debt.is_zero() {
            let is_first = budget.paused.is_empty();
            if !budget.paused.contains(&token) {
                budget.paused.push(token);
            }
            if is_first {
                self.set_timer(now + debt.max(PAUSE), Timer::Resume(lane.gateway));
            }
            return Leave::Later;
        }
        let has_had_its_share = budget.read.0 == self.turns && budget.read.1 >= BUFFER_BYTES;
        if has_had_its_share { Leave::NextTurn } else { Leave::Now }
    }

    pub(super) fn resume(&mut self, gateway: GatewayId) {
        let is_backlogged = self.held_for_all(gateway) > MOST_BYTES_BEFORE_PAUSE;
        let budget = self.budgets.entry(gateway).or_default();
        budget.is_backlogged = is_backlogged;
        budget.paused.retain(|token| !self.to_read.contains(token));
        self.to_read.append(&mut budget.paused);
    }

    pub(super) fn charge_for_read(&mut self, now: Time, lane: LaneId, bytes: usize) {
        let budget = self.budgets.entry(lane.gateway).or_default();
        let bytes = bytes.max(LEAST_BYTES_PER_READ);
        let before = if budget.read.0 == self.turns { budget.read.1 } else { 0 };
        budget.read = (self.turns, before + bytes);
        if let Endpoint::Manager(_) = self.own {
            budget.paid_until = budget.paid_until.max(now) + MANAGERS_TIME_PER_BYTE * bytes as u32;
        }
        self.enforce_budget(lane);
    }

    /// Call it whenever the lane's link has come to hold more.
    pub(super) fn enforce_budget(&mut self, lane: LaneId) {
        if self.held_for(lane) <= NEGLIGIBLE_BYTES
            || self.held_for_all(lane.gateway) <= MOST_BYTES_BEFORE_PAUSE
        {
            return;
        }
        self.budgets.entry(lane.gateway).or_default().is_backlogged = true;
        while self.held_for_all(lane.gateway) > MOST_HELD_BYTES
            && let Some(worst) = self.lanes_of(lane.gateway).max_by_key(|&it| self.held_for(it))
        {
            self.break_link(Endpoint::Lane(worst), Breakage::Overflow);
        }
    }

    pub(super) fn takes_relays(&self, gateway: GatewayId) -> bool {
        self.held_for_all(gateway) < MOST_BYTES_BEFORE_RELAYS
    }

    fn lanes_of(&self, gateway: GatewayId) -> impl Iterator<Item = LaneId> + use<> {
        let lanes = self.budgets.get(&gateway).map_or(0, |budget| budget.lanes);
        (0..lanes).map(move |index| LaneId { gateway, index })
    }

    fn held_for_all(&self, gateway: GatewayId) -> usize {
        self.lanes_of(gateway).map(|lane| self.held_for(lane)).sum()
    }

    fn held_for(&self, lane: LaneId) -> usize {
        let Some(link) = self.links.get(&Endpoint::Lane(lane)) else { return 0 };
        let State::Up { token, .. } = link.state else { return 0 };
        link.outbox.unsent_bytes() + self.connections[&token].held_bytes()
    }
}
