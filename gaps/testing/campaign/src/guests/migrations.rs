//! A real guest that migrates round some gateways, while things fail.
//!
//! Invariant: the two QEMUs are given what `holdfast volume qemu-args` prints on their hosts, and
//! nothing else is asked of Holdfast. After each migration the guest reads back all that it wrote,
//! and finds in its memory what it read during the migration.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;
use serde_json::{Value, json};

use super::cache::Cache;
use super::ledger::Ledger;
use super::{CLIENTS, Frontend, Image, Machine, VOLUME};
use crate::{Cluster, Role, Spec, eventually};

const CHECKED_VOLUME: &str = "checked";
/// QEMU tries again each second.
const REDIAL: Duration = Duration::from_millis(1500);
/// A crawling migration must not end, however slow the host, or a command's answer would go to the
/// other machine. No running guest dirties so little. With a limit of 0, QEMU ends after one pass.
const UNREACHABLE_DOWNTIME_MS: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trouble {
    None,
    /// Its power is cut, and stays off until the guest has been checked.
    Server,
    /// Every server's power is cut for a moment.
    Servers,
    /// These two are killed, and restarted a moment later.
    SourceGateway,
    DestinationGateway,
    /// These two start afresh, as in an upgrade.
    SourceReload,
    DestinationReload,
    /// It is killed, and stays dead until the guest has been checked.
    Manager,
    /// Each volume gets a snapshot, and grows once the migration is over.
    Snapshot,
    /// A first try is cancelled, and its destination killed.
    Cancel,
    /// A first try sends everything, but the source goes on. The gateway of that destination reloads.
    CallOff,
}

/// When the trouble strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Moment {
    /// The guest's memory is being copied.
    Copying,
    /// Most of it has been sent once.
    LatePass,
    /// The last of it is being sent.
    Ending,
    /// The source has stopped, and the destination has yet to start.
    Between,
    /// Within milliseconds of the destination's start.
    Handover,
    /// The destination has written, and the source has yet to quit.
    Afterwards,
}

impl Moment {
    pub const ALL: [Self; 6] = [
        Self::Copying,
        Self::Between,
        Self::Handover,
        Self::LatePass,
        Self::Ending,
        Self::Afterwards,
    ];
}

pub struct Plan {
    pub spec: Spec,
    pub image: Image,
    pub frontend: Frontend,
    pub seed: u64,
    /// At least two. The guest visits them in turn.
    pub hosts: usize,
    pub migrations: u32,
    /// Taken in turn, each at one moment after another.
    pub troubles: Vec<Trouble>,
    pub moments: Vec<Moment>,
    /// Whether PostgreSQL runs too, on a volume of its own.
    pub database: bool,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub migrations: Vec<Migration>,
    pub verified_writes: u64,
    pub confirmed_transactions: u64,
}

#[derive(Serialize)]
pub struct Migration {
    pub trouble: Trouble,
    pub moment: Option<Moment>,
    /// By QEMU's own account. The guest's clock stands still meanwhile.
    pub downtime_ms: u64,
    /// Of any request, by the guest's clock: during the migration, and for as long before it.
    pub longest_wait_ms: f64,
    pub longest_wait_before_ms: f64,
    /// It ended while the source's gateway was away, so the destination never ran and the source went on.
    pub was_stopped: bool,
}

struct Trial<'a> {
    machine: Machine,
    cache: Cache,
    cluster: Cluster,
    plan: &'a Plan,
    rng: Xoshiro256PlusPlus,
    /// The machine's, counted from zero.
    host: usize,
    writes: u64,
}

