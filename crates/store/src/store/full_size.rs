//! Makes the image of a full 15 TB drive after a power cut, to time its start and see its memory:
//!
//! ```text
//! HOLDFAST_IMAGE=/some/dir/full cargo test --release -p holdfast-store --lib -- --ignored
//! holdfast drive inspect /some/dir/full
//! ```
//!
//! Invariant: all that recovery reads is real and of full size: bitmap, directory and journal. The
//! old data and its maps are only claimed to exist, so the sparse file takes about 10 GB.

use holdfast_block::{
    BLOCK_BYTES, Checksum, ChecksumKey, ClusterId, DriveId, Epoch, Extent, Payload, VolumeId,
};
use holdfast_drive::{Drive, Kind, blocking};
use rand::{Rng, SeedableRng};

use super::*;
use crate::checkpoint::rewrite_page;
use crate::disk::layout::{SEGMENT_BLOCKS, WORDS_PER_PAGE};
use crate::disk::rows::{MapRef, ObjectRow, StoredMap};
use crate::{Change, Format, OpenOptions, Recovery};

const DRIVE_BYTES: u64 = 15_360_000_000_000;
const OBJECTS: u64 = 14_000_000;
/// With its two maps.
const BLOCKS_PER_OBJECT: u64 = 258;
/// Brings the overlay and the journal to their limits together.
const WRITES_PER_BATCH: usize = 6;

fn name(number: u64) -> Name {
    let (volume, index) = (VolumeId(number / 20_000), (number % 20_000) as u32);
    Name {
        group: GroupId(volume.0 as u32 % 32),
        object: ObjectKey { volume, index, layer: LayerId(0) },
    }
}

#[test]
#[ignore = "makes an image for a measurement"]
fn make_the_image_of_a_full_drive() {
    let path = std::path::PathBuf::from(std::env::var_os("HOLDFAST_IMAGE").expect("a path"));
    std::fs::File::create_new(&path).unwrap().set_len(DRIVE_BYTES).unwrap();
    let drive = &mut *holdfast_drive::open(&path, Kind::File).unwrap();
    let key = ChecksumKey::new([1; 32]);
    let identity = Identity { cluster: ClusterId(1), drive: DriveId(1), key: key.clone() };
    let blocks = drive.blocks();
    blocking::run(drive, &mut Time(0), Format::new(blocks, identity).unwrap()).unwrap();
    let recovery = Recovery::new(blocks, OpenOptions::default());
    let mut store = blocking::run(drive, &mut Time(0), recovery).unwrap();
    let (layout, mut now) = (store.layout().clone(), Time(0));
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);

    let mut bitmap = vec![0; layout.bitmap_pages.len() * WORDS_PER_PAGE];
    bitmap[..((layout.data.start + OBJECTS * BLOCKS_PER_OBJECT) / SEGMENT_BLOCKS) as usize]
        .fill(!0);
    store.state.space = Allocator::new(&layout, bitmap);
    store.state.stored_maps = 2 * OBJECTS;
    // In a scattered order, which leaves pages as loosely filled as real use would.
    for number in (0..OBJECTS).map(|n| n * 7_368_787 % OBJECTS) {
        let mut row = ObjectRow::empty(name(number));
        for half in 0..2 {
            let address = layout.data.start + number * BLOCKS_PER_OBJECT + half as u64;
            let map = StoredMap { address, checksum: Checksum(number), present: u128::MAX };
            row.set_map(half, MapRef::Stored(map));
        }
        store.state.index.directory.put(row);
    }
    // Twice, so that the pages in use lie on both sides.
    for share in [1.0, 0.5] {
        let pages = (0..layout.levels[0].end).filter(|_| random.random_bool(share));
        pages.for_each(|page| rewrite_page(&mut store.state, page));
        store.request_checkpoint();
        run_until_idle(&mut store, drive, &mut now);
    }

    let data = Bytes::from(vec![7; BLOCK_BYTES]);
    let writes = layout.tuning.checkpoint_blocks - 1;
    for sequence in 1..writes {
        let Name { group, object } = name(random.random_range(0..OBJECTS));
        let extent = Extent { object, first: random.random_range(0..256), count: 1 };
        let version = Epoch::ZERO.at(sequence);
        let payload = Payload::checksummed(&key, extent, data.clone());
        let change = Change::Write { extent, version, payload };
        store.submit(Entry { group, change, head: Some(version) }).unwrap();
        if (sequence as usize).is_multiple_of(WRITES_PER_BATCH) {
            run_until_idle(&mut store, drive, &mut now);
        }
    }
    assert_eq!(store.stats().checkpoints, 2, "the writes were meant to stay in the journal");
}

/// Time passes only for a checkpoint's pauses, so the store never thinks itself left alone.
fn run_until_idle(store: &mut Store, drive: &mut dyn Drive, now: &mut Time) {
    loop {
        while let Some(request) = store.poll_io(*now) {
            drive.submit(*now, request);
        }
        if !store.state.io.is_idle() {
            store.handle_completion(*now, blocking::wait(drive, &mut Time(0)).unwrap());
        } else if store.activity().checkpoint {
            *now = store.wake_at().unwrap().max(*now);
        } else {
            return;
        }
    }
}
