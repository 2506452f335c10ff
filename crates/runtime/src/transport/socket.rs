//! TCP as the transport wants it.
//!
//! Invariant: no connection outlives a partition by long. The kernel would otherwise retransmit
//! at ever longer intervals, and stay silent for minutes after the network had healed.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;

/// Just past the third retransmission, which comes 1.4 s after the data.
const UNACKNOWLEDGED_LIMIT_MS: u32 = 1500;
/// Finds the peers that vanished while we had nothing to say to them.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(30);
/// After a power cut, the whole cluster dials at once.
const BACKLOG: i32 = 4096;

/// Binds the port on which an endpoint is dialled.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address).map_err(|error| {
        let advice = "the address must be this machine's, and the port free";
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; {advice}"))
    })?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(stream, UNACKNOWLEDGED_LIMIT_MS)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(stream, Duration::from_secs(1))?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}
