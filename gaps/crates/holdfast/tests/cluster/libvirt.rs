//! libvirt's hook, and guests that real libvirt daemons migrate.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::guests::{Image, domain_symptoms};
use holdfast_campaign::shell::{self, Cleanup, Running};
use holdfast_campaign::{Cluster, Role, eventually};

use crate::migration::open_at;
use crate::qemu::{attachment_at, await_holder};
use crate::support::{
    BLOCK, MIB, PROCESSOR, connect, expect_at, is_root, json, noise, refused, save, spec, spec_with,
};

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

pub fn run_hook(cluster: &Cluster, operation: &str, xml: &str, file: &str) -> Result<String> {
    let script = r#"echo "$1" | "$2" --cluster "$3" libvirt-hook guest "$4" begin -"#;
    let mut hook = Command::new("sh");
    hook.args(["-c", script, "sh", xml]).args([spec().program, cluster.dir().join(file)]);
    shell::run(hook.arg(operation))
}

pub fn attribute<'a>(xml: &'a str, before: &str) -> &'a str {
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

#[test]
fn the_hook_lets_a_hypervisor_use_a_snapshot_that_was_exported_to_it() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    cluster.run("snapshot create disk@s")?;
    let script = r#"export HOLDFAST_CREDENTIAL="$(echo "$3"/credentials/hypervisor-*.pem)"
        echo "$1" | "$2" --cluster "$3/cluster.toml" libvirt-hook guest "$4" begin -"#;
    for frontend in ["", "--vhost-user"] {
        let xml = cluster.run(&format!("volume libvirt-xml disk@s {frontend}"))?;
        for operation in ["prepare", "migrate"] {
            let mut hook = Command::new("sh");
            hook.args(["-c", script, "sh", &xml]).arg(spec().program).arg(cluster.dir());
            shell::run(hook.arg(operation))?;
        }
    }
    cluster.finish()
}

#[test]
fn the_hook_shares_an_export_that_is_there_already() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    cluster.run("snapshot create disk@s")?;
    let xml = cluster.run("volume libvirt-xml disk@s")?;
    cluster.run("volume detach disk@s")?;
    cluster.run("volume uri disk@s")?;
    let is_shared =
        || json(&cluster, "snapshot list disk").map(|it| it[0]["exports"][0]["shared"] == true);
    ensure!(!is_shared()?);
    run_hook(&cluster, "prepare", &xml, "cluster.toml")?;
    ensure!(is_shared()?, "a copy that made the export would end it");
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

/// Its author has copied the name from what `volume uri` printed.
#[test]
fn the_hook_does_not_take_every_full_name_for_a_named_attachment() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 4M")?;
    let xml = cluster.run("volume libvirt-xml disk")?;
    let xml = xml
        .replace(attribute(&xml, "'nbd' name="), &format!("disk~{}", attachment_at(&cluster, 1)?));
    let elsewhere = xml.replace("gateway1", "gateway2");
    run_hook(&cluster, "migrate", &elsewhere, "gateway2.toml")?;
    attachment_at(&cluster, 2)?;
    cluster.run("volume detach disk")?;
    run_hook(&cluster, "prepare", &xml, "cluster.toml")?;
    expect_at(&mut connect(&uri_in(&xml).parse()?)?, 0, &[0; BLOCK])?;

    cluster.run("volume detach disk")?;
    cluster.run("volume attach disk --holder vm-7")?;
    let error = run_hook(&cluster, "prepare", &xml, "cluster.toml").expect_err("it is vm-7's");
    ensure!(format!("{error:#}").contains("has ended"), "{error:#}");
    cluster.finish()
}

/// A host that a volume has left keeps its sockets while a deposed guest runs, or its gateway is down.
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
    let socket = Path::new(attribute(&xml, "socket="));
    eventually("the first host's socket to go", || Ok((!socket.exists()).then_some(())))?;
    drop(std::os::unix::net::UnixListener::bind(socket)?);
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

/// libvirt before 9.2 ignores `<reconnect>` for NBD, and a gateway's restart then fails a migration's last
/// flush. This passes it on, as later versions do.
const EMULATOR: &str = r#"#!/bin/bash
nbd='{"driver":"nbd",'
[[ $* == *reconnect-delay* ]] || set -- "${@/#"$nbd"/$nbd\"reconnect-delay\":86400,}"
exec qemu-system-x86_64 "$@"
"#;

struct Host {
    uri: String,
    daemon: Running,
    _guest: Cleanup,
}

