//! Paths from hypervisors to servers that are broken, although both ends run.
//!
//! Invariant: a gateway's word names a server only if some group has changed its primary on that word.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::Status;
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    let relieved = view.map.groups.values().filter(|group| view.has_stand_in(group));
    let drives = relieved.filter_map(|group| view.map.drives.get(&group.members[0].drive));
    let servers: BTreeMap<_, _> = drives.map(|it| (it.shard.server, &it.server)).collect();
    let mut by_gateway = BTreeMap::<_, BTreeSet<_>>::new();
    for (lane, server) in view.unreached() {
        by_gateway
            .entry(lane.gateway)
            .or_default()
            .extend(servers.get(&server).map(|it| it.as_str()));
    }
    for (gateway, servers) in by_gateway.into_iter().filter(|it| !it.1.is_empty()) {
        let Some(gateway) = view.map.gateways.get(&gateway) else { continue };
        status.warn(
            format!(
                "Gateway {} cannot reach {}, or loses many packets on the way, so other drives \
                 lead its groups.",
                gateway.info.name,
                Vec::from_iter(servers).join(", ")
            ),
            "Check the network between them. The lead returns by itself once that is mended.",
        );
    }
}
