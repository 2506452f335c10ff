//! The routes of upgrades. Invariant: no project's credential reaches them.

use axum::Json;
use holdfast_manager::api::{FinishUpgrade, Request, UpgradeStatus};

use crate::manager::openapi::Routes;
use crate::manager::responses::call;

#[rustfmt::skip]
pub fn add(api: &mut Routes) {
    let show = |core| call(core, Request::ShowUpgrade);
    api.add("GET /v1/upgrade", "showUpgrade", "Show the active release, and what each process runs", show)
        .gives::<UpgradeStatus>();
    let finish = |core, Json(it)| call(core, Request::FinishUpgrade(it));
    api.add("POST /v1/upgrade/finish", "finishUpgrade", "Make the next release active, for ever", finish)
        .takes::<FinishUpgrade>().gives::<UpgradeStatus>();
}
