//! One group on one drive.
//!
//! Invariant: all that a copy does in one config ends with that config. It is always a member; it
//! also leads if the record names it, or else watches the primary if it is counted.

mod canvass;
pub mod fence_notes;
mod leader;
mod member;
pub mod notes;
mod petition;
mod votes;
mod watch;

use std::collections::BTreeMap;

use holdfast_block::{BlockSet, DriveId, ObjectKey, Time, VolumeId};
use holdfast_map::{LaneId, Route, ShardId};
use holdfast_wire::control::{Chore, CopyState, Loss, Purge};
use holdfast_wire::peer::{Body, Envelope};
use holdfast_wire::stream::{Closure, Reply, Request, StreamId, ToPrimary};

use self::canvass::Answer;
use self::leader::Leader;
use self::member::Member;
use self::watch::Watch;
use crate::context::{Context, Found, Purpose};

pub struct Roles {
    member: Member,
    office: Office,
    /// Gateways waiting for news of the route, and until when.
    locating: BTreeMap<VolumeId, (LaneId, StreamId, Time)>,
}

enum Office {
    None,
    Leader(Box<Leader>),
    Watch(Box<Watch>),
}

impl Roles {
    pub fn new(cx: &mut Context) -> Self {
        Self { member: Member::load(cx), office: Office::None, locating: BTreeMap::new() }
    }

    /// Takes up whatever office the route gives this copy.
    pub fn take_office(&mut self, cx: &mut Context) {
        let record = &cx.route.record;
        self.office = if record.primary == cx.me() {
            Office::Leader(Box::new(Leader::start(cx, self.member.promised())))
        } else if record.counts(cx.me()) {
            Office::Watch(Box::default())
        } else {
            Office::None
        };
    }

    /// Ends every role of the old config. `cx` has the new route.
    pub fn leave_office(&mut self, cx: &mut Context) {
        if let Office::Leader(leader) = std::mem::replace(&mut self.office, Office::None) {
            let stays = cx.route.record.primary == cx.me();
            let closure = if stays { Closure::Reset } else { not_primary(cx.route) };
            leader.resign(cx, &closure);
        }
        self.member.end_pledge(cx);
        for (lane, stream, _) in std::mem::take(&mut self.locating).into_values() {
            cx.reply(lane, stream, Reply::Located(cx.route.clone()));
        }
    }

    /// The drive cannot work, so tell the others rather than let them time out.
    pub fn withdraw(&mut self, cx: &mut Context) {
        self.leave_office(cx);
        for member in &cx.route.record.members {
            if member.drive != cx.me() {
                cx.send(member.drive, self.member.promised(), Body::Unavailable);
            }
        }
    }

    pub fn handle_peer(&mut self, cx: &mut Context, Envelope { from, epoch, body, .. }: Envelope) {
        match (body, &mut self.office) {
            (Body::Prepare { nonce, .. }, _) => self.member.handle_prepare(cx, from, epoch, nonce),
            (Body::Order { pledge, order }, _) => {
                self.member.handle_order(cx, from, epoch, pledge, order);
            }
            (Body::Pull { id, at_least, query }, _) => {
                self.member.handle_pull(cx, from, epoch, id, at_least, query);
            }
            (Body::Pulled { id, answer }, office) => {
                self.member.handle_pulled(cx, id, answer);
                if let (Some((object, blocks)), Office::Leader(leader)) =
                    (self.member.damage.fetched.take(), office)
                {
                    leader.handle_fetched(object, &blocks);
                }
            }
            (Body::Poll { nonce, adrift, .. }, office) => {
                self.member.handle_poll(cx, from, nonce);
                if let (true, Office::Leader(leader)) = (adrift, office) {
                    leader.lose(cx, from);
                }
            }
            (Body::Answer { nonce, pledge, standing }, office) => {
                let answer = Answer { drive: from, pledge, standing: *standing };
                match office {
                    Office::Leader(leader) => leader.handle_answer(cx, nonce, answer),
                    Office::Watch(watch) => watch.handle_answer(cx, nonce, answer),
                    Office::None => {}
                }
            }
            (Body::Ack { pledge, ack }, Office::Leader(leader)) => {
                leader.handle_ack(cx, from, pledge, ack);
            }
            (Body::Leave { pledge }, Office::Leader(leader)) => {
                leader.handle_leave(cx, from, pledge)
            }
            (Body::Unavailable, Office::Leader(leader)) => {
                leader.handle_unavailable(cx, from, epoch)
            }
            (Body::Unavailable, Office::Watch(watch)) => {
                watch.handle_unavailable(cx, from, self.member.is_adrift());
            }
            (Body::News(_) | Body::Ack { .. } | Body::Leave { .. } | Body::Unavailable, _) => {}
        }
    }

