//! Where a manager checks what a gateway says, before anything else sees it.
//!
//! Invariant: only this file can make a [`Vetted`] value, and the fleet and the tasks take nothing else
//! from a lane. Each message is taken apart field by field, so a new field does not compile until it
//! has been considered here. What passes is bounded in size by what the gateway has been granted.

use std::collections::BTreeMap;
use std::ops::Deref;

use holdfast_block::{GroupId, VolumeId};
use holdfast_map::{AttachmentId, Deposed, GatewayId, LaneId, MapReceipt};
use holdfast_wire::control::{
    GatewayInfo, LaneReport, Sequel, ToManager, VolumeReport, VolumeState,
};
use holdfast_wire::traffic::{Traffic, VolumeTraffic};

use crate::decide::checks::check_name;
use crate::mirror::{Mirror, Orphans};

/// As in a certificate.
const LONGEST_NAME: usize = 64;
/// These words end up in every status, and on operators' terminals.
const LONGEST_FAILURE: usize = 1024;
/// With one list of grants. The lane asks for the rest in its next report.
pub const MOST_ROUTES: usize = 16_384;
/// Likewise. It hears of the rest once it has forgotten some.
pub const MOST_DEPOSED: usize = 4096;
/// Another manager may have granted a lane volumes that this one's mirror has yet to show.
pub const MOST_EARLY_VOLUMES: usize = 16;

pub struct Vetted<T>(T);

impl<T> Vetted<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Vetted<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Receipts are still to be checked, since a genuine one can put the map itself in doubt.
pub enum FromLane {
    Start {
        nonce: u64,
        gateway: Vetted<GatewayInfo>,
        receipt: Option<MapReceipt>,
        old_guests: Vetted<Orphans>,
    },
    Report(Vetted<Report>),
}

pub struct Report {
    /// It counts only as one gateway's word among all the busy ones'.
    pub backlog: holdfast_wire::control::Backlog,
    pub start: u64,
    /// It decides only whether the lane is sent its own grants again.
    pub revision: u64,
    pub receipt: Option<MapReceipt>,
    /// The lane's own, and a few that count only if the map comes to say that they are.
    pub volumes: BTreeMap<VolumeId, VolumeReport>,
    /// Only those that the map lists as this gateway's.
    pub forgotten: Vec<AttachmentId>,
    /// Likewise.
    pub still_run: Vec<AttachmentId>,
    pub lost_groups: Vec<GroupId>,
    pub unreached: Vec<holdfast_map::ServerId>,
    pub traffic: Traffic,
    /// It decides only what becomes of the lane's own last report.
    pub sequel: Sequel,
}

/// The error is for the audit log.
pub fn vet(map: &Mirror, lane: LaneId, message: ToManager) -> Result<FromLane, &'static str> {
    match message {
        _ if lane.index >= LaneId::MOST => Err("no gateway has that many lanes"),
        ToManager::StartLane { nonce, gateway, receipt, old_guests } => {
            let old_guests = vet_old_guests(lane, old_guests);
            Ok(FromLane::Start { nonce, gateway: vet_gateway(lane, gateway)?, receipt, old_guests })
        }
        ToManager::LaneReport(report) => Ok(FromLane::Report(vet_report(map, lane, report)?)),
        _ => Err("no gateway may send that"),
    }
}

fn vet_gateway(lane: LaneId, info: GatewayInfo) -> Result<Vetted<GatewayInfo>, &'static str> {
    let GatewayInfo { name, host: _, incarnation: _, lanes, socket_dir } = &info;
    // Anyone can find a second text with the same id, so the transport compares it with the
    // certificate's too.
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let is_name = name.len() <= LONGEST_NAME && name.bytes().all(is_plain);
    if !is_name || GatewayId::named(name) != lane.gateway {
        return Err("that is not its name");
    } else if !(lane.index + 1..=LaneId::MOST).contains(lanes) {
        return Err("it cannot have that number of lanes");
    } else if !GatewayInfo::suits_a_uri(socket_dir.as_bytes()) {
        return Err("its directory of sockets is too long, or has odd characters");
    }
    Ok(Vetted(info))
}

