//! Years of running: the managers' machines change, and system disks fill up.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Stdio};

use anyhow::Result;
use holdfast_campaign::{Cluster, eventually};
use holdfast_manager::api::Status;
use holdfast_runtime::{ClusterFile, ManagerAddress};

use crate::map_rebuild::rebuild;
use crate::support::{expect_at, noise, open, refused, save, spec};

struct Manager(Child);

impl Drop for Manager {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn status(cluster: &Cluster) -> Result<Status> {
    Ok(serde_json::from_str(&cluster.run("status --json")?)?)
}

fn publish(file: &ClusterFile, name: &str) -> Result<()> {
    file.create(&file.folder.join("next.toml"))?;
    Ok(fs::rename(file.folder.join("next.toml"), file.folder.join(name))?)
}

/// On another loopback address, with ports that this cluster has been given. Only it has the new file.
fn start_manager(cluster: &Cluster, file: &mut ClusterFile, index: usize) -> Result<Manager> {
    let elsewhere = |it: SocketAddr| SocketAddr::from(([127, 0, 7, 1 + index as u8], it.port()));
    let ManagerAddress { wire, http } = file.managers[0];
    let address = ManagerAddress { wire: elsewhere(wire), http: elsewhere(http) };
    file.managers.resize(file.managers.len().max(index + 1), address);
    file.managers[index] = address;
    let name = format!("manager-{index}.toml");
    publish(file, &name)?;
    let command = |words: String| {
        let mut command = std::process::Command::new(&cluster.spec().program);
        command.arg("--cluster").arg(cluster.dir().join(&name)).args(words.split(' '));
        command
    };
    assert!(command(format!("credential issue manager {index}")).output()?.status.success());
    Ok(Manager(command(format!("manager --index {index}")).stderr(Stdio::null()).spawn()?))
}

#[test]
fn every_manager_is_replaced_and_three_become_five_with_no_restart_elsewhere() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.volume("db", "--size 64M")?;
    let (mut disk, mut managers) = (open(&cluster, "db")?, Vec::new());
    let mut file = ClusterFile::load(&cluster.dir().join("cluster.toml"))?;
    cluster.run("credential etcd")?;
    for member in ["etcd1", "etcd2", "etcd3"] {
        cluster.kill(&[member])?;
        cluster.start(&[member])?;
    }
    // The managers have yet to read a file that drops one of them.
    publish(&ClusterFile { managers: file.managers[..2].to_vec(), ..file.clone() }, "fewer.toml")?;
    let mut wait = std::process::Command::new(&cluster.spec().program);
    wait.arg("--cluster").arg(cluster.dir().join("fewer.toml"));
    cluster.run("wait control-plane --timeout 60s")?;
    refused(wait.args(["wait", "control-plane", "--timeout", "0s"]), "stop no other")?;
    for index in 0..5 {
        if index < 3 {
            cluster.stop(&[format!("manager{}", index + 1)])?;
        }
        managers.push(start_manager(&cluster, &mut file, index)?);
        if index == 3 {
            let is_named = || Ok(status(&cluster)?.wrong_cluster_files.pop());
            assert_eq!(eventually("the other list to be named", is_named)?, "manager-3");
            refused(&mut cluster.command("wait control-plane --timeout 0s"), "other managers")?;
        }
        publish(&file, "cluster.toml")?;
        (0..index).try_for_each(|it| publish(&file, &format!("manager-{it}.toml")))?;
        cluster.run("wait control-plane --timeout 60s")?;
    }
    // A failover now needs the word of both that were added.
    managers.drain(..2);
    cluster.kill(&["server3"])?;
    let data = noise(1, 16 << 20);
    save(&mut disk, &data)?;
    expect_at(&mut disk, 0, &data)?;
    cluster.volume("afterwards", "--size 1M")?;
    cluster.finish()
}

