//! Gives a drive to another server or host.
//!
//! Invariant: the owner changes in one superblock, so a cut leaves the old owner or the new.

use holdfast_block::{ClusterId, Time};
use holdfast_drive::{Drive, SyncMethod, blocking};
use holdfast_store::{Label, OpenOptions, Opener, Owner, Recovery};

use crate::claim::claim;
use crate::{Error, Running, identify};

/// Gives what the drive's superblock said before. A duplicate that `is_newest` counts as the drive itself from now on.
pub fn adopt(
    drive: &mut dyn Drive,
    cluster: ClusterId,
    owner: &Owner,
    is_newest: bool,
) -> Result<Label, Error> {
    let label = identify(drive, Some(cluster))?;
    let changes_owner = label.owner.as_ref() != Some(owner);
    if changes_owner || is_newest {
        claim(drive)?;
    }
    if changes_owner {
        change_owner(drive, cluster, owner)?;
    }
    if is_newest {
        declare_newest(drive)?;
    }
    Ok(label)
}

fn change_owner(drive: &mut dyn Drive, cluster: ClusterId, owner: &Owner) -> Result<(), Error> {
    // A server would salvage a damaged drive too, and could not get it otherwise.
    let options = OpenOptions {
        cluster: Some(cluster),
        opener: Opener::Adopter(owner.clone()),
        salvage: true,
        entropy: rand::random(),
        ..OpenOptions::default()
    };
    let recovery = Recovery::new(drive.blocks(), options);
    blocking::run(drive, &mut Time(0), recovery)?;
    Ok(())
}

fn declare_newest(drive: &mut dyn Drive) -> Result<(), Error> {
    let mut running = Running::open(drive, SyncMethod::Barrier)?;
    holdfast_replica::forget_medium(&mut running.store)?;
    running.settle()
}
