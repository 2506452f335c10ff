//! The map in a file, and the way back into an empty etcd.
//!
//! Invariant: the file is only ever replaced whole, durably, and by a later revision of the same
//! cluster's map.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use holdfast_manager::api::{self, Records};
use holdfast_manager::backup::{Objection, plan_restore};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Client, StartError, refill};
use crate::ClusterFile;

const HEADING: &str = "holdfast map backup 1 sha256:";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Backup {
    cluster: String,
    pub revision: u64,
    records: Records,
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("{0} is damaged, or is not a backup of the map; name another file")]
    Damaged(PathBuf),
    #[error("{path} is a backup of another cluster, {cluster}; name another file")]
    Foreign { path: PathBuf, cluster: String },
    #[error("no manager that answers holds a map; start etcd and a manager")]
    NoMap,
    #[error(
        "etcd holds a map already. A restore needs a new, empty etcd; see docs/guides/backup.md"
    )]
    NotEmpty,
    #[error("etcd did not take the backup: {0}. Run the restore again")]
    Etcd(#[from] Box<etcd_client::Error>),
    #[error(transparent)]
    Access(#[from] StartError),
    #[error(transparent)]
    Api(#[from] api::Error),
    #[error(transparent)]
    Refused(#[from] Objection),
}

impl Backup {
    pub fn load(path: &Path, cluster: &ClusterFile) -> Result<Self, BackupError> {
        let bytes =
            fs::read(path).map_err(|cause| BackupError::File { path: path.into(), cause })?;
        let parts = str::from_utf8(&bytes).ok().and_then(|text| text.split_once('\n'));
        let intact = parts.filter(|(first, body)| *first == heading(body));
        let backup = intact.and_then(|(_, body)| serde_json::from_str::<Self>(body).ok());
        match backup.ok_or_else(|| BackupError::Damaged(path.into()))? {
            backup if backup.cluster == cluster.id.to_string() => Ok(backup),
            Self { cluster, .. } => Err(BackupError::Foreign { path: path.into(), cluster }),
        }
    }

    /// An empty one if there is no such file yet.
    pub fn resume(path: &Path, cluster: &ClusterFile) -> Result<Self, BackupError> {
        match path.try_exists() {
            Ok(false) => Ok(Self { cluster: cluster.id.to_string(), ..Self::default() }),
            _ => Self::load(path, cluster),
        }
    }

    /// From whichever manager has the newest map, which works without etcd. Says if it changed.
    pub fn catch_up(&mut self, managers: &[Client]) -> Result<bool, BackupError> {
        let answers = ask_each(managers, |manager| manager.map_after(self.revision))?;
        let newest = answers.into_iter().max_by_key(|(_, excerpt)| excerpt.revision);
        let (manager, excerpt) =
            newest.filter(|(_, it)| it.revision > 0).ok_or(BackupError::NoMap)?;
        if excerpt.revision <= self.revision {
            return Ok(false);
        }
        let added = excerpt.records.keys().filter(|key| !self.records.contains_key(*key)).count();
        if self.records.len() + added == excerpt.count {
            self.records.extend(excerpt.records);
            self.revision = excerpt.revision;
            return Ok(true);
        }
        let whole = manager.map_after(0)?;
        let is_newer = whole.revision > self.revision;
        if is_newer {
            (self.revision, self.records) = (whole.revision, whole.records);
        }
        Ok(is_newer)
    }

    pub fn save(&self, path: &Path) -> Result<(), BackupError> {
        let body = serde_json::to_string(self).expect("it is plain data");
        let draft = path.with_added_extension("new");
        let write = || {
            let mut options = File::options();
            let mut file =
                options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(format!("{}\n{body}", heading(&body)).as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            std::path::absolute(path)?.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
        };
        write().map_err(|cause| BackupError::File { path: path.into(), cause })
    }

    pub fn restore(&self, cluster: &ClusterFile, managers: &[Client]) -> Result<(), BackupError> {
        let witnesses = ask_each(managers, Client::testimony)?.into_iter().map(|(_, said)| said);
        let plan = plan_restore(
            self.revision,
            &self.records,
            &Vec::from_iter(witnesses),
            crate::entropy(),
        )?;
        refill::write(&cluster.etcd, plan)
    }
}

fn heading(body: &str) -> String {
    format!("{HEADING}{}", hex::encode(Sha256::digest(body)))
}

/// All at once. It fails only if none answers.
fn ask_each<T: Send>(
    managers: &[Client],
    ask: impl Fn(&Client) -> Result<T, api::Error> + Sync,
) -> Result<Vec<(&Client, T)>, api::Error> {
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let asking: Vec<_> = managers.iter().map(|it| (it, scope.spawn(|| ask(it)))).collect();
        asking.into_iter().map(|(it, thread)| Ok((it, thread.join().expect("no panic")?))).collect()
    });
    let (answers, failures): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    if answers.is_empty() { failures } else { answers }.into_iter().collect()
}
