//! Volumes coming and going, and their sockets.
//!
//! Invariant: a socket exists while the lane has its attachment, or has a guest that lost that while
//! not connected. QEMU takes a missing socket for a restart, and would wait for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use holdfast_block::{Time, VolumeId};
use holdfast_gateway::{Asked, Event, Name};
use holdfast_map::{AttachmentId, VolumeSpec};
use holdfast_nbd::server::Export;
use holdfast_vhost::Closer;
use mio::net::UnixListener;
use mio::{Interest, Token};

use super::{LaneLoop, REVIEW_EVERY};
use crate::Log;
use crate::gateway::frontend::{self, Buffered, End, PROTOCOLS, Protocol};

/// From sysexits.h. The systemd unit does not restart a gateway that ends with it.
const EX_CONFIG: i32 = 78;

pub struct Exported {
    pub export: Export,
    pub serial: String,
    pub reconnected_at_bytes: u64,
    pub clients: BTreeSet<Token>,
    pub closer: Closer,
    pub buffered: Buffered,
    listeners: Vec<Token>,
    /// While it lacks a socket.
    unpublished: Option<VolumeSpec>,
}

pub struct Listener {
    pub socket: UnixListener,
    pub volume: VolumeId,
    pub protocol: Protocol,
    /// What a client asks for, by choosing this socket.
    pub asked: Asked,
    pub closer: Closer,
}

impl Exported {
    pub fn new(export: Export) -> Self {
        let (clients, closer, buffered, listeners) = Default::default();
        Self {
            export,
            serial: String::new(),
            reconnected_at_bytes: 0,
            clients,
            closer,
            buffered,
            listeners,
            unpublished: None,
        }
    }

    /// Whether the volume has left, so that its sockets only give errors.
    fn is_vacated(&self) -> bool {
        frontend::is_departed(&self.export)
    }
}

/// The ids that an attachment has sockets for, each with its volume or export.
fn socket_ids(id: AttachmentId, name: &str, is_named: bool) -> Vec<(AttachmentId, VolumeId)> {
    let ids = [id.lasting(name)].into_iter().chain(is_named.then_some(id));
    ids.map(|it| (it, id.volume)).collect()
}

/// Trying again would take the volumes whenever the other machine is silent for a few seconds.
fn yield_to_twin() -> ! {
    tracing::error!(
        "a gateway of this name is already running on another machine, or with another \
         --retain-dir. If this machine is a clone, give it a name and a credential of its own"
    );
    Log::drain();
    std::process::exit(EX_CONFIG);
}

impl LaneLoop {
    pub(super) fn follow_volumes(&mut self) {
        while let Some(event) = self.lane.poll_event() {
            match event {
                Event::NameTaken => yield_to_twin(),
                Event::Attached(spec) => self.export(&spec),
                Event::Grown(spec) => self.grow(&spec),
                Event::Verdict(client, verdict) => {
                    self.end_handshake(Token(client.0 as usize), verdict);
                }
                // Its clients have kept their places among those to read.
                Event::Unthrottled(_) => {}
                Event::Baselines { volume, snapshots } => {
                    self.update(volume, |it| it.contexts = frontend::contexts(&snapshots));
                }
                Event::Detached { volume, .. } => self.withdraw(volume),
            }
        }
        if !self.has_started && self.lane.knows_its_volumes() {
            self.has_started = true;
            self.shared.directory.lane_has_started();
            // Each may have clients that wait for this.
            self.shared.doors.iter().for_each(|door| _ = door.waker.wake());
        }
    }

    fn export(&mut self, spec: &VolumeSpec) {
        if self.volumes.contains_key(&spec.id) {
            self.withdraw(spec.id);
        }
        let (serial, reconnected_at_bytes) = (spec.serial_number(), *spec.reconnected_at_bytes);
        self.volumes.insert(
            spec.id,
            Exported { serial, reconnected_at_bytes, ..Exported::new(frontend::export(spec)) },
        );
        if let Some(origin) = self.lane.origin(spec.id) {
            self.shared.directory.note_origin(spec.id, origin);
        }
        self.publish(spec);
    }

