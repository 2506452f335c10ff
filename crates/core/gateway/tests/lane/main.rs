//! A lane against scripted primaries, which do only what a test tells them to.

mod attachment;
mod failover;
mod flushing;
mod identity;
mod layers;
mod moving;
mod ordering;
mod primary;
mod random;
mod restarts;
mod retaining;
mod rig;
mod sharing;
mod streams;
mod unaligned;
mod whole_writes;
