//! Turns a drive into a [`Store`]: barrier, superblock, pages, tails, seals, journal, and then a new session.
//!
//! Invariant: nothing is written until the outcome is known to be good, and what is then written
//! changes no outcome until it is durable, so recovery can be cut at any point and run again.

mod dropped;
mod identify;
mod pages;
mod replay;
mod seals;
mod shadows;
mod superblocks;
mod tails;

use std::collections::VecDeque;

pub use dropped::Dropped;
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request, SyncMethod};
pub use identify::Identify;
use pages::{Loaded, PageLoader};
use replay::Replay;
use seals::Seals;
use superblocks::{Newest, Search};
use tails::TailLoader;

use crate::checkpoint::{UpkeepCursors, rewrite_page};
use crate::compaction::Compactor;
use crate::disk::layout::SEAL_ADDRESSES;
use crate::disk::seal::Seal;
use crate::disk::signpost;
use crate::disk::superblock::{End, Superblock};
use crate::io::{Fetched, Fetcher, Io, Purpose, Want};
use crate::journal::{Fillers, Journal};
use crate::reader::Reader;
use crate::store::State;
use crate::tree::Pager;
use crate::{Failure, Label, OpenError, OpenOptions, PROBE_ADDRESSES, Store};

/// Reading a few unwanted blocks is cheaper than another request.
const READ_THROUGH_BLOCKS: u64 = 16;
/// Sets of blocks in flight, so that the drive and the processor work at the same time.
const READS_AHEAD: usize = 3;
/// A recovery has no clock to wait by. So it gives up, when this many controls of one read have failed.
const MOST_FAILED_CONTROLS: u32 = 8;

/// What a stage needs next.
enum Need<T> {
    /// These blocks. Each `advance` is given the oldest set that it has not had yet.
    Blocks(Vec<Want>),
    Nothing(T),
}

enum Stage {
    /// After a process's death, the drive may return writes that are not durable yet.
    Flush,
    Superblocks(Search),
    Pages(Box<PageLoader>),
    Tails(Box<TailLoader>),
    Seals(Box<(Superblock, Loaded)>),
    Journal(Box<Replay>),
    /// Writes alternate with barriers: repairs, and then each [`Write`].
    Commit {
        recovered: Box<Recovered>,
        is_flushed: bool,
    },
    Done(Box<Result<Store, OpenError>>),
    Taken,
}

/// The state after replay.
struct Recovered {
    loaded: Loaded,
    /// The next generation, with the new session.
    superblock: Superblock,
    /// That session's first.
    seal: Seal,
    dropped: Dropped,
    was_sealed: bool,
    /// Durable journal blocks that had to be rebuilt.
    rebuilt: u64,
    /// For the garbled blocks.
    fillers: Fillers,
    /// Those that are still to come.
    writes: VecDeque<Write>,
}

#[derive(Clone, Copy)]
enum Write {
    Superblock(End),
    Fillers,
    Seals,
}

impl Write {
    /// Garbled blocks that are evidence of a loss stay until the superblock has recorded it. Those that
    /// are merely torn go before it, since it disowns the seals that say so.
    fn in_order(has_evidence: bool) -> [Self; 4] {
        let [front, back] = [End::Front, End::Back].map(Self::Superblock);
        match has_evidence {
            true => [front, back, Self::Fillers, Self::Seals],
            false => [Self::Fillers, front, back, Self::Seals],
        }
    }
}

pub struct Recovery {
    blocks: u64,
    options: OpenOptions,
    io: Io,
    fetcher: Fetcher<u64>,
    /// Metadata is checked with the cluster's key, which the superblock supplies.
    key: holdfast_block::ChecksumKey,
    /// Why the superblock in use may not be the whole story.
    doubt: Option<String>,
    /// The copy of that superblock which needs repair.
    ruined: Option<End>,
    damaged_superblocks: u64,
    /// Sets of blocks that the stage has asked for, oldest first, and the number of the first.
    reads: VecDeque<Option<Fetched>>,
    first_read: u64,
    /// Known once the superblocks have been read, and so before anything is written.
    label: Option<Label>,
    stage: Stage,
}

