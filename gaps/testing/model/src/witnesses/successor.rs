//! What a new epoch may start from when no voter answers: an old copy, and what was written since.
//!
//! Invariant: this only looks, and only at the record and at the drives that answer.

use super::state::{Contents, DRIVES, Drive, LOST, MEMBERS, State};
use super::{Rule, Witnesses};
use crate::state::{Set, Version};

/// No run within the bounds needs more.
const LINKS: usize = 2;

impl Witnesses {
    /// One for each choice of drives that the rules allow. The `trusted` drive is known to be no old
    /// image, because it has not restarted or because an operator says so.
    pub(super) fn successions(
        &self,
        state: &State,
        answering: Set,
        trusted: Option<usize>,
    ) -> Vec<Contents> {
        if state.voters().any(|drive| answering.has(drive)) {
            return Vec::new();
        }
        let speaking = || (0..DRIVES).filter(|&it| answering.has(it) && !state.drives[it].outdated);
        let mut found = Vec::new();
        for latest in speaking().filter(|&it| it < MEMBERS || state.drives[it].delta.is_some()) {
            let is_trusted = trusted == Some(latest);
            let Some((newest, second)) = self.proven(state, answering, latest, is_trusted) else {
                continue;
            };
            let Some(delta) = state.drives[latest].delta else {
                found.push(newest);
                continue;
            };
            // A manager may make a member of a standby, with all that it has recorded.
            let reached = newest.head.max((delta.epoch, 0));
            for old in speaking() {
                let forgets = second == Some(old) && !self.obeys(Rule::SuccessorKeepsWhatItSeconds);
                let newest = if forgets { state.drives[latest].contents } else { newest };
                let reached = if forgets { newest.head.max((delta.epoch, 0)) } else { reached };
                let fills = self.filled(state, answering, (old, latest), delta.base, LINKS);
                found.extend(
                    fills.into_iter().map(|own| self.joined(own, newest, delta.base, reached)),
                );
            }
        }
        found
    }

    /// Each way to bring the old copy up to `through`, with so many earlier deltas at most.
    fn filled(
        &self,
        state: &State,
        answering: Set,
        (old, latest): (usize, usize),
        through: Version,
        links: usize,
    ) -> Vec<Contents> {
        let own = &state.drives[old];
        if self.holds_through(own, through) || !self.obeys(Rule::SuccessorHoldsTheBase) {
            return vec![own.contents];
        }
        let mut found = Vec::new();
        let may_join = links > 0 && self.obeys(Rule::DeltasAreJoined);
        for drive in answering.iter().filter(|&it| may_join && !state.drives[it].outdated) {
            let earlier = &state.drives[drive];
            let meets = earlier.delta_reaches(through) || !self.obeys(Rule::JoinedDeltasMeet);
            let of_delta = earlier.delta.filter(|_| meets && drive != latest).map(|it| it.base);
            let of_stretch = earlier.stretch.filter(|it| it.1 >= through).map(|it| it.0);
            for base in of_delta.into_iter().chain(of_stretch).filter(|&base| base < through) {
                let fills = self.filled(state, answering, (old, latest), base, links - 1);
                found.extend(
                    fills.into_iter().map(|it| self.linked(it, earlier.contents, base, through)),
                );
            }
        }
        found
    }

    pub(super) fn holds_through(&self, drive: &Drive, base: Version) -> bool {
        match drive.delta.filter(|_| self.obeys(Rule::DeltaIsNoWholeCopy)) {
            _ if drive.settled >= base => true,
            Some(delta) => delta.is_whole && delta.base == base,
            None => drive.is_whole_through(base),
        }
    }

    /// What the drive holds, with its second's last writes, if it is sure to have the last saved one.
    /// Also gives that second.
    fn proven(
        &self,
        state: &State,
        answering: Set,
        drive: usize,
        is_trusted: bool,
    ) -> Option<(Contents, Option<usize>)> {
        let own = &state.drives[drive];
        let epoch = own.delta.map_or(own.activated, |delta| delta.epoch);
        let as_voter = Drive { activated: epoch, ..*own };
        // A write of a later epoch shows that the group has gone on without it, whichever drive has that.
        let has_moved_on = answering.iter().any(|it| state.drives[it].contents.head.0 > epoch);
        // The operator's word is that none of the group's drives is an old image.
        let is_sworn = is_trusted && state.old_images == 0;
        let enough = match self.obeys(Rule::TwoMustShowThatNothingWasSaved) && !is_sworn {
            true => 2,
            false => 1,
        };
        let has_all = |config| has_all_of(state, answering, drive, config, enough);
        if has_moved_on || own.has_gap || !(as_voter.config()..=state.etcd.config).all(has_all) {
            return None;
        }
        match self.obeys(Rule::DeltaNeedsASecond) && !is_trusted {
            true => self.second(state, answering, drive, &as_voter),
            false => Some((own.contents, None)),
        }
    }

    /// Takes an earlier witness's blocks from `base` through `through`, and keeps its own newer ones.
    fn linked(&self, old: Contents, link: Contents, base: Version, through: Version) -> Contents {
        let mut joined = self.joined(old, link, base, through);
        for (block, own) in joined.blocks.iter_mut().zip(old.blocks) {
            if own > through {
                *block = own;
            } else if *block > through {
                *block = LOST;
            }
        }
        joined
    }

    fn joined(&self, old: Contents, newest: Contents, base: Version, reached: Version) -> Contents {
        let block = |index: usize| match (old.blocks[index], newest.blocks[index]) {
            (_, theirs) if theirs > base => theirs,
            (own, _) if own > reached => own,
            (own, _) if own > base && self.obeys(Rule::SuccessorDropsItsTail) => LOST,
            (own, _) => own,
        };
        Contents { head: newest.head, blocks: std::array::from_fn(block) }
    }
}

/// Whether the config waited for the drive, or else `enough` drives show that it saved nothing.
fn has_all_of(state: &State, answering: Set, drive: usize, config: u8, enough: usize) -> bool {
    let terms = state.etcd.terms.iter();
    let awaited = terms.filter(|it| it.since <= config && it.until.is_none_or(|end| config < end));
    let is_idle = |other: usize| {
        let said = &state.drives[other];
        answering.has(other) && !said.outdated && !said.has_served_since(config)
    };
    awaited.clone().any(|term| term.drive == drive)
        || awaited.filter(|term| is_idle(term.drive)).count() >= enough
}
