//! Declaring that drives tear cleanly, and what `status` says when one does not.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use holdfast_block::BLOCK_BYTES;
use holdfast_campaign::{Cluster, Spec, eventually};

use crate::support::{connect, expect_at, json, noise, open, save, spec_with};

fn await_tears(cluster: &Cluster, expected: [&str; 3]) -> Result<()> {
    eventually(&format!("the drives to tear {expected:?}"), || {
        let drives = cluster.status()?.drives;
        Ok(drives.iter().map(|it| it.tears.as_deref()).eq(expected.map(Some)).then_some(()))
    })
}

#[test]
fn a_drive_with_garbage_returns_to_seals_and_is_named_until_it_is_declared_again() -> Result<()> {
    let mut cluster = Cluster::up(Spec { drives_per_server: 1, ..spec_with("--tears cleanly") })?;
    let data = noise(1, 64 * BLOCK_BYTES);
    save(&mut connect(&cluster.volume("db", "--size 8M")?)?, &data)?;
    let path = cluster.process("server1")?.drives.remove(0);
    cluster.stop(&["server1"])?;
    let found = json(&cluster, &format!("drive inspect {}", path.display()))?;
    let place = found["shadow_places"][1][0].as_u64().context("no shadows")?;
    File::options().write(true).open(&path)?.write_all_at(&[7; 512], place * BLOCK_BYTES as u64)?;
    cluster.start(&["server1"])?;
    await_tears(&cluster, ["found-dirty", "cleanly", "cleanly"])?;
    let problems = cluster.status()?.problems;
    let warning = problems.iter().find(|it| it.what.contains("found garbage"));
    assert!(warning.is_some_and(|it| it.what.contains("server1:")), "{problems:?}");

    for (was, tears) in [("found-dirty", "dirtily"), ("dirtily", "cleanly")] {
        cluster.stop(&["server1"])?;
        let changed = json(&cluster, &format!("drive set {} --tears {tears}", path.display()))?;
        assert_eq!(changed[0]["was"], was);
        cluster.start(&["server1"])?;
        await_tears(&cluster, [tears, "cleanly", "cleanly"])?;
        cluster.wait_healthy()?;
    }
    expect_at(&mut open(&cluster, "db")?, 0, &data)?;
    cluster.finish()
}
