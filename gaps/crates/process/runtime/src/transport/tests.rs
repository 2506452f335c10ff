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

    fn ping(&mut self, other: &mut Self) {
        let (to, address, message) =
            (other.transport.own, Some(other.address), Message::ping(now()));
        self.transport.send(Outgoing { to, address, message: message.clone() });
        assert_eq!(other.hear(self), Incoming::Message(self.transport.own, message));
    }
}

#[test]
fn a_connection_is_closed_once_it_has_long_been_unused_and_opened_again_on_need() {
    let folder = tempfile::tempdir().unwrap();
    let file = ClusterFile::generate(folder.path(), Vec::new(), Vec::new());
    file.found_authority().unwrap();
    let keyring = file.keyring(Role::Server, "a").unwrap();
    let [mut a, mut b] = [0, 1].map(|index| Peer::new(&file, &keyring, index));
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
