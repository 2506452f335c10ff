//! The routes of pools. Invariant: a project's credential may use none of them, and knows only of tiers.

use axum::Json;
use axum::extract::Path;
use holdfast_manager::api::{NewPool, PoolInfo, PoolRequest, PoolSettings, Request};

use super::Done;
use crate::manager::openapi::Routes;
use crate::manager::responses::call;

#[rustfmt::skip]
pub fn add(api: &mut Routes) {
    let ask = |core, request| call(core, Request::Pool(request));
    let list = move |core| ask(core, PoolRequest::List);
    api.add("GET /v1/pools", "listPools", "List the pools of drives, by name", list)
        .gives::<Vec<PoolInfo>>();
    let create = move |core, Json(new)| ask(core, PoolRequest::Create(new));
    api.add("POST /v1/pools", "createPool", "Create a pool, for the drives that are formatted with its name", create)
        .takes::<NewPool>().gives::<PoolInfo>();
    let show = move |core, Path(name)| ask(core, PoolRequest::Show { name });
    api.add("GET /v1/pools/{pool}", "showPool", "Show a pool", show)
        .gives::<PoolInfo>();
    let set = move |core, Path(name), Json(settings)| ask(core, PoolRequest::Set { name, settings });
    api.add("POST /v1/pools/{pool}/settings", "setPool", "Change its tier", set)
        .takes::<PoolSettings>().gives::<PoolInfo>();
    let delete = move |core, Path(name)| ask(core, PoolRequest::Delete { name });
    api.add("DELETE /v1/pools/{pool}", "deletePool", "Delete a pool that has no volumes, and empty its drives", delete)
        .gives::<Done>();
}
