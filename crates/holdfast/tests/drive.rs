//! `holdfast drive`, as an operator runs it.
//!
//! Invariant: a command that refuses, and one that only looks, leaves the drive as it was.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use holdfast_block::{BLOCK_BYTES, Epoch, Extent, GroupId, ObjectKey, Payload};
use holdfast_drive::Kind;
use holdfast_offline::Running;
use holdfast_store::{Change, Entry, Mark};
use serde_json::Value;
use tempfile::TempDir;

const FILLER: u8 = 0xA7;

struct Shell {
    dir: TempDir,
}

impl Shell {
    fn new() -> Self {
        let shell = Self { dir: TempDir::new().unwrap() };
        assert!(shell.run("init --dir . --manager 127.0.0.1").status.success());
        shell
    }

    fn drive(&self) -> PathBuf {
        self.dir.path().join("d")
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast"));
        command.current_dir(&self.dir).env("HOLDFAST_CLUSTER", "cluster.toml");
        command.args(arguments.split(' '));
        command
    }

    fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    fn json(&self, arguments: &str) -> Value {
        let output = self.run(&format!("{arguments} --json"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn refuses(&self, arguments: &str, reason: &str) -> Output {
        let before = fs::read(self.drive()).unwrap();
        let output = self.run(arguments);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(reason), "{arguments}: {said}");
        assert!(fs::read(self.drive()).unwrap() == before, "{arguments} changed the drive");
        output
    }

    /// Leaves one block durable in the journal, as a crash would.
    fn write_a_block(&self) {
        self.write_blocks(1);
    }

    /// Each is a commit of its own.
    fn write_blocks(&self, count: u16) {
        let mut drive = holdfast_drive::open(&self.drive(), Kind::File).unwrap();
        let mut running = Running::open(&mut *drive, Default::default()).unwrap();
        for first in 3..3 + count {
            let extent = Extent { object: ObjectKey::default(), first, count: 1 };
            let bytes = vec![FILLER; BLOCK_BYTES].into();
            let payload = Payload::checksummed(&running.store.identity().key, extent, bytes);
            let change = Change::Write { extent, version: Epoch::ZERO.at(1), payload };
            let ticket =
                running.store.submit(Entry { group: GroupId(5), change, head: None }).unwrap();
            while !running.store.durable().covers(ticket) {
                running.turn(None).unwrap();
            }
        }
    }

    fn tidy(&self) {
        let mut drive = holdfast_drive::open(&self.drive(), Kind::File).unwrap();
        Running::open(&mut *drive, Default::default()).unwrap().settle().unwrap();
    }

    fn overwrite(&self, offset: u64, bytes: &[u8]) {
        let file = fs::File::options().write(true).open(self.drive()).unwrap();
        file.write_all_at(bytes, offset).unwrap();
    }
}

#[test]
fn format_erases_only_a_blank_drive_unless_forced() {
    let shell = Shell::new();
    fs::write(shell.drive(), vec![0; 8 << 20]).unwrap();
    shell.refuses("drive inspect d", "blank");
    shell.overwrite(64 << 10, b"some file system");
    shell.refuses("drive format d", "not a Holdfast store");
    let first = shell.json("drive format d --force");
    shell.refuses("drive format d", first["drive"].as_str().unwrap());
    shell.refuses("drive format d --size 8M --force", "already exists");
    assert_ne!(shell.json("drive format d --force")["drive"], first["drive"]);
}

#[test]
fn a_drive_keeps_its_data_when_it_is_declared_to_tear_otherwise() {
    let shell = Shell::new();
    assert_eq!(shell.json("drive format d --size 32M")["tears"], "dirtily");
    assert_eq!(shell.json("drive format d --force --tears cleanly")["tears"], "cleanly");
    shell.write_blocks(3);
    let before = fs::read(shell.drive()).unwrap();
    assert_eq!(shell.json("drive set d --tears cleanly")[0]["was"], "cleanly");
    assert!(fs::read(shell.drive()).unwrap() == before, "there was nothing to change");
    shell.refuses("drive set d --tears neatly", "cleanly");
    shell.refuses("drive set absent --tears cleanly", "cannot change absent");
    // Release 3 can open it again once it has no shadows.
    for (tears, format) in [("dirtily", 12), ("cleanly", 13)] {
        shell.json(&format!("drive set d --tears {tears}"));
        let found = shell.json("drive check d");
        assert_eq!(found["store"]["tears"], tears);
        assert_eq!([&found["store"]["format"], &found["audit"]["data_blocks"]], [format, 3]);
    }
}

#[test]
fn format_warns_of_a_drive_that_is_too_small_for_service() {
    let shell = Shell::new();
    for (bytes, is_warned) in [((32 << 30) - 4096, true), (32 << 30, false)] {
        fs::File::create(shell.drive()).unwrap().set_len(bytes).unwrap();
        let output = shell.run("drive format d");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("only for trials") == is_warned, "{said}");
    }
}

#[test]
fn adopt_changes_only_the_owner_and_refuses_what_is_not_a_drive_of_this_cluster() {
    let shell = Shell::new();
    fs::write(shell.drive(), vec![0; 8 << 20]).unwrap();
    shell.refuses("drive adopt d", "blank");
    let before = shell.json("drive format d --name old --host-id one");
    shell.write_a_block();
    assert!(shell.run("init --dir other --manager 127.0.0.1").status.success());
    shell.refuses("--cluster other/cluster.toml drive adopt d", "belongs to cluster");
    shell.refuses("drive adopt d --name a/b", "cannot be a name");
    shell.refuses(&format!("drive adopt d --host-id {}", "h".repeat(33)), "up to 32");
    assert_eq!(shell.json("drive adopt d --name new --host-id two")[0]["was"], before["owner"]);
    let after = shell.json("drive check d");
    assert_eq!(after["store"]["owner"], serde_json::json!({ "host": "two", "server": "new" }));
    assert_eq!(after["store"]["drive"], before["drive"]);
    assert_eq!(after["audit"]["data_blocks"], 1);
}

#[test]
fn inspect_and_check_replay_the_journal_without_writing() {
    let shell = Shell::new();
    shell.json("drive format d --size 8M");
    shell.write_a_block();
    let before = fs::read(shell.drive()).unwrap();
    assert_eq!(shell.json("drive inspect d")["groups"][0]["group"], 5);
    assert_eq!(shell.json("drive check d")["audit"]["data_blocks"], 1);
    assert!(fs::read(shell.drive()).unwrap() == before);
}

#[test]
fn check_names_what_is_damaged() {
    let shell = Shell::new();
    shell.json("drive format d --size 8M");
    shell.write_a_block();
    shell.tidy();
    let image = fs::read(shell.drive()).unwrap();
    let data = image.chunks(BLOCK_BYTES).position(|block| block == [FILLER; BLOCK_BYTES]).unwrap();
    shell.overwrite((data * BLOCK_BYTES) as u64, &[0]);
    shell.json("drive check d --quick");
    let output = shell.refuses("drive check d", "holdfast scrub");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("g5: volume v0-00000000, layer l0, MiB 0")
    );

