//! How a holder tells the map of its new local clients, so that an earlier delete or rollback is late.
//!
//! Invariant: a client's ticket is above any that was asked for before it came, and the holder makes no move to
//! give the volume up until the record has that. A handshake waits for it only briefly, since a guest can start
//! without the managers.

use std::time::Duration;

use holdfast_block::Time;

/// A ticket that was recorded after its client had left would refuse a delete that rightly follows.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Ticket {
    number: u64,
    pub waits_until: Time,
}

/// Each method is given the ticket that is `recorded`.
#[derive(Default)]
pub struct Tickets {
    issued: u64,
    /// The last that was waited for in vain. Nobody waits again until the record has it.
    overdue: u64,
}

impl Tickets {
    pub fn issue(&mut self, now: Time, recorded: u64) -> Ticket {
        self.issued = self.issued.max(recorded).saturating_add(1);
        Ticket { number: self.issued, waits_until: now + PATIENCE }
    }

    pub fn admits(&mut self, now: Time, recorded: u64, ticket: Ticket) -> bool {
        if now >= ticket.waits_until {
            self.overdue = self.overdue.max(ticket.number);
        }
        recorded >= ticket.number || recorded < self.overdue
    }

    pub fn unrecorded(&self, recorded: u64) -> Option<u64> {
        (self.issued > recorded).then_some(self.issued)
    }
}
