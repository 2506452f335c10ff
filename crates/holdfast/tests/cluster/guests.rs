//! Real Linux guests, on an emulated processor.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use holdfast_campaign::guests::{self, Cut, Frontend, Image, Machine, Plan};
use holdfast_campaign::shell::{self, Cleanup};
use holdfast_campaign::{Cluster, eventually};
use holdfast_local::claim_address;

use crate::gateway::replace_gateway;
use crate::support::{MIB, PROCESSOR, spec, spec_with, used_bytes};

fn image() -> Result<Image> {
    Image::beside(&spec().program)
}

fn cut(frontend: Frontend, kinds: &[Cut], cuts: u32) -> Result<()> {
    guests::run(&plan(frontend, kinds, cuts)?).map(drop)
}

fn plan(frontend: Frontend, kinds: &[Cut], cuts: u32) -> Result<Plan> {
    let (kinds, pools) = (kinds.into(), Vec::new());
    Ok(Plan { spec: spec(), image: image()?, frontend, seed: 1, cuts, kinds, pools })
}

#[test]
fn postgresql_keeps_what_it_confirmed_when_the_power_fails_amid_a_move() -> Result<()> {
    let (spec, pools) = (spec_with("--pool other"), vec!["other".into(), "default".into()]);
    let plan = plan(Frontend::Nbd, &[Cut::Everything, Cut::Storage], 2)?;
    guests::run(&Plan { spec, pools, ..plan }).map(drop)
}

#[test]
fn postgresql_keeps_what_it_confirmed_when_everything_loses_power() -> Result<()> {
    cut(Frontend::Nbd, &[Cut::Everything], 3)
}

#[test]
fn postgresql_only_pauses_when_a_server_the_gateway_or_all_storage_fails() -> Result<()> {
    cut(Frontend::Nbd, &[Cut::Server, Cut::Gateway, Cut::Storage], 3)
}

#[test]
fn over_vhost_user_postgresql_keeps_what_it_confirmed() -> Result<()> {
    cut(Frontend::VhostUser, &[Cut::Everything], 3)
}

#[test]
fn over_vhost_user_postgresql_only_pauses() -> Result<()> {
    cut(Frontend::VhostUser, &[Cut::Server, Cut::Gateway, Cut::Storage], 3)
}

#[test]
fn encrypted_postgresql_keeps_what_it_confirmed_and_no_drive_holds_its_text() -> Result<()> {
    cut(Frontend::Encrypted, &[Cut::Everything, Cut::Storage, Cut::Gateway], 3)
}

#[test]
fn a_guest_that_hangs_can_be_asked_why() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.volume("disk", "--size 64M")?;
    let mut guest = Machine::boot(&image()?, &cluster, &Frontend::Nbd.disk(&cluster, "disk")?)?;
    let symptoms = guest.symptoms();
    for sign in [r#""running":true"#, "rd_operations", "interrupt after", "Show Blocked State"] {
        ensure!(symptoms.contains(sign), "{sign} is not in {symptoms}");
    }
    guest.kill()?;
    cluster.finish()
}

