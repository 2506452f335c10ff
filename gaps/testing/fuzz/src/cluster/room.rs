//! The room that flattenings and merges take, with honest nodes and messages that are held back.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_block::BLOCK_BYTES;
use holdfast_gateway::{self as guest, Answer, ClientId, GuestId, Hello, Parting};
use holdfast_manager::api::{NewClone, VolumeInfo};
use holdfast_wire::control::{FromManager, LayerMerge, LayerTask, Parents, ToManager};
use holdfast_wire::peer::{Body, Operation, Order};

use super::*;

const MIB: usize = 1 << 20;
const GUEST: ClientId = ClientId(1);

type Tasks = Vec<(holdfast_block::GroupId, LayerTask)>;

impl Cluster {
    fn wait(&mut self) {
        self.run_until(Duration::from_secs(5), |_| false);
    }

    fn order(&mut self, request: Request) {
        self.call(request).expect("the operator is obeyed");
        self.wait();
    }

    fn volume_of(&mut self, name: &str, bytes: usize) -> VolumeId {
        let volume = self.create(name, HONEST);
        self.order(Request::Resize { name: name.into(), size_bytes: bytes as u64 });
        volume
    }

    fn snapshot(&mut self, name: &str) {
        let snapshot = name.parse().unwrap();
        self.order(Request::CreateSnapshot {
            snapshot,
            owners: [].into(),
            token: None,
            unix_time: 0,
        });
    }

    fn delete_snapshot(&mut self, name: &str) {
        self.order(Request::DeleteSnapshot { snapshot: name.parse().unwrap(), id: None });
    }

    fn clone_of(&mut self, snapshot: &str, name: &str) -> VolumeId {
        let clone = NewClone {
            name: name.into(),
            cache: Default::default(),
            token: None,
            ..Default::default()
        };
        self.order(Request::Clone { snapshot: snapshot.parse().unwrap(), clone });
        let how = Attach { gateway: Some(HONEST.into()), ..Attach::default() };
        self.order(Request::Attach { name: name.into(), how });
        self.show(name).id
    }

    fn show(&mut self, name: &str) -> VolumeInfo {
        match self.call(Request::Show { name: name.into() }) {
            Ok(Response::Volume(volume)) => volume,
            other => panic!("{other:?}"),
        }
    }

    fn submit(&mut self, volume: VolumeId, request: guest::Request) {
        self.lane.disconnect(GUEST, Parting::Goodbye);
        self.admit(GUEST, Hello::local(volume, GuestId(1)));
        self.lane.submit(self.now, GUEST, 0, request);
    }

    fn answer(&mut self) -> Result<Answer, guest::Error> {
        let mut answer = None;
        self.run_until(Duration::from_secs(30), |it| {
            answer = it.lane.poll_completion();
            answer.is_some()
        });
        answer.expect("every request is answered").result
    }

    fn write(&mut self, volume: VolumeId, offset: usize, data: &[u8]) {
        for (at, data) in (offset..).step_by(MIB / 4).zip(data.chunks(MIB / 4)) {
            self.submit(volume, writing(at, data));
            assert_eq!(self.answer().err(), None, "a write is refused at {at}");
        }
    }

    fn expect(&mut self, volume: VolumeId, data: &[u8]) {
        for (offset, data) in (0..).step_by(MIB).zip(data.chunks(MIB)) {
            self.submit(volume, guest::Request::Read { offset, length: data.len() as u32 });
            assert!(self.answer() == Ok(Answer::Data(data.to_vec().into())), "at {offset}");
        }
    }

    fn used_blocks(&self) -> u64 {
        self.shards[0].1.store(Bay(0)).expect("it is open").space().used
    }

    fn change_tasks(&mut self, mut change: impl FnMut(&mut Tasks) + 'static) {
        self.tamper = Box::new(move |_, mut outgoing| {
            if let Message::FromManager(FromManager::Orders(orders)) = &mut outgoing.message {
                change(&mut orders.layer_tasks);
            }
            Some(outgoing)
        });
    }
}

fn writing(offset: usize, data: &[u8]) -> guest::Request {
    guest::Request::Write { offset: offset as u64, data: data.to_vec().into(), fua: true }
}

