//! Import and export.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::Result;
use holdfast_campaign::{Cluster, shell};

use crate::support::{MIB, expect_at, json, noise, open, refused, save, spec, used_bytes};

/// Runs `holdfast volume` in the cluster's folder.
fn volume(cluster: &Cluster, arguments: &str) -> std::process::Command {
    let mut command = cluster.command(&format!("volume {arguments}"));
    command.current_dir(cluster.dir());
    command
}

fn qemu_img(cluster: &Cluster, arguments: &str) -> Result<String> {
    shell::script(&format!(r#"cd "$1"; qemu-img {arguments}"#), [cluster.dir()])
}

#[test]
fn images_come_back_the_same_and_sparse() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    // Far larger than the cluster, and no whole number of blocks.
    let (size, data) = ((8 << 30) + 512, noise(1, 3 * MIB + 512));
    let file = File::create(cluster.dir().join("in.raw"))?;
    file.write_all_at(&data, 512)?;
    file.write_all_at(&vec![0; 64 * MIB], 1 << 30)?;
    file.write_all_at(&data, size - data.len() as u64)?;
    qemu_img(&cluster, "convert -c -O qcow2 in.raw in.qcow2")?;

    for (from, to) in [("raw", "qcow2"), ("qcow2", "raw")] {
        shell::run(&mut volume(&cluster, &format!("import in.{from} {from}")))?;
        shell::run(&mut volume(&cluster, &format!("export {from} out.{to}")))?;
        qemu_img(&cluster, &format!("compare -f raw -F {to} in.raw out.{to}"))?;
        assert!(fs::metadata(cluster.dir().join(format!("out.{to}")))?.blocks() * 512 < 16 << 20);
        assert_eq!(json(&cluster, &format!("volume show {from}"))?["state"], "detached");
    }
    assert!(used_bytes(&cluster)? < 60 * MIB, "zeros should take no space");
    cluster.finish()
}

#[test]
fn a_volume_in_use_is_exported_only_through_a_snapshot() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.volume("disk", "--size 4M")?;
    let (mut disk, data) = (open(&cluster, "disk")?, noise(1, 4 * MIB));
    save(&mut disk, &data)?;
    cluster.run("snapshot create disk@then")?;
    save(&mut disk, &noise(2, 4 * MIB))?;
    holdfast_campaign::eventually("the client to be counted", || {
        Ok((json(&cluster, "volume show disk")?["clients"] == 1).then_some(()))
    })?;
    refused(&mut volume(&cluster, "export disk out.raw"), "snapshot")?;
    shell::run(&mut volume(&cluster, "export disk@then out.raw"))?;
    assert!(fs::read(cluster.dir().join("out.raw"))? == data);
    assert!(cluster.run("volume qemu-args disk@then")?.contains("read-only=on"));
    cluster.finish()
}

#[test]
fn bad_images_and_names_cost_nothing() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let data = noise(1, MIB);
    fs::write(cluster.dir().join("good.raw"), &data)?;
    shell::run(&mut volume(&cluster, "import good.raw disk"))?;
    fs::write(cluster.dir().join("other.raw"), noise(2, MIB))?;
    qemu_img(&cluster, "create -f qcow2 -b good.raw -F raw overlay.qcow2")?;
    qemu_img(&cluster, "create -f qcow2 -o data_file=elsewhere split.qcow2 1M")?;
    // Its header is sound, so this one fails only in the middle of the copy.
    fs::write(cluster.dir().join("text.raw"), b"compressible ".repeat(MIB))?;
    qemu_img(&cluster, "convert -c -O qcow2 text.raw torn.qcow2")?;
    let torn = File::options().write(true).open(cluster.dir().join("torn.qcow2"))?;
    torn.write_all_at(&[0xff; 4096], torn.metadata()?.len() - 8192)?;

    for (arguments, complaint) in [
        ("import other.raw disk", "exists"),
        ("import missing.raw new", "No such file"),
        ("import cluster.toml new", "--format"),
        ("import good.raw new --format qcow2", "not in qcow2 format"),
        ("import overlay.qcow2 new", "another file"),
        ("import split.qcow2 new", "another file"),
        ("import torn.qcow2 new", "nothing was imported"),
        ("export disk other.raw", "exists"),
    ] {
        refused(&mut volume(&cluster, arguments), complaint)?;
    }
    assert!(!cluster.run("volume list")?.contains("new"));
    assert!(fs::read(cluster.dir().join("other.raw"))? == noise(2, MIB));
    expect_at(&mut open(&cluster, "disk")?, 0, &data)?;
    cluster.finish()
}
