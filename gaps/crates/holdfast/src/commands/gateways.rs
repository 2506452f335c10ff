//! The `holdfast gateway` commands that ask the managers about the cluster's gateways.
//!
//! Invariant: stdout carries only what a script would want to read.

use std::path::Path;

use clap::Subcommand;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print_json, print_table};

#[derive(Subcommand)]
pub enum Action {
    /// List the gateways, and what each serves.
    List {
        /// Print the list as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Shut a dead hypervisor out of all its volumes, so that their guests can start elsewhere. Writes
    /// not yet flushed there are lost. A volume whose guest has just migrated away follows that guest.
    Evacuate {
        name: String,
        /// Even if the gateway is running. Its guests get I/O errors.
        // Off because a mistyped name would take a healthy host's disks; there is no gain to measure.
        // Give it for a host that runs and cannot be trusted. See journal/attachments-in-the-managers.md.
        #[arg(long)]
        force: bool,
    },
    /// Forget a gateway that serves nothing, and whose host runs no guest any more. It is listed again if
    /// it ever starts.
    Remove { name: String },
}

impl Action {
    pub fn run(self, cluster: Option<&Path>) -> anyhow::Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        match self {
            Self::List { json: true } => return print_json(&client.list_gateways()?),
            Self::List { json: false } => {
                let heading = ["NAME", "STATE", "VOLUMES", "INCOMING", "EXPORTS", "DEPOSED"];
                let rows = client.list_gateways()?.into_iter().map(|it| {
                    let state = if it.up { "up" } else { "down" }.to_owned();
                    let [volumes, incoming, exports, deposed] =
                        [it.volumes, it.incoming, it.exports, it.deposed].map(|it| it.to_string());
                    [it.name, state, volumes, incoming, exports, deposed]
                });
                return print_table([heading.map(String::from)].into_iter().chain(rows));
            }
            Self::Evacuate { name, force } => {
                let before = client.evacuate(&name, force)?;
                eprintln!(
                    "Evacuated {name}. Volumes freed: {}. Once it is certain that its guests have stopped, run \
                     `holdfast gateway remove {name}` or start it again. Until then a migration of those volumes needs --from",
                    before.volumes
                );
            }
            Self::Remove { name } => {
                client.remove_gateway(&name)?;
                eprintln!("Removed {name}");
            }
        }
        Ok(())
    }
}
