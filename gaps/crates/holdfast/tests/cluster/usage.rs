//! The space that volumes and snapshots are said to use is what was written to them.

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};

use crate::support::{
    MIB, change, connect, expect_at, json, noise, one_drive_each, save, used_bytes,
};

/// In mebibytes, what each item of the listing uses and would free.
fn await_figures(cluster: &Cluster, listing: &str, expected: &[[usize; 2]]) -> Result<()> {
    eventually(&format!("{listing} to show {expected:?}"), || {
        let items = json(cluster, listing)?;
        let is_shown = |(at, [used, freeable]): (usize, &[usize; 2])| {
            items[at]["used_bytes"] == used * MIB && items[at]["freeable_bytes"] == freeable * MIB
        };
        Ok(expected.iter().enumerate().all(is_shown).then_some(()))
    })
}

#[test]
fn the_figures_outlast_a_power_cut_and_a_volume_goes_back_to_its_own_size() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let (mut disk, mut data) = (connect(&cluster.volume("db", "--size 1G")?)?, noise(1, 16 * MIB));
    save(&mut disk, &data)?;
    cluster.run("snapshot create db@first")?;
    change(&mut disk, &mut data, 0, 4 * MIB, Some(2))?;
    change(&mut disk, &mut data, 8 * MIB, 2 * MIB, None)?;
    disk.flush()?;
    cluster.run("snapshot create db@second")?;
    cluster.run("volume clone db@first vm")?;
    for is_cut in [false, true] {
        if is_cut {
            cluster.cut_everything(1)?;
            cluster.start(&cluster.out_of_action())?;
        }
        await_figures(&cluster, "volume list", &[[20, 4], [0, 0]])?;
        await_figures(&cluster, "snapshot list", &[[16, 6], [4, 0]])?;
    }
    assert_eq!(json(&cluster, "project show default")?["used_bytes"], 20 * MIB);

    for command in
        ["volume delete vm --purge", "snapshot delete db@first", "snapshot delete db@second"]
    {
        cluster.run(command)?;
    }
    await_figures(&cluster, "volume list", &[[14, 14]])?;
    let (mut disk, data) = (crate::support::open(&cluster, "db")?, noise(3, 16 * MIB));
    save(&mut disk, &data)?;
    await_figures(&cluster, "volume list", &[[16, 16]])?;
    eventually("the drives to agree", || Ok((used_bytes(&cluster)? < 17 * MIB).then_some(())))?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

#[test]
fn status_warns_before_the_drives_are_full_and_names_who_fills_them() -> Result<()> {
    let cluster = Cluster::up(Spec { drive_bytes: 256 << 20, ..one_drive_each() })?;
    let room = json(&cluster, "status")?["room_bytes"].as_u64().unwrap() as usize;
    cluster.run("project create acme")?;
    let mut disk = connect(&cluster.volume("hog", "--size 1G --project acme")?)?;
    save(&mut disk, &noise(1, room * 9 / 10 / MIB * MIB))?;
    eventually("status to warn", || {
        let status = json(&cluster, "status")?.to_string();
        let words = [
            "Over 75% of the space",
            "will be 85% full in",
            "Growing fastest: volume hog",
            "in acme",
        ];
        Ok(words.iter().all(|it| status.contains(it)).then_some(()))
    })?;
    cluster.finish()
}

#[test]
fn figures_go_on_after_a_drive_has_been_closed() -> Result<()> {
    let cluster = Cluster::up(Spec {
        drives_per_server: 2,
        ..crate::support::spec_with("--shards-per-server 1")
    })?;
    let first = cluster.drive_paths()?.remove(0);
    cluster.run(&format!("remove --drive server1:{}", first.display()))?;
    let path = cluster.dir().join("config/server1.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
    config["drive"].as_array_mut().unwrap().remove(0);
    std::fs::write(&path, config.to_string())?;
    let pid = cluster.process("server1")?.pid.unwrap();
    holdfast_campaign::shell::run(
        std::process::Command::new("kill").args(["-HUP", &pid.to_string()]),
    )?;
    eventually("the drive to be closed", || {
        let log = std::fs::read_to_string(cluster.dir().join("logs/server1.log"))?;
        Ok(log.contains("drive closed").then_some(()))
    })?;
    save(&mut connect(&cluster.volume("db", "--size 16M")?)?, &noise(1, 16 * MIB))?;
    await_figures(&cluster, "volume list", &[[16, 16]])?;
    cluster.finish()
}
