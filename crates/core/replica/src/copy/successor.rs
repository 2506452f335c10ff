//! Which member can take the place of counted copies that are all gone.
//!
//! Their witness holds a delta: every block that is newer than some base. A copy that they
//! left behind holds everything up to that base. The two together are a whole copy. A witness that
//! has just replaced another has a later base, and the other's delta then fills the gap. If two have
//! taken turns, their stretches do.
//!
//! Invariant: a successor, once it has been rolled forward, holds every write that was ever reported
//! durable, even if any one drive is an old image that nothing has exposed.

use holdfast_block::{DriveId, Version};
use holdfast_map::GroupRecord;
use holdfast_wire::peer::{ReplicaInfo, Stretch};

use super::second::{self, Seconded};
use super::votes::{exposes, proves_old, votes};

type Answers<'a> = [(DriveId, &'a ReplicaInfo)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession {
    pub successor: DriveId,
    /// The drive that has the last saved writes. Unless it is the successor itself, it has a delta.
    pub latest: DriveId,
    /// A drive that has further writes of that one's last epoch. It may be the successor.
    pub second: Option<DriveId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    Found(Succession),
    /// There would be a successor, if an operator trusted this drive. It may be an old image, or the
    /// counted copies may yet return.
    Unproven(DriveId),
    Nobody,
}

/// An earlier witness, which holds every write from its delta's base through the next delta's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub drive: DriveId,
    pub base: Version,
    pub through: Version,
}

