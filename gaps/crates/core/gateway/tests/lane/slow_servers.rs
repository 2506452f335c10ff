//! One slow server must not hold back a failover.

use std::time::Duration;

use holdfast_map::{Endpoint, ServerId, ShardId};
use holdfast_wire::{Message, Node};

use crate::rig::*;

fn echo(rig: &mut Rig, shard: ShardId, took_ms: u64) {
    let sent = rig.now.earlier_by(Duration::from_millis(took_ms)).0;
    rig.lane.handle_message(rig.now, Endpoint::Shard(shard), Message::Pong { sent });
}

fn settled() -> Rig {
    let mut rig = Rig::new();
    rig.pass(3000);
    rig
}

/// Milliseconds from a write that gets no answer until a follower is asked who leads.
fn time_to_search(rig: &mut Rig, mut meanwhile: impl FnMut(&mut Rig)) -> u64 {
    rig.complaint = Duration::MAX;
    rig.begin(write(0, 1));
    let asked = (10..30_000).step_by(10).find(|_| {
        meanwhile(rig);
        rig.pass(10);
        rig.complaint != Duration::MAX
    });
    asked.expect("nobody is asked")
}

#[test]
fn a_slow_stranger_does_not_delay_the_search_for_a_stuck_primary() {
    let mut rig = settled();
    rig.groups[0].tight_lipped = true;
    let stranger = ShardId { server: ServerId(99), index: 0 };
    let took = time_to_search(&mut rig, |rig| echo(rig, stranger, 2000));
    assert!(took <= 500, "{took} ms");
}

#[test]
fn a_server_that_stops_again_just_after_a_pause_is_soon_searched_for() {
    let mut rig = settled();
    let shard = rig.groups[0].shard();
    echo(&mut rig, shard, 2000);
    rig.groups[0].frozen = true;
    let took = time_to_search(&mut rig, |_| {});
    assert!(took <= 500, "{took} ms");
}

#[test]
fn a_gateways_own_pause_is_not_taken_for_a_slow_network() {
    let mut rig = settled();
    rig.groups.iter_mut().for_each(|group| group.frozen = true);
    rig.begin(across_groups(1));
    rig.pass(100);
    rig.now = rig.now + Duration::from_secs(2);
    for shard in rig.groups.each_ref().map(|it| it.shard()) {
        echo(&mut rig, shard, 2000);
    }
    rig.groups.iter_mut().for_each(|group| group.frozen = false);
    rig.save();
    rig.groups[0].frozen = true;
    let took = time_to_search(&mut rig, |_| {});
    assert!(took <= 500, "{took} ms");
}

/// Followers act on a complaint of more than 450 ms.
#[test]
fn a_primary_that_alone_takes_seconds_to_echo_is_complained_of() {
    let mut rig = settled();
    let (shard, mut longest) = (rig.groups[0].shard(), Duration::ZERO);
    rig.groups[0].frozen = true;
    rig.begin(write(0, 1));
    for tenth in 0..600 {
        if tenth % 15 == 0 {
            echo(&mut rig, shard, 1500);
        }
        rig.pass(100);
        longest = longest.max(rig.complaint);
    }
    assert!(longest > Duration::from_millis(450), "{longest:?}");
}
