//! QEMU's machine protocol, QMP: one line of JSON each way.
//!
//! Invariant: an answer is matched to its command by number, so one that nobody waited for is
//! passed over.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};

use crate::PATIENCE;

pub struct Monitor {
    stream: BufReader<UnixStream>,
    last_id: u64,
}

impl Monitor {
    pub(super) fn open(stream: UnixStream) -> Result<Self> {
        stream.set_read_timeout(Some(PATIENCE))?;
        let mut monitor = Self { stream: BufReader::new(stream), last_id: 0 };
        monitor.call("qmp_capabilities", json!({}))?;
        Ok(monitor)
    }

    /// Does not wait for the answer, which a command that touches a stalled disk may be slow to give.
    pub fn send(&mut self, command: &str, arguments: Value) -> Result<()> {
        self.last_id += 1;
        let line = json!({"execute": command, "arguments": arguments, "id": self.last_id});
        Ok(self.stream.get_mut().write_all(format!("{line}\n").as_bytes())?)
    }

    pub fn call(&mut self, command: &str, arguments: Value) -> Result<Value> {
        self.send(command, arguments)?;
        loop {
            let mut line = String::new();
            ensure!(self.stream.read_line(&mut line)? > 0, "QEMU has ended; see logs/qemu.log");
            let mut said: Value = serde_json::from_str(&line)?;
            if let Some(error) = said.get("error") {
                bail!("QEMU refused `{command}`: {}", error["desc"]);
            } else if said["id"] == self.last_id {
                return Ok(said["return"].take());
            }
        }
    }
}
