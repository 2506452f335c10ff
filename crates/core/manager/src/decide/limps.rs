//! Takes what limps off the commit path, lets it back after its probation, or gives up on it.
//!
//! Invariant: at most one copy of a group is on probation, and only while two others in different
//! racks are counted. In all, no more drives are out than the largest rack has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, MIN_COUNTED, Member};
use holdfast_wire::control::Headroom;

use crate::fleet::View;
use crate::limps::{Finding, WINDOW};
use crate::mirror::{Edit, Limp, Limper, Mirror, Notices, Record};
use crate::{COPIES, Config};

/// Whoever has come back this often, only to limp again, has a limp that a probation does not show.
const MOST_RELAPSES: u32 = 4;
/// It is rebuilt elsewhere. If it cannot be, it stays out for this many probations.
const CHRONIC_PROBATIONS: u32 = 32;
/// A path that is avoided carries nothing to judge it by, so it is left alone this many probations,
/// and twice as many after each relapse.
const PATH_PROBATIONS: u32 = 30;
/// The same goes for a drive whose copies have all been rebuilt elsewhere because it kept limping.
const EMPTIED_FOR: Duration = Duration::from_secs(24 * 3600);
const MOST_PATHS: usize = 256;
/// A probation is cut short for the sake of a limp that is this many times as grave. None begins beside
/// one that is half that, so that managers who measure a little differently do not undo each other's work.
const GRAVER: u32 = 4;

/// Adds the newly convicted to the notices, and removes those that have served their probation.
pub fn review_notices(view: View, config: &Config) -> Option<Edit> {
    let (map, heard) = (view.map, &view.fleet.limps);
    if heard.is_congested() {
        return None;
    }
    let mut limps = map.notices.limps.clone();
    limps.retain(|&limper, _| !time_left(view, config, limper).is_zero());
    limps.retain(|&limper, limp| {
        limp.relapses >= MOST_RELAPSES || !is_in_the_way(view, limper, GRAVER)
    });
    limps.retain(|&limper, limp| limp.relapses >= MOST_RELAPSES || !bars_a_detour(view, limper));
    let mut quota = None;
    for &Finding { limper, evidence, .. } in heard.convicted(map) {
        if !is_covered(map, &map.notices.limps, limper)
            && !is_covered(map, &limps, limper)
            && !limps.keys().any(|&noted| is_path_from(map, limper, noted))
            && !is_in_the_way(view, limper, GRAVER / 2)
            && quota.get_or_insert_with(|| Quota::left(map, &limps)).take(map, limper)
        {
            let last = heard.probation(limper);
            let relapses = last.map_or(0, |probation| probation.relapses.saturating_add(1));
            limps.retain(|&noted, _| {
                !limper.explains(map, noted) && !is_path_from(map, noted, limper)
            });
            limps.insert(limper, Limp { evidence, relapses });
        }
    }
    (limps != map.notices.limps)
        .then(|| map.put(Record::Notices(Notices { limps, ..map.notices.clone() })))
}

/// Whether some group waits for a limper that is `times` as grave, and could do without that one instead.
/// A group can spare only one copy. Once it has left the other out, this one may be convicted again.
fn is_in_the_way(view: View, limper: Limper, times: u32) -> bool {
    let (map, heard) = (view.map, &view.fleet.limps);
    let least = heard.last_known_gravity(map, limper) * times;
    let is_graver = |other| {
        !limper.explains(map, other)
            && map.notices.limps.contains_key(&other)
            && heard.gravity(map, other) > Some(least)
    };
    let waits_for_worse = |group: &GroupRecord, own| {
        let others = || group.counted().filter(move |&it| it != own);
        others().count() >= MIN_COUNTED
            && group.on_probation.is_none_or(|it| it == own)
            && others().flat_map(|it| map.limpers_over(it)).any(is_graver)
    };
    let mut drives = map.drives_of(limper);
    drives.any(|own| map.groups_on(own).any(|id| waits_for_worse(&map.groups[&id], own)))
}

/// Whether some group waits over a far graver slow path, which only its copy on this limper could lead it around.
/// Until that one leads, no second rack may time the path's server. One that is still late stays out.
fn bars_a_detour(view: View, limper: Limper) -> bool {
    let (map, heard) = (view.map, &view.fleet.limps);
    let least = heard.last_known_gravity(map, limper) * GRAVER;
    let waits_over_worse = |group: &GroupRecord, own| {
        let from = map.rack_id(group.primary);
        let servers = group.counted().filter_map(|it| map.server_of(it));
        let mut paths = servers.map(|server| Limper::Path { from, server });
        group.on_probation == Some(own)
            && !group.counts(own)
            && !map.leads_over_a_slow_path(group, own)
            && paths.any(|it| {
                map.notices.limps.contains_key(&it) && heard.gravity(map, it) > Some(least)
            })
    };
    let mut drives = map.drives_of(limper);
    !heard.is_still_late(map, limper)
        && drives.any(|own| map.groups_on(own).any(|id| waits_over_worse(&map.groups[&id], own)))
}

/// For how much longer it must do well before it is trusted again.
pub fn time_left(view: View, config: &Config, limper: Limper) -> Duration {
    let map = view.map;
    let relapses = map.notices.limps.get(&limper).map_or(0, |limp| limp.relapses);
    let probation = view.fleet.limps.probation(limper).filter(|it| it.relapses == relapses);
    let is_chronic = relapses >= MOST_RELAPSES;
    let was_given_up =
        is_chronic || probation.is_some_and(|it| it.clean_since - it.began >= grace(config));
    let length = match limper {
        Limper::Path { .. } => {
            config.probation.saturating_mul(PATH_PROBATIONS << relapses.min(MOST_RELAPSES))
        }
        _ if was_given_up && is_emptied(map, limper) => EMPTIED_FOR,
        _ if is_chronic => config.probation.saturating_mul(CHRONIC_PROBATIONS),
        _ => config.probation,
    };
    length.saturating_sub(probation.map_or(Duration::ZERO, |it| view.now - it.clean_since))
}

