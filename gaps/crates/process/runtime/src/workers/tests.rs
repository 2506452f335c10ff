//! Loops that are moved from thread to thread while real drives and timers owe them events.
//!
//! Invariant: after a move the bell is not rung again until every loop has finished its work, so a
//! wake-up that was lost is not made good by accident.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::thread::ThreadId;

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::real::{self, Engine};
use holdfast_drive::{Buffer, Drive, Operation, Request};
use holdfast_map::{Endpoint, ServerId, ShardId};
use holdfast_trust::Role;
use holdfast_wire::{Message, Outgoing};
use mio::unix::SourceFd;
use mio::{Interest, Token};

use super::*;
use crate::{ClusterFile, Incoming};

const ENGINES: [Engine; 4] = [Engine::Ring, Engine::Ring, Engine::Ring, Engine::Threads];
const BLOCKS: u64 = 8;
const CYCLES_PER_ROUND: u64 = 2;
const MOVES: usize = 200;
const PAUSE: Duration = Duration::from_micros(200);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Stage {
    Idle,
    Writing,
    Flushing,
    Reading,
    Pausing { until: Time },
}

/// In each cycle it writes a block, flushes it, reads it back, and waits for a timer.
struct Worked {
    reactor: Reactor,
    drive: Box<dyn Drive + Send>,
    stage: Stage,
    cycles: u64,
    cycles_wanted: Arc<AtomicU64>,
    thread: Option<ThreadId>,
    /// Counts only those in the middle of a cycle.
    moves: Arc<AtomicUsize>,
    /// Whether each cycle read back what it wrote.
    outcomes: mpsc::Sender<bool>,
    is_intact: bool,
}

impl Worked {
    fn contents(&self) -> Vec<u8> {
        self.cycles.to_le_bytes().repeat(BLOCK_BYTES / 8)
    }

    fn submit(&mut self, now: Time, operation: Operation, stage: Stage) -> Stage {
        self.drive.submit(now, Request { tag: 0, operation });
        self.drive.kick();
        stage
    }

    fn next_stage(&mut self, now: Time) -> Option<Stage> {
        let block = self.cycles % BLOCKS;
        if let Stage::Idle = self.stage {
            let (buffer, fua) = (Buffer::copy_of(&self.contents()), block.is_multiple_of(2));
            return (self.cycles < self.cycles_wanted.load(Ordering::SeqCst)).then(|| {
                self.submit(now, Operation::Write { block, buffer, fua }, Stage::Writing)
            });
        }
        if let Stage::Pausing { until } = self.stage {
            return (now >= until).then(|| {
                self.cycles += 1;
                _ = self.outcomes.send(self.is_intact);
                Stage::Idle
            });
        }
        let completion = self.drive.poll(now)?;
        self.is_intact &= completion.result.is_ok();
        Some(match self.stage {
            Stage::Writing => self.submit(now, Operation::Barrier, Stage::Flushing),
            Stage::Flushing => {
                let buffer = Buffer::zeroed(1);
                self.submit(now, Operation::Read { block, buffer }, Stage::Reading)
            }
            _ => {
                self.is_intact &= completion.buffer[..] == self.contents();
                Stage::Pausing { until: now + PAUSE }
            }
        })
    }
}

impl EventLoop for Worked {
    fn reactor(&mut self) -> &mut Reactor {
        &mut self.reactor
    }

    fn turn(&mut self, now: Time) -> ControlFlow<(), Next> {
        let here = thread::current().id();
        if self.thread.replace(here) != Some(here) && !matches!(self.stage, Stage::Idle) {
            self.moves.fetch_add(1, Ordering::SeqCst);
        }
        while let Some(stage) = self.next_stage(now) {
            self.stage = stage;
        }
        let wake_at = match self.stage {
            Stage::Pausing { until } => Some(until),
            _ => self.drive.wake_at(),
        };
        ControlFlow::Continue(Next { wake_at, outlook: Outlook::Answer })
    }
}

