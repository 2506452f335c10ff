//! `holdfast volume move`. Invariant: it succeeds only once the volume is where it was asked to be, and has given
//! back the space that it left.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use holdfast_manager::api::{ErrorKind, JobInfo, JobState};
use holdfast_runtime::client::Client;

use super::images::progress_bar;

/// Gives the word for what has happened.
pub fn run(
    client: &Client,
    name: &str,
    (pool, tier): (Option<String>, Option<String>),
) -> Result<&'static str> {
    let job = client.move_volume(name, pool, tier)?;
    if job.state == JobState::Done {
        return Ok("No need to move");
    }
    eprintln!("Moving {name}; interrupting this command does not stop it, but --cancel does");
    match watch(client, job)? {
        JobInfo { state: JobState::Done, .. } => Ok("Moved"),
        JobInfo { cancelled_because: Some(why), .. } => {
            bail!("{name} has stayed where it was, because {why}")
        }
        JobInfo { state: JobState::Cancelled, .. } => {
            bail!("the move of {name} has been cancelled")
        }
        _ => bail!(
            "the managers no longer know how that move ended; see `holdfast volume show {name}`"
        ),
    }
}

pub fn cancel(client: &Client, name: &str, no_wait: bool) -> Result<()> {
    let volume = client.show(name)?;
    let its_own = format!("move:{}:", volume.id);
    let mut jobs = client.list_jobs(Some(volume.project))?.into_iter();
    let job = jobs
        .find(|it| it.id.starts_with(&its_own))
        .with_context(|| format!("{name} is not being moved"))?;
    let mut job = client.cancel_job(&job.id)?;
    if !no_wait {
        job = watch(client, job)?;
    }
    if job.state == JobState::Done {
        bail!("it is too late to cancel the move of {name}, which is done");
    }
    Ok(())
}

/// A move outlasts an outage of the managers, and so does this.
fn watch(client: &Client, job: JobInfo) -> Result<JobInfo> {
    let (bar, said) = (RefCell::new(progress_bar()?), RefCell::new(String::new()));
    let say = |what: String| {
        if said.replace(what.clone()) != what {
            eprintln!("\rWaiting for {what}.");
        }
    };
    let show = |now: &JobInfo| {
        if let Some(copied) = now.copied.filter(|it| it.total_bytes > 0) {
            bar.borrow_mut()(100.0 * copied.bytes as f64 / copied.total_bytes as f64);
        }
        now.waiting_for.iter().cloned().for_each(say);
    };
    loop {
        match client.watch_job(job.clone(), Duration::MAX, show) {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                say("the managers to answer".to_owned())
            }
            outcome => return Ok(outcome?),
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}
