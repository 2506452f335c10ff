//! Names what limps, the evidence against it, and what has been done about it.
//!
//! Invariant: whatever has been convicted is listed, even if it could not be taken out.

use holdfast_map::{RackId, ServerId};

use crate::Config;
use crate::api::{LimpAction, LimpKind, LimpStatus, Status};
use crate::decide::limps;
use crate::fleet::View;
use crate::mirror::{Evidence, Limper, Mirror};

pub fn examine(view: View, config: &Config, status: &mut Status) {
    let (map, noted) = (view.map, &view.map.notices.limps);
    if view.fleet.limps.is_congested() {
        status.warn(
            "Most servers are late together, so the network or their cores are overloaded. Nothing is put on \
             probation, let back or emptied meanwhile, and little is balanced.",
            "Lower the load, or add capacity.",
        );
    }
    let acted_on = noted.iter().map(|(&it, limp)| (it, limp.evidence, action(view, config, it)));
    let left_in =
        view.fleet.limps.convicted(map).filter(|it| !limps::is_covered(map, noted, it.limper));
    let left_in = left_in.map(|it| (it.limper, it.evidence, LimpAction::StillCounted));
    for (limper, evidence, action) in acted_on.chain(left_in) {
        let Evidence { late_by, per_mille, peers_per_mille, drops } = evidence;
        let (kind, name) = describe(map, limper);
        let late_by_ms = late_by.as_millis() as u64;
        let percent = |per_mille| f64::from(per_mille) / 10.0;
        let fault = match *drops {
            0 => format!(
                "limping: it held up {}% of its writes by {late_by_ms} ms or more, against {}% \
                 among its peers",
                percent(per_mille),
                percent(peers_per_mille),
            ),
            drops => format!("flapping: it dropped out {drops} times in ten minutes"),
        };
        status.warn(
            format!("The {kind} {name} is {fault}. {}", explain(view, config, limper, action)),
            match kind {
                LimpKind::Drive => "Check the drive's health and the kernel's log, or replace it.",
                LimpKind::Server => "Check the server's network link, processors and memory.",
                LimpKind::Path => "Check the switches and cables between the two.",
            },
        );
        status.limps.push(LimpStatus {
            kind,
            name,
            late_by_ms,
            per_mille,
            peers_per_mille,
            drops: *drops,
            relapses: noted.get(&limper).map_or(0, |limp| limp.relapses),
            action,
        });
    }
}

pub fn describe(map: &Mirror, limper: Limper) -> (LimpKind, String) {
    let records = || map.drives.values();
    let server_name =
        |id: ServerId| records().find(|it| it.shard.server == id).map_or("(gone)", |it| &it.server);
    match limper {
        Limper::Drive(id) => (LimpKind::Drive, map.place_of(id)),
        Limper::Server(id) => (LimpKind::Server, server_name(id).to_owned()),
        Limper::Path { from, server } => {
            let rack = records().find(|it| RackId::named(&it.rack) == from);
            let rack = rack.map_or("(gone)", |it| &it.rack);
            (LimpKind::Path, format!("from rack {rack} to server {}", server_name(server)))
        }
    }
}

fn action(view: View, config: &Config, limper: Limper) -> LimpAction {
    let map = view.map;
    let is_given_up = |drive| {
        map.groups_on(drive).any(|id| limps::is_given_up(view, config, &map.groups[&id], drive))
    };
    match limper {
        Limper::Path { .. } => LimpAction::Avoided,
        _ if limps::is_emptied(map, limper) => LimpAction::Emptied,
        _ if map.drives_of(limper).any(is_given_up) => LimpAction::BeingRebuilt,
        _ => LimpAction::OnProbation,
    }
}

fn explain(view: View, config: &Config, limper: Limper, action: LimpAction) -> String {
    let (map, left) = (view.map, limps::time_left(view, config, limper).as_secs());
    let awaiting = |drive| map.groups_listing(drive).filter(move |id| map.groups[id].awaits(drive));
    let out = || match map.drives_of(limper).flat_map(awaiting).count() {
        0 => "No write waits for it".to_owned(),
        groups => format!("It is being left out, but {groups} groups still wait for it"),
    };
    match action {
        LimpAction::OnProbation => format!(
            "{}. It is counted again after {left} s more of keeping up, or else rebuilt elsewhere \
             after {} s out.",
            out(),
            limps::grace(config).as_secs()
        ),
        LimpAction::BeingRebuilt => {
            format!("{}. Its copies are being rebuilt elsewhere, as far as there is room.", out())
        }
        LimpAction::Emptied => format!(
            "It holds no copies, and is given none for {left} s, or until `holdfast drain --cancel` \
             names it."
        ),
        LimpAction::Avoided => {
            format!("For {left} s more, its groups are led from their third rack.")
        }
        LimpAction::StillCounted => {
            "Writes still wait for it. No more than one rack's worth is ever left out.".to_owned()
        }
    }
}
