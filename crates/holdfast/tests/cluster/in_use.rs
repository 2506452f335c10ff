//! A running guest keeps its disk, unless an operator takes it by force. The guests are real QEMU
//! processes with no operating system, and so are as idle as a guest can be.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_campaign::{Cluster, eventually, shell};
use holdfast_nbd::client::Uri;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::gateway::{replace_gateway, retain_dir};
use crate::support::{self, MIB, refused, spec, spec_with};

const GATEWAY: [&str; 1] = ["gateway1"];
const RECONNECT_DELAY: Duration = Duration::from_secs(60);

/// It is driven through its machine protocol, and killed when this is dropped.
pub struct Qemu {
    process: Child,
    output: BufReader<ChildStdout>,
}

/// The options of a drive called `d`.
fn drive(cluster: &Cluster, gateway: &str) -> Result<String> {
    let uri = cluster.run(&format!("volume uri db --gateway {gateway}"))?;
    let (_, socket) = uri.trim().split_once("socket=").expect("it is a Unix socket");
    Ok(format!(
        "if=none,id=d,driver=nbd,server.type=unix,server.path={socket},export=db,reconnect-delay={}",
        RECONNECT_DELAY.as_secs()
    ))
}

impl Qemu {
    pub fn start(arguments: &[&str]) -> Result<Self> {
        let mut process = Command::new("qemu-system-x86_64")
            .args("-machine none -display none -nodefaults -qmp stdio".split(' '))
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut qemu = Self { process, output };
        qemu.execute(&json!({"execute": "qmp_capabilities"}))?;
        Ok(qemu)
    }

    /// Returns all that it printed, up to its answer.
    fn execute(&mut self, command: &Value) -> Result<String> {
        writeln!(self.process.stdin.as_mut().expect("it is piped"), "{command}")?;
        let mut printed = String::new();
        while !printed.contains(r#"{"return""#) {
            if self.output.read_line(&mut printed)? == 0 || printed.contains(r#"{"error""#) {
                bail!("{command} failed: {printed}");
            }
        }
        Ok(printed)
    }

    pub fn monitor(&mut self, line: &str) -> Result<String> {
        let arguments = json!({"command-line": line});
        self.execute(&json!({"execute": "human-monitor-command", "arguments": arguments}))
    }

    /// Whether a command of `qemu-io` on the first block succeeds.
    pub fn can(&mut self, command: &str) -> Result<bool> {
        let printed = self.monitor(&format!(r#"qemu-io d "{command} 0 4k""#))?;
        ensure!(printed.contains("4096/4096") || printed.contains("failed"), "it says: {printed}");
        Ok(!printed.contains("failed"))
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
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

/// No note tells of these: one has lost its note with the shared memory, and two came over TCP.
#[test]
fn unknown_guests_get_errors_if_their_disks_are_taken_while_they_have_no_connection() -> Result<()>
{
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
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
    for volume in ["full", "bare"] {
        cluster.run(&format!("volume create {volume} --size 8M"))?;
        let uri = cluster.run(&format!("volume uri {volume} --gateway gateway1"))?;
        let full = uri.trim().parse::<Uri>()?.export;
        guests.push(over_tcp(if volume == "bare" { volume } else { &full })?);
    }
    drop(gateway);
    for volume in ["full", "bare"] {
        cluster.run(&format!("volume attach {volume} --force --gateway gateway2"))?;
    }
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
        guests[..2].iter_mut().try_for_each(assert_told)?;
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

    migrated.monitor(&format!("drive_add 0 {}", drive(&cluster, "gateway2")?))?;
    ensure!(!migrated.can("write -P 9")?, "a second guest wrote");
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");
    cluster.finish()
}

#[test]
fn a_second_gateway_of_the_same_name_starts_only_when_the_first_has_gone() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let mut guest = guest_with_snapshot(&cluster)?;
    let dir = cluster.dir().display().to_string();
    let start = format!("gateway --name gateway1 --socket-dir {dir}/twin --retain-dir {dir}/kept");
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
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    cluster.run("volume create db --size 8M")?;
    cluster.run("volume uri db")?;
    let server = format!("server.type=inet,server.host=127.0.0.1,server.port={}", address.port());
    let drive = format!("if=none,id=d,driver=nbd,{server},export=db,reconnect-delay=60");
    let mut guest = Qemu::start(&["-drive", &drive])?;
    ensure!(guest.can("write -f -P 7")?);
    for _ in 0..2 {
        support::connect(&format!("nbd://{address}/db").parse()?)?.disconnect();
    }
    refused(&mut cluster.command("volume delete db"), "in use")?;
    ensure!(guest.can("read -P 7")?, "the guest lost its disk");
    guest.monitor("drive_del d")?;
    cluster.run("volume delete db")?;
    Ok(())
}

/// Ends the connection of a client of `db` without a goodbye.
fn after_a_lost_connection(
    is_reset: bool,
    check: impl FnOnce(&Cluster, &Uri) -> Result<()>,
) -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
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
        eventually("the client to have left", || Ok(cluster.run("volume delete db").ok()))?;
        Ok(())
    })
}

/// The gateway sees the same when a client is killed.
#[test]
#[should_panic(expected = "an idle guest passes for gone")]
fn known_bug_a_proxy_that_closes_a_connection_passes_for_its_client() {
    let check = |cluster: &Cluster, _: &Uri| {
        assert!(cluster.run("volume detach db").is_err(), "an idle guest passes for gone");
        Ok(())
    };
    after_a_lost_connection(false, check).unwrap();
}
