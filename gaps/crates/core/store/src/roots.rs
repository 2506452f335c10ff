//! A scrub's reading of what a running store never reads: both copies of every page, and all four superblocks.
//!
//! Invariant: nothing is read while a checkpoint writes those, and a check ends only once all that it found
//! damaged has been durably rewritten.

use std::ops::Range;

use crate::checkpoint::rewrite_page;
use crate::disk::layout::SUPERBLOCK_SLOTS;
use crate::disk::superblock::{Found, Superblock};
use crate::io::{Expect, Fetcher, Finished, Purpose, Want};
use crate::store::State;

/// With both copies, as much as one step of a scrub reads.
const PAGES_AT_ONCE: usize = 32;

enum Job {
    Pages(Vec<u32>),
    Superblocks,
}

/// In their order.
enum Stage {
    Pages(Range<u32>),
    Concluding,
    /// Checkpoints follow one another until the superblock has this generation.
    Rewriting(u64),
    Idle,
}

pub struct RootCheck {
    stage: Stage,
    fetcher: Fetcher<Job>,
    damaged_pages: Vec<u32>,
    has_found_damage: bool,
}

impl RootCheck {
    pub fn new() -> Self {
        let fetcher = Fetcher::new(Purpose::ReadRoots);
        Self { stage: Stage::Idle, fetcher, damaged_pages: Vec::new(), has_found_damage: false }
    }

    pub fn start(&mut self, state: &State) {
        self.stage = Stage::Pages(0..state.superblock.layout.pages());
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.stage, Stage::Idle)
    }

    pub fn is_reading(&self) -> bool {
        self.fetcher.jobs() > 0
    }

    pub fn wants_checkpoint(&self, state: &State) -> bool {
        matches!(self.stage, Stage::Rewriting(last) if state.superblock.generation < last)
    }

    /// Only between checkpoints, since none may write a page twice.
    pub fn hand_over_damage(&mut self, state: &mut State) {
        self.damaged_pages.drain(..).for_each(|page| rewrite_page(state, page));
    }

    /// Only while no checkpoint is writing pages or superblocks.
    pub fn step(&mut self, state: &mut State) {
        if self.is_reading() {
            return;
        }
        match &mut self.stage {
            Stage::Pages(rest) => {
                let in_use = rest.filter(|&page| state.pages.get(page).side().is_some());
                let pages = Vec::from_iter(in_use.take(PAGES_AT_ONCE));
                let (wants, job) = if pages.is_empty() {
                    self.stage = Stage::Concluding;
                    let want = |address| Want { address, expect: Expect::Superblock };
                    (Vec::from_iter(superblock_addresses(state).map(want)), Job::Superblocks)
                } else {
                    let wants = |copy| pages.iter().map(move |&page| (page, copy));
                    let wants = (0..2)
                        .flat_map(wants)
                        .filter_map(|(page, copy)| want_page(state, page, copy));
                    (wants.collect(), Job::Pages(pages))
                };
                let done = self.fetcher.start(&mut state.io, job, wants);
                assert!(done.is_none(), "every job reads something");
            }
            // The checkpoint under way may have begun too soon, and the next two write one slot each.
            Stage::Concluding if self.has_found_damage || state.pager.first_damaged().is_some() => {
                self.stage = Stage::Rewriting(state.superblock.generation + 1 + SUPERBLOCK_SLOTS);
            }
            Stage::Rewriting(generation) if state.superblock.generation < *generation => {}
            Stage::Concluding | Stage::Rewriting(_) => {
                (self.stage, self.has_found_damage) = (Stage::Idle, false);
            }
            Stage::Idle => {}
        }
    }

    pub fn finish(&mut self, state: &mut State, finished: Finished) {
        match self.fetcher.finish(&mut state.io, &state.identity.key, finished) {
            Some((Job::Pages(pages), fetched)) => {
                for (&page, _) in pages.iter().cycle().zip(fetched).filter(|(_, it)| it.is_err()) {
                    self.damaged_pages.push(page);
                    self.has_found_damage = true;
                }
            }
            Some((Job::Superblocks, fetched)) => {
                let newest = &state.superblock;
                for (address, block) in superblock_addresses(state).zip(fetched) {
                    self.has_found_damage |= match block.map(|it| Superblock::decode(&it)) {
                        Ok(Found::Valid(found)) => {
                            newest.addresses().contains(&address)
                                && found.generation != newest.generation
                        }
                        _ => true,
                    };
                }
            }
            None => {}
        }
    }
}

/// `None` if the page is empty.
pub fn want_page(state: &State, page: u32, copy: u64) -> Option<Want> {
    let saved = state.pages.get(page);
    let address = state.superblock.layout.page_address(copy, saved.side()?, page);
    Some(Want { address, expect: Expect::Page(saved) })
}

fn superblock_addresses(state: &State) -> impl Iterator<Item = u64> + use<> {
    let end = state.superblock.layout.blocks;
    (0..SUPERBLOCK_SLOTS).chain(end - SUPERBLOCK_SLOTS..end)
}
