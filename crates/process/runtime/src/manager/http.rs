//! Serves the HTTP API's routes.
//!
//! Invariant: without a credential nothing reaches the core, every error is an [`api::Error`] in
//! JSON, and requests are bounded in size and in time.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_manager::api::{self, ErrorKind, Request as Call};
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::access::{self, Access};
use super::inbox::{Input, Sender};
use super::{dashboard, routes};
use crate::http_server::HttpServer;

const MOST_CONNECTIONS: usize = 1024;
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const LARGEST_BYTES: usize = 16 << 10;

pub(super) type Core = State<Sender>;

pub(super) fn start(
    listener: TcpListener,
    access: Arc<Access>,
    core: Sender,
) -> io::Result<HttpServer> {
    let app = routes::all()
        .router
        .layer(DefaultBodyLimit::max(LARGEST_BYTES))
        .layer(Extension(access.clone()))
        .layer(from_fn_with_state(access.clone(), access::guard))
        .layer(from_fn(answer_in_json))
        .with_state(core);
    let app = dashboard::routes().merge(app);
    HttpServer::start("http", listener, MOST_CONNECTIONS, Some(access), app)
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
        "" => ErrorKind::NotFound.because(format!("there is no {asked}; see /v1/openapi.json")),
        text => ErrorKind::Invalid.because(text),
    };
    (status, Json(error)).into_response()
}

pub(super) async fn ask(State(core): Core, request: Call) -> Result<api::Response, api::Error> {
    let (reply, response) = oneshot::channel();
    core.send(Input::Call(request, reply)).await;
    response.await.unwrap_or_else(|_| Err(stopping()))
}

pub(super) async fn call(core: Core, request: Call) -> Response {
    respond(ask(core, request).await)
}

pub(super) fn respond(outcome: Result<impl Serialize, api::Error>) -> Response {
    outcome.map_or_else(failure, |response| Json(response).into_response())
}

pub(super) fn stopping() -> api::Error {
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
