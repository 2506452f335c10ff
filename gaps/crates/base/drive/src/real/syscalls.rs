//! One request, done with blocking calls.
//!
//! Invariant: success means that every byte was transferred.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;

use holdfast_block::BLOCK_BYTES;
use rustix::io::{ReadWriteFlags, pwritev2};

use super::Target;
use crate::{Completion, DriveError, Operation, Request};

/// How often an engine has asked the kernel for durability, in each of the two ways.
#[derive(Default)]
pub(super) struct Syncs {
    pub fdatasyncs: u64,
    pub dsync_writes: u64,
}

impl Syncs {
    pub fn count(&mut self, drive: &Target, operation: &Operation) {
        match operation {
            Operation::Write { fua: true, .. } if drive.trusts_dsync => self.dsync_writes += 1,
            Operation::Write { fua: true, .. } | Operation::Barrier => self.fdatasyncs += 1,
            _ => {}
        }
    }
}

pub(super) fn perform(drive: &Target, mut request: Request) -> Completion {
    let Target { file, blocks, .. } = drive;
    let result = match &mut request.operation {
        operation if operation.range().end > *blocks => Err(DriveError::OutOfRange),
        Operation::Read { block, buffer } => {
            transfer(*block, buffer.len(), |done, offset| file.read_at(&mut buffer[done..], offset))
        }
        Operation::Write { block, buffer, fua: true } if drive.trusts_dsync => {
            transfer(*block, buffer.len(), |done, at| write_with_dsync(file, &buffer[done..], at))
        }
        Operation::Write { block, buffer, fua } => {
            transfer(*block, buffer.len(), |done, offset| file.write_at(&buffer[done..], offset))
                .and_then(|()| if *fua { sync(file) } else { Ok(()) })
        }
        Operation::Barrier => sync(file),
        Operation::Discard { .. } => Err(DriveError::CannotDiscard),
    };
    request.complete(result)
}

fn write_with_dsync(file: &File, bytes: &[u8], offset: u64) -> io::Result<usize> {
    Ok(pwritev2(file, &[IoSlice::new(bytes)], offset, ReadWriteFlags::DSYNC)?)
}

fn sync(file: &File) -> Result<(), DriveError> {
    Ok(file.sync_data()?)
}

/// Repeats `step`, given the bytes done and the offset reached, for as long as it makes progress.
fn transfer(
    block: u64,
    wanted: usize,
    mut step: impl FnMut(usize, u64) -> io::Result<usize>,
) -> Result<(), DriveError> {
    let mut done = 0;
    while done < wanted {
        match step(done, block * BLOCK_BYTES as u64 + done as u64) {
            Ok(0) => return Err(DriveError::Short { done, wanted }),
            Ok(bytes) => done += bytes,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn an_interrupted_transfer_goes_on_and_a_failed_one_does_not() {
        let outcome = |first: Errno| {
            let mut answers = [Err(first.into()), Ok(BLOCK_BYTES)].into_iter();
            transfer(0, BLOCK_BYTES, |_, _| answers.next().unwrap())
        };
        assert_eq!((outcome(Errno::INTR), outcome(Errno::IO)), (Ok(()), Err(DriveError::IO)));
    }
}