pub fn run(plan: &Plan) -> Result<Report> {
    let started = Instant::now();
    let mut spec = Spec { drives_per_server: 1, drive_bytes: 1 << 30, ..plan.spec.clone() };
    spec.options.extend(["--gateways".into(), plan.hosts.to_string()]);
    let cluster = Cluster::up(spec)?;
    cluster.run(&format!("volume create {VOLUME} --size 256M"))?;
    cluster.run(&format!("volume create {CHECKED_VOLUME} --size 128M"))?;
    let mut machine = Machine::boot(&plan.image, &cluster, &disks(plan, &cluster, 0)?)?;
    if plan.database {
        machine.run(&format!("create_database; start_load 1 {CLIENTS} {}", plan.seed as u32))?;
    }
    let cache = start_checks(&mut machine)?;
    let rng = Xoshiro256PlusPlus::seed_from_u64(plan.seed);
    let mut trial = Trial { machine, cache, cluster, plan, rng, host: 0, writes: 0 };

    let mut report = Report::default();
    for (round, &trouble) in (0..plan.migrations as usize).zip(plan.troubles.iter().cycle()) {
        let turn = plan.seed as usize + round / plan.troubles.len() + round % plan.troubles.len();
        let moment = plan.moments[turn % plan.moments.len()];
        let moment = Some(moment)
            .filter(|_| !matches!(trouble, Trouble::None | Trouble::Cancel | Trouble::CallOff));
        let what = format!("migration {}, trouble: {trouble:?}, moment: {moment:?}", round + 1);
        let migration = trial.round(round, trouble, moment);
        let migration =
            migration.with_context(|| format!("seed {} failed at {what}", plan.seed))?;
        eprintln!(
            "{:4} s  {what}: down for {} ms, longest wait {:.0} ms; {} writes verified",
            started.elapsed().as_secs(),
            migration.downtime_ms,
            migration.longest_wait_ms,
            trial.writes,
        );
        report.migrations.push(migration);
    }
    report.verified_writes = trial.writes;
    if plan.database {
        trial.machine.run("check_undisturbed; crash_database; recover_database")?;
        let ledger = trial.ledger()?;
        ledger.check(&trial.machine.run("list_transfers")?)?;
        trial.machine.run("check_database")?;
        report.confirmed_transactions = ledger.confirmed();
    }
    drop(trial.machine);
    trial.cluster.finish()?;
    Ok(report)
}

fn start_checks(machine: &mut Machine) -> Result<Cache> {
    let cache = Cache::new(machine, "/dev/vdb", 96)?;
    machine.run(
        "writer /dev/vdb >/dev/console 2>&1 & until [ -S /tmp/writer.sock ]; do sleep 0.1; done",
    )?;
    Ok(cache)
}

fn gateway(host: usize) -> String {
    format!("gateway{}", host + 1)
}

fn disks(plan: &Plan, cluster: &Cluster, host: usize) -> Result<Vec<String>> {
    plan.frontend.disks(cluster, &[VOLUME, CHECKED_VOLUME], Some(&gateway(host)))
}