impl Host {
    fn start(cluster: &Cluster, root: &Path, number: usize) -> Result<Self> {
        let (folder, gateway) = (root.join(format!("host{number}")), format!("gateway{number}"));
        fs::create_dir(&folder)?;
        let own_file = cluster.dir().join(if number == 1 {
            "cluster.toml".into()
        } else {
            format!("{gateway}.toml")
        });
        let hook = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../packaging/libvirt-hook");
        let mut command = Command::new("unshare");
        command.args(["--mount", "--uts", "sh", "-ec", HOST, "sh"]);
        command.args([&folder, &cluster.dir().join(gateway), &hook, &spec().program, &own_file]);
        command.stderr(File::create(cluster.dir().join(format!("logs/libvirtd{number}.log")))?);
        let host = Self {
            uri: format!("qemu+unix:///system?socket={}/run/libvirt-sock", folder.display()),
            daemon: Running::start(&mut command)?,
            _guest: Cleanup::new(r#"kill -KILL "$(cat "$1/run/qemu/guest.pid")""#, [&folder])?,
        };
        eventually("libvirtd to start", || shell::run(&mut host.virsh("list")).map(Some))?;
        Ok(host)
    }

    fn virsh(&self, arguments: &str) -> Command {
        let mut command = Command::new("virsh");
        command.args(["--connect", &self.uri]).args(arguments.split_whitespace());
        command
    }
}

/// A guest that libvirt has started on the first host, and that keeps checking what it writes.
struct Domain {
    hosts: Vec<Host>,
    root: tempfile::TempDir,
}

impl Domain {
    fn start(cluster: &Cluster, hosts: usize, frontend: &str) -> Result<Self> {
        cluster.run("volume create disk --size 128M")?;
        let disk = cluster.run(&format!("volume libvirt-xml disk {frontend}"))?;
        let socket = attribute(&disk, if frontend.is_empty() { "socket=" } else { "path=" });
        let folder = Path::new(socket).parent().expect("it is in a folder").to_string_lossy();
        let disk = disk.replace(&*folder, "/run/holdfast");
        let root = tempfile::tempdir_in("/tmp")?;
        let hosts = (1..=hosts).map(|number| Host::start(cluster, root.path(), number));
        let hosts = hosts.collect::<Result<_>>()?;

        let image = Image::beside(&spec().program)?;
        let [kernel, initramfs] = image.kernel_and_initramfs().map(|it| it.display().to_string());
        let emulator = root.path().join("emulator");
        fs::write(&emulator, EMULATOR)?;
        fs::set_permissions(&emulator, fs::Permissions::from_mode(0o755))?;
        let backing = match frontend {
            "" => "",
            _ => "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>",
        };
        let xml = format!(
            "<domain type='qemu'>
               <name>guest</name>{PROCESSOR}
               <memory unit='MiB'>512</memory>{backing}
               <os>
                 <type arch='x86_64' machine='pc'>hvm</type>
                 <kernel>{kernel}</kernel><initrd>{initramfs}</initrd>
                 <cmdline>console=ttyS0 quiet no_timer_check sysrq_always_enabled rdinit=/write-for-ever</cmdline>
               </os>
               <features><acpi/></features>
               <devices><emulator>{}</emulator>{disk}<serial type='file'><source path='{}' append='on'/></serial></devices>
             </domain>",
            emulator.display(),
            root.path().join("console").display()
        );
        fs::write(root.path().join("domain.xml"), xml)?;
        let domain = Self { hosts, root };
        shell::run(&mut domain.create(0))?;
        domain.await_checks().map(|()| domain)
    }

    fn create(&self, host: usize) -> Command {
        self.hosts[host].virsh(&format!("create {}/domain.xml", self.root.path().display()))
    }

    fn migrate(&self, from: usize, to: usize) -> Command {
        let (uri, root) = (&self.hosts[to].uri, self.root.path().display());
        self.hosts[from]
            .virsh(&format!("migrate --live guest {uri} --migrateuri unix://{root}/to{to}"))
    }

    /// From each host that has it, with what libvirt has logged of its QEMU.
    fn symptoms(&self) -> String {
        let console = self.root.path().join("console");
        let has_it = |host: &&Host| shell::run(&mut host.virsh("domstate guest")).is_ok();
        let of = |host: &Host| {
            let log = format!("/proc/{}/root/var/log/libvirt/qemu/guest.log", host.daemon.pid());
            let log = fs::read_to_string(log).unwrap_or_default();
            let symptoms = domain_symptoms(|| host.virsh(""), "guest", &console);
            format!("--- the guest at {}\n{log}{symptoms}", host.uri)
        };
        self.hosts.iter().filter(has_it).map(of).collect()
    }

