//! A storage server's metrics. Invariant: a drive's figures carry its path as the label `slot`.

use std::sync::Arc;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::{Completion, Operation, Request, SyncMethod};
use holdfast_wire::control::{CopyState, DriveCounters, DriveReport, DriveState, Report};
use holdfast_wire::traffic::Waits;
use smallvec::SmallVec;

use super::page::{Labels, Page};
use super::{Figures, describe_rare_paths};

pub struct ShardFigures {
    pub report: Report,
    /// By bay, as the report's drives are.
    pub barriers: Vec<Waits>,
    pub sync_methods: Vec<SyncMethod>,
    pub rare_paths: Vec<(&'static str, u64)>,
}

/// Times one drive's barriers and writes with FUA, which are most of any commit's wait.
#[derive(Default)]
pub struct BarrierClock {
    running: SmallVec<[(u64, Time); 2]>,
    pub waits: Waits,
    pub sync_method: SyncMethod,
}

impl BarrierClock {
    pub fn start(&mut self, now: Time, request: &Request) {
        if matches!(request.operation, Operation::Barrier | Operation::Write { fua: true, .. }) {
            self.running.push((request.tag, now));
        }
    }

    pub fn finish(&mut self, now: Time, completion: &Completion) {
        if let Some(index) = self.running.iter().position(|&(tag, _)| tag == completion.tag) {
            self.waits.record(now - self.running.swap_remove(index).1);
        }
    }
}

type Pick<T> = fn(&T) -> u64;

impl Figures for ShardFigures {
    const ROLE: &str = "server";

    fn describe(shards: &[Arc<Self>], page: &mut Page) {
        let drives = || shards.iter().flat_map(|shard| &shard.report.drives);
        let gauges: [(_, _, Pick<DriveReport>); 6] = [
            ("drive_up", "Whether it serves", |it| (it.state == DriveState::Up).into()),
            ("drive_full", "Whether it refuses new writes", |it| it.full.into()),
            ("drive_capacity_bytes", "What it can hold", |it| bytes(it.capacity_blocks)),
            ("drive_used_bytes", "What it holds", |it| bytes(it.used_blocks)),
            ("drive_copies", "The groups that it has a copy of", |it| it.copies.len() as u64),
            ("drive_primaries", "The groups that it serves as primary", |it| {
                it.copies.iter().filter(|copy| copy.state == CopyState::Serving).count() as u64
            }),
        ];
        for (name, help, pick) in gauges {
            page.gauges(name, help, drives().map(|drive| (slot(drive), pick(drive))));
        }
        let methods = shards.iter().flat_map(|shard| &shard.sync_methods);
        let rows = drives().map(slot).zip(methods.map(|it| u64::from(*it == SyncMethod::Fua)));
        page.gauges("drive_fua", "Whether it commits with FUA instead of barriers", rows);
        let counters: [(_, _, Pick<DriveCounters>); 8] = [
            ("drive_reads", "Read requests", |it| it.reads),
            ("drive_writes", "Write requests", |it| it.writes),
            ("drive_barriers", "Flushes of its cache", |it| it.barriers),
            ("drive_caught_up_bytes", "Had from other copies", |it| bytes(it.caught_up_blocks)),
            ("drive_repaired_blocks", "Found damaged, and repaired", |it| it.repaired_blocks),
            ("drive_scrubbed_bytes", "Checked by scrubs", |it| bytes(it.scrubbed_blocks)),
            ("drive_compacted_bytes", "Moved by compaction", |it| bytes(it.compacted_blocks)),
            ("drive_discarded_bytes", "Free space that it was told of", |it| {
                bytes(it.discarded_blocks)
            }),
        ];
        for (name, help, pick) in counters {
            page.counters(name, help, drives().map(|drive| (slot(drive), pick(&drive.counters))));
        }
        let barriers = shards.iter().flat_map(|shard| shard.barriers.iter().cloned());
        let rows = drives().map(slot).zip(barriers).collect();
        page.histograms("drive_barrier_seconds", "How long it takes to make writes durable", rows);
        describe_rare_paths(shards.iter().flat_map(|shard| &shard.rare_paths), page);
    }
}

fn slot(drive: &DriveReport) -> Labels {
    vec![("slot", drive.slot.clone())]
}

fn bytes(blocks: u64) -> u64 {
    blocks * BLOCK_BYTES as u64
}
