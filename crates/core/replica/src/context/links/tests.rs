use holdfast_block::DriveId;
use holdfast_map::ServerId;

use super::*;
use crate::context::fixture::{self, A, B, C, Fixture};

fn at(millis: u64) -> Time {
    Time(0) + Duration::from_millis(millis)
}

#[test]
fn a_liveness_proof_ages_with_an_unheard_follower_until_that_is_given_up() {
    let [own, follower, primary] = [0, 1, 2].map(|index| ShardId { server: ServerId(1), index });
    let (timing, post) = (&Timing::default(), &mut Post::new(own));
    let peer = |is_follower| Peer {
        address: ([127, 0, 0, 1], 1).into(),
        is_follower,
        is_kept_open: false,
    };
    let mut links = Links::default();
    links.watch(at(0), [(follower, peer(true)), (primary, peer(false))].into_iter().collect());

    links.tick(at(5000), timing, post);
    assert!(post.outgoing.is_empty(), "nobody owes an answer");
    assert_eq!(links.vouch(at(5000), timing, post), Duration::from_secs(5));
    let pinged: Vec<_> = post.outgoing.drain(..).map(|it| it.to).collect();
    assert_eq!(pinged, [Endpoint::Shard(follower)]);

    links.handle_answer(at(5100), follower, Some(at(5000)), timing);
    assert_eq!(links.vouch(at(5300), timing, post), Duration::from_millis(300));
    // Its groups still serve until the tick.
    assert!(!links.suspects(follower));
    assert_eq!(links.vouch(at(5710), timing, post), Duration::from_millis(710));
    links.tick(at(5710), timing, post);
    assert_eq!(links.vouch(at(5710), timing, post), Duration::ZERO);
}

/// A shard with two followers on each of two other servers, all of which have just answered.
struct Watcher {
    links: Links,
    post: Post,
    now: u64,
}

const PEERS: [ShardId; 4] = [shard(2, 0), shard(2, 1), shard(3, 0), shard(3, 1)];
const VICTIM: ShardId = PEERS[0];

const fn shard(server: u64, index: u16) -> ShardId {
    ShardId { server: ServerId(server), index }
}

impl Watcher {
    fn new() -> Self {
        let peer =
            || Peer { address: ([127, 0, 0, 1], 1).into(), is_follower: true, is_kept_open: false };
        let (mut links, now) = (Links::default(), 1000);
        links.watch(at(0), PEERS.map(|shard| (shard, peer())).into_iter().collect());
        PEERS.iter().for_each(|&it| links.handle_pong(at(now), it, at(now), &Timing::default()));
        Self { links, post: Post::new(shard(1, 0)), now }
    }

    /// Pings the victim, and returns the milliseconds until it is given up. Only `answering` reply.
    fn time_to_give_up(&mut self, answering: &[ShardId], is_talking: bool) -> u64 {
        let (timing, began) = (&Timing::default(), self.now + 1);
        self.links.confirm(at(began), VICTIM, at(began), &mut self.post);
        while !self.links.suspects(VICTIM) {
            self.now += 10;
            let now = at(self.now);
            if is_talking {
                self.links.handle_sign_of_life(now, VICTIM, timing, &mut self.post);
            }
            self.links.tick(now, timing, &mut self.post);
            for to in self.post.outgoing.drain(..).map(|ping| ping.to) {
                let peer = answering.iter().find(|&&it| to == Endpoint::Shard(it));
                peer.inspect(|&&it| self.links.handle_pong(now, it, now, timing));
            }
        }
        self.now + 1 - began
    }

    /// The peers answer one ping after so many milliseconds.
    fn delay(&mut self, peers: &[ShardId], millis: u64) {
        let (sent, timing) = (at(self.now + 1), &Timing::default());
        peers.iter().for_each(|&it| _ = self.links.confirm(sent, it, sent, &mut self.post));
        self.now += 1 + millis;
        peers.iter().for_each(|&it| self.links.handle_pong(at(self.now), it, sent, timing));
    }
}

#[test]
fn a_short_silence_counts_only_against_a_whole_server_while_others_answer() {
    assert_eq!(Watcher::new().time_to_give_up(&PEERS[2..], false), 80);
    assert_eq!(
        Watcher::new().time_to_give_up(&[], false),
        410,
        "we may be the one that is cut off"
    );
    assert_eq!(Watcher::new().time_to_give_up(&PEERS[1..], false), 410, "its server is there");
    assert_eq!(Watcher::new().time_to_give_up(&PEERS[2..], true), 410, "it is still talking");
}

