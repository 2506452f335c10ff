//! Real reactors on loopback, stepped from one thread so that races can be staged.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ServerId, ShardId};
use holdfast_runtime::{ClusterFile, Encryption, Incoming, Reactor, listen, now};
use holdfast_trust::{Keyring, Role};
use holdfast_wire::control::{Report, ToManager};
use holdfast_wire::{Message, Outgoing};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const PATIENCE: Duration = Duration::from_secs(60);

struct Peer {
    endpoint: Endpoint,
    address: SocketAddr,
    reactor: Reactor,
    seen: Vec<Incoming>,
}

struct Cluster {
    file: ClusterFile,
    keyring: Arc<Keyring>,
    _folder: tempfile::TempDir,
}

impl Peer {
    fn new(cluster: &Cluster, index: u16) -> Self {
        let endpoint = Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
        let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let reactor =
            Reactor::new(endpoint, &cluster.file, &cluster.keyring, Some(listener)).unwrap();
        Self { endpoint, address, reactor, seen: Vec::new() }
    }

    fn place(&self) -> (Endpoint, SocketAddr) {
        (self.endpoint, self.address)
    }

    fn send(&mut self, (to, address): (Endpoint, SocketAddr), message: Message) {
        self.reactor.send(Outgoing { to, address: Some(address), message });
        self.reactor.flush();
    }

    fn turn(&mut self) {
        self.reactor.wait(Some(Time(0))).unwrap();
        self.seen.extend(std::iter::from_fn(|| self.reactor.receive()));
    }
}

fn cluster() -> Cluster {
    let folder = tempfile::tempdir().unwrap();
    let file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.found_authority().unwrap();
    Cluster { keyring: file.keyring(Role::Server, "a").unwrap(), file, _folder: folder }
}

fn ping(sent: u64) -> Message {
    Message::Ping { sent }
}

fn bulky(bytes: usize) -> Message {
    Message::ToManager(ToManager::Report(Report {
        sequel: Default::default(),
        place: 0,
        server: "x".repeat(bytes),
        drives: Vec::new(),
    }))
}

/// Steps both until each has seen as many things as wanted.
fn run_until(a: &mut Peer, b: &mut Peer, wanted: (usize, usize)) {
    let deadline = now() + PATIENCE;
    while a.seen.len() < wanted.0 || b.seen.len() < wanted.1 {
        assert!(now() < deadline, "saw only {} and {}", a.seen.len(), b.seen.len());
        a.turn();
        b.turn();
    }
}

fn connected_pair(cluster: &Cluster) -> (Peer, Peer) {
    let (mut a, mut b) = (Peer::new(cluster, 0), Peer::new(cluster, 1));
    a.send(b.place(), ping(0));
    run_until(&mut a, &mut b, (0, 1));
    b.seen.clear();
    (a, b)
}

#[test]
fn messages_of_all_sizes_arrive_in_order() {
    for encryption in [Encryption::Never, Encryption::Always] {
        let mut cluster = cluster();
        cluster.file.encryption = encryption;
        let (mut a, mut b) = connected_pair(&cluster);
        let sizes = || (0..200).map(|n| (1 << (n % 23)) + n);
        sizes().for_each(|size| a.send(b.place(), bulky(size)));
        run_until(&mut a, &mut b, (0, 200));
        assert!(
            b.seen.into_iter().eq(sizes().map(|size| Incoming::Message(a.endpoint, bulky(size))))
        );
    }
}

/// What a wiretap between two peers sees, when only the dialer's setting is this.
fn overheard(encryption: Encryption) -> Vec<u8> {
    let mut cluster = cluster();
    let (mut b, tap) = (Peer::new(&cluster, 1), listen("127.0.0.1:0".parse().unwrap()).unwrap());
    cluster.file.encryption = encryption;
    let (mut a, far) = (Peer::new(&cluster, 0), b.address);
    a.send((b.endpoint, tap.local_addr().unwrap()), bulky(1000));
    let tapping = std::thread::spawn(move || {
        let (near, far) =
            (Arc::new(tap.accept().unwrap().0), Arc::new(TcpStream::connect(far).unwrap()));
        let (from, to) = (far.clone(), near.clone());
        std::thread::spawn(move || std::io::copy(&mut &*from, &mut &*to));
        let (mut heard, mut part) = (Vec::new(), [0; 4096]);
        while let Ok(length @ 1..) = (&*near).read(&mut part) {
            heard.extend_from_slice(&part[..length]);
            (&*far).write_all(&part[..length]).unwrap();
        }
        heard
    });
    run_until(&mut a, &mut b, (0, 1));
    drop(a);
    tapping.join().unwrap()
}

#[test]
fn a_wiretap_reads_nothing_if_either_end_wants_encryption() {
    let is_legible = |heard: Vec<u8>| heard.windows(16).any(|it| it == [b'x'; 16]);
    assert!(is_legible(overheard(Encryption::Auto)));
    assert!(!is_legible(overheard(Encryption::Always)));
}

#[test]
fn simultaneous_dials_settle_without_a_link_down() {
    let cluster = cluster();
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut peers = [Peer::new(&cluster, 0), Peer::new(&cluster, 1)];
        let places = [peers[0].place(), peers[1].place()];
        let mut sent = [0, 0];
        while sent.iter().any(|&count| count < 10) {
            let side = random.random_range(0..2);
            if random.random() {
                // Part of each dial runs on other threads, which must get as far as any stage.
                std::thread::sleep(Duration::from_micros(random.random_range(0..300)));
                peers[side].turn();
            } else {
                peers[side].send(places[1 - side], ping(sent[side]));
                sent[side] += 1;
            }
        }
        let [a, b] = &mut peers;
        run_until(a, b, (sent[1] as usize, sent[0] as usize));
        for (side, peer) in peers.iter().enumerate() {
            let from = places[1 - side].0;
            let expected: Vec<_> =
                (0..sent[1 - side]).map(|n| Incoming::Message(from, ping(n))).collect();
            assert_eq!(peer.seen, expected, "seed {seed}");
        }
    }
}

