//! What a stretch of a fleet's life cost. Invariant: every message sent is counted exactly once,
//! whether or not it arrives.

use std::time::Duration;

use holdfast_wire::Message;
use holdfast_wire::control::ToManager;
use holdfast_wire::peer::{Body, Order};
use holdfast_wire::stream::{Reply, Request};
use serde::Serialize;

const FRAME_HEADER_BYTES: u64 = 20;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Count {
    pub messages: u64,
    /// Frames, without TCP's or TLS's own.
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs {
    pub name: &'static str,
    pub seconds: f64,
    /// That guests sent.
    pub flushes: u64,
    pub writes: u64,
    /// Pings, challenges and their answers.
    pub heartbeats: Count,
    /// What flushes ask of primaries, and primaries of their followers, with the answers.
    pub checks: Count,
    /// Reads, writes, acknowledgements, and idle groups' confirmations.
    pub replication: Count,
    /// Polls, promises, syncs and catching up.
    pub peering: Count,
    /// Gateways finding primaries and opening streams.
    pub searching: Count,
    pub reports: Count,
    /// Proposals, enrolments, routes and grants.
    pub map: Count,
    /// Those that changed something.
    pub etcd_transactions: u64,
    pub group_changes: usize,
    pub etcd_written_bytes: u64,
    /// By managers that load the whole map.
    pub etcd_loaded_bytes: u64,
    pub dials: u64,
    /// These five are counted only where the network has queues. The bytes include headers and handshakes.
    pub packets: u64,
    pub packets_lost: u64,
    pub wire_bytes: u64,
    pub connections_broken: u64,
    /// Of all three together.
    pub managers_time: Duration,
    /// At the end.
    pub connections: usize,
    /// Those of them that have a gateway at one end.
    pub gateway_connections: usize,
    pub longest_wait: Duration,
}

impl Costs {
    pub fn kinds(&self) -> [(&'static str, Count); 7] {
        [
            ("heartbeats", self.heartbeats),
            ("checks", self.checks),
            ("replication", self.replication),
            ("peering", self.peering),
            ("searching", self.searching),
            ("reports", self.reports),
            ("map", self.map),
        ]
    }

    pub fn replication_for_a_commit(&self) -> f64 {
        self.replication.messages as f64 / self.writes as f64
    }

    /// Each write is followed by one flush, and the others are empty.
    pub fn checks_for_an_empty_flush(&self) -> f64 {
        self.checks.messages as f64 / (self.flushes - self.writes) as f64
    }

    pub fn total(&self) -> Count {
        self.kinds().into_iter().fold(Count::default(), |sum, (_, count)| Count {
            messages: sum.messages + count.messages,
            bytes: sum.bytes + count.bytes,
        })
    }

    pub(super) fn count(&mut self, message: &Message, bytes: u64) {
        let count = match message {
            Message::Ping { .. }
            | Message::RollCall { .. }
            | Message::Heard { .. }
            | Message::Pong { .. }
            | Message::Challenge { .. }
            | Message::Testify { .. }
            | Message::Testimony { .. }
            | Message::Losses(_)
            | Message::LivenessProof { .. } => &mut self.heartbeats,
            Message::Hail { .. } | Message::Hailed { .. } => &mut self.checks,
            Message::ToPrimary(it) => match it.request {
                Request::Open { .. } | Request::Locate { .. } => &mut self.searching,
                Request::Check { .. } => &mut self.checks,
                _ => &mut self.replication,
            },
            Message::ToLane(it) => match it.reply {
                Reply::Opened { .. }
                | Reply::OpenedForReading { .. }
                | Reply::Closed(_)
                | Reply::HandedOver { .. }
                | Reply::Located(_) => &mut self.searching,
                Reply::Checked { .. } => &mut self.checks,
                _ => &mut self.replication,
            },
            Message::Peer(it) => match it.body {
                Body::Order { order: Order::Follow(_) | Order::Handover(_), .. } => {
                    &mut self.peering
                }
                Body::Order { order: Order::Check { .. }, .. } | Body::Checked { .. } => {
                    &mut self.checks
                }
                Body::Order { .. } | Body::Ack { .. } => &mut self.replication,
                _ => &mut self.peering,
            },
            Message::Relay(_) | Message::Shun { .. } => &mut self.replication,
            Message::ToManager(ToManager::Report(_) | ToManager::LaneReport(_)) => {
                &mut self.reports
            }
            Message::ToManager(_) | Message::FromManager(_) | Message::Notice(_) => &mut self.map,
        };
        count.messages += 1;
        count.bytes += bytes;
    }
}

pub(super) fn bytes_of(message: &Message) -> u64 {
    let body = postcard::experimental::serialized_size(message).expect("messages encode");
    FRAME_HEADER_BYTES + body as u64
}
