//! Drives on real files: every engine behaves alike, and the simulated cache outlives its process.

mod loop_device;

use std::collections::BTreeSet;
use std::fs;
use std::mem::MaybeUninit;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::blocking::{execute, wait};
use holdfast_drive::real::{self, Engine};
use holdfast_drive::sim::{self, CutReport, Faults, Latency, SimConfig, SimDrive};
use holdfast_drive::{
    AccessError, Buffer, Drive, DriveError, Kind, Operation, Request, Route, SyncMethod, create,
    open,
};
use loop_device::LoopDevice;
use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use rustix::fs::OFlags;
use rustix::io::FdFlags;
use tempfile::TempDir;

const BLOCKS: u64 = 2048;
const BYTES: u64 = BLOCKS * BLOCK_BYTES as u64;
const SIM: Kind = Kind::Sim(Latency::INSTANT);

fn drive_file(kind: Kind) -> (TempDir, PathBuf) {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("drive");
    create(&path, BYTES, kind).unwrap();
    (directory, path)
}

fn write(block: u64, byte: u8, fua: bool) -> Operation {
    Operation::Write { block, buffer: Buffer::copy_of(&[byte; BLOCK_BYTES]), fua }
}

fn read(block: u64, blocks: usize) -> Operation {
    Operation::Read { block, buffer: Buffer::zeroed(blocks) }
}

/// Ends as a killed process would: the simulated drive does nothing when it is dropped.
fn run_and_die(path: &Path, operations: impl IntoIterator<Item = Operation>) {
    let (mut drive, mut now) = (open(path, SIM).unwrap(), Time(0));
    for operation in operations {
        execute(&mut *drive, &mut now, operation).unwrap();
    }
}

fn each_engine(test: impl Fn(&Path, &mut dyn Drive)) {
    for engine in [None, Some(Engine::Ring), Some(Engine::Threads), Some(Engine::Inline)] {
        let (_directory, path) = drive_file(Kind::File);
        test(&path, &mut *real::open(&path, engine).unwrap());
    }
}

fn thousands_of_requests_each_complete_once(path: &Path, drive: &mut dyn Drive) {
    let now = &mut Time(0);
    assert_eq!(drive.blocks(), BLOCKS);
    for tag in 0..BLOCKS {
        drive.submit(*now, Request { tag, operation: write(tag, tag as u8, tag % 500 == 0) });
    }
    drive.submit(*now, Request { tag: BLOCKS, operation: Operation::Barrier });
    let completions = (0..=BLOCKS).map(|_| wait(drive, now).unwrap());
    let tags: BTreeSet<_> = completions.filter(|c| c.result.is_ok()).map(|c| c.tag).collect();
    assert_eq!(tags.len() as u64, BLOCKS + 1);
    assert!(drive.poll(*now).is_none());

    let expected: Vec<u8> = (0..BLOCKS).flat_map(|block| [block as u8; BLOCK_BYTES]).collect();
    assert!(execute(drive, now, read(0, BLOCKS as usize)).unwrap()[..] == expected);
    assert!(fs::read(path).unwrap() == expected);
    for beyond in [read(BLOCKS - 1, 2), write(BLOCKS, 1, false), write(u64::MAX, 1, false)] {
        assert_eq!(execute(drive, now, beyond).unwrap_err(), DriveError::OutOfRange);
    }
}

#[test]
fn every_engine_completes_each_request_once() {
    each_engine(thousands_of_requests_each_complete_once);
    let (_directory, path) = drive_file(SIM);
    let mut drive = open(&path, Kind::Sim(Latency::ERRATIC)).unwrap();
    thousands_of_requests_each_complete_once(&path, &mut *drive);
}

