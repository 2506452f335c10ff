//! Linux guests on vhost-user-blk, whose QEMUs redial during and after a migration.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::guests::{Frontend, Image, Machine};
use holdfast_campaign::{Cluster, eventually};
use serde_json::json;

use crate::qemu::await_holder;
use crate::support::{connect, spec, spec_with};

fn write(word: &str) -> String {
    format!("yes {word} | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct conv=fsync")
}

struct Pair {
    source: Machine,
    /// It waits to be continued.
    destination: Machine,
    address: String,
    cluster: Cluster,
}

impl Pair {
    fn new() -> Result<Self> {
        let cluster = Cluster::up(spec_with("--gateways 2"))?;
        cluster.run("volume create disk --size 64M")?;
        let image = Image::beside(&spec().program)?;
        let disks = |gateway| Frontend::VhostUser.disks(&cluster, &["disk"], Some(gateway));
        let source = Machine::boot(&image, &cluster, &disks("gateway1")?)?;
        let held = [disks("gateway2")?, vec!["-S".into()]].concat();
        let (destination, address) = Machine::receive(&image, &cluster, &held)?;
        Ok(Self { source, destination, address, cluster })
    }

    fn begin(&mut self) -> Result<()> {
        self.source.monitor().call("migrate-set-parameters", json!({"max-bandwidth": 1 << 16}))?;
        self.source.monitor().call("migrate", json!({"uri": self.address}))?;
        eventually("the migration to begin", || {
            let state = self.source.monitor().call("query-migrate", json!({}))?;
            Ok((state["status"] == "active").then_some(()))
        })
    }

    fn finish(&mut self) -> Result<()> {
        self.source
            .monitor()
            .call("migrate-set-parameters", json!({"max-bandwidth": 1_u64 << 40}))?;
        self.destination.await_status("paused")?;
        self.source.await_status("postmigrate")
    }

    fn write_without_a_gateway(&mut self, word: &str) -> Result<()> {
        self.cluster.kill(&["gateway1"])?;
        self.source.run(&format!("({}; touch /written) >/dev/null 2>&1 &", write(word)))?;
        self.source.run("until grep -q '1$' /sys/block/vda/inflight; do sleep 0.1; done").map(drop)
    }

    /// Both ends are left with that write in their rings.
    fn migrate_while_writing(&mut self, word: &str) -> Result<()> {
        self.write_without_a_gateway(word)?;
        self.begin()?;
        self.finish()?;
        self.cluster.start(&["gateway1"])
    }

    fn restart_destinations_gateway(&mut self) -> Result<()> {
        self.cluster.kill(&["gateway2"])?;
        await_link(&mut self.destination, false)?;
        self.cluster.start(&["gateway2"])?;
        await_link(&mut self.destination, true)
    }
}

const AWAIT_WRITE: &str = "timeout 60 sh -c 'until [ -e /written ]; do sleep 0.1; done'";

fn await_link(machine: &mut Machine, is_up: bool) -> Result<()> {
    eventually("QEMU to notice its gateway", || {
        let sockets = machine.monitor().call("query-chardev", json!({}))?.to_string();
        Ok((sockets.contains("disconnected") != is_up).then_some(()))
    })
}

#[test]
fn a_destination_that_never_ran_neither_takes_the_volume_nor_writes() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.migrate_while_writing("older")?;
    pair.source.monitor().call("cont", json!({}))?;
    pair.source.run(AWAIT_WRITE)?;
    pair.restart_destinations_gateway()?;
    thread::sleep(Duration::from_secs(1));
    pair.source.run(&write("newer"))?;
    pair.source.quit()?;
    await_holder(&pair.cluster, 2)?;
    thread::sleep(Duration::from_secs(1));
    let uri = pair.cluster.run("volume uri disk --gateway gateway2")?;
    assert_eq!(connect(&uri.trim().parse()?)?.read(0, 512)?[..5], *b"newer");
    pair.cluster.finish()
}

#[test]
fn a_destination_that_has_redialled_goes_on_with_the_write_that_came_with_it() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.migrate_while_writing("older")?;
    pair.restart_destinations_gateway()?;
    pair.destination.monitor().call("cont", json!({}))?;
    pair.destination.run(AWAIT_WRITE)?;
    pair.destination.run(&write("newer"))?;
    pair.cluster.finish()
}

