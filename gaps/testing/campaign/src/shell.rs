//! Running other programs.
//!
//! Invariant: no command is waited for without limit, and what is registered for cleaning up is
//! cleaned up even if this process is killed.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::eventually;

pub struct Finished {
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Runs a command to its end, whatever that is.
pub fn attempt(command: &mut Command) -> Result<Finished> {
    // Files, because a daemon that the command leaves behind would hold a pipe open.
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command.stdin(Stdio::null()).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
    let mut child = Running(spawn(command)?);
    let status = eventually(&format!("{command:?}"), || Ok(child.0.try_wait()?));
    let stderr = text(stderr)?;
    let code = status.with_context(|| format!("a command hung after saying: {stderr}"))?.code();
    Ok(Finished { code, stdout: text(stdout)?, stderr })
}

/// Runs a command that must succeed, and gives its output.
pub fn run(command: &mut Command) -> Result<String> {
    let Finished { code, stdout, stderr } = attempt(command)?;
    ensure!(code == Some(0), "{command:?} failed:\n{stdout}{stderr}");
    Ok(stdout)
}

/// Runs a shell script that stops at its first error. `arguments` become `$1`, `$2` and so on.
pub fn script<A: AsRef<OsStr>>(
    text: &str,
    arguments: impl IntoIterator<Item = A>,
) -> Result<String> {
    run(Command::new("sh").args(["-ec", text, "sh"]).args(arguments))
}

fn spawn(command: &mut Command) -> Result<Child> {
    let program = command.get_program().display().to_string();
    command
        .spawn()
        .with_context(|| format!("cannot run {program}; scripts/setup installs the tools"))
}

fn text(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// A child that is killed when this is dropped.
pub struct Running(Child);

impl Running {
    pub fn start(command: &mut Command) -> Result<Self> {
        spawn(command.stdin(Stdio::null())).map(Self)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn has_ended(&mut self) -> Result<bool> {
        Ok(self.0.try_wait()?.is_some())
    }

    /// `None` while it runs, or if a signal ended it.
    pub fn exit_code(&mut self) -> Result<Option<i32>> {
        Ok(self.0.try_wait()?.and_then(|status| status.code()))
    }

    /// Returns when all its threads have stopped.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP)?;
        waitpid(Some(Pid::from_child(&self.0)), WaitOptions::UNTRACED)?;
        Ok(())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A shell that waits for the end of a pipe from this process, and then runs a script. So the
/// script runs when this is dropped, and also when this process is interrupted or killed.
pub struct Cleanup(Child);

impl Cleanup {
    pub fn new<A: AsRef<OsStr>>(
        text: &str,
        arguments: impl IntoIterator<Item = A>,
    ) -> Result<Self> {
        let script = format!("read -r _; {text}");
        Self::hold(Command::new("sh").args(["-c", &script, "sh"]).args(arguments))
    }

    /// `command` must end when its input does.
    pub(crate) fn hold(command: &mut Command) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        spawn(command.process_group(0)).map(Self)
    }

    pub(crate) fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        // Waiting closes the pipe first. A failure here has nobody left to tell.
        let _ = self.0.wait();
    }
}
