//! Measures the real store on a 15 TB drive that is 80% full and years old. Run it with
//! `scripts/bench-full-size`.
//!
//! Invariant: counts are taken in virtual time, and so are the same on any machine. Turns and starts
//! are timed by the wall clock, with the drive's own time modelled.

mod aged;
mod ageing;
mod capacity;
mod drive;
mod instant_drive;
mod machine;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use aged::mix;
use drive::ModelDrive;
use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time};
use machine::Machine;
use rand::{Rng, SeedableRng};

use crate::{Identity, OpenOptions, Recovery, Stats};

/// The one that the servers use. Turns, starts and memory all depend on it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static KEY: LazyLock<ChecksumKey> = LazyLock::new(|| ChecksumKey::new([1; 32]));
const WRITES_PER_SECOND: f64 = 1670.0;
const LONG_TURN: Duration = Duration::from_micros(250);
const DRIVES: usize = 12;
const CORES: usize = 6;

type Random = rand_xoshiro::Xoshiro256PlusPlus;

fn identity() -> Identity {
    Identity { cluster: ClusterId(1), drive: DriveId(1), key: KEY.clone() }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a whole number"))
}

#[test]
#[ignore = "a benchmark, which takes some minutes and 25 GB of memory"]
fn measure() {
    let (gigabytes, checkpoints) = (setting("GIGABYTES", 15_000), setting("CHECKPOINTS", 10));
    let blocks = gigabytes * 1_000_000_000 / 4096;
    let mut aged = Machine::aged_drive(blocks);
    let objects = aged.aged.as_ref().expect("it has been aged").guest_blocks / 256;
    println!(
        "{gigabytes} GB, with {objects} objects. Memory may be {} MB.",
        256 + gigabytes * 128 / 1000
    );

    let uniform = |random: &mut Random| random.random_range(0..objects);
    // 80% of the writes go to 20% of the objects, and so on within those.
    let skewed = |random: &mut Random| {
        mix((random.random::<f64>().powf(7.2) * objects as f64) as u64) % objects
    };
    return_free_memory();
    let memory_before = memory_bytes();
    let mut machine = Machine::start(aged.fork(), blocks);
    write_steadily("uniform", &mut machine, checkpoints, uniform);
    println!(
        "  memory: {} MB",
        (memory_bytes() - memory_before - machine.drive.bytes_kept) / 1_000_000
    );
    assert_eq!(machine.state().space.contradictions, 0, "the aged tree is not a true one");
    let mut cut = cut_with_the_longest_journal(machine, uniform);
    write_steadily("skewed", &mut Machine::start(aged.fork(), blocks), checkpoints, skewed);
    read_cold(&mut Machine::start(aged.fork(), blocks), objects);
    start_a_server(&mut cut, blocks);
}

/// Writes one block at a time, at random moments, until `is_enough`.
fn write_until(
    machine: &mut Machine,
    choose: impl Fn(&mut Random) -> u64,
    is_enough: impl Fn(&Machine) -> bool,
) {
    let mut random = Random::seed_from_u64(machine.now.0);
    while !is_enough(machine) {
        let gap = -(1.0 - random.random::<f64>()).ln() / WRITES_PER_SECOND;
        machine.run_until(machine.now + Duration::from_secs_f64(gap));
        machine.write(choose(&mut random), random.random_range(0..256));
    }
}

