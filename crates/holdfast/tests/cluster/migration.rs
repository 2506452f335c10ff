//! Volumes and guests that move between two gateways.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_campaign::guests::migrations::{self, Plan, Trouble};
use holdfast_campaign::guests::{Frontend, Image, Machine};
use holdfast_campaign::shell::{self, Cleanup, Running};
use holdfast_campaign::{Cluster, PATIENCE, Role, eventually};
use holdfast_nbd::client::Client;

use crate::in_use::Qemu;
use crate::support::{
    BLOCK, MIB, connect, expect_at, is_root, json, noise, refused, save, spec, spec_with,
};

fn image() -> Result<Image> {
    Image::beside(&spec().program)
}

fn open_at(cluster: &Cluster, gateway: usize) -> Result<Client> {
    connect(&cluster.run(&format!("volume uri disk --gateway gateway{gateway}"))?.trim().parse()?)
}

fn await_owner(cluster: &Cluster, gateway: usize) -> Result<()> {
    let owner = || anyhow::Ok(json(cluster, "volume show disk")?["gateway"].take());
    eventually("the volume to move", || Ok((owner()? == format!("gateway{gateway}")).then_some(())))
}

/// With `--no-capture`, it says how long the first write at each destination took.
#[test]
fn both_ends_are_connected_and_the_first_write_takes_the_volume() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 64M")?;
    let (mut source, mut waits) = (open_at(&cluster, 1)?, Vec::new());
    for round in 0..20 {
        let mut destination = open_at(&cluster, 2 - round as usize % 2)?;
        let data = noise(round, 2 * MIB);
        source.write(0, data.clone())?;
        ensure!(destination.read(512, (2 * MIB - 512) as u32)? == data[512..], "a stale read");
        ensure!(
            destination.block_status(0, 4 * MIB as u32)?
                == source.block_status(0, 4 * MIB as u32)?
        );
        std::thread::sleep(Duration::from_millis(50));

        let began = Instant::now();
        destination.write(0, vec![7; BLOCK])?;
        waits.push(began.elapsed());
        ensure!(source.flush().is_err(), "a stale source could migrate again");
        ensure!(source.write(0, vec![8; BLOCK]).is_err() && source.read(0, 512).is_err());
        expect_at(&mut destination, 0, &[&[7; BLOCK], &data[BLOCK..]].concat())?;
        std::mem::replace(&mut source, destination).disconnect();
    }
    waits.sort();
    eprintln!("the first write took {:?} at the median and {:?} at most", waits[10], waits[19]);

    let _reader = open_at(&cluster, 2)?;
    source.disconnect();
    await_owner(&cluster, 2)?;
    cluster.finish()
}

#[test]
fn the_hook_offers_a_snapshot_with_a_long_name() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    let name = format!("disk@{}", "n".repeat(48));
    cluster.run("volume create disk --size 4M")?;
    cluster.run(&format!("snapshot create {name}"))?;
    let xml = cluster.run(&format!("volume libvirt-xml {name}"))?.replace("gateway1", "gateway2");
    let script = r#"echo "$1" | "$2" --cluster "$3" libvirt-hook guest migrate begin -"#;
    let mut hook = Command::new("sh");
    hook.args(["-c", script, "sh", &xml]);
    shell::run(hook.args([spec().program, cluster.dir().join("gateway2.toml")]))?;
    let socket = xml.split("socket='").nth(1).and_then(|rest| rest.split('\'').next()).unwrap();
    expect_at(&mut connect(&format!("nbd+unix:///?socket={socket}").parse()?)?, 0, &[0; BLOCK])?;
    cluster.finish()
}

fn run_hook(cluster: &Cluster, operation: &str, xml: &str, file: &str) -> Result<String> {
    let script = r#"echo "$1" | "$2" --cluster "$3" libvirt-hook guest "$4" begin -"#;
    let mut hook = Command::new("sh");
    hook.args(["-c", script, "sh", xml]).args([spec().program, cluster.dir().join(file)]);
    shell::run(hook.arg(operation))
}

