//! Machines that work, but slowly: their links lose, delay or ration packets, or they keep pausing.
//!
//! Invariant: a limp only ever makes something later. It loses no message and breaks no connection.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::Message;

use super::{MachineId, World};
use crate::dice::millis;

/// What a message weighs without its data.
const HEADER_BYTES: u64 = 150;
/// How long the transport takes to send a lost packet again.
const RETRANSMISSION: (Duration, Duration) = (millis(3), millis(8));

/// All that is wrong with one machine. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limp {
    /// The chance that a packet to or from it is lost.
    pub loss: f64,
    /// Added to every packet that it sends.
    pub delay: Duration,
    /// What its link carries in each direction.
    pub bytes_per_second: Option<u64>,
    /// What it sends is not rationed.
    pub is_thin_only_inwards: bool,
    /// If set, all of the above apply only between it and this rack.
    pub only_towards: Option<usize>,
    pub pauses: Option<Pauses>,
}

#[derive(Clone, Copy, Debug)]
pub struct Pauses {
    pub length: Duration,
    pub every: Duration,
}

impl Pauses {
    /// When the pause that is under way ends, if one is.
    pub fn end_after(self, now: Time) -> Option<Time> {
        let phase = Duration::from_nanos(now.0 % self.every.as_nanos() as u64);
        (phase < self.length).then(|| now + (self.length - phase))
    }
}

/// When a thin link will have carried all that it has been given, in each direction.
#[derive(Clone, Copy, Default)]
pub struct Uplink {
    sent_at: Time,
    received_at: Time,
}

impl World<'_> {
    /// When a packet that is sent now is clear of the limps at both of its ends.
    pub(super) fn past_limps(
        &mut self,
        from: MachineId,
        to: MachineId,
        message: Option<&Message>,
    ) -> Time {
        let mut time = self.now;
        for (own, other) in [(from, to), (to, from)] {
            let limp = self.machines[own].limp;
            if limp.only_towards.is_some_and(|rack| self.machines[other].rack != Some(rack)) {
                continue;
            }
            if let Some(rate) =
                limp.bytes_per_second.filter(|_| own == to || !limp.is_thin_only_inwards)
            {
                let Uplink { sent_at, received_at } = &mut self.machines[own].uplink;
                let free_at = if own == from { sent_at } else { received_at };
                time = time.max(*free_at) + Duration::from_secs(weight(message)) / rate as u32;
                *free_at = time;
            }
            while limp.loss > 0.0 && self.dice.chance(limp.loss) {
                self.tally.add("network", "packet-retransmitted", 1);
                time = time + self.dice.span(RETRANSMISSION.0, RETRANSMISSION.1);
            }
            if own == from {
                time = time + limp.delay;
            }
        }
        time
    }

    /// When the machine goes on, if it is in one of its pauses.
    pub(super) fn end_of_pause(&self, id: MachineId) -> Option<Time> {
        self.machines[id].limp.pauses?.end_after(self.now)
    }
}

/// In bytes.
fn weight(message: Option<&Message>) -> u64 {
    let mut bytes = HEADER_BYTES;
    if let Some(mut message) = message.cloned() {
        message.take_bulk(|part| bytes += part.len() as u64);
    }
    bytes
}