impl Trial<'_> {
    fn next_host(&self) -> usize {
        (self.host + 1) % self.plan.hosts
    }

    fn round(
        &mut self,
        round: usize,
        trouble: Trouble,
        moment: Option<Moment>,
    ) -> Result<Migration> {
        self.check_writes()?;
        thread::sleep(Duration::from_secs(1));
        let longest_wait_before_ms = self.check_writes()?;
        if trouble == Trouble::Cancel {
            let doomed = self.begin(false)?;
            self.machine.monitor().call("migrate_cancel", json!({}))?;
            drop(doomed);
            let status = self.await_end()?["status"].take();
            ensure!(status != "completed", "the migration outran its cancellation");
            self.check_writes()?;
        }
        if trouble == Trouble::CallOff {
            let mut doomed = self.begin(true)?;
            self.hurry()?;
            doomed.await_status("paused")?;
            self.machine.await_status("postmigrate")?;
            self.machine.monitor().call("cont", json!({}))?;
            self.check_writes()?;
            self.cluster.reload(&[gateway(self.next_host())])?;
            thread::sleep(REDIAL);
            self.check_writes()?;
        }

        let is_held = matches!(moment, Some(Moment::Between | Moment::Handover));
        let victims = self.victims(trouble)?;
        let logged = self.next_hosts_log()?.len();
        let mut destination = self.begin(is_held)?;
        let is_copying = moment != Some(Moment::LatePass) || self.send_most()?;
        if is_copying {
            self.cache.refill(&mut self.machine)?;
        }
        if matches!(moment, Some(Moment::Copying | Moment::LatePass)) {
            self.strike(round, trouble, &victims)?;
            self.mend(trouble)?;
            if is_copying && trouble == Trouble::SourceGateway {
                self.check_writes()?;
            }
        }
        self.hurry()?;
        if moment == Some(Moment::Ending) {
            thread::sleep(Duration::from_millis(self.rng.random_range(0..400)));
            self.strike(round, trouble, &victims)?;
            self.mend(trouble)?;
        }
        let end = self.await_end()?;
        ensure!(end["status"] == "completed", "QEMU did not migrate: {end}");
        if is_held {
            destination.await_status("paused")?;
            if moment == Some(Moment::Between) {
                self.strike(round, trouble, &victims)?;
                destination.monitor().send("cont", json!({}))?;
            } else {
                let processes: Result<Vec<_>> =
                    victims.iter().map(|it| self.cluster.process(it)).collect();
                let (processes, delay) = (processes?, self.rng.random_range(0..20_000));
                destination.monitor().send("cont", json!({}))?;
                thread::sleep(Duration::from_micros(delay));
                self.cluster.freeze_at_once(&processes)?;
                self.strike(round, trouble, &victims)?;
                if matches!(trouble, Trouble::SourceReload | Trouble::DestinationReload) {
                    self.cluster.thaw_at_once(&processes)?;
                }
            }
            self.mend(trouble)?;
        }

        let may_lack_pages = (self.plan.frontend, trouble, moment)
            == (Frontend::VhostUser, Trouble::SourceGateway, Some(Moment::Ending));
        // The monitor of a QEMU that is kept waiting does not answer.
        let was_stopped = may_lack_pages
            && eventually("the destination to write, or to be stopped", || {
                let is_stopped = self.next_hosts_log()?[logged..].contains("its gateway was away");
                let volume = self.cluster.run(&format!("volume show {CHECKED_VOLUME} --json"))?;
                let holder = serde_json::from_str::<Value>(&volume)?["gateway"].take();
                Ok((is_stopped || holder == gateway(self.next_host())).then_some(is_stopped))
            })?;
        let source = if was_stopped {
            destination.kill()?;
            self.machine.monitor().call("cont", json!({}))?;
            None
        } else {
            self.host = self.next_host();
            Some(std::mem::replace(&mut self.machine, destination))
        };
        self.cache.check(&mut self.machine)?;
        let longest_wait_ms = self.check_writes()?;
        if moment == Some(Moment::Afterwards) {
            self.strike(round, trouble, &victims)?;
            self.mend(trouble)?;
            thread::sleep(REDIAL);
            self.check_writes()?;
        }
        source.into_iter().try_for_each(|mut it| it.quit())?;
        self.await_arrival()?;
        if trouble == Trouble::Snapshot {
            [VOLUME, CHECKED_VOLUME].iter().try_for_each(|it| self.grow(it, round).map(drop))?;
        }
        self.cluster.start(&self.cluster.out_of_action())?;
        self.cluster.wait_healthy()?;
        let downtime_ms = end["downtime"].as_u64().unwrap_or_default();
        Ok(Migration {
            trouble,
            moment,
            downtime_ms,
            longest_wait_ms,
            longest_wait_before_ms,
            was_stopped,
        })
    }

    fn next_hosts_log(&self) -> Result<String> {
        let file = format!("logs/{}.log", gateway(self.next_host()));
        Ok(fs::read_to_string(self.cluster.dir().join(file))?)
    }

    /// Until now it was too slow to finish.
    fn hurry(&mut self) -> Result<()> {
        self.pace(1 << 40, 300)
    }

    fn pace(&mut self, bytes_per_second: u64, downtime_ms: u64) -> Result<()> {
        let limits = json!({"max-bandwidth": bytes_per_second, "downtime-limit": downtime_ms});
        self.machine.monitor().call("migrate-set-parameters", limits).map(drop)
    }

    /// Leaves the migration crawling near the end of its first pass. Returns false if it has outrun that.
    fn send_most(&mut self) -> Result<bool> {
        self.pace(48 << 20, 0)?;
        eventually("most of the memory to be sent", || {
            let ram = self.machine.monitor().call("query-migrate", json!({}))?["ram"].take();
            let figure = |name: &str| ram[name].as_u64().context("it has not begun");
            let is_late =
                figure("remaining")? < figure("total")? / 16 || figure("dirty-sync-count")? > 1;
            Ok(is_late.then_some(()))
        })?;
        self.pace(1 << 14, UNREACHABLE_DOWNTIME_MS)?;
        thread::sleep(Duration::from_millis(200));
        Ok(self.machine.monitor().call("query-status", json!({}))?["running"] == true)
    }

    /// Starts a migration that crawls. With `is_held`, the destination will wait to be continued.
    fn begin(&mut self, is_held: bool) -> Result<Machine> {
        let mut devices = disks(self.plan, &self.cluster, self.next_host())?;
        devices.extend(is_held.then(|| "-S".into()));
        let (destination, uri) = Machine::receive(&self.plan.image, &self.cluster, &devices)?;
        self.pace(8 << 20, UNREACHABLE_DOWNTIME_MS)?;
        self.machine.monitor().call("migrate", json!({"uri": uri}))?;
        thread::sleep(Duration::from_millis(self.rng.random_range(100..500)));
        Ok(destination)
    }

    fn await_end(&mut self) -> Result<Value> {
        eventually("the migration to end", || {
            let state = self.machine.monitor().call("query-migrate", json!({}))?;
            let has_ended =
                ["completed", "failed", "cancelled"].iter().any(|it| state["status"] == *it);
            Ok(has_ended.then_some(state))
        })
    }

    fn victims(&mut self, trouble: Trouble) -> Result<Vec<String>> {
        let mut one_of = |role| -> Result<_> {
            Ok(self.cluster.having(role)?.choose(&mut self.rng).into_iter().cloned().collect())
        };
        match trouble {
            Trouble::Server => one_of(Role::Server),
            Trouble::Manager => one_of(Role::Manager),
            Trouble::Servers => self.cluster.having(Role::Server),
            Trouble::SourceGateway | Trouble::SourceReload => Ok(vec![gateway(self.host)]),
            Trouble::DestinationGateway | Trouble::DestinationReload => {
                Ok(vec![gateway(self.next_host())])
            }
            Trouble::None | Trouble::Snapshot | Trouble::Cancel | Trouble::CallOff => {
                Ok(Vec::new())
            }
        }
    }

    fn strike(&mut self, round: usize, trouble: Trouble, victims: &[String]) -> Result<()> {
        match trouble {
            Trouble::Server | Trouble::Servers => {
                self.cluster.cut_power(victims, self.rng.random())
            }
            Trouble::Snapshot => [VOLUME, CHECKED_VOLUME].iter().try_for_each(|volume| {
                self.cluster.run(&format!("snapshot create {volume}@{round}"))?;
                let refusal = self.grow(volume, round).err().map(|it| format!("{it:#}"));
                ensure!(refusal.as_ref().is_none_or(|it| it.contains("migrat")), "{refusal:?}");
                Ok(())
            }),
            Trouble::SourceReload | Trouble::DestinationReload => self.cluster.reload(victims),
            _ => self.cluster.kill(victims),
        }
    }

    fn grow(&self, volume: &str, round: usize) -> Result<String> {
        self.cluster.run(&format!("volume resize {volume} --size {}M", 257 + round))
    }

    /// Brings back what the guest cannot do without.
    fn mend(&mut self, trouble: Trouble) -> Result<()> {
        if !matches!(trouble, Trouble::Server | Trouble::Manager) {
            thread::sleep(Duration::from_millis(self.rng.random_range(0..1000)));
            self.cluster.start(&self.cluster.out_of_action())?;
        }
        Ok(())
    }

    /// Waits for more writes, has them all read back, and gives the longest wait since the last time.
    fn check_writes(&mut self) -> Result<f64> {
        let (before, mut longest_wait_ms) = (self.writes, 0.0);
        while self.writes < before + 50 {
            let said = self.machine.run("sleep 0.2; writer check")?;
            let Some((writes, wait)) = said.split_once(' ') else {
                bail!("the guest said `{said}`")
            };
            self.writes = writes.parse()?;
            longest_wait_ms = f64::max(longest_wait_ms, wait.parse::<f64>()? / 1000.0);
        }
        Ok(longest_wait_ms)
    }

    /// Even a volume that the guest does not write must follow it.
    fn await_arrival(&mut self) -> Result<()> {
        if self.plan.database {
            let before = self.ledger()?.confirmed();
            self.machine.run("check_undisturbed")?;
            eventually("PostgreSQL to commit", || {
                Ok((self.ledger()?.confirmed() > before + CLIENTS).then_some(()))
            })?;
        }
        eventually("the volumes to follow the guest", || {
            let volumes: Vec<Value> =
                serde_json::from_str(&self.cluster.run("volume list --json")?)?;
            Ok(volumes.iter().all(|it| it["gateway"] == gateway(self.host)).then_some(()))
        })
    }

    fn ledger(&self) -> Result<Ledger> {
        Ledger::parse(&fs::read_to_string(Machine::outbox(&self.cluster))?)
    }
}
