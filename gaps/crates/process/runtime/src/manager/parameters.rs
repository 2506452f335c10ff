//! Refuses what a request brings and its operation does not take.
//!
//! Invariant: no part of a request is ignored, since it may be a misspelt guard. The OpenAPI document says
//! what is taken, so no route can forget this. A body's own type refuses the fields that it does not know.

use std::sync::Arc;

use axum::body::to_bytes;
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::Response;
use holdfast_manager::api::ErrorKind;
use serde_json::{Map, Value};

use super::responses::{LARGEST_BYTES, failure};
use crate::api::SEEN_HEADER;

pub(super) async fn refuse_unknown(
    State(document): State<Arc<Value>>,
    route: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Response {
    let (head, body) = request.into_parts();
    let method = if head.method == Method::HEAD { &Method::GET } else { &head.method };
    let operation = &document["paths"][route.as_str()][method.as_str().to_lowercase()];
    let Ok(body) = to_bytes(body, LARGEST_BYTES).await else {
        return failure(ErrorKind::Invalid.because("the request's body is too long, or cut short"));
    };
    let complaint = unknown_in_query(operation, &query)
        .or_else(|| unknown_header(&head.headers))
        .or_else(|| unheeded_condition(method, &head.headers))
        .or_else(|| seen_in(&head.headers).err())
        .or_else(|| unwanted_body(operation, &body))
        .or_else(|| {
            let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
            misplaced_array(
                &document,
                vec![schema],
                &serde_json::from_slice(&body).ok()?,
                "its body",
            )
        });
    // The router refuses a method that has no operation.
    match complaint.filter(|_| !operation.is_null()) {
        None => next.run(Request::from_parts(head, body.into())).await,
        Some(why) => failure(ErrorKind::Invalid.because(format!(
            "{method} {} {why}. Nothing was done; see /v1/openapi.json",
            route.as_str()
        ))),
    }
}

fn unknown_in_query(operation: &Value, query: &[(String, String)]) -> Option<String> {
    let parameters = operation["parameters"].as_array()?.iter().filter(|it| it["in"] == "query");
    let known = Vec::from_iter(parameters.filter_map(|it| it["name"].as_str()));
    let (unknown, _) = query.iter().find(|(name, _)| !known.contains(&name.as_str()))?;
    let known = if known.is_empty() { "none".to_owned() } else { known.join(" and ") };
    Some(format!("has no query parameter {unknown:?}; it takes {known}"))
}

/// Others are HTTP's own, or a proxy's.
fn unknown_header(headers: &HeaderMap) -> Option<String> {
    let mut names = headers.keys().map(|name| name.as_str());
    let unknown = names.find(|&name| name.contains("holdfast") && name != SEEN_HEADER)?;
    Some(format!("has no header {unknown:?}; the only one of ours is {SEEN_HEADER}"))
}

/// HTTP's own guards. Nothing here has an entity tag or a date to compare. A read may ignore them.
fn unheeded_condition(method: &Method, headers: &HeaderMap) -> Option<String> {
    let conditions = ["if-match", "if-none-match", "if-unmodified-since"];
    let given = conditions.into_iter().find(|&name| headers.contains_key(name))?;
    (!method.is_safe()).then(|| format!("cannot check the condition in the header {given:?}"))
}

/// Clients often send `null` or `{}` for nothing.
fn unwanted_body(operation: &Value, body: &[u8]) -> Option<String> {
    let has_no_field = |it: Option<Map<_, _>>| it.is_none_or(|fields| fields.is_empty());
    let is_nothing =
        || body.trim_ascii().is_empty() || serde_json::from_slice(body).is_ok_and(has_no_field);
    (operation["requestBody"].is_null() && !is_nothing())
        .then(|| "takes no body; any parameters that it has go in the query".to_owned())
}

/// The revision that the caller saw.
pub(super) fn seen_in(headers: &HeaderMap) -> Result<Option<u64>, String> {
    let why = || format!("needs a revision, from /v1/revision, in the header {SEEN_HEADER}");
    let seen = headers.get(SEEN_HEADER).map(|it| it.to_str().ok()?.parse().ok());
    seen.map(|it| it.ok_or_else(why)).transpose()
}

/// serde would take it for an object's fields in order. `value` is to fit one of `schemas`.
fn misplaced_array<'a>(
    document: &'a Value,
    mut schemas: Vec<&'a Value>,
    value: &Value,
    name: &str,
) -> Option<String> {
    let mut choices = Vec::new();
    while let Some(schema) = schemas.pop() {
        schemas.extend(schema["$ref"].as_str().and_then(|it| document.pointer(&it[1..])));
        schemas.extend(["anyOf", "oneOf"].iter().filter_map(|it| schema[it].as_array()).flatten());
        choices.extend(schema.is_object().then_some(schema));
    }
    match value {
        Value::Array(_)
            if !choices.is_empty() && choices.iter().all(|it| it["items"].is_null()) =>
        {
            Some(format!("takes no array as {name}"))
        }
        Value::Array(items) => items.iter().find_map(|item| {
            misplaced_array(
                document,
                choices.iter().map(|it| &it["items"]).collect(),
                item,
                "an item",
            )
        }),
        Value::Object(fields) => fields.iter().find_map(|(name, field)| {
            misplaced_array(
                document,
                choices.iter().map(|it| &it["properties"][name]).collect(),
                field,
                name,
            )
        }),
        _ => None,
    }
}
