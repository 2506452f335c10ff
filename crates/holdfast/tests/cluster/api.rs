//! Every operation of docs/openapi.json, on a running cluster.
//!
//! Each is asked twice, of different managers, as after a lost answer. Requests and answers must fit
//! the document, and the repeat must succeed and give the same thing. With a parameter or a field too many,
//! each is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_campaign::{Cluster, Spec, eventually, shell};
use serde_json::{Value, json};

use crate::support::spec;

const DOCUMENT: &str = include_str!("../../../../docs/openapi.json");
/// What a second application of a change would have raised.
const IDENTIFYING: [&str; 4] = ["id", "generation", "snapshots", "size_bytes"];

/// The longest that each has taken.
pub type Times = BTreeMap<String, Duration>;

struct Api {
    times: Times,
    cluster: Cluster,
    document: Value,
    untried: BTreeSet<String>,
}

/// Asks again for as long as the manager is unavailable.
fn exchange(cluster: &Cluster, manager: &str, line: &str, body: &Value) -> Result<(u16, Value)> {
    exchange_as("admin-root", cluster, manager, line, body)
}

pub fn exchange_as(
    who: &str,
    cluster: &Cluster,
    manager: &str,
    line: &str,
    body: &Value,
) -> Result<(u16, Value)> {
    let mut lines = line.lines();
    let (method, path) = lines.next().and_then(|it| it.split_once(' ')).context("no path")?;
    let (dir, mut curl) = (cluster.dir(), Command::new("curl"));
    curl.args(lines.flat_map(|header| ["--header", header]));
    curl.args(["-sS", "--noproxy", "*", "-w", "%{http_code}", "-X", &method.to_uppercase()]);
    curl.arg("--cacert").arg(dir.join("authority/ca.pem"));
    curl.arg("--cert").arg(dir.join(format!("credentials/{who}.pem")));
    if !body.is_null() {
        curl.args(["--json", &body.to_string()]);
    }
    curl.arg(format!("https://{}{path}", cluster.process(manager)?.addresses[1]));
    eventually(line, || {
        let answer = shell::run(&mut curl)?;
        let (text, code) = answer.split_at(answer.len() - 3);
        ensure!(code != "503", answer);
        Ok(Some((code.parse()?, serde_json::from_str(text)?)))
    })
}

/// `line` is such as `GET /v1/status`. Any further lines are headers.
pub fn ask(cluster: &Cluster, line: &str, body: Value) -> Result<(u16, Value)> {
    exchange(cluster, "manager1", line, &body)
}

pub fn refuses(cluster: &Cluster, line: &str, body: Value, code: u16, words: &str) -> Result<()> {
    let (found, answer) = ask(cluster, line, body)?;
    let says = answer["message"].as_str().is_some_and(|it| it.contains(words));
    ensure!(found == code && says, "{line} gave {found}: {answer}");
    Ok(())
}

impl Api {
    fn operations(&self) -> impl Iterator<Item = (&str, &str, &Value)> {
        let paths = self.document["paths"].as_object().into_iter().flatten();
        paths.flat_map(|(path, methods)| {
            let methods = methods.as_object().into_iter().flatten();
            methods.map(move |(method, it)| (method.as_str(), path.as_str(), it))
        })
    }

    fn check(&self, described: &Value, value: &Value) -> Result<()> {
        let mut schema = described["content"]["application/json"]["schema"].clone();
        if schema == true {
            return Ok(());
        }
        ensure!(schema.is_object(), "the document has no schema for {value}");
        schema["components"] = self.document["components"].clone();
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        let fail = |error| anyhow!("{error:#}");
        compiler.add_resource("urn:schema", schema).map_err(fail)?;
        let index = compiler.compile("urn:schema", &mut schemas).map_err(fail)?;
        schemas.validate(value, index).map_err(|error| anyhow!("{value}: {error:#}"))
    }

