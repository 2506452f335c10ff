//! Passes a call to the core, and turns the outcome into an HTTP response.
//!
//! Invariant: each kind of error has one status code.

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_manager::api::{self, ErrorKind, Request as Call};
use holdfast_trust::{Accepted, Role};
use serde::Serialize;
use tokio::sync::oneshot;

use super::inbox::{Input, Sender};
use super::parameters::seen_in;
use crate::api::UNSAVED_HEADER;

pub(super) const LARGEST_BYTES: usize = 16 << 10;

/// The way to the core, for one request.
#[derive(Clone)]
pub(super) struct Core {
    pub sender: Sender,
    seen: Option<u64>,
    caller: api::Caller,
}

impl FromRequestParts<Sender> for Core {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, sender: &Sender) -> Result<Self, Response> {
        let certificate: &Accepted = parts.extensions.get().expect("the guard adds it");
        let serials = certificate.serials().collect();
        // One that names no project is confined to none.
        let is_confined = certificate.identity.role == Role::Project;
        let caller = api::Caller {
            serials,
            project: is_confined.then(|| certificate.project.clone().unwrap_or_default()),
        };
        let seen =
            seen_in(&parts.headers).map_err(|why| failure(ErrorKind::Invalid.because(why)))?;
        Ok(Self { sender: sender.clone(), seen, caller })
    }
}

pub(super) async fn ask(core: Core, request: Call) -> Result<api::Response, api::Error> {
    let (reply, response) = oneshot::channel();
    core.sender.send(Input::Call(request, core.seen, core.caller, reply)).await;
    response.await.unwrap_or_else(|_| Err(stopping()))
}

pub(super) async fn call(core: Core, request: Call) -> Response {
    match ask(core, request).await {
        Ok(api::Response::Unsaved(it)) => ([(UNSAVED_HEADER, "true")], Json(it)).into_response(),
        outcome => respond(outcome),
    }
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
        ErrorKind::Conflict | ErrorKind::OverQuota => StatusCode::CONFLICT,
        ErrorKind::Outdated => StatusCode::PRECONDITION_FAILED,
        ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, Extension(error.clone()), Json(error)).into_response()
}
