//! A lone voter's **tail**: its last writes, which may have reached no other drive. Two voters have
//! one too, if the third copy has just been dropped.
//!
//! Invariant: a group does not go on with a write that may be unsaved and that no drive can read, while
//! some drive may have the block beneath. A guest might have read that write before it was damaged, for all
//! that anyone could tell later. So its marker would displace that block, which is saved.

use holdfast_block::{DriveId, Version};
use holdfast_map::GroupRecord;
use holdfast_wire::control::Stall;
use holdfast_wire::peer::ReplicaInfo;

use super::successor::{self, Search};
use super::votes::{Verdict, votes};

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

/// The copies that were counted in the epoch of this write, and have been dropped since. Only they can
/// show that it was not saved.
pub fn dropped_since(record: &GroupRecord, write: Version) -> Vec<DriveId> {
    let was_counted = |drive| record.member(drive).is_some_and(|it| it.was_counted);
    let awaited = record.terms_in(write.epoch.config).map(|term| term.drive);
    awaited.filter(|&drive| was_counted(drive) && !record.awaits(drive)).collect()
}

/// What to do since a write in the tail of `voter` is damaged on a second voter too. Gives a dropped copy
/// whose shorter history the voters must go back to. `None` if nothing is left but to go on.
pub fn judge_shared(
    record: &GroupRecord,
    answers: &Answers,
    (voter, own): (DriveId, &ReplicaInfo),
) -> Result<Option<DriveId>, Stall> {
    let mut missing = dropped_since(record, own.head);
    let lacks_some = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        // An epoch without a witness may have served reads of the tail, and left no trace of that.
        let is_sound = successor::is_up_to_date(record, answers, drive, said, 1);
        // A voter that was alone for a moment may have begun to recruit it.
        let is_intact = said.is_whole || said.intact_through == Some(said.head);
        let is_whole = is_intact && said.head.epoch <= said.activated;
        missing.contains(&drive) && is_sound && is_whole && said.head < own.head
    };
    match answers.iter().filter(lacks_some).max_by_key(|(_, said)| said.unbroken) {
        Some(&(drive, said)) if said.unbroken => return Ok(Some(drive)),
        // An image from just before a saved write looks the same.
        Some(&(intact, _)) => return Err(Stall::NewestIsDamaged { intact }),
        None => missing.retain(|&drive| answers.iter().all(|&(it, _)| it != drive)),
    }
    match missing.is_empty() || record.tail_given_up {
        true => Ok(None),
        false => Err(Stall::SurvivorIsDamaged { survivor: voter, missing }),
    }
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
    let may_help = |&drive: &DriveId| {
        let was_counted = record.member(drive).is_some_and(|it| it.was_counted);
        (was_counted || record.awaits(drive)) && answers.iter().all(|&(it, _)| it != drive)
    };
    let missing: Vec<_> = record.drives().filter(may_help).collect();
    match search {
        Search::Found(succession) => Some(Verdict::Succeed(succession)),
        _ if !missing.is_empty() && !record.tail_given_up => {
            Some(Verdict::Stalled(Stall::SurvivorIsDamaged { survivor, missing }))
        }
        Search::Unproven(intact) => Some(Verdict::Stalled(Stall::NewestIsDamaged { intact })),
        Search::Nobody => None,
    }
}
