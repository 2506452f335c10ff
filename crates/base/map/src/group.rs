//! Which drives hold a group, and which of them count.
//!
//! Invariant: every change to a [`GroupRecord`] raises `config` or `advice`, and is a compare-and-swap
//! in etcd. The counted members include the primary, and no proposal is accepted unless they
//! [suffice](GroupRecord::suffices), together with any members that are witnesses.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use holdfast_block::{DriveId, GroupId, Version, VolumeId};
use holdfast_format::{Since, Until};
use serde::{Deserialize, Serialize};

use crate::{
    AcceptedLoss, Dropped, MapVersion, Overruled, PoolId, RackId, ShardId, Start, Term, Witness,
};

/// Of each group, each in a different rack.
pub const COPIES: usize = 3;
pub const MIN_COUNTED: usize = 2;
/// The multiplier of Fibonacci hashing.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    pub id: GroupId,
    /// A digest of the drives that it was founded on. It never changes, so it tells a group that has
    /// moved from another that a second map founded with the same id.
    pub origin: u32,
    pub config: u32,
    /// How many changes have been [only advice](Self::differs_only_in_advice), and so have left `config` alone.
    pub advice: Since<4, u32>,
    /// The last config that was [planned](crate::Step), so that the epoch before it may have gone on.
    pub planned: Since<4, u32>,
    pub primary: DriveId,
    /// Three, or more while a copy moves. The first leads whenever it is counted and healthy.
    pub members: Vec<Member>,
    /// The config in which the group was founded, or in which an operator last accepted a loss.
    /// What anyone remembers from before it is no longer promised.
    pub history_from: u32,
    /// Set together with `history_from`: the best copy that answers is taken as the truth. The
    /// group serves only after its primary has had this cleared.
    pub open_vote: bool,
    /// The group has left behind drives that could serve it under an older map. Its primary must have
    /// this cleared before it serves, which managers do once a quorum of all drives know of the change.
    pub unannounced: bool,
    /// What [`Self::succeeding`] needs to know of earlier changes.
    pub last_drop: Option<Dropped>,
    /// The last config in which the group was known to have served, or been free to, when this was written.
    pub served_in: u32,
    pub moving: Option<Relocation>,
    /// The moves that managers mean to make next, in order, to bring the group to another copyset.
    /// Each is checked again when its turn comes.
    pub onward: Vec<Relocation>,
    /// Drives that are about to be stopped, or that limp. Writes do not wait for them while two
    /// others can serve.
    pub excused: Vec<DriveId>,
    /// The excused member that limps. It is sent every write, to show whether it can keep up.
    pub on_probation: Option<DriveId>,
    /// Drives that managers have named in advance, so that one can become a witness in the very
    /// change that drops a copy. Until then they keep the route and nothing else.
    pub standbys: Vec<DriveId>,
    /// Standbys or uncounted members. A group that serves with counted copies in three racks has none.
    pub witnesses: Vec<Witness>,
    /// The latest first.
    pub past_terms: Vec<Term>,
    /// An operator has sworn that this drive was not restored from an image, so its vote is enough
    /// alone. Managers clear this once the group serves.
    pub trusted: Option<DriveId>,
    /// A gateway or a returning copy has proved that the group lacks this saved write. It serves nobody, and changes
    /// no copy, until an operator discards that copy or accepts the loss. A copy that has the write wins the open vote.
    pub behind: Option<Version>,
    /// Every counted copy has failed, or has stayed away past the grace period. An old copy and a
    /// witness may then go on without them. Managers clear this once the group serves.
    pub copies_written_off: bool,
    /// It named no drive. Managers decide again.
    pub was_tail_given_up: Until<2, bool>,
    /// The group's last writes are damaged or in doubt, and these drives, for which it has waited, are gone
    /// for good. Managers clear this once the group serves.
    pub tail_given_up_on: Since<2, BTreeSet<DriveId>>,
    /// Every copy that the group has left behind is gone for good, so layer merges need not wait for
    /// it. A proposal clears this if it drops another copy, or names no witness.
    pub has_no_old_copy: bool,
    /// What reads as an error since an operator accepted a loss. It is never cleared.
    pub lost: Option<AcceptedLoss>,
    /// The drives that were away when an operator trusted a survivor or accepted a loss, and those that
    /// have returned with saved writes which the group lacks.
    pub overruled: Vec<Overruled>,
    /// The last few drives that were away or left alone when they were taken off the record, and may still have
    /// their copies. A move back to one of those may read nothing. Managers keep this up to date while a block is lost.
    /// Only a full list can lack one, so it is refilled with any drive that may have a copy, until none is left out.
    pub let_go: Vec<DriveId>,
    /// That of every drive that it is given. It changes only if that pool is deleted, while the group is empty.
    pub pool: Since<4, PoolId>,
}