fn attribute<'a>(xml: &'a str, before: &str) -> &'a str {
    xml.split(before).nth(1).and_then(|rest| rest.split('\'').nth(1)).unwrap()
}

/// The disk of a domain that has this XML, as a URI.
fn uri_in(xml: &str) -> String {
    format!("nbd+unix:///{}?socket={}", attribute(xml, "'nbd' name="), attribute(xml, "socket="))
}

#[test]
fn the_hook_exports_a_snapshot_again_though_its_socket_is_left_over() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    cluster.run("snapshot create disk@s")?;
    let xml = cluster.run("volume libvirt-xml disk@s")?;
    let (uri, socket) = (uri_in(&xml).parse()?, Path::new(attribute(&xml, "socket=")));
    cluster.run("volume detach disk@s")?;
    eventually("the export to end", || Ok((!socket.exists()).then_some(())))?;
    drop(std::os::unix::net::UnixListener::bind(socket)?);
    run_hook(&cluster, "prepare", &xml, "cluster.toml")?;
    expect_at(&mut connect(&uri)?, 0, &[0; BLOCK])?;

    cluster.stop(&cluster.having(Role::Manager)?)?;
    run_hook(&cluster, "prepare", &xml, "cluster.toml")?;
    cluster.finish()
}

/// A migration's destination is a new process, of which no gateway has a note.
#[test]
fn a_domain_that_migrates_reads_its_own_snapshot_or_nothing() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 4M")?;
    cluster.run("snapshot create disk@nightly")?;
    let xml = cluster.run("volume libvirt-xml disk@nightly")?.replace("gateway1", "gateway2");
    let read = |uri: &str| shell::script(r#"qemu-io -r -f raw -c 'read 0 4k' "$1""#, [uri]);
    run_hook(&cluster, "migrate", &xml, "gateway2.toml")?;
    read(&uri_in(&xml))?;

    cluster.run("snapshot delete disk@nightly")?;
    cluster.run("snapshot create disk@nightly")?;
    run_hook(&cluster, "migrate", &xml, "gateway2.toml")?;
    assert!(read(&uri_in(&xml)).is_err(), "the next snapshot was read");
    cluster.finish()
}

/// The host that a volume has just left keeps its sockets for a while, but is not invited.
#[test]
fn the_hook_is_not_misled_by_sockets_that_are_left_over() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 4M")?;
    let (uri, xml) = (cluster.run("volume uri disk")?, cluster.run("volume libvirt-xml disk")?);
    let prepare = |cluster: &Cluster| {
        let script = r#"echo "$1" | "$2" --cluster "$3" libvirt-hook guest prepare begin -"#;
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh", &xml]);
        command.args([spec().program, cluster.dir().join("cluster.toml")]);
        command
    };
    let await_clients = |count: u32| {
        let clients = || anyhow::Ok(json(&cluster, "volume show disk")?["clients"].take());
        eventually("the clients to be counted", || Ok((clients()? == count).then_some(())))
    };
    let mut guest = open_at(&cluster, 2)?;
    save(&mut guest, &noise(1, MIB))?;
    await_clients(1)?;
    refused(&mut prepare(&cluster), "in use through gateway gateway2")?;
    guest.disconnect();
    await_clients(0)?;
    shell::run(&mut prepare(&cluster))?;
    let mut guest = connect(&uri.trim().parse()?)?;
    expect_at(&mut guest, 0, &noise(1, MIB))?;
    save(&mut guest, &noise(2, MIB))?;

    guest.disconnect();
    cluster.stop(&cluster.having(Role::Manager)?)?;
    shell::run(&mut prepare(&cluster))?;
    cluster.finish()
}