    fn await_checks(&self) -> Result<()> {
        let checks = || {
            let said = fs::read(self.root.path().join("console"))?;
            let said = String::from_utf8_lossy(&said).into_owned();
            anyhow::Ok((said.matches("guest: all read back").count(), said))
        };
        let (before, _) = checks()?;
        let has_ended =
            |(count, said): &(_, String)| *count > before + 1 || said.contains("failed");
        let (_, said) =
            eventually("the guest to check its disk", || Ok(Some(checks()?).filter(has_ended)))
                .with_context(|| {
                    format!("its console says: {:?}\n{}", checks(), self.symptoms())
                })?;
        ensure!(!said.contains("failed"), "the guest says: {said}");
        Ok(())
    }
}

#[test]
fn libvirt_migrates_a_guest_with_no_word_to_holdfast() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    let domain = Domain::start(&cluster, 2, "")?;
    refused(&mut domain.create(1), "is in use through gateway gateway1")?;
    for (from, to) in [(0, 1), (1, 0)] {
        shell::run(&mut domain.migrate(from, to))?;
        domain.await_checks()?;
        await_holder(&cluster, to + 1)?;
        let mut grow = cluster.command("volume resize disk --size +1M --domain guest");
        shell::run(grow.env("LIBVIRT_DEFAULT_URI", &domain.hosts[to].uri))?;
        domain.await_checks()?;
    }
    let shown = shell::run(&mut domain.hosts[0].virsh("domblkinfo guest vda"))?;
    ensure!(shown.contains(&(130 * MIB).to_string()), "{shown}");
    drop(domain);
    cluster.finish()
}

#[test]
fn a_domain_that_hangs_can_be_asked_why() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = Cluster::up(spec())?;
    let domain = Domain::start(&cluster, 1, "--vhost-user")?;
    let symptoms = domain.symptoms();
    for sign in ["vhost-user-blk", "HLT=", "interrupt after", "mark 19968", "Show Blocked State"] {
        ensure!(symptoms.contains(sign), "{sign} is not in {symptoms}");
    }
    domain.await_checks()?;
    drop(domain);
    cluster.finish()
}

/// In each migration a server, a manager and one of the two gateways are killed, once the destination's
/// QEMU has its disk. Only the gateway returns before the guest has been checked.
fn round_three_hosts(frontend: &str) -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(spec_with("--gateways 3"))?;
    let domain = Domain::start(&cluster, 3, frontend)?;
    for (round, (from, to)) in [(0, 1), (1, 2), (2, 0)].into_iter().enumerate() {
        // It crawls until the killing is over.
        shell::run(&mut domain.hosts[from].virsh("migrate-setspeed guest 1"))?;
        let mut migration = domain.migrate(from, to);
        let migration = std::thread::spawn(move || shell::run(&mut migration));
        eventually("the migration to begin", || {
            let job = shell::run(&mut domain.hosts[from].virsh("domjobinfo guest"))?;
            Ok((job.contains("Memory processed") || migration.is_finished()).then_some(()))
        })?;
        let gateway = format!("gateway{}", [from, to][round % 2] + 1);
        let others = [Role::Server, Role::Manager].map(|it| Ok(cluster.having(it)?.remove(round)));
        cluster.kill(&others.into_iter().collect::<Result<Vec<_>>>()?)?;
        cluster.kill(&[&gateway])?;
        cluster.start(&[&gateway])?;
        if !frontend.is_empty() {
            // If it ended before QEMU had redialled, the guest would rightly lose its disk.
            domain.await_checks()?;
        }
        shell::attempt(&mut domain.hosts[from].virsh("migrate-setspeed guest 100000"))?;
        migration.join().expect("it does not panic")?;
        domain.await_checks()?;
        await_holder(&cluster, to + 1)?;
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
    }
    drop(domain);
    cluster.finish()
}

#[test]
fn libvirt_takes_a_guest_round_three_hosts_over_nbd_while_things_fail() -> Result<()> {
    round_three_hosts("")
}

#[test]
fn libvirt_takes_a_guest_round_three_hosts_over_vhost_user_while_things_fail() -> Result<()> {
    round_three_hosts("--vhost-user")
}

#[test]
fn a_managed_save_is_restored_with_its_own_volume_and_with_no_namesake() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    for frontend in ["", "--vhost-user"] {
        let cluster = Cluster::up(spec())?;
        let domain = Domain::start(&cluster, 1, frontend)?;
        let virsh = |arguments: &str| shell::run(&mut domain.hosts[0].virsh(arguments));
        virsh("dumpxml guest --inactive")
            .and_then(|it| Ok(fs::write(domain.root.path().join("kept.xml"), it)?))?;
        virsh(&format!("define {}/kept.xml", domain.root.path().display()))?;
        virsh("managedsave guest")?;
        virsh("start guest")?;
        domain.await_checks()?;
        virsh("managedsave guest")?;
        eventually("the delete", || cluster.run("volume delete disk").map(Some))?;
        cluster.volume("disk", "--size 128M")?;
        refused(&mut domain.hosts[0].virsh("start guest"), "has been deleted or renamed")?;
        drop(domain);
        cluster.finish()?;
    }
    Ok(())
}