/// One member takes another's place. `from` stays counted until the group serves with `to`, and a member until it can be spared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    pub from: DriveId,
    pub to: DriveId,
}

impl Relocation {
    pub fn involves(self, drive: DriveId) -> bool {
        drive == self.from || drive == self.to
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub drive: DriveId,
    /// Managers update this if the drive is carried to another rack.
    pub rack: RackId,
    /// The config since which every write has waited for this copy. It votes only once it has
    /// activated an epoch of that config or a later one.
    pub counted_since: Option<u32>,
    /// It is counted, or has been since it joined. Such a copy was once whole, so it may hold saved
    /// blocks that only one other drive has.
    pub was_counted: bool,
}

impl Member {
    pub fn uncounted(drive: DriveId, rack: RackId) -> Self {
        Self { drive, rack, counted_since: None, was_counted: false }
    }
}

/// A copy's request to change who leads and who counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub group: GroupId,
    /// The config that the proposer judged. The proposal is void in any other, but outlasts advice.
    pub config: u32,
    pub primary: DriveId,
    pub counted: Vec<DriveId>,
    pub witnesses: Vec<DriveId>,
    /// Every one of `counted` has activated an epoch of this config, so an open vote can end, and so
    /// can the wait for an announcement.
    pub close_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the group has changed since")]
    Outdated,
    #[error("it must wait for members in two racks, and count the primary")]
    Malformed,
}

impl GroupRecord {
    /// A new, empty group, led by the first of `drives`.
    pub fn found(id: GroupId, drives: &[(DriveId, RackId)]) -> Self {
        assert!(drives.len() >= MIN_COUNTED);
        let members = drives
            .iter()
            .map(|&(drive, rack)| Member { drive, rack, counted_since: Some(1), was_counted: true })
            .collect();
        let mix = |sum: u64, (drive, _): &(DriveId, _)| (sum ^ drive.0).wrapping_mul(GOLDEN_RATIO);
        Self {
            id,
            origin: (drives.iter().fold(1, mix) >> 32) as u32,
            config: 1,
            advice: Since::default(),
            planned: Since::default(),
            primary: drives[0].0,
            members,
            history_from: 1,
            open_vote: true,
            unannounced: false,
            last_drop: None,
            served_in: 1,
            moving: None,
            onward: Vec::new(),
            excused: Vec::new(),
            on_probation: None,
            standbys: Vec::new(),
            witnesses: Vec::new(),
            past_terms: Vec::new(),
            trusted: None,
            behind: None,
            copies_written_off: false,
            was_tail_given_up: Until::default(),
            tail_given_up_on: Since::default(),
            has_no_old_copy: false,
            lost: None,
            overruled: Vec::new(),
            let_go: Vec::new(),
            pool: Since::default(),
        }
    }

    /// Whether it may go on although these drives may have its last writes, or the blocks beneath.
    pub fn can_spare_the_tails_of(&self, missing: &[DriveId]) -> bool {
        missing.iter().all(|drive| self.tail_given_up_on.contains(drive))
    }

    /// Whether it has yet to serve for the first time.
    pub fn is_new(&self) -> bool {
        self.open_vote && self.history_from == 1
    }

    /// Whether the group may serve from these copies alone: they must stand in two racks. A move
    /// or a rebuild can leave two members in one rack, or even in one server.
    pub fn suffices(&self, drives: &[DriveId]) -> bool {
        let mut racks = drives.iter().filter_map(|&drive| Some(self.member(drive)?.rack));
        racks.next().is_some_and(|first| racks.any(|rack| rack != first))
    }

    /// How many witnesses these counted copies need. Two in one rack, as during a move, are lost together.
    pub fn witnesses_wanted(&self, counted: impl IntoIterator<Item = DriveId>) -> usize {
        let racks = counted.into_iter().filter_map(|drive| Some(self.member(drive)?.rack));
        COPIES.saturating_sub(racks.collect::<BTreeSet<_>>().len())
    }

