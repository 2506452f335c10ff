//! Backups that leave the cluster, to a folder and to an S3 server.

mod mishaps;
mod owners;
mod sets;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::Result;
use holdfast_campaign::guests::{Frontend, Image, Machine};
use holdfast_campaign::shell::{self, Running};
use holdfast_campaign::{Cluster, Spec, eventually};
use holdfast_local::claim_address;
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::gateway::replace_gateway;
use crate::map_rebuild::{destroy_etcd, rebuild};
use crate::support::{
    BLOCK, MIB, change, connect, expect_at, json, loaded, noise, one_drive_each, open, refused,
    save,
};

/// Where backups go, and the environment that commands need to get there.
struct Place {
    folder: TempDir,
    environment: Vec<(&'static str, String)>,
    /// An S3 server's address, and its process.
    server: Option<(String, Option<Running>)>,
}

impl Place {
    fn folder() -> Result<Self> {
        let folder = tempdir()?;
        let environment =
            vec![("HOLDFAST_BACKUP_URL", format!("file://{}", folder.path().display()))];
        Ok(Self { folder, environment, server: None })
    }

    fn encrypted_s3() -> Result<Self> {
        let (folder, address) = (tempdir()?, claim_address()?);
        let key = folder.path().join("key").display().to_string();
        shell::run(Command::new(env!("CARGO_BIN_EXE_holdfast")).args(["backup", "keygen", &key]))?;
        fs::create_dir_all(folder.path().join("s3/bucket"))?;
        let environment = vec![
            ("HOLDFAST_BACKUP_URL", "s3://bucket/some/prefix".into()),
            ("HOLDFAST_BACKUP_KEY_FILE", key),
            ("AWS_ENDPOINT_URL", format!("http://{address}")),
            ("AWS_ACCESS_KEY_ID", "tester".into()),
            ("AWS_SECRET_ACCESS_KEY", "not-a-secret".into()),
        ];
        let mut place = Self { folder, environment, server: Some((address.to_string(), None)) };
        place.restart_server()?;
        Ok(place)
    }

    /// Kills it first, if it is running.
    fn restart_server(&mut self) -> Result<()> {
        let Some((address, process)) = &mut self.server else { return Ok(()) };
        *process = None;
        let (host, port) = address.split_once(':').expect("it has a port");
        let (mut server, ask);
        // scripts/check-s3 sets this.
        if let Some(minio) = std::env::var_os("HOLDFAST_TEST_MINIO") {
            server = Command::new(minio);
            server.args(["server", "--quiet", "--address", address]);
            server.arg("--certs-dir").arg(self.folder.path().join("certificates"));
            server.envs(
                ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|it| (it, "off")),
            );
            server.envs([("MINIO_ROOT_USER", "tester"), ("MINIO_ROOT_PASSWORD", "not-a-secret")]);
            ask = r#"curl -sf --noproxy '*' "http://$1/minio/health/cluster""#;
        } else {
            server = Command::new("s3s-fs");
            server.args(["--host", host, "--port", port]);
            server.args(["--access-key", "tester", "--secret-key", "not-a-secret"]);
            ask = r#"curl -s --noproxy '*' "http://$1""#;
        }
        *process = Some(Running::start(server.arg(self.folder.path().join("s3")))?);
        eventually("the S3 server", || Ok(shell::script(ask, [&address]).ok().map(drop)))
    }

    fn command(&self, cluster: &Cluster, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast"));
        // Whoever runs the tests may have a real S3 account in their environment.
        command.env_clear().envs(self.environment.clone());
        command.envs(std::env::vars_os().filter(|(name, _)| name == "HOLDFAST_PLANT"));
        command.arg("--cluster").arg(cluster.dir().join("cluster.toml"));
        command.args(["backup", "--json"]).args(arguments.split(' '));
        command
    }

    fn run(&self, cluster: &Cluster, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&shell::run(&mut self.command(cluster, arguments))?)?)
    }

    fn large_files(&self) -> Result<Vec<String>> {
        let find = r#"find "$1" -path '*/data/*' -type f -size +2M ! -name '*#*' || true"#;
        Ok(shell::script(find, [self.folder.path()])?.lines().map(String::from).collect())
    }
}

