//! Replays the journal from the checkpoint's cut.
//!
//! Invariant: below the durable point every frame counts, and one that is missing is an error.
//! Above it, a frame counts only if it and its data are whole, and the first that is not ends the
//! journal for good: the new session owns every block from there on. Seals raise the durable point to
//! all that was reported, so such a frame is in doubt only if its seal may be the one that is missing.
//!
//! A whole shadow stands in for any block of its frame or of that frame's data, which is then written again.
//!
//! A gap is believed only once its blocks have been read again, alone, and are still not there.
//!
//! A power cut can leave a block that was being written unreadable as well as garbled, so the two
//! are treated alike throughout.
//!
//! Beyond the journal's end the ring has whole blocks of other laps and sessions, or fillers. Anything else, zeros
//! too, is **garbled**, and may have been a frame. Each recovery writes fillers over such blocks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_drive::Buffer;

use super::seals::Seals;
use super::shadows::stamp_places;
use super::{Dropped, Loaded, Need, Recovered, Write};
use crate::disk::journal_block::{JournalBlock, Piece};
use crate::disk::record::{Action, Record};
use crate::disk::seal::Seal;
use crate::disk::superblock::{End, MAX_SESSIONS, Session, Superblock};
use crate::io::{ATTEMPTS, Expect, Fetched, Io, Purpose, Want};
use crate::journal::Fillers;
use crate::{Failure, OpenError, OpenOptions, Opener};

/// Read at a time. The scan ends after this many blocks that are blank or old, so a lost
/// stretch of up to 8 MiB cannot pass for the end.
const WINDOW_BLOCKS: u64 = 2048;
/// No block is believed beyond this, so that the next superblock's number stays plausible.
const MAX_GENERATION: u64 = 1 << 61;

struct Frame {
    first: u64,
    end: u64,
    records: Vec<Record>,
    last_piece: Vec<u8>,
}

pub struct Replay {
    superblock: Superblock,
    loaded: Loaded,
    seals: Seals,
    requested: u64,
    /// The next block to examine, and the one after the last that was the journal's or was garbled.
    scanned: u64,
    seen: u64,
    /// The first block that was not there.
    gap: Option<u64>,
    /// The last gap whose blocks were asked for again, and whether the answer is still to come.
    doubted_gap: Option<u64>,
    is_reading_again: bool,
    durable: u64,
    /// The newest superblock that any block speaks of.
    generation: u64,
    /// The frame being put together: its first block, its bytes, and its latest piece.
    partial: (u64, Vec<u8>),
    previous: (Vec<u8>, bool),
    /// Whole frames that are not known to be durable.
    frames: VecDeque<Frame>,
    is_checking_data: bool,
    /// The end of what has been applied, and the last piece of it.
    end: u64,
    last_piece: Vec<u8>,
    rebuilt: Vec<(u64, Buffer)>,
    /// Data from shadows, by address.
    restored: Vec<(u64, Buffer)>,
    /// A loss that the search for the superblock has come upon.
    doubt: Option<String>,
    history_lost: bool,
    garbled: BTreeSet<u64>,
}

impl Replay {
    pub fn new(
        superblock: Superblock,
        loaded: Loaded,
        seals: Seals,
        doubt: Option<String>,
    ) -> Self {
        let start = superblock.journal_start;
        // Each recovery makes durable all that it keeps.
        let kept = superblock.sessions.last().map_or(start, |session| session.first.max(start));
        Self {
            loaded,
            requested: start,
            scanned: start,
            seen: start,
            gap: None,
            doubted_gap: None,
            is_reading_again: false,
            durable: kept.max(seals.end()),
            generation: superblock.generation.max(seals.generation.min(MAX_GENERATION)),
            partial: (start, Vec::new()),
            previous: (Vec::new(), true),
            frames: VecDeque::new(),
            is_checking_data: false,
            end: start,
            last_piece: Vec::new(),
            rebuilt: Vec::new(),
            restored: Vec::new(),
            doubt,
            history_lost: false,
            garbled: BTreeSet::new(),
            seals,
            superblock,
        }
    }

