//! Which member can take the place of a lone survivor that is gone.
//!
//! The survivor's witness holds a delta: every block that is newer than some base. A copy that the
//! survivor left behind holds everything up to that base. The two together are a whole copy.
//!
//! Invariant: a successor, once it has been rolled forward, holds every write that was ever reported
//! durable, even if any one drive is an old image that nothing has exposed.

use holdfast_block::{DriveId, Version};
use holdfast_map::GroupRecord;
use holdfast_wire::peer::ReplicaInfo;

use super::second::{self, Seconded};
use super::votes::exposes;

type Answers<'a> = [(DriveId, &'a ReplicaInfo)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession {
    pub successor: DriveId,
    /// The member that has the last saved writes. Unless it is the successor itself, it has a delta.
    pub latest: DriveId,
    /// A drive that has further writes of that member's last epoch.
    pub second: Option<DriveId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    Found(Succession),
    /// There would be a successor, if this member were known not to be an old image.
    Unproven(DriveId),
    Nobody,
}

/// For a group of which no voter answers, or only such as are exposed as old images.
pub fn find(record: &GroupRecord, answers: &Answers) -> Search {
    if record.open_vote {
        return Search::Nobody;
    }
    let members = answers.iter().filter(|(drive, _)| record.member(*drive).is_some());
    let mut candidates: Vec<_> = members.map(|&(drive, said)| (drive, as_voter(said))).collect();
    candidates.retain(|(drive, own)| is_up_to_date(record, answers, *drive, own));
    candidates.sort_by_key(|(_, own)| (own.activated, own.head));
    let mut search = Search::Nobody;
    for (latest, own) in candidates {
        let Some(successor) = old_copy_for(record, answers, latest, &own) else { continue };
        search = match proof(record, answers, latest, &own) {
            Some(Seconded::AsItIs) => Search::Found(Succession { successor, latest, second: None }),
            Some(Seconded::AfterRollingForward(second)) => {
                Search::Found(Succession { successor, latest, second: Some(second) })
            }
            None if matches!(search, Search::Found(_)) => search,
            None => Search::Unproven(latest),
        };
    }
    search
}

/// Taking a delta is to a witness what activation is to a counted copy.
pub fn as_voter(said: &ReplicaInfo) -> ReplicaInfo {
    let activated = said.delta.map_or(said.activated, |delta| delta.epoch);
    ReplicaInfo { activated, ..said.clone() }
}

/// Whether the drive holds every write up to `base`. It may well be an old image, so long as that
/// is from after `base`.
pub fn holds_through(record: &GroupRecord, said: &ReplicaInfo, base: Version) -> bool {
    // The head of a copy that is catching up, or is a witness, says nothing of older writes.
    let is_whole_at_its_head =
        said.head.epoch <= said.activated && said.activated.config >= record.history_from;
    let has_reached_it = match said.delta {
        Some(delta) => delta.is_whole && delta.base == base,
        None => is_whole_at_its_head && said.head >= base && said.lineage.contains(base),
    };
    !said.outdated && (said.settled >= base || has_reached_it)
}

/// Whether it has the last saved write, provided that it is no old image itself. One that has taken
/// a write of a later epoch than its delta's is exposed by its own answer.
fn is_up_to_date(
    record: &GroupRecord,
    answers: &Answers,
    drive: DriveId,
    own: &ReplicaInfo,
) -> bool {
    let mut configs = own.activated.config..=record.config;
    !own.outdated
        && own.activated.config >= record.history_from
        && configs.all(|config| has_all_of(record, answers, drive, config))
        && answers.iter().all(|(_, said)| !exposes(said, own))
}

/// Whether the config waited for the drive, or else saved nothing. It takes two drives to show that,
/// since one of them could be an old image.
fn has_all_of(record: &GroupRecord, answers: &Answers, drive: DriveId, config: u32) -> bool {
    let awaited = || record.terms().filter(|term| (term.since..term.until).contains(&config));
    let is_idle = |&&(other, said): &&(DriveId, &ReplicaInfo)| {
        let last_active = as_voter(said).activated.max(said.head.epoch);
        awaited().any(|term| term.drive == other) && !said.outdated && last_active.config < config
    };
    awaited().any(|term| term.drive == drive) || answers.iter().filter(is_idle).count() >= 2
}

fn proof(
    record: &GroupRecord,
    answers: &Answers,
    drive: DriveId,
    own: &ReplicaInfo,
) -> Option<Seconded> {
    match own.unbroken {
        true => Some(Seconded::AsItIs),
        false => second::find(record, answers, (drive, own)),
    }
}

/// The member that has what `latest` lacks. It is best if it has no write that was cut off, or else
/// as few as possible, because the blocks that those replaced were only on the survivor.
fn old_copy_for(
    record: &GroupRecord,
    answers: &Answers,
    latest: DriveId,
    own: &ReplicaInfo,
) -> Option<DriveId> {
    let Some(delta) = own.delta.filter(|delta| !holds_through(record, own, delta.base)) else {
        return Some(latest);
    };
    let is_fit = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        record.member(drive).is_some() && holds_through(record, said, delta.base)
    };
    let best = answers.iter().filter(is_fit).min_by_key(|&&(drive, said)| {
        let cut_off = Some(said.head).filter(|&head| !own.lineage.contains(head));
        (cut_off, !record.counts(drive), drive)
    });
    best.map(|&(drive, _)| drive)
}

#[cfg(test)]
mod tests;
