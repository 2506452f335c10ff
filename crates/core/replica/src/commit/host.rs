//! All that the commit path may touch. No other file of it names a [`Context`].
//!
//! Invariant: nothing here leads to a group's history, its damage, or any other role.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time, Version, VolumeId};
use holdfast_map::{LaneId, MapVersion, SavedReceipt};
use holdfast_store::{Change, Refusal, Ticket, Unsettled};
use holdfast_wire::control::Headroom;
use holdfast_wire::peer::{Body, Stint};
use holdfast_wire::stream::{Reply, StreamId};

use super::ack::Space;
use crate::config::Timing;
use crate::context::{Context, Measurement, Presence, Rare, SaveTime, Tier};

/// What a primary needs.
pub trait PrimaryHost {
    fn now(&self) -> Time;
    fn end_stint(&mut self);
    fn timing(&self) -> &Timing;
    fn send(&mut self, to: DriveId, epoch: Epoch, body: Body);
    fn reply(&mut self, lane: LaneId, stream: StreamId, reply: Reply);
    fn newest_map_version(&self) -> Option<MapVersion>;
    fn sign_receipt(&mut self, saved: Version) -> SavedReceipt;
    fn rivals_of(&mut self, volume: VolumeId) -> u8;
    /// For the managers, which look for limps.
    fn note_timing(&mut self, drive: DriveId, measurement: Measurement);
    fn note_write_delay(&mut self, delay: Duration);
    /// Those of guests steer background work.
    fn note_guests_write(&mut self, blocks: u32, took: Duration);
    /// The drive's shard has had that stint at that time, or since.
    fn word_of_shard(&self, drive: DriveId) -> Option<(Stint, Time)>;
    fn note_word_of_shard(&mut self, drive: DriveId, stint: Stint, as_of: Time);
    /// Has the group woken by word of the drive's shard as of `needs`. Hails it, unless that was done `since`.
    fn await_word_of_shard(&mut self, drive: DriveId, needs: Time, since: Time);
}

/// What a copy needs, the primary's own included.
pub trait CopyHost {
    fn now(&self) -> Time;
    fn count(&mut self, path: Rare);
    fn tell_primary(&mut self, epoch: Epoch, body: Body);
    fn presence(&self) -> Presence;
    fn stint(&self) -> Stint;
    fn note_map_version(&mut self, version: Option<MapVersion>);
    fn embargo(&self) -> Option<MapVersion>;
    /// Background work yields for a while.
    fn note_guest(&mut self);
    fn submit(&mut self, change: Change, head: Version, on: Unsettled) -> Result<Ticket, Refusal>;
    fn is_durable(&self, ticket: Ticket) -> bool;
    fn save_time(&mut self) -> &mut SaveTime;
    fn space(&self) -> Space;
    fn is_awaited(&self) -> bool;
    /// Whether the store keeps blocks beneath some of the group's writes.
    fn has_tail(&self) -> bool;
    /// The blocks that one group may have on their way to the drive.
    fn window(&self) -> u64;
    fn try_reserve(&mut self, blocks: u64, tier: Tier) -> bool;
    fn release(&mut self, blocks: u64);
}

