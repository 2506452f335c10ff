//! Wrong clocks, reused names, and commands that fail again and again.

use super::*;

const SLOW_CLOCK: &str = "
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int status = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec -= 7200;
        return status;
    }";

fn count(list: &Value) -> usize {
    list.as_array().expect("it is a list").len()
}

#[test]
fn a_wrong_clock_makes_no_backup_due() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let library = cluster.dir().join("clock.so").display().to_string();
    shell::script(r#"echo "$1" | cc -shared -fPIC -xc - -o "$2""#, [SLOW_CLOCK, &library])?;
    cluster.volume("db", "--size 1M")?;
    let made = [(); 3].map(|()| place.run(&cluster, "create db").unwrap());
    cluster.run("backup schedule db --every 1h --keep 3")?;
    let mut runs = 0;
    for _ in 0..5 {
        let printed = shell::run(place.command(&cluster, "run").env("LD_PRELOAD", &library))?;
        runs += count(&serde_json::from_str(&printed)?);
    }
    // A period may end meanwhile.
    assert!((1..=2).contains(&runs), "{runs} were due");
    assert_eq!(place.run(&cluster, "list")?[0]["name"], made[runs]["name"]);
    cluster.finish()
}

#[test]
fn a_schedule_spares_a_namesakes_backups() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    cluster.run("volume create db --size 1M")?;
    place.run(&cluster, "create db")?;
    place.run(&cluster, "create db")?;
    cluster.run("volume rename db aside")?;
    cluster.run("volume create db --size 1M")?;
    cluster.run("backup schedule db --every 30000d --keep 1")?;
    place.run(&cluster, "run")?;
    assert_eq!(count(&place.run(&cluster, "list db")?), 3);
    assert_eq!(count(&place.run(&cluster, "run")?), 0);
    cluster.finish()
}

#[test]
fn no_snapshot_is_left_by_failures_or_a_rename() -> Result<()> {
    let (mut cluster, place, other) =
        (Cluster::up(one_drive_each())?, Place::folder()?, Place::folder()?);
    let snapshots = |cluster: &Cluster| json(cluster, "snapshot list").map(|it| count(&it));
    cluster.run("project create acme --max-snapshots 4")?;
    cluster.volume("db", "--size 1M --project acme")?;
    cluster.run("snapshot create db@backup-stream-20270109")?;
    other.run(&cluster, "create db")?;
    let first = place.run(&cluster, "create db")?;

    cluster.kill(&["gateway1"])?;
    refused(&mut place.command(&cluster, "create db --timeout 1s"), "waiting")?;
    assert_eq!(snapshots(&cluster)?, 3);
    cluster.start(&["gateway1"])?;
    cluster.wait_healthy()?;

    // Each is what a command leaves if it is killed, and fills the quota.
    let tag = text(&first, "snapshot").split('-').nth(1).unwrap();
    cluster.run(&format!("snapshot create db@backup-{tag}-0badf00d"))?;
    assert_eq!(place.run(&cluster, "create db")?["full"], false);
    let id = text(&first, "snapshot").split('-').nth(2).unwrap();
    cluster.run(&format!("snapshot create db@backup-stream-{id}"))?;
    let stream = r#""$1" --cluster "$2/cluster.toml" backup create db --to - >/dev/null"#;
    shell::script(stream, [env!("CARGO_BIN_EXE_holdfast"), &cluster.dir().to_string_lossy()])?;
    assert_eq!(other.run(&cluster, "create db")?["full"], false);

    cluster.run("volume detach db")?;
    cluster.run("volume rename db renamed")?;
    place.run(&cluster, "create renamed")?;
    assert_eq!(snapshots(&cluster)?, 2);
    assert!(
        cluster.run("snapshot list")?.contains("backup-stream-20270109"),
        "its owner took that one"
    );
    cluster.finish()
}

#[test]
fn the_last_backups_snapshot_stays_while_it_is_read() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    cluster.run("volume create db --size 1M")?;
    let first = place.run(&cluster, "create db")?;
    let mut reader = open(&cluster, &format!("db@{}", text(&first, "snapshot")))?;
    eventually("the reader to be counted", || {
        Ok((json(&cluster, "snapshot list")?[0]["exports"][0]["clients"] == 1).then_some(()))
    })?;
    place.run(&cluster, "create db")?;
    assert_eq!(count(&json(&cluster, "snapshot list")?), 2);
    expect_at(&mut reader, 0, &[0; BLOCK])?;
    cluster.finish()
}

#[test]
fn a_later_project_of_the_name_gets_no_backup_unasked() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let project = json(&cluster, "project create shop")?;
    cluster.run("volume create db --size 1M --project shop")?;
    assert_eq!(text(&place.run(&cluster, "create db")?, "project_id"), project["id"]);
    cluster.run("volume delete db --with-snapshots --purge")?;
    eventually("an empty project", || Ok(cluster.run("project delete shop").ok()))?;
    cluster.run("project create shop")?;
    refused(&mut place.command(&cluster, "restore db back"), "earlier project named shop")?;
    cluster.run("volume create db --size 1M --project shop")?;
    refused(&mut place.command(&cluster, "create db"), "of an earlier db")?;
    assert_eq!(place.run(&cluster, "restore db back --project shop")?["project"], "shop");
    cluster.finish()
}

#[test]
fn a_schedule_builds_on_no_chain_that_lacks_a_file() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    save(&mut connect(&cluster.volume("db", "--size 4M")?)?, &noise(1, 4 * MIB))?;
    place.run(&cluster, "create db")?;
    fs::remove_file(place.large_files()?.remove(0))?;
    cluster.run("backup schedule db --every 30000d --keep 5")?;
    let made = place.run(&cluster, "run")?;
    place.run(&cluster, &format!("verify db@{}", text(&made[0], "name")))?;
    cluster.finish()
}

#[test]
fn the_guide_restores_only_the_projects_own_volumes() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    for volumes in [&["former"][..], &["own", "moved"]] {
        cluster.run("project create acme")?;
        for name in volumes {
            cluster.run(&format!("volume create {name} --size 1M --project acme"))?;
            place.run(&cluster, &format!("create {name}"))?;
            if *name == "moved" {
                cluster.run("volume set moved --project default")?;
                place.run(&cluster, "create moved")?;
            }
            cluster.run(&format!("volume delete {name} --with-snapshots --purge"))?;
        }
        eventually("an empty project", || Ok(cluster.run("project delete acme").ok()))?;
    }
    cluster.finish()?;

    let cluster = Cluster::up(one_drive_each())?;
    let guide = include_str!("../../../../../docs/guides/restoring-a-tenant.md");
    let steps = guide.split("```").find(|it| it.contains("project create")).unwrap();
    let script = format!(
        r#"export PATH="${{1%/*}}:$PATH" HOLDFAST_CLUSTER="$2/cluster.toml" HOLDFAST_BACKUP_URL="$3" {}"#,
        steps.trim_start_matches("sh")
    );
    shell::script(
        &script,
        [env!("CARGO_BIN_EXE_holdfast").as_ref(), cluster.dir(), place.folder.path()],
    )?;
    let restored = json(&cluster, "volume list")?;
    assert!(count(&restored) == 1 && restored[0]["name"] == "own", "{restored}");
    cluster.finish()
}
