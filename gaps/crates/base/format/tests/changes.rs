//! One record, as release 1 had it and after every kind of change.

use holdfast_format::{Format, Release, Replaces, Since, TooNew, Unreadable, Until, replaces};
use serde::{Deserialize, Serialize};

const FORMAT: Format = Format::new("test", &[(7, Release::ONE), (8, Release::TWO)]);

#[derive(Serialize)]
struct Before {
    id: u32,
    unused: String,
    owner: Option<u8>,
    is_leaving: bool,
    last: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct After {
    id: u32,
    project: Since<2, u64>,
    unused: Until<2, String>,
    state: State,
    last: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
enum State {
    Free,
    Held(u8),
    Leaving(u8),
    Arriving(u8),
}

replaces!(State);
impl Replaces for State {
    const SINCE: Release = Release::TWO;
    type Old = (Option<u8>, bool);

    fn from_old((owner, is_leaving): Self::Old) -> Self {
        owner.map_or(Self::Free, if is_leaving { Self::Leaving } else { Self::Held })
    }

    fn to_old(&self) -> Option<Self::Old> {
        Some(match *self {
            Self::Free => (None, false),
            Self::Held(owner) | Self::Arriving(owner) => (Some(owner), false),
            Self::Leaving(owner) => (Some(owner), true),
        })
    }
}

fn before(unused: &str) -> Before {
    Before { id: 300, unused: unused.into(), owner: Some(4), is_leaving: true, last: 9 }
}

fn after() -> After {
    After { id: 300, project: Since(0), unused: Until::GONE, state: State::Leaving(4), last: 9 }
}

#[test]
fn old_bytes_are_read_and_written() {
    let old = |unused| postcard::to_extend(&before(unused), vec![7]).unwrap();
    assert_eq!(FORMAT.decode(&old("anything")), Ok(after()));
    assert_eq!(FORMAT.encode(Release::ONE, &after()), Ok(old("")));
    assert!(Release::ONE.converts::<After>(&old("")[1..]));
    assert!(!Release::ONE.converts::<(u32, Since<2, u8>)>(&[1]));
}

#[test]
fn new_bytes_have_the_new_shape() {
    let value = After { project: Since(5), ..after() };
    let bytes = [8, 0xac, 2, 5, 2, 4, 9];
    assert_eq!(FORMAT.encode(Release::TWO, &value).unwrap(), bytes);
    assert_eq!(FORMAT.decode(&bytes), Ok(value));
}

#[test]
fn what_an_old_release_cannot_express_is_refused_there() {
    let values =
        [After { project: Since(5), ..after() }, After { state: State::Arriving(1), ..after() }];
    for value in values {
        assert_eq!(Release::ONE.encode(&value), Err(TooNew(Release::ONE)));
        assert_eq!(Release::earliest_for(&value).0, Release::TWO);
    }
    let old = postcard::to_stdvec(&before("")).unwrap();
    assert_eq!(Release::earliest_for(&after()), (Release::ONE, old));
}

#[test]
fn a_format_that_a_release_left_alone_keeps_its_shapes() {
    let unchanged = Format::new("test", &[(7, Release::ONE)]);
    assert_eq!(unchanged.encode(Release::TWO, &after()), FORMAT.encode(Release::ONE, &after()));
}

#[test]
fn an_unknown_version_is_not_damage() {
    let text = |bytes: &[u8]| match FORMAT.decode::<u8>(bytes) {
        Err(Unreadable::Version(unknown)) => unknown.to_string(),
        other => panic!("{other:?}"),
    };
    assert!(text(&[9, 0]).contains("newer release") && text(&[9]).contains("Upgrade"));
    assert!(text(&[6, 0]).contains("older than release 1") && text(&[6]).contains("export"));
    for bytes in [&[][..], &[8], &[8, 0, 0]] {
        assert_eq!(FORMAT.decode::<u8>(bytes), Err(Unreadable::Garbled));
    }
    assert_eq!(FORMAT.decode_padded(&[8, 1, 0]), Ok(1u8));
}

#[test]
fn a_writer_goes_beyond_its_release_only_for_a_value_that_needs_it() {
    let raised = [0u8, 1].map(|it| Release::ONE.raised_for(&Since::<2, _>(it)));
    assert_eq!(raised, [Release::ONE, Release::TWO]);
}
