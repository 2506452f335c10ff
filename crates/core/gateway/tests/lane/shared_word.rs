//! When one group's word serves a flush that needs another's.

use std::time::Duration;

use holdfast_gateway::Request;
use holdfast_wire::peer::Stint;
use holdfast_wire::stream::Stints;

use crate::flushing::{JUST_TOO_OLD, checks};
use crate::rig::*;

fn stints(numbers: [u64; 3]) -> Stints {
    Stints::of(numbers.map(|it| Some(Stint(it))))
}

/// Both groups are on the same shards. The first has saved a write, too long ago for its report to count.
fn after_a_slow_write() -> Rig {
    let mut rig = Rig::new();
    (rig.groups[0].stints, rig.groups[1].stints) = (stints([1, 2, 3]), stints([3, 1, 2]));
    assert_eq!(rig.ask(write(FAR, 1)), DONE);
    rig.save();
    assert_eq!((rig.ask(Request::Flush), rig.ask(write(0, 1))), (DONE, DONE));
    rig.save();
    rig.pass(3);
    rig
}

#[test]
fn word_of_all_a_groups_shards_is_word_of_the_group_for_2_ms() {
    for (age, expected) in [(Duration::from_millis(2), 0), (JUST_TOO_OLD, 1)] {
        let mut rig = after_a_slow_write();
        assert_eq!(rig.ask(write(FAR, 2)), DONE);
        rig.save();
        rig.now = rig.now + age;
        assert_eq!((rig.ask(Request::Flush), checks(&rig)[0]), (DONE, expected));
    }
}

#[test]
fn word_is_not_shared_if_one_stint_differs_or_is_not_given() {
    for other in
        [[9, 1, 2], [3, 9, 2], [3, 1, 9]].map(stints).into_iter().chain([Stints::default()])
    {
        let mut rig = after_a_slow_write();
        (rig.groups[0].is_alone, rig.groups[1].stints) = (true, other);
        assert_eq!(rig.ask(write(FAR, 2)), DONE);
        rig.save();
        let flush = rig.begin(Request::Flush);
        rig.pass(1000);
        assert_eq!(rig.answer(flush), None, "{other:?}");
    }
}

#[test]
fn stints_speak_for_a_group_only_in_the_epoch_that_gave_them() {
    let mut rig = after_a_slow_write();
    rig.groups[0].cut_power();
    rig.groups[0].is_alone = true;
    assert_eq!(rig.ask(write(FAR, 2)), DONE);
    rig.groups[1].save();
    assert_eq!(rig.ask(Request::Flush), None);
}

#[test]
fn a_commit_waits_for_a_report_that_is_on_its_way_and_sends_nothing() {
    let mut rig = after_a_slow_write();
    rig.groups[1].frozen = true;
    rig.begin(write(FAR, 2));
    let flush = rig.begin(Request::Flush);
    assert_eq!(rig.answer(flush), None);
    rig.groups[1].frozen = false;
    assert_eq!((rig.answer(flush), checks(&rig)), (DONE, [0, 0]));
}

#[test]
fn it_checks_by_itself_if_that_report_is_late_or_of_no_use() {
    let mut rig = after_a_slow_write();
    rig.groups[1].frozen = true;
    rig.begin(write(FAR, 2));
    let flush = rig.begin(Request::Flush);
    rig.pass(1);
    assert_eq!((rig.answer(flush), checks(&rig)), (DONE, [1, 0]));

    let mut rig = after_a_slow_write();
    rig.groups[1].frozen = true;
    rig.begin(write(FAR, 2));
    let flush = rig.begin(Request::Flush);
    (rig.groups[1].frozen, rig.groups[1].stints) = (false, stints([3, 1, 9]));
    assert_eq!((rig.answer(flush), checks(&rig)), (DONE, [1, 0]));
}

#[test]
fn an_empty_flush_asks_another_group_if_its_check_is_late() {
    let mut rig = Rig::new();
    rig.groups[1].is_alone = true;
    let flush = rig.begin(Request::Flush);
    rig.pass(17);
    assert_eq!((rig.answer(flush), checks(&rig)), (DONE, [1, 1]));
    rig.pass(3);
    assert_eq!((rig.ask(Request::Flush), checks(&rig)), (DONE, [2, 1]));
}
