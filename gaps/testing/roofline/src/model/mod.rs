//! The least that a request can cost over the kernel's TCP: a gateway and three servers, each a thread
//! that always polls.
//!
//! ```text
//! guest -unix socket, or memory-> gateway -TCP-> primary -TCP-> two followers
//! ```
//!
//! Invariant: a write is answered once all three servers have written it, so a flush goes no further
//! than the gateway.

mod gateway;
mod links;
mod server;

use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::{process, thread};

use anyhow::Result;
use holdfast_block::{BLOCK_BYTES, ChecksumKey};
use holdfast_load::Frontend;
use rustix::net::sockopt::set_socket_send_buffer_size;

use self::gateway::{Gateway, Ring};
use self::links::{Links, Secrecy};
use self::server::Server;
use crate::closed_loop::{Disk, Request, Tag};

const SERVERS: usize = 3;
/// The link between a server and the gateway, or the gateway and the guest. Lower ones lead to servers.
const UP: usize = SERVERS;
const TAGS: usize = 1 << Tag::BITS;
const GUEST_SOCKET_BYTES: usize = 2 << 20;

/// For requests of so many bytes. Returns the guest's end.
pub fn start(
    frontend: Frontend,
    bytes: usize,
    mut cores: impl Iterator<Item = u8>,
) -> Result<Box<dyn Disk>> {
    let (mut gateway, mut servers) = (Links::new()?, Vec::<Links>::new());
    for id in 0..SERVERS {
        let mut own = Links::new()?;
        for (link, other) in servers.iter_mut().enumerate().chain([(UP, &mut gateway)]) {
            let [near, far] = tcp_pair()?;
            own.add(link, near, Secrecy::Encrypted)?;
            other.add(id, far, Secrecy::Encrypted)?;
        }
        servers.push(own);
    }
    let (guest, ring): (Box<dyn Disk>, _) = match frontend {
        Frontend::Nbd => {
            let (mut links, (near, far)) = (Links::new()?, UnixStream::pair()?);
            for (links, socket) in [(&mut links, near), (&mut gateway, far)] {
                set_socket_send_buffer_size(&socket, GUEST_SOCKET_BYTES)?;
                links.add(UP, socket, Secrecy::Plain)?;
            }
            (Box::new(SocketGuest { links, data: vec![1; bytes] }), None)
        }
        Frontend::VhostUser => {
            let ((asked, requests), (answers, answered)) = (sync_channel(TAGS), sync_channel(TAGS));
            (Box::new(RingGuest { asked, answered }), Some(Ring::new(requests, answers, bytes)?))
        }
    };
    let mut gateway = Gateway::new(gateway, ring);
    repeat(cores.next(), move || gateway.turn());
    for (id, links) in servers.into_iter().enumerate() {
        let mut server = Server::new(id, links, bytes)?;
        repeat(cores.next(), move || server.turn());
    }
    Ok(guest)
}

fn tcp_pair() -> Result<[TcpStream; 2]> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let ends = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
    ends.iter().try_for_each(|end| end.set_nodelay(true))?;
    Ok(ends)
}

/// On a thread of its own, until the process ends.
fn repeat(core: Option<u8>, turn: impl FnMut() -> Result<()> + Send + 'static) {
    thread::spawn(move || {
        let mut steps = core.map(crate::pin).into_iter().chain(std::iter::repeat_with(turn));
        eprintln!("the model has failed: {}", steps.find_map(Result::err).expect("it has no end"));
        process::exit(1);
    });
}

fn hash(key: &ChecksumKey, data: &[u8]) {
    data.chunks(BLOCK_BYTES).for_each(|block| _ = std::hint::black_box(key.of_bytes(block)));
}

struct SocketGuest {
    links: Links,
    data: Vec<u8>,
}

impl Disk for SocketGuest {
    fn ask(&mut self, tag: Tag, request: Request) -> Result<()> {
        let data = if request == Request::Write { &self.data[..] } else { &[] };
        self.links.outputs.send(UP, request.into(), tag, data)
    }

    fn exchange(&mut self, answered: &mut Vec<Tag>) -> Result<()> {
        self.links.outputs.flush()?;
        self.links.receive(|_, message| {
            answered.push(message.tag);
            Ok(())
        })
    }
}

struct RingGuest {
    asked: SyncSender<(Tag, Request)>,
    answered: Receiver<Tag>,
}

impl Disk for RingGuest {
    fn ask(&mut self, tag: Tag, request: Request) -> Result<()> {
        Ok(self.asked.send((tag, request))?)
    }

    fn exchange(&mut self, answered: &mut Vec<Tag>) -> Result<()> {
        answered.extend(self.answered.try_iter());
        Ok(())
    }
}
