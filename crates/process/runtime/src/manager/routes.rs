//! The routes of the HTTP API, with those of its submodules. docs/openapi.json is made from this.
//!
//! Invariant: a route only translates. What may be asked is in `access`, and what happens in the core.

mod jobs;
mod listings;
mod pools;
mod projects;
mod trash;
mod upgrades;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_block::VolumeId;
use holdfast_manager::api::{
    self, AcceptLoss, Activity, Affected, Attach, AttachmentInfo, ErrorKind, GatewayInfo,
    Maintenance, MapRebuild, MapRevision, NewClone, NewLimits, NewVolume, Place, PlaceKind,
    RebuildMap, Request as Call, ScrubRound, SnapshotInfo, SnapshotName, Status, TrustSurvivors,
    VolumeInfo, VolumeSettings,
};
use holdfast_trust::{Serial, Token};
use holdfast_wire::notice::Culprit;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::oneshot;

use self::listings::Chosen;
use super::access::{Access, Caller};
use super::inbox::Input;
use super::openapi::Routes;
use super::responses::{Core, ask, call, failure, respond, stopping};
use crate::api::bodies::*;
use crate::api::{AuditEntry, Credentials};

const MOST_AUDIT_ENTRIES: usize = 100_000;
const WITH_SNAPSHOTS: &str = "Its snapshots go too. Without this, one that has any is refused";

type Gate = Extension<Arc<Access>>;

/// An empty object.
#[derive(JsonSchema)]
struct Done {}

#[derive(Deserialize)]
struct AuditQuery {
    last: Option<usize>,
}

#[derive(Deserialize)]
struct StatusQuery {
    #[serde(default)]
    fresh: bool,
}

#[derive(Deserialize)]
struct DeleteQuery<Id> {
    id: Option<Id>,
    #[serde(default)]
    with_snapshots: bool,
    #[serde(default)]
    purge: bool,
}

#[derive(Deserialize)]
struct GiveUpQuery {
    #[serde(default)]
    give_up_blocks: bool,
}

pub fn openapi_document() -> Value {
    all().document()
}

pub(super) fn all() -> Routes {
    let mut api = Routes::new();
    cluster(&mut api);
    volumes(&mut api);
    attachments(&mut api);
    snapshots(&mut api);
    pools::add(&mut api);
    projects::add(&mut api);
    trash::add(&mut api);
    jobs::add(&mut api);
    upgrades::add(&mut api);
    for kind in [PlaceKind::Drive, PlaceKind::Server, PlaceKind::Rack] {
        places(&mut api, kind);
    }
    security(&mut api);
    api
}

