//! The `holdfast` command.
//!
//! Invariant: results go to stdout, progress and logs to stderr, and a failure exits non-zero with
//! a message that says what to do.

mod commands;
mod units;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// A clustered block store that serves replicated virtual disks.
#[derive(Parser)]
#[command(name = "holdfast", version)]
struct Cli {
    /// The cluster's file, as written by `holdfast local up`.
    #[arg(long, global = true, env = "HOLDFAST_CLUSTER", value_name = "FILE")]
    cluster: Option<std::path::PathBuf>,

    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let filter = EnvFilter::try_from_env("HOLDFAST_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .init();
    match cli.command.run(cli.cluster.as_deref()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("holdfast: {error:#}");
            ExitCode::FAILURE
        }
    }
}
