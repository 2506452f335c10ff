//! What tells a guest that waits for its disk from one that has hung by itself.
//!
//! Invariant: it only looks, and a question that fails keeps no other from being asked.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::{eventually, shell};

/// Sends QEMU a QMP command with its arguments, and gives what it returns.
pub(super) trait Ask: FnMut(&str, Value) -> Result<Value> {}
impl<F: FnMut(&str, Value) -> Result<Value>> Ask for F {}

/// `console` is the file that the guest's first serial port goes to.
pub(super) fn symptoms(mut ask: impl Ask, console: &Path) -> String {
    let mut text = String::new();
    let mut note = |what: &str, found: Result<String>| {
        text += &format!("{what}: {}\n", found.unwrap_or_else(|error| format!("{error:#}")));
    };
    for query in ["query-status", "query-blockstats"] {
        note(query, ask(query, json!({})).map(|it| it.to_string()));
    }
    // Twice, to show whether anything moves.
    for _ in 0..2 {
        note("processor", processor(&mut ask));
        note("rings", rings(&mut ask));
        sleep(Duration::from_secs(1));
    }
    note("blocked tasks", blocked_tasks(&mut ask, console));
    text
}

/// The same of a libvirt domain. `virsh` gives that command, connected to the domain's host.
pub fn domain_symptoms(virsh: impl Fn() -> Command, domain: &str, console: &Path) -> String {
    let ask = |command: &str, arguments| {
        let line = json!({"execute": command, "arguments": arguments}).to_string();
        let said = shell::run(virsh().args(["qemu-monitor-command", domain, &line]))?;
        let answer = serde_json::from_str::<Value>(&said)?.get_mut("return").map(Value::take);
        answer.with_context(|| format!("QEMU said {said}"))
    };
    symptoms(ask, console)
}

fn ask_as_a_human(ask: &mut impl Ask, line: &str) -> Result<String> {
    let answer = ask("human-monitor-command", json!({"command-line": line}))?;
    Ok(answer.as_str().unwrap_or_default().to_owned())
}

/// Where it is, and whether it is halted.
fn processor(ask: &mut impl Ask) -> Result<String> {
    let registers = ask_as_a_human(ask, "info registers")?;
    Ok(registers.lines().find(|line| line.contains("HLT=")).unwrap_or(&registers).to_owned())
}

/// Of each disk's first queue, from the guest's memory. If fewer are answered than offered, either the
/// disk has the rest or a kick was lost. If `interrupt after` lags behind the answers, an interrupt was.
fn rings(ask: &mut impl Ask) -> Result<String> {
    let (devices, mut text) = (ask("x-query-virtio", json!({}))?, String::new());
    for disk in devices.as_array().into_iter().flatten().filter(|it| it["name"] == "virtio-blk") {
        let queue = json!({"path": disk["path"], "queue": 0});
        // In this order, because the second question would stop a ring that vhost-user runs.
        let (place, keys) = match ask("x-query-virtio-vhost-queue-status", queue.clone()) {
            Ok(place) => (place, ["num", "avail-phys", "used-phys"]),
            Err(_) => (
                ask("x-query-virtio-queue-status", queue)?,
                ["vring-num", "vring-avail", "vring-used"],
            ),
        };
        let [size, available, used] = keys.map(|key| place[key].as_u64().unwrap_or_default());
        text += &format!("\n  {}:", disk["path"]);
        for (name, address) in [
            ("offered", available + 2),
            ("kick after", used + 4 + 8 * size),
            ("answered", used + 2),
            ("interrupt after", available + 4 + 2 * size),
            ("mark", used),
        ] {
            let line = ask_as_a_human(ask, &format!("xp /1hu {address:#x}"))?;
            text += &format!(" {name} {},", line.split_whitespace().last().context("no word")?);
        }
    }
    Ok(text)
}

/// Asks the guest's kernel by SysRq, which needs no process of the guest's to run.
fn blocked_tasks(ask: &mut impl Ask, console: &Path) -> Result<String> {
    ensure!(ask("query-status", json!({}))?["running"] == true, "its kernel does not run");
    let before = fs::metadata(console)?.len() as usize;
    // The first key makes the console show everything. The last one's heading marks the end.
    for key in ["9", "w", "m"] {
        let keys = ["alt", "sysrq", key].map(|data| json!({"type": "qcode", "data": data}));
        ask("send-key", json!({"keys": keys}))?;
    }
    eventually("the guest's kernel to answer SysRq", || {
        let said = String::from_utf8_lossy(&fs::read(console)?[before..]).into_owned();
        Ok(said.split_once("Show Memory").map(|(tasks, _)| tasks.to_owned()))
    })
}
