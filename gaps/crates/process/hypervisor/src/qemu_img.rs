//! Running `qemu-img`.
//!
//! It exits with 0 even if its last writes have failed, so each [`copy`] must be followed by [`are_same`].
//!
//! Invariant: while either runs, Ctrl-C ends only the child, so that the caller can clear up.

use std::io::{BufRead, BufReader, Read, Seek};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_default;
use signal_hook::iterator::Signals;

pub const MISSING: &str = "cannot run qemu-img; on Debian, install qemu-utils";

static SIGNALS_END_US: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub fn command<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = Command::new("qemu-img");
    command.args(arguments);
    command
}

pub fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().context(MISSING)?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

pub fn copy(command: &mut Command, progress: impl FnMut(f64)) -> Result<()> {
    let (status, message) = follow(command, progress)?;
    ensure!(status.success(), "the copy failed ({status}): {message}");
    Ok(())
}

/// Each disk is given by its options, which may refer to `object`.
pub fn are_same(disks: [&str; 2], object: Option<&str>, progress: impl FnMut(f64)) -> Result<bool> {
    let mut command = command(["compare", "-p", "--image-opts"]);
    command.args(object.into_iter().flat_map(|it| ["--object", it])).args(disks);
    let (status, message) = follow(&mut command, progress)?;
    match status.code() {
        Some(code @ (0 | 1)) => Ok(code == 0),
        _ => bail!("the copy could not be checked ({status}): {message}"),
    }
}

/// The command prints `(12.34/100%)\r` as it goes, and `progress` is given those percentages.
fn follow(command: &mut Command, mut progress: impl FnMut(f64)) -> Result<(ExitStatus, String)> {
    let mut errors = tempfile::tempfile()?;
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors.try_clone()?);
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    SIGNALS_END_US.store(false, Ordering::SeqCst);
    let mut child = command.spawn().context(MISSING)?;
    let reports = BufReader::new(child.stdout.take().expect("it was piped")).split(b'\r');
    let (pid, watching) = (Pid::from_child(&child), signals.handle());
    thread::scope(|scope| {
        scope.spawn(|| signals.forever().for_each(|_| _ = kill_process(pid, Signal::KILL)));
        reports.map_while(Result::ok).filter_map(|report| percent(&report)).for_each(&mut progress);
        watching.close();
    });
    SIGNALS_END_US.store(true, Ordering::SeqCst);
    for signal in [SIGINT, SIGTERM] {
        register_conditional_default(signal, SIGNALS_END_US.clone())?;
    }
    let status = child.wait()?;
    let mut message = String::new();
    errors.rewind()?;
    errors.read_to_string(&mut message)?;
    Ok((status, message.trim().to_owned()))
}

fn percent(report: &[u8]) -> Option<f64> {
    str::from_utf8(report).ok()?.trim().strip_prefix('(')?.strip_suffix("/100%)")?.parse().ok()
}

#[test]
fn progress_is_understood() {
    assert_eq!(percent(b"    (12.50/100%)"), Some(12.5));
    assert_eq!(percent(b"\n"), None);
}
