//! A forced detach returns even if no group could save it, and a rebuild of the map may then undo it.
//! The operator orders it again, as docs/guides/losing-etcd.md says.
//!
//! Invariant: only a detach that waited its whole time is repeated, and only if the map was lost since.

use std::time::Duration;

use holdfast_manager::api::{Error, Request, Response};

use crate::Failure;
use crate::world::World;

/// A forced detach returns after this long by its manager's clock, saved or not.
const LONGEST_WAIT_FOR_SAVING: Duration = Duration::from_secs(2);

impl World<'_> {
    /// Looks at every answer. If it shows such a volume attached again, the request must be repeated.
    pub(super) fn repeats_undone_detach(
        &mut self,
        request: &Request,
        waited: Duration,
        answer: &Result<Response, Error>,
    ) -> Result<bool, Failure> {
        let losses = self.nemesis.lost_map.losses();
        let unsaved = &mut self.nemesis.lost_map.unsaved_detaches;
        let attached = match (request, answer) {
            (Request::Detach { name, force: true }, Ok(_)) => {
                if waited >= LONGEST_WAIT_FOR_SAVING {
                    unsaved.insert(name.clone(), losses);
                }
                None
            }
            // These are saved, and the detach with them.
            (Request::Attach { name, .. } | Request::Delete { name, .. }, Ok(_)) => {
                unsaved.remove(name);
                None
            }
            (Request::Show { name }, Ok(Response::Volume(it))) if it.gateway.is_some() => {
                Some(name.as_str())
            }
            (_, Err(error)) => error.message.split_once(" is attached to gateway").map(|it| it.0),
            _ => None,
        };
        let Some((name, losses_then)) = attached.and_then(|name| unsaved.remove_entry(name)) else {
            return Ok(false);
        };
        if !self.excuses.undone_detach(losses > losses_then) {
            return Ok(false);
        }
        self.call(Request::Detach { name, force: true }).map(|_| true)
    }
}