#[test]
fn neither_a_second_guest_nor_a_tool_takes_the_volume_from_a_guest() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 64M")?;
    let boot = |gateway| {
        Machine::boot(
            &image()?,
            &cluster,
            &Frontend::Nbd.disks(&cluster, &["disk"], Some(gateway))?,
        )
    };
    let write = "yes | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct";
    let mut first = boot("gateway1")?;
    first.run(write)?;
    ensure!(open_at(&cluster, 2)?.write(0, vec![1; BLOCK]).is_err(), "a tool took the volume");
    let mut second = boot("gateway2")?;
    ensure!(second.run(write).is_err(), "a second guest wrote");
    let status = shell::attempt(&mut cluster.command("status"))?.stdout;
    ensure!(status.contains("Two guests cannot use one volume"), "status says: {status}");
    first.run(write)?;

    drop((first, second));
    boot("gateway2")?.run(write)?;
    cluster.finish()
}

/// A QEMU with no guest in it, whose disk is used through its monitor.
struct Shell {
    monitor: UnixStream,
    _process: Running,
}

impl Shell {
    fn start(cluster: &Cluster, gateway: usize, more: &str) -> Result<Self> {
        let disk = cluster.run(&format!("volume qemu-args disk --gateway gateway{gateway}"))?;
        Self::start_with(&disk, more)
    }

    fn start_with(disk: &str, more: &str) -> Result<Self> {
        let folder = tempfile::tempdir_in("/tmp")?;
        let path = folder.path().join("monitor");
        // As a user of its own, so that other tests' destinations cast no doubt on its port.
        let (user, rights) = (1_000_000 + std::process::id(), "+dac_override,+net_bind_service");
        let line = format!(
            "--reuid {user} --inh-caps {rights} --ambient-caps {rights} --pdeathsig KILL \
             qemu-system-x86_64 -nodefaults -display none -m 32 -monitor unix:{},server,nowait {disk} {more}",
            path.display()
        );
        let _process = Running::start(Command::new("setpriv").args(line.split_whitespace()))?;
        let monitor = eventually("QEMU to start", || Ok(UnixStream::connect(&path).ok()))?;
        monitor.set_read_timeout(Some(PATIENCE))?;
        let mut shell = Self { monitor, _process };
        shell.hear().map(|_| shell)
    }

    fn hear(&mut self) -> Result<String> {
        let (mut said, mut byte) = (Vec::new(), [0]);
        while !said.ends_with(b"(qemu) ") {
            self.monitor.read_exact(&mut byte)?;
            said.extend(byte);
        }
        Ok(String::from_utf8_lossy(&said).into_owned())
    }

    fn say(&mut self, command: &str) -> Result<String> {
        writeln!(self.monitor, "{command}")?;
        self.hear()
    }

    fn fill(&mut self, byte: u8) -> Result<()> {
        self.say(&format!("qemu-io -d vda/virtio-backend \"write -f -P {byte} 0 4k\"")).map(drop)
    }
}

/// Two destinations are started first. The guest passes through one without writing.
#[test]
fn a_destination_may_start_before_its_source() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = Cluster::up(spec_with("--gateways 3"))?;
    cluster.volume("disk", "--size 1M")?;
    // No other program of the suite uses these ports, not even for a moment.
    let ports = (0..300).map(|it| 700 + (std::process::id() + it) % 300);
    let mut free = ports.filter(|it| TcpListener::bind(format!("127.0.0.1:{it}")).is_ok());
    let [middle, last] = [(); 2].map(|()| format!("tcp:127.0.0.1:{}", free.next().unwrap()));
    let mut third = Shell::start(&cluster, 3, &format!("-incoming {last}"))?;
    let mut second = Shell::start(&cluster, 2, &format!("-incoming {middle}"))?;
    let catch_up = || {
        eventually("the visitors to hear of everything", || {
            // Reports come each second, so the owner's news is in by the second look.
            let is_ready = |_| {
                std::thread::sleep(Duration::from_secs(1));
                let visitors = json(&cluster, "volume show disk").map(|it| it["visitors"].clone());
                visitors.is_ok_and(|it| it[0]["ready"] == true && it[1]["ready"] == true)
            };
            Ok((0..2).all(is_ready).then_some(()))
        })
    };
    catch_up()?;
    let mut first = Shell::start(&cluster, 1, "")?;
    first.fill(1)?;
    catch_up()?;
    let migrate = |from: &mut Shell, address: &str, to: &mut Shell| {
        from.say(&format!("migrate {address}"))?;
        eventually("the guest to arrive", || {
            Ok(to.say("info status")?.contains("running").then_some(()))
        })
    };
    migrate(&mut first, &middle, &mut second)?;
    migrate(&mut second, &last, &mut third)?;
    third.fill(3)?;
    expect_at(&mut open_at(&cluster, 3)?, 0, &[3; BLOCK])?;
    second.say("cont")?;
    second.fill(2)?;
    expect_at(&mut open_at(&cluster, 3)?, 0, &[3; BLOCK])?;
    drop((first, second, third));
    cluster.finish()
}

