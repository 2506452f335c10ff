//! Format, inspect and check.
//!
//! Invariant: a drive is examined by the same recovery that a server runs, so what is reported is
//! what a server would find.

use std::time::Instant;

use holdfast_block::{BLOCK_BYTES, ClusterId, Time};
use holdfast_drive::{Drive, SyncMethod, blocking};
use holdfast_replica::Tears;
use holdfast_store::{
    Audit, Format, Identify, Identity, Label, Layout, OpenError, Owner, Store, Tuning,
};
use serde::Serialize;

use crate::claim::claim;
use crate::untouched::Untouched;
use crate::{Error, Running, blank};

#[derive(Debug, Serialize)]
pub struct Summary {
    pub drive: String,
    pub cluster: String,
    pub format: u32,
    /// `None` on a drive of release 1, which goes to the first server that lists it.
    pub owner: Option<Owner>,
    pub pool: String,
    pub size_bytes: u64,
    /// What a server would choose for this drive on this machine.
    pub sync_method: SyncMethod,
    pub tears: Tears,
    /// The blocks of each, with that sync method.
    pub shadow_places: Vec<Vec<u64>>,
    pub capacity_bytes: u64,
    /// Includes overwritten data that is still in the journal.
    pub used_bytes: u64,
    pub objects: u64,
    /// 0 on a drive that is new, or that has lost durable changes and awaits a rebuild.
    pub starts: u64,
    pub groups: Vec<GroupSummary>,
    pub layout: Layout,
    /// What recovery took, and this process's peak memory after it.
    pub open_seconds: f64,
    pub peak_memory_bytes: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct GroupSummary {
    pub group: u32,
    pub head: String,
    pub metadata_rows: usize,
}

/// What a format records.
pub struct NewStore {
    pub identity: Identity,
    pub owner: Owner,
    /// Empty if none is named.
    pub pool: String,
    /// As for [`declare`](crate::declare).
    pub tears_cleanly: bool,
}

/// Writes an empty store. Without `force`, only onto a blank drive.
pub fn format(drive: &mut dyn Drive, new: NewStore, force: bool) -> Result<Summary, Error> {
    if force {
        let format = new_format(drive, new)?;
        claim(drive)?;
        crate::signatures::erase(drive)?;
        blocking::run(drive, &mut Time(0), format)?;
        return inspect(drive);
    }
    if identify(drive, None) == Err(OpenError::Blank) {
        blank::ensure_zeros(drive)?;
    }
    if !format_if_blank(drive, new)? {
        return Err(Error::NotBlank { holds: contents(inspect(drive)) });
    }
    inspect(drive)
}

/// For a file of our own making. Says whether it was unsigned, or half formatted.
pub fn format_if_blank(drive: &mut dyn Drive, new: NewStore) -> Result<bool, Error> {
    let format = new_format(drive, new)?;
    let format = match identify(drive, None) {
        Err(OpenError::Blank) => format,
        Err(OpenError::HalfFormatted) => format.resumed(),
        _ => return Ok(false),
    };
    blocking::run(drive, &mut Time(0), format)?;
    Ok(true)
}

fn new_format(drive: &dyn Drive, new: NewStore) -> Result<Format, OpenError> {
    let blocks = drive.blocks();
    let format = Format::in_pool(
        &new.pool,
        Some(new.owner),
        blocks,
        new.identity,
        Tuning::for_drive(blocks),
    )?;
    Ok(if new.tears_cleanly { format.tearing_cleanly() } else { format })
}

/// Reads only the superblocks. A drive of another cluster is refused, if one is given.
pub fn identify(drive: &mut dyn Drive, cluster: Option<ClusterId>) -> Result<Label, OpenError> {
    let identify = Identify::new(drive.blocks(), cluster);
    blocking::run(drive, &mut Time(0), identify)
}

pub(crate) fn ensure_blank(drive: &mut dyn Drive) -> Result<(), Error> {
    match inspect(drive) {
        Err(Error::Open(OpenError::Blank)) => blank::ensure_zeros(drive),
        found => Err(Error::NotBlank { holds: contents(found) }),
    }
}

pub fn inspect(drive: &mut dyn Drive) -> Result<Summary, Error> {
    let (started, sync_method) = (Instant::now(), drive.sync_method(None));
    let format = identify(&mut Untouched::new(drive), None)?.format;
    Ok(summarise(
        format,
        &Running::open(&mut Untouched::new(drive), sync_method)?.store,
        sync_method,
        started,
    ))
}

/// Reads the whole index, and `with_data` every block. `progress` gets index nodes done and in all.
pub fn check(
    drive: &mut dyn Drive,
    with_data: bool,
    mut progress: impl FnMut(u64, u64),
) -> Result<(Summary, Audit), Error> {
    let sync_method = drive.sync_method(None);
    let format = identify(&mut Untouched::new(drive), None)?.format;
    let (started, mut drive) = (Instant::now(), Untouched::new(drive));
    let mut running = Running::open(&mut drive, sync_method)?;
    let summary = summarise(format, &running.store, sync_method, started);
    // The second audit begins with a checkpoint, which mends in memory what is still damaged on the drive.
    running.store.start_audit_as_found();
    let found = finish_audit(&mut running, &mut progress)?;
    running.store.start_audit(with_data);
    let audit = finish_audit(&mut running, &mut progress)?;
    let damaged_copies =
        found.damaged_copies.max(audit.damaged_copies) + running.store.damage_in_recovery();
    Ok((
        summary,
        Audit { damaged_copies, lost_nodes: found.lost_nodes.max(audit.lost_nodes), ..audit },
    ))
}

fn finish_audit(
    running: &mut Running,
    progress: &mut impl FnMut(u64, u64),
) -> Result<Audit, Error> {
    loop {
        running.turn(None)?;
        if let Some(audit) = running.store.poll_audit() {
            return Ok(audit);
        }
        progress(running.store.audited_nodes(), running.store.activity().index_nodes);
    }
}

/// What a format would erase.
fn contents(found: Result<Summary, Error>) -> String {
    match found {
        Ok(found) => format!("holds store {} of cluster {}", found.drive, found.cluster),
        Err(Error::Open(OpenError::Foreign)) => {
            "holds something that is not a Holdfast store".into()
        }
        Err(Error::Open(OpenError::NewerFormat { .. })) => "holds a store of a newer format".into(),
        Err(Error::Open(OpenError::OlderFormat { .. })) => {
            "holds a store of an older format".into()
        }
        Err(_) => "is not blank, and may hold a damaged store".into(),
    }
}

fn summarise(format: u32, store: &Store, sync_method: SyncMethod, started: Instant) -> Summary {
    let open_seconds = started.elapsed().as_secs_f64();
    let bytes = |blocks| blocks * BLOCK_BYTES as u64;
    let groups = store.groups().into_iter().map(|group| GroupSummary {
        group: group.0,
        head: format!("{:?}", store.head(group)),
        metadata_rows: store.metadata(group).count(),
    });
    Summary {
        drive: store.identity().drive.to_string(),
        cluster: store.identity().cluster.to_string(),
        format,
        owner: store.owner().cloned(),
        pool: Some(store.pool()).filter(|it| !it.is_empty()).unwrap_or("default").to_owned(),
        size_bytes: bytes(store.layout().blocks),
        sync_method,
        tears: holdfast_replica::tears(store),
        shadow_places: store.proof().places(store.layout()),
        capacity_bytes: bytes(store.space().capacity),
        used_bytes: bytes(store.space().used),
        objects: store.activity().objects,
        starts: store.starts(),
        groups: groups.collect(),
        layout: store.layout().clone(),
        open_seconds,
        peak_memory_bytes: peak_memory_bytes(),
    }
}

fn peak_memory_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