fn text<'a>(value: &'a Value, field: &str) -> &'a str {
    value[field].as_str().unwrap_or_default()
}

fn increments_under_load_restore_in_another_cluster(place: &Place) -> Result<()> {
    let (cluster, mut load) = loaded(one_drive_each())?;
    let mut made = Vec::new();
    for round in 0..4 {
        load.wait_for_service()?;
        let backup = place.run(&cluster, "create vol0")?;
        assert_eq!(backup["full"], round == 0);
        let snapshots = json(&cluster, "snapshot list vol0")?;
        assert!(snapshots[1].is_null() && snapshots[0]["exports"][0].is_null(), "{snapshots}");
        let data =
            open(&cluster, &format!("vol0@{}", text(&backup, "snapshot")))?.read(0, 16 << 20)?;
        assert!(made.iter().all(|(_, earlier)| *earlier != data), "the load changes nothing");
        made.push((backup, data));
    }
    load.conclude(cluster)?;

    let fresh = Cluster::up(one_drive_each())?;
    for (index, (backup, data)) in made.iter().enumerate() {
        place.run(&fresh, &format!("restore vol0@{} back{index}", text(backup, "name")))?;
        expect_at(&mut open(&fresh, &format!("back{index}"))?, 0, data)?;
    }
    assert_eq!(
        place.run(&fresh, "prune --keep-last 1 --dry-run")?.as_array().map(Vec::len),
        Some(3)
    );
    assert_eq!(place.run(&fresh, "verify")?.as_array().map(Vec::len), Some(4));
    place.run(&fresh, "prune --keep-last 1")?;
    assert_eq!(place.run(&fresh, "list")?[0]["name"], made[3].0["name"]);
    place.run(&fresh, "restore vol0 vol0")?;
    expect_at(&mut open(&fresh, "vol0")?, 0, &made[3].1)?;
    assert_eq!(place.run(&fresh, "create vol0")?["full"], true);
    fresh.finish()
}

#[test]
fn in_a_folder_they_restore_in_another_cluster() -> Result<()> {
    increments_under_load_restore_in_another_cluster(&Place::folder()?)
}

#[test]
fn in_s3_they_restore_in_another_cluster() -> Result<()> {
    increments_under_load_restore_in_another_cluster(&Place::encrypted_s3()?)
}

#[test]
fn postgresql_recovers_in_another_cluster_from_increments_in_s3_that_were_made_under_it()
-> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::encrypted_s3()?);
    let image = Image::beside(&cluster.spec().program)?;
    let boot =
        |cluster: &Cluster| Machine::boot(&image, cluster, &Frontend::Nbd.disk(cluster, "db")?);
    cluster.volume("db", "--size 256M")?;
    let mut guest = boot(&cluster)?;
    guest.run("create_database; start_load 1 4 1")?;
    let confirmed =
        || Ok::<_, anyhow::Error>(fs::read_to_string(Machine::outbox(&cluster))?.lines().count());
    for round in 0..4 {
        let wanted = confirmed()? + 40;
        eventually("PostgreSQL to commit", || Ok((confirmed()? >= wanted).then_some(())))?;
        assert_eq!(place.run(&cluster, "create db")?["full"], round == 0);
    }
    guest.kill()?;
    cluster.finish()?;

    let fresh = Cluster::up(one_drive_each())?;
    place.run(&fresh, "restore db db")?;
    let mut guest = boot(&fresh)?;
    guest.run("recover_database")?;
    let of_one_client = |line: &str| line.split_whitespace().nth(2)?.parse::<usize>().ok();
    let transfers: usize = guest.run("list_transfers")?.lines().filter_map(of_one_client).sum();
    // One line of the ledger is its heading.
    assert!(transfers >= 4 * 40 - 1, "only {transfers} transactions have come back");
    guest.run("check_database")?;
    guest.kill()?;
    fresh.finish()
}

