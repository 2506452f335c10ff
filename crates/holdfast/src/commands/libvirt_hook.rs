//! `holdfast libvirt-hook`, which libvirt runs before a guest starts on this host or migrates to it.
//!
//! Invariant: it prints nothing, since libvirt would take that for a new description of the guest,
//! and a guest whose sockets are already here starts even if no manager answers.

use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_runtime::client::Client;
use holdfast_runtime::{ClusterFile, gateway};

/// libvirt holds the guest's lock meanwhile.
const TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct LibvirtHook {
    guest: String,
    /// Only `prepare` and `migrate` are acted on.
    operation: String,
    #[arg(allow_hyphen_values = true, hide = true)]
    rest: Vec<String>,
}

impl LibvirtHook {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let xml = io::read_to_string(io::stdin())?;
        let is_migrating = match self.operation.as_str() {
            "migrate" => true,
            "prepare" => false,
            _ => return Ok(()),
        };
        for socket in holdfast_hypervisor::disk_sockets(&xml)? {
            let Some(name) = gateway::volume_at(&socket) else { continue };
            let client = ClusterFile::find(cluster).map(|it| Client::new(&it));
            let is_volume = !name.contains('@');
            // A socket may be left from a volume that has moved on, or an export that has ended. It
            // then gives only errors.
            let is_gone = if is_volume { Client::has_left } else { export_has_ended };
            let is_left_over = || client.as_ref().is_ok_and(|it| is_gone(it, name));
            // An offer left from an earlier migration may be about to lapse, so it is renewed.
            if !is_migrating && socket.exists() && !is_left_over() {
                continue;
            }
            let client = client?;
            let name = &spell_out(&client, name)?;
            if !is_migrating && is_volume {
                let volume = client.count_clients(name, TIMEOUT)?;
                ensure!(
                    volume.clients == 0,
                    "{} cannot start here: {name} is in use through gateway {}. Stop the guest there, or migrate it",
                    self.guest,
                    volume.gateway.unwrap_or_default()
                );
            }
            super::hypervisor::uri(&client, name, TIMEOUT)
                .with_context(|| format!("cannot offer {name} to {} on this host", self.guest))?;
        }
        Ok(())
    }
}

/// Without the managers the answer is no, and is not waited for.
fn export_has_ended(client: &Client, name: &str) -> bool {
    let snapshot = || spell_out(client, name).ok()?.parse().ok();
    client.is_ready() && snapshot().is_some_and(|it| client.lacks_export(&it))
}

/// The socket of a snapshot with a long name is called `@` and the snapshot's id.
fn spell_out(client: &Client, name: &str) -> Result<String> {
    let Some(id) = name.strip_prefix('@').and_then(|id| id.parse::<u64>().ok()) else {
        return Ok(name.to_owned());
    };
    for page in client.all_snapshots() {
        if let Some(snapshot) = page?.iter().find(|it| it.id == id) {
            return Ok(format!("{}@{}", snapshot.volume, snapshot.name));
        }
    }
    bail!("the snapshot that the socket {name} served has been deleted")
}