#[rustfmt::skip]
fn cluster(api: &mut Routes) {
    api.add("GET /v1/ready", "ready", "Succeeds if this manager can change the map", ready)
        .for_projects().gives::<Done>();
    let revocations = async |Extension(access): Gate| Json(access.keyring.trust().revoked.clone());
    api.add("GET /v1/revocations", "revocations", "The serials that this manager refuses", revocations)
        .for_projects().gives::<Vec<Serial>>();
    api.add("GET /v1/marks", "marks", "How far each group has got, for the other managers", marks)
        .gives::<Vec<Value>>();
    api.add("GET /v1/openapi.json", "openapi", "This document", async || Json(openapi_document()))
        .for_projects().gives::<Value>();
    let status = |core, Query(StatusQuery { fresh })| call(core, Call::Status { fresh });
    api.add("GET /v1/status", "status", "What is wrong, and what to do", status)
        .query::<bool>("fresh", "Count only reports written after this request")
        .gives::<Status>();
    let revision = |core| call(core, Call::ShowRevision);
    api.add("GET /v1/revision", "showRevision", "The map's revision, for a change to name", revision)
        .for_projects().gives::<MapRevision>();
    let activity = |core| call(core, Call::Activity);
    api.add("GET /v1/activity", "activity", "Recent traffic and events", activity)
        .gives::<Activity>();
    let scrub = |core| call(core, Call::Scrub);
    api.add("POST /v1/scrub", "scrub", "Have every drive check its data now", scrub)
        .gives::<ScrubRound>();
    let balancer = |core, Json(Balancer { paused })| call(core, Call::PauseBalancer { paused });
    api.add("POST /v1/balancer", "setBalancer", "Pause or resume the balancer", balancer)
        .takes::<Balancer>().gives::<Done>();
    let trust = |core, Json(groups)| call(core, Call::TrustSurvivors(groups));
    let summary = "Restart stalled groups from the one counted copy that each has left";
    api.add("POST /v1/groups/trust-survivors", "trustSurvivors", summary, trust)
        .takes::<TrustSurvivors>().gives::<Done>();
    let accept = |core, Json(loss)| call(core, Call::AcceptLoss(loss));
    let summary = "Restart stalled groups without their data. A conflict if any has not lost it";
    api.add("POST /v1/groups/accept-loss", "acceptLoss", summary, accept)
        .takes::<AcceptLoss>().gives::<Affected>();
    let dismiss = |core, Path(name)| call(core, Call::DismissLoss { name });
    let summary = "Stop listing it as damaged by the losses accepted so far";
    api.add("POST /v1/volumes/{volume}/dismiss-loss", "dismissLoss", summary, dismiss)
        .gives::<VolumeInfo>();
    let rebuild = |core, Json(how)| call(core, Call::RebuildMap(how));
    let summary = "Begin to rebuild the map from the drives. Then watch it at the same manager";
    api.add("POST /v1/map/rebuild", "rebuildMap", summary, rebuild)
        .takes::<RebuildMap>().gives::<MapRebuild>();
    let show = |core| call(core, Call::ShowMapRebuild);
    api.add("GET /v1/map/rebuild", "showMapRebuild", "How this manager's rebuild is going", show)
        .gives::<MapRebuild>();
    let confirm = |core| call(core, Call::ConfirmMap);
    let summary = "Have this manager use the map although too few drives have confirmed it";
    api.add("POST /v1/map/confirm", "confirmMap", summary, confirm)
        .gives::<Done>();
    let give_up = |core| call(core, Call::GiveUpManagers);
    let summary = "Put the managers of this one's cluster file in the place of those that are lost";
    api.add("POST /v1/map/confirm/managers", "confirmManagers", summary, give_up)
        .gives::<Done>();
}

