//! What the fuzzer feeds to each part that reads untrusted bytes. testing/README.md is the guide.
//!
//! Invariant: a target panics, hangs or runs out of memory only if the code under it is wrong. Each
//! makes checksums and signatures right by itself, since no fuzzer can guess them.

mod backup;
mod calls;
mod catalog;
mod cluster;
mod config;
mod disk;
mod edit;
mod frames;
mod gateway;
mod image;
mod nbd;
#[cfg(test)]
mod peers;
mod records;
mod stream;
mod text;
mod vhost;

use std::alloc::System;

/// A process that asks for more aborts.
const MEMORY_BYTES: usize = 512 << 20;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, MEMORY_BYTES);

pub type Target = fn(&[u8]);

pub fn target(name: &str) -> Option<Target> {
    Some(match name {
        "nbd" => nbd::run,
        "vhost" => vhost::run,
        "frames" => frames::run,
        "gateway" => gateway::run,
        "disk" => disk::run,
        "config" => config::run,
        "catalog" => catalog::run,
        "backup" => backup::run,
        "stream" => stream::run,
        "image" => image::run,
        "records" => records::run,
        "calls" => calls::run,
        "text" => text::run,
        _ => return None,
    })
}
