//! A real Prometheus scrapes every process and runs our alert rules.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, Process, Role, eventually, shell};
use holdfast_local::claim_address;
use serde_json::{Value, json};

use crate::support::{MIB, connect, json, noise, save, spec};

const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

struct Prometheus {
    address: String,
    _process: shell::Running,
}

impl Prometheus {
    /// As docs/operating/monitoring.md sets it up. With a credential it is shown volumes' names.
    fn watch(cluster: &Cluster, credential: Option<&str>) -> Result<Self> {
        let mut processes = cluster.processes()?;
        let addresses = |all: &[Process]| Vec::from_iter(all.iter().filter_map(|it| it.metrics));
        let named = credential.map(|credential| {
            let gateways = Vec::from_iter(processes.extract_if(.., |it| it.role == Role::Gateway));
            let file = format!("credentials/{credential}.pem");
            json!({
                "job_name": "holdfast-gateways",
                "scheme": "https",
                "tls_config": {"ca_file": "authority/ca.pem", "cert_file": file, "key_file": file, "server_name": "gateway1"},
                "static_configs": [{"targets": addresses(&gateways), "labels": {"job": "holdfast"}}],
            })
        });
        let plain =
            json!({"job_name": "holdfast", "static_configs": [{"targets": addresses(&processes)}]});
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [format!("{MONITORING}/alerts.yml")],
            "scrape_configs": Vec::from_iter(named.into_iter().chain([plain])),
        });
        std::fs::write(cluster.dir().join("prometheus.yml"), config.to_string())?;
        let address = claim_address()?.to_string();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
        command.args(["--web.listen-address", &address]).current_dir(cluster.dir());
        Ok(Self { address, _process: shell::Running::start(command.stderr(Stdio::null()))? })
    }

    fn await_truth(&self, query: &str) -> Result<()> {
        eventually(query, || {
            let mut curl = Command::new("curl");
            curl.args(["-sS", "--noproxy", "*", "--data-urlencode", &format!("query={query}")]);
            let answer = shell::run(curl.arg(format!("http://{}/api/v1/query", self.address)))?;
            let found = &serde_json::from_str::<Value>(&answer)?["data"]["result"];
            ensure!(found.as_array().is_some_and(|series| !series.is_empty()), "{answer}");
            Ok(Some(()))
        })
    }
}

#[test]
fn the_alert_rules_pass_their_own_tests() -> Result<()> {
    let tests = format!("{MONITORING}/alerts.test.yml");
    shell::run(Command::new("promtool").args(["test", "rules", &tests])).map(drop)
}

#[test]
fn it_sees_the_traffic_and_raises_an_alert_for_a_stall() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("credential issue read-only prometheus")?;
    let prometheus = Prometheus::watch(&cluster, Some("read-only-prometheus"))?;
    let mut disk = connect(&cluster.volume("disk", "--size 16M")?)?;
    save(&mut disk, &noise(1, 5 * MIB))?;
    for truth in [
        "sum(up{job='holdfast'}) == 7",
        r#"holdfast_volume_written_bytes_total{volume="disk"} == 5 * 2^20"#,
        "holdfast_commit_seconds_count == 1",
        "sum(holdfast_drive_used_bytes) >= 15 * 2^20",
        "min(holdfast_drive_barrier_seconds_count) > 0",
        "min(holdfast_healthy) == 1",
        "absent(ALERTS{alertstate='firing'})",
    ] {
        prometheus.await_truth(truth)?;
    }
    let rules = std::fs::read_to_string(format!("{MONITORING}/alerts.yml"))?;
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for metric in words.filter(|word| word.starts_with("holdfast_")).collect::<BTreeSet<_>>() {
        prometheus.await_truth(metric).context("an alert names a metric that nobody gives")?;
    }

    let servers = cluster.having(Role::Server)?;
    cluster.kill(&servers[..2])?;
    disk.submit(
        1,
        holdfast_nbd::Command::Write { offset: 0, data: vec![1; 4096].into(), fua: true },
    );
    assert!(disk.wait(std::time::Duration::from_millis(100))?.is_none());
    prometheus.await_truth("ALERTS{alertname='HoldfastVolumeStalled', volume='disk'}")?;
    cluster.start(&servers[..2])?;
    prometheus.await_truth("absent(ALERTS{alertname='HoldfastVolumeStalled'})")?;
    drop(prometheus);
    cluster.finish()
}

/// Prometheus starts only afterwards, so it sees no counter rise.
#[test]
fn a_first_error_raises_an_alert_that_shows_a_stranger_only_the_volumes_id() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("secret", "--size 1M")?)?;
    cluster.run("volume detach secret --force")?;
    cluster.run("volume attach secret")?;
    assert!(disk.read(0, 4096).is_err());
    let prometheus = Prometheus::watch(&cluster, None)?;
    let shown = json(&cluster, "volume show secret")?;
    let id = shown["id"].as_str().context("it has no id")?;
    prometheus
        .await_truth(&format!("ALERTS{{alertname='HoldfastVolumeErrors', volume='{id}'}}"))?;
    assert_eq!(json(&cluster, &format!("volume show {id}"))?["name"], "secret");

    let scrape = |url: String, options: &[&str]| {
        let mut curl = Command::new("curl");
        shell::run(
            curl.args(["-sSk", "--noproxy", "*", &url]).args(options).current_dir(cluster.dir()),
        )
    };
    for address in cluster.processes()?.iter().filter_map(|it| it.metrics) {
        for scheme in ["http", "https"] {
            let page = scrape(format!("{scheme}://{address}/metrics"), &[])?;
            assert!(page.contains("holdfast_build") && !page.contains("secret"), "{page}");
        }
        let weak = ["--cert", "credentials/server-server1.pem"];
        assert!(scrape(format!("https://{address}/metrics"), &weak)?.contains("may not scrape"));
    }

    cluster.run("volume delete secret --force")?;
    prometheus.await_truth("ALERTS{alertname='HoldfastVolumeErrors', volume=''}")?;
    drop(prometheus);
    cluster.finish()
}

#[test]
fn logs_can_be_json() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.kill(&["server1"])?;
    let log = cluster.process("server1")?.log;
    std::fs::write(&log, "")?;
    shell::run(cluster.command("local start server1").env("HOLDFAST_LOG_FORMAT", "json"))?;
    eventually("the server to say that it has started", || {
        let text = std::fs::read_to_string(&log)?;
        let lines = text.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
        Ok(lines.into_iter().find(|it| it["message"] == "server started" && it["rack"] == "rack1"))
    })?;
    cluster.finish()
}
