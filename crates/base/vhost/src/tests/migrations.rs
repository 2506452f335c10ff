//! Gateways that die, and QEMUs that redial, while a guest migrates.

use super::*;
use crate::Life;

pub const LOG_ALL: u64 = VhostUserVirtioFeatures::LOG_ALL.bits();

impl Rig {
    pub(super) fn running() -> Self {
        let mut rig = Self::new(true);
        rig.write_once();
        rig
    }

    pub(super) fn write_once(&mut self) {
        self.offer([write(0)]);
        self.take_all().0.into_iter().for_each(|it| self.finish(it));
        assert_eq!(self.answers().len(), 1);
    }

    pub(super) fn stop(&mut self) {
        let frontend = self.client.frontend.clone();
        let qemu = thread::spawn(move || frontend.get_vring_base(0).unwrap());
        while !qemu.is_finished() {
            self.device.converse().unwrap();
            self.take_all().0.into_iter().for_each(|it| self.finish(it));
            self.device.notify().unwrap();
        }
    }

    pub(super) fn move_to_another_qemu(&mut self) {
        (self.client.memo, self.client.features) = (None, self.client.features & !LOG_ALL);
    }

    /// The memory is now another QEMU's, which redials.
    fn arrive(&mut self) {
        self.move_to_another_qemu();
        self.restart_gateway();
    }

    /// Returns whether QEMU is kept from running the guest.
    pub(super) fn redial_is_held(&mut self) -> bool {
        let (mut device, socket) = device(&self.poll);
        thread::scope(|scope| {
            let qemu = scope.spawn(|| self.client.reconnect(socket));
            while !qemu.is_finished() && device.hold.is_none() {
                device.converse().unwrap();
                thread::yield_now();
            }
            let has_found_mark = device.has_found_mark();
            drop(device);
            let is_held = qemu.join().unwrap().is_err();
            assert_eq!(is_held, has_found_mark);
            is_held
        })
    }

    pub(super) fn redial_while_logging(&mut self) -> File {
        self.client.features |= LOG_ALL;
        self.restart_gateway();
        self.begin_migration()
    }

    fn life(&mut self) -> Life {
        self.device.life()
    }
}

#[test]
fn all_memory_is_sent_again_when_a_log_was_lost() {
    let mut rig = Rig::running();
    rig.begin_migration();
    rig.write_once();
    let (log, mut bits) =
        (rig.redial_while_logging(), [0; MEMORY_BYTES.div_ceil(8 * 4096) as usize]);
    log.read_exact_at(&mut bits, 0).unwrap();
    assert_eq!(bits.iter().map(|it| u64::from(it.count_ones())).sum::<u64>(), MEMORY_BYTES / 4096);
    rig.stop();
    rig.arrive();
    assert!(!rig.device.has_found_mark());
}

#[test]
fn a_guest_that_arrives_without_its_last_pages_does_not_run() {
    for (has_changed, redials) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut rig = Rig::running();
        rig.begin_migration();
        if has_changed {
            rig.write_once();
        }
        (0..redials).for_each(|_| drop(rig.redial_while_logging()));
        assert!(rig.device.has_unsent_pages(), "a disk at another gateway may have changed some");
        rig.move_to_another_qemu();
        assert_eq!([rig.redial_is_held(), rig.redial_is_held()], [true; 2]);
    }
}

#[test]
fn a_guest_that_stays_needs_no_log() {
    let mut rig = Rig::running();
    rig.begin_migration();
    rig.write_once();
    rig.restart_gateway();
    assert_eq!((rig.device.has_found_mark(), rig.life()), (false, Life::Here));
    rig.arrive();
    assert!(!rig.device.has_found_mark());
}

#[test]
fn a_source_that_redials_may_have_left_until_its_logging_ends() {
    let mut rig = Rig::running();
    rig.offer([write(1)]);
    rig.redial_while_logging();
    assert_eq!(rig.life(), Life::MayHaveLeft);
    let Client { frontend, features, .. } = &rig.client;
    obey(&mut rig.device, || frontend.set_features(features & !LOG_ALL));
    assert_eq!(rig.life(), Life::Here);
}

#[test]
fn a_destination_that_redials_has_not_begun_until_its_guest_offers_more_or_keeps_changing_its_memory()
 {
    for is_away_meanwhile in [false, true] {
        let mut rig = Rig::running();
        rig.offer([write(1)]);
        rig.arrive();
        for _ in 0..2 {
            rig.device.hold_back(true).unwrap();
            assert_eq!((rig.life(), rig.take_all().1), (Life::MayNotHaveBegun, Vec::new()));
            rig.restart_gateway();
        }
        rig.device.hold_back(true).unwrap();
        rig.offer([write(2)]);
        if is_away_meanwhile {
            rig.restart_gateway();
            rig.device.hold_back(true).unwrap();
            let has_shown_life = |tick: u32| {
                rig.client.driver.write(slot_address(0) + 1024, &tick.to_le_bytes());
                thread::sleep(Duration::from_millis(10));
                rig.life() == Life::Here
            };
            assert!((1..30_000).any(has_shown_life));
        }
        assert!(rig.device.has_requests());
        assert_eq!((rig.take_all().1, rig.life()), (vec![write(1), write(2)], Life::Here));
    }
}

#[test]
fn a_guest_that_was_paused_when_it_redialled_keeps_its_disk_once_the_log_has_been_read() {
    let mut rig = Rig::running();
    rig.begin_migration();
    rig.write_once();
    let log = rig.redial_while_logging();
    rig.device.may_be_paused = true;
    rig.device.review_log().unwrap();
    assert!(rig.device.watches_log() && rig.device.has_unsent_pages());
    log.write_all_at(&vec![0; log.metadata().unwrap().len() as usize], 0).unwrap();
    rig.device.review_log().unwrap();
    rig.arrive();
    assert!(!rig.device.has_found_mark());
}

#[test]
fn memory_that_a_device_shares_is_no_sign_of_life() {
    let mut rig = Rig::running();
    rig.offer([write(1)]);
    rig.arrive();
    // This one runs, and its memory is the first one's device.
    let mut peer = Rig::running();
    peer.offer([write(1)]);
    let region = |at, file: &File| vhost::VhostUserMemoryRegionInfo {
        guest_phys_addr: at,
        memory_size: MEMORY_BYTES,
        userspace_addr: (1 << 40) + at,
        mmap_offset: 0,
        mmap_handle: file.as_raw_fd(),
    };
    let table = [region(0, rig.client.memory()), region(1 << 36, peer.client.memory())];
    obey(&mut rig.device, || rig.client.frontend.set_mem_table(&table));
    rig.device.hold_back(true).unwrap();
    let mut ticks = 1..30_000_u32;
    for _ in 0..3 {
        peer.arrive();
        peer.device.hold_back(true).unwrap();
        assert!(ticks.any(|tick| {
            peer.client.driver.write(slot_address(0) + 1024, &tick.to_le_bytes());
            thread::sleep(Duration::from_millis(10));
            peer.life() == Life::Here
        }));
    }
    assert_eq!(rig.life(), Life::MayNotHaveBegun);
}

#[test]
fn a_guest_stays_while_its_rings_run_unlogged() {
    let mut rig = Rig::running();
    assert!(rig.device.stays());
    rig.stop();
    assert!(!rig.device.stays());
    rig.restart_gateway();
    assert!(rig.device.stays());
    rig.begin_migration();
    assert!(!rig.device.stays());
}
