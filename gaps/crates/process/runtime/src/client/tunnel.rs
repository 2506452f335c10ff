//! A private socket on this machine that leads to another machine's gateway, for any NBD client.
//!
//! Invariant: no byte passes until TLS has shown the other end to be that very gateway.

use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use holdfast_manager::api::{Error, ErrorKind};
use holdfast_nbd::client::{self as nbd, Address};
use holdfast_trust::{Certificate, Keyring, Role};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::pki_types::ServerName;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::Client;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 256 << 10;

pub(super) struct Tunnel {
    socket: String,
    _runtime: Runtime,
    _folder: TempDir,
}

#[derive(Clone)]
struct FarEnd {
    gateway: String,
    address: (String, u16),
    tls: TlsConnector,
}

impl Client {
    /// The same client, whose URIs lead from this machine to its gateway, which listens for NBD there.
    pub fn by_way_of(self, address: Address) -> Result<Self, Error> {
        let gateway = self.gateway().unwrap_or_default();
        let tunnel = Tunnel::open(gateway, address, &*self.keyring.clone()?).map_err(|why| {
            ErrorKind::Unavailable.because(format!("cannot reach gateway {gateway} at that address: {why}. Give the one in its --nbd-listen"))
        })?;
        Ok(Self { tunnel: Some(Arc::new(tunnel)), ..self })
    }

    pub fn is_far_from_its_gateway(&self) -> bool {
        self.tunnel.is_some()
    }

    /// `uri` is for the gateway's own machine.
    pub(super) fn uri_from_here(&self, uri: String) -> String {
        let redirected = self.tunnel.as_ref().zip(uri.split_once('?'));
        redirected
            .map(|(tunnel, (export, _))| format!("{export}?socket={}", tunnel.socket))
            .unwrap_or(uri)
    }
}

impl Tunnel {
    fn open(gateway: &str, address: Address, keyring: &Keyring) -> io::Result<Self> {
        let Address::Tcp { host, port } = address else {
            return Err(io::Error::other("give HOST:PORT"));
        };
        let tls = keyring.trust().dialling(Role::Hypervisor).into();
        let far_end = FarEnd { gateway: gateway.to_owned(), address: (host, port), tls };
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        // So that a wrong address is reported before anything has been changed.
        runtime.block_on(async { far_end.dial().await.map(drop) })?;
        let folder =
            tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir()?;
        let socket = folder.path().join("nbd");
        let listener = runtime.block_on(async { UnixListener::bind(&socket) })?;
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                // The client reports a connection that has broken.
                tokio::spawn(far_end.clone().carry(client));
            }
        });
        let socket = utf8_percent_encode(&socket.to_string_lossy(), NON_ALPHANUMERIC).to_string();
        Ok(Self { socket, _runtime: runtime, _folder: folder })
    }
}

impl FarEnd {
    async fn dial(&self) -> io::Result<TlsStream<tokio::net::TcpStream>> {
        let address = self.address.clone();
        let plain = tokio::task::spawn_blocking(move || ask_for_tls(address)).await??;
        let name = ServerName::try_from(self.address.0.clone()).map_err(io::Error::other)?;
        let handshake = self.tls.connect(name, tokio::net::TcpStream::from_std(plain)?);
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let found = Certificate::first_of(&chain).map_err(io::Error::other)?.identity;
        if found.name() != self.gateway {
            return Err(io::Error::other(format!("that is {found}")));
        }
        Ok(stream)
    }

    /// The client is greeted here, and then finds the gateway where STARTTLS has left it: waiting for options.
    async fn carry(self, mut client: UnixStream) -> io::Result<()> {
        let mut gateway = self.dial().await?;
        client.write_all(&nbd::plainest_greeting()).await?;
        client.read_u32().await?;
        copy_bidirectional_with_sizes(&mut client, &mut gateway, BUFFER_BYTES, BUFFER_BYTES)
            .await
            .map(drop)
    }
}

fn ask_for_tls(address: (String, u16)) -> io::Result<TcpStream> {
    let mut plain = TcpStream::connect(address)?;
    plain.set_nodelay(true)?;
    plain.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    nbd::greet(&mut plain).and_then(|()| nbd::ask_for_tls(&mut plain)).map_err(io::Error::other)?;
    plain.set_nonblocking(true)?;
    Ok(plain)
}
