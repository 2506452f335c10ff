//! A permit opens only what its grant shows, and only while that grant lasts.

use holdfast_block::{Content, Extent, LayerId, Layers, ObjectKey, Padding};
use holdfast_map::SavedReceipt;
use holdfast_wire::control::{Parents, VolumeReport, VolumeState};
use holdfast_wire::relay::Question;
use holdfast_wire::stream::{Closure, Merge, Read, Write};

use super::attacks::false_resend;
use super::*;
use crate::cluster::permit_key;

const GUEST: ClientId = VICTIM;
pub(super) const REFUSED: Reply = Reply::Closed(Closure::Reset);
const FENCED: Reply = Reply::Closed(Closure::Fenced);

fn named(text: &str) -> SnapshotName {
    text.parse().expect("it has an @")
}

pub(super) fn first_block(volume: VolumeId, layer: u32) -> Extent {
    Extent { object: ObjectKey { volume, layer: LayerId(layer), index: 0 }, first: 0, count: 1 }
}

fn read(volume: VolumeId, layer: u32, below: &[u32]) -> Read {
    let below: Layers = below.iter().copied().map(LayerId).collect();
    Read {
        id: 1,
        extent: first_block(volume, layer),
        below,
        with_data: true,
        heavy: false,
        looks_ahead: false,
    }
}

/// The byte that fills the block in the reply. An absent block is zeros.
fn shown(reply: Reply) -> Result<u8, Reply> {
    let Reply::Blocks { blocks, .. } = reply else { return Err(reply) };
    Ok(if let Content::Data { bytes, .. } = &blocks[0].content { bytes[0] } else { 0 })
}

/// An operator's commands, each of which is given time to reach the groups.
impl Intruder {
    pub(super) fn order(&mut self, request: api::Request) {
        self.cluster.call(request).expect("the operator is obeyed");
        self.take(Step::Wait { millis: 1500 });
        self.take(Step::Wait { millis: 1500 });
    }

    pub(super) fn snapshot(&mut self, name: &str) {
        self.order(api::Request::CreateSnapshot {
            snapshot: named(name),
            owners: [].into(),
            token: None,
            unix_time: 0,
        });
    }

    fn delete_snapshot(&mut self, name: &str) {
        self.order(api::Request::DeleteSnapshot { snapshot: named(name), id: None });
    }

    fn detach(&mut self, name: &str) {
        self.order(api::Request::Detach { name: name.into(), force: true });
    }

    pub(super) fn attach(&mut self, name: &str, gateway: &str) {
        let how = Attach { gateway: Some(gateway.into()), force: true, ..Default::default() };
        self.order(api::Request::Attach { name: name.into(), how });
    }

    pub(super) fn clone_to(&mut self, of: &str, name: &str, gateway: &str) -> VolumeId {
        let clone = NewClone {
            name: name.into(),
            cache: Default::default(),
            token: None,
            ..Default::default()
        };
        let made = self.cluster.call(api::Request::Clone { snapshot: named(of), clone });
        let Ok(api::Response::Volume(made)) = made else { panic!("{made:?}") };
        self.attach(name, gateway);
        made.id
    }

    pub(super) fn honest_guest_does(
        &mut self,
        volume: VolumeId,
        request: guest::Request,
    ) -> Answer {
        self.take(Step::Wait { millis: 100 });
        self.cluster.lane.disconnect(GUEST, Parting::Goodbye);
        self.cluster.admit(GUEST, Hello::local(volume, GuestId(1)));
        let answer = self.victim_does(request);
        self.cluster.lane.disconnect(GUEST, Parting::Goodbye);
        answer
    }

    pub(super) fn honest_guest_writes(&mut self, volume: VolumeId, byte: u8) {
        let data = vec![byte; BLOCK_BYTES].into();
        self.honest_guest_does(volume, guest::Request::Write { offset: 0, data, fua: true });
    }
}

/// The hostile gateway's own requests, to the group that has the first object unless they say.
impl Intruder {
    pub(super) fn newest_permit(&mut self, volume: VolumeId) -> Signed {
        let place = self.permit_for(volume);
        self.permits[usize::from(place)].clone()
    }

    pub(super) fn report(&mut self, volume: VolumeId, vacated_below: LayerId, parents: Parents) {
        let volumes = vec![VolumeReport {
            left_jointly: None,
            has_two_machines: false.into(),
            volume,
            generation: 1,
            size_bytes: VOLUME_BYTES,
            state: VolumeState::Serving,
            clients: 0,
            is_writing: false,
            vacated_below,
            parents,
            remote_clients: 0,
            serial: 0,
            step: None,
            has_opened: Default::default(),
        }];
        self.take(Step::Report(Box::new(LaneReport { volumes, ..LaneReport::default() })));
        self.take(Step::Wait { millis: 1500 });
    }

