//! A gateway that has a genuine credential and genuine permits, and says whatever it likes: to
//! shards, to the manager, and through a migration to an honest gateway.
//!
//! Invariant: afterwards no group is stalled, and another tenant can read what it wrote before
//! and write again.

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod every_field;
#[cfg(test)]
mod flattening;
#[cfg(test)]
mod old_permits;
#[cfg(test)]
mod twins;
#[cfg(test)]
mod visitors;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Epoch, GroupId, Payload, VolumeId};
use holdfast_gateway::{self as guest, Answer, ClientId, GuestId, Hello, Parting};
use holdfast_golden::input::{Input, pick};
use holdfast_manager::api::{self, Attach, NewClone, SnapshotName};
use holdfast_map::{Challenge, Claim, Endpoint, Grant, MapReceipt, Pass, Permit, Right, Signed};
use holdfast_wire::Message;
use holdfast_wire::control::{FromManager, LaneReport, ToManager};
use holdfast_wire::relay::{Body, QuestionId, Relay};
use holdfast_wire::stream::{Closure, Reply, Request, StreamId, ToLane, ToPrimary};
use serde::Deserialize;

use crate::cluster::{Cluster, HONEST, MANAGER, VOLUME_BYTES, gateway_info, lane_of};

const HOSTILE: &str = "hostile";
const VICTIM: ClientId = ClientId(0);
/// The honest gateway's guest on the volume that migrates.
const MIGRANT: ClientId = ClientId(1);
const PATIENCE: Duration = Duration::from_secs(30);
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

#[derive(Deserialize)]
enum Step {
    Raw {
        to: u8,
        message: Box<Message>,
    },
    /// With one of its permits, to a group's primary unless `astray`.
    Stream {
        permit: u8,
        group: u8,
        number: u8,
        start: u64,
        astray: bool,
        request: Request,
    },
    /// On the stream that opened last, with the right epoch, volume, number and checksums.
    InTurn(Request),
    Report(Box<LaneReport>),
    Relay {
        permit: u8,
        id: QuestionId,
        body: Body,
    },
    HangUp(u8),
    Wait {
        millis: u16,
    },
    /// The honest gateway's guest uses the volume that migrates.
    Migrant {
        writes: bool,
    },
    Operator {
        deed: Deed,
        on_shared: bool,
    },
}

#[derive(Deserialize)]
enum Deed {
    Snapshot,
    Export,
    Clone,
    Flatten,
    DeleteSnapshot,
    Invite,
    Detach { force: bool },
    Attach,
    Delete,
}

struct Intruder {
    cluster: Cluster,
    /// Of its latest grants.
    receipt: Option<MapReceipt>,
    /// All that it was ever given.
    permits: Vec<Signed>,
    /// The latest that it has had of each volume.
    grants: BTreeMap<VolumeId, Grant>,
    opened: Option<(StreamId, Epoch)>,
    written: HashMap<StreamId, u64>,
    durable: HashMap<StreamId, u64>,
    /// The first reason that each stream was given.
    closures: HashMap<StreamId, Closure>,
    /// The honest gateway's last question.
    asked: Option<QuestionId>,
    /// The latest of each that it was given.
    challenge: Challenge,
    pass: Pass,
    shared: VolumeId,
}

pub fn run(bytes: &[u8]) {
    let mut intruder = Intruder::new();
    let data = Bytes::from(vec![5; BLOCK_BYTES]);
    let offsets = [0, VOLUME_BYTES / 2];
    let write = |offset| guest::Request::Write { offset, data: data.clone(), fua: true };
    for offset in offsets {
        intruder.victim_does(write(offset));
    }

    let mut known = vec![lane_of(HOSTILE).gateway.0, lane_of(HONEST).gateway.0];
    known.extend(intruder.cluster.manager.groups().map(|group| group.primary.0));
    Input::new(bytes).knowing(known).steps().for_each(|step| intruder.take(step));

    intruder.take(Step::Wait { millis: 100 });
    for offset in offsets {
        let read = guest::Request::Read { offset, length: BLOCK_BYTES as u32 };
        assert!(intruder.victim_does(read) == Answer::Data(data.clone().into()));
        intruder.victim_does(write(offset));
    }
    intruder.check_manager();
}

