//! What a new epoch may start from when no voter answers: an old copy, and what was written since.
//!
//! Invariant: this only looks, and only at the record and at the drives that answer.

use super::state::{Contents, Drive, LOST, MEMBERS, State};
use super::{Rule, Witnesses};
use crate::state::{Set, Version};

impl Witnesses {
    /// One for each choice of drives that the rules allow.
    pub(super) fn successions(&self, state: &State, answering: Set) -> Vec<Contents> {
        if state.voters().any(|drive| answering.has(drive)) {
            return Vec::new();
        }
        let members = || (0..MEMBERS).filter(|&it| answering.has(it) && !state.drives[it].outdated);
        let mut found = Vec::new();
        for latest in members() {
            let Some(newest) = self.proven(state, answering, latest) else { continue };
            let Some(delta) = state.drives[latest].delta else {
                found.push(newest);
                continue;
            };
            let is_fit = |old: &&Drive| {
                self.holds_through(old, delta.base) || !self.obeys(Rule::SuccessorHoldsTheBase)
            };
            let old_copies = members().map(|drive| &state.drives[drive]).filter(is_fit);
            found.extend(old_copies.map(|old| self.joined(old.contents, newest, delta.base)));
        }
        found
    }

    pub(super) fn holds_through(&self, drive: &Drive, base: Version) -> bool {
        match drive.delta.filter(|_| self.obeys(Rule::DeltaIsNoWholeCopy)) {
            Some(delta) => delta.is_whole && delta.base == base,
            None => drive.is_whole_through(base),
        }
    }

    /// What the drive holds, with its second's last writes, if it is sure to have the last saved one.
    fn proven(&self, state: &State, answering: Set, drive: usize) -> Option<Contents> {
        let own = &state.drives[drive];
        let epoch = own.delta.map_or(own.activated, |delta| delta.epoch);
        let has_moved_on = own.contents.head.0 > epoch;
        let has_all = |config| self.has_all_of(state, answering, drive, config);
        if has_moved_on || !(epoch.0..=state.etcd.config).all(has_all) {
            return None;
        }
        match self.obeys(Rule::DeltaNeedsASecond) {
            true => self.seconded(state, answering, drive, &Drive { activated: epoch, ..*own }),
            false => Some(own.contents),
        }
    }

    /// Whether the config waited for the drive, or else is shown to have saved nothing.
    fn has_all_of(&self, state: &State, answering: Set, drive: usize, config: u8) -> bool {
        let terms = state.etcd.terms.iter();
        let awaited =
            terms.filter(|it| it.since <= config && it.until.is_none_or(|end| config < end));
        let is_idle = |other: usize| {
            let said = &state.drives[other];
            answering.has(other) && !said.outdated && !said.has_served_since(config)
        };
        let enough = if self.obeys(Rule::TwoMustShowThatNothingWasSaved) { 2 } else { 1 };
        awaited.clone().any(|term| term.drive == drive)
            || awaited.filter(|term| is_idle(term.drive)).count() >= enough
    }

    fn joined(&self, old: Contents, newest: Contents, base: Version) -> Contents {
        let block = |index: usize| match (old.blocks[index], newest.blocks[index]) {
            (_, theirs) if theirs > base => theirs,
            (own, _) if own > base && self.obeys(Rule::SuccessorDropsItsTail) => LOST,
            (own, _) => own,
        };
        Contents { head: newest.head, blocks: std::array::from_fn(block) }
    }
}
