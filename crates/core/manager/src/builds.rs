//! What each process ran when it last connected to this manager. It is lost with the manager.
//!
//! Invariant: there is one entry for each credential's holder, however many endpoints that names.

use std::collections::BTreeMap;

use holdfast_map::{Endpoint, LaneId, ShardId};
use holdfast_wire::Build;

#[derive(Clone, Default)]
pub struct Builds(BTreeMap<Endpoint, Build>);

impl Builds {
    pub fn hear(&mut self, from: Endpoint, build: Build) {
        self.0.insert(first_of_its_process(from), build);
    }

    /// Also of processes that the map does not have yet.
    pub fn all(&self) -> impl Iterator<Item = Build> {
        self.0.values().copied()
    }

    pub fn of(&self, endpoint: Endpoint) -> Option<Build> {
        self.0.get(&first_of_its_process(endpoint)).copied()
    }
}

fn first_of_its_process(endpoint: Endpoint) -> Endpoint {
    match endpoint {
        Endpoint::Shard(it) => Endpoint::Shard(ShardId { index: 0, ..it }),
        Endpoint::Lane(it) => Endpoint::Lane(LaneId { index: 0, ..it }),
        Endpoint::Manager(_) => endpoint,
    }
}
