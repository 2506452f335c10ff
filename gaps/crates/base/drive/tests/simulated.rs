//! The simulated drive is the judge in most other tests, so it is judged here: it must do every
//! bad thing that it claims, and nothing that a correct drive may not.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::blocking::{execute, wait};
use holdfast_drive::sim::{Cut, Faults, Image, Latency, Sector, SimConfig, SimDrive, UNREADABLE};
use holdfast_drive::{Buffer, Drive, DriveError, Operation, Request};

struct Rig {
    drive: SimDrive,
    now: Time,
}

fn write(block: u64, byte: u8, fua: bool) -> Operation {
    Operation::Write { block, buffer: Buffer::copy_of(&[byte; BLOCK_BYTES]), fua }
}

fn read(block: u64) -> Operation {
    Operation::Read { block, buffer: Buffer::zeroed(1) }
}

impl Rig {
    fn new(seed: u64, sector: Sector) -> Self {
        let config = SimConfig { seed, sector, latency: Latency::ERRATIC, ..SimConfig::default() };
        Self { drive: SimDrive::new(256, config), now: Time(0) }
    }

    fn run(&mut self, operation: Operation) -> Result<Buffer, DriveError> {
        execute(&mut self.drive, &mut self.now, operation)
    }

    fn run_all(&mut self, operations: impl IntoIterator<Item = Operation>) {
        operations.into_iter().for_each(|operation| drop(self.run(operation).unwrap()));
    }

    fn start(&mut self, operation: Operation) {
        self.drive.submit(self.now, Request { tag: 0, operation });
    }

    fn drain(&mut self) {
        while wait(&mut self.drive, &mut self.now).is_some() {}
    }
}

fn first_bytes<const N: usize>(image: &Image) -> [u8; N] {
    std::array::from_fn(|block| image.block(block as u64)[0])
}

/// The first byte of the first blocks after `script` and a cut, over many seeds. The exhaustive
/// enumeration must agree with the seeded cuts.
fn outcomes<const N: usize>(script: impl Fn(&mut Rig)) -> Vec<[u8; N]> {
    let (mut seeded, mut enumerated) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..500 {
        let mut rig = Rig::new(seed, Sector::Bytes4096);
        script(&mut rig);
        enumerated.extend(rig.drive.volatile().every_outcome().map(|image| first_bytes(&image)));
        let exposed = rig.drive.volatile().addresses();
        let report = rig.drive.power_cut();
        let image = rig.drive.image();
        let ruined: Vec<_> = (0..256).filter(|at| *image.block(*at) == UNREADABLE).collect();
        assert_eq!(ruined.len() as u64, report.unreadable);
        assert!(ruined.iter().all(|block| exposed.contains(block)), "a durable block was ruined");
        seeded.extend(ruined.is_empty().then(|| first_bytes(image)));
    }
    assert_eq!(seeded, enumerated);
    seeded.into_iter().collect()
}

#[test]
fn a_cut_keeps_any_subset_of_the_cache_and_all_that_was_flushed() {
    let seen = outcomes(|rig| {
        rig.run_all([write(0, 1, false), Operation::Barrier]);
        rig.run_all([write(1, 2, false), write(1, 3, false)]);
        rig.start(write(2, 4, true));
    });
    assert_eq!(seen, [[1, 0, 0], [1, 0, 4], [1, 2, 0], [1, 2, 4], [1, 3, 0], [1, 3, 4]]);
}

#[test]
fn a_barrier_does_not_cover_a_write_that_was_in_flight() {
    let seen = outcomes(|rig| {
        rig.start(write(0, 1, false));
        rig.start(Operation::Barrier);
        rig.drain();
    });
    assert_eq!(seen, [[0], [1]]);
}

#[test]
fn fua_saves_its_own_write_only() {
    let script = || [write(0, 1, false), write(1, 2, false), write(1, 3, true)];
    assert_eq!(outcomes(|rig| rig.run_all(script())), [[0, 3], [1, 3]]);
}

