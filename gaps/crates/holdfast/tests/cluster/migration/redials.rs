//! Linux guests on vhost-user-blk, whose QEMUs redial during and after a migration.

use std::os::unix::net::UnixStream;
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
        Self::on(Cluster::up(spec_with("--gateways 2"))?, None)
    }

    /// The source may have a second disk, `data`, at the given gateway.
    fn on(cluster: Cluster, data_at: Option<&str>) -> Result<Self> {
        cluster.run("volume create disk --size 64M")?;
        let image = Image::beside(&spec().program)?;
        let disks = |gateway, data_at: Option<&str>| {
            let mut all = Frontend::VhostUser.disks(&cluster, &["disk"], Some(gateway))?;
            if let Some(gateway) = data_at {
                let command = "volume qemu-args data --json --vhost-user --target vdb --gateway";
                let printed = cluster.run(&format!("{command} {gateway}"))?;
                all.extend(serde_json::from_str::<Vec<String>>(&printed)?);
            }
            anyhow::Ok(all)
        };
        let source = Machine::boot(&image, &cluster, &disks("gateway1", data_at)?)?;
        let held = [disks("gateway2", data_at.and(Some("gateway2")))?, vec!["-S".into()]].concat();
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

    fn await_log(&self, gateway: &str, words: &str) -> Result<()> {
        let log = self.cluster.dir().join(format!("logs/{gateway}.log"));
        eventually(words, || Ok(std::fs::read_to_string(&log)?.contains(words).then_some(())))
    }

    fn restart_destinations_gateway(&mut self) -> Result<()> {
        self.cluster.kill(&["gateway2"])?;
        await_link(&mut self.destination, false)?;
        self.cluster.start(&["gateway2"])?;
        await_link(&mut self.destination, true)
    }
}

const READ: &str = "dd if=/dev/vda of=/dev/null bs=1M count=1 iflag=direct";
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
    redial_and_go_on(|pair| {
        pair.migrate_while_writing("older")?;
        pair.restart_destinations_gateway()
    })
}

#[test]
fn so_does_one_that_redialled_before_the_migration() -> Result<()> {
    redial_and_go_on(|pair| {
        pair.restart_destinations_gateway()?;
        pair.migrate_while_writing("older")
    })
}

fn redial_and_go_on(migrate: fn(&mut Pair) -> Result<()>) -> Result<()> {
    let mut pair = Pair::new()?;
    migrate(&mut pair)?;
    pair.destination.monitor().call("cont", json!({}))?;
    pair.destination.run(AWAIT_WRITE)?;
    pair.destination.run(&write("newer"))?;
    pair.cluster.finish()
}

#[test]
fn a_guest_that_leaves_without_its_dirty_log_never_runs_and_a_reload_waits() -> Result<()> {
    for is_killed in [true, false] {
        let mut pair = Pair::new()?;
        pair.begin()?;
        pair.source.run(READ)?;
        match is_killed {
            true => pair.cluster.kill(&["gateway1"]),
            false => pair.cluster.reload(&["gateway1"]),
        }?;
        thread::sleep(Duration::from_millis(200));
        pair.source.monitor().call("stop", json!({}))?;
        pair.finish()?;
        pair.cluster.start(&pair.cluster.out_of_action())?;
        pair.destination.monitor().send("cont", json!({}))?;
        if is_killed {
            // Both machines have the one outbox.
            pair.destination.type_ahead("echo ran >/dev/ttyS2\n")?;
            pair.await_log("gateway2", "while its gateway was away")?;
            thread::sleep(Duration::from_secs(2));
            let outbox = std::fs::read_to_string(Machine::outbox(&pair.cluster))?;
            ensure!(!outbox.contains("ran"), "it runs on");
            pair.destination.kill()?;
            pair.source.monitor().call("cont", json!({}))?;
        }
        let survivor = if is_killed { &mut pair.source } else { &mut pair.destination };
        survivor.run(&format!("{READ} && {}", write("newer")))?;
        pair.cluster.finish()?;
    }
    Ok(())
}