#[test]
fn increments_follow_trims_growth_rollbacks_and_flattening_from_another_machine() -> Result<()> {
    let (mut cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let address = claim_address()?;
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-listen {address}"))?;
    let run = |arguments: &str| {
        place.run(&cluster, &format!("{arguments} --gateway gateway1 --via {address}"))
    };
    let mut model = noise(1, 24 * MIB);
    save(&mut connect(&cluster.volume("image", "--size 24M")?)?, &model)?;
    cluster.run("project create acme")?;
    cluster.run("snapshot create image@gold")?;
    cluster
        .run("volume clone image@gold db --project acme --label tier=gold --cache write-through")?;
    cluster.run("volume limit db --iops 50000")?;
    run("create db")?;
    let check = |name: &str, model: &[u8], changed: usize| {
        let backup = run("create db")?;
        assert!(backup["full"] == false && backup["data_bytes"] == changed, "{name}: {backup}");
        assert!(backup["stored_bytes"].as_u64() <= Some(changed as u64 * 6 / 5), "{backup}");
        let (restored, db) =
            (run(&format!("restore db {name}"))?, json(&cluster, "volume show db")?);
        for setting in ["size_bytes", "cache", "limits", "project", "labels", "serial"] {
            assert_eq!(restored[setting], db[setting]);
        }
        expect_at(&mut open(&cluster, name)?, 0, model)
    };

    cluster.run("volume resize db --size 40M")?;
    model.resize(40 * MIB, 0);
    let (mut disk, before) = (open(&cluster, "db")?, model.clone());
    cluster.run("snapshot create db@before")?;
    change(&mut disk, &mut model, MIB, 8 * MIB, None)?;
    change(&mut disk, &mut model, 10 * MIB, BLOCK, None)?;
    change(&mut disk, &mut model, 4 * MIB, BLOCK, Some(2))?;
    change(&mut disk, &mut model, 12 * MIB + 512, 512, Some(3))?;
    change(&mut disk, &mut model, 40 * MIB - BLOCK, BLOCK, Some(4))?;
    disk.disconnect();
    check("changed", &model, 3 * BLOCK)?;
    cluster.run("snapshot rollback db@before")?;
    cluster.run("volume flatten db")?;
    check("rolled", &before, 8 * MIB + 2 * BLOCK)?;
    check("same", &before, 0)?;
    cluster.finish()
}

#[test]
fn a_namesake_of_the_last_snapshot_or_volume_is_no_base() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let (mut disk, mut model) = (connect(&cluster.volume("db", "--size 1M")?)?, vec![0; MIB]);
    cluster.run("snapshot create db@old")?;
    cluster.run("snapshot create db@nightly")?;
    assert_eq!(
        place.run(&cluster, "create db@nightly")?,
        place.run(&cluster, "create db@nightly")?
    );
    refused(&mut place.command(&cluster, "create db@old"), "older than the newest backup")?;
    change(&mut disk, &mut model, 0, BLOCK, Some(1))?;
    cluster.run("snapshot delete db@nightly")?;
    cluster.run("snapshot create db@nightly")?;
    place.run(&cluster, "create db")?;
    place.run(&cluster, "restore db back")?;
    expect_at(&mut open(&cluster, "back")?, 0, &model)?;
    refused(&mut place.command(&cluster, "restore db@nightly back"), "already exists")?;
    refused(&mut place.command(&cluster, "restore db@never new"), "has no backup db@never")?;
    refused(&mut place.command(&cluster, "prune db"), "--keep-last")?;
    refused(&mut place.command(&cluster, "prune --keep-none"), "VOLUME")?;
    refused(&mut place.command(&cluster, "verify other"), "no such backups")?;

    cluster.run("volume delete db --force --with-snapshots")?;
    cluster.run("project create other")?;
    cluster.run("volume create db --size 1M --project other")?;
    refused(&mut place.command(&cluster, "create db"), "in project default")?;
    place.run(&cluster, "prune db --keep-none")?;
    assert_eq!(place.run(&cluster, "create db")?["full"], true);
    cluster.finish()
}