#[test]
fn a_kill_keeps_the_cache_and_a_later_cut_loses_it() {
    let seen = outcomes(|rig| {
        rig.run_all([write(0, 1, false)]);
        rig.start(write(1, 2, false));
        rig.drive.kill();
        assert_eq!(rig.drive.wake_at(), None);
        assert_eq!(rig.run(read(0)).unwrap()[0], 1);
    });
    assert_eq!(seen, [[0, 0], [0, 2], [1, 0], [1, 2]]);
}

#[test]
fn an_ignored_barrier_saves_nothing() {
    let seen = outcomes(|rig| {
        rig.drive.set_faults(Faults { ignored_barrier: 1.0, ..Faults::default() });
        rig.run_all([write(0, 1, true), Operation::Barrier]);
        assert_eq!(rig.drive.counters().ignored_barriers, 2);
    });
    assert_eq!(seen, [[0], [1]]);
}

#[test]
fn power_loss_protection_saves_the_cache() {
    for seed in 0..100 {
        let config = SimConfig { seed, power_loss_protection: true, ..SimConfig::default() };
        let mut drive = SimDrive::new(1, config);
        execute(&mut drive, &mut Time(0), write(0, 1, false)).unwrap();
        drive.power_cut();
        assert_eq!(drive.image().block(0), &[1; BLOCK_BYTES]);
    }
}

#[test]
fn small_sectors_tear_anywhere_and_spare_the_neighbours() {
    let (mut not_a_prefix, mut garbage) = (0, 0);
    for seed in 0..1000 {
        let mut rig = Rig::new(seed, Sector::Bytes512);
        rig.start(write(1, 1, false));
        let report = rig.drive.power_cut();
        assert!(rig.drive.image().written().iter().all(|block| *block == 1));
        let sectors: Vec<_> = rig.drive.image().block(1).chunks(512).collect();
        if report.unreadable == 1 {
            assert_eq!(rig.drive.image().block(1), &UNREADABLE);
            continue;
        }
        assert!(report.torn == 1 || sectors.iter().all(|sector| *sector == sectors[0]));
        not_a_prefix += u32::from(sectors[0] == [0; 512] && sectors[7] == [1; 512]);
        garbage += u32::from(sectors[0] != [0; 512] && sectors[0] != [1; 512]);
    }
    assert!(not_a_prefix > 0 && garbage > 0);
}

#[test]
fn a_clean_cut_leaves_each_sector_old_or_new() {
    let mut mixtures = BTreeSet::new();
    for seed in 0..1000 {
        let mut drive =
            SimDrive::new(1, SimConfig { seed, cut: Cut::Clean, ..SimConfig::default() });
        for operation in [write(0, 1, true), write(0, 2, false)] {
            execute(&mut drive, &mut Time(0), operation).unwrap();
        }
        assert_eq!(drive.power_cut().unreadable, 0);
        let sectors = Vec::from_iter(drive.image().block(0).chunks(512));
        assert!(sectors.iter().all(|it| *it == [1; 512] || *it == [2; 512]));
        mixtures.insert(Vec::from_iter(sectors.iter().map(|it| it[0])));
    }
    assert!(mixtures.len() > 20, "only {} ways to tear", mixtures.len());
}

#[test]
fn a_harsh_drive_queues_fua_and_serves_nothing_while_it_flushes() {
    let micros = |latency: &str, rounds: Vec<Vec<Operation>>| {
        let config = SimConfig { latency: latency.parse().unwrap(), ..SimConfig::default() };
        let (mut drive, mut now) = (SimDrive::new(8, config), Time(0));
        for (tag, round) in (0..).zip(rounds) {
            round.into_iter().for_each(|operation| drive.submit(now, Request { tag, operation }));
            now = now + Duration::from_micros(100);
            while drive.poll(now).is_some() {}
        }
        Vec::from_iter(std::iter::from_fn(|| wait(&mut drive, &mut now).map(|_| now.0 / 1000)))
    };
    let with_fua = || vec![vec![write(0, 1, true), write(1, 1, true)], vec![write(2, 1, true)]];
    assert_eq!(micros("2ms", with_fua()), [2000, 2000, 2100]);
    assert_eq!(
        micros("2ms-harsh", with_fua()),
        [2000, 4000, 4000],
        "the second has missed a flush"
    );
    let read_behind = || vec![vec![write(0, 1, false)], vec![Operation::Barrier], vec![read(0)]];
    assert_eq!(micros("2ms", read_behind()), [2100]);
    assert_eq!(micros("2ms-harsh", read_behind()), [2108, 2108]);
}

