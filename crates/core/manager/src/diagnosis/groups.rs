//! Sorts the groups by what ails them. Invariant: each has exactly one verdict.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, Member};
use holdfast_wire::control::{CopyState, Headroom, Stall};

use super::{losses, some};
use crate::COPIES;
use crate::api::{DriveCondition, GroupCounts, Status};
use crate::decide::loss::{self, Doubt};
use crate::decide::placement::{Placer, Placers};
use crate::decide::{affected, erasure, outages, placement, rebuild};
use crate::fleet::View;

/// The worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    BehindGateway,
    BehindWithHolder,
    GoneBack,
    TooFewVotes,
    Unheard,
    NewestIsDamaged,
    OldCopyAndWitness,
    LoneSurvivor,
    AwaitsDrive,
    MapWentBackwards,
    TailInDoubt,
    SurvivorIsDamaged,
    NoSecondCopy,
    NeedsManager,
    PeeringWithoutRoom,
    Peering,
    OneWholeCopy,
    CopyLeftAlone,
    LeftAloneWithNoOtherDrive,
    NowhereToRebuild,
    FullOfOldCopies,
    CopyMissing,
    WaitingForRoom,
    CatchingUp,
    KeepsOldCopy,
    KeepsFailedReader,
    WaitsForLimper,
    OnProbation,
    Excused,
    Unsettled,
    Healthy,
}

/// Whether all of them are healthy. Under an old map the newest copies look absent, and accepting a
/// loss would throw them away, so it is never advised.
pub fn examine<'a>(
    view: View<'a>,
    is_map_old: bool,
    placers: &mut Placers<'a>,
    status: &mut Status,
) -> bool {
    let mut ailing = BTreeMap::<_, Vec<_>>::new();
    status.groups.total = view.map.groups.len();
    for group in view.map.groups.values() {
        status.groups.moving += usize::from(group.moving.is_some());
        let verdict = match judge(view, group, placers.of(view, *group.pool)) {
            stalled if stalled <= Verdict::Peering && is_map_old => Verdict::MapWentBackwards,
            verdict => verdict,
        };
        if verdict == Verdict::Healthy {
            status.groups.healthy += 1;
            continue;
        }
        ailing.entry(verdict).or_default().push(group.id);
        if verdict > Verdict::Peering {
            status.groups.degraded += 1;
        } else {
            status.groups.not_serving += 1;
        }
        if matches!(verdict, Verdict::NowhereToRebuild | Verdict::WaitingForRoom) {
            status.groups.short_of_room += 1;
        }
        if verdict <= Verdict::LoneSurvivor {
            status.stalled_groups.push(group.id);
        }
        if (Verdict::NewestIsDamaged..=Verdict::LoneSurvivor).contains(&verdict) {
            status.groups_with_survivor.push(group.id);
        }
    }
    let GroupCounts { total, healthy, degraded, not_serving, .. } = status.groups;
    assert_eq!(healthy + degraded + not_serving, total, "each group has exactly one verdict");
    for (&verdict, groups) in &ailing {
        explain(view, verdict, groups, status);
    }
    warn_of_missing_witnesses(view, status);
    ailing.is_empty()
}

/// Such a group also has a verdict, which says why its copy is out.
fn warn_of_missing_witnesses(view: View, status: &mut Status) {
    let lacks_one = |it: &&GroupRecord| {
        it.witnesses.len() < it.witnesses_wanted(it.counted())
            && view.is_serving(it)
            && view.of_pool(*it.pool).drive_count() > COPIES
    };
    let groups: Vec<_> = view.map.groups.values().filter(lacks_one).map(|it| it.id).collect();
    if !groups.is_empty() {
        status.warn(
            format!(
                "There is no witness for {}, so new writes are saved on only two drives, or in only two racks.",
                some("group", &groups)
            ),
            "Bring back the missing copy, or see that a fourth drive is up and less than 92% full. \
             Until then, losing one of the two in a power cut needs an operator.",
        );
    }
}

