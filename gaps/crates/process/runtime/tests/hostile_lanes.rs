//! What a gateway with a genuine credential can cost the transport of a shard or a manager.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{Block, Checksum, Content, Epoch, GroupId, Time};
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, ServerId, ShardId};
use holdfast_runtime::{ClusterFile, Incoming, ManagerAddress, Reactor, listen, now};
use holdfast_trust::Role;
use holdfast_wire::control::{GatewayInfo, LaneReport, Report, ToManager};
use holdfast_wire::notice::{Notice, Renewal};
use holdfast_wire::relay::{Answer, Body, QuestionId, Relay};
use holdfast_wire::stream::{Reply, StreamId, ToLane};
use holdfast_wire::{Message, Outgoing};

const PATIENCE: Duration = Duration::from_secs(60);
const PING: Message = Message::Ping { sent: 0 };
const MANAGER: Endpoint = Endpoint::Manager(ManagerId(0));

/// A shard or a manager, and some lanes of one gateway. All are stepped from this thread.
struct Rig {
    target: Reactor,
    place: (Endpoint, SocketAddr),
    lanes: Vec<Reactor>,
    _folder: tempfile::TempDir,
}

fn lane(index: u16) -> LaneId {
    LaneId { gateway: GatewayId::named("evil"), index }
}

fn shard() -> Endpoint {
    Endpoint::Shard(ShardId { server: ServerId::named("0"), index: 0 })
}

impl Rig {
    fn new(endpoint: Endpoint, lanes: impl IntoIterator<Item = u16>) -> Self {
        let (_folder, listener) =
            (tempfile::tempdir().unwrap(), listen("127.0.0.1:0".parse().unwrap()).unwrap());
        let address = listener.local_addr().unwrap();
        let mut file = ClusterFile::generate(_folder.path(), Vec::new(), Vec::new());
        file.managers = vec![ManagerAddress { wire: address, http: address }];
        file.found_authority().unwrap();
        let role = if endpoint == MANAGER { Role::Manager } else { Role::Server };
        let (own, evil) =
            (file.keyring(role, "0"), file.keyring(Role::Hypervisor, "evil").unwrap());
        let target = Reactor::new(endpoint, &file, &own.unwrap(), Some(listener)).unwrap();
        let lane = |index| Reactor::new(Endpoint::Lane(lane(index)), &file, &evil, None).unwrap();
        let lanes = lanes.into_iter().map(lane).collect();
        Self { target, place: (endpoint, address), lanes, _folder }
    }

    fn send(&mut self, nth: usize, message: Message) {
        let (to, address) = self.place;
        self.lanes[nth].send(Outgoing { to, address: Some(address), message });
        self.lanes[nth].flush();
    }

    /// One turn of the target. Gives what it received from lanes.
    fn turn(&mut self) -> Vec<Incoming> {
        self.target.wait(Some(Time(0))).unwrap();
        let is_from_a_lane =
            |(Incoming::Message(from, _) | Incoming::LinkDown(from)): &Incoming| {
                matches!(from, Endpoint::Lane(_))
            };
        std::iter::from_fn(|| self.target.receive()).filter(is_from_a_lane).collect()
    }

    /// Whether the message is handed to the core. If not, the connection must end.
    fn is_taken(&mut self, nth: usize, message: Message) -> bool {
        self.send(nth, message);
        self.send(nth, PING);
        let deadline = now() + PATIENCE;
        while now() < deadline {
            if self.turn().contains(&Incoming::Message(Endpoint::Lane(lane(nth as u16)), PING)) {
                return true;
            }
            self.lanes[nth].wait(Some(Time(0))).unwrap();
            if let Some(Incoming::LinkDown(_)) = self.lanes[nth].receive() {
                return false;
            }
        }
        panic!("it is neither taken nor refused");
    }

    fn connect_all(&mut self) {
        assert!((0..self.lanes.len()).all(|nth| self.is_taken(nth, Message::Ping { sent: 1 })));
    }
}

fn relay(bytes: usize) -> Message {
    let id = QuestionId {
        volume: Default::default(),
        start: 0,
        number: 0,
        attachment: holdfast_map::AttachmentId { volume: Default::default(), number: 0 },
    };
    let body = Body::Answer(Answer::Data { bytes: vec![0; bytes].into(), checksum: Checksum(0) });
    Message::Relay(Relay { peer: lane(0), id, body, permit: None })
}

fn report(bytes: usize) -> Message {
    let report = LaneReport { lost_groups: vec![GroupId(0); bytes], ..LaneReport::default() };
    Message::ToManager(ToManager::LaneReport(report))
}

fn start(name: &str) -> Message {
    let gateway = GatewayInfo {
        name: name.into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: "/run".into(),
    };
    Message::ToManager(ToManager::StartLane {
        nonce: 1,
        gateway,
        receipt: None,
        old_guests: vec![],
    })
}