/// This also drops the readers of snapshots, whose names no volume can have.
fn vet_old_guests(lane: LaneId, said: Vec<(String, VolumeId)>) -> Vetted<Orphans> {
    let deposed = |volume| Deposed::local(AttachmentId::any_of_release_1(volume), lane.gateway);
    let named =
        said.into_iter().take(MOST_DEPOSED).filter(|it| check_name(&it.0, "volume").is_ok());
    Vetted(named.map(|(name, volume)| (name, deposed(volume))).collect())
}

/// More servers than a rack has.
const MOST_UNREACHED: usize = 64;

fn vet_report(
    map: &Mirror,
    lane: LaneId,
    report: LaneReport,
) -> Result<Vetted<Report>, &'static str> {
    let LaneReport {
        start,
        revision,
        receipt,
        volumes: said,
        forgotten,
        still_run,
        mut lost_groups,
        unreached,
        traffic,
        sequel,
        backlog,
    } = report;
    let Traffic { per_second: _, commits_per_second: _, commits, busiest, slow_commits } = &traffic;
    if !commits.is_sound() || busiest.len() > Traffic::MOST_BUSIEST {
        return Err("its figures of traffic are too long");
    }
    // These are only shown, and only while the map says that the volume is the lane's.
    for VolumeTraffic { volume: _, per_second: _, commit_p99: _, stalled_for: _ } in busiest {}
    let own = slow_commits.iter().copied().filter(|it| map.is_granted(lane, it.0));
    let mut one_each = BTreeMap::new();
    one_each.extend(own);
    let traffic = Traffic { slow_commits: one_each.into_iter().collect(), ..traffic };
    lost_groups.truncate(MOST_ROUTES);
    lost_groups.shrink_to_fit();

    let [forgotten, still_run] = [forgotten, still_run].map(|ids| {
        let ids = ids.into_iter().take(MOST_DEPOSED);
        ids.filter(|&id| map.is_deposed_at(lane.gateway, id)).collect()
    });
    let (mut volumes, mut strangers) = (BTreeMap::new(), 0);
    for report in said {
        let is_granted = map.is_granted(lane, report.volume);
        strangers += usize::from(!is_granted);
        if is_granted || strangers <= MOST_EARLY_VOLUMES {
            volumes.entry(report.volume).or_insert_with(|| vet_volume(report));
        }
    }
    Ok(Vetted(Report {
        start,
        revision,
        receipt,
        volumes,
        forgotten,
        still_run,
        lost_groups,
        unreached: unreached.iter().copied().take(MOST_UNREACHED).collect(),
        traffic,
        sequel: *sequel,
        backlog: *backlog,
    }))
}

fn vet_volume(mut report: VolumeReport) -> VolumeReport {
    let VolumeReport {
        volume: _,
        // These are only shown to operators, or compared with the volume's record.
        generation: _,
        size_bytes: _,
        clients: _,
        remote_clients: _,
        // Any guest of the volume could make these true.
        is_writing: _,
        has_two_machines: _,
        // What the gateway may ask for with these depends on the record when the task edits it.
        has_opened: _,
        vacated_below: _,
        left_jointly: _,
        parents: _,
        serial: _,
        step: _,
        state,
    } = &mut report;
    match state {
        VolumeState::Failed(why) => {
            let start = why.chars().take(LONGEST_FAILURE);
            *why = start.filter(|it| !it.is_control()).collect();
        }
        VolumeState::Waiting
        | VolumeState::Doubted
        | VolumeState::Serving
        | VolumeState::StoppedForSpace
        | VolumeState::QueueBroken(_)
        | VolumeState::ShortOfMemory => {}
    }
    report
}
