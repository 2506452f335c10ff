use bytes::Bytes;
use holdfast_block::DriveId;
use holdfast_wire::slow_commits::Causes;

use super::*;

const VOLUME: VolumeId = VolumeId(7);

fn at(millis: u64) -> Time {
    Time(millis * 1_000_000)
}

#[test]
fn a_guest_that_was_refused_space_is_stalled_until_it_runs_or_leaves() {
    for leaves in [false, true] {
        let (mut meter, read) = (Meter::default(), Request::Read { offset: 0, length: 4096 });
        let stamp = meter.arrive(at(0), VOLUME, &read);
        meter.answer(at(1), stamp, false);
        // The first of these has just left.
        for client in [ClientId(0), ClientId(1), NOBODY] {
            meter.refuse_for_space(at(1), stamp, client);
        }
        meter.forget_clients(|it| it == ClientId(1));
        serve(&mut meter, &read, 2, 3);
        serve(&mut meter, &Request::Flush, 200, 201);
        (1..60).for_each(|second| meter.close_window(at(second * 1000), |_| true));
        assert!(meter.is_stopped_for_space(VOLUME));
        match leaves {
            true => meter.forget_clients(|_| false),
            false => serve(&mut meter, &read, 59_500, 59_501),
        }
        meter.close_window(at(60_000), |_| true);
        assert!(meter.totals().all(|it| it.1.stalled_for.is_none()));
    }
}

fn serve(meter: &mut Meter, request: &Request, from: u64, to: u64) {
    let stamp = meter.arrive(at(from), VOLUME, request);
    meter.answer(at(to), stamp, true);
}

#[test]
fn a_commit_leaves_out_the_guests_own_time_and_idle_flushes() {
    let mut meter = Meter::default();
    let write = Request::Write { offset: 0, data: Bytes::from(vec![0; 4096]), fua: false };
    serve(&mut meter, &write, 0, 1);
    serve(&mut meter, &Request::Flush, 300, 302);
    serve(&mut meter, &Request::Flush, 400, 450);
    meter.close_window(at(500), |_| true);
    let Traffic { per_second, commits, .. } = meter.last_window();
    assert_eq!((commits.count(), commits.sum()), (1, Duration::from_millis(3)));
    assert_eq!((per_second.written_bytes, per_second.flushes), (8192, 4));
}

/// As when the gateway cannot reach one primary, or a resent write waits for room while reads go on.
#[test]
fn a_request_that_is_left_behind_is_a_stall_although_others_are_answered() {
    let mut meter = Meter::default();
    let left = meter.arrive(at(500), VOLUME, &Request::Flush);
    let mut latest = meter.arrive(at(500), VOLUME, &Request::Flush);
    for second in 1..=30 {
        let (now, before) = (at(second * 1000), latest);
        latest = meter.arrive(now, VOLUME, &Request::Flush);
        meter.answer(now, before, true);
        if second == 20 {
            meter.answer(now, left, true);
        }
        meter.close_window(now, |_| true);
        let expected = (6..20).contains(&second).then(|| Duration::from_secs(second - 1));
        assert_eq!(meter.last_window().busiest[0].stalled_for, expected, "at {second} s");
    }
}

/// As when the requests for a lost block fail one by one.
#[test]
fn a_request_keeps_its_age_when_an_older_one_is_answered() {
    let mut meter = Meter::default();
    let first = meter.arrive(at(500), VOLUME, &Request::Flush);
    meter.close_window(at(1000), |_| true);
    let second = meter.arrive(at(1500), VOLUME, &Request::Flush);
    (2..20).for_each(|it| meter.close_window(at(it * 1000), |_| true));
    meter.answer(at(19_900), first, false);
    meter.close_window(at(20_000), |_| true);
    assert_eq!(meter.last_window().busiest[0].stalled_for, Some(Duration::from_secs(18)));
    meter.answer(at(20_100), second, false);
    meter.close_window(at(21_000), |_| true);
    assert_eq!(meter.last_window().busiest[0].stalled_for, None);
}

