//! Streams that end, and primaries that change.

use std::time::Duration;

use holdfast_gateway::Request;
use holdfast_map::{Endpoint, SavedReceipt};
use holdfast_wire::lateness::Losses;
use holdfast_wire::stream::{self, Progress, Reply, ToLane};
use holdfast_wire::{Message, Node};

use crate::rig::*;

#[test]
fn unflushed_writes_survive_a_power_cut_of_the_storage() {
    let mut rig = Rig::new();
    for (block, byte) in [(0, 1), (1, 2), (0, 3)] {
        assert_eq!(rig.ask(write(block, byte)), DONE);
    }
    let flush = rig.begin(Request::Flush);
    rig.groups[0].cut_power();
    rig.settle();
    assert_eq!((rig.ask(read(0)), rig.ask(read(1))), (filled(3), filled(2)));
    assert_eq!(rig.answer(flush), None);
    rig.save();
    assert_eq!(rig.answer(flush), DONE);
}

#[test]
fn a_new_primary_is_found_within_milliseconds_and_without_a_manager() {
    for (is_killed, milliseconds) in [(true, 2), (false, 51)] {
        let mut rig = Rig::new();
        rig.managers_up = false;
        assert_eq!(rig.ask(write(0, 1)), DONE);
        let old = Endpoint::Shard(rig.groups[0].shard());
        rig.groups[0].fail_over();
        if is_killed {
            rig.lane.handle_link_down(rig.now, old);
        }
        let tags = [rig.begin(write(1, 2)), rig.begin(read(0))];
        rig.pass(milliseconds);
        assert_eq!(tags.map(|tag| rig.answer(tag)), [DONE, filled(1)]);
    }
}

#[test]
fn an_idle_stream_leaves_a_silent_primary_before_any_flush_stalls() {
    let mut rig = Rig::new();
    rig.groups[0].fail_over();
    for _ in 0..300 {
        rig.pass(10);
        assert_eq!(rig.ask(Request::Flush), DONE);
    }
}

/// Only the way to the server is cut. It closes streams as its other groups move away, one by one.
#[test]
fn a_closed_stream_does_not_show_that_its_server_hears_the_lane() {
    let mut rig = Rig::new();
    let (shard, mut stream) = (rig.groups[0].shard(), rig.groups[0].stream.unwrap());
    rig.groups[0].frozen = true;
    rig.begin(write(0, 1));
    rig.pass(400);
    stream.number += 1;
    let closed = ToLane { stream, reply: Reply::Closed(stream::Closure::NotPrimary(None)) };
    rig.lane.handle_message(rig.now, Endpoint::Shard(shard), Message::ToLane(closed));
    rig.pass(200);
    assert!(rig.complaint > Duration::from_millis(400), "{:?}", rig.complaint);
}

/// As above, while the balancer moves one of the group's copies, or its lead within the server.
#[test]
fn news_of_a_route_does_not_show_that_its_server_hears_the_lane() {
    for is_handed_over in [false, true] {
        let mut rig = Rig::new();
        let (shard, stream) = (rig.groups[0].shard(), rig.groups[0].stream.unwrap());
        rig.groups[0].frozen = true;
        rig.begin(write(0, 1));
        rig.pass(400);
        let (from, route) = (rig.groups[0].epoch, &mut rig.groups[0].route);
        route.record.config += 1;
        let reply = if is_handed_over {
            route.sites[0].shard = route.sites[1].shard;
            route.sites[1].shard = holdfast_map::ShardId { index: 1, ..shard };
            route.record.primary = route.sites[1].drive;
            Reply::HandedOver { from, route: Box::new(route.clone()) }
        } else {
            Reply::Located(Box::new(route.clone()))
        };
        let news = Message::ToLane(ToLane { stream, reply });
        rig.lane.handle_message(rig.now, Endpoint::Shard(shard), news);
        rig.pass(300);
        assert!(rig.complaint > Duration::from_millis(500), "{:?}", rig.complaint);
    }
}

#[test]
fn a_stand_in_is_asked_to_stay_until_the_usual_primary_answers() {
    let mut rig = Rig::new();
    let usual = rig.groups[0].shard();
    rig.cut_off = Some(Endpoint::Shard(usual));
    let tag = rig.begin(write(0, 1));
    rig.pass(600);
    rig.groups[0].fail_over();
    rig.pass(500);
    assert_eq!(rig.answer(tag), DONE);
    rig.save();
    rig.pass(20_000);
    assert!(rig.complaint > Duration::from_secs(19), "{:?}", rig.complaint);
    assert_eq!(rig.lane.report().unreached, [usual.server]);

    rig.lane.handle_message(rig.now, Endpoint::Shard(usual), Message::Pong { sent: rig.now.0 });
    rig.complaint = Duration::ZERO;
    rig.pass(2000);
    assert!(rig.complaint.is_zero() && rig.lane.report().unreached.is_empty());
}