fn a_cut_spoils_nothing(place: &mut Place) -> Result<Cluster> {
    let mut cluster = Cluster::up(Spec { drive_bytes: 1 << 30, ..one_drive_each() })?;
    let mut disk = connect(&cluster.volume("db", "--size 256M")?)?;
    let (old, new) = (noise(1, MIB), noise(2, 256 * MIB));
    save(&mut disk, &old)?;
    place.run(&cluster, "create db")?;
    save(&mut disk, &new)?;

    // It runs a few milliseconds at a time, so that it cannot finish unseen.
    let backup = Running::start(&mut place.command(&cluster, "create db"))?;
    eventually("some parts", || {
        backup.signal(rustix::process::Signal::CONT)?;
        std::thread::sleep(std::time::Duration::from_millis(10));
        backup.freeze()?;
        Ok((place.large_files()?.len() > 8).then_some(()))
    })?;
    cluster.cut_everything(1)?;
    place.restart_server()?;
    drop(backup);
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;

    place.run(&cluster, "prune --keep-last 1")?;
    assert_eq!(place.run(&cluster, "verify")?.as_array().map(Vec::len), Some(1));
    place.run(&cluster, "restore db old")?;
    expect_at(&mut open(&cluster, "old")?, 0, &[old, vec![0; 40 * MIB]].concat())?;
    let resumed = shell::attempt(&mut place.command(&cluster, "create db"))?;
    assert!(resumed.code == Some(0) && resumed.stderr.contains("Resuming"), "{}", resumed.stderr);
    assert!(place.large_files()?.len() < 64 + 8, "it sent again what it had saved");
    place.run(&cluster, "restore db new")?;
    expect_at(&mut open(&cluster, "new")?, 0, &new)?;
    Ok(cluster)
}

#[test]
fn a_cut_on_the_way_to_s3_spoils_nothing() -> Result<()> {
    a_cut_spoils_nothing(&mut Place::encrypted_s3()?)?.finish()
}

#[test]
fn a_cut_on_the_way_to_a_folder_spoils_nothing_and_damage_is_named() -> Result<()> {
    let mut place = Place::folder()?;
    let cluster = a_cut_spoils_nothing(&mut place)?;
    place.run(&cluster, "prune --keep-last 1")?;
    let (part, volumes) = (place.large_files()?.remove(0), json(&cluster, "volume list")?);
    fs::File::options().write(true).open(&part)?.set_len(MIB as u64)?;
    refused(&mut place.command(&cluster, "verify"), &part)?;
    refused(&mut place.command(&cluster, "restore db half"), &part)?;
    let count = |list: &Value| list.as_array().map(Vec::len);
    assert_eq!(count(&json(&cluster, "volume list")?), count(&volumes));
    place.run(&cluster, "create db --full")?;
    place.run(&cluster, "prune --keep-last 1")?;
    place.run(&cluster, "verify")?;
    cluster.finish()
}