    // The second copy of every page lies between the data and the last two blocks.
    let data_end = shell.json("drive inspect d")["layout"]["data"]["end"].as_u64().unwrap();
    let start = data_end as usize * BLOCK_BYTES;
    shell.overwrite(start as u64, &vec![1; image.len() - 2 * BLOCK_BYTES - start]);
    let output = shell.refuses("drive check d --quick", "damage");
    assert!(String::from_utf8_lossy(&output.stdout).contains("pages are damaged"));
}

#[test]
fn the_benchmark_reports_each_load_and_cleans_up() {
    let shell = Shell::new();
    let files = || fs::read_dir(&shell.dir).unwrap().count();
    let before = files();
    let report = shell.json("drive bench . --size 16M --depth 64 --rate 100 --duration 200ms");
    assert_eq!((report["loads"].as_array().unwrap().len(), files()), (2, before));
}

#[test]
fn a_pull_test_spares_data_and_notices_a_lost_write() {
    let shell = Shell::new();
    shell.json("drive format d --size 32M");
    shell.refuses("drive pull-test write d", "--force");
    let sh = |script: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", script, env!("CARGO_BIN_EXE_holdfast")]).current_dir(&shell.dir);
        command.output().unwrap()
    };
    sh("$0 drive pull-test write d --force | head -n 20 >receipts");
    assert!(sh("$0 drive pull-test check d <receipts").status.success());
    assert!(!sh("$0 drive pull-test check d </dev/null").status.success());
    let checked = |input: &str| sh(&format!("{input} | $0 drive pull-test check d")).stderr;
    assert_eq!(
        checked(r"(head -n 1 receipts; printf '\377'; cat receipts)"),
        checked("cat receipts")
    );
    assert_eq!(checked("(cat receipts; head -n 1 receipts)"), checked("cat receipts"));
    let verdict = || String::from_utf8(checked("cat receipts")).unwrap();
    assert!(verdict().contains("This cut was clean"));
    shell.overwrite(2 * BLOCK_BYTES as u64 + 512, &[0; 512]);
    assert!(verdict().contains("tears dirtily: 1 blocks"));
    let first_write = BLOCK_BYTES as u64;
    fs::File::options()
        .write(true)
        .open(shell.drive())
        .unwrap()
        .write_at(&[0; 512], first_write + 512)
        .unwrap();
    let said = sh("$0 drive pull-test check d <receipts").stderr;
    assert!(String::from_utf8_lossy(&said).contains("has lost 1 of"));
    shell.refuses("drive format d", "--force");
}

