//! Finds the newest superblock, or says what the drive is instead.
//!
//! Invariant: a drive is called blank, which invites a format, only if its first MiB and its
//! superblocks' places were all read and hold nothing but zeros. It is called half formatted, which
//! does too, only if it bears a format's mark, shows no sign of having been opened, and has zeros
//! wherever that format had not yet written.

use std::ops::Range;

use super::Need;
use crate::disk::layout::{MIN_BLOCKS, SUPERBLOCK_SLOTS};
use crate::disk::seal::Seal;
use crate::disk::signpost;
use crate::disk::superblock::{
    End, FORMAT_VERSION, Found, MARK_ADDRESS, Superblock, format_of, mark,
};
use crate::io::{Expect, Fetched, Want};
use crate::{Failure, OpenError, OpenOptions, Opener};

/// Partition tables, volume managers and file systems all sign a device within this much.
const SIGNATURE_BLOCKS: u64 = MARK_ADDRESS;

#[derive(Clone, Copy)]
enum Reading {
    Nothing,
    Front,
    /// Of a store of so many blocks.
    Back(u64),
    /// And after them, the place of a format's mark.
    Signatures,
}

/// What one of the superblocks' places holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Valid,
    Damaged,
    Unreadable,
    Zeros,
    SomethingElse,
}

/// The newest superblock that could be read.
pub struct Newest {
    pub superblock: Superblock,
    /// The one in which it was found.
    pub format: u32,
    /// What suggests that durable changes may be missing from it and its journal.
    pub doubt: Option<String>,
    /// The end whose copy of it is ruined, if there is one. The other end's was read.
    pub ruined: Option<End>,
    /// How many of the four are bad, besides one that a power cut may have torn.
    pub damaged: u64,
}

