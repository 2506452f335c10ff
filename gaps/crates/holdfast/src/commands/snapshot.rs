//! `holdfast snapshot`. Invariant: stdout carries only what a script would want to read.

use std::path::Path;
use std::time::Duration;

use clap::Subcommand;
use holdfast_manager::api::{Listing, SnapshotInfo, SnapshotName};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::{Client, Deletion};

use super::schedule::Kind;
use crate::listing::{print_json, print_table, word};
use crate::units::{date, format_if_known, format_size, parse_duration};

#[derive(clap::Args)]
pub struct Args {
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
    /// How long to wait for the volume's gateway and groups.
    #[arg(long, global = true, default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Keep a volume as it is at one instant. Nothing is copied, and its guest is not paused.
    Create {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// The guest's other disks, to be kept at that same instant under the same NAME.
        #[arg(value_name = "VOLUME@NAME")]
        with: Vec<SnapshotName>,
    },
    /// Have the managers take snapshots of a volume, or of several at one instant, and delete the oldest of those.
    Schedule(super::schedule::Args),
    /// List the snapshots of one volume, or of all, oldest first.
    List {
        volume: Option<String>,
        /// Only those of this project.
        #[arg(long, conflicts_with = "volume")]
        project: Option<String>,
    },
    /// Delete a snapshot and end its exports. Its data stays for as long as a clone reads it.
    Delete {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
    },
    /// Make the volume read as the snapshot does. What it holds now goes to the trash, as a snapshot;
    /// every other snapshot stays. Refused while a guest has the volume open.
    Rollback {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// Detach the volume even from under a guest, or from a gateway that does not answer.
        #[arg(long)]
        force: bool,
        /// Give up what the volume holds now, for good.
        #[arg(long)]
        purge: bool,
    },
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let Args { json, timeout, action } = args;
    match action {
        Action::Create { snapshot, with } => {
            let is_alike = with.iter().all(|it| it.name == snapshot.name);
            anyhow::ensure!(is_alike, "give snapshots that are taken together the same name");
            let with = Vec::from_iter(with.into_iter().map(|it| it.volume));
            let created = client.create_snapshots(&snapshot, &with, Default::default(), timeout)?;
            created.iter().for_each(|it| eprintln!("Created {}@{}", it.volume, it.name));
            match &created[..] {
                _ if !json => Ok(()),
                [one] => print_json(one),
                _ => print_json(&created),
            }
        }
        Action::Schedule(args) => args.set(&client, json, Kind::Snapshots),
        Action::Delete { snapshot } => {
            client.delete_snapshot(&snapshot)?;
            eprintln!("Deleted {snapshot}");
            Ok(())
        }
        Action::Rollback { snapshot, force, purge } => {
            let volume = client.rollback(
                &snapshot,
                Deletion { force, purge, ..Deletion::default() },
                timeout,
            )?;
            eprintln!("Rolled {} back to {snapshot}", volume.name);
            if json { print_json(&volume) } else { Ok(()) }
        }
        Action::List { volume, project } => {
            let listing = Listing { project, ..Listing::default() };
            let snapshots = match volume {
                Some(volume) => client.list_snapshots(Some(&volume))?,
                None => client.all_snapshots(&listing).collect::<Result<Vec<_>, _>>()?.concat(),
            };
            if json { print_json(&snapshots) } else { list(&snapshots) }
        }
    }
}

fn list(snapshots: &[SnapshotInfo]) -> anyhow::Result<()> {
    let heading =
        ["NAME", "SIZE", "TAKEN", "STATE", "CLONES", "EXPORTS", "USED", "FREES-AT-MOST", "OWNER"]
            .map(String::from);
    print_table([heading].into_iter().chain(snapshots.iter().map(|snapshot| {
        [
            format!("{}@{}", snapshot.volume, snapshot.name),
            format_size(snapshot.size_bytes),
            date(snapshot.unix_time),
            word(&snapshot.state),
            snapshot.clone_count.to_string(),
            snapshot.exports.len().to_string(),
            format_if_known(snapshot.used_bytes),
            format_if_known(snapshot.freeable_bytes),
            snapshot.owner.clone().unwrap_or("-".to_owned()),
        ]
    })))
}
