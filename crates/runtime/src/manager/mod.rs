//! The manager's process, and the client of its API.
//!
//! Invariant: one thread owns the core and never blocks on etcd or on an HTTP client. Those two
//! have a thread each, so that a flood of calls cannot delay a failover.

mod backup;
mod client;
mod dashboard;
mod etcd;
mod http;
mod inbox;
mod places;
mod refill;
mod snapshots;
mod workflows;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

pub use backup::{Backup, BackupError};
pub use client::Client;
use holdfast_block::Time;
use holdfast_manager::api::CallId;
use holdfast_manager::{Config, Manager};
use holdfast_map::{Endpoint, ManagerId};
use holdfast_wire::Node;

use self::etcd::Etcd;
use self::inbox::{Inbox, Input, Reply};
use crate::http_server::{HttpServer, worker};
use crate::metrics::{self, Board, ManagerFigures};
use crate::{ClusterFile, Reactor, entropy, listen, now};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the cluster file lists {count} managers, numbered from 0, so there is no {index}")]
    NoSuchManager { index: u16, count: usize },
    #[error("cannot listen on {address}: {cause}; is this manager running already?")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot read {path}, which is needed to reach etcd: {cause}")]
    Credential { path: PathBuf, cause: io::Error },
    #[error("the cluster file's [etcd] section is not usable: {0}")]
    Etcd(String),
    #[error("cannot start the manager: {0}")]
    System(#[from] io::Error),
}

/// A manager that is listening. It needs nothing else to be up, etcd included.
pub struct Process {
    core: Manager,
    reactor: Reactor,
    inbox: Inbox,
    etcd: Etcd,
    _http: HttpServer,
    _metrics: Option<HttpServer>,
    board: Board<ManagerFigures>,
    replies: BTreeMap<CallId, Reply>,
    last_call: CallId,
    hindrance: Option<String>,
}

impl Process {
    pub fn start(
        cluster: &ClusterFile,
        id: ManagerId,
        config: Config,
        metrics_listen: Option<SocketAddr>,
    ) -> Result<Self, StartError> {
        let missing = StartError::NoSuchManager { index: id.0, count: cluster.managers.len() };
        let addresses = cluster.managers.get(usize::from(id.0)).ok_or(missing)?;
        let bind = |address| listen(address).map_err(|cause| StartError::Listen { address, cause });
        let reactor = Reactor::new(Endpoint::Manager(id), cluster, Some(bind(addresses.wire)?))?;
        let (inbox, sender) = Inbox::new(reactor.registry())?;
        let etcd = Etcd::start(&cluster.etcd, worker("etcd")?, sender.clone())?;
        let (metrics, mut boards) = metrics::serve(metrics_listen, 1)?;
        let http = http::start(bind(addresses.http)?, &cluster.secrets.api_token, sender)?;
        tracing::info!("manager {} is on {}, its API on {}", id.0, addresses.wire, addresses.http);
        Ok(Self {
            core: Manager::new(now(), config, entropy()),
            reactor,
            inbox,
            etcd,
            _http: http,
            _metrics: metrics,
            board: boards.remove(0),
            replies: BTreeMap::new(),
            last_call: 0,
            hindrance: None,
        })
    }

    /// Waits for something to do, at most a fraction of a second, and does it.
    pub fn turn(&mut self) -> io::Result<()> {
        let now = self.reactor.wait(self.core.wake_at())?;
        self.reactor.deliver(now, &mut self.core);
        for input in self.inbox.take() {
            self.handle(now, input);
        }
        self.core.advance(now);
        while let Some(request) = self.core.poll_etcd() {
            self.etcd.send(request);
        }
        self.reactor.dispatch(&mut self.core);
        while let Some((id, response)) = self.core.poll_response() {
            if let Some(reply) = self.replies.remove(&id) {
                // A caller that has hung up needs no answer.
                drop(reply.send(response));
            }
        }
        self.log_hindrance(now);
        let core = &self.core;
        self.board.pin_if_due(now, || ManagerFigures {
            status: core.status(now),
            rebuild: core.rebuild(),
        });
        Ok(())
    }

    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Etcd(event) => self.core.handle_etcd(now, event),
            Input::Ready(reply) => drop(reply.send(self.core.hindrance(now))),
            Input::Call(request, reply) => {
                self.last_call += 1;
                self.replies.insert(self.last_call, reply);
                self.core.handle_call(now, self.last_call, request);
            }
        }
    }

    fn log_hindrance(&mut self, now: Time) {
        let hindrance = self.core.hindrance(now);
        if hindrance != self.hindrance {
            match &hindrance {
                Some(why) => tracing::warn!("not ready: {why}"),
                None => tracing::info!("ready"),
            }
            self.hindrance = hindrance;
        }
    }
}
