//! The HTTP API as another program would meet it.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::LIMIT;
use crate::control_plane::ControlPlane;
use crate::stand_in::Fleet;

/// The status code and the body, which must be JSON whatever was asked.
fn exchange(plane: &ControlPlane, token: &str, line: &str, body: &str) -> Result<(u16, Value)> {
    let mut stream = TcpStream::connect(plane.file.managers[0].http)?;
    let request = format!(
        "{line} HTTP/1.0\r\nauthorization: Bearer {token}\r\ncontent-type: application/json\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").context("no body")?;
    Ok((head[9..12].parse()?, serde_json::from_str(body).context(response.clone())?))
}

#[test]
fn every_refusal_is_json_and_says_why() -> Result<()> {
    let plane = ControlPlane::start()?;
    let _fleet = Fleet::start(&plane.file, 3, 3, 1)?;
    plane.client.wait_healthy(LIMIT, |_| {})?;
    let token = plane.file.secrets.api_token.as_str();
    let create = r#"{"name": "db", "size_bytes": 4096, "token": 1}"#;
    let ask = |token, line, body| {
        holdfast_campaign::eventually("etcd to answer", || {
            Ok(Some(exchange(&plane, token, line, body)?).filter(|(code, _)| *code != 503))
        })
    };
    for _ in 0..2 {
        let (code, volume) = ask(token, "POST /v1/volumes", create)?;
        assert_eq!((code, &volume["id"], &volume["state"]), (200, &1.into(), &"detached".into()));
    }
    let refusals = [
        ("", "GET /v1/status", "", 401, "token"),
        (&token[1..], "DELETE /v1/volumes/db", "", 401, "token"),
        (token, "GET /v2/volumes", "", 404, "no GET /v2/volumes"),
        (token, "PUT /v1/volumes", "", 405, "no PUT /v1/volumes"),
        (token, "GET /v1/volumes/other", "", 404, "no volume named"),
        (token, "POST /v1/volumes", "{", 400, "JSON"),
        (token, "POST /v1/volumes", r#"{"name": "a", "size": 4096}"#, 422, "unknown field `size`"),
        (token, "POST /v1/volumes", r#"{"name": "../a", "size_bytes": 4096}"#, 400, "cannot name"),
        (token, "POST /v1/volumes", r#"{"name": "db", "size_bytes": 4096}"#, 409, "already exists"),
        (token, "POST /v1/volumes/db/resize", r#"{"size_bytes": 5000}"#, 400, "multiple of 4K"),
        (token, "POST /v1/groups/x/accept-loss", "", 400, "Cannot parse"),
        (token, "POST /v1/groups/0/accept-loss", "", 409, "no loss to accept"),
    ];
    for (token, line, body, code, words) in refusals {
        let answer = ask(token, line, body)?;
        let says = answer.1["message"].as_str().is_some_and(|message| message.contains(words));
        assert!(answer.0 == code && says, "{line} {body}: {answer:?}");
    }
    assert_eq!(plane.client.list()?.len(), 1);
    Ok(())
}
