//! Drives that come and go while the epoch goes on writing. journal/changing-members-in-an-epoch.md has the design.
//!
//! Invariant: a change is an operation like any other. Those before it wait for the old drives, those
//! after it for the new, and it waits for both.

use super::state::{MEMBERS, Operation, State};
use super::{Rule, Witnesses};
use crate::state::{CHANGE, Set};
use crate::steps::require;

impl Witnesses {
    /// It may have followed before, and have been dismissed.
    pub(super) fn invite(&self, state: &mut State, drive: usize) -> Option<()> {
        require(self.is_serving(state))?;
        let running = state.running.as_mut().filter(|it| !it.record.awaits(drive))?;
        // It is told to follow only once all that came before is saved.
        require(running.reached(state.saved.head) == running.log.len())?;
        let source = running.after(running.log.len());
        require(!running.following.has(drive) || state.drives[drive].contents.head != source.head)?;
        running.following.put(drive, true);
        running.whole.put(drive, false);
        if drive >= MEMBERS {
            return self.take_delta(state, drive, source);
        }
        let own = &mut state.drives[drive];
        for base in [state.shared_by_three, state.base] {
            if self.holds_through(own, base) {
                own.settled = own.settled.max(base);
            }
        }
        own.has_gap = own.activated < running.epoch || self.obeys(Rule::SkipIsRecorded);
        own.contents.head = source.head;
        Some(())
    }

    pub(super) fn catch_up(&self, state: &mut State, drive: usize) -> Option<()> {
        require(drive < MEMBERS && self.is_serving(state))?;
        let running = state.running.as_mut().filter(|it| it.following.has(drive))?;
        let (own, source) = (&mut state.drives[drive], running.after(running.log.len()));
        require(!running.whole.has(drive) && own.contents.head == source.head)?;
        (own.contents, own.has_gap) = (source, false);
        running.whole.put(drive, true);
        Some(())
    }

    /// If the drives are not ready for it, the epoch goes on as it is, or ends.
    pub(super) fn change(&self, state: &mut State) -> Option<()> {
        require(self.is_serving(state))?;
        let (running, next) = (state.running.as_mut()?, &state.etcd);
        require(next.config == running.record.config + 1)?;
        // Going on with one whole copy must be announced, and is never planned.
        require(!next.has_one_whole_copy() || running.record.has_one_whole_copy())?;
        for term in next.awaited() {
            let (drive, own) = (term.drive, &state.drives[term.drive]);
            let has_delta = own.delta.is_some_and(|it| it.epoch == running.epoch) && !own.has_gap;
            if term.is_witness && !self.obeys(Rule::NamedOnlyOnceFollowing) && !has_delta {
                state.drives[drive].contents.head = running.after(running.log.len()).head;
                running.following.put(drive, true);
                continue;
            }
            let is_whole = running.whole.has(drive) || !self.obeys(Rule::CountedOnlyOnceWhole);
            require(
                running.following.has(drive) && if term.is_witness { has_delta } else { is_whole },
            )?;
        }
        let (old, new) = (running.record.awaited_set(), next.awaited_set());
        let awaited = if self.obeys(Rule::ChangeWaitsForBoth) { Set(old.0 | new.0) } else { new };
        if !self.obeys(Rule::EarlierWritesKeepTheirDrives) {
            let unsaved = running.reached(state.saved.head)..;
            running.log[unsaved].iter_mut().for_each(|earlier| earlier.awaited = new);
        }
        let mut version = running.next_version();
        version.1 += if self.obeys(Rule::VersionsNameTheirConfig) { CHANGE } else { 0 };
        running.log.push(Operation { version, block: None, awaited, counted: next.counted_set() });
        running.record = next.clone();
        self.report(state)
    }
}
