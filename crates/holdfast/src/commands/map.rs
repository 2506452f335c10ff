//! `holdfast map`. Invariant: a restore that is refused has changed nothing.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::manager::{Backup, BackupError, Client};

/// Well ahead of the drives, which hear of a change within about a second.
const FOLLOW_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Map {
    /// Copy it to a file, from the manager that has the newest. That works even with etcd gone.
    Backup {
        file: PathBuf,
        /// Keep the file current until stopped. Only a current backup can be restored.
        #[arg(long)]
        follow: bool,
    },
    /// Put a backup into a new, empty etcd. Refused if the cluster has seen a later map.
    Restore { file: PathBuf },
    /// Have the managers use the map although most drives are gone for good and cannot confirm it.
    ///
    /// If etcd was restored from an old copy, this can undo saved writes. It is refused if any drive
    /// or gateway that still runs has seen a later map.
    Confirm,
}

impl Map {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let cluster = ClusterFile::find(cluster)?;
        let managers = Client::new(&cluster).of_each_manager();
        match self {
            Self::Backup { file, follow } => {
                let mut backup = Backup::resume(&file, &cluster)?;
                if follow {
                    return Ok(keep_current(backup, &file, managers)?);
                } else if backup.catch_up(&managers)? {
                    backup.save(&file)?;
                }
                eprintln!("{} holds revision {} of the map.", file.display(), backup.revision);
            }
            Self::Restore { file } => {
                Backup::load(&file, &cluster)?.restore(&cluster, &managers)?;
                eprintln!("Restored. `holdfast wait healthy` says when all is back.");
            }
            Self::Confirm => {
                for failure in Client::new(&cluster).confirm_map()? {
                    eprintln!("One manager has not confirmed it: {failure}");
                }
                eprintln!("Confirmed. `holdfast status` says what to do next.");
            }
        }
        Ok(())
    }
}

/// Each manager is followed by itself, so that one that is silent holds up nothing.
fn keep_current(backup: Backup, file: &Path, managers: Vec<Client>) -> Result<(), BackupError> {
    let (sender, newer) = mpsc::sync_channel(0);
    for manager in managers {
        let (backup, sender) = (backup.clone(), sender.clone());
        thread::spawn(move || follow(backup, manager, &sender));
    }
    let mut saved = backup.revision;
    for backup in newer {
        if backup.revision > saved {
            backup.save(file)?;
            saved = backup.revision;
        }
    }
    Ok(())
}

fn follow(mut backup: Backup, manager: Client, newer: &SyncSender<Backup>) {
    let (manager, mut was_failing) = ([manager], false);
    loop {
        let outcome = backup.catch_up(&manager);
        match &outcome {
            Ok(true) if newer.send(backup.clone()).is_err() => return,
            Err(error) if !was_failing => tracing::warn!("one manager cannot be followed: {error}"),
            _ => {}
        }
        was_failing = outcome.is_err();
        thread::sleep(FOLLOW_EVERY);
    }
}
