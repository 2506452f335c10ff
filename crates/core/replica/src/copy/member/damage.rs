//! The blocks of this copy that are, or may be, damaged.
//!
//! Invariant: this is only a to-do list. The store is the judge of each block, and whatever is
//! forgotten here is found again by the next read or scrub.

use std::collections::BTreeMap;

use holdfast_block::{Block, BlockSet, ObjectKey, VolumeId};

use super::comparison::Disagreements;

const MAX_OBJECTS: usize = 4096;

#[derive(Default)]
pub struct Damage {
    /// To be repaired.
    suspects: BTreeMap<ObjectKey, BlockSet>,
    /// No counted copy had these when last asked.
    lost: BTreeMap<ObjectKey, BlockSet>,
    pub disagreements: Disagreements,
    /// What a repair has just been sent. It is current only until the next write, so take it at once.
    pub fetched: Option<(ObjectKey, Vec<(u16, Block)>)>,
}

impl Damage {
    pub fn suspect(&mut self, object: ObjectKey, blocks: BlockSet) {
        if self.suspects.len() < MAX_OBJECTS {
            self.insist(object, blocks);
        }
    }

    /// For damage met while answering another copy, which must not start them asking each other
    /// for ever.
    pub fn suspect_unless_lost(&mut self, object: ObjectKey, blocks: BlockSet) {
        self.suspect(object, blocks.without(self.beyond_repair(object)));
    }

    /// For a guest's read, which waits for the repair and so bounds itself.
    pub fn insist(&mut self, object: ObjectKey, blocks: BlockSet) {
        add(&mut self.suspects, object, blocks);
    }

    /// A new epoch may count a copy that has what the others lost.
    pub fn try_again(&mut self) {
        for (&object, &blocks) in &self.lost {
            add(&mut self.suspects, object, blocks);
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = (ObjectKey, BlockSet)> {
        self.suspects.iter().map(|(&object, &blocks)| (object, blocks))
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub fn is_repairing(&self, object: ObjectKey) -> bool {
        self.suspects.contains_key(&object)
    }

    /// The blocks that no counted copy had when last asked, as far as there is room to remember.
    pub fn beyond_repair(&self, object: ObjectKey) -> BlockSet {
        if self.lost.len() >= MAX_OBJECTS {
            return BlockSet::ALL;
        }
        self.lost.get(&object).copied().unwrap_or_default()
    }

    /// A repair has dealt with `tried`, and `lost` of them are beyond it.
    pub fn conclude(&mut self, object: ObjectKey, tried: BlockSet, lost: BlockSet) {
        remove(&mut self.suspects, object, tried);
        remove(&mut self.lost, object, tried);
        if self.lost.len() < MAX_OBJECTS {
            add(&mut self.lost, object, lost);
        }
    }

    pub fn overwritten(&mut self, object: ObjectKey, blocks: BlockSet) {
        remove(&mut self.lost, object, blocks);
    }

    pub fn retain_volumes(&mut self, keep: impl Fn(VolumeId) -> bool) {
        self.lost.retain(|object, _| keep(object.volume));
    }

    pub fn lost(&self, with_suspects: bool) -> impl Iterator<Item = (ObjectKey, u16)> {
        let suspects = self.suspects.iter().take(if with_suspects { usize::MAX } else { 0 });
        let sets = self.lost.iter().chain(suspects);
        sets.flat_map(|(&object, blocks)| blocks.iter().map(move |index| (object, index)))
    }
}

fn add(sets: &mut BTreeMap<ObjectKey, BlockSet>, object: ObjectKey, blocks: BlockSet) {
    if !blocks.is_empty() {
        let set = sets.entry(object).or_default();
        *set = set.union(blocks);
    }
}

fn remove(sets: &mut BTreeMap<ObjectKey, BlockSet>, object: ObjectKey, blocks: BlockSet) {
    if let Some(set) = sets.remove(&object) {
        add(sets, object, set.without(blocks));
    }
}
