//! What the two places for shadows say of the last session, and where the next session has them.
//!
//! Invariant: both are stamped throughout before a superblock names them. So a sector without a stamp has
//! been garbled, and shows nothing. Only an old stamp shows that a write did not finish.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::Buffer;
use holdfast_format::Release;

use super::pages::Loaded;
use crate::disk::layout::{Layout, SEGMENT_BLOCKS};
use crate::disk::shadow::{self, Proof, SECTOR_BYTES, SECTORS_PER_BLOCK, Sector, Stamp};
use crate::disk::superblock::Superblock;
use crate::io::{Expect, Io, Purpose, Want};
use crate::store::blocks_to_spare;
use crate::{Failure, OpenError};

#[derive(Default)]
pub struct Shadows {
    session: u64,
    /// Each sector's stamp and the length of its write, unless it is garbled.
    places: Vec<Vec<Option<(Stamp, usize)>>>,
    /// The last session's whole writes.
    whole: Vec<(Stamp, Vec<(u64, Buffer)>)>,
}

impl Shadows {
    pub fn wants(superblock: &Superblock) -> impl Iterator<Item = Want> {
        let addresses = addresses(&superblock.layout, superblock.proof);
        addresses.map(|address| Want { address, expect: Expect::Anything })
    }

    pub fn new(superblock: &Superblock, blocks: &[Option<&[u8]>]) -> Self {
        let session = superblock.sessions.last().map_or(0, |session| session.id);
        let mut shadows = Self { session, ..Self::default() };
        for place in blocks.chunks(superblock.layout.shadow_blocks() as usize) {
            let sectors =
                place.iter().flat_map(|it| it.unwrap_or(&[0; BLOCK_BYTES]).chunks(SECTOR_BYTES));
            let decode = |(position, it)| Sector::decode(&superblock.identity, position, it);
            let sectors = Vec::from_iter(sectors.enumerate().map(decode));
            shadows.whole.extend(shadow::decode(&sectors).filter(|it| it.0.session == session));
            let stamps = sectors.into_iter().map(|it| it.map(|it| (it.stamp, it.sectors)));
            shadows.places.push(stamps.collect());
        }
        shadows
    }

    /// Every journal block below this was durable.
    pub fn durable(&self) -> u64 {
        let stamps = self.places.iter().flatten().flatten().map(|(stamp, _)| stamp);
        stamps.filter(|it| it.session == self.session).map(|it| it.durable).max().unwrap_or(0)
    }

    /// The copies of seals, or of frames and their data, with their addresses.
    pub fn copies(&self, of_frames: bool) -> impl Iterator<Item = &(u64, Buffer)> {
        self.whole.iter().filter(move |it| it.0.is_shadow == of_frames).flat_map(|it| &it.1)
    }

    /// A block of the frame that begins at `first`, or of its data.
    pub fn copy_for(&self, first: u64, address: u64) -> Option<&Buffer> {
        let (_, blocks) = self.whole.iter().find(|it| it.0 == self.stamp_of(first))?;
        blocks.iter().find(|it| it.0 == address).map(|it| &it.1)
    }

    /// Whether the frame that begins at `first` may have been reported. `None` if the session had seals.
    pub fn may_cover(&self, first: u64) -> Option<bool> {
        let own = self.stamp_of(first);
        let shows_a_tear = |place: &Vec<Option<(Stamp, usize)>>| {
            // Beyond the end of a short shadow there are old sectors, however whole it was.
            let length = place.iter().flatten().find(|it| it.0 == own).map(|it| it.1);
            let covered = place.iter().take(length.unwrap_or(SECTORS_PER_BLOCK));
            covered.flatten().any(|it| it.0 != own)
        };
        (!self.places.is_empty()).then(|| !self.places.iter().all(shows_a_tear))
    }

    fn stamp_of(&self, first: u64) -> Stamp {
        Stamp { session: self.session, durable: first, is_shadow: true }
    }

    /// Chooses the next session's proof, and holds the places that that needs.
    pub fn next_proof(
        &self,
        superblock: &Superblock,
        loaded: &mut Loaded,
        tears_cleanly: Option<bool>,
    ) -> Result<Proof, OpenError> {
        let has_garbage = self.places.iter().flatten().any(Option::is_none);
        let proof = match (tears_cleanly, superblock.proof) {
            (Some(false), _) => Proof::Seals,
            (None, _) if has_garbage => Proof::SealsAfterGarbage,
            (None, unchanged) | (Some(true), unchanged @ Proof::Shadows { .. }) => unchanged,
            (Some(true), _) => Proof::Shadows { places: find_places(superblock, loaded)? },
        };
        let are_held = addresses(&superblock.layout, proof).all(|it| loaded.space.allocate_at(it));
        let error = || Failure::Metadata { what: "the places for shadows".into() }.into();
        are_held.then_some(proof).ok_or_else(error)
    }
}

/// Makes every sector an old one.
pub fn stamp_places(superblock: &Superblock, proof: Proof, io: &mut Io) {
    let stamp = Stamp { session: 0, durable: 0, is_shadow: false };
    for place in proof.places().into_iter().flatten() {
        let blocks = stamp.encode(&superblock.identity, &[], superblock.layout.shadow_blocks());
        io.write(Purpose::WriteSeal, 0, place, blocks);
    }
}

fn addresses(layout: &Layout, proof: Proof) -> impl Iterator<Item = u64> + use<> {
    let blocks = layout.shadow_blocks();
    proof.places().into_iter().flatten().flat_map(move |place| place..place + blocks)
}

fn find_places(superblock: &Superblock, loaded: &Loaded) -> Result<[u64; 2], OpenError> {
    let (layout, blocks) = (&superblock.layout, superblock.layout.shadow_blocks());
    if superblock.release < Release::FOUR {
        return Err(OpenError::NoShadows { why: "its cluster's upgrade has not been finished" });
    }
    let is_free = |place: &u64| {
        let run = (u64::MAX >> (SEGMENT_BLOCKS - blocks)) << (place % SEGMENT_BLOCKS);
        loaded.space.busy((place / SEGMENT_BLOCKS) as usize) & run == 0
    };
    let mut free = layout.data.clone().step_by(blocks as usize).filter(is_free);
    let has_room =
        blocks_to_spare(layout, &loaded.index, loaded.space.free()) >= 2.0 * blocks as f64;
    let places = free.next().zip(free.next()).filter(|_| has_room);
    places.map(Into::into).ok_or(OpenError::NoShadows { why: "it is too full" })
}
