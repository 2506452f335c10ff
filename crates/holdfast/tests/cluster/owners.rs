//! Drives that are new, moved or copied, and servers that are renamed, reinstalled or cloned.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast_campaign::shell::{self, Running};
use holdfast_campaign::{Cluster, Drives, Role, Spec, eventually};
use holdfast_nbd::client::Uri;
use rustix::process::Signal;

use crate::support::{
    MIB, connect, expect_at, is_root, json, noise, one_drive_each, refused, save, spec,
};

const SERVERS: [&str; 3] = ["server1", "server2", "server3"];
const SAVED_LAST: u64 = 2;

/// The remedy that `status` gives for this drive.
fn remedy(cluster: &Cluster, drive: &Path, words: &str) -> Result<String> {
    eventually(&format!("status to say `{words}`"), || {
        let mut problems = cluster.status()?.problems.into_iter();
        let slot = drive.to_string_lossy();
        Ok(problems.find(|it| it.what.contains(&*slot) && it.remedy.contains(words)))
    })
    .map(|problem| problem.remedy)
}

fn follow(cluster: &Cluster, remedy: &str) -> Result<()> {
    let command = remedy.split('`').nth(1).and_then(|it| it.strip_prefix("holdfast "));
    cluster.run(command.context("it names no command")?).map(drop)
}

/// Another machine's server, at an address that nothing else has. A namesake is in its original's rack.
fn server(cluster: &Cluster, name: &str, drive: &Path, options: &str) -> Result<Running> {
    let [_, a, b, c] = (rand::random::<u32>() | 1 << 23 | 1).to_be_bytes();
    let rack = SERVERS.iter().position(|&it| it == name).unwrap_or(0) + 1;
    let place = format!("--name {name} --rack rack{rack} --listen 127.{a}.{b}.{c}:7400 --poll 0s");
    let mut command = cluster.command(format!("server {place} {options}").trim());
    Running::start(command.arg("--drive").arg(drive))
}

/// Each server's drive is copied as it runs. Then the volume is rewritten, and no gateway remembers that.
fn with_old_copies() -> Result<(Cluster, Vec<PathBuf>)> {
    let cluster = Cluster::up(Spec { drives: Drives::File, ..one_drive_each() })?;
    let uri = cluster.volume("disk", "--size 16M")?;
    save(&mut connect(&uri)?, &noise(1, 16 * MIB))?;
    std::thread::sleep(Duration::from_secs(2));
    let mut copies = Vec::new();
    for drive in cluster.drive_paths()? {
        copies.push(drive.with_extension("copy"));
        shell::run(Command::new("cp").arg("--sparse=always").arg(&drive).args(copies.last()))?;
    }
    save(&mut connect(&uri)?, &noise(SAVED_LAST, 16 * MIB))?;
    cluster.run("volume detach disk")?;
    Ok((cluster, copies))
}

fn expect_newest(cluster: &Cluster) -> Result<()> {
    let uri: Uri = cluster.run("volume uri disk")?.trim().parse()?;
    expect_at(&mut connect(&uri)?, 0, &noise(SAVED_LAST, 16 * MIB))
}

#[test]
fn copies_of_running_drives_are_refused_even_if_they_are_adopted() -> Result<()> {
    let (cluster, copies) = with_old_copies()?;
    let originals = cluster.drive_paths()?;
    for is_adopted in [false, true] {
        if is_adopted {
            shell::run(cluster.command("drive adopt").args(&copies))?;
        }
        let before = copies.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
        let mut clones = Vec::new();
        for (n, copy) in copies.iter().enumerate() {
            clones.push(server(&cluster, &format!("clone{n}"), copy, "")?);
        }
        for ((copy, original), name) in copies.iter().zip(&originals).zip(SERVERS) {
            let remedy =
                remedy(&cluster, copy, &format!("in use as {name}:{}", original.display()))?;
            assert!(!remedy.contains("format"), "{remedy}");
        }
        expect_newest(&cluster)?;
        assert!(copies.iter().zip(before).all(|(it, before)| fs::read(it).unwrap() == before));
        drop(clones);
        cluster.wait_healthy()?;
    }
    cluster.finish()
}

