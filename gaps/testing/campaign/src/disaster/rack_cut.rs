//! A rack, or everything, loses power during a rebuild and again during journal replay, while
//! volumes and snapshots are made and deleted.
//!
//! Invariant: it passes only if afterwards the stores hold three copies of every object of the
//! ballast, and nothing but the groups' catalogs once every volume has been deleted.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_drive::sim::{Faults, set_faults};
use holdfast_verify::{Activity, Workload};

use super::ballast::{Hold, in_parallel};
use super::{Ballast, Plan, Report, Stage};
use crate::operator::{Deeds, Operator};
use crate::{Cluster, Load, Lookout, PATIENCE, Process, Role, Spec, eventually};

/// The part of the ballast that is deleted in each rebuild. It comes on top of the rest.
const JETTISONED: u64 = 32;
const MOST_OBJECTS_BEFORE_THE_CUT: u64 = 20_000;
const JETSAM: &str = "jetsam";
/// For the operator to make something to delete.
const HEAD_START: Duration = Duration::from_secs(1);
/// On the new drive, so that even a small rebuild is still going on after the delete.
const REBUILD_DELAY: Duration = Duration::from_millis(100);
/// On the victims' drives, so that a replay outlasts the command that starts their servers.
const REPLAY_DELAY: Duration = Duration::from_millis(300);

pub fn rack_cut(plan: &Plan, ballast: Ballast) -> Result<Report> {
    let cluster = Cluster::up(Spec { logs_activity: true, ..plan.spec.clone() })?;
    let workload =
        Workload { span: 8 << 20, rate: Some(1000), seed: plan.seed, ..Workload::default() };
    let (mut lookout, load) = (Lookout::new(&cluster)?, Load::start(&cluster, 3, &workload)?);
    let mut stage = Stage::new(cluster, load, plan);
    let outcome = (|| {
        stage.load.set_activity(Activity::Idle)?;
        let holds = ballast.stow(&stage.cluster, &stage.load)?;
        stage.say(&format!("stowed {ballast:?}"));
        let mut deeds = Deeds::new();
        for turn in (0..plan.rounds).map(|round| plan.seed.wrapping_add(round)) {
            let doomed = ballast.share(JETTISONED);
            doomed.stow_as(JETSAM.to_owned(), &stage.cluster, stage.load.origin)?;
            stage.load.set_activity(Activity::Mixed)?;
            let operator = Operator::start(&stage.cluster, &stage.load, &workload, Duration::ZERO);
            sleep(HEAD_START);
            strike(&mut stage, &mut lookout, &operator, turn)?;
            stage.load.wait_for_service()?;
            for (deed, count) in operator.finish()? {
                *deeds.entry(deed).or_default() += count;
            }
            await_rebuild(&stage, &mut lookout)?;
            stage.load.read_back()?;
        }
        in_parallel(&holds, Hold::read_back)?;
        let (objects, least) = (lookout.look()?.objects, 3 * ballast.objects());
        ensure!(objects >= least - least / 100, "{objects} objects are left of {least}");
        stage.load.read_back()?;
        delete_everything(&stage, &mut lookout).map(|()| deeds)
    })();
    let Stage { load, cluster, cuts, .. } = stage;
    // A broken promise matters more than whatever else went wrong.
    let (verdict, deeds) = (load.judge(&cluster)?, outcome?);
    cluster.finish().map(|()| Report { cuts, deeds, verdict })
}

