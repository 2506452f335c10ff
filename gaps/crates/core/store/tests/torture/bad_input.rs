//! Drives that are not ours, images that are nonsense, and changes that are malformed.
//!
//! Invariant: bad input gets an error, never a panic, and changes nothing.

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, ClusterId, Content, Extent, GroupId, VolumeId};
use holdfast_drive::sim::Image;
use holdfast_drive::{Drive, blocking};
use holdfast_store::{
    Change, Entry, FORMAT_VERSION, Format, MAX_METADATA_BYTES, OpenError, OpenOptions, Recovery,
    Refusal,
};

use crate::model::pattern;
use crate::rig::{CLUSTER, Rig, SMALL, identity};
use crate::workload::{GROUP, Workload, object, payload, version, write};

const SUPERBLOCKS: [u64; 4] = [0, 1, SMALL - 2, SMALL - 1];
const FORMAT_VERSION_AT: usize = 8;
const CHECKSUM_AT: std::ops::Range<usize> = 12..20;

pub fn used_image() -> Image {
    let mut rig = Rig::small(1);
    Workload::new(1, 300).run(&mut rig, 2000);
    rig.drive.image().clone()
}

/// Even salvage must leave such a drive alone.
pub fn refusal(image: Image, cluster: ClusterId) -> OpenError {
    let [plain, salvaging] = [false, true].map(|salvage| {
        let Rig { mut drive, mut now, .. } = Rig::on(image.clone(), 0);
        let options =
            OpenOptions { cluster: Some(cluster), salvage, entropy: 1, ..OpenOptions::default() };
        let recovery = Recovery::new(drive.blocks(), options);
        let error = blocking::run(&mut drive, &mut now, recovery).err().expect("it is refused");
        assert_eq!(drive.counters().writes, 0, "a refused drive was written to");
        error
    });
    assert_eq!(plain, salvaging);
    plain
}

#[test]
fn a_blank_drive_is_refused_untouched() {
    assert_eq!(refusal(Image::blank(SMALL), CLUSTER), OpenError::Blank);
}

#[test]
fn a_foreign_drive_is_refused_untouched() {
    let mut image = Image::blank(SMALL);
    image.set_block(0, &pattern(0xEF53));
    assert_eq!(refusal(image, CLUSTER), OpenError::Foreign);
}

#[test]
fn another_clusters_drive_is_refused_untouched() {
    let expected = ClusterId(2);
    assert_eq!(
        refusal(used_image(), expected),
        OpenError::OtherCluster { found: CLUSTER, expected }
    );
}

#[test]
fn a_newer_format_is_refused_untouched() {
    let (mut image, found) = (used_image(), FORMAT_VERSION + 1);
    for block in SUPERBLOCKS {
        let mut bytes = *image.block(block);
        bytes[FORMAT_VERSION_AT..][..4].copy_from_slice(&found.to_le_bytes());
        image.set_block(block, &bytes);
    }
    assert_eq!(
        refusal(image, CLUSTER),
        OpenError::NewerFormat { found, supported: FORMAT_VERSION }
    );
}

#[test]
fn an_older_format_is_refused_untouched() {
    let (mut image, found) = (used_image(), 9_u32);
    for block in SUPERBLOCKS {
        let mut bytes = *image.block(block);
        bytes[FORMAT_VERSION_AT..][..4].copy_from_slice(&found.to_le_bytes());
        bytes[CHECKSUM_AT].fill(0);
        let checksum = holdfast_block::ChecksumKey::new([0; 32]).of_bytes(&bytes).0;
        bytes[CHECKSUM_AT].copy_from_slice(&checksum.to_le_bytes());
        image.set_block(block, &bytes);
    }
    assert_eq!(
        refusal(image, CLUSTER),
        OpenError::OlderFormat { found, supported: FORMAT_VERSION }
    );
}

