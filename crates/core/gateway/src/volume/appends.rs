//! Tells the appends to a database's log from its other writes, which nobody is waiting for.
//!
//! A write does not say whether a flush will follow it. But a log is written in order, with a flush
//! after each append, so a write is taken for an append if it continues one that has been flushed.
//!
//! Invariant: it is a guess that changes no answer, only which of two unrelated writes goes first.

use std::collections::VecDeque;
use std::ops::Range;

/// A log may begin its next append by rewriting the page in which the last one ended.
const LOG_PAGE_BYTES: u64 = 8 << 10;
/// While none is held back, few other writes come between two appends.
const WRITES_REMEMBERED: usize = 16;
/// A database's own log and its file system's, say, with some to spare for wrong guesses.
const LOGS_REMEMBERED: usize = 6;
/// One that has gone further than two large pages is not forgotten for a new guess, unless it is one of several old ones.
const SURE_BEYOND_BYTES: u64 = 32 << 10;
/// A log counts as being in use until so many other writes have come since its last steady append.
const LOG_LASTS: u16 = 256;
/// A guest may begin as many commits at once as its queue has room for.
const MOST_VOUCHED: u16 = 256;

/// An append is another kind of work than one that has this many times fewer bytes, among so many flushes.
const FAR_LONGER: u64 = 4;
const RECENT_FLUSHES: u64 = 16;

/// Where a write ended, and how many flushes had come before it.
#[derive(Clone, Copy)]
struct Tail {
    /// Where the writes that it continues began. A circular log comes back there.
    origin: u64,
    end: u64,
    bytes: u64,
    /// They have gone far from there. A busy page that is rewritten, whole or in part, never does.
    is_sure: bool,
    flushes: u64,
}

/// Takes out the tail that a write continues. There can be hundreds, so the cheapest test comes first.
fn take_tail(
    tails: &mut VecDeque<Tail>,
    bytes: &Range<u64>,
    flushes: u64,
    may_wrap: bool,
) -> Option<Tail> {
    let (start, first_page) = (bytes.start, LOG_PAGE_BYTES.min(bytes.end - bytes.start));
    let leads_here = |it: &Tail| {
        (it.end.wrapping_sub(start) <= first_page || may_wrap && it.origin == start)
            && it.flushes < flushes
    };
    tails.remove(tails.iter().position(leads_here)?)
}

/// Both lists have the newest first.
#[derive(Default)]
pub struct Appends {
    flushes: u64,
    logs: VecDeque<Tail>,
    others: VecDeque<Tail>,
    log_lasts: u16,
    /// Each flush vouches for two writes, up to [`MOST_VOUCHED`].
    vouched: u16,
}

impl Appends {
    /// Whether it has ever made an append.
    pub fn may_have_log(&self) -> bool {
        !self.logs.is_empty()
    }

    /// Whether it has lately made one that continued another.
    pub fn has_log(&self) -> bool {
        self.log_lasts > 0
    }

    /// Whether the last write was an append that continued another. A long copy with a flush now and
    /// then has appends too, but none like that.
    pub fn is_steady(&self) -> bool {
        self.log_lasts == LOG_LASTS
    }

    /// Whether a write is far longer than some log's recent append.
    pub fn dwarfs_a_log(&self, bytes: &Range<u64>) -> bool {
        let mut logs =
            self.logs.iter().take_while(|it| it.flushes + RECENT_FLUSHES >= self.flushes);
        logs.any(|it| it.is_sure && it.bytes * FAR_LONGER <= bytes.end - bytes.start)
    }

    pub fn note_flush(&mut self) {
        self.flushes += 1;
        self.vouched = (self.vouched + 2).min(MOST_VOUCHED);
    }

    pub fn is_committing(&self) -> bool {
        self.vouched > 0
    }

    /// Whether its writes have long been followed by flushes, so that no checkpoint is hiding a log.
    fn only_commits(&self) -> bool {
        self.vouched >= MOST_VOUCHED / 8
    }

    /// Returns whether it is an append. A write with FUA brings its own flush.
    ///
    /// When a log moves to a new file, its first append there waits behind all that is `held_back`,
    /// and as many more writes arrive meanwhile. It must still be remembered after those.
    pub fn note_write(&mut self, bytes: &Range<u64>, fua: bool, held_back: usize) -> bool {
        let (flushes, held_back) = (self.flushes, if self.only_commits() { 0 } else { held_back });
        let log = take_tail(&mut self.logs, bytes, flushes, true);
        self.log_lasts = if log.is_some() { LOG_LASTS } else { self.log_lasts.saturating_sub(1) };
        let earlier = log.or_else(|| take_tail(&mut self.others, bytes, flushes, false));
        let origin = earlier.map_or(bytes.start, |it| it.origin);
        let is_sure =
            earlier.is_some_and(|it| it.is_sure || bytes.end > origin + SURE_BEYOND_BYTES);
        let (own, is_append) = (
            Tail { origin, end: bytes.end, bytes: bytes.end - bytes.start, is_sure, flushes },
            earlier.is_some(),
        );
        let (tails, most) = match is_append {
            true => (&mut self.logs, LOGS_REMEMBERED),
            false => (&mut self.others, WRITES_REMEMBERED + 2 * held_back),
        };
        if is_append
            && tails.len() == most
            && let Some(guess) =
                tails.iter().rposition(|it| !it.is_sure).filter(|&it| it >= most / 2)
        {
            tails.remove(guess);
        }
        tails.truncate(most - 1);
        tails.push_front(own);
        self.vouched = self.vouched.saturating_sub(1);
        if fua {
            self.note_flush();
        }
        is_append
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_followed_when_it_wraps_and_among_busy_pages() {
        let mut appends = Appends::default();
        let mut commit = |page: u64| appends.note_write(&(page << 13..(page + 1) << 13), true, 0);
        assert!(!commit(0) && (1..9).all(&mut commit));
        (0..80).for_each(|it| _ = commit(1000 + it % 10 * 50));
        assert!(commit(9) && commit(0));
    }

    #[test]
    fn pages_that_are_rewritten_in_part_do_not_displace_a_log_that_is_kept_waiting() {
        let mut appends = Appends::default();
        let mut commit = |start: u64, bytes| appends.note_write(&(start..start + bytes), true, 0);
        assert!(!commit(0, 1 << 20) && (1..9).all(|it| commit(it << 20, 1 << 20)));
        for page in (100..110).map(|it| it << 20) {
            (1..8).for_each(|sectors| _ = commit(page, sectors * 512));
        }
        assert!(commit(9 << 20, 1 << 20) && commit(0, 1 << 20));
    }
}
