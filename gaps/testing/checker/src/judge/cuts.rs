//! Whether a snapshot is its volume as it was at one instant.
//!
//! Invariant: there is an instant, between the asking and the confirming, that suits every sector
//! at once. It suits a sector if the write found there had been sent by then, and nothing that
//! replaced it had been answered. So a write is never kept without one that preceded it, in
//! whichever group that lies.
//!
//! A guest that died before the snapshot was confirmed may take its unsaved writes with it.

use super::flushes::Flushes;
use super::{Finding, places};
use crate::history::{NEVER, ORIGIN, Op, Step};
use crate::pattern::Seen;
use crate::snapshot::Snapshot;
use crate::{BLOCK, History, OpId, Promise, Request, SECTOR, Verdict};

const SECTORS_PER_BLOCK: u64 = BLOCK / SECTOR;

/// One end of a window, and the request that puts it there.
type Bound = (Step, Option<OpId>);

/// The instants from one step until just before another.
#[derive(Clone, Copy)]
struct Window {
    from: Bound,
    until: Bound,
}

impl Window {
    fn meet(self, other: Self) -> Self {
        Self { from: self.from.max(other.from), until: self.until.min(other.until) }
    }

    fn is_open(&self) -> bool {
        self.from.0 < self.until.0
    }
}

pub(super) fn judge(history: &History, flushes: &Flushes<'_>, verdict: &mut Verdict) {
    if history.snapshots.is_empty() {
        return;
    }
    let touches = places::touches(history);
    for snapshot in &history.snapshots {
        verdict.counts.snapshots += u64::from(snapshot.reads > 0);
        verdict.counts.snapshot_reads += snapshot.reads;
        verdict.counts.snapshot_comparisons += snapshot.comparisons;
        let cut = Cut { history, flushes, snapshot };
        for (promise, sector, what) in
            snapshot.flaws.iter().cloned().chain(cut.find(&touches).err())
        {
            let explanation = format!("snapshot {} {what}", snapshot.name);
            Finding { promise, explanation }.report(history, Some(sector * SECTOR), verdict);
        }
    }
}

struct Cut<'a> {
    history: &'a History,
    flushes: &'a Flushes<'a>,
    snapshot: &'a Snapshot,
}

