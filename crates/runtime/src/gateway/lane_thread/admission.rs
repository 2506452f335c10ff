//! Volumes and clients coming and going.
//!
//! Invariant: a volume has sockets and clients here exactly while the lane has it attached, and
//! never more than [`MAX_CONNECTIONS`] clients.

use std::collections::BTreeSet;
use std::io;

use holdfast_block::VolumeId;
use holdfast_map::VolumeSpec;
use holdfast_nbd::server::Export;
use holdfast_volume::{Event, Origin};
use mio::net::{TcpListener, UnixStream};
use mio::{Interest, Token};

use super::{DOOR, LaneThread, MAX_CONNECTIONS, TCP, client};
use crate::gateway::connection::Connection;
use crate::gateway::directory::Frontend;
use crate::gateway::{guest_process, translate};

pub struct Exported {
    pub export: Export,
    /// Its vhost-user devices too.
    pub connections: BTreeSet<Token>,
    listeners: Vec<Token>,
}

enum Arrival {
    Nbd(Box<Connection>),
    VhostUser(UnixStream, VolumeId),
}

impl LaneThread {
    pub(super) fn offer_tcp(&mut self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let listener = self.tcp.insert(TcpListener::from_std(listener));
        self.reactor.registry().register(listener, TCP, Interest::READABLE)
    }

    pub(super) fn new_token(&mut self) -> Token {
        self.last_token.0 += 1;
        self.last_token
    }

    pub(super) fn follow_volumes(&mut self) {
        while let Some(event) = self.lane.poll_event() {
            match event {
                Event::Attached(spec) => self.export(&spec),
                Event::Grown(spec) => self.grow(&spec),
                // Its connections have kept their places among those to read.
                Event::Unthrottled(_) => {}
                Event::Baselines { volume, names } => {
                    let export =
                        &mut self.volumes.get_mut(&volume).expect("it was attached").export;
                    export.contexts = translate::contexts(&names);
                    self.shared.directory.update(volume, export);
                }
                Event::Detached { volume, name } => {
                    self.shared.directory.withdraw(volume, &name);
                    let exported = self.volumes.remove(&volume).expect("it was attached");
                    exported.connections.into_iter().for_each(|token| self.close(token));
                    exported.listeners.iter().for_each(|token| drop(self.listeners.remove(token)));
                }
            }
        }
        if !self.has_started && self.lane.knows_its_volumes() {
            self.has_started = true;
            self.shared.directory.lane_has_started();
        }
    }

    fn export(&mut self, spec: &VolumeSpec) {
        let mut listeners = Vec::new();
        let published = Frontend::ALL.into_iter().try_for_each(|frontend| {
            let (token, mut listener) =
                (self.new_token(), self.shared.directory.publish(spec, frontend)?);
            self.reactor.registry().register(&mut listener, token, Interest::READABLE)?;
            self.listeners.insert(token, (spec.id, frontend, listener));
            listeners.push(token);
            io::Result::Ok(())
        });
        match published {
            Ok(()) => tracing::info!(volume = spec.name, "attached"),
            Err(error) => {
                let why = format!(
                    "the gateway cannot make its socket ({error}). Put that right and restart it"
                );
                tracing::error!(volume = spec.name, "{why}");
                self.lane.report_fault(spec.id, why);
            }
        }
        let export = translate::export(spec);
        let exported = Exported { export, connections: BTreeSet::new(), listeners };
        self.volumes.insert(spec.id, exported);
    }

    fn grow(&mut self, spec: &VolumeSpec) {
        let exported = self.volumes.get_mut(&spec.id).expect("it was attached");
        exported.export.size = spec.size_bytes;
        self.shared.directory.update(spec.id, &exported.export);
        for token in &exported.connections {
            match self.connections.get_mut(token) {
                Some(connection) => connection.grow(spec.size_bytes),
                None => self.devices.grow(*token, spec.size_bytes),
            }
        }
    }

