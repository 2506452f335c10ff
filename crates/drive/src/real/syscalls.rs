//! One request, done with blocking calls.
//!
//! Invariant: success means that every byte was transferred.

use std::io;
use std::os::unix::fs::FileExt;

use holdfast_block::BLOCK_BYTES;

use crate::access::Locked;
use crate::{Completion, DriveError, Operation, Request};

pub(super) fn perform(drive: &Locked, mut request: Request) -> Completion {
    let Locked { file, blocks, .. } = drive;
    let result = match &mut request.operation {
        operation if operation.range().end > *blocks => Err(DriveError::OutOfRange),
        Operation::Read { block, buffer } => {
            transfer(*block, buffer.len(), |done, offset| file.read_at(&mut buffer[done..], offset))
        }
        Operation::Write { block, buffer, fua } => {
            transfer(*block, buffer.len(), |done, offset| file.write_at(&buffer[done..], offset))
                .and_then(|()| if *fua { Ok(file.sync_data()?) } else { Ok(()) })
        }
        Operation::Barrier => file.sync_data().map_err(DriveError::from),
    };
    request.complete(result)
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