impl Intruder {
    fn new() -> Self {
        let mut cluster = Cluster::healthy();
        assert!(cluster.run_until(PATIENCE, |it| it.lane.knows_its_volumes()), "no lane starts");
        let start = ToManager::StartLane {
            nonce: 1,
            gateway: gateway_info(HOSTILE),
            receipt: None,
            old_guests: vec![],
        };
        cluster.send(Endpoint::Lane(lane_of(HOSTILE)), MANAGER, Message::ToManager(start));
        let (receipt, permits, opened, written, durable, asked, shared) = Default::default();
        let (challenge, pass) = Default::default();
        let mut this = Self {
            cluster,
            receipt,
            permits,
            opened,
            written,
            durable,
            grants: BTreeMap::new(),
            closures: HashMap::new(),
            asked,
            challenge,
            pass,
            shared,
        };
        this.take(Step::Wait { millis: 0 });
        this.take(Step::Report(Box::default()));
        let victim = this.cluster.create("victim", HONEST);
        this.cluster.create("own", HOSTILE);
        this.shared = this.cluster.create("shared", HONEST);
        this.take(Step::Operator { deed: Deed::Invite, on_shared: true });
        assert_eq!(this.permits.len(), 2, "it owns one volume and visits another");
        this.cluster.admit(VICTIM, Hello::local(victim, GuestId(1)));
        this
    }

    fn victim_does(&mut self, request: guest::Request) -> Answer {
        self.cluster.lane.submit(self.cluster.now, VICTIM, 0, request);
        let mut answer = None;
        self.cluster.run_until(PATIENCE, |cluster| {
            let mut completions = std::iter::from_fn(|| {
                let completion = cluster.lane.poll_completion()?;
                completion.receipt.into_iter().for_each(|it| cluster.lane.confirm_delivery(it));
                Some(completion)
            });
            answer = completions.find(|it| it.client == VICTIM);
            answer.is_some()
        });
        answer.expect("another tenant is still served").result.expect("and gets no error")
    }

    fn check_manager(&mut self) {
        for request in [
            api::Request::List(Default::default()),
            api::Request::Activity,
            api::Request::ShowMapRebuild,
        ] {
            let response = self.cluster.call(request).expect("the manager still answers");
            serde_json::to_vec(&response).expect("in JSON");
        }
        let status = self.cluster.manager.status(self.cluster.now);
        assert!(status.stalled_groups.is_empty(), "{:?}", status.problems);
    }

    fn send(&mut self, to: Endpoint, message: Message) {
        self.cluster.send(Endpoint::Lane(lane_of(HOSTILE)), to, message);
    }

    fn endpoint(&self, nth: u8) -> Endpoint {
        self.cluster.shards.get(usize::from(nth % 4)).map_or(MANAGER, |it| Endpoint::Shard(it.0))
    }

    fn take(&mut self, step: Step) {
        let mut wait = Duration::ZERO;
        let permit_of = |nth| Box::new(pick(&self.permits, nth).expect("it has two").clone());
        match step {
            Step::Raw { to, message } => self.send(self.endpoint(to), *message),
            Step::Stream { permit, group, number, start, astray, mut request } => {
                let signed = permit_of(permit);
                let (volume, groups) = (signed.permit.volume, &signed.permit.groups);
                let generation = match signed.permit.right {
                    Right::Attachment { generation, .. } => generation,
                    _ => 0,
                };
                match &mut request {
                    Request::ReadSealed { read, pass, .. } => {
                        read.extent.object.volume = volume;
                        pass.get_or_insert_with(|| Box::new(self.pass));
                    }
                    Request::Countersign { challenge, .. } => *challenge = self.challenge,
                    _ => {}
                }
                let group = pick(groups, group).copied().unwrap_or(GroupId(0));
                let claim = Claim { generation, start };
                let stream = StreamId { group, volume, claim, number: number.into() };
                self.request(stream, request, Some(signed), astray);
            }
            Step::InTurn(request) => self.request_in_turn(request),
            Step::Report(report) => {
                let receipt = self.receipt;
                let revision = receipt.map_or(0, |receipt| receipt.version.revision);
                let report = LaneReport { revision, receipt, ..*report };
                self.send(MANAGER, Message::ToManager(ToManager::LaneReport(report)));
            }
            Step::Relay { permit, id, body } => {
                let permit = permit_of(permit);
                let id = self.asked.filter(|_| matches!(body, Body::Answer(_))).unwrap_or(id);
                let own = self.grants.get(&permit.permit.volume).map(|it| it.attachment);
                let attachment = own.filter(|_| matches!(body, Body::Question(_)));
                let attachment = attachment.unwrap_or(id.attachment);
                let id = QuestionId { volume: permit.permit.volume, attachment, ..id };
                let relay = Relay { peer: lane_of(HONEST), id, body, permit: Some(permit) };
                self.send(self.endpoint(0), Message::Relay(relay));
            }
            Step::HangUp(nth) => {
                let (now, endpoint) = (self.cluster.now, self.endpoint(nth));
                let node = self.cluster.node(endpoint).expect("it is in the cluster");
                node.handle_link_down(now, Endpoint::Lane(lane_of(HOSTILE)));
            }
            Step::Wait { millis } => wait = Duration::from_millis(millis.into()).min(LONGEST_WAIT),
            Step::Migrant { writes } => {
                let (lane, now) = (&mut self.cluster.lane, self.cluster.now);
                lane.disconnect(MIGRANT, Parting::Goodbye);
                let verdict = lane.greet(MIGRANT, Hello::local(self.shared, GuestId(2)));
                let request = match writes {
                    true => guest::Request::zero(0, 512, false),
                    false => guest::Request::Read { offset: 0, length: 512 },
                };
                if verdict.is_some() {
                    lane.submit(now, MIGRANT, 0, request);
                }
            }
            Step::Operator { deed, on_shared } => {
                let _ = self.cluster.call(deed.on(if on_shared { "shared" } else { "own" }));
            }
        }
        self.cluster.run_until(wait, |_| false);
        self.listen();
    }

