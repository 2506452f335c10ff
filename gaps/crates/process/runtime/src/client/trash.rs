//! The client's operations on the trash. Invariant: each names an entry that a listing has shown.

use holdfast_manager::api::{Error, TrashInfo, TrashListing, VolumeInfo};
use serde::de::IgnoredAny;

use super::{Call, Client, query};
use crate::api::bodies::Undelete;

impl Client {
    /// Oldest first. `name` may be an id.
    pub fn list_trash(
        &self,
        project: Option<String>,
        name: Option<String>,
    ) -> Result<Vec<TrashInfo>, Error> {
        let path = format!("trash?{}", query(TrashListing { after: None, project, name }));
        let mut all = self
            .pages(path, None, |it: &TrashInfo| &it.id)
            .collect::<Result<Vec<_>, _>>()?
            .concat();
        all.sort_by_key(|it| it.deleted_at);
        Ok(all)
    }

    pub fn undelete(&self, entry: &TrashInfo, name: Option<String>) -> Result<VolumeInfo, Error> {
        self.change(&Call::post(format!("trash/{}/undelete", entry.id), &Undelete { name }))
    }

    pub fn purge(&self, entry: &TrashInfo) -> Result<(), Error> {
        self.change(&Call::delete(format!("trash/{}", entry.id))).map(|IgnoredAny| ())
    }
}