/// Waits as an event loop does: for an edge on the descriptor, and for nothing else.
fn every_completion_raises_an_edge(drive: &mut dyn Drive) {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    let Some(fd) = drive.wake_fd() else { return };
    let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
    epoll::add(&poller, fd, epoll::EventData::new_u64(0), flags).unwrap();
    let started = Instant::now();
    let now = || Time(0) + started.elapsed();
    for block in 0..200 {
        let operation = if block % 2 == 0 { write(block, 1, false) } else { Operation::Barrier };
        drive.submit(now(), Request { tag: 0, operation });
        drive.kick();
        while drive.poll(now()).is_none() {
            let (mut events, patience) =
                ([MaybeUninit::uninit()], Timespec { tv_sec: 120, tv_nsec: 0 });
            let woken = epoll::wait(&poller, &mut events, Some(&patience));
            assert!(!woken.is_ok_and(|(events, _)| events.is_empty()), "a wake-up was lost");
        }
        assert!(drive.poll(now()).is_none());
    }
}

#[test]
fn no_wake_up_is_lost() {
    each_engine(|_, drive| every_completion_raises_an_edge(drive));
    let (_directory, path) = drive_file(SIM);
    every_completion_raises_an_edge(&mut *open(&path, Kind::Sim(Latency::ERRATIC)).unwrap());
}

#[test]
fn a_short_read_is_an_error() {
    each_engine(|path, drive| {
        fs::File::options().write(true).open(path).unwrap().set_len(4096).unwrap();
        let error = execute(drive, &mut Time(0), read(0, 2)).unwrap_err();
        assert_eq!(error, DriveError::Short { done: 4096, wanted: 8192 });
    });
}

#[test]
fn a_drive_has_one_user_and_the_next_waits_for_it() {
    let (_directory, path) = drive_file(Kind::File);
    let first = open(&path, Kind::File).unwrap();
    assert!(matches!(open(&path, Kind::File), Err(AccessError::Locked { .. })));
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        drop(first);
    });
    open(&path, SIM).unwrap();
}

#[test]
fn wrong_paths_are_refused() {
    let (directory, path) = drive_file(Kind::File);
    assert!(matches!(create(&path, 4096, SIM), Err(AccessError::Exists { .. })));
    assert_eq!(fs::metadata(&path).unwrap().len(), BYTES);
    let mode = std::os::unix::fs::MetadataExt::mode(&fs::metadata(&path).unwrap());
    assert_eq!(mode & 0o777, 0o600, "other users could read tenants' data");
    assert!(matches!(open(directory.path(), SIM), Err(AccessError::NotADrive { .. })));
    assert!(matches!(open(&directory.path().join("no"), SIM), Err(AccessError::Missing { .. })));
    // A file is no directory, and a running program cannot be opened for writing.
    for unusable in [path.join("below"), std::env::current_exe().unwrap()] {
        assert!(matches!(open(&unusable, SIM), Err(AccessError::Io { .. })));
    }
}

#[test]
fn a_drive_file_is_written_out_unless_it_is_simulated() {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    // The other tests use only absolute paths.
    std::env::set_current_dir(&directory).unwrap();
    let bytes = BYTES + BLOCK_BYTES as u64;
    let [real, simulated] = [("real", Kind::File), ("simulated", SIM)].map(|(name, kind)| {
        create(name.as_ref(), bytes + 1, kind).unwrap();
        fs::metadata(name).unwrap()
    });
    assert_eq!((real.len(), simulated.len()), (bytes, bytes));
    assert!(real.blocks() * 512 >= bytes && simulated.blocks() * 512 < bytes / 2);
}

/// Whether this process has `path` open with O_DIRECT.
fn is_open_directly(path: &Path) -> bool {
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    descriptors.filter(|fd| fs::read_link(fd.path()).is_ok_and(|target| target == path)).any(|fd| {
        let info = fs::read_to_string(Path::new("/proc/self/fdinfo").join(fd.file_name())).unwrap();
        let flags = info.lines().find_map(|line| line.strip_prefix("flags:")).unwrap();
        u32::from_str_radix(flags.trim(), 8).unwrap() & OFlags::DIRECT.bits() != 0
    })
}