#[test]
fn a_clone_with_the_same_name_and_host_id_ends_and_is_an_old_image_from_then_on() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    let starts = |drive: &Path| {
        let summary = json(&cluster, &format!("drive inspect {}", drive.display()))?;
        summary["starts"].as_u64().context("no starts")
    };
    let starts_of_copy = starts(&copies[0])?;
    let mut clones = namesakes(&cluster, &copies)?;
    for clone in &mut clones {
        eventually("the clone to end", || Ok(clone.has_ended()?.then_some(())))?;
        assert_eq!(clone.exit_code()?, Some(78));
    }
    cluster.wait_healthy()?;
    expect_newest(&cluster)?;
    let original = cluster.drive_paths()?.remove(0);
    let names_both = |status: &str| {
        status.lines().any(|it| {
            [&copies[0], &original].iter().all(|path| it.contains(&*path.to_string_lossy()))
        })
    };
    eventually("status to name both", || Ok(names_both(&cluster.run("status")?).then_some(())))?;

    std::thread::sleep(Duration::from_secs(3));
    cluster.stop(&["server1"])?;
    let summary = json(&cluster, &format!("drive inspect {}", original.display()))?;
    assert!(summary["starts"].as_u64() > Some(starts_of_copy), "the copy would pass for current");
    cluster.finish()
}

/// Nothing else can be done while nobody hears the original. But it may have the newer data.
#[test]
fn a_drive_that_its_copy_has_displaced_is_not_to_be_formatted() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.freeze(&["server1"])?;
    shell::run(cluster.command("drive adopt").arg(&copies[0]))?;
    let _clone = server(&cluster, "clone", &copies[0], "")?;
    eventually("the copy to be up", || {
        let drives = cluster.status()?.drives;
        Ok(drives.iter().any(|it| it.server == "clone" && it.condition == "up").then_some(()))
    })?;
    cluster.start(&["server1"])?;
    let remedy = remedy(&cluster, &cluster.drive_paths()?[0], "taken its place")?;
    assert!(remedy.contains("keep it") && !remedy.contains("format"), "{remedy}");
    expect_newest(&cluster)?;
    cluster.finish()
}

/// It would vote as the drive that its clone has since become, without the writes that only the clone took.
#[test]
fn a_server_that_wakes_to_find_a_namesake_in_its_place_ends() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&["server1"])?;
    let mut original = server(&cluster, "server1", &cluster.drive_paths()?[0], "")?;
    let await_up = |cluster: &Cluster, drive: &Path| {
        eventually("that drive to be up", || {
            let status = json(cluster, "status")?;
            let mut drives = status["drives"].as_array().context("it lists drives")?.iter();
            let is_up =
                drives.any(|it| it["slot"].as_str() == drive.to_str() && it["condition"] == "up");
            Ok(is_up.then_some(()))
        })?;
        cluster.wait_healthy()
    };
    cluster.stop(&["server2"])?;
    // This is saved only once the original has enrolled.
    let uri: Uri = cluster.run("volume uri disk")?.trim().parse()?;
    save(&mut connect(&uri)?, &noise(1, 16 * MIB))?;
    cluster.start(&["server2"])?;
    await_up(&cluster, &cluster.drive_paths()?[0])?;

    original.freeze()?;
    let mut clone = server(&cluster, "server1", &copies[0], "")?;
    await_up(&cluster, &copies[0])?;
    cluster.stop(&["server2"])?;
    save(&mut connect(&uri)?, &noise(SAVED_LAST, 16 * MIB))?;
    cluster.run("volume detach disk")?;

    original.signal(Signal::CONT)?;
    eventually("the original to end", || Ok(original.has_ended()?.then_some(())))?;
    assert_eq!(original.exit_code()?, Some(78));
    cluster.start(&["server2"])?;
    await_up(&cluster, &copies[0])?;
    expect_newest(&cluster)?;
    assert!(!clone.has_ended()?);
    cluster.finish()
}

/// The managers cannot tell an original that starts late from a copy, so their advice must suit both.
#[test]
fn an_original_that_starts_after_its_copy_is_to_be_kept() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&["server1"])?;
    shell::run(cluster.command("drive adopt").arg(&copies[0]))?;
    let _clone = server(&cluster, "clone", &copies[0], "")?;
    eventually("the copy to be up", || {
        let drives = cluster.status()?.drives;
        Ok(drives.iter().any(|it| it.server == "clone" && it.condition == "up").then_some(()))
    })?;
    cluster.start(&["server1"])?;
    let remedy = remedy(&cluster, &cluster.drive_paths()?[0], "in use as clone:")?;
    assert!(remedy.contains("keep it") && !remedy.contains("format"), "{remedy}");
    expect_newest(&cluster)?;
    cluster.finish()
}

