//! A short stretch of the campaign on each kind of drive.

use std::process::Command;

use anyhow::{Result, ensure};

use rustix::process::geteuid;

fn campaign(arguments: &str) -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast-lab"));
    command.args(["campaign", "--duration", "1h", "--volumes", "3", "--rate", "1000"]);
    command.args(arguments.split(' ')).args((!geteuid().is_root()).then_some("--no-partitions"));
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}

#[test]
fn on_simulated_drives() -> Result<()> {
    campaign("--seed 1 --rounds 20")
}

#[test]
fn on_the_real_drive_path() -> Result<()> {
    campaign("--seed 2 --rounds 12 --drive-kind cached --drives-per-server 1")
}
