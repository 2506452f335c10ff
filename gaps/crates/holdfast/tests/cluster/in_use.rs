//! A running guest keeps its disk, unless an operator takes it by force. The guests are real QEMU
//! processes with no operating system, and so are as idle as a guest can be.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, eventually, shell};
use holdfast_local::claim_address;
use holdfast_nbd::client::Uri;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::gateway::{replace_gateway, retain_dir};
use crate::qemu::Qemu;
use crate::support::{self, MIB, refused, spec, spec_with};

const GATEWAY: [&str; 1] = ["gateway1"];
const RECONNECT_DELAY: Duration = Duration::from_secs(60);

/// The options of a drive called `d`.
fn drive(cluster: &Cluster, gateway: &str) -> Result<String> {
    let uri = cluster.run(&format!("volume uri db --gateway {gateway}"))?;
    let (_, socket) = uri.trim().split_once("socket=").expect("it is a Unix socket");
    Ok(format!(
        "if=none,id=d,driver=nbd,server.type=unix,server.path={socket},export=db,reconnect-delay={}",
        RECONNECT_DELAY.as_secs()
    ))
}

fn guest_with_snapshot(cluster: &Cluster) -> Result<Qemu> {
    cluster.run("volume create db --size 8M")?;
    cluster.run("snapshot create db@old")?;
    let mut guest = Qemu::start(&["-drive", &drive(cluster, "gateway1")?])?;
    ensure!(guest.can("write -f -P 7")?);
    Ok(guest)
}

#[test]
fn an_idle_guest_keeps_its_disk_across_a_restart_of_its_gateway() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    refused(&mut cluster.command("volume detach db"), "in use")?;
    refused(&mut cluster.command("volume delete db --force"), "--with-snapshots")?;

    cluster.kill(&GATEWAY)?;
    refused(&mut cluster.command("volume detach db --timeout 1s"), "has not let go")?;
    cluster.start(&GATEWAY)?;
    let is_serving =
        || anyhow::Ok(support::json(&cluster, "volume show db")?["state"] == "serving");
    eventually("the detach to be refused", || Ok(is_serving()?.then_some(())))?;
    for command in
        ["snapshot rollback db@old", "volume delete db --with-snapshots", "volume detach db"]
    {
        refused(&mut cluster.command(command), "db is in use")?;
    }
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");

    // That goodbye could be a second opening's. The next is not, and outlasts a restart.
    guest.monitor("drive_del d")?;
    refused(&mut cluster.command("volume detach db"), "holdfast volume release")?;
    guest.quit()?;
    let mut guest = Qemu::start(&["-drive", &drive(&cluster, "gateway1")?])?;
    guest.monitor("drive_del d")?;
    cluster.kill(&GATEWAY)?;
    cluster.start(&GATEWAY)?;
    cluster.run("volume detach db")?;
    cluster.run("volume resize db --size +4M")?;
    assert_eq!(support::json(&cluster, "volume show db")?["size_bytes"], 12 * MIB);
    cluster.run("volume delete db --with-snapshots")?;
    cluster.finish()
}

#[test]
fn after_a_forced_rollback_a_guest_gets_errors_and_never_old_data() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    cluster.kill(&GATEWAY)?;
    cluster.run("snapshot rollback db@old --force")?;
    cluster.start(&GATEWAY)?;
    let mut restarted = Qemu::start(&["-drive", &drive(&cluster, "gateway1")?])?;
    ensure!(!guest.can("read")?, "the guest read a disk that had gone back in time");
    ensure!(restarted.can("read -P 0")?);
    cluster.finish()
}

#[test]
fn a_guest_gets_errors_at_once_when_its_disk_is_taken_by_force() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut guest = guest_with_snapshot(&cluster)?;
    cluster.run("volume attach db --force --gateway gateway2")?;
    let socket = cluster.dir().join("gateway1/db.sock");
    eventually("the news to arrive", || Ok((!socket.exists()).then_some(())))?;
    let began = Instant::now();
    ensure!(!guest.can("read")?, "the guest read a disk that another host has");
    ensure!(began.elapsed() < RECONNECT_DELAY / 2, "the guest waited for its gateway to return");
    cluster.finish()
}

