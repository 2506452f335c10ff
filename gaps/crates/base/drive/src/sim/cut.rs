//! What a power cut does to a volatile cache.
//!
//! Invariant: only sectors that a volatile write was aimed at can change, and none goes back
//! beyond its last durable contents.

use std::collections::BTreeSet;
use std::ops::AddAssign;
use std::{fmt, io};

use holdfast_block::BLOCK_BYTES;
use rand::{Rng, RngCore};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::image::Page;
use super::medium::{Cached, Medium};
use super::{Random, SimConfig};

/// The unit that a power cut cannot tear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sector {
    #[default]
    Bytes512,
    Bytes4096,
}

impl Sector {
    fn bytes(self) -> usize {
        match self {
            Self::Bytes512 => 512,
            Self::Bytes4096 => BLOCK_BYTES,
        }
    }
}

/// The worst that a power cut does to a sector that is being written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cut {
    /// It may hold garbage, or be unreadable.
    #[default]
    Dirty,
    /// It is old or new.
    Clean,
}

/// What became of the writes that were cached or in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutReport {
    pub kept: u64,
    pub dropped: u64,
    pub torn: u64,
    /// How many of those writes' blocks, whatever else became of them, can no longer be read.
    pub unreadable: u64,
}

impl AddAssign for CutReport {
    fn add_assign(&mut self, other: Self) {
        self.kept += other.kept;
        self.dropped += other.dropped;
        self.torn += other.torn;
        self.unreadable += other.unreadable;
    }
}

impl fmt::Display for CutReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kept, dropped, torn, unreadable } = self;
        write!(
            f,
            "{kept} writes kept, {dropped} dropped, {torn} torn; {unreadable} blocks unreadable"
        )
    }
}

/// What a block holds once a cut has ruined it: a drive fails every read of a block with these
/// contents. As part of the contents, the damage ends when the block is written again, and it goes
/// along with copies of the drive and through restarts with no records of its own.
pub const UNREADABLE: [u8; BLOCK_BYTES] = {
    let (mut block, label) = ([0; BLOCK_BYTES], b"a power cut has made this block unreadable");
    block.split_at_mut(label.len()).0.copy_from_slice(label);
    block
};

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Kept,
    Dropped,
    Torn,
}

/// One block of a volatile write, with the contents on either side of it.
#[derive(Clone)]
pub(super) struct Step {
    pub cached: Cached,
    pub after: Page,
}

/// The volatile blocks, oldest first, each with what was written to it.
pub(super) fn steps(cached: Vec<Cached>, mut current: impl FnMut(u64) -> Page) -> Vec<Step> {
    let mut later = FxHashMap::default();
    let mut steps: Vec<Step> = (cached.into_iter().rev())
        .map(|cached| {
            let after = later.insert(cached.block, cached.before.clone());
            Step { after: after.unwrap_or_else(|| current(cached.block)), cached }
        })
        .collect();
    steps.reverse();
    steps
}

/// Loses the cache. One dirty cut in three also leaves blocks that were being written unreadable: just
/// one, or each with some chance, or all of them.
pub(super) fn cut_power(
    medium: &mut impl Medium,
    config: SimConfig,
    random: &mut Random,
) -> io::Result<CutReport> {
    let mut exposed = BTreeSet::new();
    for Cached { block, forced, .. } in medium.cached()? {
        _ = if forced { exposed.remove(&block) } else { exposed.insert(block) };
    }
    let mut ruined = Vec::from_iter(exposed);
    let report = lose_cache(medium, config, random)?;
    match random.random_range(0..12) {
        _ if ruined.is_empty() || config.cut == Cut::Clean => ruined.clear(),
        0..=1 => ruined = vec![ruined[random.random_range(0..ruined.len())]],
        2 => ruined.retain(|_| random.random_bool(0.3)),
        3 => {}
        _ => ruined.clear(),
    }
    ruined.iter().try_for_each(|&block| medium.overwrite(block, &UNREADABLE))?;
    Ok(CutReport { unreadable: ruined.len() as u64, ..report })
}

