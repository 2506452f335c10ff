//! A Linux guest under QEMU, and a shell in it. `testing/campaign/guest` is the other end.
//!
//! Invariant: QEMU ends when the [`Machine`] is dropped or this process dies, and no answer is
//! waited for without limit.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use super::{Database, Monitor, symptoms};
use crate::shell::Running;
use crate::{Cluster, eventually};

/// The processor is emulated, so a guest needs more patience than anything else.
const LONGEST_COMMAND: Duration = Duration::from_secs(900);
/// Meanwhile, QEMU is asked this often whether it still has the guest.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const QEMU_LOG: &str = "logs/qemu.log";

/// The folder that `scripts/build-guest` fills.
#[derive(Clone, Debug)]
pub struct Image {
    folder: PathBuf,
    pub(super) database: &'static Database,
}

impl Image {
    /// Looks in the target folder that `program` was built in.
    pub fn beside(program: &Path) -> Result<Self> {
        Self::having(&Database::POSTGRESQL, program)
    }

    /// The same, with any database.
    pub fn having(database: &'static Database, program: &Path) -> Result<Self> {
        let mut folders = program.ancestors().map(|folder| folder.join(database.folder));
        let found = folders.find(|folder| folder.join("stamp").exists());
        let advice = || format!("there is no guest to boot; {} builds one", database.builder);
        Ok(Self { folder: found.with_context(advice)?, database })
    }

    pub fn kernel_and_initramfs(&self) -> [PathBuf; 2] {
        ["vmlinuz", "initramfs"].map(|name| self.folder.join(name))
    }

    /// A raw disk that boots by itself, and then says that it is ready on its first serial port.
    pub fn bootable_disk(&self) -> PathBuf {
        self.folder.join("boot.img")
    }
}

pub struct Machine {
    qemu: Running,
    shell: BufReader<UnixStream>,
    monitor: Monitor,
    sockets: TempDir,
    console: PathBuf,
}

impl Machine {
    /// `devices` are further arguments for QEMU.
    pub fn boot(image: &Image, cluster: &Cluster, devices: &[String]) -> Result<Self> {
        let mut machine = Self::start(image, cluster, devices)?;
        machine.answer().with_context(|| qemu_said(cluster)).context("the guest did not boot")?;
        Ok(machine)
    }

    /// Gives a machine that waits for a guest, and the address to migrate one to.
    pub fn receive(image: &Image, cluster: &Cluster, devices: &[String]) -> Result<(Self, String)> {
        let mut machine = Self::start(
            image,
            cluster,
            &[devices, &["-incoming".into(), "defer".into()]].concat(),
        )?;
        let uri = format!("unix:{}", machine.sockets.path().join("incoming").display());
        machine.monitor.call("migrate-incoming", json!({"uri": uri}))?;
        Ok((machine, uri))
    }

