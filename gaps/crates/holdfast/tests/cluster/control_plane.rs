//! The managers and etcd themselves: a large map, and what operators are told of them.

use std::fs::{self, File};
use std::process::Command;

use anyhow::Result;
use holdfast_campaign::large_map::{self, Plan};
use holdfast_campaign::{Cluster, eventually, shell};
use holdfast_runtime::ClusterFile;
use serde_json::Value;

use crate::support::{MIB, json, refused, spec, spec_with};

/// The map is several times the largest page that a manager accepts, and so is the first page that
/// it asks etcd for.
#[test]
fn a_map_of_many_pages_is_loaded_after_a_site_wide_cut() -> Result<()> {
    let (volumes, snapshots, largest) = (800, 1000, 1000);
    let plan =
        Plan { spec: spec(), volumes, snapshots, largest, rotations: 20, rotations_per_second: 50 };
    let report = large_map::run(&plan)?;
    assert!(report.map_bytes > 40 << 20);
    Ok(())
}

#[test]
fn etcd_forgets_its_history_long_before_that_fills_it() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let access = ClusterFile::find(Some(&cluster.dir().join("cluster.toml")))?.etcd;
    let etcdctl = |arguments: &str| {
        let mut etcdctl = Command::new("etcdctl");
        etcdctl.args(["--endpoints", &access.endpoints.join(",")]).arg("--cacert").arg(&access.ca);
        etcdctl.arg("--cert").arg(&access.certificate).arg("--key").arg(&access.key);
        etcdctl.args(arguments.split(' '));
        etcdctl
    };
    let value = cluster.dir().join("value");
    fs::write(&value, vec![b'x'; MIB])?;
    for _ in 0..70 {
        eventually("etcd to take a value", || {
            Ok(etcdctl("put other")
                .stdin(File::open(&value)?)
                .output()?
                .status
                .success()
                .then_some(()))
        })?;
    }
    eventually("the early revisions to be forgotten", || {
        let answer = shell::attempt(&mut etcdctl("get other --keys-only --rev 2"))?;
        Ok(answer.stderr.contains("compacted").then_some(()))
    })?;
    cluster.volume("db", "--size 1G")?;
    cluster.finish()
}

fn conditions(status: &Value, of: &str) -> Vec<String> {
    let peers = status[of].as_array().into_iter().flatten();
    peers.filter_map(|peer| Some(peer["condition"].as_str()?.to_owned())).collect()
}

#[test]
fn an_operator_who_waits_for_the_control_plane_never_stops_a_second_member() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let wait = "wait control-plane --timeout 170s";
    cluster.run(wait)?;

    // At once, so that the answers from before must not count.
    cluster.freeze(&["etcd2"])?;
    refused(&mut cluster.command("wait control-plane --timeout 0s"), "stop no other")?;
    cluster.start(&["etcd2"])?;
    cluster.run(wait)?;

    cluster.kill(&["etcd3", "manager2", "manager3"])?;
    refused(&mut cluster.command("wait control-plane --timeout 0s"), "stop no other")?;
    cluster.wait_healthy()?;
    let status = eventually("status to name them", || {
        let status = json(&cluster, "status")?;
        let is_settled = conditions(&status, "managers") == ["ready", "silent", "silent"]
            && conditions(&status, "etcd_members") == ["ready", "ready", "silent"];
        Ok(is_settled.then_some(status))
    })?;
    let problems = status["problems"].to_string();
    let member = status["etcd_members"][2]["address"].as_str().unwrap_or("none");
    for words in ["Manager 1 at", "Manager 2 at", member, "If one more member stops"] {
        assert!(problems.contains(words), "{problems}");
    }

    cluster.kill(&["etcd2"])?;
    eventually("status to blame etcd", || {
        let text = cluster.run("status")?;
        Ok((text.contains("etcd does not answer") && text.contains("0 of 3 ready")).then_some(()))
    })?;
    cluster.start(&cluster.out_of_action())?;
    cluster.run(wait)?;
    cluster.finish()
}

#[test]
fn a_crowded_etcd_takes_no_new_volume() -> Result<()> {
    let cluster = Cluster::up(spec_with("--set=manager.etcd-quota=4K"))?;
    cluster.run("wait control-plane --timeout 170s")?;
    refused(&mut cluster.command("volume create db --size 1G"), "--etcd-quota")?;
    assert!(cluster.run("status")?.contains("new volumes, snapshots and clones are refused"));
    cluster.finish()
}
