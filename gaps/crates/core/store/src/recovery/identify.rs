//! The first step of a recovery by itself: which drive is this, and whose?
//!
//! Invariant: nothing is written.

use holdfast_block::ClusterId;
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request};

use super::Recovery;
use crate::{Label, OpenError, OpenOptions};

pub struct Identify(Recovery);

impl Identify {
    /// A drive of another cluster is refused, if one is given.
    pub fn new(blocks: u64, cluster: Option<ClusterId>) -> Self {
        Self(Recovery::new(blocks, OpenOptions { cluster, ..OpenOptions::default() }))
    }
}

impl Machine for Identify {
    type Output = Result<Label, OpenError>;

    fn poll_io(&mut self) -> Option<Request> {
        if self.0.label.is_some() { None } else { self.0.poll_io() }
    }

    fn handle_completion(&mut self, completion: Completion) {
        self.0.handle_completion(completion);
    }

    fn poll_done(&mut self) -> Option<Self::Output> {
        self.0.label.clone().map(Ok).or_else(|| self.0.poll_done()?.err().map(Err))
    }
}
