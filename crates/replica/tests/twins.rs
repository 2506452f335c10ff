//! Two drives with one identity in one shard.
//!
//! Invariant: whichever is recognised first, neither goes on, and their neighbour does.

use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time};
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_map::{ManagerId, ServerId, ShardId};
use holdfast_replica::{Bay, Config, Shard, Timing};
use holdfast_store::{Format, Identity};
use holdfast_wire::Node;
use holdfast_wire::control::DriveState;

const BLOCKS: u64 = 1024;
const CLUSTER: ClusterId = ClusterId(1);

fn key() -> ChecksumKey {
    ChecksumKey::new([7; 32])
}

fn formatted(id: u64) -> SimDrive {
    let mut drive = SimDrive::new(BLOCKS, SimConfig::default());
    let identity = Identity { cluster: CLUSTER, drive: DriveId(id), key: key() };
    blocking::run(&mut drive, &mut Time(0), Format::new(BLOCKS, identity).unwrap()).unwrap();
    drive
}

fn run(shard: &mut Shard, drives: &mut [SimDrive], now: &mut Time) {
    loop {
        shard.advance(*now);
        while let Some((bay, request)) = shard.poll_io() {
            drives[bay.0].submit(*now, request);
        }
        let mut is_idle = true;
        for (bay, drive) in drives.iter_mut().enumerate() {
            if let Some(completion) = blocking::wait(drive, now) {
                shard.handle_completion(*now, Bay(bay), completion);
                is_idle = false;
            }
        }
        if is_idle {
            return;
        }
    }
}

#[test]
fn twins_in_one_shard_both_fail_and_name_each_other() {
    for starts_late in [false, true] {
        let config = Config {
            id: ShardId { server: ServerId::named("server"), index: 0 },
            server: "server".into(),
            rack: "rack".into(),
            address: ([127, 0, 0, 1], 7400).into(),
            cluster: CLUSTER,
            key: key(),
            managers: vec![ManagerId(0)],
            timing: Timing::default(),
            entropy: 1,
        };
        let (mut shard, mut now) = (Shard::new(Time(0), config), Time(0));
        let mut drives = [1, 2, 1].map(formatted);
        let writes = drives[2].counters().writes;
        shard.add_drive("original".into(), BLOCKS);
        shard.add_drive("neighbour".into(), BLOCKS);
        if starts_late {
            run(&mut shard, &mut drives, &mut now);
        }
        shard.add_drive("twin".into(), BLOCKS);
        run(&mut shard, &mut drives, &mut now);

        let report = shard.report();
        for (bay, other) in [(0, "twin"), (2, "original")] {
            let state = &report.drives[bay].state;
            assert!(matches!(state, DriveState::Failed(why) if why.contains(other)), "{state:?}");
        }
        assert!(shard.store(Bay(1)).is_some());
        assert_eq!(drives[2].counters().writes, writes, "it may be the original by another path");
    }
}
