//! A device with a client in front of it, and the test in the volume's place.

mod chains;
mod disks;
mod migrations;
mod queues;

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use mio::{Events, Poll, Token};
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vhost::vhost_user::message::VhostUserVirtioFeatures;
use vhost::{VhostBackend, VhostUserDirtyLogRegion};
use virtio_queue::desc::split::Descriptor;
use vm_memory::ByteValued;

use crate::client::driver::{
    AVAILABLE, DATA, ENTRIES, HEADER, KICK_AT, MEMORY_BYTES, SLOTS, STATUS, USED, slot_address,
};
use crate::{Client, Command, Device, Disk, Error, Migrations, Outcome, Tag, Taken};

const SIZE: u64 = 1 << 20;
const KICKS: Token = Token(1);

struct Rig {
    device: Device,
    client: Client,
    poll: Poll,
    migrations: Migrations,
}

fn device(poll: &Poll) -> (Device, UnixStream) {
    device_among(&Migrations::default(), "db", poll)
}

fn device_among(migrations: &Migrations, name: &str, poll: &Poll) -> (Device, UnixStream) {
    let (ours, theirs) = UnixStream::pair().unwrap();
    let disk = Disk { name: name.into(), serial: name.into(), size_bytes: SIZE, read_only: false };
    let (socket, registry) =
        (mio::net::UnixStream::from_std(ours), poll.registry().try_clone().unwrap());
    let (closer, tokens) = (crate::Closer::trusting(), [Token(0), KICKS]);
    let device = Device::new(socket, disk, closer, migrations.clone(), Arc::new(registry), tokens);
    (device.unwrap(), theirs)
}

/// Has `device` obey messages while QEMU does something that waits for it.
fn obey<T: Send, E: Send + std::fmt::Debug>(
    device: &mut Device,
    qemu: impl FnOnce() -> Result<T, E> + Send,
) -> T {
    thread::scope(|scope| {
        let qemu = scope.spawn(qemu);
        while !qemu.is_finished() {
            device.converse().unwrap();
            thread::yield_now();
        }
        qemu.join().unwrap().unwrap()
    })
}

fn write(block: u8) -> Command {
    Command::Write { offset: 4096 * u64::from(block), data: vec![block; 4096].into(), fua: false }
}

impl Rig {
    fn new(can_flush: bool) -> Self {
        let (poll, migrations) = (Poll::new().unwrap(), Migrations::default());
        let (mut device, socket) = device_among(&migrations, "db", &poll);
        let client = obey(&mut device, || Client::over(socket, can_flush));
        Self { device, client, poll, migrations }
    }

    fn restart_gateway(&mut self) {
        let socket;
        self.migrations = Migrations::default();
        (self.device, socket) = device_among(&self.migrations, "db", &self.poll);
        obey(&mut self.device, || self.client.reconnect(socket));
    }

    /// Each command's cookie is its place in the list.
    fn offer(&mut self, commands: impl IntoIterator<Item = Command>) {
        (0..).zip(commands).for_each(|(cookie, command)| self.client.submit(cookie, command));
        self.client.send().unwrap();
    }

    fn take_all(&mut self) -> (Vec<Tag>, Vec<Command>) {
        let taken = std::iter::from_fn(|| self.device.take().unwrap());
        taken
            .filter_map(|it| {
                if let Taken::Command(tag, command) = it { Some((tag, command)) } else { None }
            })
            .unzip()
    }

    fn finish(&mut self, tag: Tag) {
        self.device.finish(tag, &Outcome::Done).unwrap();
    }

    fn answers(&mut self) -> Vec<(u64, Outcome)> {
        std::iter::from_fn(|| self.client.next_completion().unwrap()).collect()
    }

    fn was_kicked(&mut self) -> bool {
        let mut events = Events::with_capacity(8);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().any(|event| event.token() == KICKS)
    }

    fn was_interrupted(&mut self) -> bool {
        self.device.notify().unwrap();
        rustix::io::read(self.client.descriptors()[0], &mut [0; 8]).is_ok()
    }

