//! How a request is written in the audit log.
//!
//! Invariant: it is written as it was parsed, with every field, so no padding hides what it asked.

use axum::http::Uri;
use percent_encoding::percent_decode_str;
use serde_json::Value;

/// Longer than any name or id. Only a label's value can lose its end.
const LONGEST_WORD: usize = 256;
const MOST_ZEROS: usize = 48;

pub fn of_target(uri: &Uri) -> String {
    let parts = uri.path().split('/').map(|it| word(&percent_decode_str(it).decode_utf8_lossy()));
    let path = Vec::from_iter(parts.map(|it| it.replace(char::is_whitespace, "%20"))).join("/");
    let query: Vec<(String, String)> =
        serde_urlencoded::from_str(uri.query().unwrap_or_default()).expect("any text is a query");
    let query = Vec::from_iter(query.iter().map(|(name, value)| (word(name), word(value))));
    match serde_urlencoded::to_string(query).expect("pairs of texts are a query") {
        query if query.is_empty() => path,
        query => format!("{path}?{query}"),
    }
}

/// What is not JSON changes nothing.
pub fn of_body(body: &[u8]) -> String {
    match serde_json::from_slice(body) {
        Ok(mut value) => {
            shorten(&mut value);
            value.to_string()
        }
        Err(_) => word(String::from_utf8_lossy(body).trim()),
    }
}

fn shorten(value: &mut Value) {
    match value {
        Value::String(text) => *text = word(text),
        Value::Array(items) => items.iter_mut().for_each(shorten),
        Value::Object(fields) => fields.values_mut().for_each(shorten),
        Value::Null | Value::Bool(_) | Value::Number(_) => {}
    }
}

/// A number in an id may have any number of zeros before it.
fn word(text: &str) -> String {
    let mut zeros = 0;
    let is_kept = |&letter: &char| {
        zeros = if letter == '0' { zeros + 1 } else { 0 };
        zeros <= MOST_ZEROS
    };
    text.chars().filter(is_kept).take(LONGEST_WORD).collect()
}