/// Two destinations wait. The guest goes to the later and on to the earlier, or else in their order.
#[test]
fn a_source_that_was_started_after_its_destination_cannot_be_continued() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = Cluster::up(spec_with("--gateways 3"))?;
    cluster.volume("disk", "--size 1M")?;
    let folder = tempfile::tempdir_in("/tmp")?;
    for is_in_order in [false, true] {
        cluster.run("volume detach disk --force")?;
        cluster.run("volume attach disk --gateway gateway1")?;
        let mut first = Shell::start(&cluster, 1, "")?;
        first.fill(1)?;
        let mut earlier = (2, Shell::start(&cluster, 2, "-incoming defer")?);
        let mut later = (3, Shell::start(&cluster, 3, "-incoming defer")?);
        let ((_, middle), (host, last)) =
            if is_in_order { (&mut earlier, &mut later) } else { (&mut later, &mut earlier) };
        let migrate = |from: &mut Shell, to: &mut Shell| {
            let address = format!("unix:{}/way", folder.path().display());
            to.say(&format!("migrate_incoming {address}"))?;
            from.say(&format!("migrate {address}"))?;
            eventually("the guest to arrive", || {
                Ok(to.say("info status")?.contains("running").then_some(()))
            })
        };
        migrate(&mut first, middle)?;
        if is_in_order {
            middle.fill(4)?;
        }
        migrate(middle, last)?;
        last.fill(3)?;
        middle.say("cont")?;
        middle.fill(2)?;
        expect_at(&mut open_at(&cluster, *host)?, 0, &[3; BLOCK])?;
    }
    cluster.finish()
}

#[test]
fn a_volume_follows_an_idle_guest_whose_source_ended_while_its_gateway_was_down() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 1M")?;
    let source = Shell::start(&cluster, 1, "")?;
    let destination = Shell::start(&cluster, 2, "-incoming defer")?;
    cluster.kill(&["gateway1"])?;
    drop(source);
    cluster.start(&["gateway1"])?;
    await_owner(&cluster, 2)?;
    drop(destination);
    cluster.finish()
}

/// Otherwise its guest could arrive, and another boot at the source's host, with nothing to tell their order.
#[test]
fn a_destination_does_not_start_until_the_managers_have_heard_of_it() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 1M")?;
    let managers = cluster.having(Role::Manager)?;
    for frontend in ["", "--vhost-user"] {
        let disk = cluster.run(&format!("volume qemu-args disk --gateway gateway2 {frontend}"))?;
        let line = format!("-machine pc -incoming defer {disk}");
        cluster.freeze(&managers)?;
        let starting = std::thread::spawn(move || {
            let mut qemu = Qemu::start(&Vec::from_iter(line.split_whitespace()))?;
            qemu.monitor("info status").map(|_| qemu)
        });
        std::thread::sleep(Duration::from_secs(3));
        let has_started = starting.is_finished();
        cluster.start(&managers)?;
        drop(starting.join().expect("it does not panic")?);
        ensure!(!has_started, "a guest could arrive where nothing can overtake it");
    }
    cluster.finish()
}

/// Whether the destination's QEMU starts before `release` has run. It must start afterwards.
fn starts_before(disk: &str, release: impl FnOnce() -> Result<()>) -> Result<bool> {
    let line = format!("-machine pc -incoming defer {disk}");
    let starting = std::thread::spawn(move || {
        let mut qemu = Qemu::start(&Vec::from_iter(line.split_whitespace()))?;
        qemu.monitor("info status").map(|_| qemu)
    });
    std::thread::sleep(Duration::from_secs(3));
    let has_started = starting.is_finished();
    release()?;
    starting.join().expect("it does not panic").map(|_| has_started)
}

