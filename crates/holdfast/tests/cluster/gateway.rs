//! The gateway as a process: starting, stopping, TCP, scarce memory, and clients that hang up.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::{sleep, spawn};
use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::shell::{self, Cleanup, Running};
use holdfast_campaign::{Cluster, PATIENCE, Role, eventually};
use holdfast_local::claim_address;
use holdfast_nbd::client::{Answer, Client};
use holdfast_nbd::{Command, Errno, client};
use rustix::io::ioctl_fionread;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    BLOCK, MIB, await_reload, connect, expect_at, is_root, noise, refused, save, spec,
};

const GATEWAY: [&str; 1] = ["gateway1"];

fn config_path(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("config/gateway1.toml")
}

pub fn retain_dir(cluster: &Cluster) -> Result<PathBuf> {
    let config: toml::Table = fs::read_to_string(config_path(cluster))?.parse()?;
    Ok(config["retain-dir"].as_str().expect("it is a path").into())
}

fn retained_files(dir: &Path) -> Result<usize> {
    Ok(shell::script(r#"find "$1" -name '*.retained'"#, [dir])?.lines().count())
}

/// Replaces the cluster's gateway with one that has these further options.
pub fn replace_gateway(cluster: &mut Cluster, options: &str) -> Result<Running> {
    cluster.kill(&GATEWAY)?;
    let config = config_path(cluster);
    Running::start(
        &mut cluster.command(&format!("gateway --config {} {options}", config.display())),
    )
}

/// Drives that flush at once leave little to retain, but a deep queue always leaves some.
fn write_in_one_burst(disk: &mut Client, data: &[u8]) -> Result<()> {
    for (offset, block) in (0..).step_by(BLOCK).zip(data.chunks(BLOCK)) {
        disk.submit(offset, Command::Write { offset, data: block.to_vec().into(), fua: false });
    }
    while disk.in_flight() > 0 {
        assert!(disk.wait(PATIENCE)?.is_some_and(|completion| completion.result.is_ok()));
    }
    Ok(())
}

#[test]
fn it_stops_cleanly_and_an_early_guest_waits_for_its_successor() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, 4 * MIB));
    let (mut disk, retained) = (connect(&uri)?, retain_dir(&cluster)?);
    eventually("a retained write", || {
        write_in_one_burst(&mut disk, &data)?;
        Ok((retained_files(&retained)? == 1).then_some(()))
    })?;
    disk.flush()?;
    let twin = format!("gateway --config {}", config_path(&cluster).display());
    refused(&mut cluster.command(&twin), "another gateway is using")?;
    cluster.stop(&GATEWAY)?;
    assert_eq!(retained_files(&retained)?, 0);

    let managers = cluster.having(Role::Manager)?;
    cluster.freeze(&managers)?;
    let _successor = Running::start(&mut cluster.command(&twin))?;
    let client::Address::Unix(socket) = uri.address.clone() else { unreachable!() };
    eventually("the socket", || Ok(UnixStream::connect(&socket).ok()))?;
    let guest = spawn(move || expect_at(&mut connect(&uri)?, 0, &data));
    sleep(Duration::from_millis(500));
    assert!(!guest.is_finished());
    cluster.start(&managers)?;
    guest.join().expect("the guest does not panic")?;
    cluster.finish()
}

#[test]
fn a_volume_whose_retained_file_has_gone_fails_and_no_other_does() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, 4 * MIB));
    let (mut disk, retained) = (connect(&uri)?, retain_dir(&cluster)?);
    eventually("a retained write", || {
        write_in_one_burst(&mut disk, &data)?;
        Ok((retained_files(&retained)? == 1).then_some(()))
    })?;
    shell::script(r#"find "$1" -name '*.retained' -delete"#, [&retained])?;
    let other = cluster.volume("other", "--size 64M")?;
    write_in_one_burst(&mut connect(&other)?, &data)?;
    cluster.kill(&GATEWAY)?;
    cluster.start(&GATEWAY)?;
    expect_at(&mut eventually("the socket", || Ok(connect(&other).ok()))?, 0, &data)?;
    assert!(connect(&uri)?.flush().is_err(), "a flush hides the loss");
    eventually("the operator to be told", || {
        Ok(cluster.run("volume show disk")?.contains("has been removed").then_some(()))
    })?;
    cluster.run("volume detach disk --force")?;
    cluster.run("volume attach disk")?;
    let mut restarted = std::process::Command::new("qemu-io");
    shell::run(restarted.args(["-f", "raw", "-c", "write 0 4k", "-c", "flush", &uri.to_string()]))?;
    cluster.finish()
}

