//! Two servers that are given one device.
//!
//! Invariant: once either has marked it, the other writes to the store only after the first has stopped.

use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::sim::{Faults, SimConfig, SimDrive};
use holdfast_drive::{Buffer, Drive, Operation, Request, blocking};
use holdfast_replica::{Bay, Claims, Shard};
use holdfast_store::{OWNER_ADDRESS, PROBE_ADDRESSES};
use holdfast_wire::Node;
use holdfast_wire::control::DriveState;

use crate::{BLOCKS, formatted, shard_at, shard_on};

const TURN: Duration = Duration::from_millis(20);
const TURNS_A_SECOND: usize = 50;
const BOTH: [usize; 2] = [0, 1];
const RUINS: [fn(&mut SimDrive); 3] =
    [|it| it.make_unreadable(OWNER_ADDRESS), |it| fill_mark(it, 0x5a), |it| fill_mark(it, 0)];

fn fill_mark(device: &mut SimDrive, byte: u8) {
    let mut buffer = Buffer::zeroed(1);
    buffer.copy_from_slice(&[byte; BLOCK_BYTES]);
    let operation = Operation::Write { block: OWNER_ADDRESS, buffer, fua: false };
    device.submit(Time(0), Request { tag: 0, operation });
    blocking::wait(device, &mut Time(0)).unwrap().result.unwrap();
}

struct Rig {
    now: Time,
    device: SimDrive,
    servers: [Shard; 2],
    /// Who has sent the store's writes, without repeats.
    writers: Vec<usize>,
    /// This server's path to the device is down, so its requests fail at once.
    unplugged: Option<usize>,
    /// This server's readings of the mark fail, and nothing else does.
    blind: Option<usize>,
}

fn started(server: usize) -> Shard {
    let mut shard = shard_on(["a", "b"][server], &Claims::default(), server as u16);
    shard.add_drive("shared".into(), BLOCKS, Default::default());
    shard
}

impl Rig {
    fn new(device: SimDrive) -> Self {
        Self {
            now: Time(0),
            device,
            servers: BOTH.map(started),
            writers: Vec::new(),
            unplugged: None,
            blind: None,
        }
    }

    /// The first server has the drive open.
    fn in_use() -> Self {
        let mut rig = Self::new(formatted(1));
        rig.run(&[0], 3 * TURNS_A_SECOND);
        assert_eq!(rig.open(), [true, false]);
        rig
    }

    /// Both have seen that the drive is new. The first has opened it, and its mark is then zeroed.
    fn zeroed_as_both_start() -> Self {
        let mut rig = Self::new(formatted(1));
        loop {
            rig.now = rig.now + TURN;
            let Some(request) = rig.next_request(1) else { continue };
            if matches!(request.operation, Operation::Read { block: OWNER_ADDRESS, .. }) {
                rig.run(&[0], 3 * TURNS_A_SECOND / 2);
                assert!(rig.open()[0]);
                fill_mark(&mut rig.device, 0);
                rig.carry_out(1, request);
                rig.run(&[1], TURNS_A_SECOND);
                return rig;
            }
            rig.carry_out(1, request);
        }
    }

    fn run_and_keep_apart(&mut self, seconds: usize) {
        for _ in 0..seconds * TURNS_A_SECOND {
            self.run(&BOTH, 1);
            assert_ne!(self.open(), [true; 2], "both servers have the device open");
        }
    }

    /// In each turn, each of these servers has one request carried out. The other is paused.
    fn run(&mut self, running: &[usize], turns: usize) {
        for _ in 0..turns {
            self.now = self.now + TURN;
            for &server in running {
                if let Some(request) = self.next_request(server) {
                    self.carry_out(server, request);
                }
            }
        }
    }

    fn next_request(&mut self, server: usize) -> Option<Request> {
        self.servers[server].advance(self.now);
        self.servers[server].poll_io().map(|(_, request)| request)
    }

