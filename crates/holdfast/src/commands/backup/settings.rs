//! What a backup records of its volume besides the data.
//!
//! Invariant: within a cluster, a project is known by its id. A later one of that name is another tenant.

use anyhow::{Result, ensure};
use holdfast_backup::Origin;
use holdfast_manager::api::{Labels, VolumeInfo};
use holdfast_map::{CacheMode, RateLimits};
use holdfast_runtime::client::Client;
use serde::{Deserialize, Serialize};

use super::gateway::Gateway;

/// What a restored volume takes over. Backups hold it as JSON, so a new field needs a default.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub cache: CacheMode,
    pub limits: RateLimits,
    pub project: String,
    /// Release 2 did not record it.
    pub project_id: Option<String>,
    pub labels: Labels,
    pub serial: String,
}

impl Settings {
    pub fn now(client: &Client, volume: &VolumeInfo) -> Result<Self> {
        let VolumeInfo { cache, limits, project, labels, serial, .. } = volume.clone();
        let project_id = Some(client.show_project(&project)?.id);
        Ok(Self { cache, limits, project, project_id, labels, serial })
    }

    pub fn of(origin: &Origin) -> Result<Self> {
        Ok(serde_json::from_str(&origin.settings)?)
    }

    /// Whether that cluster's project with that id only shares a name with the backup's.
    pub fn is_of_a_namesake(&self, origin: &Origin, cluster: &str, id: &Option<String>) -> bool {
        origin.cluster == cluster && self.project_id.is_some() && self.project_id != *id
    }

    /// Where a restore goes if the operator names no project.
    pub fn own_project(origin: &Origin, gateway: &Gateway) -> Result<String> {
        let settings = Self::of(origin)?;
        let (name, cluster) = (&settings.project, gateway.cluster.id.to_string());
        ensure!(
            !settings.is_of_a_namesake(
                origin,
                &cluster,
                &Some(gateway.client.show_project(name)?.id)
            ),
            "that backup is of an earlier project named {name}, which has been deleted. If the present \
             one is to have its data, give --project {name}"
        );
        Ok(settings.project)
    }
}