/// Does each operation in turn, and returns the routes that were taken, each with its count.
fn routes_of(drive: &mut dyn Drive, operations: Vec<Operation>) -> Vec<(Route, u64)> {
    for operation in operations {
        execute(drive, &mut Time(0), operation).unwrap();
    }
    assert_eq!(drive.wake_at(), None, "an idle drive must let its caller sleep");
    let routes = [
        Route::RingFsync,
        Route::RingDsync,
        Route::Flusher,
        Route::Pool,
        Route::PoolDsync,
        Route::Inline,
        Route::InlineDsync,
    ];
    routes.map(|it| (it, drive.syncs(it))).into_iter().filter(|(_, count)| *count > 0).collect()
}

#[test]
fn a_drive_takes_the_routes_that_suit_its_place_and_its_load() {
    let operations = || {
        let light = [write(0, 1, true), write(1, 1, true), read(0, 1), Operation::Barrier];
        let busy = (0..5).map(|block| write(block, 1, false)).chain([Operation::Barrier]);
        light.into_iter().chain(busy).chain([Operation::Barrier]).collect()
    };
    let (_directory, path) = drive_file(Kind::File);
    let in_ring = [(Route::RingFsync, 1), (Route::RingDsync, 2), (Route::Flusher, 2)];
    let mut ring = real::open(&path, Some(Engine::Ring)).unwrap();
    assert_eq!(routes_of(&mut *ring, operations()), in_ring);
    drop(ring);
    assert_eq!(
        routes_of(&mut *open(&path, Kind::Threads).unwrap(), operations()),
        [(Route::Pool, 3), (Route::PoolDsync, 2)]
    );
    assert_eq!(routes_of(&mut SimDrive::new(BLOCKS, SimConfig::default()), operations()), []);

    let memory = TempDir::new_in("/dev/shm").unwrap();
    let path = memory.path().join("drive");
    create(&path, BYTES, Kind::File).unwrap();
    let mut inline = open(&path, Kind::File).unwrap();
    assert_eq!(
        routes_of(&mut *inline, operations()),
        [(Route::Inline, 3), (Route::InlineDsync, 2)]
    );
    assert!(!is_open_directly(&path));
}

#[test]
fn a_drive_on_a_disk_bypasses_the_page_cache() {
    let (_directory, path) = drive_file(Kind::File);
    let is_on_a_disk =
        rustix::fs::statfs(&path).unwrap().f_type != rustix::fs::statfs("/dev/shm").unwrap().f_type;
    let direct =
        fs::File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&path);
    let is_possible = direct.map(drop).is_ok() && is_on_a_disk;
    let _drive = open(&path, Kind::File).unwrap();
    assert_eq!(is_open_directly(&path.canonicalize().unwrap()), is_possible);
}

/// An event loop that has submitted a request sleeps only until the drive's alarm.
#[test]
fn a_request_that_has_not_been_started_or_needs_no_kernel_sets_an_alarm() {
    let (_directory, path) = drive_file(Kind::File);
    for engine in [Engine::Ring, Engine::Inline] {
        let (mut drive, mut now) = (real::open(&path, Some(engine)).unwrap(), Time(5));
        for block in [0, BLOCKS] {
            drive.submit(now, Request { tag: 0, operation: read(block, 1) });
            assert!(drive.wake_at().is_some_and(|at| at <= now + Duration::from_millis(1)));
            wait(&mut *drive, &mut now).unwrap();
            assert_eq!(drive.wake_at(), None);
        }
    }
}

/// The kernel may still be using it. A buffer so large would be unmapped if it were freed.
#[test]
fn a_ring_that_is_dropped_does_not_free_the_buffer_of_a_request_in_flight() {
    let (_directory, path) = drive_file(Kind::File);
    let mut drive = real::open(&path, Some(Engine::Ring)).unwrap();
    let mut buffer = Buffer::zeroed(BLOCKS as usize);
    buffer.fill(7);
    let address = buffer.as_ptr().addr() as u64;
    drive.submit(
        Time(0),
        Request { tag: 0, operation: Operation::Write { block: 0, buffer, fua: false } },
    );
    drive.kick();
    drop(drive);
    let mut found = [0; 64];
    fs::File::open("/proc/self/mem").unwrap().read_exact_at(&mut found, address).unwrap();
    assert_eq!(found, [7; 64]);
}

