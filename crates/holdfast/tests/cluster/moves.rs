//! Volumes that move between pools of real processes, as docs/guides/moving-a-volume.md has them.

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};

use crate::support::{
    MIB, change, connect, expect_at, json, loaded, noise, open, refused, save, spec_with,
};

fn two_pools() -> Spec {
    Spec { drives_per_server: 1, ..spec_with("--pool slow") }
}

fn await_empty(cluster: &Cluster, pool: &str) -> Result<()> {
    eventually("the space to come back", || {
        let used = json(cluster, &format!("pool show {pool}"))?["used_bytes"].as_u64();
        Ok(used.filter(|&it| it < 3 * MIB as u64).map(drop))
    })
}

#[test]
fn a_volume_keeps_its_guest_its_snapshots_and_its_clones() -> Result<()> {
    let cluster = Cluster::up(two_pools())?;
    let (mut disk, old) = (connect(&cluster.volume("db", "--size 1T")?)?, noise(1, 24 * MIB));
    save(&mut disk, &old)?;
    cluster.run("snapshot create db@old")?;
    cluster.run("volume clone db@old copy --pool slow")?;
    let (mut export, mut copy) = (open(&cluster, "db@old")?, open(&cluster, "copy")?);
    let (before, mut new) = (json(&cluster, "volume show db")?, old.clone());
    refused(&mut cluster.command("volume move db --pool nowhere"), "no pool named")?;
    refused(&mut cluster.command("volume move db --cancel"), "is not being moved")?;

    let job = cluster.run("volume move db --pool slow --no-wait")?;
    for seed in 2.. {
        let at = (seed as usize * 1_234_567) % (23 * MIB) / 512 * 512;
        change(&mut disk, &mut new, at, 9 * 1024, (seed % 5 > 0).then_some(seed))?;
        expect_at(&mut disk, at / MIB * MIB, &new[at / MIB * MIB..][..MIB])?;
        if seed % 8 == 0 && json(&cluster, &format!("job show {}", job.trim()))?["state"] == "done"
        {
            break;
        }
    }
    let after = json(&cluster, "volume show db")?;
    assert_eq!(after["pool"], "slow");
    for kept in ["id", "uri", "serial", "generation", "snapshots"] {
        assert_eq!(after[kept], before[kept]);
    }
    await_empty(&cluster, "default")?;
    expect_at(&mut disk, 0, &new)?;
    expect_at(&mut export, 0, &old)?;
    expect_at(&mut copy, 0, &old)?;

    cluster.run("volume move copy --tier default")?;
    cluster.run("volume flatten copy")?;
    expect_at(&mut copy, 0, &old)?;
    cluster.finish()
}

#[test]
fn moves_under_load_outlast_a_cancel_a_power_cut_and_a_lost_etcd() -> Result<()> {
    let (mut cluster, mut load) = loaded(two_pools())?;
    cluster.run("volume move vol0 --pool slow --no-wait")?;
    let late = cluster.command("volume move vol0 --cancel").output()?;
    let stayed = json(&cluster, "volume show vol0")?["pool"] == "default";
    assert_eq!(late.status.success(), stayed, "{late:?}");
    for volume in ["vol1", "vol2"] {
        cluster.run(&format!("volume move {volume} --pool slow --no-wait"))?;
    }
    cluster.cut_servers(1)?;
    load.outage_began();
    let control = ["etcd1", "etcd2", "etcd3", "manager1", "manager2", "manager3"];
    cluster.kill(&control)?;
    cluster.wipe_all_of_etcd()?;
    load.outage_ended();
    cluster.start(&cluster.out_of_action())?;
    crate::map_rebuild::rebuild(&cluster)?;
    cluster.wait_healthy()?;
    for volume in ["vol0", "vol1", "vol2"] {
        cluster.run(&format!("volume move {volume} --pool slow"))?;
    }
    await_empty(&cluster, "default")?;
    load.conclude(cluster).map(drop)
}

#[test]
fn a_volume_that_has_grown_a_hundredfold_is_spread_as_it_fills() -> Result<()> {
    let spec = spec_with("--sim-latency instant");
    let cluster = Cluster::up(Spec { drives_per_server: 16, drive_bytes: 64 << 20, ..spec })?;
    let uri = cluster.volume("db", "--size 5M")?;
    cluster.run("volume resize db --size 500M")?;
    let groups = || {
        Ok::<_, anyhow::Error>(json(&cluster, "volume show db")?["groups"].as_array().map(Vec::len))
    };
    let (mut disk, before, data) = (connect(&uri)?, groups()?, noise(1, 260 * MIB));
    for (at, piece) in (0..).step_by(MIB).zip(data.chunks(MIB)) {
        eventually("room", || Ok(disk.write(at, piece.to_vec()).ok()))?;
    }
    eventually("more groups", || Ok((groups()? > before).then_some(())))?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}
