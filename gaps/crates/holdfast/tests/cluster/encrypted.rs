//! Volumes that QEMU encrypts. guests.rs cuts the power under one, and searches its drives.

use std::fs;

use anyhow::Result;
use holdfast_campaign::Cluster;

use crate::qemu::{INCOMING, Qemu, arguments};
use crate::support::{MIB, json, one_drive_each, refused};

fn file(cluster: &Cluster, name: &str, contents: impl AsRef<[u8]>) -> Result<String> {
    fs::write(cluster.dir().join(name), contents)?;
    Ok(cluster.dir().join(name).display().to_string())
}

#[test]
fn an_imported_disk_opens_only_with_its_key_and_migrates_and_grows() -> Result<()> {
    let mut spec = one_drive_each();
    spec.options.extend(["--gateways".into(), "2".into()]);
    let cluster = Cluster::up(spec)?;
    let key = format!("--key-file {}", file(&cluster, "a,key", "right\n")?);
    let image = file(&cluster, "image.raw", [vec![7; MIB], vec![0; MIB]].concat())?;
    cluster.run(&format!("volume import {image} disk {key}"))?;

    let wrong = format!("--key-file {}", file(&cluster, "other", "wrong\n")?);
    let refusal = Qemu::with(&arguments(&cluster, 1, &wrong)?, "").err().expect("QEMU has started");
    assert!(format!("{refusal:#}").contains("Invalid password"));
    assert!(!Qemu::at(&cluster, 1, "")?.can("read -P 7")?);

    let mut source = Qemu::with(&arguments(&cluster, 1, &key)?, "")?;
    source.expect(7)?;
    let zeros = source.monitor(r#"qemu-io -d vda/virtio-backend "read -P 0 1M 1M""#)?;
    assert!(zeros.contains("read 1048576/1048576") && !zeros.contains("failed"));
    source.fill(8)?;
    let socket = cluster.dir().join("qmp").display().to_string();
    let more = format!("{INCOMING} -qmp unix:{socket},server=on,wait=off");
    let mut guest = Qemu::with(&arguments(&cluster, 2, &key)?, &more)?;
    source.migrate_to(&mut guest)?;
    source.quit()?;
    guest.expect(8)?;
    guest.fill(9)?;

    let write = r#"qemu-io -d vda/virtio-backend "write -f 5M 1M""#;
    assert!(guest.monitor(write)?.contains("failed"));
    cluster.run(&format!("volume resize disk --size 8M --qmp {socket}"))?;
    assert!(guest.monitor(write)?.contains("wrote 1048576/1048576"));
    guest.expect(9)?;
    cluster.finish()
}

#[test]
fn a_key_that_cannot_work_is_refused_and_leaves_no_volume() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let [good, empty, binary] = [("good", &b"key"[..]), ("empty", b""), ("binary", b"\xff")]
        .map(|(name, contents)| file(&cluster, name, contents).unwrap());
    for (command, why) in [
        ("create disk --size 8M --key-file /missing".to_owned(), "cannot find /missing"),
        (format!("create disk --size 8M --key-file {empty}"), "holds a passphrase"),
        (format!("create disk --size 8M --protect --key-file {binary}"), "not valid UTF-8"),
        (format!("create disk --size 2M --key-file {good}"), "larger than its header"),
        (format!("qemu-args disk --vhost-user --key-file {good}"), "cannot be used with"),
        ("libvirt-xml disk --vhost-user --secret 1".to_owned(), "cannot be used with"),
    ] {
        refused(&mut cluster.command(&format!("volume {command}")), why)?;
    }
    assert_eq!(json(&cluster, "volume list")?, serde_json::json!([]));
    let create = format!("volume create disk --size 8M --protect --key-file {good}");
    assert_eq!(json(&cluster, &create)?["protected"], true);
    refused(&mut cluster.command(&create), "already exists")?;
    cluster.finish()
}
