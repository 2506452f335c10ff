//! Two servers that are given one device.
//!
//! Invariant: only the one that its superblock names writes to it, and a clone of that one writes nothing
//! while a manager hears the original.

use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::sim::{Faults, SimConfig, SimDrive};
use holdfast_drive::{Buffer, Drive, Operation, Request, blocking};
use holdfast_replica::{Bay, Claims, Shard};
use holdfast_store::{Mark, OWNER_ADDRESS, Owner};
use holdfast_wire::Node;
use holdfast_wire::control::{DriveState, Holder};

use crate::{BLOCKS, answer_claims, formatted_for, shard_at};

const TURN: Duration = Duration::from_millis(20);
const SECOND: usize = 50;
const BOTH: [usize; 2] = [0, 1];

/// A name, a host id, the last byte of an IP address, and a boot.
type Who = (&'static str, &'static str, u8, u64);
const FIRST: Who = ("a", "one", 1, 0);
const OTHER: Who = ("b", "two", 2, 1);
const RENAMED: Who = ("b", "one", 1, 0);
const REINSTALLED: Who = ("a", "two", 1, 1);
const REBOOTED: Who = ("a", "one", 1, 1);
const CLONE: Who = ("a", "one", 2, 1);

struct Rig {
    now: Time,
    device: SimDrive,
    servers: [Shard; 2],
    /// Who has written anything but the mark, without repeats.
    writers: Vec<usize>,
    /// Likewise the mark.
    markers: Vec<usize>,
    /// When the manager last heard that the first server has the drive.
    heard_at: Option<Time>,
    hears_first: bool,
}

fn started((name, host, ip, boot): Who) -> Shard {
    let mut shard = shard_at((name, host), [127, 0, 0, ip], boot, &Claims::default(), 0);
    shard.add_drive("/dev/my disk".into(), BLOCKS, Default::default());
    shard
}

fn owned() -> SimDrive {
    formatted_for(Some(Owner::new(FIRST.1, FIRST.0)), 1)
}

impl Rig {
    fn new(device: SimDrive, second: Who) -> Self {
        let (servers, (writers, markers)) = ([FIRST, second].map(started), Default::default());
        Self { now: Time(0), device, servers, writers, markers, heard_at: None, hears_first: true }
    }

    /// The first server has the drive open.
    fn in_use(second: Who) -> Self {
        let mut rig = Self::new(owned(), second);
        rig.run(&[0], 3 * SECOND);
        assert_eq!(rig.open(), [true, false]);
        rig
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
        let is_due = self.heard_at.is_none_or(|at| self.now - at >= Duration::from_secs(1));
        if server == 0 && self.hears_first && is_due && self.open()[0] {
            self.heard_at = Some(self.now);
        }
        let holder = self.heard_at.filter(|_| server == 1).map(|at| Holder {
            server: FIRST.0.into(),
            slot: "/dev/original".into(),
            address: None,
            silent_for: self.now - at,
        });
        self.servers[server].advance(self.now);
        answer_claims(&mut self.servers[server], self.now, holder.as_ref());
        self.servers[server].poll_io().map(|(_, request)| request)
    }

    fn carry_out(&mut self, server: usize, request: Request) {
        if let Operation::Write { block, .. } = request.operation {
            let list = if block == OWNER_ADDRESS { &mut self.markers } else { &mut self.writers };
            list.push(server);
            list.dedup();
        }
        self.device.submit(self.now, request);
        let completion = blocking::wait(&mut self.device, &mut self.now).unwrap();
        self.servers[server].handle_completion(self.now, Bay(0), completion);
    }

    fn open(&self) -> [bool; 2] {
        BOTH.map(|server| self.servers[server].store(Bay(0)).is_some())
    }

    fn complaint(&mut self, server: usize) -> String {
        match self.servers[server].report().drives.remove(0).state {
            DriveState::Failed(why) | DriveState::Unopened(why) => why,
            state => panic!("the drive is {state:?}"),
        }
    }

    fn assert_only_the_first_wrote(&self) {
        assert_eq!((&self.writers, &self.markers), (&vec![0], &vec![0]));
    }