/// `local power-cut` spares the memory's identity, so that to the managers the gateway has merely
/// restarted. After a real cut it has another memory and another boot, and needs a new tenure.
#[test]
fn a_hypervisor_that_has_really_rebooted_serves_all_that_was_saved() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 64M")?;
    let (mut disk, mut running) = (connect(&uri)?, None);
    for boot in [1, 2] {
        let data = noise(boot, 4 * MIB);
        save(&mut disk, &data)?;
        disk.write(data.len() as u64, noise(0, MIB))?;
        drop(running.take());
        if boot == 1 { cluster.cut_power(&GATEWAY, boot) } else { cluster.cut_everything(boot) }?;
        fs::remove_dir_all(retain_dir(&cluster)?)?;
        // The hypervisor is up first, and so has to wait for a cluster that can record its start.
        running = Some(replace_gateway(&mut cluster, &format!("--simulated-boot {boot}"))?);
        for role in [Role::Etcd, Role::Manager, Role::Server] {
            cluster.start(&cluster.having(role)?)?;
        }
        disk = eventually("the socket", || Ok(connect(&uri).ok()))?;
        expect_at(&mut disk, 0, &data)?;
    }
    save(&mut disk, &noise(3, MIB))?;
    cluster.run("snapshot create disk@after")?;
    cluster.finish()
}

#[test]
fn over_tcp_every_lane_is_reached_and_nothing_depends_on_the_gateways_memory() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway =
        replace_gateway(&mut cluster, &format!("--lanes 3 --nbd-plain --nbd-listen {address}"))?;
    for seed in 0..3 {
        let local = cluster.volume(&format!("disk{seed}"), "--size 64M")?;
        let mut remote = connect(&format!("nbd://{address}/{}", local.export).parse()?)?;
        let data = noise(seed, 4 * MIB);
        write_in_one_burst(&mut remote, &data)?;
        expect_at(&mut connect(&local)?, 0, &data)?;
    }
    assert_eq!(retained_files(&retain_dir(&cluster)?)?, 0);
    let stranger = Client::connect(&format!("nbd://{address}/nothing").parse()?);
    assert!(matches!(stranger, Err(client::Error::Refused(_))));
    cluster.finish()
}

/// The first client reads nothing, so the answer to its write stays in the gateway's kernel. Were the
/// gateway to die, that client would send the write again, so nobody may see or overwrite it yet.
#[test]
fn over_tcp_a_request_waits_until_the_last_answer_for_its_block_has_arrived() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let local = cluster.volume("disk", "--size 64M")?;
    save(&mut connect(&local)?, &noise(0, MIB))?;
    let mut first = connect(&format!("nbd://{address}/{}", local.export).parse()?)?;
    let mut second = connect(&local)?;
    let write = |seed| Command::Write { offset: 0, data: noise(seed, BLOCK).into(), fua: true };
    rustix::net::sockopt::set_socket_recv_buffer_size(&first, BLOCK)?;
    first.submit(0, Command::Read { offset: BLOCK as u64, length: 256 << 10 });
    first.send()?;
    eventually("the read's answer to begin", || Ok((ioctl_fionread(&first)? > 0).then_some(())))?;
    first.submit(1, write(1));
    first.send()?;
    // Until that write has begun, reads of its block are answered with the older data.
    let old = noise(0, MIB).into_iter().take(BLOCK).collect::<Vec<_>>();
    eventually("a read to be held up", || {
        second.submit(0, Command::Read { offset: 0, length: BLOCK as u32 });
        let Some(answer) = second.wait(Duration::from_secs(1))? else { return Ok(Some(())) };
        assert!(matches!(answer.result, Ok(Answer::Data(data)) if data == old), "it saw the write");
        Ok(None)
    })?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&first, MIB)?;
    assert!(first.wait(PATIENCE)?.is_some() && first.wait(PATIENCE)?.is_some());
    assert!(second.wait(PATIENCE)?.is_some());
    cluster.finish()
}