    pub fn is_counted_in_three_racks(&self) -> bool {
        self.witnesses_wanted(self.counted()) == 0
    }

    pub fn member(&self, drive: DriveId) -> Option<&Member> {
        self.members.iter().find(|member| member.drive == drive)
    }

    pub fn counted(&self) -> impl Iterator<Item = DriveId> + '_ {
        self.members.iter().filter(|member| member.counted_since.is_some()).map(|m| m.drive)
    }

    pub fn counts(&self, drive: DriveId) -> bool {
        self.counted().any(|counted| counted == drive)
    }

    /// Whether the member is an addition in a new rack, as opposed to one of the group's usual three
    /// or a replacement that stands where one of them stood.
    pub fn is_extra(&self, drive: DriveId) -> bool {
        let has_own_rack =
            |own: &Member| self.members.iter().all(|it| it == own || it.rack != own.rack);
        self.members.len() > COPIES && self.member(drive).is_some_and(has_own_rack)
    }

    /// Whether a drive that is not counted may hold the third copy of a saved block.
    pub fn relies_on_uncounted(&self) -> bool {
        let has_saved = |drive| {
            self.member(drive).is_some_and(|it| it.was_counted)
                || self.terms().any(|term| term.drive == drive)
        };
        let is_any_out = || self.drives().any(|drive| !self.counts(drive) && has_saved(drive));
        !self.witnesses.is_empty() || (self.counted().count() < COPIES && is_any_out())
    }

    /// A merge is as good as an erasure of such a drive. It gives blocks versions that the drive cannot prove, and
    /// removes objects without a trace, so that an old copy could not learn of it from a witness.
    pub fn may_merge(&self) -> bool {
        !self.relies_on_uncounted() || self.has_no_old_copy
    }

    /// Whether some copy that is not counted may have a block which the counted ones have lost. Its marker
    /// must then not be copied, since no drive could prove the block by the copy's version.
    pub fn may_have_old_copies(&self) -> bool {
        self.counted().count() < self.members.len() || !self.let_go.is_empty()
    }

    /// The accepted loss, if there has been one since the volume was created.
    pub fn loss_of(&self, volume: VolumeId) -> Option<&AcceptedLoss> {
        self.lost.as_ref().filter(|loss| loss.concerns(volume))
    }

    /// The revision of the oldest map whose permits may open a stream.
    pub fn permits_from(&self) -> u64 {
        self.lost.as_ref().map_or(0, |loss| loss.permits_from)
    }

    /// The record that follows if `proposal` is accepted.
    pub fn after(&self, proposal: &Proposal) -> Result<Self, Rejection> {
        if proposal.group != self.id || proposal.config != self.config {
            return Err(Rejection::Outdated);
        }
        let next = self.recounted(proposal.primary, &proposal.counted, &proposal.witnesses)?;
        let behind = self.behind.filter(|_| !self.open_vote);
        Ok(match proposal.close_vote {
            true => Self { open_vote: false, unannounced: false, behind, ..next },
            false => next,
        })
    }

    /// The record that follows an operator's decision to go on with the best of `survivors`. It is
    /// announced, since any drive that it leaves behind may be whole, and only cut off.
    pub fn after_accepting_loss(&self, survivors: &[DriveId]) -> Result<Self, Rejection> {
        let primary = *survivors.first().ok_or(Rejection::Malformed)?;
        let next = Self { moving: None, trusted: None, unannounced: true, ..self.clone() };
        let mut next = next.recounted(primary, survivors, &[])?;
        for member in &mut next.members {
            member.counted_since = member.counted_since.and(Some(next.config));
        }
        Ok(Self { history_from: next.config, open_vote: true, past_terms: Vec::new(), ..next })
    }

    fn recounted(
        &self,
        primary: DriveId,
        counted: &[DriveId],
        witnesses: &[DriveId],
    ) -> Result<Self, Rejection> {
        let mut next = Self { config: self.config + 1, primary, ..self.clone() };
        for member in &mut next.members {
            let since = member.counted_since.unwrap_or(next.config);
            member.counted_since = counted.contains(&member.drive).then_some(since);
            member.was_counted |= member.counted_since.is_some();
        }
        next.has_no_old_copy &=
            !witnesses.is_empty() && self.counted().all(|drive| counted.contains(&drive));
        next.overruled.retain(|it| self.counts(it.drive) || !counted.contains(&it.drive));
        next.name_witnesses(self, witnesses);
        let awaited: Vec<_> = next.awaited().collect();
        let sound = next.counted().count() == counted.len()
            && next.drives().filter(|&drive| next.awaits(drive)).count() == awaited.len()
            && next.suffices(&awaited)
            && next.counts(primary);
        sound.then_some(next).ok_or(Rejection::Malformed)
    }
}

