//! Whose a drive is. A device that two machines can reach has no lock that both would heed.
//!
//! Invariant: only a format or an adoption gives a drive to another host or another server. An opening
//! only fills in what those have left open.

use std::fmt;

use holdfast_block::DriveId;
use serde::{Deserialize, Serialize};

/// The longest texts for which a superblock has room.
pub const LONGEST_HOST_ID: usize = 32;
pub const LONGEST_SERVER_NAME: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Stands for a machine, through all its boots.
    pub host: String,
    /// If none is named, the first server on that host to open the drive gets it.
    pub server: Option<String>,
}

/// What a superblock says of its drive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub drive: DriveId,
    pub format: u32,
    /// Release 1 recorded none.
    pub owner: Option<Owner>,
    /// Empty if the format named none.
    pub pool: String,
    /// The store has never been opened.
    pub is_new: bool,
}

/// Who opens a store.
#[derive(Clone, Debug, Default)]
pub enum Opener {
    /// It leaves the owner as it is.
    #[default]
    Tool,
    /// It is refused another's drive, and becomes the owner of any other.
    Server(Owner),
    /// It becomes the owner in any case.
    Adopter(Owner),
}

impl Owner {
    pub fn new(host: &str, server: &str) -> Self {
        Self { host: host.into(), server: Some(server.into()) }
    }
}

impl Label {
    /// The owner, if that is not this server.
    pub fn other_owner(&self, server: &Owner) -> Option<&Owner> {
        let is_other_name = |it: &Owner| it.server.is_some() && it.server != server.server;
        self.owner.as_ref().filter(|it| it.host != server.host || is_other_name(it))
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.server {
            Some(server) => write!(f, "server {server} on host {}", self.host),
            None => write!(f, "host {}", self.host),
        }
    }
}
