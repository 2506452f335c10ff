//! The root of everything on the drive.
//!
//! Invariant: generation `g` is written to slot `g % 2` at both ends of the drive, and only once
//! generation `g - 1` has been read from it or made durable, so a torn write loses nothing.

use holdfast_block::{BLOCK_BYTES, ChecksumKey, ClusterId, DriveId};
use holdfast_format::{Format, Release, Since};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::layout::{Layout, MAX_ROOT_PAGES, SUPERBLOCK_SLOTS, Tuning};
use super::node::{NodeRef, Totals, Tree};
use super::shadow::{Proof, RUNS};
use crate::{Identity, Label, Owner};

const FORMAT: Format = Format::new(
    "drive",
    &[(10, Release::ONE), (11, Release::TWO), (12, Release::THREE), (13, Release::FOUR)],
);
/// The newest.
pub const FORMAT_VERSION: u32 = FORMAT.newest() as u32;
/// Just beyond what must be zeros on a blank drive, so that a torn [`mark`] leaves it blank.
pub const MARK_ADDRESS: u64 = 256;
pub const MAX_SESSIONS: usize = 64;
const MAGIC: [u8; 8] = *b"HOLDFAST";
/// Magic, format version and checksum keep their places and meaning in every format.
const CHECKSUM_AT: std::ops::Range<usize> = 12..20;
/// Far beyond any drive's life, and far enough from overflow.
const MAX_COUNTER: u64 = 1 << 62;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Fields {
    magic: [u8; 8],
    format: U32,
    checksum: U64,
    cluster: U64,
    drive: U64,
    key: [u8; 32],
    blocks: U64,
    tuning: [U64; 8],
    generation: U64,
    journal_start: U64,
    starts: U64,
    session_count: U32,
    sessions: [[U64; 2]; MAX_SESSIONS],
    root_pages: [U64; MAX_ROOT_PAGES],
}

/// One opening of the store. It owns the journal from `first` up to the next session's `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    pub id: u64,
    pub first: u64,
}

impl Session {
    /// The top of a sealing session's id. Release 2's ids are random, so one in 65,536 passes for such a
    /// session. Its doubts then count for more than they need to.
    const SEALING: u64 = 0x5EA1;

    pub fn sealing(unique: u64, first: u64) -> Self {
        Self { id: Self::SEALING << 48 | unique >> 16, first }
    }

    /// Whether it wrote seals, even if they are all damaged now.
    pub fn seals(self) -> bool {
        self.id >> 48 == Self::SEALING
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Superblock {
    /// The one at which it is written, unless its proof needs a later format.
    pub release: Release,
    pub identity: Identity,
    pub owner: Option<Owner>,
    /// Empty if the format named none. Otherwise the superblock is release 4's, which no older server opens.
    pub pool: String,
    pub layout: Layout,
    pub generation: u64,
    /// A reference to each page of the page tree's highest level.
    pub root_pages: Vec<u64>,
    /// The pages hold the effect of every journal block below this, and of no other.
    pub journal_start: u64,
    pub starts: u64,
    /// The count of starts when a recovery last dropped changes that may have been durable. The caller has
    /// taken note of that once it has counted another start.
    pub dropped_at: Option<u64>,
    /// No recovery has dropped anything since the last session that wrote no seals. It is the block's last
    /// byte, which release 3 ignores and clears. So it needs no release to be active, and is never stale.
    pub drops_are_unsealed: bool,
    pub index: Tree,
    /// Its first block, if there is one.
    pub spill: Option<NodeRef>,
    /// The last session's.
    pub proof: Proof,
    /// Oldest first.
    pub sessions: Vec<Session>,
}

/// What a superblock's place holds.
pub enum Found {
    Valid(Box<Superblock>),
    /// Says that it is of another format. Damage can say that too, unless it is `intact`.
    OtherFormat {
        format: u32,
        intact: bool,
    },
    Damaged,
    Unrecognised,
}

/// Where on the drive a copy of the superblock lies.
///
/// A new superblock goes to the front, and to the back only once the front is durable. A power cut
/// can therefore ruin one copy but never both, which lets recovery tell a cut from a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Front,
    Back,
}

impl Superblock {
    pub fn address(&self, end: End) -> u64 {
        self.addresses()[end as usize]
    }

    pub fn addresses(&self) -> [u64; 2] {
        let slot = self.generation % SUPERBLOCK_SLOTS;
        [slot, self.layout.blocks - SUPERBLOCK_SLOTS + slot]
    }

