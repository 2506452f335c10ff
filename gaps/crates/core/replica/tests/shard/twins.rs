//! Two drives with one identity in one server.
//!
//! Invariant: whichever is recognised first, neither goes on, and their neighbour does.

use holdfast_block::Time;
use holdfast_drive::sim::SimDrive;
use holdfast_drive::{Operation, blocking};
use holdfast_replica::{Bay, Claims};
use holdfast_wire::Node;
use holdfast_wire::control::DriveState;

use crate::{BLOCKS, answer_claims, formatted, new_shard, run, shard_of};

#[test]
fn twins_in_one_shard_both_fail_and_name_each_other() {
    for starts_late in [false, true] {
        let (mut shard, mut now) = (new_shard(), Time(0));
        let mut drives = [1, 2, 1].map(formatted);
        let writes = drives[2].counters().writes;
        shard.add_drive("original".into(), BLOCKS, Default::default());
        shard.add_drive("neighbour".into(), BLOCKS, Default::default());
        if starts_late {
            run(&mut shard, &mut drives, &mut now);
        }
        shard.add_drive("twin".into(), BLOCKS, Default::default());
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

/// Two shards each have a path to the device. The second misses so many turns after its `pause`th
/// request, which lets it see every stage of the first one's start. Returns which of them wrote.
fn start_on_two_paths(mut device: SimDrive, pause: usize, turns_missed: usize) -> [bool; 2] {
    let (claims, mut now) = (Claims::default(), Time(0));
    let mut shards = [0, 1].map(|index| shard_of(&claims, index));
    for (shard, slot) in shards.iter_mut().zip(["first", "second"]) {
        shard.add_drive(slot.into(), BLOCKS, Default::default());
    }
    let mut has_written = [false; 2];
    for turn in 0..400 {
        let running = if (pause..pause + turns_missed).contains(&turn) { 1 } else { 2 };
        for (shard, has_written) in shards.iter_mut().zip(&mut has_written).take(running) {
            shard.advance(now);
            answer_claims(shard, now, None);
            if let Some((bay, request)) = shard.poll_io() {
                *has_written |= matches!(request.operation, Operation::Write { .. });
                holdfast_drive::Drive::submit(&mut device, now, request);
                let completion = blocking::wait(&mut device, &mut now).unwrap();
                shard.handle_completion(now, bay, completion);
            }
        }
    }
    for (shard, other) in shards.iter_mut().zip(["second", "first"]) {
        let state = &shard.report().drives[0].state;
        let names_other = matches!(state, DriveState::Failed(why) if why.contains(other));
        assert!(names_other, "paused at {pause} for {turns_missed}: {state:?}");
    }
    has_written
}

#[test]
fn twins_in_two_shards_both_fail_and_only_one_writes() {
    for (pause, turns_missed) in (0..30).flat_map(|at| [0, 5, 20, 30, 100].map(|span| (at, span))) {
        assert_ne!(start_on_two_paths(formatted(1), pause, turns_missed), [true; 2]);
    }
}
