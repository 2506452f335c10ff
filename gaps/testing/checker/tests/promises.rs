//! Made-up histories: each way of breaking a promise, and odd histories that break none.

use std::time::Duration;

use holdfast_checker::Promise::*;
use holdfast_checker::{
    ConnectionId, Extent, History, Limits, OpId, Promise, Request, Scope, judge,
};

const ZEROS: [u8; 4096] = [0; 4096];

/// Plays both the guest and the disk, on the volume's first block.
struct Script {
    history: History,
    connection: ConnectionId,
    now: Duration,
}

impl Script {
    fn new() -> Self {
        Self::of(History::new("test", 1))
    }

    fn of(mut history: History) -> Self {
        Self { connection: history.connect(), history, now: Duration::ZERO }
    }

    fn send(&mut self, request: Request) -> OpId {
        self.history.send(self.now, self.connection, request)
    }

    fn complete(&mut self, request: Request) -> OpId {
        let op = self.send(request);
        self.history.succeeded(self.now, op);
        op
    }

    fn payload(&self, write: OpId, length: usize) -> Vec<u8> {
        let mut payload = vec![0; length];
        self.history.fill(write, &mut payload);
        payload
    }

    fn start_write(&mut self) -> (OpId, Vec<u8>) {
        let op = self.send(Request::write(0, 4096));
        (op, self.payload(op, 4096))
    }

    fn write(&mut self) -> Vec<u8> {
        let op = self.complete(Request::write(0, 4096));
        self.payload(op, 4096)
    }

    fn flush(&mut self) {
        self.complete(Request::Flush);
    }

    fn read(&mut self, data: &[u8]) {
        let op = self.send(Request::read(0, 4096));
        self.history.returned(self.now, op, data);
    }

    fn reconnect(&mut self) {
        self.history.connection_lost(self.connection);
        self.connection = self.history.connect();
    }

    /// Returns the old guest's connection.
    fn reboot(&mut self) -> ConnectionId {
        self.history.guest_died();
        std::mem::replace(&mut self.connection, self.history.connect())
    }

    #[track_caller]
    fn expect(&self, expected: &[Promise]) {
        assert!(self.history.is_well_formed());
        let verdict = judge(&self.history, &Limits::default());
        let broken: Vec<_> = Promise::ALL.into_iter().filter(|&p| verdict.broke(p)).collect();
        assert_eq!(broken, expected, "{verdict}");
    }
}

#[test]
fn a_flushed_write_must_survive_the_guest() {
    for flush_on_another_connection in [false, true] {
        let mut s = Script::new();
        let old = s.write();
        s.write();
        if flush_on_another_connection {
            s.connection = s.history.connect();
        }
        s.flush();
        s.reboot();
        s.read(&old);
        s.expect(&[SavedMeansSaved]);
    }
}

#[test]
fn fua_and_write_through_need_no_flush() {
    let mut s = Script::new();
    s.complete(Request::write_fua(0, 4096));
    s.reboot();
    s.read(&ZEROS);
    s.expect(&[SavedMeansSaved]);

    let mut s = Script::of(History::new("test", 1).write_through(true));
    s.write();
    s.reboot();
    s.read(&ZEROS);
    s.expect(&[SavedMeansSaved]);
}

#[test]
fn a_flush_does_not_cover_a_write_in_flight() {
    let mut s = Script::new();
    let (write, _) = s.start_write();
    let flush = s.send(Request::Flush);
    s.history.succeeded(s.now, write);
    s.history.succeeded(s.now, flush);
    s.reboot();
    s.read(&ZEROS);
    s.expect(&[]);
}

#[test]
fn trimmed_data_must_not_return() {
    let mut s = Script::new();
    let data = s.write();
    s.complete(Request::zero(0, 1 << 50));
    s.flush();
    s.read(&ZEROS);
    s.expect(&[]);
    s.reboot();
    s.read(&data);
    s.expect(&[SavedMeansSaved]);
}

