//! A lone voter's **tail**: its last writes, which may have reached no other drive. Several voters
//! share one, if those writes also waited for a drive that has no vote now.
//!
//! Invariant: a group does not go on with a write that may be unsaved and that no drive can read, while
//! some drive may have the block beneath. A guest might have read that write before it was damaged, for all
//! that anyone could tell later. So its marker would displace that block, which is saved.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, Version};
use holdfast_map::{GroupRecord, Term};
use holdfast_wire::control::Stall;
use holdfast_wire::peer::ReplicaInfo;

use super::doubt::{ends_in_doubt, has_rotted, keeps_damaged_writes, reached};
use super::second::{self, Seconded};
use super::successor::{self, Search};
use super::votes::{Verdict, holds, proves_old, votes};

type Answers<'a> = [(DriveId, &'a ReplicaInfo)];

/// The only voter, and the write after which its tail begins. `None` if there is no such tail. Beside a
/// second voter, it is for that one to object.
pub fn find(record: &GroupRecord, answers: &Answers) -> Option<(DriveId, Version)> {
    let mut voters = answers.iter().filter(|&&(drive, said)| votes(record, drive, said));
    let (Some(&(voter, own)), None) = (voters.next(), voters.next()) else { return None };
    start(record, answers, own).map(|after| (voter, after))
}

/// The write after which this voter's tail begins, if it has one.
pub fn start(record: &GroupRecord, answers: &Answers, own: &ReplicaInfo) -> Option<Version> {
    let saved = answers.iter().flat_map(|(_, said)| {
        let of_delta = said.delta.map_or(Version::ZERO, |delta| delta.settled.max(delta.base));
        [said.settled, said.base, said.shared_by_three, of_delta]
    });
    // An epoch that has numbered a write has served with all that came before it.
    let began = own.head.epoch.at(0);
    let after = saved.filter(|&it| own.lineage.contains(it)).fold(began, Version::max);
    (after < own.head && !record.open_vote).then_some(after)
}

/// The drives that this write waited for. Any of them that lacks it shows that it was not saved.
pub fn awaited_for(record: &GroupRecord, write: Version) -> impl Iterator<Item = DriveId> {
    record.terms_in(write.config()).map(|term| term.drive)
}

/// Those, and the drive that the last change before it dropped, unless that change is known to be saved.
pub fn awaited_up_to(
    record: &GroupRecord,
    answers: &Answers,
    write: Version,
) -> impl Iterator<Item = DriveId> {
    let is_saved = answers.iter().any(|(_, said)| said.settled.config() >= write.config());
    let dropped = dropped_before(record, write).filter(move |_| !is_saved);
    awaited_for(record, write).chain(dropped)
}

/// Whom the epoch's last change up to this write has dropped.
fn dropped_before(record: &GroupRecord, write: Version) -> impl Iterator<Item = DriveId> {
    let has_just_ended = move |term: &&Term| write.changes() > 0 && term.until == write.config();
    record.past_terms.iter().filter(has_just_ended).map(|term| term.drive)
}

/// Whether a drive that will not hold this history's last write may be taken to show that the write can be
/// undone. The epoch then numbers an operation before any new guest sees that write.
pub fn must_be_marked_as_served(record: &GroupRecord, last: Version) -> bool {
    let mut awaited = awaited_for(record, last).chain(dropped_before(record, last));
    !record.witnesses.is_empty() || awaited.any(|drive| !record.counts(drive))
}

/// An operator is asked to give up damaged writes only once no drive is left that may have them intact.
pub fn first_await_the_missing(record: &GroupRecord, answers: &Answers, stall: Stall) -> Stall {
    let answer = |drive| answers.iter().find(|it| it.0 == drive).map(|it| it.1);
    let has_rotted = |drive| answer(drive).is_some_and(|it| has_rotted(record, answers, it));
    let intact = match stall {
        Stall::NewestIsDamaged { intact } => intact,
        Stall::TooFewVotes { ref voters, .. } if voters.len() == 1 && has_rotted(voters[0]) => {
            voters[0]
        }
        _ => return stall,
    };
    let shorter = answer(intact).map_or(Version::ZERO, reached);
    let longer = answers.iter().map(|(_, said)| said.head).filter(|&head| head > shorter);
    let damaged = longer.chain(has_rotted(intact).then_some(shorter));
    let awaited =
        BTreeSet::from_iter(damaged.flat_map(|write| awaited_up_to(record, answers, write)));
    let missing = Vec::from_iter(awaited.into_iter().filter(|&drive| answer(drive).is_none()));
    if !record.can_spare_the_tails_of(&missing) {
        Stall::TailInDoubt { missing }
    } else if record.counts(intact) {
        Stall::NewestIsDamaged { intact }
    } else {
        stall
    }
}

