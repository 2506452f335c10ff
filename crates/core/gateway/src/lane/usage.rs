//! Whether a volume is in use, which decides whether an operator may take it without force.
//!
//! Invariant: a guest uses a volume from when it connects until it hangs up or ends. A restart of
//! the gateway does not end that, although an idle QEMU reconnects only when it next needs the disk.

use holdfast_block::VolumeId;
use holdfast_map::{Grant, Move, Reason};
use holdfast_wire::control::{VolumeReport, VolumeState};

use super::Lane;
use super::clients::ClientState;
use crate::migration::Visit;
use crate::volume::Volume;
use crate::{ClientId, GuestId, Origin};

impl Lane {
    /// The guests that had this attachment open when the last process stopped, and will be back.
    fn expected_guests(&self, grant: &Grant) -> impl Iterator<Item = GuestId> {
        self.residents.expected(&self.cx, grant).map(|it| it.guest)
    }

    /// During a detach this can become true only by a change to the visits, which voids the lane's
    /// earlier word that it has let go.
    pub(super) fn is_in_use(&self, volume: &Volume) -> bool {
        let visits = &volume.grant.visits;
        volume.clients > 0
            || visits.has_remote_clients
            || volume.missing_client.is_some()
            || visits.is_any_present()
            || self.expected_guests(&volume.grant).any(|it| self.cx.host.is_running(it))
    }

    /// Keeps the map's note of TCP clients true, and refuses a detach from under a guest.
    pub(super) fn usage_move(&self, volume: &Volume) -> Option<Move> {
        let Grant { visits, releasing, volume: spec, .. } = &volume.grant;
        match volume.remote_clients.map(|count| count > 0 || volume.missing_client.is_some()) {
            Some(any) if any != visits.has_remote_clients && !spec.is_export() => {
                Some(Move::RemoteClients(any))
            }
            _ => (*releasing && self.is_in_use(volume)).then_some(Move::Keep),
        }
    }

    pub(super) fn count_remote_clients(&mut self, id: VolumeId) {
        let count = self.connections(id, Origin::Remote) as u32;
        if let Some(volume) = self.volumes.get_mut(&id)
            && (count > 0 || volume.remote_clients.is_some())
        {
            volume.remote_clients = Some(count);
        }
    }

    /// A client over TCP writes or flushes, as QEMU does when it closes a disk, and as no tool does that only
    /// looks. That is the best sign there is that the missing one is back.
    pub(super) fn note_remote_user(&mut self, volume: VolumeId, client: ClientId) {
        if let Some(volume) = self.volumes.get_mut(&volume) {
            volume.missing_client.take_if(|it| it.displaced_by != Some(client));
        }
    }

    pub(super) fn owners_report(&self, volume: &Volume) -> VolumeReport {
        let mut report = VolumeReport { step: self.owners_move(volume), ..volume.report() };
        report.clients += self.expected_guests(&volume.grant).count() as u32;
        report.clients += u32::from(volume.expects_remote_client());
        let mut parked = self.parked.of(report.volume);
        if report.state == VolumeState::Serving
            && volume.is_starved()
            && parked.any(|it| it.request.is_write())
        {
            report.state = VolumeState::ShortOfMemory;
        }
        if volume.may_be_released() && !self.is_in_use(volume) {
            report.state = VolumeState::Released;
        }
        report
    }

    pub(super) fn visitors_report(&self, visit: &Visit) -> VolumeReport {
        let clients = visit.clients + self.expected_guests(&visit.grant).count() as u32;
        let mut report =
            VolumeReport { step: self.visitors_move(visit), clients, ..visit.report() };
        let me = visit.grant.visits.visitor(self.cx.config.id.gateway);
        if report.state == VolumeState::Serving
            && me.is_some_and(|it| !it.is_invited)
            && self.has_client(report.volume, |it| it == ClientState::New(Reason::Arrival))
        {
            report.state = VolumeState::Waiting;
        }
        report
    }
}
