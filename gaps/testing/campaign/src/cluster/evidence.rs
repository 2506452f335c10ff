//! What a failed run prints about its cluster.
//!
//! Invariant: a failure can be studied from its output alone, because a machine that runs tests
//! for us may not keep the cluster's folder.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use super::{Process, Role};

const LINES_OF_EACH_LOG: usize = 25;
/// They are long, and there are many whenever a member is away.
const LINES_OF_ETCD: usize = 3;
const LINES_OF_METRICS: usize = 40;
const METRICS_LIMIT: Duration = Duration::from_secs(1);

/// Prints the end of every log in the cluster's folder.
pub fn print_logs(dir: &Path) {
    let entries = fs::read_dir(dir.join("logs")).into_iter().flatten().flatten();
    let mut logs: Vec<_> = entries.map(|entry| entry.path()).collect();
    logs.sort();
    for log in logs {
        let bytes = fs::read(&log).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        let is_etcd = log.file_name().is_some_and(|name| name.to_string_lossy().contains("etcd"));
        let wanted = if is_etcd { LINES_OF_ETCD } else { LINES_OF_EACH_LOG };
        let end = &lines[lines.len().saturating_sub(wanted)..];
        eprintln!("--- the end of {}\n{}", log.display(), end.join("\n"));
    }
}

/// Prints how many requests each gateway has had for each volume, and whether any is waiting.
pub fn print_volumes(processes: &[Process]) {
    for gateway in processes.iter().filter(|it| it.role == Role::Gateway && it.pid.is_some()) {
        let Some(Ok(metrics)) = gateway.metrics.map(scrape) else { continue };
        let lines = metrics.lines().filter(|line| line.starts_with("holdfast_volume_"));
        let lines = lines.filter(|line| !line.contains("bytes") && !line.contains("commit"));
        let lines: Vec<_> = lines.take(LINES_OF_METRICS).collect();
        eprintln!("--- the volumes of {}\n{}", gateway.name, lines.join("\n"));
    }
}

fn scrape(address: SocketAddr) -> io::Result<String> {
    let (mut socket, mut text) =
        (TcpStream::connect_timeout(&address, METRICS_LIMIT)?, String::new());
    socket.set_read_timeout(Some(METRICS_LIMIT))?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut text).map(|_| text)
}