/// To the gateway, a write that the network has held back is just one that is sent late. So a client has no
/// successor while its connection lives.
#[test]
fn over_tcp_an_earlier_client_cannot_write_over_its_successor() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let (local, data) = (cluster.volume("disk", "--size 64M")?, noise(1, BLOCK));
    let remote = format!("nbd://{address}/{}", local.export).parse()?;
    let mut earlier = connect(&remote)?;
    save(&mut earlier, &noise(2, BLOCK))?;
    assert!(matches!(Client::connect(&remote), Err(client::Error::Refused(_))));
    assert!(connect(&local)?.write(0, data.clone()).is_err());
    expect_at(&mut earlier, 0, &noise(2, BLOCK))?;
    drop(earlier);
    let mut successor = connect(&remote)?;
    save(&mut successor, &data)?;
    expect_at(&mut connect(&local)?, 0, &data)?;
    cluster.finish()
}

/// An idle QEMU does not redial.
#[test]
fn over_tcp_no_second_client_passes_for_an_idle_one_after_a_reload() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let (local, data) = (cluster.volume("disk", "--size 8M")?, noise(1, BLOCK));
    let remote = format!("nbd://{address}/{}", local.export).parse()?;
    let mut first = connect(&remote)?;
    save(&mut first, &data)?;
    for _ in 0..2 {
        await_reload(&local, || gateway.signal(Signal::HUP))?;
        connect(&local)?.flush()?;
        let second = Client::connect(&remote);
        assert!(matches!(second, Err(client::Error::Refused(_))), "a second client is let in");
    }
    expect_at(&mut first, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_volume_that_came_while_descriptors_were_short_gets_its_sockets_later() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let gateway = cluster.process("gateway1")?.pid.expect("it runs").to_string();
    let mut first = connect(&cluster.volume("first", "--size 8M")?)?;
    first.flush()?;
    let limit = |most: &str| {
        shell::script(r#"prlimit --pid "$1" --nofile="$2":"#, [gateway.as_str(), most])
    };
    // Any lower, and `poll` could refuse the descriptors that it has.
    let is_free = |it: &u32| fs::read_link(format!("/proc/{gateway}/fd/{it}")).is_err();
    limit(&(0..).find(is_free).expect("it has only so many").to_string())?;
    cluster.run("volume create disk --size 8M")?;
    refused(&mut cluster.command("volume uri disk"), "cannot make its socket")?;
    limit("1024")?;
    let uri = eventually("the sockets", || cluster.run("volume uri disk").map(Some))?;
    save(&mut connect(&uri.trim().parse()?)?, &noise(1, BLOCK))?;
    cluster.finish()
}

#[test]
fn over_tcp_a_client_from_before_a_rollback_gets_errors_and_disturbs_nobody() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let dial = |name: &str| connect(&format!("nbd://{address}/{name}").parse()?);
    let old = cluster.volume("disk", "--size 8M")?.export;
    cluster.run("snapshot create disk@blank")?;
    let mut before = dial(&old)?;
    save(&mut before, &noise(1, BLOCK))?;
    cluster.run("snapshot rollback disk@blank --force")?;
    let new: client::Uri = cluster.run("volume uri disk")?.trim().parse()?;
    let mut after = dial(&new.export)?;
    expect_at(&mut after, 0, &[0; BLOCK])?;
    let read = dial(&old)?.read(0, 512);
    assert!(matches!(read, Err(client::Error::Failed(it)) if it.errno == Errno::Io));
    assert!(dial("disk").is_err());
    expect_at(&mut after, 0, &[0; BLOCK])?;
    cluster.finish()
}