#[test]
fn no_command_touches_a_file_beside_its_drive() {
    let shell = Shell::new();
    let neighbours = ["d.partial", "d.cache"].map(|name| shell.dir.path().join(name));
    neighbours.iter().for_each(|it| fs::write(it, "somebody's data").unwrap());
    shell.json("drive format d --size 8M");
    shell.json("drive power-cut d");
    for neighbour in neighbours {
        assert_eq!(fs::read_to_string(neighbour).unwrap(), "somebody's data");
    }
}

/// The test stands in for a server on another machine, which marks the drive as its own again.
#[test]
fn no_command_writes_to_a_store_before_it_has_tripped_the_alarm() {
    let held = Mark { is_claim: false, place: 1, address: 1 }.write();
    let holdfast_drive::Operation::Write { block, buffer: held, .. } = held else { unreachable!() };
    let at = block * BLOCK_BYTES as u64;
    for command in [
        "adopt d --newest",
        "format d --force",
        "pull-test write d --force",
        "set d --tears cleanly",
    ] {
        let shell = Shell::new();
        shell.json("drive format d --size 8M");
        shell.overwrite(at, &held);
        let (before, file) =
            (fs::read(shell.drive()).unwrap(), fs::File::open(shell.drive()).unwrap());
        let mut child = shell.command(&format!("drive {command}"));
        let mut child = child.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // A pull test goes on for as long as somebody takes its receipts.
        drop(child.stdout.take());
        let mut found = [0; BLOCK_BYTES];
        while child.try_wait().unwrap().is_none() {
            file.read_exact_at(&mut found, at).unwrap();
            if Mark::decode(&found).is_some_and(|it| it.is_claim) {
                shell.overwrite(at, &held);
            }
            std::thread::sleep(Mark::READ_EVERY / 20);
        }
        let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.contains("another machine is using"), "{command}: {said}");
        assert!(fs::read(shell.drive()).unwrap() == before, "{command} changed the drive");
    }
}

#[test]
fn check_fails_for_damage_that_a_recovery_would_mend() {
    let shell = Shell::new();
    let layout = shell.json("drive format d --size 8M")["layout"].take();
    let at = |region: &str, end: &str| layout[region][end].as_u64().unwrap();
    shell.write_a_block();
    shell.tidy();
    let tidied = fs::read(shell.drive()).unwrap();
    shell.write_blocks(2);
    let image = fs::read(shell.drive()).unwrap();
    shell.json("drive check d");

    let block = |image: &[u8], n: u64| image[n as usize * BLOCK_BYTES..][..BLOCK_BYTES].to_vec();
    let record =
        (at("journal", "start")..).find(|&n| block(&image, n) != block(&tidied, n)).unwrap();
    let back = layout["blocks"].as_u64().unwrap() - 2;
    for damaged in [back..back + 2, at("data", "end")..back, record..record + 1] {
        fs::write(shell.drive(), &image).unwrap();
        damaged.for_each(|n| shell.overwrite(n * BLOCK_BYTES as u64, &[1; BLOCK_BYTES]));
        shell.refuses("drive check d", "the drive has damage");
    }
}

#[test]
fn format_takes_back_the_room_of_one_that_was_killed() {
    let shell = Shell::new();
    let leftover = shell.dir.path().join("d.holdfast-partial-Ab12Cd");
    fs::write(&leftover, [0; BLOCK_BYTES]).unwrap();
    shell.json("drive format d --size 8M");
    assert!(!leftover.exists());
}