/// Measures whole cycles, from the end of one checkpoint to the end of a later one.
fn write_steadily(
    name: &str,
    machine: &mut Machine,
    checkpoints: u64,
    choose: impl Fn(&mut Random) -> u64,
) {
    write_until(machine, &choose, |machine| machine.store.stats().checkpoints == 1);
    let (before, began) = (machine.store.stats(), machine.now);
    let buffered = |machine: &Machine| machine.state().index.tree.totals.buffered as f64;
    let buffered_before = buffered(machine);
    machine.turns.clear();
    machine.background_requests.clear();
    write_until(machine, &choose, |machine| machine.store.stats().checkpoints == 1 + checkpoints);

    let (after, seconds) = (machine.store.stats(), (machine.now - began).as_secs_f64());
    let writes = (after.guest_blocks - before.guest_blocks) as f64;
    let each = |count: fn(&Stats) -> u64| (count(&after) - count(&before)) as f64 / writes;
    println!("{name}: {writes} writes in {seconds:.0} s and {checkpoints} checkpoints");
    println!(
        "  each write: {:.2} blocks ({:.2} of index, {:.2} of pages) in {:.2} write requests, \
         {:.2} barriers, {:.2} reads",
        each(Stats::device_blocks),
        each(|stats| stats.index_blocks),
        each(|stats| stats.checkpoint_blocks),
        each(|stats| stats.write_requests),
        each(|stats| stats.barriers),
        each(|stats| stats.read_requests),
    );
    // Unless this is near zero, the buffers are hiding work that a later year would have to do.
    println!(
        "  the buffers grew by {:.2} entries for each write",
        (buffered(machine) - buffered_before) / writes
    );
    let mean = machine.background_requests.values().sum::<u64>() as f64 / seconds;
    let most = machine.background_requests.values().max().copied().unwrap_or(0);
    println!(
        "  background requests a second: mean {mean:.0}, most {most} ({:.2} times)",
        most as f64 / mean
    );
    machine.turns.sort_unstable();
    let turn = |share: f64| machine.turns[((machine.turns.len() - 1) as f64 * share) as usize];
    let [median, rare, rarer, longest] = [0.5, 0.999, 0.9999, 1.0].map(turn);
    println!(
        "  turns: p50 {median:.0?}, p99.9 {rare:.0?}, p99.99 {rarer:.0?}, longest {longest:.0?}"
    );
    // Percentiles alone would improve with any number of turns that do nothing.
    let long = machine.turns.iter().filter(|turn| **turn > LONG_TURN).count() as f64;
    println!(
        "  {:.1} turns and {:.0?} of work for each write; {:.1} turns a second over {LONG_TURN:?}",
        machine.turns.len() as f64 / writes,
        machine.turns.iter().sum::<Duration>().div_f64(writes),
        long / seconds
    );
}

/// That is just before a checkpoint ends.
fn cut_with_the_longest_journal(
    mut machine: Machine,
    choose: impl Fn(&mut Random) -> u64,
) -> ModelDrive {
    let state = Machine::state;
    write_until(&mut machine, &choose, |it| !state(it).index.frozen.objects.is_empty());
    write_until(&mut machine, &choose, |it| state(it).index.frozen.objects.is_empty());
    write_until(&mut machine, &choose, |it| state(it).space.changes.unsaved_pages() < 100);
    println!("cut with {} blocks in the journal", state(&machine).journal.blocks_in_use());
    machine.drive.fork()
}

fn read_cold(machine: &mut Machine, objects: u64) {
    let mut random = Random::seed_from_u64(1);
    let reads: Vec<[u64; 2]> = (0..10_000)
        .map(|_| random.random_range(0..objects))
        .map(|object| [machine.read(object), machine.read(object)])
        .collect();
    for (name, attempt) in [("a cold read", 0), ("the same again", 1)] {
        let requests = || reads.iter().map(|requests| requests[attempt]);
        let mean = requests().sum::<u64>() as f64 / reads.len() as f64;
        println!("{name}: {mean:.2} device reads, at most {}", requests().max().unwrap_or(0));
    }
}

/// Each core recovers its drives side by side, in real time.
fn start_a_server(cut: &mut ModelDrive, blocks: u64) {
    let cores: Vec<Vec<_>> =
        (0..CORES).map(|_| (0..DRIVES / CORES).map(|_| cut.fork()).collect()).collect();
    let began = Instant::now();
    let recover = |drives: Vec<ModelDrive>| {
        let recoveries =
            drives.into_iter().map(|it| (it, Recovery::new(blocks, OpenOptions::default())));
        let (mut recovering, mut stores) = (recoveries.collect::<Vec<_>>(), Vec::new());
        let now = || Time(began.elapsed().as_nanos() as u64);
        while !recovering.is_empty() {
            recovering.retain_mut(|(drive, recovery)| {
                std::iter::from_fn(|| recovery.poll_io()).for_each(|it| drive.submit(now(), it));
                std::iter::from_fn(|| drive.poll(now()))
                    .for_each(|it| recovery.handle_completion(it));
                recovery.poll_done().map(|store| stores.push(store.unwrap())).is_none()
            });
        }
        (began.elapsed(), stores)
    };
    let slowest = std::thread::scope(|scope| {
        let threads: Vec<_> =
            cores.into_iter().map(|drives| scope.spawn(|| recover(drives))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap().0).max().unwrap_or_default()
    });
    println!("{DRIVES} drives on {CORES} cores: serving after {:.2} s", slowest.as_secs_f64());
}

/// Otherwise the store would use it again, and seem to need less than it does.
#[allow(unsafe_code)]
fn return_free_memory() {
    // SAFETY: it takes no pointers, and may be called on any thread at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

fn memory_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
}