/// QEMU takes a missing socket for a gateway that is restarting.
#[test]
fn a_guest_gets_errors_if_its_disk_is_taken_while_it_has_no_connection() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut guest = guest_with_snapshot(&cluster)?;
    let socket = cluster.dir().join("gateway1/db.sock");
    cluster.kill(&GATEWAY)?;
    cluster.run("volume attach db --force --gateway gateway2")?;
    for _ in 0..2 {
        cluster.start(&GATEWAY)?;
        let began = Instant::now();
        ensure!(!guest.can("read")?, "the guest read a disk that another host has");
        ensure!(began.elapsed() < RECONNECT_DELAY / 2, "the guest waited for its gateway");
        let uri = format!("nbd+unix:///db?socket={}", socket.display()).parse()?;
        ensure!(support::connect(&uri).is_err(), "a stranger was offered a volume that has left");
        cluster.kill(&GATEWAY)?;
    }

    cluster.start(&GATEWAY)?;
    ensure!(!guest.can("read")?);
    cluster.run("volume detach db")?;
    let mut restarted = Qemu::start(&["-drive", &drive(&cluster, "gateway1")?])?;
    ensure!(restarted.can("read -P 7")? && !guest.can("read")?);
    cluster.kill(&GATEWAY)?;
    cluster.start(&GATEWAY)?;
    cluster.run("volume uri db")?;
    cluster.run("volume delete db --with-snapshots --force")?;
    let began = Instant::now();
    ensure!(!guest.can("read")? && began.elapsed() < RECONNECT_DELAY / 2);
    drop((guest, restarted));
    eventually("the sockets to go", || Ok((!socket.exists()).then_some(())))?;
    cluster.finish()
}

/// No note tells of these: one has lost its note with the shared memory, and one came over TCP.
#[test]
fn unknown_guests_get_errors_if_their_disks_are_taken_while_they_have_no_connection() -> Result<()>
{
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let address = claim_address()?;
    let options = format!("--lanes 2 --nbd-plain --nbd-listen {address}");
    let gateway = replace_gateway(&mut cluster, &options)?;
    let over_tcp = |name: &str| {
        let (port, delay) = (address.port(), RECONNECT_DELAY.as_secs());
        let server = format!("server.type=inet,server.host=127.0.0.1,server.port={port}");
        let drive =
            format!("if=none,id=d,driver=nbd,{server},export={name},reconnect-delay={delay}");
        Qemu::start(&["-drive", &drive])
    };
    let mut guests = vec![guest_with_snapshot(&cluster)?];
    guests.push(over_tcp(&cluster.volume("remote", "--size 8M")?.export)?);
    let bare = over_tcp("remote").err().context("a bare name was accepted")?;
    ensure!(format!("{bare:#}").contains("full name"), "it says: {bare:#}");
    drop(gateway);
    cluster.run("volume attach remote --force --gateway gateway2")?;
    let assert_told = |guest: &mut Qemu| {
        let began = Instant::now();
        ensure!(!guest.can("read")?, "the guest read a disk that another host has");
        ensure!(began.elapsed() < RECONNECT_DELAY / 2, "the guest waited for its gateway");
        Ok(())
    };
    let gateway = replace_gateway(&mut cluster, &options)?;
    guests[1..].iter_mut().try_for_each(assert_told)?;
    drop(gateway);
    std::fs::remove_dir_all(retain_dir(&cluster)?)?;
    cluster.run("volume attach db --force --gateway gateway2")?;
    for _ in 0..2 {
        let _gateway = replace_gateway(&mut cluster, &options)?;
        guests.iter_mut().try_for_each(assert_told)?;
    }
    cluster.start(&GATEWAY)?;
    cluster.finish()
}

#[test]
fn a_guest_gets_errors_once_its_gateways_memory_has_been_lost() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    cluster.kill(&GATEWAY)?;
    std::fs::remove_dir_all(retain_dir(&cluster)?)?;
    cluster.start(&GATEWAY)?;
    let mut restarted = Qemu::start(&["-drive", &drive(&cluster, "gateway1")?])?;
    ensure!(!guest.can("read")?, "the guest was not told that it may have lost writes");
    ensure!(restarted.can("read -P 7")?);
    cluster.finish()
}

