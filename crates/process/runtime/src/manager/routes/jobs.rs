//! The routes of jobs. Invariant: none asks for a job's next step, which is the managers' own affair.

use axum::Json;
use axum::extract::{Path, Query};
use holdfast_manager::api::{JobInfo, JobRequest, NewJob, Place, PlaceKind, Request};

use crate::manager::openapi::Routes;
use crate::manager::responses::call;

#[rustfmt::skip]
pub fn add(api: &mut Routes) {
    let ask = |core, request| call(core, Request::Job(request));
    let list = move |core, Query(listing)| ask(core, JobRequest::List(listing));
    api.add("GET /v1/jobs", "listJobs", "List the next 1,000 jobs that are running", list)
        .for_projects().query::<String>("after", "The last id in the previous answer. Go on asking until an answer is empty")
        .query::<String>("project", "Only those of this project")
        .gives::<Vec<JobInfo>>();
    let show = move |core, Path(id)| ask(core, JobRequest::Show { id });
    api.add("GET /v1/jobs/{job}", "showJob", "Show a job, also once it has ended", show)
        .for_projects().gives::<JobInfo>();
    let cancel = move |core, Path(id)| ask(core, JobRequest::Cancel { id });
    api.add("POST /v1/jobs/{job}/cancel", "cancelJob", "Cancel a job. The answer says if it was done already", cancel)
        .for_projects().gives::<JobInfo>();
    let begin = move |core, Path(volume), Json(job)| ask(core, JobRequest::Begin { volume, job });
    let summary = "Delete, rename, roll back, flatten or move it, with any detach or attach that this needs";
    api.add("POST /v1/volumes/{volume}/jobs", "beginJob", summary, begin)
        .for_projects().takes::<NewJob>().gives::<JobInfo>();
    for kind in [PlaceKind::Drive, PlaceKind::Server, PlaceKind::Rack] {
        let remove = move |core, Path(name)| ask(core, JobRequest::Remove { place: Place { kind, name } });
        let (line, id) = (format!("POST /v1/{kind}s/{{name}}/drain-and-remove"), format!("drainAndRemove{kind:?}"));
        api.add(&line, &id, "Drain it, and then retire it", remove)
            .gives::<JobInfo>();
    }
}
