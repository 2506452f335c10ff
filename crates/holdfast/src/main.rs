//! TRIAL: either allocator, by a switch.
#![allow(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;
use tikv_jemallocator::Jemalloc;

struct Either;
unsafe impl GlobalAlloc for Either {
    unsafe fn alloc(&self, l: Layout) -> *mut u8 {
        unsafe { if holdfast_block::trial::on(0) { Jemalloc.alloc(l) } else { MiMalloc.alloc(l) } }
    }
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 {
        unsafe {
            if holdfast_block::trial::on(0) {
                Jemalloc.alloc_zeroed(l)
            } else {
                MiMalloc.alloc_zeroed(l)
            }
        }
    }
    unsafe fn dealloc(&self, p: *mut u8, l: Layout) {
        unsafe { if p.addr() >> 46 != 0 { Jemalloc.dealloc(p, l) } else { MiMalloc.dealloc(p, l) } }
    }
    unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 {
        unsafe {
            if p.addr() >> 46 != 0 { Jemalloc.realloc(p, l, n) } else { MiMalloc.realloc(p, l, n) }
        }
    }
}
#[global_allocator]
static ALLOCATOR: Either = Either;

fn main() -> std::process::ExitCode {
    holdfast_block::trial::start();
    holdfast::main()
}