    fn replies(&mut self, signed: &Signed, claim: Claim, number: u64, it: Request) -> Vec<Reply> {
        self.replies_in(0, signed, (claim, number), it)
    }

    fn replies_in(
        &mut self,
        stripe: usize,
        signed: &Signed,
        (claim, number): (Claim, u64),
        it: Request,
    ) -> Vec<Reply> {
        let Permit { volume, ref groups, .. } = signed.permit;
        let stream = StreamId { group: groups[stripe], volume, claim, number };
        self.request(stream, it, Some(Box::new(signed.clone())), false);
        self.cluster.run_until(Duration::from_secs(2), |_| false);
        let reply = |message| match message {
            Message::ToLane(ToLane { stream: to, reply }) if to == stream => Some(reply),
            _ => None,
        };
        self.cluster.outside.drain(..).filter_map(reply).collect()
    }

    fn read_sealed(&mut self, signed: &Signed, read: Read) -> Reply {
        self.read_sealed_in(0, signed, read, false)
    }

    pub(super) fn read_sealed_in(
        &mut self,
        stripe: usize,
        signed: &Signed,
        read: Read,
        attest: bool,
    ) -> Reply {
        let pass = self.forged_pass(stripe, signed, &read);
        let request = Request::ReadSealed { read, shape: u64::MAX, attest, pass };
        self.replies_in(stripe, signed, (Claim::default(), 1), request).remove(0)
    }

    /// Made with the servers' key, so that whatever else guards a parent is tested by itself.
    fn forged_pass(&mut self, stripe: usize, signed: &Signed, read: &Read) -> Option<Box<Pass>> {
        let Right::Parent { clone, .. } = signed.permit.right else { return None };
        let request =
            Request::ReadSealed { read: read.clone(), shape: 0, attest: false, pass: None };
        let reply = self.replies_in(stripe, signed, (Claim::default(), 1), request).remove(0);
        let Reply::Closed(Closure::Challenged(challenge)) = reply else { return None };
        Some(Box::new(permit_key().countersign((signed.permit.gateway, clone), challenge, 0)))
    }

    fn ask_at_once(&mut self, signed: &Signed, request: Request) -> Reply {
        let Permit { volume, ref groups, .. } = signed.permit;
        let stream = StreamId { group: groups[0], volume, claim: Claim::default(), number: 1 };
        // The first may find the group's lease run out.
        for _ in 0..2 {
            self.cluster.outside.clear();
            self.request(stream, request.clone(), Some(Box::new(signed.clone())), false);
            self.cluster.run_until(Duration::ZERO, |_| false);
        }
        let reply = |it| if let Message::ToLane(it) = it { Some(it.reply) } else { None };
        self.cluster.outside.drain(..).find_map(reply).expect("it is answered")
    }

    pub(super) fn read_parent(&mut self, signed: &Signed, pass: Option<Pass>) -> Result<u8, Reply> {
        let (read, pass) = (read(signed.permit.volume, 0, &[]), pass.map(Box::new));
        let request = Request::ReadSealed { read, shape: u64::MAX, attest: false, pass };
        shown(self.ask_at_once(signed, request))
    }

    fn countersigned(&mut self, own: &Signed, challenge: Challenge) -> Result<Pass, Reply> {
        match self.ask_at_once(own, Request::Countersign { challenge, shape: u64::MAX }) {
            Reply::Countersigned(pass) => Ok(pass),
            refusal => Err(refusal),
        }
    }

    /// As an honest lane gets one.
    pub(super) fn new_pass(&mut self, parent: &Signed, own: &Signed) -> Result<Pass, Reply> {
        let answer = self.read_parent(parent, None);
        let Err(Reply::Closed(Closure::Challenged(challenge))) = answer else {
            panic!("it still reads the snapshot: {answer:?}")
        };
        self.countersigned(own, challenge)
    }

    /// Opens a new stream, and gives the first answer to the request. Or else to the opening.
    fn on_a_stream(&mut self, signed: &Signed, request: impl FnOnce(Epoch) -> Request) -> Reply {
        self.on_a_stream_in(0, signed, request)
    }

    pub(super) fn on_a_stream_in(
        &mut self,
        stripe: usize,
        signed: &Signed,
        request: impl FnOnce(Epoch) -> Request,
    ) -> Reply {
        let Right::Attachment { generation, .. } = signed.permit.right else { panic!() };
        let (claim, number) = (Claim { generation, start: 1 }, self.cluster.now.0);
        let open = Request::Open { saved: SavedReceipt::NONE, handed_over: false };
        match self.replies_in(stripe, signed, (claim, number), open).remove(0) {
            Reply::Opened { epoch, .. } => {
                self.replies_in(stripe, signed, (claim, number), request(epoch)).remove(0)
            }
            refusal => refusal,
        }
    }