#[rustfmt::skip]
fn volumes(api: &mut Routes) {
    api.add("GET /v1/volumes", "listVolumes", "List the next 1,000 volumes, by name", list_volumes)
        .for_projects().chooses_volumes()
        .gives::<Vec<VolumeInfo>>();
    let create = |core, Json(new): Json<NewVolume>| call(core, Call::Create(new));
    api.add("POST /v1/volumes", "createVolume", "Create a volume", create)
        .for_projects().takes::<NewVolume>().gives::<VolumeInfo>();
    api.add("GET /v1/volumes/{volume}", "showVolume", "Show a volume", show_volume)
        .for_projects().gives::<VolumeInfo>();
    let delete = |core, Path(name), Query(DeleteQuery { id, with_snapshots, purge })| match purge {
        true => call(core, Call::Delete { name, id, with_snapshots }),
        false => call(core, Call::MoveToTrash { name, id, with_snapshots }),
    };
    api.add("DELETE /v1/volumes/{volume}", "deleteVolume", "Move a detached volume to the trash", delete)
        .for_projects().query::<VolumeId>("id", "With it a repeat succeeds, and spares a later volume of that name")
        .query::<bool>("with_snapshots", WITH_SNAPSHOTS)
        .query::<bool>("purge", "Delete it for good, and free all that no clone reads")
        .gives::<Done>();
    let check = |core, Path(name), Query(DeleteQuery::<VolumeId> { with_snapshots, .. })| {
        call(core, Call::CheckDelete { name, with_snapshots })
    };
    let summary = "Succeeds if it could be deleted once it is detached. It changes nothing";
    api.add("GET /v1/volumes/{volume}/deletable", "checkDelete", summary, check)
        .for_projects().query::<bool>("with_snapshots", WITH_SNAPSHOTS)
        .gives::<Done>();
    let slow = |core, Path(name)| call(core, Call::ListSlowCommits { name });
    let summary = "Its slowest commits of the last ten minutes, and where each waited";
    api.add("GET /v1/volumes/{volume}/slow", "listSlowCommits", summary, slow)
        .for_projects().gives::<Vec<api::SlowCommitInfo>>();
    let rename = |core, Path(name), Json(Rename { id, to })| call(core, Call::Rename { name, id, to });
    let summary = "Give it another name. No gateway may be serving it or its snapshots";
    api.add("POST /v1/volumes/{volume}/rename", "renameVolume", summary, rename)
        .for_projects().takes::<Rename>().gives::<VolumeInfo>();
    let finish = |core, Path(name), Json(how)| call(core, Call::Finish { name, how });
    let summary = "Say that an unfinished one has all of its image, so that guests may have it. It must be detached";
    api.add("POST /v1/volumes/{volume}/finish", "finishVolume", summary, finish)
        .for_projects().takes::<api::Finish>().gives::<VolumeInfo>();
    let set = |core, Path(name), Json(settings)| call(core, Call::Set { name, settings });
    api.add("POST /v1/volumes/{volume}/settings", "setVolume", "Change its labels, protection, project or serial number", set)
        .for_projects().takes::<VolumeSettings>().gives::<VolumeInfo>();
    let resize = |core, Path(name), Json(Resize { size_bytes, token })| match token {
        Some(token) => call(core, Call::Grow { name, size_bytes, token }),
        None => call(core, Call::Resize { name, size_bytes }),
    };
    api.add("POST /v1/volumes/{volume}/resize", "resizeVolume", "Grow it", resize)
        .for_projects().takes::<Resize>().gives::<VolumeInfo>();
    let reconnect = |core, Path(name)| call(core, Call::Reconnect { name });
    let summary = "Close its NBD connections, once for each size, so that QEMU can learn that size";
    api.add("POST /v1/volumes/{volume}/reconnect", "reconnectVolume", summary, reconnect)
        .for_projects().gives::<VolumeInfo>();
    let limit = |core, Path(name), Json(limits)| call(core, Call::Limit { name, limits });
    api.add("POST /v1/volumes/{volume}/limits", "limitVolume", "Change its limits", limit)
        .for_projects().takes::<NewLimits>().gives::<VolumeInfo>();
    let attach = |core, Path(name), Json(how): Json<Attach>| call(core, Call::Attach { name, how });
    let summary = "Give it to a gateway, or begin a migration. Guests can connect once that attachment is ready";
    api.add("POST /v1/volumes/{volume}/attach", "attachVolume", summary, attach)
        .for_projects().takes::<Attach>().gives::<VolumeInfo>();
    let detach = |core, Path(name), Json(Detach { force })| call(core, Call::Detach { name, force });
    let summary = "Have its gateway let go. Its state becomes detached, or goes back to serving if a guest has it open";
    api.add("POST /v1/volumes/{volume}/detach", "detachVolume", summary, detach)
        .for_projects().takes::<Detach>().gives::<VolumeInfo>();
    let invite = |core, Path(name), Json(Invite { gateway })| call(core, Call::Invite { name, gateway });
    let summary = "Let a second gateway offer it, for a live migration";
    api.add("POST /v1/volumes/{volume}/invite", "inviteGateway", summary, invite)
        .for_projects().takes::<Invite>().gives::<VolumeInfo>();
    let dismiss = |core, Path(name)| call(core, Call::Dismiss { name });
    api.add("DELETE /v1/volumes/{volume}/invite", "dismissVisitors", "End every attachment but the one that has it", dismiss)
        .for_projects().gives::<VolumeInfo>();
    let flatten = |core, Path(name)| call(core, Call::Flatten { name });
    api.add("POST /v1/volumes/{volume}/flatten", "flattenVolume", "Free a clone of its parents", flatten)
        .for_projects().gives::<VolumeInfo>();
    let cancel = |core, Path(name)| call(core, Call::CancelFlatten { name });
    api.add("DELETE /v1/volumes/{volume}/flatten", "cancelFlatten", "Call a flattening off", cancel)
        .for_projects().gives::<VolumeInfo>();
}

