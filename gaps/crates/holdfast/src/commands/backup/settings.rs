//! What a backup records of its volume besides the data.
//!
//! Invariant: within a cluster, a project is known by its id. A later one of that name is another tenant.

use anyhow::{Result, ensure};
use holdfast_backup::Origin;
use holdfast_block::VolumeId;
use holdfast_manager::api::{DEFAULT_PROJECT, Labels, Listing, VolumeInfo};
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
    /// The volumes that its schedule of backups takes together with it.
    #[serde(default)]
    pub scheduled_with: Vec<String>,
}

impl Settings {
    pub fn now(client: &Client, volume: &VolumeInfo) -> Result<Self> {
        let VolumeInfo { cache, limits, project, labels, serial, .. } = volume.clone();
        let project_id = Some(client.show_project(&project)?.id);
        let scheduled_with = volume.scheduled_with.clone().unwrap_or_default().backups;
        Ok(Self { cache, limits, project, project_id, labels, serial, scheduled_with })
    }

    /// The volumes that it was backed up together with, or else that it was scheduled with.
    pub fn belongs_with(origin: &Origin) -> Vec<String> {
        match Vec::from_iter(origin.partners().into_iter().map(|it| it.name)) {
            none if none.is_empty() => Self::of(origin).map_or(none, |it| it.scheduled_with),
            partners => partners,
        }
    }

    pub fn of(origin: &Origin) -> Result<Self> {
        Ok(serde_json::from_str(&origin.settings)?)
    }

    /// Whether that cluster's project with that id only shares a name with the backup's.
    pub fn is_of_a_namesake(&self, origin: &Origin, cluster: &str, id: &Option<String>) -> bool {
        origin.cluster == cluster && self.project_id.is_some() && self.project_id != *id
    }

    /// Where a restore goes if the operator names no project.
    pub fn own_project(
        origin: &Origin,
        Gateway { cluster, client, .. }: &Gateway,
    ) -> Result<String> {
        let settings = Self::of(origin)?;
        let (name, cluster) = (&settings.project, cluster.id.to_string());
        let remedy = format!("If the present one is to have its data, give --project {name}");
        ensure!(
            !settings.is_of_a_namesake(origin, &cluster, &Some(client.show_project(name)?.id)),
            "that backup is of an earlier project named {name}, which has been deleted. {remedy}"
        );
        // The default project cannot be deleted.
        let is_known =
            settings.project_id.is_some() || origin.cluster != cluster || name == DEFAULT_PROJECT;
        ensure!(
            is_known || has_volume(client, name, VolumeId(origin.volume_id))?,
            "release 2 made that backup, and its volume is not in project {name} now, so it may be of an earlier \
             project of that name. {remedy}"
        );
        Ok(settings.project)
    }
}

/// Even in the trash.
fn has_volume(client: &Client, project: &str, id: VolumeId) -> Result<bool> {
    let (project, search) = (Some(project.to_owned()), Some(id.to_string()));
    let listing =
        Listing { project: project.clone(), search: search.clone(), ..Listing::default() };
    Ok(client.list_some(&listing)?.iter().any(|it| it.id == id)
        || client.list_trash(project, search)?.iter().any(|it| it.id == id.to_string()))
}
