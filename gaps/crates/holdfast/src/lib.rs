//! The `holdfast` command.
//!
//! Invariant: results go to stdout, progress and logs to stderr, and a failure exits non-zero with
//! a message that says what to do.

mod commands;
mod config;
pub mod listing;
pub mod units;

use std::ffi::OsString;
use std::io::IsTerminal;
use std::mem::ManuallyDrop;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, FromArgMatches, Parser, ValueEnum};
use holdfast_runtime::{HeldReloads, Log};
use tracing_subscriber::EnvFilter;

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} ({})", env!("CARGO_PKG_VERSION"), holdfast_runtime::own_build()));

/// A clustered block store that serves replicated virtual disks.
#[derive(Parser)]
#[command(name = "holdfast", version = VERSION.as_str())]
pub struct Cli {
    /// The cluster's file, as written by `holdfast local up` or `holdfast init`. [default: that of
    /// scripts/up in this clone, else /etc/holdfast/cluster.toml]
    #[arg(long, global = true, env = "HOLDFAST_CLUSTER", value_name = "FILE")]
    cluster: Option<std::path::PathBuf>,

    /// How logs are written to stderr. HOLDFAST_LOG chooses how much, such as `debug`.
    #[arg(long, global = true, env = "HOLDFAST_LOG_FORMAT", value_name = "FORMAT")]
    #[arg(value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,

    #[command(subcommand)]
    command: commands::Command,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object on each line.
    // Gives a log collector fields to search; neither gain nor cost was measured, and no reason for
    // the default is recorded. Choose it when a program reads the logs. No journal entry covers it;
    // see docs/operating/monitoring.md.
    Json,
}

impl Cli {
    /// Also reads any configuration file that the arguments name.
    pub fn read(arguments: Vec<OsString>) -> anyhow::Result<Self> {
        Ok(Self::from_arg_matches(&config::parse(Self::command(), arguments)?)?)
    }
}

pub fn main() -> ExitCode {
    let outcome = run().inspect_err(|error| Log::line(format_args!("holdfast: {error:#}")));
    Log::drain();
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run() -> anyhow::Result<()> {
    // A server or a gateway lets SIGHUP through once it catches it. If it cannot start, it says why.
    let held = ManuallyDrop::new(HeldReloads::new()?);
    holdfast_runtime::declare_commit(env!("HOLDFAST_COMMIT_NUMBER").parse()?);
    let cli = Cli::read(std::env::args_os().collect())?;
    match &cli.command {
        commands::Command::Server(_) => {}
        commands::Command::Gateway(args) if args.action.is_none() => {}
        _ => drop(ManuallyDrop::into_inner(held)),
    }
    start_logging(cli.log_format);
    cli.command.run(cli.cluster.as_deref())
}

/// Sends logs to stderr.
pub fn start_logging(format: LogFormat) {
    // HOLDFAST_LOG=debug adds detail; its cost was not measured. No reason for `info` is recorded,
    // but lines that are not read in time are dropped. Turn it up to trace a fault. No journal
    // entry covers it; see docs/operating/monitoring.md.
    let filter = EnvFilter::try_from_env("HOLDFAST_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Log);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}
