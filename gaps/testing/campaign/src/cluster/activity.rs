//! What each drive is in the middle of, from its server's log, and power cuts that wait for it.
//!
//! Invariant: a cut is made only if the state still holds once its victims are frozen. So what is
//! reported is what the cut really met.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{Cluster, Process, Role};
use crate::PATIENCE;

pub(super) const LOG_FILTER: &str = "info,activity=debug";

/// Summed over drives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    pub replaying: u64,
    /// Only on the [new drive](Lookout::note_wiped).
    pub rebuilding: u64,
    pub objects_on_new_drive: u64,
    pub rewriting: u64,
    /// To within 1%.
    pub objects: u64,
    /// Copies that hold their group's catalog and no volume, and the blocks that those take.
    pub bare_catalogs: u64,
    pub bare_catalog_blocks: u64,
}

/// Follows the logs of a cluster that was made with [`logs_activity`](super::Spec).
pub struct Lookout {
    /// By server.
    logs: BTreeMap<String, Log>,
    /// Its neighbours catch up too, after their server has restarted, but that is no rebuild.
    new_drive: PathBuf,
}

struct Log {
    file: BufReader<File>,
    line: String,
    /// By slot.
    drives: BTreeMap<String, Activity>,
}

impl Lookout {
    pub fn new(cluster: &Cluster) -> Result<Self> {
        let mut logs = BTreeMap::new();
        for server in cluster.processes()?.into_iter().filter(|it| it.role == Role::Server) {
            let file = BufReader::new(File::open(&server.log)?);
            logs.insert(server.name, Log { file, line: String::new(), drives: BTreeMap::new() });
        }
        Ok(Self { logs, new_drive: PathBuf::new() })
    }

    /// The drive's server is down. Gives the number of objects that it had.
    pub fn note_wiped(&mut self, drive: &Path) -> Result<u64> {
        self.new_drive = drive.to_owned();
        let had = self.look()?.objects_on_new_drive;
        self.logs
            .values_mut()
            .for_each(|log| log.drives.retain(|slot, _| Path::new(slot) != drive));
        Ok(had)
    }

    pub fn look(&mut self) -> Result<Activity> {
        let mut sum = Activity::default();
        for log in self.logs.values_mut() {
            log.read_on()?;
            for (slot, drive) in &log.drives {
                sum.replaying += drive.replaying;
                if self.new_drive == Path::new(slot) {
                    sum.objects_on_new_drive = drive.objects;
                    sum.rebuilding += drive.rebuilding;
                }
                sum.rewriting += drive.rewriting;
                sum.objects += drive.objects;
                sum.bare_catalogs += drive.bare_catalogs;
                sum.bare_catalog_blocks += drive.bare_catalog_blocks;
            }
        }
        Ok(sum)
    }

    /// Freezes the victims at a moment that is dangerous. The caller then cuts their power.
    pub fn freeze_when(
        &mut self,
        cluster: &Cluster,
        victims: &[String],
        what: &str,
        is_dangerous: impl Fn(Activity) -> bool,
    ) -> Result<Activity> {
        let (mut processes, start) = (cluster.processes()?, Instant::now());
        processes.retain(|process| victims.contains(&process.name));
        loop {
            if is_dangerous(self.look()?) {
                cluster.freeze_at_once(&processes)?;
                let met = self.look()?;
                if is_dangerous(met) {
                    self.forget(&processes);
                    return Ok(met);
                }
                cluster.thaw_at_once(&processes)?;
            }
            ensure!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain for {what}");
            sleep(Duration::from_micros(200));
        }
    }

    fn forget(&mut self, processes: &[Process]) {
        for process in processes {
            self.logs.entry(process.name.clone()).and_modify(|log| log.drives.clear());
        }
    }
}

impl Log {
    fn read_on(&mut self) -> Result<()> {
        while self.file.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            self.drives.extend(parse(&self.line));
            self.line.clear();
        }
        Ok(())
    }
}

fn parse(line: &str) -> Option<(String, Activity)> {
    let (slot, rest) = line.split_once(" slot=")?.1.split_once(" replaying=")?;
    let number = |name: &str| rest.split_once(name)?.1.split_whitespace().next()?.parse().ok();
    let activity = Activity {
        replaying: rest.starts_with("true").into(),
        rebuilding: number("rebuilding=")?,
        objects_on_new_drive: 0,
        rewriting: number("rewriting=")?,
        objects: number("objects=")?,
        bare_catalogs: number("bare_catalogs=")?,
        bare_catalog_blocks: number("bare_catalog_blocks=")?,
    };
    Some((slot.trim_matches('"').to_owned(), activity))
}