/// QEMU aborts if it reconnects to a disk that has shrunk.
#[test]
fn a_client_of_a_deleted_volume_is_not_told_the_size_of_a_smaller_namesake() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let over_tcp = |name: &str| format!("nbd://{address}/{name}").parse::<client::Uri>();
    let old = cluster.volume("disk", "--size 64M")?;
    let bare: client::Uri =
        cluster.run("volume uri disk")?.trim().replace(&old.export, "disk").parse()?;
    connect(&over_tcp(&old.export)?)?.flush()?;
    let mut guest = connect(&old)?;
    guest.flush()?;
    cluster.run("volume delete disk --force")?;
    let new = cluster.volume("disk", "--size 8M")?;
    // The second bare name meets the bar that the first has earned.
    for uri in [&old, &bare, &bare, &over_tcp(&old.export)?] {
        let mut deposed = connect(uri)?;
        assert!(deposed.info().size >= 64 * MIB as u64, "{uri:?}");
        let read = deposed.read(60 * MIB as u64, 512);
        assert!(matches!(read, Err(client::Error::Failed(it)) if it.errno == Errno::Io));
    }
    for uri in [&new, &over_tcp(&new.export)?] {
        assert_eq!(connect(uri)?.info().size, 8 * MIB as u64);
    }
    cluster.finish()
}

/// Nothing in the name says which disk its client has had.
#[test]
fn a_bare_name_over_plain_tcp_is_refused() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    cluster.volume("disk", "--size 8M")?;
    let bare = Client::connect(&format!("nbd://{address}/disk").parse()?);
    assert!(matches!(bare, Err(client::Error::Refused(why)) if why.contains("volume uri")));
    cluster.run("volume delete disk")?;
    cluster.finish()
}

#[test]
fn it_does_not_start_with_its_retained_writes_on_a_disk() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.kill(&GATEWAY)?;
    let start = format!("gateway --config {} --retain-dir", config_path(&cluster).display());
    let on_disk = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    if shell::script(r#"stat -fc %T "$1""#, [on_disk.path()])?.trim() != "tmpfs" {
        refused(cluster.command(&start).arg(on_disk.path()), "on a tmpfs")?;
    }
    cluster.finish()
}

/// Nothing tells the next gateway whether this process had finished with what it had open.
#[test]
fn a_program_whose_gateway_died_gets_new_disks_by_their_new_addresses_alone() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let make = |cluster: &Cluster| {
        let volume = cluster.volume("disk", "--size 8M")?;
        cluster.run("snapshot create disk@s")?;
        anyhow::Ok([volume, cluster.run("volume uri disk@s")?.trim().parse()?])
    };
    let old = make(&cluster)?;
    let _open = [connect(&old[0])?, connect(&old[1])?];
    cluster.kill(&GATEWAY)?;
    cluster.start(&GATEWAY)?;
    cluster.run("volume delete disk --with-snapshots")?;
    for ((new, mut old), bare) in make(&cluster)?.iter().zip(old).zip(["disk", "disk@s"]) {
        expect_at(&mut connect(new)?, 0, &[0; BLOCK])?;
        for name in [old.export.clone(), bare.to_owned()] {
            old.export = name;
            assert!(connect(&old)?.read(0, 512).is_err(), "{} is another disk", old.export);
        }
    }
    cluster.finish()
}

#[test]
fn a_log_that_is_blocked_closed_or_full_holds_up_no_guest() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.kill(&GATEWAY)?;
    let (_unread, mut blocked) = UnixStream::pair()?;
    blocked.set_nonblocking(true)?;
    while blocked.write(&[0; BLOCK]).is_ok() {}
    blocked.set_nonblocking(false)?;
    let full = fs::File::options().write(true).open("/dev/full")?;
    let logs: [Stdio; 3] = [OwnedFd::from(blocked).into(), std::io::pipe()?.1.into(), full.into()];
    let start = format!("gateway --config {}", config_path(&cluster).display());
    for (number, log) in logs.into_iter().enumerate() {
        let _gateway = Running::start(cluster.command(&start).stderr(log))?;
        let uri = cluster.volume(&format!("disk{number}"), "--size 1M")?;
        save(&mut connect(&uri)?, &noise(1, BLOCK))?;
    }
    cluster.finish()
}

