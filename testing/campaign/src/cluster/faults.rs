//! Ways to break a cluster, and to mend it.
//!
//! Invariant: a fault is fully in force when its method returns, and only this cluster's own
//! processes are ever signalled, by pid.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::cache::Cache;
use super::listing::threads_are;
use super::{Cluster, Drives, Process, Role, Site};
use crate::{eventually, shell};

impl Cluster {
    /// SIGKILL. The drives keep their caches.
    pub fn kill(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let victims = self.victims(names)?;
        self.end(victims, Signal::KILL)
    }

    /// SIGTERM, as for an upgrade.
    pub fn stop(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let victims = self.victims(names)?;
        self.end(victims, Signal::TERM)
    }

    /// SIGHUP, which has a gateway start afresh. It does not wait for that.
    pub fn reload(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.signal(&self.victims(names)?, Signal::HUP, "RSDTZX")
    }

    /// SIGSTOP. To the others, the processes fall silent with their connections open.
    pub fn freeze(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let victims = self.victims(names)?;
        self.signal(&victims, Signal::STOP, "TZX")?;
        self.frozen.extend(victims.into_iter().filter(|it| it.pid.is_some()).map(|it| it.name));
        Ok(())
    }

    /// Freezes the servers at once, if every group counts three copies, or else as soon as all do. Call it
    /// before a cut after which some drives must do without the others. On a busy machine one of them may
    /// just have been dropped, and its groups would then rightly stall.
    pub fn freeze_servers_while_healthy(&mut self) -> Result<()> {
        let mut servers = self.processes()?;
        servers.retain(|it| it.role == Role::Server);
        eventually("a moment of health", || {
            self.freeze_at_once(&servers)?;
            if self.status().is_ok_and(|it| it.healthy) {
                return Ok(Some(()));
            }
            self.thaw_at_once(&servers)?;
            self.wait_healthy().map(|()| None)
        })?;
        self.frozen.extend(servers.into_iter().filter(|it| it.pid.is_some()).map(|it| it.name));
        Ok(())
    }

    /// For a moment that will not wait for the processes to be looked up. Follow it with a power
    /// cut, or with [`Self::thaw_at_once`].
    pub fn freeze_at_once(&self, processes: &[Process]) -> Result<()> {
        self.signal(processes, Signal::STOP, "TZX")
    }

    pub fn thaw_at_once(&self, processes: &[Process]) -> Result<()> {
        self.signal(processes, Signal::CONT, "RSDZX")
    }

    /// Stops the process for 20 ms in every 100, and returns after `span`.
    pub fn stutter(&self, name: &str, span: Duration) -> Result<()> {
        let pid = self.process(name)?.pid.and_then(Pid::from_raw).context("it is not running")?;
        let began = Instant::now();
        while began.elapsed() < span {
            for (signal, millis) in [(Signal::STOP, 20), (Signal::CONT, 80)] {
                kill_process(pid, signal)?;
                sleep(Duration::from_millis(millis));
            }
        }
        Ok(())
    }

    fn power_cut(&self, seed: u64) -> String {
        let kind = if self.spec.cut == holdfast_drive::sim::Cut::Clean { " --clean" } else { "" };
        format!("local power-cut --seed {seed}{kind}")
    }

    /// Kills the processes together, and makes their drives lose what was not flushed.
    pub fn cut_power(&mut self, names: &[impl AsRef<str>], seed: u64) -> Result<()> {
        let victims = self.victims(names)?;
        match self.spec.drives {
            Drives::Sim => {
                let mut command = self.command(&self.power_cut(seed));
                shell::run(command.args(victims.iter().map(|victim| &victim.name)))?;
            }
            Drives::Cached => {
                // A server that is killed first closes its drives, which flushes them.
                self.signal(&victims, Signal::STOP, "TZXDS")?;
                for drive in victims.iter().flat_map(|victim| &victim.drives) {
                    self.caches.remove(drive);
                }
                return self.end(victims, Signal::KILL);
            }
            Drives::File => bail!("ordinary files have no cache to lose"),
        }
        self.note_stopped(victims);
        Ok(())
    }

    /// `holdfast local power-cut --servers`, or its equivalent on other drives.
    pub fn cut_servers(&mut self, seed: u64) -> Result<()> {
        let servers = self.having(Role::Server)?;
        if self.spec.drives != Drives::Sim {
            return self.cut_power(&servers, seed);
        }
        let victims = self.victims(&servers)?;
        self.run(&format!("{} --servers", self.power_cut(seed)))?;
        self.note_stopped(victims);
        Ok(())
    }

    /// `holdfast local power-cut --all`. The hypervisor goes too, so its guests must be rebooted.
    pub fn cut_everything(&mut self, seed: u64) -> Result<()> {
        let victims = self.victims(&self.names(|_| true)?)?;
        let cut = shell::attempt(&mut self.command(&format!("{} --all", self.power_cut(seed))))?;
        anyhow::ensure!(cut.code == Some(0), "the cut failed: {}", cut.stderr);
        self.note_stopped(victims);
        Ok(())
    }

    /// Starts those that are stopped, and wakes those that are frozen.
    pub fn start(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let processes = self.victims(names)?;
        self.signal(&processes, Signal::CONT, "RSDTZX")?;
        let mut stopped = Vec::new();
        for Process { name, drives, .. } in processes {
            self.frozen.remove(&name);
            for drive in drives {
                if self.spec.drives == Drives::Cached && !self.caches.contains_key(&drive) {
                    self.caches.insert(drive.clone(), Cache::power_on(&drive)?);
                }
            }
            stopped.extend(self.stopped.get(&name).cloned());
        }
        if !stopped.is_empty() {
            shell::run(self.command("local start").args(&stopped))?;
        }
        self.stopped.retain(|name| !stopped.contains(name));
        Ok(())
    }

