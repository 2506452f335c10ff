//! The disks of one database, backed up and restored together.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use super::*;

/// Write number n goes to `db` if it is even and to `wal` if not, once the one before has been answered.
fn beside_a_writer<T>(cluster: &Cluster, act: impl FnOnce(&dyn Fn()) -> Result<T>) -> Result<T> {
    let mut disks = [open(cluster, "db")?, open(cluster, "wal")?];
    let (is_over, written) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0u64..).take_while(|_| !is_over.load(Relaxed)).try_for_each(|n| {
                written.store(n, Relaxed);
                disks[n as usize % 2].write(0, n.to_be_bytes().repeat(BLOCK / 8))
            })
        });
        let go_on = || {
            let wanted = written.load(Relaxed) + 10;
            eventually("writes", || Ok((written.load(Relaxed) > wanted).then_some(()))).unwrap();
        };
        go_on();
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| act(&go_on)));
        is_over.store(true, Relaxed);
        writer.join().unwrap()?;
        outcome.unwrap()
    })
}

/// The last write that they have, if they have all before it.
fn instant_in(cluster: &Cluster, suffix: &str) -> Result<Option<u64>> {
    let read = |name| {
        anyhow::Ok(bytes::Buf::get_u64(
            &mut open(cluster, &format!("{name}{suffix}"))?.read(0, 512)?,
        ))
    };
    let (db, wal) = (read("db")?, read("wal")?);
    Ok((db.abs_diff(wal) == 1).then_some(db.max(wal)))
}

fn with_two_disks() -> Result<(Cluster, Place)> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("project create acme")?;
    cluster.run("volume create db --size 8M --project acme --label tier=gold")?;
    cluster.run("volume create wal --size 8M --project acme")?;
    Ok((cluster, Place::folder()?))
}

/// Its backup begins, and stops before it has stored anything.
fn cut_off_wal(cluster: &Cluster, place: &Place, command: &str) -> Result<()> {
    let (data, aside) = (place.folder.path().join("wal/data"), tempdir()?);
    fs::create_dir_all(&data)?;
    fs::rename(&data, aside.path().join("data"))?;
    fs::write(&data, "in the way")?;
    refused(&mut place.command(cluster, command), "has stopped")?;
    fs::remove_file(&data)?;
    Ok(fs::rename(aside.path().join("data"), data)?)
}

#[test]
fn another_cluster_restores_one_instant_after_a_run_was_cut_between_the_members() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    let made = beside_a_writer(&cluster, |go_on| {
        let first = place.run(&cluster, "create db wal")?;
        go_on();
        let second = place.run(&cluster, "create wal db")?;
        assert!(second[0]["full"] == false && second[1]["full"] == false, "{second}");
        assert_eq!(json(&cluster, "snapshot list")?.as_array().unwrap().len(), 2);
        go_on();
        cut_off_wal(&cluster, &place, "create db wal --full")?;
        Ok([first, second])
    })?;
    cluster.finish()?;

    let fresh = Cluster::up(one_drive_each())?;
    fresh.run("project create acme")?;
    let table = format!("backup list --from {}", place.folder.path().display());
    let table = fresh.run(&table)?;
    assert!(table.contains("wal(missing)") && table.contains(&made[1][0]["instant"].to_string()));
    place.run(
        &fresh,
        &format!("restore db@{} --together --suffix -old", text(&made[0][0], "name")),
    )?;
    place.run(&fresh, "prune --keep-last 1")?;
    refused(&mut place.command(&fresh, "restore db db"), "has none of that instant")?;
    refused(&mut place.command(&fresh, "restore db wal"), "To restore both")?;
    refused(&mut place.command(&fresh, "prune wal --keep-none"), "--break-set")?;
    assert_eq!(place.run(&fresh, "restore --all-of acme")?.as_array().unwrap().len(), 2);
    assert_eq!(json(&fresh, "volume show db")?["labels"], serde_json::json!({"tier": "gold"}));
    let (old, new) = (instant_in(&fresh, "-old")?, instant_in(&fresh, "")?);
    assert!(old.is_some() && old < new, "{old:?} and {new:?}");
    refused(&mut place.command(&fresh, "restore db wal --together"), "already exists")?;

    // Each one's newest, which is what a restore must not take unasked.
    let ahead = place.run(&fresh, "list db")?[1].take();
    place.run(&fresh, &format!("restore db@{} db-mixed", text(&ahead, "name")))?;
    let alone = shell::attempt(&mut place.command(&fresh, "restore wal wal-mixed"))?;
    assert!(alone.code == Some(0) && alone.stderr.contains("belongs with db@"), "{}", alone.stderr);
    assert_eq!(instant_in(&fresh, "-mixed")?, None);
    fresh.finish()
}