    fn overwrite_mark(&mut self, bytes: &[u8]) {
        let mut buffer = Buffer::zeroed(1);
        buffer[..bytes.len()].copy_from_slice(bytes);
        let write = Operation::Write { block: OWNER_ADDRESS, buffer, fua: false };
        blocking::execute(&mut self.device, &mut self.now, write).unwrap();
    }
}

#[test]
fn a_server_leaves_anothers_drive_alone_and_says_how_to_adopt_it() {
    for second @ (name, host, ..) in [OTHER, RENAMED, REINSTALLED] {
        let mut rig = Rig::in_use(second);
        rig.run(&[1], 60 * SECOND);
        rig.assert_only_the_first_wrote();
        let command =
            format!("`holdfast drive adopt '/dev/my disk' --name {name} --host-id {host}`");
        let why = rig.complaint(1);
        assert!(why.contains("server a on host one") && why.contains(&command), "{why}");
        assert!(rig.servers[1].is_unopened(Bay(0)), "the command needs the device");
    }
}

/// However long that takes, nobody else has used the drive meanwhile.
#[test]
fn a_write_that_is_held_up_lands_on_nobody_elses() {
    for after in 0..60 {
        let mut rig = Rig::in_use(OTHER);
        rig.servers[0] = started(FIRST);
        rig.run(&[0], after);
        let Some(request) = rig.next_request(0) else { continue };
        rig.run(&[1], 15 * SECOND);
        rig.carry_out(0, request);
        rig.run(&BOTH, 3 * SECOND);
        rig.assert_only_the_first_wrote();
        assert_eq!(rig.open(), [true, false]);
    }
}

#[test]
fn a_server_that_finds_a_device_blank_writes_nothing() {
    let mut rig = Rig::new(SimDrive::new(BLOCKS, SimConfig::default()), OTHER);
    rig.run(&BOTH, 30 * SECOND);
    assert_eq!(rig.device.counters().writes, 0);
    let why = rig.complaint(0);
    assert!(why.contains("`holdfast drive format '/dev/my disk' --name a --host-id one`"), "{why}");
}

#[test]
fn a_drive_that_was_formatted_for_a_host_stays_with_its_first_server() {
    let mut rig =
        Rig::new(formatted_for(Some(Owner { host: "one".into(), server: None }), 1), RENAMED);
    rig.run(&[0], 3 * SECOND);
    rig.run(&[1], 10 * SECOND);
    rig.assert_only_the_first_wrote();
    assert!(rig.complaint(1).contains("belongs to server a"));
}

/// It has seen that the drive was its own, and is paused before its recovery.
#[test]
fn a_server_looks_at_the_owner_again_as_it_recovers() {
    let mut rig = Rig::new(owned(), OTHER);
    while rig.markers.is_empty() {
        rig.run(&[0], 1);
    }
    rig.device = formatted_for(Some(Owner::new(OTHER.1, OTHER.0)), 1);
    rig.run(&[0], 3 * SECOND);
    assert!(rig.writers.is_empty() && rig.complaint(0).contains("belongs to server b"));
}

#[test]
fn a_server_that_has_booted_waits_for_nothing() {
    let mut rig = Rig::in_use(REBOOTED);
    rig.run(&[], 2 * SECOND);
    rig.run(&[1], SECOND);
    assert!(rig.open()[1]);
}

#[test]
fn a_clone_writes_nothing_while_its_original_runs() {
    for second in [CLONE, REBOOTED, OTHER] {
        for head_start in (0..SECOND).step_by(7) {
            let mut rig = Rig::in_use(second);
            rig.run(&[0], head_start);
            rig.run(&BOTH, 5 * SECOND);
            // Nor does it step in later.
            rig.run(&[1], 20 * SECOND);
            rig.assert_only_the_first_wrote();
            let why = rig.complaint(1);
            assert!(
                why.contains("in use as a:/dev/original") && !why.contains("holdfast"),
                "{why}"
            );
            assert_eq!(rig.servers[1].is_name_taken(), second != OTHER);
        }
    }
}

#[test]
fn a_clone_that_boots_with_its_original_lets_that_be_first() {
    let mut rig = Rig::in_use(CLONE);
    (rig.servers[0], rig.heard_at) = (started(REBOOTED), None);
    rig.run(&[1], SECOND);
    rig.run(&BOTH, 10 * SECOND);
    rig.assert_only_the_first_wrote();
    assert!(rig.open()[0] && rig.servers[1].is_name_taken());
}

