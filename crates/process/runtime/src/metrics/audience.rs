//! Who is scraping.
//!
//! Invariant: a volume's or a project's name is shown only to a credential that could list the volumes in the API.

use std::net::SocketAddr;

use holdfast_block::VolumeId;
use holdfast_manager::api::ProjectInfo;
use holdfast_trust::{Distrust, Keyring, Role};

use super::page::Labels;
use crate::http_server::{Doorman, Peer};

#[derive(Clone, Copy)]
pub enum Audience {
    Anyone,
    Operator,
}

impl Audience {
    /// A credential that does not do is refused, or its series would change their labels unnoticed.
    pub fn of(peer: &Peer, keyring: &Keyring) -> Result<Self, String> {
        if !peer.has_certificate() {
            return Ok(Self::Anyone);
        }
        let judged = peer.judge(&keyring.trust());
        match judged.map_err(|why| format!("the request is refused, because {why}"))?.identity.role
        {
            Role::Admin | Role::ReadOnly => Ok(Self::Operator),
            role => {
                Err(format!("a {role} credential may not scrape; use a read-only one, or none"))
            }
        }
    }

    pub fn project(self, project: &ProjectInfo) -> Labels {
        let known_as = match self {
            Self::Anyone => project.id.rsplit(':').next().unwrap_or_default(),
            Self::Operator => &project.name,
        };
        vec![("project", known_as.to_owned())]
    }

    pub fn volume(self, id: VolumeId, name: &str) -> Labels {
        let known_as = match self {
            Self::Anyone => id.to_string(),
            Self::Operator => name.to_owned(),
        };
        vec![("volume", known_as)]
    }
}

impl Doorman for Keyring {
    fn keyring(&self) -> &Keyring {
        self
    }

    fn handle_refusal(&self, from: SocketAddr, why: Distrust) {
        tracing::debug!("refused metrics to {from}, because {why}");
    }
}
