//! Rate limits, and floods that make way for other tenants.

use std::num::NonZeroU64;
use std::time::Duration;

use holdfast_block::LayerId;
use holdfast_gateway::{Answer, ClientId, Fairness, Limits, Request};
use holdfast_map::RateLimits;
use holdfast_wire::Node;

use crate::rig::*;

fn limit(rig: &mut Rig, iops: u64, bytes_per_second: u64) {
    let [iops, bytes_per_second] = [iops, bytes_per_second].map(NonZeroU64::new);
    rig.change_grant(|grant| {
        grant.volume.limits = RateLimits { iops, bytes_per_second, ..Default::default() }
    });
}

/// How many requests get through in a second, if up to 20 are offered each millisecond.
fn taken_in_a_second(rig: &mut Rig, request: &Request) -> u32 {
    let mut taken = 0;
    for _ in 0..1000 {
        for _ in 0..20 {
            if rig.lane.has_room(CLIENT) {
                assert!(matches!(rig.ask(request.clone()), Some(Ok(_))));
                taken += 1;
            }
        }
        rig.save();
        rig.pass(1);
    }
    taken
}

#[test]
fn limits_hold_after_a_bounded_burst_and_change_at_once() {
    let mut rig = Rig::new();
    limit(&mut rig, 1000, 0);
    rig.pass(5000);
    assert!((1090..=1101).contains(&taken_in_a_second(&mut rig, &write(0, 1))));
    assert!((999..=1001).contains(&taken_in_a_second(&mut rig, &read(0))));

    limit(&mut rig, 1000, 1 << 20);
    taken_in_a_second(&mut rig, &write(0, 1));
    assert!((255..=257).contains(&taken_in_a_second(&mut rig, &write(0, 1))));

    rig.begin(Request::Read { offset: 0, length: 8 << 20 });
    rig.pass(7000);
    assert!(!rig.lane.has_room(CLIENT));
    limit(&mut rig, 0, 0);
    assert_eq!(taken_in_a_second(&mut rig, &read(0)), 20_000);
}

#[test]
fn flushes_are_not_counted() {
    let mut rig = Rig::new();
    limit(&mut rig, 10, 0);
    assert_eq!(taken_in_a_second(&mut rig, &Request::Flush), 20_000);
}
/// Its primaries have said that others are waiting for them.
fn crowded() -> Rig {
    let mut rig = Rig::new();
    rig.groups.iter_mut().for_each(|group| group.crowded = true);
    rig.save();
    rig
}

fn long_write(byte: u8) -> Request {
    Request::Write { offset: 0, data: vec![byte; (FAR * BLOCK) as usize].into(), fua: false }
}

fn blocks_unsaved(rig: &Rig) -> u16 {
    rig.groups.iter().flat_map(|group| &group.volatile).map(|write| write.extent.count).sum()
}

#[test]
fn a_flood_makes_way_only_while_others_are_served() {
    let mut rig = crowded();
    rig.begin(long_write(1));
    assert!(blocks_unsaved(&rig) == 16 && rig.groups[0].last_was_heavy);
    rig.groups[0].crowded = false;
    rig.save();
    assert_eq!(blocks_unsaved(&rig), 240);
    rig.save();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    assert!(!rig.groups[0].last_was_heavy);
}

#[test]
fn a_stream_that_ends_gives_up_its_places() {
    let mut rig = crowded();
    rig.begin(long_write(1));
    rig.groups[0].is_starting = true;
    rig.groups[0].cut_power();
    let Request::Write { data, .. } = long_write(2) else { unreachable!() };
    rig.begin(Request::Write { offset: FAR * BLOCK, data, fua: false });
    assert_eq!(rig.groups[1].volatile.len(), 1);
}

#[test]
fn a_silent_shard_holds_up_no_commit_to_another() {
    let mut rig = crowded();
    rig.groups[0].frozen = true;
    rig.begin(long_write(1));
    (0..8).for_each(|block| assert_eq!(rig.ask(write(FAR + block, 1)), DONE));
}

#[test]
fn held_back_writes_keep_their_place_before_reads_and_snapshots() {
    let mut rig = crowded();
    let long = rig.begin(long_write(7));
    let last = rig.begin(read(199));
    rig.change_grant(|grant| {
        (grant.volume.layer, grant.volume.below) = (LayerId(1), [LayerId(0)].into_iter().collect());
    });
    let mut saves = 0;
    while rig.lane.report().volumes[0].vacated_below == LayerId(0) {
        rig.save();
        saves += 1;
    }
    assert!(saves > 3, "the write was never held back");
    assert_eq!((rig.answer(long), rig.answer(last)), (DONE, filled(7)));
    assert!(rig.groups[0].volatile.is_empty());
}

/// The lane's own rule lets a write start over an earlier read, and leaves their order to the pieces.
#[test]
fn a_write_does_not_pass_a_held_back_read_of_another_client() {
    let (mut rig, other) = (crowded(), holdfast_gateway::ClientId(77));
    rig.open(other, VOLUME, holdfast_gateway::Origin::Local(GUEST));
    let scan = rig.submit_as(CLIENT, Request::Read { offset: 0, length: (FAR * BLOCK) as u32 });
    let later = rig.submit_as(other, write(FAR - 1, 1));
    rig.collect();
    assert_eq!(rig.groups[0].inbox.len(), 1, "one piece of the scan");
    let zeros = Some(Ok(Answer::Data(vec![0; (FAR * BLOCK) as usize].into())));
    assert!(rig.answer(scan) == zeros);
    assert_eq!(rig.answer(later), DONE);
}

