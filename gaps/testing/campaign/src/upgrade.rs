//! Upgrades a cluster, rolls it back, upgrades it again and finishes, with two real builds.
//!
//! Invariant: the same guests run throughout, and every step has the managers store something.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_manager::api::UpgradeStatus;
use holdfast_verify::Workload;

use crate::{Cluster, Load, Process, Role, Spec, eventually, rolling, shell};

/// Within a superblock, in every format.
const FORMAT_AT: u64 = 8;
const VOLUMES: usize = 3;
/// For each guest, in a second.
const REQUESTS: u32 = 500;

pub struct Plan {
    pub old: PathBuf,
    pub new: PathBuf,
    /// Whether the whole site loses power half way through each pass, and just after the finish.
    pub cuts_power: bool,
}

struct Trial<'a> {
    plan: &'a Plan,
    cluster: Cluster,
    load: Load,
    snapshots: usize,
    longest_wait: Duration,
}

/// Gives the longest wait for a request in each stage, apart from the waits for power.
pub fn run(plan: &Plan) -> Result<Vec<(&'static str, Duration)>> {
    let folder = tempfile::tempdir()?;
    let spec = Spec::new(folder.path().join("holdfast"));
    install(&plan.old, &spec.program)?;
    let cluster = Cluster::up(spec)?;
    let workload = Workload { rate: Some(REQUESTS), ..Workload::default() };
    let load = Load::start(&cluster, VOLUMES, &workload)?;
    let mut trial = Trial { plan, cluster, load, snapshots: 0, longest_wait: Duration::ZERO };
    trial.take_longest_wait()?;

    let (old, mut waits) = (trial.status()?.active_release, Vec::new());
    for (stage, program, release) in [
        ("upgrade", &plan.new, old + 1),
        ("rollback", &plan.old, old),
        ("second upgrade", &plan.new, old + 1),
    ] {
        eprintln!("{stage}");
        trial.pass(program, release).with_context(|| format!("in the {stage}"))?;
        ensure!(trial.status()?.active_release == old, "the {stage} changed the active release");
        waits.push((stage, std::mem::take(&mut trial.longest_wait)));
    }
    eprintln!("finish");
    trial.finish(old + 1).context("in the finish")?;
    waits.push(("finish", trial.longest_wait));
    eprintln!("{}", trial.load.conclude(trial.cluster)?);
    Ok(waits)
}

/// As a package does it, so running processes keep their own program.
fn install(program: &Path, path: &Path) -> Result<()> {
    let unpacked = path.with_extension("new");
    fs::copy(program, &unpacked).with_context(|| format!("cannot copy {}", program.display()))?;
    Ok(fs::rename(unpacked, path)?)
}

impl Trial<'_> {
    fn status(&self) -> Result<UpgradeStatus> {
        Ok(serde_json::from_str(&self.cluster.run("upgrade status --json")?)?)
    }

    fn pass(&mut self, program: &Path, release: u8) -> Result<()> {
        install(program, &self.cluster.spec().program)?;
        let mut processes = rolling::in_order(&self.cluster)?;
        processes.retain(|it| it.role != Role::Etcd);
        // The guide's order, and then others: any must work.
        let turn = self.snapshots / processes.len();
        processes.rotate_left(2 * turn);
        for (done, process) in (1..).zip(&processes) {
            self.cluster.run("wait control-plane")?;
            let running = self.cluster.process(&process.name)?;
            rolling::restart(&mut self.cluster, &running)?;
            self.end_step(&process.name)?;
            if self.plan.cuts_power && done == processes.len().div_ceil(2) {
                self.cut_power(program, &processes[done..])?;
            }
        }
        eventually("every process to be listed with that release", || {
            let processes = self.status()?.processes;
            let runs_it = processes.iter().all(|it| it.up && it.release == Some(release));
            ensure!(runs_it, "{processes:?}");
            Ok(Some(()))
        })
    }

    /// Whether their first superblocks are of the format that this program writes at its own release.
    fn check_drives_have(&self, program: &Path) -> Result<()> {
        let formats = shell::run(Command::new(program).arg("formats"))?;
        let wanted = formats.lines().find_map(|it| it.strip_prefix("drive"));
        let wanted: u32 = wanted.context("it names no format of drives")?.trim().parse()?;
        for drive in self.cluster.drive_paths()? {
            let mut found = [0; 4];
            fs::File::open(&drive)?.read_exact_at(&mut found, FORMAT_AT)?;
            let found = u32::from_le_bytes(found);
            ensure!(found == wanted, "{} has format {found}, and not {wanted}", drive.display());
        }
        Ok(())
    }

    fn end_step(&mut self, name: &str) -> Result<()> {
        self.snapshots += 1;
        let (number, volume) = (self.snapshots, self.snapshots % VOLUMES);
        self.cluster.run(&format!("snapshot create vol{volume}@step{number}"))?;
        let listed: Vec<serde_json::Value> =
            serde_json::from_str(&self.cluster.run("snapshot list --json")?)?;
        ensure!(listed.len() == number, "a snapshot is missing: {listed:?}");
        self.load.wait_for_service()?;
        let wait = self.take_longest_wait()?;
        eprintln!("  {name}: {} ms", wait.as_millis());
        self.longest_wait = self.longest_wait.max(wait);
        Ok(())
    }

    fn take_longest_wait(&mut self) -> Result<Duration> {
        self.load.guests.iter_mut().try_fold(Duration::ZERO, |longest, guest| {
            let wait = guest.progress()?.longest_wait;
            guest.forget_waits()?;
            Ok(longest.max(wait))
        })
    }

    /// Those that are `behind` come back with the build that is not `program`.
    fn cut_power(&mut self, program: &Path, behind: &[Process]) -> Result<()> {
        let Plan { old, new, .. } = self.plan;
        let is_finished = self.status().map(|it| it.active_release == it.newest_release)?;
        self.cluster.cut_everything(self.snapshots as u64)?;
        self.load.reboot()?;
        let other = if program == new && !is_finished { old } else { new };
        install(other, &self.cluster.spec().program)?;
        self.cluster.start(&Vec::from_iter(behind.iter().map(|it| &it.name)))?;
        install(program, &self.cluster.spec().program)?;
        self.cluster.start(&self.cluster.out_of_action())?;
        self.cluster.wait_healthy()?;
        self.load.wait_for_service()?;
        eprintln!("  the site's power: {} ms", self.take_longest_wait()?.as_millis());
        Ok(())
    }

    /// Afterwards every process reads what the new release has written.
    fn finish(&mut self, release: u8) -> Result<()> {
        let Plan { new, cuts_power, .. } = self.plan;
        self.cluster.run("upgrade finish")?;
        if *cuts_power {
            self.cut_power(new, &[])?;
        }
        ensure!(self.status()?.active_release == release, "the new release is not active");
        eventually("the drives to take the new format", || self.check_drives_have(new).map(Some))?;
        self.end_step("upgrade finish")?;
        self.pass(new, release)
    }
}