#[test]
fn schedules_take_them_together_and_a_cut_run_is_finished() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    let snapshot = beside_a_writer(&cluster, |go_on| {
        for volume in ["db", "wal"] {
            cluster.run(&format!("backup schedule {volume} --every 30000d --keep 1"))?;
        }
        place.run(&cluster, "run")?;
        cluster.run("backup schedule db wal --every 30000d --keep 1")?;
        place.run(&cluster, "prune wal --keep-none")?;
        cut_off_wal(&cluster, &place, "run")?;
        go_on();
        refused(&mut place.command(&cluster, "run --label tier=gold"), "does not cover wal")?;
        cluster.run("volume set wal --label tier=gold")?;
        let made = place.run(&cluster, "run --label tier=gold")?;
        assert!(made[0]["instant"].is_u64() && made[0]["instant"] == made[1]["instant"], "{made}");
        assert!(text(&made[0], "name").ends_with("-2"), "it began afresh: {made}");
        assert!(place.run(&cluster, "run")?[0].is_null());

        cluster.run("snapshot schedule db wal --every 30000d --keep 1")?;
        eventually("the schedule's snapshots", || {
            let all = json(&cluster, "snapshot list")?;
            let own = all.as_array().unwrap().iter().filter(|it| it["owner"] == "schedule");
            Ok(own.filter(|it| it["state"] == "ready").nth(1).map(|it| text(it, "name").to_owned()))
        })
    })?;
    assert!(instant_in(&cluster, &format!("@{snapshot}"))?.is_some());
    place.run(&cluster, "restore wal --together --suffix 2")?;
    assert!(instant_in(&cluster, "2")?.is_some());
    refused(&mut cluster.command("volume set wal --project default"), "together with db")?;
    cluster.finish()
}

#[test]
fn a_repeated_restore_keeps_to_the_instant_that_it_has_begun_to_name() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    let (first, second) = beside_a_writer(&cluster, |go_on| {
        let first = place.run(&cluster, "create db wal")?;
        go_on();
        Ok((first, place.run(&cluster, "create db wal")?))
    })?;
    // This is what a cut between the two namings leaves.
    for suffix in ["2", "3"] {
        let from = format!("wal@{}", text(&first[1], "name"));
        let generation =
            &place.run(&cluster, &format!("restore {from} wal{suffix}"))?["generation"];
        let mut pin = cluster.command(&format!("volume set wal{suffix} --label"));
        shell::run(pin.arg(format!("holdfast/restoring-together={from} {generation}")))?;
    }
    let other = format!("restore db@{} --together --suffix 2", text(&second[0], "name"));
    refused(&mut place.command(&cluster, &other), "of another instant")?;
    let restored = place.run(&cluster, "restore db --together --suffix 2")?;
    assert_eq!(restored[1]["labels"], serde_json::json!({}));
    assert!(instant_in(&cluster, "2")?.is_some());

    save(&mut open(&cluster, "wal3")?, &noise(1, BLOCK))?;
    refused(&mut place.command(&cluster, "restore db --together --suffix 3"), "attached since")?;
    cluster.finish()
}

#[test]
fn damage_to_one_member_leaves_no_volume() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    let (_db, mut wal) = (open(&cluster, "db")?, open(&cluster, "wal")?);
    save(&mut wal, &noise(1, 4 * MIB))?;
    place.run(&cluster, "create db wal")?;
    let part = place.large_files()?.remove(0);
    fs::File::options().write(true).open(&part)?.write_all_at(b"rotten", MIB as u64)?;
    for names in ["db wal", "wal db"] {
        refused(
            &mut place.command(&cluster, &format!("restore {names} --together --suffix 2")),
            &part,
        )?;
        assert_eq!(json(&cluster, "volume list")?.as_array().unwrap().len(), 2);
    }
    cluster.finish()
}

