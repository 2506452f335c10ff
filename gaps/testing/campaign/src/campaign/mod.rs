//! Rounds of overlapping faults, drawn from a seed, under verified load.
//!
//! Invariant: a campaign passes only if every promise was kept, no guest got an error, no process
//! crashed, and the cluster regained full health with no help beyond being started again.

mod fault;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast_checker::Verdict;
use holdfast_drive::sim::{Faults, set_faults};
use holdfast_verify::Workload;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;

use self::fault::{Dice, Drive, Fault, Round};
use crate::operator::{Deeds, Operator};
use crate::{Cluster, Drives, Load, Spec};

/// The seed picks one. Slow flushes leave a cut more to destroy; fast ones make tighter races.
const LATENCIES: [&str; 4] = ["erratic", "hdd", "consumer-nvme", "40ms"];
const SLOW_DRIVE: Duration = Duration::from_millis(400);
/// One round in this many begins with a limp, which lasts long enough to be found before the rest
/// of the round strikes.
const LIMP_EVERY: u64 = 8;
const LIMP_FOR: Duration = Duration::from_secs(9);
/// The same few servers limp again and again, and every round waits for their return.
const PROBATION: &str = "--set=manager.probation=1s";
const OPERATOR_REST: Duration = Duration::from_millis(600);

pub struct Plan {
    pub spec: Spec,
    pub volumes: usize,
    /// Its seed chooses the faults too.
    pub workload: Workload,
    /// No round begins after this long, or after this many.
    pub duration: Duration,
    pub rounds: u64,
    /// Whether an operator works with snapshots and clones all the while.
    pub snapshots: bool,
}

#[derive(Serialize)]
pub struct Report {
    pub seed: u64,
    pub rounds: u64,
    pub faults: BTreeMap<&'static str, u64>,
    pub deeds: Deeds,
    pub verdict: Verdict,
}

struct Campaign {
    load: Load,
    cluster: Cluster,
    /// The drives that must be told to behave again, and whether each has failed.
    misbehaving: Vec<(Drive, bool)>,
    rounds: u64,
    faults: BTreeMap<&'static str, u64>,
}

pub fn run(plan: &Plan) -> Result<Report> {
    let mut spec = plan.spec.clone();
    if spec.drives == Drives::Sim && !spec.options.iter().any(|it| it.starts_with("--sim-latency"))
    {
        let latency = LATENCIES[plan.workload.seed as usize % LATENCIES.len()];
        spec.options.push(format!("--sim-latency={latency}"));
    }
    spec.options.insert(0, PROBATION.to_owned());
    let cluster = Cluster::up(spec)?;
    let load = Load::start(&cluster, plan.volumes, &plan.workload)?;
    let mut campaign =
        Campaign { load, cluster, misbehaving: Vec::new(), rounds: 0, faults: BTreeMap::new() };
    let outcome = campaign.wage(plan);
    let Campaign { load, cluster, rounds, faults, .. } = campaign;
    let seed = plan.workload.seed;
    let verdict = match outcome {
        Ok(deeds) => load.conclude(cluster).map(|verdict| (deeds, verdict)),
        // A broken promise matters more than whatever else went wrong.
        Err(error) => load.judge(&cluster).and(Err(error)),
    };
    let (deeds, verdict) =
        verdict.with_context(|| format!("seed {seed} failed by round {rounds}"))?;
    Ok(Report { seed, rounds, faults, deeds, verdict })
}

impl Campaign {
    fn wage(&mut self, plan: &Plan) -> Result<Deeds> {
        let processes = self.cluster.processes()?;
        let rng = Xoshiro256PlusPlus::seed_from_u64(plan.workload.seed);
        let mut dice = Dice { rng, spec: &plan.spec, processes: &processes };
        let rng = Xoshiro256PlusPlus::seed_from_u64(!plan.workload.seed);
        let mut limps = Dice { rng, ..dice };
        let operator = (plan.snapshots)
            .then(|| Operator::start(&self.cluster, &self.load, &plan.workload, OPERATOR_REST));
        let (start, mut healthy) = (Instant::now(), true);
        while start.elapsed() < plan.duration && self.rounds < plan.rounds {
            self.rounds += 1;
            let mut round = dice.round(healthy);
            // A copy may be destroyed only while the other two are counted.
            if self.rounds.is_multiple_of(LIMP_EVERY) && !round.faults[0].0.destroys() {
                round.faults.insert(0, (limps.limp(), LIMP_FOR));
            }
            self.play(&round)?;
            healthy = round.settles;
        }
        self.settle()?;
        let deeds = operator.map_or(Ok(Deeds::new()), Operator::finish)?;
        self.say("scrubbing");
        self.cluster.run("scrub --wait").map(|_| deeds)
    }