/// `placer` keeps count of the room that the rebuilds of earlier groups would take.
fn judge(view: View, group: &GroupRecord, placer: &mut Placer) -> Verdict {
    if !view.is_serving(group) {
        return match (loss::doubt(view, group), view.stall(group.id)) {
            (Some(Doubt::Awaits(_)), _) => Verdict::AwaitsDrive,
            (Some(Doubt::Lost), Some(Stall::BehindGateway { holder, .. })) => {
                let has_it =
                    |&it: &DriveId| loss::is_left_alone_with_the_lost_write(view, group, it);
                let holder = holder.or(group.drives().find(has_it));
                holder.map_or(Verdict::BehindGateway, |_| Verdict::BehindWithHolder)
            }
            (Some(Doubt::Lost), Some(Stall::TooFewVotes { .. })) if has_gone_back(view, group) => {
                Verdict::GoneBack
            }
            (Some(Doubt::Lost), Some(Stall::TooFewVotes { .. })) => Verdict::TooFewVotes,
            (Some(Doubt::Lost), _) => Verdict::Unheard,
            (Some(_), Some(Stall::NewestIsDamaged { .. })) => Verdict::NewestIsDamaged,
            (Some(Doubt::Survivor(it)), _) if !group.counts(it) => Verdict::OldCopyAndWitness,
            (Some(Doubt::Survivor(_)), _) => Verdict::LoneSurvivor,
            (None, Some(Stall::MapWentBackwards)) => Verdict::MapWentBackwards,
            (None, Some(Stall::TailInDoubt { .. })) => Verdict::TailInDoubt,
            (None, Some(Stall::SurvivorIsDamaged { .. })) => Verdict::SurvivorIsDamaged,
            (None, Some(Stall::NoSecondCopy { .. })) => Verdict::NoSecondCopy,
            (None, Some(Stall::NeedsManager)) => Verdict::NeedsManager,
            (None, _) if short_of_room(view, group).next().is_some() => Verdict::PeeringWithoutRoom,
            (None, _) => Verdict::Peering,
        };
    }
    let mut followers = group.counted().filter(|&drive| drive != group.primary);
    let following = followers.all(|drive| view.copy(group, drive) == Some(&CopyState::Following));
    let is_taking_back =
        erasure::is_damaged(view, group) && erasure::let_go(view, group).next().is_some();
    if following && rebuild::is_whole(view, group) && !group.open_vote && !is_taking_back {
        return Verdict::Healthy;
    } else if group.counted().count() == 1 {
        return Verdict::OneWholeCopy;
    }
    let is_left_alone = |drive| view.copy(group, drive) == Some(&CopyState::LeftAlone);
    if group.members.iter().any(|member| is_left_alone(member.drive)) {
        let others = group.members.iter().map(|member| member.drive);
        let racks =
            placement::racks(view, others.filter(|&it| view.is_up(it) && !is_left_alone(it)));
        let can_rebuild =
            racks.len() >= COPIES || placer.best_with_room(&racks, group.id).is_some();
        return if can_rebuild {
            Verdict::CopyLeftAlone
        } else {
            Verdict::LeftAloneWithNoOtherDrive
        };
    }
    let up = || group.members.iter().map(|member| member.drive).filter(|&drive| view.is_up(drive));
    let is_excused = |drive: &DriveId| group.excused.contains(drive);
    let catching_up = || up().filter(|&drive| !group.counts(drive) && !is_excused(&drive));
    let excused = group.members.iter().map(|member| member.drive).filter(is_excused);
    let racks = placement::racks(view, up().chain(excused));
    if racks.len() < COPIES {
        let Some(drive) = placer.best_with_room(&racks, group.id) else {
            return Verdict::NowhereToRebuild;
        };
        let may_go =
            |it: &Member| !view.is_up(it.drive) && erasure::may_unlist(view, group, it.drive);
        if group.members.len() >= erasure::MOST_MEMBERS && !group.members.iter().any(may_go) {
            return Verdict::FullOfOldCopies;
        }
        placer.take_for(drive, group.id);
        Verdict::CopyMissing
    } else if catching_up().any(|drive| view.headroom(drive) != Headroom::Enough) {
        Verdict::WaitingForRoom
    } else if catching_up().next().is_some() {
        Verdict::CatchingUp
    } else if let Some(kept) =
        group.drives().find(|&it| erasure::is_kept_for_lost_blocks(view, group, it))
    {
        if view.is_up(kept) { Verdict::KeepsFailedReader } else { Verdict::KeepsOldCopy }
    } else if group.on_probation.is_some_and(|drive| group.awaits(drive)) {
        Verdict::WaitsForLimper
    } else if group.on_probation.is_some() {
        Verdict::OnProbation
    } else if !group.excused.is_empty() {
        Verdict::Excused
    } else {
        Verdict::Unsettled
    }
}

