//! Beginning, watching and cancelling the managers' jobs.
//!
//! Invariant: a command that gives up waiting to destroy something cancels its job, or says that it could not.

use std::time::Duration;

use holdfast_manager::api::{
    Error, ErrorKind, JobInfo, JobListing, JobState, NewJob, VolumeInfo, VolumeState,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::workflows::{in_use, not_let_go, not_let_go_yet};
use super::{Call, Client, query, volume_path};

impl Client {
    pub fn list_jobs(&self, project: Option<String>) -> Result<Vec<JobInfo>, Error> {
        let path = format!("jobs?{}", query(JobListing { after: None, project }));
        let pages = self.pages(path, None, |it: &JobInfo| &it.id);
        Ok(pages.collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub fn show_job(&self, id: &str) -> Result<JobInfo, Error> {
        self.call(&Call::get(path(id, "")))
    }

    pub fn cancel_job(&self, id: &str) -> Result<JobInfo, Error> {
        self.change(&Call::post(path(id, "/cancel"), &()))
    }

    /// The job once it has ended, or as it is when time runs out. `observe` sees it on the way.
    pub fn watch_job(
        &self,
        job: JobInfo,
        timeout: Duration,
        observe: impl Fn(&JobInfo),
    ) -> Result<JobInfo, Error> {
        let has_ended = |now: &JobInfo| {
            observe(now);
            now.state != JobState::Running
        };
        self.poll(job, timeout, |it| self.show_job(&it.id), has_ended)
    }

    /// Only begins it. With neither a pool nor a tier, the volume is spread within its own pool.
    pub fn move_volume(
        &self,
        name: &str,
        pool: Option<String>,
        tier: Option<String>,
    ) -> Result<JobInfo, Error> {
        self.begin_job(name, &NewJob::Move { pool, tier })
    }

    pub(super) fn begin_job(&self, volume: &str, job: &NewJob) -> Result<JobInfo, Error> {
        self.change(&Call::post(volume_path(volume, "/jobs"), job))
    }

    /// For a job that detaches the volume, if that is attached and has no client.
    pub(super) fn run_job(
        &self,
        volume: VolumeInfo,
        job: &NewJob,
        timeout: Duration,
    ) -> Result<(), Error> {
        let before = self.await_no_clients(volume)?;
        let mut job = self.begin_job(&before.name, job)?;
        let id = job.id.clone();
        let may_go_on = |why: Error| {
            why.kind.because(format!("{why}. The job may go on; see `holdfast job show {id}`"))
        };
        job = self.watch_job(job, timeout, |_| {}).map_err(may_go_on)?;
        if job.state == JobState::Running {
            let afresh = Self { seen: None, subject: None, ..self.clone() };
            let cancelled = afresh.add(&Call::post(path(&id, "/cancel"), &()));
            job = cancelled.map_err(may_go_on)?;
        }
        if job.state == JobState::Done {
            return Ok(());
        }
        let now = self.about(&before).show(&before.name)?;
        Err(match (now.state, &before.gateway) {
            (VolumeState::Detaching | VolumeState::Failed, _) => not_let_go_yet(&now),
            _ if now.gateway.is_some() && now.generation == before.generation => in_use(&now, "is"),
            (_, Some(gateway)) if !now.was_saved(before.generation) => not_let_go(gateway, &now.name),
            _ if job.state == JobState::Unknown => ErrorKind::Conflict.because(format!(
                "{id} has ended, and the managers cannot say how. Look at {}, and repeat the command if it is still wanted",
                now.name
            )),
            _ => ErrorKind::Conflict.because(format!(
                "the {} of {} has been cancelled, or the volume has changed meanwhile. It has been detached, and no \
                 more. Look again, and repeat the command if it is still wanted",
                job.kind, now.name
            )),
        })
    }
}

fn path(id: &str, rest: &str) -> String {
    format!("jobs/{}{rest}", utf8_percent_encode(id, NON_ALPHANUMERIC))
}