/// The balancer hands the group to another drive of the very server that cannot be reached.
#[test]
fn a_servers_silence_outlasts_a_change_of_primary_within_it() {
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    rig.begin(write(0, 1));
    rig.pass(400);
    let (shard, route) = (rig.groups[0].shard(), &mut rig.groups[0].route);
    route.sites[0].shard = route.sites[1].shard;
    route.sites[1].shard = holdfast_map::ShardId { index: 1, ..shard };
    (route.record.primary, route.record.config) = (route.sites[1].drive, route.record.config + 1);
    rig.pass(300);
    assert!(rig.complaint > Duration::from_millis(500), "{:?}", rig.complaint);
}

/// As when thousands of volumes attach at once. But a lane whose every primary stays silent is helped.
#[test]
fn a_lane_is_slow_to_complain_of_a_server_that_is_no_slower_than_the_others() {
    let mut rig = Rig::new();
    rig.groups.iter_mut().for_each(|group| group.frozen = true);
    rig.begin(across_groups(1));
    rig.pass(1500);
    assert_eq!(rig.complaint, Duration::ZERO);
    rig.pass(2000);
    assert!(rig.complaint > Duration::from_millis(450), "{:?}", rig.complaint);
}

#[test]
fn a_deposed_primary_is_not_believed() {
    let mut rig = Rig::new();
    let deposed = rig.groups[0].epoch;
    rig.groups[0].cut_power();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();

    rig.groups[0].cut_power();
    let (current, saved) = (rig.groups[0].epoch, std::mem::take(&mut rig.groups[0].durable));
    rig.groups[0].epoch = deposed;
    let tag = rig.begin(read(0));
    rig.pass(1000);
    assert_eq!(rig.answer(tag), None);
    (rig.groups[0].epoch, rig.groups[0].durable) = (current, saved);
    rig.pass(1000);
    assert_eq!(rig.answer(tag), filled(1));
}

#[test]
fn a_report_from_an_earlier_stream_is_ignored() {
    let mut rig = Rig::new();
    let (stream, epoch) = (rig.groups[0].stream.unwrap(), rig.groups[0].epoch);
    rig.groups[0].reply(Reply::Closed(stream::Closure::Reset));
    rig.settle();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let late = Progress {
        stints: Default::default(),
        epoch,
        held: 1,
        durable: 1,
        refused: 0,
        drive_wait: None,
        saved: SavedReceipt::NONE,
        rivals: 0,
    };
    rig.groups[0].outbox.push_back(ToLane { stream, reply: Reply::Progress(late) });
    assert_eq!(rig.ask(Request::Flush), None);
}

#[test]
fn a_lost_answer_is_asked_for_again_though_others_keep_coming() {
    let mut rig = Rig::new();
    let lost = rig.submit_as(CLIENT, read(0));
    rig.collect();
    rig.groups[0].inbox.clear();
    for _ in 0..110 {
        rig.pass(20);
        assert_eq!(rig.ask(read(1)), filled(0));
    }
    assert_eq!(rig.answer(lost), filled(0));
}

#[test]
fn a_request_names_the_latest_start_that_a_manager_has_told_of() {
    let (mut rig, start) = (Rig::new(), holdfast_map::Start::number(7));
    rig.groups[0].route.sites.iter_mut().for_each(|site| site.start = start);
    rig.change_grant(|_| {});
    rig.groups[0].cut_power();
    rig.groups[0].frozen = true;
    rig.settle();
    assert_eq!(rig.groups[0].inbox[0].start, start);
}

#[test]
fn a_new_stream_names_what_was_saved() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.save();
    let mut saved = SavedReceipt::NONE;
    saved.version = rig.groups[0].epoch.at(1);
    rig.groups[0].cut_power();
    rig.groups[0].frozen = true;
    rig.settle();
    assert_eq!(rig.groups[0].inbox[0].request, stream::Request::Open { saved, handed_over: false });
}

#[test]
fn a_stream_that_is_turned_down_asks_ever_less_often() {
    let mut rig = Rig::new();
    rig.groups[0].is_starting = true;
    let tag = rig.begin(write(0, 1));
    rig.pass(10_000);
    let before = rig.messages;
    rig.pass(10_000);
    assert!(rig.messages - before <= 100, "{} messages", rig.messages - before);
    rig.groups[0].is_starting = false;
    rig.pass(501);
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn resends_that_find_no_room_hold_back_only_what_overlaps_them() {
    let trim = |block, blocks| Request::zero(block * BLOCK, blocks * BLOCK as u32, false);
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(9, 9)), DONE);
    rig.save();
    assert_eq!([1, 2].map(|block| rig.ask(write(block, 1))), [DONE, DONE]);
    rig.groups[0].tight_lipped = true;
    let [over, beside] = [trim(2, 2), trim(4, 1)].map(|request| rig.begin(request));
    let group = &mut rig.groups[0];
    group.cut_power();
    (group.full, group.has_no_reserve, group.tight_lipped) = (true, true, false);
    let flush = rig.begin(Request::Flush);
    assert_eq!(rig.answer(beside), DONE);
    let later = rig.begin(trim(1, 1));
    for block in 10..20 {
        rig.save();
        rig.pass(700);
        assert_eq!(rig.ask(trim(block, 1)), DONE);
        assert_eq!(rig.ask(write(20, 1)), Some(Err(holdfast_gateway::Error::NoSpace)));
        assert_eq!(rig.ask(read(9)), filled(9));
    }
    assert_eq!([over, later, flush].map(|tag| rig.answer(tag)), [None, None, None]);

    (rig.groups[0].full, rig.groups[0].has_no_reserve) = (false, false);
    rig.pass(1000);
    rig.save();
    assert_eq!([over, later, flush].map(|tag| rig.answer(tag)), [DONE, DONE, DONE]);
    assert_eq!([1, 2].map(|block| rig.ask(read(block))), [0, 0].map(filled));
}