#[test]
fn a_guest_that_leaves_without_its_dirty_log_gets_errors_and_a_reload_waits() -> Result<()> {
    for is_killed in [true, false] {
        let mut pair = Pair::new()?;
        pair.begin()?;
        let read = "dd if=/dev/vda of=/dev/null bs=1M count=1 iflag=direct";
        pair.source.run(read)?;
        match is_killed {
            true => pair.cluster.kill(&["gateway1"]),
            false => pair.cluster.reload(&["gateway1"]),
        }?;
        thread::sleep(Duration::from_millis(200));
        pair.source.monitor().call("stop", json!({}))?;
        pair.finish()?;
        pair.cluster.start(&pair.cluster.out_of_action())?;
        pair.destination.monitor().call("cont", json!({}))?;
        let outcome = pair.destination.run(read).map_err(|it| format!("{it:#}"));
        let has_failed = outcome.as_ref().is_err_and(|it| it.contains("Input/output error"));
        ensure!(if is_killed { has_failed } else { outcome.is_ok() }, "the read gave {outcome:?}");
        pair.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_guest_that_was_answered_while_paused_can_be_loaded() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.write_without_a_gateway("older")?;
    pair.source.monitor().call("stop", json!({}))?;
    pair.cluster.start(&["gateway1"])?;
    let log = pair.cluster.dir().join("logs/gateway1.log");
    // Without that, the load below must show the harm.
    _ = eventually("a second redial", || {
        Ok(std::fs::read_to_string(&log)?.contains("may be paused").then_some(()))
    });
    pair.begin()?;
    pair.finish()?;
    pair.destination.monitor().call("cont", json!({}))?;
    pair.destination.run(AWAIT_WRITE)?;
    pair.cluster.finish()
}

#[test]
fn a_guest_that_grew_while_paused_sees_that_after_a_migration() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 32M")?;
    let (image, disk) =
        (Image::beside(&spec().program)?, Frontend::VhostUser.disk(&cluster, "disk")?);
    let mut source = Machine::boot(&image, &cluster, &disk)?;
    source.monitor().call("stop", json!({}))?;
    cluster.run("volume resize disk --size 64M")?;
    let (mut destination, address) = Machine::receive(&image, &cluster, &disk)?;
    source.monitor().call("migrate", json!({"uri": address}))?;
    destination.await_status("paused")?;
    destination.monitor().call("cont", json!({}))?;
    destination
        .run("timeout 30 sh -c 'until grep -x 131072 /sys/block/vda/size; do sleep 0.1; done'")?;
    cluster.finish()
}

#[test]
fn the_guests_shell_runs_a_whole_command_though_a_job_ends_as_it_arrives() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut guest = Machine::boot(&Image::beside(&spec().program)?, &cluster, &[])?;
    guest.run("sleep 1 >/dev/null 2>&1 &")?;
    guest.type_ahead("echo first; ")?;
    thread::sleep(Duration::from_secs(2));
    assert_eq!(guest.run("echo second")?, "first\nsecond");
    cluster.finish()
}

#[test]
#[should_panic = "it runs on"]
fn known_bug_a_guest_without_its_last_pages_runs_on() {
    let story = || {
        let mut pair = Pair::new()?;
        pair.begin()?;
        pair.source.run("dd if=/dev/vda of=/dev/null bs=1M count=1 iflag=direct")?;
        pair.cluster.kill(&["gateway1"])?;
        await_link(&mut pair.source, false)?;
        pair.finish()?;
        pair.destination.monitor().call("cont", json!({}))?;
        let runs = pair.destination.run("true").is_ok();
        pair.cluster.start(&["gateway1"])?;
        pair.cluster.finish().map(|()| runs)
    };
    assert!(!story().unwrap(), "it runs on");
}

#[test]
#[should_panic = "it was not loaded"]
fn known_bug_a_paused_guest_is_answered_as_it_is_saved() {
    let story = || {
        let mut pair = Pair::new()?;
        pair.write_without_a_gateway("older")?;
        pair.source.monitor().call("stop", json!({}))?;
        pair.begin()?;
        pair.cluster.start(&["gateway1"])?;
        await_link(&mut pair.source, true)?;
        let mut number = 0;
        eventually("the write", || {
            number += 1;
            pair.cluster.run(&format!("snapshot create disk@s{number}"))?;
            let uri = pair.cluster.run(&format!("volume uri disk@s{number}"))?;
            Ok((connect(&uri.trim().parse()?)?.read(0, 512)?[..5] == *b"older").then_some(()))
        })?;
        let fastest = json!({"max-bandwidth": 1_u64 << 40});
        pair.source.monitor().call("migrate-set-parameters", fastest)?;
        // A QEMU that cannot load a guest ends.
        let is_loaded = eventually("the load", || {
            Ok(match pair.destination.monitor().call("query-status", json!({})) {
                Ok(now) => (now["status"] != "inmigrate").then_some(true),
                Err(_) => Some(false),
            })
        })?;
        pair.cluster.finish().map(|()| is_loaded)
    };
    assert!(story().unwrap(), "it was not loaded");
}