    pub(super) fn writing(&self, volume: VolumeId, layer: u32) -> Write {
        let extent = first_block(volume, layer);
        let payload = Payload::checksummed(&self.cluster.key, extent, vec![6; BLOCK_BYTES].into());
        Write { number: 1, acknowledged: false, ..false_resend(extent, Some(payload)) }
    }

    pub(super) fn try_write(&mut self, signed: &Signed, write: Write) -> Result<(), Reply> {
        match self.on_a_stream(signed, |epoch| Request::Write(Write { epoch, ..write })) {
            Reply::Progress(_) => Ok(()),
            refusal => Err(refusal),
        }
    }
}

/// Otherwise a gateway that does not hear of it could go on flushing, by other groups' word of the same shards.
#[test]
fn a_primary_that_shuts_a_gateway_out_ends_its_stint() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HOSTILE);
    let stints = |it: &mut Intruder| {
        let (signed, within) = (it.newest_permit(db), Duration::ZERO);
        match it.on_a_stream(&signed, |epoch| Request::Check { epoch, id: 1, within }) {
            Reply::Checked { stints, .. } => stints.all().to_vec(),
            other => panic!("{other:?}"),
        }
    };
    let before = stints(&mut it);
    assert_eq!((before.len(), stints(&mut it)), (3, before.clone()));
    it.detach("db");
    it.attach("db", HOSTILE);
    assert_ne!(stints(&mut it), before);
}

#[test]
fn a_stream_reads_no_layer_that_its_volume_does_not_show() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HONEST);
    it.honest_guest_writes(db, 1);
    it.snapshot("db@blank");
    it.honest_guest_writes(db, 2);
    it.snapshot("db@archive");
    it.detach("db");
    it.order(api::Request::Rollback {
        snapshot: named("db@blank"),
        token: None,
        id: None,
        purge: true,
    });
    it.attach("db", HOSTILE);
    let permit = it.newest_permit(db);
    for (below, expected) in [(&[0][..], Ok(1)), (&[1], Err(REFUSED)), (&[0, 1], Err(REFUSED))] {
        let read = read(db, 3, below);
        let (id, padding, below) = (1, Padding { head: 512, tail: 512 }, read.below.clone());
        assert_eq!(shown(it.on_a_stream(&permit, |epoch| Request::Read { epoch, read })), expected);
        // The ends of an unaligned write are read too.
        if expected.is_err() {
            let merge = Some(Box::new(Merge { id, padding, below, has_parents: false }));
            assert_eq!(it.try_write(&permit, Write { merge, ..it.writing(db, 3) }), Err(REFUSED));
        }
    }
}

#[test]
fn a_detach_ends_the_permit_and_its_open_stream() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HOSTILE);
    let permit = it.newest_permit(db);
    let (claim, open) = (
        Claim { generation: 1, start: 1 },
        Request::Open { saved: SavedReceipt::NONE, handed_over: false },
    );
    let Reply::Opened { epoch, .. } = it.replies(&permit, claim, 1, open.clone())[0] else {
        panic!()
    };
    it.detach("db");
    let write = Request::Write(Write { epoch, ..it.writing(db, 0) });
    assert_eq!(it.replies(&permit, claim, 1, write), [REFUSED]);
    assert_eq!(it.try_write(&permit, it.writing(db, 0)), Err(FENCED));
    let forbidden = Reply::Closed(Closure::Forbidden);
    assert_eq!(it.replies(&permit, Claim::end_of(1), 2, open), [forbidden]);

    it.attach("db", HOSTILE);
    let renewed = it.newest_permit(db);
    assert_eq!(it.try_write(&renewed, it.writing(db, 0)), Ok(()));
}

#[test]
fn a_takeover_ends_the_permit_even_if_the_new_holder_never_opens() {
    let mut it = Intruder::new();
    let start = ToManager::StartLane {
        nonce: 1,
        gateway: gateway_info("dead"),
        receipt: None,
        old_guests: vec![],
    };
    it.cluster.send(Endpoint::Lane(lane_of("dead")), MANAGER, Message::ToManager(start));
    let db = it.cluster.create("db", HOSTILE);
    let permit = it.newest_permit(db);
    it.attach("db", "dead");
    assert_eq!(it.try_write(&permit, it.writing(db, 0)), Err(FENCED));
}

