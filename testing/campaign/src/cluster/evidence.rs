//! What a failed run prints about its cluster.
//!
//! Invariant: a failure can be studied from its output alone, because a machine that runs tests
//! for us may not keep the cluster's folder.

use std::fs;
use std::path::Path;

const LINES_OF_EACH_LOG: usize = 25;
/// They are long, and there are many whenever a member is away.
const LINES_OF_ETCD: usize = 3;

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
