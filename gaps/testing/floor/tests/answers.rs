//! The floor must stay usable by the benchmark, which checks every answer.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use holdfast_load::{Bench, Setup, Shape, Workload};

struct Floor(Child);

impl Drop for Floor {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn it_carries_a_database_and_gives_back_what_was_written() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast-floor"));
    command.arg(dir.path()).args(["1", "2", "16"]).stdout(Stdio::piped());
    let mut floor = Floor(command.spawn().unwrap());
    let template = BufReader::new(floor.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let uris = ["0", "1"].map(|n| template.replace("{n}", n).parse().unwrap());
    let setup = Setup {
        span: 16 << 20,
        threads: None,
        spin: false,
        patience: Duration::from_secs(120),
        force: false,
        watched: Vec::new(),
    };
    let mut bench = Bench::open(uris.into(), setup).unwrap();
    bench.fill(drop).unwrap();
    let workload = Workload {
        shape: Shape::Database,
        rate: 200.0,
        reads_per_commit: 0.5,
        clean_flush_rate: 100.0,
        depth: 128,
        warmup: Duration::ZERO,
        duration: Duration::from_millis(500),
        interval: Duration::from_millis(100),
        seed: 1,
    };
    assert!(bench.run(&workload).unwrap().commit.count > 0);
    assert_eq!(bench.read_back(drop).unwrap(), 32 << 20);
}
