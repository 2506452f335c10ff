//! NBD over TCP, with stock QEMU and libnbd.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use holdfast_campaign::{Cluster, eventually, shell};
use holdfast_local::claim_address;

use super::{await_audit, soon};
use crate::gateway::replace_gateway;
use crate::qemu::Qemu;
use crate::support::{MIB, await_reload, connect, expect_at, json, noise, refused, spec};

#[test]
fn it_needs_a_certificate_that_names_the_volume() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let gateway = replace_gateway(&mut cluster, &format!("--lanes 2 --nbd-listen {address}"))?;
    let mine = cluster.volume("mine", "--size 32M")?;
    cluster.volume("theirs", "--size 32M")?;
    let folder = cluster.run("credential issue nbd-client backup --volume mine")?.trim().to_owned();
    let uri = |volume| format!("nbds://{address}/{volume}?tls-certificates={folder}");
    let run = |program, arguments: &[&str]| shell::run(Command::new(program).args(arguments));
    let credentials = format!("tls-creds-x509,id=tls,endpoint=client,dir={folder}");
    let image =
        format!("driver=nbd,host=127.0.0.1,port={},export=mine,tls-creds=tls", address.port());
    let qemu = ["--object", &credentials, "--image-opts", &image];

    let (file, mut data) = (cluster.dir().join("image").display().to_string(), noise(1, 32 * MIB));
    fs::write(&file, &data)?;
    run("nbdcopy", &["--flush", &file, &uri("mine")])?;
    run("qemu-io", &[&qemu[..], &["-c", "write -P 7 1M 3M", "-c", "read -P 7 1M 3M"]].concat())?;
    data[MIB..4 * MIB].fill(7);
    expect_at(&mut connect(&mine)?, 0, &data)?;
    run("nbdcopy", &[&uri("mine"), &file])?;
    assert!(fs::read(&file)? == data);

    let listed = run("nbdinfo", &["--list", &uri("")])?;
    assert!(listed.contains("mine") && !listed.contains("theirs"), "{listed}");
    assert!(run("nbdinfo", &[&uri("theirs")]).is_err());
    await_audit(&cluster, "nbd-client-backup", "not granted")?;
    assert!(run("nbdinfo", &[&format!("nbd://{address}/mine")]).is_err());
    await_audit(&cluster, "a stranger", "does not use TLS")?;

    // An administrator's certificate holds no volume by id, so a bare name could mean any disk.
    let admin = cluster.dir().join("admin");
    fs::create_dir(&admin)?;
    fs::copy(format!("{folder}/ca-cert.pem"), admin.join("ca-cert.pem"))?;
    for name in ["client-cert.pem", "client-key.pem"] {
        fs::copy(cluster.dir().join("credentials/admin-root.pem"), admin.join(name))?;
    }
    let as_admin = |name: &str| {
        let uri = format!("nbds://{address}/{name}?tls-certificates={}", admin.display());
        run("nbdcopy", &[&uri, &file])
    };
    as_admin(&mine.export)?;
    assert!(as_admin("mine").is_err(), "it could be the next volume of that name");

    let mut waiting = Command::new("qemu-io");
    waiting.args(qemu).args(["-c", "write -P 8 0 4k", "-c", "sleep 600000"]);
    let _waiting = shell::Running::start(&mut waiting)?;
    eventually("its write", || Ok(expect_at(&mut connect(&mine)?, 0, &[8; 4096]).ok()))?;
    // A reload keeps that connection, and must keep its certificate too.
    await_reload(&mine, || gateway.signal(rustix::process::Signal::HUP))?;
    connect(&mine)?.flush()?;
    cluster.run("credential revoke nbd-client-backup")?;
    await_audit(&cluster, "nbd-client-backup", "to keep an NBD connection")?;
    assert!(run("nbdinfo", &[&uri("mine")]).is_err());
    cluster.finish()
}