    pub fn label(&self) -> Label {
        let (drive, owner) = (self.identity.drive, self.owner.clone());
        let format = FORMAT.version(self.release).into();
        Label { drive, format, owner, pool: self.pool.clone(), is_new: self.sessions.is_empty() }
    }

    pub fn blocks_for_shadows(&self) -> u64 {
        u64::from(self.proof.has_shadows()) * RUNS as u64 * self.layout.shadow_run_blocks()
    }

    pub fn session_of(&self, sequence: u64) -> Option<u64> {
        self.sessions.iter().rfind(|session| session.first <= sequence).map(|session| session.id)
    }

    /// Moves the journal's start, and forgets the sessions that lie wholly before it.
    pub fn trim_journal(&mut self, start: u64) {
        self.journal_start = start;
        let owner = self.sessions.iter().rposition(|session| session.first <= start);
        self.sessions.drain(..owner.unwrap_or(0));
    }

    pub fn encode(&self) -> [u8; BLOCK_BYTES] {
        let roots = (self.index, self.spill, Since::<2, _>((self.owner.clone(), self.dropped_at)));
        // An operator may declare shadows before the drive has heard that their release is active.
        let is_early =
            self.release < Release::FOUR && self.proof != Proof::Seals && self.pool.is_empty();
        let roots = (roots, Since::<4, _>((self.proof, is_early, self.pool.clone())));
        let (release, tuning) = (self.release.raised_for(&roots), self.layout.tuning);
        let mut fields = Fields {
            magic: MAGIC,
            format: u32::from(FORMAT.version(release)).into(),
            cluster: self.identity.cluster.0.into(),
            drive: self.identity.drive.0.into(),
            key: self.identity.key.seed(),
            blocks: self.layout.blocks.into(),
            tuning: [
                tuning.journal_blocks,
                tuning.checkpoint_blocks,
                tuning.compaction_blocks,
                tuning.free_run_blocks,
                tuning.compaction_allowance_percent,
                tuning.node_bytes,
                tuning.cache_bytes,
                tuning.flips_per_page,
            ]
            .map(U64::new),
            generation: self.generation.into(),
            journal_start: self.journal_start.into(),
            starts: self.starts.into(),
            session_count: (self.sessions.len() as u32).into(),
            ..Fields::new_zeroed()
        };
        for (n, session) in self.sessions.iter().enumerate() {
            fields.sessions[n] = [session.id.into(), session.first.into()];
        }
        for (field, page) in fields.root_pages.iter_mut().zip(&self.root_pages) {
            field.set(*page);
        }
        let mut block = [0; BLOCK_BYTES];
        fields.write_to_prefix(&mut block).expect("the fields fit a block");
        let roots = FORMAT.shapes(release).encode(&roots);
        let roots = roots.expect("the format that is written can express them");
        block[size_of::<Fields>()..][..roots.len()].copy_from_slice(&roots);
        block[BLOCK_BYTES - 1] = self.drops_are_unsealed.into();
        let checksum = checksum_of(&block);
        block[CHECKSUM_AT].copy_from_slice(&checksum.to_le_bytes());
        block
    }

    pub fn decode(block: &[u8]) -> Found {
        let Ok((fields @ Fields { magic: MAGIC, .. }, rest)) = Fields::ref_from_prefix(block)
        else {
            return Found::Unrecognised;
        };
        let intact = checksum_of(block) == fields.checksum.get();
        match FORMAT.release_of(fields.format.get()) {
            Err(unknown) if unknown.is_newer() || intact => {
                Found::OtherFormat { format: unknown.found, intact }
            }
            Ok(release) if intact => Self::from_fields(release, fields, rest)
                .map_or(Found::Damaged, |valid| Found::Valid(valid.into())),
            _ => Found::Damaged,
        }
    }

