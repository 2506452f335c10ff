//! The gateway's core: order, retain, flush, resend.
#![allow(unused_variables, dead_code, clippy::todo)]

mod config;
mod guest;
mod host;

use holdfast_block::{Time, VolumeId};
use holdfast_map::{Endpoint, VolumeSpec};
use holdfast_wire::{Message, Node, Outgoing, control::LaneReport};

pub use config::{Config, Limits, Timing};
pub use guest::*;
pub use host::{Host, Region, SimulatedHost};

pub struct Lane;

impl Lane {
    pub fn new(now: Time, config: Config, host: Box<dyn Host>) -> Self {
        todo!()
    }
    /// Whether a manager has said which volumes the lane serves.
    pub fn knows_its_volumes(&self) -> bool {
        todo!()
    }
    pub fn volume(&self, volume: VolumeId) -> Option<&VolumeSpec> {
        todo!()
    }
    /// Fails with `Revoked` unless the volume is attached here.
    pub fn connect(
        &mut self,
        client: ClientId,
        volume: VolumeId,
        origin: Origin,
    ) -> Result<(), Error> {
        todo!()
    }
    /// Its writes still take effect in order; their completions are dropped.
    pub fn disconnect(&mut self, client: ClientId) {
        todo!()
    }
    /// Submit only while this holds, and memory stays bounded.
    pub fn has_room(&self, client: ClientId) -> bool {
        todo!()
    }
    pub fn submit(&mut self, now: Time, client: ClientId, tag: u64, request: Request) {
        todo!()
    }
    /// Drain after `advance`.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// No request is unanswered and every write is durable.
    pub fn is_drained(&self) -> bool {
        todo!()
    }
    pub fn report(&self) -> LaneReport {
        todo!()
    }
    pub fn rare_paths(&self) -> Vec<(&'static str, u64)> {
        todo!()
    }
}

impl Node for Lane {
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
