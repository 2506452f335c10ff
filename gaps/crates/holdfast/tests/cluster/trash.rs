//! What has been deleted or rolled back comes back whole, until its room is needed.

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};

use crate::support::{MIB, connect, expect_at, json, noise, one_drive_each, open, refused, save};

#[test]
fn a_delete_and_a_rollback_are_undone_after_a_power_cut() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let mut disk = connect(&cluster.volume("db", "--size 8M")?)?;
    let [old, new] = [1, 2].map(|seed| noise(seed, 4 * MIB));
    save(&mut disk, &old)?;
    cluster.run("snapshot create db@old")?;
    save(&mut disk, &new)?;
    disk.disconnect();
    cluster.run("snapshot rollback db@old")?;
    cluster.run("volume delete db --with-snapshots")?;
    expect_at(&mut connect(&cluster.volume("db", "--size 8M")?)?, 0, &[0; MIB])?;
    cluster.cut_everything(1)?;
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;

    refused(&mut cluster.command("volume undelete db"), "--name")?;
    cluster.run("volume undelete db --name back")?;
    expect_at(&mut open(&cluster, "back")?, 0, &old)?;
    cluster.run("volume undelete back@before-rollback-1")?;
    cluster.run("snapshot rollback back@before-rollback-1")?;
    expect_at(&mut open(&cluster, "back")?, 0, &new)?;
    cluster.run("trash purge --all")?;
    assert_eq!(json(&cluster, "trash list")?, serde_json::json!([]));
    cluster.finish()
}

#[test]
fn a_guest_gets_the_room_of_its_own_projects_trash_and_not_of_anothers() -> Result<()> {
    let cluster = Cluster::up(Spec { drive_bytes: 256 << 20, ..one_drive_each() })?;
    let capacity =
        json(&cluster, "status")?["drives"][0]["capacity_bytes"].as_u64().unwrap() as usize / MIB;
    cluster.run("project create other")?;
    for (name, options, mib) in
        [("theirs", "--size 1G --project other", 8), ("ours", "--size 1G", capacity * 2 / 3)]
    {
        save(&mut connect(&cluster.volume(name, options)?)?, &noise(1, mib * MIB))?;
        cluster.run(&format!("volume delete {name} --force"))?;
    }
    let (mut disk, data) =
        (connect(&cluster.volume("db", "--size 1G")?)?, noise(2, capacity * 2 / 3 * MIB));
    save(&mut disk, &data)?;
    expect_at(&mut disk, 0, &data)?;
    eventually("its trash to be gone", || {
        Ok(json(&cluster, "trash list")?[1].is_null().then_some(()))
    })?;
    cluster.run("volume undelete theirs")?;
    expect_at(&mut open(&cluster, "theirs")?, 0, &noise(1, 8 * MIB))?;
    cluster.finish()
}

#[test]
fn every_command_that_destroys_names_the_revision_that_it_saw() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create db --size 8M")?;
    cluster.run("snapshot create db@old")?;
    cluster.run("snapshot delete db@old")?;
    cluster.run("volume delete db --purge")?;
    let deletes = eventually("the audit log", || {
        let log = cluster.run("audit --changes")?;
        let lines =
            Vec::from_iter(log.lines().filter(|it| it.contains("DELETE")).map(str::to_owned));
        Ok((lines.iter().any(|it| it.contains("purge=true"))).then_some(lines))
    })?;
    assert!(deletes.iter().all(|it| it.contains("as of revision")), "{deletes:#?}");
    cluster.finish()
}

#[test]
fn a_rollback_whose_first_try_waits_for_the_drives_says_that_it_may_yet_happen() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create db --size 8M")?;
    cluster.run("snapshot create db@old")?;
    cluster.freeze(&["server2", "server3"])?;
    let mut command = cluster.command("snapshot rollback db@old --purge");
    let rollback = std::thread::spawn(move || refused(&mut command, "may yet be"));
    eventually("its first try", || {
        Ok(cluster.run("audit --changes")?.contains("/rollback").then_some(()))
    })?;
    cluster.kill(&["manager2", "manager3"])?;
    rollback.join().unwrap()?;
    cluster.start(&cluster.out_of_action())?;
    cluster.finish()
}

#[test]
fn asking_for_an_attached_volumes_uri_stops_an_earlier_purge() -> Result<()> {
    use holdfast_runtime::ClusterFile;
    use holdfast_runtime::client::{Client, Deletion};

    let cluster = Cluster::up(one_drive_each())?;
    cluster.volume("db", "--size 8M")?;
    let file = ClusterFile::find(Some(&cluster.dir().join("cluster.toml")))?;
    let earlier = Client::new(&file).as_of_now()?;
    cluster.run("volume uri db")?;
    let purge = Deletion { purge: true, ..Deletion::default() };
    let refusal = earlier.delete("db", purge, std::time::Duration::from_secs(30)).unwrap_err();
    assert_eq!(refusal.kind, holdfast_manager::api::ErrorKind::Outdated);
    cluster.finish()
}

#[test]
fn an_unaligned_trim_on_full_drives_purges_nothing() -> Result<()> {
    let cluster = Cluster::up(Spec { drive_bytes: 64 << 20, ..one_drive_each() })?;
    cluster.run("project create acme")?;
    let mut disk = connect(&cluster.volume("live", "--size 4M --project acme")?)?;
    save(&mut disk, &noise(1, MIB))?;
    save(&mut connect(&cluster.volume("old", "--size 4M --project acme")?)?, &noise(2, MIB))?;
    let (mut hog, mut at) = (connect(&cluster.volume("hog", "--size 1G")?)?, 0);
    for bytes in [MIB, 4096, 4096, 4096] {
        while hog.write(at, noise(3, bytes)).is_ok() {
            at += bytes as u64;
        }
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    cluster.run("volume delete old --force")?;
    for turn in 0..40 {
        // It may well be refused.
        drop(disk.call(holdfast_nbd::Command::trim(turn * 16384 + 3584, 4096, false)));
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    cluster.run("volume undelete old")?;
    cluster.finish()
}
