//! Records whether a drive tears cleanly, and so whether its commits take one flush or two.
//!
//! Invariant: that changes in one superblock, so a cut leaves the old declaration or the new.

use holdfast_block::Time;
use holdfast_drive::{Drive, blocking};
use holdfast_replica::Tears;
use holdfast_store::{OpenOptions, Recovery};

use crate::claim::claim;
use crate::untouched::Untouched;
use crate::{Error, inspect};

/// Gives what a server would have found before. A drive that is refused, or is so already, is not written to.
pub fn declare(drive: &mut dyn Drive, tears_cleanly: bool) -> Result<Tears, Error> {
    let was = inspect(drive)?.tears;
    if was != if tears_cleanly { Tears::Cleanly } else { Tears::Dirtily } {
        reopen(&mut Untouched::new(drive), tears_cleanly)?;
        claim(drive)?;
        reopen(drive, tears_cleanly)?;
    }
    Ok(was)
}

fn reopen(drive: &mut dyn Drive, tears_cleanly: bool) -> Result<(), Error> {
    let (tears_cleanly, entropy) = (Some(tears_cleanly), rand::random());
    let options = OpenOptions { tears_cleanly, entropy, ..OpenOptions::default() };
    let recovery = Recovery::new(drive.blocks(), options);
    blocking::run(drive, &mut Time(0), recovery)?;
    Ok(())
}
