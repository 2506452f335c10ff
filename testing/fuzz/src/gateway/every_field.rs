//! Gives each field of each message that a lane can send extreme and false values, one at a time.
//!
//! It edits the encoded message at every byte, so a field that is added later is covered too. Nothing may
//! panic, the heap must stay within [`MOST_HEAP_BYTES`], and another tenant must still be served.

use holdfast_block::{Checksum, Extent, LayerId, Layers, ObjectKey, Padding};
use holdfast_map::{Move, SavedReceipt};
use holdfast_wire::control::{Parents, VolumeReport, VolumeState};
use holdfast_wire::relay::{self, Question};
use holdfast_wire::slow_commits::{Causes, DriveWait, SlowCommit};
use holdfast_wire::stream::{Merge, Read, Write};
use holdfast_wire::traffic::{Traffic, VolumeTraffic};

use super::attacks::false_resend;
use super::flattening::Scene;
use super::*;

const EXTREMES: [u64; 8] = [0, 1, 2, 255, 65_535, u32::MAX as u64, 1 << 56, u64::MAX];
/// At any instant, for three shards with their drives, a manager, etcd and the honest gateway together.
/// They need 3 MiB with honest messages. It is the whole process's, and nextest gives each test its own.
const MOST_HEAP_BYTES: usize = 8 << 20;
const OPEN: Request = Request::Open { saved: SavedReceipt::NONE, handed_over: false };

/// With `value` in place of the number that begins at this byte. `None` once there is no such byte.
fn edited(mut message: Message, at: usize, value: u64) -> Option<Option<Message>> {
    let mut bulk = Bytes::new();
    message.take_bulk(|part| bulk = part);
    let mut bytes = postcard::to_extend(&message, Vec::new()).unwrap();
    let length = bytes.get(at..)?.iter().position(|byte| byte & 0x80 == 0).unwrap_or(0) + 1;
    let end = bytes.len().min(at + length);
    bytes.splice(at..end, postcard::to_extend(&value, Vec::new()).unwrap());
    let mut edited = postcard::from_bytes::<Message>(&bytes).ok();
    edited.iter_mut().for_each(|it| _ = it.put_bulk(bulk.clone()));
    Some(edited)
}

/// `honest` makes a message that would be obeyed. Afterwards another tenant must still be served.
fn try_every_field(honest: impl Fn(&mut Intruder) -> (Endpoint, Message)) {
    try_every_field_of(Intruder::new(), honest);
}

fn try_every_field_of(mut it: Intruder, honest: impl Fn(&mut Intruder) -> (Endpoint, Message)) {
    let data = Bytes::from(vec![5; BLOCK_BYTES]);
    let write = guest::Request::Write { offset: 0, data: data.clone(), fua: true };
    let Ok(api::Response::Volume(victim)) =
        it.cluster.call(api::Request::Show { name: "victim".into() })
    else {
        panic!("it exists")
    };
    it.cluster.lane.disconnect(VICTIM, Parting::Goodbye);
    it.cluster.admit(VICTIM, Hello::local(victim.id, GuestId(1)));
    it.victim_does(write.clone());
    for value in EXTREMES.into_iter().chain([victim.id.0, lane_of(HONEST).gateway.0]) {
        for at in 0.. {
            let (to, message) = honest(&mut it);
            let Some(message) = edited(message, at, value) else { break };
            message.into_iter().for_each(|message| it.send(to, message));
            it.take(Step::Wait { millis: 0 });
        }
        let read = guest::Request::Read { offset: 0, length: BLOCK_BYTES as u32 };
        assert!(it.victim_does(read) == Answer::Data(data.clone().into()));
        it.victim_does(write.clone());
        it.check_manager();
        let peak = crate::ALLOCATOR.max_allocated();
        assert!(peak <= MOST_HEAP_BYTES, "{value} has taken the heap to {peak} bytes");
    }
}

impl Intruder {
    fn own_permit(&self) -> Signed {
        let is_attachment = |it: &&Signed| matches!(it.permit.right, Right::Attachment { .. });
        self.permits.iter().rfind(is_attachment).expect("it owns a volume").clone()
    }

    fn to_primary(
        &self,
        signed: Signed,
        stream: StreamId,
        request: Request,
    ) -> (Endpoint, Message) {
        let drive = self.cluster.manager.groups().find(|it| it.id == stream.group).unwrap().primary;
        let (shard, ..) = (self.cluster.shards.iter())
            .find(|it| it.1.store(holdfast_replica::Bay(0)).unwrap().identity().drive == drive)
            .unwrap();
        let needs_permit = !matches!(request, Request::Read { .. } | Request::Write(_));
        let permit = needs_permit.then(|| Box::new(signed));
        (
            Endpoint::Shard(*shard),
            Message::ToPrimary(ToPrimary {
                drive,
                start: Default::default(),
                stream,
                request,
                permit,
            }),
        )
    }

