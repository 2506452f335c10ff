//! An operator who never stops making, reading, cloning and deleting snapshots, whatever is broken.
//!
//! Invariant: every command is repeated until it succeeds, and all that it shows or changes goes
//! into the histories, so that the checker judges it with the rest.

mod deeds;
mod tools;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use holdfast_verify::Workload;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::deeds::Estate;
use self::tools::Tools;
use crate::{Cluster, Load};

/// How often each deed was done.
pub type Deeds = BTreeMap<&'static str, u64>;

/// A thread. It stops when this is dropped, after its present deed.
pub struct Operator {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<Result<Deeds>>>,
}

#[derive(Default)]
struct Shared {
    must_stop: AtomicBool,
    deed: Mutex<Option<&'static str>>,
}

impl Shared {
    fn set_deed(&self, deed: Option<&'static str>) {
        *self.deed.lock().unwrap_or_else(PoisonError::into_inner) = deed;
    }
}

impl Operator {
    /// `workload` is that of `load`. It rests for up to `longest_rest` between two deeds.
    pub fn start(
        cluster: &Cluster,
        load: &Load,
        workload: &Workload,
        longest_rest: Duration,
    ) -> Self {
        let mut estate = Estate::new(Tools::new(cluster), load, workload);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!workload.seed);
        let shared = Arc::<Shared>::default();
        let own = shared.clone();
        let thread = thread::spawn(move || {
            let mut deeds = Deeds::new();
            while !own.must_stop.load(Ordering::Relaxed) {
                let (name, deed) = estate.choose(&mut rng);
                own.set_deed(Some(name));
                let done =
                    deed(&mut estate, &mut rng).with_context(|| format!("a {name} failed"))?;
                *deeds.entry(name).or_default() += u64::from(done);
                own.set_deed(None);
                if done {
                    thread::sleep(longest_rest.mul_f64(rng.random()));
                }
            }
            estate.wind_up().map(|()| deeds)
        });
        Self { shared, thread: Some(thread) }
    }

    /// What it is in the middle of.
    pub fn deed(&self) -> Option<&'static str> {
        *self.shared.deed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads every snapshot once more, and deletes all that it made. No fault may be in force.
    pub fn finish(mut self) -> Result<Deeds> {
        self.shared.must_stop.store(true, Ordering::Relaxed);
        let thread = self.thread.take().expect("only this takes it");
        thread.join().map_err(|_| anyhow!("the operator's thread panicked"))?
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        self.shared.must_stop.store(true, Ordering::Relaxed);
    }
}
