//! A drive whose store has this program's format, but whose copies' metadata does not.
//!
//! Invariant: it is refused, and never taken for a drive with no history.

use holdfast_block::{GroupId, Time};
use holdfast_drive::{Drive, blocking};
use holdfast_replica::METADATA_FORMAT;
use holdfast_store::{Change, Entry, OpenOptions, Recovery};
use holdfast_wire::control::DriveState;

use crate::{BLOCKS, formatted, new_shard, run};

fn state_with(name: u64, value: Vec<u8>) -> DriveState {
    let (mut drive, mut now) = (formatted(1), Time(0));
    let recovery = Recovery::new(BLOCKS, OpenOptions::default());
    let mut store = blocking::run(&mut drive, &mut now, recovery).unwrap();
    let change = Change::Metadata { name, value: Some(value.into()) };
    let ticket = store.submit(Entry { group: GroupId(0), change, head: None }).unwrap();
    while !store.durable().covers(ticket) {
        std::iter::from_fn(|| store.poll_io(now)).for_each(|request| drive.submit(now, request));
        let completion = blocking::wait(&mut drive, &mut now).unwrap();
        store.handle_completion(now, completion);
    }
    drive.kill();
    let mut shard = new_shard();
    shard.add_drive("drive".into(), BLOCKS, Default::default());
    run(&mut shard, &mut [drive], &mut now);
    shard.report().drives.remove(0).state
}

#[test]
fn metadata_that_cannot_be_decoded_keeps_its_drive_closed() {
    let (hard_state, route, fence) = (0, 1 << 48, 1 << 62);
    let refusal =
        |name, format, length| match state_with(name, [vec![format], vec![0; length]].concat()) {
            DriveState::Failed(why) => why,
            _ => String::new(),
        };
    let of_release_1 = 9;
    for name in [hard_state, route, fence] {
        assert_eq!(refusal(name, METADATA_FORMAT, 64) + &refusal(name, of_release_1, 64), "");
        assert!(refusal(name, of_release_1 - 1, 64).contains("older than release 1"));
        assert!(refusal(name, METADATA_FORMAT + 1, 64).contains("Upgrade"));
    }
    // A field was added, and nobody raised the format.
    for name in [hard_state, fence] {
        assert!(refusal(name, METADATA_FORMAT, 1).contains("not what its version says"));
    }
}
