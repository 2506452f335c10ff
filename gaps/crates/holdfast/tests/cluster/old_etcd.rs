//! etcd comes back with old data. In whatever order the rest starts, nobody gets a wrong answer.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, Role, eventually, shell};

use crate::support::{MIB, connect, expect_at, loaded, noise, open, save, spec, spec_with};

/// Each lane's start is a write to etcd, which once raised an old map's revision past the drives'.
const MANY_LANES: &str = "--gateways 2 --set gateway.lanes=8";
const UNCONFIRMED: &str = "until the drives have confirmed";
const REFUSED: &str = "holdfast map rebuild";

/// What is saved after etcd's copy was made. None of it changes a group.
struct Later {
    overwritten: Vec<u8>,
    secret: Vec<u8>,
}

fn cluster_with_a_volume() -> Result<Cluster> {
    let cluster = Cluster::up(spec_with(MANY_LANES))?;
    cluster.run("balancer pause")?;
    save(&mut connect(&cluster.volume("db", "--size 2M")?)?, &noise(1, 2 * MIB))?;
    Ok(cluster)
}

impl Later {
    fn save(cluster: &Cluster) -> Result<Self> {
        let later = Self { overwritten: noise(2, 2 * MIB), secret: noise(3, 2 * MIB) };
        save(&mut connect(&cluster.volume("tenant-a", "--size 2M")?)?, &later.secret)?;
        // The old map would not read the layer that the next writes go to.
        cluster.run("snapshot create db@hourly")?;
        save(&mut open(cluster, "db")?, &later.overwritten)?;
        Ok(later)
    }

    fn check(&self, mut cluster: Cluster) -> Result<()> {
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
        expect_at(&mut open(&cluster, "db")?, 0, &self.overwritten)?;
        expect_at(&mut open(&cluster, "tenant-a")?, 0, &self.secret)?;
        expect_at(&mut connect(&cluster.volume("tenant-b", "--size 2M")?)?, 0, &vec![0; 2 * MIB])?;
        cluster.finish()
    }
}

fn start(cluster: &mut Cluster, role: Role) -> Result<()> {
    cluster.start(&cluster.having(role)?)
}

