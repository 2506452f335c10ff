//! Splits a history into places that can be judged apart.
//!
//! Invariant: every sector that was read is judged. Neighbours in a block that every request
//! treated alike are judged once, and a block is reported once, however much is wrong with it.

use super::flushes::Flushes;
use super::order::OrderJudge;
use super::{Finding, contents, takeover};
use crate::{BLOCK, History, OpId, Request, SECTOR, Verdict};

const SECTORS_PER_BLOCK: u64 = BLOCK / SECTOR;

pub(super) fn judge(history: &History, flushes: &Flushes<'_>, verdict: &mut Verdict) {
    let mut order = OrderJudge::new(history, flushes);
    let (mut block_ops, mut sector_ops) = (Vec::new(), Vec::new());
    for touches in touches(history).chunk_by(|a, b| a.0 == b.0) {
        let first = touches[0].0 * SECTORS_PER_BLOCK;
        block_ops.clear();
        block_ops.extend(touches.iter().map(|&(_, id)| id));
        let outcome = seams(history, &block_ops, first).and_then(|seams| {
            let seams = (0..SECTORS_PER_BLOCK).filter(|index| seams & (1 << index) != 0);
            seams.map(|index| first + index).try_for_each(|sector| {
                sector_ops.clear();
                sector_ops.extend(block_ops.iter().filter(|&&id| history.op(id).covers(sector)));
                takeover::judge(history, &sector_ops, sector)
                    .and_then(|()| order.judge(&mut sector_ops, sector))
                    .map_err(|finding| (sector, finding))
            })
        });
        if let Err((sector, finding)) = outcome {
            finding.report(history, Some(sector * SECTOR), verdict);
        }
    }
}

/// Every (block, request) pair that matters, sorted.
pub(super) fn touches(history: &History) -> Vec<(u64, OpId)> {
    let (mut touches, mut zeroings) = (Vec::new(), Vec::new());
    for (id, op) in history.ops() {
        match op.request {
            Request::Read(_) if op.success().is_none() => {}
            Request::Read(extent) | Request::Write { extent, .. } => {
                touches.extend(extent.blocks().map(|block| (block, id)));
            }
            Request::Zero { extent, .. } => zeroings.push((id, extent.blocks())),
            Request::Flush => {}
        }
    }
    touches.sort_unstable();
    if !zeroings.is_empty() {
        // A trim may span terabytes; only blocks that something else touches need to hear of it.
        let mut blocks: Vec<u64> = touches.iter().map(|&(block, _)| block).collect();
        let images = history.snapshots.iter().flat_map(|snapshot| snapshot.image.sectors.keys());
        blocks.extend(images.map(|sector| sector / SECTORS_PER_BLOCK));
        blocks.sort_unstable();
        blocks.dedup();
        for (id, span) in zeroings {
            let from = blocks.partition_point(|&block| block < span.start);
            let within = blocks[from..].iter().take_while(|&&block| block < span.end);
            touches.extend(within.map(|&block| (block, id)));
        }
        touches.sort();
    }
    touches
}

/// A bit for each sector of the block at which some request, or the data of some read, begins or
/// ends. Fails if a read shows the block torn.
fn seams(history: &History, ops: &[OpId], first: u64) -> Result<u8, (u64, Finding)> {
    let end = first + SECTORS_PER_BLOCK;
    let bit = |sector: u64| if (first..end).contains(&sector) { 1 << (sector - first) } else { 0 };
    let mut seams = 1;
    for &id in ops {
        let op = history.op(id);
        let Some(sectors) = op.request.extent().map(|extent| extent.sectors()) else { continue };
        seams |= bit(sectors.start) | bit(sectors.end);
        let within = sectors.start.max(first)..sectors.end.min(end);
        let runs = op.runs();
        let runs = &runs[runs.partition_point(|run| run.end_sector <= within.start)..];
        let inner = runs.iter().take_while(|run| run.end_sector < within.end);
        let mixed = inner.fold(0, |bits, run| bits | bit(run.end_sector));
        if mixed != 0
            && let Some(finding) = contents::torn(history, ops, id, within)
        {
            return Err((first, finding));
        }
        seams |= mixed;
    }
    Ok(seams)
}
