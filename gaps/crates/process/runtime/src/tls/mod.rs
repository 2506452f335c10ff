//! TLS as the wire, the API and NBD share it.
//!
//! Invariant: no handshake runs on a thread that carries I/O, and callers, however many and however
//! slow, hold a bounded number of sockets and cannot delay this process's own dials.

mod stream;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{AbortHandle, JoinSet};

pub use self::stream::TlsStream;

/// Beyond this the oldest caller is dropped, so that idle strangers cannot lock peers out.
const MAX_CALLERS: usize = 2048;
const RETRY_ACCEPT_AFTER: Duration = Duration::from_millis(100);
const CORES_PER_THREAD: usize = 8;

pub(crate) static DIALLING: LazyLock<Runtime> = LazyLock::new(|| threads("dialling"));
pub(crate) static ANSWERING: LazyLock<Runtime> = LazyLock::new(|| threads("answering"));

/// Which connections are encrypted. All are authenticated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Encryption {
    /// All but those on loopback.
    #[default]
    Auto,
    // Encrypts loopback too, and gains no speed. Loopback is authenticated anyway, and in two noisy
    // rounds encryption made p50 at 40,000 commits a second 1.8 and 1.16 times as long. Choose it
    // to test or measure the encrypted path on one machine. See journal/trusting-no-hypervisor.md.
    Always,
    /// None between the processes, for measurements. The API and NBD are as with `Auto`.
    // Saves the cost of encryption: on loopback, in two noisy rounds, encrypted streams of writes
    // ran at 0.50 and 0.63 of the bare speed. The gain on a real network was not measured. Not the
    // default, because tenants' data would cross the network in the clear. Choose it only for
    // measurements. See journal/trusting-no-hypervisor.md.
    Never,
}

impl Encryption {
    /// Tokens must not cross a network in the clear, even during a measurement.
    pub(crate) fn is_needed_by_clients(self, peer: SocketAddr) -> bool {
        self == Self::Always || Self::Auto.is_wanted_with(peer)
    }

    pub(crate) fn is_wanted_with(self, peer: SocketAddr) -> bool {
        self == Self::Always || (self == Self::Auto && !peer.ip().to_canonical().is_loopback())
    }
}

impl std::str::FromStr for Encryption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        toml::Value::from(text).try_into().map_err(|_| "it should be auto, always or never")
    }
}

/// A task that ends when this is dropped.
pub(crate) struct Task(AbortHandle);

impl Task {
    pub fn spawn(runtime: &Runtime, work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(runtime.spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs `greet` for each caller, on the threads for that.
pub(crate) fn answer<Greeting: Future<Output = ()> + Send + 'static>(
    listener: std::net::TcpListener,
    greet: impl Fn(TcpStream, SocketAddr) -> Greeting + Send + 'static,
) -> io::Result<Task> {
    listener.set_nonblocking(true)?;
    let _context = ANSWERING.enter();
    let listener = TcpListener::from_std(listener)?;
    Ok(Task::spawn(&ANSWERING, async move {
        let (mut greetings, mut oldest_first) = (JoinSet::new(), BTreeMap::new());
        for number in 0u64.. {
            let Ok((stream, from)) = listener.accept().await else {
                // Most likely out of descriptors, which closing connections will cure.
                tokio::time::sleep(RETRY_ACCEPT_AFTER).await;
                continue;
            };
            let greeting = greet(stream, from);
            let numbered = async move {
                greeting.await;
                number
            };
            oldest_first.insert(number, greetings.spawn(numbered));
            while let Some(ended) = greetings.try_join_next() {
                ended.map(|number| oldest_first.remove(&number)).ok();
            }
            if oldest_first.len() > MAX_CALLERS {
                oldest_first.pop_first().inspect(|(_, oldest)| oldest.abort());
            }
        }
    }))
}

/// Whether the other end has refused our certificate.
pub(crate) fn is_refusal(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(rustls::Error::AlertReceived(_)))
}

fn threads(name: &str) -> Runtime {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads((cores / CORES_PER_THREAD).clamp(1, 4)).thread_name(name);
    builder.enable_all().build().expect("the limits on threads and open files are too low")
}
