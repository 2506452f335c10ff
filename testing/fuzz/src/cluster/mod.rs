//! The smallest cluster, in which nothing fails: three shards, a manager and an honest gateway.
//!
//! Invariant: it starts in milliseconds, and always in the same way, which the simulator does not.

#[cfg(test)]
mod accepted_loss;
mod etcd;
#[cfg(test)]
mod room;

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time, VolumeId};
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_gateway::{ClientId, Event, Hello, Lane, Verdict};
use holdfast_host::SimulatedHost;
use holdfast_manager::Manager;
use holdfast_manager::api::{self, Attach, NewVolume, Request, Response};
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, PermitKey, ServerId, ShardId};
use holdfast_replica::{Bay, Shard};
use holdfast_store::{Format, Identity, Owner, Tuning};
use holdfast_wire::control::GatewayInfo;
use holdfast_wire::{Message, Node, Outgoing};

pub use self::etcd::Etcd;

pub const MANAGER: Endpoint = Endpoint::Manager(ManagerId(0));
pub const HONEST: &str = "honest";
const DRIVE_BLOCKS: u64 = 8192;
/// So that one tenant cannot fill the drives, which would rightly stop the others.
pub const VOLUME_BYTES: u64 = 2 << 20;
const MOST_TURNS_AT_AN_INSTANT: u32 = 10_000;
/// Timers run no oftener than this.
const TICK: Duration = Duration::from_millis(5);

pub struct Cluster {
    pub now: Time,
    pub key: ChecksumKey,
    pub shards: Vec<(ShardId, Shard, SimDrive)>,
    pub manager: Manager,
    pub etcd: Etcd,
    pub lane: Lane,
    /// What was sent to any other gateway.
    pub outside: VecDeque<Message>,
    /// Sees each message on its way, and may change it or lose it.
    pub tamper: Box<dyn FnMut(Endpoint, Outgoing) -> Option<Outgoing>>,
    in_transit: VecDeque<(Endpoint, Outgoing)>,
    /// A manager draws ids from a call's, so each needs its own.
    calls: api::CallId,
}

pub fn lane_of(gateway: &str) -> LaneId {
    LaneId { gateway: GatewayId::named(gateway), index: 0 }
}

pub fn permit_key() -> PermitKey {
    PermitKey::new([8; 32])
}

pub fn gateway_info(name: &str) -> GatewayInfo {
    GatewayInfo {
        name: name.into(),
        host: 1,
        incarnation: Default::default(),
        lanes: 1,
        socket_dir: "/run".into(),
    }
}

pub fn start_lane(now: Time, key: &ChecksumKey, gateway: GatewayInfo, entropy: u64) -> Lane {
    let config = holdfast_gateway::Config {
        id: lane_of(&gateway.name),
        gateway,
        key: key.clone(),
        managers: vec![ManagerId(0)],
        timing: Default::default(),
        limits: Default::default(),
        meetings: Default::default(),
        entropy,
        build: Default::default(),
    };
    Lane::new(now, config, Box::new(SimulatedHost::default()))
}

impl Cluster {
    fn new(etcd: Etcd, blocks: u64) -> Self {
        let (now, key, permits) = (Time(0), ChecksumKey::new([7; 32]), permit_key());
        let shard = |index: u8| {
            let name = index.to_string();
            let id = ShardId { server: ServerId::named(&name), index: 0 };
            let config = holdfast_replica::Config {
                id,
                server: name.clone(),
                host: name.clone(),
                rack: name.clone(),
                address: ([10, 0, 0, index], 7400).into(),
                cluster: ClusterId(1),
                key: key.clone(),
                permits: permits.clone(),
                managers: vec![ManagerId(0)],
                timing: Default::default(),
                recover: holdfast_replica::recover_in_place,
                claims: Default::default(),
                place: 0,
                entropy: (u64::from(index) + 1) << 32,
                build: Default::default(),
            };
            let mut shard = Shard::new(now, config);
            shard.add_drive("drive".into(), blocks, Default::default());
            let config = SimConfig { latency: Latency::INSTANT, ..SimConfig::default() };
            let mut drive = SimDrive::new(blocks, config);
            let identity =
                Identity { cluster: ClusterId(1), drive: DriveId(index.into()), key: key.clone() };
            let (owner, tuning) = (Owner::new(&name, &name), Tuning::for_drive(blocks));
            let format = Format::owned_by(Some(owner), blocks, identity, tuning);
            let format = format.expect("the drive is large enough");
            blocking::run(&mut drive, &mut Time(0), format).expect("it has no faults");
            (id, shard, drive)
        };
        let manager = holdfast_manager::Config {
            settle: Duration::ZERO,
            groups_per_drive: 2,
            ..Default::default()
        };
        let mut manager = Manager::new(now, manager, permits.clone(), 1);
        // Without a council it has no vote, and could endorse no failover.
        manager.expect_managers(0, [(0, "manager".to_owned())].into_iter());
        Self {
            shards: (1..=3).map(shard).collect(),
            manager,
            lane: start_lane(now, &key, gateway_info(HONEST), 1),
            outside: VecDeque::new(),
            tamper: Box::new(|_, outgoing| Some(outgoing)),
            in_transit: VecDeque::new(),
            calls: 0,
            now,
            key,
            etcd,
        }
    }

