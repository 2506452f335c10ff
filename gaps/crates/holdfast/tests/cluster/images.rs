//! Import and export.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::process::Command;

use anyhow::Result;
use holdfast_campaign::{Cluster, shell};

use crate::map_rebuild::{destroy_etcd, rebuild};
use crate::support::{MIB, connect, expect_at, json, noise, open, refused, save, spec, used_bytes};

/// Runs `holdfast volume` in the cluster's folder.
fn volume(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = cluster.command(&format!("volume {arguments}"));
    command.current_dir(cluster.dir());
    command
}

fn qemu_img(cluster: &Cluster, arguments: &str) -> Result<String> {
    shell::script(&format!(r#"cd "$1"; qemu-img {arguments}"#), [cluster.dir()])
}

/// The command, with a script in the place of its `qemu-img convert`. There `copy` is the real one.
pub fn with_copy(cluster: &Cluster, arguments: &str, script: &str) -> Result<Command> {
    let (dir, path) = (cluster.dir().display(), std::env::var("PATH")?);
    let stand_in = format!(
        "#!/bin/bash -e
        PATH='{path}' arguments=(\"$@\")
        copy() {{ qemu-img \"${{arguments[@]}}\"; }}
        holdfast() {{ '{}' --cluster '{dir}/cluster.toml' \"$@\"; }}
        if [ $1 = convert ]; then {script}; else copy; fi",
        spec().program.display()
    );
    fs::write(cluster.dir().join("qemu-img"), stand_in)?;
    fs::set_permissions(cluster.dir().join("qemu-img"), Permissions::from_mode(0o755))?;
    let mut command = volume(cluster, arguments);
    command.env("PATH", format!("{dir}:{path}"));
    Ok(command)
}

pub fn names(cluster: &Cluster) -> Result<Vec<String>> {
    let listed = json(cluster, "volume list")?;
    Ok(listed.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().into()).collect())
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
fn nobody_writes_a_volume_while_it_is_exported() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 4M")?;
    let write = format!("qemu-io -f raw -c 'write 0 4k' '{uri}'");
    // This reader stands for a slow copy. It prompts once it has opened the volume.
    let script = format!(
        r#"coproc qemu-io -r --image-opts "${{arguments[-2]}}"; read -n 1 <&${{COPROC[0]}}
        {write} 2>&1 | grep 'is copying it' >&2; echo quit >&${{COPROC[1]}}; wait; copy"#
    );
    shell::run(&mut with_copy(&cluster, "export disk out.raw", &script)?)?;
    save(&mut connect(&uri)?, &noise(1, MIB))?;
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
        ("import good.raw _new", "cannot name"),
        ("export disk other.raw", "exists"),
        ("export disk - --format qcow2", "pipe"),
    ] {
        refused(&mut volume(&cluster, arguments), complaint)?;
    }
    assert_eq!(names(&cluster)?, ["disk"]);
    assert!(!cluster.dir().join("-").exists());
    assert!(fs::read(cluster.dir().join("other.raw"))? == noise(2, MIB));
    expect_at(&mut open(&cluster, "disk")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn an_image_that_is_cut_or_changes_is_refused() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("in.raw"), noise(1, MIB))?;
    qemu_img(&cluster, "convert -O qcow2 in.raw cut.qcow2")?;
    File::options().write(true).open(cluster.dir().join("cut.qcow2"))?.set_len(MIB as u64)?;
    refused(&mut volume(&cluster, "import cut.qcow2 disk"), "cut.qcow2 is cut short")?;
    for script in ["truncate -s 512K in.raw; copy", "copy; echo | dd of=in.raw conv=notrunc"] {
        refused(&mut with_copy(&cluster, "import in.raw disk", script)?, "in.raw changed")?;
    }
    let script = "copy; holdfast volume detach _importing.disk --force";
    refused(&mut with_copy(&cluster, "import in.raw disk", script)?, "by force")?;
    assert_eq!(names(&cluster)?, [""; 0]);
    let script =
        format!("{script}; holdfast volume attach _importing.disk --holder unfinished-import/1");
    refused(&mut with_copy(&cluster, "import in.raw disk", &script)?, "nothing was imported")?;
    assert_eq!(names(&cluster)?, ["_importing.disk"], "it is the other filler's now");
    cluster.finish()
}

#[test]
fn a_killed_import_has_no_name_and_its_repeat_frees_it() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (data, long) = (noise(1, MIB), "n".repeat(48));
    fs::write(cluster.dir().join("in.raw"), &data)?;
    for name in ["disk", &long] {
        let script = "qemu-io -f raw -c 'write 0 4k' \"${@: -1}\"; kill -9 $PPID";
        let mut import = with_copy(&cluster, &format!("import in.raw {name}"), script)?;
        assert_eq!(shell::attempt(&mut import)?.code, None);
        refused(&mut volume(&cluster, &format!("show {name}")), "no volume")?;
    }
    let members = destroy_etcd(&mut cluster)?;
    cluster.start(&members)?;
    rebuild(&cluster)?;
    cluster.wait_healthy()?;
    let status = cluster.run("status")?;
    assert!(status.contains("not finished") && status.contains("_importing.disk"), "{status}");

    // It looks like an import that is still copying.
    let held = json(&cluster, "volume show _importing.disk")?["uri"].take();
    let mut writer = connect(&held.as_str().unwrap().parse()?)?;
    save(&mut writer, &noise(2, MIB))?;
    refused(&mut volume(&cluster, "import in.raw disk"), "another import of disk")?;
    expect_at(&mut writer, 0, &noise(2, MIB))?;
    writer.disconnect();
    for name in ["disk", &long] {
        shell::run(&mut volume(&cluster, &format!("import in.raw {name}")))?;
        expect_at(&mut open(&cluster, name)?, 0, &data)?;
    }
    assert_eq!(names(&cluster)?, ["disk", &long]);
    cluster.finish()
}

#[test]
fn an_import_yields_to_whatever_takes_its_name_meanwhile() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("first.raw"), noise(1, MIB))?;
    fs::write(cluster.dir().join("second.raw"), noise(2, MIB))?;
    for (name, rival, data) in [
        ("made", "create made --size 1M", vec![0; MIB]),
        ("raced", "import second.raw raced", noise(2, MIB)),
    ] {
        let script = format!("copy; holdfast volume {rival}");
        let mut import = with_copy(&cluster, &format!("import first.raw {name}"), &script)?;
        refused(&mut import, "nothing was imported")?;
        expect_at(&mut open(&cluster, name)?, 0, &data)?;
    }
    assert_eq!(names(&cluster)?, ["made", "raced"]);
    cluster.finish()
}

#[test]
fn an_export_leaves_a_snapshot_readable_only_where_it_was() -> Result<()> {
    let options = vec!["--gateways=2".to_owned()];
    let cluster = Cluster::up(holdfast_campaign::Spec { options, ..spec() })?;
    cluster.run("volume create disk --size 1M")?;
    cluster.run("snapshot create disk@then")?;
    let gateways = || -> Result<Vec<String>> {
        let exports = json(&cluster, "snapshot list disk")?[0]["exports"].take();
        let exports = exports.as_array().unwrap().iter();
        Ok(exports.map(|it| it["gateway"].as_str().unwrap().to_owned()).collect())
    };
    let elsewhere = cluster.run("volume uri disk@then --gateway gateway2")?;
    let mut reader = connect(&elsewhere.trim().parse()?)?;
    shell::run(&mut volume(&cluster, "export disk@then first.raw"))?;
    assert_eq!(gateways()?, ["gateway2"]);
    refused(&mut volume(&cluster, "export disk@then first.raw"), "exists")?;
    assert_eq!(gateways()?, ["gateway2"]);
    expect_at(&mut reader, 0, &vec![0; MIB])?;

    cluster.run("volume uri disk@then")?;
    shell::run(&mut volume(&cluster, "export disk@then second.raw"))?;
    assert_eq!(gateways()?, ["gateway2", "gateway1"]);
    cluster.finish()
}

#[test]
fn an_interrupted_copy_leaves_nothing() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("in.raw"), noise(1, MIB))?;
    cluster.run("volume create disk --size 1M")?;
    cluster.run("snapshot create disk@then")?;
    for (arguments, signal) in [("import in.raw new", "INT"), ("export disk@then out.raw", "TERM")]
    {
        let script = format!("kill -{signal} $PPID; exec sleep 60");
        refused(&mut with_copy(&cluster, arguments, &script)?, "the copy failed")?;
    }
    assert_eq!(names(&cluster)?, ["disk"]);
    assert_eq!(json(&cluster, "snapshot list disk")?[0]["exports"], serde_json::json!([]));
    assert!(!shell::script(r#"ls -A "$1""#, [cluster.dir()])?.contains("export"));
    cluster.finish()
}
