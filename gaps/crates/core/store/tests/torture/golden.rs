//! A drive that release 1 wrote, which is kept in `golden.img`. It has an index, pages and tails from
//! a checkpoint, and a journal to replay.
//!
//! Invariant: the store finds in that drive what it found then.

use holdfast_block::{BLOCK_BYTES, ChecksumKey};
use holdfast_drive::sim::Image;

use crate::rig::{Rig, SMALL};

/// Each block that was written, with its address, and without the zeros at its end.
type Sparse = Vec<(u64, Vec<u8>)>;

pub fn drive_of_release_1() -> Image {
    let mut image = Image::blank(SMALL);
    for (address, mut block) in
        postcard::from_bytes::<Sparse>(include_bytes!("golden.img")).unwrap()
    {
        block.resize(BLOCK_BYTES, 0);
        image.set_block(address, block.first_chunk().unwrap());
    }
    image
}

#[test]
fn golden_bytes() {
    let mut rig = Rig::on(drive_of_release_1(), 1);
    rig.open(false).expect("what release 1 stored must open");
    let found = rig.survey();
    assert!(found.data_blocks() > 0 && !found.metadata.is_empty());
    let digest = ChecksumKey::new([0; 32]).of_bytes(format!("{found:?}").as_bytes());
    holdfast_golden::fixed("drive-survey", &digest.0.to_le_bytes());
}
