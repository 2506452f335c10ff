//! A shard's stint lasts only as long as all its copies follow.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_drive::sim::SimDrive;
use holdfast_map::Endpoint;
use holdfast_replica::Shard;
use holdfast_wire::peer::{Body, Envelope, Follow, Order, Stint};
use holdfast_wire::{Message, Node};

use crate::old_maps::enrolled;
use crate::run;
use crate::scrub::{GROUP, first_route};

struct Follower(Shard, [SimDrive; 1], Time);

impl Follower {
    fn ask<T>(&mut self, message: Message, pick: impl Fn(Message) -> Option<T>) -> T {
        let Self(shard, drives, now) = self;
        shard.handle_message(*now, Endpoint::Shard(first_route().sites[0].shard), message);
        run(shard, drives, now);
        let said = std::iter::from_fn(|| shard.poll_message());
        said.filter_map(|it| pick(it.message)).last().expect("it answers")
    }

    fn tell<T>(&mut self, round: u32, body: Body, pick: fn(Body) -> Option<T>) -> T {
        let (from, to, epoch) = (DriveId(2), DriveId(1), Epoch { config: 1, round });
        self.ask(
            Message::Peer(Envelope {
                group: GROUP,
                from,
                start: Default::default(),
                to,
                epoch,
                body,
            }),
            |it| {
                if let Message::Peer(envelope) = it { pick(envelope.body) } else { None }
            },
        )
    }

    fn promise(&mut self, round: u32) -> u64 {
        let prepare = Body::Prepare { route: first_route().into(), nonce: round.into() };
        self.tell(round, prepare, |it| {
            if let Body::Answer { incarnation, .. } = it { incarnation } else { None }
        })
    }

    fn follow(&mut self) -> Stint {
        let order = Order::Follow(Follow { source: DriveId(2), ..Follow::default() });
        let order = Body::Order { incarnation: self.promise(2), order };
        self.tell(
            2,
            order,
            |it| if let Body::Ack { ack, .. } = it { Some(ack.stint) } else { None },
        )
    }

    fn hail(&mut self) -> Stint {
        self.ask(Message::Hail { sent: 1 }, |it| {
            if let Message::Hailed { stint, .. } = it { Some(stint) } else { None }
        })
    }

    /// For a second, the drive is given none of its requests.
    fn hang(&mut self) {
        let Self(shard, _, now) = self;
        for _ in 0..100 {
            *now = *now + Duration::from_millis(10);
            shard.advance(*now);
        }
    }
}

#[test]
fn a_stint_ends_with_a_copys_epoch_or_with_its_drive() {
    let ends: [fn(&mut Follower); 2] = [|it| _ = it.promise(3), Follower::hang];
    for end in ends {
        let (shard, drives, now) = enrolled();
        let mut follower = Follower(shard, drives, now);
        let stint = follower.follow();
        assert_eq!(follower.hail(), stint);
        end(&mut follower);
        assert_ne!(follower.hail(), stint);
    }
}
