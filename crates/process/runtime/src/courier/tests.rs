//! Real reactors on loopback, whose transports change hands while messages are under way.

use std::net::SocketAddr;

use holdfast_map::{Endpoint, ServerId, ShardId};
use holdfast_trust::Role;
use holdfast_wire::Message;
use holdfast_wire::control::{Report, ToManager};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{ClusterFile, Encryption, Reactor, listen};

const PATIENCE: Duration = Duration::from_secs(120);

struct Peer {
    reactor: Reactor,
    place: (Endpoint, SocketAddr),
    sent: u64,
    received: u64,
    is_down: bool,
}

fn pair() -> (tempfile::TempDir, [Peer; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let mut file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.encryption = Encryption::Always;
    file.found_authority().unwrap();
    let keyring = file.keyring(Role::Server, "a").unwrap();
    let peer = |index| {
        let own = Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let place = (own, listener.local_addr().unwrap());
        let reactor = Reactor::new(own, &file, &keyring, Some(listener)).unwrap();
        Peer { reactor, place, sent: 0, received: 0, is_down: false }
    };
    (folder, [0, 1].map(peer))
}

impl Peer {
    /// However crowded the machine is.
    fn lend(&mut self) {
        self.reactor.lend_transport(Time(u64::MAX));
        assert!(self.reactor.has_lent_transport());
    }

    fn send(&mut self, (to, address): (Endpoint, SocketAddr), bytes: usize) {
        let (server, drives, sequel) = ("x".repeat(bytes), Vec::new(), Default::default());
        let message = Message::ToManager(ToManager::Report(Report {
            place: self.sent,
            server,
            drives,
            sequel,
        }));
        self.reactor.send(Outgoing { to, address: Some(address), message });
        self.reactor.flush();
        self.sent += 1;
    }

    /// As a worker gives it.
    fn turn(&mut self) {
        self.reactor.collect_events().unwrap();
        self.reactor.read_sockets();
        self.receive();
    }

    fn receive(&mut self) {
        while let Some(incoming) = self.reactor.receive() {
            assert!(!self.is_down);
            match incoming {
                Incoming::Message(_, Message::ToManager(ToManager::Report(report))) => {
                    assert_eq!(report.place, self.received, "lost, repeated or out of order");
                    self.received += 1;
                }
                _ => self.is_down = true,
            }
        }
    }
}

fn settle(a: &mut Peer, b: &mut Peer) {
    let deadline = now() + PATIENCE;
    while (a.received, b.received) != (b.sent, a.sent) {
        assert!(now() < deadline && !a.is_down && !b.is_down, "a message was left behind");
        a.turn();
        b.turn();
    }
}

#[test]
fn messages_arrive_once_and_in_order_however_the_transports_change_hands() {
    let (_folder, mut peers) = pair();
    let (places, mut random) = ([peers[1].place, peers[0].place], StdRng::seed_from_u64(1));
    for _ in 0..4000 {
        let side = random.random_range(0..2);
        match random.random_range(0..20) {
            0..3 => peers[side].lend(),
            3 => _ = peers[side].reactor.recall_transport(),
            4 => {
                let [a, b] = &mut peers;
                settle(a, b);
            }
            5..12 => peers[side].turn(),
            _ => peers[side].send(places[side], 1 << random.random_range(0..20)),
        }
    }
    let [a, b] = &mut peers;
    settle(a, b);
}

#[test]
fn a_courier_reads_little_ahead_of_a_loop_that_is_stuck() {
    const BYTES: usize = 64 << 10;
    let (_folder, [mut a, mut b]) = pair();
    a.send(b.place, 1);
    settle(&mut a, &mut b);
    b.lend();
    (0..400).for_each(|_| a.send(b.place, BYTES));
    for _ in 0..200 {
        a.turn();
        thread::sleep(Duration::from_millis(1));
    }
    b.reactor.recall_transport();
    b.receive();
    assert!(b.received * BYTES as u64 <= 2 * MOST_UNTAKEN_BYTES, "it read {}", b.received);
    settle(&mut a, &mut b);
}

#[test]
fn a_loop_that_ends_has_sent_what_it_flushed_and_a_lent_transport_reports_the_end() {
    let (_folder, [mut a, mut b]) = pair();
    a.send(b.place, 1);
    settle(&mut a, &mut b);
    [&mut a, &mut b].into_iter().for_each(Peer::lend);
    a.send(b.place, 1);
    drop(a);
    let deadline = now() + PATIENCE;
    while !b.is_down {
        assert!(now() < deadline);
        b.turn();
    }
    assert_eq!(b.received, 2);
}