impl PrimaryHost for Context<'_> {
    fn now(&self) -> Time {
        self.shared.now
    }

    fn end_stint(&mut self) {
        self.shared.word.end_stint();
    }

    fn timing(&self) -> &Timing {
        &self.shared.timing
    }

    fn send(&mut self, to: DriveId, epoch: Epoch, body: Body) {
        Context::send(self, to, epoch, body);
    }

    fn reply(&mut self, lane: LaneId, stream: StreamId, reply: Reply) {
        Context::reply(self, lane, stream, reply);
    }

    fn newest_map_version(&self) -> Option<MapVersion> {
        self.local.map_versions.newest
    }

    fn sign_receipt(&mut self, saved: Version) -> SavedReceipt {
        self.shared.receipts.sign(self.group(), saved)
    }

    fn rivals_of(&mut self, volume: VolumeId) -> u8 {
        self.shared.rivals.of(self.shared.now, volume)
    }

    fn note_timing(&mut self, drive: DriveId, measurement: Measurement) {
        self.shared.timings.note(self.shared.now, drive, measurement);
    }

    fn note_write_delay(&mut self, delay: Duration) {
        self.shared.note_write_delay(delay);
    }

    fn note_guests_write(&mut self, blocks: u32, took: Duration) {
        self.shared.steering.note_write(self.shared.now, blocks, took);
    }

    fn word_of_shard(&self, drive: DriveId) -> Option<(Stint, Time)> {
        match self.route.site(drive)?.shard {
            own if own == self.shared.post.me => Some((self.stint(), self.shared.now)),
            other => self.shared.word.of(other),
        }
    }

    fn note_word_of_shard(&mut self, drive: DriveId, stint: Stint, as_of: Time) {
        if let Some(site) = self.route.site(drive).filter(|it| it.shard != self.shared.post.me) {
            self.shared.word.note(site.shard, stint, as_of);
        }
    }

    fn await_word_of_shard(&mut self, drive: DriveId, needs: Time, since: Time) {
        let Some(site) = self.route.site(drive) else { return };
        let (now, listener) = (self.shared.now, (self.me(), self.group()));
        let hailed_at = self.shared.word.listen(site.shard, listener, needs);
        if *hailed_at < Some(since) {
            *hailed_at = Some(now);
            self.shared.links.hail(now, site, &mut self.shared.post);
        }
    }
}

impl CopyHost for Context<'_> {
    fn now(&self) -> Time {
        self.shared.now
    }

    fn count(&mut self, path: Rare) {
        Context::count(self, path);
    }

    fn tell_primary(&mut self, epoch: Epoch, body: Body) {
        Context::send(self, self.route.record.primary, epoch, body);
    }

    fn presence(&self) -> Presence {
        self.shared.word.presence()
    }

    fn stint(&self) -> Stint {
        self.shared.word.own_stint()
    }

    fn note_map_version(&mut self, version: Option<MapVersion>) {
        self.local.note_map_version(version);
    }

    fn embargo(&self) -> Option<MapVersion> {
        self.local.map_versions.embargo()
    }

    fn note_guest(&mut self) {
        self.local.pace.note_guest(self.shared.now);
    }

    fn submit(&mut self, change: Change, head: Version, on: Unsettled) -> Result<Ticket, Refusal> {
        self.submit_unsettled(change, Some(head), on)
    }

    fn is_durable(&self, ticket: Ticket) -> bool {
        Context::is_durable(self, ticket)
    }

    fn save_time(&mut self) -> &mut SaveTime {
        self.local.save_time.note_round_trip(self.shared.round_trip);
        &mut self.local.save_time
    }

    fn space(&self) -> Space {
        let (space, reservations) = (self.local.store.space(), &self.local.reservations);
        Space {
            room: reservations.tell_room(self.shared.now, space),
            reserve: reservations.reserve(space),
            lacks_headroom: self.local.headroom() != Headroom::Enough,
            room_for_fences: self.local.room_for_fences(),
        }
    }

    fn is_awaited(&self) -> bool {
        self.route.record.awaits(self.me())
    }

    fn has_tail(&self) -> bool {
        self.local.store.has_tail(self.group())
    }

    fn window(&self) -> u64 {
        self.local.reservations.window(self.local.store.space())
    }

    fn try_reserve(&mut self, blocks: u64, tier: Tier) -> bool {
        let (space, reservations) = (self.local.store.space(), &mut self.local.reservations);
        blocks <= reservations.spare_for(space, tier) && reservations.try_reserve(space, blocks)
    }

    fn release(&mut self, blocks: u64) {
        self.local.reservations.release(blocks);
    }
}
