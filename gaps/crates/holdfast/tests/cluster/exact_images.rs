//! Imports and exports whose source, target or helper is not what it seems.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use anyhow::Result;
use holdfast_campaign::{Cluster, Drives, Spec, eventually, shell};

use crate::api::ask;
use crate::images::{names, with_copy};
use crate::imports::{bash, says};
use crate::support::{
    BLOCK, MIB, connect, is_root, json, noise, one_drive_each, refused, save, spec_with,
};

fn with_image(bytes: usize) -> Result<Cluster> {
    let cluster = Cluster::up(one_drive_each())?;
    fs::write(cluster.dir().join("in.raw"), noise(1, bytes))?;
    Ok(cluster)
}

#[test]
fn a_copy_that_only_claims_success_gets_no_name() -> Result<()> {
    let cluster = with_image(MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db"))?;
    // This is what a file system leaves that fills just as qemu-img writes its tables.
    let empty = r#"qemu-img create -f qcow2 "${@: -1}" 1M"#;
    refused(&mut with_copy(&cluster, "export db out.qcow2", empty)?, "not saved whole")?;
    assert!(!cluster.dir().join("out.qcow2").exists());
    refused(&mut with_copy(&cluster, "import in.raw new", "true")?, "nothing was imported")?;
    assert_eq!(names(&cluster)?, ["db"]);
    cluster.finish()
}

#[test]
fn standard_input_is_the_same_file_to_qemu() -> Result<()> {
    let cluster = with_image(MIB)?;
    let script = r#"echo secret >key
        plain() {
            uri=$($H volume uri $1)
            qemu-img convert --object secret,id=k,file=key --image-opts \
                "driver=luks,key-secret=k,file.driver=nbd,file.path=${uri#*socket=}" plain
            cmp -n 1M plain in.raw
        }
        $H volume import in.raw a --key-file /dev/stdin <key; plain a
        $H volume import /dev/stdin b --format raw --key-file key <in.raw; plain b
        $H volume qemu-args a --key-file /dev/stdin <key | grep /key"#;
    shell::run(&mut bash(&cluster, script))?;
    let blank = "echo >key; $H volume create c --size 8M --key-file key";
    refused(&mut bash(&cluster, blank), "holds a passphrase")?;
    cluster.finish()
}

#[test]
fn a_source_that_changes_unseen_is_refused() -> Result<()> {
    let cluster = with_image(MIB)?;
    let restless = r#"nbdkit -U - -r eval get_size='echo 1M' pread='head -c $3 /dev/urandom' \
        --run '$H volume import "$uri" db --format raw'"#;
    refused(&mut bash(&cluster, restless), "changed while")?;
    // A loop device shows no sign of a write to its file, and its cache hides the write.
    if is_root() {
        let device = shell::run(&mut bash(&cluster, "losetup -f --show in.raw"))?;
        let import = format!("import {} disk --format raw", device.trim());
        let script = "copy; echo | dd of=in.raw conv=notrunc";
        let outcome = refused(&mut with_copy(&cluster, &import, script)?, "changed while");
        shell::run(&mut bash(&cluster, &format!("losetup -d {device}")))?;
        outcome?;
    }
    assert_eq!(names(&cluster)?, ["_importing.db"]);
    cluster.finish()
}

#[test]
fn a_packed_image_in_a_pipe_is_not_taken_for_a_disk() -> Result<()> {
    let cluster = with_image(MIB)?;
    for format in ["vmdk", "vpc", "vpc -o subformat=fixed", "vhdx", "vdi", "qed"] {
        let script = format!(
            "qemu-img convert -f raw -O {format} in.raw packed
            $H volume import - db --size $(stat -c %s packed) <packed"
        );
        refused(&mut bash(&cluster, &script), "must be a raw disk")?;
    }
    cluster.finish()
}

#[test]
fn an_export_leaves_a_volume_on_its_host() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways=2"))?;
    cluster.volume("db", "--size 1M")?;
    refused(&mut bash(&cluster, "$H volume export db out.raw --gateway gateway2"), "another host")?;
    assert_eq!(json(&cluster, "volume show db")?["gateway"], "gateway1");
    cluster.finish()
}

