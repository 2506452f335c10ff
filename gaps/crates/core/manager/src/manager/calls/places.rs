//! Calls about drives, servers and racks. Invariant: each is only passed to its decision.

use std::time::Duration;

use super::{Call, done};
use crate::api::{Error, Request, Response};
use crate::decide::{Step, notices, slots};
use crate::fleet::View;
use crate::mirror::Window;

pub fn decide(view: View, call: &mut Call, drawn: u64) -> Result<Step<Response>, Error> {
    let map = view.map;
    Ok(match &mut call.request {
        Request::Drain { place } => {
            slots::check_drain(view, place)?;
            notices::drain(view, place)?.map(Response::Place)
        }
        Request::GiveUp { place } => {
            slots::check_drain(view, place)?;
            notices::give_up(view, place)?.map(Response::Place)
        }
        Request::Undrain { place } => notices::undrain(view, place)?.map(Response::Place),
        Request::FindToRemove { place } => {
            Step::Done(Response::Place(slots::find_to_remove(view, place)?.place()))
        }
        Request::Remove { place, give_up_blocks } => {
            notices::remove(view, place, *give_up_blocks)?.map(Response::Place)
        }
        Request::StartMaintenance { place, maintenance } => {
            let length = Duration::from_secs(maintenance.seconds);
            let window = Window { token: maintenance.token.unwrap_or(drawn), length };
            notices::start_maintenance(view, place, window)?.map(Response::Place)
        }
        Request::EndMaintenance { place } => {
            notices::end_maintenance(view, place)?.map(Response::Place)
        }
        Request::PauseBalancer { paused } => notices::pause_balancer(map, *paused).map(done),

        other => unreachable!("{other:?} is about something else"),
    })
}
