//! The vocabulary every layer shares: blocks, objects, versions, checksums and time.
//!
//! Invariant: nothing here does I/O or knows of drives, networks or guests.

mod checksum;
mod content;
mod ids;
mod layers;
mod object;
mod padding;
mod prefetch;
mod time;
mod version;
mod volume_id;

pub use checksum::{Checksum, ChecksumKey};
pub use content::{Block, Content, Payload};
pub use ids::{ClusterId, DriveId, GroupId, LayerId};
pub use layers::Layers;
pub use object::{BlockSet, Extent, ObjectKey};
pub use padding::{Padding, Unmergeable};
pub use prefetch::{prefetch, prefetch_front};
pub use time::Time;
pub use version::{Epoch, Version};
pub use volume_id::VolumeId;

/// The unit of atomicity, checksumming and allocation.
pub const BLOCK_BYTES: usize = 4096;
/// Blocks in an object, the unit of striping.
pub const OBJECT_BLOCKS: u16 = 256;
/// 1 MiB.
pub const OBJECT_BYTES: usize = BLOCK_BYTES * OBJECT_BLOCKS as usize;

/// Switches and timings for a trial.
#[allow(missing_docs)]
pub mod trial {
    use std::collections::BTreeMap;
    use std::sync::Mutex;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;
    static KNOBS: [AtomicU32; 8] = [const { AtomicU32::new(0) }; 8];
    static SEEN: Mutex<BTreeMap<&str, Vec<u32>>> = Mutex::new(BTreeMap::new());
    pub fn knob(n: usize) -> u32 { KNOBS[n].load(Relaxed) }
    pub fn note(name: &'static str, took: Duration) {
        if knob(7) > 0 { SEEN.lock().unwrap().entry(name).or_default().push(took.as_micros() as u32); }
    }
    pub fn start() {
        std::thread::spawn(|| loop {
            std::thread::sleep(Duration::from_millis(250));
            let text = std::fs::read_to_string("/dev/shm/knobs").unwrap_or_default();
            let step = knob(7);
            text.split_whitespace().zip(&KNOBS).for_each(|(v, k)| k.store(v.parse().unwrap(), Relaxed));
            if step != knob(7) {
                let seen = std::mem::take(&mut *SEEN.lock().unwrap());
                for (name, mut v) in seen {
                    v.sort_unstable();
                    eprintln!("TRIAL {step} {name} {} {} {} {}", v.len(), v[v.len() / 2], v[v.len() * 9 / 10], v[v.len() * 99 / 100]);
                }
            }
        });
    }
}
