//! `holdfast bench` against nbdkit. Invariant: a run in which an answer was wrong prints no figures.

use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use holdfast_nbd::client::Client;
use serde_json::Value;
use tempfile::TempDir;

struct Nbdkit {
    process: Child,
    uri: String,
    _dir: TempDir,
}

impl Nbdkit {
    /// `DIR` in the arguments is a folder with the empty images `disk0` and `disk1`.
    fn start(arguments: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let (images, socket) = (dir.path().join("images"), dir.path().join("sock"));
        std::fs::create_dir(&images).unwrap();
        for name in ["disk0", "disk1"] {
            std::fs::File::create(images.join(name)).unwrap().set_len(16 << 20).unwrap();
        }
        let process = Command::new("nbdkit")
            .args(["-f", "--exit-with-parent", "-U", socket.to_str().unwrap()])
            .args(arguments.split(' ').map(|word| word.replace("DIR", images.to_str().unwrap())))
            .spawn()
            .expect("run scripts/setup first");
        let uri = format!("nbd+unix:///disk{{n}}?socket={}", socket.display());
        let (server, start) = (Self { process, uri, _dir: dir }, Instant::now());
        while Client::connect(&server.uri.replace("{n}", "0").parse().unwrap()).is_err() {
            assert!(start.elapsed() < Duration::from_secs(120), "nbdkit never listened");
            std::thread::sleep(Duration::from_millis(20));
        }
        server
    }

    fn bench(&self, options: &str) -> Output {
        Command::new(env!("CARGO_BIN_EXE_holdfast"))
            .args(["bench", &self.uri, "--volumes=2", "--duration=1s", "--warmup=0s"])
            .args(options.split(' '))
            .output()
            .unwrap()
    }
}

impl Drop for Nbdkit {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn json(output: Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_slow_write_shows_in_commits_and_the_json_has_what_scripts_read() {
    let server = Nbdkit::start("--filter=delay file dir=DIR wdelay=20ms");
    let report =
        json(server.bench(&format!("--json --rate=100 --pid=nbdkit={}", server.process.id())));
    assert!(report["commit"]["p50_us"].as_u64().unwrap() >= 20_000, "{report}");
    assert_eq!(report["read_back_bytes"], 32 << 20);
    assert_eq!(report["series"].as_array().unwrap().len(), 10);
    for figure in [
        "/commits_s",
        "/commit/p999_us",
        "/worst_volume/commit/p99_us",
        "/longest_stall_us",
        "/clean_flush/p99_us",
        "/lateness/p99_us",
        "/cpu_us_per_write/machine",
        "/cpu_us_per_write/processes/nbdkit",
    ] {
        assert!(report.pointer(figure).is_some_and(Value::is_number), "{figure} in {report}");
    }
}

#[test]
fn a_search_never_names_a_rate_that_the_server_cannot_reach() {
    // Each of the two volumes manages at most 50 writes a second.
    let server = Nbdkit::start("--threads=1 --filter=delay file dir=DIR wdelay=20ms");
    let report = json(server.bench("--json --shape=uniform --rate=400 --max-p99=1s --depth=16"));
    assert_eq!(report["trials"][0]["met"], false);
    assert!(report["offered_commits_s"].as_f64().unwrap() < 250.0, "{report}");
}

#[test]
fn a_server_that_discards_writes_gets_no_score() {
    let output = Nbdkit::start("null 16M").bench("--reads=0");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(message.contains("WRONG DATA") && message.contains("holds zeros"), "{message}");
}
