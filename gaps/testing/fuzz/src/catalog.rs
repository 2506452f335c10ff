//! What drives say of the map, edited, to a rebuild and then to the cluster that runs on it.
//!
//! Invariant: the rebuild ends, one way or another, and every call is answered afterwards.

use std::time::Duration;

use holdfast_golden::input::Input;
use holdfast_manager::api::{MapRebuildState as State, RebuildMap, Request, SnapshotName};
use holdfast_wire::Message;
use holdfast_wire::catalog::{Answer, CatalogPart, DriveDescription};
use holdfast_wire::control::ToManager;
use serde::Deserialize;

use crate::cluster::{Cluster, Etcd, HONEST};
use crate::edit::Edit;

#[derive(Deserialize)]
enum Damage {
    Entry(Edit),
    Route(Edit),
    Loss,
}

pub fn run(bytes: &[u8]) {
    play(Input::new(bytes).steps().take(8).collect());
}

fn play(damage: Vec<(u8, Damage)>) {
    let is_sound = damage.is_empty();
    let mut cluster = Cluster::healthy();
    cluster.create("volume", HONEST);
    cluster.call(take_snapshot("first")).expect("a snapshot can be taken");
    cluster.run_until(Duration::from_millis(500), |_| false);

    cluster.tamper = Box::new(move |_, mut outgoing| {
        if let Message::ToManager(ToManager::Answer(_, answer)) = &mut outgoing.message {
            damage.iter().for_each(|(nth, damage)| match answer {
                Answer::Copies(drive) => damage_drive(drive, usize::from(*nth), damage),
                Answer::Catalog(part) => damage_catalog(part, usize::from(*nth), damage),
            });
        }
        Some(outgoing)
    });
    cluster.etcd = Etcd { revision: 1, ..Etcd::default() };
    cluster.run_until(Duration::from_millis(600), |_| false);
    cluster
        .manager
        .rebuild_map(cluster.now, RebuildMap { apply: true, accept_missing: true, agreed: None });
    let has_ended = |it: &mut Cluster| {
        !matches!(it.manager.map_rebuild().state, State::Surveying | State::Writing)
    };
    cluster.run_until(Duration::from_secs(120), has_ended);
    let state = cluster.manager.map_rebuild().state;
    // A drive whose description was damaged can refute the new map, and the rebuild must then say so.
    let is_refuted =
        state == State::Interrupted && cluster.manager.hindrance(cluster.now).is_some();
    let may_fail = !is_sound && (state == State::Refused || is_refuted);
    assert!(state == State::Done || may_fail, "{state:?}");

    // Until the drives have confirmed the new map, every change would be turned away unread.
    cluster.run_until(Duration::from_secs(5), |it| it.manager.status(it.now).healthy);
    let name = || "volume".to_owned();
    for request in [
        Request::List(Default::default()),
        Request::Status { fresh: false },
        Request::ListAllSnapshots(Default::default()),
        take_snapshot("second"),
        Request::Detach { name: name(), force: true },
        Request::Delete { name: name(), id: None, with_snapshots: true },
    ] {
        let outcome = cluster.call(request);
        assert!(outcome.is_ok() || !is_sound, "{outcome:?}");
    }
}

fn damage_drive(drive: &mut DriveDescription, nth: usize, damage: &Damage) {
    let nth = nth % drive.copies.len().max(1);
    if let (Damage::Route(edit), Some(copy)) = (damage, drive.copies.get_mut(nth)) {
        let mut bytes = postcard::to_stdvec(&copy.route).expect("it is plain data");
        edit.apply(&mut bytes);
        copy.route = postcard::from_bytes(&bytes).unwrap_or(None);
    }
}

/// The entries are small, so each is one fragment.
fn damage_catalog(part: &mut CatalogPart, nth: usize, damage: &Damage) {
    part.fragments.sort_by_key(|it| (it.subject, it.version));
    let Some(nth) = nth.checked_rem(part.fragments.len()) else { return };
    match damage {
        Damage::Entry(edit) => {
            let (fragment, mut bytes) = (&mut part.fragments[nth], Vec::new());
            bytes.extend_from_slice(&fragment.bytes);
            edit.apply(&mut bytes);
            (fragment.length, fragment.bytes) = (bytes.len() as u32, bytes.into());
        }
        Damage::Loss => drop(part.fragments.remove(nth)),
        Damage::Route(_) => {}
    }
}

fn take_snapshot(name: &str) -> Request {
    let snapshot = SnapshotName { volume: "volume".into(), name: name.into() };
    Request::CreateSnapshot { snapshot, owners: [].into(), token: None, unix_time: 0 }
}

/// The number lands on each of the first bytes of the volume's entry in turn, and so among its groups.
/// A sound input takes a fraction of a second.
#[test]
fn a_false_group_in_an_entry_has_no_others_founded_beneath_it() {
    for at in 0..40 {
        let (sender, ended) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            play(vec![(0, Damage::Entry(Edit::number_at(at, 869_045)))]);
            sender.send(())
        });
        assert_eq!(ended.recv_timeout(Duration::from_secs(15)), Ok(()), "it does not end");
    }
}
