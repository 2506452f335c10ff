//! Drives that are added, swapped, taken out or enlarged while their server runs.

use std::fs;
use std::path::Path;

use anyhow::Result;
use holdfast_campaign::shell::Running;
use holdfast_campaign::{Cluster, eventually};
use rustix::process::Signal;

use crate::support::{MIB, connect, expect_at, json, noise, one_drive_each, save};

fn serve(cluster: &Cluster, name: &str, config: &Path) -> Result<Running> {
    let [_, a, b, c] = (rand::random::<u32>() | 1 << 23 | 1).to_be_bytes();
    let options = format!(
        "server --name {name} --rack rack1 --listen 127.{a}.{b}.{c}:7400 --poll 0s --config"
    );
    Running::start(cluster.command(&options).arg(config))
}

#[test]
fn a_reload_adds_swaps_and_closes_drives_and_a_bad_one_changes_nothing() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let (mut disk, data) = (connect(&cluster.volume("disk", "--size 4M")?)?, noise(1, 4 * MIB));
    let [config, one, two, three] =
        ["new.toml", "1.img", "2.img", "3.img"].map(|it| cluster.dir().join(it));
    let format = |path: &Path| -> Result<String> {
        let summary = json(&cluster, &format!("drive format {} --size 64M", path.display()))?;
        Ok(serde_json::from_value(summary["drive"].clone())?)
    };
    let [first, second, third] = [format(&one)?, format(&two)?, format(&three)?];
    fs::File::options().write(true).open(&three)?.set_len(128 << 20)?;
    let has_only = |ids: &[&String]| {
        eventually("the server to have just these drives", || {
            let drives = Vec::from_iter(
                cluster
                    .status()?
                    .drives
                    .into_iter()
                    .filter(|it| it.server == "new" && it.condition == "up"),
            );
            Ok(drives.iter().flat_map(|it| &it.id).eq(ids.iter().copied()).then_some(()))
        })
    };
    fs::write(&config, format!("drive = [{one:?}]"))?;
    let mut server = serve(&cluster, "new", &config)?;
    has_only(&[&first])?;
    let reload = |text: String| -> Result<()> {
        fs::write(&config, text)?;
        server.signal(Signal::HUP)
    };
    for bad in ["drive = [", "drive = []", "drive = [\"a\"]\nshards = 0"] {
        reload(bad.into())?;
        save(&mut disk, &data)?;
        has_only(&[&first])?;
    }
    let user = fs::File::open(&two)?;
    user.lock()?;
    reload(format!("drive = [{one:?}, {two:?}]"))?;
    eventually("the refusal", || Ok(cluster.run("status")?.contains("is locked").then_some(())))?;
    drop(user);
    server.signal(Signal::HUP)?;
    has_only(&[&first, &second])?;
    fs::rename(&three, &two)?;
    server.signal(Signal::HUP)?;
    has_only(&[&first, &third])?;
    let note = format!("added to drive new:{}", two.display());
    eventually("status to name it", || Ok(cluster.run("status")?.contains(&note).then_some(())))?;
    reload(format!("drive = [{two:?}]"))?;
    has_only(&[&third])?;
    cluster.run(&format!("drive inspect {}", one.display()))?;
    assert!(!server.has_ended()?);
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_drive_under_load_stays_open_if_it_is_listed_by_another_path_and_closes_with_no_loss()
-> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let mut disk = connect(&cluster.volume("disk", "--size 4M")?)?;
    let drive = cluster.drive_paths()?.remove(0);
    let [config, link, blank] = ["1.toml", "link", "blank"].map(|it| cluster.dir().join(it));
    std::os::unix::fs::symlink(&drive, &link)?;
    cluster.run(&format!("drive format {} --size 256M", blank.display()))?;
    cluster.stop(&["server1"])?;
    fs::write(&config, format!("drive = [{drive:?}]"))?;
    let mut server = serve(&cluster, "server1", &config)?;
    let await_up = |path: &Path| {
        eventually("the drive to be up", || {
            let drives = json(&cluster, "status")?["drives"].take();
            let mut drives = drives.as_array().into_iter().flatten();
            Ok(drives
                .any(|it| it["slot"] == *path.to_string_lossy() && it["condition"] == "up")
                .then_some(()))
        })
    };
    await_up(&drive)?;
    cluster.wait_healthy()?;
    for (path, stays_open) in [(&link, true), (&blank, false)] {
        fs::write(&config, format!("drive = [{path:?}]"))?;
        std::thread::scope(|scope| {
            let (disk, (began, has_begun)) = (&mut disk, std::sync::mpsc::channel());
            let load = scope.spawn(move || {
                (0..20).map(|it| noise(it, 4 * MIB)).try_for_each(|data| {
                    began.send(())?;
                    save(disk, &data).and_then(|()| expect_at(disk, 0, &data))
                })
            });
            has_begun.iter().nth(2);
            server.signal(Signal::HUP)?;
            load.join().expect("it has no reason to panic")
        })?;
        assert_eq!(cluster.run(&format!("drive inspect {}", drive.display())).is_err(), stays_open);
        await_up(if stays_open { &drive } else { &blank })?;
    }
    assert!(!server.has_ended()?);
    cluster.run(&format!("drive check {}", drive.display()))?;
    drop(server);
    cluster.finish()
}
