//! The routes of the trash. Invariant: they name what is in it by its id.

use axum::Json;
use axum::extract::{Path, Query};
use holdfast_manager::api::{Request, TrashInfo, TrashRequest, VolumeInfo};

use super::Done;
use crate::api::bodies::Undelete;
use crate::manager::openapi::Routes;
use crate::manager::responses::call;

#[rustfmt::skip]
pub fn add(api: &mut Routes) {
    let ask = |core, request| call(core, Request::Trash(request));
    let list = move |core, Query(listing)| ask(core, TrashRequest::List(listing));
    api.add("GET /v1/trash", "listTrash", "List the next 1,000 volumes and snapshots in the trash", list)
        .for_projects().query::<String>("after", "The last id in the previous answer. Go on asking until an answer is empty")
        .query::<String>("project", "Only those of this project")
        .query::<String>("name", "Only those with this name or id")
        .gives::<Vec<TrashInfo>>();
    let undelete = move |core, Path(id), Json(Undelete { name })| ask(core, TrashRequest::Undelete { id, name });
    api.add("POST /v1/trash/{trashed}/undelete", "undelete", "Bring it back. For a snapshot, the answer is its volume", undelete)
        .for_projects().takes::<Undelete>().gives::<VolumeInfo>();
    let purge = move |core, Path(id)| ask(core, TrashRequest::Purge { id });
    api.add("DELETE /v1/trash/{trashed}", "purge", "Delete it for good, and free all that no clone reads", purge)
        .for_projects().gives::<Done>();
}
