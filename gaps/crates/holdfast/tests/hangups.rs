//! Only a server or a gateway takes SIGHUP as a request to reload. It ends any other command.

use std::fs::File;
use std::process::Command;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Pid, Signal, kill_process};

/// The file is a pipe, so the signal comes while the command is reading it.
#[test]
fn sighup_ends_a_gateways_subcommand() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let file = folder.path().join("cluster.toml");
    mkfifoat(CWD, &file, Mode::RWXU)?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast"));
    let mut process = command.args(["gateway", "list", "--cluster"]).arg(&file).spawn()?;
    let pipe = File::create(&file)?;
    kill_process(Pid::from_child(&process), Signal::HUP)?;
    drop(pipe);
    assert_eq!(process.wait()?.code(), None, "the signal did not end it");
    Ok(())
}
