//! Primary-copy groups: replicate, peer, catch up, scrub. docs/protocol.md argues the protocol.
//!
//! Invariant: a write is reported durable only when every counted copy has durably flushed it.
#![allow(unused_variables, clippy::todo)]

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{ChecksumKey, ClusterId, Time};
use holdfast_drive::{Completion, Request};
use holdfast_map::{Endpoint, ManagerId, ShardId};
use holdfast_store::Store;
use holdfast_wire::control::Report;
use holdfast_wire::{Message, Node, Outgoing};

#[derive(Clone, Debug)]
pub struct Config {
    pub id: ShardId,
    pub server: String,
    pub rack: String,
    /// Where others reach this shard.
    pub address: SocketAddr,
    pub cluster: ClusterId,
    pub key: ChecksumKey,
    pub managers: Vec<ManagerId>,
    pub timing: Timing,
    /// Fresh randomness for each start.
    pub entropy: u64,
}

#[derive(Clone, Debug)]
pub struct Timing {
    pub heartbeat: Duration,
    pub silence: Duration,
    pub scrub_period: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        todo!()
    }
}

/// A drive's position in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bay(pub usize);

/// One thread's share of a server.
pub struct Shard;

impl Shard {
    pub fn new(now: Time, config: Config) -> Self {
        todo!()
    }
    /// Recovers the drive, or formats it if it is blank, and then serves it. Bays count from 0.
    pub fn add_drive(&mut self, slot: String, blocks: u64) -> Bay {
        todo!()
    }
    /// Records a drive that could not even be opened, so that `status` shows why. Takes a bay too.
    pub fn add_failed_drive(&mut self, slot: String, reason: String) -> Bay {
        todo!()
    }
    /// Drain it after `advance`, and after the messages: the network is the longer path.
    pub fn poll_io(&mut self) -> Option<(Bay, Request)> {
        todo!()
    }
    pub fn handle_completion(&mut self, now: Time, bay: Bay, completion: Completion) {
        todo!()
    }
    pub fn report(&self) -> Report {
        todo!()
    }
    pub fn store(&self, bay: Bay) -> Option<&Store> {
        todo!()
    }
    /// How often each rare path has run, by name.
    pub fn rare_paths(&self) -> Vec<(&'static str, u64)> {
        todo!()
    }
}

impl Node for Shard {
    fn handle_message(&mut self, now: Time, from: Endpoint, message: Message) {
        todo!()
    }
    fn handle_link_down(&mut self, now: Time, peer: Endpoint) {
        todo!()
    }
    fn advance(&mut self, now: Time) {
        todo!()
    }
    fn poll_message(&mut self) -> Option<Outgoing> {
        todo!()
    }
    fn wake_at(&self) -> Option<Time> {
        todo!()
    }
}