impl Cut<'_> {
    fn find(&self, touches: &[(u64, OpId)]) -> Result<(), (Promise, u64, String)> {
        let (history, snapshot) = (self.history, self.snapshot);
        let mut open =
            vec![Window { from: (snapshot.asked, None), until: (snapshot.confirmed, None) }];
        let mut previous = None;
        for (&sector, &stamp) in &snapshot.image.sectors {
            let block = sector / SECTORS_PER_BLOCK;
            let touches = &touches[touches.partition_point(|touch| touch.0 < block)..];
            let touches = touches.iter().take_while(|touch| touch.0 == block);
            let ops: Vec<_> =
                touches.map(|touch| touch.1).filter(|&id| history.op(id).covers(sector)).collect();
            let seen = stamp.map_or(Seen::Zeros, |stamp| history.recognise(stamp, sector));
            let is_like_previous = match previous.replace((block, seen, ops.clone())) {
                Some((same, Seen::Write(other), _))
                    if same == block && self.tears(other, seen, sector) =>
                {
                    let what = format!("holds a block torn after {}", history.describe(other));
                    return Err((Promise::WholeBlocks, sector, what));
                }
                earlier => earlier == previous,
            };
            if is_like_previous {
                continue;
            }
            let suitable = self.windows(ops, sector, seen);
            let (Some(&any), Some(&latest)) = (open.last(), suitable.last()) else {
                let what = "holds data that its volume never had there".to_owned();
                return Err((Promise::WholeBlocks, sector, what));
            };
            let both =
                open.iter().flat_map(|ours| suitable.iter().map(|theirs| ours.meet(*theirs)));
            open = both.filter(Window::is_open).collect();
            if open.is_empty() {
                let nearest =
                    suitable.iter().rfind(|it| it.from.0 < any.until.0).unwrap_or(&latest);
                return Err((Promise::SavedMeansSaved, sector, self.explain(any.meet(*nearest))));
            }
        }
        Ok(())
    }

    /// Whether the sector and the one before it show two writes that each covered both.
    fn tears(&self, before: OpId, seen: Seen, sector: u64) -> bool {
        let covers_both = |id: OpId| {
            let op = self.history.ops.get(id.0 as usize);
            op.is_some_and(|op| op.covers(sector - 1) && op.covers(sector))
        };
        matches!(seen, Seen::Write(own) if own != before && covers_both(own) && covers_both(before))
    }

    /// When the sector may have held `seen`: ascending, and apart.
    fn windows(&self, mut ops: Vec<OpId>, sector: u64, seen: Seen) -> Vec<Window> {
        let history = self.history;
        let place = |op: &Op| (history.guest(op), op.sent.step);
        ops.sort_by_key(|&id| place(history.op(id)));
        // For each request, the first answer from it onwards that shows something else there.
        let mut replaced = vec![(NEVER, None); ops.len() + 1];
        for (index, &id) in ops.iter().enumerate().rev() {
            let own = self.replaces(id, sector, seen).map_or((NEVER, None), |at| (at, Some(id)));
            replaced[index] = own.min(replaced[index + 1]);
        }
        let is_source = |id: &&OpId| match history.op(**id).request {
            Request::Write { .. } => seen == Seen::Write(**id),
            Request::Zero { .. } => seen == Seen::Zeros,
            _ => false,
        };
        let written = ops.iter().filter(is_source).map(|&id| {
            let op = history.op(id);
            let (guest, end) = (history.guest(op), history.deadline(op));
            let later = ops.partition_point(|&other| place(history.op(other)) < (guest, end));
            // A deposed guest's writes have no order with those of the guest that followed it.
            let from = match history.guest_deaths.get(guest as usize) {
                Some(&death) if op.sent.step < self.snapshot.confirmed => death.min(op.sent.step),
                _ => op.sent.step,
            };
            Window { from: (from, Some(id)), until: replaced[later] }
        });
        let blank =
            (seen == Seen::Zeros).then(|| Window { from: (ORIGIN, None), until: replaced[0] });
        let mut windows: Vec<_> = blank.into_iter().chain(written).collect();
        windows.sort_by_key(|window| window.from);
        windows.dedup_by(|next, kept| {
            let overlaps = next.from.0 <= kept.until.0;
            if overlaps {
                kept.until = kept.until.max(next.until);
            }
            overlaps
        });
        windows
    }

    /// The step at which the request's answer showed that the sector no longer held `seen`.
    fn replaces(&self, id: OpId, sector: u64, seen: Seen) -> Option<Step> {
        let op = self.history.op(id);
        let answered = op.success()?.step;
        let death = self.history.guest_deaths.get(self.history.guest(op) as usize);
        let holds = death.is_none_or(|&death| death > self.snapshot.confirmed)
            || op.request.modifies() && self.flushes.saver(id).is_some();
        let shows = match op.request {
            Request::Read(_) => op.seen(sector),
            Request::Write { .. } => Seen::Write(id),
            _ => Seen::Zeros,
        };
        (holds && shows != seen).then_some(answered)
    }

    fn explain(&self, closed: Window) -> String {
        let describe = |id| self.history.describe(id);
        match (closed.from.1.map(describe), closed.until.1.map(describe)) {
            (Some(kept), Some(missed)) => {
                format!("is no consistent cut: it holds {kept}, yet is older than {missed}")
            }
            (Some(kept), None) => format!("holds {kept}, which was sent after it was confirmed"),
            (None, Some(missed)) => {
                format!("is older than {missed}, which was answered before it was asked for")
            }
            (None, None) => "was confirmed before it was asked for".to_owned(),
        }
    }
}
