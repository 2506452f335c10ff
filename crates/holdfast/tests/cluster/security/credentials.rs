//! Credentials through their lives: roles, expiry, rotation and revocation.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, eventually, shell};
use holdfast_runtime::ClusterFile;

use super::intruder::{Intruder, MANAGER, shard_of};
use super::{await_audit, soon};
use crate::support::{acting_as, json, loaded, refused, spec, spec_with};

fn curl(link: &str, method: &str) -> Result<String> {
    let (address, token) = link.trim().split_once("#token=").unwrap_or((link, ""));
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--insecure", "--request", method]);
    shell::run(curl.args(["--oauth2-bearer", token, &format!("{address}v1/volumes")]))
}

#[test]
fn a_revocation_names_its_credential_and_fails_on_a_mistyped_serial() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("credential issue admin leaver")?;
    let list = cluster.run("credential list")?;
    let serial = list.split_whitespace().skip_while(|&it| it != "admin-leaver").nth(1).unwrap();
    let (start, last) = serial.split_at(serial.len() - 1);
    let mistyped = format!("{start}{}", u8::from(last == "0"));
    refused(&mut cluster.command(&format!("credential revoke {mistyped}")), "mistyped")?;
    let done = shell::attempt(&mut cluster.command(&format!("credential revoke {serial}")))?;
    assert!(done.code == Some(0) && done.stderr.contains(&format!("{serial} of admin-leaver")));
    cluster.finish()
}