fn namesakes(cluster: &Cluster, copies: &[PathBuf]) -> Result<Vec<Running>> {
    SERVERS.iter().zip(copies).map(|(name, copy)| server(cluster, name, copy, "")).collect()
}

#[test]
fn clones_that_start_before_their_originals_serve_nothing_and_make_way_for_them() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&SERVERS)?;
    shell::run(cluster.command("drive adopt").arg(&copies[0]))?;
    let mut clones = namesakes(&cluster, &copies)?;
    for copy in &copies {
        remedy(&cluster, copy, "Start the server that has the original")?;
    }
    let status = json(&cluster, "status")?;
    assert_eq!(status["groups"]["not_serving"], status["groups"]["total"]);
    cluster.start(&SERVERS)?;
    for clone in &mut clones {
        eventually("the clone to end", || Ok(clone.has_ended()?.then_some(())))?;
        assert_eq!(clone.exit_code()?, Some(78));
    }
    cluster.wait_healthy()?;
    expect_newest(&cluster)?;
    cluster.finish()
}

#[test]
fn duplicates_catch_up_unaided_from_a_drive_that_has_kept_running() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&SERVERS[..2])?;
    for (copy, drive) in copies.iter().zip(cluster.drive_paths()?).take(2) {
        fs::rename(copy, drive)?;
    }
    cluster.start(&SERVERS[..2])?;
    cluster.wait_healthy()?;
    cluster.stop(&SERVERS[2..])?;
    expect_newest(&cluster)?;
    cluster.start(&SERVERS[2..])?;
    cluster.finish()
}

#[test]
fn drives_that_were_all_copied_at_rest_serve_after_the_command_that_status_gives() -> Result<()> {
    let (mut cluster, _) = with_old_copies()?;
    let drives = cluster.drive_paths()?;
    cluster.stop(&SERVERS)?;
    for drive in &drives {
        shell::script(r#"cp --sparse=always "$1" "$1.new"; mv "$1.new" "$1""#, [drive])?;
    }
    cluster.start(&SERVERS)?;
    let remedies = drives.iter().map(|it| remedy(&cluster, it, "--newest"));
    let remedies = remedies.collect::<Result<Vec<_>>>()?;
    cluster.stop(&SERVERS)?;
    remedies.iter().try_for_each(|it| follow(&cluster, it))?;
    cluster.start(&SERVERS)?;
    cluster.wait_healthy()?;
    expect_newest(&cluster)?;
    cluster.finish()
}

#[test]
fn originals_that_return_one_at_a_time_after_a_false_word_lose_nothing() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&SERVERS)?;
    crate::gone_back::lose_the_marks(&mut cluster)?;
    shell::run(cluster.command("drive adopt --newest").args(&copies))?;
    let clones = namesakes(&cluster, &copies)?;
    cluster.wait_healthy()?;
    for (clone, name) in clones.into_iter().zip(SERVERS) {
        drop(clone);
        cluster.start(&[name])?;
        if name == SERVERS[0] {
            // It stands aside for 4 s more if it first asks while a group is changing its primary.
            crate::gone_back::await_stall(&cluster, "have lost saved writes")?;
        }
        // Long enough to be let in, and to be overwritten.
        std::thread::sleep(Duration::from_secs(5));
    }
    // The first came back beside two clones. The others have had no voice since.
    let advice = |it: &PathBuf| remedy(&cluster, it, "--newest");
    let remedies = cluster.drive_paths()?[1..].iter().map(advice).collect::<Result<Vec<_>>>()?;
    cluster.stop(&SERVERS[1..])?;
    remedies.iter().try_for_each(|it| follow(&cluster, it))?;
    cluster.start(&SERVERS[1..])?;
    eventually("status to lead back", || {
        let are_up = cluster.status()?.drives.iter().all(|it| it.condition == "up");
        let status = cluster.run("status")?;
        Ok((are_up && status.contains("`holdfast accept-loss --all --keep-old-data`"))
            .then_some(()))
    })?;
    cluster.run("accept-loss --all --keep-old-data --yes")?;
    expect_newest(&cluster)?;
    cluster.finish()
}

