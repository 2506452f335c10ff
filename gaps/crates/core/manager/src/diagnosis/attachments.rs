//! What is wrong with volumes' attachments, and what a migration is waiting for.
//!
//! Invariant: each finding names the attachment that its remedy needs.

use std::collections::BTreeMap;

use holdfast_map::{GatewayId, Phase, Role};

use super::some;
use crate::api::Status;
use crate::decide::lookup;
use crate::fleet::View;
use crate::mirror::VolumeRecord;

pub fn examine(view: View, status: &mut Status) {
    let mut refused = BTreeMap::<_, Vec<_>>::new();
    for volume in view.map.volumes_by_name() {
        let name = &volume.spec.name;
        for (role, other) in volume.attachments.live().skip(1) {
            let lane = view.map.lane_at(other.gateway, volume.spec.id).and_then(|it| view.lane(it));
            let gateway = name_of(view, other.gateway);
            if role != Role::Offer && lane.is_none() {
                status.warn(
                    format!(
                        "Gateway {gateway} stopped reporting while a guest was migrating to it, so volume \
                         {name} stays write-through."
                    ),
                    format!("Start it. If that guest has gone, run `holdfast volume release {}`.", other.id),
                );
            } else if role == Role::Offer && other.refusals > 0 {
                let has_clients =
                    lane.and_then(|it| it.get(&volume.spec.id)).is_some_and(|it| it.clients > 0);
                let holder = lookup::gateway_name(view.map, volume);
                if has_clients {
                    status.warn(
                        format!("A guest on {gateway} gets errors from volume {name}, which a guest on {holder} has."),
                        "Stop it. Two guests cannot use one volume.",
                    );
                } else {
                    refused.entry(gateway).or_default().push(name);
                }
            }
        }
    }
    for (gateway, names) in refused {
        let names = some("volume", &names);
        status.notes.push(format!(
            "A second guest or a tool on {gateway} has lately been refused {names}."
        ));
    }
    let old = Vec::from_iter(view.map.old_gateways.iter().map(|&it| name_of(view, it)));
    if !old.is_empty() {
        status.notes.push(format!(
            "The upgrade has yet to reach {}. Every migration needs `--from` until it has, or until \
             `holdfast gateway remove` says that such a host has gone.",
            some("gateway", &old)
        ));
    }
    for gateway in view.map.present_gateways() {
        let deposed = view.map.deposed_at(gateway.id()).map(|(name, id)| format!("{id} of {name}"));
        let deposed = Vec::from_iter(deposed);
        if !deposed.is_empty() {
            status.notes.push(format!(
                "A guest that has lost its volume may still be running on {}: {}. A migration of that volume \
                 needs `--from` until the guest is stopped, or `holdfast volume release` says that it has gone.",
                gateway.info.name,
                some("attachment", &deposed)
            ));
        }
    }
}

/// The guests at both ends wait meanwhile.
pub fn awaited_by_handover(view: View, volume: &VolumeRecord) -> Option<String> {
    let successor = volume.attachments.successor.as_ref()?;
    let (taker, holder) =
        (name_of(view, successor.attachment.gateway), lookup::gateway_name(view.map, volume));
    match successor.phase {
        Phase::Opened | Phase::Heard => None,
        Phase::Asked => Some(format!("gateway {holder} to hand over to gateway {taker}")),
        Phase::Yielded => Some(format!("gateway {taker} to take over, in a migration")),
    }
}

/// Its QEMU does not start meanwhile.
pub fn awaited_by_destination(view: View, volume: &VolumeRecord) -> Option<String> {
    let holder = lookup::gateway_name(view.map, volume);
    (volume.attachments.phase() == Some(Phase::Opened))
        .then(|| format!("gateway {holder} to hear of a migration's destination"))
}

fn name_of(view: View<'_>, gateway: GatewayId) -> &str {
    view.map.gateways.get(&gateway).map_or("?", |it| &it.info.name)
}