    /// On a stream that has just opened.
    fn fresh(&mut self, request: impl Fn(Epoch, Extent) -> Request) -> (Endpoint, Message) {
        let signed = self.own_permit();
        let Permit { volume, ref groups, .. } = signed.permit;
        let Right::Attachment { generation, .. } = signed.permit.right else { unreachable!() };
        let (claim, number) =
            (Claim { generation, start: 1 }, self.cluster.now.0 + self.written.len() as u64);
        let stream = StreamId { group: groups[0], volume, claim, number };
        self.written.insert(stream, 0);
        self.request(stream, OPEN, Some(Box::new(signed.clone())), false);
        self.take(Step::Wait { millis: 0 });
        let object = ObjectKey { volume, layer: LayerId(0), index: 0 };
        let (_, epoch) = self.opened.expect("its own volume opens");
        self.to_primary(signed, stream, request(epoch, Extent { object, first: 0, count: 1 }))
    }
}

fn read(extent: Extent) -> Read {
    Read {
        id: 1,
        extent,
        below: Layers::up_to(LayerId(0)),
        with_data: true,
        heavy: false,
        looks_ahead: false,
    }
}

#[test]
fn of_a_streams_requests() {
    try_every_field(|it| it.fresh(|_, _| OPEN));
    try_every_field(|it| it.fresh(|epoch, extent| Request::Read { epoch, read: read(extent) }));
    try_every_field(|it| {
        it.fresh(|epoch, _| Request::Check { epoch, id: 1, within: Default::default() })
    });
    try_every_field(|it| {
        it.fresh(|_, _| Request::Locate { known_config: 1, unheard_for: Duration::ZERO })
    });
    for (has_data, is_padded) in [(false, false), (true, false), (true, true)] {
        try_every_field(|it| {
            let key = it.cluster.key.clone();
            it.fresh(|epoch, extent| {
                let data = || Payload::checksummed(&key, extent, vec![6; BLOCK_BYTES].into());
                let (padding, below) = (Padding { head: 512, tail: 512 }, read(extent).below);
                let merge = Merge { id: 1, padding, below, has_parents: false };
                let (merge, write) =
                    (is_padded.then(|| Box::new(merge)), false_resend(extent, has_data.then(data)));
                Request::Write(Write { epoch, number: 1, merge, acknowledged: false, ..write })
            })
        });
    }
}

#[test]
fn of_a_sealed_read() {
    try_every_field(|it| {
        let is_export = |it: &&Signed| matches!(it.permit.right, Right::Export { .. });
        while !it.permits.iter().any(|it| is_export(&it)) {
            it.take(Step::Operator { deed: Deed::Snapshot, on_shared: true });
            it.take(Step::Wait { millis: 1500 });
            it.take(Step::Operator { deed: Deed::Export, on_shared: true });
        }
        let signed = it.permits.iter().find(is_export).unwrap().clone();
        let (group, volume) = (signed.permit.groups[0], signed.permit.volume);
        let object = ObjectKey { volume, layer: LayerId(0), index: 0 };
        let read = read(Extent { object, first: 0, count: 1 });
        let stream = StreamId { group, volume, claim: Claim::default(), number: 1 };
        it.to_primary(
            signed,
            stream,
            Request::ReadSealed { read, shape: 0, attest: true, pass: None },
        )
    });
}

#[test]
fn of_a_clones_requests() {
    let scene = || Scene::new(Intruder::new());
    for first in [0, 1] {
        let mut scene = scene();
        assert!(scene.copy((0, 0)));
        let copy = scene.short_copy(first);
        try_every_field_of(scene.it, |it| {
            it.fresh(|epoch, _| Request::Write(Write { epoch, ..copy.clone() }))
        });
    }
    for is_for_the_parent in [false, true] {
        let Scene { it, own, to_parent, .. } = scene();
        try_every_field_of(it, |it| {
            let pass = it.new_pass(&to_parent, &own).expect("it has the clone");
            let signed = if is_for_the_parent { &to_parent } else { &own };
            let (group, volume) = (signed.permit.groups[0], signed.permit.volume);
            let read = read(super::old_permits::first_block(volume, 1));
            let request = match is_for_the_parent {
                true => {
                    Request::ReadSealed { read, shape: 0, attest: true, pass: Some(pass.into()) }
                }
                false => Request::Countersign { challenge: pass.challenge, shape: 0 },
            };
            let stream = StreamId { group, volume, claim: Claim::default(), number: 1 };
            it.to_primary(signed.clone(), stream, request)
        });
    }
}

#[test]
fn of_relays_and_pings() {
    for body in [
        Body::Question(Question::Read { offset: 0, length: 512 }),
        Body::Question(Question::Status { offset: 0, length: 512 }),
        Body::Answer(relay::Answer::Data { bytes: vec![1].into(), checksum: Checksum(1) }),
        Body::Question(Question::Flush),
        Body::Answer(relay::Answer::Spans(vec![(512, true)])),
    ] {
        let mut it = Intruder::new();
        it.be_heard(it.shared);
        try_every_field_of(it, |it| {
            let permit = it.permits.iter().rfind(|it| it.permit.right == Right::Visit);
            let (id, permit) = (it.question_about(it.shared), permit.cloned().map(Box::new));
            let relay = Relay { peer: lane_of(HONEST), id, body: body.clone(), permit };
            (it.endpoint(0), Message::Relay(relay))
        });
    }
    let shun = Message::Shun { gateway: lane_of(HONEST).gateway, revision: 1 };
    for message in [Message::Ping { sent: 1 }, Message::Challenge { sent: 1 }, shun] {
        try_every_field(|it| (it.endpoint(0), message.clone()));
    }
}