    pub fn advance(
        &mut self,
        fetched: Fetched,
        options: &OpenOptions,
    ) -> Result<Need<()>, OpenError> {
        if self.is_checking_data {
            if is_torn(&fetched) && !self.restore(&fetched) {
                return Ok(Need::Nothing(()));
            } else if let Some(frame) = self.frames.pop_front() {
                self.apply(frame)?;
            }
        } else {
            if std::mem::take(&mut self.is_reading_again) {
                self.examine_again(&fetched)?;
            } else {
                fetched.iter().try_for_each(|outcome| self.examine(outcome.as_deref().ok()))?;
            }
            while let Some(frame) = self.frames.pop_front_if(|frame| frame.end <= self.durable) {
                self.apply(frame)?;
            }
            let wants = self.next_window();
            if self.scanned < self.requested {
                return Ok(Need::Blocks(wants));
            }
            if let Some(gap) = self.gap.filter(|&gap| self.doubted_gap != Some(gap)) {
                (self.doubted_gap, self.is_reading_again) = (Some(gap), true);
                return Ok(Need::Blocks(self.blocks_at_gap(gap)));
            }
            if let Some(what) = self.doubt.take().or_else(|| self.loss()) {
                if !options.salvage {
                    return Err(OpenError::HistoryLost { what });
                }
                self.history_lost = true;
            }
            self.is_checking_data = true;
        }
        Ok(self.frames.front().map_or(Need::Nothing(()), |frame| Need::Blocks(data_of(frame))))
    }

    /// Whether the next frame's shadow has all of its data that is bad.
    fn restore(&mut self, data: &Fetched) -> bool {
        let frame = self.frames.front().expect("its data was asked for");
        let bad = data_of(frame).into_iter().zip(data).filter(|(_, found)| found.is_err());
        let copy = |Want { address, .. }| {
            Some((address, Buffer::copy_of(self.seals.shadows.copy_for(frame.first, address)?)))
        };
        let copies: Option<Vec<_>> = bad.map(|(want, _)| copy(want)).collect();
        copies.map(|copies| self.restored.extend(copies)).is_some()
    }

    /// More of the ring, unless its end has been passed. While no gap has shown, it is read ahead.
    pub fn next_window(&mut self) -> Vec<Want> {
        let layout = &self.superblock.layout;
        let is_flowing = self.gap.is_none() && self.seen > self.superblock.journal_start;
        if !is_flowing && self.requested >= self.seen + WINDOW_BLOCKS {
            return Vec::new();
        }
        let lap_end = self.superblock.journal_start + layout.tuning.journal_blocks;
        let window = self.requested..lap_end.min(self.requested + WINDOW_BLOCKS);
        self.requested = window.end;
        let want = |at| Want { address: layout.journal_address(at), expect: Expect::Anything };
        window.map(want).collect()
    }

    /// The block after a gap can stand in for it. They are in descending order, so each is read alone.
    fn blocks_at_gap(&self, gap: u64) -> Vec<Want> {
        let layout = &self.superblock.layout;
        let want = |at| Want { address: layout.journal_address(at), expect: Expect::Anything };
        let again = |at| std::iter::repeat_n(want(at), usize::from(ATTEMPTS - 1));
        (gap..self.scanned.min(gap + 2)).rev().flat_map(again).collect()
    }

    /// If one of those blocks is there after all, the scan goes on from the gap.
    fn examine_again(&mut self, fetched: &Fetched) -> Result<(), OpenError> {
        let gap = self.gap.expect("only a gap is read again");
        let attempts = fetched.chunks(usize::from(ATTEMPTS - 1)).rev();
        let found: Vec<_> = (gap..)
            .zip(attempts)
            .map(|(sequence, attempts)| {
                attempts.iter().flatten().find(|bytes| {
                    JournalBlock::decode(&self.superblock.identity, bytes)
                        .is_some_and(|block| self.belongs_at(&block, sequence))
                })
            })
            .collect();
        if found.iter().any(Option::is_some) {
            (self.gap, self.scanned, self.requested) = (None, gap, gap + found.len() as u64);
            found.into_iter().try_for_each(|bytes| self.examine(bytes.map(AsRef::as_ref)))?;
            assert!(self.gap.is_none_or(|next| next > gap), "a scan never stops twice at one gap");
        }
        Ok(())
    }

