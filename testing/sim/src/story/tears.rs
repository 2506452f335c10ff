//! How often a cut leaves a busy group waiting for an operator, with each kind of proof and of cut.
//!
//! Invariant: whatever was declared, an operator who does what `status` says loses no block.

use holdfast_drive::sim::Latency;

use crate::dice::millis;
use crate::guest::Workload;
use crate::scenario::Scenario;
use crate::world::{Role, World};
use crate::{Excuse, Failure, Profile, Tearing};

#[derive(Clone, Copy, Debug)]
struct Outage {
    kills_a_drive: bool,
    spares_gateways: bool,
}

/// A database keeps one group's drives flushing, and every server loses power.
fn needs_an_operator(seed: u64, outage: Outage) -> Result<bool, Failure> {
    let mut scenario = Scenario::draw(seed, Some(Profile::SharedTails));
    (scenario.physics.drive, scenario.load.volumes) = (Latency::flushing_in(millis(2)), 0);
    (scenario.sync_method, scenario.hardships) = Default::default();
    scenario.topology.drive_blocks = 1 << 17;
    let mut world = World::new(scenario, None);
    world.boot()?;
    world.create_volume(Workload::database())?;
    world.await_balance()?;
    world.work()?;
    let dead = outage.kills_a_drive.then(|| world.copies()[seed as usize % 3]);
    let events = world.dice.within(400..=1200);
    world.nemesis.guests_rest = false;
    world.rush(events)?;
    if !outage.spares_gateways {
        world.cut_hypervisors();
    }
    world.machines_of(Role::Server).into_iter().for_each(|id| world.cut_for(id, millis(1)));
    dead.into_iter().for_each(|id| world.cut_power(id));
    world.quiesce()?;
    let has_waited = world.excuses.used.contains_key(&Excuse::Misdeclared);
    dead.into_iter().for_each(|id| world.restore_power(id));
    world.calm()?;
    world.judge()?;
    assert_eq!(world.excuses.lost_blocks(), 0, "seed {seed} has lost a block");
    Ok(has_waited)
}

fn waits(tearing: Tearing, seeds: u64, outage: Outage) -> usize {
    let waits = |&seed: &u64| {
        needs_an_operator(seed, outage).unwrap_or_else(|it| panic!("{seed} {outage:?}: {it:?}"))
    };
    (tearing.first_seed()..).take(seeds as usize).filter(waits).count()
}

const WORST: Outage = Outage { kills_a_drive: true, spares_gateways: false };

#[test]
fn a_clean_cut_that_kills_one_drive_needs_no_operator_with_shadows() {
    assert_eq!(waits(Tearing::Declared, 30, WORST), 0);
}

#[test]
fn a_wrong_declaration_costs_waits_and_no_data() {
    assert!(waits(Tearing::Misdeclared, 60, WORST) > 0);
}

#[test]
#[ignore = "the table in journal/shadows.md"]
fn how_often_a_busy_group_waits() {
    std::thread::scope(|scope| {
        for (kills_a_drive, spares_gateways) in [(false, false), (true, false), (true, true)] {
            scope.spawn(move || {
                let outage = Outage { kills_a_drive, spares_gateways };
                for tearing in Tearing::ALL.into_iter().filter(|&it| it != Tearing::Mixed) {
                    let seeds = if tearing == Tearing::Misdeclared { 400 } else { 200 };
                    println!(
                        "{tearing:?} {outage:?}: {} of {seeds}",
                        waits(tearing, seeds, outage)
                    );
                }
            });
        }
    });
}
