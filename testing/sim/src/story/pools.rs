//! What one pool's troubles cost the guests of another, who share its hypervisor's one lane.
//!
//! Invariant: these are in virtual time, so they hold or fail alike on any machine.

use std::time::Duration;

use holdfast_drive::sim::{Faults, Image, Latency};
use holdfast_map::PoolId;

use crate::dice::{micros, millis};
use crate::guest::Workload;
use crate::pools::{Pools, SECOND};
use crate::scenario::{Scenario, Topology};
use crate::world::{Role, World};
use crate::{Failure, Profile};

const STRETCH: Duration = Duration::from_secs(8);

impl World<'_> {
    /// The default pool has three servers of quick drives, and the second has six that take 2 ms.
    pub(super) fn beside_a_slow_pool(seed: u64) -> Result<Self, Failure> {
        let mut scenario = Scenario::draw(seed, Some(Profile::Limp));
        let (racks, servers_per_rack, drives_per_shard, gateways, lanes_per_gateway) =
            (3, 3, 1, 1, 1);
        scenario.topology = Topology {
            racks,
            servers_per_rack,
            drives_per_shard,
            gateways,
            lanes_per_gateway,
            ..scenario.topology
        };
        (scenario.physics.drive, scenario.physics.network) = (Latency::DATACENTER_NVME, micros(50));
        (scenario.physics.processing, scenario.load.pace) = (micros(10), millis(2));
        (scenario.pools, scenario.load.volumes, scenario.hardships) =
            (Pools::ByServer, 0, Default::default());
        let mut world = World::new(scenario, None);
        world.boot()?;
        world.await_balance()?;
        for slot in world.slow_slots() {
            world.slots[slot].drive.set_faults(Faults::slow(millis(2)));
        }
        world.unmeasured_pool = Some(SECOND);
        Ok(world)
    }

    fn slow_slots(&self) -> Vec<usize> {
        (0..self.slots.len()).filter(|&it| self.pool_of_slot(it) != PoolId::DEFAULT).collect()
    }

    pub(super) fn add_guests(
        &mut self,
        count: usize,
        tier: &str,
        workload: Workload,
    ) -> Result<(), Failure> {
        (0..count).try_for_each(|_| {
            self.create_volume_in(Some(tier.to_owned()), workload.clone()).map(drop)
        })
    }
}

#[test]
fn a_slow_flooded_rebuilding_full_or_dark_pool_costs_another_under_a_tenth() -> Result<(), Failure>
{
    for seed in [1, 3] {
        let mut world = World::beside_a_slow_pool(seed)?;
        let mut figures = Vec::new();
        let mut measure = |world: &mut World, state| {
            world.commit_p99(|it| it.run_for(STRETCH)).map(|p99| figures.push((state, p99)))
        };
        world.add_guests(4, "default", Workload::database())?;
        measure(&mut world, "alone")?;
        world.add_guests(4, SECOND, Workload::database())?;
        measure(&mut world, "slow")?;
        let blocks = world.scenario.topology.drive_blocks;
        let flood = Workload::bulk(&mut world.dice, blocks / 2);
        world.add_guests(1, SECOND, flood)?;
        measure(&mut world, "flooded")?;
        let slot = world.slow_slots()[0];
        world.swap_image(slot, Image::blank(blocks), millis(1));
        measure(&mut world, "rebuilding")?;
        world.excuses.has_filled_drives = true;
        let hog = Workload::bulk(&mut world.dice, blocks * 3);
        world.add_guests(1, SECOND, hog)?;
        assert!(world.run_until(STRETCH * 10, |it| it.tally.count("guest-error", "no-space") > 0)?);
        measure(&mut world, "full")?;
        world.machines_of(Role::Server).into_iter().skip(3).for_each(|it| world.cut_power(it));
        measure(&mut world, "dark")?;
        println!("seed {seed}: {figures:?}");
        assert!(
            figures.iter().all(|it| it.1 <= figures[0].1 * 11 / 10),
            "seed {seed}: {figures:?}"
        );
        world.judge()?;
    }
    Ok(())
}
