//! A guest that writes the same block on two queues.

use vhost::VringConfigData;
use vhost::vhost_user::VhostUserFrontend;
use vmm_sys_util::eventfd::EventFd;

use super::*;
use crate::client::OWN_ADDRESS;
use crate::client::driver::DESCRIPTORS;

/// The second ring lies in a slot that the first never reaches, and shares its table.
const SECOND_AVAILABLE: u64 = slot_address(SLOTS - 1) + DATA;

fn overwrite(byte: u8) -> Command {
    Command::Write { offset: 0, data: vec![byte; 4096].into(), fua: false }
}

impl Rig {
    fn start_ring(&mut self, queue: usize) {
        let (available, used) =
            [(AVAILABLE, USED), (SECOND_AVAILABLE, SECOND_AVAILABLE + 4096)][queue];
        let ring = VringConfigData {
            desc_table_addr: OWN_ADDRESS + DESCRIPTORS,
            avail_ring_addr: OWN_ADDRESS + available,
            used_ring_addr: OWN_ADDRESS + used,
            ..VringConfigData::default()
        };
        let frontend = &mut self.client.frontend;
        obey(&mut self.device, || {
            frontend.get_queue_num()?;
            frontend.set_vring_num(queue, SLOTS)?;
            frontend.set_vring_addr(queue, &ring)?;
            frontend.set_vring_kick(queue, &EventFd::new(libc::EFD_NONBLOCK).unwrap())?;
            frontend.set_vring_enable(queue, true)
        });
    }

    fn stop_ring(&mut self, queue: usize) {
        let frontend = self.client.frontend.clone();
        let qemu = thread::spawn(move || frontend.get_vring_base(queue).unwrap());
        while !qemu.is_finished() {
            self.device.converse().unwrap();
            let (tags, commands) = self.take_all();
            assert!(commands.iter().all(|it| *it == Command::Flush), "a write was overtaken");
            tags.into_iter().for_each(|it| self.finish(it));
            self.device.notify().unwrap();
        }
    }

    /// The second ring takes only one request. A spare driver lays that out.
    fn offer_on(&mut self, queue: usize, command: Command) {
        if queue == 0 {
            return self.offer([command]);
        }
        let (mut spare, slot) = (crate::client::driver::Driver::new().unwrap(), 9_u16);
        (0..=slot).for_each(|_| spare.offer(0, &command));
        for (at, length) in [(DESCRIPTORS + 16 * u64::from(slot), 16), (slot_address(slot), 8192)] {
            let mut bytes = vec![0; length];
            spare.file.read_exact_at(&mut bytes, at).unwrap();
            self.client.driver.write(at, &bytes);
        }
        self.client
            .driver
            .write(SECOND_AVAILABLE, [0, 1, slot].map(u16::to_le_bytes).as_flattened());
    }
}

#[test]
fn the_next_gateway_keeps_the_order_across_queues() {
    for queues in [[1, 0, 0], [0, 1, 0], [0, 0, 1]] {
        let mut rig = Rig::new(true);
        rig.start_ring(1);
        for (byte, queue) in (1..).zip(queues) {
            rig.offer_on(queue, overwrite(byte));
            assert_eq!(rig.take_all().1, [overwrite(byte)]);
        }
        // Its answer moves the first ring's record.
        rig.offer([Command::Flush]);
        let flush = rig.take_all().0[0];
        rig.finish(flush);
        rig.offer([overwrite(4)]);
        for _ in 0..2 {
            rig.restart_gateway();
            rig.start_ring(1);
            assert_eq!(rig.take_all().1, [1, 2, 3, 4].map(overwrite));
            // As in another QEMU.
            rig.client.memo = None;
        }
    }
}

#[test]
fn a_stopped_rings_waiting_write_is_not_overtaken() {
    for [first, second] in [[0, 1], [1, 0]] {
        let mut rig = Rig::new(true);
        rig.start_ring(1);
        rig.offer_on(first, overwrite(1));
        let refused = rig.take_all().0[0];
        rig.device.defer(refused, Vec::new()).unwrap();
        rig.offer_on(second, overwrite(2));
        assert_eq!(rig.take_all().1, []);
        [first, second].into_iter().for_each(|it| rig.stop_ring(it));
        rig.start_ring(second);
        assert!(!rig.device.has_requests() && rig.take_all().1.is_empty());
        rig.start_ring(first);
        assert_eq!(rig.take_all().1, [1, 2].map(overwrite));
    }
}

#[test]
fn a_reset_leaves_nothing_to_wait_for() {
    let mut rig = Rig::new(true);
    rig.start_ring(1);
    rig.offer_on(1, overwrite(1));
    let refused = rig.take_all().0[0];
    rig.device.defer(refused, Vec::new()).unwrap();
    [0, 1].into_iter().for_each(|it| rig.stop_ring(it));
    rig.client.driver.write(USED, &[0; 2]);
    rig.start_ring(0);
    rig.offer([overwrite(2)]);
    assert_eq!(rig.take_all().1, [overwrite(2)]);
}
