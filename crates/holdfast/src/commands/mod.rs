//! One module for each command. Invariant: a command parses, calls a library and prints.

mod verify;

use std::path::Path;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Load NBD disks, record every answer, and judge the record against the five promises.
    Verify(verify::Verify),
}

impl Command {
    pub fn run(self, _cluster: Option<&Path>) -> anyhow::Result<()> {
        match self {
            Self::Verify(verify) => verify.run(),
        }
    }
}