#[rustfmt::skip]
fn attachments(api: &mut Routes) {
    let show = |core, Path(id)| call(core, Call::ShowAttachment { id });
    api.add("GET /v1/attachments/{id}", "showAttachment", "Show one that is live or deposed", show)
        .for_projects().gives::<AttachmentInfo>();
    let release = |core, Path(id), Json(Detach { force })| call(core, Call::Release { id, force });
    let summary = "Say that its guest has gone. It is releasing until its gateway has saved every write";
    api.add("POST /v1/attachments/{id}/release", "releaseAttachment", summary, release)
        .for_projects().takes::<Detach>().gives::<Done>();
    let list = |core| call(core, Call::ListGateways);
    api.add("GET /v1/gateways", "listGateways", "List the gateways", list)
        .gives::<Vec<GatewayInfo>>();
    let evacuate = |core, Path(gateway), Json(Detach { force })| call(core, Call::Evacuate { gateway, force });
    let summary = "Take all its volumes by force. Refused while it reports, unless forced";
    api.add("POST /v1/gateways/{name}/evacuate", "evacuateGateway", summary, evacuate)
        .takes::<Detach>().gives::<GatewayInfo>();
    let remove = |core, Path(gateway)| call(core, Call::RemoveGateway { gateway });
    api.add("DELETE /v1/gateways/{name}", "removeGateway", "Forget one that is down and serves nothing", remove)
        .gives::<Done>();
}

#[rustfmt::skip]
fn snapshots(api: &mut Routes) {
    let one = |method: &str, action: &str| {
        format!("{method} /v1/volumes/{{volume}}/snapshots/{{name}}{action}")
    };
    let list_all = |core, Chosen(listing)| call(core, Call::ListAllSnapshots(listing));
    api.add("GET /v1/snapshots", "listAllSnapshots", "List the next few volumes' snapshots", list_all)
        .for_projects().chooses_volumes()
        .gives::<Vec<SnapshotInfo>>();
    let list = |core, Path(volume)| call(core, Call::ListSnapshots { volume });
    api.add("GET /v1/volumes/{volume}/snapshots", "listSnapshots", "List its snapshots", list)
        .for_projects().gives::<Vec<SnapshotInfo>>();
    let create = |core, Path(volume), Json(NewSnapshot { name, with, owners, token })| {
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let snapshot = SnapshotName { volume, name };
        call(core, match with.is_empty() {
            true => Call::CreateSnapshot { snapshot, owners, token, unix_time },
            false => Call::CreateJointSnapshot { snapshot, with, owners, token, unix_time },
        })
    };
    let summary = "Take a snapshot. It can be used once it is ready";
    api.add("POST /v1/volumes/{volume}/snapshots", "createSnapshot", summary, create)
        .for_projects().takes::<NewSnapshot>().gives::<SnapshotInfo>();
    let show = |core, Path(snapshot)| call(core, Call::ShowSnapshot { snapshot });
    api.add(&one("GET", ""), "showSnapshot", "Show a snapshot", show)
        .for_projects().gives::<SnapshotInfo>();
    let delete = |core, Path(snapshot), Query(DeleteQuery { id, .. })| {
        call(core, Call::DeleteSnapshot { snapshot, id })
    };
    api.add(&one("DELETE", ""), "deleteSnapshot", "Delete it. Its data stays while a clone reads it", delete)
        .for_projects().query::<u64>("id", "With it a repeat succeeds, and spares a later snapshot of that name")
        .gives::<Done>();
    let rollback = |core, Path(snapshot), Json(Rollback { id, token, purge })| {
        call(core, Call::Rollback { snapshot, id, token, purge })
    };
    api.add(&one("POST", "/rollback"), "rollBack", "Take its detached volume back to it", rollback)
        .for_projects().takes::<Rollback>().gives::<VolumeInfo>();
    let clone = |core, Path(snapshot), Json(clone): Json<NewClone>| {
        call(core, Call::Clone { snapshot, clone })
    };
    api.add(&one("POST", "/clone"), "cloneSnapshot", "Make a new volume from it", clone)
        .for_projects().takes::<NewClone>().gives::<VolumeInfo>();
    let export = |core, Path(snapshot), Json(Export { gateway })| {
        call(core, Call::Export { snapshot, gateway })
    };
    api.add(&one("POST", "/export"), "exportSnapshot", "Have a gateway serve it, read-only", export)
        .for_projects().takes::<Export>().gives::<SnapshotInfo>();
    let unexport = |core, Path(snapshot), Query(DeleteQuery { id, .. })| match id {
        Some(id) => call(core, Call::EndExport { snapshot, id }),
        None => call(core, Call::Unexport { snapshot }),
    };
    api.add(&one("DELETE", "/export"), "unexportSnapshot", "End its exports", unexport)
        .for_projects().query::<VolumeId>("id", "End only this one")
        .gives::<SnapshotInfo>();
}

