//! What a drive is: read, write, barrier.
//!
//! Invariant: a completed write is not a durable one. Only a barrier makes writes durable, and
//! only those that completed before it was submitted.

pub mod blocking;
mod buffer;
mod interface;
pub mod sim;

pub use buffer::Buffer;
pub use interface::{Completion, Drive, DriveError, Operation, Request};
