//! Three failures that only bite at scale, on real processes.
//!
//! Invariant: each cut waits for its dangerous state and reports what it met. A run that never
//! reaches the state fails.

mod ballast;
mod compaction;
mod flush_storm;
mod rack_cut;

use anyhow::Result;
use holdfast_checker::Verdict;
use serde::Serialize;

pub use self::ballast::Ballast;
pub use self::compaction::cut_during_compaction;
pub use self::flush_storm::flush_storm;
pub use self::rack_cut::rack_cut;
use crate::operator::Deeds;
use crate::{Cluster, Load, Role, Spec};

pub struct Plan {
    pub spec: Spec,
    pub seed: u64,
    /// How often the disaster strikes.
    pub rounds: u64,
}

#[derive(Default, Serialize)]
pub struct Report {
    /// What each cut met.
    pub cuts: Vec<String>,
    pub deeds: Deeds,
    pub verdict: Verdict,
}

/// A cluster under load, and the cuts that it has suffered.
struct Stage {
    load: Load,
    cluster: Cluster,
    seed: u64,
    cuts: Vec<String>,
}

impl Stage {
    fn new(cluster: Cluster, load: Load, plan: &Plan) -> Self {
        Self { load, cluster, seed: plan.seed, cuts: Vec::new() }
    }

    fn everything(&self) -> Result<Vec<String>> {
        self.cluster.names(|_| true)
    }

    /// The victims are already frozen.
    fn cut(&mut self, victims: &[String], met: String) -> Result<()> {
        let seed = self.seed.wrapping_mul(1000).wrapping_add(self.cuts.len() as u64);
        self.cluster.cut_power(victims, seed)?;
        if self.cluster.having(Role::Gateway)?.iter().any(|gateway| victims.contains(gateway)) {
            self.load.reboot()?;
        }
        self.say(&met);
        self.cuts.push(met);
        Ok(())
    }

    /// The time is that of the histories.
    fn say(&self, what: &str) {
        eprintln!("{:9.3}s  {what}", self.load.origin.elapsed().as_secs_f64());
    }

    /// Everything is read back before any new write can paper over a loss.
    fn recover(&mut self, victims: &[String]) -> Result<()> {
        self.load.set_activity(holdfast_verify::Activity::Idle)?;
        self.cluster.start(victims)?;
        self.cluster.wait_healthy()?;
        self.load.read_back()
    }

    fn conclude(self, outcome: Result<Deeds>) -> Result<Report> {
        let Self { load, cluster, cuts, .. } = self;
        match outcome {
            Ok(deeds) => Ok(Report { cuts, deeds, verdict: load.conclude(cluster)? }),
            // A broken promise matters more than whatever else went wrong.
            Err(error) => load.judge(&cluster).and(Err(error)),
        }
    }
}
