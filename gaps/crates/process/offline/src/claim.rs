//! Makes a server stop that is using the drive by another path, or from another machine. No lock shows those.
//!
//! Invariant: whatever writes to a drive that is not blank has called [`claim`] first.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Mark, OpenError};

use crate::{Error, identify};

/// A running server has read the mark twice by then.
const SERVER_STOPS: Duration = Mark::READ_EVERY.saturating_mul(3);

/// Trips the alarm of any server that has the drive, and waits until that must have stopped.
pub fn claim(drive: &mut dyn Drive) -> Result<(), Error> {
    let patience = match (identify(drive, None), read_mark(drive)) {
        // A server takes only a store, and marks it first.
        (Err(OpenError::Blank | OpenError::HalfFormatted | OpenError::Foreign), Ok(None))
        | (Err(OpenError::TooSmall { .. }), Ok(None) | Err(_)) => return Ok(()),
        (Ok(label), _) if label.owner.is_none() => Mark::RELEASE_1_LETS_GO,
        (_, Ok(Some(Mark { address: 0, .. }))) => Mark::RELEASE_1_LETS_GO,
        _ => SERVER_STOPS,
    };
    let claim = Mark { is_claim: true, place: rand::random(), address: rand::random() };
    blocking::execute(drive, &mut Time(0), claim.write())?;
    std::thread::sleep(patience);
    if read_mark(drive)? == Some(claim) { Ok(()) } else { Err(Error::InUse) }
}

fn read_mark(drive: &mut dyn Drive) -> Result<Option<Mark>, Error> {
    Ok(Mark::decode(&blocking::execute(drive, &mut Time(0), Mark::read())?))
}
