//! Which fragments lie in which block of a catalog. Small entries share a block, and large ones
//! span several, so a catalog takes little more room than its entries.
//!
//! Invariant: a block is rewritten with every fragment that it held, until [`Packing::commit`]
//! says that a newer version is durable. Each block's write is atomic, so after a cut at any point
//! every subject still has a whole version, no older than the last one that was reported saved.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, VolumeId};
use holdfast_wire::catalog::{self, Entry, Fragment, Subject};

/// What is left of a block after its format and its count of fragments.
const ROOM_BYTES: usize = BLOCK_BYTES - 3;
/// The most that a fragment's other fields take.
const HEADER_BYTES: usize = 33;
/// An entry is not cut into pieces smaller than this, which would be mostly header.
const LEAST_FRAGMENT_BYTES: usize = 512;
/// The entries of this many deleted volumes are kept, so that a rebuilt map can finish the deletes
/// that other groups had not yet done.
const DELETED_KEPT: usize = 32;

#[derive(Default)]
pub struct Packing {
    blocks: Vec<Page>,
    /// The newest durable version of each subject, and the blocks that hold it.
    stored: BTreeMap<Subject, Placement>,
    /// Newer versions, until they are durable.
    placed: BTreeMap<Subject, Placement>,
    dirty: BTreeSet<usize>,
}

#[derive(Default)]
struct Page {
    fragments: Vec<Fragment>,
    used_bytes: usize,
}

struct Placement {
    version: u64,
    blocks: Vec<usize>,
}

impl Page {
    fn room(&self) -> usize {
        ROOM_BYTES.saturating_sub(self.used_bytes + HEADER_BYTES)
    }

    fn add(&mut self, fragment: Fragment) {
        self.used_bytes += HEADER_BYTES + fragment.bytes.len();
        self.fragments.push(fragment);
    }

    fn remove(&mut self, subject: Subject, version: u64) {
        for gone in
            self.fragments.extract_if(.., |it| (it.subject, it.version) == (subject, version))
        {
            self.used_bytes -= HEADER_BYTES + gone.bytes.len();
        }
    }
}

impl Packing {
    /// From what each block holds. `None` is a block that no copy could restore; it is used afresh.
    pub fn load(blocks: Vec<Option<Vec<Fragment>>>) -> Self {
        let newest = catalog::assemble(blocks.iter().flatten().flatten());
        let mut packing = Self::default();
        for (number, fragments) in blocks.into_iter().enumerate() {
            packing.dirty.extend(fragments.is_none().then_some(number));
            let mut page = Page::default();
            for fragment in fragments.into_iter().flatten() {
                let Fragment { subject, version, .. } = fragment;
                if newest.get(&subject).is_some_and(|entry| entry.version == version) {
                    let placement = Placement { version, blocks: Vec::new() };
                    packing.stored.entry(subject).or_insert(placement).blocks.push(number);
                    page.add(fragment);
                }
            }
            packing.blocks.push(page);
        }
        packing
    }

    pub fn version(&self, subject: Subject) -> Option<u64> {
        self.stored.get(&subject).map(|placement| placement.version)
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Finds room for the entry, beside the version that it is to replace.
    pub fn place(&mut self, Entry { subject, version, bytes }: Entry) {
        let (mut offset, mut number, mut blocks) = (0, 0, Vec::new());
        while offset < bytes.len() {
            if number == self.blocks.len() {
                self.blocks.push(Page::default());
            }
            let (page, left) = (&mut self.blocks[number], bytes.len() - offset);
            if page.room() >= left.min(LEAST_FRAGMENT_BYTES) {
                // A copy, so that the fragment does not keep a whole network buffer alive.
                let piece = Bytes::copy_from_slice(&bytes[offset..][..left.min(page.room())]);
                let (length, taken) = (bytes.len() as u32, piece.len());
                page.add(Fragment {
                    subject,
                    version,
                    length,
                    offset: offset as u32,
                    bytes: piece,
                });
                offset += taken;
                blocks.push(number);
            }
            number += 1;
        }
        self.dirty.extend(&blocks);
        let earlier = self.placed.insert(subject, Placement { version, blocks });
        assert!(earlier.is_none(), "a subject was placed twice before a commit");
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// The lowest block that must be written, and its bytes.
    pub fn take_dirty(&mut self) -> Option<(usize, Bytes)> {
        let number = self.dirty.pop_first()?;
        Some((number, super::encode(&self.blocks[number].fragments)))
    }

    /// All that was placed is durable, so the room of the versions before it is free.
    pub fn commit(&mut self) {
        assert!(!self.is_dirty(), "an entry was committed before it was written");
        for (subject, placement) in std::mem::take(&mut self.placed) {
            self.forget(subject);
            self.stored.insert(subject, placement);
        }
    }

    /// Frees the room of deleted volumes. Their fragments stay on the drive until it is used again.
    pub fn forget_deleted(&mut self, is_deleted: impl Fn(VolumeId) -> bool) {
        let is_gone = |subject| matches!(subject, Subject::Volume(id) if is_deleted(id));
        let deleted = self.stored.iter().filter(|&(&subject, _)| is_gone(subject));
        let mut deleted: Vec<_> = deleted.map(|(&subject, it)| (it.version, subject)).collect();
        deleted.sort_unstable();
        for (_, subject) in deleted.into_iter().rev().skip(DELETED_KEPT) {
            self.forget(subject);
        }
    }

    fn forget(&mut self, subject: Subject) {
        let Some(Placement { version, blocks }) = self.stored.remove(&subject) else { return };
        blocks.into_iter().for_each(|number| self.blocks[number].remove(subject, version));
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{Block, Checksum, Content, Version};

    use super::*;

    fn entry(subject: u64, version: u64) -> Entry {
        let length = 1 + (version * 7919 + subject * 104_729) % [200, 9000][subject as usize % 2];
        let bytes = vec![version as u8; length as usize].into();
        Entry { subject: Subject::Record(u64::MAX - subject), version: version << 40, bytes }
    }

    fn read(disk: &[Bytes]) -> Vec<Option<Vec<Fragment>>> {
        let content = |bytes: &Bytes| Content::Data { checksum: Checksum(0), bytes: bytes.clone() };
        let block = |bytes| Block { version: Version::ZERO, content: content(bytes) };
        disk.iter().map(|bytes| crate::catalog::decode(&block(bytes))).collect()
    }

    /// Every third update is cut off after one block, and the next primary loads what is there.
    #[test]
    fn a_cut_between_any_two_writes_leaves_every_saved_entry_whole() {
        let (mut disk, mut packing, mut saved) = (Vec::new(), Packing::default(), BTreeMap::new());
        for version in 1..600 {
            let entry = entry(version % 10, version);
            packing.place(entry.clone());
            let is_cut = version % 3 == 0;
            while let Some((number, bytes)) = packing.take_dirty() {
                disk.resize(disk.len().max(number + 1), Bytes::new());
                disk[number] = bytes;
                let found = catalog::assemble(read(&disk).iter().flatten().flatten());
                for (subject, old) in &saved {
                    let found = found.get(subject).expect("a saved entry is gone");
                    assert!(found == old || found.version > Entry::clone(old).version);
                }
                if is_cut {
                    break;
                }
            }
            if is_cut {
                packing = Packing::load(read(&disk));
            } else {
                packing.commit();
                saved.insert(entry.subject, entry);
            }
        }
        assert!(disk.len() <= 16, "{} blocks hold ten entries", disk.len());
    }
}