#[test]
fn full_shared_memory_only_slows_writes() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, 16 * MIB));
    let scarce = cluster.dir().join("scarce");
    shell::script(r#"mkdir "$1"; mount -t tmpfs -o size=100k none "$1""#, [&scarce])?;
    let unmount = Cleanup::new(r#"umount --lazy "$1""#, [&scarce])?;
    // Without a reboot, this process could be a guest whose writes were in the old memory.
    let options = format!("--simulated-boot 1 --retain-dir {}", scarce.display());
    let gateway = replace_gateway(&mut cluster, &options)?;
    let mut disk = eventually("the gateway", || connect(&uri).map(Some))?;
    write_in_one_burst(&mut disk, &data)?;
    cluster.cut_servers(1)?;
    cluster.start(&cluster.having(Role::Server)?)?;
    expect_at(&mut disk, 0, &data)?;
    drop((gateway, unmount));
    cluster.finish()
}

/// The gateway finds the dead connection's requests and its end at the same moment, as it would
/// after holding a flood back. Taking them could put them on top of the client's next writes.
#[test]
fn nothing_is_taken_from_a_client_that_has_hung_up() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, BLOCK));
    let (mut doomed, mut survivor) = (connect(&uri)?, connect(&uri)?);
    save(&mut doomed, &data)?;
    cluster.freeze(&GATEWAY)?;
    doomed.submit(1, Command::Write { offset: 0, data: noise(2, BLOCK).into(), fua: false });
    assert!(doomed.send()?);
    drop(doomed);
    cluster.start(&GATEWAY)?;
    expect_at(&mut survivor, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_volume_grows_and_is_detached_under_its_client() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 1M")?, noise(1, BLOCK));
    let mut disk = connect(&uri)?;
    let refusal = disk.write(MIB as u64, data.clone());
    assert!(matches!(refusal, Err(client::Error::Failed(why)) if why.errno == Errno::NoSpace));
    cluster.run("volume resize disk --size 2M")?;
    eventually("the growth", || Ok(disk.write(MIB as u64, data.clone()).ok()))?;
    disk.flush()?;

    cluster.run("volume detach disk --force")?;
    eventually("the end", || Ok(Client::connect(&uri).err()))?;
    assert!(disk.flush().is_err());
    cluster.run("volume uri disk")?;
    assert!(connect(&uri)?.flush().is_err(), "it goes on with a disk that was taken from it");
    let copy = cluster.dir().join("copy");
    shell::script(r#"nbdcopy "$1" "$2""#, [uri.to_string(), copy.display().to_string()])?;
    assert!(fs::read(copy)?[MIB..][..BLOCK] == data);
    cluster.finish()
}

/// The file is a pipe, so the signal comes while the process is reading it.
#[test]
fn sighup_does_not_end_a_gateway_or_a_server_that_is_still_starting() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let config = folder.path().join("config.toml");
    shell::script(r#"mkfifo "$1""#, [&config])?;
    for role in ["gateway", "server"] {
        let mut command = std::process::Command::new(spec().program);
        let mut process = command.args([role, "--config"]).arg(&config).spawn()?;
        let mut pipe = fs::File::create(&config)?;
        kill_process(Pid::from_child(&process), Signal::HUP)?;
        let written = pipe.write_all(b"no setting");
        drop(pipe);
        let status = process.wait()?;
        assert_eq!(status.code(), Some(1), "the {role} ended with {status}");
        written?;
    }
    Ok(())
}

#[test]
fn a_local_gateway_takes_sighup_as_soon_as_its_pid_is_known() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 16M")?;
    let pid_file = cluster.dir().join("run/gateway1.pid");
    for round in 0..5 {
        cluster.kill(&GATEWAY)?;
        fs::write(&pid_file, "")?;
        let pid_file = pid_file.clone();
        let signaller = spawn(move || {
            let read = || fs::read_to_string(&pid_file).ok()?.split_once(' ')?.0.parse().ok();
            let pid = std::iter::repeat_with(read).flatten().find_map(Pid::from_raw);
            kill_process(pid.expect("the search has no end"), Signal::HUP)
        });
        cluster.start(&GATEWAY)?;
        signaller.join().expect("it does not panic")?;
        eventually("service", || save(&mut connect(&uri)?, &noise(round, BLOCK)).map(Some))?;
    }
    cluster.finish()
}
