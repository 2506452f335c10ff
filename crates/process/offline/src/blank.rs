//! Looks for data on a drive that bears no signature, as one does whose front has been wiped.

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::{Buffer, Drive, Operation, blocking};

use crate::Error;

const MEBIBYTE_BLOCKS: u64 = (1 << 20) / BLOCK_BYTES as u64;
/// Reading all of a large drive would take hours. So many MiB are read at each end, and spread between them.
const AT_EACH_END: u64 = 256;
const SPREAD: u64 = 4096;

pub fn ensure_zeros(drive: &mut dyn Drive) -> Result<(), Error> {
    let (blocks, now) = (drive.blocks(), &mut Time(0));
    let all = blocks.div_ceil(MEBIBYTE_BLOCKS);
    let stride = all.div_ceil(SPREAD);
    let is_read = |&it: &u64| it.min(all - 1 - it) < AT_EACH_END || it.is_multiple_of(stride);
    let zeros = Buffer::zeroed(MEBIBYTE_BLOCKS as usize);
    for mebibyte in (0..all).filter(is_read) {
        let block = mebibyte * MEBIBYTE_BLOCKS;
        let buffer = Buffer::zeroed(MEBIBYTE_BLOCKS.min(blocks - block) as usize);
        let found = blocking::execute(drive, now, Operation::Read { block, buffer })?;
        if !zeros.starts_with(&found) {
            return Err(Error::NotBlank {
                holds: format!("holds data {mebibyte} MiB from its start"),
            });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use holdfast_block::{ChecksumKey, ClusterId, DriveId};
    use holdfast_drive::sim::{SimConfig, SimDrive};
    use holdfast_store::{Identity, Owner};

    use super::*;

    #[test]
    fn a_drive_with_data_beyond_its_first_mebibyte_is_formatted_only_by_force() {
        for block in [300, 2040] {
            let mut drive = SimDrive::new(2047, SimConfig::default());
            let buffer = Buffer::copy_of(&[1; BLOCK_BYTES]);
            let write = Operation::Write { block, buffer, fua: true };
            blocking::execute(&mut drive, &mut Time(0), write).unwrap();
            let mut format = |force| {
                let key = ChecksumKey::new([7; 32]);
                let identity = Identity { cluster: ClusterId(1), drive: DriveId(1), key };
                let owner = Owner::new("host", "server");
                crate::format(
                    &mut drive,
                    crate::NewStore { identity, owner, pool: String::new(), tears_cleanly: false },
                    force,
                )
            };
            assert!(matches!(format(false), Err(Error::NotBlank { .. })));
            format(true).unwrap();
        }
    }
}
