//! Finds out whether a drive lies about flushes, with the help of someone who pulls its plug.
//!
//! Invariant: a [`Receipt`] is given only once the drive has called every write that it counts durable,
//! and each write's place and contents follow from its number. So a receipt is all a check needs.

use std::fmt;
use std::str::FromStr;

use holdfast_block::Time;
use holdfast_drive::{Buffer, Drive, DriveError, Operation, Request, SyncMethod, blocking};
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;

use crate::claim::claim;
use crate::examine::ensure_blank;
use crate::{Error, signatures};

/// At the start of the drive, so that no server takes it for blank.
const LABEL: &[u8] = b"holdfast pull test";
/// 4 GiB, which is more than any drive's cache.
const MOST_BLOCKS: u64 = 1 << 20;
const FEWEST_BLOCKS: u64 = 1 << 10;
const LARGEST_BATCH: u64 = 32;
/// Odd, so that it visits every place in a ring whose size is a power of two.
const STRIDE: u64 = 0x9E37_79B9;

/// The drive has said that the first `writes` writes of a run are durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    run: u64,
    writes: u64,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Findings {
    pub checked: u64,
    /// Flushed writes that are gone, torn or unreadable.
    pub lost: u64,
}

pub struct Writer<'a> {
    drive: &'a mut dyn Drive,
    sync_method: SyncMethod,
    now: Time,
    receipt: Receipt,
}

impl<'a> Writer<'a> {
    /// `run` is random. Without `force`, the drive must be blank or left by an earlier test.
    ///
    /// A run keeps to one `sync_method`, because a barrier would save what a false FUA had not.
    pub fn start(
        drive: &'a mut dyn Drive,
        run: u64,
        sync_method: SyncMethod,
        force: bool,
    ) -> Result<Self, Error> {
        let (ring, mut now, mut buffer) = (ring(drive)?, Time(0), Buffer::zeroed(1));
        buffer[..LABEL.len()].copy_from_slice(LABEL);
        let is_of_a_test = |block, found: &[u8]| match block {
            0 => *found == *buffer,
            _ => place(number_in(found), ring) == block,
        };
        if force {
            claim(drive)?;
            signatures::erase(drive)?;
        } else if !is_of_a_test(0, &read(drive, &mut now, 0)?)
            || !signatures::are_absent(drive, is_of_a_test)?
        {
            ensure_blank(drive)?;
        }
        blocking::execute(drive, &mut now, Operation::Write { block: 0, buffer, fua: true })?;
        Ok(Self { drive, sync_method, now, receipt: Receipt { run, writes: 0 } })
    }

    /// A few scattered writes, with FUA or followed by a barrier, as in a batch of commits.
    pub fn commit(&mut self) -> Result<Receipt, Error> {
        let (Receipt { run, writes }, ring) = (self.receipt, ring(self.drive)?);
        let batch = writes..writes + 1 + random(run, writes).next_u64() % LARGEST_BATCH;
        let fua = self.sync_method == SyncMethod::Fua;
        for tag in batch.clone() {
            let (block, buffer) = (place(tag, ring), contents(run, tag));
            let operation = Operation::Write { block, buffer, fua };
            self.drive.submit(self.now, Request { tag, operation });
        }
        for _ in batch.clone() {
            blocking::wait(self.drive, &mut self.now).expect("writes are in flight").result?;
        }
        if !fua {
            blocking::execute(self.drive, &mut self.now, Operation::Barrier)?;
        }
        self.receipt.writes = batch.end;
        Ok(self.receipt)
    }
}

/// Reads the last writes that `receipt` counts. Older ones' places may have been in use at the cut.
pub fn check(drive: &mut dyn Drive, Receipt { run, writes }: Receipt) -> Result<Findings, Error> {
    let (ring, mut now, mut findings) = (ring(drive)?, Time(0), Findings::default());
    for number in writes.saturating_sub(ring / 2)..writes {
        let is_kept = read(drive, &mut now, place(number, ring)).is_ok_and(|found| {
            // The last receipts may not have left the machine, so a later write can be there.
            let claims = number_in(&found);
            let is_due = claims.checked_sub(number).is_some_and(|ahead| ahead % ring == 0);
            is_due && *found == *contents(run, claims)
        });
        findings.checked += 1;
        findings.lost += u64::from(!is_kept);
    }
    Ok(findings)
}