#[test]
fn a_tiny_or_truncated_drive_is_refused_untouched() {
    let used = used_image();
    for blocks in [0, 1, 3, SMALL - 1] {
        let mut image = Image::blank(blocks);
        (0..blocks).for_each(|block| image.set_block(block, used.block(block)));
        assert!(matches!(refusal(image, CLUSTER), OpenError::TooSmall { .. }));
        assert!(matches!(Format::new(blocks, identity(1)), Err(OpenError::TooSmall { .. })));
    }
}

#[test]
fn a_format_leaves_nothing_of_the_store_before_it() {
    let mut rig = Rig::on(used_image(), 0);
    blocking::run(&mut rig.drive, &mut rig.now, Format::new(SMALL, identity(2)).unwrap()).unwrap();
    rig.power_cut();
    rig.open(false).unwrap();
    rig.verify();
    assert_eq!(rig.store().identity().drive, identity(2).drive);
}

fn expect_invalid(entries: impl IntoIterator<Item = (GroupId, Change)>) {
    let mut rig = Rig::small(0);
    rig.commit(write(object(0), 0, 4, 1));
    let space = rig.store().space();
    for (group, change) in entries {
        let entry = Entry { group, change, head: Some(version(2)) };
        assert_eq!(rig.store().submit(entry.clone()), Err(Refusal::Invalid), "{entry:?}");
    }
    assert_eq!(rig.store().space(), space);
    rig.expect_current();
    rig.power_cut();
    rig.open(false).unwrap();
    rig.verify();
    rig.audit();
}

#[test]
fn data_checksummed_for_another_block_is_refused() {
    let home = Extent { object: object(0), first: 0, count: 1 };
    let other_volume = holdfast_block::ObjectKey { volume: VolumeId(2), ..object(0) };
    let elsewhere = [
        Extent { first: 1, ..home },
        Extent { object: object(1), ..home },
        Extent { object: other_volume, ..home },
    ];
    let (payload, version) = (payload(home, |_| 5), version(2));
    let content = Content::Data { checksum: payload.checksums[0], bytes: payload.bytes.clone() };
    expect_invalid(elsewhere.into_iter().flat_map(|extent| {
        let blocks = vec![(extent.first, Block { version, content: content.clone() })];
        [
            (GROUP, Change::Write { extent, version, payload: payload.clone() }),
            (GROUP, Change::Restore { object: extent.object, blocks }),
        ]
    }));
}

#[test]
fn malformed_changes_are_refused() {
    let (object, version) = (object(0), version(2));
    let extent = Extent { object, first: 0, count: 2 };
    let good = payload(extent, |_| 5);
    let with_bytes = |bytes| {
        let payload = holdfast_block::Payload { bytes, ..good.clone() };
        Change::Write { extent, version, payload }
    };
    let zero = || Block { version, content: Content::Zero };
    let no_bytes = Content::Data { checksum: good.checksums[0], bytes: Bytes::new() };
    let changes = [
        with_bytes(good.bytes.slice(..BLOCK_BYTES)),
        with_bytes(good.bytes.slice(1..)),
        with_bytes([pattern(5), pattern(6)].concat().into()),
        Change::Write {
            extent: Extent { first: u16::MAX, ..extent },
            version,
            payload: good.clone(),
        },
        Change::Zero { extent: Extent { count: 0, ..extent }, version },
        Change::Zero { extent: Extent { first: 255, ..extent }, version },
        Change::Restore { object, blocks: vec![(256, zero())] },
        Change::Restore { object, blocks: vec![(2, zero()), (1, zero())] },
        Change::Restore { object, blocks: vec![(1, zero()), (1, zero())] },
        Change::Restore { object, blocks: vec![(0, Block { version, content: no_bytes })] },
        Change::Metadata { name: 0, value: Some(vec![0; MAX_METADATA_BYTES + 1].into()) },
    ];
    expect_invalid(changes.map(|change| (GROUP, change)));
}
