//! Volumes that hold part of an image, under every request of the API.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, Spec, eventually, shell};
use holdfast_local::claim_address;
use serde_json::{Value, json};

use crate::api::{ask, refuses};
use crate::gateway::replace_gateway;
use crate::imports::bash;
use crate::map_rebuild::{destroy_etcd, rebuild};
use crate::support::{
    MIB, connect, expect_at, json, noise, one_drive_each, open, refused, save, spec_with,
};

const VOLUMES: [&str; 3] = ["db", "_importing.new", "_importing.back"];
/// These come after the others, in this order.
const ENDINGS: [&str; 3] = ["detachVolume", "releaseAttachment", "evacuateGateway"];
/// The test does these by hand.
const LEFT_OUT: [&str; 4] = ["deleteVolume", "deleteSnapshot", "rollBack", "rebuildMap"];

fn two_hosts() -> Spec {
    Spec { drive_bytes: 1 << 30, drives_per_server: 1, ..spec_with("--gateways=2") }
}

fn kill_halfway(cluster: &Cluster, command: &str, input: &[u8], volume: &str) -> Result<()> {
    let mut child = cluster.command(command).stdin(Stdio::piped()).spawn()?;
    child.stdin.as_mut().unwrap().write_all(&input[..input.len() - MIB])?;
    eventually("a part to be written", || {
        let shown = json(cluster, &format!("volume show {volume}"))?;
        let mut disk = connect(&shown["uri"].as_str().unwrap_or_default().parse()?)?;
        Ok(expect_at(&mut disk, 0, &noise(2, MIB)).ok())
    })?;
    Ok(child.kill().and_then(|()| child.wait()).map(drop)?)
}

/// For an operation that takes a body. An empty one does for any that is not listed.
fn bodies(operation: &str, volume: &Value) -> Value {
    let id = &volume["id"];
    // The mark of an overwritten volume goes with it to a new name, as the test shows by hand.
    let to = if volume["name"] == "db" { "db" } else { "named" };
    match operation {
        "attachVolume" => json!([
            {"gateway": "gateway1"},
            {"gateway": "gateway1", "force": true},
            {"gateway": "gateway2", "force": true, "holder": "vm"},
            {"gateway": "gateway2", "from": volume["attachments"][0]["id"]},
        ]),
        "inviteGateway" | "exportSnapshot" => json!([{"gateway": "gateway2"}]),
        "detachVolume" | "releaseAttachment" | "evacuateGateway" => json!([{}, {"force": true}]),
        "renameVolume" => json!([{"id": id, "to": to}]),
        "finishVolume" => json!([{"id": id, "name": to, "generation": 0}]),
        "beginJob" => {
            json!([{"kind": "rename", "id": id, "to": to}, {"kind": "flatten", "gateway": "gateway1"}])
        }
        "createSnapshot" => json!([{"name": "bad"}, {"name": "bad", "with": ["source"]}]),
        "cloneSnapshot" => json!([{"name": "clone"}]),
        "createVolume" => json!([{"name": volume["name"], "size_bytes": 4096}]),
        "createProject" => json!([{"name": "acme"}]),
        "resizeVolume" => json!([{"size_bytes": 64 * MIB}]),
        "limitVolume" => json!([{"iops": 50_000}]),
        "setVolume" => {
            json!([{"labels": {"a": "b"}, "snapshot_schedule": {"every_seconds": 60, "keep": 1}}])
        }
        "setBalancer" => json!([{"paused": false}]),
        _ => json!([{}]),
    }
}

