//! `holdfast init`. Invariant: it never replaces a cluster's credentials.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use holdfast_runtime::{ClusterFile, ManagerAddress};

#[derive(Args)]
pub struct Init {
    /// Where to write cluster.toml and etcd's certificate.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// A machine that will run a manager and an etcd member. Give three, in different racks.
    #[arg(long = "manager", value_name = "IP", required = true)]
    managers: Vec<IpAddr>,
    /// The port on which managers hear from servers and gateways.
    #[arg(long, value_name = "PORT", default_value_t = 7300)]
    wire_port: u16,
    /// The port of the managers' HTTP API.
    #[arg(long, value_name = "PORT", default_value_t = 7380)]
    http_port: u16,
    /// The port on which etcd serves its clients.
    #[arg(long, value_name = "PORT", default_value_t = 2379)]
    etcd_port: u16,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let managers = self.managers.iter().map(|&host| ManagerAddress {
            wire: SocketAddr::new(host, self.wire_port),
            http: SocketAddr::new(host, self.http_port),
        });
        let etcd_url = |&host| format!("https://{}", SocketAddr::new(host, self.etcd_port));
        let file =
            ClusterFile::generate(managers.collect(), self.managers.iter().map(etcd_url).collect());

        let path = self.dir.join("cluster.toml");
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot make the directory {}", self.dir.display()))?;
        file.create(&path)?;
        let hosts = self.managers.iter().map(IpAddr::to_string).collect();
        file.etcd.issue_certificate(&self.dir, hosts).context("cannot write etcd's certificate")?;
        println!("{}", path.display());
        eprintln!(
            "Copy it to /etc/holdfast/ on every machine, and etcd-tls/ beside it on the managers' \
             machines only.\nKeep a copy somewhere safe: the drives cannot be read without it."
        );
        Ok(())
    }
}
