//! One module for each command. Invariant: a command parses, calls a library and prints.

mod bench;
mod verify;

use std::path::Path;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Measure commit waits on any NBD server under open-loop load, checking every answer.
    Bench(bench::Args),
    /// Load NBD disks, record every answer, and judge the record against the five promises.
    Verify(verify::Verify),
}

impl Command {
    pub fn run(self, _cluster: Option<&Path>) -> anyhow::Result<()> {
        match self {
            Self::Bench(args) => bench::run(args),
            Self::Verify(verify) => verify.run(),
        }
    }
}
