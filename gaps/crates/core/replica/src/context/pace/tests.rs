use std::collections::VecDeque;

use super::*;

const GROUP: GroupId = GroupId(0);

/// For a second, greedy work goes to a server that is `distance` µs away and takes `each` µs for a
/// message. Returns how many were done, and the most that were under way at once in its second half.
fn run(work: Work, blocks: u32, is_busy: bool, distance: u64, each: u64) -> (usize, usize) {
    let (mut pace, mut free_at, mut done, mut most) = (Pace::default(), Time(0), 0, 0);
    let mut under_way = VecDeque::<(Time, Slot)>::new();
    for now in (0..200_000).map(|step| Time(step * 5000)) {
        if is_busy {
            pace.note_guest(now);
        }
        while let Some((_, slot)) = under_way.pop_front_if(|it| it.0 <= now) {
            pace.finish(now, work, slot);
            done += 1;
        }
        while pace.is_open(now, work, GROUP) {
            free_at = free_at.max(now) + Duration::from_micros(each);
            let ends = free_at + Duration::from_micros(distance);
            under_way.push_back((ends, pace.take(now, work, blocks)));
        }
        most = if now.0 < 500_000_000 { 0 } else { most.max(under_way.len()) };
    }
    (done, most)
}

#[test]
fn scattered_blocks_move_four_times_as_fast_as_peak_writes_on_fast_drives_and_slow_ones() {
    for distance in [50, 500, 2000, 7000] {
        for (work, peak) in [(Work::Fetch, 1667), (Work::Merge, 556)] {
            let (done, _) = run(work, 1, true, distance, 10);
            assert!((4 * peak..12 * peak).contains(&done), "{done} at {distance} µs");
        }
    }
}

#[test]
fn beside_guests_a_fast_drive_has_one_piece_under_way_and_mostly_rests() {
    let (done, most) = run(Work::Merge, SMALL_PIECE.into(), true, 100, 100);
    assert!(most == 1 && (500..1100).contains(&done), "{done} {most}");
    let (alone, _) = run(Work::Fetch, MAX_WRITE_BLOCKS.into(), false, 100, 100);
    assert!(alone > 9900, "{alone}");
}

#[test]
fn a_merge_of_whole_objects_moves_about_36_mib_a_second_with_or_without_guests() {
    for is_busy in [false, true] {
        let (done, _) = run(Work::Merge, BATCH_BLOCKS.into(), is_busy, 100, 100);
        let mib = done * usize::from(BATCH_BLOCKS) / 256;
        assert!((34..40).contains(&mib), "{mib}");
    }
}

#[test]
fn a_drive_that_cannot_keep_the_rate_up_gets_no_long_queue() {
    let (_, most) = run(Work::Fetch, SMALL_PIECE.into(), true, 0, 1000);
    assert!(most <= 7, "{most}");
}

#[test]
fn a_dropped_turn_wakes_whoever_waits() {
    let (mut pace, now) = (Pace::default(), Time(1));
    pace.note_guest(now);
    let turn = pace.take(now, Work::Merge, SMALL_PIECE.into());
    let now = now + Duration::from_millis(10);
    assert!(!pace.is_open(now, Work::Merge, GROUP) && pace.is_open(now, Work::Fetch, GROUP));
    assert_eq!(pace.poll_woken(now), None);
    drop(turn);
    assert_eq!((pace.poll_woken(now), pace.wake_at(now)), (Some(GROUP), None));
}

#[test]
fn a_congested_path_carries_one_small_fetch_in_every_other_round_trip() {
    let (mut pace, round_trip) = (Pace::default(), Duration::from_millis(40));
    let mut blocks = |now, congestion| pace.try_fetch(now, GROUP, None, congestion).map(|it| it.1);
    assert_eq!(blocks(Time(0), Some(round_trip)), Some(SMALL_PIECE));
    assert_eq!(blocks(Time(0) + round_trip, Some(round_trip)), None);
    assert_eq!(blocks(Time(0) + round_trip, None), Some(MAX_WRITE_BLOCKS), "another source");
    assert_eq!(blocks(Time(0) + round_trip * 2, Some(round_trip)), Some(SMALL_PIECE));
}

#[test]
fn small_objects_go_in_batches_and_groups_take_turns() {
    let (mut pace, mut now, mut batches) = (Pace::default(), Time(0), Vec::new());
    let mut woken = Vec::from([0, 1, 2].map(GroupId));
    for _ in 0..6 {
        for group in woken {
            let mut objects = 0;
            while pace.is_open(now, Work::Merge, group) {
                pace.take(now, Work::Merge, 1);
                objects += 1;
            }
            batches.extend((objects > 0).then_some((group.0, objects)));
        }
        now = pace.wake_at(now).unwrap();
        woken = Vec::from_iter(std::iter::from_fn(|| pace.poll_woken(now)));
    }
    assert_eq!(batches, [0, 1, 2, 0, 1, 2].map(|group| (group, BATCH_OBJECTS)));
}
