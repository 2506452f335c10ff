//! Calls about snapshots and clones. Invariant: each is only passed to its decision.

use super::{Call, done};
use crate::Config;
use crate::api::{Error, Request, Response};
use crate::decide::{Step, clones, joint, lookup, snapshots};
use crate::fleet::View;

pub fn decide(
    view: View,
    call: &mut Call,
    drawn: u64,
    config: &Config,
) -> Result<Step<Response>, Error> {
    let (map, shown) = (view.map, |volume| super::shown(view, volume));
    let snapshot_shown = |found| Response::Snapshot(snapshots::describe(view, found));
    Ok(match &mut call.request {
        Request::CreateSnapshot { snapshot, owners, token, unix_time } => {
            snapshots::create(map, snapshot, owners, token.unwrap_or(drawn), *unix_time)?
                .map(snapshot_shown)
        }
        Request::CreateJointSnapshot { snapshot, with, owners, token, unix_time } => {
            joint::create(map, (snapshot, with), owners, token.unwrap_or(drawn), *unix_time)?
                .map(snapshot_shown)
        }
        Request::ShowSnapshot { snapshot } => {
            Step::Done(snapshot_shown(lookup::snapshot(map, snapshot)?))
        }
        Request::ListSnapshots { volume } => Step::Done(Response::Snapshots(
            snapshots::list(view, lookup::volume(map, volume)?).collect(),
        )),
        Request::ListAllSnapshots(listing) => {
            Step::Done(Response::Snapshots(snapshots::list_all(view, listing)?))
        }
        Request::DeleteSnapshot { snapshot, id } => {
            snapshots::delete(view, snapshot, id)?.map(done)
        }
        Request::Rollback { snapshot, id, token, purge } => {
            snapshots::rollback(view, snapshot, *id, token.unwrap_or(drawn), *purge)?.map(shown)
        }
        Request::Export { snapshot, gateway } => {
            snapshots::export(map, snapshot, gateway.as_deref(), drawn, &mut call.first_number)?
                .map(snapshot_shown)
        }
        Request::Unexport { snapshot } => {
            snapshots::unexport(map, snapshot, None)?.map(snapshot_shown)
        }
        Request::EndExport { snapshot, id } => {
            snapshots::unexport(map, snapshot, Some(*id))?.map(snapshot_shown)
        }
        Request::Clone { snapshot, clone } => clones::create(
            view,
            snapshot,
            (clone, clone.token.unwrap_or(drawn), call.seen),
            config,
            drawn,
        )?
        .map(shown),
        Request::CancelFlatten { name } => {
            clones::cancel_flattening(view, lookup::volume(map, name)?)?.map(shown)
        }
        Request::Flatten { name } => clones::flatten(map, name, &mut call.first_number)?.map(shown),

        other => unreachable!("{other:?} is about something else"),
    })
}