#[test]
fn the_audit_log_has_a_projects_padded_changes_and_refused_reads() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("project create acme")?;
    cluster.run("volume create books --size 1M --project acme")?;
    cluster.run("volume create private --size 1M")?;
    let pem = cluster.run("credential issue project acme")?;
    let link = cluster.run("dashboard")?;
    let address = link.split_once('#').unwrap().0.replace("http:", "https:");
    let ask = |method: &str, path: &str, body: &str| {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--insecure", "--cert", pem.trim()]);
        shell::run(curl.args(["--request", method, "--json", body, &format!("{address}v1/{path}")]))
    };
    let [spaces, ands] = [" ", "&"].map(|it| it.repeat(5000));
    ask("POST", "volumes/books/settings", &format!(r#"{spaces}{{"protected": false}}"#))?;
    ask("DELETE", &format!("volumes/%62ooks?{ands}purge=true"), "")?;
    ask("GET", "volumes/private", "")?;
    for words in [r#"{"protected":false}"#, "/books?purge=true from"] {
        assert_eq!(await_audit(&cluster, "project-acme", words)?.outcome, "done");
    }
    await_audit(&cluster, "project-acme", "GET /v1/volumes/private")?;
    cluster.finish()
}

#[test]
fn the_api_refuses_and_logs_strangers_wrong_roles_and_dead_credentials() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.volume("granted", "--size 1M")?;
    cluster.run("volume create private --size 1M")?;
    assert_eq!(await_audit(&cluster, "admin-root", r#""name":"private""#)?.outcome, "done");
    cluster.run("credential issue read-only viewer")?;
    cluster.run("credential issue admin brief --valid-for 1s")?;

    let api = cluster.process("manager1")?.addresses[1];
    let mut stranger = Command::new("curl");
    stranger.args([
        "--silent",
        "--noproxy",
        "*",
        "--insecure",
        &format!("https://{api}/v1/status"),
    ]);
    assert!(shell::run(&mut stranger)?.contains("unauthorized"));
    await_audit(&cluster, "a stranger", "no credential")?;

    let (viewer, hypervisor) = ("read-only-viewer", "hypervisor-gateway1");
    assert!(shell::run(&mut acting_as(&cluster, viewer, "volume list"))?.contains("private"));
    refused(&mut acting_as(&cluster, viewer, "volume delete private"), "role")?;
    await_audit(&cluster, viewer, "DELETE /v1/volumes/private")?;
    let link = shell::run(&mut acting_as(&cluster, viewer, "dashboard"))?;
    assert!(curl(&link, "GET")?.contains("private") && curl(&link, "POST")?.contains("forbidden"));

    let listed = shell::run(&mut acting_as(&cluster, hypervisor, "volume list"))?;
    assert!(listed.contains("granted") && !listed.contains("private"), "{listed}");
    shell::run(&mut acting_as(&cluster, hypervisor, "volume list --project unknown"))?;
    refused(&mut acting_as(&cluster, viewer, "volume list --project unknown"), "project")?;
    shell::run(&mut acting_as(&cluster, hypervisor, "volume uri granted"))?;
    refused(&mut acting_as(&cluster, hypervisor, "volume show private"), "not granted")?;
    refused(&mut acting_as(&cluster, hypervisor, "volume attach private"), "role")?;
    await_audit(&cluster, hypervisor, "private/attach")?;

    sleep(Duration::from_secs(2));
    refused(&mut acting_as(&cluster, "admin-brief", "volume list"), "expired")?;
    await_audit(&cluster, "admin-brief", "expired")?;

    refused(&mut cluster.command("credential revoke admin-root"), "lock you out")?;
    cluster.run(&format!("credential revoke {viewer}"))?;
    soon("the revocation", || {
        Ok(refused(&mut acting_as(&cluster, viewer, "volume list"), "revoked").ok())
    })?;
    await_audit(&cluster, viewer, "revoked")?;
    soon("the token's end", || Ok(curl(&link, "GET")?.contains("revoked").then_some(())))?;

    cluster.run("credential rotate server-server2 --valid-for 10d")?;
    cluster.run("volume create last --size 1M")?;
    await_audit(&cluster, "admin-root", r#""name":"last""#)?;
    assert!(!cluster.run("audit --json")?.contains("/v1/tokens"), "a reader can flood the log");
    let is_warned = || anyhow::Ok(cluster.run("status")?.contains("9 days: server-server2"));
    soon("a warning of expiry", || Ok(is_warned()?.then_some(())))?;
    let renewed = cluster.run("credential rotate --all")?;
    assert!(renewed.contains("admin-brief") && !renewed.contains(viewer), "{renewed}");
    cluster.finish()
}

#[test]
fn without_the_authority_a_name_is_not_said_to_be_revoked() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (authority, away) = (cluster.dir().join("authority"), cluster.dir().join("away"));
    fs::rename(&authority, &away)?;
    let mut revoke = cluster.command("credential revoke hypervisor-gateway1");
    soon("its credential to be seen", || Ok(refused(&mut revoke, "has the authority").ok()))?;
    fs::rename(&away, &authority)?;
    shell::run(&mut revoke)?;
    cluster.finish()
}

#[test]
fn a_server_ends_dead_credentials_connections_and_remembers_without_managers() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let server = shard_of(&cluster, "server1")?;
    let [mut thief, mut honest] =
        ["stolen", "honest"].map(|it| Intruder::new(&cluster, it).unwrap());
    let await_answer = |intruder: &mut Intruder, wanted: bool| {
        soon("the server's verdict", || Ok((intruder.is_heard_by(server)? == wanted).then_some(())))
    };
    await_answer(&mut thief, true)?;
    cluster.run("credential revoke hypervisor-stolen")?;
    await_answer(&mut thief, false)?;
    assert_eq!(await_audit(&cluster, "hypervisor-stolen", "revoked")?.by, "server-server1");

    cluster.run("credential issue hypervisor brief --valid-for 1s")?;
    await_answer(&mut Intruder::new(&cluster, "brief")?, false)?;
    await_audit(&cluster, "hypervisor-brief", "expired")?;

    let remembered = cluster.dir().join("state/server-server1.revoked");
    soon("it to be saved", || Ok((!fs::read(&remembered)?.is_empty()).then_some(())))?;
    cluster.kill(&[cluster.having(Role::Manager)?, vec!["server1".into()]].concat())?;
    cluster.start(&["server1"])?;
    await_answer(&mut honest, true)?;
    assert!(!Intruder::new(&cluster, "stolen")?.is_heard_by(server)?);
    cluster.start(&cluster.out_of_action())?;
    cluster.finish()
}

#[test]
fn a_manager_that_was_down_during_a_revocation_learns_of_it_without_etcd() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("credential issue admin stolen")?;
    let credential = cluster.dir().join("credentials/admin-stolen.pem");
    let address = format!("https://{}/v1/credentials", cluster.process("manager1")?.addresses[1]);
    let is_let_in = || {
        let mut thief = Command::new("curl");
        thief.args(["--silent", "--noproxy", "*", "--insecure", &address, "--cert"]);
        anyhow::Ok(String::from_utf8(thief.arg(&credential).output()?.stdout)?.contains("in_use"))
    };
    assert!(is_let_in()?);
    cluster.kill(&["manager1"])?;
    cluster.run("credential revoke admin-stolen")?;
    cluster.kill(&cluster.having(Role::Etcd)?)?;

    // With nobody to learn from, it must still serve `status`. But first it gives the others their time.
    cluster.freeze(&["manager2", "manager3"])?;
    let began = Instant::now();
    let waited = std::thread::scope(|scope| {
        let thief = scope.spawn(|| soon("an answer", || Ok(is_let_in()?.then(|| began.elapsed()))));
        cluster.start(&["manager1"])?;
        thief.join().expect("it does not panic")
    })?;
    assert!(waited >= Duration::from_secs(2), "it answered after {waited:?}");
    cluster.start(&["manager2"])?;
    soon("the thief's end", || Ok((!is_let_in()?).then_some(())))?;
    cluster.start(&cluster.out_of_action())?;
    cluster.finish()
}

