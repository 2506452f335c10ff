//! A scrub through trimmed blocks, which need no I/O.
//!
//! Invariant: it gives the thread back now and then, and still finishes.

use holdfast_block::{
    DriveId, Epoch, Extent, GroupId, OBJECT_BLOCKS, ObjectKey, Time, Version, VolumeId,
};
use holdfast_drive::sim::SimDrive;
use holdfast_drive::{Drive, blocking};
use holdfast_map::{Endpoint, GroupRecord, ManagerId, RackId, Route, ServerId, ShardId, Site};
use holdfast_replica::Shard;
use holdfast_store::{Change, Entry, OpenOptions, Recovery};
use holdfast_wire::control::{FromManager, Orders, ToManager};
use holdfast_wire::{Message, Node};

use crate::{BLOCKS, formatted, new_shard, run};

pub const GROUP: GroupId = GroupId(0);
pub const MANAGER: Endpoint = Endpoint::Manager(ManagerId(0));
const OBJECTS: u32 = 200;

pub fn trimmed_drive() -> SimDrive {
    trimmed_drive_with(None)
}

pub fn trimmed_drive_with(head: Option<Version>) -> SimDrive {
    let (mut drive, mut now) = (formatted(1), Time(0));
    let recovery = Recovery::new(BLOCKS, OpenOptions::default());
    let mut store = blocking::run(&mut drive, &mut now, recovery).unwrap();
    let tickets = (0..OBJECTS).map(|index| {
        let object = ObjectKey { volume: VolumeId(1), index, ..ObjectKey::default() };
        let extent = Extent { object, first: 0, count: OBJECT_BLOCKS };
        let change = Change::Zero { extent, version: Epoch { config: 1, round: 1 }.at(1) };
        store.submit(Entry { group: GROUP, change, head }).unwrap()
    });
    let last = tickets.max().unwrap();
    while !store.durable().covers(last) {
        while let Some(request) = store.poll_io(now) {
            drive.submit(now, request);
        }
        let completion = blocking::wait(&mut drive, &mut now).unwrap();
        store.handle_completion(now, completion);
    }
    drive.kill();
    drive
}

/// Of a group that the drive follows in.
pub fn first_route() -> Route {
    let drives = [2, 1, 3].map(DriveId);
    let site = |drive| {
        let server = ServerId::named(if drive == DriveId(1) { "server" } else { "other" });
        Site {
            drive,
            start: Default::default(),
            rack: RackId(drive.0),
            shard: ShardId { server, index: 0 },
            address: ([127, 0, 0, 1], 1).into(),
        }
    };
    let record = GroupRecord::found(GROUP, &drives.map(|it| (it, RackId(it.0))));
    Route { record, sites: drives.map(site).into(), sites_revision: 0, map_version: None }
}

/// Answers as a manager would.
pub fn enrol(shard: &mut Shard, now: Time) {
    enrol_with(shard, now, &[first_route()]);
}

pub fn enrol_with(shard: &mut Shard, now: Time, routes: &[Route]) {
    while let Some(outgoing) = shard.poll_message() {
        if let Message::ToManager(ToManager::Enrol(it)) = outgoing.message {
            let (nonce, drive, starts, routes) = (it.nonce, it.drive, it.starts, routes.to_vec());
            let answer = FromManager::Enrolled {
                marks: <_>::default(),
                standing: Default::default(),
                nonce,
                drive,
                starts,
                routes,
                versions: Default::default(),
            };
            shard.handle_message(now, MANAGER, Message::FromManager(answer));
        }
    }
}

/// Its group never serves. The first scrub waits for that in vain, and later ones do not.
fn scrubbed_once() -> (Shard, [SimDrive; 1], Time) {
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive()], Time(0));
    shard.add_drive("trimmed".into(), BLOCKS, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol(&mut shard, now);
    }
    let orders = FromManager::Orders(Orders { scrub_round: 1, ..Orders::default() });
    shard.handle_message(now, MANAGER, Message::FromManager(orders));
    let millis = (1..10_000).find(|_| {
        now = now + std::time::Duration::from_millis(1);
        run(&mut shard, &mut drives, &mut now);
        shard.report().drives[0].scrubbed_round == 1
    });
    assert!(millis.expect("the scrub finishes") > 1000, "it would not outlast a change of primary");
    (shard, drives, now)
}

#[test]
fn a_scrub_of_trimmed_blocks_takes_many_turns() {
    let (mut shard, mut drives, mut now) = scrubbed_once();
    let orders = FromManager::Orders(Orders { scrub_round: 2, ..Orders::default() });
    shard.handle_message(now, MANAGER, Message::FromManager(orders));

    let turns = (1..10_000).find(|_| {
        now = now + std::time::Duration::from_millis(1);
        shard.advance(now);
        shard.report().drives[0].counters.uncompared_objects == 2 * u64::from(OBJECTS)
    });
    assert!(turns.expect("the scrub finishes") >= OBJECTS / 50, "it took {turns:?} turns");
    finish_second_round(&mut shard, &mut drives, &mut now);
    let uncompared = shard.report().drives[0].counters.uncompared_objects;
    assert_eq!(uncompared, 2 * u64::from(OBJECTS), "its group does not serve, and it must say so");
}

#[test]
fn a_verification_goes_ahead_of_a_scrub_and_counts_only_for_a_while() {
    let (mut shard, mut drives, mut now) = scrubbed_once();
    let verifications = vec![(DriveId(1), GROUP)];
    let orders = FromManager::Orders(Orders { scrub_round: 2, verifications, ..Orders::default() });
    shard.handle_message(now, MANAGER, Message::FromManager(orders));
    let mut after = |millis| {
        now = now + std::time::Duration::from_millis(millis);
        shard.advance(now);
        let report = shard.report().drives.remove(0);
        (report.copies[0].is_verified, report.scrubbed_round)
    };
    let turns = (1..10_000).find(|_| after(1) == (true, 1));
    assert!(turns.expect("it finishes") >= OBJECTS / 50, "it cannot have read everything");
    finish_second_round(&mut shard, &mut drives, &mut now);
    assert!(shard.report().drives[0].copies[0].is_verified);
    shard.advance(now + std::time::Duration::from_secs(60));
    assert!(!shard.report().drives[0].copies[0].is_verified);
}

fn finish_second_round(shard: &mut Shard, drives: &mut [SimDrive], now: &mut Time) {
    let has_finished = (1..10_000).any(|_| {
        *now = *now + std::time::Duration::from_millis(1);
        run(shard, drives, now);
        shard.report().drives[0].scrubbed_round == 2
    });
    assert!(has_finished);
}

#[test]
fn a_scrub_ends_only_once_it_has_rewritten_damaged_superblocks() {
    let (mut shard, mut drives, mut now) = scrubbed_once();
    for _ in 0..30 {
        now = now + std::time::Duration::from_millis(100);
        run(&mut shard, &mut drives, &mut now);
    }
    (BLOCKS - 2..BLOCKS).for_each(|block| drives[0].rot(block));
    let orders = FromManager::Orders(Orders { scrub_round: 2, ..Orders::default() });
    shard.handle_message(now, MANAGER, Message::FromManager(orders));
    finish_second_round(&mut shard, &mut drives, &mut now);
    let image = drives[0].image();
    assert!((0..2).all(|slot| image.block(slot) == image.block(BLOCKS - 2 + slot)));
}
