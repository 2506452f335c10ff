//! Serves HTTP on a thread of its own.
//!
//! Invariant: connections are bounded in number, in size and in how long they may dawdle.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::sleep;

const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const LARGEST_HEAD_BYTES: usize = 16 << 10;

/// It stops when this is dropped.
pub struct HttpServer {
    _runtime: Runtime,
}

impl HttpServer {
    pub fn start(
        name: &str,
        listener: std::net::TcpListener,
        most_connections: usize,
        app: Router,
    ) -> io::Result<Self> {
        let runtime = worker(name)?;
        listener.set_nonblocking(true)?;
        let _context = runtime.enter();
        runtime.spawn(accept(TcpListener::from_std(listener)?, most_connections, app));
        Ok(Self { _runtime: runtime })
    }
}

pub fn worker(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()
}

async fn accept(listener: TcpListener, most_connections: usize, app: Router) {
    let seats = Arc::new(Semaphore::new(most_connections));
    while let Ok(seat) = Arc::clone(&seats).acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            // Most likely out of descriptors, which closing connections will cure.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_TIMEOUT)
            .max_buf_size(LARGEST_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(app.clone()));
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("dropped an HTTP connection: {error}");
            }
            drop(seat);
        });
    }
}