#[test]
fn a_manager_that_has_missed_a_revocation_does_not_have_that_name_renewed() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("credential issue hypervisor stolen")?;
    cluster.kill(&["manager1"])?;
    cluster.run("credential revoke hypervisor-stolen")?;
    let renewed = cluster.run("credential rotate --all")?;
    assert!(renewed.contains("manager-0") && !renewed.contains("stolen"), "{renewed}");

    cluster.kill(&cluster.having(Role::Etcd)?)?;
    // Servers and gateways do not pass revocations on.
    cluster.kill(&["manager2", "manager3"])?;
    cluster.start(&["manager1"])?;
    let file = cluster.dir().join("credentials/hypervisor-stolen.pem");
    let before = fs::read(&file)?;
    eventually("manager1 to answer", || {
        let finished = shell::attempt(&mut cluster.command("credential rotate --all"))?;
        assert!(fs::read(&file)? == before, "a revoked name has been renewed");
        Ok(finished.stderr.contains("what has been revoked is not known").then_some(()))
    })?;
    cluster.start(&cluster.out_of_action())?;
    cluster.finish()
}

/// This call needs no map, so nothing but the door stands in its way.
#[test]
fn a_request_whose_body_is_held_back_does_not_outlive_its_credential() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("credential issue admin stolen")?;
    let mut thief = Command::new("curl");
    thief.args(["--silent", "--verbose", "--noproxy", "*", "--insecure", "--request", "POST"]);
    thief.args(["--upload-file", "-", "--header", "content-type: application/json", "--cert"]);
    thief.arg(cluster.dir().join("credentials/admin-stolen.pem"));
    thief.arg(format!("https://{}/v1/map/rebuild", cluster.process("manager1")?.addresses[1]));
    thief.args(["--expect100-timeout", "60"]);
    let mut thief =
        thief.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut diary = BufReader::new(thief.stderr.take().expect("it is piped")).lines();
    assert!(diary.any(|line| line.is_ok_and(|it| it.contains("100 Continue"))), "he is not let in");

    cluster.run("credential revoke admin-stolen")?;
    let remembered = cluster.dir().join("state/manager-0.revoked");
    soon("that manager to hear", || Ok((!fs::read(&remembered)?.is_empty()).then_some(())))?;
    thief.stdin.take().expect("it is piped").write_all(b"{}")?;
    let answer = String::from_utf8(thief.wait_with_output()?.stdout)?;
    assert!(answer.contains("revoked"), "{answer}");
    cluster.finish()
}

/// The thief has a copy of the whole folder, and keeps connections open with all that he can.
#[test]
fn whoever_has_stolen_the_authority_cannot_put_off_its_revocation() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("credential issue hypervisor spare")?;
    let loot = tempfile::tempdir()?;
    let mut copy = Command::new("cp");
    copy.arg("-r")
        .args(["authority", "credentials", "cluster.toml"].map(|it| cluster.dir().join(it)));
    shell::run(copy.arg(loot.path()))?;
    let his_file = loot.path().join("cluster.toml");
    let connected = |name: &str| {
        let mut thief = Intruder::of(&ClusterFile::load(&his_file)?, name)?;
        soon("a connection", || Ok(thief.is_heard_by(MANAGER)?.then_some(())))?;
        anyhow::Ok(thief)
    };
    let is_cut_off = |thief: &mut Intruder| {
        soon("the thief's end", || Ok((!thief.is_heard_by(MANAGER)?).then_some(())))
    };
    let mut invented = connected("invented")?;
    refused(
        &mut cluster.command("credential rotate --authority"),
        "renewed: hypervisor-invented,",
    )?;
    assert!(!cluster.dir().join("credentials/hypervisor-invented.pem").exists());

    // One that is genuine cannot be told from a host that still lacks its new file.
    let mut genuine = connected("spare")?;
    let revoke = || cluster.command("credential revoke --superseded");
    soon("the others' new files", || Ok(refused(&mut revoke(), "use by hypervisor-spare; ").ok()))?;
    cluster.run("credential revoke --superseded --force")?;
    is_cut_off(&mut invented)?;
    is_cut_off(&mut genuine)?;
    assert!(Intruder::new(&cluster, "spare")?.is_heard_by(MANAGER)?);
    cluster.finish()
}

