//! One lane, one volume on two groups, and a clock that moves only when told to.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, ChecksumKey, GroupId, LayerId, Time, VolumeId};
use holdfast_gateway::*;
use holdfast_host::SimulatedHost;
use holdfast_map::*;
use holdfast_wire::control::{FromManager, GatewayInfo, Tenure, ToManager, Unchanged, VolumeState};
use holdfast_wire::relay::Relay;
use holdfast_wire::stream::{self, Reply, ToLane};
use holdfast_wire::{Message, Node, Outgoing};

use crate::primary::Primary;

const WRITER: WriterId = WriterId(1);
pub const VOLUME: VolumeId = VolumeId(5);
pub const HERE: GatewayId = GatewayId(1);
pub const THERE: GatewayId = GatewayId(2);
pub const CLIENT: ClientId = ClientId(1);
pub const GUEST: GuestId = GuestId(77);
pub const BLOCK: u64 = BLOCK_BYTES as u64;
/// The first block that belongs to the second group.
pub const FAR: u64 = 256;
const MANAGER: Endpoint = Endpoint::Manager(ManagerId(0));

pub struct Rig {
    pub proof_age: Duration,
    pub lane: Lane,
    pub host: SimulatedHost,
    pub now: Time,
    pub groups: [Primary; 2],
    pub grant: Option<Grant>,
    /// Further volumes, which these primaries cannot serve.
    pub neighbours: Vec<Grant>,
    /// The lane's attachments that the managers list as deposed.
    pub deposed: Vec<AttachmentId>,
    pub gateway: GatewayId,
    pub revision: u64,
    pub tenure: Tenure,
    pub release: holdfast_format::Release,
    pub managers_up: bool,
    /// Messages other than pings that the lane has sent to shards.
    pub messages: u64,
    /// Reports that the lane has sent to the managers.
    pub reports: u64,
    pub answers: BTreeMap<u64, Result<Answer, Error>>,
    /// While this is set, answers get no further than the gateway's own buffers.
    pub undelivered: Option<Vec<Receipt>>,
    /// By tag, what was left of the writes that found too little space. If this is set, the client waits for space.
    pub rests: Option<BTreeMap<u64, Rest>>,
    pub relayed: Vec<Relay>,
    /// How long the lane last said that a primary had been silent.
    pub complaint: Duration,
    /// Nothing that the lane sends there arrives.
    pub cut_off: Option<Endpoint>,
    limits: Limits,
    starts: u64,
    last_tag: u64,
}

pub fn key() -> ChecksumKey {
    ChecksumKey::new([9; 32])
}

fn start_lane(
    now: Time,
    (gateway, host): (GatewayId, &SimulatedHost),
    limits: Limits,
    entropy: u64,
) -> Lane {
    let config = Config {
        id: LaneId { gateway, index: 0 },
        gateway: GatewayInfo {
            name: "here".into(),
            host: 1,
            incarnation: Default::default(),
            lanes: 1,
            socket_dir: String::new(),
        },
        key: key(),
        managers: vec![ManagerId(0)],
        timing: Timing::default(),
        limits,
        meetings: Default::default(),
        entropy,
        build: Default::default(),
    };
    Lane::new(now, config, Box::new(host.clone()))
}

pub fn write(block: u64, byte: u8) -> Request {
    Request::Write { offset: block * BLOCK, data: vec![byte; BLOCK_BYTES].into(), fua: false }
}

/// Of the first group's last block, and of block [`FAR`].
pub fn across_groups(byte: u8) -> Request {
    let data = vec![byte; 2 * BLOCK_BYTES].into();
    Request::Write { offset: (FAR - 1) * BLOCK, data, fua: false }
}

pub fn read(block: u64) -> Request {
    Request::Read { offset: block * BLOCK, length: BLOCK as u32 }
}

pub fn filled(byte: u8) -> Option<Result<Answer, Error>> {
    Some(Ok(Answer::Data(vec![byte; BLOCK_BYTES].into())))
}

pub const DONE: Option<Result<Answer, Error>> = Some(Ok(Answer::Done));
pub const BARRED: Option<Result<Answer, Error>> = Some(Err(Error::Barred));
pub const REVOKED: Option<Result<Answer, Error>> = Some(Err(Error::Revoked));
pub const ADMITTED: Option<Verdict> = Some(Verdict::Admitted);
pub const ERRORS_ONLY: Option<Verdict> = Some(Verdict::ErrorsOnly);