    fn from_fields(release: Release, fields: &Fields, rest: &[u8]) -> Option<Self> {
        let tuning = Tuning {
            journal_blocks: fields.tuning[0].get(),
            checkpoint_blocks: fields.tuning[1].get(),
            compaction_blocks: fields.tuning[2].get(),
            free_run_blocks: fields.tuning[3].get(),
            compaction_allowance_percent: fields.tuning[4].get(),
            node_bytes: fields.tuning[5].get(),
            cache_bytes: fields.tuning[6].get(),
            flips_per_page: fields.tuning[7].get(),
        };
        let sessions = fields.sessions.get(..fields.session_count.get() as usize)?.iter();
        let layout = Layout::new(fields.blocks.get(), tuning).ok()?;
        let root_pages = fields.root_pages[..layout.root_pages().len()].iter();
        let ((roots, Since::<4, _>((proof, is_early, pool))), _) = release.take(rest).ok()?;
        let release = if is_early { Release::THREE } else { release };
        let (index, spill, Since::<2, _>((owner, dropped_at))) = roots;
        let superblock = Self {
            release: release.max(Release::default()),
            identity: Identity {
                cluster: ClusterId(fields.cluster.get()),
                drive: DriveId(fields.drive.get()),
                key: ChecksumKey::new(fields.key),
            },
            owner,
            pool,
            layout,
            generation: fields.generation.get(),
            root_pages: root_pages.map(|page| page.get()).collect(),
            journal_start: fields.journal_start.get(),
            starts: fields.starts.get(),
            dropped_at,
            drops_are_unsealed: rest.last() == Some(&1),
            index,
            spill,
            proof,
            sessions: sessions.map(|[id, at]| Session { id: id.get(), first: at.get() }).collect(),
        };
        let Totals { nodes, leaf_bytes, buffered, objects } = superblock.index.totals;
        let is_plausible = superblock.generation.max(superblock.journal_start) < MAX_COUNTER
            && superblock.proof.is_plausible(&superblock.layout)
            && nodes <= superblock.layout.blocks
            && leaf_bytes.max(buffered).max(objects) <= nodes * BLOCK_BYTES as u64;
        is_plausible.then_some(superblock)
    }
}

/// The pool that a drive names in its first blocks, if one of them is a sound superblock.
pub fn pool_in(blocks: &[u8]) -> Option<String> {
    blocks.chunks_exact(BLOCK_BYTES).find_map(|block| match Superblock::decode(block) {
        Found::Valid(superblock) => Some(superblock.pool),
        _ => None,
    })
}

/// Of a block that has decoded as valid.
pub fn format_of(block: &[u8]) -> u32 {
    Fields::ref_from_prefix(block).expect("it has the fields").0.format.get()
}

/// Says that a format is under way, so the superblocks' places hold nothing of value.
pub fn mark() -> [u8; BLOCK_BYTES] {
    const WORDS: &[u8] = b"Holdfast is formatting this drive.\n";
    std::array::from_fn(|at| WORDS[at % WORDS.len()])
}

/// Under a fixed key, since the cluster's own is inside the block.
fn checksum_of(block: &[u8]) -> u64 {
    let mut covered = block.to_vec();
    covered[CHECKSUM_AT].fill(0);
    ChecksumKey::new([0; 32]).of_bytes(&covered).0
}

#[cfg(test)]
mod tests {
    use holdfast_block::{BlockSet, Checksum, Epoch, LayerId};

    use super::*;
    use crate::disk::entry::{ObjectId, Prefix};
    use crate::disk::node::{Child, Summary};
    use crate::disk::shadow::Run;
    use crate::disk::slot::Address;
    use crate::{LONGEST_HOST_ID, LONGEST_POOL_NAME, LONGEST_SERVER_NAME};

    #[test]
    fn the_longest_owner_fits_beside_the_longest_roots() {
        let most = u64::MAX;
        let node = NodeRef { copies: [Address::new(1); 2], checksum: Checksum(most) };
        let summary = Summary {
            height: u8::MAX,
            first: ObjectId { prefix: Prefix::LIMIT, index: u32::MAX, layer: LayerId(u32::MAX) }
                .at(u8::MAX),
            // Too many runs to be listed.
            first_blocks: BlockSet::from_bytes([0x55; 32]),
            newest: Epoch { config: u32::MAX, round: u32::MAX }.at(most),
            is_underfull: true,
            is_drained: true,
        };
        let totals = Totals { nodes: most, leaf_bytes: most, buffered: most, objects: most };
        let roots = (Tree { root: Some(Child { node, summary }), totals }, Some(node));
        let roots = Release::LATEST.size_of(&roots).unwrap();
        let owner = Owner::new(&"h".repeat(LONGEST_HOST_ID), &"s".repeat(LONGEST_SERVER_NAME));
        let proof = Proof::Shadows { runs: [Run(u32::MAX); RUNS], places: 8 };
        let pool = "p".repeat(LONGEST_POOL_NAME);
        let owner =
            Release::LATEST.size_of(&(Some(owner), Some(u64::MAX), proof, true, pool)).unwrap();
        assert!(size_of::<Fields>() + roots + owner < BLOCK_BYTES, "{roots} and {owner} bytes");
    }
}