impl Recovery {
    pub fn new(blocks: u64, options: OpenOptions) -> Self {
        let mut io = Io::new(blocks, SyncMethod::default());
        io.rereads.add_control(PROBE_ADDRESSES.end - 1);
        io.barrier();
        Self {
            blocks,
            options,
            io,
            fetcher: Fetcher::for_bulk(Purpose::ReadForRecovery, READ_THROUGH_BLOCKS),
            key: holdfast_block::ChecksumKey::new([0; 32]),
            doubt: None,
            ruined: None,
            damaged_superblocks: 0,
            reads: VecDeque::new(),
            first_read: 0,
            label: None,
            stage: Stage::Flush,
        }
    }

    pub fn poll_io(&mut self) -> Option<Request> {
        self.io.pop()
    }

    pub fn handle_completion(&mut self, completion: Completion) {
        let tag = completion.tag;
        match self.io.finish(completion) {
            Ok(Some(finished)) if finished.purpose == Purpose::ReadForRecovery => {
                if let Some((read, fetched)) =
                    self.fetcher.finish(&mut self.io, &self.key, finished)
                {
                    self.reads[(read - self.first_read) as usize] = Some(fetched);
                }
            }
            Ok(None) if self.io.rereads.failed_controls(tag) == MOST_FAILED_CONTROLS => {
                self.io.give_up(tag);
                self.stage = Stage::Done(Box::new(Err(Failure::ErraticReads.into())));
            }
            Ok(None) => self.io.repeat_reads(None),
            Ok(_) => {}
            Err(failure) => self.stage = Stage::Done(Box::new(Err(failure.into()))),
        }
        while self.reads.front().map_or(self.io.is_idle(), Option::is_some)
            && !matches!(self.stage, Stage::Done(_) | Stage::Taken)
        {
            let stage = std::mem::replace(&mut self.stage, Stage::Taken);
            self.stage =
                self.advance(stage).unwrap_or_else(|error| Stage::Done(Box::new(Err(error))));
            self.read_ahead();
        }
    }

    /// `Some` once, when no I/O is in flight. All that the store then holds is durable.
    pub fn poll_done(&mut self) -> Option<Result<Store, OpenError>> {
        match std::mem::replace(&mut self.stage, Stage::Taken) {
            Stage::Done(outcome) if self.io.is_idle() => return Some(*outcome),
            stage => self.stage = stage,
        }
        None
    }

    /// Whether it has reached the journal, and has yet to finish.
    pub fn is_replaying(&self) -> bool {
        matches!(self.stage, Stage::Journal(_) | Stage::Commit { .. })
    }

    /// Runs when the oldest read has arrived, or if there is none, when nothing is in flight.
    fn advance(&mut self, stage: Stage) -> Result<Stage, OpenError> {
        let fetched = self.reads.pop_front().flatten();
        self.first_read += u64::from(fetched.is_some());
        let fetched = fetched.unwrap_or_default();
        Ok(match stage {
            Stage::Flush => Stage::Superblocks(Search::new(self.blocks)?),
            Stage::Superblocks(mut search) => match search.advance(fetched, &self.options)? {
                Need::Blocks(wants) => {
                    self.read(wants);
                    Stage::Superblocks(search)
                }
                Need::Nothing(Newest { superblock, format, doubt, ruined, damaged }) => {
                    (self.doubt, self.ruined, self.damaged_superblocks) = (doubt, ruined, damaged);
                    self.label = Some(Label { format, ..superblock.label() });
                    self.key = superblock.identity.key.clone();
                    Stage::Pages(Box::new(PageLoader::new(superblock)))
                }
            },
            Stage::Pages(mut loader) => match loader.advance(fetched)? {
                Need::Blocks(wants) => {
                    self.read(wants);
                    Stage::Pages(loader)
                }
                Need::Nothing(()) => {
                    let (superblock, loaded) = loader.finish()?;
                    Stage::Tails(Box::new(TailLoader::new(superblock, loaded)))
                }
            },
            Stage::Tails(mut loader) => match loader.advance(fetched)? {
                Need::Blocks(wants) => {
                    self.read(wants);
                    Stage::Tails(loader)
                }
                Need::Nothing(()) => {
                    let (superblock, loaded) = loader.finish()?;
                    self.read(Seals::wants(&superblock));
                    Stage::Seals(Box::new((superblock, loaded)))
                }
            },
            Stage::Seals(found) => {
                let (superblock, loaded) = *found;
                let seals = Seals::new(&superblock, &fetched);
                Stage::Journal(Box::new(Replay::new(superblock, loaded, seals, self.doubt.take())))
            }
            Stage::Journal(mut replay) => match replay.advance(fetched, &self.options)? {
                Need::Blocks(wants) => {
                    self.read(wants);
                    Stage::Journal(replay)
                }
                Need::Nothing(()) => {
                    let recovered =
                        Box::new(replay.finish(&mut self.io, self.ruined, &self.options)?);
                    let formatted = recovered.superblock.layout.blocks;
                    if formatted < self.blocks {
                        let signpost = [(self.blocks - 1, signpost::encode(formatted))];
                        self.io.write_blocks(Purpose::WriteSignpost, 0, &signpost);
                    }
                    Stage::Commit { recovered, is_flushed: self.io.is_idle() }
                }
            },
            Stage::Commit { recovered, is_flushed: false } => {
                self.io.barrier();
                Stage::Commit { recovered, is_flushed: true }
            }
            Stage::Commit { mut recovered, .. } => {
                if recovered.write_next(&mut self.io) {
                    return Ok(Stage::Commit { recovered, is_flushed: false });
                }
                let store =
                    recovered.into_store(self.options.sync_method, self.damaged_superblocks);
                Stage::Done(Box::new(Ok(store)))
            }
            Stage::Done(_) | Stage::Taken => stage,
        })
    }