fn try_every_request(cluster: &Cluster) -> Result<()> {
    let (_, document) = ask(cluster, "GET /v1/openapi.json", Value::Null)?;
    let paths = document["paths"].as_object().unwrap().iter();
    let mut operations = Vec::from_iter(paths.flat_map(|(path, methods)| {
        let methods = methods.as_object().unwrap().iter();
        methods.map(move |(method, it)| (it["operationId"].as_str().unwrap(), method, path, it))
    }));
    operations.retain(|it| !LEFT_OUT.contains(&it.0));
    operations.sort_by_key(|it| ENDINGS.iter().position(|&ending| ending == it.0));
    let list = |what| ask(cluster, &format!("GET /v1/{what}"), Value::Null).map(|it| it.1);
    let mut volumes = list("volumes")?;
    for (id, method, path, operation) in operations {
        for (name, ending) in VOLUMES.into_iter().zip(ENDINGS.into_iter().rev()) {
            let is_its = path.contains("{volume}") || path.contains("{id}") || name == "db";
            if !is_its || (ENDINGS.contains(&id) && id != ending) {
                continue;
            }
            let find = |all: &Value| all.as_array()?.iter().find(|it| it["name"] == name).cloned();
            let before = find(&volumes).unwrap();
            let own = before["id"].as_str().unwrap();
            let of_path = match path.split('/').nth(2) {
                Some("attachments") => {
                    before["attachments"][0]["id"].as_str().unwrap_or("none").into()
                }
                Some("jobs") => format!("import:{own}"),
                _ => own.to_owned(),
            };
            let other = if path.contains("/gateways/") { "gateway1" } else { "good" };
            let line = format!("{method} {path}").replace("{volume}", name);
            let line = line.replace("{id}", &of_path).replace("{name}", other);
            let takes_one = operation.get("requestBody").is_some();
            let bodies = if takes_one { bodies(id, &before) } else { json!([null]) };
            for body in bodies.as_array().unwrap() {
                let (code, answer) = ask(cluster, &line, body.clone())?;
                ensure!(code != 400 || !path.contains("{volume}"), "{id} needs a body: {answer}");
                volumes = list("volumes")?;
                let after = find(&volumes).unwrap_or_default();
                let is_a_guests =
                    |it: &Value| !it["holder"].to_string().contains("unfinished-import/");
                ensure!(
                    after["unfinished"].is_string()
                        && after["snapshots"] == before["snapshots"]
                        && !after["attachments"].as_array().unwrap().iter().any(is_a_guests),
                    "{line} with {body} has left {after}"
                );
            }
        }
    }
    for name in VOLUMES {
        for command in ["volume uri", "volume attach", "volume qemu-args"] {
            refused(&mut cluster.command(&format!("{command} {name}")), "mixture")?;
        }
        let joint = json!({"name": "bad", "with": [name]});
        refuses(cluster, "POST /v1/volumes/source/snapshots", joint, 409, "mixture")?;
        refused(&mut bash(cluster, &format!("$H volume export {name} out.raw")), "mixture")?;
    }
    let unmark = "volume set db --remove-label holdfast/half-overwritten";
    refused(&mut cluster.command(unmark), "kept for the managers")?;
    let status = shell::attempt(&mut cluster.command("status"))?.stdout;
    ensure!(status.contains("mixture") && status.contains("_importing.back"), status);
    Ok(())
}

