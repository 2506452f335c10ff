//! The slots whose drives are being opened. Such a drive is there, but cannot yet say what it holds.
//! That lasts as long as its recovery takes.
//!
//! Invariant: a slot is waited for only so long, even if its server keeps restarting.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{ServerId, ShardId};
use holdfast_wire::control::{DriveState, Report};

/// How long a slot is waited for, if going on without it costs only work.
pub const SHORT_WAIT: Duration = Duration::from_secs(60);
/// Likewise if that could cost data.
pub const LONG_WAIT: Duration = Duration::from_secs(600);
/// A slot still counts while its server dials again.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// After a silence as long as this, the wait begins anew.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct Openings(BTreeMap<ShardId, Vec<Opening>>);

#[derive(Clone)]
pub struct Opening {
    server: String,
    slot: String,
    /// Known once it has only to enrol.
    pub drive: Option<DriveId>,
    /// Known once its superblock has been read.
    pub label: Option<DriveId>,
    pub on: ServerId,
    since: Time,
    heard: Time,
}

impl Openings {
    pub fn hear(&mut self, now: Time, shard: ShardId, report: &Report) {
        let mut known = self.0.remove(&shard).unwrap_or_default();
        known.retain(|it| now - it.heard < FORGOTTEN_AFTER);
        for bay in report.drives.iter().filter(|bay| bay.state == DriveState::Starting) {
            let same = known.iter().find(|it| it.slot == bay.slot);
            self.0.entry(shard).or_default().push(Opening {
                server: report.server.clone(),
                slot: bay.slot.clone(),
                drive: bay.drive,
                label: bay.drive.or(bay.arrival.map(|it| it.drive)),
                on: shard.server,
                since: same.map_or(now, |it| it.since),
                heard: now,
            });
        }
    }

    /// Those that began less than `wait` ago.
    pub fn all(&self, now: Time, wait: Duration) -> impl Iterator<Item = &Opening> {
        self.0.values().flatten().filter(move |it| it.is_awaited(now, wait))
    }

    pub fn on(&self, now: Time, server: ServerId) -> impl Iterator<Item = &Opening> {
        let shards = ShardId { server, index: 0 }..=ShardId { server, index: u16::MAX };
        self.0.range(shards).flat_map(|it| it.1).filter(move |it| it.is_awaited(now, SHORT_WAIT))
    }

    /// One that could be any drive.
    pub fn unknown(&self, now: Time, wait: Duration) -> Option<&Opening> {
        self.all(now, wait).find(|it| it.drive.is_none())
    }
}

impl Opening {
    fn is_awaited(&self, now: Time, wait: Duration) -> bool {
        now - self.heard < SILENT_AFTER && now - self.since < wait
    }

    pub fn advice(&self) -> String {
        format!(
            "Wait for drive {}:{}, which is still opening. If it never does, restart its server \
             without it, or wait for up to {} minutes",
            self.server,
            self.slot,
            LONG_WAIT.as_secs() / 60
        )
    }
}
