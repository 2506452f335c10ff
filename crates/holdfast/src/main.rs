//! The `holdfast` command.
//!
//! Invariant: results go to stdout, progress and logs to stderr, and a failure exits non-zero with
//! a message that says what to do.

mod commands;
mod config;
mod listing;
mod units;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use tracing_subscriber::EnvFilter;

/// A clustered block store that serves replicated virtual disks.
#[derive(Parser)]
#[command(name = "holdfast", version)]
struct Cli {
    /// The cluster's file, as written by `holdfast local up` or `holdfast init`. [default: that of
    /// scripts/up in this clone, else /etc/holdfast/cluster.toml]
    #[arg(long, global = true, env = "HOLDFAST_CLUSTER", value_name = "FILE")]
    cluster: Option<std::path::PathBuf>,

    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let filter = EnvFilter::try_from_env("HOLDFAST_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .init();
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("holdfast: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> anyhow::Result<()> {
    let matches = config::parse(Cli::command(), std::env::args_os().collect())?;
    let cli = Cli::from_arg_matches(&matches)?;
    cli.command.run(cli.cluster.as_deref())
}