#[test]
fn volumes_that_share_no_instant_are_refused_and_leave_nothing() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    cluster.run("volume create other --size 1M")?;
    for snapshots in ["db@apart", "wal@apart", "db@noon wal@noon"] {
        cluster.run(&format!("snapshot create {snapshots}"))?;
    }
    for (names, why) in [
        ("db wal db", "named twice"),
        ("db other", "different projects"),
        ("db wall", "wall"),
        ("db@apart wal@apart", "do not hold one instant"),
        ("db@noon wal", "or of neither"),
    ] {
        refused(&mut place.command(&cluster, &format!("create {names}")), why)?;
    }
    assert_eq!(fs::read_dir(place.folder.path())?.count(), 0);
    cluster.run("volume attach db")?;
    refused(&mut place.command(&cluster, "create db wal"), "one gateway")?;

    place.run(&cluster, "create db@noon")?;
    let made = place.run(&cluster, "create db@noon wal@noon")?;
    assert_eq!(made[0]["with"], serde_json::json!(["wal"]));
    assert_eq!(place.run(&cluster, "create db@noon wal@noon")?, made);
    assert_eq!(json(&cluster, "snapshot list")?.as_array().unwrap().len(), 4);
    cluster.finish()
}

#[test]
fn a_projects_restore_leaves_out_none_of_its_own_and_takes_no_namesakes() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    for volumes in [&["former"][..], &["early", "late", "old"]] {
        cluster.run("project create acme")?;
        for name in volumes {
            cluster.run(&format!("volume create {name} --size 1M --project acme"))?;
            place.run(&cluster, &format!("create {name}"))?;
            cluster.run(&format!("volume delete {name} --with-snapshots --purge"))?;
        }
        eventually("an empty project", || Ok(cluster.run("project delete acme").ok()))?;
    }
    cluster.finish()?;
    // The newest of all is as release 2 made them.
    let repository =
        holdfast_backup::Repository::open(&place.folder.path().to_string_lossy(), None)?;
    let mut origin = repository.series("old")?.find(None)?.origin;
    (origin.settings, origin.unix_time) =
        (origin.settings.replace("project_id", "unknown"), origin.unix_time + 9);
    repository.series("old")?.begin(origin, None)?.finish(|_| Ok(std::iter::empty()))?;

    let fresh = Cluster::up(one_drive_each())?;
    fresh.run("project create acme")?;
    // An earlier run got this far, and its volume has been backed up since.
    place.run(&fresh, "restore late late")?;
    place.run(&fresh, "create late")?;
    let said = shell::attempt(&mut place.command(&fresh, "restore --all-of acme"))?;
    assert!(said.code == Some(0) && said.stderr.contains("leaves out former"), "{}", said.stderr);
    let listed = json(&fresh, "volume list")?;
    let names = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| text(it, "name")));
    assert_eq!(names, ["early", "late", "old"]);
    fresh.finish()
}

#[test]
fn a_projects_restore_takes_no_volume_back_to_a_former_set() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    place.run(&cluster, "create db wal")?;
    place.run(&cluster, "create db")?;
    refused(
        &mut place.command(&cluster, "restore --all-of acme --suffix 2"),
        "backed up alone since",
    )?;
    assert_eq!(json(&cluster, "volume list")?.as_array().unwrap().len(), 2);

    cluster.run("backup schedule db wal --every 30000d --keep 1")?;
    place.run(&cluster, "run")?;
    cluster.run("volume delete wal --with-snapshots")?;
    let data = noise(1, BLOCK);
    save(&mut open(&cluster, "db")?, &data)?;
    place.run(&cluster, "create db")?;
    refused(&mut place.command(&cluster, "restore --all-of acme --suffix 2"), "wal: it is not")?;
    expect_at(&mut open(&cluster, "db2")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_projects_restore_fails_if_it_leaves_out_more_than_a_former_name() -> Result<()> {
    let (cluster, place) = with_two_disks()?;
    cluster.run("backup schedule db wal --every 30000d --keep 1")?;
    place.run(&cluster, "run")?;
    cluster.run("volume rename wal log")?;
    let made = place.run(&cluster, "create db log")?;
    let restored = place.run(&cluster, "restore --all-of acme --suffix 2")?;
    assert_eq!(restored.as_array().unwrap().len(), 2);

    // It is `log` that leaves, but `db` whose last backup is of the former set.
    cluster.run("backup schedule log --off")?;
    place.run(&cluster, "create log")?;
    let advice = format!("restore db@{} db3", text(&made[0], "name"));
    refused(&mut place.command(&cluster, "restore --all-of acme --suffix 3"), &advice)?;
    cluster.run("volume show log3")?;
    place.run(&cluster, &advice)?;
    place.run(&cluster, "restore --all-of acme --suffix 3")?;
    cluster.finish()
}
