//! What a story expects of [the colleague's](crate::mover) moves.
//!
//! Invariant: without faults every move ends, and the drives then hold only one body of each volume.

use holdfast_manager::api::{JobRequest, Request, Response};

use crate::Failure;
use crate::world::World;

impl World<'_> {
    /// No other begins until the next storm.
    pub(super) fn await_moves(&mut self) -> Result<(), Failure> {
        if !self.scenario.has_moves {
            return Ok(());
        }
        self.mover.rests = true;
        self.insist("a move does not end", |world| {
            let Response::Jobs(jobs) =
                world.call(Request::Job(JobRequest::List(Default::default())))?
            else {
                return Err(world.failure("a call got the wrong answer", "to a list".to_owned()));
            };
            Ok(jobs.iter().all(|it| it.kind != "move").then_some(()))
        })
    }
}

#[cfg(test)]
mod tests;
