//! Stored and sent values in each release's shape, edited, and greetings between any two builds.
//!
//! Invariant: whatever is read can be written again, and then reads as the same value.

use holdfast_block::ClusterId;
use holdfast_golden::input::Input;
use holdfast_manager::Record;
use holdfast_map::{Attachments, Endpoint, KnownVersions, Route, SavedReceipt, Start};
use holdfast_wire::catalog::Fragment;
use holdfast_wire::control::PostedDeletes;
use holdfast_wire::handshake::{Greeting, Greetings, Member, Side};
use holdfast_wire::peer::{Break, Delta, Fence, Lineage, Stretch};
use holdfast_wire::{Build, Release};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::edit::Edit;

#[derive(Deserialize)]
enum Kind {
    Map,
    Attachments,
    CatalogBlock,
    Route,
    History,
    Versions,
    Receipt,
    Greetings([(Endpoint, u8, u32); 2]),
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let Some((kind, nth)) = input.value::<(Kind, u8)>() else { return };
    let release = Release::numbered(1 + nth % Release::LATEST.number());
    match kind {
        Kind::Map => {
            if let Some(record) = reread::<Record>(release, input) {
                let again = Record::decode(record.key(), &record.encode(Release::LATEST));
                assert_eq!(again.map(|it| (it.digest(), it)), Some((record.digest(), record)));
            }
        }
        Kind::Attachments => _ = reread::<Attachments>(Release::LATEST, input),
        Kind::CatalogBlock => _ = reread::<Vec<Fragment>>(release, input),
        Kind::Route => _ = reread_as(release, input, route_as_said_in),
        Kind::History => _ = reread::<(Lineage, Delta, Stretch, Break, Fence)>(release, input),
        Kind::Versions => _ = reread::<(KnownVersions, PostedDeletes)>(release, input),
        Kind::Receipt => _ = reread::<SavedReceipt>(release, input),
        Kind::Greetings(ends) => greet(ends),
    }
}

/// Releases before the third go without a route's starts.
fn route_as_said_in(release: Release, route: &Route) -> Route {
    let mut route = route.clone();
    if release < Release::THREE {
        route.sites.iter_mut().for_each(|it| it.start = Start::UNNAMED);
    }
    route
}

fn reread<T: Clone + Serialize + DeserializeOwned>(release: Release, input: Input) -> Option<T> {
    reread_as(release, input, |_, value: &T| value.clone())
}

fn reread_as<T: Serialize + DeserializeOwned>(
    release: Release,
    mut input: Input,
    as_said_in: fn(Release, &T) -> T,
) -> Option<T> {
    let edits: Vec<Edit> = input.value()?;
    let made: T = release.deserialize(&mut input).ok()?;
    let mut bytes = release.encode(&made).expect("a release can express what it has read");
    edits.iter().take(8).for_each(|edit| edit.apply(&mut bytes));
    let read = release.decode::<T>(&bytes).ok();
    assert!(read.is_some() || !edits.is_empty());

    let latest = |value: &T| Release::LATEST.encode(value).expect("it can express every value");
    let value = read?;
    for other in Release::all() {
        if let Ok(bytes) = other.encode(&value) {
            let said = latest(&as_said_in(other, &value));
            assert_eq!(other.decode(&bytes).map(|it| latest(&it)), Ok(said), "{other}");
        }
    }
    Some(value)
}

/// Both ends speak the older release, or both refuse.
fn greet(ends: [(Endpoint, u8, u32); 2]) {
    let [first, second] = ends.map(|(endpoint, release, commit)| {
        Greeting::new(Member { cluster: ClusterId(1), endpoint }, ends[1].0, false)
            .of_build(Build { release: Release::numbered(release), commit })
    });
    let dialer = Greetings::new(Side::Dialer, first.clone(), second.clone());
    let acceptor = Greetings::new(Side::Acceptor, second, first);
    let older = ends[0].1.min(ends[1].1);
    let is_shared = older > 1 && ends[0].1.abs_diff(ends[1].1) <= 1;
    assert_eq!([dialer.is_ok(), acceptor.is_ok()], [is_shared; 2]);
    if let [Ok(a), Ok(b)] = [dialer, acceptor].map(|it| it.map(|it| it.challenge(&[1; 32]))) {
        for session in [a.verify(&b.proof()), b.verify(&a.proof())] {
            assert_eq!(session.map(|it| it.terms.release.number()), Ok(older));
        }
    }
}
