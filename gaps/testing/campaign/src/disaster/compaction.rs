//! Every server loses power while compaction is rewriting a good share of all objects.
//!
//! Invariant: the drives are so full that compaction starts by itself, as it would in service.

use anyhow::Result;
use holdfast_verify::{Activity, Workload};

use super::{Plan, Report, Stage};
use crate::operator::Deeds;
use crate::{Cluster, Load, Lookout, Role, Spec};

const PERCENT_REWRITING: u64 = 5;
const PERCENT_FULL: u64 = 60;
const VOLUMES: u64 = 3;

pub fn cut_during_compaction(plan: &Plan) -> Result<Report> {
    let mut spec = Spec { logs_activity: true, ..plan.spec.clone() };
    spec.options.push("--sim-latency=consumer-nvme".to_owned());
    let drives = (spec.racks * spec.servers_per_rack * spec.drives_per_server) as u64;
    let span = (spec.drive_bytes * drives / 3 * PERCENT_FULL / 100 / VOLUMES) >> 20 << 20;
    let cluster = Cluster::up(spec)?;
    let workload = Workload { span, seed: plan.seed, ..Workload::default() };
    let (mut lookout, load) =
        (Lookout::new(&cluster)?, Load::start(&cluster, VOLUMES as usize, &workload)?);
    let mut stage = Stage::new(cluster, load, plan);
    let outcome = (0..plan.rounds).try_for_each(|round| strike(&mut stage, &mut lookout, round));
    let scrubbed = outcome.and_then(|()| stage.cluster.run("scrub --wait"));
    stage.conclude(scrubbed.map(|_| Deeds::new()))
}

/// In every other round the guests live on, and their unflushed writes must survive too.
fn strike(stage: &mut Stage, lookout: &mut Lookout, round: u64) -> Result<()> {
    let (who, victims) = match round % 2 {
        0 => ("everything", stage.everything()?),
        _ => ("all servers", stage.cluster.having(Role::Server)?),
    };
    stage.load.set_activity(Activity::Mixed)?;
    let met = lookout.freeze_when(&stage.cluster, &victims, "compaction", |it| {
        // The count of objects may be 1% short.
        it.rewriting > 0 && it.rewriting * 99 >= it.objects * PERCENT_REWRITING
    })?;
    let (rewriting, objects) = (met.rewriting, met.objects);
    stage.cut(
        &victims,
        format!("cut {who} with {rewriting} of {objects} objects being rewritten"),
    )?;
    stage.recover(&victims)
}
