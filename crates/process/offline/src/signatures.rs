//! The two ends of a drive, where other formats sign it. Their tools may claim or "repair" a drive that bears
//! a signature, even a spare one.

use holdfast_block::Time;
use holdfast_drive::{Buffer, Drive, Operation, blocking};
use holdfast_store::Mark;

use crate::Error;

/// 5 MiB. LUKS2's second header begins within the first four, or just after them.
const FRONT_BLOCKS: u64 = 1280;
/// 1 MiB, for ZFS's last labels, md's superblock and GPT's spare table.
const BACK_BLOCKS: u64 = 256;

fn places(blocks: u64) -> impl Iterator<Item = u64> {
    let front = FRONT_BLOCKS.min(blocks);
    (0..front).chain(blocks.saturating_sub(BACK_BLOCKS).max(front)..blocks)
}

/// Only after a [`claim`](crate::claim::claim), whose mark it leaves.
pub fn erase(drive: &mut dyn Drive) -> Result<(), Error> {
    let (mark, now) = (Mark::read().range(), &mut Time(0));
    for block in places(drive.blocks()).filter(|it| !mark.contains(it)) {
        let zeros = Operation::Write { block, buffer: Buffer::zeroed(1), fua: false };
        blocking::execute(drive, now, zeros)?;
    }
    blocking::execute(drive, now, Operation::Barrier)?;
    Ok(())
}

/// Whether each of those blocks is as [`erase`] left it, or `is_known`.
pub fn are_absent(
    drive: &mut dyn Drive,
    is_known: impl Fn(u64, &[u8]) -> bool,
) -> Result<bool, Error> {
    for block in places(drive.blocks()) {
        let read = Operation::Read { block, buffer: Buffer::zeroed(1) };
        let found = blocking::execute(drive, &mut Time(0), read)?;
        let is_erased = found.iter().all(|&byte| byte == 0)
            || Mark::decode(&found).is_some_and(|mark| mark.is_claim);
        if !is_erased && !is_known(block, &found) {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use holdfast_block::{BLOCK_BYTES, ChecksumKey, ClusterId, DriveId};
    use holdfast_drive::SyncMethod;
    use holdfast_drive::sim::{SimConfig, SimDrive};
    use holdfast_store::{Identity, Owner};

    use super::*;
    use crate::pull_test::Writer;

    const BLOCKS: u64 = 8192;
    const SIGNATURE: [u8; BLOCK_BYTES] = [0x5a; BLOCK_BYTES];
    /// Of a partition table, md's two kinds, LUKS2's second header at its nearest and furthest, and ZFS.
    const SIGNED: [u64; 7] = [0, 1, BLOCKS - 2, 4, 1024, 68, BLOCKS - 124];

    fn write(drive: &mut SimDrive, block: u64, contents: &[u8]) {
        let write = Operation::Write { block, buffer: Buffer::copy_of(contents), fua: true };
        blocking::execute(drive, &mut Time(0), write).unwrap();
    }

    #[test]
    fn a_forced_format_leaves_no_other_signature() {
        let mut drive = SimDrive::new(BLOCKS, SimConfig::default());
        SIGNED.into_iter().for_each(|block| write(&mut drive, block, &SIGNATURE));
        let key = ChecksumKey::new([7; 32]);
        let identity = Identity { cluster: ClusterId(1), drive: DriveId(1), key };
        let owner = Owner::new("host", "server");
        crate::format(
            &mut drive,
            crate::NewStore { identity, owner, pool: String::new(), tears_cleanly: false },
            true,
        )
        .unwrap();
        drive.power_cut();
        assert!(SIGNED.iter().all(|&block| *drive.image().block(block) != SIGNATURE));
    }

    #[test]
    fn a_pull_test_is_repeated_unforced_only_if_nothing_has_signed_the_drive_since() {
        for block in SIGNED {
            let mut drive = SimDrive::new(BLOCKS, SimConfig::default());
            write(&mut drive, 9, &SIGNATURE);
            for (run, force) in [(1, true), (2, false)] {
                let mut writer = Writer::start(&mut drive, run, SyncMethod::Fua, force).unwrap();
                (0..20).for_each(|_| _ = writer.commit().unwrap());
            }
            // A partitioner leaves the first 440 bytes.
            let mut signed = SIGNATURE;
            signed[..440].copy_from_slice(&drive.image().block(0)[..440]);
            write(&mut drive, block, &signed);
            let again = Writer::start(&mut drive, 3, SyncMethod::Fua, false);
            assert!(matches!(again, Err(Error::NotBlank { .. })), "block {block}");
        }
    }
}
