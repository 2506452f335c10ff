//! Seeing a rebuild of the map through, from outside the manager that does it.
//!
//! Invariant: a rebuild can be begun again at any point. So if its manager stops, or forgets it, the
//! request is simply repeated to whichever manager answers.

use std::thread::sleep;
use std::time::Duration;

use holdfast_manager::api::{Error, MapRebuild, MapRebuildState as State, RebuildMap};

use super::Call;
use super::Client;

const PATH: &str = "map/rebuild";
const POLL_EVERY: Duration = Duration::from_millis(100);

impl Client {
    /// Returns once the rebuild has ended, or the survey has if that is all that was asked for.
    pub fn rebuild_map(
        &self,
        request: RebuildMap,
        mut show: impl FnMut(&MapRebuild),
    ) -> Result<MapRebuild, Error> {
        let mut known = None;
        loop {
            let rebuild: MapRebuild = match known {
                None => self.call(&Call::post(PATH, &request))?,
                Some(rebuild) => rebuild,
            };
            if !matches!(rebuild.state, State::Surveying | State::Writing) {
                return Ok(rebuild);
            }
            show(&rebuild);
            sleep(POLL_EVERY);
            // A call that fails makes the client choose its manager afresh.
            let polled = self.call_once::<MapRebuild>(&Call::get(PATH)).ok();
            known = polled.filter(|it| it.state != State::NotBegun);
        }
    }
}