    fn carry_out(&mut self, server: usize, request: Request) {
        let reads_mark = matches!(request.operation, Operation::Read { block: OWNER_ADDRESS, .. });
        if self.unplugged == Some(server) || (reads_mark && self.blind == Some(server)) {
            let mut nowhere = SimDrive::new(BLOCKS, SimConfig::default());
            nowhere.set_faults(Faults::dead());
            nowhere.submit(self.now, request);
            let completion = blocking::wait(&mut nowhere, &mut self.now).unwrap();
            return self.servers[server].handle_completion(self.now, Bay(0), completion);
        }
        let is_stores = |block| block != OWNER_ADDRESS && !PROBE_ADDRESSES.contains(&block);
        if matches!(request.operation, Operation::Write { block, .. } if is_stores(block)) {
            self.writers.push(server);
            self.writers.dedup();
        }
        self.device.submit(self.now, request);
        let completion = blocking::wait(&mut self.device, &mut self.now).unwrap();
        self.servers[server].handle_completion(self.now, Bay(0), completion);
    }

    /// The first server restarts, and one of its requests is held up on the way to the device for
    /// 15 s. Meanwhile these servers run.
    fn held_up(after: usize, meanwhile: &[usize]) -> Option<Self> {
        let mut rig = Self::in_use();
        rig.servers[0] = started(0);
        rig.run(&[0], after);
        let request = rig.next_request(0).filter(|_| !rig.open()[0])?;
        rig.run(meanwhile, 15 * TURNS_A_SECOND);
        rig.carry_out(0, request);
        rig.servers[0].advance(rig.now);
        Some(rig)
    }

    fn open(&self) -> [bool; 2] {
        BOTH.map(|server| self.servers[server].store(Bay(0)).is_some())
    }

    fn is_ousted(&mut self, server: usize) -> bool {
        let state = &self.servers[server].report().drives[0].state;
        matches!(state, DriveState::Failed(why) if why.contains("another server"))
    }
}

#[test]
fn a_server_opens_anothers_device_only_after_that_one_has_let_go() {
    let mut rig = Rig::in_use();
    rig.run(&[1], 5 * TURNS_A_SECOND);
    assert_eq!(rig.writers, [0], "the owner's lease may not have run out");
    for _ in 0..10 * TURNS_A_SECOND {
        rig.run(&BOTH, 1);
        assert_ne!(rig.open(), [true; 2], "two servers write to one device");
    }
    assert!(rig.is_ousted(0) && rig.open() == [false, true]);

    // Its own drive is opened without delay.
    rig.servers[1] = started(1);
    rig.run(&BOTH, TURNS_A_SECOND);
    assert_eq!((rig.open(), rig.writers), ([false, true], vec![0, 1]));
}

/// It is paused at each point of a start, and so with writes still to send.
#[test]
fn a_server_that_was_paused_does_not_write_to_a_device_that_it_has_lost() {
    for pause in 1..30 {
        let mut rig = Rig::in_use();
        rig.servers[0] = started(0);
        rig.run(&[0], pause);
        rig.run(&[1], 15 * TURNS_A_SECOND);
        assert!(rig.open()[1]);
        rig.run(&BOTH, 15 * TURNS_A_SECOND);
        // If it had not read the mark yet, it is a newcomer that may claim the drive in its turn.
        let has_claimed = rig.is_ousted(1);
        assert_eq!(rig.open(), [has_claimed, !has_claimed], "paused after {pause}");
        assert_eq!(rig.writers, [0, 1, 0][..2 + usize::from(has_claimed)], "paused after {pause}");
    }
}

#[test]
fn a_claim_that_was_granted_before_a_pause_is_made_again() {
    for pause in 10 * TURNS_A_SECOND..10 * TURNS_A_SECOND + 20 {
        let mut rig = Rig::in_use();
        rig.run(&[1], pause);
        rig.servers[0] = started(0);
        rig.run(&[0], 15 * TURNS_A_SECOND);
        rig.writers.clear();
        rig.run(&BOTH, 9 * TURNS_A_SECOND);
        assert!(!rig.writers.contains(&1), "paused after {pause}");
        rig.run(&BOTH, 5 * TURNS_A_SECOND);
        assert_eq!(rig.open().iter().filter(|&&it| it).count(), 1);
    }
}

/// Neither can know of the other at first, but the drive has no data yet.
#[test]
fn servers_that_start_together_on_a_new_device_never_both_keep_it() {
    for lead in 0..40 {
        for device in [formatted(1), SimDrive::new(BLOCKS, SimConfig::default())] {
            let mut rig = Rig::new(device);
            rig.run(&[0], lead);
            rig.run(&BOTH, 3 * TURNS_A_SECOND);
            for _ in 0..12 {
                assert_ne!(rig.open(), [true; 2], "with a lead of {lead}");
                rig.run(&BOTH, TURNS_A_SECOND);
            }
        }
    }
}

