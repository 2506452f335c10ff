//! An NBD disk grows under its running QEMU. vhost_user.rs has the other kind, and libvirt.rs has `--domain`.

use anyhow::Result;
use holdfast_campaign::Cluster;

use crate::qemu::Qemu;
use crate::support::{one_drive_each, refused};

#[test]
fn one_command_grows_a_running_guests_disk_which_keeps_its_serial_number() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create disk --size 4M --serial AB-123")?;
    cluster.run("volume create other --size 4M")?;
    let socket = cluster.dir().join("qmp").display().to_string();
    let mut guest = Qemu::at(&cluster, 1, &format!("-qmp unix:{socket},server=on,wait=off"))?;
    guest.fill(7)?;
    let resize = |rest| format!("volume resize --qmp {socket} {rest}");
    refused(&mut cluster.command(&resize("other --size 8M")), "no NBD disk on other")?;
    for (size, last) in [("disk --size 8M", "7M"), ("disk --size +1M", "8M")] {
        let write = format!(r#"qemu-io -d vda/virtio-backend "write -f {last} 1M""#);
        assert!(guest.monitor(&write)?.contains("failed"));
        cluster.run(&resize(size))?;
        assert!(guest.monitor(&write)?.contains("wrote 1048576/1048576"));
    }
    guest.expect(7)?;
    assert!(guest.monitor("qom-get vda serial")?.contains("AB-123"));
    refused(&mut cluster.command("volume set disk --serial new"), "detach it first")?;
    cluster.finish()
}
