//! What an operator does with `drive format` before a server starts.
//!
//! Invariant: only a drive that has never been written to is formatted, and no simulated time passes.

use holdfast_block::{DriveId, Time};
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_replica::Config;
use holdfast_store::{Format, Identity, Owner, Tuning};

pub fn format_if_blank(
    drive: &mut SimDrive,
    (bay, pool): (usize, &str),
    config: &Config,
    tuning: Tuning,
    tears_cleanly: bool,
) {
    if !drive.image().written().is_empty() {
        return;
    }
    let (owner, blocks) = (Owner::new(&config.host, &config.server), drive.blocks());
    let id = DriveId(config.entropy.wrapping_add(bay as u64));
    let identity = Identity { cluster: config.cluster, drive: id, key: config.key.clone() };
    let format =
        Format::in_pool(pool, Some(owner), blocks, identity, tuning).expect("it is large enough");
    let format = if tears_cleanly { format.tearing_cleanly() } else { format };
    let mut sound = SimDrive::new(blocks, SimConfig::default());
    blocking::run(&mut sound, &mut Time(0), format).expect("the drive has no faults");
    drive.restore(sound.image().clone());
}