#[test]
fn a_failed_barrier_can_lose_data_that_the_next_one_vouches_for() {
    let seen = outcomes(|rig| {
        rig.run_all([write(0, 1, false)]);
        rig.drive.set_faults(Faults::dead());
        assert_eq!(rig.run(Operation::Barrier).unwrap_err(), DriveError::IO);
        rig.drive.set_faults(Faults::default());
        rig.run_all([Operation::Barrier]);
    });
    assert_eq!(seen, [[0], [1]]);
}

#[test]
fn silent_faults_are_delivered_and_counted() {
    let mut rig = Rig::new(1, Sector::Bytes512);
    rig.drive.set_faults(Faults { lost_write: 1.0, ..Faults::default() });
    rig.run_all([write(9, 1, false)]);
    assert!(rig.drive.image().written().is_empty());
    rig.drive.set_faults(Faults { misdirected_write: 1.0, bit_rot: 1.0, ..Faults::default() });
    rig.run_all([write(9, 1, false)]);
    assert!(matches!(rig.drive.image().written()[..], [block] if block != 9));
    assert_eq!(rig.run(read(9)).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    let counters = rig.drive.counters();
    assert_eq!((counters.lost_writes, counters.misdirected_writes), (1, 1));
    assert_eq!(counters.rotted_blocks, 1);
}

#[test]
fn a_bad_sector_fails_until_it_is_rewritten() {
    let mut rig = Rig::new(1, Sector::Bytes512);
    rig.drive.make_unreadable(3);
    assert!(rig.run(read(3)).is_err() && rig.run(read(4)).is_ok());
    rig.run_all([write(3, 1, false), read(3)]);
    assert_eq!(rig.run(read(256)).unwrap_err(), DriveError::OutOfRange);
}

#[test]
fn a_cut_can_leave_any_unflushed_blocks_unreadable_until_they_are_rewritten() {
    let mut seen = BTreeSet::new();
    for seed in 0..500 {
        let mut rig = Rig::new(seed, Sector::Bytes4096);
        rig.run_all([write(0, 1, false), Operation::Barrier, write(1, 2, false)]);
        rig.start(write(2, 3, false));
        rig.drive.power_cut();
        seen.insert([0, 1, 2].map(|block| u8::from(rig.run(read(block)).is_err())));
        rig.run_all([write(1, 4, false), write(2, 4, false), read(1), read(2)]);
    }
    assert_eq!(seen, [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1]].into());
}

#[test]
fn a_hung_drive_answers_once_it_recovers() {
    let mut rig = Rig::new(1, Sector::Bytes512);
    rig.drive.set_faults(Faults::hung());
    rig.start(read(0));
    assert!(wait(&mut rig.drive, &mut rig.now).is_none());
    rig.drive.set_faults(Faults::slow(Duration::from_secs(5)));
    assert!(wait(&mut rig.drive, &mut rig.now).is_some());
    rig.run_all([read(0)]);
    assert!(rig.now - Time(0) > Duration::from_secs(5));
}

#[test]
fn barriers_that_wait_share_the_next_flush() {
    let config = SimConfig { latency: "2ms".parse().unwrap(), ..SimConfig::default() };
    let (mut drive, mut now) = (SimDrive::new(1, config), Time(1));
    (0..3).for_each(|tag| drive.submit(now, Request { tag, operation: Operation::Barrier }));
    let times = [(); 3].map(|()| wait(&mut drive, &mut now).map(|_| (now - Time(1)).as_millis()));
    assert_eq!(times, [Some(2), Some(4), Some(4)]);
}

