//! The drives that stand in for a missing copy, and the memory of whom writes have waited for.
//!
//! Invariant: a drive's term covers exactly the configs in which no write was reported durable
//! without it. A term is forgotten before its drive may be told to erase the group as a stranger.

use holdfast_block::DriveId;
use serde::{Deserialize, Serialize};

use crate::{COPIES, GroupRecord, Route};

/// Past terms matter only while changes follow one another with no write saved in between. Beyond
/// these, only each drive's last is kept, to show that it may hold saved writes.
const MOST_PAST_TERMS: usize = 6;

/// A drive that every write waits for, but that need not hold anything from before the epoch.
/// It can vouch for a counted copy, and is never the authority itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub drive: DriveId,
    /// The config since which every write has waited for it.
    pub since: u32,
}

/// The configs during which writes waited for a drive, as a counted copy or as a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub drive: DriveId,
    pub since: u32,
    /// The first config after it. For a term that goes on, that is the one after the record's.
    pub until: u32,
}

impl GroupRecord {
    /// Every drive that keeps the group's route: the members, and then the standbys.
    pub fn drives(&self) -> impl Iterator<Item = DriveId> + '_ {
        self.members.iter().map(|member| member.drive).chain(self.pure_standbys())
    }

    /// A standby that has been made a member is a member only.
    pub fn pure_standbys(&self) -> impl Iterator<Item = DriveId> + '_ {
        self.standbys.iter().copied().filter(|&drive| self.member(drive).is_none())
    }

    pub fn lists(&self, drive: DriveId) -> bool {
        self.member(drive).is_some() || self.standbys.contains(&drive)
    }

    /// Whether the drive may hold saved writes: it is a member, or a standby that writes have waited for.
    pub fn may_hold_blocks(&self, drive: DriveId) -> bool {
        self.member(drive).is_some() || self.terms().any(|term| term.drive == drive)
    }

    pub fn witnesses(&self) -> impl Iterator<Item = DriveId> + '_ {
        self.witnesses.iter().map(|witness| witness.drive)
    }

    pub fn is_witness(&self, drive: DriveId) -> bool {
        self.witnesses().any(|witness| witness == drive)
    }

    /// Whether the counted copies are too few to serve without a member as their witness.
    pub fn has_one_whole_copy(&self) -> bool {
        !self.suffices(&self.counted().collect::<Vec<_>>())
    }

    /// Whether the drive is a witness without which a lone survivor might take no writes.
    pub fn needs_witness(&self, drive: DriveId) -> bool {
        self.is_witness(drive) && self.member(drive).is_some() && self.has_one_whole_copy()
    }

    /// The drives that every write waits for: the counted copies, and then the witnesses.
    pub fn awaited(&self) -> impl Iterator<Item = DriveId> + '_ {
        self.counted().chain(self.witnesses())
    }

    pub fn awaits(&self, drive: DriveId) -> bool {
        self.counts(drive) || self.is_witness(drive)
    }

    /// A flattening gives saved blocks a new place, where an old copy cannot repair them. So it is like
    /// a merge, unless three drives take them.
    pub fn may_flatten(&self) -> bool {
        self.awaited().count() >= COPIES || self.may_merge()
    }

    /// The terms that go on, and then those that have ended, the latest first.
    pub fn terms(&self) -> impl Iterator<Item = Term> + '_ {
        self.present_terms().chain(self.past_terms.iter().copied())
    }

    pub fn present_terms(&self) -> impl Iterator<Item = Term> + '_ {
        let counted = self.members.iter().filter_map(|it| Some((it.drive, it.counted_since?)));
        let witnesses = self.witnesses.iter().map(|it| (it.drive, it.since));
        counted.chain(witnesses).map(|(drive, since)| Term {
            drive,
            since,
            until: self.config.saturating_add(1),
        })
    }

    pub fn terms_in(&self, config: u32) -> impl Iterator<Item = Term> + '_ {
        self.terms().filter(move |term| (term.since..term.until).contains(&config))
    }

    pub fn has_term(&self, term: Term, config: u32) -> bool {
        self.terms_in(config).any(|it| (it.drive, it.since) == (term.drive, term.since))
    }

    /// Whether the later record remembers that writes waited for a drive in the earlier one's config,
    /// and the earlier one says otherwise. Then neither grew out of the other.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        let contradicts = |later: &Self, earlier: &Self| {
            later.config >= earlier.config
                && later.terms_in(earlier.config).any(|it| !earlier.has_term(it, earlier.config))
        };
        contradicts(self, other) || contradicts(other, self)
    }

    /// Drops all that names a drive which the record no longer lists. Such a drive erases the
    /// group, and would then seem to show that nothing was saved during its term.
    pub fn forget_strangers(&mut self) {
        let listed: Vec<_> = self.drives().collect();
        self.witnesses.retain(|witness| listed.contains(&witness.drive));
        self.past_terms.retain(|term| listed.contains(&term.drive));
    }

    /// Names the witnesses of a record that follows `previous`, and notes whose terms have ended.
    pub(crate) fn name_witnesses(&mut self, previous: &Self, drives: &[DriveId]) {
        let witness = |&drive| {
            let known = previous.witnesses.iter().find(|witness| witness.drive == drive);
            known.copied().unwrap_or(Witness { drive, since: self.config })
        };
        self.witnesses = drives.iter().map(witness).collect();
        let goes_on = |old: &Term| {
            self.present_terms().any(|term| (term.drive, term.since) == (old.drive, old.since))
        };
        let ended = previous.present_terms().filter(|term| !goes_on(term));
        let mut past: Vec<Term> = Vec::new();
        for term in ended.chain(previous.past_terms.iter().copied()) {
            if past.len() < MOST_PAST_TERMS || past.iter().all(|later| later.drive != term.drive) {
                past.push(term);
            }
        }
        self.past_terms = past;
    }
}