#[test]
fn an_export_shows_no_checksum_of_another_snapshot_and_its_permit_ends_with_it() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HONEST);
    for (byte, name) in [(1, "db@public"), (2, "db@private")] {
        it.honest_guest_writes(db, byte);
        it.snapshot(name);
    }
    it.order(api::Request::Export { snapshot: named("db@public"), gateway: Some(HOSTILE.into()) });
    let permit = it.newest_permit(db);
    assert_eq!(shown(it.read_sealed(&permit, read(db, 0, &[]))), Ok(1));
    let changes = it.read_sealed(&permit, Read { with_data: false, ..read(db, 1, &[]) });
    let Reply::Blocks { blocks, .. } = changes else { panic!("{changes:?}") };
    assert!(matches!(blocks[0].content, Content::Data { checksum, .. } if checksum.0 == 0));

    it.order(api::Request::Unexport { snapshot: named("db@public") });
    let reshaped = Reply::Closed(Closure::Reshaped { shape: 1 });
    assert_eq!(it.read_sealed(&permit, read(db, 0, &[])), reshaped);
}

#[test]
fn an_export_of_a_clone_shows_nothing_of_its_parents_other_snapshots() {
    let mut it = Intruder::new();
    let image = it.cluster.create("image", HONEST);
    it.honest_guest_writes(image, 1);
    it.snapshot("image@public");
    it.snapshot("image@private");
    it.clone_to("image@public", "clone", HONEST);
    it.snapshot("clone@a");
    it.order(api::Request::Export { snapshot: named("clone@a"), gateway: Some(HOSTILE.into()) });
    let permit = it.newest_permit(image);
    assert_eq!(shown(it.read_sealed(&permit, read(image, 0, &[]))), Ok(1));
    let changes = it.read_sealed(&permit, Read { with_data: false, ..read(image, 1, &[]) });
    assert_eq!(changes, Reply::Closed(Closure::Forbidden));
}

#[test]
fn a_former_clone_reads_nothing_that_its_parent_got_later_and_other_clones_go_on() {
    let mut it = Intruder::new();
    let image = it.cluster.create("image", HONEST);
    for (byte, name) in [(1, "image@public"), (2, "image@private")] {
        it.honest_guest_writes(image, byte);
        it.snapshot(name);
    }
    let neighbour = it.clone_to("image@private", "neighbour", HONEST);
    it.clone_to("image@public", "clone", HOSTILE);
    let permit = it.newest_permit(image);
    // This leaves the permit alone, so that clones seldom need a manager.
    it.snapshot("image@never-cloned");
    it.delete_snapshot("image@never-cloned");
    assert_eq!(shown(it.read_sealed(&permit, read(image, 0, &[]))), Ok(1));

    it.detach("clone");
    it.order(api::Request::Delete { name: "clone".into(), id: None, with_snapshots: true });
    it.delete_snapshot("image@public");
    assert_eq!(shown(it.read_sealed(&permit, read(image, 0, &[]))), Err(REFUSED));

    let began = it.cluster.now;
    let answer = it.honest_guest_does(neighbour, guest::Request::Read { offset: 0, length: 512 });
    assert!(answer == Answer::Data(vec![2; 512].into()));
    assert!(it.cluster.now - began < Duration::from_millis(500), "it had to ask for a permit");
}

#[test]
fn a_holder_cannot_write_into_a_snapshot_once_it_is_sealed() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HOSTILE);
    it.snapshot("db@a");
    let permit = it.newest_permit(db);
    assert_eq!(it.try_write(&permit, it.writing(db, 0)), Ok(()));
    it.report(db, LayerId(1), Parents::Needed);
    assert_eq!(it.try_write(&permit, it.writing(db, 0)), Err(Reply::Closed(Closure::Sealed)));
    assert_eq!(it.try_write(&permit, it.writing(db, 1)), Ok(()));
}

#[test]
fn a_former_visitor_can_relay_nothing_until_it_is_invited_again() {
    let mut it = Intruder::new();
    let relayed = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = relayed.clone();
    it.cluster.tamper = Box::new(move |_, outgoing| {
        let is_for_it = outgoing.to == Endpoint::Lane(lane_of(HONEST));
        let is_relay = matches!(outgoing.message, Message::Relay(_));
        counter.set(counter.get() + u32::from(is_for_it && is_relay));
        Some(outgoing)
    });
    let ask_ten_times = |it: &mut Intruder, permit| {
        for number in 0..10 {
            let id = QuestionId { number, ..it.question_about(it.shared) };
            it.take(Step::Relay { permit, id, body: Body::Question(Question::Flush) });
        }
        relayed.take()
    };
    let permit = it.permit_for(it.shared);
    assert_eq!(ask_ten_times(&mut it, permit), 10);
    it.order(api::Request::Dismiss { name: "shared".into() });
    assert_eq!(ask_ten_times(&mut it, permit), 1);

    it.permits.clear();
    it.order(Deed::Invite.on("shared"));
    let permit = it.permit_for(it.shared);
    assert_eq!(ask_ten_times(&mut it, permit), 10);
}

