//! Chains of descriptors that Linux does not make: long ones, and bad ones.

use super::*;
use crate::client::driver::DESCRIPTORS;

const NEXT: u16 = 1;
const WRITABLE: u16 = 2;
const INDIRECT: u16 = 4;
/// These lie in slots that the tests never reach.
const TABLE: u64 = slot_address(SLOTS - 4);
const SCATTERED: u64 = slot_address(SLOTS - 2);

/// Its address, length and flags.
type Buffer = (u64, u32, u16);

/// A sector in each, with gaps between.
fn sectors(count: u64, flags: u16) -> Vec<Buffer> {
    (0..count).map(|nth| (SCATTERED + 1024 * nth, 512, flags)).collect()
}

impl Rig {
    /// Offers a request in slot 0, with `data` in place of its own.
    fn offer_chain(&mut self, command: Command, data: &[Buffer], table: u64) {
        self.offer([command]);
        let (header, status) = (slot_address(0) + HEADER, slot_address(0) + STATUS);
        let chain = [&[(header, 16, 0)], data, &[(status, 1, WRITABLE)]].concat();
        for (nth, &(address, length, flags)) in chain.iter().enumerate() {
            let flags = flags | if nth + 1 < chain.len() { NEXT } else { 0 };
            let descriptor = Descriptor::new(address, length, flags, (nth + 1) as u16);
            self.client.driver.write(table + 16 * nth as u64, descriptor.as_slice());
        }
        if table != DESCRIPTORS {
            let head = Descriptor::new(table, 16 * chain.len() as u32, INDIRECT, 0);
            self.client.driver.write(DESCRIPTORS, head.as_slice());
        }
    }
}

#[test]
fn a_chain_as_long_as_any_ring_is_served() {
    for (count, table) in [(u64::from(SLOTS) - 2, DESCRIPTORS), (254, TABLE), (1022, TABLE)] {
        let mut rig = Rig::new(true);
        let data = Bytes::from_iter((0..512 * count).map(|at| (at / 512 % 251) as u8));
        rig.offer_chain(Command::Read { offset: 0, length: 512 }, &sectors(count, WRITABLE), table);
        let (tags, commands) = rig.take_all();
        assert_eq!(commands, [Command::Read { offset: 0, length: data.len() as u32 }]);
        rig.device.finish(tags[0], &Outcome::Data(data.to_vec().into())).unwrap();
        assert!(matches!(rig.answers()[..], [(0, Outcome::Data(_))]));

        rig.offer_chain(write(0), &sectors(count, 0), table);
        assert_eq!(rig.take_all().1, [Command::Write { offset: 0, data, fua: false }]);
    }
}

#[test]
fn a_bad_chain_that_has_a_status_fails_alone() {
    let (too_long, longest) = (sectors(1023, 0), vec![(SCATTERED, 512, 0); (1 << 16) - 2]);
    let wraps = vec![(u64::MAX - 100, 512, 0)];
    let out_of_order = vec![(SCATTERED, 512, WRITABLE), (SCATTERED, 512, 0)];
    let mut rig = Rig::new(true);
    for data in [too_long, longest, wraps, out_of_order] {
        rig.offer_chain(write(0), &data, TABLE);
        assert_eq!((rig.take_all().1, rig.answers()), (vec![], vec![(0, Outcome::Failed)]));
        assert_eq!((rig.device.take_steps(), rig.device.broken_queue()), (data.len() + 3, None));
    }
    rig.offer([write(1)]);
    assert_eq!(rig.take_all().1, [write(1)]);
}

#[test]
fn a_chain_that_has_no_status_gets_no_answer_and_its_queue_is_named() {
    let (loops, ends_readable) = (Descriptor::new(0, 1, NEXT, 0), Descriptor::new(0, 1, 0, 0));
    for (last, steps) in [(loops, 1 + (1 << 16) + 1), (ends_readable, 4)] {
        let mut rig = Rig::new(true);
        rig.offer_chain(write(0), &sectors(1, 0), TABLE);
        rig.client.driver.write(TABLE + 2 * 16, last.as_slice());
        let endless = Descriptor::new(TABLE, u32::MAX, INDIRECT, 0);
        rig.client.driver.write(DESCRIPTORS, endless.as_slice());
        assert_eq!((rig.take_all().1, rig.answers()), (vec![], vec![]));
        assert_eq!((rig.device.take_steps(), rig.device.broken_queue()), (steps, Some(0)));
    }
}

#[test]
fn only_so_many_long_chains_are_kept_at_once() {
    let (mut rig, read) = (Rig::new(true), Command::Read { offset: 0, length: 512 });
    let bytes = Vec::from_iter((0..512).map(|at| (SCATTERED + at, 1, WRITABLE)));
    rig.offer_chain(read.clone(), &bytes, TABLE);
    rig.offer(vec![read; 199]);
    let head = rig.memory(16);
    (1..200).for_each(|slot| rig.client.driver.write(DESCRIPTORS + 16 * slot, &head));
    let (tags, _) = rig.take_all();
    assert_eq!((tags.len(), rig.device.has_requests()), (128, false));
    rig.finish(tags[0]);
    assert_eq!(rig.take_all().0.len(), 1);
}
