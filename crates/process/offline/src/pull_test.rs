//! Finds out whether a drive lies about flushes, and whether it tears cleanly, with the help of someone who pulls its plug.
//!
//! Invariant: a [`Receipt`] is given only once the drive has called every write that it counts durable,
//! and each write's place and contents follow from its number. So a receipt is all a check needs.

use std::fmt;
use std::str::FromStr;

use holdfast_block::{BLOCK_BYTES, Time};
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
/// Their product is 1 in any ring.
const INVERSE_STRIDE: u64 = 0x144C_BC89;
const _: () = assert!(STRIDE * INVERSE_STRIDE % MOST_BLOCKS == 1);
/// The whole ring is written and read in runs of so many blocks.
const RUN_BLOCKS: u64 = 256;
const SECTOR_BYTES: usize = 512;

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
    /// Blocks with both old and new sectors, which a clean cut may leave.
    pub torn: u64,
    /// Blocks that are unreadable, or have a sector that is neither old nor new. A clean cut leaves none.
    pub garbled: u64,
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
        // A lap before the first, whose numbers are negative, so that every sector's old contents are known.
        for block in (1..=ring).step_by(RUN_BLOCKS as usize) {
            let mut buffer = Buffer::zeroed(RUN_BLOCKS as usize);
            for (offset, bytes) in (block - 1..).zip(buffer.chunks_mut(BLOCK_BYTES)) {
                let number = (offset * INVERSE_STRIDE % ring).wrapping_sub(ring);
                bytes.copy_from_slice(&contents(run, number));
            }
            blocking::execute(drive, &mut now, Operation::Write { block, buffer, fua: true })?;
        }
        if sync_method == SyncMethod::Barrier {
            blocking::execute(drive, &mut now, Operation::Barrier)?;
        }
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

/// Looks for garbage anywhere, and for the last writes that the receipt counts. Older ones' places may have been
/// in use at the cut.
pub fn check(drive: &mut dyn Drive, Receipt { run, writes }: Receipt) -> Result<Findings, Error> {
    let (ring, mut now, mut findings) = (ring(drive)?, Time(0), Findings::default());
    for first in (1..=ring).step_by(RUN_BLOCKS as usize) {
        let buffer = Buffer::zeroed(RUN_BLOCKS as usize);
        let all = blocking::execute(drive, &mut now, Operation::Read { block: first, buffer });
        for (block, at) in (first..first + RUN_BLOCKS).zip((0..).step_by(BLOCK_BYTES)) {
            let found = match &all {
                Ok(all) => Ok(Buffer::copy_of(&all[at..][..BLOCK_BYTES])),
                Err(_) => read(drive, &mut now, block),
            };
            let remains = found.map_or(Remains::Garbled, |it| Remains::of(&it, block, run, ring));
            findings.torn += u64::from(remains == Remains::Torn);
            findings.garbled += u64::from(remains == Remains::Garbled);
            let age = writes.wrapping_sub(1).wrapping_sub((block - 1) * INVERSE_STRIDE) % ring;
            if let Some(number) = writes.checked_sub(age + 1).filter(|_| age < ring / 2) {
                // The last receipts may not have left the machine, so a later write can be there.
                let is_kept = matches!(remains, Remains::Whole(it) if it as i64 >= number as i64);
                findings.checked += 1;
                findings.lost += u64::from(!is_kept);
            }
        }
    }
    Ok(findings)
}

#[derive(Clone, Copy, PartialEq)]
enum Remains {
    /// The write of that number.
    Whole(u64),
    Torn,
    Garbled,
}

impl Remains {
    fn of(found: &[u8], block: u64, run: u64, ring: u64) -> Self {
        let number = number_in(found);
        if place(number, ring) != block {
            return Self::Garbled;
        } else if *found == *contents(run, number) {
            return Self::Whole(number);
        }
        let laps = [number.wrapping_sub(ring), number, number.wrapping_add(ring)];
        let laps = laps.map(|number| contents(run, number));
        let is_old_or_new = |(n, sector): (usize, &[u8])| {
            laps.iter().any(|it| it[n * SECTOR_BYTES..].starts_with(sector))
        };
        let is_clean = found.chunks(SECTOR_BYTES).enumerate().all(is_old_or_new);
        if is_clean { Self::Torn } else { Self::Garbled }
    }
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
    use holdfast_drive::sim::{Cut, Faults, SimConfig, SimDrive};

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
                    Findings { checked: 512, ..Findings::default() }
                );
            }
        }
    }

    /// The power goes with a batch in the cache, in the first lap or a later one.
    fn cut_in_a_commit(seed: u64, cut: Cut) -> Findings {
        let mut drive = SimDrive::new(2000, SimConfig { seed, cut, ..SimConfig::default() });
        let mut writer = Writer::start(&mut drive, seed, SyncMethod::Barrier, false).unwrap();
        let receipt = (0..=seed % 2 * 100).map(|_| writer.commit().unwrap()).last().unwrap();
        let now = writer.now;
        drive.set_faults(Faults { ignored_barrier: 1.0, ..Faults::default() });
        let sync_method = SyncMethod::Barrier;
        Writer { drive: &mut drive, sync_method, now, receipt }.commit().unwrap();
        let unreadable = drive.power_cut().unreadable;
        let findings = check(&mut drive, receipt).unwrap();
        assert!(findings.lost == 0 && findings.garbled >= unreadable, "{findings:?}");
        findings
    }

    #[test]
    fn only_a_drive_that_tears_dirtily_is_said_to() {
        let [clean, dirty] = [Cut::Clean, Cut::Dirty]
            .map(|cut| Vec::from_iter((0..30).map(|seed| cut_in_a_commit(seed, cut))));
        assert!(clean.iter().all(|it| it.garbled == 0) && clean.iter().any(|it| it.torn > 0));
        assert!(dirty.iter().filter(|it| it.garbled > 0).count() >= 5);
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
