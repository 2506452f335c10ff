//! Runs inside the guest: writes to a disk past the page cache, and checks every block before it
//! overwrites it. `scripts/build-guest` compiles it with `rustc` alone.
//!
//!     writer DISK    runs for ever
//!     writer check   has it read everything, and prints its writes so far and its longest wait in
//!                    microseconds since the last check; or fails, and says what it has found
//!
//! Invariant: no block is written without its last write having been read back, so a lost write
//! cannot be covered up by a later one.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

const SOCKET: &str = "/tmp/writer.sock";
const O_DIRECT: i32 = 0o40000;
const BLOCK: usize = 4096;
const WORKERS: u64 = 4;
/// For each worker. A stride of one object and a bit spreads them over the volume's groups.
const PLACES: u64 = 16;
const STRIDE: u64 = (1 << 20) + BLOCK as u64;
const PLACE_BLOCKS: usize = 4;
const WRITES_PER_FLUSH: u64 = 7;

#[repr(C, align(4096))]
struct Buffer([u8; PLACE_BLOCKS * BLOCK]);

struct Worker<'a> {
    disk: &'a File,
    number: u64,
    /// The write that each block of each place should hold; 0 for none.
    versions: [[u64; PLACE_BLOCKS]; PLACES as usize],
    buffer: Box<Buffer>,
    writes: u64,
    longest_wait: Duration,
    failure: Option<io::Error>,
}

impl Worker<'_> {
    fn offset(&self, place: u64) -> u64 {
        (place * WORKERS + self.number) * STRIDE
    }

    fn timed(&mut self, act: impl FnOnce(&File, &mut [u8]) -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        act(self.disk, &mut self.buffer.0)?;
        self.longest_wait = self.longest_wait.max(began.elapsed());
        Ok(())
    }

    fn verify(&mut self, place: u64) -> io::Result<()> {
        let offset = self.offset(place);
        self.timed(|disk, buffer| disk.read_exact_at(buffer, offset))?;
        for (block, version) in self.buffer.0.chunks(BLOCK).zip(self.versions[place as usize]) {
            let wanted = stamp(offset, version);
            if let Some(found) = block.chunks(wanted.len()).find(|found| *found != wanted) {
                let why =
                    format!("near {offset}, write {version} left {wanted:?}; found {found:?}");
                return Err(io::Error::other(why));
            }
        }
        Ok(())
    }

    fn step(&mut self) -> io::Result<()> {
        self.writes += 1;
        let draw = self.writes.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let (place, blocks) = (draw % PLACES, 1 + (draw / PLACES) as usize % PLACE_BLOCKS);
        self.verify(place)?;
        let offset = self.offset(place);
        let stamp = stamp(offset, self.writes);
        self.buffer.0.chunks_mut(stamp.len()).for_each(|part| part.copy_from_slice(&stamp));
        self.timed(|disk, buffer| disk.write_all_at(&buffer[..blocks * BLOCK], offset))?;
        self.versions[place as usize][..blocks].fill(self.writes);
        if self.writes.is_multiple_of(WRITES_PER_FLUSH) {
            self.timed(|disk, _| disk.sync_data())?;
        }
        Ok(())
    }
}

fn stamp(offset: u64, version: u64) -> [u8; 16] {
    let offset = if version == 0 { 0 } else { offset };
    (u128::from(offset) << 64 | u128::from(version)).to_le_bytes()
}

fn check(workers: &[Mutex<Worker>]) -> Result<String, String> {
    let (mut writes, mut longest_wait) = (0, Duration::ZERO);
    for worker in workers {
        let mut worker = worker.lock().expect("no worker panics");
        if worker.failure.is_none() {
            worker.failure = (0..PLACES).try_for_each(|place| worker.verify(place)).err();
        }
        worker.failure.as_ref().map_or(Ok(()), |failure| Err(failure.to_string()))?;
        writes += worker.writes;
        longest_wait = longest_wait.max(std::mem::take(&mut worker.longest_wait));
    }
    Ok(format!("{writes} {}", longest_wait.as_micros()))
}

fn run(path: &str) -> io::Result<()> {
    let disk = File::options().read(true).write(true).custom_flags(O_DIRECT).open(path)?;
    let worker = |number| {
        Mutex::new(Worker {
            disk: &disk,
            number,
            versions: Default::default(),
            buffer: Box::new(Buffer([0; _])),
            writes: 0,
            longest_wait: Duration::ZERO,
            failure: None,
        })
    };
    let workers: Vec<_> = (0..WORKERS).map(worker).collect();
    let (listener, is_checking) = (UnixListener::bind(SOCKET)?, AtomicBool::new(false));
    thread::scope(|scope| {
        for worker in &workers {
            scope.spawn(|| {
                loop {
                    while is_checking.load(Ordering::Relaxed) {
                        thread::sleep(Duration::from_millis(10));
                    }
                    let mut worker = worker.lock().expect("no worker panics");
                    if let Err(failure) = worker.step() {
                        return worker.failure = Some(failure);
                    }
                }
            });
        }
        for asker in listener.incoming() {
            is_checking.store(true, Ordering::Relaxed);
            let answer = check(&workers).unwrap_or_else(|failure| format!("failed: {failure}"));
            is_checking.store(false, Ordering::Relaxed);
            asker?.write_all(answer.as_bytes())?;
        }
        Ok(())
    })
}

fn main() -> io::Result<ExitCode> {
    let argument = std::env::args().nth(1).unwrap_or_default();
    if argument != "check" {
        return run(&argument).map(|()| ExitCode::FAILURE);
    }
    let mut answer = String::new();
    UnixStream::connect(SOCKET)?.read_to_string(&mut answer)?;
    println!("{answer}");
    Ok(if answer.starts_with("failed") { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