pub fn refused(why: Refusal) -> Option<Verdict> {
    Some(Verdict::Refused(why))
}

impl Rig {
    pub fn new() -> Self {
        Self::with_limits(Limits::default())
    }

    pub fn with_limits(limits: Limits) -> Self {
        let mut rig = Self::unstarted(HERE, limits);
        rig.connect();
        rig
    }

    /// Its lane has yet to hear that it holds the volume.
    pub fn unstarted(gateway: GatewayId, limits: Limits) -> Self {
        let attachment = AttachmentId { volume: VOLUME, number: 100 };
        let attachments = Attachments::default().attaching(Attachment::new(attachment, gateway));
        let (host, now) = (SimulatedHost::default(), Time(1_000_000_000));
        let volume = VolumeSpec {
            id: VOLUME,
            name: "db".into(),
            size_bytes: 128 << 20,
            groups: vec![GroupId(0), GroupId(1)],
            layer: LayerId(0),
            below: Default::default(),
            cache: CacheMode::WriteBack,
            limits: RateLimits::default(),
            serial: None.into(),
            reconnected_at_bytes: 0.into(),
            bodies: Default::default(),
        };
        Self {
            proof_age: Duration::ZERO,
            lane: start_lane(now, (gateway, &host), limits, 0),
            host,
            now,
            groups: [0, 1].map(|group| Primary::new(key(), group)),
            grant: Some(Grant {
                volume,
                generation: 1,
                attachment,
                backing: Default::default(),
                visiting: None,
                attachments: attachments.unwrap(),
            }),
            neighbours: Vec::new(),
            deposed: Vec::new(),
            gateway,
            revision: 10,
            tenure: Tenure::default(),
            release: holdfast_format::Release::PREVIOUS,
            managers_up: true,
            messages: 0,
            reports: 0,
            answers: BTreeMap::new(),
            undelivered: None,
            rests: None,
            complaint: Duration::ZERO,
            cut_off: None,
            relayed: Vec::new(),
            limits,
            starts: 0,
            last_tag: 0,
        }
    }

    pub fn connect(&mut self) {
        self.settle();
        self.open(CLIENT, VOLUME, Origin::Local(GUEST));
    }

    /// Connects a client that need not wait, but for the record to note a client over TCP.
    pub fn open(&mut self, client: ClientId, volume: VolumeId, origin: Origin) {
        let hello = match origin {
            Origin::Local(guest) => Hello::local(volume, guest),
            Origin::Remote => Hello::remote(self.id()),
        };
        let verdict = self.greet(client, hello);
        assert!(verdict == ADMITTED || verdict == ERRORS_ONLY, "{verdict:?}");
    }

    /// The managers obey the lane for as long as the client waits for them.
    pub fn greet(&mut self, client: ClientId, hello: Hello) -> Option<Verdict> {
        let mut verdict = self.lane.greet(client, hello);
        while verdict.is_none() && self.obey().is_some() {
            verdict = self.verdict(client);
        }
        verdict
    }

    /// As a QEMU is started that is to be given a guest.
    pub fn by_full_name(&self, guest: GuestId) -> Hello {
        Hello { asked: Asked::Attachment(self.id().lasting("db")), ..Hello::local(VOLUME, guest) }
    }

    /// It drops the events before it.
    pub fn verdict(&mut self, client: ClientId) -> Option<Verdict> {
        std::iter::from_fn(|| self.lane.poll_event()).find_map(|event| match event {
            Event::Verdict(id, verdict) if id == client => Some(verdict),
            _ => None,
        })
    }

    pub fn leave(&mut self, client: ClientId) {
        self.lane.disconnect(client, Parting::Goodbye);
    }

    pub fn id(&self) -> AttachmentId {
        self.grant.as_ref().unwrap().attachment
    }

    /// Changes the record, and grants the lane what that then gives it.
    pub fn order(&mut self, order: impl FnOnce(&Attachments) -> Option<Attachments>) {
        let mut grant = self.grant.take().expect("the lane has an attachment");
        let record = order(&grant.attachments).expect("the order changes nothing");
        grant.generation += u64::from(record.holder_id() != grant.attachments.holder_id());
        grant.attachments = record;
        self.follow(grant);
    }