/// Fails at once if the old map is ever called healthy.
fn await_status(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(words, || {
        let said = shell::attempt(&mut cluster.command("status --json"))?.stdout;
        assert!(!said.contains(r#""healthy": true"#), "an old map is taken for the current one");
        Ok(said.contains(words).then_some(()))
    })
}

/// What starts a member that is running now again, so that it goes on alone.
fn as_a_new_cluster(cluster: &Cluster, member: &str) -> Result<Command> {
    let pid = cluster.process(member)?.pid.context("it runs")?;
    let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
    let mut etcd = Command::new("etcd");
    etcd.current_dir(cluster.dir()).args(arguments.split_terminator('\0').skip(1));
    etcd.arg("--force-new-cluster");
    Ok(etcd)
}

/// Starts everything but etcd after a cut, twice over and in two orders.
fn refuse_in_any_order(cluster: &mut Cluster) -> Result<()> {
    for role in [Role::Manager, Role::Gateway, Role::Server] {
        start(cluster, role)?;
    }
    await_status(cluster, REFUSED)?;

    cluster.kill(&cluster.names(|process| process.role != Role::Etcd)?)?;
    start(cluster, Role::Gateway)?;
    start(cluster, Role::Manager)?;
    await_status(cluster, UNCONFIRMED)?;
    start(cluster, Role::Server)?;
    await_status(cluster, REFUSED)
}

#[test]
fn a_member_that_was_behind_is_refused_as_a_new_cluster() -> Result<()> {
    let mut cluster = cluster_with_a_volume()?;
    let mut forced = as_a_new_cluster(&cluster, "etcd3")?;
    cluster.stop(&["etcd3"])?;
    let later = Later::save(&cluster)?;
    cluster.cut_everything(1)?;

    let forced = shell::Running::start(&mut forced)?;
    refuse_in_any_order(&mut cluster)?;

    // The two members that have the current map turn up after all.
    drop(forced);
    cluster.start(&["etcd1", "etcd2"])?;
    cluster.wipe_etcd("etcd3")?;
    later.check(cluster)
}

#[test]
fn an_old_copy_is_refused_whether_or_not_the_servers_restart() -> Result<()> {
    let mut cluster = cluster_with_a_volume()?;
    let [data, old, aside] =
        ["etcd", "old-etcd", "aside"].map(|it| cluster.etcd_dir().with_file_name(it));
    let exchange = || {
        fs::rename(&data, &aside)?;
        fs::rename(&old, &data)?;
        fs::rename(&aside, &old)
    };
    let members = cluster.having(Role::Etcd)?;
    cluster.kill(&members)?;
    shell::run(Command::new("cp").args(["-a", "--sparse=always"]).args([&data, &old]))?;
    cluster.start(&members)?;
    let later = Later::save(&cluster)?;

    // Only the running drives know.
    let others = cluster.names(|process| process.role != Role::Server)?;
    cluster.kill(&others)?;
    exchange()?;
    cluster.start(&others)?;
    await_status(&cluster, REFUSED)?;
    let confirmed = shell::attempt(&mut cluster.command("map confirm"))?;
    ensure!(confirmed.code != Some(0), "an operator overruled the drives");
    ensure!(confirmed.stderr.contains("nothing was confirmed"), "{}", confirmed.stderr);

    cluster.cut_everything(1)?;
    cluster.start(&members)?;
    refuse_in_any_order(&mut cluster)?;

    // The managers run on, and take the current map when it is back.
    cluster.kill(&members)?;
    exchange()?;
    later.check(cluster)
}

/// The managers and the guests run throughout.
#[test]
fn an_old_member_that_forms_a_quorum_with_an_empty_one_is_refused() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    cluster.stop(&["etcd3"])?;
    cluster.volume("precious", "--size 1M")?;
    cluster.kill(&["etcd1", "etcd2"])?;
    for member in ["etcd1", "etcd2"] {
        let data = cluster.process(member)?.data_dir.context("it has one")?;
        // `holdfast local` would otherwise see what has happened, and prevent it.
        fs::remove_file(data.with_extension("stamp"))?;
        fs::remove_dir_all(data)?;
    }
    // In this order, since etcd will not let an empty member join those that are running. It cannot
    // win the old one's vote, so the old one leads.
    cluster.start(&["etcd1"])?;
    cluster.start(&["etcd3"])?;
    await_status(&cluster, "which this manager has seen")?;
    load.wait_for_service()?;

    cluster.run("map rebuild --yes")?;
    cluster.wait_healthy()?;
    ensure!(cluster.run("volume list")?.contains("precious"));
    load.conclude(cluster).map(drop)
}

/// Every manager can reach both etcds, and either may answer it.
#[test]
fn a_member_that_goes_on_alone_beside_the_others_does_no_harm() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    let mut forced = as_a_new_cluster(&cluster, "etcd3")?;
    // Out of the others' reach. It would tell them that they have been removed, and they would end.
    forced.arg("--listen-peer-urls=https://127.0.0.1:0");
    cluster.stop(&["etcd3"])?;
    let forced = shell::Running::start(&mut forced)?;
    cluster.volume("precious", "--size 1M")?;

    // A failover needs the map just when only the fork answers.
    cluster.freeze(&["etcd1", "etcd2"])?;
    await_status(&cluster, "has forked")?;
    cluster.kill(&["server1"])?;
    cluster.start(&["server1", "etcd1", "etcd2"])?;
    cluster.wait_healthy()?;
    load.wait_for_service()?;
    ensure!(cluster.run("volume list")?.contains("precious"));
    drop(forced);
    load.conclude(cluster).map(drop)
}

#[test]
fn an_operator_confirms_the_map_when_most_drives_stay_dark() -> Result<()> {
    let mut cluster = cluster_with_a_volume()?;
    cluster.cut_everything(1)?;
    cluster.start(&cluster.names(|it| it.role != Role::Server || it.name == "server1")?)?;
    await_status(&cluster, "holdfast map confirm")?;
    eventually("a manager to take the operator's word", || cluster.run("map confirm").map(Some))?;
    ensure!(cluster.run("volume list")?.contains("db"));
    cluster.finish()
}
