//! When a checkpoint takes its steps.
//!
//! Invariant: these tests count requests in simulated time, so they hold on a machine of any speed.

use std::time::Duration;

use holdfast_block::BlockSet;
use holdfast_drive::Drive;
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_store::Tuning;

use crate::rig::Rig;
use crate::workload::{GROUP, object, write};

/// 128 MiB, where a checkpoint is due after every 655 blocks.
const BLOCKS: u64 = 32 << 10;

fn new_rig() -> Rig {
    let mut rig = Rig::formatted(1, BLOCKS, Tuning::for_drive(BLOCKS));
    let config = SimConfig { latency: Latency::INSTANT, ..SimConfig::default() };
    rig.drive = SimDrive::with_image(rig.drive.image().clone(), config);
    rig
}

/// Does all that can be done without any time passing, as one turn of a thread does on a drive in memory.
fn finish_instant(rig: &mut Rig) {
    loop {
        while rig.start_one() {}
        if rig.drive.wake_at().is_none_or(|at| at > rig.now) || !rig.complete_one() {
            return;
        }
    }
}

fn written_by_checkpoints(rig: &mut Rig) -> u64 {
    let stats = rig.store().stats();
    stats.index_blocks + stats.checkpoint_blocks
}

#[test]
fn a_commit_never_shares_its_turn_with_a_checkpoint_that_is_on_time() {
    let mut rig = new_rig();
    for sequence in 1..2000 {
        let before = written_by_checkpoints(&mut rig);
        let (index, first) = ((sequence % 61) as u32, (sequence * 8 % 256) as u16);
        rig.submit(write(object(index), first, 4, sequence)).unwrap();
        finish_instant(&mut rig);
        assert_eq!(rig.history.unacknowledged(), 0);
        assert_eq!(written_by_checkpoints(&mut rig), before, "at commit {sequence}");

        let next_commit = rig.now + Duration::from_millis(1);
        while let Some(at) = rig.store().wake_at().filter(|at| *at < next_commit) {
            rig.now = rig.now.max(at);
            finish_instant(&mut rig);
        }
        rig.now = next_commit;
    }
    assert!(rig.store().stats().checkpoints >= 10);
}

#[test]
fn reads_in_every_turn_do_not_stop_a_checkpoint() {
    let mut rig = new_rig();
    (0..200).for_each(|index| rig.commit(write(object(index), 0, 1, 1)));
    rig.store().request_checkpoint();
    let deadline = rig.now + Duration::from_millis(200);
    while rig.store().stats().checkpoints == 0 {
        assert!(rig.now < deadline, "the checkpoint is still waiting for a turn of its own");
        rig.now = rig.now + Duration::from_micros(100);
        rig.read((GROUP, object(0)), BlockSet::range(0..1), true);
        finish_instant(&mut rig);
    }
}