impl Route {
    /// Whether the drive would be lost with the server of one of those.
    pub fn shares_a_server(
        &self,
        drive: DriveId,
        others: impl IntoIterator<Item = DriveId>,
    ) -> bool {
        let server = |drive| self.site(drive).map(|site| site.shard.server);
        others.into_iter().any(|other| other != drive && server(other) == server(drive))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;

    use super::*;
    use crate::{Proposal, RackId, Rejection};

    const A: DriveId = DriveId(1);
    const B: DriveId = DriveId(2);
    const C: DriveId = DriveId(3);
    const W: DriveId = DriveId(4);

    fn founded() -> GroupRecord {
        let members = [A, B, C].map(|drive| (drive, RackId(drive.0)));
        GroupRecord { standbys: vec![W], ..GroupRecord::found(GroupId(0), &members) }
    }

    fn after(
        record: &GroupRecord,
        counted: &[DriveId],
        witnesses: &[DriveId],
    ) -> Result<GroupRecord, Rejection> {
        let (group, config) = (record.id, record.config);
        let (counted, witnesses) = (counted.into(), witnesses.into());
        record.after(&Proposal { group, config, primary: A, counted, witnesses, close_vote: true })
    }

    #[test]
    fn terms_that_end_are_remembered() {
        let record = after(&founded(), &[A, B], &[W]).unwrap();
        let record = after(&record, &[A, B], &[W]).unwrap();
        assert_eq!(record.witnesses, [Witness { drive: W, since: 2 }]);
        let record = after(&record, &[A, B, C], &[]).unwrap();
        let past = [Term { drive: W, since: 2, until: 4 }, Term { drive: C, since: 1, until: 2 }];
        assert_eq!(record.past_terms, past);
    }

    #[test]
    fn a_standby_is_known_to_have_been_a_witness_however_many_changes_follow() {
        let mut record = after(&founded(), &[A, B], &[W]).unwrap();
        for counted in [&[A, B, C][..], &[A, B]].repeat(20) {
            record = after(&record, counted, &[]).unwrap();
        }
        assert!(record.may_hold_blocks(W) && !founded().may_hold_blocks(W));
        assert_eq!(record.past_terms.len(), MOST_PAST_TERMS + 1);
    }

    /// It erases the group. Were it listed again, it would seem to have had no write in its term.
    #[test]
    fn a_drive_that_is_no_longer_listed_has_no_term() {
        let witnessed = after(&founded(), &[A, B], &[W]).unwrap();
        let whole_again = after(&witnessed, &[A, B, C], &[]).unwrap();
        for mut record in [witnessed, whole_again] {
            record.standbys.clear();
            record.forget_strangers();
            assert!(record.terms().all(|term| term.drive != W));
            assert!(record.past_terms.iter().any(|term| term.drive == C));
        }
    }

    #[test]
    fn one_counted_copy_needs_a_member_as_its_witness() {
        assert!(after(&founded(), &[A], &[B, W]).is_ok());
        for (counted, witnesses) in
            [(&[A][..], &[W][..]), (&[A, B], &[B]), (&[A, B], &[W, W]), (&[A, B], &[DriveId(9)])]
        {
            assert_eq!(after(&founded(), counted, witnesses), Err(Rejection::Malformed));
        }
    }
}
