//! What takes minutes by the clock, with the time made up. The rest is in the crate's `tests`.

use holdfast_map::{ServerId, ShardId};
use holdfast_trust::Role;
use mio::{Events, Poll};

use super::*;

struct Peer {
    transport: Transport,
    poll: Poll,
    address: SocketAddr,
}

impl Peer {
    fn new(file: &ClusterFile, keyring: &Arc<Keyring>, index: u16) -> Self {
        let own = Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
        let (listener, poll) = (listen(([127, 0, 0, 1], 0).into()).unwrap(), Poll::new().unwrap());
        let (address, registry) = (listener.local_addr().unwrap(), poll.registry().try_clone());
        let transport =
            Transport::new(own, file, keyring, Some(listener), registry.unwrap(), Token(0));
        Self { transport: transport.unwrap(), poll, address }
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(8);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).ok();
        events.iter().for_each(|event| self.transport.handle_event(event));
        self.transport.advance(now());
    }

    /// The next thing that this one hears.
    fn hear(&mut self, other: &mut Self) -> Incoming {
        let deadline = now() + Duration::from_secs(60);
        loop {
            if let Some(incoming) = self.transport.receive() {
                return incoming;
            }
            assert!(now() < deadline, "nothing came");
            other.turn();
            self.turn();
        }
    }

    /// That have carried data on its only connection, each counted once.
    fn packets(&self) -> u32 {
        let connection = self.transport.connections.values().next().unwrap();
        let info = socket::info(connection.socket()).unwrap();
        info.tcpi_data_segs_out - info.tcpi_total_retrans
    }

    fn ping(&mut self, other: &mut Self) {
        let (to, address, message) =
            (other.transport.own, Some(other.address), Message::ping(now()));
        self.transport.send(Outgoing { to, address, message: message.clone() });
        assert_eq!(other.hear(self), Incoming::Message(self.transport.own, message));
    }
}

fn pair() -> (tempfile::TempDir, [Peer; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.found_authority().unwrap();
    let keyring = file.keyring(Role::Server, "a").unwrap();
    (folder, [0, 1].map(|index| Peer::new(&file, &keyring, index)))
}

#[test]
fn behind_a_queue_messages_share_a_packet_unless_their_link_was_quiet() {
    const QUEUE: Duration = Duration::from_millis(30);
    let (_folder, [mut a, mut b]) = pair();
    a.ping(&mut b);
    let (from, to, later) = (a.transport.own, b.transport.own, now() + Duration::from_secs(3600));
    for index in [7, 7, 8, 8] {
        let peer = Endpoint::Shard(ShardId { server: ServerId::named("a"), index });
        let pong = Message::Pong { sent: later.earlier_by(QUEUE).0 };
        a.transport.round_trips.overhear(later, peer, &pong);
    }
    a.transport.round_trips.review(later);
    // Returns how many packets have left so far.
    let mut send = |sent, written_at| {
        let connection = a.transport.connections.values_mut().next().unwrap();
        (connection.path, connection.written_at) = (path::Path::with_round_trip(QUEUE), written_at);
        a.transport.send(Outgoing { to, address: None, message: Message::Ping { sent } });
        a.transport.write_unless_gathering(to);
        a.transport.flush();
        a.packets()
    };
    let before = send(0, Time(0));
    assert_eq!(send(1, now().earlier_by(QUEUE)), before + 1, "the link was quiet");
    assert!((2..10).all(|sent| send(sent, later) == before + 1));
    assert!(a.transport.timers.iter().any(|it| it.0.1 == Timer::Gathered(to)));
    a.transport.end_gathering(later + QUEUE / 2, to);
    a.transport.flush();
    assert_eq!(a.packets(), before + 2);
    for sent in 0..10 {
        assert_eq!(b.hear(&mut a), Incoming::Message(from, Message::Ping { sent }));
    }
}

#[test]
fn a_connection_is_closed_once_it_has_long_been_unused_and_opened_again_on_need() {
    let (_folder, [mut a, mut b]) = pair();
    for _ in 0..2 * TIDIES_UNTIL_CLOSED {
        a.ping(&mut b);
        a.transport.tidy(now());
        b.transport.tidy(now());
    }
    assert_eq!((a.transport.receive(), b.transport.receive()), (None, None));

    (0..=TIDIES_UNTIL_CLOSED).for_each(|_| a.transport.tidy(now()));
    assert_eq!(a.transport.receive(), Some(Incoming::LinkDown(b.transport.own)));
    assert_eq!(b.hear(&mut a), Incoming::LinkDown(a.transport.own));
    assert!(a.transport.connections.is_empty() && b.transport.connections.is_empty());
    b.ping(&mut a);
}