/// These are the steps of docs/operating/security.md.
#[test]
fn a_backup_reads_its_volumes_snapshots_and_nothing_else() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--lanes 2 --nbd-listen {address}"))?;
    let (db, data) = (cluster.volume("db1", "--size 4M")?, noise(1, 4 * MIB));
    let folder = cluster.run("credential issue backup nightly --volume db1")?.trim().to_owned();
    let mut guest = connect(&db)?;
    crate::support::save(&mut guest, &data)?;
    let export = |snapshot: &str| -> Result<String> {
        cluster.run(&format!("snapshot create {snapshot}"))?;
        let uri = cluster.run(&format!("volume uri {snapshot}"))?;
        Ok(shell::script(r#"echo "$1" | sed 's,.*///,,; s,?.*,,'"#, [uri.trim()])?.trim().into())
    };
    let monday = export("db1@monday")?;
    crate::support::save(&mut guest, &noise(2, 4 * MIB))?;
    let uri = |name: &str| format!("nbds://{address}/{name}?tls-certificates={folder}");
    let run = |program, arguments: &[&str]| shell::run(Command::new(program).args(arguments));
    let file = cluster.dir().join("db1.img").display().to_string();
    run("nbdcopy", &[&uri(&monday), &file])?;
    assert!(fs::read(&file)? == data);
    assert!(run("nbdcopy", &[&file, &uri(&monday)]).is_err());

    cluster.run("volume clone db1@monday copy")?;
    let copy = cluster.run("volume uri copy")?.trim().parse::<holdfast_nbd::client::Uri>()?;
    for name in ["db1", &db.export, &copy.export, &export("copy@monday")?] {
        assert!(run("nbdinfo", &[&uri(name)]).is_err(), "{name}");
    }
    await_audit(&cluster, "backup-nightly", "not granted")?;

    let mut reading = Command::new("qemu-io");
    reading.args([
        "-r",
        "--object",
        &format!("tls-creds-x509,id=tls,endpoint=client,dir={folder}"),
    ]);
    let image =
        format!("driver=nbd,host=127.0.0.1,port={},export={monday},tls-creds=tls", address.port());
    let _reading =
        shell::Running::start(reading.args(["--image-opts", &image, "-c", "sleep 600000"]))?;
    eventually("its connection", || {
        Ok((json(&cluster, "snapshot list db1")?[0]["exports"][0]["remote_clients"] == 1)
            .then_some(()))
    })?;
    cluster.run("credential rotate backup-nightly")?;
    refused(
        &mut cluster.command("credential revoke --superseded"),
        "backup-nightly, for db1@monday",
    )?;
    run("nbdcopy", &[&uri(&monday), &file])?;
    cluster.run("volume detach db1@monday")?;
    cluster.finish()
}

#[test]
fn a_rotation_spares_the_certificate_that_a_running_guest_has_loaded() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-listen {address}"))?;
    cluster.volume("db", "--size 4M")?;
    cluster.volume("unused", "--size 4M")?;
    cluster.run("credential issue nbd-client other --volume unused")?;
    let folder = cluster.run("credential issue nbd-client vm --volume db")?;
    let credentials = format!("tls-creds-x509,id=tls,endpoint=client,dir={}", folder.trim());
    let port = address.port();
    let drive =
        format!("if=none,id=d,driver=nbd,host=127.0.0.1,port={port},export=db,tls-creds=tls");
    let start = || Qemu::start(&["-object", &credentials, "-drive", &drive]);
    let mut guest = start()?;
    let revoke = || cluster.command("credential revoke --superseded");

    for rotation in ["--all", "--authority"] {
        let is_noted =
            || anyhow::Ok(json(&cluster, "volume show db")?["has_remote_clients"] == true);
        soon("the guest to be noted", || Ok(is_noted()?.then_some(())))?;
        cluster.run(&format!("credential rotate {rotation}"))?;
        soon("the refusal", || Ok(refused(&mut revoke(), "nbd-client-vm, for db").ok()))?;
        let said = shell::attempt(&mut revoke())?.stderr;
        assert!(said.contains("admin-root") && !said.contains("nbd-client-other"), "{said}");
        assert!(guest.can("write -f -P 7")?);

        guest.monitor("drive_del d")?;
        guest = start()?;
        let advice = said.split('`').nth(1).and_then(|it| it.strip_prefix("holdfast "));
        cluster.run(advice.context("no advice")?)?;
        shell::run(&mut revoke())?;
        assert!(guest.can("read -P 7")?);
    }
    drop(guest);
    cluster.finish()
}

#[test]
fn a_rotation_sees_a_snapshots_client_over_tcp() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-listen {address}"))?;
    cluster.volume("db", "--size 4M")?;
    cluster.run("snapshot create db@s")?;
    let uri: holdfast_nbd::client::Uri = cluster.run("volume uri db@s")?.trim().parse()?;
    // An administrator's certificate opens snapshots.
    let folder = PathBuf::from(cluster.run("credential issue nbd-client vm --volume db")?.trim());
    let admin = cluster.dir().join("admin");
    fs::create_dir(&admin)?;
    fs::copy(folder.join("ca-cert.pem"), admin.join("ca-cert.pem"))?;
    for name in ["client-cert.pem", "client-key.pem"] {
        fs::copy(cluster.dir().join("credentials/admin-root.pem"), admin.join(name))?;
    }
    let credentials = format!("tls-creds-x509,id=tls,endpoint=client,dir={}", admin.display());
    let (port, export) = (address.port(), uri.export);
    let drive = format!(
        "if=none,id=d,driver=nbd,host=127.0.0.1,port={port},export={export},tls-creds=tls,read-only=on"
    );
    let mut guest = Qemu::start(&["-object", &credentials, "-drive", &drive])?;
    assert!(guest.can("read")?);
    cluster.run("credential rotate --all")?;
    let is_spared = soon("the revocation, or its refusal", || {
        let revoked = shell::run(&mut cluster.command("credential revoke --superseded"));
        Ok(match revoked {
            Ok(_) => Some(false),
            Err(why) => format!("{why:#}").contains("NBD clients").then_some(true),
        })
    })?;
    assert!(is_spared, "a running guest's certificate is revoked");
    drop(guest);
    cluster.finish()
}