    /// `arguments` fill the path's parameters, and any further one is the query.
    fn twice(&mut self, id: &str, arguments: &[&str], body: Value, code: u16) -> Result<Value> {
        let found = self.operations().find(|(.., it)| it["operationId"] == id);
        let (method, template, operation) = found.context(id.to_owned())?;
        let mut arguments = arguments.iter();
        let fill = |part: &'_ str| match part.starts_with('{') {
            true => arguments.next().expect("one for each").replace('/', "%2F"),
            false => part.to_owned(),
        };
        let mut path = template.split('/').map(fill).collect::<Vec<_>>().join("/");
        path.extend(arguments.map(|query| format!("?{query}")));
        if !body.is_null() {
            self.check(&operation["requestBody"], &body)?;
        }
        let line = format!("{method} {path}");
        if self.untried.contains(id) {
            let joint = if path.contains('?') { '&' } else { '?' };
            refuses(&self.cluster, &format!("{line}{joint}typo=1"), body.clone(), 400, "typo")?;
            let (mut spoilt, words) =
                (body.clone(), if body.is_null() { "no body" } else { "typo" });
            spoilt["typo"] = 1.into();
            refuses(&self.cluster, &line, spoilt, 400, words)?;
        }
        let ask = |manager| exchange(&self.cluster, manager, &line, &body);
        let began = Instant::now();
        let (first, took, repeat) = (ask("manager1")?, began.elapsed(), ask("manager2")?);
        let failure = &self.document["components"]["responses"]["Failure"];
        for (found, answer) in [&first, &repeat] {
            ensure!(*found == code, "{id} gave {found}: {answer}");
            self.check(if code == 200 { &operation["responses"]["200"] } else { failure }, answer)?;
        }
        let differs = |field: &&str| first.1.get(field) != repeat.1.get(field);
        ensure!(!IDENTIFYING.iter().any(differs), "{id} gave {first:?}, and then {repeat:?}");
        self.untried.remove(id);
        let longest = self.times.entry(id.to_owned()).or_default();
        *longest = took.max(*longest);
        Ok(first.1)
    }

    fn ask(&mut self, id: &str, arguments: &[&str], body: Value) -> Result<Value> {
        self.twice(id, arguments, body, 200)
    }

    fn await_state(&mut self, id: &str, arguments: &[&str], state: &str) -> Result<()> {
        eventually(state, || {
            Ok((self.ask(id, arguments, Value::Null)?["state"] == state).then_some(()))
        })
    }
}

#[test]
fn the_committed_document_is_the_programs() -> Result<()> {
    let printed = shell::run(Command::new(env!("CARGO_BIN_EXE_holdfast")).arg("openapi"))?;
    ensure!(printed == DOCUMENT, "run `holdfast openapi > docs/openapi.json`");
    Ok(())
}

#[test]
fn every_operation_fits_the_document_and_is_safe_to_repeat() -> Result<()> {
    try_every_operation(Cluster::up(spec_for_every_operation())?).map(drop)
}

pub fn spec_for_every_operation() -> Spec {
    Spec { racks: 4, drives_per_server: 1, options: vec!["--gateways=2".to_owned()], ..spec() }
}

