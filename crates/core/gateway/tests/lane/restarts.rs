//! The gateway's process dies, and its guest does not.

use holdfast_gateway::{Error, Host, Request};
use holdfast_wire::control::{FromManager, VolumeState};

use crate::rig::*;

fn cut_storage_and_restart(rig: &mut Rig) {
    rig.groups.iter_mut().for_each(|group| group.cut_power());
    rig.restart();
}

#[test]
fn unflushed_writes_outlive_the_gateway_and_the_storage_together() {
    let mut rig = Rig::new();
    for request in [write(0, 1), write(1, 2), write(FAR, 3), write(0, 4)] {
        assert_eq!(rig.ask(request), DONE);
    }
    assert_eq!(rig.ask(Request::zero(BLOCK, 8192, false)), DONE);
    for _ in 0..2 {
        cut_storage_and_restart(&mut rig);
        assert_eq!([0, 1, FAR].map(|block| rig.ask(read(block))), [4, 0, 3].map(filled));
        assert_eq!(rig.ask(Request::Flush), None);
    }
}

/// The guest is told of writes 1 to 3, some retained and some not, with the process killed at each
/// store in turn.
#[test]
fn no_kill_takes_a_block_back() {
    for stores in 0.. {
        let mut rig = Rig::new();
        rig.host.kill_after(stores);
        let mut told = 0;
        for byte in 1..=2 {
            if rig.ask(write(0, byte)) == DONE {
                told = byte;
            }
        }
        let fua = rig.begin(Request::Write { offset: 0, data: vec![3; 4096].into(), fua: true });
        rig.save();
        if rig.answer(fua) == DONE {
            told = 3;
        }
        let was_killed = rig.host.is_killed();
        cut_storage_and_restart(&mut rig);
        let seen = rig.ask(read(0));
        assert!((told..=3).any(|byte| seen == filled(byte)), "killed after {stores} stores");
        if !was_killed {
            return assert!(stores > 15 && told == 3);
        }
    }
}

#[test]
fn a_half_done_write_that_is_resent_lands_over_no_later_one() {
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    let requests = [across_groups(1), read(FAR), write(FAR, 2)];
    let tags = requests.clone().map(|request| rig.begin(request));
    let unanswered = requests.into_iter().zip(tags).filter(|&(_, tag)| rig.answer(tag).is_none());
    let unanswered: Vec<_> = unanswered.collect();
    rig.groups[0].frozen = false;
    rig.restart();
    // The new process finishes the write itself, and waits until that is durable.
    rig.save();
    for (request, _) in unanswered {
        assert!(matches!(rig.ask(request), Some(Ok(_))));
    }
    assert_eq!([FAR - 1, FAR].map(|block| rig.ask(read(block))), [1, 2].map(filled));
}

#[test]
fn a_stale_list_of_grants_discards_nothing() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.groups[0].cut_power();
    rig.kill();
    rig.revision += 2;
    rig.hear_manager(FromManager::LaneStarted {
        nonce: 1,
        start: 2,
        tenure: rig.tenure,
        revision: rig.revision,
    });
    rig.push_grants(rig.revision - 3, None);
    // Newer than all that the last process saw, but perhaps made for its number of lanes.
    rig.push_grants(rig.revision - 1, None);
    rig.connect();
    assert_eq!(rig.ask(read(0)), filled(1));
}

/// As from an old copy of etcd, or a fork, whose revision other writes have raised.
#[test]
fn a_map_that_lacks_what_the_lane_has_seen_discards_nothing() {
    for restarts in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.groups[0].cut_power();
        if restarts {
            rig.kill();
            rig.hear_manager(FromManager::LaneStarted {
                nonce: 1,
                start: 2,
                tenure: rig.tenure,
                revision: 1,
            });
        }
        let other = holdfast_map::WriterId(2);
        rig.push_grants_at(holdfast_map::MapVersion { revision: 1000, writer: other }, None);
        if restarts {
            rig.connect();
        }
        assert_eq!(rig.ask(read(0)), filled(1));
    }
}

#[test]
fn retained_writes_remember_the_last_map_and_not_the_first() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    for _ in 0..3 {
        rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    }
    rig.kill();
    assert_eq!(rig.lane.report().receipt.map(|it| it.version.revision), Some(rig.revision));
}

#[test]
fn memory_of_an_unknown_version_is_kept_and_not_called_damaged() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.host.open(VOLUME).unwrap().write(7, &[holdfast_gateway::RETENTION_FORMAT + 1]);
    rig.restart();
    assert!(matches!(rig.state(), VolumeState::Failed(why) if why.contains("a newer release")));
    assert_eq!(rig.host.regions(), [VOLUME]);
}

#[test]
fn damaged_memory_fails_the_volume_and_is_kept_for_inspection() {
    for offset in [0, 20, 512 + 20, 1024 + 20, 4096 + 100] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.host.open(VOLUME).unwrap().write(offset, b"stray");
        rig.restart();
        assert!(matches!(rig.state(), VolumeState::Failed(_)), "damage at {offset}");
        assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
        assert_eq!(rig.host.regions(), [VOLUME]);
    }
}

fn restart_among_2000_neighbours(rig: &mut Rig) {
    for number in 100..2100 {
        rig.add_neighbour(number);
    }
    rig.messages = 0;
    rig.restart();
}

/// An opening costs about 40 µs, and a real volume has up to 16.
#[test]
fn a_guest_does_not_wait_for_the_streams_of_idle_volumes() {
    let mut rig = Rig::new();
    restart_among_2000_neighbours(&mut rig);
    assert_eq!([0, FAR].map(|block| rig.ask(write(block, 1))), [DONE, DONE]);
    assert!(rig.messages < 1000, "{} messages went before the guest's first write", rig.messages);
    rig.pass(250);
    assert!(rig.messages > 4000, "the idle volumes' predecessor is never fenced out");
}

#[test]
fn nor_do_retained_writes() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(FAR, 1)), DONE);
    restart_among_2000_neighbours(&mut rig);
    assert!(!rig.lane.is_drained());
    rig.save();
    assert!(rig.lane.is_drained());
}
