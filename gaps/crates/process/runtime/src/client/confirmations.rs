//! An operator's word for the map or for new managers, which goes to every manager.
//!
//! Invariant: it succeeds only if most of those that answer accept it. Each hears its own drives, and has its own cluster file.

use holdfast_manager::api::{Error, ErrorKind, Status};
use serde::de::IgnoredAny;

use super::{Call, Client};

impl Client {
    /// Gives the failures of the managers that did not do it.
    pub fn confirm_map(&self) -> Result<Vec<Error>, Error> {
        // Only `status` shows the revision of a map that is not confirmed.
        let statuses = self.ask_all::<Status>(&Call::get("status?fresh=false"))?.found;
        // The others may not hear whoever knows better.
        if let Some(why) =
            statuses.iter().filter(|it| it.map_outdated).find_map(|it| it.problems.first())
        {
            return Err(ErrorKind::Conflict.because(format!("nothing was confirmed. {why}")));
        }
        let seen = statuses.iter().map(|it| it.revision).max();
        self.ask_most(&Call { seen, ..Call::post("map/confirm", &()) })
    }

    /// Likewise.
    pub fn confirm_managers(&self) -> Result<Vec<Error>, Error> {
        self.ask_most(&Call::post("map/confirm/managers", &()))
    }

    fn ask_most(&self, call: &Call) -> Result<Vec<Error>, Error> {
        let (mut accepted, mut refusals, mut silences) = (0, Vec::new(), Vec::new());
        for outcome in self.ask_each(call) {
            match outcome {
                Ok(Ok(IgnoredAny)) => accepted += 1,
                Ok(Err(refusal)) => refusals.push(refusal),
                Err(silence) => silences.push(silence),
            }
        }
        let (refused, mut failures) = (refusals.len(), [refusals, silences].concat());
        if accepted > refused {
            return Ok(failures);
        }
        let why = failures.swap_remove(0);
        Err(match accepted {
            0 => why,
            _ => why.kind.because(format!(
                "{refused} of the {} managers that answered have refused it: {why}\nIt may have taken effect \
                 nevertheless; see `holdfast status`",
                accepted + refused
            )),
        })
    }
}