#[test]
fn the_cache_survives_kills_and_not_a_cut() {
    let (mut seen, mut report) = (BTreeSet::new(), CutReport::default());
    for seed in 0..200 {
        let (_directory, path) = drive_file(SIM);
        run_and_die(&path, [write(0, 1, false), Operation::Barrier, write(1, 2, false)]);
        run_and_die(&path, [write(1, 3, false), write(2, 4, false), write(2, 5, true)]);
        assert_eq!(fs::read(&path).unwrap()[BLOCK_BYTES], 3);
        let cut = sim::power_cut(&path, sim::Cut::Dirty, seed).unwrap();
        report += cut;
        let image = fs::read(&path).unwrap();
        assert!(image[..BLOCK_BYTES] == [1; BLOCK_BYTES]);
        assert!(image[2 * BLOCK_BYTES..][..BLOCK_BYTES] == [5; BLOCK_BYTES]);
        seen.extend((cut.torn + cut.unreadable == 0).then_some(image[BLOCK_BYTES]));
        let outcome = execute(&mut *open(&path, SIM).unwrap(), &mut Time(0), read(0, 3));
        assert_eq!(outcome.is_err(), cut.unreadable > 0);
        assert_eq!(sim::power_cut(&path, sim::Cut::Dirty, seed).unwrap(), CutReport::default());
    }
    assert_eq!(seen, [0, 2, 3].into());
    assert!(report.kept > 0 && report.dropped > 0 && report.torn > 0 && report.unreadable > 0);
}

#[test]
fn a_full_cache_writes_back_its_oldest_blocks() {
    let (_directory, path) = drive_file(SIM);
    let fill = |byte| {
        let buffer = Buffer::copy_of(&vec![byte; BYTES as usize - BLOCK_BYTES]);
        Operation::Write { block: 1, buffer, fua: false }
    };
    run_and_die(&path, [write(0, 9, false)].into_iter().chain((1..=6).map(fill)));
    let report = sim::power_cut(&path, sim::Cut::Dirty, 1).unwrap();
    assert!((4..=5).contains(&(report.kept + report.dropped + report.torn)));
    assert_eq!(fs::read(&path).unwrap()[0], 9);
}

#[test]
fn a_long_write_is_undone_in_the_right_places_even_where_the_log_wraps() {
    let mut reverted = 0;
    for seed in 0..30 {
        let (_directory, path) = drive_file(SIM);
        let fill = |byte, blocks| {
            let buffer = Buffer::copy_of(&vec![byte; blocks * BLOCK_BYTES]);
            Operation::Write { block: 0, buffer, fua: false }
        };
        let earlier = (1..=4).flat_map(|byte| [fill(byte, 2045), Operation::Barrier]);
        run_and_die(&path, earlier.chain([fill(9, 40)]));
        let CutReport { dropped, unreadable, .. } =
            sim::power_cut(&path, sim::Cut::Dirty, seed).unwrap();
        if (dropped, unreadable) == (1, 0) {
            assert!(fs::read(&path).unwrap()[..2045 * BLOCK_BYTES] == vec![4; 2045 * BLOCK_BYTES]);
            reverted += 1;
        }
        if reverted == 2 {
            return;
        }
    }
    panic!("too few cuts dropped the write");
}

#[test]
fn a_record_that_a_kill_left_half_written_undoes_nothing() {
    let (_directory, path) = drive_file(SIM);
    run_and_die(&path, [write(0, 1, false)]);
    let log = path.with_added_extension("cache");
    let mut bytes = fs::read(&log).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&log, bytes).unwrap();
    assert_eq!(sim::power_cut(&path, sim::Cut::Dirty, 1).unwrap(), CutReport::default());
}

