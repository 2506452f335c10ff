//! Counts the starts of drives and of gateways' lanes.
//!
//! Invariant: a count never falls, and is in etcd before anyone is told it. A lane's is also announced
//! first, so no map that lacks it can be confirmed, and give it out again. A gateway's
//! tenure ends whenever it starts with another shared memory, even one that it has had before.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_map::{GroupRecord, LaneId, ShardId};
use holdfast_wire::control::{
    Enrolment, FromManager, GatewayInfo, Incarnation, Past, Stall, Standing, Tenure,
};

use super::{Step, pools, spellings};
use crate::fleet::View;
use crate::mirror::{
    DriveRecord, Edit, GatewayRecord, LaneStart, Mirror, Record, Saving, TenureRecord,
};

const BOOTS_REMEMBERED: usize = 16;
/// They go in one transaction, which etcd limits.
const NEIGHBOURS_AT_ONCE: usize = 16;

pub fn enrol(view: View, shard: ShardId, enrolment: &Enrolment) -> Step<FromManager> {
    let map = view.map;
    if let Some(why) =
        spellings::objection(map, enrolment).or_else(|| pools::objection(map, shard, enrolment))
    {
        return Step::Done(FromManager::NotEnrolled { nonce: enrolment.nonce, why });
    }
    let known = map.drives.get(&enrolment.drive);
    let mut record = DriveRecord::enrolling(shard, enrolment, known);
    if known.is_none() {
        let in_slot = map
            .drives
            .iter()
            .filter(|(_, it)| it.shard.server == shard.server && it.slot == record.slot);
        record.replaces = Vec::from_iter(in_slot.map(|(&id, it)| (id, it.starts))).into();
    }
    // Only a new start may move the drive, so a late message cannot move it back.
    let Some(known) = known.filter(|known| known.starts >= record.starts) else {
        let mut neighbours = readdress_neighbours(map, shard, enrolment);
        let edit = neighbours.by_ref().take(NEIGHBOURS_AT_ONCE).fold(Edit::default(), Edit::and);
        // The start is counted with the last of them, so that it stays new until all have moved.
        return Step::Edit(match neighbours.next() {
            Some(_) => edit,
            None => map.put(Record::Drive(enrolment.drive, record)).and(edit),
        });
    };
    let groups = map.groups_listing(enrolment.drive).chain(enrolment.groups.iter().copied());
    let routes = map.routes(groups.collect());
    Step::Done(FromManager::Enrolled {
        nonce: enrolment.nonce,
        drive: enrolment.drive,
        starts: known.starts,
        standing: standing(view, known, enrolment),
        marks: view.fleet.marks.only_of(routes.iter().map(|it| &it.record)).into(),
        routes,
        versions: map.version_vector(&Vec::from_iter(enrolment.map_versions.iter())),
    })
}

/// A drive that is let in for another is outdated and has no vote, so a stale report here risks no wrong answer.
fn standing(view: View, known: &DriveRecord, said: &Enrolment) -> Standing {
    let needs_original = |group: &GroupRecord| match view.stall(group.id) {
        _ if group.is_new() || !group.may_hold_blocks(said.drive) => false,
        // A lone survivor overwrites its recruit, and a displaced drive may have saved writes that its copy lacked.
        Some(Stall::NoSecondCopy { survivor, .. }) if said.is_duplicate => !view.is_up(*survivor),
        _ => !view.is_serving(group),
    };
    let mut groups = view.map.groups_listing(said.drive).map(|id| &view.map.groups[&id]);
    // Two that start together can count the same start. A neighbour's start can change only the address.
    let was_elsewhere = known.medium.is_some_and(|it| !it.is(said.medium))
        || known.starter.differs_from(*said.starter)
        || (said.starts < known.starts && known.address.ip() != said.address.ip());
    let makes_way = match *said.past {
        Past::VouchedFor => false,
        Past::Recorded => was_elsewhere,
        Past::Unrecorded => was_elsewhere && said.starts < known.starts,
    };
    match said.is_duplicate || makes_way {
        true if groups.any(needs_original) => Standing::OriginalIsNeeded,
        _ if was_elsewhere && !said.is_duplicate => Standing::Displaced,
        _ => Standing::Clear,
    }
}

/// A shard has one address. A dead drive never enrols again, and if its routes kept the old address
/// then peers would look for the whole shard there.
fn readdress_neighbours(
    map: &Mirror,
    shard: ShardId,
    &Enrolment { drive, address, .. }: &Enrolment,
) -> impl Iterator<Item = Edit> {
    let drives = map.placements.drives_of(shard.server).iter().map(|id| (id, &map.drives[id]));
    let neighbours = drives.filter(move |(id, it)| it.shard == shard && **id != drive);
    neighbours.filter(move |(_, it)| it.address != address).map(move |(&id, old)| {
        map.put(Record::Drive(id, DriveRecord { address, moves: old.moves + 1, ..old.clone() }))
    })
}

pub fn start_lane(map: &Mirror, lane: LaneId, nonce: u64, info: &GatewayInfo) -> Step<FromManager> {
    let known = map.gateways.get(&lane.gateway);
    let mut starts = known.map_or(BTreeMap::new(), |gateway| gateway.starts.clone());
    let tenure = known.map(GatewayRecord::tenure).unwrap_or_default();
    let is_given = |given: &&LaneStart| given.nonce == nonce && given.start >= tenure.since;
    if let Some(given) = starts.get(&lane.index).filter(is_given) {
        return Step::Done(FromManager::LaneStarted {
            nonce,
            start: given.start,
            tenure,
            revision: map.version().map_or(map.revision, |version| version.revision),
        });
    }
    let start = starts.values().map(|given| given.start).max().unwrap_or(0) + 1;
    starts.insert(lane.index, LaneStart { nonce, start });
    let tenures = tenures_after(known, info, start);
    // A rebuilt map counts starts from above any that can have been given.
    let is_only_a_start = known.is_some_and(|it| {
        let incarnation = info.incarnation;
        !*it.is_removed
            && *it.is_upgraded
            && it.tenures == tenures
            && GatewayInfo { incarnation, ..it.info.clone() } == *info
    });
    let record = GatewayRecord {
        info: info.clone(),
        starts,
        tenures,
        is_removed: false.into(),
        is_upgraded: true.into(),
    };
    let edit = map.put(Record::Gateway(record));
    Step::Edit(if is_only_a_start { edit.saved(Saving::Never) } else { edit })
}

fn tenures_after(
    known: Option<&GatewayRecord>,
    info: &GatewayInfo,
    start: u64,
) -> Vec<TenureRecord> {
    let Incarnation { boot, memory, uptime } = info.incarnation;
    let mut tenures = known.map_or(Vec::new(), |it| it.tenures.clone());
    // Release 1 could keep its memory on a disk, from which it must now be moved.
    let is_unchanged = known.is_some_and(|it| it.info.host == info.host || !*it.is_upgraded)
        && tenures.last().is_some_and(|it| (it.boot, it.memory) == (boot, memory));
    if is_unchanged {
        return tenures;
    }
    let unknown_before = match tenures.extract_if(.., |it| it.boot == boot).last() {
        Some(earlier) if earlier.memory == memory => earlier.tenure.unknown_before,
        Some(_) => uptime,
        None => Duration::ZERO,
    };
    tenures.push(TenureRecord { boot, memory, tenure: Tenure { since: start, unknown_before } });
    tenures.split_off(tenures.len().saturating_sub(BOOTS_REMEMBERED))
}
