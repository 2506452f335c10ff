//! One module for each command. Invariant: a command parses, calls a library and prints.

use std::path::Path;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _cluster: Option<&Path>) -> anyhow::Result<()> {
        match self {}
    }
}