#[test]
fn a_mark_that_cannot_be_read_does_not_cost_the_drive() {
    let mut rig = Rig::in_use();
    rig.device.make_unreadable(OWNER_ADDRESS);
    rig.run(&[0], 10 * TURNS_A_SECOND);
    assert!(rig.open()[0]);
    rig.servers[0] = started(0);
    rig.run(&[0], TURNS_A_SECOND);
    assert!(rig.open()[0]);
}

/// A cable is pulled, the drive is given to the other server, and the cable is put back.
#[test]
fn a_server_that_cannot_reach_its_device_loses_its_lease() {
    for back_after in 0..TURNS_A_SECOND {
        let mut rig = Rig::in_use();
        rig.unplugged = Some(0);
        rig.run(&BOTH, 15 * TURNS_A_SECOND + back_after);
        assert!(rig.open()[1]);
        rig.unplugged = None;
        while !rig.is_ousted(0) {
            rig.run(&[1], 1);
            let Some(request) = rig.next_request(0) else { continue };
            assert!(matches!(request.operation, Operation::Read { .. }), "it writes to it again");
            rig.carry_out(0, request);
        }
    }

    let mut rig = Rig::in_use();
    rig.unplugged = Some(0);
    rig.run(&[0], 15 * TURNS_A_SECOND);
    rig.unplugged = None;
    rig.run(&[0], 3 * TURNS_A_SECOND);
    assert_eq!(
        rig.servers[0].report().drives[0].state,
        DriveState::Starting,
        "nobody has claimed it"
    );
}

/// It has not waited, so both have written. Neither's idea of the drive can be trusted.
#[test]
fn a_server_that_finds_no_mark_on_a_device_in_use_is_stopped_with_its_owner() {
    let mut rig = Rig::zeroed_as_both_start();
    rig.run(&BOTH, 3 * TURNS_A_SECOND);
    assert!(rig.is_ousted(0) && rig.is_ousted(1));
}

#[test]
fn a_server_that_found_no_mark_before_a_pause_looks_again() {
    for pause in 1..30 {
        let mut rig = Rig::new(formatted(1));
        rig.run(&[1], pause);
        rig.run(&[0], 15 * TURNS_A_SECOND);
        rig.writers.clear();
        rig.run(&[1], 5 * TURNS_A_SECOND);
        assert!(rig.writers.is_empty(), "paused after {pause}");
    }
}

/// Without a lease it is sent nothing else, so the reading of the mark must give it away.
#[test]
fn an_idle_drive_that_hangs_is_reported() {
    let mut rig = Rig::in_use();
    for _ in 0..20 * TURNS_A_SECOND {
        rig.now = rig.now + TURN;
        rig.servers[0].advance(rig.now);
        while rig.servers[0].poll_io().is_some() {}
    }
    assert_eq!(rig.servers[0].report().drives[0].state, DriveState::Hung);
}

/// The other server's recovery has not seen its effect, so nobody must be told that it is saved.
#[test]
fn a_request_that_ends_after_its_lease_counts_only_if_the_lease_is_renewed() {
    for after in 0..100 {
        if let Some(rig) = Rig::held_up(after, &[1]) {
            assert_eq!(rig.open(), [false, true], "held up after {after}");
        }
        if let Some(mut rig) = Rig::held_up(after, &[]) {
            rig.run(&[0], 3 * TURNS_A_SECOND);
            assert_eq!(rig.open(), [true, false], "held up after {after}");
        }
    }
}

/// To the second server, the first looks just like one that has died.
#[test]
#[should_panic(expected = "it lands in the other server's store")]
fn known_bug_a_write_that_is_held_up_outlasts_its_lease() {
    for rig in (0..100).filter_map(|after| Rig::held_up(after, &[1])) {
        assert_eq!(rig.writers, [0, 1], "it lands in the other server's store");
    }
}

/// To the owner that looks like a bad sector, which must not cost the drive.
#[test]
fn an_owner_that_cannot_read_its_mark_lets_no_claim_pass() {
    // It is paused for a while too, at each point of a renewal.
    for (pause, after) in [0, 4, 6, 15].into_iter().flat_map(|it| (0..60).map(move |n| (it, n))) {
        let mut rig = Rig::in_use();
        rig.blind = Some(0);
        rig.run(&[0], after);
        rig.run(&[1], pause * TURNS_A_SECOND);
        rig.run(&BOTH, 30 * TURNS_A_SECOND);
        assert!(pause > 0 || rig.open() == [true, false], "it lost the drive to a bad sector");
        rig.blind = None;
        rig.run(&BOTH, 3 * TURNS_A_SECOND);
        let has_lost_it = rig.writers != [0];
        assert!(
            !has_lost_it || (rig.writers == [0, 1] && !rig.open()[0]),
            "{pause} s after {after}"
        );
        assert_ne!(rig.open(), [true; 2], "both servers have the device open");
    }
}

