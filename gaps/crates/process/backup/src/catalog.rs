//! The list of one volume's backups, and of who is adding files to them.
//!
//! Invariant: a backup that is not full holds what changed since the one before it in the list, and
//! the first is full. A writer is in the catalog before it writes a file, and once out never returns.

use std::collections::HashSet;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::envelope::Digest;
use crate::key::random;

const PERIOD_END: &str = "period_end";
const GAPLESS: &str = "gapless";
const OWN_SNAPSHOT: &str = "own_snapshot";
const TOGETHER: &str = "together";

/// One run of `create`, with those that resume it, or of `prune`. Its files have a folder to themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Writer(pub [u8; 8]);

impl Writer {
    pub fn new() -> Self {
        Self(random())
    }

    /// Turns a range of the disk into a part's span, and back. So the span of a part that another writer made,
    /// or that release 2 did, fits nowhere, and a store without the key cannot make it fit.
    pub fn bind(self, Range { start, end }: Range<u64>) -> Range<u64> {
        let mask = u64::from_be_bytes(self.0);
        start ^ mask..end ^ mask
    }
}

impl fmt::Display for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// The snapshot that a backup is a copy of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: String,
    pub volume_id: u64,
    pub snapshot_id: u64,
    pub snapshot: String,
    /// When the snapshot was taken, in seconds since 1970.
    pub unix_time: u64,
    pub size_bytes: u64,
    /// The volume's settings, in the API's JSON. It also holds notes, which release 2 keeps and ignores.
    pub settings: String,
}

/// What a backup of a joint snapshot records of that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Together {
    /// The number that its cluster gave it.
    pub instant: u64,
    /// The volumes that one command was to back up, its own among them.
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// At the time, and so that of its series.
    pub name: String,
    pub id: u64,
}

impl Origin {
    /// Tells its volume from any other that has had that name.
    pub fn volume(&self) -> (&str, u64) {
        (&self.cluster, self.volume_id)
    }

    /// If a schedule asked for it, when that period ends.
    pub fn period_end(&self) -> Option<u64> {
        self.fields().get(PERIOD_END)?.as_u64()
    }

    pub fn with_period_end(&self, end: Option<u64>) -> Self {
        self.with_note(PERIOD_END, end.into())
    }

    /// Whether the snapshot was taken for this backup, and not by its user. Releases 2 and 3 did not record that.
    pub fn is_own_snapshot(&self) -> Option<bool> {
        self.fields().get(OWN_SNAPSHOT)?.as_bool()
    }

    pub fn with_own_snapshot(&self, is_own: bool) -> Self {
        self.with_note(OWN_SNAPSHOT, is_own.into())
    }

    pub fn together(&self) -> Option<Together> {
        serde_json::from_value(self.fields().remove(TOGETHER)?).ok()
    }

    pub fn with_together(&self, together: Option<Together>) -> Self {
        self.with_note(TOGETHER, serde_json::to_value(together).expect("it is plain data"))
    }

    /// The other volumes that were to be backed up with it.
    pub fn partners(&self) -> Vec<Member> {
        let members = self.together().into_iter().flat_map(|it| it.members);
        members.filter(|it| it.id != self.volume_id).collect()
    }

    /// Whether both are of one joint snapshot. Equal names and times do not show that.
    pub fn is_same_instant(&self, other: &Self) -> bool {
        let instant = |it: &Self| Some(it.together()?.instant);
        (&self.cluster, &self.snapshot, self.unix_time)
            == (&other.cluster, &other.snapshot, other.unix_time)
            && instant(self).is_some_and(|it| Some(it) == instant(other))
    }

    /// Only for the commit, since release 2 may finish an unfinished backup.
    pub(crate) fn as_gapless(&self) -> Self {
        self.with_note(GAPLESS, true.into())
    }

    fn fields(&self) -> Map<String, Value> {
        serde_json::from_str(&self.settings).unwrap_or_default()
    }

    fn with_note(&self, key: &str, value: Value) -> Self {
        let mut fields = self.fields();
        fields.insert(key.into(), value);
        Self { settings: Value::from(fields).to_string(), ..self.clone() }
    }

    /// As RFC 3339 has it.
    pub fn time(&self) -> String {
        const END_OF_9999: u64 = 253_402_300_799;
        let time = UNIX_EPOCH + Duration::from_secs(self.unix_time.min(END_OF_9999));
        humantime::format_rfc3339_seconds(time).to_string()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    pub(crate) id: Writer,
    /// Counts the backups that have been made under this volume's name.
    pub number: u64,
    pub origin: Origin,
    pub is_full: bool,
    /// The data that it adds to the backup before it.
    pub data_bytes: u64,
    /// What that takes in the store.
    pub stored_bytes: u64,
    pub(crate) manifest: (Writer, Digest),
}

impl Backup {
    /// Release 2 could leave out a range when it resumed after a failed read, and its files do not show that.
    pub fn is_suspect(&self) -> bool {
        !self.origin.fields().contains_key(GAPLESS)
    }

    /// Such as `20270108T153000Z-4`. No other backup of the volume ever has it.
    pub fn name(&self) -> String {
        format!("{}-{}", self.origin.time().replace(['-', ':'], ""), self.number)
    }
}

/// A backup that is running, or was cut off. Nothing tells those apart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    pub id: Writer,
    pub origin: Origin,
    /// The newest backup, if this is an increment.
    pub base: Option<Writer>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// These two repeat its file's path, which has no other protection.
    pub volume: String,
    pub revision: u64,
    /// Random. It tells this series from the same volume's backups in another place.
    pub tag: [u8; 4],
    pub last_number: u64,
    /// Oldest first.
    pub backups: Vec<Backup>,
    pub unfinished: Option<Unfinished>,
    pub pruner: Option<Writer>,
}

impl Catalog {
    pub fn is_sound(&self) -> bool {
        let grows = |[a, b]: &[Backup; 2]| b.is_full || a.origin.size_bytes <= b.origin.size_bytes;
        let mut seen = HashSet::new();
        self.backups.iter().map(|it| it.id).chain(self.writers()).all(|id| seen.insert(id))
            && self.backups.first().is_none_or(|first| first.is_full)
            && self.backups.array_windows().all(grows)
            && self.unfinished.as_ref().is_none_or(|it| {
                it.base.is_none_or(|base| {
                    self.backups.last().is_some_and(|last| {
                        last.id == base && last.origin.size_bytes <= it.origin.size_bytes
                    })
                })
            })
            && self.last_number <= self.revision
    }

    pub fn newest(&self) -> Option<Writer> {
        self.backups.last().map(|it| it.id)
    }

    /// What a restore of that backup reads: the last full one, and those from there to it.
    pub fn chain(&self, id: Writer) -> Option<&[Backup]> {
        let so_far = &self.backups[..=self.backups.iter().position(|it| it.id == id)?];
        Some(&so_far[so_far.iter().rposition(|it| it.is_full)?..])
    }

    pub fn writers(&self) -> impl Iterator<Item = Writer> {
        self.unfinished.iter().map(|it| it.id).chain(self.pruner)
    }
}