#[test]
fn a_write_does_not_pass_a_held_back_read_of_its_block() {
    let mut rig = crowded();
    let scan = rig.submit_as(CLIENT, Request::Read { offset: 0, length: (FAR * BLOCK) as u32 });
    let later = rig.submit_as(CLIENT, write(FAR - 1, 1));
    let elsewhere = rig.submit_as(CLIENT, write(2 * FAR, 1));
    rig.collect();
    assert_eq!(rig.groups[0].inbox.len(), 2, "one piece of the scan, and the write that may pass");
    let zeros = Some(Ok(Answer::Data(vec![0; (FAR * BLOCK) as usize].into())));
    assert!(rig.answer(scan) == zeros);
    assert_eq!((rig.answer(later), rig.answer(elsewhere)), (DONE, DONE));
}

#[test]
fn beside_others_a_burst_is_acknowledged_only_as_it_drains() {
    for (mut rig, is_early) in [(Rig::new(), true), (crowded(), false)] {
        let tags: Vec<_> = (0..200).map(|block| rig.begin(write(block, 1))).collect();
        (0..3).for_each(|_| {
            if !is_early {
                rig.save()
            }
        });
        let unsaved: Vec<_> = rig.groups[0].volatile.iter().map(|it| it.extent.first).collect();
        assert!(!unsaved.is_empty());
        for block in unsaved {
            assert_eq!(rig.answers.contains_key(&tags[usize::from(block)]), is_early, "{block}");
        }
    }
}

#[test]
fn light_writes_that_never_pause_do_not_starve_the_rest() {
    let fairness = Fairness { first_window: 1, ..Fairness::default() };
    let mut rig = Rig::with_limits(Limits { fairness, ..Limits::default() });
    let fua = |block: u64| Request::Write {
        offset: (2 * FAR + block * 7 % FAR) * BLOCK,
        data: vec![1; BLOCK as usize].into(),
        fua: true,
    };
    (0..8).for_each(|block| _ = rig.submit_as(CLIENT, fua(block)));
    rig.submit_as(CLIENT, long_write(1));
    // Each answer is so late that the link's window stays at one request.
    let has_begun = (8..600).any(|block| {
        rig.collect();
        rig.now = rig.now + Duration::from_millis(40);
        while rig.groups[0].step() {}
        rig.groups[0].save();
        while rig.deliver(0) {}
        rig.submit_as(CLIENT, fua(block));
        rig.groups[0].durable.contains_key(&0)
    });
    assert!(has_begun);
}

#[test]
fn a_flood_that_delays_nobody_keeps_its_depth() {
    let (mut rig, mut in_flight) = (crowded(), 0);
    for _ in 0..200 {
        for block in 0..256 {
            if rig.lane.has_room(CLIENT) {
                rig.submit_as(CLIENT, write(block * 2, 1));
            }
        }
        rig.settle();
        in_flight = blocks_unsaved(&rig);
        rig.pass(3);
        rig.save();
    }
    assert_eq!(in_flight, 256);
}

#[test]
fn a_busy_committer_is_no_flood() {
    let mut rig = crowded();
    for round in 0..100 {
        for block in 0..64 {
            assert_eq!(rig.ask(write(block, 1)), DONE, "{round} {block}");
            rig.submit_as(CLIENT, Request::Flush);
        }
        rig.pass(8);
        rig.save();
        assert!(!rig.groups[0].last_was_heavy, "{round}");
    }
}

#[test]
fn beside_commits_a_floods_memory_is_given_back_a_little_at_a_time() {
    let mut rig = Rig::new();
    let tag = rig.begin(Request::Write { offset: 0, data: vec![1; 16 << 20].into(), fua: false });
    while rig.answer(tag).is_none() {
        rig.save();
    }
    rig.save();
    let swollen = rig.host.used_bytes();
    for _ in 0..600 {
        let before = rig.host.used_bytes();
        assert_eq!(rig.ask(read(0)), filled(1));
        rig.pass(5);
        assert!(before - rig.host.used_bytes() <= 2 << 20);
    }
    assert!(rig.host.used_bytes() < swollen);
}

#[test]
fn a_volume_has_a_share_of_each_turn_however_many_connections_it_has() {
    let mut rig = Rig::new();
    rig.open(ClientId(2), VOLUME, holdfast_gateway::Origin::Local(GUEST));
    rig.add_neighbour(100);
    rig.revision += 1;
    rig.push_grants(rig.revision, rig.grant.clone());
    let guest = holdfast_gateway::Origin::Local(holdfast_gateway::GuestId(100));
    rig.open(ClientId(100), holdfast_block::VolumeId(100), guest);
    let taken = |rig: &mut Rig| {
        rig.lane.advance(rig.now);
        let clients = [CLIENT, ClientId(2)].into_iter().cycle();
        clients
            .take_while(|&it| rig.lane.has_room(it) && rig.submit_as(it, Request::Flush) > 0)
            .count()
    };
    assert_eq!([taken(&mut rig), taken(&mut rig)], [256, 256]);
    rig.submit_as(ClientId(100), read(0));
    assert_eq!([taken(&mut rig), taken(&mut rig)], [16, 16]);
    assert!(rig.lane.has_room(ClientId(100)));
}
