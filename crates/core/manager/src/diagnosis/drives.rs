//! Lists the drives and their troubles.
//!
//! Invariant: a drive is listed while a group names it or a server reports it, and no longer.

use std::collections::BTreeSet;

use holdfast_block::{BLOCK_BYTES, DriveId};
use holdfast_wire::control::{DriveReport, DriveState, Tears};

use super::some;
use crate::Config;
use crate::api::{DriveCondition, DriveStatus, Duty, PlaceKind, Status};
use crate::decide::{erasure, spellings};
use crate::fleet::View;
use crate::twins::Found;

pub fn examine(view: View, config: &Config, status: &mut Status) {
    let mut listed = BTreeSet::new();
    for (&id, record) in view.map.drives.iter() {
        let bay = view.bay(id).filter(|bay| bay.drive == Some(id));
        if bay.is_none() && view.map.load(id) == 0 {
            continue;
        }
        listed.insert((&record.server, &record.slot));
        let leads = |group: &_| view.map.groups[group].primary == id;
        status.drives.push(DriveStatus {
            rack: record.rack.clone(),
            pool: Some(view.map.pool_name(*record.pool)),
            capacity_bytes: bytes(record.capacity_blocks),
            provisioned_bytes: view.map.provisions.of_drive(id),
            duty: view.map.duty(id),
            groups: view.map.load(id),
            leading: view.map.groups_on(id).filter(leads).count(),
            in_use: erasure::is_in_use(view, id),
            ..row(Some(id), &record.server, &record.slot, view.condition(id), bay)
        });
    }
    let mut unopened = BTreeSet::new();
    for (_, report) in view.reports() {
        for bay in &report.drives {
            let mut condition = DriveCondition::Starting;
            if let DriveState::Failed(why) = &bay.state {
                condition = DriveCondition::Failed;
                status.warn(format!("Drive {}:{} has failed.", report.server, bay.slot), why);
            } else if let DriveState::Unopened(why) = &bay.state {
                condition = DriveCondition::Failed;
                let name = format!("{}:{}", report.server, bay.slot);
                status.warn(format!("Drive {name} cannot be opened."), why);
                unopened.insert(name);
            }
            if !listed.contains(&(&report.server, &bay.slot)) {
                status.drives.push(row(bay.drive, &report.server, &bay.slot, condition, Some(bay)));
            }
        }
    }
    for Found { name, drives: [one, other], .. } in view.fleet.twins.all(view.now) {
        status.critical(
            format!(
                "Two servers are running under the name {name}, and keep cutting each other off. \
                 One has drive {one}, and the other has drive {other}."
            ),
            "Stop the newer one, and give it a name and a credential of its own. `holdfast drive \
             inspect` shows a drive's id.",
        );
    }
    for (holder, claim) in view.fleet.sightings.contested(view.now) {
        status.notes.push(format!(
            "{}:{} at {} was refused, because it has the identity of drive {}, which is in use as {}:{}.",
            claim.server, claim.slot, claim.address, claim.drive, holder.server, holder.slot
        ));
    }
    note_enlarged(view, status);
    status.drives.sort_by_cached_key(|d| (d.rack.clone(), d.server.clone(), d.slot.clone()));
    explain(config, &unopened, status);
}

fn note_enlarged(view: View, status: &mut Status) {
    let bays = view.reports().flat_map(|(_, it)| it.drives.iter().map(|bay| (&it.server, bay)));
    let enlarged = bays.filter(|(_, bay)| bay.blocks_beyond > bay.capacity_blocks / 100);
    let names = Vec::from_iter(enlarged.map(|(server, bay)| format!("{server}:{}", bay.slot)));
    if !names.is_empty() {
        status.notes.push(format!(
            "Room that has been added to {} is not used. To use it, take one drive at a time: `holdfast \
             drain` it, stop its server, run `holdfast drive format --force` on it, and start the server.",
            some("drive", &names)
        ));
    }
}

