//! The judge accuses each way of getting a snapshot wrong, and no right one.

use std::time::Duration;

use holdfast_checker::{
    BLOCK, ConnectionId, Extent, History, Image, Limits, OpId, Request, SnapshotId, judge,
};

const NOW: Duration = Duration::ZERO;
type Data = [u8; BLOCK as usize];
const ZEROS: Data = [0; _];

struct Volume(History, ConnectionId);

impl Volume {
    fn from(key: u64, image: &Image) -> Self {
        let mut history = History::new("db", key).starting_from(image);
        let connection = history.connect();
        Self(history, connection)
    }

    fn new() -> Self {
        Self::from(1, &Image::default())
    }

    fn send_write(&mut self, block: u64) -> (OpId, Data) {
        let (op, mut data) =
            (self.0.send(NOW, self.1, Request::write(block * BLOCK, BLOCK)), ZEROS);
        self.0.fill(op, &mut data);
        (op, data)
    }

    fn write(&mut self, block: u64) -> Data {
        let (op, data) = self.send_write(block);
        self.0.succeeded(NOW, op);
        data
    }

    fn complete(&mut self, request: Request) {
        let op = self.0.send(NOW, self.1, request);
        self.0.succeeded(NOW, op);
    }

    fn read(&mut self, block: u64, data: Data) {
        let op = self.0.send(NOW, self.1, Request::read(block * BLOCK, BLOCK));
        self.0.returned(NOW, op, &data);
    }

    fn snapshot(&mut self, blocks: &[Data]) -> SnapshotId {
        let id = self.0.snapshot_asked("s");
        self.0.snapshot_confirmed(id);
        self.0.snapshot_returned(id, 0, blocks.as_flattened());
        id
    }

    fn allows(&self, id: SnapshotId, blocks: &[Data]) -> bool {
        let mut history = self.0.clone();
        history.snapshot_returned(id, 0, blocks.as_flattened());
        judge(&history, &Limits::default()).is_clean()
    }

    fn is_clean(&self) -> bool {
        judge(&self.0, &Limits::default()).is_clean()
    }
}

#[test]
fn it_holds_all_from_before_and_nothing_from_after() {
    let mut volume = Volume::new();
    let (older, before) = (volume.write(0), volume.write(0));
    let id = volume.0.snapshot_asked("s");
    let during = volume.write(0);
    volume.0.snapshot_confirmed(id);
    let (after, foreign) = (volume.write(0), Volume::from(2, &Image::default()).write(0));
    let allowed = [ZEROS, older, before, during, after, foreign].map(|it| volume.allows(id, &[it]));
    assert_eq!(allowed, [false, false, true, true, false, false]);
}

#[test]
fn it_is_one_cut_across_all_blocks() {
    let mut volume = Volume::new();
    let old = volume.write(2);
    let id = volume.0.snapshot_asked("s");
    let (first, second) = (volume.write(0), volume.write(1));
    volume.complete(Request::zero(2 * BLOCK, BLOCK));
    volume.0.snapshot_confirmed(id);
    for kept in 0..8 {
        let pick = |bit: u32, new, old| if kept >> bit & 1 == 1 { new } else { old };
        let blocks = [pick(0, first, ZEROS), pick(1, second, ZEROS), pick(2, ZEROS, old)];
        assert_eq!(volume.allows(id, &blocks), [0, 1, 3, 7].contains(&kept), "{kept:03b}");
    }
}

#[test]
fn overlapping_writes_may_fall_either_way_but_not_tear() {
    let mut volume = Volume::new();
    let (a, b) = (volume.send_write(0).1, volume.send_write(0).1);
    let id = volume.snapshot(&[]);
    let mut torn = a;
    torn[512..].copy_from_slice(&b[512..]);
    assert_eq!([ZEROS, a, b, torn].map(|it| volume.allows(id, &[it])), [true, true, true, false]);
    volume.read(0, b);
    let id = volume.snapshot(&[]);
    assert_eq!([ZEROS, b].map(|it| volume.allows(id, &[it])), [false, true]);
}

#[test]
fn only_a_guest_that_dies_first_may_lose_its_unsaved_writes() {
    for dies_first in [true, false] {
        let mut volume = Volume::new();
        let saved = volume.write(0);
        volume.complete(Request::Flush);
        volume.write(0);
        let id = volume.0.snapshot_asked("s");
        if dies_first {
            volume.0.guest_died();
        }
        volume.0.snapshot_confirmed(id);
        volume.0.guest_died();
        assert_eq!([ZEROS, saved].map(|it| volume.allows(id, &[it])), [false, dies_first]);
    }
}

#[test]
fn it_never_changes() {
    let mut volume = Volume::new();
    let (_, unanswered) = volume.send_write(0);
    let id = volume.snapshot(&[ZEROS]);
    assert_eq!([ZEROS, unanswered].map(|it| volume.allows(id, &[it])), [true, false]);
}

#[test]
fn a_clone_begins_as_exactly_its_snapshot() {
    let mut parent = Volume::new();
    let kept = parent.write(0);
    let id = parent.snapshot(&[kept]);
    let later = parent.write(0);
    for trimmed in [false, true] {
        let allowed = [kept, ZEROS, later].map(|data| {
            let mut clone = Volume::from(2, parent.0.image(id));
            if trimmed {
                clone.complete(Request::zero(0, BLOCK));
            }
            let snapshot = clone.snapshot(&[]);
            let in_snapshot = clone.allows(snapshot, &[data]);
            clone.read(0, data);
            assert_eq!(in_snapshot, clone.is_clean());
            in_snapshot
        });
        assert_eq!(allowed, [!trimmed, trimmed, false]);
    }
}

#[test]
fn a_bitmap_misses_no_change() {
    let mut volume = Volume::new();
    let same = volume.write(0);
    let base = volume.snapshot(&[same, ZEROS]);
    let new = volume.write(1);
    let (id, base) = (volume.snapshot(&[same, new]), volume.0.image(base).clone());
    volume.0.snapshot_matched(id, &base, Extent { offset: 0, length: BLOCK });
    assert!(volume.is_clean());
    volume.0.snapshot_matched(id, &base, Extent { offset: 0, length: 2 * BLOCK });
    assert!(!volume.is_clean());
}

#[test]
fn a_write_died_only_if_it_was_unsaved_and_the_next_guest_finds_it_gone() {
    for case in 0..16 {
        let [is_flushed, lives, is_unread, is_found] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut volume = Volume::new();
        let data = volume.write(0);
        if is_flushed {
            volume.complete(Request::Flush);
        }
        if !lives {
            volume.0.guest_died();
        }
        volume.1 = volume.0.connect();
        if !is_unread {
            volume.read(0, if is_found { data } else { ZEROS });
        }
        assert_eq!(volume.0.died_unsaved(0), case == 0, "case {case}");
    }
}
