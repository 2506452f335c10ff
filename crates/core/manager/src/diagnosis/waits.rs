//! Names the guests and the commands that are waiting, and what each waits for.
//!
//! Invariant: it goes by who says that it waits, and not by a list of known faults. So a wait is named
//! even when every group and drive is well. A command's wait is a note, since most last a moment.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::Duration;

use holdfast_block::GroupId;
use holdfast_map::{GatewayId, RateLimits};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control;
use holdfast_wire::traffic::VolumeTraffic;

use super::attachments::{awaited_by_destination, awaited_by_handover};
use super::some;
use crate::api::{DriveCondition, Status, VolumeState};
use crate::decide::{affected, lookup, states};
use crate::fleet::View;
use crate::mirror::VolumeRecord;

/// Far longer than any failover.
const LONG: Duration = Duration::from_secs(10);

pub fn examine(view: View, status: &mut Status) {
    examine_guests(view, status);
    examine_queues(view, status);
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for volume in view.map.volumes_by_name() {
        let (name, history) = (&volume.spec.name, &volume.history);
        for snapshot in
            history.snapshots.iter().rev().take_while(|it| it.top() >= history.sealed_below)
        {
            let cause = match &history.sealing {
                _ if volume
                    .spec
                    .second_home()
                    .is_some_and(|it| it.from <= Some(snapshot.top())) =>
                {
                    "the volume's move to end".to_owned()
                }
                Some(sealing) if snapshot.top() < history.vacated_below => {
                    format!("{} to seal what was written before", some("group", &sealing.groups))
                }
                _ => format!("{} to save what was written before", gateway(view, volume)),
            };
            waits.entry(("snapshot", cause)).or_default().push(format!("{name}@{}", snapshot.name));
        }
        if let Some(moving) = volume.moving() {
            let cause = crate::decide::jobs::awaited_by_move(view, volume, moving);
            waits.entry(("moving volume", cause)).or_default().push(name.clone());
        }
        for cause in awaited_by_commands(view, volume) {
            waits.entry(("volume", cause)).or_default().push(name.clone());
        }
    }
    for intent in view.map.intents.values() {
        let cause = || ("volume", "enough drives to save its creation".to_owned());
        intent
            .promise
            .iter()
            .for_each(|it| waits.entry(cause()).or_default().push(it.name.clone()));
    }
    for (id, purge) in &view.map.purges {
        let cause = format!("{} to erase the data", some("group", &purge.groups));
        waits.entry(("deleted volume", cause)).or_default().push(id.to_string());
    }
    let unscrubbed = status.unscrubbed(status.scrub_round);
    for drive in unscrubbed.filter(|it| it.condition == DriveCondition::Up) {
        let cause = format!("scrub {} to finish", status.scrub_round);
        waits.entry(("drive", cause)).or_default().push(format!("{}:{}", drive.server, drive.slot));
    }
    let notes = waits
        .iter()
        .map(|((noun, cause), names)| format!("Waiting for {cause}: {}.", some(noun, names)));
    status.notes.extend(notes.take(super::MOST_PROBLEMS));
}

fn awaited_by_commands(view: View, volume: &VolumeRecord) -> impl Iterator<Item = String> {
    let gateway = || gateway(view, volume);
    let of_gateway = match states::of(view, volume) {
        (VolumeState::Detaching, Some(report)) if report.clients > 0 => {
            Some(format!("the guests on {} to stop, before a detach", gateway()))
        }
        (VolumeState::Detaching, _) => {
            Some(format!("{} to save the last writes, before a detach", gateway()))
        }
        (VolumeState::Waiting, _) => Some(format!("{} to reach every group's primary", gateway())),
        (VolumeState::Unconfirmed, _) => Some(format!("{} to take up a change", gateway())),
        _ => None,
    };
    let is_locked = view.map.lock_on(Subject::Volume(volume.spec.id)).is_some();
    let of_drives = is_locked.then(|| "enough drives to save a change".to_owned());
    let history = &volume.history;
    let of_flattening = (history.may_copy() && volume.is_attached())
        .then(|| format!("{} to copy the parents, in a flattening", gateway()));
    let of_merging = (history.merging.as_ref())
        .map(|it| format!("{} to free the space of old layers", some("group", &it.groups)));
    let of_migration = awaited_by_handover(view, volume).or(awaited_by_destination(view, volume));
    [of_gateway, of_drives, of_migration, of_flattening, of_merging].into_iter().flatten()
}