fn reactor_with_drive(
    file: &ClusterFile,
    folder: &Path,
    index: usize,
) -> (Reactor, Box<dyn Drive + Send>) {
    let path = folder.join(format!("drive-{index}"));
    std::fs::write(&path, vec![0; BLOCKS as usize * BLOCK_BYTES]).unwrap();
    let drive = real::open(&path, Some(ENGINES[index])).unwrap();
    let own = Endpoint::Shard(ShardId { server: ServerId::named("a"), index: index as u16 });
    let reactor = Reactor::new(own, file, &file.keyring(Role::Server, "a").unwrap(), None).unwrap();
    let source = &mut SourceFd(&drive.wake_fd().unwrap().as_raw_fd());
    reactor.registry().register(source, Token(0), Interest::READABLE).unwrap();
    (reactor, drive)
}

#[test]
fn loops_that_change_threads_miss_no_completion_and_no_timer() {
    let folder = tempfile::tempdir().unwrap();
    let file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.found_authority().unwrap();
    let (cycles_wanted, moves) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicUsize::new(0)));
    let (outcomes, finished) = mpsc::channel();
    let new_loop = |index| {
        let (reactor, drive) = reactor_with_drive(&file, folder.path(), index);
        Worked {
            reactor,
            drive,
            stage: Stage::Idle,
            cycles: 0,
            cycles_wanted: cycles_wanted.clone(),
            thread: None,
            moves: moves.clone(),
            outcomes: outcomes.clone(),
            is_intact: true,
        }
    };
    let pool =
        start_pool((0..ENGINES.len()).map(new_loop).collect(), &Waiting::Polling(PAUSE)).unwrap();
    let await_cycle = || assert!(finished.recv_timeout(PATIENCE).expect("a loop was left asleep"));

    let staffings = [1, 4, 2, 3, 1, 3, 4, 1, 2].into_iter().cycle();
    for workers in staffings.take_while(|_| moves.load(Ordering::SeqCst) < MOVES) {
        cycles_wanted.fetch_add(CYCLES_PER_ROUND, Ordering::SeqCst);
        pool.ring().unwrap();
        await_cycle();
        pool.at_work.store(workers, Ordering::Relaxed);
        pool.ring().unwrap();
        (1..CYCLES_PER_ROUND * ENGINES.len() as u64).for_each(|_| await_cycle());
    }
}

/// It is sent a ping whenever its worker asks it for work, as that does just before it reads the sockets.
struct Pinged {
    reactor: Reactor,
    sender: RefCell<Reactor>,
    place: (Endpoint, SocketAddr),
    /// When each ping was sent, and the time of the turn that got it.
    times: mpsc::Sender<(Time, Time)>,
}

impl EventLoop for Pinged {
    fn reactor(&mut self) -> &mut Reactor {
        &mut self.reactor
    }

    fn has_work(&self) -> bool {
        let (mut sender, (to, address)) = (self.sender.borrow_mut(), self.place);
        let message = Message::Ping { sent: sender.wait(Some(Time(0))).unwrap().0 };
        sender.send(Outgoing { to, address: Some(address), message });
        sender.flush();
        false
    }

    fn turn(&mut self, now: Time) -> ControlFlow<(), Next> {
        while let Some(incoming) = self.reactor.receive() {
            if let Incoming::Message(_, Message::Ping { sent }) = incoming
                && self.times.send((Time(sent), now)).is_err()
            {
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(Next { wake_at: Some(now + PAUSE), outlook: Outlook::Answer })
    }
}

/// A primary counts its word's age from a check's arrival, so an earlier time would make old word fresh.
#[test]
fn a_turn_is_dated_after_all_that_it_receives_was_sent() {
    let folder = tempfile::tempdir().unwrap();
    let file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.found_authority().unwrap();
    let keyring = file.keyring(Role::Server, "a").unwrap();
    let shard = |index| Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
    let listener = crate::listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let place = (shard(0), listener.local_addr().unwrap());
    let reactor = Reactor::new(shard(0), &file, &keyring, Some(listener)).unwrap();
    let sender = RefCell::new(Reactor::new(shard(1), &file, &keyring, None).unwrap());
    let (times, seen) = mpsc::channel();
    let loops = vec![Pinged { reactor, sender, place, times }];
    let _pool = start_pool(loops, &Waiting::Polling(PAUSE)).unwrap();
    for _ in 0..5000 {
        let (sent, now) = seen.recv_timeout(PATIENCE).unwrap();
        assert!(sent <= now, "the clock was read before the sockets");
    }
}
