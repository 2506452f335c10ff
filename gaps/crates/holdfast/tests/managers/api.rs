//! The HTTP API as another program would meet it.

use std::num::NonZeroU64;
use std::process::Command;

use anyhow::{Context, Result};
use holdfast_campaign::shell;
use holdfast_map::RateLimits;
use serde_json::Value;

use crate::LIMIT;
use crate::control_plane::ControlPlane;
use crate::stand_in::Fleet;

/// The status code and the body, which must be JSON whatever was asked.
fn exchange(plane: &ControlPlane, who: &str, line: &str, body: &str) -> Result<(u16, Value)> {
    exchange_with(plane, who, line, body, &[])
}

fn exchange_with(
    plane: &ControlPlane,
    who: &str,
    line: &str,
    body: &str,
    options: &[&str],
) -> Result<(u16, Value)> {
    let (method, path) = line.split_once(' ').context("no path")?;
    let (folder, mut curl) = (&plane.file.folder, Command::new("curl"));
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}", "--request", method]);
    curl.args(["--header", "content-type: application/json", "--data", body]).args(options);
    curl.arg("--cacert").arg(folder.join("authority/ca.pem"));
    match who.strip_prefix("token ") {
        Some(token) => curl.args(["--oauth2-bearer", token]),
        None if who.is_empty() => &mut curl,
        None => curl.arg("--cert").arg(folder.join(format!("credentials/{who}.pem"))),
    };
    let answer = shell::run(curl.arg(format!("https://{}{path}", plane.file.managers[0].http)))?;
    let (body, code) = answer.split_at(answer.len() - 3);
    Ok((code.parse()?, serde_json::from_str(body).context(answer.clone())?))
}

#[test]
fn every_refusal_is_json_and_says_why() -> Result<()> {
    let plane = ControlPlane::start()?;
    let _fleet = Fleet::start(&plane.file, 3, 3, 1)?;
    plane.client.wait_healthy(LIMIT, |_| {})?;
    let (admin, token) = ("admin-root", format!("token {}", plane.client.token(LIMIT)?.token));
    let forged = token.replace("admin-root", "admin-boot");
    let create = r#"{"name": "db", "size_bytes": 4096, "token": 1}"#;
    let ask = |who, line, body| {
        holdfast_campaign::eventually("etcd to answer", || {
            Ok(Some(exchange(&plane, who, line, body)?).filter(|(code, _)| *code != 503))
        })
    };
    for _ in 0..2 {
        let (code, volume) = ask(admin, "POST /v1/volumes", create)?;
        assert_eq!((code, &volume["state"]), (200, &"detached".into()));
        assert!(volume["id"].as_str().is_some_and(|id| id.starts_with("v1-")), "{volume}");
    }
    let refusals = [
        ("", "GET /v1/status", "", 401, "token"),
        (&forged, "GET /v1/status", "", 401, "token"),
        (&token, "DELETE /v1/volumes/db", "", 403, "role"),
        (&token, "POST /v1/tokens", r#"{"seconds": 1}"#, 403, "role"),
        ("manager-1", "GET /v1/volumes", "", 403, "role"),
        (admin, "GET /v2/volumes", "", 404, "no GET /v2/volumes"),
        (admin, "PUT /v1/volumes", "", 405, "no PUT /v1/volumes"),
        (admin, "GET /v1/volumes/other", "", 404, "no volume named"),
        (admin, "POST /v1/volumes", "{", 400, "JSON"),
        (admin, "POST /v1/volumes", r#"{"name": "a", "size": 4096}"#, 400, "unknown field `size`"),
        (admin, "POST /v1/volumes", r#"{"name": "../a", "size_bytes": 4096}"#, 400, "cannot name"),
        (admin, "POST /v1/volumes", r#"{"name": "db", "size_bytes": 4096}"#, 409, "already exists"),
        (admin, "POST /v1/volumes/db/resize", r#"{"size_bytes": 5000}"#, 400, "multiple of 4K"),
        (admin, "POST /v1/groups/accept-loss", r#"{"groups": ["x"]}"#, 400, "groups"),
        (admin, "POST /v1/groups/accept-loss", r#"{"groups": [0]}"#, 409, "no loss to accept"),
    ];
    for (who, line, body, code, words) in refusals {
        let answer = ask(who, line, body)?;
        let says = answer.1["message"].as_str().is_some_and(|message| message.contains(words));
        assert!(answer.0 == code && says, "{line} {body}: {answer:?}");
    }
    let misspelt = ["--header", "holdfast-sen: 1"];
    assert_eq!(exchange_with(&plane, admin, "DELETE /v1/volumes/db", "", &misspelt)?.0, 400);
    assert_eq!(plane.client.list()?.len(), 1);
    Ok(())
}

/// The audit log shows just what the command sent, so the test can send it again.
#[test]
fn a_commands_request_that_arrives_again_later_undoes_nothing() -> Result<()> {
    let plane = ControlPlane::start()?;
    let _fleet = Fleet::start(&plane.file, 3, 3, 1)?;
    plane.client.wait_healthy(LIMIT, |_| {})?;
    let limits = |iops| RateLimits {
        iops: NonZeroU64::new(iops),
        bytes_per_second: None,
        ..Default::default()
    };
    plane.client.create("db", 4096, Default::default())?;
    plane.client.limit("db", limits(100).into())?;
    let sent = holdfast_campaign::eventually("the audit log", || {
        let mut entries = plane.client.audit(100)?.found.into_iter();
        Ok(entries.find(|it| it.what.starts_with("POST /v1/volumes/db/limits")))
    })?;
    let (_, rest) = sent.what.split_once(" as of revision ").context("it named no revision")?;
    let (seen, body) = rest.split_once(' ').context("it had no body")?;
    plane.client.limit("db", limits(200).into())?;

    let header = ["--header", &format!("holdfast-seen: {seen}")];
    let (code, error) = holdfast_campaign::eventually("etcd to answer", || {
        let answer =
            exchange_with(&plane, "admin-root", "POST /v1/volumes/db/limits", body, &header)?;
        Ok(Some(answer).filter(|(code, _)| *code != 503))
    })?;
    assert_eq!((code, &error["kind"]), (412, &"outdated".into()));
    assert_eq!(plane.client.show("db")?.limits, limits(200));
    Ok(())
}