/// A gateway may serve a volume as its holder, for a guest that is migrating, or as a snapshot's export.
fn examine_guests(view: View, status: &mut Status) {
    let (mut by_cause, mut throttled) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    let stopped = view.map.volumes_by_name().filter(|it| is_stopped_for_space(view, it));
    let stopped = Vec::from_iter(stopped.map(|it| it.spec.name.clone()));
    for (lane, stalled) in view.busiest().filter(|(_, it)| it.stalled_for >= Some(LONG)) {
        let Some(volume) = view.map.served_as(lane.gateway, stalled.volume) else { continue };
        let snapshot = volume.history.exported_as(stalled.volume);
        let name = &volume.spec.name;
        if snapshot.is_none() && stopped.binary_search(name).is_ok() {
            continue;
        } else if snapshot.is_none() && is_throttled(view, volume, stalled) {
            throttled.insert(name);
            continue;
        }
        by_cause
            .entry(why_guests_wait(view, volume, lane.gateway, snapshot.is_some()))
            .or_default()
            .insert(snapshot.map_or(name.clone(), |it| format!("{name}@{}", it.name)));
    }
    for volume in view.map.volumes.values().filter(|it| is_short_of_memory(view, it)) {
        let Some(lane) = view.map.lane_of(volume) else { continue };
        let cause = why_guests_wait(view, volume, lane.gateway, false);
        by_cause.entry(cause).or_default().insert(volume.spec.name.clone());
    }
    if !stopped.is_empty() {
        status.critical(
            format!(
                "The guests of {} are paused or frozen, because a write found no space.",
                some("volume", &stopped)
            ),
            "If a drive is still full, add drives, or delete volumes or snapshots. Guests on vhost-user \
             then go on by themselves. Resume each that QEMU has paused, with `virsh resume` or `cont`.",
        );
    }
    status.stopped_for_space = stopped;
    if !throttled.is_empty() {
        let names = some("volume", &Vec::from_iter(throttled));
        status.notes.push(format!("Some requests of {names} wait long, probably for rate limits."));
    }
    for ((cause, remedy), names) in by_cause {
        let names = some("volume", &Vec::from_iter(names));
        status.critical(format!("The guests of {names} get no answers: {cause}."), remedy);
    }
}

/// It is the guest's own doing, so any tenant could raise it. Hence it is not critical.
fn examine_queues(view: View, status: &mut Status) {
    let broken = BTreeSet::from_iter(view.volume_reports().filter_map(|(lane, report)| {
        let control::VolumeState::QueueBroken(queue) = report.state else { return None };
        let volume = view.map.served_as(lane.gateway, report.volume)?;
        let snapshot = volume.history.exported_as(report.volume);
        let snapshot = snapshot.map_or(String::new(), |it| format!("@{}", it.name));
        Some(format!("{queue} of {}{snapshot}", volume.spec.name))
    }));
    if !broken.is_empty() {
        let queues = some("vhost-user queue", &Vec::from_iter(broken));
        status.warn(
            format!("A guest gets no answers on {queues}, where it has broken virtio's rules."),
            "Reboot the guest, or reload its disk's driver. Its gateway's log names the rule.",
        );
    }
}

/// A deep queue behind a low limit is no fault. The figures are of one second, so they are uneven.
fn is_throttled(view: View, volume: &VolumeRecord, traffic: &VolumeTraffic) -> bool {
    let (RateLimits { iops, bytes_per_second, .. }, done) =
        (volume.spec.limits, traffic.per_second);
    let bytes = done.read_bytes.saturating_add(done.written_bytes);
    let is_near =
        |limit: Option<NonZeroU64>, rate: u64| limit.is_some_and(|it| rate > it.get() / 2);
    let is_serving = |id| view.map.groups.get(id).is_some_and(|it| view.is_serving(it));
    (is_near(iops, done.requests()) || is_near(bytes_per_second, bytes))
        && volume.spec.groups.iter().all(is_serving)
}

fn is_short_of_memory(view: View, volume: &VolumeRecord) -> bool {
    let (_, report) = states::of(view, volume);
    report.is_some_and(|it| it.state == control::VolumeState::ShortOfMemory)
}

fn is_stopped_for_space(view: View, volume: &VolumeRecord) -> bool {
    let (_, report) = states::of(view, volume);
    report.is_some_and(|it| it.state == control::VolumeState::StoppedForSpace)
}

fn is_doubted(view: View, volume: &VolumeRecord) -> bool {
    let (_, report) = states::of(view, volume);
    report.is_some_and(|it| it.state == control::VolumeState::Doubted)
}

fn why_guests_wait(
    view: View,
    volume: &VolumeRecord,
    through: GatewayId,
    only_read: bool,
) -> (String, &'static str) {
    let groups = Vec::from_iter(affected::stripes(view.map, volume).map(|(_, group)| group));
    let is_stalled = |id: &GroupId| view.map.groups.get(id).is_none_or(|it| !view.is_serving(it));
    if groups.iter().any(is_stalled) {
        ("a group is not serving".to_owned(), "See what is said of the groups.")
    } else if !only_read && is_doubted(view, volume) {
        let cause = format!(
            "a group serves, but refuses {}, which has missed so many of its restarts that its saved \
             writes cannot be checked",
            gateway(view, volume)
        );
        (cause, "If that lasts, restart the gateway, unless drives were restored from images.")
    } else if !only_read && is_short_of_memory(view, volume) {
        let cause = format!("the shared memory of {} is full", gateway(view, volume));
        (
            cause,
            "Free or enlarge the file system of its `--retain-dir`. Large writes wait for that.",
        )
    } else if let Some(awaited) = awaited_by_handover(view, volume).filter(|_| !only_read) {
        (format!("they wait for {awaited}"), "Check that both gateways reach the managers.")
    } else if !only_read && view.lacks_headroom(volume.spec.writing_body().1) {
        let remedy = "Add drives, or delete volumes or snapshots.";
        ("a drive is nearly full, so their writes may be waiting for room".to_owned(), remedy)
    } else {
        let remedy = match volume.spec.limits == RateLimits::default() {
            true => "Check that hypervisor's network, and read its gateway's log.",
            false => "Check that hypervisor's network, its gateway's log, and the volumes' limits.",
        };
        let name = view.map.gateways.get(&through).map_or("", |it| &it.info.name);
        (format!("their groups serve, but not through gateway {name}"), remedy)
    }
}

fn gateway(view: View, volume: &VolumeRecord) -> String {
    format!("gateway {}", lookup::gateway_name(view.map, volume))
}
