//! The three copies write the same commit at the same instant, so one power cut can leave it
//! unreadable on all of them. That must cost no saved block and need no operator.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};
use holdfast_drive::sim::{self, Faults, UNREADABLE};

use crate::support::{BLOCK, connect, json, noise, save, spec};

/// Too large to be held back for a later batch, should a barrier of the store's own be waiting.
const COMMIT: usize = 8 * BLOCK;

#[derive(Clone, Copy)]
enum Ruined {
    Data,
    Journal,
    Nothing,
}

fn holds(drive: &Path, data: &[u8]) -> Result<bool> {
    let image = fs::read(drive)?;
    Ok(data.chunks(BLOCK).all(|wanted| image.chunks(BLOCK).any(|block| block == wanted)))
}

/// The blocks in `region` of a drive that differ from an earlier image of it.
fn changed(drive: &Path, before: &[u8], region: Range<usize>) -> Result<Vec<usize>> {
    let now = fs::read(drive)?;
    Ok(region.filter(|at| now[at * BLOCK..][..BLOCK] != before[at * BLOCK..][..BLOCK]).collect())
}

/// Saves some blocks, cuts all power while their overwrite is in every cache, and reads them back.
fn cut_during_an_overwrite(ruined: [Ruined; 3]) -> Result<Vec<u8>> {
    let mut cluster = Cluster::up(Spec { drives_per_server: 1, drive_bytes: 64 << 20, ..spec() })?;
    let (uri, drives) = (cluster.volume("disk", "--size 1M")?, cluster.drive_paths()?);
    // From a copy, because a restart would start changes of epoch, which need barriers.
    let copy = cluster.dir().join("copy.img");
    let layout = eventually("a copy of a drive that opens", || {
        fs::copy(&drives[0], &copy)?;
        json(&cluster, &format!("drive inspect {}", copy.display())).map(Some)
    })?;
    let region = |name: &str| {
        let [start, end] = ["start", "end"].map(|it| layout["layout"][name][it].as_u64().unwrap());
        start as usize..end as usize
    };

    let mut disk = connect(&uri)?;
    save(&mut disk, &noise(1, COMMIT))?;
    let never_flushes = Faults { barrier_delay_micros: 3_600_000_000, ..Faults::default() };
    drives.iter().try_for_each(|drive| sim::set_faults(drive, never_flushes))?;
    std::thread::sleep(sim::FAULT_CHECK_INTERVAL);
    let before = drives.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    disk.write(0, noise(2, COMMIT))?;
    for (drive, before) in drives.iter().zip(&before) {
        eventually("the overwrite to reach a drive's cache", || {
            let is_journaled = !changed(drive, before, region("journal"))?.is_empty();
            Ok((is_journaled && holds(drive, &noise(2, COMMIT))?).then_some(()))
        })?;
    }

    // The cut happens to keep every cached write, but for the blocks that it ruins.
    cluster.kill(&["server1", "server2", "server3"])?;
    for ((drive, before), ruined) in drives.iter().zip(&before).zip(ruined) {
        let blocks = match ruined {
            Ruined::Data => changed(drive, before, region("data"))?,
            Ruined::Journal => changed(drive, before, region("journal"))?,
            Ruined::Nothing => Vec::new(),
        };
        let file = File::options().write(true).open(drive)?;
        blocks.iter().try_for_each(|at| file.write_all_at(&UNREADABLE, (at * BLOCK) as u64))?;
        fs::remove_file(drive.with_added_extension("cache"))?;
        sim::set_faults(drive, Faults::default())?;
    }
    cluster.cut_everything(0)?;
    cluster.run_local_up()?;
    cluster.wait_healthy()?;
    let found = connect(&uri)?.read(0, COMMIT as u32)?;
    cluster.finish()?;
    Ok(found.to_vec())
}

#[test]
fn a_saved_block_is_read_though_its_overwrite_is_unreadable_on_every_copy() -> Result<()> {
    assert!(cut_during_an_overwrite([Ruined::Data; 3])? == noise(1, COMMIT));
    Ok(())
}

#[test]
fn two_unreadable_journal_tails_stall_nothing() -> Result<()> {
    let found = cut_during_an_overwrite([Ruined::Journal, Ruined::Journal, Ruined::Nothing])?;
    assert!(found == noise(1, COMMIT) || found == noise(2, COMMIT));
    Ok(())
}
