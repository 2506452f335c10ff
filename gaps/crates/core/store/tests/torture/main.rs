//! The store against its promises, on the simulated drive, through its public interface alone.
//!
//! Invariant: every run follows from one seed. A failure prints it, and `HOLDFAST_SEEDS=N` replays
//! it; `HOLDFAST_SEEDS=A..B` runs other seeds, or more of them.

mod batching;
mod budgets;
mod campaign;
mod layers;
mod model;
mod reopening;
mod rig;
mod undo;
mod unreadable;
mod workload;

mod bad_drives;
mod bad_input;
mod damage;
mod discards;
mod dropped;
mod edges;
mod every_crash;
mod first_format;
mod full_drive;
mod fuzz;
mod golden;
mod index;
mod owners;
mod pacing;
mod power_cuts;
mod seals;
mod shadows;
mod tails;
