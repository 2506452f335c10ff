//! How long etcd's members wait for each other before they call an election.
//!
//! Invariant: all members run with the same timeout, and it is the package's unless they have
//! shown that their disk is too slow for that. It stays longer until the cluster is shut down.
//!
//! A member saves its vote before it gives it, and a leader sends nothing while it saves. So with a
//! flush that outlasts the timeout, every election is called off before its votes arrive.

use std::fs;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::Result;

use crate::{LocalCluster, Member, Role};

/// An election has to fit inside a guest's stall. The package's unit repeats this.
const USUAL_TIMEOUT: Duration = Duration::from_millis(150);
/// etcd refuses one of over 50 s.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout in milliseconds, if it is not the usual one.
pub(crate) const TIMEOUT_FILE: &str = "run/election-timeout";
const METRICS_LIMIT: Duration = Duration::from_secs(1);

/// etcd's URLs can only name a socket in its working directory, and must have a port.
fn metrics_socket(member: &Member) -> String {
    format!("{}-metrics:0", member.name())
}

impl LocalCluster {
    fn election_timeout(&self) -> Duration {
        let text = fs::read_to_string(self.dir.join(TIMEOUT_FILE)).unwrap_or_default();
        text.parse().map_or(USUAL_TIMEOUT, Duration::from_millis)
    }

    /// For a member whose working directory is `run`. Its usual ports answer nobody until there is
    /// a leader, so its metrics get a socket of their own.
    pub(crate) fn election_flags(&self, member: &Member) -> [String; 3] {
        let timeout = self.election_timeout().as_millis();
        [
            format!("--election-timeout={timeout}"),
            format!("--heartbeat-interval={}", timeout * 2 / 15),
            format!("--listen-metrics-urls=unix://{}", metrics_socket(member)),
        ]
    }

    /// If etcd's disk is too slow for its elections, says so, and restarts it with longer ones.
    /// Returns whether it did.
    pub(crate) fn fit_elections_to_disk(&self) -> Result<bool> {
        let members: Vec<_> = self.layout.with_role(Role::Etcd).collect();
        let flushes: Option<Vec<_>> = members.iter().map(|it| self.mean_flush(it)).collect();
        let flush = flushes.into_iter().flatten().max().unwrap_or_default();
        let Some(timeout) = longer_timeout(self.election_timeout(), flush) else {
            return Ok(false);
        };
        eprintln!(
            "The disk under {} is slow: etcd takes {} ms to flush it. So etcd's election timeout is \
             now {} ms, and commands and failovers will be slow. For a faster cluster, give --dir a \
             folder on a faster or less busy disk.",
            self.dir.join("etcd").display(),
            flush.as_millis(),
            timeout.as_millis()
        );
        {
            let _lock = self.lock()?;
            fs::write(self.dir.join(TIMEOUT_FILE), timeout.as_millis().to_string())?;
            self.halt(&members)?;
        }
        self.start(&members.iter().map(|it| it.name()).collect::<Vec<_>>())?;
        Ok(true)
    }

    /// Of the member's log since it started, by its own account. There is none before the second
    /// flush, which saves a new member's list of peers. Until then it must not be killed.
    fn mean_flush(&self, member: &Member) -> Option<Duration> {
        // The folder's own path may be too long for a socket's address.
        let folder = fs::File::open(self.dir.join("run")).ok()?;
        let path = format!("/proc/self/fd/{}/{}", folder.as_raw_fd(), metrics_socket(member));
        let (mut socket, mut metrics) = (UnixStream::connect(path).ok()?, String::new());
        socket.set_read_timeout(Some(METRICS_LIMIT)).ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        socket.read_to_string(&mut metrics).ok()?;
        let figure = |part: &str| -> Option<f64> {
            let name = format!("etcd_disk_wal_fsync_duration_seconds_{part} ");
            metrics.lines().find_map(|line| line.strip_prefix(&name))?.parse().ok()
        };
        let count = figure("count").filter(|&count| count >= 2.0)?;
        Duration::try_from_secs_f64(figure("sum")? / count).ok()
    }
}

/// A vote needs two flushes in turn. A new timeout leaves room for flushes that vary.
fn longer_timeout(timeout: Duration, flush: Duration) -> Option<Duration> {
    (2 * flush > timeout && timeout < LONGEST_TIMEOUT).then(|| (5 * flush).min(LONGEST_TIMEOUT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_grows_only_if_two_flushes_do_not_fit_in_it() {
        let ms = Duration::from_millis;
        assert_eq!(longer_timeout(USUAL_TIMEOUT, ms(75)), None);
        assert_eq!(longer_timeout(USUAL_TIMEOUT, ms(400)), Some(ms(2000)));
        assert_eq!(longer_timeout(ms(2000), ms(900)), None);
        assert_eq!(longer_timeout(ms(2000), ms(20_000)), Some(LONGEST_TIMEOUT));
        assert_eq!(longer_timeout(LONGEST_TIMEOUT, ms(20_000)), None);
    }
}
