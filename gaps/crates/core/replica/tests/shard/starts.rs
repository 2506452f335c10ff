//! A drive heeds no earlier start of a peer, and takes no role that was meant for a later start of its own.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_drive::sim::SimDrive;
use holdfast_map::{Endpoint, Route, Start};
use holdfast_replica::Shard;
use holdfast_wire::control::FromManager;
use holdfast_wire::peer::{Body, Envelope};
use holdfast_wire::{Message, Node};

use crate::scrub::{GROUP, MANAGER, enrol_with, first_route, trimmed_drive};
use crate::{BLOCKS, new_shard, run};

const OWN: DriveId = DriveId(1);
const PEER: DriveId = DriveId(2);

struct Listener(Shard, [SimDrive; 1], Time);

fn knowing(drive: DriveId, count: u64) -> Route {
    let mut route = first_route();
    route.sites.iter_mut().find(|it| it.drive == drive).unwrap().start = Start::number(count);
    route
}

impl Listener {
    fn enrolled(route: &Route) -> Self {
        let mut it = Self(new_shard(), [trimmed_drive()], Time(0));
        it.0.add_drive("trimmed".into(), BLOCKS, Default::default());
        (0..3).for_each(|_| it.hear_a_manager(route));
        it
    }

    fn hear_a_manager(&mut self, route: &Route) {
        run(&mut self.0, &mut self.1, &mut self.2);
        enrol_with(&mut self.0, self.2, std::slice::from_ref(route));
    }

    fn hear(&mut self, count: impl Into<Option<u64>>, body: Body) {
        let (start, epoch) = (count.into().map_or(Start::UNNAMED, Start::number), Epoch::ZERO);
        let envelope = Envelope { group: GROUP, from: PEER, start, to: OWN, epoch, body };
        let peer = Endpoint::Shard(first_route().sites[0].shard);
        self.0.handle_message(self.2, peer, Message::Peer(envelope));
        run(&mut self.0, &mut self.1, &mut self.2);
    }

    fn answers(&mut self, count: impl Into<Option<u64>>) -> bool {
        self.hear(count, Body::Poll { route: first_route().into(), nonce: 1, adrift: false });
        let said = Vec::from_iter(std::iter::from_fn(|| self.0.poll_message()));
        said.iter().any(|it| {
            matches!(it.message, Message::Peer(Envelope { body: Body::Answer { .. }, .. }))
        })
    }
}

#[test]
fn a_peer_is_ignored_once_a_route_or_a_message_has_shown_a_later_start_of_it() {
    let mut it = Listener::enrolled(&knowing(PEER, 5));
    assert_eq!([4, 5, 6, 5].map(|count| it.answers(count)), [false, true, true, false]);
    assert!(it.answers(None), "a peer of release 2");
}

#[test]
fn an_ignored_peer_is_heeded_again_only_if_the_map_has_lost_the_later_start() {
    for in_map in [6, 5] {
        let mut it = Listener::enrolled(&knowing(PEER, 6));
        it.hear(5, Body::Unavailable);
        it.hear_a_manager(&knowing(PEER, in_map));
        assert_eq!(it.answers(5), in_map == 5);
    }
}

#[test]
fn a_drive_takes_from_no_peer_a_route_that_has_a_later_start_of_itself() {
    for (later_by, expected) in [(0, 2), (1, 1)] {
        let mut it = Listener::enrolled(&first_route());
        let mut route = knowing(OWN, it.0.report().drives[0].start.count() + later_by);
        route.record.config = 2;
        it.hear(1, Body::News(route.into()));
        assert_eq!(it.0.report().drives[0].copies[0].route.0, expected);
    }
}

/// A clone may be counting that very start.
#[test]
fn a_further_start_is_not_used_until_a_manager_has_accepted_it() {
    let mut it = Listener::enrolled(&first_route());
    let before = it.0.report().drives[0].start.count();
    let claimed = FromManager::Claimed { nonce: 1, drive: OWN };
    it.0.handle_message(it.2, MANAGER, Message::FromManager(claimed));
    for expected in [before, before + 1] {
        it.hear_a_manager(&first_route());
        assert_eq!(it.0.store(holdfast_replica::Bay(0)).unwrap().starts(), before + 1);
        assert_eq!(it.0.report().drives[0].start.count(), expected);
    }
}
