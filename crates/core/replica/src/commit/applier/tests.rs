use holdfast_block::{BLOCK_BYTES, GroupId, ObjectKey};
use holdfast_map::{MapVersion, WriterId};
use holdfast_wire::peer::Ack;

use super::*;
use crate::commit::rig::EPOCH;
use crate::context::fixture::{A, B, C, Fixture, record};

struct Rig {
    it: Fixture,
    applier: Applier,
}

fn header(sequence: u64) -> AppendHeader {
    AppendHeader { sequence, settled: Version::ZERO, sent: sequence, map_version: None }
}

impl Rig {
    /// It has yet to grant any credits.
    fn new() -> Self {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        Self {
            applier: Applier::start(&it.cx(), Position { epoch: EPOCH, held: 0, changes: 0 }, 1),
            it,
        }
    }

    fn write(&mut self, header: AppendHeader) -> Result<(), Fault> {
        let extent = Extent { object: ObjectKey::default(), first: 0, count: 1 };
        let key = &self.it.local.store.identity().key;
        let payload = Payload::checksummed(key, extent, vec![7; BLOCK_BYTES].into());
        self.applier.expect(&mut self.it.cx(), header)?;
        self.applier.write(&mut self.it.cx(), (header.sequence, true), extent, payload)
    }

    fn ack(&mut self) -> Ack {
        let drive_time = self.applier.note_durable(&mut self.it.cx());
        assert!(self.applier.is_ack_due());
        self.applier.send_ack(&mut self.it.cx(), Standing::default(), drive_time);
        let Some((A, Body::Ack { ack, .. })) = self.it.sent().pop() else { panic!("no ack") };
        ack
    }
}

#[test]
fn a_write_is_called_durable_only_once_the_store_has_proved_it() {
    let mut rig = Rig::new();
    rig.ack();
    rig.write(header(1)).unwrap();
    let Ack { held, durable, echo, .. } = rig.ack();
    assert_eq!((held, durable, echo), (1, 0, Some(1)));
    rig.it.finish_io();
    let Ack { held, durable, .. } = rig.ack();
    assert_eq!((held, durable), (1, 1));
}

#[test]
fn an_order_beyond_a_gap_is_not_applied() {
    let mut rig = Rig::new();
    rig.ack();
    rig.write(header(1)).unwrap();
    assert_eq!(rig.write(header(3)), Err(Fault::Gap));
    assert_eq!(rig.applier.confirm(&mut rig.it.cx(), header(2), (0, 0)), Err(Fault::Gap));
    assert_eq!(rig.it.local.store.head(GroupId(0)), EPOCH.at(1));
}

#[test]
fn a_write_without_credits_is_not_applied() {
    let mut rig = Rig::new();
    assert_eq!(rig.write(header(1)), Err(Fault::Overdrawn));
    assert_eq!(rig.it.local.store.head(GroupId(0)), Version::ZERO);
}

#[test]
fn a_plain_write_keeps_the_block_beneath_it() {
    let mut rig = Rig::new();
    rig.ack();
    rig.write(header(1)).unwrap();
    assert!(rig.it.local.store.has_tail(GroupId(0)));
}

#[test]
fn a_copy_learns_the_maps_version_from_an_append() {
    let (mut rig, map_version) =
        (Rig::new(), Some(MapVersion { revision: 9, writer: WriterId(1) }));
    rig.ack();
    rig.write(AppendHeader { map_version, ..header(1) }).unwrap();
    assert_eq!(rig.it.local.map_versions.newest, map_version);
}
