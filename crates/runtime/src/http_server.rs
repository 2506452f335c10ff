//! Serves HTTP on a thread of its own.
//!
//! Invariant: connections are bounded in number, in size and in how long they may dawdle.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use holdfast_trust::{Anonymous, Chain, Distrust, Keyring, distrust_in};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const LARGEST_HEAD_BYTES: usize = 16 << 10;

/// The first byte of a TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// Lets a port take HTTPS as well.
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
    pub chain: Chain,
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
        doorman: Option<Arc<dyn Doorman>>,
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
    doorman: Option<Arc<dyn Doorman>>,
    app: Router,
) {
    let seats = Arc::new(Semaphore::new(most_connections));
    while let Ok(seat) = Arc::clone(&seats).acquire_owned().await {
        let Ok((stream, from)) = listener.accept().await else {
            // Most likely out of descriptors, which closing connections will cure.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (doorman, app) = (doorman.clone(), app.clone());
        tokio::spawn(async move {
            if let Err(error) = greet(stream, from, doorman, app).await {
                tracing::debug!("dropped an HTTP connection: {error}");
            }
            drop(seat);
        });
    }
}

async fn greet(
    stream: TcpStream,
    address: SocketAddr,
    doorman: Option<Arc<dyn Doorman>>,
    app: Router,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    timeout(HEAD_TIMEOUT, stream.peek(&mut first)).await??;
    let Some(doorman) = doorman.filter(|_| first == [TLS_HANDSHAKE]) else {
        return serve(stream, Peer { address, is_encrypted: false, chain: Vec::new() }, app).await;
    };
    let acceptor = TlsAcceptor::from(doorman.keyring().trust().answering(Anonymous::Allowed));
    match timeout(HEAD_TIMEOUT, acceptor.accept(stream).into_fallible()).await? {
        Ok(stream) => {
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
            serve(stream, Peer { address, is_encrypted: true, chain }, app).await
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
