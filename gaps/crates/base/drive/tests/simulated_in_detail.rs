//! Other tests take the simulated drive's word for what it did to them: its counts, its timing, and
//! the variety of its faults. Here that word is checked.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::blocking::{execute, wait};
use holdfast_drive::sim::{Counters, CutReport, Faults, Image, Latency, SimConfig, SimDrive};
use holdfast_drive::{Buffer, Drive, Operation, Request};

const BLOCKS: u64 = 1000;

fn drive(seed: u64, latency: Latency, faults: Faults) -> SimDrive {
    let mut drive = SimDrive::new(BLOCKS, SimConfig { seed, latency, ..SimConfig::default() });
    drive.set_faults(faults);
    assert_eq!(drive.faults(), faults);
    drive
}

fn honest(seed: u64) -> SimDrive {
    drive(seed, Latency::INSTANT, Faults::default())
}

fn write(block: u64, blocks: usize) -> Operation {
    Operation::Write {
        block,
        buffer: Buffer::copy_of(&vec![0xFF; blocks * BLOCK_BYTES]),
        fua: false,
    }
}

fn read(block: u64, blocks: usize) -> Operation {
    Operation::Read { block, buffer: Buffer::zeroed(blocks) }
}

fn start(drive: &mut SimDrive, operation: Operation) {
    drive.submit(Time(0), Request { tag: 0, operation });
}

fn succeeds(drive: &mut SimDrive, operation: Operation) -> bool {
    execute(drive, &mut Time(0), operation).is_ok()
}

#[test]
fn it_counts_just_what_it_did() {
    let mut drive = honest(1);
    let operations = || [write(0, 3), read(0, 2), Operation::Barrier];
    assert_eq!(operations().map(|it| succeeds(&mut drive, it)), [true; 3]);
    let counted = Counters {
        reads: 1,
        writes: 1,
        barriers: 1,
        blocks_read: 2,
        blocks_written: 3,
        ..Counters::default()
    };
    assert_eq!(drive.counters(), counted);

    drive.set_faults(Faults { delay_micros: 1, ..Faults::dead() });
    assert_eq!(operations().map(|it| succeeds(&mut drive, it)), [false; 3]);
    drive.kill();
    drive.power_cut();
    let Counters { read_errors, write_errors, barrier_errors, delayed, kills, power_cuts, .. } =
        drive.counters();
    assert_eq!(
        [read_errors, write_errors, barrier_errors, delayed, kills, power_cuts],
        [1, 1, 1, 3, 1, 1]
    );
    let report = CutReport { kept: 1, dropped: 2, torn: 3, unreadable: 4 };
    assert_eq!(report.to_string(), "1 writes kept, 2 dropped, 3 torn; 4 blocks unreadable");
}

#[test]
fn a_write_that_fails_or_outlives_its_process_lands_any_prefix_of_its_blocks() {
    let (mut failed, mut orphaned) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..200 {
        let mut dead = drive(seed, Latency::INSTANT, Faults::dead());
        assert!(!succeeds(&mut dead, write(0, 3)));
        failed.insert(dead.image().written());
        let mut killed = honest(seed);
        start(&mut killed, write(0, 3));
        killed.kill();
        let landed = killed.image().written();
        assert_eq!(killed.counters().landed_after_kill, u64::from(!landed.is_empty()));
        orphaned.insert(landed);
    }
    let prefixes = BTreeSet::from_iter((0..=3).map(|blocks| Vec::from_iter(0..blocks)));
    assert_eq!((&failed, &orphaned), (&prefixes, &prefixes));
}

#[test]
fn a_misdirected_write_lands_on_either_side_mostly_near_by_and_always_on_the_drive() {
    let lands = |seed, block| {
        let faults = Faults { misdirected_write: 1.0, ..Faults::default() };
        let mut drive = drive(seed, Latency::INSTANT, faults);
        assert!(succeeds(&mut drive, write(block, 2)));
        drive.image().written()[0]
    };
    let places: Vec<_> = (0..400).map(|seed| lands(seed, 300)).collect();
    let within =
        |range: std::ops::Range<u64>| places.iter().filter(|at| range.contains(at)).count();
    assert!(within(236..300) > 100 && within(301..365) > 100 && within(600..BLOCKS) > 10);
    assert!((0..400).all(|seed| lands(seed, BLOCKS - 2) <= BLOCKS - 2));
}

#[test]
fn rot_flips_any_one_bit_of_a_byte_either_way() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let mut drive = honest(seed);
        assert_eq!(drive.pick_written(), None);
        assert!(succeeds(&mut drive, write(77, 1)));
        assert_eq!(drive.pick_written(), Some(77));
        drive.rot(77);
        let rotten: Vec<_> = drive.image().block(77).iter().filter(|it| **it != 0xFF).collect();
        assert_eq!(rotten.len(), 1);
        seen.insert(!rotten[0]);
    }
    assert_eq!(seen, [1, 2, 4, 8, 16, 32, 64, 128].into());
}

