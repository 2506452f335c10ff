//! What a set of machines can carry with no Holdfast on them: a commit's six packets, and no more.
//!
//! Run it on each: `bare_commits INDEX START_UNIX_SECONDS SECONDS RATE ADDRESS...`. One thread
//! sends 4 KiB to a random machine, where another passes it to two more and waits for both.
//!
//! Invariant: as in `holdfast bench`, a commit is timed from when it was due.

use std::collections::HashMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rand::Rng;
use rustix::event::{Timespec, epoll};

const HEADER: usize = 16;
const PAYLOAD: usize = 4096;
const WARMUP: Duration = Duration::from_secs(4);
/// More commits than this wait, with their clocks running.
const DEPTH: usize = 1024;
const WRITE: u64 = 0;
const COPY: u64 = 1;
const COPIED: u64 = 2;
const WRITTEN: u64 = 3;

struct Socket {
    stream: TcpStream,
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

/// The first sockets lead to the machines, in order. The rest are from callers.
struct Sockets {
    all: Vec<Socket>,
    poller: std::os::fd::OwnedFd,
    to_flush: Vec<usize>,
    landing: Vec<u8>,
}

impl Sockets {
    fn new(streams: impl Iterator<Item = TcpStream>) -> Self {
        let poller = epoll::create(epoll::CreateFlags::empty()).unwrap();
        let watch = |(index, stream): (u64, TcpStream)| {
            stream.set_nodelay(true).and_then(|()| stream.set_nonblocking(true)).unwrap();
            let data = epoll::EventData::new_u64(index);
            epoll::add(&poller, &stream, data, epoll::EventFlags::IN).unwrap();
            Socket { stream, unread: Vec::new(), unsent: Vec::new() }
        };
        let all = (0..).zip(streams).map(watch).collect();
        Self { all, poller, to_flush: Vec::new(), landing: vec![0; 256 << 10] }
    }

    fn send(&mut self, to: usize, kind: u64, tag: u64) {
        let unsent = &mut self.all[to].unsent;
        self.to_flush.extend(unsent.is_empty().then_some(to));
        unsent.extend([kind, tag].into_iter().flat_map(u64::to_le_bytes));
        unsent.resize(unsent.len() + if kind <= COPY { PAYLOAD } else { 0 }, 7);
    }

    /// Sends what is queued, waits, and returns each message's socket, kind and tag.
    fn turn(&mut self, longest: Duration) -> Vec<(usize, u64, u64)> {
        self.to_flush.retain(|&index| {
            let Socket { stream, unsent, .. } = &mut self.all[index];
            unsent.drain(..stream.write(unsent).unwrap_or(0));
            !unsent.is_empty()
        });
        let (mut events, mut messages) = (Vec::with_capacity(1024), Vec::new());
        let timeout = Timespec::try_from(longest).unwrap();
        epoll::wait(&self.poller, rustix::buffer::spare_capacity(&mut events), Some(&timeout)).ok();
        for index in events.iter().map(|event| event.data.u64() as usize) {
            let Socket { stream, unread, .. } = &mut self.all[index];
            match stream.read(&mut self.landing) {
                Ok(length @ 1..) => unread.extend_from_slice(&self.landing[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                _ => epoll::delete(&self.poller, &*stream).unwrap(),
            }
            let mut rest = &unread[..];
            while let [kind, tag, ..] = rest.as_chunks().0 {
                let (kind, tag) = (u64::from_le_bytes(*kind), u64::from_le_bytes(*tag));
                let length = HEADER + if kind <= COPY { PAYLOAD } else { 0 };
                let Some(after) = rest.get(length..) else { break };
                messages.push((index, kind, tag));
                rest = after;
            }
            unread.drain(..unread.len() - rest.len());
        }
        messages
    }
}

fn dial_all(addresses: &[SocketAddr]) -> Vec<TcpStream> {
    let dial = |address| loop {
        match TcpStream::connect(address) {
            Ok(stream) => break stream,
            Err(_) => thread::sleep(Duration::from_millis(50)),
        }
    };
    thread::scope(|scope| {
        let dials: Vec<_> = addresses.iter().map(|it| scope.spawn(move || dial(it))).collect();
        dials.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn serve(own: usize, addresses: &[SocketAddr], listener: &TcpListener) -> ! {
    let callers = listener.incoming().map(Result::unwrap).take(2 * addresses.len());
    let mut sockets = Sockets::new(dial_all(addresses).into_iter().chain(callers));
    let (mut waiting, mut last_tag) = (HashMap::new(), 0);
    loop {
        for (from, kind, tag) in sockets.turn(Duration::from_millis(1)) {
            match kind {
                WRITE => {
                    last_tag += 1;
                    waiting.insert(last_tag, (from, tag, 2));
                    for step in rand::seq::index::sample(&mut rand::rng(), addresses.len() - 1, 2) {
                        sockets.send((own + 1 + step) % addresses.len(), COPY, last_tag);
                    }
                }
                COPY => sockets.send(from, COPIED, tag),
                _ => match waiting.remove(&tag).unwrap() {
                    (writer, its_tag, 1) => sockets.send(writer, WRITTEN, its_tag),
                    (writer, its_tag, _) => drop(waiting.insert(tag, (writer, its_tag, 1))),
                },
            }
        }
    }
}

fn main() {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [own, start, seconds, rate] = [0, 1, 2, 3].map(|at| words[at].parse::<u64>().unwrap());
    let addresses: Vec<SocketAddr> = words[4..].iter().map(|it| it.parse().unwrap()).collect();
    let listener = holdfast_runtime::listen(addresses[own as usize]).unwrap();
    let everyone = addresses.clone();
    thread::spawn(move || serve(own as usize, &everyone, &listener));

    let mut sockets = Sockets::new(dial_all(&addresses).into_iter());
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start) - WARMUP;
    thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
    let (origin, end) = (Instant::now(), WARMUP + Duration::from_secs(seconds));
    let (mut due, mut in_flight, mut waits) = (Duration::ZERO, 0, Vec::new());
    while origin.elapsed() < end {
        while due <= origin.elapsed() && in_flight < DEPTH {
            sockets.send(rand::random_range(0..addresses.len()), WRITE, due.as_micros() as u64);
            due += Duration::from_secs_f64(-(1.0 - rand::rng().random::<f64>()).ln() / rate as f64);
            in_flight += 1;
        }
        let next = if in_flight < DEPTH { due } else { end };
        for (_, _, due) in sockets.turn(next.saturating_sub(origin.elapsed())) {
            let now = origin.elapsed();
            waits.extend((now > WARMUP).then(|| now.as_micros() as u64 - due));
            in_flight -= 1;
        }
    }
    waits.sort_unstable();
    let at = |thousandths| waits.get(waits.len() * thousandths / 1000).copied().unwrap_or_default();
    let (carried, p50, p99) = (waits.len() as u64 / seconds, at(500), at(990));
    println!(r#"{{"offered":{rate},"commits_s":{carried},"p50_us":{p50},"p99_us":{p99}}}"#);
    // The others may still need this machine.
    thread::sleep(Duration::from_millis(500));
}