#[test]
fn a_replaced_drive_file_is_not_touched_by_the_old_cache() {
    for (seed, replacement) in (0..20).zip([0, 7].into_iter().cycle()) {
        let (_directory, path) = drive_file(SIM);
        run_and_die(&path, [write(0, 1, false), Operation::Barrier, write(0, 2, false)]);
        fs::write(&path, vec![replacement; 2 * BLOCK_BYTES]).unwrap();
        assert_eq!(sim::power_cut(&path, sim::Cut::Dirty, seed).unwrap(), CutReport::default());
        assert!(fs::read(&path).unwrap().iter().all(|byte| *byte == replacement));
    }
}

/// An event loop kicks and then sleeps on the descriptor, without looking at `wake_at`.
#[test]
fn a_simulated_drive_takes_its_time_and_then_wakes_its_caller() {
    let (_directory, path) = drive_file(SIM);
    let flush = Duration::from_millis(3);
    let mut drive = open(&path, Kind::Sim(Latency::flushing_in(flush))).unwrap();
    drive.submit(Time(0), Request { tag: 0, operation: Operation::Barrier });
    drive.kick();
    assert_eq!(drive.wake_at(), Some(Time(0) + flush));
    let fd = drive.wake_fd().unwrap();
    let patience = Timespec { tv_sec: 120, tv_nsec: 0 };
    let mut readable = [PollFd::from_borrowed_fd(fd, PollFlags::IN)];
    assert_eq!(rustix::event::poll(&mut readable, Some(&patience)), Ok(1));
    assert!(rustix::io::fcntl_getfd(fd).unwrap().contains(FdFlags::CLOEXEC));
}

#[test]
fn a_running_drive_can_be_watched_hung_and_failed_from_outside() {
    let (_directory, path) = drive_file(SIM);
    let mut drive = open(&path, SIM).unwrap();
    let mut now = Time(0);
    execute(&mut *drive, &mut now, write(0, 1, false)).unwrap();
    assert_eq!(sim::counters(&path).unwrap().writes, 1);

    sim::set_faults(&path, Faults::hung()).unwrap();
    now = now + Duration::from_secs(1);
    drive.submit(now, Request { tag: 0, operation: Operation::Barrier });
    now = now + Duration::from_secs(1);
    assert!(drive.poll(now).is_none());

    sim::set_faults(&path, Faults::dead()).unwrap();
    assert_eq!(wait(&mut *drive, &mut now).unwrap().result, Err(DriveError::IO));
    assert_eq!(sim::counters(&path).unwrap().barrier_errors, 1);
}

#[test]
fn a_partition_that_straddles_physical_sectors_or_a_disk_that_is_in_use_is_refused() {
    let (_directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    let (straddling, aligned) = (disk.add_partition(1, 63), disk.add_partition(2, 4096));
    assert!(matches!(open(&straddling, Kind::File), Err(AccessError::Misaligned { .. })));
    let partition = open(&aligned, Kind::Threads).unwrap();
    // No file lock is shared between a partition and its disk, so this is the kernel's refusal.
    assert!(matches!(open(disk.path(), Kind::File), Err(AccessError::Locked { .. })));
    drop(partition);
    open(disk.path(), Kind::File).unwrap();
}

#[test]
fn devices_without_names_are_told_apart_within_a_boot() {
    let attach = || LoopDevice::attach(&drive_file(Kind::File).1);
    let (Some(one), Some(other)) = (attach(), attach()) else { return };
    let names =
        |it: &LoopDevice| holdfast_drive::Names::of(it.path(), [127, 0, 0, 1].into()).unwrap();
    assert_eq!(names(&one).medium, names(&other).medium, "their files have been unlinked");
    assert!(names(&one).are_of_the_same(&names(&one)));
    assert!(!names(&one).are_of_the_same(&names(&other)));
}

/// Btrfs's tools look at the file beneath every mounted loop device, and fail if another test has
/// just cut one off. So they are shown none but `disk`.
fn run_apart(disk: &Path, program: &str, arguments: &[&Path]) {
    let script = r#"findmnt -rno SOURCE,TARGET | while read -r source target; do
        case $source in "$0"p*) ;; /dev/loop*) umount --lazy --no-canonicalize "$target" ;; esac
    done; exec "$@""#;
    let mut command = std::process::Command::new("unshare");
    loop_device::run(
        command.args(["--mount", "sh", "-c", script]).arg(disk).arg(program).args(arguments),
    );
}