#[test]
fn an_open_that_is_refused_at_the_end_of_a_failover_is_repeated_at_once() {
    use holdfast_wire::stream::{Closure, Reply, ToLane};
    let mut rig = Rig::new();
    rig.groups[0].frozen = true;
    let tag = rig.begin(write(0, 1));
    rig.groups[0].reply(Reply::Closed(Closure::Reset));
    rig.pass(400);
    let stream = rig.groups[0].inbox.drain(..).next_back().unwrap().stream;
    rig.groups[0].outbox.push_back(ToLane { stream, reply: Reply::Closed(Closure::Reset) });
    rig.groups[0].frozen = false;
    rig.pass(2);
    assert_eq!(rig.answer(tag), DONE);
}

#[test]
fn a_primary_behind_a_lossy_path_is_relieved_and_named_until_the_losses_end() {
    let mut rig = Rig::new();
    let usual = rig.groups[0].shard();
    let other = holdfast_map::ShardId { server: holdfast_map::ServerId(999), ..usual };
    let lose = |rig: &mut Rig, lost| {
        for (shard, lost) in [[(usual, lost), (other, 0)]; 5].concat() {
            let losses = Losses { towards_lane: false, packets: 100, lost };
            rig.lane.handle_message(rig.now, Endpoint::Shard(shard), Message::Losses(losses));
        }
        rig.complaint = Duration::ZERO;
        rig.pass(3000);
        (rig.complaint > Duration::from_secs(1), rig.lane.report().unreached)
    };
    assert_eq!(lose(&mut rig, 20), (true, vec![]));
    rig.groups[0].fail_over();
    rig.pass(1000);
    assert_eq!(lose(&mut rig, 20), (true, vec![usual.server]));
    assert_eq!(lose(&mut rig, 0), (false, vec![]));
}

/// As above, but the other path is as bad.
#[test]
#[should_panic(expected = "the managers hear nothing of it")]
fn known_bug_a_gateway_whose_paths_all_lose_packets_is_not_named() {
    let report_after = |lost| {
        let mut rig = Rig::new();
        let usual = rig.groups[0].shard();
        let other = holdfast_map::ShardId { server: holdfast_map::ServerId(999), ..usual };
        rig.groups[0].fail_over();
        for shard in [[usual, other]; 50].concat() {
            let losses = Losses { towards_lane: false, packets: 100, lost };
            rig.lane.handle_message(rig.now, Endpoint::Shard(shard), Message::Losses(losses));
            rig.pass(100);
        }
        format!("{:?}", rig.lane.report())
    };
    assert!(report_after(20) != report_after(0), "the managers hear nothing of it");
}

#[test]
fn a_stream_that_is_handed_over_sends_its_unsaved_writes_again_and_opens_nothing() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let stream = rig.groups[0].stream;
    rig.groups[0].hand_over(true);
    rig.settle();
    assert_eq!((rig.groups[0].stream, rig.groups[0].volatile.len()), (stream, 1));
    rig.save();
    assert_eq!((rig.ask(Request::Flush), rig.ask(read(0))), (DONE, filled(1)));
}

/// Nobody would close it, so it would vouch for its group through any outage.
#[test]
fn an_idle_stream_finds_out_that_the_heir_was_never_given_it() {
    let mut rig = Rig::new();
    rig.groups[0].hand_over(false);
    rig.settle();
    assert!(rig.groups[0].stream.is_some());
}

/// If the primary failed, only its present followers could say who had taken over.
#[test]
fn a_lane_asks_for_the_route_when_its_stream_opens_under_a_later_config() {
    let messages_to_reopen_in = |config| {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(read(0)), filled(0));
        let (before, group) = (rig.messages, &mut rig.groups[0]);
        group.cut_power();
        (group.route.record.config, group.epoch.config) = (config, config);
        rig.pass(2);
        assert!(rig.groups[0].stream.is_some());
        rig.messages - before
    };
    assert_eq!(messages_to_reopen_in(2), messages_to_reopen_in(1) + 1);
}