    fn begin_migration(&mut self) -> File {
        let log =
            File::from(rustix::fs::memfd_create("log", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        let mmap_size = MEMORY_BYTES.div_ceil(8 * 4096);
        log.set_len(mmap_size).unwrap();
        let Client { frontend, features, .. } = &self.client;
        let region =
            VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle: log.as_raw_fd() };
        obey(&mut self.device, || {
            frontend.set_log_base(0, Some(region))?;
            frontend.set_features(features | VhostUserVirtioFeatures::LOG_ALL.bits())
        });
        log
    }

    fn memory(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.client.memory().read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }
}

#[test]
fn commands_arrive_as_private_copies_and_bad_ones_fail_alone() {
    let mut rig = Rig::new(true);
    let zero = Command::zero(512, 1024, false);
    let good = [write(7), Command::Read { offset: 0, length: 512 }, zero, Command::Flush];
    let bad =
        [Command::Read { offset: SIZE, length: 512 }, Command::Read { offset: 0, length: 100 }];
    rig.offer(good.iter().chain(&bad).cloned());
    let (tags, commands) = rig.take_all();
    rig.client.driver.write(slot_address(0) + DATA, b"changed in flight");
    assert_eq!(commands, good);
    let parts = [(9, 1), (8, 500), (7, 11)].map(|(byte, length)| Bytes::from(vec![byte; length]));
    let data = Outcome::Data(parts.into_iter().collect());
    rig.device.finish(tags[1], &data).unwrap();
    assert_eq!(rig.answers(), [(4, Outcome::Failed), (5, Outcome::Failed), (1, data)]);

    rig.device.grow(2 * SIZE);
    rig.offer([bad[0].clone()]);
    assert_eq!(rig.take_all().1, bad[..1]);
}

#[test]
fn a_guest_that_cannot_flush_is_not_cached() {
    let mut rig = Rig::new(false);
    rig.offer([write(1), Command::zero(0, 512, false)]);
    assert!(matches!(
        rig.take_all().1[..],
        [Command::Write { fua: true, .. }, Command::Zero { fua: true, .. }]
    ));
}

#[test]
fn kicks_and_interrupts_come_only_when_asked_for() {
    let mut rig = Rig::new(true);
    assert!(rig.was_interrupted(), "a start repeats the last");
    for _ in 0..3 {
        rig.device.want_kicks(true).unwrap();
        rig.offer([write(0)]);
        assert!(rig.was_kicked());
        rig.offer([write(1)]);
        assert!(!rig.was_kicked() && rig.device.has_requests());
        let (tags, _) = rig.take_all();
        rig.finish(tags[0]);
        assert!(rig.was_interrupted());
        rig.finish(tags[1]);
        assert!(!rig.was_interrupted());
        assert_eq!(rig.answers().len(), 2);
    }
}

/// Long enough for the indices to wrap. A new gateway is given nothing but the guest's memory, just
/// as on another host.
#[test]
fn after_a_kill_at_any_store_exactly_the_unanswered_are_taken_up() {
    let (mut rig, mut rng) = (Rig::new(true), Xoshiro256PlusPlus::seed_from_u64(1));
    let numbered = |number: u64| Command::Read { offset: 512 * number, length: 512 };
    let mut free: Vec<u64> = (0..SLOTS.into()).collect();
    let mut working: Vec<(Tag, Command)> = Vec::new();
    for round in 0..70_000_u64 {
        let depth = [1, 3, 20, SLOTS.into()][round as usize / 500 % 4];
        while working.len() < depth {
            let number = free.swap_remove(rng.random_range(0..free.len()));
            rig.client.submit(number, numbered(number));
            rig.client.send().unwrap();
            let (tags, commands) = rig.take_all();
            working.extend(tags.into_iter().zip(commands));
        }
        let nth = rng.random_range(0..working.len());
        let (tag, command) = working.remove(nth);
        let is_killed = rng.random_ratio(1, 20);
        let before = is_killed.then(|| rig.memory(KICK_AT as usize + 2));
        rig.finish(tag);
        if let Some(before) = before {
            // The stores are the intent, the markers, the entry, and the index. Undo the last few.
            let used = u16::from_le_bytes([before[USED as usize + 2], before[USED as usize + 3]]);
            let entries = (0..=nth as u16).map(|step| {
                let entry = USED + ENTRIES + 8 * u64::from(used.wrapping_add(step) % SLOTS);
                entry..entry + 8
            });
            let mut stores = Vec::from_iter(std::iter::once(USED..USED + ENTRIES).chain(entries));
            stores.push(KICK_AT..KICK_AT + 2);
            let ends = [0, 1, 2, stores.len() - 1, stores.len()];
            let anywhere = rng.random_range(0..=stores.len());
            let undone = ends.get(rng.random_range(0..=ends.len())).copied().unwrap_or(anywhere);
            for bytes in &stores[..undone] {
                rig.client
                    .driver
                    .write(bytes.start, &before[bytes.start as usize..bytes.end as usize]);
            }
            let mut expected: Vec<_> = working.drain(..).map(|(_, command)| command).collect();
            if undone > 0 {
                // It leaves its place with the first marker.
                expected.insert(if undone + 1 < stores.len() { 0 } else { nth }, command);
            }
            (0..rng.random_range(1..3)).for_each(|_| rig.restart_gateway());
            let (tags, commands) = rig.take_all();
            assert_eq!(commands, expected);
            working.extend(tags.into_iter().zip(commands));
        }
        free.extend(rig.answers().into_iter().map(|(number, _)| number));
    }
}

#[test]
fn overlapping_writes_keep_their_order_when_a_later_request_is_answered_first() {
    let mut rig = Rig::new(true);
    let write = |byte| Command::Write { offset: 0, data: vec![byte; 4096].into(), fua: false };
    rig.offer([write(1), write(2), Command::Flush]);
    let (tags, _) = rig.take_all();
    rig.finish(tags[2]);
    rig.restart_gateway();
    assert_eq!(rig.take_all().1, [write(1), write(2)]);
}

#[test]
fn a_deferred_request_is_taken_again_by_this_gateway_or_the_next() {
    let mut rig = Rig::new(true);
    rig.offer((0..2).map(write));
    let (tags, _) = rig.take_all();
    rig.device.defer(tags[0], Vec::new()).unwrap();
    rig.finish(tags[1]);
    assert!(!rig.device.has_requests());
    rig.device.retry_deferred();
    assert_eq!(rig.take_all(), (vec![tags[0]], vec![write(0)]));
    rig.device.defer(tags[0], Vec::new()).unwrap();
    rig.restart_gateway();
    assert_eq!(rig.take_all().1, [write(0)]);
}

#[test]
fn only_the_refused_parts_of_a_write_are_tried_again() {
    let mut rig = Rig::new(true);
    let data = bytes::Bytes::from_iter((0..4096).map(|at| (at / 512) as u8));
    let part = |bytes: std::ops::Range<usize>| Command::Write {
        offset: bytes.start as u64,
        data: data.slice(bytes),
        fua: false,
    };
    rig.offer([part(0..4096)]);
    let tag = rig.take_all().0[0];
    rig.device.defer(tag, vec![0..512, 2048..4096]).unwrap();
    rig.device.retry_deferred();
    assert_eq!(rig.take_all().1, [part(2048..4096)]);
    rig.device.defer(tag, vec![2048..2560, 3584..4096]).unwrap();
    rig.device.retry_deferred();
    for left in [3584..4096, 2048..2560, 0..512] {
        assert_eq!(rig.take_all().1, [part(left)]);
        rig.finish(tag);
    }
    assert!(!rig.device.has_requests());
}

#[test]
fn no_write_overtakes_one_that_waits_for_space() {
    let mut rig = Rig::new(true);
    let zero = |block: u64| Command::zero(block * 4096, 8192, false);
    rig.offer([write(0)]);
    let refused = rig.take_all().0[0];
    rig.device.defer(refused, Vec::new()).unwrap();
    // The third overlaps only the second, which must wait for the first.
    for (cookie, command) in (1..).zip([zero(0), write(1), zero(2)]) {
        rig.client.submit(cookie, command);
    }
    rig.client.send().unwrap();
    assert_eq!(rig.take_all().1, [zero(2)]);
    rig.device.retry_deferred();
    for next in [write(0), zero(0), write(1)] {
        let (tags, commands) = rig.take_all();
        assert_eq!(commands, [next]);
        rig.finish(tags[0]);
    }
}

#[test]
fn only_the_reads_that_overlap_it_wait_for_a_write_that_waits_for_space() {
    let mut rig = Rig::new(true);
    let read = |block: u64| Command::Read { offset: block * 4096, length: 8192 };
    rig.offer([write(0)]);
    let refused = rig.take_all().0[0];
    rig.device.defer(refused, Vec::new()).unwrap();
    rig.offer([read(0), read(1)]);
    assert_eq!(rig.take_all().1, [read(1)]);
    rig.device.retry_deferred();
    assert_eq!(rig.take_all().1, [write(0)]);
    rig.finish(refused);
    assert_eq!(rig.take_all().1, [read(0)]);
}

#[test]
fn a_stop_waits_for_every_answer_and_then_for_a_flush() {
    let mut rig = Rig::new(true);
    rig.offer([write(0)]);
    let (tags, _) = rig.take_all();
    rig.offer([write(1)]);
    assert!(rig.was_kicked());
    let frontend = rig.client.frontend.clone();
    let qemu = thread::spawn(move || frontend.get_vring_base(0).unwrap());
    // The request is in the socket once the poller says so, for all older news has been taken.
    rig.poll.poll(&mut Events::with_capacity(8), None).unwrap();
    rig.device.converse().unwrap();
    // The second write is left for whoever starts the ring again.
    assert!(rig.take_all().0.is_empty() && !rig.device.notify().unwrap());
    rig.finish(tags[0]);
    assert!(!rig.device.notify().unwrap());
    let (tags, commands) = rig.take_all();
    assert!(commands == [Command::Flush] && !rig.device.notify().unwrap());
    rig.finish(tags[0]);
    assert!(rig.device.notify().unwrap());
    assert_eq!(qemu.join().unwrap(), 1);
}

#[test]
fn the_loss_of_a_disk_is_marked_in_memory_that_migrates() {
    for has_event_index in [true, false] {
        let mut rig = Rig::new(true);
        rig.client.features &=
            !(u64::from(!has_event_index) << virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX);
        rig.device.want_kicks(false).unwrap();
        rig.restart_gateway();
        assert!(!rig.device.has_found_mark());
        let log = rig.begin_migration();
        rig.device.mark_as_lost().unwrap();
        let mut bits = [0];
        log.read_exact_at(&mut bits, 0).unwrap();
        assert_eq!(bits, [1 << (USED / 4096)]);
        for wanted in [true, false] {
            rig.device.want_kicks(wanted).unwrap();
            rig.restart_gateway();
            assert!(rig.device.has_found_mark());
        }
    }
}

#[test]
fn a_migration_is_told_of_every_page_that_changes() {
    const LOOKED_AT: usize = slot_address(1) as usize;
    let mut rig = Rig::new(true);
    rig.offer([Command::Read { offset: 0, length: 9 * 4096 }]);
    let (tags, _) = rig.take_all();
    rig.client.driver.write(slot_address(0) + STATUS, &[0xff]);
    let (log, before) = (rig.begin_migration(), rig.memory(LOOKED_AT));
    rig.device.finish(tags[0], &Outcome::Data(vec![1; 9 * 4096].into())).unwrap();
    let (after, mut bits) = (rig.memory(LOOKED_AT), [0; 64]);
    log.read_exact_at(&mut bits, 0).unwrap();
    let pages = || 0..LOOKED_AT / 4096;
    let changed =
        pages().filter(|page| before[page * 4096..][..4096] != after[page * 4096..][..4096]);
    let marked: Vec<_> = pages().filter(|page| bits[page / 8] & 1 << (page % 8) != 0).collect();
    assert_eq!(marked, changed.collect::<Vec<_>>());
    assert_eq!(marked.len(), 9 + 2, "the data, the status and the used ring");
}

#[test]
fn memory_that_is_cut_short_ends_the_connection_and_writes_nothing() {
    let mut rig = Rig::new(true);
    rig.offer([write(1)]);
    rig.client.memory().set_len(slot_address(0) + DATA).unwrap();
    assert!(matches!(rig.device.take(), Err(Error::MemoryLost)));

    let mut rig = Rig::new(true);
    rig.offer([Command::Read { offset: 0, length: 512 }]);
    let (tags, _) = rig.take_all();
    rig.client.memory().set_len(0).unwrap();
    let finished = rig.device.finish(tags[0], &Outcome::Data(vec![1; 512].into()));
    assert!(matches!(finished, Err(Error::MemoryLost)));
}

#[test]
fn a_chain_that_loops_silences_its_ring() {
    let mut rig = Rig::new(true);
    rig.offer([write(0), write(1)]);
    rig.client.driver.write(slot_address(0), Descriptor::new(0, 16, 1, 0).as_slice());
    assert!(rig.take_all().0.is_empty() && !rig.device.has_requests());
}

#[test]
fn scribbled_rings_never_yield_a_command_outside_the_disk() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let (mut commands, mut refusals) = (0, 0);
    for _ in 0..1000 {
        let mut rig = Rig::new(true);
        let zero = Command::zero(0, 512, false);
        rig.offer([write(1), Command::Read { offset: 0, length: 4096 }, zero, Command::Flush]);
        let scribble = |rig: &Rig, rng: &mut Xoshiro256PlusPlus| {
            let slot = slot_address(rng.random_range(0..4));
            let places = [
                (0, 64),
                (AVAILABLE, 12),
                (USED, 32),
                (KICK_AT, 2),
                (slot, 48),
                (slot, 48),
                (slot + HEADER, 16),
                (slot + DATA, 16),
            ];
            let (start, length) = places[rng.random_range(0..places.len())];
            let noise = [0, u64::MAX, rng.random_range(0..8), rng.random()][rng.random_range(0..4)];
            let noise = &noise.to_le_bytes()[..1 << rng.random_range(0..4)];
            rig.client
                .driver
                .write(start + (rng.random_range(0..length) & !(noise.len() as u64 - 1)), noise);
        };
        for _ in 0..8 {
            scribble(&rig, &mut rng);
            if rng.random_ratio(1, 8) {
                rig.restart_gateway();
            }
            let Some(Taken::Command(tag, command)) = rig.device.take().unwrap() else {
                refusals += 1;
                continue;
            };
            let (offset, length, outcome) = match command {
                Command::Status { .. } | Command::Changes { .. } => {
                    panic!("virtio has no block status")
                }
                Command::Read { offset, length } => {
                    (offset, length, Outcome::Data(vec![0; length as usize].into()))
                }
                Command::Write { offset, data, .. } => (offset, data.len() as u32, Outcome::Done),
                Command::Zero { offset, length, .. } => (offset, length, Outcome::Done),
                Command::Flush => (0, 0, Outcome::Done),
            };
            assert!(offset + u64::from(length) <= SIZE && (offset | u64::from(length)) % 512 == 0);
            scribble(&rig, &mut rng);
            rig.device.finish(tag, &outcome).unwrap();
            rig.device.notify().unwrap();
            commands += 1;
        }
    }
    assert!(commands > 1000 && refusals > 1000, "{commands} commands, {refusals} refusals");
}

#[test]
fn half_a_message_is_not_waited_for_and_nonsense_is_an_error() {
    let (poll, mut rng) = (Poll::new().unwrap(), Xoshiro256PlusPlus::seed_from_u64(1));
    for _ in 0..5000 {
        let (mut device, mut qemu) = device(&poll);
        for _ in 0..8 {
            let mut body = vec![0; [0, 8, 12, 24, 40][rng.random_range(0..5)]];
            let noisy = rng.random_range(0..=body.len());
            rng.fill_bytes(&mut body[noisy..]);
            let header = [rng.random_range(1..34), 1, body.len() as u32].map(u32::to_ne_bytes);
            let message = [header.as_flattened(), &body].concat();
            let (first, rest) = message.split_at(rng.random_range(0..message.len()));
            qemu.write_all(first).unwrap();
            device.converse().unwrap();
            qemu.write_all(rest).unwrap();
            if device.converse().is_err() {
                break;
            }
            assert_eq!(device.take().unwrap(), None);
        }
    }
}