    /// Starts the repairs that must be durable before the next superblock is written.
    ///
    /// Journal blocks that had to be rebuilt are among them, because the copies they came from may
    /// lie beyond the end, where the new session will disown them. So is a `ruined` copy of the
    /// present superblock, or a later cut could ruin the only other copy in its slot.
    pub fn finish(
        self,
        io: &mut Io,
        ruined: Option<End>,
        options: &OpenOptions,
    ) -> Result<Recovered, OpenError> {
        let dropped = self.dropped();
        let drops_anew = dropped != Dropped::NOTHING && !self.is_unnoted();
        let rebuilt = self.rebuilt.iter().filter(|(it, _)| *it < self.durable).count() as u64;
        let Self { mut superblock, mut loaded, end, .. } = self;
        let shadows = &self.seals.shadows;
        let proof = shadows.next_proof(&superblock, &mut loaded, options)?;
        if !superblock.proof.has_shadows() {
            stamp_places(&superblock, proof, io);
        }
        io.write_blocks(Purpose::WriteData, 0, &self.restored);
        // The ruined copy may be the evidence of a loss, which must stay until that is recorded.
        if let Some(ruined) = ruined.filter(|_| !self.history_lost) {
            io.write_superblock(&superblock, ruined);
        }
        for (sequence, block) in self.rebuilt.into_iter().filter(|(sequence, _)| *sequence < end) {
            io.write(Purpose::WriteJournal, 0, superblock.layout.journal_address(sequence), block);
        }
        if self.history_lost {
            loaded.index.starts = 0;
        }
        // It must land in the other slot than the superblock that this recovery rests on.
        let skipped = (self.generation - superblock.generation).next_multiple_of(2);
        superblock.generation += skipped + 1;
        superblock.starts = loaded.index.starts;
        superblock.proof = proof;
        superblock.dropped_at = (dropped != Dropped::NOTHING).then_some(superblock.starts);
        if let Opener::Server(owner) | Opener::Adopter(owner) = &options.opener {
            superblock.owner = Some(owner.clone());
        }
        let unique = [options.entropy, superblock.generation].map(u64::to_le_bytes);
        let session =
            Session::sealing(superblock.identity.key.of_bytes(unique.as_flattened()).0, end);
        let seals = superblock.sessions.last().map(|last| last.seals());
        superblock.drops_are_unsealed =
            seals == Some(false) || (superblock.drops_are_unsealed && !drops_anew);
        let was_sealed = seals.is_some() && !superblock.drops_are_unsealed;
        superblock.sessions.retain(|session| session.first < end);
        superblock.sessions.truncate(MAX_SESSIONS - 1);
        superblock.sessions.push(session);
        superblock.trim_journal(superblock.journal_start);
        let garbled = self.garbled.range(end..).map(|&it| superblock.layout.journal_address(it));
        let fillers = Fillers::new(&superblock.identity, garbled);
        let seal = Seal {
            session: session.id,
            generation: superblock.generation,
            end,
            next_end: end,
            last_piece: self.last_piece,
        };
        let has_evidence = self.history_lost || dropped != Dropped::NOTHING;
        let writes = Write::in_order(has_evidence).into();
        Ok(Recovered { loaded, superblock, seal, dropped, was_sealed, rebuilt, fillers, writes })
    }

    /// Whether the last session has disowned the records that said what its recovery dropped.
    fn is_unnoted(&self) -> bool {
        self.superblock.dropped_at == Some(self.loaded.index.starts)
    }

    fn dropped(&self) -> Dropped {
        let (index, is_unnoted) = (&self.loaded.index, self.is_unnoted());
        if !is_unnoted && !self.seals.may_cover(self.end) {
            return Dropped::NOTHING;
        }
        if is_unnoted || self.gap.is_some_and(|gap| self.garbled.contains(&gap)) {
            return Dropped::Unknown;
        }
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for record in self.frames.iter().flat_map(|frame| &frame.records) {
            if let Record::Entry { group, head, .. } | Record::Unsettled { group, head, .. } =
                *record
                && head > Some(index.metadata.head(group))
            {
                changes.entry(group).or_default().push(match record.action() {
                    Some(Action::Write { extent, .. } | Action::Zero { extent, .. }) => {
                        Some(extent.object.volume)
                    }
                    _ => None,
                });
            }
        }
        Dropped::Changes(changes)
    }

    fn examine(&mut self, bytes: Option<&[u8]>) -> Result<(), OpenError> {
        let sequence = self.scanned;
        self.scanned += 1;
        let decoded =
            bytes.and_then(|bytes| JournalBlock::decode(&self.superblock.identity, bytes));
        if let Some(block) = decoded {
            self.generation = self.generation.max(block.generation.min(MAX_GENERATION));
        } else {
            self.garbled.insert(sequence);
            self.seen = sequence + 1;
        }
        let decoded = decoded.filter(|block| self.belongs_at(block, sequence));
        let copy = decoded.is_none().then(|| self.copy_in_a_shadow(sequence)).flatten();
        let copied =
            copy.as_ref().and_then(|it| JournalBlock::decode(&self.superblock.identity, it));
        let Some(block) = decoded.or(copied) else {
            if self.gap.is_none()
                && let Some(bytes) = self.seals.piece_of(sequence)
            {
                let piece = Piece { bytes: &bytes, ends_frame: true };
                self.rebuild(sequence, piece);
                return self.accept(sequence, piece);
            }
            self.gap.get_or_insert(sequence);
            return Ok(());
        };
        self.seen = sequence + 1;
        self.durable = self.durable.max(block.durable);
        if self.gap.take_if(|gap| *gap + 1 == sequence).is_some() {
            self.rebuild(sequence - 1, block.previous);
            self.accept(sequence - 1, block.previous)?;
        }
        if self.gap.is_none() {
            if copied.is_some() {
                self.rebuild(sequence, block.own);
            }
            self.accept(sequence, block.own)?;
        }
        Ok(())
    }

