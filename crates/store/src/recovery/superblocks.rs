//! Finds the newest superblock, or says what the drive is instead.
//!
//! Invariant: a drive is called blank, which invites a format, only if its first MiB and its
//! superblocks' places were all read and hold nothing but zeros.

use std::ops::Range;

use super::Need;
use crate::disk::layout::{MIN_BLOCKS, SUPERBLOCK_SLOTS};
use crate::disk::superblock::{FORMAT_VERSION, Found, Superblock};
use crate::io::{Expect, Fetched, Want};
use crate::{Failure, OpenError, OpenOptions};

/// Partition tables, volume managers and file systems all sign a device within this much.
const SIGNATURE_BLOCKS: u64 = 256;

#[derive(Clone, Copy)]
enum Reading {
    Nothing,
    Front,
    Back,
    Signatures,
}

pub struct Search {
    blocks: u64,
    reading: Reading,
    newest: Option<Box<Superblock>>,
    newer_format: Option<u32>,
    saw_damage: bool,
    saw_contents: bool,
}

impl Search {
    pub fn new(blocks: u64) -> Result<Self, OpenError> {
        if blocks < MIN_BLOCKS {
            return Err(OpenError::TooSmall { found: blocks, needed: MIN_BLOCKS });
        }
        Ok(Self {
            blocks,
            reading: Reading::Nothing,
            newest: None,
            newer_format: None,
            saw_damage: false,
            saw_contents: false,
        })
    }

    pub fn advance(
        &mut self,
        fetched: Fetched,
        options: &OpenOptions,
    ) -> Result<Need<Superblock>, OpenError> {
        for outcome in &fetched {
            match outcome {
                Ok(block) => self.examine(block)?,
                Err(_) => self.saw_damage = true,
            }
        }
        // The drive may have grown since its format, so the front says where the back is.
        let formatted = self.newest.as_ref().map_or(self.blocks, |newest| newest.layout.blocks);
        if formatted > self.blocks {
            return Err(OpenError::TooSmall { found: self.blocks, needed: formatted });
        }
        match (self.reading, self.newest.take()) {
            (Reading::Nothing, _) => Ok(self.read(Reading::Front, 0..SUPERBLOCK_SLOTS)),
            (Reading::Front, newest) => {
                self.newest = newest;
                Ok(self.read(Reading::Back, formatted - SUPERBLOCK_SLOTS..formatted))
            }
            (Reading::Back, Some(newest)) => match options.cluster {
                Some(expected) if expected != newest.identity.cluster => {
                    Err(OpenError::OtherCluster { found: newest.identity.cluster, expected })
                }
                _ => Ok(Need::Nothing(*newest)),
            },
            (Reading::Back, None) if !self.saw_contents && !self.saw_damage => {
                Ok(self.read(Reading::Signatures, SUPERBLOCK_SLOTS..SIGNATURE_BLOCKS))
            }
            (Reading::Back | Reading::Signatures, _) => Err(self.verdict()),
        }
    }

    fn read(&mut self, reading: Reading, blocks: Range<u64>) -> Need<Superblock> {
        self.reading = reading;
        Need::Blocks(blocks.map(|address| Want { address, expect: Expect::Anything }).collect())
    }

    fn examine(&mut self, block: &[u8]) -> Result<(), OpenError> {
        self.saw_contents |= block.iter().any(|byte| *byte != 0);
        match Superblock::decode(block) {
            Found::Valid(found) => {
                if self.newest.as_ref().is_none_or(|newest| found.generation > newest.generation) {
                    self.newest = Some(found);
                }
            }
            Found::Newer { format, intact: true } => return Err(newer_format(format)),
            Found::Newer { format, intact: false } => self.newer_format = Some(format),
            Found::Damaged => self.saw_damage = true,
            Found::Unrecognised => {}
        }
        Ok(())
    }

    fn verdict(&self) -> OpenError {
        match self.newer_format {
            _ if self.saw_damage => Failure::Metadata { what: "the superblock".into() }.into(),
            Some(format) => newer_format(format),
            None if self.saw_contents => OpenError::Foreign,
            None => OpenError::Blank,
        }
    }
}

fn newer_format(found: u32) -> OpenError {
    OpenError::NewerFormat { found, supported: FORMAT_VERSION }
}
