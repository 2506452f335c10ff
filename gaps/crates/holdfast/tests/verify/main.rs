//! `holdfast verify` catches a violation of each promise, and passes a server that keeps them.

mod broken_server;

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use broken_server::{Defect, Server};
use tempfile::TempDir;

fn verify(dir: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast"));
    command.arg("verify").current_dir(dir);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Takes a server through load, three power cuts and an outage.
fn examine(dir: &Path, defect: Option<Defect>) -> Output {
    let server = Server::start(&dir.join("sock"), defect);
    let arguments = "nbd+unix:///disk?socket=sock --events --duration 10m --record history";
    let mut child = verify(dir).args(arguments.split(' ')).spawn().unwrap();
    let mut events = child.stdin.take().unwrap();
    let mut notes = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    let mut tell = |event: &str| {
        writeln!(events, "{event}").unwrap();
        assert!(notes.any(|note| note.unwrap() == format!("noted {event}")));
    };
    for _ in 0..3 {
        server.cut();
        tell("guest-died");
        server.power_on();
    }
    server.wait_for_load();
    server.set_outage(true);
    tell("outage-began");
    std::thread::sleep(Duration::from_millis(1500));
    tell("outage-ended");
    server.set_outage(false);
    server.wait_for_load();
    drop(events);
    child.wait_with_output().unwrap()
}

#[track_caller]
fn assert_catches(defect: Defect, promise: &str) {
    let dir = TempDir::new().unwrap();
    let live = examine(dir.path(), Some(defect));
    let verdict = String::from_utf8_lossy(&live.stdout);
    println!("{verdict}");
    assert!(!live.status.success() && verdict.contains(&format!("{promise} is broken")));

    let again = verify(dir.path()).args(["--judge", "history"]).output().unwrap();
    assert!(!again.status.success());
    assert_eq!(again.stdout, live.stdout, "the saved history earns the same verdict");
}

#[test]
fn catches_ignored_flushes() {
    assert_catches(Defect::IgnoresFlushes, "promise 1 (saved means saved)");
}

#[test]
fn catches_torn_blocks() {
    assert_catches(Defect::TearsBlocks, "promise 2 (whole blocks)");
}

#[test]
fn catches_stale_reads() {
    assert_catches(Defect::ReadsFromLaggingCopy, "promise 3 (fresh reads)");
}

#[test]
fn catches_flipped_bits() {
    assert_catches(Defect::FlipsBits, "promise 4 (no silent corruption)");
}

#[test]
fn catches_success_in_an_outage() {
    assert_catches(Defect::IgnoresOutages, "promise 5 (no false success)");
}

#[test]
fn passes_a_sound_server_and_refuses_bad_input() {
    let dir = TempDir::new().unwrap();
    let run = examine(dir.path(), None);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stdout));

    let refusal = |arguments: &[&str]| {
        let output = verify(dir.path()).args(arguments).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(&["nbd+unix:///disk?socket=sock"]).contains("--force"));
    let history = std::fs::read(dir.path().join("history")).unwrap();
    std::fs::write(dir.path().join("history"), &history[..history.len() - 1]).unwrap();
    assert!(refusal(&["--judge", "history"]).contains("damaged"));
}
