//! A cluster that an earlier release left behind, as packed by testing/golden/maker.
//!
//! Invariant: nothing that the release stored is changed, except the addresses in the cluster
//! files and in the layout.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};

use super::{Cluster, Process, Role, Spec};
use crate::shell::{self, Cleanup};

/// The gateways' shared memory must be on tmpfs. So must the drives, since only there do their names not
/// depend on the machine. The script prints where it has put them.
const UNPACK: &str = r#"cd "$1"
    tar -x --no-same-owner -f "$2/cluster.tar.xz"
    cp "$2/../maker/on-host.sh" host
    cc -shared -fPIC -o host/host.so "$2/../maker/host.c"
    memory=$(mktemp -d /dev/shm/holdfast-XXXXXX)
    mv memory drives "$memory" && ln -s "$memory/memory" "$memory/drives" .
    printf %s "$memory""#;

/// Not in TMPDIR, which differs between the runs that must agree. Each release has its own lock there.
const TURNS: &str = "/tmp/holdfast-golden";

impl Cluster {
    /// Every process is stopped. `release` is a folder such as testing/golden/release-1.
    pub fn unpack(spec: Spec, release: &Path) -> Result<Self> {
        let mut cluster = Self::in_new_folder(spec)?;
        let memory = shell::script(UNPACK, [&cluster.dir, release])?;
        cluster.memory = Some(Cleanup::new(r#"rm -r "$1""#, [memory])?);
        if !release.ends_with("release-1") {
            let name = release.file_name().context("the folder has no name")?;
            let turn = fs::File::create(format!("{TURNS}-{}.lock", name.display()))?;
            turn.lock()?;
            cluster.turn = Some(turn);
        }
        cluster.move_to_free_ports()?;
        cluster.restore_etcd()?;
        cluster.prepare()?;
        for Process { name, log, .. } in cluster.processes()? {
            fs::write(log, "")?;
            cluster.stopped.insert(name);
        }
        Ok(cluster)
    }

    /// A cluster of the same shape, which never starts, claims the ports for as long as it exists.
    fn move_to_free_ports(&self) -> Result<()> {
        let old = holdfast_local::LocalCluster::open(&self.dir)?;
        let mut shape = old.shape().clone();
        shape.rack_addresses.clear();
        let new = holdfast_local::LocalCluster::open_or_create(&self.dir.join("ports"), shape)?;
        let addresses = |cluster: &holdfast_local::LocalCluster| {
            cluster.list().into_iter().flat_map(|mut it| {
                // A manager's second address is that of its API, by which the map's council knows it.
                if self.turn.is_some() && it.role == holdfast_local::Role::Manager {
                    it.addresses.truncate(1);
                }
                it.addresses.into_iter().chain(it.metrics)
            })
        };
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "toml" || it == "json") {
                let moves = addresses(&old).zip(addresses(&new));
                fs::write(&path, readdressed(&fs::read_to_string(&path)?, moves)?)?;
            }
        }
        Ok(())
    }

    fn restore_etcd(&self) -> Result<()> {
        let mut members = self.processes()?;
        members.retain(|it| it.role == Role::Etcd);
        let url = |member: &Process| format!("https://{}", member.addresses[1]);
        let everyone: Vec<_> =
            members.iter().map(|it| format!("{}={}", it.name, url(it))).collect();
        for member in &members {
            let mut etcdctl = Command::new("etcdctl");
            shell::run(etcdctl.current_dir(&self.dir).args([
                "snapshot",
                "restore",
                "etcd.snapshot",
                "--data-dir=restored",
                &format!("--name={}", member.name),
                &format!("--initial-cluster={}", everyone.join(",")),
                &format!("--initial-advertise-peer-urls={}", url(member)),
            ]))?;
            let data = member.data_dir.as_ref().context("etcd has a data folder")?;
            fs::rename(self.dir.join("restored/member"), data.join("member"))?;
            fs::remove_dir(self.dir.join("restored"))?;
        }
        Ok(())
    }
}

/// In one pass, because one process's new address may be another's old one.
fn readdressed(
    text: &str,
    moves: impl Iterator<Item = (SocketAddr, SocketAddr)>,
) -> Result<String> {
    let (old, new): (Vec<_>, Vec<_>) = moves.map(|(a, b)| (a.to_string(), b.to_string())).unzip();
    Ok(AhoCorasick::new(old)?.replace_all(text, &new))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_address_that_is_also_an_old_one_is_not_moved_again() {
        let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let moves = [(at(20_001), at(14_337)), (at(14_337), at(64_065))];
        let moved = readdressed("etcd 127.0.0.1:20001, gateway 127.0.0.1:14337", moves.into_iter());
        assert_eq!(moved.unwrap(), "etcd 127.0.0.1:14337, gateway 127.0.0.1:64065");
    }
}
