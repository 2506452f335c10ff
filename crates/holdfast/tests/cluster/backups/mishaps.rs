//! Wrong clocks, reused names, and commands that fail again and again.

use holdfast_backup::Repository;

use super::*;
use crate::api::ask;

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
    let leave = |name: &str, owner: &str| {
        let new = serde_json::json!({"name": name, "owners": {"db": owner}});
        assert_eq!(ask(&cluster, "POST /v1/volumes/db/snapshots", new)?.0, 200);
        eventually("the stray", || {
            Ok((!cluster.run("snapshot list")?.contains("pending")).then_some(()))
        })
    };
    let owner = json(&cluster, "snapshot list")?[2]["owner"].take();
    let (tag, owner) =
        (text(&first, "snapshot").split('-').nth(1).unwrap(), owner.as_str().unwrap());
    leave(&format!("backup-{tag}-0badf00d"), owner)?;
    assert_eq!(place.run(&cluster, "create db")?["full"], false);
    leave("backup-stream-0badf00d0badf00d", &owner.replace(tag, "stream"))?;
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

#[test]
fn a_folder_that_is_not_mounted_is_no_new_place() -> Result<()> {
    let (cluster, place, away) = (Cluster::up(one_drive_each())?, Place::folder()?, tempdir()?);
    cluster.run("volume create db --size 1M")?;
    cluster.run("snapshot create db@own")?;
    place.run(&cluster, "create db@own")?;
    cluster.run("volume create new --size 1M")?;
    cluster.run("backup schedule new --every 30000d --keep 1")?;

    let mount = place.folder.path();
    fs::rename(mount, away.path())?;
    for is_there in [false, true] {
        if is_there {
            fs::create_dir_all(mount.join("lost+found"))?;
        }
        for command in ["create db", "create db --full", "create new", "run"] {
            refused(&mut place.command(&cluster, command), "See that it is mounted")?;
        }
    }
    assert_eq!(fs::read_dir(mount)?.count(), 1);
    place.run(&cluster, "create db --new-folder")?;
    assert_eq!(count(&place.run(&cluster, "run")?), 1);

    // Its backups are there under its former name.
    cluster.run("volume rename db renamed")?;
    place.run(&cluster, "create renamed")?;
    cluster.finish()
}

#[test]
fn a_schedule_finds_rot_in_a_large_part_of_a_full_backup() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    for (name, last) in [("first", None), ("later", Some(0))] {
        let place = Place::folder()?;
        save(&mut connect(&cluster.volume(name, "--size 4M")?)?, &noise(1, 4 * MIB))?;
        place.run(&cluster, &format!("create {name}"))?;
        let part = fs::File::options().write(true).open(place.large_files()?.remove(0))?;
        part.write_all_at(b"rotten", MIB as u64)?;
        // A period has ended since 1970, whatever the volume's id.
        cluster.run(&format!("backup schedule {name} --every 10000d --keep 5"))?;
        let settings = serde_json::json!({"backed_up_at": last});
        assert_eq!(ask(&cluster, &format!("POST /v1/volumes/{name}/settings"), settings)?.0, 200);
        let made = place.run(&cluster, "run")?;
        place.run(&cluster, &format!("verify {name}@{}", text(&made[0], "name")))?;
    }
    cluster.finish()
}

#[test]
fn a_backup_without_its_projects_id_goes_only_where_its_volume_is() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    cluster.run("project create shop")?;
    cluster.run("volume create db --size 1M --project shop")?;
    place.run(&cluster, "create db")?;
    // This one is as release 2 made them.
    let repository = Repository::open(&place.folder.path().to_string_lossy(), None)?;
    let series = repository.series("db")?;
    let mut origin = series.find(None)?.origin;
    origin.settings = origin.settings.replace("project_id", "unknown");
    series.begin(origin, None)?.finish(|_| Ok(std::iter::empty()))?;

    let restore = || {
        assert_eq!(place.run(&cluster, "restore db back")?["project"], "shop");
        cluster.run("volume delete back --purge")
    };
    restore()?;
    cluster.run("volume delete db --with-snapshots")?;
    restore()?;
    cluster.run("trash purge db")?;
    eventually("an empty project", || Ok(cluster.run("project delete shop").ok()))?;
    cluster.run("project create shop")?;
    refused(&mut place.command(&cluster, "restore db back"), "may be of an earlier project")?;
    assert_eq!(place.run(&cluster, "restore db back --project shop")?["project"], "shop");
    cluster.finish()
}

#[test]
fn settings_for_s3_may_end_as_lines_do_on_windows() -> Result<()> {
    let place = Place::encrypted_s3()?;
    let mut list = Command::new(env!("CARGO_BIN_EXE_holdfast"));
    let settings = place.environment.iter().filter(|it| !it.0.ends_with("_FILE"));
    list.env_clear().envs(settings.map(|(name, value)| (name, format!("{value}\r"))));
    assert_eq!(shell::run(list.args(["backup", "list", "--json"]))?.trim(), "[]");
    Ok(())
}

#[test]
fn a_run_with_a_hypervisors_credential_does_not_say_that_nothing_is_due() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    let own = cluster.dir().join("credentials/hypervisor-gateway1.pem");
    refused(
        place.command(&cluster, "run").env("HOLDFAST_CREDENTIAL", own),
        "cannot see what is due",
    )?;
    cluster.finish()
}

#[test]
fn first_backups_to_several_folders_can_begin_together() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create db --size 1M")?;
    let together = "seq 6 | xargs -P 2 -I {} $H backup create db --to $PWD/place{}";
    shell::run(&mut crate::imports::bash(&cluster, together))?;
    assert_eq!(count(&json(&cluster, "volume show db")?["backup_folders"]), 6);
    cluster.finish()
}

/// `beneath` is run while the share is away.
fn back_up_without_the_share(beneath: &str) -> Result<shell::Finished> {
    let cluster = Cluster::up(one_drive_each())?;
    let script = format!(
        "$H volume create db --size 1M; $H volume create new --size 1M
        mkdir -p mount/2027; ln -s 2027 mount/now; $H backup create db --to mount/now
        mv mount away; mkdir mount; {beneath}"
    );
    shell::run(&mut crate::imports::bash(&cluster, &script))?;
    let outcome =
        shell::attempt(&mut crate::imports::bash(&cluster, "$H backup create db --to mount/now"))?;
    cluster.finish().and(Ok(outcome))
}

#[test]
fn a_link_in_a_share_does_not_hide_that_it_is_not_mounted() -> Result<()> {
    assert!(back_up_without_the_share(":")?.stderr.contains("See that it is mounted"));
    Ok(())
}

#[test]
fn one_backup_beneath_a_mount_point_admits_no_other() -> Result<()> {
    let beneath = "$H backup create new --to mount/now --new-folder";
    assert!(back_up_without_the_share(beneath)?.stderr.contains("See that it is mounted"));
    Ok(())
}