    fn start(image: &Image, cluster: &Cluster, devices: &[String]) -> Result<Self> {
        // A socket's path must be short, which the cluster's need not be.
        let sockets = tempfile::tempdir_in("/tmp")?;
        let [shell, monitor] = ["shell", "monitor"].map(|name| sockets.path().join(name));
        let listeners = [UnixListener::bind(&shell)?, UnixListener::bind(&monitor)?];
        let log = File::options().create(true).append(true).open(cluster.dir().join(QEMU_LOG))?;
        let port = |name: &str, path: PathBuf| {
            let path = path.to_string_lossy().replace(',', ",,");
            let file = format!("file,id={name},path={path},append=on");
            ["-chardev".into(), file, "-serial".into(), format!("chardev:{name}")]
        };

        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "qemu-system-x86_64"]);
        command.args("-accel tcg -M q35 -m 512 -nodefaults -display none -no-reboot".split(' '));
        // Without room for a second processor, QEMU leaves out the guest's memory barriers, and a
        // disk's interrupt can be lost; see journal/bugs/emulated-guest-misses-an-interrupt.md.
        command.args(["-smp", "1,maxcpus=2"]);
        let [kernel, initramfs] = image.kernel_and_initramfs();
        command.arg("-kernel").arg(kernel).arg("-initrd").arg(initramfs);
        // On a busy host the kernel's test of its timer fails for no fault of the timer's.
        // Were it to clear a page before reading into it, a migration would send that again anyway.
        command.args([
            "-append",
            "console=ttyS0 quiet panic=-1 no_timer_check sysrq_always_enabled init_on_alloc=0",
        ]);
        let console = cluster.dir().join("logs/guest.log");
        command.args(port("console", console.clone()));
        command.arg("-serial").arg(format!("unix:{}", shell.display()));
        command.arg("-qmp").arg(format!("unix:{}", monitor.display()));
        command.args(port("outbox", Self::outbox(cluster))).args(devices);
        let mut qemu = Running::start(command.stderr(log))?;

        let [shell, monitor] = listeners.map(|listener| {
            listener.set_nonblocking(true)?;
            let connection = eventually("QEMU to start", || {
                Ok(if qemu.has_ended()? { Some(None) } else { Some(Some(listener.accept()?.0)) })
            });
            connection?.with_context(|| qemu_said(cluster))
        });
        let (shell, monitor) =
            (shell?, Monitor::open(monitor?).with_context(|| qemu_said(cluster))?);
        shell.set_read_timeout(Some(LOOK_EVERY))?;
        Ok(Self { qemu, shell: BufReader::new(shell), monitor, sockets, console })
    }

    pub fn monitor(&mut self) -> &mut Monitor {
        &mut self.monitor
    }

    /// As QEMU names it, such as `paused`.
    pub fn await_status(&mut self, status: &str) -> Result<()> {
        eventually(&format!("the guest to be {status}"), || {
            Ok((self.monitor.call("query-status", json!({}))?["status"] == status).then_some(()))
        })
    }

    /// Sends the beginning of the next command.
    pub fn type_ahead(&mut self, text: &str) -> Result<()> {
        Ok(self.shell.get_mut().write_all(text.as_bytes())?)
    }

    /// Has QEMU close its disks in good order, as a migration's source does.
    pub fn quit(&mut self) -> Result<()> {
        self.monitor.send("quit", json!({}))?;
        eventually("QEMU to end", || Ok(self.qemu.has_ended()?.then_some(())))
    }

    /// The file that collects what this cluster's guests write to their third serial port.
    pub fn outbox(cluster: &Cluster) -> PathBuf {
        cluster.dir().join("outbox")
    }

    /// Runs one line of shell that must succeed, and gives its output.
    pub fn run(&mut self, command: &str) -> Result<String> {
        writeln!(self.shell.get_mut(), "{command}")?;
        self.answer().with_context(|| format!("in the guest, `{command}` failed"))
    }

    /// As a power cut would. Once this returns, nothing more reaches the outbox.
    pub fn kill(&mut self) -> Result<()> {
        self.qemu.signal(Signal::KILL)?;
        eventually("QEMU to end", || Ok(self.qemu.has_ended()?.then_some(())))
    }

    pub fn symptoms(&mut self) -> String {
        symptoms(|command, arguments| self.monitor.call(command, arguments), &self.console)
    }

    /// It is empty if QEMU has ended.
    fn next_line(&mut self) -> Result<String> {
        let (began, mut line) = (Instant::now(), Vec::new());
        while let Err(error) = self.shell.read_until(b'\n', &mut line) {
            ensure!(error.kind() == ErrorKind::WouldBlock, error);
            ensure!(began.elapsed() < LONGEST_COMMAND, "no answer came in {LONGEST_COMMAND:?}");
            let state = self.monitor.call("query-status", json!({})).unwrap_or_default();
            ensure!(state["status"] != "postmigrate", "the guest has migrated away");
        }
        Ok(String::from_utf8_lossy(&line).into_owned())
    }

    fn answer(&mut self) -> Result<String> {
        let mut output = String::new();
        loop {
            let line =
                self.next_line().with_context(|| format!("{output}\n{}", self.symptoms()))?;
            ensure!(!line.is_empty(), "the guest has stopped; see logs/guest.log. {output}");
            if let Some(status) = line.trim().strip_prefix("@done ") {
                ensure!(status == "0", "status {status}: {}", output.trim());
                return Ok(output.trim().into());
            }
            output.push_str(&line);
        }
    }
}

fn qemu_said(cluster: &Cluster) -> String {
    format!("QEMU said: {}", fs::read_to_string(cluster.dir().join(QEMU_LOG)).unwrap_or_default())
}
