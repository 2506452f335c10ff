//! A database in a real virtual machine, through power cuts.
//!
//! Invariant: after every cut the database is recovered from the volume alone, with nothing left in
//! the guest's memory, and is compared with a ledger that never was on the volume.

mod cache;
mod database;
mod ledger;
mod machine;
pub mod migrations;
mod monitor;
mod symptoms;

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use holdfast_drive::sim::{Faults, set_faults};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;

pub use self::database::Database;
use self::ledger::Ledger;
pub use self::machine::{Image, Machine};
pub use self::monitor::Monitor;
pub use self::symptoms::domain_symptoms;
use self::symptoms::symptoms;
use crate::{Cluster, Role, Spec, eventually};

const VOLUME: &str = "db";
/// A flush that is answered too early loses data only if the cut comes before the drives catch up.
const FLUSH_TIME: &str = "40ms";
/// So before some cuts the drives also fall this far behind.
const LAG: Duration = Duration::from_millis(400);
const CLIENTS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Cut {
    Server,
    Gateway,
    Storage,
    Everything,
}

impl fmt::Display for Cut {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Server => "one server",
            Self::Gateway => "the gateway",
            Self::Storage => "all storage, under a running guest",
            Self::Everything => "everything, the guest included",
        })
    }
}

/// How a volume reaches a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frontend {
    Nbd,
    /// QEMU's LUKS layer, over NBD.
    Encrypted,
    VhostUser,
}

impl Frontend {
    /// Makes a volume that a guest can use in this way.
    pub fn volume(self, cluster: &Cluster, name: &str, size: &str) -> Result<()> {
        cluster.volume(name, &format!("--size {size} {}", self.key_option(cluster)?)).map(drop)
    }

    fn key_option(self, cluster: &Cluster) -> Result<String> {
        if self != Self::Encrypted {
            return Ok(String::new());
        }
        let file = cluster.dir().join("key");
        fs::write(&file, "a passphrase")?;
        Ok(format!(" --key-file {}", file.display()))
    }

    /// QEMU's arguments for a guest's first disk: those that operators get, and what they must add.
    pub fn disk(self, cluster: &Cluster, volume: &str) -> Result<Vec<String>> {
        self.disks(cluster, &[volume], None)
    }

    /// The same for several disks, and on any gateway's host.
    pub fn disks(
        self,
        cluster: &Cluster,
        volumes: &[&str],
        gateway: Option<&str>,
    ) -> Result<Vec<String>> {
        let mut arguments = Vec::new();
        let mut options = gateway.map(|name| format!("--gateway {name}")).unwrap_or_default();
        options += &self.key_option(cluster)?;
        if self == Self::VhostUser {
            options += " --vhost-user";
            // Each processor gets a queue of its own.
            let memory = "-smp 2 -machine memory-backend=ram \
                          -object memory-backend-memfd,id=ram,size=512M,share=on";
            arguments.extend(memory.split(' ').map(String::from));
        }
        for (volume, letter) in volumes.iter().zip('a'..) {
            let command = format!("volume qemu-args {volume} --json --target vd{letter} {options}");
            arguments.extend(serde_json::from_str::<Vec<String>>(&cluster.run(&command)?)?);
            // An error must reach the guest, where it is looked for, and not pause it.
            for policy in ["werror", "rerror"].into_iter().filter(|_| self != Self::VhostUser) {
                arguments.extend(["-set".into(), format!("device.vd{letter}.{policy}=report")]);
            }
        }
        Ok(arguments)
    }
}

pub struct Plan {
    pub spec: Spec,
    pub image: Image,
    pub frontend: Frontend,
    pub seed: u64,
    pub cuts: u32,
    pub kinds: Vec<Cut>,
    /// If there are any, each cut falls amid a move to the next of them.
    pub pools: Vec<String>,
}

#[derive(Serialize)]
pub struct Report {
    pub cuts: BTreeMap<Cut, u32>,
    pub confirmed: u64,
}

pub fn run(plan: &Plan) -> Result<Report> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(plan.seed);
    let mut cuts: Vec<_> = plan.kinds.iter().copied().cycle().take(plan.cuts as usize).collect();
    cuts.shuffle(&mut rng);

    let started = Instant::now();
    let mut spec = Spec { drives_per_server: 1, drive_bytes: 512 << 20, ..plan.spec.clone() };
    spec.options.extend(["--sim-latency".into(), FLUSH_TIME.into()]);
    let cluster = Cluster::up(spec)?;
    plan.frontend.volume(&cluster, VOLUME, "256M")?;
    let machine = boot(plan, &cluster)?;
    let mut trial = Trial { machine, cluster, plan, rng, started };
    let Database { name, plain_texts, .. } = plan.image.database;
    trial.say(&format!("Linux has booted. Making ext4 and a {name} database on the volume"));
    trial.machine.run("create_database")?;

    let mut report = Report { cuts: BTreeMap::new(), confirmed: 0 };
    for (round, cut) in (1..).zip(cuts) {
        report.confirmed = trial
            .round(round, cut)
            .with_context(|| format!("seed {} failed at cut {round}, of {cut}", plan.seed))?;
        *report.cuts.entry(cut).or_default() += 1;
    }
    drop(trial.machine);
    // On a plain volume, finding them shows that the search works.
    for text in plain_texts {
        let is_there = drives_hold(&trial.cluster, text)?;
        ensure!(
            is_there != (plan.frontend == Frontend::Encrypted),
            "`{text}` is on a drive: {is_there}"
        );
    }
    trial.cluster.finish()?;
    Ok(report)
}

