//! The HTTP API, as docs/operations.md lists it.
//!
//! Invariant: without a credential nothing reaches the core, every error is an [`api::Error`] in
//! JSON, and requests are bounded in size and in time.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::to_bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use holdfast_block::GroupId;
use holdfast_manager::api::{
    self, Attach, ErrorKind, NewClone, NewVolume, Place, PlaceKind, Request as Call, SnapshotName,
};
use holdfast_trust::Serial;
use holdfast_wire::notice::Culprit;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::access::{self, Access, Caller};
use super::dashboard;
use super::inbox::{Input, Sender};
use crate::http_server::HttpServer;

const MOST_CONNECTIONS: usize = 1024;
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const MOST_AUDIT_ENTRIES: usize = 100_000;
pub(super) const LARGEST_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resize {
    pub size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invite {
    pub gateway: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Detach {
    pub force: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    pub name: String,
    pub token: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    pub token: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Export {
    pub gateway: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Balancer {
    pub paused: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    pub serials: Vec<Serial>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    pub seconds: u64,
}

#[derive(Deserialize)]
struct AuditQuery {
    last: usize,
}

#[derive(Deserialize)]
struct StatusQuery {
    #[serde(default)]
    fresh: bool,
}

#[derive(Deserialize)]
struct MapQuery {
    #[serde(default)]
    after: u64,
}

#[derive(Deserialize)]
struct DeleteQuery<Id> {
    id: Option<Id>,
}

type Core = State<Sender>;

type Gate = Extension<Arc<Access>>;

pub(super) fn start(
    listener: TcpListener,
    access: Arc<Access>,
    core: Sender,
) -> io::Result<HttpServer> {
    let app = routes()
        .layer(DefaultBodyLimit::max(LARGEST_BYTES))
        .layer(Extension(access.clone()))
        .layer(from_fn_with_state(access.clone(), access::guard))
        .layer(from_fn(answer_in_json))
        .with_state(core);
    let app = dashboard::routes().merge(app);
    HttpServer::start("http", listener, MOST_CONNECTIONS, Some(access), app)
}

fn routes() -> Router<Sender> {
    let status = |core, Query(StatusQuery { fresh })| call(core, Call::Status { fresh });
    let create = |core, Json(new): Json<NewVolume>| call(core, Call::Create(new));
    let delete =
        |core, Path(name), Query(DeleteQuery { id })| call(core, Call::Delete { name, id });
    let resize = |core, Path(name), Json(Resize { size_bytes })| {
        call(core, Call::Resize { name, size_bytes })
    };
    let limit = |core, Path(name), Json(limits)| call(core, Call::Limit { name, limits });
    let attach = |core, Path(name), Json(how): Json<Attach>| call(core, Call::Attach { name, how });
    let detach =
        |core, Path(name), Json(Detach { force })| call(core, Call::Detach { name, force });
    let invite =
        |core, Path(name), Json(Invite { gateway })| call(core, Call::Invite { name, gateway });
    let scrub = |core| call(core, Call::Scrub);
    let accept_loss = |core, Path(id)| call(core, Call::AcceptLoss { group: GroupId(id) });
    let balancer = |core, Json(Balancer { paused })| call(core, Call::PauseBalancer { paused });
    Router::new()
        .route("/v1/ready", get(ready))
        .route("/v1/status", get(status))
        .route("/v1/activity", get(|core| call(core, Call::Activity)))
        .route("/v1/map", get(|core, Query(MapQuery { after })| call(core, Call::Map { after })))
        .route("/v1/map/testimony", get(|core| call(core, Call::Testimony)))
        .route("/v1/volumes", get(list_volumes).post(create))
        .route("/v1/volumes/{name}", get(show_volume).delete(delete))
        .route("/v1/volumes/{name}/resize", post(resize))
        .route("/v1/volumes/{name}/limits", post(limit))
        .route("/v1/volumes/{name}/attach", post(attach))
        .route("/v1/volumes/{name}/detach", post(detach))
        .route("/v1/volumes/{name}/invite", post(invite))
        .route("/v1/scrub", post(scrub))
        .route("/v1/groups/{id}/accept-loss", post(accept_loss))
        .route("/v1/balancer", post(balancer))
        .merge(place_routes(PlaceKind::Drive))
        .merge(place_routes(PlaceKind::Server))
        .merge(place_routes(PlaceKind::Rack))
        .merge(snapshot_routes())
        .merge(credential_routes())
}

fn credential_routes() -> Router<Sender> {
    let revoke = |core, Json(Revoke { serials })| call(core, Call::Revoke { serials });
    Router::new()
        .route("/v1/credentials", get(credentials))
        .route("/v1/credentials/revoke", post(revoke))
        .route("/v1/tokens", post(token))
        .route("/v1/audit", get(audit))
}

fn place_routes(kind: PlaceKind) -> Router<Sender> {
    let drain = move |core, Path(name)| call(core, Call::Drain { place: Place { kind, name } });
    let undrain = move |core, Path(name)| call(core, Call::Undrain { place: Place { kind, name } });
    let remove = move |core, Path(name)| call(core, Call::Remove { place: Place { kind, name } });
    let start = move |core, Path(name), Json(maintenance)| {
        call(core, Call::StartMaintenance { place: Place { kind, name }, maintenance })
    };
    let end =
        move |core, Path(name)| call(core, Call::EndMaintenance { place: Place { kind, name } });
    let path = |action| format!("/v1/{kind}s/{{name}}/{action}");
    Router::new()
        .route(&path("drain"), post(drain).delete(undrain))
        .route(&path("remove"), post(remove))
        .route(&path("maintenance"), post(start).delete(end))
}

fn snapshot_routes() -> Router<Sender> {
    let list_all = |core| call(core, Call::ListSnapshots { volume: None });
    let list = |core, Path(volume)| call(core, Call::ListSnapshots { volume: Some(volume) });
    let create = |core, Path(volume), Json(NewSnapshot { name, token })| {
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        call(
            core,
            Call::CreateSnapshot { snapshot: SnapshotName { volume, name }, token, unix_time },
        )
    };
    let show = |core, Path(snapshot)| call(core, Call::ShowSnapshot { snapshot });
    let delete = |core, Path(snapshot), Query(DeleteQuery { id })| {
        call(core, Call::DeleteSnapshot { snapshot, id })
    };
    let rollback = |core, Path(snapshot), Json(Rollback { token })| {
        call(core, Call::Rollback { snapshot, token })
    };
    let clone = |core, Path(snapshot), Json(clone): Json<NewClone>| {
        call(core, Call::Clone { snapshot, clone })
    };
    let export = |core, Path(snapshot), Json(Export { gateway })| {
        call(core, Call::Export { snapshot, gateway })
    };
    let unexport = |core, Path(snapshot)| call(core, Call::Unexport { snapshot });
    let flatten = |core, Path(name)| call(core, Call::Flatten { name });
    Router::new()
        .route("/v1/snapshots", get(list_all))
        .route("/v1/volumes/{volume}/snapshots", get(list).post(create))
        .route("/v1/volumes/{volume}/snapshots/{name}", get(show).delete(delete))
        .route("/v1/volumes/{volume}/snapshots/{name}/rollback", post(rollback))
        .route("/v1/volumes/{volume}/snapshots/{name}/clone", post(clone))
        .route("/v1/volumes/{volume}/snapshots/{name}/export", post(export).delete(unexport))
        .route("/v1/volumes/{name}/flatten", post(flatten))
}

async fn answer_in_json(request: Request, next: Next) -> Response {
    let asked = format!("{} {}", request.method(), request.uri().path());
    let Ok(response) = timeout(CALL_TIMEOUT, next.run(request)).await else {
        return failure(ErrorKind::Unavailable.because("the request took too long; try again"));
    };
    if response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json") {
        return response;
    }
    // The router's and the extractors' own refusals are plain text.
    let status = response.status();
    let text = to_bytes(response.into_body(), LARGEST_BYTES).await.unwrap_or_default();
    let error = match String::from_utf8_lossy(&text).as_ref() {
        "" => ErrorKind::NotFound.because(format!("there is no {asked}; see docs/operations.md")),
        text => ErrorKind::Invalid.because(text),
    };
    (status, Json(error)).into_response()
}

async fn ask(State(core): Core, request: Call) -> Result<api::Response, api::Error> {
    let (reply, response) = oneshot::channel();
    core.send(Input::Call(request, reply)).await;
    response.await.unwrap_or_else(|_| Err(stopping()))
}

async fn call(core: Core, request: Call) -> Response {
    respond(ask(core, request).await)
}

fn respond(outcome: Result<impl Serialize, api::Error>) -> Response {
    outcome.map_or_else(failure, |response| Json(response).into_response())
}

async fn list_volumes(core: Core, Extension(caller): Extension<Caller>) -> Response {
    let mut outcome = ask(core, Call::List).await;
    if let Ok(api::Response::Volumes(volumes)) = &mut outcome {
        volumes.retain(|volume| caller.sees(volume));
    }
    respond(outcome)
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

async fn credentials(State(core): Core) -> Response {
    let (reply, credentials) = oneshot::channel();
    core.send(Input::Credentials(reply)).await;
    respond(credentials.await.map_err(|_| stopping()))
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
    let entries = access.audit.read(last.min(MOST_AUDIT_ENTRIES)).await;
    respond(entries.ok_or_else(|| ErrorKind::Unavailable.because("the log is busy; try again")))
}

async fn ready(State(core): Core) -> Response {
    let (reply, hindrance) = oneshot::channel();
    core.send(Input::Ready(reply)).await;
    match hindrance.await {
        Ok(None) => Json(api::Response::Done {}).into_response(),
        Ok(Some(why)) => failure(ErrorKind::Unavailable.because(why)),
        Err(_) => failure(stopping()),
    }
}

fn stopping() -> api::Error {
    ErrorKind::Unavailable.because("this manager is stopping; ask another")
}

pub(super) fn failure(error: api::Error) -> Response {
    let status = match error.kind {
        ErrorKind::Invalid => StatusCode::BAD_REQUEST,
        ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
        ErrorKind::Forbidden => StatusCode::FORBIDDEN,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::Conflict => StatusCode::CONFLICT,
        ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, Extension(error.clone()), Json(error)).into_response()
}