#[test]
#[should_panic(expected = "it waits for another invitation")]
fn known_bug_arguments_that_are_printed_on_the_owner_invite_nobody() {
    let starts = || {
        let cluster = Cluster::up(spec_with("--gateways 2"))?;
        cluster.run("volume create disk --size 4M")?;
        let (source, _destination) = (open_at(&cluster, 1)?, open_at(&cluster, 2)?);
        let offer = || cluster.run("volume qemu-args disk --gateway gateway1");
        let disk = offer()?;
        source.disconnect();
        await_owner(&cluster, 2)?;
        starts_before(&disk, || offer().map(drop))
    };
    assert!(starts().unwrap(), "it waits for another invitation");
}

/// Over vhost-user QEMU reads nothing as it starts, so nothing else would make it wait.
#[test]
fn a_destination_does_not_start_until_it_is_invited_and_the_owner_has_heard_of_it() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 1M")?;
    let offer = |cluster: &Cluster, gateway| {
        cluster.run(&format!("volume qemu-args disk --gateway gateway{gateway} --vhost-user"))
    };
    let (first, second) = (offer(&cluster, 1)?, offer(&cluster, 2)?);
    let mut source = open_at(&cluster, 2)?;
    source.write(0, vec![1; BLOCK])?;
    let await_note = |cluster: &Cluster, note: &str| {
        eventually("status to name the wait", || {
            Ok(shell::attempt(&mut cluster.command("status"))?.stdout.contains(note).then_some(()))
        })
    };
    let invite = || {
        await_note(&cluster, "to invite a migration to gateway gateway1")?;
        offer(&cluster, 1).map(drop)
    };
    ensure!(!starts_before(&first, invite)?, "it needs no invitation");
    cluster.freeze(&["gateway2"])?;
    let force = || {
        await_note(&cluster, "to hear of a migration's destination")?;
        cluster.run("volume attach disk --gateway gateway1 --force").map(drop)
    };
    ensure!(!starts_before(&first, force)?, "its guest could arrive unknown to the owner");
    cluster.start(&["gateway2"])?;
    offer(&cluster, 2)?;
    cluster.freeze(&["gateway1"])?;
    ensure!(!starts_before(&second, || cluster.start(&["gateway1"]))?);
    cluster.finish()
}

/// The guest has moved to gateway2, which is about to take the volume, and its next destination is on gateway1.
#[test]
fn a_destination_does_not_start_while_its_host_hands_the_volume_over() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 1M")?;
    let mut source = open_at(&cluster, 2)?;
    let offer = "volume qemu-args disk --gateway gateway1 --vhost-user";
    let disk = cluster.run(offer)?;
    let await_note = |cluster: &Cluster, note: &str| {
        eventually("status to name the wait", || {
            Ok(shell::attempt(&mut cluster.command("status"))?.stdout.contains(note).then_some(()))
        })
    };
    cluster.freeze(&["gateway1"])?;
    let writing = std::thread::spawn(move || source.write(0, vec![1; BLOCK]).map(|_| source));
    await_note(&cluster, "to hand over to gateway gateway2")?;
    cluster.freeze(&["gateway2"])?;
    cluster.start(&["gateway1"])?;
    await_note(&cluster, "gateway gateway2 to take over")?;
    // The first offer was made to an owner, and so invited nobody.
    let release = || {
        cluster.start(&["gateway2"])?;
        await_owner(&cluster, 2)?;
        cluster.run(offer).map(drop)
    };
    ensure!(!starts_before(&disk, release)?, "its guest could arrive unknown to the next owner");
    writing.join().expect("it does not panic")?;
    cluster.finish()
}

