//! The routes of projects. Invariant: a project's credential can read its project, and cannot change it.

use axum::Json;
use axum::extract::{Path, Query};
use holdfast_manager::api::{NewProject, ProjectInfo, ProjectRequest, ProjectSettings, Request};
use serde::Deserialize;

use super::Done;
use crate::manager::openapi::Routes;
use crate::manager::responses::call;

#[derive(Deserialize)]
struct Page {
    after: Option<String>,
}

#[rustfmt::skip]
pub fn add(api: &mut Routes) {
    let ask = |core, request| call(core, Request::Project(request));
    let list = move |core, Query(Page { after })| ask(core, ProjectRequest::List { after, only: None });
    api.add("GET /v1/projects", "listProjects", "List the next 1,000 projects, by name", list)
        .for_projects().query::<String>("after", "The last name in the previous answer. Go on asking until an answer is empty")
        .gives::<Vec<ProjectInfo>>();
    let create = move |core, Json(new)| ask(core, ProjectRequest::Create(new));
    api.add("POST /v1/projects", "createProject", "Create a project", create)
        .takes::<NewProject>().gives::<ProjectInfo>();
    let show = move |core, Path(name)| ask(core, ProjectRequest::Show { name });
    api.add("GET /v1/projects/{project}", "showProject", "Show a project", show)
        .for_projects().gives::<ProjectInfo>();
    let set = move |core, Path(name), Json(settings)| ask(core, ProjectRequest::Set { name, settings });
    api.add("POST /v1/projects/{project}/settings", "setProject", "Change its quota, or how long its trash is kept", set)
        .takes::<ProjectSettings>().gives::<ProjectInfo>();
    let delete = move |core, Path(name)| ask(core, ProjectRequest::Delete { name });
    api.add("DELETE /v1/projects/{project}", "deleteProject", "Delete an empty project. Its credentials cease to work", delete)
        .gives::<Done>();
}