#[test]
fn more_lanes_get_a_gateway_no_more_reads_at_once() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HONEST);
    it.snapshot("db@public");
    it.clone_to("db@public", "clone", HOSTILE);
    let signed = it.newest_permit(db);
    let pass = it.forged_pass(0, &signed, &read(db, 0, &[]));
    let group = it.cluster.manager.groups().find(|it| it.id == signed.permit.groups[0]).unwrap();
    let (drive, group, now) = (group.primary, group.id, it.cluster.now);
    let has_it = |shard: &holdfast_replica::Shard| {
        shard.store(holdfast_replica::Bay(0)).is_some_and(|it| it.identity().drive == drive)
    };
    let shard = &mut it.cluster.shards.iter_mut().find(|it| has_it(&it.1)).unwrap().1;
    // Each lane asks for a whole window, and the drive has not yet answered any.
    for index in (0..256).flat_map(|index| [index; 8]) {
        let read = Read { extent: Extent { count: 256, ..first_block(db, 0) }, ..read(db, 0, &[]) };
        let message = Message::ToPrimary(ToPrimary {
            drive,
            start: Default::default(),
            stream: StreamId { group, volume: db, claim: Claim::default(), number: 1 },
            request: Request::ReadSealed { read, shape: 0, attest: false, pass: pass.clone() },
            permit: Some(Box::new(signed.clone())),
        });
        let lane = Endpoint::Lane(holdfast_map::LaneId { index, ..lane_of(HOSTILE) });
        holdfast_wire::Node::handle_message(shard, now, lane, message);
    }
    it.cluster.run_until(Duration::from_secs(1), |_| false);
    let is_data =
        |it: &&Message| matches!(it, Message::ToLane(ToLane { reply: Reply::Blocks { .. }, .. }));
    assert_eq!(it.cluster.outside.iter().filter(is_data).count(), 64, "megabytes");
}

#[test]
fn a_former_clones_host_cannot_go_on_reading_the_parents_snapshot() {
    let how = Attach { gateway: Some(HONEST.into()), force: true, ..Default::default() };
    for ending in [
        api::Request::Detach { name: "clone".into(), force: true },
        api::Request::Attach { name: "clone".into(), how },
        api::Request::Unexport { snapshot: named("clone@a") },
    ] {
        let is_export = matches!(ending, api::Request::Unexport { .. });
        let mut it = Intruder::new();
        let image = it.cluster.create("image", HONEST);
        it.honest_guest_writes(image, 1);
        it.snapshot("image@public");
        let neighbour = it.clone_to("image@public", "neighbour", HONEST);
        let clone = it.clone_to("image@public", "clone", if is_export { HONEST } else { HOSTILE });
        if is_export {
            it.snapshot("clone@a");
            let gateway = Some(HOSTILE.into());
            it.order(api::Request::Export { snapshot: named("clone@a"), gateway });
        }
        let (parent, own) = (it.newest_permit(image), it.newest_permit(clone));
        let pass = it.new_pass(&parent, &own).expect("it has the clone");
        assert_eq!(it.read_parent(&parent, Some(pass)), Ok(1));
        let mut tomorrows = pass.challenge;
        tomorrows.set_at += 86_400_000_000_000;
        let hoarded = it.countersigned(&own, tomorrows).expect("the clone cannot tell");

        it.order(ending);
        it.cluster.run_until(Pass::LIFE, |_| false);
        assert!(it.new_pass(&parent, &own).is_err(), "its clone still vouches for it");
        let other = it.permits[0].clone();
        let of_another_volume = it.new_pass(&parent, &other).expect("it has that volume");
        for pass in [pass, hoarded, of_another_volume] {
            assert!(it.read_parent(&parent, Some(pass)).is_err(), "it still reads the snapshot");
        }

        // Other clones need no manager for this.
        it.cluster.tamper = Box::new(|from, it| (from != MANAGER).then_some(it));
        for _ in 0..2 {
            let read = guest::Request::Read { offset: 0, length: 512 };
            assert!(it.honest_guest_does(neighbour, read) == Answer::Data(vec![1; 512].into()));
            it.cluster.run_until(Pass::LIFE, |_| false);
        }
    }
}
