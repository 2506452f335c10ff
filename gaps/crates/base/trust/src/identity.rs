//! A role and a name.
//!
//! Invariant: a name is safe as part of a file's name, and an endpoint belongs to one identity.

use std::fmt;
use std::str::FromStr;

use holdfast_map::{Endpoint, GatewayId, LaneId, ServerId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most that a certificate's common name may hold.
const LONGEST_NAME: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Admin,
    ReadOnly,
    Manager,
    Server,
    Hypervisor,
    NbdClient,
    /// Reads its volumes' snapshots, and never the volumes.
    Backup,
    /// Manages the volumes of one project, and sees no others.
    Project,
}

impl Role {
    const NAMES: [(Self, &str); 8] = [
        (Self::Admin, "admin"),
        (Self::ReadOnly, "read-only"),
        (Self::Manager, "manager"),
        (Self::Server, "server"),
        (Self::Hypervisor, "hypervisor"),
        (Self::NbdClient, "nbd-client"),
        (Self::Backup, "backup"),
        (Self::Project, "project"),
    ];

    /// Its certificate names volumes, and is for NBD over TCP alone.
    pub fn is_for_nbd(self) -> bool {
        matches!(self, Self::NbdClient | Self::Backup)
    }

    /// It is trusted with every tenant's data, and so with the key to the permits.
    pub fn is_storage(self) -> bool {
        matches!(self, Self::Manager | Self::Server)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(Self::NAMES[*self as usize].1)
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::NAMES.iter().find(|(_, name)| *name == text).map(|&(role, _)| role);
        found.ok_or_else(|| format!("the roles are {}", Self::NAMES.map(|it| it.1).join(", ")))
    }
}

/// Written `ROLE-NAME`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String", into = "String")]
pub struct Identity {
    pub role: Role,
    name: String,
}

impl Identity {
    pub fn new(role: Role, name: &str) -> Result<Self, String> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if (1..=LONGEST_NAME).contains(&name.len()) && name.bytes().all(is_plain) {
            return Ok(Self { role, name: name.to_owned() });
        }
        Err(format!("{name:?} cannot be a name; use up to {LONGEST_NAME} letters, digits and ._-"))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn speaks_for(&self, endpoint: Endpoint) -> bool {
        match (self.role, endpoint) {
            (Role::Server, Endpoint::Shard(shard)) => shard.server == ServerId::named(&self.name),
            (Role::Hypervisor, Endpoint::Lane(lane)) => {
                lane.gateway == GatewayId::named(&self.name) && lane.index < LaneId::MOST
            }
            (Role::Manager, Endpoint::Manager(manager)) => manager.0.to_string() == self.name,
            _ => false,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role, self.name))
    }
}

impl FromStr for Identity {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let split = |&(role, word)| Some((role, text.strip_prefix(word)?.strip_prefix('-')?));
        let (role, name) = (Role::NAMES.iter().find_map(split))
            .ok_or_else(|| format!("{text:?} should look like ROLE-NAME, as in server-store1"))?;
        Self::new(role, name)
    }
}

impl TryFrom<String> for Identity {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Identity> for String {
    fn from(identity: Identity) -> Self {
        identity.to_string()
    }
}