    /// The processes that are stopped or frozen.
    pub fn out_of_action(&self) -> Vec<String> {
        self.stopped.union(&self.frozen).cloned().collect()
    }

    /// Whether fewer than two racks have a server that can run, so that no group can write.
    pub fn has_too_few_copies(&self) -> Result<bool> {
        let (processes, out) = (self.processes()?, self.out_of_action());
        let alive = |it: &&Process| it.role == Role::Server && !out.contains(&it.name);
        let has_server =
            |rack: &usize| processes.iter().filter(alive).any(|it| it.is_in_rack(*rack));
        Ok((1..=self.spec.racks).filter(has_server).count() < 2)
    }

    /// Silently drops `percent` of the packets in one direction, until [`Self::heal_network`].
    pub fn drop_packets(&self, from: Site, to: Site, percent: u8) -> Result<()> {
        let network = self.network.as_ref().context("this cluster has no network namespaces")?;
        network.drop_packets(from, to, percent)
    }

    /// Lets a rack send only 20 Mbit/s, until [`Self::heal_network`].
    pub fn thin_link(&self, rack: Site) -> Result<()> {
        let network = self.network.as_ref().context("this cluster has no network namespaces")?;
        network.thin_link(rack)
    }

    pub fn heal_network(&self) -> Result<()> {
        self.network.as_ref().map_or(Ok(()), |network| network.heal())
    }

    /// Replaces a stopped server's drive with zeros.
    pub fn wipe_drive(&mut self, drive: &Path) -> Result<()> {
        let file = File::options().write(true).open(self.unplug(drive))?;
        let bytes = file.metadata()?.len();
        file.set_len(0)?;
        Ok(file.set_len(bytes)?)
    }

    /// Keeps a copy of a stopped or frozen server's drive, for [`Self::roll_back_drive`].
    pub fn save_drive(&self, drive: &Path) -> Result<()> {
        let paths = [self.medium(drive), drive.with_extension("old")];
        shell::run(Command::new("cp").arg("--sparse=always").args(paths)).map(drop)
    }

    /// Takes a stopped server's drive back to when it was saved. It stays the same file, or it would be a duplicate.
    pub fn roll_back_drive(&mut self, drive: &Path) -> Result<()> {
        let paths = [drive.with_extension("old"), self.unplug(drive)];
        shell::run(Command::new("cp").arg("--sparse=always").args(&paths))?;
        Ok(fs::remove_file(&paths[0])?)
    }

    /// Deletes a stopped etcd member's data.
    pub fn wipe_etcd(&self, name: &str) -> Result<()> {
        let Process { pid, data_dir, .. } = self.process(name)?;
        ensure!(pid.is_none(), "{name} is still running");
        Ok(fs::remove_dir_all(data_dir.context("only etcd has a data folder")?)?)
    }

    /// Deletes the data of all etcd's members, which must be stopped, and every sign that they ran.
    pub fn wipe_all_of_etcd(&self) -> Result<()> {
        fs::remove_dir_all(self.etcd_dir())?;
        Ok(fs::create_dir(self.etcd_dir())?)
    }

    /// The file that holds what a drive keeps through a power cut.
    pub fn medium(&self, drive: &Path) -> PathBuf {
        if self.spec.drives == Drives::Cached { Cache::image(drive) } else { drive.into() }
    }

    fn unplug(&mut self, drive: &Path) -> PathBuf {
        self.caches.remove(drive);
        self.medium(drive)
    }

    /// Looks first for crashes, which a fault or a restart would hide.
    fn victims(&self, names: &[impl AsRef<str>]) -> Result<Vec<Process>> {
        let all = self.processes()?;
        if all.iter().any(|it| it.pid.is_none() && !self.stopped.contains(&it.name)) {
            self.check_for_crashes()?;
        }
        let find = |name: &str| {
            let process = all.iter().find(|process| process.name == name).cloned();
            process.with_context(|| format!("the cluster has no process named {name}"))
        };
        names.iter().map(|name| find(name.as_ref())).collect()
    }

    /// Signals them all, then waits until each of their threads is in one of `states`.
    fn signal(&self, processes: &[Process], signal: Signal, states: &str) -> Result<()> {
        let pids = || processes.iter().filter_map(|process| process.pid);
        let mut paused = (signal == Signal::STOP).then(|| self.paused.hold());
        paused.as_mut().and_then(|paused| paused.take_if(|it| pids().any(|pid| pid == *it)));
        for pid in pids().filter_map(Pid::from_raw) {
            kill_process(pid, signal)?;
        }
        eventually("a signal to take hold", || {
            Ok(pids().all(|pid| threads_are(pid, states)).then_some(()))
        })
    }

    /// A process is listed until the kernel has reaped its dead threads, a moment after they die.
    fn end(&mut self, victims: Vec<Process>, signal: Signal) -> Result<()> {
        self.signal(&victims, signal, "ZX")?;
        let is_victim =
            |it: &Process| it.pid.is_some() && victims.iter().any(|victim| victim.pid == it.pid);
        eventually("the dead to be gone", || {
            Ok((!self.processes()?.iter().any(is_victim)).then_some(()))
        })?;
        self.note_stopped(victims);
        Ok(())
    }

    fn note_stopped(&mut self, victims: Vec<Process>) {
        for victim in victims {
            self.frozen.remove(&victim.name);
            self.stopped.insert(victim.name);
        }
    }
}
