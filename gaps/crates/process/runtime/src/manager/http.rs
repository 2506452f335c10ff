//! Serves the HTTP API's routes.
//!
//! Invariant: without a credential nothing reaches the core, every error is an [`api::Error`] in
//! JSON, and requests are bounded in size and in time.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_manager::api::ErrorKind;
use tokio::time::timeout;

use super::access::{self, Access};
use super::inbox::Sender;
use super::responses::{LARGEST_BYTES, failure};
use super::{dashboard, routes};
use crate::http_server::HttpServer;

const MOST_CONNECTIONS: usize = 1024;
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) fn start(
    listener: TcpListener,
    access: Arc<Access>,
    core: Sender,
) -> io::Result<HttpServer> {
    let app = routes::all()
        .into_router()
        .layer(DefaultBodyLimit::max(LARGEST_BYTES))
        .layer(Extension(access.clone()))
        .layer(from_fn_with_state(access.clone(), access::guard))
        .layer(from_fn(answer_in_json))
        .with_state(core);
    let app = dashboard::routes().merge(app);
    HttpServer::start("http", listener, MOST_CONNECTIONS, access, app)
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
    match String::from_utf8_lossy(&text).as_ref() {
        "" => {
            let why = format!("there is no {asked}; see /v1/openapi.json");
            (status, Json(ErrorKind::NotFound.because(why))).into_response()
        }
        text => failure(ErrorKind::Invalid.because(text)),
    }
}
