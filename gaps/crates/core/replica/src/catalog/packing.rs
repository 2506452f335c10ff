//! Which fragments lie in which block of a catalog. Small entries share a block, and large ones
//! span several, so a catalog takes little more room than its entries.
//!
//! Invariant: a block is rewritten with every fragment that it held, until [`Packing::commit`]
//! says that a newer version is durable. Each block's write is atomic, so after a cut at any point
//! every subject still has a whole version, no older than the last one that was reported saved.
//! A block that cannot be read is left alone until [`Packing::overwrite`]: a copy that is away may
//! have it, and nothing else shows that its entries must be saved again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, VolumeId};
use holdfast_format::Release;
use holdfast_wire::catalog::{self, Entry, Fragment, Subject};

/// What is left of a block after its format and its count of fragments.
const ROOM_BYTES: usize = BLOCK_BYTES - 3;
/// The most that a fragment's other fields take, in any release. No entry has 2^28 bytes.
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
    is_lost: bool,
}

struct Placement {
    version: u64,
    blocks: Vec<usize>,
}

impl Page {
    fn room(&self) -> usize {
        if self.is_lost { 0 } else { ROOM_BYTES.saturating_sub(self.used_bytes + HEADER_BYTES) }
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
    /// From what each block holds. `None` is a block that no counted copy could restore.
    pub fn load(blocks: Vec<Option<Vec<Fragment>>>) -> Self {
        let newest = catalog::assemble(blocks.iter().flatten().flatten());
        let (mut packing, is_any_lost) = (Self::default(), blocks.contains(&None));
        for (number, fragments) in blocks.into_iter().enumerate() {
            let mut page = Page { is_lost: fragments.is_none(), ..Page::default() };
            for fragment in fragments.into_iter().flatten() {
                let Fragment { subject, version, .. } = fragment;
                let whole = newest.get(&subject).map(|entry| entry.version);
                if whole == Some(version) {
                    let placement = Placement { version, blocks: Vec::new() };
                    packing.stored.entry(subject).or_insert(placement).blocks.push(number);
                    page.add(fragment);
                } else if is_any_lost && whole < Some(version) {
                    // The rest of its entry may come back with the lost block.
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
    pub fn place(&mut self, entry: Entry) {
        let Entry { subject, version, ref bytes } = entry;
        let (mut offset, mut number, mut blocks) = (0, 0, Vec::new());
        while offset < bytes.len() {
            if number == self.blocks.len() {
                self.blocks.push(Page::default());
            }
            let (page, left) = (&mut self.blocks[number], bytes.len() - offset);
            if page.room() >= left.min(LEAST_FRAGMENT_BYTES) {
                // A copy, so that the fragment does not keep a whole network buffer alive.
                let piece = Bytes::copy_from_slice(&bytes[offset..][..left.min(page.room())]);
                let taken = piece.len();
                page.add(entry.fragment(offset, piece));
                offset += taken;
                blocks.push(number);
            }
            number += 1;
        }
        self.dirty.extend(&blocks);
        let earlier = self.placed.insert(subject, Placement { version, blocks });
        assert!(earlier.is_none(), "a subject was placed twice before a commit");
    }

    /// Has a block written again: empty if it was lost when it was loaded, and otherwise as it was.
    pub fn overwrite(&mut self, number: usize) {
        if let Some(page) = self.blocks.get_mut(number) {
            page.is_lost = false;
            self.dirty.insert(number);
        }
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// The lowest block that must be written, and its bytes.
    pub fn take_dirty(&mut self, release: Release) -> Option<(usize, Bytes)> {
        let number = self.dirty.pop_first()?;
        assert!(!self.blocks[number].is_lost, "a lost block would be overwritten unreported");
        Some((number, super::encode(release, &self.blocks[number].fragments)))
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

    fn write(packing: &mut Packing, disk: &mut Vec<Bytes>) -> Vec<usize> {
        let blocks: Vec<_> = std::iter::from_fn(|| packing.take_dirty(Release::LATEST)).collect();
        for (number, bytes) in &blocks {
            disk.resize(disk.len().max(number + 1), Bytes::new());
            disk[*number] = bytes.clone();
        }
        packing.commit();
        blocks.into_iter().map(|it| it.0).collect()
    }

    /// The entry spans two blocks. A copy that is away has the one that is lost.
    #[test]
    fn a_lost_block_and_the_rest_of_its_entries_are_kept_until_they_are_given_up() {
        let (mut disk, mut packing, large) = (Vec::new(), Packing::default(), entry(1, 2));
        let large = Entry { bytes: vec![1; 6000].into(), ..large };
        packing.place(large.clone());
        assert_eq!(write(&mut packing, &mut disk), [0, 1]);

        let mut packing = Packing::load(vec![None, read(&disk).remove(1)]);
        packing.place(entry(2, 3));
        assert_eq!(write(&mut packing, &mut disk), [1]);
        let found = catalog::assemble(read(&disk).iter().flatten().flatten());
        assert_eq!(found.get(&large.subject), Some(&large));

        packing.overwrite(0);
        assert_eq!(write(&mut packing, &mut disk), [0]);
    }

    #[test]
    fn a_save_that_an_upgrade_cut_off_is_done_again_whole() {
        let old = Entry { bytes: vec![13; 6000].into(), ..entry(1, 2) };
        let new = Entry { bytes: vec![14; 6000].into(), ..old.clone() };
        let first = Fragment { encoding: 0.into(), ..old.fragment(0, old.bytes.slice(..4000)) };
        let block = crate::catalog::VERSIONS.encode(Release::ONE, &[first][..]).unwrap();
        let mut disk = vec![Bytes::from(block), crate::catalog::encode(Release::LATEST, &[])];
        // A lost block may have the rest of the old one, so its beginning is kept.
        let mut packing = Packing::load([read(&disk), vec![None]].concat());
        packing.place(new.clone());
        write(&mut packing, &mut disk);
        disk[2] = crate::catalog::encode(Release::LATEST, &[]);
        assert_eq!(catalog::assemble(read(&disk).iter().flatten().flatten())[&new.subject], new);
    }

    /// Every third update is cut off after one block, and the next primary loads what is there.
    #[test]
    fn a_cut_between_any_two_writes_leaves_every_saved_entry_whole() {
        let (mut disk, mut packing, mut saved) = (Vec::new(), Packing::default(), BTreeMap::new());
        for version in 1..600 {
            let entry = entry(version % 10, version);
            packing.place(entry.clone());
            let is_cut = version % 3 == 0;
            while let Some((number, bytes)) = packing.take_dirty(Release::LATEST) {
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
