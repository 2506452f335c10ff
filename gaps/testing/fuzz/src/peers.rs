//! No number that one server sends can abort another, or a manager.
//!
//! A short story makes servers send most kinds of message. It is then told again for each number in
//! them, with that number replaced by the largest that fits. A server that lies can spoil its
//! groups' data, so only panics are looked for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_block::BLOCK_BYTES;
use holdfast_gateway::{ClientId, Hello, Request};
use holdfast_map::Endpoint;
use holdfast_wire::peer::Body;
use holdfast_wire::{Message, Outgoing};
use serde_json::Value;

use crate::cluster::{Cluster, HONEST};

/// In each scene. A peer that never stopped lying could keep a group busy for ever.
const LIES: u32 = 4;

/// Writes and reads, first in peace, then without one server, and then while that one catches up.
/// `change` is given each message from a server, and says whether it changed it.
fn tell_story(mut change: impl FnMut(&mut Message) -> bool + 'static) -> Cluster {
    let mut cluster = Cluster::healthy();
    let (volume, client) = (cluster.create("db", HONEST), ClientId(1));
    cluster.run_until(Duration::from_secs(5), |it| it.lane.volume(volume).is_some());
    cluster.admit(client, Hello::remote(cluster.lane.attachment(volume).expect("the lane has it")));

    let (away, lies_left) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let shared = (away.clone(), lies_left.clone());
    cluster.tamper = Box::new(move |from, mut outgoing: Outgoing| {
        let (away, lies_left) = &shared;
        if matches!(from, Endpoint::Shard(_))
            && lies_left.get() > 0
            && change(&mut outgoing.message)
        {
            lies_left.set(lies_left.get() - 1);
        }
        (![Some(from), Some(outgoing.to)].contains(&away.get())).then_some(outgoing)
    });
    let absentee = Endpoint::Shard(cluster.shards[2].0);
    for (scene, absent) in (0u8..).zip([None, Some(absentee), None]) {
        away.set(absent);
        lies_left.set(LIES);
        for (tag, offset) in (u64::from(scene) * 4..).step_by(2).zip([0, 1 << 20]) {
            let data = Bytes::from(vec![scene; BLOCK_BYTES]);
            let read = Request::Read { offset, length: BLOCK_BYTES as u32 };
            cluster.lane.submit(
                cluster.now,
                client,
                tag,
                Request::Write { offset, data, fua: true },
            );
            cluster.lane.submit(cluster.now, client, tag + 1, read);
            cluster.run_until(Duration::from_millis(1200), |_| false);
        }
        cluster.manager.status(cluster.now);
    }
    cluster
}

/// As JSON pointers. The first item of a list stands for all of them.
fn numbers_in(value: &Value, path: String, found: &mut BTreeSet<String>) {
    match value {
        Value::Number(_) => drop(found.insert(path)),
        Value::Array(items) => {
            items.iter().take(1).for_each(|item| numbers_in(item, format!("{path}/0"), found));
        }
        Value::Object(fields) => {
            fields.iter().for_each(|(name, it)| numbers_in(it, format!("{path}/{name}"), found));
        }
        _ => {}
    }
}

/// With the number at `path`, if it has one, `short_by` less than the largest that its type holds.
fn enlarged(message: &Message, path: &str, short_by: u64) -> Option<Message> {
    let mut value = serde_json::to_value(message).expect("messages are plain data");
    let largest = [u64::MAX, (1 << 62) - 1, u32::MAX.into(), u16::MAX.into(), u8::MAX.into()];
    largest.into_iter().find_map(|largest| {
        *value.pointer_mut(path)? = (largest - short_by).into();
        serde_json::from_value(value.clone()).ok()
    })
}

#[test]
fn no_number_from_a_server_aborts_a_process() {
    let paths = Rc::new(RefCell::new(BTreeSet::new()));
    let found = paths.clone();
    tell_story(move |message| {
        let value = serde_json::to_value(&*message).expect("messages are plain data");
        numbers_in(&value, String::new(), &mut found.borrow_mut());
        false
    });
    let paths = paths.take();
    assert!(paths.len() > 100, "the story makes too few kinds of message: {paths:#?}");
    let mut fatal = Vec::new();
    // The longer periods reach the messages of a group that is already serving.
    let lies = [(0, 1), (1, 1), (0, 2), (0, 3), (1, 5), (0, 11)];
    for (path, (short_by, period)) in paths.iter().flat_map(|path| lies.map(|lie| (path, lie))) {
        let (lied_about, mut chances) = (path.clone(), 0u32);
        let lie = move |message: &mut Message| {
            let Some(enlarged) = enlarged(message, &lied_about, short_by) else { return false };
            chances += 1;
            let is_due = chances.is_multiple_of(period);
            if is_due {
                *message = enlarged;
            }
            is_due
        };
        let story = || tell_story(lie);
        if catch_unwind(AssertUnwindSafe(story)).is_err() {
            eprintln!("that was {path}");
            fatal.push(path);
        }
    }
    assert_eq!(fatal, [""; 0]);
}

#[test]
fn a_group_outlives_a_promise_of_the_largest_round() {
    let mut cluster = tell_story(|message| {
        let Message::Peer(envelope) = message else { return false };
        let Body::Answer { incarnation, info, .. } = &mut envelope.body else { return false };
        (*incarnation, info.promised) = (None, envelope.epoch);
        info.promised.round = u32::MAX;
        true
    });
    assert!(cluster.run_until(Duration::from_secs(30), |it| it.manager.status(it.now).healthy));
}
