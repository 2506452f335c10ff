//! Real QEMU processes with no operating system, whose disks are used through their monitors.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use holdfast_campaign::{Cluster, eventually};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::support;

/// The memory that a vhost-user disk needs. Any other disk can do with it too.
const MACHINE: &str =
    "-machine pc,memory-backend=m -object memory-backend-memfd,id=m,size=32M,share=on -m 32";
pub const INCOMING: &str = "-incoming defer";
pub const FRONTENDS: [&str; 2] = ["", "--vhost-user"];

/// It is killed when this is dropped.
pub struct Qemu {
    process: Child,
    output: BufReader<ChildStdout>,
    /// What the monitor calls its disk.
    disk: &'static str,
}

/// What `qemu-args` prints for the volume `disk` on that gateway's host.
pub fn arguments(cluster: &Cluster, gateway: usize, options: &str) -> Result<String> {
    cluster.run(&format!("volume qemu-args disk --gateway gateway{gateway} {options}"))
}

/// The id of the attachment that `disk` has at that gateway.
pub fn attachment_at(cluster: &Cluster, gateway: usize) -> Result<String> {
    let shown = support::json(cluster, "volume show disk")?;
    let is_there = |it: &&Value| it["gateway"] == format!("gateway{gateway}");
    let own = shown["attachments"].as_array().into_iter().flatten().find(is_there);
    Ok(own.and_then(|it| it["id"].as_str()).with_context(|| format!("none in {shown}"))?.into())
}

pub fn await_holder(cluster: &Cluster, gateway: usize) -> Result<()> {
    let holder = || anyhow::Ok(support::json(cluster, "volume show disk")?["gateway"].take());
    eventually(
        "the volume to move",
        || Ok((holder()? == format!("gateway{gateway}")).then_some(())),
    )
}

/// The QEMU must have been refused with a remedy. Over vhost-user only the gateway's log can have it.
pub fn expect_refusal(
    cluster: &Cluster,
    gateway: usize,
    start: impl FnOnce() -> Result<Qemu>,
    remedy: &str,
) -> Result<()> {
    let log = cluster.dir().join(format!("logs/gateway{gateway}.log"));
    let logged = fs::metadata(&log)?.len() as usize;
    let said = format!("{:#}", start().err().context("QEMU has started")?);
    if !said.contains("vhost") {
        ensure!(said.contains(remedy), "`{remedy}` is not in: {said}");
        return Ok(());
    }
    eventually(&format!("the gateway to log `{remedy}`"), || {
        Ok(fs::read_to_string(&log)?[logged..].contains(remedy).then_some(()))
    })
}

impl Qemu {
    /// With no machine. Its disk, if it has one, is a drive called `d`.
    pub fn start(arguments: &[&str]) -> Result<Self> {
        let complaints = NamedTempFile::new()?;
        let mut process = Command::new("qemu-system-x86_64")
            .args("-machine none -display none -nodefaults -qmp stdio".split(' '))
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(complaints.reopen()?)
            .spawn()?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut qemu = Self { process, output, disk: "d" };
        // The first answer can come before its devices have been made.
        let started = qemu.execute(&json!({"execute": "qmp_capabilities"}));
        let started = started.and_then(|_| qemu.monitor("info status"));
        started.with_context(|| fs::read_to_string(&complaints).unwrap_or_default())?;
        Ok(qemu)
    }

    /// With a machine, and the disk that `qemu-args` has printed.
    pub fn with(disk: &str, more: &str) -> Result<Self> {
        let line = format!("{MACHINE} {disk} {more}");
        let mut qemu = Self::start(&Vec::from_iter(line.split_whitespace()))?;
        qemu.disk = "-d vda/virtio-backend";
        Ok(qemu)
    }

    /// With `disk` over NBD, on that gateway's host.
    pub fn at(cluster: &Cluster, gateway: usize, more: &str) -> Result<Self> {
        Self::with(&arguments(cluster, gateway, "")?, more)
    }

    /// Returns all that it printed, up to its answer.
    fn execute(&mut self, command: &Value) -> Result<String> {
        writeln!(self.process.stdin.as_mut().expect("it is piped"), "{command}")?;
        let mut printed = String::new();
        while !printed.contains(r#"{"return""#) {
            if self.output.read_line(&mut printed)? == 0 || printed.contains(r#"{"error""#) {
                bail!("{command} failed: {printed}");
            }
        }
        Ok(printed)
    }

    pub fn monitor(&mut self, line: &str) -> Result<String> {
        let arguments = json!({"command-line": line});
        self.execute(&json!({"execute": "human-monitor-command", "arguments": arguments}))
    }

    /// Whether a command of `qemu-io` on the first block succeeds.
    pub fn can(&mut self, command: &str) -> Result<bool> {
        let printed = self.monitor(&format!(r#"qemu-io {} "{command} 0 4k""#, self.disk))?;
        ensure!(printed.contains("4096/4096") || printed.contains("failed"), "it says: {printed}");
        Ok(!printed.contains("failed"))
    }

    pub fn fill(&mut self, byte: u8) -> Result<()> {
        ensure!(self.can(&format!("write -f -P {byte}"))?, "a guest cannot write {byte}");
        Ok(())
    }

    pub fn expect(&mut self, byte: u8) -> Result<()> {
        ensure!(self.can(&format!("read -P {byte}"))?, "a guest cannot read {byte}");
        Ok(())
    }

    pub fn expect_errors(&mut self) -> Result<()> {
        let can = [self.can("read")?, self.can("write -f -P 99")?];
        ensure!(can == [false; 2], "a stale guest can read, or write: {can:?}");
        Ok(())
    }

    /// `destination` was started with [`INCOMING`].
    pub fn migrate_to(&mut self, destination: &mut Self) -> Result<()> {
        let folder = tempfile::tempdir_in("/tmp")?;
        let address = format!("unix:{}/way", folder.path().display());
        destination.monitor(&format!("migrate_incoming {address}"))?;
        self.monitor(&format!("migrate {address}"))?;
        eventually("the guest to arrive", || {
            let has_left = self.monitor("info migrate")?.contains("completed");
            Ok((has_left && destination.monitor("info status")?.contains("running")).then_some(()))
        })
    }

    /// It closes its disks in good order.
    pub fn quit(mut self) -> Result<()> {
        // It may end before it answers.
        _ = self.execute(&json!({"execute": "quit"}));
        eventually("QEMU to end", || Ok(self.process.try_wait()?)).map(drop)
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
