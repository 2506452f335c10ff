//! Promises 1 and 3, for one sector: do its reads fit some order of its writes?
//!
//! Invariant: within one guest's life the sector is a linearizable register, whatever the storage
//! suffers meanwhile. The next guest finds one value, and keeps finding it: the last saved write's
//! or a later one's.
//!
//! Each write's data is unique, so a write and the reads that returned it form one *reign*, and no
//! search is needed (Gibbons and Korach, "Testing shared memories", 1997). Reign A precedes reign B
//! if anything in A ended before anything in B began; an order exists unless two reigns precede
//! each other. Zeros are not unique, so a read of zeros is accepted if any one zeroing explains it.

use super::flushes::Flushes;
use super::{Finding, contents, takeover};
use crate::history::{ORIGIN, Step};
use crate::pattern::Seen;
use crate::{History, OpId, Promise, Request};

/// The time during which one write's data was the sector's contents.
#[derive(Clone, Copy)]
struct Reign {
    write: OpId,
    /// The reign had begun by this step, if it ever did.
    begun_by: Step,
    /// The reign had not ended at this step.
    lasted_to: Step,
    /// The request whose sending is `lasted_to`.
    witness: OpId,
    /// The write succeeded, or a read returned it.
    happened: bool,
}

/// What the next guest may find.
struct Legacy {
    zeros: bool,
    writes: Vec<OpId>,
    /// The latest request that ruled other values out: a saved write, or a guest's read.
    reason: Option<OpId>,
}

/// Holds its buffers from one sector to the next.
pub(super) struct OrderJudge<'a> {
    history: &'a History,
    flushes: &'a Flushes<'a>,
    legacy: Legacy,
    /// Reigns of the current guest's writes, sorted by write, then one it inherited, if any.
    reigns: Vec<Reign>,
    /// The reigns that happened, by `begun_by`.
    happened: Vec<Reign>,
    /// For each prefix of `happened`, the two reigns that lasted longest.
    longest: Vec<[Option<Reign>; 2]>,
    /// For each zeroing in the order sent: when it was sent, and the latest deadline so far.
    zeroings: Vec<(Step, Step)>,
    reads: Vec<(OpId, Option<usize>)>,
}

impl<'a> OrderJudge<'a> {
    pub fn new(history: &'a History, flushes: &'a Flushes<'a>) -> Self {
        Self {
            history,
            flushes,
            legacy: Legacy { zeros: true, writes: Vec::new(), reason: None },
            reigns: Vec::new(),
            happened: Vec::new(),
            longest: Vec::new(),
            zeroings: Vec::new(),
            reads: Vec::new(),
        }
    }

    /// `ops` are the writes, zeroings and successful reads that cover `sector`, in the order sent.
    pub fn judge(&mut self, ops: &mut [OpId], sector: u64) -> Result<(), Finding> {
        let history = self.history;
        let guest = |id: &OpId| history.guest(history.op(*id));
        if !ops.is_sorted_by_key(guest) {
            ops.sort_by_key(guest);
        }
        self.legacy.writes.clear();
        (self.legacy.zeros, self.legacy.reason) = (true, None);
        let mut lives = ops.chunk_by(|a, b| guest(a) == guest(b)).peekable();
        while let Some(life) = lives.next() {
            self.gather_writes(life);
            self.gather_reads(life, ops, sector)?;
            self.rank_reigns();
            self.judge_reads()?;
            if lives.peek().is_some() {
                self.bequeath();
            }
        }
        Ok(())
    }

    fn gather_writes(&mut self, life: &[OpId]) {
        self.reigns.clear();
        self.zeroings.clear();
        for &write in life {
            let op = self.history.op(write);
            if !op.request.modifies() {
                continue;
            }
            let (sent, deadline) = (op.sent.step, self.history.deadline(op));
            let happened = op.success().is_some();
            let witness = write;
            self.reigns.push(Reign {
                write,
                begun_by: deadline,
                lasted_to: sent,
                witness,
                happened,
            });
            if self.is_zeroing(write) {
                let latest = self.zeroings.last().map_or(deadline, |last| last.1.max(deadline));
                self.zeroings.push((sent, latest));
            }
        }
    }

