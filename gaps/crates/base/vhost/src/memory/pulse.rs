//! The last way to tell that a guest runs, when it waits for the very requests that are held back.
//!
//! Invariant: a stopped guest's memory is written only by its devices, once or twice as they redial. So one
//! part of it must change many times in a row.

use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

const PART_BYTES: u64 = 256 << 20;
const READ_BYTES: usize = 256 << 10;
const CHANGES: usize = 5;
const PAUSE: Duration = Duration::from_millis(200);

/// Its thread ends soon after it is dropped.
pub struct Pulse(Arc<AtomicBool>);

impl Pulse {
    pub fn watch(regions: Vec<(Arc<File>, Range<u64>)>) -> io::Result<Self> {
        let beats = Arc::default();
        let result = Arc::downgrade(&beats);
        thread::Builder::new().name("pulse".into()).spawn(move || search(&regions, &result))?;
        Ok(Self(beats))
    }

    pub fn beats(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

fn search(regions: &[(Arc<File>, Range<u64>)], beats: &Weak<AtomicBool>) -> Option<()> {
    // A busy guest shows life sooner by its requests.
    let mut rest = PAUSE;
    loop {
        thread::sleep(rest);
        let began = Instant::now();
        for (file, bytes) in regions {
            for start in bytes.clone().step_by(PART_BYTES as usize) {
                let look = || {
                    beats
                        .upgrade()
                        .and_then(|_| hash(file, start..bytes.end.min(start + PART_BYTES)).ok())
                };
                let (mut last, mut changes) = (look()?, 0);
                while changes < CHANGES {
                    thread::sleep(PAUSE);
                    if std::mem::replace(&mut last, look()?) == last {
                        break;
                    }
                    changes += 1;
                }
                if changes == CHANGES {
                    return beats.upgrade().map(|it| it.store(true, Ordering::Relaxed));
                }
            }
        }
        rest = began.elapsed().min(10 * PAUSE);
    }
}

/// Through a mapping, reading a hole would fill it.
fn hash(file: &File, bytes: Range<u64>) -> io::Result<u64> {
    let (mut hasher, mut buffer) = (DefaultHasher::new(), vec![0; READ_BYTES]);
    for at in bytes.clone().step_by(READ_BYTES) {
        let part = &mut buffer[..(bytes.end - at).min(READ_BYTES as u64) as usize];
        file.read_exact_at(part, at)?;
        hasher.write(part);
    }
    Ok(hasher.finish())
}
