//! What the commands refuse, the API refuses too. corruption.rs has the removal of a last good copy.

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec};
use serde_json::{Value, json};

use crate::api::{ask, refuses};
use crate::support::{MIB, connect, expect_at, json, noise, one_drive_each, save};

const NOTHING: Value = Value::Null;

#[test]
fn nothing_is_destroyed_unasked() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let (mut disk, data) = (connect(&cluster.volume("db", "--size 4M")?)?, noise(1, MIB));
    save(&mut disk, &data)?;
    cluster.run("volume create base --size 4M")?;
    cluster.run("volume create kept --size 4M --protect")?;
    for command in ["snapshot create db@a", "snapshot create base@a", "volume clone base@a vm"] {
        cluster.run(command)?;
    }
    let (_, known) = ask(&cluster, "GET /v1/credentials", NOTHING)?;
    let authority = &known["in_use"][0]["authority"];
    let both = json!({"groups": [0], "discard_newer": true, "keep_old_data": true});
    for (line, body, code, words) in [
        ("DELETE /v1/volumes/vm?dry_run=true", NOTHING, 400, "no query parameter \"dry_run\""),
        ("DELETE /v1/volumes/vm\nIf-Match: \"other\"", NOTHING, 400, "cannot check the condition"),
        ("DELETE /v1/volumes/vm\nX-Holdfast-Seen: 1", NOTHING, 400, "has no header"),
        ("DELETE /v1/volumes/vm?ID=v9-00000000", NOTHING, 400, "it takes id and with_snapshots"),
        ("POST /v1/tokens\nholdfast-seen: x", json!({"seconds": 1}), 400, "needs a revision"),
        ("POST /v1/volumes/db/detach", json!([true]), 400, "no array as its body"),
        ("POST /v1/volumes/db/settings", json!({"backup_schedule": [60, 1]}), 400, "no array"),
        ("DELETE /v1/volumes/vm?id=", NOTHING, 400, "id"),
        ("DELETE /v1/volumes/vm", json!({"id": "v9-00000000"}), 400, "takes no body"),
        ("DELETE /v1/volumes/db/snapshots/a?with_snapshots=true", NOTHING, 400, "it takes id"),
        ("DELETE /v1/volumes/db?with_snapshots=true", NOTHING, 409, "is attached"),
        ("DELETE /v1/volumes/kept?purge=true", NOTHING, 409, "is protected"),
        ("POST /v1/volumes/db/snapshots/a/rollback", json!({}), 409, "is attached"),
        ("POST /v1/volumes/base/snapshots/a/rollback", json!({"id": 1}), 412, "another id"),
        ("POST /v1/volumes/db/resize", json!({"size_bytes": 4096}), 400, "can only grow"),
        ("POST /v1/gateways/gateway1/evacuate", json!({}), 409, "still running"),
        ("DELETE /v1/gateways/gateway1", NOTHING, 409, "still serves"),
        ("POST /v1/servers/server1/drain", NOTHING, 409, "only 2 racks"),
        ("POST /v1/servers/server1/remove?give_up_blocks=true", NOTHING, 409, "still holds"),
        ("POST /v1/groups/accept-loss", json!({"groups": [0]}), 409, "no loss to accept"),
        ("POST /v1/groups/accept-loss", both, 400, "one thing at a time"),
        ("POST /v1/credentials/revoke", json!({"serials": [authority]}), 409, "lock you out"),
    ] {
        refuses(&cluster, line, body, code, words)?;
    }
    assert_eq!(ask(&cluster, "POST /v1/volumes/db/detach", json!({}))?.0, 200);
    expect_at(&mut disk, 0, &data)?;

    cluster.run("snapshot create vm@b")?;
    refuses(&cluster, "DELETE /v1/volumes/vm", NOTHING, 409, "has snapshots")?;
    assert_eq!(ask(&cluster, "DELETE /v1/volumes/vm?with_snapshots=true", NOTHING)?.0, 200);
    assert_eq!(json(&cluster, "snapshot list")?.as_array().map(Vec::len), Some(2));
    assert_eq!(json(&cluster, "volume show db")?["state"], "serving");
    cluster.finish()
}

#[test]
fn a_server_is_removed_only_after_a_drain_has_taken_its_vote() -> Result<()> {
    let cluster = Cluster::up(Spec { racks: 4, ..one_drive_each() })?;
    for command in
        ["drain --server server4 --wait", "balancer pause", "drain --server server4 --cancel"]
    {
        cluster.run(command)?;
    }
    let remove = "POST /v1/servers/server4/remove";
    refuses(&cluster, remove, NOTHING, 409, "drain it first")?;
    cluster.run("drain --server server4 --wait")?;
    assert_eq!(ask(&cluster, remove, NOTHING)?.0, 200);
    cluster.finish()
}

#[test]
fn settings_that_are_not_named_stay_and_pass_to_clones() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    cluster.run("volume create db --size 4M --cache write-through --iops 100 --bandwidth 2M")?;
    cluster.run("snapshot create db@a")?;
    cluster.run("volume clone db@a by-command")?;
    ask(&cluster, "POST /v1/volumes/db/snapshots/a/clone", json!({"name": "by-api"}))?;
    for name in ["by-command", "by-api"] {
        let clone = json(&cluster, &format!("volume show {name}"))?;
        assert_eq!(clone["cache"], "write-through");
        assert_eq!(clone["limits"], json!({"iops": 100, "bytes_per_second": 2 * MIB}));
    }

    let limit = "POST /v1/volumes/db/limits";
    refuses(&cluster, limit, json!({}), 400, "null lifts a limit")?;
    for (change, after) in [
        (json!({"iops": 7}), json!({"iops": 7, "bytes_per_second": 2 * MIB})),
        (json!({"bytes_per_second": null}), json!({"iops": 7, "bytes_per_second": null})),
    ] {
        assert_eq!(ask(&cluster, limit, change)?.1["limits"], after);
    }
    cluster.run("volume limit db --bandwidth 3M")?;
    assert_eq!(json(&cluster, "volume show db")?["limits"]["iops"], 7);
    let lifted = json(&cluster, "volume limit db --iops 0")?;
    assert_eq!(lifted["limits"], json!({"iops": null, "bytes_per_second": 3 * MIB}));

    let create = |size| json!({"name": "new", "size_bytes": size, "token": 5});
    assert_eq!(ask(&cluster, "POST /v1/volumes", create(MIB))?.0, 200);
    refuses(&cluster, "POST /v1/volumes", create(2 * MIB), 409, "other arguments")?;
    cluster.finish()
}
