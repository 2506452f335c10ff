//! Projects, and the credentials that are confined to them.

use anyhow::{Context, Result, ensure};
use holdfast_campaign::Cluster;
use serde_json::{Value, json};

use crate::api::{ask, exchange_as};
use crate::support::{acting_as, json, one_drive_each, refused};
use holdfast_campaign::shell;

const PANEL: &str = "project-panel";

/// Those change by themselves, as the drives report.
fn without_measurements(mut listing: Value) -> Value {
    let parts: Vec<&mut Value> = match &mut listing {
        Value::Array(items) => items.iter_mut().collect(),
        Value::Object(fields) => {
            fields.retain(|name, _| {
                !["used_bytes", "freeable_bytes", "room_bytes"].contains(&&**name)
            });
            fields.values_mut().collect()
        }
        _ => Vec::new(),
    };
    parts.into_iter().for_each(|part| *part = without_measurements(part.take()));
    listing
}

/// It goes by the program's own document, so a new route is tried without being named here. One with a new
/// kind of parameter or body fails until that has been given a value.
#[test]
fn on_no_route_does_a_projects_credential_see_or_change_anything_outside_it() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    for command in [
        "project create acme",
        "project create secret",
        "credential issue project panel --project acme",
        "volume create secret-old --size 1M --project secret",
        "volume delete secret-old",
        "volume create secret-db --size 1M --project secret --label secret=1",
        "volume attach secret-db --holder secret-guest",
        "snapshot create secret-db@secret-day",
    ] {
        cluster.run(command)?;
    }
    let look = || {
        ["volume list", "snapshot list", "project list", "trash list"]
            .map(|it| without_measurements(json(&cluster, it).unwrap()))
    };
    let before = look();
    let (volume, trashed) = (&before[0][0], &before[3][0]);
    let values = json!({
        "{volume}": "secret-db", "{name}": "secret-day", "{project}": "secret",
        "{id}": volume["attachments"][0]["id"], "{trashed}": trashed["id"],
        "{job}": format!("delete:{}", volume["id"].as_str().unwrap()),
        "NewJob": {"kind": "delete", "id": volume["id"], "with_snapshots": true},
        "NewVolume": {"name": "new", "size_bytes": 4096, "project": "secret"},
        "NewClone": {"name": "new"}, "NewSnapshot": {"name": "new"}, "Rename": {"id": volume["id"], "to": "new"},
        "Resize": {"size_bytes": 1 << 30}, "NewLimits": {"iops": 1}, "VolumeSettings": {"project": "acme"},
        "Finish": {"id": volume["id"], "generation": 1, "name": "new"},
        "Attach": {"force": true}, "Detach": {"force": true},
    });
    let (_, document) = ask(&cluster, "GET /v1/openapi.json", Value::Null)?;
    for (template, methods) in document["paths"].as_object().context("no paths")? {
        let path = Vec::from_iter(template.split('/').map(|it| values[it].as_str().unwrap_or(it)))
            .join("/");
        for (method, operation) in methods.as_object().context("no methods")? {
            let kind =
                operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].as_str();
            let body = kind
                .and_then(|it| it.rsplit('/').next())
                .map(|it| values.get(it).cloned().unwrap_or(json!({})));
            let takes = |name: &str| {
                operation["parameters"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .any(|it| it["in"] == "query" && it["name"] == name)
            };
            let by_id = takes("purge")
                .then(|| format!("?purge=true&id={}", volume["id"].as_str().unwrap()));
            let by_project = takes("project").then(|| "?project=secret".to_owned());
            for query in [Some(String::new()), by_id, by_project].into_iter().flatten() {
                let line = format!("{method} {path}{query}");
                let (code, answer) = exchange_as(
                    PANEL,
                    &cluster,
                    "manager1",
                    &line,
                    body.as_ref().unwrap_or(&Value::Null),
                )?;
                let is_about_another =
                    line.contains("secret") || path != *template || body.is_some();
                let expected = match operation["x-for-projects"] == true {
                    false => 403,
                    true if is_about_another => 404,
                    true => 200,
                };
                ensure!(code == expected, "{line} gave {code}: {answer}");
                let is_harmless = method == "get"
                    && (answer == document || !answer.to_string().contains("secret"));
                ensure!(code != 200 || is_harmless, "{line} gave {answer}");
            }
        }
    }
    assert_eq!(look(), before);
    cluster.finish()
}

#[test]
fn a_panel_runs_its_own_volumes_within_its_quota() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("project create acme --quota 10M --max-snapshots 2")?;
    cluster.run("credential issue project panel --project acme")?;
    cluster.run("credential rotate project-panel")?;
    let panel = |command| acting_as(&cluster, PANEL, command);
    for command in [
        "volume create db --size 4M --label tier=a&b=c",
        "volume attach db",
        "snapshot create db@a",
        "volume clone db@a copy --protect",
        "snapshot rollback db@a",
        "volume rename db main",
        "volume delete main --with-snapshots",
        "volume undelete main",
    ] {
        shell::run(&mut panel(command))?;
    }
    refused(&mut panel("volume resize main --size 7M"), "11M of volumes, and its quota is 10M")?;
    refused(&mut panel("snapshot rollback main@a"), "unless it is given --purge")?;
    refused(&mut panel("volume delete copy --force"), "is protected")?;
    refused(&mut panel("project set acme --quota none"), "role does not allow")?;
    refused(&mut panel("volume set copy --project default"), "no project named")?;
    let listed = shell::run(&mut panel("volume list --label tier=a&b=c"))?;
    assert!(listed.contains("main") && !listed.contains("copy"), "{listed}");
    assert_eq!(json(&cluster, "volume list --limit 1 --after copy")?[0]["project"], "acme");
    assert!(cluster.run("audit --changes")?.contains(PANEL));
    cluster.finish()
}
