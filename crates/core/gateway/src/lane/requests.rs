//! A request's way from its client to its volume, or to the volume's holder.
//!
//! Invariant: it goes where its client's [`Access`] says, and nothing here judges a client.

use holdfast_block::{Time, VolumeId};

use super::{Client, Lane, Table};
use crate::attachment::Access;
use crate::context::Rare;
use crate::relay::Visit;
use crate::stream::{Caller, ClientCall, Waiting};
use crate::volume::Volume;
use crate::{ClientId, Error, Pin, Request};

impl Lane {
    /// Submit only while this holds, and memory stays bounded and rate limits are kept.
    pub fn has_room(&self, id: ClientId) -> bool {
        let Some(client) = self.clients.get(&id) else { return true };
        let limits = &self.cx.config.limits;
        let waiting_bytes = self.tables.get(&client.volume).map_or(0, Table::parked_bytes)
            + self.visits.get(&client.volume).map_or(0, Visit::used_bytes);
        let volume = self.volumes.get(&client.volume);
        if waiting_bytes >= limits.guaranteed_bytes
            || volume.is_some_and(|volume| volume.must_wait(&self.cx))
        {
            return false;
        }
        let used_bytes = volume.map_or(0, Volume::used_bytes);
        used_bytes < limits.guaranteed_bytes
            || (used_bytes < limits.volume_bytes && self.used_bytes < limits.lane_bytes)
    }

    /// Whether the client's data should be moved only a little at a time, since others are waiting for the thread.
    pub fn makes_way(&self, id: ClientId) -> bool {
        let volume = self.clients.get(&id).and_then(|it| self.volumes.get(&it.volume));
        volume.is_some_and(|it| it.makes_way(&self.cx))
    }

    pub fn submit(&mut self, now: Time, id: ClientId, tag: u64, request: Request) {
        self.take_request(now, (id, tag), request, None, false);
    }

    /// For a client that does not tell its guest of a want of space, but tries again. With a `pin`,
    /// the request is a part of the write that it came with.
    pub fn submit_rest(
        &mut self,
        now: Time,
        id: ClientId,
        tag: u64,
        request: Request,
        pin: Option<&Pin>,
    ) {
        self.take_request(now, (id, tag), request, pin, true);
    }

    fn take_request(
        &mut self,
        now: Time,
        (id, tag): (ClientId, u64),
        request: Request,
        pin: Option<&Pin>,
        waits_for_space: bool,
    ) {
        self.set_time(now);
        let Some(&client) = self.clients.get(&id) else { return };
        let stamp = self.cx.meter.arrive(now, client.volume, &request);
        let pin = pin.map(Pin::key);
        self.route_for(
            client,
            Waiting {
                caller: ClientCall { client: id, tag, stamp, receipt: None, pin, waits_for_space },
                request,
            },
        );
    }

    pub(super) fn table(&mut self, volume: VolumeId) -> &mut Table {
        self.tables.entry(volume).or_default()
    }

    pub(super) fn parked(&self, volume: VolumeId) -> impl Iterator<Item = &Waiting> {
        self.tables.get(&volume).into_iter().flat_map(Table::parked)
    }

    pub(super) fn route(&mut self, waiting: Waiting) {
        match self.clients.get(&waiting.caller.client) {
            Some(&client) => self.route_for(client, waiting),
            None => self.cx.meter.abandon(waiting.caller.stamp),
        }
    }

    fn route_for(&mut self, client: Client, waiting: Waiting) {
        let (id, volume) = (waiting.caller.client, client.volume);
        let is_write = waiting.request.is_write();
        match client.access {
            Access::ReadOnly if is_write => {
                waiting.caller.answer(&mut self.cx, Err(Error::ReadOnly))
            }
            Access::Direct | Access::ReadOnly => self.start(client, waiting),
            Access::Watched => {
                if is_write {
                    self.announce_write(id, volume);
                }
                self.start(client, waiting);
            }
            Access::Relayed if !is_write && self.parked(volume).next().is_none() => {
                let visit = self.visits.get_mut(&volume).expect("a successor has a visit");
                visit.submit(&mut self.cx, waiting);
            }
            Access::Relayed | Access::Parked => {
                self.table(volume).park(waiting);
                self.cx.has_news = true;
            }
            Access::Revoked => waiting.caller.answer(&mut self.cx, Err(Error::Revoked)),
            Access::Barred => waiting.caller.answer(&mut self.cx, Err(Error::Barred)),
        }
    }

    /// Hands a request to its volume, unless it must follow an earlier one.
    fn start(&mut self, client: Client, Waiting { mut caller, request }: Waiting) {
        let table = self.tables.entry(client.volume).or_default();
        if table.holds_up(caller.client, &request) {
            self.cx.rare.count(Rare::RequestFollowed);
            return table.park(Waiting { caller, request });
        }
        let volume = self.volumes.get_mut(&client.volume).expect("it is attached here");
        if !volume.is_ready_for(&mut self.cx, Caller::Client(caller), &request) {
            table.park(Waiting { caller, request });
            return self.finish_half_done(client.volume, true);
        }
        caller.receipt =
            table.open((client.volume, caller.client), &request, self.cx.next_number());
        self.last_was_write = request.is_write();
        self.with_volume(client.volume, |volume, cx| {
            volume.submit(cx, Caller::Client(caller), client.origin, request);
        });
    }

    /// Looks again at each parked request. Those that must still wait are parked again.
    pub(super) fn unpark(&mut self, volume: VolumeId) {
        self.table(volume).take_parked().into_iter().for_each(|waiting| self.route(waiting));
    }
}