pub fn is_emptied(map: &Mirror, limper: Limper) -> bool {
    map.drives_of(limper).all(|drive| map.load(drive) == 0)
}

/// A drive or a path needs no notice of its own while its server has one.
pub fn is_covered(map: &Mirror, limps: &BTreeMap<Limper, Limp>, limper: Limper) -> bool {
    limps.keys().any(|noted| noted.explains(map, limper))
}

/// The paths from a limping server's rack may get its blame.
fn is_path_from(map: &Mirror, path: Limper, limper: Limper) -> bool {
    let (Limper::Path { from, .. }, Limper::Server(_)) = (path, limper) else { return false };
    map.drives_of(limper).any(|drive| map.rack_id(drive) == from)
}

/// How much more may be added to the notices. Drives without copies do not count.
struct Quota {
    out: BTreeSet<DriveId>,
    most_drives: usize,
    paths: usize,
}

impl Quota {
    fn left(map: &Mirror, limps: &BTreeMap<Limper, Limp>) -> Self {
        let is_used = |drive: &DriveId| map.load(*drive) > 0;
        let mut racks = BTreeMap::<_, usize>::new();
        for drive in map.drives.keys().copied().filter(is_used) {
            *racks.entry(map.rack(drive)).or_default() += 1;
        }
        Self {
            out: limps.keys().flat_map(|&it| map.drives_of(it)).filter(is_used).collect(),
            most_drives: racks.into_values().max().unwrap_or(0),
            paths: limps.keys().filter(|it| matches!(it, Limper::Path { .. })).count(),
        }
    }

    /// Says whether there was room for it.
    fn take(&mut self, map: &Mirror, limper: Limper) -> bool {
        if let Limper::Path { .. } = limper {
            self.paths += 1;
            return self.paths <= MOST_PATHS;
        }
        let is_new = |drive: &DriveId| map.load(*drive) > 0 && !self.out.contains(drive);
        let drives: Vec<_> = map.drives_of(limper).filter(is_new).collect();
        let fits = self.out.len() + drives.len() <= self.most_drives;
        self.out.extend(drives.into_iter().filter(|_| fits));
        fits
    }
}

/// The member that the group should do without. Maintenance comes first, since it is soon over.
pub fn on_probation(view: View, group: &GroupRecord) -> Option<DriveId> {
    let map = view.map;
    let members = || group.members.iter().map(|member| member.drive);
    let can_be_spared = |drive| {
        let others: Vec<_> = group.counted().filter(|&other| other != drive).collect();
        group.member(drive).is_some()
            && group.suffices(&others)
            && !members().any(|drive| map.is_in_maintenance(drive))
    };
    let successors = members().filter(|&drive| takes_over_probation(view, group, drive));
    let mut candidates = successors.chain(group.on_probation).chain(members());
    candidates.find(|&drive| map.is_limping(drive) && can_be_spared(drive))
}

/// A copy on probation is called back when another fails the group. If that one limps too, it goes out
/// instead, or the first would be dropped only to be called back again. A far graver limp still goes first.
fn takes_over_probation(view: View, group: &GroupRecord, drive: DriveId) -> bool {
    let Some(present) = group.on_probation else { return false };
    let since = |drive| group.member(drive).and_then(|it| it.counted_since);
    let gravity = |drive| {
        let of = |limper| view.fleet.limps.last_known_gravity(view.map, limper);
        view.map.limpers_over(drive).map(of).max().unwrap_or_default()
    };
    since(drive).is_some_and(|it| Some(it) < since(present))
        && gravity(present) <= gravity(drive) * GRAVER
}

/// Whether the group's copy on this drive is on a probation that is not worth waiting for, so that it
/// is rebuilt elsewhere. A drive without headroom cannot catch up, however well it does.
pub fn is_given_up(view: View, config: &Config, group: &GroupRecord, drive: DriveId) -> bool {
    let has_run_out = |limper| {
        let Some(notice) = view.map.notices.limps.get(&limper) else { return false };
        let probation = view.fleet.limps.probation(limper);
        let present = probation.filter(|it| it.relapses == notice.relapses);
        notice.relapses >= MOST_RELAPSES
            || present.is_some_and(|it| view.now - it.began >= grace(config))
    };
    group.on_probation == Some(drive)
        && (view.map.is_leaving(drive)
            || view.headroom(drive) != Headroom::Enough
            || (!view.fleet.limps.is_congested() && view.map.limpers_over(drive).any(has_run_out)))
}

/// As long as for a drive that is away, but long enough to pass a probation in.
pub fn grace(config: &Config) -> Duration {
    config.rebuild_grace.max(WINDOW.saturating_add(config.probation).saturating_mul(2))
}

/// Only the primary talks to the other copies, so a slow path between two of them costs nothing
/// once the third leads. The primary hands over to the first member by itself.
pub fn avoid_slow_paths(map: &Mirror, group: &mut GroupRecord) {
    let is_clear = |drive| !map.leads_over_a_slow_path(group, drive);
    // A copy that has been dropped for a slow path may never catch up over it.
    let is_settled = group.members.len() == COPIES && group.excused.is_empty();
    if is_clear(group.members[0].drive) || !is_settled {
        return;
    }
    let may_lead = |member: &Member| group.counts(member.drive) && is_clear(member.drive);
    if let Some(position) = group.members.iter().position(may_lead) {
        group.members.swap(0, position);
    }
}
