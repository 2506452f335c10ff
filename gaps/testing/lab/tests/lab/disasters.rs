//! Each of the three disasters, at a small size.

use std::process::Command;

use anyhow::{Result, ensure};

fn disaster(arguments: &str) -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast-lab"));
    command.arg("disaster").args(arguments.split(' '));
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}

#[test]
fn a_cut_in_a_flush_storm() -> Result<()> {
    disaster("flush-storm --rounds 2")
}

#[test]
fn a_cut_during_compaction() -> Result<()> {
    disaster("compaction --rounds 2 --drive-size 64M")
}

#[test]
fn a_rack_cut_during_recovery() -> Result<()> {
    disaster("rack-cut --rounds 2")
}