#[test]
fn the_kernels_nbd_client_mounts_xfs_and_fstrim_frees_the_space() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-plain --nbd-listen {address}"))?;
    let name = cluster.volume("disk", "--size 512M")?.export;
    let network = ["-nic".into(), "user,model=virtio-net-pci,ipv6=off".into()];
    let mut guest = Machine::boot(&image()?, &cluster, &network)?;

    // QEMU's own network shows the host's loopback to the guest as 10.0.2.2.
    guest.run("ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up")?;
    guest.run(&format!("nbd-client -N {name} 10.0.2.2 {} /dev/nbd0", address.port()))?;
    guest.run("mkfs.xfs -q /dev/nbd0; mount -t xfs /dev/nbd0 /mnt")?;
    guest.run("cp /usr/lib/postgresql/15/bin/postgres /tmp/kept; cp /tmp/kept /mnt/kept")?;
    guest.run("yes | head -c 100000000 >/mnt/big; sync")?;
    let await_use = |what: &str, is_right: &dyn Fn(usize) -> bool| {
        eventually(what, || Ok(Some(used_bytes(&cluster)?).filter(|&used| is_right(used))))
    };
    // Beside the big file's 95 MiB, XFS's log takes 64 and the file that is kept 9.
    let full = await_use("the file to take space", &|used| used > 165 * MIB)?;

    // XFS frees a file's blocks in the background, but has done so once it is unmounted.
    guest.run("rm /mnt/big; umount /mnt; mount -t xfs /dev/nbd0 /mnt")?;
    ensure!(used_bytes(&cluster)? > 165 * MIB, "the space should wait for a trim");
    guest.run("fstrim /mnt")?;
    let trimmed = await_use("the space to return", &|used| used < 85 * MIB)?;
    eprintln!("fstrim took the volume from {} MiB to {} MiB", full / MIB, trimmed / MIB);

    guest.run("umount /mnt; echo 3 >/proc/sys/vm/drop_caches; xfs_repair -n /dev/nbd0")?;
    guest.run("mount -t xfs /dev/nbd0 /mnt; cmp /tmp/kept /mnt/kept")?;
    cluster.finish()
}

/// libvirt's own driver, with no daemon. For root it wants a host that was set up for it, so root
/// runs it as `nobody`, who is given the volume's socket as libvirt's user would be.
fn start_domain(cluster: &Cluster, root: &Path, domain: &str) -> Result<Cleanup> {
    fs::create_dir(root.join("etc"))?;
    fs::write(root.join("etc/qemu.conf"), "stdio_handler = 'file'\nmax_core = 0\n")?;
    fs::write(root.join("domain.xml"), domain)?;
    let stop = Cleanup::new(r#"kill -KILL "$(cat "$1/run/qemu/guest.pid")""#, [root])?;
    let start = r#"
        if [ "$(id -u)" = 0 ]; then
            chown -R nobody "$1" "$2"/gateway1/*.sock "$2"/gateway1/*.vblk
            chmod o+x "$2" "$2/gateway1"
            as="setpriv --reuid nobody --regid nogroup --clear-groups --reset-env"
        fi
        $as env HOME="$1" virsh --connect "qemu:///embed?root=$1" create "$1/domain.xml""#;
    shell::script(start, [root, cluster.dir()])?;
    Ok(stop)
}

#[test]
fn a_libvirt_domain_boots_from_an_imported_volume() -> Result<()> {
    boot_domain("", "")
}

#[test]
fn a_libvirt_domain_boots_over_vhost_user() -> Result<()> {
    boot_domain(
        " --vhost-user",
        "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>",
    )
}

fn boot_domain(options: &str, backing: &str) -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut import = cluster.command("volume import --format raw");
    shell::run(import.arg(image()?.bootable_disk()).arg("system"))?;
    let disk = cluster.run(&format!("volume libvirt-xml system{options}"))?;
    let root = tempfile::tempdir_in("/tmp")?;
    let console = root.path().join("console");
    let domain = format!(
        "<domain type='qemu'>
           <name>guest</name>{PROCESSOR}
           <memory unit='MiB'>256</memory>{backing}
           <os><type arch='x86_64' machine='pc'>hvm</type><boot dev='hd'/></os>
           <features><acpi/></features>
           <devices>{disk}<serial type='file'><source path='{}'/></serial></devices>
         </domain>",
        console.display()
    );
    let running = start_domain(&cluster, root.path(), &domain)?;
    eventually("the domain to boot", || {
        let said = String::from_utf8_lossy(&fs::read(&console)?).into_owned();
        ensure!(said.contains("guest: ready, with disks: vda"), "its console says: {said}");
        Ok(Some(()))
    })?;
    drop(running);
    cluster.finish()
}
