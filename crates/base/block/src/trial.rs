//! TRIAL: switches and counters in a file that all processes map. scripts/trial flips and reads them.
#![allow(unsafe_code, clippy::all)]
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering::Relaxed};

static OWN: [AtomicU64; 64 * 256] = [const { AtomicU64::new(0) }; _];
static BASE: AtomicPtr<AtomicU64> = AtomicPtr::new(OWN.as_ptr().cast_mut());
thread_local!(static ROW: std::cell::Cell<usize> = const { std::cell::Cell::new(255) });
unsafe extern "C" {
    fn mmap(a: usize, n: usize, p: i32, f: i32, fd: i32, o: i64) -> *mut AtomicU64;
}
pub fn start() {
    let Ok(path) = std::env::var("TRIAL") else { return };
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    BASE.store(unsafe { mmap(0, 8 * 64 * 256, 3, 1, file.as_raw_fd(), 0) }, Relaxed);
}
#[inline]
fn at(index: usize) -> &'static AtomicU64 {
    unsafe { &*BASE.load(Relaxed).add(index) }
}
pub fn enrol() {
    ROW.set(1 + at(63).fetch_add(1, Relaxed) as usize % 250);
    at(ROW.get() * 64 + 63).store(std::process::id().into(), Relaxed);
}
#[inline]
pub fn get(index: usize) -> u64 {
    at(index).load(Relaxed)
}
#[inline]
pub fn on(index: usize) -> bool {
    get(index) != 0
}
#[inline]
pub fn add(index: usize, amount: u64) {
    let it = at(ROW.get() * 64 + index);
    it.store(it.load(Relaxed) + amount, Relaxed);
}
#[inline]
pub fn pop<T>(queue: &mut std::collections::VecDeque<T>) -> Option<T> {
    if queue.is_empty() && on(1) {
        queue.clear();
    }
    queue.pop_front()
}
/// Counts its life if that is long.
pub struct Long(usize, std::time::Instant);
pub fn long(index: usize) -> Long {
    Long(index, std::time::Instant::now())
}
impl Drop for Long {
    fn drop(&mut self) {
        let took = self.1.elapsed().as_nanos() as u64;
        if took > 80_000 {
            add(self.0, took);
        }
    }
}