/// The guest migrates and stays idle. While no manager runs another may boot on the host that it has left, and
/// that host's gateway then dies. The volume is forced across, or else the gateway returns.
#[test]
fn a_guest_that_writes_unknown_to_the_managers_overtakes_a_migrated_one() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 1M")?;
    let (managers, folder) = (cluster.having(Role::Manager)?, tempfile::tempdir_in("/tmp")?);
    for (boots, is_forced) in [(true, true), (true, false), (false, true)] {
        cluster.run("volume detach disk --force")?;
        cluster.run("volume attach disk --gateway gateway1")?;
        let disk = cluster.run("volume qemu-args disk --gateway gateway1")?;
        let mut source = Shell::start(&cluster, 1, "")?;
        source.fill(1)?;
        let mut destination = Shell::start(&cluster, 2, "-incoming defer")?;
        let address = format!("unix:{}/way", folder.path().display());
        destination.say(&format!("migrate_incoming {address}"))?;
        source.say(&format!("migrate {address}"))?;
        eventually("the guest to arrive", || {
            Ok(destination.say("info status")?.contains("running").then_some(()))
        })?;
        cluster.kill(&managers)?;
        if boots {
            Shell::start_with(&disk, "")?.fill(2)?;
        }
        cluster.kill(&["gateway1"])?;
        cluster.start(&managers)?;
        if is_forced {
            let force = || cluster.run("volume attach disk --gateway gateway2 --force");
            eventually("the volume to be forced across", || force().map(Some))?;
        }
        cluster.start(&["gateway1"])?;
        destination.fill(3)?;
        expect_at(&mut open_at(&cluster, 2)?, 0, &[if boots { 2 } else { 3 }; BLOCK])?;
    }
    cluster.finish()
}

fn migrate(frontend: Frontend) -> Result<()> {
    let troubles = vec![Trouble::SourceGateway, Trouble::Server, Trouble::Cancel];
    let plan = Plan {
        spec: spec(),
        image: image()?,
        frontend,
        seed: 1,
        migrations: 3,
        troubles,
        database: false,
    };
    migrations::run(&plan).map(drop)
}

#[test]
fn a_guest_migrates_over_nbd_while_things_fail() -> Result<()> {
    migrate(Frontend::Nbd)
}

#[test]
fn a_guest_migrates_over_vhost_user_while_things_fail() -> Result<()> {
    migrate(Frontend::VhostUser)
}

/// A mount namespace in which libvirtd has a machine to itself, with our hook installed and one
/// gateway's sockets in `/run/holdfast`. Its arguments are the host's folder, the gateway's, the
/// hook, the program and its cluster file.
const HOST: &str = r#"
    for folder in /run /var/lib /var/log /var/cache /etc/libvirt; do mount -t tmpfs none $folder; done
    mkdir -p /run/holdfast /run/libvirt /run/bin /etc/libvirt/hooks/qemu.d "$1/run"
    mount --bind "$1/run" /run/libvirt
    mount --bind "$2" /run/holdfast
    cp "$3" /etc/libvirt/hooks/qemu.d/holdfast
    ln -s "$4" /run/bin/holdfast
    mkdir /run/etc && cp /etc/passwd /etc/group /run/etc
    grep -q ^libvirt-qemu: /etc/passwd || echo libvirt-qemu:x:64055:64055::/:/bin/false >>/run/etc/passwd
    grep -q ^libvirt-qemu: /etc/group || echo libvirt-qemu:x:64055: >>/run/etc/group
    mount --bind /run/etc/passwd /etc/passwd && mount --bind /run/etc/group /etc/group
    printf '%s\n' 'user = "root"' 'group = "root"' 'namespaces = []' 'cgroup_controllers = []' \
        'security_driver = "none"' 'stdio_handler = "file"' 'max_core = 0' >/etc/libvirt/qemu.conf
    printf '%s\n' 'auth_unix_rw = "none"' "host_uuid = \"$(cat /proc/sys/kernel/random/uuid)\"" \
        >/etc/libvirt/libvirtd.conf
    sed -i "2i export PATH=/run/bin HOLDFAST_CLUSTER='$5'" /etc/libvirt/hooks/qemu.d/holdfast
    hostname "${1##*/}"
    exec setpriv --pdeathsig KILL libvirtd"#;