#[test]
fn a_restore_that_is_cut_off_resumes() -> Result<()> {
    let mut cluster = Cluster::up(Spec { drive_bytes: 1 << 30, ..one_drive_each() })?;
    let (place, data) = (Place::folder()?, noise(1, 256 * MIB));
    save(&mut connect(&cluster.volume("db", "--size 256M --label tier=gold")?)?, &data)?;
    place.run(&cluster, "create db")?;
    let restore = Running::start(&mut place.command(&cluster, "restore db back"))?;
    eventually("a mark", || {
        restore.signal(rustix::process::Signal::CONT)?;
        std::thread::sleep(std::time::Duration::from_millis(5));
        restore.freeze()?;
        std::thread::sleep(std::time::Duration::from_millis(200));
        Ok(cluster.run("volume show _importing.back")?.contains("holdfast/restored").then_some(()))
    })?;
    cluster.cut_everything(1)?;
    drop(restore);
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    assert!(cluster.run("job list")?.contains("import:"));
    let resumed = shell::attempt(&mut place.command(&cluster, "restore db back"))?;
    assert!(resumed.code == Some(0) && resumed.stderr.contains("Resuming"), "{}", resumed.stderr);
    assert_eq!(json(&cluster, "volume show back")?["labels"], serde_json::json!({"tier": "gold"}));
    expect_at(&mut open(&cluster, "back")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn backups_and_images_pass_through_pipes_and_from_another_machine() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let address = claim_address()?.to_string();
    let _gateway = replace_gateway(&mut cluster, &format!("--nbd-listen {address}"))?;
    let (mut disk, mut model) = (connect(&cluster.volume("db", "--size 12M")?)?, vec![0; 12 * MIB]);
    change(&mut disk, &mut model, MIB + BLOCK, 6 * MIB, Some(1))?;
    disk.disconnect();
    let script = r#"cd "$2"; export HOLDFAST_CLUSTER=cluster.toml; via="--gateway gateway1 --via $3"
        "$1" backup create db --to - $via | tee stream | "$1" backup restore db restored --from - $via &&
        ! head -c -1 stream | "$1" backup restore db cut --from - $via &&
        ! "$1" backup restore other misnamed --from - <stream &&
        "$1" volume export db - | "$1" volume import - piped --size 12M $via &&
        "$1" snapshot create restored@now && "$1" volume export restored@now db.qcow2 $via &&
        "$1" volume import db.qcow2 converted $via"#;
    shell::script(
        script,
        [env!("CARGO_BIN_EXE_holdfast"), &cluster.dir().to_string_lossy(), &address],
    )?;
    for name in ["restored", "piped", "converted"] {
        expect_at(&mut open(&cluster, name)?, 0, &model)?;
    }
    let counts = ["volume list", "snapshot list"]
        .map(|it| json(&cluster, it).unwrap().as_array().map(Vec::len));
    assert_eq!(counts, [Some(4), Some(1)]);
    refused(
        &mut cluster.command(&format!("volume export db - --gateway other --via {address}")),
        "gateway1",
    )?;
    cluster.finish()
}

#[test]
fn a_scheduled_backup_that_rests_on_damage_is_followed_by_a_full_one() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let mut disk = connect(&cluster.volume("db", "--size 4M")?)?;
    let sound = place.run(&cluster, "create db")?;
    save(&mut disk, &noise(1, 4 * MIB))?;
    place.run(&cluster, "create db")?;
    let part = fs::File::options().write(true).open(place.large_files()?.remove(0))?;
    part.write_all_at(b"rotten", MIB as u64)?;
    cluster.run("backup schedule db --every 30000d --keep 1")?;
    refused(&mut place.command(&cluster, "run"), "cannot be restored")?;
    assert!(place.run(&cluster, "run")?[0].is_null());
    let all = place.run(&cluster, "list")?;
    assert!(all[0] == sound && all[3]["full"] == true, "{all}");
    place.run(
        &cluster,
        &format!("prune db --forget {},{}", text(&all[1], "name"), text(&all[2], "name")),
    )?;
    assert_eq!(place.run(&cluster, "verify")?.as_array().map(Vec::len), Some(2));
    cluster.finish()
}

#[test]
fn schedules_are_followed_and_survive_a_rebuild_of_the_map() -> Result<()> {
    let (mut cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    for volume in ["db", "other", "unscheduled"] {
        save(&mut connect(&cluster.volume(volume, "--size 1M")?)?, &noise(1, MIB))?;
    }
    let by_hand = place.run(&cluster, "create db")?;
    // No such period is likely to end during the test.
    for order in ["backup schedule db", "backup schedule other", "snapshot schedule db"] {
        cluster.run(&format!("{order} --every 30000d --keep 1"))?;
    }
    refused(&mut cluster.command("snapshot schedule db --every 5s --keep 1"), "60 seconds")?;
    eventually("a snapshot", || {
        Ok(cluster.run("snapshot list")?.contains("db@auto-").then_some(()))
    })?;

    // One volume's failure neither stops the others, nor counts as its backup.
    fs::write(place.folder.path().join("other"), "in the way")?;
    refused(&mut place.command(&cluster, "run"), "only 1 of the 2")?;
    fs::remove_file(place.folder.path().join("other"))?;
    let (kept, before) = (place.run(&cluster, "list")?, json(&cluster, "volume show db")?);
    assert!(kept[1].is_null() && kept[0]["name"] != by_hand["name"]);
    assert_eq!(before["schedules"]["backed_up_at"], kept[0]["unix_time"]);

    let members = destroy_etcd(&mut cluster)?;
    cluster.start(&members)?;
    rebuild(&cluster)?;
    cluster.wait_healthy()?;
    assert_eq!(json(&cluster, "volume show db")?["schedules"], before["schedules"]);
    let made = place.run(&cluster, "run")?;
    assert!(made[0]["volume"] == "other" && made[1].is_null(), "{made}");
    assert_eq!(place.run(&cluster, "create db")?["full"], false);
    assert_eq!(cluster.run("snapshot list")?.matches("@auto-").count(), 1);
    cluster.finish()
}
