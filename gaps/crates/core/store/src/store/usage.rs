//! What each volume holds. Invariant: it is as of the last checkpoint, and needs no read.

use holdfast_block::{GroupId, LayerId, VolumeId};

use super::Store;
use crate::LayerBlocks;

impl Store {
    /// Ascending. Overwritten blocks count until the store has noticed them.
    pub fn layers_in(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (VolumeId, LayerId, LayerBlocks)> {
        let volumes = &self.state.index.volumes;
        volumes.of(group, VolumeId(0)).flat_map(|(volume, prefix)| {
            volumes.layers_under(prefix).map(move |(layer, blocks)| (volume, layer, blocks))
        })
    }
}
