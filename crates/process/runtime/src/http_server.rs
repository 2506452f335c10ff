//! Serves HTTP on a thread of its own.
//!
//! Invariant: connections are bounded in number, in size and in how long they may dawdle. A
//! newcomer always gets a slot, so those who sit still cannot keep anyone out.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::{Extension, Router};
use holdfast_trust::{
    Accepted, Anonymous, Chain, Distrust, Keyring, Presented, Trust, distrust_in,
};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const LARGEST_HEAD_BYTES: usize = 16 << 10;

/// The first byte of a TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// A port takes HTTPS as well as HTTP.
pub trait Doorman: Send + Sync {
    fn keyring(&self) -> &Keyring;
    fn handle_refusal(&self, from: SocketAddr, why: Distrust);
}

/// Among the extensions of every request.
#[derive(Clone)]
pub struct Peer {
    pub address: SocketAddr,
    pub is_encrypted: bool,
    /// Empty unless it has proved that this is its own.
    chain: Arc<Chain>,
    /// All the requests of a connection share it, since checking signatures would be most of their cost.
    presented: Arc<Mutex<Option<Presented>>>,
}

impl Peer {
    fn new(address: SocketAddr, is_encrypted: bool, chain: Chain) -> Self {
        Self { address, is_encrypted, chain: chain.into(), presented: Arc::default() }
    }

    pub fn has_certificate(&self) -> bool {
        !self.chain.is_empty()
    }

    /// What a new connection with its certificate would be told now.
    pub fn judge(&self, trust: &Arc<Trust>) -> Result<Accepted, Distrust> {
        let mut kept = self.presented.lock().expect("no panic under this lock");
        let presented = match &mut *kept {
            Some(presented) => presented,
            None => kept.insert(Presented::new(trust, self.chain.to_vec())?),
        };
        presented.review(trust).map(|()| presented.certificate().clone())
    }
}

/// It stops when this is dropped.
pub struct HttpServer {
    _runtime: Runtime,
}

impl HttpServer {
    pub fn start(
        name: &str,
        listener: std::net::TcpListener,
        most_connections: usize,
        doorman: Arc<dyn Doorman>,
        app: Router,
    ) -> io::Result<Self> {
        let runtime = worker(name)?;
        listener.set_nonblocking(true)?;
        let _context = runtime.enter();
        runtime.spawn(accept(TcpListener::from_std(listener)?, most_connections, doorman, app));
        Ok(Self { _runtime: runtime })
    }
}

pub fn worker(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()
}

async fn accept(
    listener: TcpListener,
    most_connections: usize,
    doorman: Arc<dyn Doorman>,
    app: Router,
) {
    let mut slots = Vec::<Slot>::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Most likely out of descriptors, which closing connections will cure.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        slots.retain(|slot| !slot.task.is_finished());
        if slots.len() >= most_connections {
            let evicted = slots.remove(least_deserving(&slots)).task;
            evicted.abort();
            // Only then is its socket closed.
            let _ = evicted.await;
        }
        let is_known = Arc::new(AtomicBool::new(false));
        let greeting = greet(stream, from, doorman.clone(), app.clone(), is_known.clone());
        let task = tokio::spawn(async move {
            if let Err(error) = greeting.await {
                tracing::debug!("dropped an HTTP connection: {error}");
            }
        });
        slots.push(Slot { from: from.ip(), is_known, task });
    }
}

struct Slot {
    from: IpAddr,
    /// It has shown a certificate.
    is_known: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// The oldest connection of the address that has the most, and a stranger's if there is one.
fn least_deserving(oldest_first: &[Slot]) -> usize {
    let mut crowds = BTreeMap::new();
    for (place, slot) in oldest_first.iter().enumerate() {
        let is_stranger = !slot.is_known.load(Ordering::Relaxed);
        crowds.entry((is_stranger, slot.from)).or_insert((0, place)).0 += 1;
    }
    let worst = crowds.into_iter().max_by_key(|&((is_stranger, _), (size, _))| (is_stranger, size));
    worst.map_or(0, |(_, (_, oldest))| oldest)
}

async fn greet(
    stream: TcpStream,
    address: SocketAddr,
    doorman: Arc<dyn Doorman>,
    app: Router,
    is_known: Arc<AtomicBool>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    timeout(HEAD_TIMEOUT, stream.peek(&mut first)).await??;
    if first != [TLS_HANDSHAKE] {
        return serve(stream, Peer::new(address, false, Vec::new()), app).await;
    }
    let acceptor = TlsAcceptor::from(doorman.keyring().trust().answering(Anonymous::Allowed));
    match timeout(HEAD_TIMEOUT, acceptor.accept(stream).into_fallible()).await? {
        Ok(stream) => {
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
            is_known.store(!chain.is_empty(), Ordering::Relaxed);
            serve(stream, Peer::new(address, true, chain), app).await
        }
        Err((error, mut stream)) => {
            distrust_in(&error).into_iter().for_each(|why| doorman.handle_refusal(address, why));
            // Closing on its unread request would reset the connection, and hide the alert.
            timeout(HEAD_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await??;
            Err(error)
        }
    }
}

async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: Peer,
    app: Router,
) -> io::Result<()> {
    let app = TowerToHyperService::new(Extension(peer).layer(app));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(LARGEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), app);
    connection.await.map_err(io::Error::other)
}
