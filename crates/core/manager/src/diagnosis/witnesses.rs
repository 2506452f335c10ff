//! Witnesses that stand, or would have to stand, on the server of a copy.
//!
//! Invariant: if one dead server could stop a group after a power cut, that is said before the cut.

use std::collections::BTreeSet;

use holdfast_map::GroupRecord;

use super::some;
use crate::COPIES;
use crate::api::{Duty, Status};
use crate::decide::standbys::shares_a_server;
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    let is_exposed = |group: &&GroupRecord| {
        !group.witnesses.is_empty()
            && group.witnesses().all(|it| shares_a_server(view, it, group.counted()))
            && view.is_serving(group)
    };
    let groups = Vec::from_iter(view.map.groups.values().filter(is_exposed).map(|it| it.id));
    if !groups.is_empty() {
        status.warn(
            format!(
                "The witness of {} shares a server with a copy, so new writes are saved on only two servers.",
                some("group", &groups)
            ),
            "Bring back the missing copy, or see that another server has a drive that is up and less than \
             92% full. Until then, losing the shared server in a power cut needs an operator.",
        );
    }
    for pool in view.pools().filter(|it| it.pool.is_some_and(|it| view.map.pool(it).is_some())) {
        let drives = pool.drives().filter(|it| view.map.duty(it.0) != Duty::Removed);
        if BTreeSet::from_iter(drives.map(|(_, it)| it.shard.server)).len() == COPIES {
            status.notes.push(format!(
                "There is no fourth server{} to be a witness. If the racks lose power one after another, and a \
                 server then does not return, some groups may need an operator.",
                pool.in_pool()
            ));
        }
    }
}