/// Says whether every rack has one name.
pub fn examine_spellings(view: View, status: &mut Status) -> bool {
    let list = |names: BTreeSet<&str>| {
        Vec::from_iter(names.iter().map(|it| format!("{it:?}"))).join(" and ")
    };
    for names in spellings::in_use(view, PlaceKind::Server) {
        status
            .notes
            .push(format!("The servers {} are easily mistaken for each other.", list(names)));
    }
    let before = status.problems.len();
    for names in spellings::in_use(view, PlaceKind::Rack) {
        status.warn(
            format!("{} count as separate racks, so one block may have a copy in each.", list(names)),
            "If they are one rack, spell it alike in all its servers' settings. If not, rename one. \
             Restart those servers one at a time, in maintenance, and the copies are then moved apart.",
        );
    }
    status.problems.len() == before
}

fn explain(config: &Config, unopened: &BTreeSet<String>, status: &mut Status) {
    let those = |wanted: &dyn Fn(&DriveStatus) -> bool| {
        let drives = status.drives.iter().filter(|drive| wanted(drive));
        let names: Vec<_> =
            drives.map(|drive| format!("{}:{}", drive.server, drive.slot)).collect();
        (!names.is_empty()).then(|| some("drive", &names))
    };
    let full = those(&|drive| drive.full);
    let hung = those(&|drive| drive.condition == DriveCondition::Hung);
    let dirty = those(&|drive| drive.tears == Some(Tears::FoundDirty));
    let silent = those(&|it| {
        let is_explained = unopened.contains(&format!("{}:{}", it.server, it.slot));
        it.condition == DriveCondition::Silent && it.duty != Duty::Maintenance && !is_explained
    });
    let later = format!(
        "After {} s away, its copies are rebuilt, as far as there is room.",
        config.rebuild_grace.as_secs()
    );
    if let Some(drives) = full {
        status.critical(
            format!("No space is left on {drives}. New writes there fail with ENOSPC."),
            "Add drives, run `holdfast trash purge`, delete volumes with --purge, or trim them from their guests.",
        );
    }
    if let Some(drives) = hung {
        status.warn(
            format!("Requests are not finishing on {drives}."),
            format!("Check the kernel's log. {later}"),
        );
    }
    if let Some(drives) = dirty {
        status.warn(
            format!(
                "A start found garbage on {drives}, declared to tear cleanly. Commits there take two flushes again."
            ),
            "If that followed a power cut, the model tears dirtily: stop each server that has it in turn, and run \
             `holdfast drive set --tears dirtily` on all such drives. If not, a sector has rotted, and \
             `--tears cleanly` restores the declaration.",
        );
    }
    if let Some(drives) = silent {
        status.warn_of_consequence(
            format!("There is no word of {drives}."),
            format!("Start the server, or check its network. {later}"),
        );
    }
}

fn row(
    id: Option<DriveId>,
    server: &str,
    slot: &str,
    condition: DriveCondition,
    bay: Option<&DriveReport>,
) -> DriveStatus {
    DriveStatus {
        id: id.map(|id| id.to_string()),
        rack: String::new(),
        pool: None,
        server: server.to_owned(),
        slot: slot.to_owned(),
        condition,
        duty: Duty::InService,
        provisioned_bytes: 0,
        capacity_bytes: bay.map_or(0, |bay| bytes(bay.capacity_blocks)),
        used_bytes: bay.map_or(0, |bay| bytes(bay.used_blocks)),
        full: bay.is_some_and(|bay| bay.full),
        groups: 0,
        leading: 0,
        in_use: false,
        scrubbed_round: bay.map_or(0, |bay| bay.scrubbed_round),
        counters: bay.map(|bay| bay.counters).unwrap_or_default(),
        tears: bay.filter(|bay| bay.drive.is_some()).map(|bay| *bay.tears),
    }
}

fn bytes(blocks: u64) -> u64 {
    blocks.saturating_mul(BLOCK_BYTES as u64)
}
