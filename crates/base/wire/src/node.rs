//! What the runtime and the simulator see of a core that talks on the network.
//!
//! Invariant: inputs enter through `handle_*`, work happens by `advance`, outputs leave through
//! `poll_*`, and time is an argument. `now` is read after the inputs it goes with have arrived.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;

use crate::Message;

#[derive(Clone, Debug)]
pub struct Outgoing {
    pub to: Endpoint,
    /// Where to dial a shard. Without one, a message to a shard or lane that is not connected is
    /// dropped. Managers' addresses come from the cluster file.
    pub address: Option<SocketAddr>,
    pub message: Message,
}

/// Between two endpoints, messages normally arrive once and in order. When some may have been
/// lost, the sender is told that the link went down, and so is the receiver if it can be.
pub trait Node {
    fn handle_message(&mut self, now: Time, from: Endpoint, message: Message);

    /// The connection broke, or a dial failed. The next message sent dials again.
    fn handle_link_down(&mut self, now: Time, peer: Endpoint);

    /// There are now so many managers, numbered from 0. The link to any that has gone was reported down.
    fn handle_manager_count(&mut self, _count: u16) {}

    /// Shards have lately taken about so long to answer, or zero if that is not known. It is only advice
    /// on which messages are worth their packets.
    fn handle_round_trip(&mut self, _usual: Duration) {}

    /// Runs timers and batched work. Call it after each batch of inputs and at `wake_at`, then
    /// drain the outputs.
    fn advance(&mut self, now: Time);

    fn poll_message(&mut self) -> Option<Outgoing>;

    fn wake_at(&self) -> Option<Time>;
}
