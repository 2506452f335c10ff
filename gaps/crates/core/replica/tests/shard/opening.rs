//! What a shard says of a drive that it cannot use.

use holdfast_block::Time;
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_replica::Bay;
use holdfast_wire::control::DriveState;

use crate::{new_shard, run};

/// Managers wait for a drive that may yet appear. One that has opened is not tried again.
#[test]
fn a_drive_that_opens_with_no_blocks_has_failed() {
    let mut shard = new_shard();
    shard.add_failed_drive("slot".into(), "it does not exist".into());
    assert!(matches!(shard.report().drives[0].state, DriveState::Unopened(_)));

    shard.try_drive_again(Bay(0), "slot".into(), Ok(Default::default()));
    run(&mut shard, &mut [SimDrive::new(0, SimConfig::default())], &mut Time(0));
    let state = shard.report().drives.remove(0).state;
    assert!(matches!(state, DriveState::Failed(_)), "{state:?}");
}
