//! Every route, the commands and the dashboard's pages, with 40 volumes and with 40,000.
//!
//! It prints the longest that each took. Its screenshots are left in `target/tmp/dashboard`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_campaign::Cluster;
use holdfast_manager::api::NewVolume;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use rayon::prelude::*;

use super::browser::Browser;
use crate::api::{self, Times};

const CALLERS: usize = 128;
const PROJECTS: usize = 20;
/// Left out are those whose work grows with the data, and those that need no cluster.
const COMMANDS: &str = "\
    project create shop --quota 1T; project set shop --max-volumes 9; project show shop; project list; \
    volume create shop-db --size 8M --project shop --label note=<b>bold</b>; volume show shop-db; \
    volume list; volume list --json; volume list --project tenant7; volume list --search shop; \
    volume list --label note; volume list --state serving; volume attach shop-db --gateway gateway1; \
    volume uri shop-db; volume qemu-args shop-db; volume libvirt-xml shop-db; volume slow shop-db; \
    volume resize shop-db --size +8M; volume limit shop-db --iops 500; volume set shop-db --label a=b; \
    volume protect shop-db; volume unprotect shop-db; volume dismiss shop-db; snapshot create shop-db@monday; \
    snapshot list; snapshot list shop-db; snapshot schedule shop-db --every 30000d --keep 2; \
    snapshot rollback shop-db@monday; volume clone shop-db@monday vm; volume flatten vm; volume attach vm; \
    volume rename vm vm2; volume attach vm2; volume detach vm2; volume attach vm2; volume delete vm2; trash list; \
    volume undelete vm2; volume delete vm2; trash purge vm2; snapshot create shop-db@spare; \
    snapshot delete shop-db@spare; backup run --to PLACE; backup create shop-db --to PLACE; \
    backup restore shop-db back2 --from PLACE; backup schedule shop-db --every 1d --keep 14; job list; \
    gateway list; status; status --json; top; dashboard; wait healthy; balancer resume; upgrade status; \
    credential list; audit; scrub";

fn filled(volumes: usize) -> Result<Cluster> {
    let cluster = Cluster::up(holdfast_campaign::Spec {
        drive_bytes: 8 << 30,
        ..api::spec_for_every_operation()
    })?;
    (0..PROJECTS)
        .try_for_each(|it| cluster.run(&format!("project create tenant{it}")).map(drop))?;
    let client = Client::new(&ClusterFile::find(Some(&cluster.dir().join("cluster.toml")))?);
    let create = |number: usize| {
        let (name, project) =
            (format!("disk{number:05}"), Some(format!("tenant{}", number % PROJECTS)));
        client
            .create_volume(NewVolume { name, project, size_bytes: 50 << 30, ..Default::default() })
            .map(drop)
    };
    let callers = rayon::ThreadPoolBuilder::new().num_threads(CALLERS).build()?;
    callers.install(|| (0..volumes).into_par_iter().try_for_each(create))?;
    cluster.wait_healthy().map(|()| cluster)
}

fn time_commands(cluster: &Cluster) -> Result<Times> {
    let place = cluster.dir().join("backups").display().to_string();
    let time = |command: &str| {
        let began = Instant::now();
        cluster
            .run(&command.replace("PLACE", &place))
            .map(|_| (command.to_owned(), began.elapsed()))
    };
    COMMANDS.split("; ").map(time).collect()
}

fn visit_pages(cluster: &Cluster, volumes: usize) -> Result<()> {
    let pictures = Path::new(env!("CARGO_TARGET_TMPDIR")).join("dashboard");
    std::fs::create_dir_all(&pictures)?;
    let (mut browser, last) = (Browser::start()?, format!("disk{:05}", volumes - 1));
    browser.open(cluster.run("dashboard")?.trim())?;
    browser.await_text("#racks", "server1")?;
    for width in ["wide", "narrow"] {
        for (name, page, text) in [
            ("volumes", "volumes", "disk00039"),
            ("volume", "volume&name=shop-db", "note=<b>bold</b>"),
            ("search", &format!("volumes&search={last}"), &last),
            ("projects", "projects", "tenant19"),
            ("hypervisors", "hypervisors", "gateway2"),
            ("trash", "trash", "before-rollback"),
            ("jobs", "jobs", "Jobs"),
            ("cluster", "", "Racks and drives"),
        ] {
            browser.evaluate(&format!("location.hash = 'page={page}'"))?;
            browser.await_text("main:not([hidden])", text)?;
            browser.photograph(&pictures.join(format!("{volumes}-{name}-{width}.png")))?;
            let fits = browser.evaluate("document.documentElement.scrollWidth <= innerWidth")?;
            ensure!(fits == true, "the page of {name} is too wide for a {width} screen");
        }
        browser.narrow()?;
    }
    assert_eq!(browser.complaints, [""; 0]);
    Ok(())
}

fn walk(volumes: usize) -> Result<Times> {
    let cluster = filled(volumes)?;
    let commands = time_commands(&cluster)?;
    visit_pages(&cluster, volumes)?;
    Ok(api::try_every_operation(cluster)?.into_iter().chain(commands).collect())
}

#[test]
#[ignore = "it takes minutes, and needs a quiet machine"]
fn nothing_takes_over_a_second() -> Result<()> {
    let (few, many) = (walk(40)?, walk(40_000)?);
    let mut slow = BTreeMap::new();
    for (name, &took) in &many {
        println!("{:5} {:5} ms  {name}", few[name].as_millis(), took.as_millis());
        slow.extend(
            (took.max(few[name]) > Duration::from_secs(1)).then_some((name, [few[name], took])),
        );
    }
    ensure!(slow.is_empty(), "{slow:#?}");
    Ok(())
}
