//! Invariant: all but the allocator is in the library, where the fuzzer can reach its parsers.

/// glibc's took a tenth of a busy shard's time, much of it on page-aligned buffers.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    if std::env::args().any(|it| it == "--poll") { holdfast_block::trial::start(); }
    holdfast::main()
}
