//! Where each message that a shard receives goes.
//!
//! Invariant: a message is heeded only from the kind of sender that has reason to send it.

use holdfast_block::Time;
use holdfast_map::{Endpoint, ManagerId};
use holdfast_wire::Message;
use holdfast_wire::control::FromManager;
use holdfast_wire::stream::{Closure, Reply};

use super::gate::{self, Denial};
use super::{Shard, find_up};
use crate::context::Shared;
use crate::drive::Drive;

impl Shard {
    pub(super) fn receive(&mut self, now: Time, from: Endpoint, message: Message) {
        let Shared { links, post, timing, word, .. } = &mut self.shared;
        match (from, message) {
            (_, Message::Ping { sent }) => {
                post.send(from, None, Message::Pong { sent });
                match from {
                    Endpoint::Shard(shard) => links.handle_sign_of_life(now, shard, timing, post),
                    // A manager pings only when someone is waiting for a fresh report.
                    Endpoint::Manager(id) => {
                        post.has_news = true;
                        self.managers.owe_whole_report(id);
                    }
                    Endpoint::Lane(_) => {}
                }
            }
            (Endpoint::Shard(shard), Message::RollCall { sent, missing }) => {
                links.answer_roll_call((sent, now), shard, &missing, timing, post);
                links.handle_sign_of_life(now, shard, timing, post);
            }
            (Endpoint::Shard(_), Message::Heard { sent, servers }) => {
                links.handle_heard(now, Time(sent), &servers);
            }
            (Endpoint::Shard(shard), Message::Pong { sent }) => {
                links.handle_pong(now, shard, Time(sent), timing);
            }
            (Endpoint::Shard(shard), Message::Hail { sent }) => {
                post.send(from, None, Message::Hailed { sent, stint: word.own_stint() });
                links.handle_sign_of_life(now, shard, timing, post);
            }
            (Endpoint::Shard(shard), Message::Hailed { sent, stint }) => {
                links.handle_answer(now, shard, Some(Time(sent)), timing);
                links.handle_sign_of_life(now, shard, timing, post);
                word.handle_hailed(shard, stint, Time(sent));
            }
            (Endpoint::Lane(lane), Message::Challenge { sent }) => {
                self.challenges.handle(now, lane, sent, links.common_delay());
            }
            (Endpoint::Manager(id), Message::Pong { sent }) => {
                if self.managers.is_first_answer_to(Time(sent)) {
                    links.manager_delay = now - Time(sent);
                }
                self.managers.handle_pong(id, Time(sent));
                let endorsed = self.shared.endorsements.handle_pong(id, Time(sent));
                for open in self.drives.iter_mut().filter_map(Drive::open) {
                    endorsed.iter().for_each(|&group| open.wake(&mut self.shared, group));
                }
            }
            (Endpoint::Manager(id), Message::FromManager(FromManager::Inquiry(inquiry))) => {
                let mut open = self.drives.iter_mut().filter_map(Drive::open);
                if let Some(drive) = open.find(|drive| drive.id() == inquiry.drive) {
                    drive.handle_inquiry(&mut self.shared, id, inquiry);
                }
            }
            (
                Endpoint::Manager(id),
                Message::FromManager(FromManager::Holder { nonce, drive, holder, marks }),
            ) if nonce == self.config.entropy => {
                self.shared.marks.merge(&marks);
                for it in &mut self.drives {
                    it.handle_holder(&mut self.shared, (id, drive), holder.as_ref());
                }
            }
            (
                Endpoint::Manager(_),
                Message::FromManager(FromManager::NotEnrolled { nonce, why }),
            ) => {
                for drive in &mut self.drives {
                    drive.handle_not_enrolled(&mut self.shared, nonce, &why);
                }
            }
            (Endpoint::Manager(id), Message::FromManager(message)) => {
                self.handle_manager(id, message)
            }
            (Endpoint::Shard(shard), Message::Peer(envelope)) => {
                links.note_received(now, shard, &envelope.body, timing);
                links.handle_sign_of_life(now, shard, timing, post);
                self.handle_peer(shard, envelope);
                self.tick_soon();
            }
            (Endpoint::Lane(lane), Message::ToPrimary(mut message)) => {
                if let Err(denial) = gate::admit(
                    &self.config.permits,
                    (self.config.entropy, now),
                    lane,
                    &mut message,
                ) {
                    let closure = match denial {
                        Denial::Outdated(closure) => closure,
                        Denial::Forbidden(why) => {
                            post.note_refusal(now, lane, message.stream.volume, why);
                            Closure::Forbidden
                        }
                    };
                    return post.tell_lane(lane, message.stream, Reply::Closed(closure));
                }
                match find_up(&mut self.drives, message.drive) {
                    Some(drive) => drive.handle_request(&mut self.shared, lane, message),
                    None => post.tell_lane(
                        lane,
                        message.stream,
                        Reply::Closed(Closure::NotPrimary(None)),
                    ),
                }
                self.tick_soon();
            }
            (Endpoint::Lane(lane), Message::Relay(mut relay)) => {
                match self.relays.admit(&self.config.permits, lane, &mut relay) {
                    Ok(true) => {
                        let to = Endpoint::Lane(std::mem::replace(&mut relay.peer, lane));
                        post.send(to, None, Message::Relay(relay));
                    }
                    Ok(false) => {}
                    Err(why) => post.note_refusal(now, lane, relay.id.volume, why),
                }
            }
            (Endpoint::Lane(lane), Message::Shun { gateway, revision }) => {
                self.relays.shun(lane, gateway, revision);
            }
            _ => {
                tracing::debug!(?from, "ignoring a message that its sender has no business sending")
            }
        }
    }

    fn handle_manager(&mut self, from: ManagerId, message: FromManager) {
        let endorsed = match &message {
            FromManager::Orders(orders) => {
                self.shared.endorsements.hear(self.config.id, from, orders)
            }
            _ => Vec::new(),
        };
        for open in self.drives.iter_mut().filter_map(Drive::open) {
            endorsed.iter().for_each(|&group| open.wake(&mut self.shared, group));
            match &message {
                FromManager::Enrolled {
                    nonce,
                    drive,
                    starts,
                    standing,
                    routes,
                    versions,
                    marks,
                } if *drive == open.id() => {
                    self.shared.marks.merge(marks);
                    open.handle_enrolled(
                        &mut self.shared,
                        *nonce,
                        (*starts, *standing),
                        routes,
                        versions,
                    );
                }
                FromManager::Lease { request, versions, vote }
                    if request.author.drive == open.id() =>
                {
                    open.handle_lease(&mut self.shared, (from, *vote), request, versions);
                }
                FromManager::Claimed { nonce, drive } if *drive == open.id() => {
                    open.handle_claimed(&mut self.shared, *nonce);
                }
                FromManager::Orders(orders) => open.handle_orders(&mut self.shared, orders),
                _ => {}
            }
        }
    }
}