/// How voters get past a damaged tail.
pub enum Way {
    /// This drive's shorter history shows that the rest was never saved.
    BackTo(DriveId),
    /// This drive has more of that epoch. The damage may have cut the voters' journals short, which looks like a torn write.
    ForwardTo(DriveId),
    /// No drive is left that could help.
    On,
}

/// What to do since no drive that answers has some write in the tail of `voter`. The `damaged` have been objected to.
pub fn judge_shared(
    record: &GroupRecord,
    answers: &Answers,
    (voter, own): (DriveId, &ReplicaInfo),
    damaged: &[DriveId],
) -> Result<Way, Stall> {
    let mut missing = Vec::from_iter(awaited_up_to(record, answers, own.head));
    let mut believed = answers.to_vec();
    believed.retain(|&(drive, said)| {
        // A witness that has erased itself is exposed like an old image.
        let said = &successor::as_voter(said);
        // One that joined or left within the epoch may lack saved writes.
        let next_waited =
            own.head.changes() == 0 || awaited_for(record, reached(said)).any(|it| it == drive);
        missing.contains(&drive)
            && next_waited
            && !said.outdated
            && answers.iter().all(|(_, it)| !proves_old(it, said))
    });
    believed.sort_by_key(|(_, said)| said.head);
    let (lacking, others) = believed.split_at(believed.partition_point(|it| it.1.head < own.head));
    let lacking = if keeps_damaged_writes(record, answers) { &[] } else { lacking };
    // An image from just before a saved write looks the same, but two drives are not both images.
    if let Some(&(drive, said)) = lacking.iter().find(|(_, said)| said.unbroken).or(lacking.get(1))
        && (said.unbroken || !ends_in_doubt(record, answers, said))
    {
        return Ok(Way::BackTo(drive));
    }
    let has_more = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        let seconded = second::compare(own, drive, said);
        seconded == Some(Seconded::AfterRollingForward(drive)) && !damaged.contains(&drive)
    };
    if let Some(&(drive, _)) = others.iter().rfind(has_more) {
        return Ok(Way::ForwardTo(drive));
    } else if let Some(&(intact, _)) = lacking.first() {
        return Err(Stall::NewestIsDamaged { intact });
    }
    missing.retain(|&drive| answers.iter().all(|&(it, _)| it != drive));
    match record.can_spare_the_tails_of(&missing) {
        true => Ok(Way::On),
        false => Err(Stall::SurvivorIsDamaged { survivor: voter, missing }),
    }
}

/// The voter that takes its writes back to `last`, for the others to sync from. That is `source`, unless it
/// has pulled them without those that came between, and another has not.
pub fn first_to_go_back(
    record: &GroupRecord,
    answers: &Answers,
    source: DriveId,
    last: Version,
) -> DriveId {
    let is_able = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        let holds_it = said.is_whole && holds(said, last);
        votes(record, drive, said) && holds_it && said.intact_beneath.is_none_or(|it| it >= last)
    };
    answers.iter().filter(is_able).max_by_key(|it| it.0 == source).map_or(source, |it| it.0)
}

/// What to do since the `survivor`'s tail is damaged. `None` if nothing is left but to go on with it.
pub fn judge_damaged(
    record: &GroupRecord,
    answers: &Answers,
    survivor: DriveId,
) -> Option<Verdict> {
    let mut others = answers.to_vec();
    others.retain(|&(drive, _)| drive != survivor);
    // A successor loses nothing by being early here, since the survivor has the blocks that it gives up.
    let search =
        successor::find(&GroupRecord { copies_written_off: true, ..record.clone() }, &others);
    let is_doubted = |drive| {
        others.iter().any(|&(it, said)| it == drive && ends_in_doubt(record, answers, said))
    };
    let search = match search {
        _ if keeps_damaged_writes(record, answers) => Search::Nobody,
        Search::Found(it)
            if record.trusted != Some(it.latest) && is_doubted(it.second.unwrap_or(it.latest)) =>
        {
            Search::Unproven(it.latest)
        }
        search => search,
    };
    let may_help = |&drive: &DriveId| {
        let was_counted = record.member(drive).is_some_and(|it| it.was_counted);
        (was_counted || record.awaits(drive)) && answers.iter().all(|&(it, _)| it != drive)
    };
    let missing: Vec<_> = record.drives().filter(may_help).collect();
    match search {
        Search::Found(succession) => Some(Verdict::Succeed(succession)),
        _ if !record.can_spare_the_tails_of(&missing) => {
            Some(Verdict::Stalled(Stall::SurvivorIsDamaged { survivor, missing }))
        }
        Search::Unproven(intact) => Some(Verdict::Stalled(Stall::NewestIsDamaged { intact })),
        Search::Nobody => None,
    }
}