/// Gives every manager another loopback address, in all of a stopped cluster's files.
fn renumber(cluster: &Cluster, network: u8) -> Result<()> {
    let file = ClusterFile::load(&cluster.dir().join("cluster.toml"))?;
    for entry in fs::read_dir(cluster.dir())? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "toml" || it == "json") {
            let mut text = fs::read_to_string(&path)?;
            for old in file.managers.iter().flat_map(|it| [it.wire, it.http]) {
                text = text.replace(&old.to_string(), &format!("127.0.{network}.1:{}", old.port()));
            }
            fs::write(path, text)?;
        }
    }
    Ok(())
}

#[test]
fn a_site_is_renumbered_with_its_etcd_and_then_without() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.volume("db", "--size 64M")?;
    let mut data = noise(0, 4 << 20);
    save(&mut open(&cluster, "db")?, &data)?;
    for (network, loses_etcd) in [(8, false), (9, true)] {
        cluster.wait_healthy()?;
        cluster.freeze_servers_while_healthy()?;
        cluster.cut_everything(1)?;
        renumber(&cluster, network)?;
        if loses_etcd {
            cluster.wipe_all_of_etcd()?;
        }
        cluster.start(&cluster.names(|it| it.name != "server3")?)?;
        if loses_etcd {
            eventually("enough drives for a rebuild", || rebuild(&cluster).map(Some))?;
        }
        let is_named = || Ok(cluster.run("status")?.contains("whose word counts").then_some(()));
        eventually("status to name the old managers", is_named)?;
        let confirm = if loses_etcd { "map confirm" } else { "map confirm --managers" };
        eventually("the managers to hear each other", || cluster.run(confirm).map(Some))?;
        let mut disk = open(&cluster, "db")?;
        expect_at(&mut disk, 0, &data)?;
        data = noise(network.into(), data.len());
        save(&mut disk, &data)?;
        cluster.start(&["server3"])?;
    }
    cluster.run("wait control-plane --timeout 60s")?;
    cluster.finish()
}

#[test]
fn a_confirmation_fails_if_most_of_the_managers_that_answer_refuse_it() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.kill(&["manager2", "manager3"])?;
    eventually("one manager to be enough", || cluster.run("map confirm").map(Some))?;

    let mut file = ClusterFile::load(&cluster.dir().join("cluster.toml"))?;
    let mute_etcd = TcpListener::bind("127.0.0.1:0")?;
    file.etcd.endpoints = vec![format!("https://{}", mute_etcd.local_addr()?)];
    let managers = [start_manager(&cluster, &mut file, 1)?, start_manager(&cluster, &mut file, 2)?];
    let mut confirm = std::process::Command::new(&cluster.spec().program);
    confirm.arg("--cluster").arg(cluster.dir().join("manager-2.toml")).args(["map", "confirm"]);
    eventually("both to answer", || Ok(refused(&mut confirm, "2 of the 3 managers").ok()))?;
    drop(managers);
    cluster.finish()
}

/// Only the managers know whether an earlier finish, which timed out, has been saved since.
#[test]
fn a_finish_asks_the_managers_even_if_the_release_is_shown_as_active() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("upgrade finish")?;
    let is_listed = || Ok(cluster.run("audit --changes")?.contains("upgrade").then_some(()));
    eventually("the call to be in the audit log", is_listed)?;
    cluster.finish()
}

#[test]
fn managers_start_without_room_for_their_audit_logs_and_say_so() -> Result<()> {
    let (mut cluster, all) = (Cluster::up(spec())?, ["manager1", "manager2", "manager3"]);
    let logs =
        [0, 1, 2].map(|it| cluster.dir().join(format!("state/manager-{it}.changes.0.jsonl")));
    cluster.kill(&all)?;
    for log in &logs {
        fs::remove_file(log).ok();
        std::os::unix::fs::symlink("/dev/full", log)?;
    }
    cluster.start(&all)?;
    cluster.volume("db", "--size 1M")?;
    let named = |count| Ok((status(&cluster)?.full_system_disks.len() == count).then_some(()));
    eventually("status to name all three", || named(3))?;
    logs.iter().try_for_each(fs::remove_file)?;
    eventually("them to write again", || named(0))?;
    cluster.finish()
}
