//! Gives each field of each message that a lane can send extreme and false values, one at a time.
//!
//! It edits the encoded message at every byte, so a field that is added later is covered too.

use holdfast_block::{Checksum, Extent, LayerId, Layers, ObjectKey, Padding};
use holdfast_map::{Asker, Handover, Move, Reason, SavedReceipt};
use holdfast_wire::control::{Parents, VolumeReport, VolumeState};
use holdfast_wire::relay::{self, Question};
use holdfast_wire::stream::{Merge, Read, Write};
use holdfast_wire::traffic::{Traffic, VolumeTraffic};

use super::attacks::false_resend;
use super::*;

const EXTREMES: [u64; 8] = [0, 1, 2, 255, 65_535, u32::MAX as u64, 1 << 56, u64::MAX];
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
    let mut it = Intruder::new();
    let data = Bytes::from(vec![5; BLOCK_BYTES]);
    let write = guest::Request::Write { offset: 0, data: data.clone(), fua: true };
    it.victim_does(write.clone());
    let Ok(api::Response::Volume(victim)) =
        it.cluster.call(api::Request::Show { name: "victim".into() })
    else {
        panic!("it exists")
    };
    for value in EXTREMES.into_iter().chain([victim.id.0, lane_of(HONEST).gateway.0]) {
        for at in 0.. {
            let (to, message) = honest(&mut it);
            let Some(message) = edited(message, at, value) else { break };
            message.into_iter().for_each(|message| it.send(to, message));
            it.take(Step::Wait { millis: 0 });
        }
        let read = guest::Request::Read { offset: 0, length: BLOCK_BYTES as u32 };
        assert!(it.victim_does(read) == Answer::Data(data.clone()));
        it.victim_does(write.clone());
        it.check_manager();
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
        (Endpoint::Shard(*shard), Message::ToPrimary(ToPrimary { drive, stream, request, permit }))
    }

    /// On a stream that has just opened.
    fn fresh(&mut self, request: impl Fn(Epoch, Extent) -> Request) -> (Endpoint, Message) {
        let signed = self.own_permit();
        let Permit { volume, ref groups, .. } = signed.permit;
        let (claim, number) = (Claim { generation: 1, start: 1 }, self.written.len() as u64 + 1);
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
    Read { id: 1, extent, below: Layers::up_to(LayerId(0)), with_data: true }
}

#[test]
fn of_a_streams_requests() {
    try_every_field(|it| it.fresh(|_, _| OPEN));
    try_every_field(|it| it.fresh(|epoch, extent| Request::Read { epoch, read: read(extent) }));
    try_every_field(|it| it.fresh(|epoch, _| Request::Check { epoch, id: 1 }));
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
        it.to_primary(signed, stream, Request::ReadSealed { read, shape: 0 })
    });
}

#[test]
fn of_relays_and_pings() {
    for body in [
        Body::Question(Question::Read { offset: 0, length: 512 }),
        Body::Question(Question::Status { offset: 0, length: 512 }),
        Body::Answer(relay::Answer::Data { bytes: vec![1].into(), checksum: Checksum(1) }),
        Body::Answer(relay::Answer::Spans(vec![(512, true)])),
    ] {
        try_every_field(|it| {
            let permit = it.permits.iter().find(|it| it.permit.right == Right::Visit);
            let (id, permit) = (
                QuestionId { volume: it.shared, start: 1, number: 1, joined: None },
                permit.cloned().map(Box::new),
            );
            let relay = Relay { peer: lane_of(HONEST), id, body: body.clone(), permit };
            (it.endpoint(0), Message::Relay(relay))
        });
    }
    let shun = Message::Shun { gateway: lane_of(HONEST).gateway, revision: 1 };
    for message in [Message::Ping { sent: 1 }, Message::Challenge { sent: 1 }, shun] {
        try_every_field(|it| (it.endpoint(0), message.clone()));
    }
}

#[test]
fn of_what_managers_are_told() {
    try_every_field(|it| {
        let (nonce, gateway) = (it.cluster.etcd.revision, gateway_info(HOSTILE));
        (MANAGER, Message::ToManager(ToManager::StartLane { nonce, gateway, receipt: it.receipt }))
    });
    try_every_field(|it| {
        let own = it.own_permit().permit.volume;
        let to = lane_of(HOSTILE).gateway;
        let ask = Move::Ask(Handover { to, reason: Reason::Arrival, asker: Some(Asker(1)) });
        let report = |volume| VolumeReport {
            volume,
            generation: 1,
            size_bytes: VOLUME_BYTES,
            state: VolumeState::Failed("why".into()),
            clients: 1,
            vacated_below: LayerId(0),
            parents: Parents::Needed,
            visits_serial: 2,
            step: Some(ask),
        };
        let (commit_p99, stalled_for) = (Some(Duration::ZERO), Some(Duration::ZERO));
        let busiest = vec![VolumeTraffic {
            volume: own,
            per_second: Default::default(),
            commit_p99,
            stalled_for,
        }];
        let mut traffic = Traffic { busiest, ..Traffic::default() };
        traffic.commits.record(Duration::from_micros(20));
        let (volumes, lost_groups) = ([own, it.shared].map(report).into(), vec![GroupId(0)]);
        let report = LaneReport { revision: 1, receipt: it.receipt, volumes, lost_groups, traffic };
        // What one report says is shown only until the next.
        it.check_manager();
        (MANAGER, Message::ToManager(ToManager::LaneReport(report)))
    });
}
