//! The benchmark against servers whose behaviour is known.
//!
//! Invariant: a slow machine only lengthens waits, so the tests put lower bounds on them alone.

mod server;

use std::collections::HashSet;
use std::time::Duration;

use holdfast_load::{Bench, Bound, Error, Problem, Setup, Shape, Workload};
use server::{Fault, SIZE, Server};

const SECOND: Duration = Duration::from_secs(1);

fn setup() -> Setup {
    let watched = vec![format!("test={}", std::process::id()).parse().unwrap()];
    Setup {
        span: SIZE,
        threads: Some(2),
        spin: false,
        patience: 300 * SECOND,
        force: false,
        watched,
    }
}

fn open(servers: &[Server]) -> Bench {
    Bench::open(servers.iter().map(|server| server.uri.clone()).collect(), setup()).unwrap()
}

fn workload(shape: Shape) -> Workload {
    Workload {
        shape,
        rate: 500.0,
        reads_per_commit: 0.5,
        clean_flush_rate: 50.0,
        depth: 128,
        warmup: Duration::ZERO,
        duration: 3 * SECOND,
        interval: SECOND / 10,
        seed: 7,
    }
}

fn problem<T>(result: Result<T, Error>) -> Problem {
    match result {
        Err(Error::Volume { problem, .. }) => problem,
        Err(other) => panic!("{other}"),
        Ok(_) => panic!("the benchmark noticed nothing"),
    }
}

#[test]
fn an_honest_server_passes_every_shape() {
    let servers = [(); 4].map(|()| Server::start(Fault::None));
    let mut bench = open(&servers);
    bench.fill(drop).unwrap();
    for shape in [Shape::Uniform, Shape::Skewed, Shape::Database] {
        let report = bench.run(&workload(shape)).unwrap();
        assert!((1350..1650).contains(&report.commit.count), "{report}");
        assert!((650..850).contains(&report.read.count), "{report}");
        assert!(report.clean_flush.count > 0 && report.reconnects == 0, "{report}");
        assert!(report.cpu_us_per_write.processes["test"].is_some());
        assert_eq!(
            report.series.iter().map(|at| at.commit.count).sum::<u64>(),
            report.commit.count
        );
        let skewed = report.volumes[0].commit.count > 2 * report.volumes[3].commit.count;
        assert_eq!(skewed, shape != Shape::Uniform);
    }
    assert_eq!(bench.read_back(drop).unwrap(), 4 * SIZE);
    let disks = servers.each_ref().map(Server::disk);
    let noise: HashSet<_> =
        disks.iter().flat_map(|disk| disk.data.chunks(512)).map(|s| &s[32..]).collect();
    assert_eq!(noise.len() as u64, 4 * SIZE / 512, "every sector's contents are new");
}

#[test]
fn a_commit_is_one_write_and_one_flush() {
    let servers = [Server::start(Fault::None)];
    let report = open(&servers).run(&workload(Shape::Skewed)).unwrap();
    let disk = servers[0].disk();
    let commits = report.commit.count - report.abandoned_commits;
    assert_eq!(disk.writes.len() as u64, commits);
    assert_eq!(disk.flushes as u64, commits + report.clean_flush.count);
    assert!(report.read.count > 0, "reads find the written pages of a volume that was not filled");
}

#[test]
fn a_database_appends_checkpoints_and_writes_small() {
    let servers = [Server::start(Fault::None)];
    let mut bench = open(&servers);
    bench.run(&Workload { duration: 5 * SECOND, ..workload(Shape::Database) }).unwrap();
    assert!(bench.read_back(drop).unwrap() > 0);
    let writes = servers[0].disk().writes.clone();
    let (log, pages): (Vec<_>, Vec<_>) =
        writes.into_iter().partition(|(at, _)| *at >= SIZE / 8 * 7);
    assert!(log.windows(2).any(|pair| pair[1].0 + 4096 == pair[0].0 + pair[0].1 as u64));
    assert!(pages.iter().any(|(_, length)| *length < 4096));
    assert!(pages.windows(32).any(|burst| burst.iter().all(|(_, length)| *length == 8192)));
}