#[rustfmt::skip]
fn places(api: &mut Routes, kind: PlaceKind) {
    let line = |method: &str, action: &str| format!("{method} /v1/{kind}s/{{name}}/{action}");
    let id = |verb: &str| format!("{verb}{kind:?}");
    let drain = move |core, Path(name), Query(GiveUpQuery { give_up_blocks })| {
        let place = Place { kind, name };
        call(core, if give_up_blocks { Call::GiveUp { place } } else { Call::Drain { place } })
    };
    api.add(&line("POST", "drain"), &id("drain"), "Move every copy off it", drain)
        .query::<bool>("give_up_blocks", "Also have groups stop waiting for last writes that only its absent drives may have, which are then lost for ever")
        .gives::<Place>();
    let undrain = move |core, Path(name)| call(core, Call::Undrain { place: Place { kind, name } });
    api.add(&line("DELETE", "drain"), &id("undrain"), "Put it back in service", undrain)
        .gives::<Place>();
    if kind == PlaceKind::Drive {
        let find = move |core, Path(name)| call(core, Call::FindToRemove { place: Place { kind, name } });
        api.add(&line("GET", "remove"), "findDriveToRemove", "The drive that a removal by this name means", find)
            .gives::<Place>();
    }
    let remove = move |core, Path(name), Query(GiveUpQuery { give_up_blocks })| {
        call(core, Call::Remove { place: Place { kind, name }, give_up_blocks })
    };
    api.add(&line("POST", "remove"), &id("remove"), "Retire it, once it has been drained", remove)
        .query::<bool>("give_up_blocks", "Even if it may have the last good copy of some blocks, which are then lost for ever")
        .gives::<Place>();
    let start = move |core, Path(name), Json(maintenance)| {
        call(core, Call::StartMaintenance { place: Place { kind, name }, maintenance })
    };
    let summary = "Have its groups serve without it, and not rebuild it";
    api.add(&line("POST", "maintenance"), &id("startMaintenanceOf"), summary, start)
        .takes::<Maintenance>().gives::<Place>();
    let end = move |core, Path(name)| call(core, Call::EndMaintenance { place: Place { kind, name } });
    api.add(&line("DELETE", "maintenance"), &id("endMaintenanceOf"), "End its maintenance", end)
        .gives::<Place>();
}

