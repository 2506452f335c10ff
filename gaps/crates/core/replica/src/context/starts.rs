//! The latest start that a drive knows of each of its peers.
//!
//! Invariant: a count falls only if a manager gives a lower one in answer to a question that was asked after it was
//! known. The map has then lost that start, and a drive that goes by the map would be ignored for ever.

use holdfast_block::DriveId;
use holdfast_map::{Route, Start};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Starts {
    latest: FxHashMap<DriveId, Start>,
    /// As they were before the question that is out.
    questioned: FxHashMap<DriveId, Start>,
}

impl Starts {
    pub fn of(&self, drive: DriveId) -> Start {
        self.latest.get(&drive).copied().unwrap_or_default()
    }

    /// Says whether that start still has a voice.
    pub fn hear(&mut self, drive: DriveId, start: Start) -> bool {
        let latest = self.latest.entry(drive).or_default();
        *latest = start.max(*latest);
        !start.is_before(*latest)
    }

    pub fn learn(&mut self, route: &Route) {
        for site in &route.sites {
            self.hear(site.drive, site.start);
        }
    }

    /// A manager is about to be asked for current routes.
    pub fn question(&mut self) {
        self.questioned.clone_from(&self.latest);
    }

    pub fn handle_current_routes(&mut self, routes: &[Route]) {
        let questioned = std::mem::take(&mut self.questioned);
        for site in routes.iter().flat_map(|it| &it.sites) {
            if questioned.get(&site.drive) == self.latest.get(&site.drive) {
                self.latest.remove(&site.drive);
            }
            self.hear(site.drive, site.start);
        }
    }
}
