//! What a set of answers allows a group to do.
//!
//! Invariant: an authority holds every write that was ever reported durable, even if one copy is
//! an old image that nothing has exposed. However many are, no history goes on that lacks the group's mark.

use std::cmp::Reverse;

use holdfast_block::{DriveId, Epoch, Version};
use holdfast_map::{GroupRecord, MIN_COUNTED};
use holdfast_wire::control::Stall;
use holdfast_wire::peer::ReplicaInfo;

use super::doubt;
use super::second::{self, Seconded};
use super::successor::{self, Search, Succession};
use super::tail::awaited_for;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every counted copy is able. The others sync from `authority`, and all activate.
    Proceed {
        authority: DriveId,
    },
    /// The record must count these, and name other witnesses if need be.
    Recount {
        counted: Vec<DriveId>,
    },
    /// Only `authority` votes, and it must first take the last writes of its epoch from `second`.
    RollForward {
        authority: DriveId,
        second: DriveId,
    },
    /// Only `authority` votes, so `recruit` must be brought up to date first.
    Recruit {
        authority: DriveId,
        recruit: DriveId,
    },
    /// Nobody votes who is not an old image, but a member can be made whole. It must be counted, and then activated.
    Succeed(Succession),
    Stalled(Stall),
}

pub fn votes(record: &GroupRecord, drive: DriveId, info: &ReplicaInfo) -> bool {
    record.member(drive).and_then(|member| member.counted_since).is_some_and(|since| {
        let proven = info.config() >= since && !info.outdated;
        proven || record.open_vote
    })
}

pub fn judge(record: &GroupRecord, answers: &[(DriveId, &ReplicaInfo)]) -> Verdict {
    let drives = |keep: &dyn Fn(DriveId, &ReplicaInfo) -> bool| -> Vec<DriveId> {
        answers.iter().filter(|(drive, said)| keep(*drive, said)).map(|(drive, _)| *drive).collect()
    };
    let heard = drives(&|_, _| true);
    let is_silent = |drive: &DriveId| !heard.contains(drive);
    let voters = drives(&|drive, said| votes(record, drive, said));

    let all_heard = !record.counted().any(|drive| is_silent(&drive));
    let Some((authority, best, proof)) = authority(record, answers, all_heard) else {
        return without_authority(record, answers, &voters);
    };
    let second = match proof {
        Seconded::AfterRollingForward(second) => Some(second),
        Seconded::AsItIs => None,
    };
    match doubt::resolve(record, answers, authority, second) {
        Ok(second) if !reaches_the_mark(answers, authority, second) => {
            return without_authority(record, answers, &voters);
        }
        Ok(None) => {}
        Ok(Some(second)) => return Verdict::RollForward { authority, second },
        Err(stall) => return Verdict::Stalled(stall),
    }
    let is_able = |drive, said: &ReplicaInfo| {
        // Nothing is served until a copy that has just been counted is activated. So it misses nothing
        // if the config changes again first, although the others may have been activated meanwhile.
        // Nor has it missed anything in an epoch that they activated before then, but never wrote in.
        let counted_since = record.member(drive).and_then(|member| member.counted_since);
        let is_current = said.caught_up_in >= best.activated
            || counted_since.is_some_and(|since| {
                said.caught_up_in.config.saturating_add(1) >= since
                    || said.caught_up_in >= best.head.epoch
            });
        let has_caught_up = is_current && said.caught_up_in >= record_start(record);
        voters.contains(&drive) || (has_caught_up && record.member(drive).is_some())
    };
    let able_counted = drives(&|drive, said| record.counts(drive) && is_able(drive, said));
    let is_willing = |drive, said: &ReplicaInfo| !said.resting || record.needs_witness(drive);
    let witnesses = drives(&|drive, said| record.is_witness(drive) && is_willing(drive, said));
    // Copies that were counted apart may since have been carried into one rack.
    if able_counted.len() == record.counted().count()
        && record.suffices(&[&able_counted[..], &witnesses].concat())
    {
        return match witnesses.len() == record.witnesses.len() {
            true => Verdict::Proceed { authority },
            false => Verdict::Recount { counted: able_counted },
        };
    }
    if record.suffices(&voters) {
        return Verdict::Recount { counted: drives(&is_able) };
    }
    // Nobody is dropped yet: if the others return, they can do without the authority.
    let others =
        answers.iter().filter(|&&(it, _)| it != authority && record.suffices(&[authority, it]));
    match others
        .max_by_key(|&&(drive, said)| (is_able(drive, said), said.settled, record.counts(drive)))
    {
        Some(&(recruit, said)) if is_able(recruit, said) && !record.counts(recruit) => {
            Verdict::Recount { counted: record.counted().chain([recruit]).collect() }
        }
        Some(&(recruit, _)) => Verdict::Recruit { authority, recruit },
        None => {
            let missing = record.members.iter().map(|it| it.drive).filter(is_silent).collect();
            Verdict::Stalled(Stall::NoSecondCopy { survivor: authority, missing })
        }
    }
}