#[test]
fn bad_sectors_can_be_listed_and_taken_back() {
    let mut drive = honest(1);
    [7, 9].into_iter().for_each(|block| drive.make_unreadable(block));
    assert_eq!(Vec::from_iter(drive.unreadable()), [7, 9]);
    drive.make_all_readable();
    assert!(succeeds(&mut drive, read(0, 10)));
}

#[test]
fn a_block_may_be_written_once_all_its_readers_have_finished() {
    let mut drive = honest(1);
    (0..3).for_each(|_| start(&mut drive, read(7, 1)));
    while wait(&mut drive, &mut Time(0)).is_some() {}
    assert!(succeeds(&mut drive, write(7, 1)));
}

/// Independent chances for each of so many writes would almost never give any of these.
#[test]
fn cuts_often_harm_none_one_all_but_one_or_all_of_many_writes() {
    const WRITES: u64 = 100;
    let cut = |seed| {
        let mut drive = honest(seed);
        (0..WRITES).for_each(|block| start(&mut drive, write(block, 1)));
        drive.power_cut()
    };
    let reports: Vec<_> = (0..200).map(cut).collect();
    let kept = BTreeSet::from_iter(reports.iter().map(|it| it.kept));
    assert!(kept.is_superset(&[0, 1, WRITES - 1, WRITES].into()), "{kept:?}");
    let unreadable = BTreeSet::from_iter(reports.iter().map(|it| it.unreadable));
    assert!(unreadable.is_superset(&[0, 1, WRITES].into()) && unreadable.len() > 3);
}

/// The least and the most microseconds that an operation takes, in many tries.
fn timing(drive: &mut SimDrive, operation: impl Fn() -> Operation) -> (u128, u128) {
    let mut now = Time(0);
    let mut once = |_| {
        let began = now;
        execute(drive, &mut now, operation()).unwrap();
        (now - began).as_micros()
    };
    let times = BTreeSet::from_iter((0..2000).map(&mut once));
    (*times.first().unwrap(), *times.last().unwrap())
}

#[test]
fn each_class_of_drive_flushes_in_the_time_that_is_documented() {
    let classes = [
        ("instant", 0, 0),
        ("datacenter-nvme", 1, 12),
        ("consumer-nvme", 500, 4000),
        ("sata-ssd", 40, 2500),
        ("hdd", 15_000, 25_000),
        ("erratic", 1, 200 * u128::from(Latency::STRAGGLE)),
    ];
    for (name, least, most) in classes {
        let mut drive = drive(1, name.parse().unwrap(), Faults::default());
        let (fastest, slowest) = timing(&mut drive, || Operation::Barrier);
        let slack = (most - least) / 10;
        assert!((least..=least + slack).contains(&fastest), "{name}: {fastest}");
        assert!((most - slack..=most).contains(&slowest), "{name}: {slowest}");
    }
}

#[test]
fn fua_takes_a_flush_and_barriers_alone_can_be_delayed() {
    let faults = Faults { barrier_delay_micros: 30, ..Faults::default() };
    let mut drive = drive(1, Latency::flushing_in(Duration::from_micros(500)), faults);
    let forced = || Operation::Write { block: 0, buffer: Buffer::zeroed(1), fua: true };
    assert_eq!(timing(&mut drive, forced), (500, 500));
    assert_eq!(timing(&mut drive, || Operation::Barrier), (530, 530));

    // A write does not queue behind a barrier.
    start(&mut drive, Operation::Barrier);
    start(&mut drive, write(0, 1));
    assert_eq!(drive.wake_at(), Some(Time(0)));
}

#[test]
fn only_an_erratic_drives_barriers_overtake_each_other() {
    let overtakes = |latency, seed| {
        let mut drive = drive(seed, latency, Faults::default());
        (0..2).for_each(|_| start(&mut drive, Operation::Barrier));
        while wait(&mut drive, &mut Time(0)).is_some() {}
        drive.counters().reordered > 0
    };
    assert!((0..20).any(|seed| overtakes(Latency::ERRATIC, seed)));
    assert!(!(0..20).any(|seed| overtakes(Latency::CONSUMER_NVME, seed)));
}

#[test]
fn images_are_equal_only_in_size_and_contents() {
    let image = |blocks, block, byte| {
        let mut image = Image::blank(blocks);
        image.set_block(block, &[byte; BLOCK_BYTES]);
        image
    };
    assert_eq!(image(99, 70, 1), image(99, 70, 1));
    for other in [image(98, 70, 1), image(99, 71, 1), image(99, 70, 2)] {
        assert_ne!(image(99, 70, 1), other);
    }
    assert_ne!(image(99, 70, 0), image(99, 70, 1));
    assert_eq!(format!("{:?}", image(99, 70, 1)), "Image(1 of 99 blocks written)");
}
