//! Finds the blocks that lost maps have left allocated.
//!
//! Invariant: a census lasts for one whole sweep and sees every map that is read or written in that
//! time. A referenced block that it has not seen by the end is therefore in no map.

use std::ops::Range;

use crate::Failure;
use crate::disk::map::Map;
use crate::space::Blocks;
use crate::store::State;

/// A census reads every map, so it waits until one in so many has been lost. That strands at most
/// a thousandth of a drive.
const MAPS_PER_LOSS: u64 = 1024;
/// If each finds more maps lost, then rewriting them does not help: two may share a block.
const MOST_IN_VAIN: u32 = 64;

pub struct Census {
    seen: Vec<u64>,
    unjudged: Range<usize>,
    /// The losses that came before it began. Later ones may have hidden blocks that it has seen.
    maps_lost: u64,
}

impl Census {
    pub fn is_due(state: &State) -> bool {
        let lost = state.superblock.maps_lost;
        lost > 0 && lost.saturating_mul(MAPS_PER_LOSS) >= state.stored_maps
    }

    pub fn begin(state: &mut State) {
        let (unjudged, maps_lost) = (state.space.segments(), state.superblock.maps_lost);
        state.census = Some(Self { seen: vec![0; unjudged.end], unjudged, maps_lost });
        state.censuses_in_vain += 1;
        if state.censuses_in_vain > MOST_IN_VAIN {
            state.fail(Failure::Metadata { what: "a map that was rewritten many times".into() });
        }
    }

    /// Notes a map as it is from now on, and its own address if it has one.
    pub fn see(&mut self, map: &Map, own_address: Option<u64>) {
        for address in map.iter().filter_map(|slot| slot.address()).chain(own_address) {
            let Blocks { segment, mask } = Blocks::one(address);
            if let Some(seen) = self.seen.get_mut(segment) {
                *seen |= mask;
            }
        }
    }

    /// After the sweep, gives up the stranded blocks of up to `most` segments. When there are no
    /// more, the census ends, and this returns how many lost maps it has made good.
    pub fn judge_some(state: &mut State, most: usize) -> Option<u64> {
        let State { census, space, compactor, .. } = state;
        let running = census.as_mut()?;
        for segment in running.unjudged.by_ref().take(most) {
            let mask = space.referenced(segment) & !running.seen[segment];
            Blocks { segment, mask }.addresses().for_each(|at| compactor.give_up(space, at));
        }
        census.take_if(|census| census.unjudged.is_empty()).map(|census| census.maps_lost)
    }
}