fn without_authority(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
    voters: &[DriveId],
) -> Verdict {
    // An operator is offered only a survivor that nobody can show to be an old image.
    let is_exposed = |own: &ReplicaInfo| answers.iter().any(|(_, said)| proves_old(said, own));
    let is_old = |&&(drive, said): &&(_, &ReplicaInfo)| voters.contains(&drive) && is_exposed(said);
    let old_images = answers.iter().filter(is_old).count();
    // A voter that is known to be an old image must do no more harm than one that is gone.
    let voters = if old_images == voters.len() {
        match successor::find(record, answers) {
            Search::Found(succession) => return succeed(record, answers, succession),
            Search::Unproven(latest) => vec![latest],
            Search::Nobody => Vec::new(),
        }
    } else if old_images > 0 {
        Vec::new()
    } else {
        voters.to_vec()
    };
    too_few_votes(record, answers, voters)
}

fn too_few_votes(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
    voters: Vec<DriveId>,
) -> Verdict {
    let heard = || answers.iter().map(|&(drive, _)| drive);
    let outdated =
        heard().filter(|it| record.member(*it).is_some() && !voters.contains(it)).collect();
    // An earlier witness may hold what lies between an old copy and the present one's delta.
    let may_link = |&it: &DriveId| voters.is_empty() && record.may_hold_blocks(it);
    let earlier = record.pure_standbys().filter(|&it| !record.awaits(it)).filter(may_link);
    let needed = record.awaited().chain(earlier);
    let missing = needed.filter(|&drive| heard().all(|it| it != drive)).collect();
    Verdict::Stalled(Stall::TooFewVotes { voters, outdated, missing })
}

fn succeed(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
    found: Succession,
) -> Verdict {
    doubt::resolve(record, answers, found.latest, found.second).map_or_else(
        Verdict::Stalled,
        |second| match reaches_the_mark(answers, found.latest, second) {
            true => Verdict::Succeed(Succession { second, ..found }),
            false => too_few_votes(record, answers, Vec::new()),
        },
    )
}

/// Whether the history of `latest` has every marked write, once it has been rolled forward from `second`.
fn reaches_the_mark(
    answers: &[(DriveId, &ReplicaInfo)],
    latest: DriveId,
    second: Option<DriveId>,
) -> bool {
    let of = |drive| answers.iter().find(|it| it.0 == drive).expect("it has answered").1;
    let head = second.map_or(Version::ZERO, |second| of(second).head);
    let lineage = of(latest).lineage.clone().extended_to(head);
    answers.iter().all(|(_, said)| lineage.contains(*said.mark))
}

/// The copy that the others are made identical to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    pub drive: DriveId,
    /// If it proves to be damaged, another voter is next in line.
    pub has_fallback_source: bool,
}

