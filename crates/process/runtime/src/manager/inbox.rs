//! The way from the other threads to the core's.
//!
//! Invariant: it is bounded, and the core's thread is woken after everything that is put in.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_manager::{Findings, api, etcd};
use holdfast_map::ProgressMarks;
use mio::{Registry, Token, Waker};
use tokio::sync::{mpsc, oneshot, watch};

const CAPACITY: usize = 4096;

pub type Reply = oneshot::Sender<Result<api::Response, api::Error>>;

#[allow(clippy::large_enum_variant, reason = "each is taken soon, and the queue is short")]
pub enum Input {
    Etcd(etcd::Event),
    /// What a peer answered to a question that was sent at `asked`.
    Probe {
        peer: api::Peer,
        asked: Time,
        state: api::PeerState,
    },
    /// With how long the look took.
    Findings(Box<Findings>, Duration),
    /// With the revision that its caller saw.
    Call(api::Request, Option<etcd::Revision>, api::Caller, Reply),
    /// Answered with what hinders the manager, if anything.
    Ready(oneshot::Sender<Option<String>>),
    Credentials(oneshot::Sender<crate::api::Credentials>),
    Marks(oneshot::Sender<ProgressMarks>),
    /// Those of the manager with this index.
    MarksOf(usize, ProgressMarks),
}

pub struct Inbox {
    queue: mpsc::Receiver<Input>,
    probes_wanted: watch::Sender<()>,
}

#[derive(Clone)]
pub struct Sender {
    queue: mpsc::Sender<Input>,
    waker: Arc<Waker>,
    probes_wanted: watch::Receiver<()>,
}

impl Inbox {
    pub fn new(registry: &Registry) -> io::Result<(Self, Sender)> {
        let (sender, queue) = mpsc::channel(CAPACITY);
        let (probes_wanted, watcher) = watch::channel(());
        let waker = Arc::new(Waker::new(registry, Token(0))?);
        Ok((Self { queue, probes_wanted }, Sender { queue: sender, waker, probes_wanted: watcher }))
    }

    pub fn ask_for_probes(&self) {
        self.probes_wanted.send_replace(());
    }

    pub fn take(&mut self) -> Vec<Input> {
        std::iter::from_fn(|| self.queue.try_recv().ok()).take(CAPACITY).collect()
    }
}

impl Sender {
    /// Returns once the core has asked for probes, since this last returned.
    pub async fn probes_wanted(&mut self) {
        if self.probes_wanted.changed().await.is_err() {
            std::future::pending().await
        }
    }

    pub fn send_blocking(&self, input: Input) {
        if self.queue.blocking_send(input).is_ok() {
            self.waker.wake().expect("an eventfd can always be signalled");
        }
    }

    pub async fn send(&self, input: Input) {
        // It fails only when the process is ending.
        if self.queue.send(input).await.is_ok() {
            self.waker.wake().expect("an eventfd can always be signalled");
        }
    }
}
