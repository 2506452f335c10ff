//! What the identity file holds: a set of lines, such as the length of each volume's file of retained
//! writes and the note of each guest.
//!
//! Invariant: no line can be lost alone. Every entry has a checksum, even if it is free, and the first
//! says how many there are. A file that fails these checks is another memory, whose guests are unknown.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use holdfast_block::{ChecksumKey, VolumeId};

/// A checksum, and a line that is padded with zeros. It lies within one page, so a kill cannot tear it.
const ENTRY_BYTES: usize = 256;
/// So many are kept free, for the time when the file system is full.
const SPARE_ENTRIES: usize = 256;
pub const LENGTH: &str = "length/";

pub struct Ledger(Mutex<Entries>);

struct Entries {
    file: File,
    count: usize,
    places: BTreeMap<String, usize>,
    free: Vec<usize>,
}

fn encode(place: usize, line: &str) -> [u8; ENTRY_BYTES] {
    let mut entry = [0; ENTRY_BYTES];
    entry[8..][..line.len()].copy_from_slice(line.as_bytes());
    let checksum = ChecksumKey::new([1; 32]).of_bytes(&entry).0 ^ place as u64;
    entry[..8].copy_from_slice(&checksum.to_le_bytes());
    entry
}

fn decode(bytes: &[u8], place: usize) -> Option<&str> {
    let entry = bytes.as_chunks::<ENTRY_BYTES>().0.get(place)?;
    let line = str::from_utf8(&entry[8..]).ok()?.trim_end_matches('\0');
    (encode(place, line) == *entry).then_some(line)
}

/// The lines by their places, of which the first is not one. `None` if the file is damaged.
fn lines_in(bytes: &[u8]) -> Option<Vec<&str>> {
    let count = decode(bytes, 0)?.parse().ok()?;
    (0..count).map(|place| decode(bytes, place)).collect()
}

/// Whether this identity file tells of any guest or retained write. True when in doubt.
pub fn is_in_use(identity: &Path) -> bool {
    let bytes = std::fs::read(identity).unwrap_or_default();
    !lines_in(&bytes).is_some_and(|lines| lines.iter().skip(1).all(|line| line.is_empty()))
}

/// For a pretended power cut, which has ended the machine's guests and taken its other files.
pub fn forget_guests(identity: &Path) -> io::Result<()> {
    let Some(ledger) = Ledger::open(identity)? else { return Ok(()) };
    ledger.after("").iter().try_for_each(|it| ledger.remove(it))
}

impl Entries {
    fn store(&self, place: usize, line: &str) -> io::Result<()> {
        self.file.write_all_at(&encode(place, line), (place * ENTRY_BYTES) as u64)
    }

    fn grow(&mut self) -> io::Result<()> {
        let added = self.count..self.count + SPARE_ENTRIES;
        added.clone().try_for_each(|place| self.store(place, ""))?;
        self.store(0, &added.end.to_string())?;
        self.count = added.end;
        self.free.extend(added);
        Ok(())
    }
}

impl Ledger {
    pub fn create(path: &Path) -> io::Result<Self> {
        let (file, (places, free)) = (File::create(path)?, Default::default());
        let mut entries = Entries { file, count: 1, places, free };
        entries.grow()?;
        Ok(Self(Mutex::new(entries)))
    }

    /// `None` if it is damaged.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let (mut file, mut bytes) = (File::options().read(true).write(true).open(path)?, vec![]);
        file.read_to_end(&mut bytes)?;
        let Some(lines) = lines_in(&bytes) else { return Ok(None) };
        let (places, free) = Default::default();
        let mut entries = Entries { file, count: lines.len(), places, free };
        for (place, &line) in lines.iter().enumerate().skip(1) {
            match line {
                "" => entries.free.push(place),
                _ => drop(entries.places.insert(line.to_owned(), place)),
            }
        }
        Ok(Some(Self(Mutex::new(entries))))
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("a panic ends the process")
    }

    pub fn contains(&self, line: &str) -> bool {
        self.entries().places.contains_key(line)
    }

    /// What follows `prefix`, in each line that begins with it.
    pub fn after(&self, prefix: &str) -> Vec<String> {
        let entries = self.entries();
        let lines = entries.places.range(prefix.to_owned()..);
        lines.map_while(|(line, _)| Some(line.strip_prefix(prefix)?.to_owned())).collect()
    }

    /// Puts `new` in the place of `old`, in one step. That needs no room if there is an `old`.
    pub fn put(&self, old: Option<&str>, new: &str) -> io::Result<()> {
        let mut entries = self.entries();
        if entries.places.contains_key(new) {
            return Ok(());
        }
        let own = old.and_then(|old| entries.places.get(old).copied());
        if own.is_none() && entries.free.len() < SPARE_ENTRIES {
            entries.grow().or_else(|it| if entries.free.is_empty() { Err(it) } else { Ok(()) })?;
        }
        let place = own.or_else(|| entries.free.pop()).expect("there is room");
        entries.store(place, new)?;
        old.map(|old| entries.places.remove(old));
        entries.places.insert(new.to_owned(), place);
        Ok(())
    }

    pub fn remove(&self, line: &str) -> io::Result<()> {
        let mut entries = self.entries();
        let Some(&place) = entries.places.get(line) else { return Ok(()) };
        entries.store(place, "")?;
        entries.places.remove(line);
        entries.free.push(place);
        Ok(())
    }

    /// Those whose files must have some length.
    pub fn volumes(&self) -> Vec<VolumeId> {
        let lines = self.after(LENGTH);
        lines.iter().filter_map(|it| it.split('/').next()?.parse().ok()).map(VolumeId).collect()
    }

    pub fn length(&self, volume: VolumeId) -> usize {
        let found = self.after(&format!("{LENGTH}{}/", volume.0));
        found.first().and_then(|it| it.parse().ok()).unwrap_or(0)
    }

    pub fn record_length(&self, volume: VolumeId, length: usize) -> io::Result<()> {
        let [old, new] =
            [self.length(volume), length].map(|it| format!("{LENGTH}{}/{it}", volume.0));
        if length == 0 { self.remove(&old) } else { self.put(Some(&old), &new) }
    }
}