#[test]
fn a_file_on_btrfs_rests_on_its_disk_and_its_subvolume() {
    if !rustix::process::geteuid().is_root()
        || !fs::read_to_string("/proc/filesystems").unwrap().contains("btrfs")
    {
        return eprintln!("skipped: it needs root, and a kernel with Btrfs");
    }
    let folder = tempfile::tempdir().unwrap();
    let run = |script| {
        loop_device::run(
            std::process::Command::new("sh").args(["-ec", script]).current_dir(&folder),
        )
    };
    let names =
        |file| holdfast_drive::Names::of(&folder.path().join(file), [127, 0, 0, 1].into()).unwrap();
    run("mkdir mount; truncate -s 128M disk");
    run_apart(folder.path(), "mkfs.btrfs", &[&folder.path().join("disk")]);
    run("mount -o loop disk mount");
    run("touch mount/drive; btrfs subvolume snapshot mount mount/snapshot");
    let (original, snapshot) = (names("mount/drive"), names("mount/snapshot/drive"));
    run("umount mount; cp disk copy; mount -o loop disk mount");
    let again = names("mount/drive");
    run("umount mount; mount -o loop copy mount");
    let copy = names("mount/drive");
    run("umount mount");
    let is_other = [again, snapshot, copy].map(|it| it.footing.is_disjoint(&original.footing));
    assert_eq!(is_other, [false, true, true]);
}