/// Its serial number is the highest, but it does not make the real one count as replaced.
#[test]
fn a_forged_credential_replaces_none() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("credential issue hypervisor spare")?;
    let loot = tempfile::tempdir()?;
    let mut copy = Command::new("cp");
    copy.arg("-r").args(["authority", "cluster.toml"].map(|it| cluster.dir().join(it)));
    shell::run(copy.arg(loot.path()))?;
    cluster.run("credential rotate --authority")?;
    let mut thief = Intruder::of(&ClusterFile::load(&loot.path().join("cluster.toml"))?, "spare")?;
    soon("a connection", || Ok(thief.is_heard_by(MANAGER)?.then_some(())))?;
    soon("the revocation", || Ok(cluster.run("credential revoke --superseded").ok()))?;
    soon("the thief's end", || Ok((!thief.is_heard_by(MANAGER)?).then_some(())))?;
    assert!(Intruder::new(&cluster, "spare")?.is_heard_by(MANAGER)?);
    cluster.finish()
}

#[test]
fn with_encryption_on_rotation_and_faults_under_load_lose_nothing() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec_with("--encryption always"))?;
    let in_use = |cluster: &Cluster| {
        let listed = json(cluster, "credential list")?;
        let used = listed.as_array().into_iter().flatten().filter(|it| it["in_use"] == true);
        anyhow::Ok(used.map(|it| it["serial"].to_string()).collect::<Vec<_>>())
    };
    for rotation in ["--all", "--authority"] {
        let old = in_use(&cluster)?;
        fs::copy(cluster.dir().join("credentials/admin-root.pem"), cluster.dir().join("old.pem"))?;
        cluster.run(&format!("credential rotate {rotation}"))?;
        soon("the new credentials", || Ok(cluster.run("credential revoke --superseded").ok()))?;
        load.wait_for_service()?;
        let new = in_use(&cluster)?;
        assert!(
            new.len() == old.len() && new.iter().all(|it| !old.contains(it)),
            "{old:?} {new:?}"
        );
    }
    assert_eq!(cluster.run("audit --refusals --json")?.trim(), "[]");
    refused(&mut acting_as(&cluster, "../old", "volume list"), "revoked")?;

    cluster.kill(&["server1"])?;
    load.wait_for_service()?;
    cluster.start(&["server1"])?;
    cluster.wait_healthy()?;
    cluster.freeze(&["server2"])?;
    load.wait_for_service()?;
    cluster.start(&["server2"])?;
    cluster.wait_healthy()?;
    cluster.cut_servers(1)?;
    cluster.start(&cluster.out_of_action())?;
    load.wait_for_service()?;
    load.conclude(cluster).map(drop)
}

#[test]
fn a_former_managers_files_stop_writing_to_etcd_and_commands_go_on() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (etcd, kept) =
        (ClusterFile::load(&cluster.dir().join("cluster.toml"))?.etcd, tempfile::tempdir()?);
    let (certificate, key) = (kept.path().join("certificate"), kept.path().join("key"));
    fs::copy(&etcd.certificate, &certificate)?;
    fs::copy(&etcd.key, &key)?;
    let members_that_take_them = || {
        let takes_them = |endpoint: &&String| {
            let mut put = Command::new("etcdctl");
            put.args(["--command-timeout=3s", "--endpoints", endpoint, "--cacert"]).arg(&etcd.ca);
            put.arg("--cert").arg(&certificate).arg("--key").arg(&key);
            shell::run(put.args(["put", "probe", "1"])).is_ok()
        };
        etcd.endpoints.iter().filter(takes_them).count()
    };
    for (step, (command, expected)) in [("etcd", 3), ("etcd --retire", 0)].into_iter().enumerate() {
        cluster.run(&format!("credential {command}"))?;
        for member in ["etcd1", "etcd2", "etcd3"] {
            cluster.kill(&[member])?;
            cluster.start(&[member])?;
        }
        cluster.run("wait control-plane --timeout 60s")?;
        cluster.run(&format!("volume create after{step} --size 1M"))?;
        assert_eq!(members_that_take_them(), expected);
    }
    cluster.finish()
}