#[test]
#[should_panic(expected = "overlaps a request in flight at block 7")]
fn a_write_over_a_read_in_flight_is_caught() {
    let mut rig = Rig::new(1, Sector::Bytes512);
    rig.start(read(7));
    rig.start(read(7));
    wait(&mut rig.drive, &mut rig.now);
    rig.start(write(7, 1, false));
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let mut rig = Rig::new(seed, Sector::Bytes512);
        (0..100).for_each(|block| rig.start(write(block, 1, false)));
        rig.drain();
        assert!(rig.drive.counters().reordered > 0);
        rig.drive.power_cut();
        (rig.drive.image().clone(), rig.drive.counters(), rig.now)
    };
    assert_eq!(run(5), run(5));
    assert_ne!(run(5), run(6));
}

#[test]
fn a_huge_drive_is_sparse_and_rolls_back() {
    let blocks = 15_000_000_000_000 / BLOCK_BYTES as u64;
    let mut rig = Rig { drive: SimDrive::new(blocks, SimConfig::default()), now: Time(0) };
    rig.run_all([write(blocks - 1, 1, true)]);
    let snapshot = rig.drive.image().clone();
    rig.run_all([write(blocks - 1, 2, true)]);
    rig.drive.restore(snapshot);
    assert_eq!(rig.run(read(blocks - 1)).unwrap()[0], 1);
}

#[test]
fn a_discard_leaves_old_data_zeros_or_ones_and_a_cut_may_undo_it() {
    let (mut seen, mut was_undone) = (BTreeSet::new(), false);
    for seed in 0..200 {
        let mut rig = Rig::new(seed, Sector::Bytes4096);
        rig.run_all([0, 1, 2].map(|block| write(block, 7, true)));
        rig.run_all([Operation::Discard { block: 1, blocks: 1 }]);
        let [_, discarded, _] = first_bytes(rig.drive.image());
        seen.insert(discarded);
        rig.drive.power_cut();
        let [before, after_the_cut, after] = first_bytes(rig.drive.image());
        assert_eq!([before, after], [7, 7], "a discard harmed its neighbours");
        was_undone |= discarded != 7 && after_the_cut == 7;
    }
    assert_eq!((Vec::from_iter(seen), was_undone), (vec![0, 7, 0xFF], true));
}

#[test]
fn a_discard_in_flight_may_land_at_a_cut_or_a_kill() {
    let crashes: [fn(&mut SimDrive); 2] = [|drive| _ = drive.power_cut(), SimDrive::kill];
    for crash in crashes {
        let lands = |seed| {
            let mut rig = Rig::new(seed, Sector::Bytes4096);
            rig.run_all([write(0, 7, true)]);
            rig.start(Operation::Discard { block: 0, blocks: 1 });
            assert_eq!(rig.drive.volatile().addresses(), [0]);
            crash(&mut rig.drive);
            first_bytes(rig.drive.image()) == [0]
        };
        assert!((0..100).any(lands));
    }
}

#[test]
fn a_discard_cannot_harm_a_later_durable_write() {
    let discard = || Operation::Discard { block: 0, blocks: 1 };
    let fua = outcomes(|rig| rig.run_all([write(0, 7, false), discard(), write(0, 8, true)]));
    let flushed = outcomes(|rig| {
        rig.run_all([write(0, 7, false), discard(), write(0, 8, false), Operation::Barrier]);
    });
    assert_eq!([fua, flushed], [[[8]], [[8]]]);
}

#[test]
#[should_panic(expected = "overlaps a request in flight")]
fn a_write_may_not_race_a_discard() {
    let mut rig = Rig::new(0, Sector::Bytes4096);
    rig.start(Operation::Discard { block: 0, blocks: 8 });
    rig.start(write(5, 1, false));
}