    /// Takes any gateway's grant.
    pub fn follow(&mut self, grant: Grant) {
        let record = &grant.attachments;
        let own =
            record.deposed.iter().filter(|it| it.gateway == self.gateway && !it.has_remote_client);
        self.deposed = own.map(|it| it.id).collect();
        self.grant = record.at(self.gateway).map(|(role, own)| {
            let holder = LaneId { gateway: record.holder.as_ref().unwrap().gateway, index: 0 };
            let visiting = (role != Role::Holder).then_some(holder);
            Grant { attachment: own.id, visiting, ..grant.clone() }
        });
        self.revision += 1;
        self.push_grants(self.revision, self.grant.clone());
        self.settle();
    }

    /// Makes the move that the lane asks for, if any.
    pub fn obey(&mut self) -> Option<Move> {
        let mut reports = self.lane.report().volumes.into_iter();
        let (report, gateway) = (reports.find(|it| it.step.is_some())?, self.gateway);
        let step = report.step?;
        let after = |it: &Attachments| it.after(gateway, report.serial, step);
        match self.neighbours.iter_mut().find(|it| it.volume.id == report.volume) {
            Some(grant) => {
                grant.attachments = after(&grant.attachments).expect("the move changes nothing");
                self.revision += 1;
                self.push_grants(self.revision, self.grant.clone());
            }
            None => self.order(after),
        }
        Some(step)
    }

    /// Replaces the lane with that of a new process, which has yet to hear from anyone. Returns the old one.
    pub fn kill(&mut self) -> Lane {
        self.host.revive();
        self.starts += 1;
        let lane = start_lane(self.now, (self.gateway, &self.host), self.limits, self.starts);
        std::mem::replace(&mut self.lane, lane)
    }

    pub fn restart(&mut self) {
        self.kill();
        self.connect();
    }

    pub fn change_grant(&mut self, change: impl FnOnce(&mut Grant)) {
        let grant = self.grant.as_mut().unwrap();
        change(grant);
        if grant.volume.is_export() {
            let Source { volume, layers, .. } = &grant.backing.sources[0];
            let top = layers.highest().unwrap();
            grant.attachment = AttachmentId::of_export(grant.volume.id, *volume, top);
            grant.attachments = Attachments::default();
        }
        self.revision += 1;
        self.push_grants(self.revision, self.grant.clone());
        self.settle();
    }

    pub fn push_grants(&mut self, revision: u64, grant: Option<Grant>) {
        self.push_grants_at(MapVersion { revision, writer: WRITER }, grant);
    }

    /// From a map that has only ever had this version's writer.
    pub fn push_grants_at(&mut self, version: MapVersion, grant: Option<Grant>) {
        self.push_list(version, grant, Unchanged::default());
    }

    /// A list that only names the volume.
    pub fn push_unchanged(&mut self, revision: u64, since: u64) {
        let unchanged = Unchanged { since, volumes: vec![self.id().volume] };
        self.push_list(MapVersion { revision, writer: WRITER }, None, unchanged);
    }

    fn push_list(&mut self, version: MapVersion, grant: Option<Grant>, unchanged: Unchanged) {
        let routes = self.groups.iter().map(|group| group.route.clone()).collect();
        // The rig's primaries check none, but a lane relays only to the peers that its permit names.
        let permits = grant.iter().map(|Grant { volume, attachments, .. }| {
            let (gateway, groups) = (GatewayId(0), volume.groups.clone());
            let peers = attachments.live().map(|it| it.1.gateway).collect();
            let permit = Permit {
                gateway,
                volume: volume.id,
                groups,
                right: Right::Visit,
                peers,
                map_version: None,
            };
            (volume.id, PermitKey::new([7; 32]).sign(permit))
        });
        let permits = permits.collect();
        self.hear_manager(FromManager::Grants {
            receipt: PermitKey::new([7; 32]).receipt(version),
            versions: VersionVector {
                horizon: 0,
                latest: vec![version],
                groups: 1,
                release: self.release,
            },
            tenure: self.tenure.since,
            grants: grant.into_iter().chain(self.neighbours.clone()).collect(),
            unchanged,
            deposed: self.deposed.iter().map(|&id| ("db".to_owned(), id)).collect(),
            permits,
            routes,
        });
    }

    pub fn hear_manager(&mut self, message: FromManager) {
        self.lane.handle_message(self.now, MANAGER, Message::FromManager(message));
    }

    pub fn state(&self) -> VolumeState {
        self.lane.report().volumes[0].state.clone()
    }

    /// Returns the request's tag, and lets nothing else happen.
    pub fn submit_as(&mut self, client: ClientId, request: Request) -> u64 {
        self.last_tag += 1;
        match self.rests {
            Some(_) => self.lane.submit_rest(self.now, client, self.last_tag, request, None),
            None => self.lane.submit(self.now, client, self.last_tag, request),
        }
        self.last_tag
    }

