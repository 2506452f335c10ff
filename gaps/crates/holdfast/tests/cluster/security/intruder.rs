//! An endpoint that holds a real credential, and says whatever a test wants.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, PATIENCE};
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, ServerId, ShardId};
use holdfast_runtime::{ClusterFile, Incoming, Reactor, now};
use holdfast_trust::Role;
use holdfast_wire::{Message, Outgoing};

pub type Place = (Endpoint, Option<SocketAddr>);

pub const MANAGER: Place = (Endpoint::Manager(ManagerId(0)), None);

pub struct Intruder {
    reactor: Reactor,
    pings: u64,
}

pub fn file_of(cluster: &Cluster) -> Result<ClusterFile> {
    Ok(ClusterFile::load(&cluster.dir().join("cluster.toml"))?)
}

pub fn lane_of(gateway: &str) -> LaneId {
    LaneId { gateway: GatewayId::named(gateway), index: 0 }
}

pub fn shard_of(cluster: &Cluster, server: &str) -> Result<Place> {
    let shard = Endpoint::Shard(ShardId { server: ServerId::named(server), index: 0 });
    Ok((shard, Some(cluster.process(server)?.addresses[0])))
}

impl Intruder {
    pub fn new(cluster: &Cluster, hypervisor: &str) -> Result<Self> {
        Self::posing_as(cluster, hypervisor, Endpoint::Lane(lane_of(hypervisor)))
    }

    pub fn posing_as(cluster: &Cluster, hypervisor: &str, endpoint: Endpoint) -> Result<Self> {
        Self::with(&file_of(cluster)?, hypervisor, endpoint)
    }

    /// With a credential from beside this cluster file.
    pub fn of(file: &ClusterFile, hypervisor: &str) -> Result<Self> {
        Self::with(file, hypervisor, Endpoint::Lane(lane_of(hypervisor)))
    }

    pub fn lane(file: &ClusterFile, hypervisor: &str, index: u16) -> Result<Self> {
        Self::with(file, hypervisor, Endpoint::Lane(LaneId { index, ..lane_of(hypervisor) }))
    }

    fn with(file: &ClusterFile, hypervisor: &str, endpoint: Endpoint) -> Result<Self> {
        let keyring = file.keyring(Role::Hypervisor, hypervisor)?;
        Ok(Self { reactor: Reactor::new(endpoint, file, &keyring, None)?, pings: 0 })
    }

    /// It collects no answer.
    pub fn send(&mut self, (to, address): Place, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            self.reactor.send(Outgoing { to, address, message });
        }
        self.reactor.flush();
    }

    /// The next message, unless that takes longer than `patience`.
    pub fn listen(&mut self, patience: Duration) -> Result<Option<Message>> {
        let deadline = now() + patience;
        loop {
            match self.reactor.receive() {
                Some(Incoming::Message(_, message)) => return Ok(Some(message)),
                None if self.reactor.wait(Some(deadline))? >= deadline => return Ok(None),
                _ => {}
            }
        }
    }

    /// Sends the messages and a ping. Gives all that came before the pong, or `None` if the
    /// connection was refused or ended.
    pub fn exchange(
        &mut self,
        (to, address): Place,
        messages: impl IntoIterator<Item = Message>,
    ) -> Result<Option<Vec<Message>>> {
        self.pings += 1;
        self.send((to, address), messages.into_iter().chain([Message::Ping { sent: self.pings }]));
        let (deadline, mut heard) = (now() + PATIENCE, Vec::new());
        let mut again_at = now() + Duration::from_secs(1);
        loop {
            match self.reactor.receive() {
                Some(Incoming::Message(_, Message::Pong { sent })) if sent == self.pings => {
                    return Ok(Some(heard));
                }
                Some(Incoming::Message(_, message)) => heard.push(message),
                Some(Incoming::LinkDown(peer)) if peer == to => return Ok(None),
                Some(Incoming::LinkDown(_)) => {}
                // A manager is silent while etcd is slow.
                None if self.reactor.wait(Some(again_at))? >= again_at => {
                    ensure!(now() < deadline, "{to:?} neither answers nor hangs up");
                    again_at = now() + Duration::from_secs(1);
                    let message = Message::Ping { sent: self.pings };
                    self.reactor.send(Outgoing { to, address, message });
                }
                None => {}
            }
        }
    }

    pub fn is_heard_by(&mut self, place: Place) -> Result<bool> {
        Ok(self.exchange(place, [])?.is_some())
    }
}