    /// Makes the sockets that the volume lacks. If that fails, it is tried again.
    fn publish(&mut self, spec: &VolumeSpec) {
        // The socket that has the id comes first: whoever finds the others may count on it.
        let own = self.live_ids(spec.id).into_iter().try_for_each(|it| self.listen_by_id(it, true));
        let made = self.volumes[&spec.id].listeners.len();
        let published = own.and_then(|()| {
            PROTOCOLS.into_iter().skip(made).try_for_each(|protocol| {
                let socket = self.shared.directory.publish(spec, protocol)?;
                self.listen_by_name(spec.id, protocol, socket)
            })
        });
        let why = published
            .err()
            .map(|error| format!("the gateway cannot make its socket ({error}). It keeps trying"));
        let exported = self.volumes.get_mut(&spec.id).expect("it was attached");
        let left = why.as_ref().map(|_| spec.clone());
        match (&why, std::mem::replace(&mut exported.unpublished, left)) {
            (None, _) => tracing::info!(volume = spec.name, "attached"),
            (Some(why), None) => tracing::error!(volume = spec.name, "{why}"),
            (Some(_), Some(_)) => {}
        }
        // It may have changed since the first try.
        self.shared.directory.update(spec.id, &exported.export);
        self.lane.report_fault(spec.id, why);
    }

    fn grow(&mut self, spec: &VolumeSpec) {
        self.update(spec.id, |it| it.size = spec.size_bytes);
        let exported = self.volumes.get_mut(&spec.id).expect("it was attached");
        if std::mem::replace(&mut exported.reconnected_at_bytes, *spec.reconnected_at_bytes)
            < *spec.reconnected_at_bytes
        {
            let clients = exported
                .clients
                .iter()
                .copied()
                .filter(|it| self.clients[it].protocol == Protocol::Nbd);
            for token in Vec::from_iter(clients) {
                self.close(
                    token,
                    End::Failed(
                        "closing an NBD connection, so that its client learns the new size".into(),
                    ),
                );
            }
        }
    }

    fn update(&mut self, volume: VolumeId, change: impl FnOnce(&mut Export)) {
        let exported = self.volumes.get_mut(&volume).expect("it was attached");
        change(&mut exported.export);
        self.shared.directory.update(volume, &exported.export);
        for token in &exported.clients {
            self.clients.get_mut(token).expect("it is listed").frontend.update(&exported.export);
        }
    }

    fn withdraw(&mut self, volume: VolumeId) {
        let exported = self.volumes.remove(&volume).expect("it has sockets");
        self.shared.directory.withdraw(volume, &exported.export.name);
        // Closing them would look like a restart, which QEMU waits out.
        self.ended.extend(exported.clients);
        exported.listeners.into_iter().for_each(|token| self.stop_listening(token));
    }

    /// Makes missing sockets, and keeps some for the guests that have lost their disks. Call it when no event is waiting.
    pub(super) fn attend_stranded(&mut self, now: Time) {
        if self.have_all_started && now >= self.attend_stranded_at {
            self.attend_stranded_at = now + REVIEW_EVERY;
            let unpublished = self.volumes.values().filter_map(|it| it.unpublished.clone());
            Vec::from_iter(unpublished).iter().for_each(|spec| self.publish(spec));
            self.review_vacated_names();
            self.review_id_sockets();
        }
    }