#[test]
fn a_dead_peers_last_words_come_before_the_link_down() {
    let (mut a, mut b) = connected_pair(&cluster());
    a.send(b.place(), ping(1));
    let dead = a.endpoint;
    drop(a);
    run_until(&mut Peer::new(&cluster(), 9), &mut b, (0, 2));
    assert_eq!(b.seen, [Incoming::Message(dead, ping(1)), Incoming::LinkDown(dead)]);
}

#[test]
fn a_restart_that_closed_nothing_is_reported_before_its_first_message() {
    let cluster = cluster();
    let (old, mut b) = connected_pair(&cluster);
    let mut new = Peer::new(&cluster, 0);
    new.send(b.place(), ping(1));
    run_until(&mut new, &mut b, (0, 2));
    assert_eq!(
        b.seen,
        [Incoming::LinkDown(old.endpoint), Incoming::Message(old.endpoint, ping(1))]
    );
}

#[test]
fn a_peer_that_moved_is_found_while_its_old_address_is_still_named() {
    let cluster = cluster();
    let [mut a, mut b, mut bystander] = [0, 1, 2].map(|index| Peer::new(&cluster, index));
    let deadline = now() + PATIENCE;
    while b.seen.is_empty() {
        assert!(now() < deadline);
        for address in [bystander.address, b.address, bystander.address] {
            a.send((b.endpoint, address), ping(0));
        }
        [&mut a, &mut b, &mut bystander].into_iter().for_each(Peer::turn);
    }
    assert_eq!(bystander.seen, []);
}

#[test]
fn a_wrong_credential_or_cluster_carries_nothing() {
    let (right, mut foreign) = (cluster(), cluster());
    foreign.file.id = right.file.id;
    let holding = |role, name| Cluster {
        file: right.file.clone(),
        keyring: right.file.keyring(role, name).unwrap(),
        ..cluster()
    };
    for wrong in [foreign, cluster(), holding(Role::Server, "b"), holding(Role::Hypervisor, "a")] {
        let (mut a, mut b) = (Peer::new(&wrong, 0), Peer::new(&right, 1));
        a.send(b.place(), ping(0));
        run_until(&mut a, &mut b, (1, 0));
        assert_eq!((a.seen, b.seen), (vec![Incoming::LinkDown(b.endpoint)], vec![]));
    }
}

#[test]
fn strangers_are_dropped_and_peers_do_not_notice() {
    let (mut a, mut b) = connected_pair(&cluster());
    for noise in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 9000], b"HOLDFAST\x01\0", b""] {
        let mut stranger = TcpStream::connect(b.address).unwrap();
        stranger.write_all(noise).unwrap();
        stranger.set_read_timeout(Some(PATIENCE)).unwrap();
        let hung_up = std::thread::spawn(move || stranger.read_to_end(&mut Vec::new()));
        while !hung_up.is_finished() {
            b.reactor.wait(Some(now() + Duration::from_millis(5))).unwrap();
        }
        let kind = hung_up.join().unwrap().err().map(|error| error.kind());
        assert_ne!(kind, Some(std::io::ErrorKind::WouldBlock));
    }
    a.send(b.place(), ping(1));
    run_until(&mut a, &mut b, (0, 1));
    assert_eq!(b.seen, [Incoming::Message(a.endpoint, ping(1))]);
}

#[test]
fn a_peer_gets_through_behind_a_crowd_of_callers() {
    let cluster = cluster();
    let (mut a, mut b) = (Peer::new(&cluster, 0), Peer::new(&cluster, 1));
    let _crowd: Vec<_> = (0..120).map(|_| TcpStream::connect(b.address).unwrap()).collect();
    a.send(b.place(), ping(0));
    run_until(&mut a, &mut b, (0, 1));
}

#[test]
fn failed_dials_are_reported_and_paced() {
    let mut a = Peer::new(&cluster(), 0);
    let nobody = (Peer::new(&cluster(), 1).endpoint, "127.0.0.1:1".parse().unwrap());
    let began = now();
    for _ in 0..10 {
        a.send(nobody, ping(0));
        while a.reactor.receive() != Some(Incoming::LinkDown(nobody.0)) {
            a.reactor.wait(None).unwrap();
        }
    }
    assert!(now() - began > Duration::from_millis(300));
}

#[test]
fn a_paused_peer_keeps_its_link_until_the_buffer_overflows() {
    let (mut a, mut b) = connected_pair(&cluster());
    a.send(b.place(), ping(1));
    std::thread::sleep(Duration::from_secs(3));
    run_until(&mut a, &mut b, (0, 1));
    assert_eq!(a.seen, []);
    (0..18).for_each(|_| a.send(b.place(), bulky(16 << 20)));
    assert_eq!(a.reactor.receive(), Some(Incoming::LinkDown(b.endpoint)));
}

#[test]
fn messages_to_oneself_loop_back() {
    let mut a = Peer::new(&cluster(), 0);
    a.send(a.place(), ping(1));
    a.reactor.wait(None).unwrap();
    assert_eq!(a.reactor.receive(), Some(Incoming::Message(a.endpoint, ping(1))));
}
