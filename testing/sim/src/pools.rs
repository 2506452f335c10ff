//! How a seed's drives are divided into pools.
//!
//! Invariant: a shard's drives are of one pool, and each pool has drives in every rack. It has dice of its own, so
//! a seed with only the default pool is the same as if there were no others.

use holdfast_manager::api::{DEFAULT_POOL, NewPool, PoolRequest, Request};
use holdfast_map::{Endpoint, PoolId};

use crate::dice::Dice;
use crate::scenario::{Scenario, Topology};
use crate::world::{Pid, World};
use crate::{Failure, Profile};

pub const SECOND: &str = "second";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pools {
    #[default]
    One,
    /// The default pool has no drives, and the second has all.
    Named,
    /// Each server has one shard in each.
    ByShard,
    /// Each rack has one server in each.
    ByServer,
}

impl Pools {
    /// For a third of all seeds. An even one begins at a release that has no pools.
    pub fn draw(scenario: &mut Scenario) -> Self {
        use Profile::{Cuts, Migrations, Mixed, Rebuild, Snapshots};
        let dice = &mut Dice::new(scenario.seed.rotate_left(48) ^ 2);
        if !scenario.has_moves && (scenario.seed.is_multiple_of(2) || dice.chance(1.0 / 3.0)) {
            return Self::One;
        }
        // The other stories lay their plots among drives that can all hold the same groups.
        let is_storm = matches!(scenario.profile, Mixed | Cuts | Snapshots | Migrations | Rebuild);
        let topology = &mut scenario.topology;
        if !scenario.has_moves && (!is_storm || scenario.hardships.copysets || dice.chance(0.1)) {
            Self::Named
        } else if dice.chance(0.5) {
            *topology = Topology { shards_per_server: 2, ..*topology };
            Self::ByShard
        } else {
            *topology = Topology { servers_per_rack: 2, ..*topology };
            Self::ByServer
        }
    }
}

impl World<'_> {
    /// What the shard's drives are formatted with.
    pub fn pool_of_shard(&self, pid: Pid) -> &'static str {
        let process = &self.processes[pid];
        let is_second = match self.scenario.pools {
            Pools::One => false,
            Pools::Named => true,
            Pools::ByShard => matches!(process.endpoint, Endpoint::Shard(it) if it.index == 1),
            Pools::ByServer => process.machine >= self.scenario.topology.racks,
        };
        if is_second { SECOND } else { "" }
    }

    pub fn pool_of_slot(&self, slot: usize) -> PoolId {
        PoolId::named(self.pool_of_shard(self.slots[slot].pid))
    }

    /// What a new volume asks for. Those of a run take turns.
    pub fn tier_for(&self, disk: usize) -> Option<String> {
        let is_second = match self.scenario.pools {
            Pools::One => return None,
            Pools::Named => true,
            Pools::ByShard | Pools::ByServer => (disk as u64 + self.scenario.seed / 2) % 2 == 1,
        };
        Some(if is_second { SECOND } else { DEFAULT_POOL }.to_owned())
    }

    pub fn create_pools(&mut self) -> Result<(), Failure> {
        if self.scenario.pools == Pools::One {
            return Ok(());
        }
        self.tally.add(
            "pools",
            if self.scenario.pools == Pools::Named { "named" } else { "two" },
            1,
        );
        let new = NewPool { name: SECOND.to_owned(), tier: None, token: Some(self.scenario.seed) };
        self.call(Request::Pool(PoolRequest::Create(new))).map(drop)
    }

    /// Goes by the slots, and not by what the map says of the drives.
    pub fn check_pools(&self) -> Result<(), Failure> {
        for group in self.auditor.records() {
            let slots = (0..self.slots.len())
                .filter(|&it| self.drive_in(it).is_some_and(|it| group.lists(it)));
            if let Some(slot) = slots.into_iter().find(|&it| self.pool_of_slot(it) != *group.pool) {
                return Err(self.failure(
                    "a group lists a drive of another pool",
                    format!("slot{slot}: {group:?}"),
                ));
            }
        }
        Ok(())
    }
}
