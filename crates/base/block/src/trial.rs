//! Switches for a trial.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static BITS: AtomicU64 = AtomicU64::new(0);
pub fn on(bit: u32) -> bool { BITS.load(Relaxed) >> bit & 1 == 1 }
pub fn watch() {
    std::thread::spawn(|| loop {
        if let Some(v) = std::fs::read_to_string("/tmp/reads-trial").ok().and_then(|it| it.trim().parse().ok()) { BITS.store(v, Relaxed) }
        std::thread::sleep(std::time::Duration::from_millis(100));
    });
}