/// An even `turn` cuts a rack, and an odd one everything.
fn strike(stage: &mut Stage, lookout: &mut Lookout, operator: &Operator, turn: u64) -> Result<()> {
    let mut servers = stage.cluster.processes()?;
    servers.retain(|process| process.role == Role::Server);
    let Process { name, drives, .. } = servers[turn as usize % servers.len()].clone();
    let rack = 1 + (turn / 2) as usize % stage.cluster.spec().racks;
    let (who, victims) = match turn % 2 {
        0 => (format!("rack{rack}"), stage.cluster.names(|it| it.is_in_rack(rack))?),
        _ => ("everything".to_owned(), stage.everything()?),
    };

    let lost = &drives[turn as usize % drives.len()];
    stage.say(&format!("wiping {}", lost.display()));
    stage.cluster.kill(&[&name])?;
    stage.cluster.wipe_drive(lost)?;
    let had = lookout.note_wiped(lost)?;
    stage.cluster.start(&[name])?;
    eventually("a rebuild to be well under way", || {
        let now = lookout.look()?;
        let enough = (had / 10).min(MOST_OBJECTS_BEFORE_THE_CUT);
        Ok((now.rebuilding > 0 && now.objects_on_new_drive >= enough).then_some(()))
    })?;
    set_faults(lost, Faults::slow(REBUILD_DELAY))?;
    stage.cluster.run(&format!("volume delete {JETSAM} --with-snapshots --force --purge"))?;
    let met = lookout.freeze_when(&stage.cluster, &victims, "a rebuild", |it| it.rebuilding > 0)?;
    let arrived = met.objects_on_new_drive;
    let (copies, objects, deed) = (met.rebuilding, met.objects, operator.deed().unwrap_or("pause"));
    let met = format!(
        "{copies} copies rebuilding ({arrived} of {had} objects), {objects} objects in all, \
         a {deed} under way"
    );
    stage.cut(&victims, format!("cut {who} with {met}"))?;

    servers.retain(|server| victims.contains(&server.name));
    let set_all =
        |faults| servers.iter().flat_map(|it| &it.drives).try_for_each(|it| set_faults(it, faults));
    let (names, others): (Vec<_>, Vec<_>) =
        victims.iter().partition(|&name| servers.iter().any(|server| server.name == *name));
    stage.cluster.start(&others)?;
    set_all(Faults::slow(REPLAY_DELAY))?;
    stage.cluster.start(&names)?;
    let met = lookout.freeze_when(&stage.cluster, &victims, "a replay", |it| it.replaying > 0)?;
    let (drives, deed) = (met.replaying, operator.deed().unwrap_or("pause"));
    stage.cut(&victims, format!("cut {who} with {drives} drives replaying, a {deed} under way"))?;
    set_all(Faults::default())?;
    set_faults(lost, Faults::default())?;
    stage.cluster.start(&victims)
}

/// A large one takes as long as it takes, provided that it never stands still.
fn await_rebuild(stage: &Stage, lookout: &mut Lookout) -> Result<()> {
    let (mut most, mut since) = (0, Instant::now());
    while !stage.cluster.status().is_ok_and(|status| status.healthy) && since.elapsed() < PATIENCE {
        let now = lookout.look()?;
        if now.objects > most + most / 10_000 {
            (most, since) = (now.objects, Instant::now());
        }
        sleep(Duration::from_millis(500));
    }
    stage.cluster.wait_healthy()?;
    stage.say(&format!("healthy, with {} objects stored", lookout.look()?.objects));
    Ok(())
}

fn delete_everything(stage: &Stage, lookout: &mut Lookout) -> Result<()> {
    let volumes: Vec<serde_json::Value> =
        serde_json::from_str(&stage.cluster.run("volume list --json")?)?;
    for name in volumes.iter().filter_map(|volume| volume["name"].as_str()) {
        ensure!(name.starts_with("vol") || name.starts_with("ballast"), "{name} has returned");
        stage.cluster.run(&format!("volume delete {name} --with-snapshots --force --purge"))?;
    }
    eventually("all space to come back", || {
        let used: u64 = stage
            .cluster
            .status()?
            .drives
            .iter()
            .filter(|it| it.condition == "up")
            .map(|it| it.used_bytes)
            .sum();
        let left = lookout.look()?;
        ensure!(
            used == left.bare_catalog_blocks * holdfast_checker::BLOCK
                && left.objects <= left.bare_catalogs,
            "{used} bytes remain, with {left:?}"
        );
        Ok(Some(()))
    })?;
    stage.say("everything is deleted, and the drives hold only catalogs");
    Ok(())
}