/// It had copied everything, but the manager had not heard of that.
#[test]
fn a_flattening_that_is_called_off_gives_its_room_back_and_the_next_one_copies_it_all_again() {
    let (mut it, mut data) = (Cluster::healthy(), vec![1; 4 * MIB]);
    let image = it.volume_of("image", data.len());
    it.write(image, 0, &data);
    it.snapshot("image@gold");
    let vm = it.clone_of("image@gold", "vm");
    data[MIB..][..BLOCK_BYTES].fill(2);
    it.write(vm, MIB, &[2; BLOCK_BYTES]);
    let before = it.used_blocks();

    let drops = Rc::new(RefCell::new(Tasks::new()));
    let seen = drops.clone();
    it.tamper = Box::new(move |_, mut outgoing| {
        match &mut outgoing.message {
            Message::ToManager(ToManager::LaneReport(report)) => {
                report.volumes.iter_mut().for_each(|it| it.parents = Parents::Needed);
            }
            Message::FromManager(FromManager::Orders(orders)) => {
                let tasks = orders.layer_tasks.iter().cloned();
                let is_drop = |it: &LayerTask| matches!(it.merge, Some(LayerMerge::DropCopies(_)));
                seen.borrow_mut().extend(tasks.filter(|(_, it)| is_drop(it)));
            }
            _ => {}
        }
        Some(outgoing)
    });
    it.order(Request::Flatten { name: "vm".into() });
    assert!(it.used_blocks() >= before + 1024);
    it.call(Request::CancelFlatten { name: "vm".into() }).unwrap();
    assert!(it.run_until(Duration::from_secs(5), |_| !drops.borrow().is_empty()));
    let late = drops.take()[0].1.clone();

    // The groups do not yet hear that the task is void. Then they are given it again and again.
    let shape = late.shape;
    it.change_tasks(move |tasks| tasks.retain(|(_, it)| it.shape <= shape));
    it.wait();
    assert!(it.used_blocks() <= before + 8, "its room stays taken");
    it.expect(vm, &data);
    it.order(Request::Flatten { name: "vm".into() });
    let groups = it.show("vm").groups;
    for is_void in [false, true] {
        let repeats: Tasks = groups.iter().map(|&group| (group, late.clone())).collect();
        it.change_tasks(move |tasks| {
            tasks.retain(|(_, it)| is_void || it.shape <= shape);
            tasks.extend(repeats.clone());
        });
        it.wait();
    }
    assert!(it.show("vm").parents.is_empty(), "the flattening does not end");
    it.expect(vm, &data);
}

/// One group's epoch ends when it has moved an object and not removed it. It then merges nothing, as if it
/// had a witness. The other group's merge would end with the room that this object takes.
#[test]
#[should_panic(expected = "the other group's merge waits")]
fn known_bug_a_merge_that_is_suspended_keeps_a_full_drives_room_from_others() {
    let mut it = Cluster::healthy_with_drives(16_384);
    let db = it.volume_of("db", 2 * MIB);
    for (name, bytes) in [("db@a", BLOCK_BYTES), ("db@b", 2 * MIB)] {
        it.write(db, 0, &vec![1; bytes]);
        it.snapshot(name);
    }
    let hog = it.volume_of("hog", 64 * MIB);
    for offset in (0..64 * MIB).step_by(MIB / 16) {
        it.submit(hog, writing(offset, &[2; MIB / 16]));
        it.answer().ok();
    }
    let [suspended, other] = it.show("db").groups[..] else { panic!("it has two groups") };

    let has_moved = Rc::new(std::cell::Cell::new(false));
    let seen = has_moved.clone();
    it.tamper = Box::new(move |_, mut outgoing| {
        if let Message::FromManager(FromManager::Orders(orders)) = &mut outgoing.message {
            let may_merge = |group| group == suspended && !seen.get();
            orders.layer_tasks.retain(|(group, it)| it.merge.is_none() || may_merge(*group));
        }
        // Without the object's last blocks the followers end the epoch, and then catch up.
        if let Message::Peer(envelope) = &outgoing.message
            && let Body::Order { order: Order::Append { operation, .. }, .. } = &envelope.body
            && let Operation::Set { object, blocks } = operation
            && object.volume == db
            && blocks.iter().any(|(index, _)| *index == 255)
        {
            seen.set(true);
            return None;
        }
        Some(outgoing)
    });
    it.delete_snapshot("db@a");
    assert!(has_moved.get(), "no merge begins");

    let has_ended = Rc::new(std::cell::Cell::new(false));
    let seen = has_ended.clone();
    it.tamper = Box::new(move |_, mut outgoing| {
        match &mut outgoing.message {
            Message::FromManager(FromManager::Orders(orders)) => {
                orders.layer_tasks.retain(|(group, _)| *group == other);
            }
            Message::ToManager(ToManager::LayerTaskDone { group, layer_task }) => {
                seen.update(|it| it || (*group == other && layer_task.merge.is_some()));
            }
            _ => {}
        }
        Some(outgoing)
    });
    it.run_until(Duration::from_secs(60), |_| has_ended.get());
    let ends_meanwhile = has_ended.get();
    let status = format!("{:?}", it.call(Request::Status { fresh: false }));
    let is_named = status.contains("has paused for volume db, on a nearly full drive");
    assert!(ends_meanwhile || is_named, "status does not say why: {status}");
    it.change_tasks(|_| {});
    it.wait();
    assert!(!it.show("db").merging, "it is stuck for good");
    assert!(ends_meanwhile, "the other group's merge waits");
}
