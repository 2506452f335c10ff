//! What the identity file holds: how long each volume's file of retained writes must be.
//!
//! Invariant: a file is never shorter than its entry says, unless something else has removed it or
//! cut it short. The entries cannot be lost without the memory's identity, whose loss is noticed too.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use holdfast_block::VolumeId;

/// A volume and a length. It lies within one page, so a kill cannot tear it.
const ENTRY_BYTES: usize = 16;

pub struct Ledger {
    file: File,
    /// As in the file. An entry of length zero is free.
    entries: Mutex<Vec<(VolumeId, usize)>>,
}

impl Ledger {
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::options().read(true).write(true).open(path)?, vec![]);
        file.read_to_end(&mut bytes)?;
        let entries = bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|&entry| {
            let entry = u128::from_le_bytes(entry);
            (VolumeId(entry as u64), (entry >> 64) as usize)
        });
        Ok(Self { entries: Mutex::new(entries.collect()), file })
    }

    fn entries(&self) -> MutexGuard<'_, Vec<(VolumeId, usize)>> {
        self.entries.lock().expect("a panic ends the process")
    }

    pub fn volumes(&self) -> Vec<VolumeId> {
        self.entries().iter().filter(|it| it.1 > 0).map(|it| it.0).collect()
    }

    pub fn length(&self, volume: VolumeId) -> usize {
        self.entries().iter().find(|it| it.0 == volume).map_or(0, |it| it.1)
    }

    /// Only a volume that has no entry can need room.
    pub fn record(&self, volume: VolumeId, length: usize) -> io::Result<()> {
        let mut entries = self.entries();
        let own = entries.iter().position(|it| it.0 == volume);
        if own.map_or(0, |place| entries[place].1) == length {
            return Ok(());
        }
        let place = own.or(entries.iter().position(|it| it.1 == 0)).unwrap_or(entries.len());
        let entry = (length as u128) << 64 | u128::from(volume.0);
        self.file.write_all_at(&entry.to_le_bytes(), (place * ENTRY_BYTES) as u64)?;
        match entries.get_mut(place) {
            Some(entry) => *entry = (volume, length),
            None => entries.push((volume, length)),
        }
        Ok(())
    }
}