#[test]
fn a_surviving_guest_keeps_its_unflushed_writes() {
    let mut s = Script::new();
    let old = s.write();
    s.flush();
    s.write();
    s.reconnect();
    s.read(&old);
    s.expect(&[FreshReads]);
}

#[test]
fn a_new_guest_may_find_any_unsaved_write_but_must_keep_finding_it() {
    for (first, second) in (0..3).flat_map(|a| (0..3).map(move |b| (a, b))) {
        for reboot_between in [false, true] {
            let mut s = Script::new();
            let saved = s.write();
            s.flush();
            let versions = [saved, s.write(), s.write()];
            s.read(&versions[2]);
            s.reboot();
            s.read(&versions[first]);
            s.expect(&[]);
            if reboot_between {
                s.reboot();
            }
            s.read(&versions[second]);
            s.expect(if first == second { &[] } else { &[FreshReads] });
        }
    }
}

#[test]
fn overlapping_writes_land_in_either_order_but_only_one() {
    let mut s = Script::new();
    let ((a, a_data), (b, b_data)) = (s.start_write(), s.start_write());
    s.history.succeeded(s.now, a);
    s.history.succeeded(s.now, b);
    s.read(&a_data);
    s.expect(&[]);
    s.read(&b_data);
    s.expect(&[FreshReads]);
}

#[test]
fn an_unanswered_write_may_land_late_but_not_after_its_connection_is_gone() {
    for reconnect in [false, true] {
        let mut s = Script::new();
        let (_, late) = s.start_write();
        if reconnect {
            s.reconnect();
        }
        s.read(&ZEROS);
        s.read(&late);
        s.expect(if reconnect { &[FreshReads] } else { &[] });
    }
}

#[test]
fn a_failed_write_may_have_landed_but_not_over_a_later_one() {
    let mut s = Script::new();
    let (write, data) = s.start_write();
    s.history.failed(s.now, write);
    s.read(&data);
    s.expect(&[]);
    s.write();
    s.read(&data);
    s.expect(&[FreshReads]);
}

#[test]
fn a_block_is_never_torn_even_by_a_write_that_never_finished() {
    for over_zeros in [false, true] {
        let mut s = Script::new();
        let old = if over_zeros { ZEROS.to_vec() } else { s.write() };
        let (_, new) = s.start_write();
        s.reboot();
        s.read(&[&new[..1024], &old[1024..]].concat());
        s.expect(&[WholeBlocks]);
    }
}

#[test]
fn a_large_write_may_land_block_by_block() {
    let mut s = Script::new();
    let write = s.send(Request::write(0, 8192));
    let data = [&ZEROS, &s.payload(write, 8192)[4096..]].concat();
    s.reboot();
    let read = s.send(Request::read(0, 8192));
    s.history.returned(s.now, read, &data);
    s.expect(&[]);
}

#[test]
fn small_writes_merge_and_must_not_undo_each_other() {
    let mut s = Script::new();
    let base = s.write();
    let (a, b) = (s.send(Request::write(512, 512)), s.send(Request::zero(1024, 512)));
    s.history.succeeded(s.now, a);
    s.history.succeeded(s.now, b);
    let mut merged = base.clone();
    merged[512..1024].copy_from_slice(&s.payload(a, 512));
    merged[1024..1536].fill(0);
    s.read(&merged);
    s.expect(&[]);
    merged[512..1024].copy_from_slice(&base[512..1024]);
    s.read(&merged);
    s.expect(&[FreshReads]);
}

#[test]
fn data_from_elsewhere_is_noticed() {
    let mut s = Script::new();
    let write = s.complete(Request::write(4096, 4096));
    s.read(&s.payload(write, 4096));
    s.expect(&[WholeBlocks]);

    let mut s = Script::new();
    s.write();
    s.read(&Script::of(History::new("other", 2)).write());
    s.expect(&[WholeBlocks]);
}