    fn gather_reads(&mut self, life: &[OpId], ops: &[OpId], sector: u64) -> Result<(), Finding> {
        let history = self.history;
        let own = self.reigns.len();
        self.reads.clear();
        for &read in life {
            let op = history.op(read);
            if op.request.modifies() || takeover::shows_later_guest(history, ops, read, sector) {
                continue;
            }
            let write = match op.seen(sector) {
                Seen::Zeros => {
                    self.reads.push((read, None));
                    continue;
                }
                Seen::Write(write) if contents::could_be_read(history, write, op, sector) => write,
                _ => continue,
            };
            let index = match self.reigns[..own].binary_search_by_key(&write, |reign| reign.write) {
                Ok(index) => index,
                Err(_) => self.inherit(own, write, read)?,
            };
            let reign = &mut self.reigns[index];
            reign.begun_by = reign.begun_by.min(history.deadline(op));
            reign.happened = true;
            if op.sent.step > reign.lasted_to {
                (reign.lasted_to, reign.witness) = (op.sent.step, read);
            }
            self.reads.push((read, Some(index)));
        }
        Ok(())
    }

    /// Accounts for `read` having returned an earlier guest's `write`.
    fn inherit(&mut self, index: usize, write: OpId, read: OpId) -> Result<usize, Finding> {
        match self.reigns.get(index) {
            Some(found) if found.write == write => {}
            Some(found) => return Err(self.stale(read, Some(write), Some(found.witness))),
            None if self.legacy.writes.contains(&write) => self.reigns.push(Reign {
                write,
                begun_by: ORIGIN,
                lasted_to: ORIGIN,
                witness: read,
                happened: true,
            }),
            None => return Err(self.stale(read, Some(write), self.legacy.reason)),
        }
        Ok(index)
    }

    fn rank_reigns(&mut self) {
        self.happened.clear();
        self.happened.extend(self.reigns.iter().filter(|reign| reign.happened));
        // Whichever zeroing a read of zeros belongs to, its reign includes that read.
        for &(read, _) in self.reads.iter().filter(|(_, reign)| reign.is_none()) {
            let op = self.history.op(read);
            let (begun_by, lasted_to) = (self.history.deadline(op), op.sent.step);
            self.happened.push(Reign {
                write: read,
                begun_by,
                lasted_to,
                witness: read,
                happened: true,
            });
        }
        self.happened.sort_unstable_by_key(|reign| reign.begun_by);
        self.longest.clear();
        let mut longest = [None; 2];
        for &reign in &self.happened {
            keep_longest(&mut longest, reign);
            self.longest.push(longest);
        }
    }

    fn judge_reads(&mut self) -> Result<(), Finding> {
        // Zeros cannot make zeros stale, so reads of zeros are measured against data alone. Reads
        // are in the order sent, which lets this follow them in one pass.
        let (mut passed, mut latest_data) = (0, None::<Reign>);
        for &(read, reign) in &self.reads {
            let op = self.history.op(read);
            while let Some(&next) = self.happened.get(passed)
                && next.begun_by < op.sent.step
            {
                let is_data = matches!(self.history.op(next.write).request, Request::Write { .. });
                if is_data && latest_data.is_none_or(|data| next.lasted_to > data.lasted_to) {
                    latest_data = Some(next);
                }
                passed += 1;
            }
            if let Some(index) = reign {
                let own = self.reigns[index];
                let rivals = passed.checked_sub(1).map_or([None; 2], |last| self.longest[last]);
                if let Some(newer) = successor(rivals, own) {
                    return Err(self.stale(read, Some(own.write), Some(self.evidence(newer, own))));
                }
                continue;
            }
            let end = self.history.deadline(op);
            let sent = self.zeroings.partition_point(|&(sent, _)| sent < end);
            let zeroed_by = sent.checked_sub(1).map(|last| self.zeroings[last].1);
            match (zeroed_by, latest_data) {
                (Some(deadline), data) if data.is_none_or(|data| data.lasted_to < deadline) => {}
                (None, None) if self.legacy.zeros => {
                    self.legacy.writes.clear();
                    self.legacy.reason = Some(read);
                }
                (_, Some(data)) => {
                    let acknowledged = self.history.op(data.write).success().is_some();
                    let by_write = acknowledged && zeroed_by.is_none() && data.begun_by != ORIGIN;
                    let evidence = if by_write { data.write } else { data.witness };
                    return Err(self.stale(read, None, Some(evidence)));
                }
                (_, None) => return Err(self.stale(read, None, self.legacy.reason)),
            }
        }
        Ok(())
    }