/// Its drives that may have to take blocks before it can serve, and have little room for them.
fn short_of_room(view: View, group: &GroupRecord) -> impl Iterator<Item = DriveId> {
    let drives = group.drives().filter(|&it| group.member(it).is_some() || group.is_witness(it));
    drives.filter(move |&it| view.headroom(it) != Headroom::Enough)
}

/// Whether some counted copies answer, and all end below the mark.
fn has_gone_back(view: View, group: &GroupRecord) -> bool {
    let heads = group.counted().filter_map(|drive| Some(view.copy_report(group, drive)?.head));
    heads.max().is_some_and(|head| head < view.fleet.marks.of(group))
}

fn has_outdated_data(view: View, id: GroupId) -> bool {
    let Some(Stall::TooFewVotes { outdated, .. }) = view.stall(id) else { return false };
    let mut copies = outdated.iter().filter_map(|&it| view.copy_report(&view.map.groups[&id], it));
    copies.any(|it| it.blocks > 0)
}

fn explain(view: View, verdict: Verdict, groups: &[GroupId], status: &mut Status) {
    let named = some("group", groups);
    let stalled = |why: &str| format!("No service from {named}: {why}.{}", victims(view, groups));
    let bring_back = || bring_back(view, groups);
    let or_accept = || {
        format!(
            "{} If the data is gone for good, `holdfast accept-loss` goes on without it, and it \
             reads as errors until it is rewritten.",
            bring_back()
        )
    };
    match verdict {
        Verdict::BehindGateway => status.critical(
            stalled("a gateway was told of saved writes that no answering copy has"),
            or_accept(),
        ),
        Verdict::GoneBack => status.critical(
            stalled("too few copies answer, and those have gone back to before writes that they had saved"),
            format!(
                "Their drives lie about flushes, or were restored from images, or another copy of \
                 each has later writes: if so, start those instead. {} Or start them all and run \
                 `holdfast accept-loss --all --keep-old-data`. That keeps all that they hold, and \
                 gives up every write that was saved since: those blocks then read as older data.",
                or_accept()
            ),
        ),
        Verdict::BehindWithHolder => status.critical(
            stalled("its counted copies have lost saved writes, which a copy that was away has"),
            "`holdfast accept-loss --all --keep-old-data` goes on from that copy. It undoes whatever \
             the others have taken since they lost those writes. Their drives lie about flushes, or were \
             restored from images.",
        ),
        Verdict::TooFewVotes if groups.iter().any(|&it| has_outdated_data(view, it)) => status.critical(
            stalled("too few copies answer to prove that they have every saved write"),
            format!(
                "{} But if the drives that answer are originals, whose duplicates have run in their \
                 place, start them all and run `holdfast accept-loss --all --keep-old-data`. That \
                 keeps all that they hold, and gives up every write that was saved on the duplicates: \
                 those blocks then read as older data.",
                or_accept()
            ),
        ),
        Verdict::TooFewVotes => status.critical(
            stalled("too few copies answer to prove that they have every saved write"),
            or_accept(),
        ),
        Verdict::NewestIsDamaged => status.critical(
            stalled("the last writes are damaged on every copy that has them"),
            "`holdfast trust-survivor` goes on without them. If they were saved, and have rotted on \
             every copy, their blocks then read as older data: have the guests check their files, \
             or restore those volumes. The same holds if a drive was restored from an image.",
        ),
        Verdict::OldCopyAndWitness => status.critical(
            stalled(
                "no counted copy answers, but an old copy and a witness have every saved write \
                 between them",
            ),
            format!(
                "{} If they are dead, run `holdfast trust-survivor --all`, which joins the two. \
                 Nothing is lost, unless a surviving drive was restored from an image.",
                bring_back()
            ),
        ),
        Verdict::LoneSurvivor => status.critical(
            stalled("one counted copy is left, and alone it cannot prove that it is up to date"),
            format!(
                "{} If they are dead, run `holdfast trust-survivor --all`. Nothing is lost, unless \
                 a surviving drive was restored from an image; only then use `holdfast accept-loss`.",
                bring_back()
            ),
        ),
        Verdict::AwaitsDrive => status.critical(
            stalled("a drive that may have the last saved writes is there, but cannot be used yet"),
            bring_back(),
        ),
        Verdict::Unheard => status.critical(stalled("no counted copy is reporting"), or_accept()),
        Verdict::MapWentBackwards => status.critical(
            stalled("the map is older than the drives"),
            "Run `holdfast map rebuild`, or start etcd on its newest data.",
        ),
        Verdict::TailInDoubt => status.critical(
            stalled(
                "the last writes before a power cut are torn or damaged on every drive that \
                 answers, and only a missing drive can tell whether they were saved",
            ),
            format!(
                "{} If they are gone for good, `holdfast drain --give-up-blocks` gives them up. That loses nothing, \
                 unless a saved write has rotted on all the others.",
                bring_back()
            ),
        ),
        Verdict::SurvivorIsDamaged => status.critical(
            stalled("some of the last writes are damaged on every copy that is left. The rest may be read"),
            format!(
                "{} If they are gone for good, `holdfast drain --give-up-blocks` gives them up. The damaged blocks \
                 then read as errors until they are rewritten.",
                bring_back()
            ),
        ),
        Verdict::NoSecondCopy => status.critical(
            stalled("the data is safe, and may be read, but there is no second copy to write to"),
            format!(
                "{} Or add a drive in a rack other than the survivor's.{}",
                bring_back(),
                match view.pools().any(outages::would_a_drain_help) {
                    true => {
                        " Racks that have lost power are waited for; if they will not return, \
                         `holdfast drain` ends the wait."
                    }
                    false => "",
                }
            ),
        ),
        Verdict::NeedsManager => status.critical(
            stalled("a change of members is waiting for a manager"),
            "Check that the servers reach most of the managers, and that those reach etcd.",
        ),
        Verdict::PeeringWithoutRoom => {
            let drives = groups.iter().flat_map(|id| short_of_room(view, &view.map.groups[id]));
            status.warn(
                format!(
                    "The copies of {named} are agreeing on a new epoch, and may be waiting for room \
                     on {}.",
                    losses::name(view, BTreeSet::from_iter(drives))
                ),
                "This should take well under a second. If it lasts, bring back any copy that is \
                 missing, or delete a volume that has data there.",
            );
        }
        Verdict::Peering => status.warn(
            format!("The copies of {named} are agreeing on a new epoch."),
            "This should take well under a second. If it lasts, read the servers' logs.",
        ),
        Verdict::OneWholeCopy => status.warn(
            format!("Only one whole copy is left of {named}. Guests are served."),
            format!("Do not stop that copy's server until another has caught up. {}", bring_back()),
        ),
        Verdict::CopyLeftAlone => status.warn(
            format!("A copy with newer writes is left out of {named}. Guests are served."),
            "It is rebuilt on another drive.",
        ),
        Verdict::LeftAloneWithNoOtherDrive => status.warn(
            format!("A copy with newer writes is left out of {named}, and cannot be rebuilt. Guests are served."),
            "No other drive in a third rack can take it. Add one, or let that copy be overwritten \
             with `holdfast accept-loss --discard-newer --all`.",
        ),
        Verdict::CopyMissing => status.warn_of_consequence(
            format!("A copy is missing from {named}. Guests are served."),
            format!("{} Otherwise it is rebuilt on another drive.", bring_back()),
        ),
        Verdict::FullOfOldCopies => status.warn(
            format!("A copy is missing from {named}, and too many old ones are listed for another to be added. Guests are served."),
            format!("{} If they are gone for good, `holdfast drain` gives them up.", bring_back()),
        ),
        Verdict::NowhereToRebuild => status.warn_of_consequence(
            format!("A copy is missing from {named}, and cannot be rebuilt. Guests are served."),
            format!("{} Or add drives: none in a third rack has room to spare.", bring_back()),
        ),
        Verdict::WaitingForRoom => status.warn(
            format!("A copy is catching up on a nearly full drive in {named}. Guests are served."),
            "It stops rather than take the room that guests need. Add drives, or delete volumes.",
        ),
        Verdict::CatchingUp => status.warn(
            format!("A copy is catching up in {named}. Guests are served."),
            "Wait. If it makes no progress, check that its drive can be reached.",
        ),
        Verdict::KeepsOldCopy => status.warn(
            format!("An old copy is kept in {named}, because it may have blocks that the others lack."),
            format!("{} If it is gone for good, `holdfast remove --give-up-blocks` gives it up.", bring_back()),
        ),
        Verdict::KeepsFailedReader => status.warn(
            format!("A spare copy is kept in {named}, because its drive fails to read blocks that the others lack."),
            "It goes once those blocks have been read or rewritten. `holdfast remove --give-up-blocks` gives them up.",
        ),
        Verdict::WaitsForLimper => status.warn(
            format!(
                "Writes to {named} wait for a limping copy, until a standby can take its place as a \
                 witness."
            ),
            "If that lasts, the standbys are down, limping or full. Bring one back, or mend or stop \
             what limps.",
        ),
        Verdict::OnProbation => status.warn(
            format!("A limping copy is left out of {named}. Guests are served."),
            "It is counted again once it has kept up for a while, or else rebuilt elsewhere.",
        ),
        Verdict::Excused => status.warn(
            format!("A copy is in maintenance in {named}. Guests are served."),
            "Run `holdfast maintenance end` when the work is done, and it catches up.",
        ),
        Verdict::Unsettled => {
            status.warn(format!("A change of members is finishing in {named}."), "Wait.");
        }
        Verdict::Healthy => {}
    }
}

