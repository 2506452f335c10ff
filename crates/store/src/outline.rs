//! The store's public methods, not yet implemented.
#![allow(unused_variables, clippy::todo)]

use bytes::Bytes;
use holdfast_block::{GroupId, Time, Version};
use holdfast_drive::{Completion, Request};

use crate::api::*;

/// Writes an empty store, with a layout that suits the drive's size (from 4 MiB to 64 TB).
pub struct Format;

impl Format {
    pub fn new(blocks: u64, identity: Identity) -> Result<Self, OpenError> {
        todo!()
    }
    pub fn poll_io(&mut self) -> Option<Request> {
        todo!()
    }
    pub fn handle_completion(&mut self, completion: Completion) {
        todo!()
    }
    /// `Some` once, when no I/O is in flight.
    pub fn poll_done(&mut self) -> Option<Result<(), OpenError>> {
        todo!()
    }
}

/// Turns a drive into a [`Store`]. All that the store then holds is durable.
pub struct Recovery;

impl Recovery {
    pub fn new(blocks: u64, options: OpenOptions) -> Self {
        todo!()
    }
    pub fn poll_io(&mut self) -> Option<Request> {
        todo!()
    }
    pub fn handle_completion(&mut self, completion: Completion) {
        todo!()
    }
    /// `Some` once, when no I/O is in flight.
    pub fn poll_done(&mut self) -> Option<Result<Store, OpenError>> {
        todo!()
    }
}

pub struct Store;

impl Store {
    pub fn identity(&self) -> &Identity {
        todo!()
    }

    /// Accepts a change, which is visible at once and becomes durable without further asking.
    /// Never "busy": changes queue inside, and the caller bounds what is not yet durable.
    /// Only changes that carry data can be refused as full.
    pub fn submit(&mut self, entry: Entry) -> Result<Ticket, Refusal> {
        todo!()
    }
    pub fn durable(&self) -> Durable {
        todo!()
    }
    pub fn read(&mut self, read: Read) {
        todo!()
    }
    pub fn list(&mut self, list: List) {
        todo!()
    }
    pub fn space(&self) -> Space {
        todo!()
    }

    /// Every group with a head, a note or an object, ascending.
    pub fn groups(&self) -> Vec<GroupId> {
        todo!()
    }
    pub fn head(&self, group: GroupId) -> Version {
        todo!()
    }
    pub fn note(&self, group: GroupId, name: u64) -> Option<&Bytes> {
        todo!()
    }
    /// Ascending by name.
    pub fn notes(&self, group: GroupId) -> impl Iterator<Item = (u64, &Bytes)> {
        std::iter::empty()
    }

    /// A number the caller keeps on the drive to notice an old image of it. 0 after a format.
    pub fn starts(&self) -> u64 {
        todo!()
    }
    /// Ordered with the other changes.
    pub fn set_starts(&mut self, starts: u64) -> Result<Ticket, Refusal> {
        todo!()
    }

    /// Call until `None` after each batch of other calls: what was submitted since the last time
    /// is written together. Also runs timers.
    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        todo!()
    }
    pub fn handle_completion(&mut self, now: Time, completion: Completion) {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// When to call `poll_io` even if nothing happens. `None` once an idle store has gone quiet.
    pub fn wake_at(&self) -> Option<Time> {
        todo!()
    }
}