    pub fn healthy() -> Self {
        Self::healthy_with_drives(DRIVE_BLOCKS)
    }

    fn healthy_with_drives(blocks: u64) -> Self {
        let mut cluster = Self::new(Etcd { revision: 1, ..Etcd::default() }, blocks);
        let is_up = |it: &mut Self| {
            let has_gateway = it.manager.gateway_name(GatewayId::named(HONEST)).is_some();
            has_gateway && it.manager.status(it.now).healthy
        };
        assert!(cluster.run_until(Duration::from_secs(10), is_up), "the cluster does not start");
        cluster
    }

    pub fn create(&mut self, name: &str, gateway: &str) -> VolumeId {
        let (name, size_bytes) = (name.to_owned(), VOLUME_BYTES);
        let (cache, limits, token) = Default::default();
        let volume = NewVolume {
            name: name.clone(),
            size_bytes,
            cache,
            limits,
            token,
            ..Default::default()
        };
        self.call(Request::Create(volume)).expect("a volume can be made");
        let how = Attach { gateway: Some(gateway.into()), ..Attach::default() };
        match self.call(Request::Attach { name, how }) {
            Ok(Response::Volume(volume)) => volume.id,
            other => panic!("{other:?}"),
        }
    }

    pub fn call(&mut self, request: Request) -> Result<Response, api::Error> {
        self.calls += 1;
        self.manager.handle_call(self.now, self.calls, request);
        let mut response = None;
        self.run_until(Duration::from_secs(60), |it| {
            response = it.manager.poll_response();
            response.is_some()
        });
        response.expect("every call is answered").1
    }

    /// Waits for the end of its handshake.
    pub fn admit(&mut self, client: ClientId, hello: Hello) {
        let verdict = self.lane.greet(client, hello).or_else(|| self.await_verdict(client));
        assert_eq!(verdict, Some(Verdict::Admitted));
    }

    pub fn await_verdict(&mut self, client: ClientId) -> Option<Verdict> {
        let mut verdict = None;
        self.run_until(Duration::from_secs(10), |it| {
            verdict = std::iter::from_fn(|| it.lane.poll_event()).find_map(|event| match event {
                Event::Verdict(judged, verdict) if judged == client => Some(verdict),
                _ => None,
            });
            verdict.is_some()
        });
        verdict
    }

    pub fn node(&mut self, endpoint: Endpoint) -> Option<&mut dyn Node> {
        match endpoint {
            Endpoint::Shard(id) => Some(&mut self.shards.iter_mut().find(|it| it.0 == id)?.1),
            Endpoint::Manager(_) => Some(&mut self.manager),
            Endpoint::Lane(id) => (id == lane_of(HONEST)).then_some(&mut self.lane),
        }
    }

    pub fn send(&mut self, from: Endpoint, to: Endpoint, message: Message) {
        self.in_transit.push_back((from, Outgoing { to, address: None, message }));
    }

    /// Says whether `is_done` agreed in time.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let end = self.now + limit;
        loop {
            let has_settled = (0..MOST_TURNS_AT_AN_INSTANT).any(|_| !self.turn());
            assert!(has_settled, "the cluster never comes to rest");
            if is_done(self) {
                return true;
            } else if self.now >= end {
                return false;
            }
            let shards = self.shards.iter().flat_map(|it| [it.1.wake_at(), it.2.wake_at()]);
            let due = shards.chain([self.manager.wake_at(), self.lane.wake_at()]).flatten();
            self.now = due.fold(end, Time::min).max(self.now + TICK);
        }
    }

    /// Says whether anything happened.
    fn turn(&mut self) -> bool {
        let now = self.now;
        while let Some((from, outgoing)) = self.in_transit.pop_front() {
            let Some(Outgoing { to, message, .. }) = (self.tamper)(from, outgoing) else {
                continue;
            };
            match self.node(to) {
                Some(node) => node.handle_message(now, from, message),
                None => self.outside.push_back(message),
            }
        }
        let mut advance = |from, node: &mut dyn Node| {
            node.advance(now);
            self.in_transit.extend(std::iter::from_fn(|| Some((from, node.poll_message()?))));
        };
        advance(Endpoint::Lane(lane_of(HONEST)), &mut self.lane);
        advance(MANAGER, &mut self.manager);
        self.manager.look_here(now);
        let mut has_worked = self.etcd.serve(now, &mut self.manager);
        for (id, shard, drive) in &mut self.shards {
            advance(Endpoint::Shard(*id), shard);
            while let Some((_, request)) = shard.poll_io() {
                drive.submit(now, request);
            }
            while let Some(completion) = drive.poll(now) {
                shard.handle_completion(now, Bay(0), completion);
                has_worked = true;
            }
        }
        has_worked || !self.in_transit.is_empty()
    }
}
