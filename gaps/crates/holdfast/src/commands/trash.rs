//! `holdfast trash` and `holdfast volume undelete`.
//!
//! Invariant: where several entries have one name, none is chosen for the operator.

use std::path::Path;

use anyhow::{Result, bail};
use clap::Subcommand;
use holdfast_manager::api::{TrashInfo, VolumeInfo};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print, print_json, table};
use crate::units::{date, format_if_known, format_size};

#[derive(clap::Args)]
pub struct Args {
    /// Print the list as JSON.
    #[arg(long, global = true)]
    json: bool,
    /// Only this project's trash.
    #[arg(long, global = true, value_name = "NAME")]
    project: Option<String>,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// List deleted volumes, and what rollbacks have replaced, oldest first. `volume undelete` brings one back.
    List,
    /// Delete for good, and free all the space that no clone needs.
    Purge {
        #[arg(value_name = "NAME|ID", required_unless_present = "all")]
        names: Vec<String>,
        /// Everything that `trash list` shows.
        #[arg(long, conflicts_with = "names")]
        all: bool,
    },
}

pub fn run(Args { json, project, action }: Args, cluster: Option<&Path>) -> Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    match action {
        Action::List if json => print_json(&client.list_trash(project, None)?),
        Action::List => print(&list(&client.list_trash(project, None)?)),
        Action::Purge { names, all } => {
            let client = client.as_of_now()?;
            let entries = match all {
                true => client.list_trash(project, None)?,
                false => names
                    .iter()
                    .map(|it| find(&client, project.clone(), it))
                    .collect::<Result<_>>()?,
            };
            for entry in &entries {
                client.purge(entry)?;
                let rest =
                    if entry.clone_count > 0 { ", but for what its clones read" } else { "" };
                eprintln!("Purged {}{rest}", entry.name);
            }
            if json { print_json(&entries) } else { Ok(()) }
        }
    }
}

pub fn undelete(client: &Client, name: &str, new_name: Option<String>) -> Result<VolumeInfo> {
    let client = client.as_of_now()?;
    let entry = find(&client, None, name)?;
    let volume = client.undelete(&entry, new_name.clone())?;
    eprintln!(
        "Brought back {}{}",
        entry.name,
        new_name.map(|it| format!(" as {it}")).unwrap_or_default()
    );
    Ok(volume)
}

fn find(client: &Client, project: Option<String>, name: &str) -> Result<TrashInfo> {
    let mut entries = client.list_trash(project, Some(name.to_owned()))?;
    if entries.iter().any(|it| it.kept_until.is_some()) {
        entries.retain(|it| it.kept_until.is_some());
    }
    match entries.len() {
        0 => bail!("nothing named {name:?} is in the trash; see `holdfast trash list`"),
        1 => Ok(entries.remove(0)),
        _ => bail!(
            "several in the trash are named {name}; give the id of one:\n{}",
            list(&entries).trim_end()
        ),
    }
}

fn list(entries: &[TrashInfo]) -> String {
    let heading = ["NAME", "ID", "PROJECT", "SIZE", "FREEABLE", "DELETED", "KEPT-UNTIL", "CLONES"]
        .map(String::from);
    table([heading].into_iter().chain(entries.iter().map(|it| {
        [
            it.name.clone(),
            it.id.clone(),
            it.project.clone(),
            format_size(it.size_bytes),
            format_if_known(it.freeable_bytes),
            date(it.deleted_at),
            it.kept_until.map_or("purged".into(), date),
            it.clone_count.to_string(),
        ]
    })))
}
