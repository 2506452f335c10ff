//! What can be said of a read on its own.
//!
//! Invariant: every sector returned is zeros or was written to that very place by a write sent
//! before the read ended, and a read fails only where damage or a takeover excuses it.

use super::Finding;
use crate::history::{Op, Outcome};
use crate::pattern::Seen;
use crate::{History, OpId, Promise, Request, SECTOR, Verdict};

pub(super) fn judge(history: &History, verdict: &mut Verdict) {
    for (id, op) in history.ops() {
        let Request::Read(extent) = op.request else { continue };
        if let Outcome::Failed(at) = op.outcome {
            let death = history.guest_deaths.get(history.guest(op) as usize);
            let excused = death.is_some_and(|&death| death < at.step)
                || history
                    .damage
                    .iter()
                    .any(|(step, part)| *step < at.step && part.touches(extent));
            if !excused {
                let explanation =
                    format!("{} failed, though nothing was damaged", history.describe(id));
                let finding = Finding { promise: Promise::SavedMeansSaved, explanation };
                finding.report(history, Some(extent.offset), verdict);
            }
        }
        let mut sector = extent.sectors().start;
        for run in op.runs() {
            if let Some((promise, what)) = impossible(history, op, sector, run.seen) {
                let explanation = format!("{} returned {what}", history.describe(id));
                Finding { promise, explanation }.report(history, Some(sector * SECTOR), verdict);
                break;
            }
            sector = run.end_sector;
        }
    }
}

fn impossible(history: &History, read: &Op, sector: u64, seen: Seen) -> Option<(Promise, String)> {
    match seen {
        Seen::Zeros => None,
        Seen::Write(write) if could_be_read(history, write, read, sector) => None,
        Seen::Write(_) => Some((
            Promise::WholeBlocks,
            "data that this run had not written there (two runs may share a key)".to_owned(),
        )),
        Seen::Misplaced { same_volume, sector } => {
            let volume = if same_volume { "this" } else { "another" };
            let offset = sector.saturating_mul(SECTOR);
            Some((Promise::WholeBlocks, format!("data from byte {offset} of {volume} volume")))
        }
        Seen::Garbage => {
            Some((Promise::NoSilentCorruption, "bytes that nobody wrote, and no error".to_owned()))
        }
    }
}

pub(super) fn could_be_read(history: &History, write: OpId, read: &Op, sector: u64) -> bool {
    history.ops.get(write.0 as usize).is_some_and(|write| {
        matches!(write.request, Request::Write { .. })
            && write.covers(sector)
            && write.sent.step < history.deadline(read)
    })
}

/// Promise 2: looks for two sectors that no order of whole writes could leave side by side.
/// `sectors` is the part of one block that `read` covers, and `ops` are that block's requests.
pub(super) fn torn(
    history: &History,
    ops: &[OpId],
    read: OpId,
    sectors: std::ops::Range<u64>,
) -> Option<Finding> {
    let read_op = history.op(read);
    for here in sectors.clone() {
        let Seen::Write(write) = read_op.seen(here) else { continue };
        if !could_be_read(history, write, read_op, here) {
            continue;
        }
        let write_op = history.op(write);
        for there in sectors.clone().filter(|&there| write_op.covers(there)) {
            // Whatever is `there` came after `write`, and must have left `here` alone.
            let came_after = |other: &Op| {
                other.covers(there)
                    && !other.covers(here)
                    && (history.guest(other), history.deadline(other))
                        > (history.guest(write_op), write_op.sent.step)
            };
            let neighbour = match read_op.seen(there) {
                Seen::Write(other) if other == write => continue,
                Seen::Write(other) if could_be_read(history, other, read_op, there) => {
                    if came_after(history.op(other)) {
                        continue;
                    }
                    format!("the data of {}", history.describe(other))
                }
                Seen::Zeros => {
                    let end = history.deadline(read_op);
                    let earlier = ops.partition_point(|&id| history.op(id).sent.step < end);
                    let mut earlier = ops[..earlier].iter().rev().map(|&id| history.op(id));
                    if earlier
                        .any(|op| matches!(op.request, Request::Zero { .. }) && came_after(op))
                    {
                        continue;
                    }
                    "zeros".to_owned()
                }
                _ => continue,
            };
            let explanation = format!(
                "{} returned a torn block: byte {} holds the data of {}, which also covered byte \
                 {}, yet that holds {neighbour}",
                history.describe(read),
                here * SECTOR,
                history.describe(write),
                there * SECTOR,
            );
            return Some(Finding { promise: Promise::WholeBlocks, explanation });
        }
    }
    None
}
