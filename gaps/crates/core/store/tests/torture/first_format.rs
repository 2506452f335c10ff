//! Power cuts while a blank drive gets its store.
//!
//! Invariant: such a drive can be formatted again without force, and no other drive is taken for one.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::sim::{Image, UNREADABLE};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Format, OpenError};

use crate::bad_input::{refusal, used_image};
use crate::model::pattern;
use crate::rig::{CLUSTER, Rig, SMALL, identity};

const MARK: u64 = 256;

/// Gives the format `completions`, and leaves its next requests in flight.
fn interrupt(rig: &mut Rig, mut format: Format, completions: u64) {
    for done in 0..=completions {
        while let Some(request) = format.poll_io() {
            rig.drive.submit(rig.now, request);
        }
        if done == completions || format.poll_done().is_some() {
            break;
        }
        format.handle_completion(blocking::wait(&mut rig.drive, &mut rig.now).unwrap());
    }
}

#[test]
fn a_first_format_can_be_cut_anywhere_again_and_again() {
    let mut resumed = 0;
    for seed in 0..3000 {
        let mut rig = Rig::on(Image::blank(SMALL), seed);
        for attempt in 0.. {
            let format = Format::new(SMALL, identity(attempt)).unwrap();
            let format = match rig.open(false) {
                Ok(()) => break,
                Err(OpenError::Blank) => format,
                Err(OpenError::HalfFormatted) => {
                    resumed += 1;
                    format.resumed()
                }
                Err(error) => panic!("seed {seed}: {error}"),
            };
            interrupt(&mut rig, format, (seed + attempt * (seed / 12 % 3) + attempt / 4) % 12);
            rig.power_cut();
        }
        rig.verify();
    }
    assert!(resumed > 1000, "only {resumed} formats were found half done");
}

#[test]
fn a_mark_invites_no_format_of_a_drive_that_has_been_used_since() {
    let mut rig = Rig::on(Image::blank(SMALL), 0);
    interrupt(&mut rig, Format::new(SMALL, identity(1)).unwrap(), 2);
    let marked = rig.drive.volatile().image_keeping(|_| false);
    assert_eq!(refusal(marked.clone(), CLUSTER), OpenError::HalfFormatted);

    for signature in [0, 2, 16, MARK - 1] {
        let mut taken_over = marked.clone();
        taken_over.set_block(signature, &pattern(0xEF53));
        assert_eq!(refusal(taken_over.clone(), CLUSTER), OpenError::Foreign);
        taken_over.set_block(1, &UNREADABLE);
        assert!(matches!(refusal(taken_over, CLUSTER), OpenError::Failed(_)));
    }

    // As if the drive had lost the mark's erasure, and later its first MiB.
    let mut used = used_image();
    (0..MARK).for_each(|block| used.set_block(block, &[0; BLOCK_BYTES]));
    used.set_block(MARK, marked.block(MARK));
    let verdict = Rig::on(used, 0).open(false).expect_err("its history is gone");
    assert!(!matches!(verdict, OpenError::Blank | OpenError::HalfFormatted));
}