#[test]
fn originals_that_return_together_stand_aside_until_an_operator_goes_back_to_them() -> Result<()> {
    let (mut cluster, copies) = with_old_copies()?;
    cluster.stop(&SERVERS)?;
    for (drive, copy) in cluster.drive_paths()?.iter().zip(&copies) {
        shell::run(Command::new("cp").arg("--sparse=always").arg(drive).arg(copy))?;
    }
    shell::run(cluster.command("drive adopt --newest").args(&copies))?;
    let mut remedies = Vec::new();
    for _ in 0..2 {
        let clones = namesakes(&cluster, &copies)?;
        cluster.wait_healthy()?;
        drop(clones);
        cluster.start(&SERVERS)?;
        let advice = |it: &PathBuf| remedy(&cluster, it, "saved on the copy is then lost");
        remedies = cluster.drive_paths()?.iter().map(advice).collect::<Result<_>>()?;
        refused(&mut cluster.command("accept-loss --all --keep-old-data --yes"), "not believed")?;
        cluster.stop(&SERVERS)?;
    }
    remedies.iter().try_for_each(|it| follow(&cluster, it))?;
    cluster.start(&SERVERS)?;
    eventually("status to lead back", || {
        let are_up = cluster.status()?.drives.iter().all(|it| it.condition == "up");
        Ok((are_up && cluster.run("status")?.contains("gives up every write")).then_some(()))
    })?;
    cluster.run("accept-loss --all --keep-old-data --yes")?;
    expect_newest(&cluster)?;
    cluster.finish()
}

#[test]
fn a_blank_drive_is_left_blank_until_the_command_that_status_gives() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let drive = cluster.dir().join("new.img");
    fs::File::create(&drive)?.set_len(256 << 20)?;
    let _new = server(&cluster, "new", &drive, "--host-id rack1-slot9")?;
    let remedy = remedy(&cluster, &drive, "it is blank")?;
    assert!(fs::read(&drive)?.iter().all(|&byte| byte == 0));
    follow(&cluster, &remedy)?;
    eventually("the server to take it up", || {
        let drives = cluster.status()?.drives;
        Ok(drives.iter().any(|it| it.server == "new" && it.condition == "up").then_some(()))
    })?;
    cluster.finish()
}

#[test]
fn a_renamed_or_reinstalled_server_needs_one_command_and_keeps_its_data() -> Result<()> {
    let (mut cluster, _) = with_old_copies()?;
    let drive = cluster.drive_paths()?.remove(0);
    let id = json(&cluster, "status")?["drives"][0]["id"].clone();
    refused(cluster.command("drive adopt").arg(&drive), "locked")?;
    cluster.stop(&["server1"])?;
    for (name, options) in [("renamed", ""), ("renamed", "--host-id reinstalled")] {
        let _server = server(&cluster, name, &drive, options)?;
        follow(&cluster, &remedy(&cluster, &drive, "drive adopt")?)?;
        cluster.wait_healthy()?;
        let status = json(&cluster, "status")?;
        let is_it = |it: &serde_json::Value| it["id"] == id && it["server"] == name;
        assert!(status["drives"].as_array().is_some_and(|all| all.iter().any(is_it)), "{status}");
        expect_newest(&cluster)?;
    }
    cluster.finish()
}

/// This is the one test here that asserts a speed. Drives once waited 10 s after every boot.
#[test]
fn a_site_serves_within_five_seconds_of_its_boot() -> Result<()> {
    const WITH_A_NEW_BOOT_ID: &str = r#"id=$(mktemp "$0.XXXXXX") && cat /proc/sys/kernel/random/uuid >"$id" &&
        exec unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' "$id" "$@""#;
    if !is_root() {
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    let boot = folder.path().join("boot");
    fs::write(&boot, WITH_A_NEW_BOOT_ID)?;
    let options = vec![format!("--role-exec=server=sh {}", boot.display())];
    let mut cluster = Cluster::up(Spec { options, ..spec() })?;
    let (uri, data) = (cluster.volume("disk", "--size 16M")?, noise(1, 16 * MIB));
    save(&mut connect(&uri)?, &data)?;
    for is_whole_site in [false, true] {
        if is_whole_site { cluster.cut_everything(1) } else { cluster.cut_servers(1) }?;
        let (servers, booted) = (cluster.having(Role::Server)?, Instant::now());
        cluster.start(&cluster.out_of_action())?;
        let mut disk = eventually("the gateway", || connect(&uri).map(Some))?;
        for mebibyte in 0..16 {
            disk.write((mebibyte * MIB) as u64, data[mebibyte * MIB..][..4096].to_vec())?;
        }
        disk.flush()?;
        let took = booted.elapsed();
        eprintln!("{servers:?} served after {took:?}");
        assert!(took < Duration::from_secs(5), "it took {took:?}");
        expect_at(&mut disk, 0, &data)?;
        cluster.wait_healthy()?;
    }
    cluster.finish()
}
