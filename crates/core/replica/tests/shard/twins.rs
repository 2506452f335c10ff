//! Two drives with one identity in one shard.
//!
//! Invariant: whichever is recognised first, neither goes on, and their neighbour does.

use holdfast_block::Time;
use holdfast_replica::Bay;
use holdfast_wire::control::DriveState;

use crate::{BLOCKS, formatted, new_shard, run};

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
