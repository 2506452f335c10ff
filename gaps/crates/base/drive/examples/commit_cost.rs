//! What one lone commit costs on each engine: two 4 KiB writes, and then a barrier.
//!
//! `cargo run --release -p holdfast-drive --example commit_cost -- DIRECTORY [COMMITS]`

use std::error::Error;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::blocking::wait;
use holdfast_drive::real::{self, Engine};
use holdfast_drive::{Buffer, Drive, DriveError, Kind, Operation, Request};
use rustix::time::{ClockId, clock_gettime};

const BLOCKS: u64 = 65_536;
/// The engines take turns, so that a noisy moment does not fall on one of them.
const ROUNDS: u64 = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().ok_or("give a directory")?);
    let commits: u64 = arguments.next().map_or(Ok(5000), |text| text.parse())?;
    let directory = tempfile::tempdir_in(directory)?;
    let path = directory.path().join("drive");
    holdfast_drive::create(&path, BLOCKS * BLOCK_BYTES as u64, Kind::File)?;

    let engines = [Engine::Ring, Engine::Threads, Engine::Inline];
    let ways = engines.into_iter().flat_map(|engine| [(engine, false), (engine, true)]);
    let mut results: Vec<_> = ways.map(|way| (way, Vec::new(), Duration::ZERO)).collect();
    for round in 0..ROUNDS {
        for ((engine, fua), waits, cpu) in &mut results {
            let mut drive = real::open(&path, Some(*engine))?;
            let cpu_before = process_cpu();
            for n in 0..commits / ROUNDS {
                let started = Instant::now();
                commit(&mut *drive, (round * commits / ROUNDS + n) % (BLOCKS / 2), *fua)?;
                waits.push(started.elapsed());
            }
            *cpu += process_cpu() - cpu_before;
        }
    }

    println!("engine   saved by   p50 µs   p99 µs   CPU µs");
    for ((engine, fua), mut waits, cpu) in results {
        waits.sort();
        let micros = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e6;
        let cpu = cpu.as_secs_f64() * 1e6 / waits.len() as f64;
        let (engine, how) = (format!("{engine:?}"), if fua { "FUA" } else { "barrier" });
        println!("{engine:8} {how:8} {:8.1} {:8.1} {cpu:8.1}", micros(50), micros(99));
    }
    Ok(())
}

fn commit(drive: &mut dyn Drive, place: u64, fua: bool) -> Result<(), DriveError> {
    let write = |block| Operation::Write { block, buffer: Buffer::copy_of(&[1; BLOCK_BYTES]), fua };
    together(drive, vec![write(place), write(place + BLOCKS / 2)])?;
    if fua { Ok(()) } else { together(drive, vec![Operation::Barrier]) }
}

fn together(drive: &mut dyn Drive, operations: Vec<Operation>) -> Result<(), DriveError> {
    let (count, mut now) = (operations.len(), Time(0));
    operations.into_iter().for_each(|operation| drive.submit(now, Request { tag: 0, operation }));
    (0..count).try_for_each(|_| wait(drive, &mut now).expect("a real drive answers").result)
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