#[test]
fn a_gateway_without_descriptors_forgets_no_guest() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    cluster.kill(&GATEWAY)?;
    cluster.run("snapshot rollback db@old --force")?;
    cluster.start(&GATEWAY)?;
    cluster.run("volume uri db")?;
    let pid = cluster.process("gateway1")?.pid.context("it is not running")?;
    let gateway = Pid::from_raw(pid);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // Not 0, because the kernel refuses to poll more descriptors than the limit, and each lane has one.
    let limit = 6;
    let usual = prlimit(gateway, Resource::Nofile, Rlimit { current: Some(limit), maximum })?;
    let is_taken = |fd| std::fs::read_link(format!("/proc/{pid}/fd/{fd}")).is_ok();
    ensure!((0..limit).all(is_taken), "the gateway has a descriptor to spare");
    // It looks for guests that have ended once in each second.
    std::thread::sleep(Duration::from_secs(3));
    prlimit(gateway, Resource::Nofile, usual)?;
    ensure!(!guest.can("read")?, "the guest read a disk that had gone back in time");
    cluster.finish()
}

/// The guest's firmware starts the disk, and the gateway has no descriptor left for its memory.
#[test]
fn a_guest_keeps_its_disk_although_its_gateway_has_had_to_close_its_connection() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create db --size 8M")?;
    let disk = cluster.run("volume qemu-args db --vhost-user")?;
    let line = format!(
        "-S -machine pc,memory-backend=m -object memory-backend-memfd,id=m,size=128M,share=on {disk}"
    );
    let mut guest = Qemu::start(&Vec::from_iter(line.split_whitespace()))?;
    let gateway = Pid::from_raw(cluster.process("gateway1")?.pid.context("it is not running")?);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let usual = prlimit(gateway, Resource::Nofile, Rlimit { current: Some(6), maximum })?;
    guest.monitor("cont")?;
    eventually("the connection to be closed", || {
        let log = std::fs::read_to_string(cluster.dir().join("logs/gateway1.log"))?;
        Ok(log.contains("closing a vhost-user connection").then_some(()))
    })?;
    refused(&mut cluster.command("volume detach db"), "db is in use")?;
    prlimit(gateway, Resource::Nofile, usual)?;
    drop(guest);
    cluster.run("volume detach db")?;
    cluster.finish()
}

#[test]
fn a_guest_that_once_migrated_takes_no_other_guests_disk() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut guest = guest_with_snapshot(&cluster)?;
    let state = cluster.dir().join("guest-memory").display().to_string();
    let mut source = Qemu::start(&[])?;
    source.monitor(&format!(r#"migrate "exec:cat >{state}""#))?;
    let has = |qemu: &mut Qemu, query, word| {
        anyhow::Ok(qemu.monitor(query)?.contains(word).then_some(()))
    };
    eventually("the departure", || has(&mut source, "info migrate", "completed"))?;
    let mut migrated = Qemu::start(&["-incoming", &format!("exec:cat {state}")])?;
    eventually("the arrival", || has(&mut migrated, "info status", "running"))?;

    let said = migrated.monitor(&format!("drive_add 0 {}", drive(&cluster, "gateway2")?))?;
    ensure!(said.contains("in use by another guest"), "a second guest has the disk: {said}");
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");
    cluster.finish()
}

#[test]
fn a_second_gateway_of_the_same_name_starts_only_when_the_first_has_gone() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    let dir = cluster.dir().display().to_string();
    let memory = tempfile::tempdir_in("/dev/shm")?;
    let kept = memory.path().display();
    let start = format!("gateway --name gateway1 --socket-dir {dir}/twin --retain-dir {kept}");
    let mut twin = shell::Running::start(&mut cluster.command(&start))?;
    eventually("the twin to give up, or to win", || {
        Ok((twin.has_ended()? || !guest.can("write -f -P 7")?).then_some(()))
    })?;
    assert_eq!(twin.exit_code()?, Some(78));
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");

    cluster.kill(&GATEWAY)?;
    let rebooted = shell::Running::start(&mut cluster.command(&start))?;
    let socket = cluster.dir().join("twin/db.sock");
    eventually("the volume to be served", || Ok(socket.exists().then_some(())))?;

    drop(rebooted);
    cluster.start(&GATEWAY)?;
    let mut restarted = Qemu::start(&["-drive", &drive(&cluster, "gateway1")?])?;
    ensure!(!guest.can("read")?, "the guest goes on with a disk that another machine has had");
    ensure!(restarted.can("read -P 7")?);
    cluster.finish()
}