struct Host {
    uri: String,
    _daemon: Running,
    _guest: Cleanup,
}

impl Host {
    fn start(cluster: &Cluster, root: &Path, number: usize) -> Result<Self> {
        let (folder, gateway) = (root.join(format!("host{number}")), format!("gateway{number}"));
        fs::create_dir(&folder)?;
        let own_file = cluster.dir().join(["cluster.toml", "gateway2.toml"][number - 1]);
        let hook = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../packaging/libvirt-hook");
        let mut command = Command::new("unshare");
        command.args(["--mount", "--uts", "sh", "-ec", HOST, "sh"]);
        command.args([&folder, &cluster.dir().join(gateway), &hook, &spec().program, &own_file]);
        command.stderr(File::create(cluster.dir().join(format!("logs/libvirtd{number}.log")))?);
        let host = Self {
            uri: format!("qemu+unix:///system?socket={}/run/libvirt-sock", folder.display()),
            _daemon: Running::start(&mut command)?,
            _guest: Cleanup::new(r#"kill -KILL "$(cat "$1/run/qemu/guest.pid")""#, [&folder])?,
        };
        eventually("libvirtd to start", || shell::run(&mut host.virsh("list")).map(Some))?;
        Ok(host)
    }

    fn virsh(&self, arguments: &str) -> Command {
        let mut command = Command::new("virsh");
        command.args(["--connect", &self.uri]).args(arguments.split(' '));
        command
    }
}

#[test]
fn libvirt_migrates_a_guest_with_no_word_to_holdfast() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 128M")?;
    let sockets = cluster.dir().join("gateway1");
    let disk = cluster.run("volume libvirt-xml disk")?;
    let (_, rest) = disk.split_once("socket='").expect("it names a socket");
    let named = Path::new(rest.split('\'').next().unwrap_or_default()).parent().unwrap_or(&sockets);
    let disk = disk.replace(&*named.to_string_lossy(), "/run/holdfast");
    let root = tempfile::tempdir_in("/tmp")?;
    let hosts = [Host::start(&cluster, root.path(), 1)?, Host::start(&cluster, root.path(), 2)?];

    let (console, domain) = (root.path().join("console"), root.path().join("domain.xml"));
    let [kernel, initramfs] = image()?.kernel_and_initramfs().map(|it| it.display().to_string());
    let xml = format!(
        "<domain type='qemu'>
           <name>guest</name>
           <memory unit='MiB'>512</memory>
           <os>
             <type arch='x86_64' machine='pc'>hvm</type>
             <kernel>{kernel}</kernel><initrd>{initramfs}</initrd>
             <cmdline>console=ttyS0 quiet no_timer_check rdinit=/write-for-ever</cmdline>
           </os>
           <features><acpi/></features>
           <devices>{disk}<serial type='file'><source path='{}' append='on'/></serial></devices>
         </domain>",
        console.display()
    );
    fs::write(&domain, xml)?;
    let await_checks = || {
        let checks = || {
            let said = String::from_utf8_lossy(&fs::read(&console)?).into_owned();
            anyhow::Ok((said.matches("guest: all read back").count(), said))
        };
        let (before, _) = checks()?;
        let has_ended =
            |(count, said): &(_, String)| *count > before + 1 || said.contains("failed");
        let (_, said) =
            eventually("the guest to check its disk", || Ok(Some(checks()?).filter(has_ended)))?;
        ensure!(!said.contains("failed"), "the guest says: {said}");
        Ok(())
    };
    let create = format!("create {}", domain.display());
    shell::run(&mut hosts[0].virsh(&create))?;
    await_checks()?;
    refused(&mut hosts[1].virsh(&create), "is in use through gateway gateway1")?;

    for (from, to) in [(0, 1), (1, 0)] {
        let way = root.path().join(format!("to{to}"));
        let command =
            format!("migrate --live guest {} --migrateuri unix://{}", hosts[to].uri, way.display());
        shell::run(&mut hosts[from].virsh(&command))?;
        await_checks()?;
        await_owner(&cluster, to + 1)?;
    }
    drop(hosts);
    cluster.finish()
}