#[test]
fn an_open_device_is_locked_but_not_against_udev() {
    let (_directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    let _drive = open(disk.path(), Kind::File).unwrap();
    fs::File::open(disk.path()).unwrap().try_lock_shared().unwrap();
    assert!(matches!(open(disk.path(), Kind::File), Err(AccessError::Locked { .. })));
}

#[test]
fn a_file_is_refused_if_its_file_system_straddles_physical_sectors() {
    let run = |program, arguments: &[&Path]| {
        loop_device::run(std::process::Command::new(program).args(arguments));
    };
    let (directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    let (partition, mount) = (disk.add_partition(1, 63), directory.path().join("mount"));
    std::fs::create_dir(&mount).unwrap();
    run("mkfs.ext4", &[&partition]);
    run("mount", &[&partition, &mount]);
    let file = mount.join("drive");
    let outcome = holdfast_drive::create(&file, 1 << 16, Kind::File)
        .and_then(|()| open(&file, Kind::Threads).map(drop));
    run("umount", &["--lazy".as_ref(), &mount]);
    assert!(matches!(outcome, Err(AccessError::Misaligned { .. })), "{outcome:?}");
}

#[test]
fn sectors_are_judged_through_overlays_and_loop_devices() {
    let run = |program, arguments: &[&Path]| {
        loop_device::run(std::process::Command::new(program).args(arguments));
    };
    let (directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    let (partition, mount) = (disk.add_partition(1, 63), directory.path().join("mount"));
    std::fs::create_dir(&mount).unwrap();
    run("mkfs.ext4", &[&partition]);
    run("mount", &[&partition, &mount]);
    let [lower, upper, work, merged] =
        ["lower", "up per", "work", "merged"].map(|it| mount.join(it));
    [&lower, &upper, &work, &merged].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    let [lower, upper, work] = [&lower, &upper, &work].map(|it| it.display());
    let options = format!("-olowerdir={lower},upperdir={upper},workdir={work}");
    run("mount", &["-toverlay".as_ref(), options.as_ref(), "overlay".as_ref(), &merged]);
    let [overlaid, backing] = [&merged, &mount].map(|it| it.join("drive"));
    for file in [&overlaid, &backing] {
        holdfast_drive::create(file, 1 << 16, Kind::File).unwrap();
    }
    let looped = LoopDevice::attach(&backing).unwrap();
    let outcomes = [&overlaid, looped.path()].map(|it| open(it, Kind::Threads).map(drop));
    drop(looped);
    run("umount", &["--lazy".as_ref(), &mount]);
    assert!(
        outcomes.iter().all(|it| matches!(it, Err(AccessError::Misaligned { .. }))),
        "{outcomes:?}"
    );
}

#[test]
fn a_file_on_btrfs_is_judged_by_each_of_its_devices() {
    let run = |program, arguments: &[&Path]| {
        loop_device::run(std::process::Command::new(program).args(arguments));
    };
    let directory = tempfile::tempdir().unwrap();
    let (path, mount) = (directory.path().join("disk"), directory.path().join("mount"));
    std::fs::File::create(&path).unwrap().set_len(512 << 20).unwrap();
    let Some(disk) = LoopDevice::attach(&path) else { return };
    if !std::fs::read_to_string("/proc/filesystems").unwrap().contains("btrfs") {
        return eprintln!("skipped: this kernel has no Btrfs");
    }
    let aligned = disk.add_partition_of(1, 2048, 400_000);
    let straddling = disk.add_partition_of(2, 500_001, 400_000);
    std::fs::create_dir(&mount).unwrap();
    run_apart(disk.path(), "mkfs.btrfs", &[&aligned]);
    run("mount", &[&aligned, &mount]);
    let file = mount.join("drive");
    let before = holdfast_drive::create(&file, 1 << 16, Kind::File)
        .and_then(|()| open(&file, Kind::Threads).map(drop));
    run_apart(disk.path(), "btrfs", &["device".as_ref(), "add".as_ref(), &straddling, &mount]);
    let after = open(&file, Kind::Threads).map(drop);
    run("umount", &["--lazy".as_ref(), &mount]);
    before.unwrap();
    assert!(matches!(after, Err(AccessError::Misaligned { .. })), "{after:?}");
}

#[test]
fn a_file_refuses_discards_and_keeps_its_blocks() {
    each_engine(|_, drive| {
        let now = &mut Time(0);
        execute(drive, now, write(0, 7, false)).unwrap();
        let outcome = execute(drive, now, Operation::Discard { block: 0, blocks: 64 });
        assert_eq!(outcome.unwrap_err(), DriveError::CannotDiscard);
        assert_eq!(execute(drive, now, read(0, 1)).unwrap()[..], [7; BLOCK_BYTES]);
    });
}

/// A loop device punches a hole in its file, which then reads as zeros.
#[test]
fn a_device_discards_exactly_the_blocks_named() {
    let (_directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    for kind in [Kind::File, Kind::Threads] {
        let (drive, now) = (&mut *open(disk.path(), kind).unwrap(), &mut Time(0));
        let buffer = Buffer::copy_of(&[7; 8 * BLOCK_BYTES]);
        execute(drive, now, Operation::Write { block: 0, buffer, fua: true }).unwrap();
        execute(drive, now, Operation::Discard { block: 2, blocks: 3 }).unwrap();
        let expected = [7, 7, 0, 0, 0, 7, 7, 7].map(|byte| [byte; BLOCK_BYTES]);
        assert!(execute(drive, now, read(0, 8)).unwrap()[..] == *expected.as_flattened());
        let beyond = Operation::Discard { block: BLOCKS - 1, blocks: 2 };
        assert_eq!(execute(drive, now, beyond).unwrap_err(), DriveError::OutOfRange);
    }
}

#[test]
fn a_device_with_a_cache_and_no_fua_commits_by_barrier_unless_it_is_told_otherwise() {
    let (_directory, path) = drive_file(Kind::File);
    let Some(disk) = LoopDevice::attach(&path) else { return };
    let drive = open(disk.path(), Kind::File).unwrap();
    assert_eq!(drive.sync_method(None), SyncMethod::Barrier);
    assert_eq!(drive.sync_method(Some(SyncMethod::Fua)), SyncMethod::Fua);
}