    /// A listener that is left with clients, or fails, is tried again on the next turn.
    pub(super) fn accept_clients(&mut self) {
        for token in std::mem::take(&mut self.to_accept) {
            let is_empty = (0..MAX_CONNECTIONS).find_map(|_| match self.accept(token) {
                Ok(Arrival::Nbd(connection)) => {
                    self.admit(*connection);
                    None
                }
                Ok(Arrival::VhostUser(socket, volume)) => {
                    self.admit_device(socket, volume);
                    None
                }
                Err(error) => Some(error.kind() == io::ErrorKind::WouldBlock),
            });
            if is_empty != Some(true) {
                self.to_accept.insert(token);
            }
        }
    }

    fn accept(&mut self, token: Token) -> io::Result<Arrival> {
        let nobody = || io::Error::from(io::ErrorKind::WouldBlock);
        let nbd = |connection| Arrival::Nbd(Box::new(connection));
        match token {
            DOOR => self.door.try_recv().map(nbd).map_err(|_| nobody()),
            // Until every lane has started, a client would be told that its volume does not exist.
            TCP if !self.shared.directory.is_complete() => Err(io::ErrorKind::ResourceBusy.into()),
            TCP => {
                let (socket, _) = self.tcp.as_ref().ok_or_else(nobody)?.accept()?;
                socket.set_nodelay(true)?;
                rustix::net::sockopt::set_socket_keepalive(&socket, true)?;
                Ok(nbd(Connection::new(socket, Origin::Remote, None)))
            }
            _ => {
                let (volume, frontend, listener) = self.listeners.get(&token).ok_or_else(nobody)?;
                let (socket, _) = listener.accept()?;
                Ok(match frontend {
                    Frontend::VhostUser => Arrival::VhostUser(socket, *volume),
                    Frontend::Nbd => {
                        let origin = Origin::Local(guest_process::at_far_end(&socket));
                        nbd(Connection::new(socket, origin, Some(*volume)))
                    }
                })
            }
        }
    }

    fn admit(&mut self, mut connection: Connection) {
        let token = self.new_token();
        let admitted = connection.register(self.reactor.registry(), token).and_then(|()| {
            match connection.volume {
                Some(volume) => self.join(token, volume, connection.origin),
                None => {
                    self.strangers.insert(token);
                    Ok(())
                }
            }
        });
        if let Err(error) = admitted {
            return tracing::warn!("turning an NBD client away: {error}");
        }
        self.connections.insert(token, connection);
        self.list_for_work(token);
        if self.strangers.len() > MAX_CONNECTIONS {
            self.close(*self.strangers.first().expect("there are many"));
        }
    }

    pub(super) fn join(
        &mut self,
        token: Token,
        volume: VolumeId,
        origin: Origin,
    ) -> io::Result<()> {
        let exported = self.volumes.get(&volume).ok_or(io::ErrorKind::NotFound)?;
        // Over TCP, a client that has gone looks just like one that has only finished sending.
        let is_suspect = |old: &&Token| {
            self.connections.get(old).is_some_and(|old| old.half_closed && old.origin == origin)
        };
        for old in exported.connections.iter().filter(is_suspect).copied().collect::<Vec<_>>() {
            self.close(old);
        }
        let exported = self.volumes.get_mut(&volume).expect("just seen");
        if exported.connections.len() >= MAX_CONNECTIONS {
            let name = &exported.export.name;
            return Err(io::Error::other(format!("{name} has {MAX_CONNECTIONS} clients already")));
        }
        self.lane.connect(client(token), volume, origin).map_err(io::Error::other)?;
        exported.connections.insert(token);
        Ok(())
    }

    /// Passes a TCP client to the lane of the volume that it has named.
    pub(super) fn hand_over(&mut self, token: Token, name: &str) {
        self.strangers.remove(&token);
        let mut connection = self.connections.remove(&token).expect("it has just had a turn");
        let Some(volume) = self.shared.directory.id_of(name) else { return };
        connection.volume = Some(volume);
        let door = &self.shared.doors[volume.0 as usize % self.shared.doors.len()];
        let passed = connection.deregister(self.reactor.registry()).and_then(|()| {
            door.arrivals.try_send(connection).map_err(|_| io::ErrorKind::ResourceBusy)?;
            door.waker.wake()
        });
        if let Err(error) = passed {
            tracing::warn!(volume = name, "turning an NBD client away: {error}");
        }
    }
}
