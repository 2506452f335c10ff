//! Transfers that are longer than their device takes at once. Linux does not split a request that must not
//! block, so io_uring would hand each to a worker thread. We send its pieces side by side.
//!
//! Invariant: a transfer is over only when all its pieces are, and has succeeded only if every byte has moved.

use std::path::Path;

use holdfast_block::BLOCK_BYTES;
use rustix::io::Errno;

use crate::sysfs;

/// In bytes. `None` if the kernel does not say.
pub(super) fn longest_on(device: u64) -> Option<usize> {
    longest_at(&sysfs::of_device(device))
}

fn longest_at(device: &Path) -> Option<usize> {
    let setting = |name| sysfs::queue_setting(device, name)?.parse::<usize>().ok();
    // No two pages of a buffer need be neighbours in the machine's memory.
    let blocks = (setting("max_sectors_kb")? * 1024 / BLOCK_BYTES).min(setting("max_segments")?);
    (blocks > 0).then_some(blocks * BLOCK_BYTES)
}

pub(super) struct Pieces {
    owed: usize,
    missing_bytes: usize,
    error: Option<i32>,
}

impl Pieces {
    pub fn new(count: usize, bytes: usize) -> Self {
        Self { owed: count, missing_bytes: bytes, error: None }
    }

    /// Takes the kernel's answer for one. After the last, returns an answer for the whole, of `bytes`.
    /// If some piece was cut short, that says to try again.
    pub fn finish_one(&mut self, answer: i32, bytes: usize) -> Option<i32> {
        match usize::try_from(answer) {
            Ok(moved) => self.missing_bytes -= moved,
            Err(_) if super::ring::is_passing(answer) => {}
            Err(_) => self.error = Some(answer),
        }
        self.owed -= 1;
        let whole =
            if self.missing_bytes == 0 { bytes as i32 } else { -Errno::AGAIN.raw_os_error() };
        (self.owed == 0).then_some(self.error.unwrap_or(whole))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_tighter_of_a_devices_two_limits_counts() {
        let disk = tempfile::tempdir().unwrap();
        let queue = disk.path().join("queue");
        assert_eq!(longest_at(disk.path()), None);
        fs::create_dir(&queue).unwrap();
        for (kib, segments, longest) in [(128, 33, Some(128)), (1280, 33, Some(132)), (2, 9, None)]
        {
            fs::write(queue.join("max_sectors_kb"), format!("{kib}\n")).unwrap();
            fs::write(queue.join("max_segments"), format!("{segments}\n")).unwrap();
            assert_eq!(longest_at(disk.path()), longest.map(|kib: usize| kib << 10));
        }
    }

    #[test]
    fn one_piece_that_fails_or_is_short_spoils_the_whole() {
        let [io, again, interrupted] =
            [Errno::IO, Errno::AGAIN, Errno::INTR].map(|it| -it.raw_os_error());
        for (answers, whole) in [
            ([10, 10, 5], 25),
            ([10, 3, 5], again),
            ([interrupted, 10, 5], again),
            ([io, again, 5], io),
        ] {
            let mut pieces = Pieces::new(3, 25);
            assert_eq!(answers.map(|it| pieces.finish_one(it, 25)), [None, None, Some(whole)]);
        }
    }
}