#[test]
fn one_flipped_bit_in_a_read_ends_the_run() {
    let servers = [Server::start(Fault::None)];
    let mut bench = open(&servers);
    bench.fill(drop).unwrap();
    servers[0].disk().fault = Fault::FlipBitInReads;
    assert!(matches!(problem(bench.run(&workload(Shape::Skewed))), Problem::WrongData { .. }));
}

#[test]
fn the_read_back_finds_one_lost_write() {
    // The same seed twice over: the first benchmark's data must not stand in for the second's.
    let servers = [Server::start(Fault::None)];
    let writes_only = Workload {
        rate: 10.0,
        reads_per_commit: 0.0,
        duration: SECOND,
        ..workload(Shape::Uniform)
    };
    open(&servers).run(&writes_only).unwrap();
    let written = servers[0].disk().writes.len();
    servers[0].disk().fault = Fault::LoseWrite(written + 1);
    let mut bench = open(&servers);
    bench.run(&writes_only).unwrap();
    let Problem::WrongData { offset, found, .. } = problem(bench.read_back(drop)) else { panic!() };
    assert_eq!(offset, servers[0].disk().writes[written].0);
    assert!(found.contains("earlier run"), "{found}");
}

#[test]
fn a_failed_flush_ends_the_run() {
    let servers = [Server::start(Fault::FailFlushes)];
    let problem = problem(open(&servers).run(&workload(Shape::Skewed)));
    assert_eq!(problem.to_string(), "the server answered EIO: the drive is gone");
}

/// At depth 1 a closed loop would see one slow commit among 1,500, and a fine p99.
#[test]
fn everything_due_during_a_freeze_counts_its_wait() {
    let servers = [Server::start(Fault::Freeze(100, SECOND))];
    let report = open(&servers).run(&Workload { depth: 1, ..workload(Shape::Skewed) }).unwrap();
    assert!(report.commit.p99_us > 900_000, "{report}");
    assert!(report.longest_stall_us >= 1_000_000, "{report}");
    assert!(report.series.iter().filter(|at| at.commit.p50_us > 300_000).count() >= 5);
    assert!(report.series.iter().filter(|at| at.commits_ended == 0).count() >= 8);
}

#[test]
fn a_backlog_that_never_starts_still_counts() {
    let servers = [Server::start(Fault::Freeze(1, 5 * SECOND))];
    let report = open(&servers).run(&workload(Shape::Skewed)).unwrap();
    assert!(report.abandoned_commits > 1000 && report.commit.p50_us > 2_000_000, "{report}");
    assert!(!Bound { p99: 3600 * SECOND, per_volume: false }.is_met_by(&report));
}

#[test]
fn a_server_that_goes_away_is_a_stall_and_loses_nothing() {
    let servers = [Server::start(Fault::Vanish(50, SECOND)), Server::start(Fault::None)];
    let mut bench = open(&servers);
    let report = bench.run(&workload(Shape::Database)).unwrap();
    assert_eq!(report.reconnects, 1);
    assert!(report.longest_stall_us >= 1_000_000, "{report}");
    assert!(report.volumes[0].commit.p99_us > 800_000, "{report}");
    assert!(report.worst_volume.commit.p99_us >= report.volumes[0].commit.p99_us);
    bench.read_back(drop).unwrap();
}

#[test]
fn a_server_that_never_returns_is_an_error() {
    let server = Server::start(Fault::Vanish(1, 3600 * SECOND));
    let mut bench =
        Bench::open(vec![server.uri.clone()], Setup { patience: SECOND, ..setup() }).unwrap();
    assert!(matches!(problem(bench.run(&workload(Shape::Skewed))), Problem::Stuck(_)));
}

#[test]
fn somebody_elses_data_is_left_alone() {
    let server = Server::start(Fault::None);
    let open = |force| Bench::open(vec![server.uri.clone()], Setup { force, ..setup() });
    let span = open(false).unwrap().span() as usize;
    for offset in [1080, 1 << 20, span - 1] {
        server.disk().data[offset] = 0x53;
        assert!(matches!(problem(open(false)), Problem::HoldsData));
        assert!(open(true).is_ok());
        server.disk().data[offset] = 0;
    }
}