/// For a group of which no voter answers, or only such as are exposed as old images.
pub fn find(record: &GroupRecord, answers: &Answers) -> Search {
    if record.open_vote {
        return Search::Nobody;
    }
    let may_be_latest = answers
        .iter()
        .filter(|(drive, said)| record.member(*drive).is_some() || said.delta.is_some());
    let mut candidates: Vec<_> = may_be_latest.map(|&(it, said)| (it, as_voter(said))).collect();
    candidates.retain(|(drive, own)| is_up_to_date(record, answers, *drive, own, 1));
    candidates.sort_by_key(|(_, own)| (own.activated, own.head));
    let mut search = Search::Nobody;
    for (latest, own) in candidates {
        let Some(successor) = old_copy_for(record, answers, latest, &own) else { continue };
        let links = own.delta.and_then(|it| earlier_deltas(record, answers, successor, it.base));
        if matches!(search, Search::Found(_)) && links.is_some_and(|links| !links.is_empty()) {
            continue;
        }
        let second = match proof(record, answers, (latest, &own), successor) {
            Some(Seconded::AsItIs) => None,
            Some(Seconded::AfterRollingForward(second)) => Some(second),
            None if matches!(search, Search::Found(_)) => continue,
            None if answers.iter().any(|(_, said)| proves_old(said, &own)) => continue,
            None => {
                search = Search::Unproven(latest);
                continue;
            }
        };
        assert!(record.member(successor).is_some(), "only a member can be counted");
        let second = furthest(record, answers, &own, second, successor);
        search = Search::Found(Succession { successor, latest, second });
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
    let is_whole_at_its_head = said.head.epoch <= said.activated
        && said.activated.config >= record.history_from
        && said.intact_through.is_none_or(|intact| intact >= base);
    let has_reached_it = match said.delta {
        Some(delta) => delta.is_whole && delta.base == base,
        None => is_whole_at_its_head && said.head >= base && said.lineage.contains(base),
    };
    // A copy that has caught up may not have been activated yet, or have heard what is settled.
    let has_caught_up = said.is_whole && said.head >= base && said.lineage.contains(base);
    !said.outdated && (said.settled >= base || has_reached_it || has_caught_up)
}

/// Whether the drive holds every write from its delta's base up to `version`.
pub fn delta_reaches(record: &GroupRecord, said: &ReplicaInfo, version: Version) -> bool {
    said.delta.is_some_and(|delta| {
        let has_followed = said.head.epoch <= delta.epoch
            && said.head >= version
            && said.lineage.contains(version)
            && delta.intact_through.is_none_or(|intact| intact >= version);
        delta.epoch.config >= record.history_from && (delta.settled >= version || has_followed)
    })
}

/// The deltas that bring the old copy up to `base`, in the order in which it must take them. `None` if
/// they leave a gap.
pub fn earlier_deltas(
    record: &GroupRecord,
    answers: &Answers,
    old_copy: DriveId,
    base: Version,
) -> Option<Vec<Link>> {
    let &(_, old) = answers.iter().find(|&&(drive, _)| drive == old_copy)?;
    let (mut links, mut through) = (Vec::new(), base);
    while !holds_through(record, old, through) {
        let bases = answers.iter().flat_map(|&(drive, said)| {
            let of_delta = said.delta.filter(|_| delta_reaches(record, said, through));
            let reaches =
                move |it: &&Stretch| it.config >= record.history_from && it.through >= through;
            let of_stretches = said.stretches.iter().filter(reaches).map(|it| it.base);
            of_stretches.chain(of_delta.map(|it| it.base)).map(move |base| (base, drive))
        });
        let (base, drive) = bases.min().filter(|&(base, _)| base < through)?;
        links.extend((drive != old_copy).then_some(Link { drive, base, through }));
        through = base;
    }
    links.reverse();
    Some(links)
}

/// The same for an old copy whose last writes `latest` has gone on without. If it pulled those, it can take
/// them back only for deltas that reach further back, so those are taken if there are any.
pub fn deltas_to_take(
    record: &GroupRecord,
    answers: &Answers,
    (old_copy, own): (DriveId, &ReplicaInfo),
    (latest, base): (&ReplicaInfo, Version),
) -> Option<Vec<Link>> {
    let floor = own.intact_beneath.filter(|_| latest.lineage.may_lack(own.head));
    let from_beneath = floor.and_then(|floor| {
        let intact_through = Some(own.intact_through.unwrap_or(floor).min(floor));
        let beneath = ReplicaInfo { is_whole: false, intact_through, ..own.clone() };
        let answers =
            answers.iter().map(|&(it, said)| (it, if it == old_copy { &beneath } else { said }));
        earlier_deltas(record, &Vec::from_iter(answers), old_copy, base)
    });
    from_beneath.or_else(|| earlier_deltas(record, answers, old_copy, base))
}

/// Whether it has the last saved write, provided that it is no old image itself. One that has taken
/// a write of a later epoch than its delta's is exposed by its own answer.
pub fn is_up_to_date(
    record: &GroupRecord,
    answers: &Answers,
    drive: DriveId,
    own: &ReplicaInfo,
    idle_drives: usize,
) -> bool {
    // A rebuild of the map skips many configs. What holds for one holds until a term begins or ends.
    let since = own.config();
    let edges = record.terms().flat_map(|term| [term.since, term.until]);
    let mut configs = edges.chain([since]).filter(|it| (since..=record.config).contains(it));
    !own.outdated
        && !has_skipped(record, drive, own)
        && own.activated.config >= record.history_from
        && configs.all(|config| has_all_of(record, answers, drive, config, idle_drives))
        && answers.iter().all(|(_, said)| !exposes(said, own))
}

/// Whether it was dropped within its last epoch, and has followed that again without all that came between.
fn has_skipped(record: &GroupRecord, drive: DriveId, own: &ReplicaInfo) -> bool {
    let intact = own.delta.map_or(own.intact_through, |delta| delta.intact_through);
    own.head.changes() > 0
        && intact.is_some_and(|it| it < own.head)
        && record.terms_in(own.head.config()).all(|term| term.drive != drive)
}

/// Whether the config waited for the drive, or else this many idle drives show that it saved nothing.
fn has_all_of(
    record: &GroupRecord,
    answers: &Answers,
    drive: DriveId,
    config: u32,
    idle_drives: usize,
) -> bool {
    let awaited = || record.terms().filter(|term| (term.since..term.until).contains(&config));
    // A voter that answers is a known old image, or nobody would be looking for a successor.
    let answers = answers.iter().filter(|&&(other, said)| !votes(record, other, said));
    let is_idle = |&&(other, said): &&(DriveId, &ReplicaInfo)| {
        // Any other delta is taken ahead of its epoch, which shows nothing new before its first operation.
        let of_survivor = said.delta.filter(|delta| delta.is_of_survivor);
        let last_active =
            of_survivor.map_or(said.activated, |it| it.epoch).config.max(said.head.config());
        awaited().any(|term| term.drive == other) && !said.outdated && last_active < config
    };
    awaited().any(|term| term.drive == drive) || answers.filter(is_idle).count() >= idle_drives
}

fn proof(
    record: &GroupRecord,
    answers: &Answers,
    (drive, own): (DriveId, &ReplicaInfo),
    successor: DriveId,
) -> Option<Seconded> {
    if record.trusted == Some(drive) {
        return Some(Seconded::AsItIs);
    }
    // Racks get their power back one by one. Counted copies that return lose nothing, while a
    // successor gives up the blocks beneath its own cut-off writes.
    let is_too_soon = own.delta.is_some_and(|it| !it.is_of_survivor) && !record.copies_written_off;
    let is_too_soon = is_too_soon && !follows_a_lone_voter(record, answers, successor, own);
    // One idle drive could be an old image.
    if is_too_soon || !is_up_to_date(record, answers, drive, own, 2) {
        return None;
    }
    match own.unbroken {
        true => Some(Seconded::AsItIs),
        false => second::find(record, answers, (drive, own)),
    }
}

/// Whether all counted copies but one have yet to activate, and the successor has no write that was cut off.
/// The group then still had only a lone survivor, and gives up no block by going on without it.
fn follows_a_lone_voter(
    record: &GroupRecord,
    answers: &Answers,
    successor: DriveId,
    latest: &ReplicaInfo,
) -> bool {
    let of = |drive| answers.iter().find(|it| it.0 == drive).map(|it| it.1);
    let is_new = |drive| of(drive).is_some_and(|it| !it.outdated && !votes(record, drive, it));
    // An image from before its activation looks new too, but a write would have waited for that.
    let is_unwritten = |since| latest.head.config() < since;
    let others = record.members.iter().filter(|it| {
        it.counted_since.is_some_and(|since| !(is_new(it.drive) && is_unwritten(since)))
    });
    record.counted().any(is_new)
        && others.count() == 1
        && of(successor).is_some_and(|it| !latest.lineage.may_lack(it.head))
}

/// The second, or the successor if it was a witness of the same epoch and has more of it. The delta
/// would otherwise take those writes from it.
fn furthest(
    record: &GroupRecord,
    answers: &Answers,
    own: &ReplicaInfo,
    second: Option<DriveId>,
    successor: DriveId,
) -> Option<DriveId> {
    let has_followed = record.terms_in(own.config()).any(|term| term.drive == successor);
    let is_ahead = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        let has_more = said.head.epoch == own.activated && said.head > own.head;
        Some(drive) == second || (drive == successor && has_followed && has_more)
    };
    let best =
        answers.iter().filter(is_ahead).max_by_key(|(it, said)| (said.head, *it == successor));
    best.map(|&(drive, _)| drive)
}

/// The member that has what `latest` lacks. It is best if it has no write that was cut off, or else
/// as few as possible, because the blocks that those replaced were only on the counted copies.
fn old_copy_for(
    record: &GroupRecord,
    answers: &Answers,
    latest: DriveId,
    own: &ReplicaInfo,
) -> Option<DriveId> {
    let is_whole = |base| record.member(latest).is_some() && holds_through(record, own, base);
    let Some(delta) = own.delta.filter(|delta| !is_whole(delta.base)) else {
        return Some(latest);
    };
    let links = |drive| earlier_deltas(record, answers, drive, delta.base).map(|it| it.len());
    let is_fit = |&&(drive, _): &&(DriveId, &ReplicaInfo)| {
        record.member(drive).is_some() && links(drive).is_some()
    };
    let best = answers.iter().filter(is_fit).min_by_key(|&&(drive, said)| {
        let cut_off = Some(said.head).filter(|&head| !own.lineage.contains(head));
        (links(drive), cut_off, !record.counts(drive), drive)
    });
    best.map(|&(drive, _)| drive)
}

#[cfg(test)]
mod tests;