pub struct Search {
    blocks: u64,
    reading: Reading,
    newest: Option<Box<Superblock>>,
    format_of_newest: u32,
    newer_format: Option<u32>,
    /// The front's, then the back's, then the signatures'.
    places: Vec<Place>,
    front: Fetched,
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
            format_of_newest: FORMAT_VERSION,
            newer_format: None,
            places: Vec::new(),
            front: Fetched::new(),
        })
    }

    pub fn advance(
        &mut self,
        mut fetched: Fetched,
        options: &OpenOptions,
    ) -> Result<Need<Newest>, OpenError> {
        if let (Reading::Back(end), None) = (self.reading, &self.newest) {
            let signpost = fetched.last().and_then(|it| signpost::decode(it.as_ref().ok()?));
            if let Some(earlier) = signpost.filter(|&it| it < end) {
                return Ok(self.read_back(earlier));
            }
        }
        if let Reading::Signatures = self.reading {
            let is_marked = fetched.pop().is_some_and(|it| it.is_ok_and(|it| it[..] == mark()));
            let mut signatures = fetched.iter().map(|it| it.as_ref().is_ok_and(|it| is_zeros(it)));
            if is_marked && signatures.all(|is| is) {
                return Err(OpenError::HalfFormatted);
            }
            if self.newest.is_some() {
                fetched.clear();
            }
        }
        for outcome in &fetched {
            let place = outcome.as_ref().map_or(Ok(Place::Unreadable), |at| self.examine(at))?;
            self.places.push(place);
        }
        // The drive may have grown since its format, so the front says where the back is.
        let formatted = self.newest.as_ref().map_or(self.blocks, |newest| newest.layout.blocks);
        if formatted > self.blocks {
            return Err(OpenError::TooSmall { found: self.blocks, needed: formatted });
        }
        match (self.reading, self.newest.take()) {
            (Reading::Nothing, _) => Ok(self.read(Reading::Front, 0..SUPERBLOCK_SLOTS)),
            (Reading::Front, newest) => {
                (self.newest, self.front) = (newest, fetched);
                Ok(self.read_back(formatted))
            }
            (Reading::Back(_), newest)
                if self.places[0] == Place::Zeros
                    && newest.as_ref().is_none_or(|newest| newest.sessions.is_empty()) =>
            {
                self.newest = newest;
                Ok(self.read(Reading::Signatures, SUPERBLOCK_SLOTS..SIGNATURE_BLOCKS + 1))
            }
            (Reading::Back(_) | Reading::Signatures, Some(newest)) => {
                check_is_ours(&newest, options)?;
                self.judge(*newest).map(Need::Nothing)
            }
            (Reading::Back(_) | Reading::Signatures, None) => Err(self.verdict()),
        }
    }

    fn read_back(&mut self, end: u64) -> Need<Newest> {
        self.read(Reading::Back(end), end - SUPERBLOCK_SLOTS..end)
    }

    fn read(&mut self, reading: Reading, blocks: Range<u64>) -> Need<Newest> {
        self.reading = reading;
        let is_signatures = matches!(reading, Reading::Signatures);
        let expect = if is_signatures { Expect::Anything } else { Expect::Superblock };
        Need::Blocks(blocks.map(|address| Want { address, expect }).collect())
    }

    fn examine(&mut self, block: &[u8]) -> Result<Place, OpenError> {
        Ok(match Superblock::decode(block) {
            Found::Valid(found) => {
                if self.newest.as_ref().is_none_or(|newest| found.generation > newest.generation) {
                    (self.newest, self.format_of_newest) = (Some(found), format_of(block));
                }
                Place::Valid
            }
            Found::OtherFormat { format, intact: true } => return Err(other_format(format)),
            Found::OtherFormat { format, intact: false } => {
                self.newer_format = Some(format);
                Place::SomethingElse
            }
            Found::Damaged => Place::Damaged,
            Found::Unrecognised if is_zeros(block) => Place::Zeros,
            Found::Unrecognised => Place::SomethingElse,
        })
    }

    /// A power cut can ruin one copy of the next superblock, but it cannot explain any of these.
    fn judge(&self, superblock: Superblock) -> Result<Newest, OpenError> {
        let (front, back) = self.places.split_at(SUPERBLOCK_SLOTS as usize);
        let next_slot = ((superblock.generation + 1) % SUPERBLOCK_SLOTS) as usize;
        let successor = [front[next_slot], back[next_slot]];
        // Seals are written near by, and often. One that has gone astray is no sign of another user.
        let has_stray_seal =
            self.front.iter().flatten().any(|it| Seal::decode(&superblock.identity, it).is_some());
        // Whatever wipes or takes over a drive starts at the front, and seldom reaches the back.
        let doubt = if front.iter().all(|place| *place == Place::Zeros) {
            Some("the front of the drive")
        } else if front.iter().all(|place| matches!(place, Place::Zeros | Place::SomethingElse))
            && !has_stray_seal
        {
            return Err(self.newer_format.map_or(OpenError::Foreign, other_format));
        } else if successor.contains(&Place::Unreadable) && !successor.contains(&Place::Valid) {
            Some("a superblock that may be the newest")
        } else {
            None
        };
        let slot = (superblock.generation % SUPERBLOCK_SLOTS) as usize;
        let copies = [(End::Front, front[slot]), (End::Back, back[slot])];
        let ruined = copies.into_iter().find(|(_, it)| *it != Place::Valid).map(|(end, _)| end);
        let bad = |places: &[Place]| places.iter().filter(|it| **it != Place::Valid).count() as u64;
        let damaged = bad(&self.places) - bad(&[front[next_slot], back[slot]]).min(1);
        Ok(Newest {
            superblock,
            format: self.format_of_newest,
            doubt: doubt.map(String::from),
            ruined,
            damaged,
        })
    }

    fn saw_only_zeros(&self) -> bool {
        self.places.iter().all(|place| *place == Place::Zeros)
    }

    fn verdict(&self) -> OpenError {
        let is_damage = |place: &Place| matches!(place, Place::Damaged | Place::Unreadable);
        match self.newer_format {
            _ if self.places.iter().any(is_damage) => {
                Failure::Metadata { what: "the superblock".into() }.into()
            }
            Some(format) => other_format(format),
            None if self.saw_only_zeros() => OpenError::Blank,
            None => OpenError::Foreign,
        }
    }
}

fn check_is_ours(superblock: &Superblock, options: &OpenOptions) -> Result<(), OpenError> {
    let found = superblock.identity.cluster;
    if let Some(expected) = options.cluster.filter(|&it| it != found) {
        return Err(OpenError::OtherCluster { found, expected });
    }
    if let Opener::Server(server) = &options.opener
        && let Some(owner) = superblock.label().other_owner(server)
    {
        return Err(OpenError::OtherOwner(owner.clone()));
    }
    Ok(())
}

fn is_zeros(block: &[u8]) -> bool {
    block.iter().all(|byte| *byte == 0)
}

fn other_format(found: u32) -> OpenError {
    match found > FORMAT_VERSION {
        true => OpenError::NewerFormat { found, supported: FORMAT_VERSION },
        false => OpenError::OlderFormat { found, supported: FORMAT_VERSION },
    }
}
