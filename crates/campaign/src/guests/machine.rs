//! A Linux guest under QEMU, and a shell in it. `crates/campaign/guest` is the other end.
//!
//! Invariant: QEMU ends when the [`Machine`] is dropped or this process dies, and no answer is
//! waited for without limit.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::shell::Running;
use crate::{Cluster, eventually};

/// The processor is emulated, so a guest needs more patience than anything else.
const LONGEST_COMMAND: Duration = Duration::from_secs(900);

/// The folder that `scripts/build-guest` fills.
#[derive(Clone, Debug)]
pub struct Image(PathBuf);

impl Image {
    /// Looks in the target folder that `program` was built in.
    pub fn beside(program: &Path) -> Result<Self> {
        let mut folders = program.ancestors().map(|folder| folder.join("guest"));
        let found = folders.find(|folder| folder.join("stamp").exists());
        found.map(Self).context("there is no guest to boot; scripts/setup builds one")
    }

    /// A raw disk that boots by itself, and then says that it is ready on its first serial port.
    pub fn bootable_disk(&self) -> PathBuf {
        self.0.join("boot.img")
    }
}

pub struct Machine {
    qemu: Running,
    shell: BufReader<UnixStream>,
}

impl Machine {
    /// `devices` are further arguments for QEMU.
    pub fn boot(image: &Image, cluster: &Cluster, devices: &[String]) -> Result<Self> {
        // A socket's path must be short, which the cluster's need not be.
        let sockets = tempfile::tempdir_in("/tmp")?;
        let socket = sockets.path().join("shell");
        let listener = UnixListener::bind(&socket)?;
        listener.set_nonblocking(true)?;
        let log = cluster.dir().join("logs/qemu.log");
        let port = |name: &str, path: PathBuf| {
            let path = path.to_string_lossy().replace(',', ",,");
            let file = format!("file,id={name},path={path},append=on");
            ["-chardev".into(), file, "-serial".into(), format!("chardev:{name}")]
        };

        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "qemu-system-x86_64"]);
        command.args("-accel tcg -M q35 -m 512 -nodefaults -display none -no-reboot".split(' '));
        command.arg("-kernel").arg(image.0.join("vmlinuz"));
        command.arg("-initrd").arg(image.0.join("initramfs"));
        // On a busy host the kernel's test of its timer fails for no fault of the timer's.
        command.args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"]);
        command.args(port("console", cluster.dir().join("logs/guest.log")));
        command.arg("-serial").arg(format!("unix:{}", socket.display()));
        command.args(port("outbox", Self::outbox(cluster))).args(devices);
        let mut qemu = Running::start(command.stderr(File::create(&log)?))?;

        let connection = eventually("QEMU to start", || {
            Ok(if qemu.has_ended()? { Some(None) } else { Some(Some(listener.accept()?.0)) })
        })?;
        let said = || format!("QEMU said: {}", fs::read_to_string(&log).unwrap_or_default());
        let stream = connection.with_context(said)?;
        stream.set_read_timeout(Some(LONGEST_COMMAND))?;
        let mut machine = Self { qemu, shell: BufReader::new(stream) };
        machine.answer().with_context(said).context("the guest did not boot")?;
        Ok(machine)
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

    fn answer(&mut self) -> Result<String> {
        let mut output = String::new();
        loop {
            let mut line = String::new();
            let length = self.shell.read_line(&mut line).with_context(|| output.clone())?;
            ensure!(length > 0, "the guest has stopped; see logs/guest.log. {output}");
            if let Some(status) = line.trim().strip_prefix("@done ") {
                ensure!(status == "0", "status {status}: {}", output.trim());
                return Ok(output.trim().into());
            }
            output.push_str(&line);
        }
    }
}
