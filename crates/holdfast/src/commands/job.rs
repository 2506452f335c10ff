//! `holdfast job`. Invariant: `watch` succeeds only for a job that is done, and `cancel` for none that is.

use std::cell::Cell;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use holdfast_manager::api::{JobInfo, JobState};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print_json, print_table, word};
use crate::units::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// Print the job, or the list, as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// List the jobs that are running, and what each is waiting for.
    List {
        /// Only those of this project.
        #[arg(long, value_name = "NAME")]
        project: Option<String>,
    },
    /// Describe one job, also once it has ended.
    Show { id: String },
    /// Follow a job until it ends, and fail unless it is done.
    Watch {
        id: String,
        /// Stop waiting after this long. The job goes on.
        #[arg(long, value_parser = parse_duration)]
        timeout: Option<Duration>,
    },
    /// Have a job go no further. An unfinished import or restore is deleted.
    Cancel { id: String },
}

pub fn run(Args { json, action }: Args, cluster: Option<&Path>) -> Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let job = match action {
        Action::List { project } if json => return print_json(&client.list_jobs(project)?),
        Action::List { project } => return list(client.list_jobs(project)?),
        Action::Show { id } if json => client.show_job(&id)?,
        Action::Show { id } => return list(vec![client.show_job(&id)?]),
        Action::Watch { id, timeout } => watch(&client, &id, timeout.unwrap_or(Duration::MAX))?,
        Action::Cancel { id } => {
            let job = client.cancel_job(&id)?;
            ensure!(job.state != JobState::Done, "it is too late to cancel {id}, which is done");
            match job.state {
                JobState::Cancelled => eprintln!("Cancelled {id}"),
                JobState::Running => eprintln!("Cancelled {id}, which is now undoing its work"),
                _ => eprintln!("{}. No earlier request can begin it now.", not_running(&id)),
            }
            job
        }
    };
    if json { print_json(&job) } else { Ok(()) }
}

fn watch(client: &Client, id: &str, timeout: Duration) -> Result<JobInfo> {
    let said = Cell::new(String::new());
    let job = client.watch_job(client.show_job(id)?, timeout, |now| {
        if let Some(what) = now.waiting_for.as_ref().filter(|&it| said.replace(it.clone()) != *it) {
            eprintln!("Waiting for {what}.");
        }
    })?;
    match job.state {
        JobState::Done => eprintln!("{id} is done"),
        JobState::Cancelled => match job.cancelled_because {
            Some(why) => bail!("{id} has been cancelled, because {why}"),
            None => bail!("{id} has been cancelled; repeat its command if it is still wanted"),
        },
        JobState::Unknown => bail!(not_running(id)),
        JobState::Running => bail!("{id} has not finished, and goes on; see `holdfast status`"),
    }
    Ok(job)
}

fn not_running(id: &str) -> String {
    format!(
        "{id} is not running, and the managers cannot say whether it was ever done; see `holdfast audit --changes`"
    )
}

fn list(jobs: Vec<JobInfo>) -> Result<()> {
    let heading = ["ID", "SUBJECT", "PROJECT", "STATE", "WAITING-FOR"].map(String::from);
    print_table([heading].into_iter().chain(jobs.into_iter().map(|it| {
        let [project, waiting_for] =
            [it.project, it.waiting_for].map(|it| it.unwrap_or("-".into()));
        [it.id, it.subject, project, word(&it.state), waiting_for]
    })))
}