/// It owns a volume, and answers the questions of a guest on the honest gateway.
#[test]
fn of_an_owners_answers() {
    for has_data in [true, false] {
        let mut it = Intruder::new();
        it.await_the_honest_destination("own", it.own_permit().permit.volume);
        let own = it.own_permit();
        try_every_field_of(it, |it| {
            while let Some(completion) = it.cluster.lane.poll_completion() {
                assert_eq!(completion.client, MIGRANT);
                it.asked = None;
            }
            if it.asked.is_none() {
                let request = match has_data {
                    true => guest::Request::Read { offset: 0, length: 512 },
                    false => guest::Request::Status { offset: 0, length: 1024 },
                };
                it.cluster.lane.submit(it.cluster.now, MIGRANT, 0, request);
                it.take(Step::Wait { millis: 0 });
            }
            let bytes = Bytes::from(vec![1; 512]);
            let body = Body::Answer(match has_data {
                true => relay::Answer::Data { checksum: it.cluster.key.of_bytes(&bytes), bytes },
                false => relay::Answer::Spans(vec![(512, true), (512, false)]),
            });
            let (id, permit) = (it.asked.expect("it is asked"), Some(Box::new(own.clone())));
            (it.endpoint(0), Message::Relay(Relay { peer: lane_of(HONEST), id, body, permit }))
        });
    }
}

#[test]
fn of_what_managers_are_told() {
    try_every_field(|it| {
        let (nonce, gateway) = (it.cluster.etcd.revision, gateway_info(HOSTILE));
        (
            MANAGER,
            Message::ToManager(ToManager::StartLane {
                nonce,
                gateway,
                receipt: it.receipt,
                old_guests: vec![("db".into(), VolumeId(1))],
            }),
        )
    });
    // It has an offer of the honest gateway's volume, and that gateway has one of its own.
    let offers = || {
        let mut it = Intruder::new();
        it.order(api::Request::Invite { name: "own".into(), gateway: Some(HONEST.into()) });
        it.take(Step::Report(Box::default()));
        it
    };
    let it = offers();
    let offer = &it.grants[&it.own_permit().permit.volume].attachments.offers[0];
    let (id, since) = (offer.id, offer.since);
    for step in [
        Move::Open { migrates: true },
        Move::RemoteClient(true),
        Move::Dismiss { id, since },
        Move::Extend { id, since, extensions: 1 },
    ] {
        of_a_report_with(offers(), step);
    }
    // Now each is the other's successor.
    for step in [Move::Ask, Move::Yield, Move::Keep, Move::Withdraw, Move::Abandon] {
        let mut it = Intruder::new();
        it.await_the_honest_destination("own", it.own_permit().permit.volume);
        it.be_heard(it.shared);
        of_a_report_with(it, step);
    }
}

fn of_a_report_with(it: Intruder, step: Move) {
    try_every_field_of(it, |it| {
        let own = it.own_permit().permit.volume;
        let report = |volume| VolumeReport {
            volume,
            generation: 1,
            size_bytes: VOLUME_BYTES,
            state: VolumeState::Failed("why".into()),
            clients: 1,
            is_writing: false,
            vacated_below: LayerId(0),
            left_jointly: None,
            has_two_machines: false.into(),
            parents: Parents::Copied(Default::default()),
            remote_clients: 0,
            serial: it.grants[&volume].attachments.serial,
            step: Some(step),
            has_opened: Default::default(),
        };
        let (commit_p99, stalled_for) = (Some(Duration::ZERO), Some(Duration::ZERO));
        let busiest = vec![VolumeTraffic {
            volume: own,
            per_second: Default::default(),
            commit_p99,
            stalled_for,
        }];
        let drive = Some(DriveWait { micros: 1, drive: holdfast_block::DriveId(1) });
        let causes = Causes { drive, ..Causes::default() };
        let slow_commits = vec![(own, SlowCommit { ended: 1, causes })];
        let mut traffic = Traffic { busiest, slow_commits, ..Traffic::default() };
        traffic.commits.record(Duration::from_micros(20));
        let (volumes, lost_groups) = ([own, it.shared].map(report).into(), vec![GroupId(0)]);
        let (receipt, forgotten) = (it.receipt, vec![it.grants[&own].attachment]);
        let still_run = forgotten.clone();
        let report = LaneReport {
            start: 1,
            revision: 1,
            receipt,
            volumes,
            forgotten,
            still_run,
            lost_groups,
            unreached: vec![holdfast_map::ServerId(1)],
            traffic,
            sequel: holdfast_wire::control::Sequel { number: 1, follows: Some(1) }.into(),
            backlog: holdfast_wire::control::Backlog::Standing.into(),
        };
        // What one report says is shown only until the next.
        it.check_manager();
        (MANAGER, Message::ToManager(ToManager::LaneReport(report)))
    });
}