    fn request_in_turn(&mut self, mut request: Request) {
        let Some((stream, current)) = self.opened else { return };
        match &mut request {
            Request::Write(write) => {
                let written = self.written.entry(stream).or_default();
                *written += 1;
                (write.epoch, write.number) = (current, *written);
                write.extent.object.volume = stream.volume;
                if write.payload.is_some() && write.extent.is_valid() {
                    let data = vec![6; usize::from(write.extent.count) * BLOCK_BYTES];
                    write.payload =
                        Some(Payload::checksummed(&self.cluster.key, write.extent, data.into()));
                }
            }
            Request::Read { epoch, read } => {
                (*epoch, read.extent.object.volume) = (current, stream.volume);
            }
            _ => {}
        }
        self.request(stream, request, None, false);
    }

    fn request(
        &mut self,
        stream: StreamId,
        request: Request,
        permit: Option<Box<Signed>>,
        astray: bool,
    ) {
        let group = self.cluster.manager.groups().find(|group| group.id == stream.group);
        let primary = group.map(|group| group.primary);
        let drives: BTreeMap<_, _> = (self.cluster.shards.iter())
            .filter_map(|(id, shard, _)| {
                Some((shard.store(holdfast_replica::Bay(0))?.identity().drive, *id))
            })
            .collect();
        for (drive, shard) in drives {
            if (Some(drive) == primary) != astray {
                let message = ToPrimary {
                    drive,
                    start: Default::default(),
                    stream,
                    request: request.clone(),
                    permit: permit.clone(),
                };
                self.send(Endpoint::Shard(shard), Message::ToPrimary(message));
            }
        }
    }

    fn listen(&mut self) {
        for message in self.cluster.outside.drain(..) {
            match message {
                Message::FromManager(FromManager::Grants { receipt, grants, permits, .. }) => {
                    self.receipt = Some(receipt);
                    self.grants.extend(grants.into_iter().map(|it| (it.volume.id, it)));
                    for (_, permit) in permits {
                        // Each list of grants brings the same rights again, under a later version.
                        let right = |it: &Signed| Permit { map_version: None, ..it.permit.clone() };
                        if self.permits.iter().all(|known| right(known) != right(&permit)) {
                            self.permits.push(permit);
                        }
                    }
                }
                Message::ToLane(ToLane { stream, reply: Reply::Opened { epoch } }) => {
                    self.opened = Some((stream, epoch));
                }
                Message::ToLane(ToLane { stream, reply: Reply::Progress(progress) }) => {
                    self.durable.insert(stream, progress.durable);
                }
                Message::ToLane(ToLane {
                    reply: Reply::Closed(Closure::Challenged(it)), ..
                }) => {
                    self.challenge = it;
                }
                Message::ToLane(ToLane { reply: Reply::Countersigned(it), .. }) => self.pass = it,
                Message::ToLane(ToLane { stream, reply: Reply::Closed(closure) }) => {
                    self.closures.entry(stream).or_insert(closure);
                }
                Message::Relay(Relay { id, body: Body::Question(_), .. }) => self.asked = Some(id),
                _ => {}
            }
        }
    }
}

impl Deed {
    fn on(self, volume: &str) -> api::Request {
        use api::Request::*;
        let (name, gateway) = (volume.to_owned(), Some(HOSTILE.to_owned()));
        let snapshot = SnapshotName { volume: name.clone(), name: "snapshot".into() };
        match self {
            Self::Snapshot => {
                CreateSnapshot { snapshot, owners: [].into(), token: None, unix_time: 0 }
            }
            Self::Export => Export { snapshot, gateway },
            Self::Clone => {
                let clone = NewClone {
                    name: "clone".into(),
                    cache: Default::default(),
                    token: None,
                    ..Default::default()
                };
                Clone { snapshot, clone }
            }
            Self::Flatten => Flatten { name: "clone".into() },
            Self::DeleteSnapshot => DeleteSnapshot { snapshot, id: None },
            Self::Invite => Invite { name, gateway },
            Self::Detach { force } => Detach { name, force },
            Self::Attach => {
                let how = self::Attach { gateway, force: true, ..Default::default() };
                Attach { name: if volume == "own" { "clone".into() } else { name }, how }
            }
            Self::Delete => Delete { name, id: None, with_snapshots: true },
        }
    }
}
