//! A story's own moves, and what it expects of [the colleague's](crate::mover).
//!
//! Invariant: without faults every move ends, and the drives then hold only one body of each volume.

use holdfast_manager::api::{JobInfo, JobRequest, JobState, NewJob, Request, Response};

use crate::Failure;
use crate::world::World;

impl World<'_> {
    fn job(&mut self, request: JobRequest) -> Result<JobInfo, Failure> {
        match self.call(Request::Job(request))? {
            Response::Job(job) => Ok(job),
            other => Err(self.failure("a call got the wrong answer", format!("{other:?}"))),
        }
    }

    /// Of the first volume. Gives the job's id.
    pub(super) fn begin_move(&mut self, pool: &str) -> Result<String, Failure> {
        let job = NewJob::Move { pool: Some(pool.to_owned()), tier: None };
        self.job(JobRequest::Begin { volume: "vol0".to_owned(), job }).map(|it| it.id)
    }

    pub(super) fn await_job(&mut self, id: &str) -> Result<JobState, Failure> {
        self.insist("a move does not end", |world| {
            let state = world.job(JobRequest::Show { id: id.to_owned() })?.state;
            Ok(Some(state).filter(|&it| it != JobState::Running))
        })
    }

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
