//! Loads a checkpoint's pages, from the top of the tree down.
//!
//! Invariant: a page is used only if it matches its parent's checksum. If its first copy does not,
//! the second is read, and the next checkpoint rewrites both.

use std::collections::VecDeque;
use std::ops::Range;

use super::Need;
use crate::disk::layout::WORDS_PER_PAGE;
use crate::disk::rows::{MetadataRow, VolumeRow};
use crate::disk::superblock::Superblock;
use crate::index::{Index, Metadata, Overlay, Tails, Volumes};
use crate::io::{Expect, Fetched, Want};
use crate::pages::{PageTree, Table};
use crate::space::{Allocator, BitmapChanges};
use crate::{Failure, OpenError};

/// Read at a time.
const WINDOW_PAGES: usize = 2048;
const BITMAP: &str = "the free-space bitmap";
const VOLUMES: &str = "the table of volumes";
const METADATA: &str = "the groups' metadata";

/// A store's state as of a checkpoint, and then as replay advances it.
pub struct Loaded {
    pub index: Index,
    pub space: Allocator,
    pub pages: PageTree,
    pub needs_checkpoint: bool,
    /// Pages whose first copy was bad.
    pub damaged_pages: Vec<u32>,
}

pub struct PageLoader {
    superblock: Superblock,
    tree: PageTree,
    /// What is left of each level. The last is the highest.
    levels: Vec<Range<u32>>,
    /// The sets of pages being read, oldest first, and from which copy.
    reading: VecDeque<(Vec<u32>, u64)>,
    damaged: Vec<u32>,
    bitmap: Vec<u64>,
    changes: BitmapChanges,
    volumes: Table<VolumeRow>,
    metadata: Table<MetadataRow>,
}

impl PageLoader {
    pub fn new(superblock: Superblock) -> Self {
        let layout = &superblock.layout;
        Self {
            tree: PageTree::new(layout, &superblock.root_pages),
            levels: layout.levels.clone(),
            reading: VecDeque::new(),
            damaged: Vec::new(),
            bitmap: vec![0; layout.bitmap_pages.len() * WORDS_PER_PAGE],
            changes: BitmapChanges::new(layout),
            volumes: Table::new(layout.volume_pages.len()),
            metadata: Table::new(layout.metadata_pages.len()),
            superblock,
        }
    }

    pub fn advance(&mut self, fetched: Fetched) -> Result<Need<()>, OpenError> {
        let mut failed = Vec::new();
        let (pages, copy) = self.reading.pop_front().unwrap_or_default();
        for (page, outcome) in pages.into_iter().zip(fetched) {
            match outcome {
                Ok(bytes) => self.load(page, &bytes).ok_or_else(|| self.lost(page))?,
                Err(_) if copy == 0 => failed.push(page),
                Err(_) => return Err(self.lost(page)),
            }
        }
        if !failed.is_empty() {
            self.damaged.extend(&failed);
            return Ok(Need::Blocks(self.read(1, failed)));
        }
        // A level says where the next one's pages are, so all of it must be in first.
        self.levels.pop_if(|level| Range::is_empty(level) && self.reading.is_empty());
        Ok(if self.levels.is_empty() {
            Need::Nothing(())
        } else {
            Need::Blocks(self.next_window())
        })
    }

    pub fn next_window(&mut self) -> Vec<Want> {
        let rest = self.levels.last_mut().into_iter().flatten();
        let in_use = rest.filter(|page| self.tree.get(*page).side().is_some());
        let pages: Vec<u32> = in_use.take(WINDOW_PAGES).collect();
        if pages.is_empty() { Vec::new() } else { self.read(0, pages) }
    }

    pub fn finish(self) -> Result<(Superblock, Loaded), OpenError> {
        let layout = &self.superblock.layout;
        let malformed = |what: &str| OpenError::from(Failure::Metadata { what: what.into() });
        let volumes = Some(self.volumes)
            .filter(|table| table.len() <= layout.max_metadata && table.is_well_formed())
            .and_then(|table| Volumes::new(table, layout.blocks, layout.max_metadata))
            .ok_or_else(|| malformed(VOLUMES))?;
        if self.metadata.len() > layout.max_metadata || !self.metadata.is_well_formed() {
            return Err(malformed(METADATA));
        }
        let space = Allocator::new(layout, self.bitmap, self.changes);
        let index = Index {
            tree: self.superblock.index,
            frozen: Overlay::default(),
            active: Overlay::default(),
            tails: Tails::default(),
            volumes,
            metadata: Metadata::new(self.metadata),
            starts: self.superblock.starts,
            object_changes: 0,
        };
        let loaded = Loaded {
            index,
            space,
            pages: self.tree,
            needs_checkpoint: !self.damaged.is_empty(),
            damaged_pages: self.damaged,
        };
        Ok((self.superblock, loaded))
    }

    fn read(&mut self, copy: u64, mut pages: Vec<u32>) -> Vec<Want> {
        let side = |page: u32| self.tree.get(page).side().expect("only pages in use are read");
        pages.sort_by_key(|page| side(*page));
        let wants = pages.iter().map(|&page| Want {
            address: self.superblock.layout.page_address(copy, side(page), page),
            expect: Expect::Page(self.tree.get(page)),
        });
        let wants = wants.collect();
        self.reading.push_back((pages, copy));
        wants
    }

    fn load(&mut self, page: u32, bytes: &[u8]) -> Option<()> {
        let layout = &self.superblock.layout;
        if layout.bitmap_pages.contains(&page) {
            let words = &mut self.bitmap[page as usize * WORDS_PER_PAGE..];
            for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
                *word = u64::from_le_bytes(*bytes);
            }
        } else if layout.flip_pages.contains(&page) {
            self.changes.load(page - layout.flip_pages.start, bytes)?;
        } else if layout.volume_pages.contains(&page) {
            self.volumes.load_page(page - layout.volume_pages.start, bytes)?;
        } else if layout.metadata_pages.contains(&page) {
            self.metadata.load_page(page - layout.metadata_pages.start, bytes)?;
        } else {
            self.tree.load_checksums(layout, page, bytes);
        }
        Some(())
    }

    fn lost(&self, page: u32) -> OpenError {
        let layout = &self.superblock.layout;
        let kinds = [
            (&layout.bitmap_pages, BITMAP),
            (&layout.flip_pages, BITMAP),
            (&layout.volume_pages, VOLUMES),
            (&layout.metadata_pages, METADATA),
        ];
        let kind = kinds.into_iter().find(|(pages, _)| pages.contains(&page));
        let what =
            format!("page {page}, of {}", kind.map_or("the pages' checksums", |(_, name)| name));
        Failure::Metadata { what }.into()
    }
}
