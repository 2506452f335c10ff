//! Ports that stay a cluster's own, even while it is stopped.
//!
//! Invariant: a block of ports is claimed by a link to the cluster's directory, made under a lock,
//! and the claim lasts until that directory is removed. The kernel never picks these ports itself.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

pub(crate) const BLOCK_PORTS: u16 = 32;
const CANDIDATES: Range<u16> = 10_240..65_504;
const USUAL_EPHEMERAL: Range<u16> = 32_768..61_000;

pub(crate) struct Ports {
    claims: PathBuf,
    cluster: PathBuf,
    _lock: File,
    /// The first ports of the blocks still to be tried.
    blocks: Vec<u16>,
    unused: Range<u16>,
}

impl Ports {
    pub fn for_cluster(dir: &Path) -> Result<Self> {
        // Not TMPDIR, which differs between the very programs that must agree.
        let claims = format!("/tmp/holdfast-ports-{}", rustix::process::getuid().as_raw());
        fs::create_dir_all(&claims).with_context(|| format!("cannot make {claims}"))?;
        let _lock = File::open(&claims)?;
        _lock.lock()?;

        let mut blocks: Vec<_> = CANDIDATES.step_by(BLOCK_PORTS.into()).collect();
        // Other users' clusters are not in our claims, so begin anywhere.
        blocks.sort_by_cached_key(|_| holdfast_runtime::entropy());
        let ephemeral = ephemeral_ports().unwrap_or(USUAL_EPHEMERAL);
        blocks
            .sort_by_key(|&first| first + BLOCK_PORTS <= ephemeral.start || first >= ephemeral.end);
        Ok(Self { claims: claims.into(), cluster: dir.into(), _lock, blocks, unused: 0..0 })
    }

    /// Consecutive ports, at most a block of them.
    pub fn take(&mut self, count: u16) -> Result<Range<u16>> {
        if self.unused.len() < count.into() {
            self.unused = self.claim_block()?;
        }
        self.unused.start += count;
        Ok(self.unused.start - count..self.unused.start)
    }

    fn claim_block(&mut self) -> Result<Range<u16>> {
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        while let Some(first) = self.blocks.pop() {
            let (claim, ports) = (self.claims.join(first.to_string()), first..first + BLOCK_PORTS);
            if !claim.exists() && ports.clone().all(is_free) {
                fs::remove_file(&claim).ok();
                std::os::unix::fs::symlink(&self.cluster, &claim)?;
                return Ok(ports);
            }
        }
        bail!("no ports are left; remove the directories of local clusters that are not needed")
    }
}

/// A loopback address that no local cluster and no other caller gets, for as long as this process lives.
pub fn claim_address() -> Result<SocketAddr> {
    let process = PathBuf::from(format!("/proc/{}", std::process::id()));
    Ok((Ipv4Addr::LOCALHOST, Ports::for_cluster(&process)?.take(1)?.start).into())
}

fn ephemeral_ports() -> Option<Range<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once('\t')?;
    Some(first.parse().ok()?..last.parse::<u16>().ok()?.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn clusters_that_have_not_started_yet_get_different_ports() {
        let dirs: Vec<_> = (0..100).map(|_| tempfile::tempdir().unwrap()).collect();
        let take = |dir: &Path| Ports::for_cluster(dir).unwrap().take(BLOCK_PORTS).unwrap().start;
        let firsts: BTreeSet<_> = dirs.iter().map(|dir| take(dir.path())).collect();
        assert_eq!(firsts.len(), dirs.len());
    }
}
