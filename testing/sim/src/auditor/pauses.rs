//! Counts what pauses guests: epochs, and streams that had to be opened.
//!
//! Invariant: it judges by messages alone, and counts each epoch and stream once.

use holdfast_block::{Epoch, GroupId};
use holdfast_wire::Message;
use holdfast_wire::peer::{Body, Envelope};
use holdfast_wire::stream::{Request, StreamId, ToPrimary};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub struct Pauses {
    epochs: FxHashSet<(GroupId, Epoch)>,
    streams: FxHashSet<StreamId>,
    pub count: Count,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub peerings: u64,
    pub handovers: u64,
    pub openings: u64,
    /// These two count every message.
    pub prepares: u64,
    pub planned_orders: u64,
}

impl Pauses {
    pub fn overhear(&mut self, message: &Message) {
        if let Message::Peer(Envelope { body, .. }) = message {
            let is_planned =
                matches!(body, Body::Order { order, .. } if order.next_route().is_some());
            self.count.planned_orders += u64::from(is_planned);
            self.count.prepares += u64::from(matches!(body, Body::Prepare { .. }));
        }
        match *message {
            Message::Peer(Envelope {
                group,
                epoch,
                body:
                    Body::Prepare { .. }
                    | Body::Ack { ack: holdfast_wire::peer::Ack { serial: 1, .. }, .. },
                ..
            }) if self.epochs.insert((group, epoch)) => match epoch.round {
                0 => self.count.handovers += 1,
                _ => self.count.peerings += 1,
            },
            Message::ToPrimary(ToPrimary { stream, request: Request::Open { .. }, .. }) => {
                self.count.openings += u64::from(self.streams.insert(stream));
            }
            _ => {}
        }
    }
}