pub fn try_every_operation(cluster: Cluster) -> Result<Times> {
    let (document, (untried, times)) = (serde_json::from_str(DOCUMENT)?, Default::default());
    let mut api = Api { cluster, document, untried, times };
    api.untried = api
        .operations()
        .filter_map(|(.., it)| it["operationId"].as_str())
        .map(String::from)
        .collect();
    volumes_and_snapshots(&mut api)?;
    attachments(&mut api)?;
    pools(&mut api)?;
    projects_and_trash(&mut api)?;
    places(&mut api)?;
    api.ask("setBalancer", &[], json!({"paused": true}))?;
    api.ask("revoke", &[], json!({"serials": ["00000000000000ab"]}))?;
    api.ask("createToken", &[], json!({"seconds": 60}))?;
    api.twice("acceptLoss", &[], json!({"groups": [0]}), 409)?;
    api.ask("trustSurvivors", &[], json!({"groups": [0]}))?;
    api.cluster.run("volume create whole --size 1M")?;
    api.ask("dismissLoss", &["whole"], Value::Null)?;
    api.ask("showRevision", &[], Value::Null)?;
    api.ask("revocations", &[], Value::Null)?;
    api.ask("marks", &[], Value::Null)?;
    api.ask("confirmMap", &[], Value::Null)?;
    api.ask("confirmManagers", &[], Value::Null)?;
    api.ask("rebuildMap", &[], json!({"apply": true}))?;
    api.ask("showUpgrade", &[], Value::Null)?;
    api.ask("finishUpgrade", &[], json!({"release": holdfast_wire::Release::LATEST.number()}))?;
    for id in "scrub ready openapi status activity showMapRebuild credentials audit".split(' ') {
        api.ask(id, &[], Value::Null)?;
    }
    assert_eq!(api.untried, BTreeSet::new());
    api.cluster.finish().and(Ok(api.times))
}

fn volumes_and_snapshots(api: &mut Api) -> Result<()> {
    let (db, then, here) = (&["db"], &["db", "then"], json!({"gateway": "gateway1"}));
    let volume =
        api.ask("createVolume", &[], json!({"name": "db", "size_bytes": 4096, "token": 1}))?;
    api.ask("resizeVolume", db, json!({"size_bytes": 8192}))?;
    api.ask("reconnectVolume", db, Value::Null)?;
    api.ask("limitVolume", db, json!({"iops": 100}))?;
    api.ask("attachVolume", db, here.clone())?;
    api.await_state("showVolume", db, "serving")?;
    api.ask("attachVolume", db, json!({"gateway": "gateway2", "force": true}))?;
    api.ask("inviteGateway", db, here.clone())?;
    api.ask("dismissVisitors", db, Value::Null)?;
    let snapshot = api.ask("createSnapshot", db, json!({"name": "then", "token": 2}))?;
    api.await_state("showSnapshot", then, "ready")?;
    api.ask("exportSnapshot", then, here)?;
    let clone = api.ask("cloneSnapshot", then, json!({"name": "copy", "token": 3}))?;
    api.ask("flattenVolume", &["copy"], Value::Null)?;
    api.ask("cancelFlatten", &["copy"], Value::Null)?;
    let rollback =
        json!({"kind": "rollback", "snapshot": "then", "id": snapshot["id"], "token": 6});
    let job = api.ask("beginJob", db, rollback)?;
    let job = &[job["id"].as_str().context("no id")?];
    api.await_state("showJob", job, "done")?;
    api.ask("cancelJob", job, Value::Null)?;
    api.ask("listJobs", &[], Value::Null)?;
    for (id, arguments) in
        [("listVolumes", &[][..]), ("listAllSnapshots", &[]), ("listSnapshots", db)]
    {
        api.ask(id, arguments, Value::Null)?;
    }
    api.ask("unexportSnapshot", then, Value::Null)?;
    api.ask("detachVolume", db, json!({}))?;
    api.await_state("showVolume", db, "detached")?;
    api.ask("listSlowCommits", db, Value::Null)?;
    api.ask("checkDelete", &["copy"], Value::Null)?;
    api.ask("rollBack", then, json!({"token": 4}))?;
    let part = api.ask(
        "createVolume",
        &[],
        json!({"name": "_importing.part", "size_bytes": 4096, "token": 9}),
    )?;
    api.ask(
        "finishVolume",
        &["_importing.part"],
        json!({"id": part["id"], "generation": 0, "name": "part"}),
    )?;
    api.ask("renameVolume", &["copy"], json!({"id": clone["id"], "to": "twin"}))?;
    let id = |thing: &Value| format!("id={}", thing["id"].to_string().trim_matches('"'));
    api.ask("deleteVolume", &["twin", &id(&clone)], Value::Null)?;
    api.ask("deleteSnapshot", &["db", "then", &id(&snapshot)], Value::Null)?;
    api.ask("deleteVolume", &["db", &id(&volume)], Value::Null)?;
    api.twice("showVolume", db, Value::Null, 404).map(drop)
}