    fn play(&mut self, round: &Round) -> Result<()> {
        for (fault, pause) in &round.faults {
            self.say(fault);
            *self.faults.entry(fault.kind()).or_default() += 1;
            self.inject(fault, round.seed)?;
            if self.cluster.has_too_few_copies()? {
                self.load.outage_began();
            }
            match fault {
                Fault::Stutter(server) => self.cluster.stutter(server, *pause)?,
                _ => sleep(*pause),
            }
        }
        self.say("mending");
        self.load.outage_ended();
        self.mend(&round.restart_order)?;
        if round.settles { self.settle() } else { Ok(()) }
    }

    fn inject(&mut self, fault: &Fault, seed: u64) -> Result<()> {
        let cluster = &mut self.cluster;
        match fault {
            Fault::Kill(names) => cluster.kill(names),
            Fault::Freeze(names) => cluster.freeze(names),
            Fault::CutPower(names) => cluster.cut_power(names, seed),
            Fault::CutServers => cluster.cut_servers(seed),
            Fault::CutEverything => cluster.cut_everything(seed).and_then(|()| self.load.reboot()),
            Fault::DropPackets { links, percent } => {
                links.iter().try_for_each(|&(from, to)| cluster.drop_packets(from, to, *percent))
            }
            Fault::HangDrive(drive) => self.misbehave(drive, Faults::hung(), false),
            Fault::SlowDrive(drive) => self.misbehave(drive, Faults::slow(SLOW_DRIVE), false),
            Fault::RationDrive(drive) => {
                let faults =
                    Faults { requests_per_second: NonZeroU32::new(200), ..Faults::default() };
                self.misbehave(drive, faults, false)
            }
            // It takes the whole of the pause that follows.
            Fault::Stutter(_) => Ok(()),
            &Fault::ThinLink(site) => cluster.thin_link(site),
            Fault::FailDrive(drive) => self.misbehave(drive, Faults::dead(), true),
            Fault::WipeDrive(Drive { server, path }) => {
                cluster.kill(&[server])?;
                cluster.wipe_drive(path)?;
                cluster.start(&[server])
            }
            Fault::RollBackDrive { drive: Drive { server, path }, restarted } => {
                if *restarted { cluster.kill(&[server]) } else { cluster.freeze(&[server]) }?;
                cluster.save_drive(path)?;
                cluster.start(&[server])?;
                self.settle()?;
                self.cluster.kill(&[server])?;
                self.cluster.roll_back_drive(path)?;
                self.cluster.start(&[server])
            }
            Fault::WipeEtcd(name) => {
                cluster.kill(&[name])?;
                cluster.wipe_etcd(name)?;
                cluster.start(&[name])
            }
        }
    }

    fn misbehave(&mut self, drive: &Drive, faults: Faults, fails: bool) -> Result<()> {
        self.misbehaving.push((drive.clone(), fails));
        Ok(set_faults(&drive.path, faults)?)
    }

    fn mend(&mut self, order: &[String]) -> Result<()> {
        for (drive, failed) in self.misbehaving.drain(..) {
            // A failed drive stays offline until its server restarts.
            if failed {
                self.cluster.kill(&[drive.server])?;
            }
            set_faults(&drive.path, Faults::default())?;
        }
        self.cluster.heal_network()?;
        let out = self.cluster.out_of_action();
        order
            .iter()
            .filter(|name| out.contains(name))
            .try_for_each(|name| self.cluster.start(&[name]))
    }

    fn settle(&mut self) -> Result<()> {
        self.cluster.wait_healthy()?;
        self.load.wait_for_service()?;
        self.say("healthy");
        Ok(())
    }

    /// The time is that of the histories.
    fn say(&self, what: impl std::fmt::Display) {
        eprintln!(
            "{:9.3}s  round {}: {what}",
            self.load.origin.elapsed().as_secs_f64(),
            self.rounds
        );
    }
}