    fn review_vacated_names(&mut self) {
        let mut wanted = BTreeMap::new();
        for note in self.lane.stranded() {
            let volume = note.attachment.volume;
            if self.volumes.contains_key(&volume) || !self.lane.is_connected(volume, note.guest) {
                wanted.insert(volume, note.name);
            }
        }
        if self.lane.has_unknown_guests() {
            let former = self.shared.directory.former_names.iter();
            wanted.extend(former.map(|(id, name)| (*id, Name::new(name))));
        }
        let is_needless = |(id, it): &(&VolumeId, &Exported)| {
            it.is_vacated()
                && !(wanted.contains_key(id)
                    && self.shared.directory.is_vacated_by(**id, &it.export.name))
        };
        for id in self.volumes.iter().filter(is_needless).map(|(&id, _)| id).collect::<Vec<_>>() {
            self.withdraw(id);
        }
        wanted.retain(|id, _| !self.volumes.contains_key(id));
        for (id, name) in wanted {
            let name = name.as_str();
            let Some(sockets) = self.shared.directory.publish_vacated(id, name) else { continue };
            self.volumes.insert(id, Exported::new(frontend::departed(name)));
            for (protocol, socket) in PROTOCOLS.into_iter().zip(sockets) {
                _ = self.listen_by_name(id, protocol, socket);
            }
        }
    }

    fn review_id_sockets(&mut self) {
        let lost = self
            .lane
            .stranded()
            .flat_map(|it| socket_ids(it.attachment, it.name.as_str(), it.is_named));
        let unknown = self.former_ids.iter().filter(|_| self.lane.has_unknown_guests());
        let ended =
            lost.chain(unknown.map(|&it| (it, it.volume))).map(|(id, owner)| (id, (owner, false)));
        let live = self
            .volumes
            .keys()
            .flat_map(|&it| self.live_ids(it))
            .map(|(id, owner)| (id, (owner, true)));
        let wanted: BTreeMap<_, _> = ended.chain(live).collect();
        for (id, token) in self.id_sockets.clone() {
            let owner = self.listeners[&token].volume;
            let owners = [wanted.get(&id).map(|it| it.0), self.shared.directory.owner_of(id)];
            if owners != [Some(owner); 2] {
                self.id_sockets.remove(&id);
                self.shared.directory.withdraw_id(id, owner);
                self.stop_listening(token);
            }
        }
        // One that fails is tried again.
        wanted
            .into_iter()
            .for_each(|(id, (owner, is_live))| _ = self.listen_by_id((id, owner), is_live));
    }

    fn live_ids(&self, volume: VolumeId) -> Vec<(AttachmentId, VolumeId)> {
        let (name, is_named) = (&self.volumes[&volume].export.name, self.lane.is_named(volume));
        self.lane.attachment(volume).map_or(Vec::new(), |it| socket_ids(it, name, is_named))
    }

    fn listen_by_name(
        &mut self,
        volume: VolumeId,
        protocol: Protocol,
        socket: UnixListener,
    ) -> io::Result<()> {
        let closer = self.volumes[&volume].closer.clone();
        let token = self.start_listening(Listener {
            socket,
            volume,
            protocol,
            asked: Asked::Bare,
            closer,
        })?;
        self.volumes.get_mut(&volume).expect("just seen").listeners.push(token);
        Ok(())
    }

    fn listen_by_id(
        &mut self,
        (id, volume): (AttachmentId, VolumeId),
        is_live: bool,
    ) -> io::Result<()> {
        if self.shared.directory.owner_of(id) != Some(volume) {
            let token = self.start_listening(Listener {
                socket: self.shared.directory.publish_id(id, volume, is_live)?,
                volume,
                protocol: Protocol::VhostUser,
                asked: Asked::Attachment(id),
                closer: Closer::default(),
            })?;
            self.id_sockets.insert(id, token).into_iter().for_each(|old| self.stop_listening(old));
        }
        Ok(())
    }

    fn start_listening(&mut self, mut listener: Listener) -> io::Result<Token> {
        let token = self.new_token();
        self.registry.register(&mut listener.socket, token, Interest::READABLE)?;
        self.listeners.insert(token, listener);
        Ok(token)
    }

    /// A connection that was never accepted may hold a descriptor that is slow to close.
    fn stop_listening(&mut self, token: Token) {
        let Listener { socket, closer, .. } = self.listeners.remove(&token).expect("it listens");
        closer.close(vec![socket.into()]);
    }
}
