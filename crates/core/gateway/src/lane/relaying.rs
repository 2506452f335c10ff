//! A lane's two parts in a migration: reading through a volume's holder, and being read through.
//!
//! Invariant: a holder answers only the successor that it has heard of, and a handover costs the successor's
//! clients neither their connections nor a request.

use holdfast_block::VolumeId;
use holdfast_map::{Endpoint, GatewayId, Grant, ShardId};
use holdfast_wire::relay::{Body, Question, Relay};
use holdfast_wire::{Message, Outgoing};

use super::Lane;
use crate::Origin;
use crate::context::Rare;

impl Lane {
    pub(super) fn handle_relay(&mut self, via: ShardId, Relay { peer, id, body, .. }: Relay) {
        self.shun_if_stranger(via, peer.gateway, id.volume);
        match body {
            Body::Answer(answer) => {
                if let Some(visit) = self.visits.get_mut(&id.volume)
                    && visit.grant.visiting == Some(peer)
                {
                    visit.handle_answer(&mut self.cx, id, answer);
                }
            }
            Body::Question(question) => {
                let Some(volume) = self.volumes.get(&id.volume) else { return };
                let attachment = &self.attachments[&id.volume];
                if attachment.answers(&self.cx, peer, id.attachment, volume.written_at)
                    && (question == Question::Flush || !volume.visitor_must_wait(self.cx.now))
                    && let Some((caller, request)) = self.proxied.begin((peer, via), id, question)
                {
                    self.with_volume(id.volume, |volume, cx| {
                        volume.submit(cx, caller, Origin::Remote, request);
                    });
                }
            }
        }
    }

    /// A former peer still has its permit to relay, so the shard must be told that it has ended.
    fn shun_if_stranger(&mut self, via: ShardId, gateway: GatewayId, volume: VolumeId) {
        let is_shared = |grant: &Grant| grant.attachments.at(gateway).is_some();
        let served = [&volume].into_iter().chain(self.attachments.keys());
        if let Some(revision) = self.steering.revision
            && !served.filter_map(|&id| self.grant_of(id)).any(is_shared)
        {
            let (to, message) = (Endpoint::Shard(via), Message::Shun { gateway, revision });
            self.cx.outbox.messages.push_back(Outgoing { to, address: None, message });
        }
    }

    /// Ends the visit, if there was one, to a volume that is now held here. The caller must unpark it.
    pub(super) fn move_in(&mut self, id: VolumeId) {
        let Some(visit) = self.visits.remove(&id) else { return };
        let Grant { volume, attachments, .. } = &self.volumes[&id].grant;
        tracing::info!(volume = volume.name, is_forced = !attachments.is_handed_over, "moved here");
        self.cx.rare.count(Rare::VolumeMovedHere);
        // What was being asked of the last holder came before all that is parked.
        for waiting in visit.end(&mut self.cx).into_iter().chain(self.table(id).take_parked()) {
            self.table(id).park(waiting);
        }
    }
}
