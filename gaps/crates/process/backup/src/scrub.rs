//! Finding rot beneath a schedule's increments, which would otherwise build on it for ever.
//!
//! Invariant: each part has a moment of the week, by its digest. So scrubs whose spans of time follow each other
//! read every part in a week, and need no record of what they have read.

use std::ops::Range;
use std::thread;

use anyhow::{Context, Result};

use crate::part::Part;
use crate::read::judge;
use crate::{Backup, Series, parallel};

const WEEK: u64 = 7 * 24 * 60 * 60;
/// So much costs little beside the rest of a backup, and finds rot in a small one sooner.
const LEAST_BYTES: u64 = 256 << 20;

impl Series<'_> {
    /// Reads the share of what that backup depends on which falls in these seconds since 1970. Describes a file
    /// that is lost, if it meets one.
    pub fn scrub(self, backup: &Backup, span: Range<u64>) -> Result<Option<String>> {
        let read = self.despite_pruning(|catalog| {
            let chain = catalog.chain(backup.id).context("the backup has been pruned")?;
            let (parts, size_bytes) = (self.parts_of_all(chain)?, backup.origin.size_bytes);
            let moment =
                |part: &Part| (u128::from_be_bytes(part.index_digest) % WEEK as u128) as u64;
            let due = share(parts, |it| (moment(it), it.stored_bytes.into()), &span);
            thread::scope(|scope| {
                parallel::map(scope, due, |it| it.read_all(self, size_bytes).map(drop))
                    .collect::<Result<()>>()
            })
        });
        read.err().map(judge).transpose()
    }
}

/// `describe` gives a part's moment and bytes. If a clock has gone back, nothing is known to have been read.
fn share<T>(mut parts: Vec<T>, describe: impl Fn(&T) -> (u64, u64), span: &Range<u64>) -> Vec<T> {
    let wait = |it: &T| (describe(it).0 + WEEK - span.start % WEEK) % WEEK;
    let (seconds, mut bytes) = (span.end.checked_sub(span.start).unwrap_or(WEEK), 0);
    parts.sort_by_key(wait);
    parts.retain(|it| {
        bytes += describe(it).1;
        wait(it) < seconds || bytes <= LEAST_BYTES
    });
    parts
}

#[test]
fn a_weeks_scrubs_read_every_part_once() {
    let moments = Vec::from_iter((0..WEEK).step_by(97));
    let read = |span| share(moments.clone(), |&it| (it, LEAST_BYTES), &span);
    for step in [3600, 86_400, WEEK] {
        let starts = (1_800_000_123..).step_by(step as usize).take((WEEK / step) as usize);
        let mut all = Vec::from_iter(starts.flat_map(|it| read(it..it + step)));
        all.sort();
        assert!(all == moments, "every {step} s");
    }
    assert_eq!(read(5..5).len(), 1);
    assert_eq!(read(Range { start: 6, end: 5 }).len(), moments.len());
}
