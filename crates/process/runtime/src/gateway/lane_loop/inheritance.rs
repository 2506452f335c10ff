//! The connections that outlast a reload.
//!
//! Invariant: each is judged as a redial would be, and before any new client. It goes on only in the
//! attachment that it had. Otherwise it is closed, as by a restart.

use holdfast_gateway::Origin;
use holdfast_trust::Presented;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{LaneLoop, Stage};
use crate::gateway::Shared;
use crate::gateway::frontend::{
    IdleConnection, PassedClient, PassedConnection, Protocol, client_id,
};
use crate::gateway::succession::Connections;

/// Each takes a look at its process. The first are served meanwhile.
const ADMITTED_PER_TURN: usize = 32;

pub fn of_lane(shared: &Shared, index: usize) -> Connections {
    let Connections { passed, idle } = &mut *shared.connections();
    let is_own = |volume| shared.lane_of(volume) == index;
    Connections {
        passed: passed.extract_if(.., |it| is_own(it.client.attachment.volume)).collect(),
        idle: idle.extract_if(.., |it| is_own(it.attachment.volume)).collect(),
    }
}

/// Takes a turn's worth, of those whose clients are waiting if there are any.
fn take_next(passed: &mut Vec<PassedConnection>) -> Vec<PassedConnection> {
    let mut sockets =
        Vec::from_iter(passed.iter().map(|it| PollFd::new(&it.socket, PollFlags::IN)));
    // It only decides the order.
    _ = poll(&mut sockets, Some(&Timespec::default()));
    let mut has_sent =
        Vec::from_iter(sockets.iter().map(|it| !it.revents().is_empty())).into_iter();
    let waits = |it: &mut PassedConnection| has_sent.next() == Some(true) || it.client.has_input();
    let waiting = Vec::from_iter(passed.extract_if(.., waits).take(ADMITTED_PER_TURN));
    if waiting.is_empty() {
        return passed.split_off(passed.len().saturating_sub(ADMITTED_PER_TURN));
    }
    waiting
}

/// What it has sent could otherwise land on top of what has been written since.
fn has_hung_up(passed: &PassedConnection) -> bool {
    poll(&mut [PollFd::new(&passed.socket, PollFlags::RDHUP)], Some(&Timespec::default())) != Ok(0)
}

impl LaneLoop {
    pub(super) fn is_inheriting(&self) -> bool {
        self.have_all_started && !self.inherited.passed.is_empty()
    }

    pub(super) fn admit_inherited(&mut self) {
        std::mem::take(&mut self.inherited.idle).into_iter().for_each(|it| self.admit_idle(it));
        if self.is_inheriting() {
            take_next(&mut self.inherited.passed).into_iter().for_each(|it| self.admit_passed(it));
        }
    }

    fn admit_idle(&mut self, mut idle: IdleConnection) {
        let volume = idle.attachment.volume;
        let chain = idle.chain.take().map(|it| it.into_iter().map(Into::into).collect());
        let judged = chain.map(|it| Presented::new(&self.shared.keyring.trust(), it));
        if let Ok(certificate) = judged.transpose()
            && self.lane.attachment(volume) == Some(idle.attachment)
        {
            let seat = self.seat(volume);
            let (token, opened) = (seat.token, idle.resume(seat).map(|it| (it, Origin::Remote)));
            self.admit(token, volume, Protocol::Nbd, certificate, opened);
        }
    }

    fn admit_passed(&mut self, passed: PassedConnection) {
        let (volume, origin) = (passed.client.attachment.volume, passed.client.origin());
        let seat = self.seat(volume);
        if !self.may_go_on(&passed.client) || has_hung_up(&passed) {
            return seat.closer.close(vec![passed.socket]);
        }
        let (token, opened) = (seat.token, passed.resume(seat).map(|it| (it, origin)));
        self.admit(token, volume, Protocol::Nbd, None, opened);
    }

    fn may_go_on(&self, client: &PassedClient) -> bool {
        let volume = client.attachment.volume;
        let knows_the_size = (self.volumes.get(&volume))
            .is_some_and(|it| it.reconnected_at_bytes == client.reconnected_at_bytes);
        // Without its note, nothing shows that it has not lost the disk meanwhile.
        let is_known = match client.origin() {
            Origin::Local(guest) => self.lane.has_open(volume, guest),
            Origin::Remote => true,
        };
        self.lane.attachment(volume) == Some(client.attachment) && knows_the_size && is_known
    }

    /// The lane takes no turn after this.
    pub(super) fn bequeath_clients(&mut self) {
        let Connections { passed, idle } = &mut *self.shared.connections();
        passed.append(&mut self.inherited.passed);
        idle.append(&mut self.inherited.idle);
        let lost = |error: &std::io::Error| tracing::warn!("cannot keep a connection: {error}");
        for (&volume, exported) in &self.volumes {
            let Some(attachment) = self.lane.attachment(volume) else { continue };
            let admitted = exported.clients.iter().filter(|&&it| self.lane.has_disk(client_id(it)));
            for client in admitted.map(|it| &self.clients[it]) {
                let suspended = client.frontend.suspend().filter(|_| client.stage == Stage::Open);
                if let Some(Ok((socket, session))) = suspended.map(|it| it.inspect_err(lost)) {
                    let size = exported.reconnected_at_bytes;
                    let client = PassedClient::new(attachment, client.origin, size, session);
                    passed.push(PassedConnection { client, socket });
                }
                // An idle QEMU does not redial, so once its connection had ended any client could pass for it.
                let socket = client.frontend.idle_socket().filter(|_| !exported.export.read_only);
                if let Some(Ok(socket)) = socket.map(|it| it.inspect_err(lost)) {
                    let chain = client.certificate.as_ref().map(Presented::chain);
                    let chain = chain.map(|all| all.iter().map(|it| it.to_vec()).collect());
                    idle.push(IdleConnection { attachment, chain, socket });
                }
            }
        }
        // Closing one can take a thread, and guests are waiting. They all close as the program is replaced.
        let sockets = self.clients.extract_if(|_, it| it.protocol == Protocol::Nbd);
        sockets.for_each(std::mem::forget);
    }
}