#[test]
fn corruption_is_noticed_even_where_errors_are_allowed() {
    let mut s = Script::new();
    let mut data = s.write();
    s.history.damaged(Scope::Volume);
    data[2000] ^= 4;
    s.read(&data);
    s.expect(&[NoSilentCorruption]);
}

#[test]
fn a_read_may_fail_only_where_there_is_damage() {
    let mut s = Script::new();
    s.history.damaged(Scope::Extents(vec![Extent { offset: 0, length: 4096 }]));
    for (offset, expected) in [(0, &[][..]), (4096, &[SavedMeansSaved])] {
        let read = s.send(Request::read(offset, 4096));
        s.history.failed(s.now, read);
        s.expect(expected);
    }
}

#[test]
fn no_write_succeeds_in_an_outage() {
    let mut s = Script::new();
    let (before, _) = s.start_write();
    let outage = s.history.outage_began(s.now, Scope::Volume);
    s.history.succeeded(s.now, before);
    let (stalled, _) = s.start_write();
    s.history.outage_ended(outage);
    s.history.succeeded(s.now, stalled);
    s.history.outage_began(s.now, Scope::Extents(vec![Extent { offset: 0, length: 4096 }]));
    s.complete(Request::write(4096, 4096));
    s.expect(&[]);
    s.write();
    s.expect(&[NoFalseSuccess]);
}

#[test]
fn a_flush_succeeds_in_an_outage_only_while_the_last_word_is_in_flight() {
    let part = || Scope::Extents(vec![Extent { offset: 0, length: 4096 }]);
    let cases = [
        (Scope::Volume, false, 2),
        (Scope::Volume, true, 2),
        (part(), false, 1000),
        (part(), true, 50),
    ];
    for (scope, stuck_write, allowed_ms) in cases {
        let mut s = Script::new();
        s.history.outage_began(s.now, scope);
        if stuck_write {
            s.start_write();
        }
        s.now = Duration::from_millis(allowed_ms);
        s.flush();
        s.expect(&[]);
        s.now += Duration::from_millis(1);
        s.flush();
        s.expect(&[NoFalseSuccess]);
    }
}

#[test]
fn a_deposed_guest_neither_writes_nor_reads_stale_data() {
    for writes in [false, true] {
        let mut s = Script::new();
        let old = s.write();
        let deposed = s.reboot();
        let new = s.write();
        s.connection = deposed;
        let read = s.send(Request::read(0, 4096));
        s.history.failed(s.now, read);
        s.read(&new);
        s.expect(&[]);
        if writes {
            s.write();
            s.expect(&[NoFalseSuccess]);
        } else {
            s.read(&old);
            s.expect(&[FreshReads]);
        }
    }
}

#[test]
fn a_resent_write_takes_effect_only_once() {
    for was_seen_before in [false, true] {
        let mut s = Script::new();
        let (op, first) = s.start_write();
        if was_seen_before {
            s.read(&first);
        }
        s.write();
        s.reconnect();
        let op = s.history.resend(s.now, s.connection, op);
        s.history.succeeded(s.now, op);
        s.read(&s.payload(op, 4096));
        s.expect(if was_seen_before { &[FreshReads] } else { &[] });
    }
}

#[test]
fn only_a_request_that_its_guest_still_awaits_is_called_never_answered() {
    let mut s = Script::new();
    s.start_write();
    s.reboot();
    let flushes = [(); 2].map(|()| s.send(Request::Flush));
    s.reconnect();
    for flush in flushes {
        let again = s.history.resend(s.now, s.connection, flush);
        s.history.succeeded(s.now, again);
    }
    for _ in 0..3 {
        s.start_write();
    }
    let said = judge(&s.history, &Limits::default()).to_string();
    for count in [" 3 were never answered", " 2 lost their connections", " 1 died with"] {
        assert!(said.contains(count), "{said}");
    }
}
