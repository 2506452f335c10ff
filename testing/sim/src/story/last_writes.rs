//! The site loses power as soon as a write is saved, and that write is then harmed.
//!
//! Invariant: it never reads as older data, and is not lost while one drive has it.

use holdfast_checker::{BLOCK, Extent};
use holdfast_store::SEAL_ADDRESSES;

use super::witnesses::Cast;
use crate::Failure;
use crate::dice::millis;
use crate::opened::Opened;
use crate::world::World;

/// Its journal block turns to zeros, in a ring so long that it is still on its first lap.
pub(super) const ZEROS_SEED: u64 = 5;

pub(super) fn only_the_late_third_has_it(
    world: &mut World,
    [a, b, c]: Cast,
) -> Result<(), Failure> {
    // Two drives that lose it without a trace hold what they would if it had never come.
    let harms = [Harm::Rot, Harm::RotWithSeals, Harm::LostWithoutTrace];
    let drawn = [(a, harms[world.dice.below(3)]), (b, harms[world.dice.below(2)])];
    harm_the_last_write(world, drawn, &[c])?;
    world.read_everything();
    world.run_for(millis(20_000))?;
    world.restore_power(c);
    world.quiesce()
}

pub(super) fn await_the_answer(world: &mut World) -> Result<(), Failure> {
    assert!(world.run_until(millis(20_000), |it| it.guests().all(|it| it.is_idle()))?);
    Ok(())
}

pub(super) fn harm_the_last_write<const N: usize>(
    world: &mut World,
    harms: [(usize, Harm); N],
    late: &[usize],
) -> Result<(), Failure> {
    harm_a_write(world, harms, |world| {
        await_the_answer(world)?;
        world.cut_site(late);
        Ok(())
    })
}

#[derive(Clone, Copy)]
pub(super) enum Harm {
    Rot,
    /// Or with its shadow.
    RotWithSeals,
    #[cfg(test)]
    RotOfData,
    LostWithoutTrace,
}

/// Even seeds rot the write's data, and odd ones its journal block.
pub(super) fn harm_a_write<const N: usize>(
    world: &mut World,
    harms: [(usize, Harm); N],
    cut: impl FnOnce(&mut World) -> Result<(), Failure>,
) -> Result<(), Failure> {
    world.quiesce()?;
    world.run_for(millis(3000))?;
    let before = harms.map(|(slot, _)| world.slots[slot].drive.image().clone());
    let offset = world.disks[0].workload.regions().next().unwrap().offset;
    let extent = Extent { offset, length: BLOCK };
    world.dictate(0, &[holdfast_checker::Request::Write { extent, fua: true }]);
    cut(world)?;
    for ((slot, harm), before) in harms.into_iter().zip(before) {
        let store = Opened::new(&world.slots[slot].drive).unwrap().store;
        world.list_as_harmed(slot, store.identity().drive);
        let mut image = world.slots[slot].drive.image().clone();
        let rot = [if world.scenario.seed == ZEROS_SEED { 0 } else { 0xa5 }; BLOCK as usize];
        let part = match (harm, world.scenario.seed % 2) {
            #[cfg(test)]
            (Harm::RotOfData, _) => &store.layout().data,
            (_, 0) => &store.layout().data,
            _ => &store.layout().journal,
        };
        let places = store.proof().places(store.layout()).into_iter().flatten();
        let proofs = Vec::from_iter(places.chain(SEAL_ADDRESSES));
        for block in world.blocks_written_since(slot, &before) {
            match harm {
                Harm::LostWithoutTrace => image.set_block(block, before.block(block)),
                Harm::RotWithSeals if proofs.contains(&block) => image.set_block(block, &rot),
                _ if proofs.contains(&block) => {}
                _ if part.contains(&block) => image.set_block(block, &rot),
                _ => {}
            }
        }
        world.slots[slot].drive.restore(image);
    }
    Ok(())
}