#[test]
fn a_server_is_silent_only_from_when_others_last_heard_it() {
    let time_to_give_up = |talks_for: u64| {
        let (mut own, mut other, timing) = (Watcher::new(), Watcher::new(), &Timing::default());
        own.links.confirm(at(1001), VICTIM, at(1001), &mut own.post);
        let is_given_up = |&millis: &u64| {
            let (now, heard) = (at(1000 + millis), at(1000 + millis.min(talks_for)));
            other.links.handle_sign_of_life(heard, PEERS[1], timing, &mut other.post);
            own.links.tick(now, timing, &mut own.post);
            for call in own.post.outgoing.drain(..).filter(|it| it.to == Endpoint::Shard(PEERS[2]))
            {
                let Message::RollCall { sent, missing } = call.message else { continue };
                other.links.answer_roll_call(
                    (sent, now),
                    shard(9, 0),
                    &missing,
                    timing,
                    &mut other.post,
                );
                for answer in other.post.outgoing.drain(..) {
                    match answer.message {
                        Message::Heard { servers, .. } => {
                            own.links.handle_heard(now, now, &servers)
                        }
                        _ => own.links.handle_pong(now, PEERS[2], now, timing),
                    }
                }
            }
            own.links.suspects(VICTIM)
        };
        (10..).step_by(10).find(is_given_up).unwrap()
    };
    assert_eq!([0, 30, 1000].map(time_to_give_up), [80, 110, 410]);
}

#[test]
fn a_server_that_another_shard_has_long_missed_gets_half_the_silence() {
    let time_to_give_up = |missed_for: u64, has_spoken_since: bool, answering| {
        let (mut it, timing) = (Watcher::new(), &Timing::default());
        let (call, missing) = (at(1001), [VICTIM.server]);
        it.links.answer_roll_call((0, call), PEERS[2], &missing, timing, &mut it.post);
        if has_spoken_since {
            it.links.handle_sign_of_life(at(1002), VICTIM, timing, &mut it.post);
        }
        it.now += missed_for;
        it.time_to_give_up(answering, false)
    };
    assert_eq!(
        [2, 20, 300, 500].map(|it| time_to_give_up(it, false, &PEERS[2..])),
        [50, 50, 50, 80]
    );
    assert_eq!(time_to_give_up(20, true, &PEERS[2..]), 80);
    assert_eq!(time_to_give_up(20, false, &[]), 410, "it has missed no roll call of ours");
    assert_eq!(time_to_give_up(20, false, &PEERS[1..]), 410, "its server is there");
}

#[test]
fn measured_delays_lengthen_the_silence_until_they_are_forgotten() {
    let after = |story: fn(&mut Watcher)| {
        let mut watcher = Watcher::new();
        story(&mut watcher);
        watcher.time_to_give_up(&PEERS[2..], false)
    };
    assert_eq!(after(|it| it.delay(&[VICTIM], 30)), 250);
    assert_eq!(after(|it| it.delay(&PEERS[1..], 30)), 250, "most are slow");
    assert_eq!(after(|it| it.delay(&PEERS[3..], 30)), 80, "one other is slow");
    assert_eq!(after(|it| it.delay(&PEERS, 300)), 1160, "all are very slow");
    let oversleep = |it: &mut Watcher| {
        it.links.note_own_delay(at(it.now), Duration::from_millis(30), &Timing::default());
    };
    assert_eq!(after(oversleep), 250);
    let recover = |it: &mut Watcher| {
        it.delay(&PEERS, 300);
        it.now += 10_000;
    };
    assert_eq!(after(recover), 80);
}

#[test]
fn the_first_slow_answers_to_a_roll_call_convict_nobody() {
    let (Watcher { mut links, mut post, .. }, timing) = (Watcher::new(), &Timing::default());
    links.confirm(at(1001), VICTIM, at(1001), &mut post);
    links.tick(at(1041), timing, &mut post);
    links.handle_pong(at(1080), PEERS[2], at(1041), timing);
    links.tick(at(1081), timing, &mut post);
    assert!(!links.suspects(VICTIM));
}

#[test]
fn a_peer_that_refuses_the_redial_is_given_up_at_once() {
    let (Watcher { mut links, mut post, now }, timing) = (Watcher::new(), &Timing::default());
    for is_second in [false, true] {
        assert_eq!(links.handle_down(at(now), VICTIM, timing, &mut post), is_second);
        links.tick(at(now), timing, &mut post);
        assert_eq!(links.suspects(VICTIM), is_second);
    }
}

#[test]
fn a_peer_is_not_dialled_again_when_a_connection_that_nobody_used_is_closed() {
    let (Watcher { mut links, mut post, now }, timing) = (Watcher::new(), &Timing::default());
    assert!(!links.handle_down(at(now + 120_000), VICTIM, timing, &mut post));
    links.tick(at(now + 121_000), timing, &mut post);
    assert!(post.outgoing.is_empty() && !links.suspects(VICTIM));
}

