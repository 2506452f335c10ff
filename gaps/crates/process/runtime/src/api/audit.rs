//! A manager's audit log: the changes that it was asked for, and the refusals that it knows of.
//!
//! Invariant: its size is bounded, and no kind of entry pushes another out. Anyone can cause refusals.
//! A manager starts and runs even if it cannot be written.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, UNIX_EPOCH};

use holdfast_map::ManagerId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::machine_watch::MachineWatch;

const REOPEN_EVERY: Duration = Duration::from_secs(1);
const FILE_BYTES: u64 = 16 << 20;
/// Of each kind.
const FILES: usize = 16;
const MOST_WAITING: usize = 4096;
const LONGEST_TEXT: usize = 400;
/// More than any request that can succeed.
const LONGEST_CHANGE: usize = 20 << 10;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
pub struct AuditEntry {
    pub unix_millis: u64,
    pub kind: AuditKind,
    pub who: String,
    pub what: String,
    pub outcome: String,
    /// The process that answered or refused.
    pub by: String,
    /// The same in each manager's copy of one report.
    pub report: Option<u64>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum AuditKind {
    Change,
    Refusal,
    /// A change that a project's credential asked for.
    ProjectChange,
}

impl AuditEntry {
    /// Others choose these texts, so they are cut short and kept from steering a terminal.
    pub(crate) fn now(kind: AuditKind, [who, what, outcome, by]: [&str; 4]) -> Self {
        let tame = |letter: char| if letter.is_control() { ' ' } else { letter };
        let cut = |text: &str, most| text.chars().take(most).map(tame).collect::<String>();
        let what =
            cut(what, if kind == AuditKind::Refusal { LONGEST_TEXT } else { LONGEST_CHANGE });
        let [who, outcome, by] = [who, outcome, by].map(|it| cut(it, LONGEST_TEXT));
        let unix_millis = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { unix_millis, kind, who, what, outcome, by, report: None }
    }
}

enum Job {
    Write(AuditEntry),
    Read(usize, oneshot::Sender<Vec<AuditEntry>>),
}

#[derive(Clone)]
pub(crate) struct AuditLog(mpsc::SyncSender<Job>);

impl AuditLog {
    pub fn open(folder: &Path, manager: ManagerId, watch: Arc<MachineWatch>) -> io::Result<Self> {
        let stem = |kind| folder.join(format!("manager-{}.{kind}", manager.0));
        let mut shelves = ["changes", "refusals", "project-changes"].map(|it| Shelf {
            stem: stem(it),
            file: None,
            is_synced: true,
        });
        let (sender, jobs) = mpsc::sync_channel(MOST_WAITING);
        std::thread::Builder::new().name("audit".into()).spawn(move || {
            while let first @ (Ok(_) | Err(mpsc::RecvTimeoutError::Timeout)) =
                jobs.recv_timeout(REOPEN_EVERY)
            {
                let (mut outcome, is_idle) = (Ok(()), first.is_err());
                for job in first.into_iter().chain(jobs.try_iter().take(MOST_WAITING)) {
                    match job {
                        Job::Write(it) => outcome = shelves[it.kind as usize].add(&it).and(outcome),
                        Job::Read(last, reply) => {
                            drop(reply.send(shelves.iter().flat_map(|it| it.read(last)).collect()));
                        }
                    }
                }
                let outcome = shelves.iter_mut().map(Shelf::sync).fold(outcome, Result::and);
                watch.note_write(outcome.is_ok());
                if let (Err(error), false) = (outcome, is_idle) {
                    tracing::error!("cannot write the audit log, so entries are lost: {error}");
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// A change waits for room. A refusal is dropped, since its reporter has logged it too.
    pub fn record(&self, entry: AuditEntry) {
        match entry.kind {
            AuditKind::Change | AuditKind::ProjectChange => drop(self.0.send(Job::Write(entry))),
            AuditKind::Refusal => drop(self.0.try_send(Job::Write(entry))),
        }
    }

    /// The last so many of each kind.
    pub async fn read(&self, last: usize) -> Option<Vec<AuditEntry>> {
        let (reply, entries) = oneshot::channel();
        self.0.try_send(Job::Read(last, reply)).ok()?;
        entries.await.ok()
    }
}

/// Lines of JSON, in numbered files of which 0 is the newest.
struct Shelf {
    stem: PathBuf,
    /// It is opened afresh after any error.
    file: Option<File>,
    is_synced: bool,
}

impl Shelf {
    fn take_file(&mut self) -> io::Result<File> {
        if let Some(file) = self.file.take() {
            return Ok(file);
        }
        let path = numbered(&self.stem, 0);
        let mut file = File::options().append(true).create(true).mode(0o600).open(&path)?;
        // A power cut or a full disk may have left half a line.
        file.write_all(b"\n")?;
        File::open(path.with_file_name(""))?.sync_all()?;
        Ok(file)
    }

    fn add(&mut self, entry: &AuditEntry) -> io::Result<()> {
        let mut file = self.take_file()?;
        if file.metadata()?.len() >= FILE_BYTES {
            file.sync_data()?;
            for number in (1..FILES).rev() {
                fs::rename(numbered(&self.stem, number - 1), numbered(&self.stem, number)).ok();
            }
            file = self.take_file()?;
        }
        file.write_all((serde_json::to_string(entry)? + "\n").as_bytes())?;
        (self.file, self.is_synced) = (Some(file), false);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let file = self.take_file()?;
        if !self.is_synced {
            file.sync_data()?;
        }
        (self.file, self.is_synced) = (Some(file), true);
        Ok(())
    }

    fn read(&self, last: usize) -> Vec<AuditEntry> {
        let mut entries = Vec::new();
        for number in 0..FILES {
            let missing = last - entries.len();
            let Some(Ok(text)) = (missing > 0).then(|| fs::read(numbered(&self.stem, number)))
            else {
                break;
            };
            let lines = text.rsplit(|&byte| byte == b'\n');
            entries.extend(lines.flat_map(serde_json::from_slice::<AuditEntry>).take(missing));
        }
        entries
    }
}

fn numbered(stem: &Path, number: usize) -> PathBuf {
    format!("{}.{number}.jsonl", stem.display()).into()
}
