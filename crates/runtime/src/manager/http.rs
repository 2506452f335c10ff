//! The HTTP API, as docs/operations.md lists it.
//!
//! Invariant: without the token nothing reaches the core, every error is an [`api::Error`] in
//! JSON, and requests are bounded in size and in time.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::to_bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use holdfast_block::GroupId;
use holdfast_manager::api::{
    self, Attach, ErrorKind, NewClone, NewVolume, Place, PlaceKind, Request as Call, SnapshotName,
};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::dashboard;
use super::inbox::{Input, Sender};
use crate::http_server::HttpServer;

const MOST_CONNECTIONS: usize = 1024;
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const LARGEST_BYTES: usize = 16 << 10;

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

pub fn start(listener: TcpListener, token: &str, core: Sender) -> io::Result<HttpServer> {
    let authorization: Arc<str> = format!("Bearer {token}").into();
    let app = routes()
        .layer(DefaultBodyLimit::max(LARGEST_BYTES))
        .layer(from_fn_with_state(authorization, guard))
        .with_state(core);
    HttpServer::start("http", listener, MOST_CONNECTIONS, dashboard::routes().merge(app))
}

fn routes() -> Router<Sender> {
    let status = |core, Query(StatusQuery { fresh })| call(core, Call::Status { fresh });
    let list = |core| call(core, Call::List);
    let create = |core, Json(new): Json<NewVolume>| call(core, Call::Create(new));
    let show = |core, Path(name)| call(core, Call::Show { name });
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
        .route("/v1/volumes", get(list).post(create))
        .route("/v1/volumes/{name}", get(show).delete(delete))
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

async fn guard(State(expected): State<Arc<str>>, request: Request, next: Next) -> Response {
    let given = request.headers().get(AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
    if !bool::from(given.ct_eq(expected.as_bytes())) {
        let why = "the API token is missing or wrong; send `Authorization: Bearer` and the \
                   api-token from this cluster's file";
        let refusal = failure(ErrorKind::Unauthorized.because(why));
        return ([(CONNECTION, "close")], refusal).into_response();
    }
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

async fn call(State(core): Core, request: Call) -> Response {
    let (reply, response) = oneshot::channel();
    core.send(Input::Call(request, reply)).await;
    match response.await {
        Ok(Ok(response)) => Json(response).into_response(),
        Ok(Err(error)) => failure(error),
        Err(_) => stopping(),
    }
}

async fn ready(State(core): Core) -> Response {
    let (reply, hindrance) = oneshot::channel();
    core.send(Input::Ready(reply)).await;
    match hindrance.await {
        Ok(None) => Json(api::Response::Done {}).into_response(),
        Ok(Some(why)) => failure(ErrorKind::Unavailable.because(why)),
        Err(_) => stopping(),
    }
}

fn stopping() -> Response {
    failure(ErrorKind::Unavailable.because("this manager is stopping; ask another"))
}

fn failure(error: api::Error) -> Response {
    let status = match error.kind {
        ErrorKind::Invalid => StatusCode::BAD_REQUEST,
        ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::Conflict => StatusCode::CONFLICT,
        ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, Json(error)).into_response()
}
