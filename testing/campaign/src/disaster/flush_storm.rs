//! Everything loses power just after a flush returns, with thousands more in flight.
//!
//! Invariant: the hypervisor goes too. Otherwise it would resend what the drives lost, and so hide
//! a flush that returned too soon.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_drive::sim::{Faults, set_faults};
use holdfast_verify::{Activity, Workload};

use super::{Plan, Report, Stage};
use crate::operator::Deeds;
use crate::{Cluster, Load, PATIENCE};

const FLUSHES_IN_FLIGHT: usize = 4000;
const VOLUMES: usize = 24;
const CONNECTIONS: usize = 4;
const QUEUE_DEPTH: usize = 128;
/// Added to each request of the drives, which complete them in any order. Flushes pile up behind it.
const DRIVE_DELAY: Duration = Duration::from_millis(20);
const STORM: Duration = Duration::from_millis(500);

pub fn flush_storm(plan: &Plan) -> Result<Report> {
    let mut spec = plan.spec.clone();
    spec.options.push("--sim-latency=erratic".to_owned());
    let cluster = Cluster::up(spec)?;
    let workload = Workload {
        span: 4 << 20,
        connections: CONNECTIONS,
        depth: CONNECTIONS * QUEUE_DEPTH,
        seed: plan.seed,
        ..Workload::default()
    };
    let load = Load::start(&cluster, VOLUMES, &workload)?;
    let mut stage = Stage::new(cluster, load, plan);
    let outcome = (0..plan.rounds).try_for_each(|_| strike(&mut stage));
    stage.conclude(outcome.map(|()| Deeds::new()))
}

fn strike(stage: &mut Stage) -> Result<()> {
    let (processes, victims) = (stage.cluster.processes()?, stage.everything()?);
    let drives = stage.cluster.drive_paths()?;
    // Behind slowed drives, queues that are full of other requests can take longer to empty than a storm is given.
    stage.load.set_activity(Activity::Idle)?;
    stage.load.guests.iter_mut().try_for_each(|guest| guest.drain(PATIENCE).map(drop))?;
    stage.load.set_activity(Activity::Commits)?;
    let set_all = |faults| drives.iter().try_for_each(|drive| set_faults(drive, faults));
    set_all(Faults::slow(DRIVE_DELAY))?;
    std::thread::sleep(STORM);
    let (start, mut returned, mut are_held) = (Instant::now(), u64::MAX, false);
    // Flushes that return too soon never pile up. A cut all the same shows the worse news.
    let in_flight = loop {
        let gauges = stage.load.guests.iter().map(|guest| guest.flush_gauge());
        let (in_flight, now_returned) = gauges.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let is_dangerous = in_flight >= FLUSHES_IN_FLIGHT && now_returned > returned;
        if is_dangerous || start.elapsed() > PATIENCE / 6 {
            break in_flight;
        }
        // While there are too few, the drives complete nothing. However slow the guests are, they get there.
        // But guests whose queues are still full of reads and writes must first have those answered.
        let within_reach = stage.load.guests.iter().map(|guest| guest.flushes_within_reach()).sum();
        if are_held != (in_flight < FLUSHES_IN_FLIGHT && FLUSHES_IN_FLIGHT <= within_reach) {
            are_held = !are_held;
            set_all(Faults { hung: are_held, ..Faults::slow(DRIVE_DELAY) })?;
        }
        returned = now_returned;
        std::thread::sleep(Duration::from_micros(100));
    };
    stage.cluster.freeze_at_once(&processes)?;
    stage
        .cut(&victims, format!("cut everything as a flush returned, with {in_flight} in flight"))?;
    set_all(Faults::default())?;
    stage.recover(&victims)?;
    ensure!(
        in_flight >= FLUSHES_IN_FLIGHT,
        "{FLUSHES_IN_FLIGHT} flushes were never in flight at once"
    );
    Ok(())
}