fn ring(drive: &dyn Drive) -> Result<u64, Error> {
    let usable = drive.blocks().saturating_sub(1).min(MOST_BLOCKS);
    if usable < FEWEST_BLOCKS { Err(Error::TooSmallToPull) } else { Ok(1 << usable.ilog2()) }
}

fn place(number: u64, ring: u64) -> u64 {
    1 + number.wrapping_mul(STRIDE) % ring
}

fn random(run: u64, number: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(run ^ number)
}

/// Noise, which a drive cannot compress, after the write's number.
fn contents(run: u64, number: u64) -> Buffer {
    let mut buffer = Buffer::zeroed(1);
    random(run, number).fill_bytes(&mut buffer);
    buffer[..8].copy_from_slice(&number.to_le_bytes());
    buffer
}

fn number_in(block: &[u8]) -> u64 {
    u64::from_le_bytes(*block.first_chunk().expect("a block is longer"))
}

fn read(drive: &mut dyn Drive, now: &mut Time, block: u64) -> Result<Buffer, DriveError> {
    blocking::execute(drive, now, Operation::Read { block, buffer: Buffer::zeroed(1) })
}

impl Receipt {
    /// The one that counts, if this was read after `earlier`. A line that has lost a digit says too little.
    pub fn after(self, earlier: Option<Self>) -> Self {
        earlier.filter(|it| it.run == self.run && it.writes > self.writes).unwrap_or(self)
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "run {:x} has flushed {} writes", self.run, self.writes)
    }
}

impl FromStr for Receipt {
    type Err = ();

    /// A line that the cut has shortened is refused.
    fn from_str(line: &str) -> Result<Self, ()> {
        let ["run", run, "has", "flushed", writes, "writes"] =
            line.split(' ').collect::<Vec<_>>()[..]
        else {
            return Err(());
        };
        let run = u64::from_str_radix(run, 16).map_err(drop)?;
        Ok(Self { run, writes: writes.parse().map_err(drop)? })
    }
}

#[cfg(test)]
mod tests {
    use holdfast_drive::sim::{Faults, SimConfig, SimDrive};

    use super::*;

    /// The drive goes round its ring several times, and `faults` begin near the end.
    fn pull(seed: u64, sync_method: SyncMethod, faults: Faults, receipts_lost: usize) -> Findings {
        let mut drive = SimDrive::new(2000, SimConfig { seed, ..SimConfig::default() });
        let mut writer = Writer::start(&mut drive, seed, sync_method, false).unwrap();
        let mut receipts: Vec<_> = (0..200).map(|_| writer.commit().unwrap()).collect();
        let Writer { now, receipt, .. } = writer;
        drive.set_faults(faults);
        let mut writer = Writer { drive: &mut drive, sync_method, now, receipt };
        receipts.extend((0..60).map(|_| writer.commit().unwrap()));
        assert_eq!(drive.counters().barriers == 0, sync_method == SyncMethod::Fua);
        drive.power_cut();
        let last = receipts[receipts.len() - 1 - receipts_lost];
        check(&mut drive, last.to_string().parse().unwrap()).unwrap()
    }

    #[test]
    fn an_honest_drive_passes_however_late_the_witness_is() {
        for receipts_lost in [0, 1, 50, 150] {
            for sync_method in [SyncMethod::Barrier, SyncMethod::Fua] {
                assert_eq!(
                    pull(1, sync_method, Faults::default(), receipts_lost),
                    Findings { checked: 512, lost: 0 }
                );
            }
        }
    }

    #[test]
    fn a_lying_drive_is_found_out() {
        let lies = Faults { ignored_barrier: 1.0, ..Faults::default() };
        // A cut may happen to spare a cache, which is why the guide asks for several pulls.
        for sync_method in [SyncMethod::Barrier, SyncMethod::Fua] {
            assert!((0..10).filter(|&seed| pull(seed, sync_method, lies, 0).lost > 0).count() >= 5);
        }
    }
}
