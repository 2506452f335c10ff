//! What the places for shadows say of the last session, and where the next session has them.
//!
//! Invariant: all are stamped throughout before a superblock names them. So a sector without a stamp has
//! been garbled, and shows nothing. Only an old stamp shows that a write did not finish.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::Buffer;

use super::pages::Loaded;
use crate::disk::layout::SEGMENT_BLOCKS;
use crate::disk::shadow::{self, Proof, RUNS, Run, SECTOR_BYTES, SECTORS_PER_BLOCK, Sector, Stamp};
use crate::disk::superblock::Superblock;
use crate::io::{Expect, Io, Purpose, Want};
use crate::store::blocks_to_spare;
use crate::{Failure, OpenError, OpenOptions};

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
        let addresses = superblock.proof.places(&superblock.layout).into_iter().flatten();
        addresses.map(|address| Want { address, expect: Expect::Anything })
    }

    pub fn new(superblock: &Superblock, blocks: &[Option<&[u8]>]) -> Self {
        let session = superblock.sessions.last().map_or(0, |session| session.id);
        let mut shadows = Self { session, ..Self::default() };
        let size = superblock.proof.places(&superblock.layout).first().map_or(1, Vec::len);
        for (n, place) in blocks.chunks(size).enumerate() {
            let sectors =
                place.iter().flat_map(|it| it.unwrap_or(&[0; BLOCK_BYTES]).chunks(SECTOR_BYTES));
            let decode = |(position, it)| Sector::decode(&superblock.identity, position, it);
            let sectors = Vec::from_iter((n * size * SECTORS_PER_BLOCK..).zip(sectors).map(decode));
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
        self.whole.iter().filter(move |it| it.0.frame.is_some() == of_frames).flat_map(|it| &it.1)
    }

    /// A block of the frame that begins at `first`, or of its data.
    pub fn copy_for(&self, first: u64, address: u64) -> Option<&Buffer> {
        let (_, blocks) = self.whole.iter().find(|it| it.0.frame == Some(first))?;
        blocks.iter().find(|it| it.0 == address).map(|it| &it.1)
    }

    /// Whether the frame that begins at `first` may have been reported. `None` if the session had seals.
    pub fn may_cover(&self, first: u64) -> Option<bool> {
        let is_own = |it: Stamp| it.session == self.session && it.frame == Some(first);
        let shows_a_tear = |place: &Vec<Option<(Stamp, usize)>>| {
            // Beyond the end of a short shadow there are old sectors, however whole it was.
            let length = place.iter().flatten().find(|it| is_own(it.0)).map(|it| it.1);
            let covered = place.iter().take(length.unwrap_or(SECTORS_PER_BLOCK));
            covered.flatten().any(|it| !is_own(it.0))
        };
        (!self.places.is_empty()).then(|| !self.places.iter().all(shows_a_tear))
    }

    /// Chooses the next session's proof, and holds the places that that needs.
    pub fn next_proof(
        &self,
        superblock: &Superblock,
        loaded: &mut Loaded,
        options: &OpenOptions,
    ) -> Result<Proof, OpenError> {
        let has_garbage = self.places.iter().flatten().any(Option::is_none);
        let shadows = |runs| Proof::shadows(runs, &superblock.layout, options.sync_method);
        let proof = match (options.tears_cleanly, superblock.proof) {
            (Some(false), _) => Proof::Seals,
            (None, _) if has_garbage => Proof::SealsAfterGarbage,
            (_, Proof::Shadows { runs, .. }) => shadows(runs),
            (None, unchanged) => unchanged,
            (Some(true), _) => shadows(find_runs(superblock, loaded)?),
        };
        let mut addresses = proof.places(&superblock.layout).into_iter().flatten();
        let are_held = addresses.all(|it| loaded.space.allocate_at(it));
        let error = || Failure::Metadata { what: "the places for shadows".into() }.into();
        are_held.then_some(proof).ok_or_else(error)
    }
}

/// Makes every sector an old one.
pub fn stamp_places(superblock: &Superblock, proof: Proof, io: &mut Io) {
    let blocks = shadow::unused(&superblock.identity, &superblock.layout, proof);
    io.write_blocks(Purpose::WriteSeal, 0, &blocks);
}

fn find_runs(superblock: &Superblock, loaded: &Loaded) -> Result<[Run; RUNS], OpenError> {
    let (layout, blocks) = (&superblock.layout, superblock.layout.shadow_run_blocks());
    let is_free = |run: &Run| {
        let place = run.blocks(layout).start;
        let run = (u64::MAX >> (SEGMENT_BLOCKS - blocks)) << (place % SEGMENT_BLOCKS);
        loaded.space.busy((place / SEGMENT_BLOCKS) as usize) & run == 0
    };
    let free = Run::all(layout).filter(is_free);
    let needed = (RUNS as u64 * blocks) as f64;
    let has_room = blocks_to_spare(layout, &loaded.index, loaded.space.free()) >= needed;
    let runs = Vec::from_iter(free.take(RUNS)).try_into().ok();
    runs.filter(|_| has_room).ok_or(OpenError::NoShadows)
}