#[rustfmt::skip]
fn security(api: &mut Routes) {
    api.add("GET /v1/credentials", "credentials", "Certificates in use, and revoked ones", credentials)
        .gives::<Credentials>();
    let revoke = |core, Json(Revoke { serials })| call(core, Call::Revoke { serials });
    api.add("POST /v1/credentials/revoke", "revoke", "Revoke certificates for good, but not the caller's own", revoke)
        .takes::<Revoke>().gives::<Done>();
    api.add("POST /v1/tokens", "createToken", "Get a token that only reads", token)
        .takes::<NewToken>().gives::<Token>();
    api.add("GET /v1/audit", "audit", "This manager's log of changes and refusals", audit)
        .query::<u64>("last", "Only so many of the newest")
        .gives::<Vec<AuditEntry>>();
}

/// Only the last page is empty, so pages of which the caller may see nothing are passed over.
async fn list_volumes(
    core: Core,
    Extension(caller): Extension<Caller>,
    Chosen(mut listing): Chosen,
) -> Response {
    loop {
        let mut outcome = ask(core.clone(), Call::List(listing.clone())).await;
        listing.after = None;
        // Nor may it learn which projects exist.
        if caller.is_confined() && outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::NotFound)
        {
            outcome = Ok(api::Response::Volumes(Vec::new()));
        }
        if let Ok(api::Response::Volumes(volumes)) = &mut outcome {
            let last = volumes.last().map(|volume| volume.name.clone());
            volumes.retain(|volume| caller.sees(volume));
            listing.after = last.filter(|_| volumes.is_empty());
        }
        if listing.after.is_none() {
            return respond(outcome);
        }
    }
}

async fn show_volume(
    core: Core,
    Extension(access): Gate,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Response {
    let outcome = ask(core, Call::Show { name: name.clone() }).await;
    let is_hidden = match &outcome {
        Ok(api::Response::Volume(volume)) => !caller.sees(volume),
        // Nor may it learn which names exist.
        Err(error) => error.kind == ErrorKind::NotFound && caller.is_confined(),
        Ok(_) => false,
    };
    if !is_hidden {
        return respond(outcome);
    }
    let who = caller.certificate.identity.to_string();
    let what = format!("to show the volume {name:?}");
    access.note_refusal(Culprit::Named(who.clone()), &what, "the volume is not granted to it");
    let why = format!("{name} is not granted to {who}; an administrator must attach it there");
    failure(ErrorKind::Forbidden.because(why))
}

async fn credentials(core: Core) -> Response {
    let (reply, credentials) = oneshot::channel();
    core.sender.send(Input::Credentials(reply)).await;
    respond(credentials.await.map_err(|_| stopping()))
}

async fn marks(core: Core) -> Response {
    let (reply, marks) = oneshot::channel();
    core.sender.send(Input::Marks(reply)).await;
    respond(marks.await.map_err(|_| stopping()))
}

async fn token(
    Extension(access): Gate,
    Extension(caller): Extension<Caller>,
    Json(NewToken { seconds }): Json<NewToken>,
) -> Response {
    let token = access.keyring.trust().token_for(&caller.certificate, Duration::from_secs(seconds));
    Json(token.expect("a manager has the key")).into_response()
}

async fn audit(Extension(access): Gate, Query(AuditQuery { last }): Query<AuditQuery>) -> Response {
    let entries = access.audit.read(last.unwrap_or(usize::MAX).min(MOST_AUDIT_ENTRIES)).await;
    respond(entries.ok_or_else(|| ErrorKind::Unavailable.because("the log is busy; try again")))
}

async fn ready(core: Core) -> Response {
    let (reply, hindrance) = oneshot::channel();
    core.sender.send(Input::Ready(reply)).await;
    match hindrance.await {
        Ok(None) => Json(api::Response::Done {}).into_response(),
        Ok(Some(why)) => failure(ErrorKind::Unavailable.because(why)),
        Err(_) => failure(stopping()),
    }
}
