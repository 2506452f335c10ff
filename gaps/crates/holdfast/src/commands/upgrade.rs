//! `holdfast upgrade`. Invariant: it installs and restarts nothing.

use std::path::Path;

use holdfast_manager::api::{ProcessBuild, UpgradeStatus};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show the cluster's active release, and what each process runs.
    Status {
        /// Print it as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Make the new release active, once every process runs it. The old build cannot then be put back.
    Finish,
}

impl Upgrade {
    pub fn run(self, cluster: Option<&Path>) -> anyhow::Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        let status = client.upgrade_status()?;
        match self {
            Self::Status { json: true } => print_json(&status)?,
            Self::Status { json: false } => {
                print_table([[summary(&status)], [String::new()]])?;
                let heading = ["ROLE", "NAME", "STATE", "RELEASE", "COMMIT"].map(String::from);
                print_table([heading].into_iter().chain(status.processes.into_iter().map(row)))?;
            }
            // The status shows a finish that has timed out as done, but this waits until it is saved.
            Self::Finish => {
                eprintln!("{}", summary(&client.finish_upgrade(status.newest_release)?))
            }
        }
        Ok(())
    }
}

fn summary(status: &UpgradeStatus) -> String {
    let (active, newest) = (status.active_release, status.newest_release);
    let rest = match status.awaited.len() {
        _ if newest == active => "No process runs a later one.".to_owned(),
        0 => format!(
            "Every process runs release {newest}: `holdfast upgrade finish` makes it active."
        ),
        count => format!("Processes that are not yet up with release {newest}: {count}."),
    };
    format!("The cluster is at release {active}. {rest}")
}

fn row(it: ProcessBuild) -> [String; 5] {
    let state = match (it.refused, it.up) {
        (true, _) => "refused",
        (false, true) => "up",
        (false, false) => "down",
    };
    let [release, commit] =
        [it.release.map(|it| it.to_string()), it.commit].map(|it| it.unwrap_or_else(|| "-".into()));
    [it.role, it.name, state.to_owned(), release, commit]
}