#[test]
fn a_server_waits_for_its_namesake_on_another_machine() {
    let mut rig = Rig::in_use();
    rig.servers[1] = shard_at("a", [127, 0, 0, 2], 0, &Claims::default(), 1);
    rig.servers[1].add_drive("shared".into(), BLOCKS, Default::default());
    for _ in 0..30 * TURNS_A_SECOND {
        rig.run(&BOTH, 1);
        assert_ne!(rig.open(), [true; 2], "both servers have the device open");
    }
    assert!(rig.is_ousted(0) && rig.open() == [false, true]);
}

/// Only its place tells the second that the mark is not its own from before a restart.
#[test]
fn two_servers_under_one_name_and_address_never_both_keep_a_device() {
    let mut rig = Rig::in_use();
    rig.servers[1] = shard_at("a", [127, 0, 0, 1], 1, &Claims::default(), 1);
    rig.servers[1].add_drive("shared".into(), BLOCKS, Default::default());
    rig.run_and_keep_apart(30);
    assert!(rig.is_ousted(0) && rig.open() == [false, true]);
}

/// Each is paused at each point of its start, and the one that began first may then be restarted.
#[test]
fn two_servers_that_find_no_mark_never_both_open_a_device() {
    let leads = (0..30).flat_map(|first| (0..30).chain([60]).map(move |it| (first, it)));
    for ((first, second), restarts) in leads.flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(formatted(1));
        rig.run(&[1], first);
        rig.run(&[0], second);
        if restarts {
            rig.run(&[1], 1);
            rig.servers[1] = started(1);
        }
        for _ in 0..3 * TURNS_A_SECOND {
            rig.run(&BOTH, 1);
            assert_ne!(rig.open(), [true; 2], "both servers have the device open");
        }
        assert!(rig.writers.len() <= 1, "paused after {first} and {second}");
    }
}

/// The second has found it blank, and formats it only when the first has opened it.
#[test]
#[should_panic(expected = "it formats the other server's store")]
fn known_bug_a_server_that_found_a_device_blank_formats_it_beneath_another() {
    for pause in 1..30 {
        let mut rig = Rig::new(SimDrive::new(BLOCKS, SimConfig::default()));
        rig.run(&[1], pause);
        rig.run(&[0], 2 * TURNS_A_SECOND);
        if rig.open()[0] {
            rig.writers.clear();
            rig.run(&BOTH, TURNS_A_SECOND);
            assert!(!rig.writers.contains(&1), "it formats the other server's store");
        }
    }
}

/// It comes before the owner has mended the mark, or the owner is paused.
#[test]
fn a_server_that_finds_the_mark_ruined_waits_for_a_device_in_use() {
    for (ruin, after) in RUINS.into_iter().flat_map(|it| (0..60).map(move |n| (it, n))) {
        for pause in [0, 1, 4, 6] {
            let mut rig = Rig::in_use();
            rig.run(&[0], after);
            ruin(&mut rig.device);
            rig.run(&[1], pause * TURNS_A_SECOND);
            rig.run_and_keep_apart(15);
            assert!(rig.open().contains(&true), "neither has the device");
            assert!(rig.writers == [0] || rig.writers == [0, 1]);
        }
    }
}

/// It has seen that the drive is new, and the other then opens it.
#[test]
fn a_server_that_was_paused_does_not_take_a_device_for_new() {
    for (ruin, pause) in RUINS.into_iter().flat_map(|it| (1..30).map(move |n| (it, n))) {
        let mut rig = Rig::new(formatted(1));
        rig.run(&[1], pause);
        rig.run(&[0], 15 * TURNS_A_SECOND);
        rig.writers.clear();
        ruin(&mut rig.device);
        rig.run(&[1], 4 * TURNS_A_SECOND);
        assert!(rig.writers.is_empty(), "paused after {pause}");
    }
}

