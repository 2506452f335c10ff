//! Stopping processes, gently or by cutting their power.
//!
//! Invariant: in a power cut no victim outlives another. All are frozen before the first is killed,
//! so that none can react to a death that would really have been its own too.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use holdfast_drive::sim::{self, CutReport};
use holdfast_runtime::gateway::{forget_guests, is_memory_in_use};
use rustix::process::Signal;

use crate::elections::TIMEOUT_FILE;
use crate::process::{Process, wait_until};
use crate::{DOWN_MARK, DriveKind, LocalCluster, Member, Role};

const FREEZE_LIMIT: Duration = Duration::from_secs(1);
const TERMINATE_LIMIT: Duration = Duration::from_secs(15);
const KILL_LIMIT: Duration = Duration::from_secs(60);

pub enum Victims {
    Named(Vec<String>),
    Rack(String),
    Servers,
    All,
}

/// What a power cut did to one drive.
pub struct Cut {
    pub drive: PathBuf,
    pub report: CutReport,
}

impl LocalCluster {
    pub fn stop(&self, names: &[String]) -> Result<()> {
        let _lock = self.lock()?;
        self.terminate(&self.layout.select(names)?)
    }

    /// Stops everything. Returns the directories in which a gateway still retains writes that
    /// guests were told had completed, unless `discard` says that those guests are gone.
    pub fn down(&self, discard: bool) -> Result<Vec<PathBuf>> {
        let _lock = self.lock()?;
        let (gateways, rest): (Vec<_>, Vec<_>) =
            self.layout.members.iter().partition(|member| member.role == Role::Gateway);
        // Gateways go first, while the servers can still make their writes durable.
        let frozen = rest.iter().filter_map(|member| self.running(member));
        frozen.for_each(|process| process.signal(Signal::CONT));
        self.terminate(&gateways)?;
        self.halt(&rest)?;
        fs::write(self.dir.join(DOWN_MARK), "")?;
        fs::remove_file(self.dir.join(TIMEOUT_FILE)).ok();

        let (kept, unneeded): (Vec<_>, _) =
            gateways.into_iter().partition(|it| !discard && is_needed(&self.retain_dir(it)));
        unneeded.into_iter().try_for_each(|gateway| self.reboot(gateway))?;
        Ok(kept.into_iter().map(|gateway| self.retain_dir(gateway)).collect())
    }

    /// Takes away a stopped gateway's shared memory, and tells its successor that no guest is left.
    fn reboot(&self, gateway: &Member) -> io::Result<()> {
        fs::write(self.boots_file(gateway), "\n".repeat(self.boots(gateway) as usize + 1))?;
        remove_if_present(self.retain_dir(gateway))
    }

    /// A victim that is already stopped still loses its drives' caches, or its host's memory.
    pub fn power_cut(&self, victims: &Victims, kind: sim::Cut, seed: u64) -> Result<Vec<Cut>> {
        ensure!(
            self.shape().drive_kind == DriveKind::Sim,
            "a power cut needs drives whose cache can be taken away; make the cluster with \
             `holdfast local up --drive-kind sim`"
        );
        let members = match victims {
            Victims::Named(names) => self.layout.select(names)?,
            Victims::Rack(rack) => {
                let members = self.layout.members.iter().filter(|m| m.rack.as_ref() == Some(rack));
                let members: Vec<_> = members.collect();
                if members.is_empty() {
                    self.shape().check_rack(rack)?;
                }
                members
            }
            Victims::Servers => self.layout.with_role(Role::Server).collect(),
            Victims::All => self.layout.members.iter().collect(),
        };
        let _lock = self.lock()?;
        self.halt(&members)?;
        for gateway in members.iter().filter(|member| member.role == Role::Gateway) {
            empty(&self.retain_dir(gateway))?;
        }
        let drives = members.iter().flat_map(|member| self.drives(member));
        let cut = |(index, drive): (u64, PathBuf)| {
            Ok(Cut { report: sim::power_cut(&drive, kind, seed ^ index << 32)?, drive })
        };
        (0..).zip(drives).filter(|(_, drive)| drive.exists()).map(cut).collect()
    }

    fn terminate(&self, members: &[&Member]) -> Result<()> {
        let processes = self.processes(members);
        for signal in [Signal::TERM, Signal::CONT] {
            processes.iter().for_each(|process| process.signal(signal));
        }
        wait_until(TERMINATE_LIMIT, || !processes.iter().any(Process::is_alive));
        self.halt(members)
    }

    /// Kills them all in the same instant.
    pub(crate) fn halt(&self, members: &[&Member]) -> Result<()> {
        let processes = self.processes(members);
        processes.iter().for_each(|process| process.signal(Signal::STOP));
        wait_until(FREEZE_LIMIT, || processes.iter().all(|p| p.is_frozen() || p.is_dying()));
        processes.iter().for_each(|process| process.signal(Signal::KILL));
        wait_until(KILL_LIMIT, || !processes.iter().any(Process::is_alive));
        for member in members {
            let name = member.name();
            ensure!(self.running(member).is_none(), "{name} cannot be killed; is a drive hung?");
            if member.role == Role::Etcd && self.has_log(member) && !self.must_rejoin(member) {
                self.stamp(member)?;
            }
        }
        Ok(())
    }

    fn processes(&self, members: &[&Member]) -> Vec<Process> {
        members.iter().filter_map(|member| self.running(member)).collect()
    }
}

/// Whether it holds more than a gateway always leaves behind.
fn is_needed(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| is_needed(&entry.path())),
        Err(_) => match path.extension().and_then(|it| it.to_str()) {
            Some("lock") => false,
            Some("identity") => is_memory_in_use(path),
            _ => path.exists(),
        },
    }
}

/// The identity stays, or the gateway would take this for a loss of its memory under running guests.
/// But it must no longer tell of the files and the guests that go.
fn empty(path: &Path) -> io::Result<()> {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.try_for_each(|entry| empty(&entry?.path())),
        Err(_) if path.extension().is_some_and(|it| it == "identity") => forget_guests(path),
        Err(_) if is_needed(path) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

fn remove_if_present(folder: PathBuf) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}