    fn read_ahead(&mut self) {
        while self.reads.len() < READS_AHEAD {
            let wants = match &mut self.stage {
                Stage::Pages(loader) => loader.next_window(),
                Stage::Journal(replay) => replay.next_window(),
                _ => return,
            };
            if wants.is_empty() {
                return;
            }
            self.read(wants);
        }
    }

    /// With nothing wanted, the stage is next given an older read, or no blocks.
    fn read(&mut self, wants: Vec<Want>) {
        let number = self.first_read + self.reads.len() as u64;
        if self.fetcher.start(&mut self.io, number, wants).is_none() {
            self.reads.push_back(None);
        }
    }
}

impl Recovered {
    /// False if nothing is left to write.
    fn write_next(&mut self, io: &mut Io) -> bool {
        self.writes.pop_front_if(|it| matches!(it, Write::Fillers) && self.fillers.are_sent());
        match self.writes.pop_front() {
            Some(Write::Superblock(end)) => io.write_superblock(&self.superblock, end),
            Some(Write::Fillers) => {
                self.fillers.send_some(io);
                self.writes.push_front(Write::Fillers);
            }
            Some(Write::Seals) => {
                for address in SEAL_ADDRESSES {
                    let block = self.seal.encode(&self.superblock.identity);
                    io.write(Purpose::WriteSeal, 0, address, block);
                }
                shadows::stamp_places(&self.superblock, self.superblock.proof, io);
            }
            None => return false,
        }
        true
    }

    fn into_store(self, sync_method: SyncMethod, damaged_superblocks: u64) -> Store {
        let Self { loaded, superblock, seal, dropped, was_sealed, rebuilt, .. } = self;
        let Loaded { index, space, pages, needs_checkpoint, damaged_pages } = loaded;
        let mut state = State {
            release: superblock.release,
            identity: superblock.identity.clone(),
            io: Io::new(superblock.layout.blocks, sync_method),
            journal: Journal::new(&superblock, seal),
            index,
            space,
            pages,
            compactor: Compactor::new(superblock.layout.tuning),
            cursors: UpkeepCursors::default(),
            pager: Pager::new(&superblock.layout),
            has_failed: false,
            reader: Reader::new(),
            events: VecDeque::new(),
            superblock,
            dropped,
            was_sealed,
            damage_in_recovery: damaged_superblocks + rebuilt,
        };
        damaged_pages.into_iter().for_each(|page| rewrite_page(&mut state, page));
        Store::new(state, needs_checkpoint)
    }
}

impl Machine for Recovery {
    type Output = Result<Store, OpenError>;

    fn poll_io(&mut self) -> Option<Request> {
        self.poll_io()
    }

    fn handle_completion(&mut self, completion: Completion) {
        self.handle_completion(completion);
    }

    fn poll_done(&mut self) -> Option<Self::Output> {
        self.poll_done()
    }
}