#[test]
fn one_error_shows_for_five_minutes_even_if_its_volume_has_left() {
    for is_here in [true, false] {
        let mut meter = Meter::default();
        let stamp = meter.arrive(at(0), VOLUME, &Request::Flush);
        meter.close_window(at(500), |_| is_here);
        assert!(!meter.has_recent_errors());
        meter.answer(at(1000), stamp, false);
        for (millis, is_shown) in [(2000, true), (300_000, true), (301_000, false)] {
            meter.close_window(at(millis), |_| is_here);
            assert_eq!(meter.has_recent_errors(), is_shown);
            assert_eq!(meter.totals().any(|it| it.1.has_recent_errors), is_shown && is_here);
        }
    }
}

#[test]
fn a_stall_shows_before_it_ends() {
    let mut meter = Meter::default();
    let stamp = meter.arrive(at(5000), VOLUME, &Request::Flush);
    meter.close_window(at(7000), |_| true);
    assert_eq!(meter.last_window().busiest[0].stalled_for, Some(Duration::from_secs(2)));
    meter.answer(at(7100), stamp, true);
    meter.close_window(at(8000), |_| true);
    assert_eq!(meter.last_window().busiest[0].stalled_for, None);
}

/// A write from 100 to 110 ms that is sent at 104, and a flush from then until 150.
fn causes_of_a_commit(meanwhile: impl Fn(&mut Meter)) -> Causes {
    let mut meter = Meter::default();
    let write = Request::Write { offset: 0, data: Bytes::from(vec![0; 4096]), fua: false };
    let stamp = meter.arrive(at(100), VOLUME, &write);
    meter.note_answered_write(at(110), at(104));
    meter.answer(at(110), stamp, true);
    let stamp = meter.arrive(at(110), VOLUME, &Request::Flush);
    meanwhile(&mut meter);
    meter.answer(at(150), stamp, true);
    meter.close_window(at(1000), |_| true);
    let causes = meter.last_window().slow_commits[0].1.causes;
    assert_eq!((causes.total(), causes.share), (Duration::from_millis(50), 4000));
    causes
}

#[test]
fn a_slow_commit_is_charged_to_what_held_it_up() {
    assert_eq!(causes_of_a_commit(|_| {}).network, 46_000);
    let causes = causes_of_a_commit(|meter| {
        for (from, until) in [(50, 90), (112, 115), (130, 140), (120, 145)] {
            meter.note_failover(VOLUME, at(from)..at(until));
        }
    });
    assert_eq!((causes.failover, causes.network), (28_000, 18_000));
    let wait = |drive, micros| DriveWait { micros, drive: DriveId(drive) };
    let causes = causes_of_a_commit(|meter| {
        meter.note_drive_wait(at(120), VOLUME, wait(1, 90_000));
        meter.note_drive_wait(at(147), VOLUME, wait(2, 41_000));
        meter.note_drive_wait(at(150), VOLUME, wait(3, 1000));
    });
    assert_eq!((causes.drive, causes.network), (Some(wait(2, 37_000)), 9000));
}

#[test]
fn a_limit_is_charged_only_for_a_request_that_was_waiting_when_it_let_go() {
    for (flushed_at, expected) in [(30, Some(29_000)), (90, None)] {
        let mut meter = Meter::default();
        let write = Request::Write { offset: 0, data: Bytes::from(vec![0; 4096]), fua: false };
        serve(&mut meter, &write, 1, 1);
        meter.note_limited(VOLUME, at(1)..at(30));
        serve(&mut meter, &Request::Flush, flushed_at, flushed_at);
        meter.close_window(at(1000), |_| true);
        assert_eq!(meter.last_window().slow_commits.first().map(|it| it.1.causes.limit), expected);
    }
}
