//! Two pools in one cluster of real processes, as docs/guides/pools.md has them.

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};

use crate::support::{
    MIB, connect, expect_at, json, noise, one_drive_each, refused, save, spec_with,
};

const SECOND: [&str; 3] = ["server4", "server5", "server6"];

fn used_in(cluster: &Cluster, pool: &str) -> Result<usize> {
    Ok(json(cluster, &format!("pool show {pool}"))?["used_bytes"].as_u64().unwrap_or(0) as usize)
}

#[test]
fn a_pool_is_added_keeps_its_volumes_through_a_lost_etcd_and_is_deleted() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let (mut old, data) = (connect(&cluster.volume("old", "--size 64M")?)?, noise(1, 16 * MIB));
    save(&mut old, &data[..MIB])?;
    assert!(!cluster.run("status")?.contains("POOL"));
    for rack in 1..=3 {
        cluster.run(&format!("local add --rack rack{rack} --pool fast"))?;
    }
    let says = |cluster: &Cluster, words: &str| {
        eventually(words, || Ok(cluster.run("status")?.contains(words).then_some(())))
    };
    says(&cluster, "`holdfast pool create fast`")?;
    cluster.run("pool create fast --tier nvme")?;
    says(&cluster, "Healthy.")?;
    cluster.run("project set default --tier-quota nvme=100M")?;
    let mut disk = connect(&cluster.volume("db", "--size 64M --tier nvme")?)?;
    refused(&mut cluster.command("volume create more --size 64M --pool fast"), "in the tier nvme")?;
    save(&mut disk, &data)?;
    eventually("the data to show", || Ok((used_in(&cluster, "fast")? >= 48 * MIB).then_some(())))?;
    assert!(used_in(&cluster, "default")? < 16 * MIB);

    let control = ["etcd1", "etcd2", "etcd3", "manager1", "manager2", "manager3"];
    cluster.kill(&control)?;
    cluster.wipe_all_of_etcd()?;
    cluster.start(&control)?;
    crate::map_rebuild::rebuild(&cluster)?;
    cluster.wait_healthy()?;
    assert_eq!(json(&cluster, "volume show db")?["tier"], "nvme");
    expect_at(&mut disk, 0, &data)?;

    refused(&mut cluster.command("pool delete fast"), "still has volume db")?;
    drop(disk);
    cluster.run("volume delete db --force --purge")?;
    cluster.run("pool delete fast")?;
    says(&cluster, "`holdfast remove` retires")?;
    for server in SECOND {
        cluster.run(&format!("remove --server {server}"))?;
        cluster.run(&format!("local remove {server}"))?;
    }
    cluster.wait_healthy()?;
    expect_at(&mut old, 0, &data[..MIB])?;
    cluster.finish()
}

#[test]
fn one_pools_guests_write_while_the_other_is_dark() -> Result<()> {
    let mut cluster = Cluster::up(Spec { drives_per_server: 1, ..spec_with("--pool slow") })?;
    let (mut disk, data) = (connect(&cluster.volume("db", "--size 64M")?)?, noise(1, 8 * MIB));
    let mut other = connect(&cluster.volume("cold", "--size 64M --pool slow")?)?;
    save(&mut other, &data)?;
    cluster.cut_power(&SECOND, 1)?;
    save(&mut disk, &data)?;
    expect_at(&mut disk, 0, &data)?;
    cluster.start(&SECOND)?;
    expect_at(&mut other, 0, &data)?;
    cluster.finish()
}