fn drives_hold(cluster: &Cluster, text: &str) -> Result<bool> {
    let mut grep = Command::new("grep");
    grep.env("LC_ALL", "C").args(["-qzF", text]).args(cluster.drive_paths()?);
    match grep.status()?.code() {
        Some(code @ (0 | 1)) => Ok(code == 0),
        _ => bail!("grep cannot search the drives"),
    }
}

fn boot(plan: &Plan, cluster: &Cluster) -> Result<Machine> {
    Machine::boot(&plan.image, cluster, &plan.frontend.disk(cluster, VOLUME)?)
}

struct Trial<'a> {
    machine: Machine,
    cluster: Cluster,
    plan: &'a Plan,
    rng: Xoshiro256PlusPlus,
    started: Instant,
}

impl Trial<'_> {
    /// Gives the number of transactions confirmed so far, all of which are present.
    fn round(&mut self, round: u32, cut: Cut) -> Result<u64> {
        let Database { clients, checker, .. } = self.plan.image.database;
        self.machine.run(&format!("start_load {round} {CLIENTS} {}", self.rng.random::<u32>()))?;
        self.await_commits(10 * CLIENTS)?;
        thread::sleep(Duration::from_millis(self.rng.random_range(0..3000)));
        if round % 2 == 1 && matches!(cut, Cut::Storage | Cut::Everything) {
            self.set_drives(Faults::slow(LAG))?;
            self.await_commits(2 * CLIENTS)?;
        }
        let pool = self.plan.pools.iter().cycle().nth(round as usize - 1);
        let moving = pool.map(|it| format!("volume move {VOLUME} --pool {it}"));
        if let Some(command) = &moving {
            self.cluster.run(&format!("{command} --no-wait"))?;
            thread::sleep(Duration::from_millis(self.rng.random_range(0..3000)));
            self.say(self.cluster.run("job list")?.trim());
        }
        self.say(&format!("Cut {round}, during {clients}: {cut}"));
        self.strike(cut)?;
        self.set_drives(Faults::default())?;
        if cut == Cut::Everything {
            // Only now, or the drives would have had time to save what they were told last.
            self.machine.kill()?;
            self.cluster.run_local_up()?;
            self.machine = boot(self.plan, &self.cluster)?;
            self.say("The cluster is back, and the guest has booted again");
        } else {
            thread::sleep(Duration::from_millis(self.rng.random_range(0..3000)));
            if cut == Cut::Server {
                self.await_commits(10 * CLIENTS)?;
            }
            self.cluster.start(&self.cluster.out_of_action())?;
            self.await_commits(10 * CLIENTS)?;
            self.machine.run("check_undisturbed; crash_database")?;
            self.say(&format!("The cluster is back, and {clients} carried on with no error"));
        }
        self.machine.run("recover_database")?;
        moving.map(|it| self.cluster.run(&it)).transpose()?;
        let ledger = self.ledger()?;
        ledger.check(&self.machine.run("list_transfers")?)?;
        self.machine.run("check_database")?;
        self.cluster.wait_healthy()?;
        let confirmed = ledger.confirmed();
        self.say(&format!(
            "All {confirmed} confirmed transactions are present; e2fsck and {checker} are clean"
        ));
        Ok(confirmed)
    }

    fn strike(&mut self, cut: Cut) -> Result<()> {
        let (cluster, seed) = (&mut self.cluster, self.rng.random());
        match cut {
            Cut::Server => {
                let servers = cluster.having(Role::Server)?;
                cluster.cut_power(&[servers.choose(&mut self.rng).context("no server")?], seed)
            }
            Cut::Gateway => cluster.kill(&cluster.having(Role::Gateway)?),
            Cut::Storage => cluster.cut_power(&cluster.names(|it| it.role != Role::Gateway)?, seed),
            Cut::Everything => cluster.cut_everything(seed),
        }
    }

    fn set_drives(&self, faults: Faults) -> Result<()> {
        Ok(self.cluster.drive_paths()?.iter().try_for_each(|drive| set_faults(drive, faults))?)
    }

    /// One for each client can have been under way already, so ask for more than that.
    fn await_commits(&mut self, count: u64) -> Result<()> {
        let wanted = self.ledger()?.confirmed() + count;
        let waited = eventually("the database to commit", || {
            Ok((self.ledger()?.confirmed() >= wanted).then_some(()))
        });
        waited.or_else(|error| self.machine.run("check_undisturbed").and(Err(error)))
    }

    fn ledger(&self) -> Result<Ledger> {
        Ledger::parse(&fs::read_to_string(Machine::outbox(&self.cluster))?)
    }

    fn say(&self, news: &str) {
        eprintln!("{:4} s  {news}", self.started.elapsed().as_secs());
    }
}
