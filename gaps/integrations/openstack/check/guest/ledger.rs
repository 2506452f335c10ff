//! Runs inside the guest. It overwrites a ring of blocks on each disk with numbered writes, past the page
//! cache, and tells the console `ledger SERIAL WORD NUMBER`:
//!
//!     found N      after a boot, the disk holds exactly the writes up to N
//!     saved N      the flush after write N has returned
//!     checked N    it has read the whole ring again, which holds exactly the writes up to N
//!     bytes N      the disk's size
//!     failed 0     with the reason, for ever
//!
//! Invariant: no block is overwritten before its last write has been read back, so none can hide a loss.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::thread;
use std::time::Duration;

const O_DIRECT: i32 = 0o40000;
/// Past the image that it boots from.
const START: u64 = 64 << 20;
const RING: u64 = 64;
/// An object and a bit, so the ring lies in all the volume's groups.
const STRIDE: u64 = (1 << 20) + 4096;
/// It stands after the ring once that has been filled. A blank encrypted disk reads as noise.
const FILLED: u64 = 0x4c45_4447_4552_2121;

#[repr(C, align(4096))]
struct Block([[u8; 8]; 512]);

struct Disk(File);

impl Disk {
    fn write(&self, place: u64, number: u64) -> io::Result<()> {
        let block = Block([number.to_le_bytes(); _]);
        self.0.write_all_at(block.0.as_flattened(), START + place * STRIDE)?;
        self.0.sync_data()
    }

    /// `None` if it is not one write's.
    fn read(&self, place: u64) -> io::Result<Option<u64>> {
        let mut block = Block([[0; _]; _]);
        self.0.read_exact_at(block.0.as_flattened_mut(), START + place * STRIDE)?;
        Ok(block.0.iter().all(|it| *it == block.0[0]).then(|| u64::from_le_bytes(block.0[0])))
    }

    fn expect(&self, number: u64) -> io::Result<()> {
        match self.read(number % RING)? {
            Some(found) if found == number => Ok(()),
            found => Err(io::Error::other(format!("write {number} has become {found:?}"))),
        }
    }

    fn check(&self, last: u64) -> io::Result<()> {
        (last + 1 - RING..=last).try_for_each(|number| self.expect(number))
    }
}

fn run(device: &str, say: impl Fn(&str, u64)) -> io::Result<()> {
    let disk = Disk(File::options().read(true).write(true).custom_flags(O_DIRECT).open(device)?);
    if disk.read(RING)? != Some(FILLED) {
        (0..RING).try_for_each(|number| disk.write(number, number))?;
        disk.write(RING, FILLED)?;
    }
    let mut last = RING - 1;
    for place in 0..RING {
        last = last.max(disk.read(place)?.unwrap_or(0));
    }
    disk.check(last)?;
    say("found", last);
    for number in last + 1.. {
        disk.expect(number - RING)?;
        disk.write(number % RING, number)?;
        say("saved", number);
        if number.is_multiple_of(RING) {
            disk.check(number)?;
            say("checked", number);
            say("bytes", (&disk.0).seek(SeekFrom::End(0))?);
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

fn main() {
    thread::scope(|scope| {
        for folder in std::env::args().skip(1) {
            scope.spawn(move || {
                let serial = fs::read_to_string(format!("{folder}/serial")).unwrap_or_default();
                let say = |word: &str, number| println!("ledger {serial} {word} {number} .");
                let outcome = run(&folder.replace("/sys/block", "/dev"), say);
                loop {
                    println!("ledger {serial} failed 0 . {outcome:?}");
                    thread::sleep(Duration::from_secs(1));
                }
            });
        }
    });
}
