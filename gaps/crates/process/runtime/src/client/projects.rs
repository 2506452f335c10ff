//! The client's operations on projects. Invariant: each is one call.

use holdfast_manager::api::{Error, ErrorKind, NewProject, ProjectInfo, ProjectSettings};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;

use super::{Call, Client};
use crate::entropy;

impl Client {
    /// It draws the token.
    pub fn create_project(&self, new: NewProject) -> Result<ProjectInfo, Error> {
        self.add(&Call::post("projects", &NewProject { token: Some(entropy()), ..new }))
    }

    pub fn list_projects(&self) -> Result<Vec<ProjectInfo>, Error> {
        let pages = self.pages("projects?".into(), None, |it: &ProjectInfo| &it.name);
        Ok(pages.collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub fn show_project(&self, name: &str) -> Result<ProjectInfo, Error> {
        self.call(&Call::get(path(name, "")))
    }

    pub fn set_project(&self, name: &str, settings: ProjectSettings) -> Result<ProjectInfo, Error> {
        self.change(&Call::post(path(name, "/settings"), &settings))
    }

    pub fn delete_project(&self, name: &str) -> Result<(), Error> {
        self.show_project(name)?;
        match self.change(&Call::delete(path(name, ""))) {
            // An earlier try has done it.
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map(|IgnoredAny| ()),
        }
    }
}

fn path(name: &str, rest: &str) -> String {
    format!("projects/{}{rest}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
