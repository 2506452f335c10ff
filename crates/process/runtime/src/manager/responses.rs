//! Passes a call to the core, and turns the outcome into an HTTP response.
//!
//! Invariant: each kind of error has one status code.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_manager::api::{self, ErrorKind, Request as Call};
use serde::Serialize;
use tokio::sync::oneshot;

use super::inbox::{Input, Sender};

pub(super) const LARGEST_BYTES: usize = 16 << 10;

pub(super) type Core = State<Sender>;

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