    /// The request that best shows `newer` to have replaced `older`.
    fn evidence(&self, newer: Reign, older: Reign) -> OpId {
        let op = self.history.op(newer.write);
        let plainly = op.success().is_some() && op.sent.step > older.begun_by;
        if plainly && newer.begun_by != ORIGIN { newer.write } else { newer.witness }
    }

    /// Works out what the next guest may find.
    fn bequeath(&mut self) {
        if let Some(found) = self.reigns.pop_if(|reign| reign.begun_by == ORIGIN) {
            self.legacy.writes.clear();
            self.legacy.writes.push(found.write);
            (self.legacy.zeros, self.legacy.reason) = (false, Some(found.witness));
        }
        let mut saved = [None; 2];
        for &reign in self.reigns.iter().filter(|reign| self.flushes.saver(reign.write).is_some()) {
            keep_longest(&mut saved, reign);
        }
        if let Some(latest) = saved[0] {
            self.legacy.writes.clear();
            (self.legacy.zeros, self.legacy.reason) = (false, Some(latest.write));
        }
        for &reign in self.reigns.iter().filter(|&&reign| successor(saved, reign).is_none()) {
            if self.is_zeroing(reign.write) {
                self.legacy.zeros = true;
            } else {
                self.legacy.writes.push(reign.write);
            }
        }
    }

    fn is_zeroing(&self, id: OpId) -> bool {
        matches!(self.history.op(id).request, Request::Zero { .. })
    }

    /// `read` returned `write`, or zeros, though `evidence` shows the sector had moved on.
    fn stale(&self, read: OpId, write: Option<OpId>, evidence: Option<OpId>) -> Finding {
        let history = self.history;
        let data =
            write.map_or("zeros".into(), |id| format!("the data of {}", history.describe(id)));
        let read_op = history.op(read);
        let (mut promise, mut why) = (Promise::FreshReads, "which was never there".to_owned());
        if let Some(evidence) = evidence {
            let described = history.describe(evidence);
            why = if history.op(evidence).request.modifies() {
                format!("which is older than {described}")
            } else {
                format!("though {described} found something else, and no write explains the change")
            };
            let saver = self.flushes.saver(evidence).filter(|&saver| {
                let saver = history.op(saver);
                history.op(evidence).request.modifies()
                    && (history.deadline(saver) < read_op.sent.step
                        || history.guest(saver) != history.guest(read_op))
            });
            if let Some(saver) = saver {
                promise = Promise::SavedMeansSaved;
                if saver != evidence {
                    why += &format!(", saved by {}", history.describe(saver));
                }
            }
        }
        Finding {
            promise,
            explanation: format!("{} returned {data}, {why}", history.describe(read)),
        }
    }
}

fn keep_longest(longest: &mut [Option<Reign>; 2], reign: Reign) {
    let outlasts = |other: Option<Reign>| other.is_none_or(|it| reign.lasted_to > it.lasted_to);
    if outlasts(longest[0]) {
        *longest = [Some(reign), longest[0]];
    } else if outlasts(longest[1]) {
        longest[1] = Some(reign);
    }
}

/// One of `rivals` that must have come after `reign`.
fn successor(rivals: [Option<Reign>; 2], reign: Reign) -> Option<Reign> {
    let other = rivals.into_iter().flatten().find(|rival| rival.write != reign.write);
    other.filter(|rival| rival.lasted_to > reign.begun_by)
}