#[test]
fn a_lane_may_send_only_its_own_kinds_of_message_and_only_so_long() {
    let servers_report = ToManager::Report(Report {
        server: String::new(),
        place: 0,
        drives: Vec::new(),
        sequel: Default::default(),
    });
    let (chain, signature) = (vec![Vec::new(); 1 << 20], Vec::new());
    let renewal = Message::Notice(Notice::Renewal(Renewal { chain, signature }));
    for (to, message, is_taken) in [
        (shard(), relay(256 << 10), true),
        (shard(), relay(1 << 20), false),
        (shard(), report(0), false),
        (shard(), Message::RollCall { sent: 0, missing: Vec::new() }, false),
        (MANAGER, report(2 << 20), true),
        (MANAGER, report(9 << 20), false),
        (MANAGER, renewal, false),
        (MANAGER, Message::ToManager(servers_report), false),
    ] {
        assert_eq!(Rig::new(to, [0]).is_taken(0, message), is_taken);
    }
}

#[test]
fn a_gateway_has_the_name_in_its_certificate_and_only_so_many_lanes() {
    assert!(Rig::new(MANAGER, [0]).is_taken(0, start("evil")));
    assert!(!Rig::new(MANAGER, [0]).is_taken(0, start("alias")));
    let mut rig = Rig::new(shard(), [LaneId::MOST]);
    rig.send(0, PING);
    while rig.lanes[0].receive().is_none() {
        assert_eq!(rig.turn(), []);
        rig.lanes[0].wait(Some(Time(0))).unwrap();
    }
}

#[test]
fn all_lanes_share_one_budget_for_answers_that_are_not_collected() {
    let mut rig = Rig::new(shard(), 0..8);
    rig.connect_all();
    let content = Content::Data { checksum: Checksum(0), bytes: vec![0; 4096].into() };
    let blocks = vec![Block { content, ..Block::ABSENT }; 256];
    let (group, volume, claim) = Default::default();
    let reply = Reply::Blocks {
        epoch: Epoch::ZERO,
        id: 1,
        blocks,
        load: Default::default(),
        empty_after: 0,
        attestation: None,
    };
    let megabyte =
        Message::ToLane(ToLane { stream: StreamId { group, volume, claim, number: 1 }, reply });
    let answer_each_lane = |rig: &mut Rig, megabytes| {
        for index in (0..megabytes).flat_map(|_| 0..8) {
            let (to, message) = (Endpoint::Lane(lane(index)), megabyte.clone());
            rig.target.send(Outgoing { to, address: None, message });
        }
    };
    // First it is only made to wait.
    answer_each_lane(&mut rig, 40);
    assert_eq!(rig.target.receive(), None);
    rig.send(0, PING);
    let heard = (0..10).flat_map(|_| rig.turn());
    let broken = heard.inspect(|it| assert!(matches!(it, Incoming::LinkDown(_)), "{it:?}")).count();
    answer_each_lane(&mut rig, 60);
    assert!(broken + std::iter::from_fn(|| rig.target.receive()).count() >= 4);
}

#[test]
fn a_gateway_that_was_made_to_wait_is_heard_once_it_has_caught_up() {
    let mut rig = Rig::new(shard(), [0]);
    rig.connect_all();
    let content = Content::Data { checksum: Checksum(0), bytes: vec![0; 4096].into() };
    let blocks = vec![Block { content, ..Block::ABSENT }; 256];
    let (group, volume, claim) = Default::default();
    let reply = Reply::Blocks {
        epoch: Epoch::ZERO,
        id: 1,
        blocks,
        load: Default::default(),
        empty_after: 0,
        attestation: None,
    };
    let message =
        Message::ToLane(ToLane { stream: StreamId { group, volume, claim, number: 1 }, reply });
    for message in vec![message; 160] {
        rig.target.send(Outgoing { to: Endpoint::Lane(lane(0)), address: None, message });
    }
    assert!(rig.is_taken(0, Message::Ping { sent: 1 }));
}

#[test]
fn all_lanes_share_one_turn_and_each_gets_its_own() {
    let mut rig = Rig::new(shard(), 0..32);
    rig.connect_all();
    (0..32 * 4).for_each(|n| rig.send(n % 32, relay(8 << 10)));
    let (mut heard, deadline) = (0, now() + PATIENCE);
    while heard < 32 * 4 {
        let in_one_turn = rig.turn().len();
        assert!(in_one_turn <= 64 && now() < deadline, "{in_one_turn} messages");
        heard += in_one_turn;
        rig.lanes.iter_mut().for_each(|lane| _ = lane.wait(Some(Time(0))).unwrap());
    }
}

#[test]
fn a_manager_reads_only_so_fast_from_one_gateway() {
    let (mut rig, began) = (Rig::new(MANAGER, 0..2), now());
    assert!((0..15).all(|n| rig.is_taken(n % 2, report(1 << 20))));
    assert!(now() - began > Duration::from_secs(1));
}
