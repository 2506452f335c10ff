//! Gateways' checks, which ask on behalf of a flush whether the group's copies are still there.
//!
//! Invariant: a check is answered only when every copy that writes wait for is known to have followed
//! this epoch at most [`FRESH_FOR`] before the check arrived. A copy's shard speaks for it only under the
//! stint that the copy itself last gave. None of this touches a drive.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{LaneId, MIN_COUNTED};
use holdfast_wire::stream::{FRESH_FOR, Reply, StreamId};

use super::host::PrimaryHost;
use super::sequencer::Sequencer;

#[derive(Default)]
pub struct Checks {
    /// The latest of each volume, in the order of what they need.
    waiting: VecDeque<Check>,
}

struct Check {
    lane: LaneId,
    stream: StreamId,
    id: u64,
    arrived: Time,
    within: Duration,
}

impl Check {
    /// The oldest word that will do.
    fn needs(&self) -> Time {
        self.arrived.earlier_by(self.within.min(FRESH_FOR))
    }
}

impl Checks {
    pub fn add(
        &mut self,
        cx: &mut impl PrimaryHost,
        sequencer: &mut Sequencer,
        lane: LaneId,
        stream: StreamId,
        id: u64,
        within: Duration,
    ) {
        self.waiting.retain(|it| it.stream.volume != stream.volume);
        let check = Check { lane, stream, id, arrived: cx.now(), within };
        self.waiting.insert(self.waiting.partition_point(|it| it.needs() <= check.needs()), check);
        self.advance(cx, sequencer);
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn advance(&mut self, cx: &mut impl PrimaryHost, sequencer: &mut Sequencer) {
        if self.is_waiting() && !sequencer.is_read_only() {
            self.answer(cx, sequencer);
            self.ask(cx, sequencer);
        }
    }

    fn answer(&mut self, cx: &mut impl PrimaryHost, sequencer: &Sequencer) {
        assert!(sequencer.awaited().count() >= MIN_COUNTED, "one drive answers for its group");
        let oldest = sequencer.awaited().map(|copy| copy.word(cx)).min();
        let Some(as_of) = oldest.flatten() else { return };
        while let Some(check) = self.waiting.pop_front_if(|it| it.needs() <= as_of) {
            let (epoch, id, age) = (sequencer.epoch(), check.id, check.arrived - as_of);
            let stints = sequencer.stints_since(Time(0)).into();
            cx.reply(check.lane, check.stream, Reply::Checked { epoch, id, age, stints });
        }
    }

    /// Nobody is asked whose answer to an earlier question will do, unless that may have been lost.
    fn ask(&self, cx: &mut impl PrimaryHost, sequencer: &mut Sequencer) {
        let Some((first, last)) = self.waiting.front().zip(self.waiting.back()) else { return };
        let since = last.needs().max(cx.now().earlier_by(cx.timing().heartbeat));
        for copy in &mut sequencer.awaited {
            if copy.word(cx) < Some(last.needs()) {
                copy.ask_for_word(cx, first.needs(), since);
            }
        }
    }
}

#[cfg(test)]
mod tests;