    fn copy_in_a_shadow(&mut self, sequence: u64) -> Option<Buffer> {
        let address = self.superblock.layout.journal_address(sequence);
        let mut copies = self.seals.shadows.copies(true).filter(|it| it.0 == address);
        let (bytes, block) = copies.find_map(|(_, bytes)| {
            let block = JournalBlock::decode(&self.superblock.identity, bytes)?;
            (block.sequence == sequence).then_some((bytes, block))
        })?;
        self.generation = self.generation.max(block.generation.min(MAX_GENERATION));
        self.belongs_at(&block, sequence).then(|| Buffer::copy_of(bytes))
    }

    /// A block of a newer generation may name space that this checkpoint still uses.
    fn belongs_at(&self, block: &JournalBlock, sequence: u64) -> bool {
        block.sequence == sequence
            && block.generation <= self.superblock.generation
            && self.superblock.session_of(sequence) == Some(block.session)
    }

    fn rebuild(&mut self, sequence: u64, own: Piece) {
        let block = JournalBlock {
            session: self.superblock.session_of(sequence).unwrap_or_default(),
            sequence,
            durable: 0,
            generation: self.superblock.generation,
            own,
            previous: Piece { bytes: &self.previous.0, ends_frame: self.previous.1 },
        };
        let mut buffer = Buffer::zeroed(1);
        block.encode(&self.superblock.identity, buffer.block_mut(0));
        self.rebuilt.push((sequence, buffer));
    }

    fn accept(&mut self, sequence: u64, piece: Piece) -> Result<(), OpenError> {
        self.partial.1.extend_from_slice(piece.bytes);
        self.previous = (piece.bytes.to_vec(), piece.ends_frame);
        if piece.ends_frame {
            let end = sequence + 1;
            let (first, bytes) = std::mem::replace(&mut self.partial, (end, Vec::new()));
            let records = Record::decode_all(&bytes).ok_or_else(|| self.nonsense(first))?;
            self.frames.push_back(Frame { first, end, records, last_piece: piece.bytes.to_vec() });
        }
        Ok(())
    }

    /// What is missing that was durable.
    fn loss(&self) -> Option<String> {
        if self.generation > self.superblock.generation {
            return Some("the newest superblock".into());
        }
        let address = self.superblock.layout.journal_address(self.gap.unwrap_or(self.scanned));
        (self.end < self.durable).then(|| format!("the journal at block {address}"))
    }

    fn apply(&mut self, frame: Frame) -> Result<(), OpenError> {
        // The superblock's count takes in every earlier session, and a salvage that reset it.
        let session_start = self.superblock.sessions.last().map_or(0, |session| session.first);
        let Loaded { index, space, needs_checkpoint, .. } = &mut self.loaded;
        let mut is_sound = true;
        for record in &frame.records {
            if matches!(record, Record::Starts(_)) && frame.first < session_start {
                continue;
            }
            if let Some(action) = record.action() {
                action.for_each_slot(|_, _, slot| {
                    is_sound &= slot.address().is_none_or(|address| space.allocate_at(address));
                });
            }
            index.apply(record);
            *needs_checkpoint = true;
        }
        if !is_sound || index.volumes.count() > self.superblock.layout.max_metadata {
            return Err(self.nonsense(frame.first));
        }
        (self.end, self.last_piece) = (frame.end, frame.last_piece);
        Ok(())
    }

    /// For records that pass their checksum yet cannot be true.
    fn nonsense(&self, sequence: u64) -> OpenError {
        let address = self.superblock.layout.journal_address(sequence);
        Failure::Metadata { what: format!("the journal's record at block {address}") }.into()
    }
}

fn is_torn(data: &Fetched) -> bool {
    data.iter().any(Result::is_err)
}

fn data_of(frame: &Frame) -> Vec<Want> {
    let mut wants = Vec::new();
    for record in &frame.records {
        if let Some(action) = record.action() {
            action.for_each_slot(|object, index, slot| {
                wants.extend(Want::data(object, index, slot));
            });
        }
    }
    wants
}