/// Keeps, drops or tears each volatile write, and leaves the cache empty.
pub(super) fn lose_cache(
    medium: &mut impl Medium,
    SimConfig { sector, cut, .. }: SimConfig,
    random: &mut Random,
) -> io::Result<CutReport> {
    let mut unreadable = Ok(());
    let steps = steps(medium.cached()?, |block| {
        let mut bytes = [0; BLOCK_BYTES];
        if let Err(error) = medium.read(block, &mut bytes) {
            unreadable = Err(error);
        }
        Page::new(&bytes)
    });
    unreadable?;

    let writes: Vec<&[Step]> = steps.chunk_by(|_, next| !next.cached.first).collect();
    let mut report = CutReport::default();
    let mut outcome = FxHashMap::default();
    for (write, fate) in writes.iter().zip(draw_fates(writes.len(), random)) {
        let forced = write[0].cached.forced;
        let fate = match fate {
            _ if forced => Fate::Kept,
            Fate::Torn if write.len() == 1 && sector == Sector::Bytes4096 => Fate::Dropped,
            fate => fate,
        };
        match fate {
            Fate::Kept => report.kept += u64::from(!forced),
            Fate::Dropped => report.dropped += 1,
            Fate::Torn => report.torn += 1,
        }
        let tear = (fate == Fate::Torn).then(|| Tear::draw(cut, random));
        for Step { cached, after } in *write {
            let page = outcome.entry(cached.block).or_insert_with(|| cached.before.clone());
            match &tear {
                Some(tear) => *page = tear.mix(page, after, sector, random),
                None if fate == Fate::Kept => *page = after.clone(),
                None => {}
            }
        }
    }
    for step in steps.iter().rev() {
        if let Some(page) = outcome.remove(&step.cached.block).filter(|page| *page != step.after) {
            medium.overwrite(step.cached.block, page.bytes())?;
        }
    }
    medium.flush(medium.mark())?;
    Ok(report)
}

/// Independent coin flips would almost never lose everything, nothing, or exactly one write of
/// many, and those are the outcomes that expose a missing barrier.
fn draw_fates(writes: usize, random: &mut Random) -> Vec<Fate> {
    let harm = |random: &mut Random| match random.random_ratio(1, 3) {
        true => Fate::Torn,
        false => Fate::Dropped,
    };
    let mut fates = vec![Fate::Kept; writes];
    match random.random_range(0..16) {
        _ if writes == 0 => {}
        0 => {}
        1..=2 => fates.fill(Fate::Dropped),
        3..=6 => fates[random.random_range(0..writes)] = harm(random),
        7..=8 => {
            fates.fill(Fate::Dropped);
            fates[random.random_range(0..writes)] = Fate::Kept;
        }
        _ => {
            let harmed = random.random_range(0.1..0.9);
            fates.fill_with(|| if random.random_bool(harmed) { harm(random) } else { Fate::Kept });
        }
    }
    fates
}

/// How one write is torn: any subset of its sectors lands, and some may hold garbage.
struct Tear {
    lands: f64,
    garbage: f64,
}

impl Tear {
    fn draw(cut: Cut, random: &mut Random) -> Self {
        let garbage = if random.random_ratio(1, 4) && cut == Cut::Dirty { 0.1 } else { 0.0 };
        Self { lands: random.random_range(0.3..0.95), garbage }
    }

    fn mix(&self, old: &Page, new: &Page, sector: Sector, random: &mut Random) -> Page {
        let mut mixed = *old.bytes();
        let sectors = mixed.chunks_mut(sector.bytes()).zip(new.bytes().chunks(sector.bytes()));
        for (old, new) in sectors {
            if random.random_bool(self.garbage) {
                random.fill_bytes(old);
            } else if random.random_bool(self.lands) {
                old.copy_from_slice(new);
            }
        }
        Page::new(&mixed)
    }
}
