//! The client's operations on pools. Invariant: each makes at most one change.

use holdfast_manager::api::{Error, ErrorKind, NewPool, PoolInfo, PoolSettings};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;

use super::{Call, Client};
use crate::entropy;

impl Client {
    pub fn create_pool(&self, name: &str, tier: Option<String>) -> Result<PoolInfo, Error> {
        let call =
            Call::post("pools", &NewPool { name: name.to_owned(), tier, token: Some(entropy()) });
        // A cluster without groups has no revision to name, and no pool that a late try could bring back.
        match self.status(false)?.groups.total {
            0 => self.call(&call),
            _ => self.add(&call),
        }
    }

    pub fn list_pools(&self) -> Result<Vec<PoolInfo>, Error> {
        self.call(&Call::get("pools"))
    }

    pub fn show_pool(&self, name: &str) -> Result<PoolInfo, Error> {
        self.call(&Call::get(path(name, "")))
    }

    pub fn set_pool(&self, name: &str, settings: &PoolSettings) -> Result<PoolInfo, Error> {
        self.change(&Call::post(path(name, "/settings"), settings))
    }

    pub fn delete_pool(&self, name: &str) -> Result<(), Error> {
        self.show_pool(name)?;
        match self.change(&Call::delete(path(name, ""))) {
            // An earlier try has done it.
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map(|IgnoredAny| ()),
        }
    }
}

fn path(name: &str, rest: &str) -> String {
    format!("pools/{}{rest}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