/// Advice on the members that are not up, or that their group cannot reach.
fn bring_back(view: View, groups: &[GroupId]) -> String {
    let (mut drives, mut left_alone) = (BTreeSet::new(), BTreeSet::<DriveId>::new());
    for id in groups {
        let group = &view.map.groups[id];
        let members = group.members.iter().map(|member| member.drive);
        // Nobody should give up a stalled group's data while one of its witnesses is only switched off.
        let witnesses = group.pure_standbys().filter(|&drive| group.may_hold_blocks(drive));
        let witnesses = witnesses.filter(|_| !view.is_serving(group));
        drives.extend(members.chain(witnesses).filter(|&drive| !view.is_up(drive)));
        if let Some(Doubt::Awaits(drive)) = loss::doubt(view, group) {
            drives.insert(drive);
            left_alone.extend(loss::is_left_alone(view, group, drive).then_some(drive));
        }
        if let Some(
            Stall::TooFewVotes { missing, .. }
            | Stall::NoSecondCopy { missing, .. }
            | Stall::TailInDoubt { missing }
            | Stall::SurvivorIsDamaged { missing, .. },
        ) = view.stall(*id)
        {
            drives.extend(missing);
            left_alone.extend(missing.iter().filter(|&&it| loss::is_left_alone(view, group, it)));
        }
    }
    let mut by_advice = BTreeMap::<_, Vec<_>>::new();
    for (id, drive) in drives.into_iter().filter_map(|id| Some((id, view.map.drives.get(&id)?))) {
        let advice = match view.condition(id) {
            DriveCondition::Up if left_alone.contains(&id) => {
                "Run `holdfast accept-loss --discard-newer --all`, so that use can be made of"
            }
            DriveCondition::Up => "Check the network around",
            DriveCondition::Starting => "Wait for",
            DriveCondition::Hung => "Restart the server of",
            _ if loss::restart_may_cure(view, id) => "Restart the server of",
            _ => "Bring back",
        };
        by_advice
            .entry(advice)
            .or_default()
            .push(format!("{id} ({}:{})", drive.server, drive.slot));
    }
    if by_advice.is_empty() {
        return "Check the network between the servers.".to_owned();
    }
    let sentences = by_advice.iter().map(|(advice, it)| format!("{advice} {}.", some("drive", it)));
    sentences.collect::<Vec<_>>().join(" ")
}

fn victims(view: View, groups: &[GroupId]) -> String {
    match affected::by_groups(view.map, &groups.iter().copied().collect()).volumes.as_slice() {
        [] => String::new(),
        names => format!(" This stalls {}.", some("volume", names)),
    }
}