/// Where a drive can be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub drive: DriveId,
    pub rack: RackId,
    pub shard: ShardId,
    pub address: SocketAddr,
    /// Its latest when the route was made. A start alone makes no route fresher.
    pub start: Start,
}

/// All that anyone needs to talk to one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub record: GroupRecord,
    /// One for each of [`GroupRecord::drives`].
    pub sites: Vec<Site>,
    /// Rises with [advice and with a site's change](GroupRecord::sites_revision). It only orders routes of the same config.
    pub sites_revision: u64,
    /// Of the map that it was taken from. A drive that acts on the route can then expose an older map,
    /// or a fork, even if it had the route from a peer.
    pub map_version: Option<MapVersion>,
}

impl Route {
    pub fn site(&self, drive: DriveId) -> Option<&Site> {
        self.sites.iter().find(|site| site.drive == drive)
    }

    /// A route replaces another only if this is higher, so a map that goes backwards is refused.
    pub fn freshness(&self) -> (u32, u64) {
        (self.record.config, self.sites_revision)
    }

    /// Whether a route from outside the process keeps this module's invariant.
    pub fn is_sound(&self) -> bool {
        let record = &self.record;
        record.awaited().count() >= MIN_COUNTED
            && record.counts(record.primary)
            && record.witnesses().all(|drive| record.lists(drive))
            && record.drives().all(|drive| self.site(drive).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: DriveId = DriveId(1);
    const B: DriveId = DriveId(2);
    const C: DriveId = DriveId(3);

    fn apart() -> GroupRecord {
        GroupRecord::found(GroupId(0), &[A, B, C].map(|drive| (drive, RackId(drive.0))))
    }

    fn proposal(config: u32, primary: DriveId, counted: &[DriveId]) -> Proposal {
        Proposal {
            group: GroupId(0),
            config,
            primary,
            counted: counted.into(),
            witnesses: Vec::new(),
            close_vote: true,
        }
    }

    #[test]
    fn a_copy_that_rejoins_counts_only_from_then() {
        let record = apart();
        let record = record.after(&proposal(1, A, &[A, B])).unwrap();
        let record = record.after(&proposal(2, A, &[A, B, C])).unwrap();
        let since: Vec<_> = record.members.iter().map(|member| member.counted_since).collect();
        assert_eq!(since, [Some(1), Some(1), Some(3)]);
    }

    #[test]
    fn merges_wait_again_once_another_copy_is_dropped() {
        let w = DriveId(4);
        let witnessed = |config, counted, witnesses: &[_]| Proposal {
            witnesses: witnesses.into(),
            ..proposal(config, A, counted)
        };
        let record = GroupRecord { standbys: vec![w], ..apart() };
        let record = record.after(&witnessed(1, &[A, B], &[w])).unwrap();
        assert!(!record.may_merge());
        let record = GroupRecord { has_no_old_copy: true, ..record };
        assert!(record.after(&witnessed(2, &[A, B], &[w])).unwrap().may_merge());
        assert!(!record.after(&witnessed(2, &[A], &[B, w])).unwrap().may_merge());
    }

    #[test]
    fn two_copies_in_one_rack_are_not_enough() {
        let drives = [(A, RackId(1)), (B, RackId(1)), (C, RackId(2))];
        let record = GroupRecord::found(GroupId(0), &drives);
        assert_eq!(record.after(&proposal(1, A, &[A, B])), Err(Rejection::Malformed));
        assert!(record.after(&proposal(1, B, &[B, C])).is_ok());
    }

    #[test]
    fn unsound_proposals_are_rejected() {
        let record = apart();
        assert_eq!(record.after(&proposal(2, A, &[A, B])), Err(Rejection::Outdated));
        for (primary, counted) in [(A, &[A][..]), (A, &[A, A]), (C, &[A, B]), (A, &[A, DriveId(9)])]
        {
            assert_eq!(record.after(&proposal(1, primary, counted)), Err(Rejection::Malformed));
        }
    }
}