/// The authority, or the best voter that can take its place if it is among the `damaged`.
///
/// A fallback source's history is shorter, and an old image looks just like a copy that lost its cache.
/// So it needs what the authority needed: a second voter that has no more than it has. Without one,
/// going on would either undo writes that may have been saved, or give up blocks that are intact.
pub fn source(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
    authority: DriveId,
    damaged: &[DriveId],
) -> Result<Source, Stall> {
    let rank = |said: &ReplicaInfo| (said.activated, said.head);
    let mut voters = answers.to_vec();
    voters.retain(|&(drive, said)| votes(record, drive, said));
    voters.sort_by_key(|&(drive, said)| (drive != authority, Reverse(rank(said))));
    let is_recovering = voters.first().is_some_and(|(_, said)| has_the_lost_write(record, said));
    voters.retain(|(_, said)| !is_recovering || has_the_lost_write(record, said));
    // An open vote is given to old and empty copies too.
    let could_be_whole =
        |own: &ReplicaInfo| !own.outdated && answers.iter().all(|(_, said)| !exposes(said, own));
    let mut line = voters.iter().filter(|&&(drive, said)| {
        !damaged.contains(&drive)
            && (drive == authority || could_be_whole(said))
            && reaches_the_mark(answers, drive, None)
    });
    let next = line.next().filter(|_| !doubt::keeps_damaged_writes(record, answers));
    let Some(&(drive, own)) = next else {
        return Ok(Source { drive: authority, has_fallback_source: false });
    };
    // A copy that was dropped for being late still shows what was saved. The authority has activated
    // later epochs by now, but none of those has had a write.
    let last = voters[0].1.head;
    let was_counted_last = |other, said: &ReplicaInfo| {
        let had_left = || last.changes() > 0 && !awaited_for(record, last).any(|it| it == other);
        said.activated > last.epoch || (said.activated == last.epoch && !had_left())
    };
    let is_seconded = answers.iter().any(|&(other, said)| {
        let can_second = votes(record, other, said) || was_counted_last(other, said);
        other != drive && can_second && rank(said) <= rank(own) && could_be_whole(said)
    });
    let is_seconded = is_seconded && !doubt::ends_in_doubt(record, answers, own);
    let is_proven = drive == authority || own.unbroken || is_seconded || record.open_vote;
    if is_proven {
        Ok(Source { drive, has_fallback_source: line.next().is_some() })
    } else {
        Err(Stall::NewestIsDamaged { intact: drive })
    }
}

/// Whether `other` proves that `voter` has gone back in time: it lacks a saved write, or missed an
/// epoch that numbered writes, which happens only once every counted copy has activated it.
pub fn exposes(other: &ReplicaInfo, voter: &ReplicaInfo) -> bool {
    !voter.lineage.contains(other.settled) || voter.activated < other.head.epoch
}

/// The same, by all that `other` knows to be saved. A standby has that only in its delta. Such a voter may
/// yet be rolled forward, but is never to be trusted as it is.
pub fn proves_old(other: &ReplicaInfo, voter: &ReplicaInfo) -> bool {
    let of_delta = other.delta.map_or(Version::ZERO, |it| it.settled.max(it.base));
    // An accepted loss voids neither of these, but the history that follows it is later than both.
    exposes(other, voter)
        || of_delta.max(other.pruned_through) > voter.head.max(voter.activated.at(0))
        || !voter.lineage.contains(*other.mark)
}

/// Whether it is a whole copy of a history that has this write.
pub fn holds(said: &ReplicaInfo, saved: Version) -> bool {
    // A copy that was dropped within its epoch may be catching up in it.
    let may_have_skipped =
        said.head.changes() > 0 && said.intact_through.is_some_and(|it| it < saved);
    !may_have_skipped
        && said.head.epoch <= said.activated
        && said.head >= saved
        && said.lineage.contains(saved)
}

/// A saved write that every counted copy has voted without, and that a whole member has. Nobody is left to wait for.
pub fn lost_by_every_voter(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
) -> Option<Version> {
    let lacks = |drive, write| {
        let may_say = |said| votes(record, drive, said) || record.is_witness(drive);
        answers
            .iter()
            .any(|&(it, said)| it == drive && may_say(said) && !said.lineage.contains(write))
    };
    let members = answers
        .iter()
        .filter(|(it, said)| record.member(*it).is_some() && holds(said, said.settled));
    let settled = members.map(|(_, said)| said.settled);
    settled.filter(|&write| record.awaited().all(|drive| lacks(drive, write))).max()
}

fn has_the_lost_write(record: &GroupRecord, said: &ReplicaInfo) -> bool {
    record.behind.is_some_and(|saved| holds(said, saved))
}

/// No sync from before this says anything about the group as it is now.
fn record_start(record: &GroupRecord) -> Epoch {
    Epoch { config: record.history_from, round: 0 }
}

