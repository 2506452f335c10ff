//! What libvirt's hook does for a guest that starts: after a site's cut, and beside another.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::shell::{self, Running};
use holdfast_campaign::{Cluster, Role, eventually};

use crate::support::{MIB, connect, expect_at, json, noise, refused, save, spec};

fn prepare(cluster: &Cluster, xml: &str, options: &str) -> Command {
    let script = r#"echo "$1" | "$2" --cluster "$3" libvirt-hook $4 -- guest prepare begin -"#;
    let mut hook = Command::new("sh");
    hook.args(["-c", script, "sh", xml]);
    hook.args([spec().program, cluster.dir().join("cluster.toml")]).arg(options);
    hook
}

/// libvirt tries such a guest only once. The managers are later than any command waits for them.
#[test]
fn a_guest_starts_although_its_hypervisor_boots_first() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut disks = Vec::new();
    for (name, holder) in [("plain", ""), ("named", "--holder vm-7")] {
        cluster.run(&format!("volume create {name} --size 4M"))?;
        let uri = cluster.run(&format!("volume uri {name} {holder}"))?.trim().parse()?;
        let mut guest = connect(&uri)?;
        save(&mut guest, &noise(1, MIB))?;
        guest.disconnect();
        disks.push((uri, cluster.run(&format!("volume libvirt-xml {name} {holder}"))?));
    }
    let gateway = cluster.having(Role::Gateway)?;
    cluster.stop(&cluster.having(Role::Manager)?)?;
    cluster.stop(&gateway)?;
    for (_, xml) in &disks {
        let socket = xml.split("socket='").nth(1).and_then(|it| it.split('\'').next()).unwrap();
        let socket = Path::new(socket);
        ensure!(!socket.exists() || fs::remove_file(socket).is_ok());
    }
    cluster.start(&gateway)?;
    refused(&mut prepare(&cluster, &disks[1].1, "--wait 1s"), "guest cannot have named")?;

    let hooks = Vec::from_iter(disks.iter().map(|(_, xml)| {
        let mut hook = prepare(&cluster, xml, "");
        thread::spawn(move || shell::run(&mut hook))
    }));
    thread::sleep(Duration::from_secs(18));
    ensure!(hooks.iter().all(|it| !it.is_finished()), "the hook has given up");
    cluster.start(&cluster.out_of_action())?;
    for (hook, (uri, _)) in hooks.into_iter().zip(&disks) {
        hook.join().expect("it does not panic")?;
        expect_at(&mut connect(uri)?, 0, &noise(1, MIB))?;
    }
    cluster.finish()
}

/// What the hook says of a snapshot that was exported here, while the gateway has yet to make its socket.
fn prepare_a_snapshot_before_its_gateway() -> Result<String> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    cluster.run("snapshot create disk@s")?;
    let xml = cluster.run("volume libvirt-xml disk@s")?;
    cluster.stop(&cluster.having(Role::Gateway)?)?;
    let script = r#"rm -f "$1"; echo "$2"/credentials/hypervisor-*.pem"#;
    let socket = Path::new(crate::libvirt::attribute(&xml, "socket="));
    let credential = shell::script(script, [socket, cluster.dir()])?;
    let mut hook = prepare(&cluster, &xml, "--wait 1s");
    let said = shell::run(hook.env("HOLDFAST_CREDENTIAL", credential.trim())).err();
    cluster.finish()?;
    Ok(format!("{said:?}"))
}

#[test]
#[should_panic(expected = "it has not waited for the socket")]
fn known_bug_the_hook_gives_up_on_a_snapshot_with_a_hypervisors_credential() {
    let said = prepare_a_snapshot_before_its_gateway().unwrap();
    assert!(said.contains("its socket is missing"), "it has not waited for the socket: {said}");
}

#[test]
fn the_hook_does_not_wait_for_an_attachment_that_has_ended() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    let xml = cluster.run("volume libvirt-xml disk --holder vm-7 --vhost-user")?;
    shell::run(&mut prepare(&cluster, &xml, ""))?;
    let id = json(&cluster, "volume show disk")?["attachments"][0]["id"].take();
    cluster.run(&format!("volume release {}", id.as_str().unwrap()))?;
    refused(&mut prepare(&cluster, &xml, ""), "has ended")?;
    cluster.finish()
}

#[test]
fn the_hook_refuses_a_second_domain_on_its_host() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    let xml = cluster.run("volume libvirt-xml disk")?;
    let first = connect(&cluster.run("volume uri disk")?.trim().parse()?)?;
    eventually("the guest to be counted", || {
        Ok((json(&cluster, "volume show disk")?["clients"] == 1).then_some(()))
    })?;
    refused(&mut prepare(&cluster, &xml, ""), "disk is in use through gateway")?;
    first.disconnect();
    shell::run(&mut prepare(&cluster, &xml, ""))?;
    cluster.finish()
}

/// libvirt starts after that, and its hook knows a gateway's sockets by their directory.
#[test]
fn a_gateway_tells_systemd_once_it_has_its_directory_even_without_managers() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.stop(&cluster.having(Role::Manager)?)?;
    let name = cluster.having(Role::Gateway)?.remove(0);
    cluster.stop(&[&name])?;
    let folder = tempfile::tempdir_in("/dev/shm")?;
    let [notices, sockets, memory] =
        ["notify", "sockets", "memory"].map(|it| folder.path().join(it));
    let systemd = UnixDatagram::bind(&notices)?;
    systemd.set_read_timeout(Some(Duration::from_secs(30)))?;
    let mut gateway = cluster.command("gateway");
    gateway.arg("--socket-dir").arg(&sockets).arg("--retain-dir").arg(memory);
    let running = Running::start(gateway.env("NOTIFY_SOCKET", notices))?;
    let mut said = [0; 64];
    let length = systemd.recv(&mut said)?;
    ensure!(said[..length].starts_with(b"READY=1"));
    ensure!(holdfast_runtime::gateway::volume_at(&sockets.join("db.sock")) == Some("db"));
    drop(running);
    cluster.finish()
}
