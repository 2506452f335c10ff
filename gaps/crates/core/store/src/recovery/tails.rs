//! Loads the tails that a checkpoint has saved, in rows and in its spill.
//!
//! Invariant: the saved bitmap has neither their data nor the spill, so those blocks are held again,
//! as the journal's are. If a block of the spill has a bad first copy, the next checkpoint replaces it.

use holdfast_block::GroupId;

use super::Need;
use super::pages::Loaded;
use crate::disk::node::NodeRef;
use crate::disk::spill;
use crate::disk::superblock::Superblock;
use crate::index::Tails;
use crate::io::{Fetched, Want};
use crate::{Failure, OpenError};

pub struct TailLoader {
    superblock: Superblock,
    loaded: Loaded,
    /// The block of the spill that is being read, and from which copy.
    reading: Option<(NodeRef, usize)>,
    spilled: Vec<u8>,
}

impl TailLoader {
    pub fn new(superblock: Superblock, loaded: Loaded) -> Self {
        Self { superblock, loaded, reading: None, spilled: Vec::new() }
    }

    pub fn advance(&mut self, fetched: Fetched) -> Result<Need<()>, OpenError> {
        let next = match (self.reading, fetched.first()) {
            (None, _) => self.superblock.spill,
            (_, Some(Ok(block))) => {
                let (next, part) = spill::decode(block).ok_or_else(lost)?;
                self.spilled.extend(part);
                next
            }
            (Some((name, 0)), _) => {
                self.loaded.needs_checkpoint = true;
                return Ok(self.read(name, 1));
            }
            _ => return Err(lost()),
        };
        let Some(name) = next else { return Ok(Need::Nothing(())) };
        for address in name.copies.map(|copy| copy.get()) {
            self.loaded.space.allocate_at(address).then_some(()).ok_or_else(lost)?;
            self.loaded.index.tails.spill_blocks.push(address);
        }
        Ok(self.read(name, 0))
    }

    pub fn finish(self) -> Result<(Superblock, Loaded), OpenError> {
        let Self { superblock, mut loaded, spilled, .. } = self;
        for (group, tail) in loaded.index.metadata.saved_tails() {
            load(&mut loaded, group, &tail).ok_or_else(lost)?;
        }
        let mut rest = &spilled[..];
        while !rest.is_empty() {
            let (group, tail);
            ((group, tail), rest) = crate::disk::take(rest).ok_or_else(lost)?;
            load(&mut loaded, group, tail).ok_or_else(lost)?;
        }
        Ok((superblock, loaded))
    }

    fn read(&mut self, name: NodeRef, copy: usize) -> Need<()> {
        self.reading = Some((name, copy));
        Need::Blocks(vec![Want::node(name, copy)])
    }
}

fn load(Loaded { index, space, .. }: &mut Loaded, group: GroupId, tail: &[u8]) -> Option<()> {
    for change in Tails::decode(tail)? {
        let mut addresses = change.entries.iter().filter_map(|entry| entry.slot.address());
        let is_sound = index.id(group, change.key()) == Some(change.object)
            && addresses.all(|address| space.allocate_at(address));
        if !is_sound {
            return None;
        }
        index.tails.push(group, change);
    }
    Some(())
}

fn lost() -> OpenError {
    Failure::Metadata { what: "the record of unsettled writes".into() }.into()
}