#[test]
fn an_idle_guest_over_tcp_keeps_its_disk_when_a_tool_has_looked_at_it() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let name = cluster.volume("db", "--size 8M")?.export;
    let server = format!("server.type=inet,server.host=127.0.0.1,server.port={}", address.port());
    let drive = format!("if=none,id=d,driver=nbd,{server},export={name},reconnect-delay=60");
    let mut guest = Qemu::start(&["-drive", &drive])?;
    ensure!(guest.can("write -f -P 7")?);
    ensure!(support::connect(&format!("nbd://{address}/{name}").parse()?).is_err());
    refused(&mut cluster.command("volume delete db"), "in use")?;
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");
    guest.monitor("drive_del d")?;
    cluster.run("volume delete db")?;
    cluster.finish()
}

fn release_as_advised(cluster: &Cluster) -> Result<()> {
    let id = support::json(cluster, "volume show db")?["attachments"][0]["id"].take();
    let release = format!("volume release {}", id.as_str().context("it has no attachment")?);
    refused(&mut cluster.command("volume delete db"), &release)?;
    cluster.run(&release)?;
    cluster.run("volume delete db").map(drop)
}

#[test]
fn tcp_tools_that_say_goodbye_leave_nothing_to_release() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let uri = format!("nbd://{address}/{}", cluster.volume("db", "--size 8M")?.export);
    let tools = r#"for _ in 1 2 3 4 5; do
        qemu-io -f raw -c 'write 0 4k' "$1"; qemu-img info "$1"; nbdinfo "$1"; nbdcopy "$1" null:
    done"#;
    shell::script(tools, [uri])?;
    cluster.run("volume delete db")?;
    cluster.finish()
}

/// Ends the connection of a client of `db` without a goodbye.
fn after_a_lost_connection(
    is_reset: bool,
    check: impl FnOnce(&Cluster, &Uri) -> Result<()>,
) -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    cluster.run("volume create db --size 8M")?;
    let name = cluster.run("volume uri db")?.trim().parse::<Uri>()?.export;
    let uri = format!("nbd://{address}/{name}").parse()?;
    let client = support::connect(&uri)?;
    refused(&mut cluster.command("volume detach db"), "in use")?;
    rustix::net::sockopt::set_socket_linger(&client, is_reset.then_some(Duration::ZERO))?;
    drop(client);
    check(&cluster, &uri)
}

#[test]
fn a_tcp_client_keeps_its_disk_when_its_connection_is_reset() -> Result<()> {
    after_a_lost_connection(true, |cluster, uri| {
        refused(&mut cluster.command("volume delete db"), "in use")?;
        assert_eq!(support::json(cluster, "volume show db")?["has_remote_clients"], true);
        let mut client = support::connect(uri)?;
        client.flush()?;
        client.disconnect();
        // That may have been another client.
        release_as_advised(cluster)
    })
}

/// The gateway sees the same when a client is killed.
#[test]
fn a_proxy_that_closes_a_connection_does_not_pass_for_its_client() -> Result<()> {
    after_a_lost_connection(false, |cluster, _| {
        refused(&mut cluster.command("volume detach db"), "in use")?;
        release_as_advised(cluster)
    })
}

/// The gateway finds the goodbye and the end of the connection at the same moment.
#[test]
fn a_goodbye_is_heard_although_its_client_has_hung_up() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("volume create db --size 8M")?;
    // It would wait for a last flush of any other disk.
    let mut guest = Qemu::start(&["-drive", &(drive(&cluster, "gateway1")? + ",read-only=on")])?;
    cluster.freeze(&GATEWAY)?;
    guest.monitor("drive_del d")?;
    cluster.start(&GATEWAY)?;
    cluster.run("volume detach db")?;
    cluster.finish()
}