#[test]
fn a_snapshot_that_is_asked_for_during_its_export_stays_readable() -> Result<()> {
    let cluster = with_image(MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db; $H snapshot create db@s"))?;
    shell::run(&mut with_copy(
        &cluster,
        "export db@s out.raw",
        "holdfast volume uri db@s >uri; copy",
    )?)?;
    shell::run(&mut bash(&cluster, r#"qemu-img compare in.raw "$(cat uri)""#))?;
    cluster.finish()
}

fn export_across_a_reload(name: &str) -> Result<()> {
    let cluster = with_image(24 * MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db; $H snapshot create db@s"))?;
    let reload = || holdfast_campaign::rolling::reload(&cluster.process("gateway1")?);

    let mut export =
        cluster.command(&format!("volume export {name} -")).stdout(Stdio::piped()).spawn()?;
    let mut image = vec![0; MIB];
    export.stdout.as_mut().unwrap().read_exact(&mut image)?;
    reload()?;
    export.stdout.as_mut().unwrap().read_to_end(&mut image)?;
    assert!(export.wait()?.success() && image == noise(1, 24 * MIB));

    let slowly = r#"qemu-img convert -r 4M "${@:2}""#;
    let mut export = with_copy(&cluster, &format!("export {name} out.raw"), slowly)?.spawn()?;
    let has_begun = "cmp -n 4096 in.raw .holdfast-export-*";
    eventually("it to begin", || shell::run(&mut bash(&cluster, has_begun)).map(Some))?;
    reload()?;
    assert!(export.wait()?.success() && fs::read(cluster.dir().join("out.raw"))? == image);
    assert!(json(&cluster, "volume show db")?["gateway"].is_null());
    cluster.finish()
}

#[test]
fn an_export_outlasts_a_reload_of_its_gateway() -> Result<()> {
    export_across_a_reload("db@s")
}

#[test]
fn an_export_of_a_volume_outlasts_a_reload_too() -> Result<()> {
    export_across_a_reload("db")
}

#[test]
fn a_piped_export_fails_if_what_it_has_sent_was_written_in_a_reload() -> Result<()> {
    let cluster = with_image(24 * MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db; $H volume attach db >uri"))?;
    let mut export = cluster.command("volume export db -");
    let mut export = export.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    export.stdout.as_mut().unwrap().read_exact(&mut vec![0; MIB])?;
    holdfast_campaign::rolling::reload(&cluster.process("gateway1")?)?;
    let write = r#"qemu-io -f raw -c 'write 0 4k' -c 'write 23M 4k' "$(cat uri)""#;
    eventually("a writer to get in", || Ok(shell::run(&mut bash(&cluster, write)).ok()))?;
    let ended = export.wait_with_output()?;
    let complaint = String::from_utf8(ended.stderr)?;
    assert!(!ended.status.success() && complaint.contains("was written to"), "{complaint}");
    cluster.finish()
}

#[test]
fn an_export_undoes_no_attach_that_overlaps_its_own() -> Result<()> {
    let mut cluster = with_image(MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db"))?;
    // Its attach is not over until the gateway has answered.
    cluster.kill(&["gateway1"])?;
    let mut export = bash(&cluster, "$H volume export db out.raw").spawn()?;
    let uri = |cluster: &Cluster| json(cluster, "volume show db").map(|mut it| it["uri"].take());
    eventually("its attach", || Ok(uri(&cluster)?.is_string().then_some(())))?;
    let (_, asked) = ask(&cluster, "POST /v1/volumes/db/attach", serde_json::json!({}))?;
    cluster.start(&["gateway1"])?;
    assert!(export.wait()?.success());
    assert!(asked["uri"].is_string() && uri(&cluster)? == asked["uri"]);
    cluster.finish()
}

#[test]
fn an_overwrite_replaces_a_block_that_cannot_be_read() -> Result<()> {
    let cluster = Cluster::up(Spec { drives: Drives::File, ..one_drive_each() })?;
    fs::write(cluster.dir().join("in.raw"), noise(1, MIB))?;
    let doomed = noise(2, BLOCK);
    save(&mut connect(&cluster.volume("db", "--size 1M")?)?, &doomed)?;
    for drive in cluster.drive_paths()? {
        let at = fs::read(&drive)?.chunks(BLOCK).position(|it| it == doomed).unwrap();
        fs::File::options().write(true).open(drive)?.write_all_at(b"rot", (at * BLOCK) as u64)?;
    }
    refused(&mut bash(&cluster, "$H volume export db out.raw"), "Input/output error")?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db --overwrite; same in.raw db"))?;
    cluster.finish()
}

#[test]
fn an_import_resumes_its_own_volume_and_no_other() -> Result<()> {
    let cluster = with_image(10 * MIB)?;
    let stop = "head -c 9M in.raw | $H volume import - db --size 10M";
    let repeat = "$H volume import - db --size 10M <in.raw";
    // As a restore does, this gives the volume a serial number.
    says(&cluster, &format!("{stop} --serial other || {repeat}"), "Wrote 10M")?;
    assert_eq!(json(&cluster, "volume show db")?["serial"], "db");
    let as_tenant = "$H volume delete db; $H project create acme
        $H credential issue project panel --project acme
        export HOLDFAST_CREDENTIAL=$PWD/credentials/project-panel.pem";
    says(&cluster, &format!("{as_tenant}; {stop} || {repeat}"), "Wrote 2M")?;
    cluster.finish()
}

#[test]
fn an_export_admits_nobody_between_its_readings_and_undoes_no_later_attach() -> Result<()> {
    let cluster = with_image(MIB)?;
    shell::run(&mut bash(&cluster, "$H volume import in.raw db; $H volume export db first.raw"))?;
    assert!(json(&cluster, "volume show db")?["gateway"].is_null());
    let intrude =
        r#"copy; holdfast volume attach db >uri; qemu-io -f raw -c 'write 0 4k' "$(cat uri)" || :"#;
    shell::run(&mut with_copy(&cluster, "export db out.raw", intrude)?)?;
    shell::run(&mut bash(&cluster, r#"qemu-img compare in.raw "$(cat uri)""#))?;
    cluster.finish()
}

#[test]
fn snapshots_whose_names_begin_alike_get_different_serial_numbers() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create harrowgate-shop--db-log --size 1M")?;
    let serial = |day| {
        cluster.run(&format!("snapshot create harrowgate-shop--db-log@{day}"))?;
        let disk = cluster.run(&format!("volume qemu-args harrowgate-shop--db-log@{day}"))?;
        anyhow::Ok(disk.split_once("serial=").unwrap().1[..20].to_owned())
    };
    assert_ne!(serial("monday")?, serial("tuesday")?);
    cluster.finish()
}

#[test]
fn an_import_does_not_ask_for_another_name_because_of_another_try() -> Result<()> {
    let cluster = with_image(MIB)?;
    let pairs = "for n in $(seq 8); do
        for _ in 1 2; do $H volume import in.raw new$n & done; wait
    done 2>&1";
    let said = shell::run(&mut bash(&cluster, pairs))?;
    let misleads = |it: &str| it.contains("_importing.") && it.contains("choose another name");
    assert!(said.contains("Imported") && !said.lines().any(misleads), "{said}");
    Ok(())
}