#[test]
fn a_server_whose_address_has_changed_keeps_its_drives() {
    let mut rig = Rig::in_use(CLONE);
    rig.run(&[1], 5 * SECOND);
    assert!(rig.open()[1]);
}

#[test]
fn a_server_that_no_manager_hears_stops_when_its_clone_takes_the_device() {
    let mut rig = Rig::in_use(CLONE);
    rig.hears_first = false;
    while rig.markers == [0] {
        rig.run(&BOTH, 1);
    }
    rig.run(&BOTH, SECOND + 5);
    assert!(rig.complaint(0).contains("Do not format it"));
}

#[test]
fn a_mark_that_is_ruined_or_lost_costs_nothing() {
    let ruins: [fn(&mut Rig); 3] = [
        |it| it.device.make_unreadable(OWNER_ADDRESS),
        |it| it.overwrite_mark(&[0x5a; BLOCK_BYTES]),
        |it| it.overwrite_mark(&[]),
    ];
    for ruin in ruins {
        let mut rig = Rig::in_use(REBOOTED);
        ruin(&mut rig);
        rig.run(&[0], 10 * SECOND);
        assert!(rig.open()[0]);
        rig.run(&[], 2 * SECOND);
        rig.run(&[1], SECOND);
        assert!(rig.open()[1]);
    }
    let mut rig = Rig::in_use(REBOOTED);
    rig.device.set_faults(Faults { lost_write: 1.0, ..Faults::default() });
    while rig.markers == [0] {
        rig.run(&[1], 1);
    }
    rig.device.set_faults(Faults::default());
    rig.run(&[1], 5 * SECOND);
    assert!(rig.open()[1]);
}

#[test]
fn an_idle_drive_that_hangs_is_reported() {
    let mut rig = Rig::in_use(OTHER);
    for _ in 0..20 * SECOND {
        rig.now = rig.now + TURN;
        rig.servers[0].advance(rig.now);
        while rig.servers[0].poll_io().is_some() {}
    }
    assert_eq!(rig.servers[0].report().drives[0].state, DriveState::Hung);
}

/// A server of release 1 may have it, and lets go only when it has read a claim.
#[test]
fn a_drive_without_an_owner_is_claimed_for_ten_seconds_and_only_once() {
    let mut rig = Rig::new(formatted_for(None, 1), REBOOTED);
    rig.run(&[0], 10 * SECOND);
    let mark = Mark::decode(rig.device.image().block(OWNER_ADDRESS));
    assert!(rig.writers.is_empty() && mark.is_some_and(|it| it.is_claim));
    rig.run(&[0], 2 * SECOND);
    assert_eq!(rig.servers[0].store(Bay(0)).unwrap().owner(), Some(&Owner::new("one", "a")));
    rig.run(&[], 2 * SECOND);
    rig.run(&[1], SECOND);
    assert!(rig.open()[1]);
}

#[test]
fn of_two_servers_that_claim_a_drive_without_an_owner_at_most_one_writes() {
    let mut winners = Vec::new();
    for head_start in (0..20).chain(10 * SECOND - 10..11 * SECOND) {
        let mut rig = Rig::new(formatted_for(None, 1), OTHER);
        rig.hears_first = false;
        rig.run(&[0], head_start);
        rig.run(&BOTH, 15 * SECOND);
        assert!(rig.writers.len() <= 1, "after {head_start} turns: {:?}", rig.writers);
        winners.extend(rig.writers);
    }
    assert!(winners.contains(&0) && winners.contains(&1));
}

/// These are the bytes that a server of release 1 looks for.
#[test]
fn a_claim_is_written_as_release_1_wrote_it() {
    let Operation::Write { buffer, .. } = Mark { is_claim: true, place: 7, address: 9 }.write()
    else {
        panic!("it is a write");
    };
    let words = [*b"claimed ", 7_u64.to_le_bytes()];
    let checksum = holdfast_block::ChecksumKey::new([0; 32]).of_bytes(words.as_flattened());
    assert_eq!(buffer[..24], [words[0], words[1], checksum.0.to_le_bytes()].concat());
}
