//! Real managers on real etcd, with servers that only pretend, so that a fleet fits on one machine.
//!
//! Invariant: the tests assert nothing about speed. The ignored ones print the timings that
//! journal/managers-without-a-leader.md quotes.

mod api;
mod control_plane;
mod stand_in;

use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_map::CacheMode;

use self::control_plane::ControlPlane;
use self::stand_in::Fleet;

const LIMIT: Duration = Duration::from_secs(300);

/// Fails each of the first racks in turn, and gives the time until every surviving copy had its
/// new route. With `freeze`, etcd's leader and the manager beside it go silent at the same moment.
fn fail_racks(
    plane: &ControlPlane,
    fleet: &Fleet,
    tries: usize,
    freeze: bool,
) -> Result<Vec<u128>> {
    let fail = |rack| {
        let healthy = plane.client.wait_healthy(LIMIT, |_| {})?;
        let frozen = if freeze { Some(plane.freeze_leaders_rack()?) } else { None };
        let took = fleet.fail_rack(rack, LIMIT)?;
        drop(frozen);
        let degraded = plane.client.status(true)?.groups.degraded;
        assert!(0 < degraded && degraded < healthy.groups.total);
        fleet.restore();
        Ok(took.as_millis())
    };
    (0..tries).map(fail).collect()
}

#[test]
fn the_map_changes_while_etcds_leader_is_silent() -> Result<()> {
    let plane = ControlPlane::start()?;
    let fleet = Fleet::start(&plane.file, 5, 10, 6)?;
    fail_racks(&plane, &fleet, 3, true)?;
    plane.client.create("afterwards", 1 << 30, CacheMode::default())?;
    Ok(())
}

/// 300 servers of 12 drives in 15 racks.
fn full_size() -> Result<(ControlPlane, Fleet)> {
    let plane = ControlPlane::start()?;
    let began = Instant::now();
    let fleet = Fleet::start(&plane.file, 15, 300, 12)?;
    let groups = plane.client.wait_healthy(LIMIT, |_| {})?.groups.total;
    println!("3,600 drives enrolled and {groups} groups healthy in {:?}", began.elapsed());
    Ok((plane, fleet))
}

#[test]
#[ignore = "a measurement, for a quiet machine"]
fn a_rack_fails_at_full_size() -> Result<()> {
    let (plane, fleet) = full_size()?;
    println!("a rack fails: {:?} ms", fail_racks(&plane, &fleet, 10, false)?);
    println!("and etcd's leader with it: {:?} ms", fail_racks(&plane, &fleet, 10, true)?);
    Ok(())
}

#[test]
#[ignore = "a measurement, for a quiet machine"]
fn volumes_at_full_size() -> Result<()> {
    let (plane, _fleet) = full_size()?;
    let began = Instant::now();
    for number in 0..40_000 {
        plane.client.create(&format!("v{number}"), 275 << 30, CacheMode::default())?;
    }
    println!("40,000 volumes created one at a time in {:?}", began.elapsed());
    let began = Instant::now();
    plane.client.status(false)?;
    println!("status in {:?}", began.elapsed());
    Ok(())
}
