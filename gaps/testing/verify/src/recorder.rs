//! A volume's history, shared by its guests and by whoever injects faults.
//!
//! Invariant: the clock is read under the lock, so times rise with the order of events.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use holdfast_checker::History;

#[derive(Clone)]
pub struct Recorder {
    history: Arc<Mutex<History>>,
    origin: Instant,
}

impl Recorder {
    pub fn new(history: History, origin: Instant) -> Self {
        Self { history: Arc::new(Mutex::new(history)), origin }
    }

    pub fn with<T>(&self, record: impl FnOnce(&mut History, Duration) -> T) -> T {
        let mut history = self.history.lock().unwrap_or_else(PoisonError::into_inner);
        record(&mut history, self.origin.elapsed())
    }
}