    pub fn handle_request(&mut self, cx: &mut Context, lane: LaneId, message: ToPrimary) {
        let stream = message.stream;
        match (&message.request, &mut self.office) {
            (&Request::Locate { known_config, unheard_for }, office) => {
                if known_config < cx.route.record.config || matches!(office, Office::Leader(_)) {
                    return cx.reply(lane, stream, Reply::Located(cx.route.clone()));
                }
                if let Office::Watch(watch) = office {
                    watch.handle_complaint(cx, unheard_for, self.member.is_adrift());
                }
                // Until after the lane has asked again, so that it always has a question waiting.
                let until = cx.now() + cx.timing().heartbeat * 2;
                if let Some((lane, stream, _)) =
                    self.locating.insert(stream.volume, (lane, stream, until))
                {
                    cx.reply(lane, stream, Reply::Located(cx.route.clone()));
                }
            }
            (_, Office::Leader(leader)) => leader.handle_request(cx, lane, message),
            _ => cx.reply(lane, stream, Reply::Closed(not_primary(cx.route))),
        }
    }

    pub fn handle_found(&mut self, cx: &mut Context, purpose: Purpose, found: Found) {
        match (purpose, found, &mut self.office) {
            (
                Purpose::GuestRead { id } | Purpose::Tidying { id },
                found,
                Office::Leader(leader),
            ) => {
                leader.handle_found(cx, id, found, &mut self.member.damage);
            }
            (purpose, found, _) => self.member.handle_found(cx, purpose, found),
        }
    }

    pub fn handle_shard_down(&mut self, cx: &mut Context, shard: ShardId) {
        for site in cx.route.sites.iter().filter(|site| site.shard == shard) {
            match &mut self.office {
                Office::Leader(leader) => leader.lose(cx, site.drive),
                // The server may come back at once, but without the drive.
                Office::Watch(watch) if site.drive == cx.route.record.primary => {
                    watch.handle_rumour(cx, self.member.is_adrift());
                }
                _ => {}
            }
        }
    }

    pub fn handle_lane_down(&mut self, cx: &mut Context, lane: LaneId) {
        if let Office::Leader(leader) = &mut self.office {
            leader.handle_lane_down(cx, lane);
        }
    }

    pub fn purge(&mut self, cx: &mut Context, purge: Purge) {
        self.member.purge_early(cx, purge.volume);
        if let Office::Leader(leader) = &mut self.office {
            leader.purge(cx, purge);
        }
    }

    pub fn handle_chore(&mut self, chore: Chore) {
        if let Office::Leader(leader) = &mut self.office {
            leader.handle_chore(chore);
        }
    }

    pub fn suspect_damage(&mut self, object: ObjectKey, blocks: BlockSet) {
        self.member.damage.suspect(object, blocks);
    }

    /// Does what the latest inputs have made possible, and sends what they have made due.
    pub fn advance(&mut self, cx: &mut Context) {
        self.member.advance(cx);
        if let Office::Leader(leader) = &mut self.office {
            leader.advance(cx, &self.member.damage);
        }
    }

    /// Runs timers, and says whether any of them is close.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let now = cx.now();
        for (_, (lane, stream, _)) in self.locating.extract_if(.., |_, waiting| waiting.2 <= now) {
            cx.reply(lane, stream, Reply::Located(cx.route.clone()));
        }
        self.member.tick(cx);
        let busy = match &mut self.office {
            Office::Leader(leader) => leader.tick(cx),
            Office::Watch(watch) => {
                watch.tick(cx, self.member.is_adrift(), self.member.last_contact);
                watch.is_polling()
            }
            Office::None => false,
        };
        self.advance(cx);
        busy || self.member.is_busy()
    }

    pub fn state(&self, cx: &Context) -> CopyState {
        match &self.office {
            Office::Leader(leader) => leader.state(cx),
            Office::Watch(watch) => watch.stall(cx).map_or(self.member.state(), CopyState::Stalled),
            Office::None => self.member.state(),
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.member.state() == CopyState::CatchingUp
    }

    pub fn has_repairs_under_way(&self) -> bool {
        self.member.can_repair() && self.member.damage.has_suspects()
    }

    pub fn losses(&self, route: &Route) -> impl Iterator<Item = Loss> {
        let group = route.record.id;
        self.member.damage.lost(!self.member.can_repair()).map(move |(object, index)| Loss {
            group,
            volume: object.volume,
            block: object.volume_block(index),
        })
    }
}

fn not_primary(route: &Route) -> Closure {
    Closure::NotPrimary(Some(route.clone()))
}

/// The other counted copies, which can be asked for a block.
fn other_counted(cx: &Context) -> Vec<DriveId> {
    cx.route.record.counted().filter(|&drive| drive != cx.me()).collect()
}