fn authority<'a>(
    record: &GroupRecord,
    answers: &[(DriveId, &'a ReplicaInfo)],
    all_heard: bool,
) -> Option<(DriveId, &'a ReplicaInfo, Seconded)> {
    let voters = || answers.iter().copied().filter(|(drive, said)| votes(record, *drive, said));
    let enough = if record.open_vote {
        // An operator chose these survivors, and the silent one may be the best of them.
        all_heard || record.history_from == 1
    } else {
        voters().count() >= MIN_COUNTED || voters().any(|(_, said)| said.unbroken)
    };
    // Copies that went back in time may have activated later epochs than the one that did not.
    let (drive, best) = voters().max_by_key(|&(drive, said)| {
        (has_the_lost_write(record, said), said.activated, said.head, drive == record.primary)
    })?;
    // Any copy, voter or not, can prove that the voters have all gone back in time.
    let unrefuted = record.open_vote || answers.iter().all(|(_, said)| !exposes(said, best));
    let proof = match enough || record.open_vote {
        true => enough.then_some(Seconded::AsItIs),
        false => second::find(record, answers, (drive, best)),
    };
    proof.filter(|_| unrefuted).map(|proof| (drive, best, proof))
}

#[cfg(test)]
mod in_epoch_tests;
#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;
    use holdfast_map::{Proposal, RackId};
    use holdfast_wire::peer::{Delta, Lineage};

    use super::*;

    const A: DriveId = DriveId(1);
    const B: DriveId = DriveId(2);
    const C: DriveId = DriveId(3);
    const EPOCH: Epoch = Epoch { config: 2, round: 1 };

    fn record(counted: &[DriveId]) -> GroupRecord {
        let (group, counted) = (GroupId(0), counted.to_vec());
        let proposal = Proposal {
            group,
            config: 1,
            primary: A,
            counted,
            witnesses: Vec::new(),
            close_vote: true,
        };
        GroupRecord::found(group, &[A, B, C].map(|drive| (drive, RackId(drive.0))))
            .after(&proposal)
            .unwrap()
    }

    fn at(sequence: u64) -> ReplicaInfo {
        let head = EPOCH.at(sequence);
        let lineage = Lineage::default().extended_to(head);
        ReplicaInfo { activated: EPOCH, head, lineage, ..ReplicaInfo::default() }
    }

    fn is_stalled(verdict: Verdict) -> bool {
        matches!(verdict, Verdict::Stalled(Stall::TooFewVotes { .. }))
    }

    #[test]
    fn the_longest_history_wins() {
        let verdict = judge(&record(&[A, B, C]), &[(A, &at(5)), (B, &at(9)), (C, &at(7))]);
        assert_eq!(verdict, Verdict::Proceed { authority: B });
    }

    fn marked(sequence: u64, mark: u64) -> ReplicaInfo {
        ReplicaInfo { mark: EPOCH.at(mark).into(), ..at(sequence) }
    }

    #[test]
    fn voters_below_the_mark_wait_for_one_that_reaches_it() {
        let record = record(&[A, B, C]);
        let images = [(A, &at(6)), (B, &marked(5, 8))];
        let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![A, B], missing: vec![C] };
        assert_eq!(judge(&record, &images), Verdict::Stalled(stall));
        let all = [images[0], images[1], (C, &at(8))];
        assert_eq!(judge(&record, &all), Verdict::Proceed { authority: C });
        assert_eq!(source(&record, &all, C, &[C]).unwrap().drive, C, "an image is the source");
    }

    #[test]
    fn an_operator_is_not_offered_a_survivor_below_the_mark() {
        let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![A], missing: vec![B, C] };
        assert_eq!(judge(&record(&[A, B, C]), &[(A, &marked(5, 8))]), Verdict::Stalled(stall));
    }

    #[test]
    fn a_write_is_lost_only_once_every_counted_copy_has_voted_without_it() {
        let holder = ReplicaInfo { settled: EPOCH.at(8), ..at(9) };
        let lost = |answers: &[_]| lost_by_every_voter(&record(&[A, B]), answers);
        let (image, whole) = (at(5), at(8));
        assert_eq!(lost(&[(A, &image), (B, &image), (C, &holder)]), Some(EPOCH.at(8)));
        assert_eq!(lost(&[(A, &image), (C, &holder)]), None);
        assert_eq!(lost(&[(A, &image), (B, &whole), (C, &holder)]), None);
    }

    /// The witness cannot roll it forward, since a merge has pruned objects meanwhile.
    #[test]
    fn an_operator_is_not_offered_a_survivor_that_a_witness_proves_old() {
        let mut record = record(&[A, B]);
        record.witnesses.push(holdfast_map::Witness { drive: C, since: 2 });
        let (base, settled, epoch) = (EPOCH.at(1), EPOCH.at(6), EPOCH);
        let (is_whole, is_of_survivor, intact_through) = (false, false, None);
        let delta = Delta { base, is_whole, is_of_survivor, epoch, settled, intact_through };
        let witness = ReplicaInfo { activated: Epoch::ZERO, ..at(9) };
        let has_pruned = ReplicaInfo { pruned_through: EPOCH.at(7), ..witness.clone() };
        let offered = |said: &ReplicaInfo, record: &GroupRecord| match judge(
            record,
            &[(A, &at(5)), (C, said)],
        ) {
            Verdict::Stalled(Stall::TooFewVotes { voters, .. }) => voters,
            other => panic!("{other:?}"),
        };
        assert!(!offered(&has_pruned, &record).contains(&A));
        // The record no longer says that writes waited for it, so it is nobody's second.
        record.witnesses.clear();
        assert_eq!(offered(&witness, &record), [A]);
        assert!(!offered(&ReplicaInfo { delta: Some(delta), ..witness }, &record).contains(&A));
    }

    #[test]
    fn a_silent_or_outdated_copy_is_dropped() {
        let (record, old) = (record(&[A, B, C]), ReplicaInfo { outdated: true, ..at(3) });
        let dropped = Verdict::Recount { counted: vec![A, B] };
        assert_eq!(judge(&record, &[(A, &at(5)), (B, &at(5))]), dropped);
        assert_eq!(judge(&record, &[(A, &at(5)), (B, &at(5)), (C, &old)]), dropped);
    }

    #[test]
    fn a_copy_that_was_just_counted_is_kept_if_the_config_changes_before_it_is_activated() {
        let mut record = GroupRecord { config: 5, ..record(&[A, B]) };
        record.members[2].counted_since = Some(4);
        let epoch = |config| Epoch { config, round: 1 };
        let verdict = |caught_up_in, written_in| {
            let voter = ReplicaInfo { activated: epoch(4), head: epoch(written_in).at(5), ..at(5) };
            let joiner = ReplicaInfo { caught_up_in: epoch(caught_up_in), ..at(5) };
            judge(&record, &[(A, &voter), (B, &voter), (C, &joiner)])
        };
        assert_eq!(verdict(3, 3), Verdict::Proceed { authority: A });
        assert_eq!(verdict(2, 2), Verdict::Proceed { authority: A }, "nothing was written since");
        assert_eq!(verdict(2, 3), Verdict::Recount { counted: vec![A, B] });

        // It caught up in the config before it was counted, although not in that config's last round.
        let head = Epoch { config: 3, round: 2 }.at(5);
        let voter = ReplicaInfo { activated: epoch(4), head, ..at(5) };
        let joiner = ReplicaInfo { caught_up_in: epoch(3), ..at(5) };
        let verdict = judge(&record, &[(A, &voter), (B, &voter), (C, &joiner)]);
        assert_eq!(verdict, Verdict::Proceed { authority: A });
    }

    #[test]
    fn one_vote_is_enough_only_without_a_restart() {
        let record = record(&[A, B]);
        assert!(is_stalled(judge(&record, &[(A, &at(5)), (C, &at(5))])));
        let unbroken = ReplicaInfo { unbroken: true, ..at(5) };
        let verdict = judge(&record, &[(A, &unbroken), (C, &at(1))]);
        assert_eq!(verdict, Verdict::Recruit { authority: A, recruit: C });
        let caught_up = ReplicaInfo { caught_up_in: EPOCH, ..at(5) };
        let verdict = judge(&record, &[(A, &unbroken), (C, &caught_up)]);
        assert_eq!(verdict, Verdict::Recount { counted: vec![A, B, C] });
    }

    #[test]
    fn a_copy_that_knows_of_more_saved_writes_stops_the_voters() {
        let witness = ReplicaInfo { settled: EPOCH.at(8), ..at(8) };
        assert!(is_stalled(judge(&record(&[A, B]), &[(A, &at(5)), (B, &at(5)), (C, &witness)])));
    }

    #[test]
    fn a_witness_that_knows_of_more_saved_writes_stops_the_voters_too() {
        let witnesses = vec![holdfast_map::Witness { drive: C, since: EPOCH.config }];
        let record = GroupRecord { witnesses, ..record(&[A, B]) };
        let witness = ReplicaInfo { activated: Epoch::ZERO, settled: EPOCH.at(8), ..at(8) };
        assert!(is_stalled(judge(&record, &[(A, &at(5)), (B, &at(5)), (C, &witness)])));
        assert!(!is_stalled(judge(&record, &[(A, &at(8)), (B, &at(5)), (C, &witness)])));
    }

    /// `settled` is saved lazily, so after a power cut it may say nothing of the last epoch.
    #[test]
    fn a_copy_that_missed_a_serving_epoch_is_an_old_image() {
        let later = Epoch { round: 2, ..EPOCH };
        let (old, head) = (at(5), later.at(3));
        let lineage = old.lineage.clone().extended_to(head);
        let current = ReplicaInfo { activated: later, head, lineage, ..ReplicaInfo::default() };
        let record = record(&[A, B]);
        let alone = Ok(Source { drive: B, has_fallback_source: false });
        assert_eq!(source(&record, &[(A, &old), (B, &current)], B, &[]), alone);
        assert!(is_stalled(judge(&record, &[(A, &old), (B, &old), (C, &current)])));

        let only_activated = ReplicaInfo { activated: later, ..at(5) };
        let backed = Ok(Source { drive: B, has_fallback_source: true });
        assert_eq!(source(&record, &[(A, &old), (B, &only_activated)], B, &[]), backed);
    }

    #[test]
    fn a_fallback_source_needs_a_second_voter_or_an_operator() {
        let record = record(&[A, B, C]);
        let (short, middle, long) = (at(5), at(7), at(9));
        let answers = [(A, &short), (B, &middle), (C, &long)];
        let drive = |record, damaged| source(record, &answers, C, damaged).map(|it| it.drive);
        assert_eq!(drive(&record, &[C]), Ok(B));
        assert_eq!(drive(&record, &[C, B]), Err(Stall::NewestIsDamaged { intact: A }));
        let mut without_a = record.clone();
        without_a.members[0].counted_since = None;
        assert_eq!(drive(&without_a, &[C]), Ok(B));
        assert_eq!(drive(&record.after_accepting_loss(&[A, B, C]).unwrap(), &[C, B]), Ok(A));
    }

    #[test]
    fn a_dropped_copy_seconds_a_fallback_source_after_the_authority_has_activated_again() {
        let damaged = ReplicaInfo { activated: Epoch { round: 2, ..EPOCH }, ..at(9) };
        let answers = [(A, &at(5)), (B, &damaged), (C, &at(5))];
        assert_eq!(source(&record(&[A, B]), &answers, B, &[B]).map(|it| it.drive), Ok(A));
    }

    /// The source activates at once, and a copy that objects to it never does.
    #[test]
    fn an_accepted_loss_goes_back_to_the_copy_that_objected() {
        let record = record(&[A, B]).after_accepting_loss(&[A, B]).unwrap();
        let damaged = ReplicaInfo { activated: Epoch { round: 2, ..EPOCH }, ..at(9) };
        let chosen = |other| source(&record, &[(A, &other), (B, &damaged)], B, &[B]).unwrap().drive;
        assert_eq!(chosen(at(5)), A);
        assert_eq!(chosen(ReplicaInfo::default()), B, "an empty copy is no fallback source");
    }

    #[test]
    fn of_equal_histories_the_primarys_is_taken() {
        let verdict = judge(&record(&[A, B, C]), &[(B, &at(5)), (A, &at(5)), (C, &at(5))]);
        assert_eq!(verdict, Verdict::Proceed { authority: A });
    }

    #[test]
    fn a_stall_says_who_votes_who_is_outdated_and_who_is_missing() {
        let old = ReplicaInfo { outdated: true, ..at(3) };
        let stall = Stall::TooFewVotes { voters: vec![A], outdated: vec![B], missing: vec![C] };
        assert_eq!(judge(&record(&[A, B, C]), &[(A, &at(5)), (B, &old)]), Verdict::Stalled(stall));
    }

    #[test]
    fn a_stall_without_voters_says_that_an_earlier_witness_has_not_answered() {
        let (earlier, unused, mut record) = (DriveId(4), DriveId(5), record(&[A, B]));
        record.standbys = vec![earlier, unused];
        record.past_terms.push(holdfast_map::Term { drive: earlier, since: 1, until: 2 });
        let (old, missing) = (at(3), vec![A, B, earlier]);
        let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![C], missing };
        assert_eq!(judge(&record, &[(C, &old)]), Verdict::Stalled(stall));
    }

    #[test]
    fn a_survivor_recruits_nobody_from_its_own_rack() {
        let mut record = record(&[A, B]);
        record.members[2].rack = record.members[0].rack;
        let verdict = judge(&record, &[(A, &ReplicaInfo { unbroken: true, ..at(5) }), (C, &at(1))]);
        assert_eq!(
            verdict,
            Verdict::Stalled(Stall::NoSecondCopy { survivor: A, missing: vec![B] })
        );
    }

    #[test]
    fn an_open_vote_waits_for_every_survivor_that_an_operator_chose() {
        let (new, answers) = (ReplicaInfo::default(), [(A, &at(5)), (B, &at(5))]);
        let accepted = record(&[A, B, C]).after_accepting_loss(&[A, B, C]).unwrap();
        assert!(is_stalled(judge(&accepted, &answers)));
        let found = GroupRecord::found(GroupId(0), &[A, B, C].map(|it| (it, RackId(it.0))));
        assert_eq!(
            judge(&found, &[(A, &new), (B, &new)]),
            Verdict::Recount { counted: vec![A, B] }
        );
    }

    #[test]
    fn an_accepted_loss_overrules_a_copy_that_knows_of_more_and_voids_its_catching_up() {
        let record = record(&[A, B]).after_accepting_loss(&[A, B]).unwrap();
        let knows_more = ReplicaInfo { settled: EPOCH.at(8), caught_up_in: EPOCH, ..at(8) };
        let answers = [(A, &at(5)), (B, &at(5)), (C, &knows_more)];
        assert_eq!(judge(&record, &answers), Verdict::Proceed { authority: A });

        let mut record = record;
        record.members[1].rack = record.members[0].rack;
        assert_eq!(judge(&record, &answers), Verdict::Recruit { authority: A, recruit: C });
    }

    #[test]
    fn an_accepted_loss_goes_on_from_the_copy_that_has_the_write_which_the_others_lost() {
        let later = Epoch { config: 3, round: 1 };
        let lineage = at(5).lineage.extended_to(later.at(2));
        let image = ReplicaInfo { activated: later, head: later.at(2), lineage, ..at(5) };
        let record = GroupRecord { behind: Some(EPOCH.at(8)), ..record(&[A, B]) };
        let record = record.after_accepting_loss(&[A, B, C]).unwrap();
        for (sequence, authority) in [(8, C), (7, A)] {
            let answers = [(A, &image), (B, &image), (C, &at(sequence))];
            assert_eq!(judge(&record, &answers), Verdict::Proceed { authority });
            let source = source(&record, &answers, authority, &[]).unwrap();
            assert_eq!(source, Source { drive: authority, has_fallback_source: authority == A });
        }
    }

    #[test]
    fn a_known_old_image_seconds_nobody() {
        let damaged = ReplicaInfo { settled: EPOCH.at(6), ..at(9) };
        let answers = [(A, &at(5)), (B, &at(7)), (C, &damaged)];
        let chosen = source(&record(&[A, B, C]), &answers, C, &[C]);
        assert_eq!(chosen, Err(Stall::NewestIsDamaged { intact: B }));
    }
}