fn pools(api: &mut Api) -> Result<()> {
    api.ask("createPool", &[], json!({"name": "fast", "tier": "nvme", "token": 1}))?;
    api.ask("setPool", &["fast"], json!({"tier": "flash"}))?;
    api.ask("showPool", &["fast"], Value::Null)?;
    api.ask("listPools", &[], Value::Null)?;
    api.ask("deletePool", &["fast"], Value::Null).map(drop)
}

fn projects_and_trash(api: &mut Api) -> Result<()> {
    api.ask("createProject", &[], json!({"name": "acme", "quota": {"volumes": 1}, "token": 1}))?;
    api.ask("setProject", &["acme"], json!({"quota": {"volumes": null}}))?;
    api.ask("showProject", &["acme"], Value::Null)?;
    api.ask("listProjects", &[], Value::Null)?;
    let trash = api.ask("listTrash", &["name=db"], Value::Null)?;
    let id = trash[0]["id"].as_str().context("db is not in the trash")?;
    api.ask("undelete", &[id], json!({"name": "back"}))?;
    api.ask("setVolume", &["back"], json!({"project": "acme", "labels": {"a": "b", "c": null}}))?;
    api.ask("deleteVolume", &["back", &format!("id={id}")], Value::Null)?;
    api.twice("deleteProject", &["acme"], Value::Null, 409)?;
    api.ask("purge", &[id], Value::Null).map(drop)
}

fn attachments(api: &mut Api) -> Result<()> {
    let named = |gateway| json!({"gateway": gateway, "holder": "vm-7"});
    api.cluster.run("volume create named --size 1M")?;
    api.ask("attachVolume", &["named"], named("gateway1"))?;
    let moving = api.ask("attachVolume", &["named"], named("gateway2"))?;
    let [source, destination] = [0, 1].map(|it| moving["attachments"][it]["id"].as_str().unwrap());
    api.ask("releaseAttachment", &[source], json!({}))?;
    api.await_state("showAttachment", &[destination], "active")?;
    api.twice("evacuateGateway", &["gateway2"], json!({}), 409)?;
    api.cluster.kill(&["gateway2"])?;
    api.cluster.run("gateway evacuate gateway2")?;
    api.ask("evacuateGateway", &["gateway2"], json!({}))?;
    api.ask("removeGateway", &["gateway2"], Value::Null)?;
    api.twice("showAttachment", &[destination], Value::Null, 404)?;
    ensure!(api.ask("listGateways", &[], Value::Null)?.as_array().is_some_and(|it| it.len() == 1));
    api.cluster.start(&["gateway2"])
}

fn places(api: &mut Api) -> Result<()> {
    let drive = format!("server4:{}", api.cluster.process("server4")?.drives[0].display());
    api.ask("findDriveToRemove", &[&drive], Value::Null)?;
    let places = [("Drive", drive.as_str()), ("Server", "server4"), ("Rack", "rack4")];
    for (kind, name) in places {
        api.ask(&format!("startMaintenanceOf{kind}"), &[name], json!({"seconds": 60, "token": 5}))?;
        api.ask(&format!("endMaintenanceOf{kind}"), &[name], Value::Null)?;
        api.ask(&format!("drain{kind}"), &[name], Value::Null)?;
        api.ask(&format!("undrain{kind}"), &[name], Value::Null)?;
    }
    api.cluster.run("drain --rack rack4 --wait")?;
    places.iter().try_for_each(|(kind, name)| {
        api.ask(&format!("remove{kind}"), &[name], Value::Null)?;
        api.ask(&format!("drainAndRemove{kind}"), &[name], Value::Null).map(drop)
    })
}