#[test]
fn a_copy_keeps_connections_open_to_the_other_copies_and_to_a_standby_that_would_outlive_them() {
    let mut route = Fixture::new(fixture::record(&[A, B, C], &[])).route;
    let standbys = [(DriveId(8), A), (DriveId(9), B)];
    route.sites.retain(|site| [A, B, C].contains(&site.drive));
    for (drive, beside) in standbys {
        let rack = route.record.member(beside).unwrap().rack;
        route.sites.push(Site { drive, rack, shard: shard(drive.0, 0), ..route.sites[0] });
    }
    let kept_open = |me| Vec::from_iter(Peer::all_in(&route, me).map(|(_, it)| it.is_kept_open));
    assert_eq!(kept_open(A), [true, true, true, true, false]);
    assert_eq!(kept_open(C), [true; 5]);
    assert_eq!(kept_open(DriveId(8)), [false; 5]);

    let (mut links, timing, post) = (Links::default(), &Timing::default(), &mut Post::new(VICTIM));
    links.watch(at(0), Peer::all_in(&route, A).skip(3).collect());
    for (second, pings) in [(1, 1), (60, 0), (61, 1)] {
        links.tick(at(second * 1000), timing, post);
        assert_eq!(post.outgoing.drain(..).count(), pings);
        links.handle_pong(at(second * 1000), shard(8, 0), at(second * 1000), timing);
    }
}

#[test]
fn a_drive_is_not_silent_for_our_own_pause_or_while_all_writes_are_slow() {
    let is_silent = |story: fn(&mut Fixture)| {
        let mut it = Fixture::new(fixture::record(&[A, B, C], &[]));
        let since = it.shared.now;
        story(&mut it);
        it.pass(Duration::from_millis(50));
        it.cx().is_drive_silent(B, since)
    };
    assert!(!is_silent(|_| {}));
    assert!(is_silent(|it| it.pass(Duration::from_millis(30))));
    assert!(!is_silent(|it| {
        it.shared.note_write_delay(Duration::from_millis(20));
        it.pass(Duration::from_millis(30));
    }));
    assert!(!is_silent(|it| {
        let pause = Duration::from_secs(2);
        it.pass(pause);
        it.shared.links.note_own_delay(it.shared.now, pause, &Timing::default());
    }));
}

#[test]
fn a_drive_that_is_already_silent_must_still_be_late_with_this_write() {
    let is_silent = |waited, lagged, writes_take| {
        let mut it = Fixture::new(fixture::record(&[A, B, C], &[]));
        let since = it.shared.now;
        it.shared.note_write_delay(Duration::from_millis(writes_take));
        it.pass(Duration::from_millis(waited));
        it.cx().was_drive_silent_already(B, since, Duration::from_millis(lagged))
    };
    assert!(is_silent(10, 80, 1));
    assert!(!is_silent(5, 80, 1));
    assert!(!is_silent(60, 70, 1), "it is only slow");
    assert!(!is_silent(60, 80, 25), "all drives are slow");
}

#[test]
fn repeats_back_off_with_their_age_and_with_starvation_but_not_after_one_pause() {
    let (timing, post) = (&Timing::default(), &mut Post::new(shard(1, 0)));
    let mut links = Links::default();
    for (tick_delay, waited, pause) in
        [(0, 0, 50), (0, 1000, 250), (0, 60_000, 450), (600, 0, 50), (600, 0, 1200), (0, 0, 50)]
    {
        links.note_tick_delay(Duration::from_millis(tick_delay));
        links.tick(at(0), timing, post);
        let found = links.repeat_after(timing.retry(), Duration::from_millis(waited), timing);
        assert_eq!(found, Duration::from_millis(pause));
    }
}

#[test]
fn when_most_peers_are_late_one_that_still_talks_is_borne_with_for_seconds() {
    let mut watcher = Watcher::new();
    watcher.delay(&PEERS, 200);
    assert_eq!(watcher.time_to_give_up(&PEERS[1..], true), 3160);
}

#[test]
fn when_most_peers_are_late_silence_counts_only_while_the_others_answer() {
    let time_to_give_up = |answering| {
        let mut watcher = Watcher::new();
        watcher.delay(&PEERS, 100);
        watcher.time_to_give_up(answering, false)
    };
    assert_eq!([&PEERS[2..], &[]].map(time_to_give_up), [410, 1560]);
}

#[test]
fn when_most_peers_are_late_a_dial_that_times_out_is_no_refusal() {
    let mut watcher = Watcher::new();
    watcher.delay(&PEERS, 200);
    let (Watcher { mut links, mut post, now }, timing) = (watcher, &Timing::default());
    for now in [now, now + 500].map(at) {
        assert!(!links.handle_down(now, VICTIM, timing, &mut post));
        links.tick(now + timing.heartbeat, timing, &mut post);
        assert!(!links.suspects(VICTIM));
    }
}

#[test]
fn a_roll_call_asks_a_sample_of_a_large_fleet_and_still_tells_who_is_silent() {
    let (mut watcher, timing) = (Watcher::new(), &Timing::default());
    let others = Vec::from_iter((10..300).map(|server| shard(server, 0)));
    for &other in &others {
        watcher.links.watch_also(at(0), other, watcher.links.peers[&VICTIM].peer);
        watcher.links.handle_pong(at(1000), other, at(1000), timing);
    }
    assert_eq!(watcher.time_to_give_up(&others, false), 80);
    let asked = watcher.links.peers.values().filter(|it| it.pinged > at(1000)).count();
    // There are two calls, since the first finds the other shard of that server silent too.
    assert!((24..=2 * 24 + 2).contains(&asked), "{asked}");
}
