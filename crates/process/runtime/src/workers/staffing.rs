//! How many workers a process's event loops need.
//!
//! Invariant: it is the fewest with which no worker that has several loops is too busy. More are
//! called at once, and are sent away only after a calm spell.

use std::time::Duration;

use holdfast_block::Time;

/// Of a worker with several loops. Each worker has a queue of its own, which others' spare time does not
/// shorten. At two thirds, commit p99 nearly trebled: journal/cold-state.md.
const MOST_LOAD: f64 = 0.5;
/// Fewer workers must manage with this share of what they may carry, or they would soon be too few.
const MARGIN: f64 = 0.9;
const CALM_SPELL: Duration = Duration::from_secs(1);

/// A busier loop gets a [courier](crate::courier). Under half, the handing over costs more than the queue.
const LOAD_FOR_A_COURIER: f64 = 0.7;

/// `load` includes that of the courier that it has.
pub(super) fn needs_courier(load: f64, has_one: bool) -> bool {
    load > LOAD_FOR_A_COURIER * if has_one { MARGIN } else { 1.0 }
}

pub(super) struct Staffing {
    /// For each loop, the share of the time that its turns have lately taken.
    loads: Vec<f64>,
    workers: usize,
    all_needed_at: Time,
    /// The most that were needed since then.
    needed_since: usize,
}

impl Staffing {
    /// All begin at work, since a start is when drives are recovered.
    pub fn new(now: Time, loops: usize) -> Self {
        Self { loads: vec![0.0; loops], workers: loops, all_needed_at: now, needed_since: 1 }
    }

    /// For when nobody polls. A sleeping thread costs nothing, and sharing one only adds a queue.
    pub fn call_all(&mut self, now: Time) {
        (self.workers, self.all_needed_at) = (self.loads.len(), now);
    }

    /// Takes one loop's latest load, and returns how many workers there should be.
    pub fn review(&mut self, now: Time, index: usize, load: f64) -> usize {
        self.loads[index] = load;
        if !self.can_carry(self.workers, 1.0) {
            self.workers = self.fewest(self.workers, 1.0);
        }
        self.needed_since = self.needed_since.max(self.fewest(1, MARGIN));
        if self.needed_since >= self.workers || now - self.all_needed_at >= CALM_SPELL {
            self.workers = self.workers.min(self.needed_since);
            (self.all_needed_at, self.needed_since) = (now, 1);
        }
        self.workers
    }

    fn fewest(&self, least: usize, margin: f64) -> usize {
        let enough = (least..=self.loads.len()).find(|&workers| self.can_carry(workers, margin));
        enough.expect("with a worker for each loop, none has several")
    }

    fn can_carry(&self, workers: usize, margin: f64) -> bool {
        let most = margin * MOST_LOAD;
        (0..workers).all(|worker| {
            let own = self.loads[worker..].iter().step_by(workers);
            own.len() == 1 || own.sum::<f64>() <= most
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Reports these loads for so many steps, and returns the workers after the last.
    fn carry(staffing: &mut Staffing, now: &mut Time, loads: [f64; 4], steps: u32) -> usize {
        for _ in 0..steps {
            *now = *now + STEP;
            for (index, load) in loads.into_iter().enumerate() {
                staffing.review(*now, index, load);
            }
        }
        staffing.workers
    }

    #[test]
    fn workers_are_called_at_once_and_leave_after_a_calm_spell() {
        let (staffing, now) = (&mut Staffing::new(Time(0), 4), &mut Time(0));
        assert_eq!(carry(staffing, now, [0.1; 4], 9), 4);
        assert_eq!(carry(staffing, now, [0.1; 4], 1), 1);
        assert_eq!(carry(staffing, now, [0.12; 4], 50), 1);
        assert_eq!(carry(staffing, now, [0.13; 4], 1), 2);
        assert_eq!(carry(staffing, now, [0.12; 4], 50), 2, "it is too close to the limit");
        assert_eq!(carry(staffing, now, [0.25; 4], 50), 2);
        assert_eq!(carry(staffing, now, [0.26; 4], 1), 4);
        assert_eq!(carry(staffing, now, [0.0; 4], 5), 4);
        assert_eq!(carry(staffing, now, [0.0; 4], 20), 1);
    }

    #[test]
    fn without_polling_each_loop_has_its_own_worker() {
        let (staffing, now) = (&mut Staffing::new(Time(0), 4), &mut Time(0));
        assert_eq!(carry(staffing, now, [0.0; 4], 10), 1);
        for _ in 0..30 {
            staffing.call_all(*now);
            assert_eq!(carry(staffing, now, [0.0; 4], 1), 4);
        }
        assert_eq!(carry(staffing, now, [0.0; 4], 10), 1);
    }

    #[test]
    fn a_flooded_loop_gets_a_worker_to_itself() {
        for (flooded, workers) in [(0, 4), (1, 3), (2, 3), (3, 4)] {
            let mut loads = [0.01; 4];
            loads[flooded] = 0.95;
            assert_eq!(carry(&mut Staffing::new(Time(0), 4), &mut Time(0), loads, 50), workers);
        }
    }
}