/// The mark that is ruined is the new owner's. The former is paused at each point of a start.
#[test]
fn a_ruined_mark_does_not_renew_a_lease_that_has_run_out() {
    for (ruin, pause) in RUINS.into_iter().flat_map(|it| (1..30).map(move |n| (it, n))) {
        let mut rig = Rig::in_use();
        rig.servers[0] = started(0);
        rig.run(&[0], pause);
        rig.run(&[1], 15 * TURNS_A_SECOND);
        rig.writers.clear();
        ruin(&mut rig.device);
        rig.run(&[0], TURNS_A_SECOND);
        rig.run(&BOTH, 3 * TURNS_A_SECOND);
        assert!(!rig.writers.contains(&0), "paused after {pause}");
        assert_ne!(rig.open(), [true; 2], "both servers have the device open");
    }
}

/// The mark is ruined at each point of a claim, and then while the drive is open.
#[test]
fn a_ruined_mark_costs_a_lone_server_only_time() {
    let points = || (0..20).chain(10 * TURNS_A_SECOND..10 * TURNS_A_SECOND + 40);
    for (ruin, after) in RUINS.into_iter().flat_map(|it| points().map(move |n| (it, n))) {
        let mut rig = Rig::in_use();
        rig.run(&[1], after);
        ruin(&mut rig.device);
        rig.run(&[1], 22 * TURNS_A_SECOND);
        assert!(rig.open()[1], "ruined after {after}");
        rig.servers[1] = started(1);
        rig.run(&[1], TURNS_A_SECOND);
        assert!(rig.open()[1], "the mark was not mended");
    }
}

/// Its claim is never written, so it finds its own mark when it has waited.
#[test]
fn a_server_that_is_unplugged_as_it_reads_its_mark_gets_its_device_back() {
    let mut rig = Rig::in_use();
    rig.servers[0] = started(0);
    loop {
        let request = rig.next_request(0).unwrap();
        let reads_mark = matches!(request.operation, Operation::Read { block: OWNER_ADDRESS, .. });
        rig.unplugged = reads_mark.then_some(0);
        rig.carry_out(0, request);
        if reads_mark {
            break;
        }
    }
    rig.run(&[0], TURNS_A_SECOND);
    rig.unplugged = None;
    rig.run(&[0], 22 * TURNS_A_SECOND);
    assert!(rig.open()[0]);
}

/// To the second, the device looks just as if the first had never come.
#[test]
#[should_panic(expected = "both servers have the device open")]
fn known_bug_a_server_that_found_a_device_blank_takes_it_if_the_first_mark_is_zeroed() {
    let rig = Rig::zeroed_as_both_start();
    assert_ne!(rig.open(), [true; 2], "both servers have the device open");
}

/// The first server's machine boots, and its drive loses or fails these writes of the mark, counted from 0.
fn boot_with_bad_writes(faults: Faults, is_bad: impl Fn(usize) -> bool) -> Rig {
    let (mut rig, mut writes) = (Rig::in_use(), 0..);
    rig.servers[0] = shard_at("a", [127, 0, 0, 1], 1, &Claims::default(), 0);
    rig.servers[0].add_drive("shared".into(), BLOCKS, Default::default());
    for _ in 0..35 * TURNS_A_SECOND {
        rig.now = rig.now + TURN;
        let Some(request) = rig.next_request(0) else { continue };
        if matches!(request.operation, Operation::Write { block: OWNER_ADDRESS, .. })
            && writes.next().is_some_and(&is_bad)
        {
            let mut nowhere = SimDrive::new(BLOCKS, SimConfig::default());
            nowhere.set_faults(faults);
            nowhere.submit(rig.now, request);
            let completion = blocking::wait(&mut nowhere, &mut rig.now).unwrap();
            rig.servers[0].handle_completion(rig.now, Bay(0), completion);
        } else {
            rig.carry_out(0, request);
        }
    }
    rig
}

#[test]
fn a_claim_that_is_not_written_after_a_boot_blames_no_other_server() {
    for faults in [Faults::default(), Faults::dead()] {
        for bad in 0..2 {
            let rig = boot_with_bad_writes(faults, |write| write == bad);
            assert!(rig.open()[0], "write {bad} cost the drive");
        }
        let state = &boot_with_bad_writes(faults, |_| true).servers[0].report().drives[0].state;
        assert!(
            matches!(state, DriveState::Failed(why) if why.contains("writes fail")),
            "{state:?}"
        );
    }
}
