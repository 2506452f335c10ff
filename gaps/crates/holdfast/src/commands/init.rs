//! `holdfast init`. Invariant: it never replaces a cluster's credentials.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use holdfast_runtime::{ClusterFile, Encryption, ManagerAddress};

#[derive(Args)]
pub struct Init {
    /// Where to write cluster.toml and the first credentials.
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
    /// Which connections to encrypt: auto (all but loopback), always or never.
    // `Encryption` says what `always` and `never` gain and when to choose them, from
    // journal/trusting-no-hypervisor.md.
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    encryption: Encryption,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let managers = self.managers.iter().map(|&host| ManagerAddress {
            wire: SocketAddr::new(host, self.wire_port),
            http: SocketAddr::new(host, self.http_port),
        });
        let etcd_url = |&host| format!("https://{}", SocketAddr::new(host, self.etcd_port));
        let etcd = self.managers.iter().map(etcd_url).collect();
        let mut file = ClusterFile::generate(&self.dir, managers.collect(), etcd);
        file.encryption = self.encryption;

        let path = self.dir.join("cluster.toml");
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot make the directory {}", self.dir.display()))?;
        file.create(&path)?;
        file.found_authority()?;
        let hosts = self.managers.iter().map(IpAddr::to_string).collect();
        file.etcd.issue_certificate(&self.dir, hosts).context("cannot write etcd's certificate")?;
        println!("{}", path.display());
        eprintln!(
            "Issue the other credentials with `holdfast credential issue`. docs/operating/security.md says \
             which file goes to which machine.\n\n\
             NOW COPY {} TO A SAFE PLACE, away from this site.\n\
             Its cluster.toml has the key to every drive. Any machine's copy will do, but if all are lost, \
             so is all the data.",
            self.dir.display()
        );
        Ok(())
    }
}
