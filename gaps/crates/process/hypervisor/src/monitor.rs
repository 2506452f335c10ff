//! Telling a running QEMU that one of its NBD disks has grown.
//!
//! Invariant: it changes nothing until it has found the disk, so a mistaken name disturbs no guest.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_map::AttachmentId;
use holdfast_nbd::client::Uri;
use serde_json::{Value, json};

pub enum Monitor {
    /// The name of a domain.
    Libvirt(String),
    Qmp(BufReader<UnixStream>),
}

pub struct RunningDisk {
    monitor: Monitor,
    device: String,
    node: String,
    /// Of an encrypted disk, whose guest does not see it.
    header_bytes: u64,
}

impl Monitor {
    pub fn at(socket: &Path, timeout: Duration) -> Result<Self> {
        let connect = || {
            let stream = UnixStream::connect(socket)?;
            stream.set_read_timeout(Some(timeout))?;
            let mut monitor = Self::Qmp(BufReader::new(stream));
            monitor.execute("qmp_capabilities", json!({})).map(|_| monitor)
        };
        connect().with_context(|| format!("{} is not a free QMP socket", socket.display()))
    }

    pub fn disk_of(mut self, volume: &str) -> Result<RunningDisk> {
        let disks = self.execute("query-block", json!({}))?;
        let found = disks.as_array().into_iter().flatten().find_map(|disk| {
            let top = &disk["inserted"];
            let header = top["image"]["format-specific"]["data"]["payload-offset"].as_u64();
            let facts = (disk["qdev"].as_str()?, top["node-name"].as_str()?, header.unwrap_or(0));
            (AttachmentId::split(&export_in(top["file"].as_str()?)?).0 == volume).then_some(facts)
        });
        let (device, node, header_bytes) = found.with_context(|| {
            format!("that guest has no NBD disk on {volume}. A vhost-user disk needs only a plain resize")
        })?;
        Ok(RunningDisk { monitor: self, device: device.into(), node: node.into(), header_bytes })
    }

    fn execute(&mut self, name: &str, arguments: Value) -> Result<Value> {
        let command = json!({"execute": name, "arguments": arguments}).to_string();
        let mut answer: Value = match self {
            Self::Libvirt(domain) => {
                let arguments = ["qemu-monitor-command", "--domain", domain, &command];
                let output =
                    Command::new("virsh").args(arguments).output().context("cannot run virsh")?;
                ensure!(
                    output.status.success(),
                    "virsh: {}",
                    String::from_utf8_lossy(&output.stderr).trim()
                );
                serde_json::from_slice(&output.stdout)?
            }
            Self::Qmp(stream) => {
                writeln!(stream.get_mut(), "{command}")?;
                let mut messages =
                    stream.lines().map(|line| anyhow::Ok(serde_json::from_str::<Value>(&line?)?));
                let is_news = |it: &Value| it.get("event").or(it.get("QMP")).is_some();
                messages
                    .find(|it| !it.as_ref().is_ok_and(is_news))
                    .context("QEMU has hung up")??
            }
        };
        if let Some(why) = answer["error"]["desc"].as_str() {
            bail!("QEMU refuses {name}: {why}");
        }
        Ok(answer["return"].take())
    }
}

/// QEMU names a disk by a URI, or by JSON if a URI cannot say it all.
fn export_in(name: &str) -> Option<String> {
    let Some(options) = name.strip_prefix("json:") else {
        return Some(name.parse::<Uri>().ok()?.export);
    };
    Some(serde_json::from_str::<Value>(options).ok()?["file"]["export"].as_str()?.into())
}

impl RunningDisk {
    /// The gateway must have been asked to close the disk's connection. QEMU connects again only for a request.
    pub fn grow(mut self, size_bytes: u64, timeout: Duration) -> Result<()> {
        let (began, read) =
            (Instant::now(), format!(r#"qemu-io -d {} "read -q 0 512""#, self.device));
        let size = size_bytes - self.header_bytes;
        let was_running = self.status()? == "running";
        loop {
            self.monitor.execute("human-monitor-command", json!({"command-line": read}))?;
            match self
                .monitor
                .execute("block_resize", json!({"node-name": self.node, "size": size}))
            {
                Err(_) if began.elapsed() < timeout => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                outcome => {
                    // A request that meets the closed connection pauses a guest that has no `reconnect-delay`.
                    if was_running && self.status()? == "io-error" {
                        self.monitor.execute("cont", json!({}))?;
                    }
                    return outcome.map(drop);
                }
            }
        }
    }

    fn status(&mut self) -> Result<Value> {
        Ok(self.monitor.execute("query-status", json!({}))?["status"].take())
    }
}
