//! The manager's decisions: where copies go, who may write a volume, and what is wrong.
//!
//! Invariant: every change is a compare-and-swap in etcd, so any number of managers may run.
#![allow(unused_variables, clippy::todo)]

pub mod api;
mod config;
pub mod etcd;

pub use config::Config;
use holdfast_block::Time;
use holdfast_map::{Endpoint, GroupRecord};
use holdfast_wire::{Message, Node, Outgoing};

pub struct Manager;

impl Manager {
    /// `entropy` is fresh for each start, so that late answers to an earlier one are ignored.
    pub fn new(now: Time, config: Config, entropy: u64) -> Self {
        todo!()
    }
    pub fn handle_etcd(&mut self, now: Time, event: etcd::Event) {
        todo!()
    }
    pub fn poll_etcd(&mut self) -> Option<etcd::Request> {
        todo!()
    }
    /// Each call gets exactly one response, within a few seconds.
    pub fn handle_call(&mut self, now: Time, id: api::CallId, request: api::Request) {
        todo!()
    }
    pub fn poll_response(&mut self) -> Option<(api::CallId, Result<api::Response, api::Error>)> {
        todo!()
    }
    /// From the reports at hand, however old within a few seconds.
    pub fn status(&self, now: Time) -> api::Status {
        todo!()
    }
    pub fn groups(&self) -> impl Iterator<Item = &GroupRecord> {
        std::iter::empty()
    }
}

impl Node for Manager {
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