/// With two gateways, the first disk that the destination starts has no mark.
#[test]
fn a_stale_guest_writes_nothing_to_its_other_disk() -> Result<()> {
    for data_at in ["gateway1", "gateway3"] {
        let cluster = Cluster::up(spec_with("--gateways 3"))?;
        cluster.run("volume create data --size 64M")?;
        let mut pair = Pair::on(cluster, Some(data_at))?;
        pair.begin()?;
        pair.source.run(&READ.replace("vda", "vdb"))?;
        pair.cluster.kill(&["gateway3"])?;
        pair.write_without_a_gateway("older")?;
        pair.finish()?;
        pair.cluster.start(&["gateway1", "gateway3"])?;
        pair.destination.monitor().send("cont", json!({}))?;
        pair.await_log("gateway2", "while its gateway was away")?;
        thread::sleep(Duration::from_secs(3));
        pair.destination.kill()?;
        pair.source.monitor().call("cont", json!({}))?;
        pair.source.run(AWAIT_WRITE)?;
        pair.source.run(&format!("{READ} && {}", write("newer")))?;
        pair.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_restored_guest_does_not_take_the_disk_of_one_that_runs() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 64M")?;
    let image = Image::beside(&spec().program)?;
    let disks = |gateway| Frontend::VhostUser.disks(&cluster, &["disk"], Some(gateway));
    let state = cluster.dir().join("saved").display().to_string();
    let mut saved = Machine::boot(&image, &cluster, &disks("gateway1")?)?;
    saved.monitor().call("migrate-set-parameters", json!({"max-bandwidth": 1_u64 << 40}))?;
    saved.monitor().call("migrate", json!({"uri": format!("file:{state}")}))?;
    saved.await_status("postmigrate")?;
    saved.quit()?;
    let mut later = Machine::boot(&image, &cluster, &disks("gateway1")?)?;
    for gateway in ["gateway2", "gateway1"] {
        let (mut restored, address) = Machine::receive(&image, &cluster, &disks(gateway)?)?;
        let mut socket = UnixStream::connect(address.trim_start_matches("unix:"))?;
        std::io::copy(&mut std::fs::File::open(&state)?, &mut socket)?;
        restored.await_status("running")?;
        ensure!(restored.run(&write("older")).is_err(), "it has taken the disk");
        restored.quit()?;
        later.run(&write("newer"))?;
        eventually("the attachment to be forgotten", || {
            Ok((!cluster.run("volume show disk")?.contains("deposed")).then_some(()))
        })?;
    }
    cluster.finish()
}

#[test]
fn a_guest_that_was_answered_while_paused_can_be_loaded() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.write_without_a_gateway("older")?;
    pair.source.monitor().call("stop", json!({}))?;
    pair.cluster.start(&["gateway1"])?;
    await_link(&mut pair.source, true)?;
    let mut number = 0;
    eventually("the write", || {
        number += 1;
        pair.cluster.run(&format!("snapshot create disk@s{number}"))?;
        let uri = pair.cluster.run(&format!("volume uri disk@s{number}"))?;
        Ok((connect(&uri.trim().parse()?)?.read(0, 512)?[..5] == *b"older").then_some(()))
    })?;
    pair.begin()?;
    pair.finish()?;
    pair.destination.monitor().call("cont", json!({}))?;
    pair.destination.run(AWAIT_WRITE)?;
    pair.cluster.finish()
}

#[test]
fn a_paused_guest_whose_gateway_returns_as_it_is_saved_can_be_loaded() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.write_without_a_gateway("older")?;
    pair.source.monitor().call("stop", json!({}))?;
    pair.begin()?;
    pair.cluster.start(&["gateway1"])?;
    await_link(&mut pair.source, true)?;
    thread::sleep(Duration::from_secs(1));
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
fn known_bug_a_guest_without_its_last_pages_runs_on_while_both_gateways_are_away() {
    let story = || {
        let mut pair = Pair::new()?;
        pair.begin()?;
        pair.source.run(READ)?;
        pair.cluster.kill(&["gateway1", "gateway2"])?;
        await_link(&mut pair.source, false)?;
        await_link(&mut pair.destination, false)?;
        pair.finish()?;
        pair.destination.monitor().call("cont", json!({}))?;
        let runs = pair.destination.run("true").is_ok();
        pair.cluster.start(&["gateway1", "gateway2"])?;
        pair.cluster.finish().map(|()| runs)
    };
    assert!(!story().unwrap(), "it runs on");
}

/// The harness would otherwise wait a quarter of an hour for it.
#[test]
fn a_command_for_a_guest_that_has_left_fails() -> Result<()> {
    let mut pair = Pair::new()?;
    pair.begin()?;
    pair.finish()?;
    let error = pair.source.run("true").expect_err("nobody is there to answer");
    ensure!(format!("{error:#}").contains("has migrated away"), "{error:#}");
    pair.cluster.finish()
}