#[test]
fn no_request_or_schedule_passes_a_part_off_as_a_whole() -> Result<()> {
    let mut cluster = Cluster::up(two_hosts())?;
    let (old, new) = (noise(1, 48 * MIB), noise(2, 48 * MIB));
    for (name, data) in [("base", &old), ("source", &new)] {
        save(&mut connect(&cluster.volume(name, "--size 48M")?)?, data)?;
    }
    let prepare = "$H snapshot create base@s; $H volume clone base@s db; $H snapshot create db@good
        $H backup create db --to $PWD/store; $H backup create source --to - >stream";
    shell::run(&mut bash(&cluster, prepare))?;
    kill_halfway(&cluster, "volume import - db --size 48M --overwrite", &new, VOLUMES[0])?;
    kill_halfway(&cluster, "volume import - new --size 48M", &new, VOLUMES[1])?;
    let stream = fs::read(cluster.dir().join("stream"))?;
    kill_halfway(&cluster, "backup restore source back --from -", &stream, VOLUMES[2])?;
    for name in VOLUMES {
        cluster.run(&format!("backup schedule {name} --every 1m --keep 1"))?;
    }
    let copies = |cluster: &Cluster| {
        let snapshots = json(cluster, "snapshot list")?;
        let ids = Vec::from_iter(snapshots.as_array().unwrap().iter().map(|it| it["id"].clone()));
        anyhow::Ok((
            ids,
            shell::run(&mut bash(cluster, "$H backup list --json --from $PWD/store"))?,
        ))
    };
    let good = copies(&cluster)?;

    for is_rebuilt in [false, true] {
        if is_rebuilt {
            let members = destroy_etcd(&mut cluster)?;
            cluster.start(&members)?;
            rebuild(&cluster)?;
            cluster.wait_healthy()?;
        }
        try_every_request(&cluster)?;
        refused(&mut bash(&cluster, "$H backup run --to $PWD/store"), "db")?;
        assert_eq!(copies(&cluster)?, good);
    }
    expect_at(&mut open(&cluster, "clone")?, 0, &old)?;

    for command in [
        "detach db@good",
        "rename db main",
        "delete main --with-snapshots",
        "undelete main --name db",
    ] {
        cluster.run(&format!("volume {command}"))?;
    }
    refused(&mut cluster.command("volume uri db"), "mixture")?;
    cluster.run("snapshot rollback db@good")?;
    expect_at(&mut open(&cluster, "db")?, 0, &old)?;
    let replaced = json(&cluster, "trash list")?[0]["id"].take();
    refused(&mut bash(&cluster, &format!("$H volume undelete {replaced}")), "mixture")?;
    cluster.run("snapshot delete db@good")?;
    cluster.run("volume delete _importing.back")?;
    refused(&mut cluster.command("volume undelete _importing.back"), "trash")?;
    cluster.run("volume accept-partial _importing.new --name new")?;
    expect_at(&mut open(&cluster, "new")?, 0, &new[..MIB])?;
    cluster.finish()
}

#[test]
fn a_restore_waits_for_the_last_try_and_resumes_on_another_host() -> Result<()> {
    let cluster = Cluster::up(two_hosts())?;
    let (store, data) = (cluster.dir().join("store").display().to_string(), noise(1, 256 * MIB));
    save(&mut connect(&cluster.volume("db", "--size 256M")?)?, &data)?;
    cluster.run(&format!("backup create db --to {store}"))?;
    let restore =
        |host| cluster.command(&format!("backup restore db back --from {store} --gateway {host}"));
    let first = shell::Running::start(&mut restore("gateway1"))?;
    eventually("a mark", || {
        first.signal(rustix::process::Signal::CONT)?;
        sleep(Duration::from_millis(5));
        first.freeze()?;
        sleep(Duration::from_millis(200));
        Ok(cluster.run("volume show _importing.back")?.contains("holdfast/restored").then_some(()))
    })?;
    refused(&mut restore("gateway1"), "in use by another import")?;
    drop(first);
    eventually("it to be gone", || {
        Ok((json(&cluster, "volume show _importing.back")?["clients"] == 0).then_some(()))
    })?;
    let resumed = shell::attempt(&mut restore("gateway2"))?;
    ensure!(resumed.code == Some(0) && resumed.stderr.contains("Resuming"), resumed.stderr);
    expect_at(&mut open(&cluster, "back")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn an_import_from_another_machine_that_is_killed_can_be_repeated() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-listen {address}"))?;
    cluster.volume("shows-that-it-listens", "--size 1M")?;
    let import = format!("volume import - db --size 1M --gateway gateway1 --via {address}");
    let mut first = cluster.command(&import).stdin(Stdio::piped()).spawn()?;
    let await_connections = |count: u32| {
        eventually("the gateway to report", || {
            let shown = json(&cluster, "volume show _importing.db")?;
            Ok((shown["attachments"][0]["remote_clients"] == count).then_some(()))
        })
    };
    await_connections(1)?;
    first.kill().and_then(|()| first.wait())?;
    await_connections(0)?;
    shell::run(&mut bash(&cluster, &format!("head -c 1M /dev/zero | $H {import}")))?;
    cluster.finish()
}
