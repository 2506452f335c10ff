//! What the program says of itself. Invariant: all of it comes from the code that it describes.

use std::path::Path;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::listing::{print, print_json, print_table};
use crate::{Cli, config};

fn command() -> clap::Command {
    config::with_config_flag(Cli::command()).disable_help_subcommand(true)
}

pub fn completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command(), "holdfast", &mut script);
    print(&String::from_utf8(script)?)
}

pub fn manual(dir: &Path) -> Result<()> {
    let write =
        std::fs::create_dir_all(dir).and_then(|()| clap_mangen::generate_to(command(), dir));
    write.with_context(|| format!("cannot write to {}", dir.display()))
}

pub fn openapi() -> Result<()> {
    print_json(&holdfast_runtime::manager::openapi_document())
}

pub fn formats() -> Result<()> {
    let formats: [(_, u64); 8] = [
        ("drive", holdfast_store::FORMAT_VERSION.into()),
        ("copy-metadata", holdfast_replica::METADATA_FORMAT.into()),
        ("catalog", holdfast_replica::CATALOG_FORMAT.into()),
        ("wire", holdfast_wire::PROTOCOL_VERSION.into()),
        ("map", holdfast_manager::MAP_FORMAT.into()),
        ("retained-writes", holdfast_gateway::RETENTION_FORMAT.into()),
        ("guest-notes", holdfast_runtime::gateway::NOTES_FORMAT.into()),
        ("backup", holdfast_backup::FORMAT.newest().into()),
    ];
    print_table(formats.map(|(name, version)| [name.to_owned(), version.to_string()]))
}