    pub fn ask_rest(&mut self, request: Request, pin: &Pin) -> Option<Result<Answer, Error>> {
        self.last_tag += 1;
        self.lane.submit_rest(self.now, CLIENT, self.last_tag, request, Some(pin));
        self.answer(self.last_tag)
    }

    pub fn begin(&mut self, request: Request) -> u64 {
        let tag = self.submit_as(CLIENT, request);
        self.settle();
        tag
    }

    /// `None` if it has not been answered by the time that all is quiet.
    pub fn answer(&mut self, tag: u64) -> Option<Result<Answer, Error>> {
        self.settle();
        self.answers.remove(&tag)
    }

    pub fn ask(&mut self, request: Request) -> Option<Result<Answer, Error>> {
        let tag = self.begin(request);
        self.answer(tag)
    }

    pub fn save(&mut self) {
        self.groups.iter_mut().for_each(Primary::save);
        self.settle();
    }

    pub fn pass(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        self.settle();
        while self.now < end {
            self.now = self.lane.wake_at().map_or(end, |at| at.min(end)).max(self.now);
            self.settle();
        }
    }

    /// Passes messages until none is left.
    pub fn settle(&mut self) {
        let mut busy = true;
        while std::mem::take(&mut busy) | self.collect() {
            for group in 0..self.groups.len() {
                busy |= !self.groups[group].frozen && self.groups[group].step();
                busy |= self.deliver(group);
            }
        }
    }

    pub fn deliver(&mut self, group: usize) -> bool {
        let from = Endpoint::Shard(self.groups[group].shard());
        let Some(reply) = self.groups[group].outbox.pop_front() else { return false };
        self.lane.handle_message(self.now, from, Message::ToLane(reply));
        true
    }

    /// Takes what the lane has to say, unless it was killed before it could.
    pub fn collect(&mut self) -> bool {
        self.lane.advance(self.now);
        let mut spoke = false;
        while !self.host.is_killed()
            && let Some(outgoing) = self.lane.poll_message()
        {
            self.carry(outgoing);
            spoke = true;
        }
        while !self.host.is_killed()
            && let Some(Completion { tag, result, rest, receipt, .. }) = self.lane.poll_completion()
        {
            assert!(self.answers.insert(tag, result).is_none());
            if let Some(rests) = &mut self.rests {
                rests.extend(rest.map(|rest| (tag, rest)));
            }
            match &mut self.undelivered {
                Some(receipts) => receipts.extend(receipt),
                None => receipt.into_iter().for_each(|it| self.lane.confirm_delivery(it)),
            }
            spoke = true;
        }
        spoke
    }

    fn carry(&mut self, Outgoing { to, message, .. }: Outgoing) {
        let leads = |group: &Primary| Endpoint::Shard(group.shard()) == to;
        self.reports += u64::from(matches!(message, Message::ToManager(ToManager::LaneReport(_))));
        match message {
            _ if self.cut_off == Some(to) => {}
            Message::Ping { sent } if self.groups.iter().any(|g| leads(g) && !g.frozen) => {
                self.lane.handle_message(self.now, to, Message::Pong { sent });
            }
            Message::Relay(relay) => self.relayed.push(relay),
            Message::Challenge { sent } if self.groups.iter().any(|g| leads(g) && !g.frozen) => {
                let age = self.proof_age;
                self.lane.handle_message(self.now, to, Message::LivenessProof { sent, age });
            }
            Message::ToPrimary(message) => {
                self.messages += 1;
                let group = &mut self.groups[message.stream.group.0 as usize];
                if let stream::Request::Locate { unheard_for, .. } = message.request {
                    self.complaint = unheard_for;
                    let reply = Reply::Located(Box::new(group.route.clone()));
                    let located = Message::ToLane(ToLane { stream: message.stream, reply });
                    self.lane.handle_message(self.now, to, located);
                } else if leads(group) {
                    group.inbox.push_back(message);
                }
            }
            Message::ToManager(ToManager::StartLane { nonce, .. }) if self.managers_up => {
                let (start, tenure, revision) = (self.starts + 1, self.tenure, self.revision);
                self.hear_manager(FromManager::LaneStarted { nonce, start, tenure, revision });
            }
            Message::ToManager(ToManager::LaneReport(report))
                if self.managers_up && report.revision < self.revision =>
            {
                self.push_grants(self.revision, self.grant.clone());
            }
            _ => {}
        }
    }
}
