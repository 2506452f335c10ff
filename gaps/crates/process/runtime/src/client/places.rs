//! The client's side of drains, removals, maintenance and the balancer.
//!
//! Invariant: a wait ends well only on reports written after it began.

use std::time::Duration;

use holdfast_manager::api::{DrainStatus, Error, ErrorKind, JobInfo, Maintenance, Place, Status};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;

use super::Call;
use super::Client;
use super::workflows::complaints;
use crate::api::bodies::Balancer;
use crate::entropy;

impl Client {
    pub fn wait_for_current_map(&self, timeout: Duration) -> Result<Status, Error> {
        let status = self.watch_status(timeout, |_| {}, |it| it.map_current)?;
        let why = "no manager has the current map; see `holdfast status`";
        if status.map_current { Ok(status) } else { Err(ErrorKind::Unavailable.because(why)) }
    }

    /// Each of these gives the place as the cluster names it, which the waits need.
    pub fn drain(&self, place: &Place) -> Result<Place, Error> {
        self.change(&Call::post(path(place, "drain"), &()))
    }

    pub fn give_up(&self, place: &Place) -> Result<Place, Error> {
        self.change(&Call::post(path(place, "drain?give_up_blocks=true"), &()))
    }

    pub fn undrain(&self, place: &Place) -> Result<Place, Error> {
        self.change(&Call::delete(path(place, "drain")))
    }

    /// Returns once the drain has begun. The managers go on from there.
    pub fn drain_and_remove(&self, place: &Place) -> Result<JobInfo, Error> {
        self.change(&Call::post(path(place, "drain-and-remove"), &()))
    }

    pub fn remove(&self, place: &Place, give_up_blocks: bool) -> Result<Place, Error> {
        let action = format!("remove?give_up_blocks={give_up_blocks}");
        self.change(&Call::post(path(place, &action), &()))
    }

    pub fn start_maintenance(&self, place: &Place, length: Duration) -> Result<Place, Error> {
        let maintenance = Maintenance { seconds: length.as_secs(), token: Some(entropy()) };
        self.change(&Call::post(path(place, "maintenance"), &maintenance))
    }

    pub fn end_maintenance(&self, place: &Place) -> Result<Place, Error> {
        self.change(&Call::delete(path(place, "maintenance")))
    }

    pub fn pause_balancer(&self, paused: bool) -> Result<(), Error> {
        self.change(&Call::post("balancer", &Balancer { paused })).map(|IgnoredAny| ())
    }

    /// `observe` sees how far it has got, again and again.
    pub fn wait_drained(
        &self,
        place: &Place,
        timeout: Duration,
        mut observe: impl FnMut(&DrainStatus),
    ) -> Result<(), Error> {
        let find = |status: &Status| status.drains.iter().find(|it| it.place == *place).cloned();
        let left = |status: &Status| find(status).map(|it| it.copies_left);
        let observe = |status: &Status| find(status).iter().for_each(&mut observe);
        self.count_down(&format!("the drain of {place}"), timeout, left, observe)
    }

    /// Until it can be stopped unnoticed. `observe` sees how many groups still rely on it.
    pub fn wait_unneeded(
        &self,
        place: &Place,
        timeout: Duration,
        mut observe: impl FnMut(usize),
    ) -> Result<(), Error> {
        let left = |status: &Status| {
            status.maintenance.iter().find(|it| it.place == *place).map(|it| it.groups_relying)
        };
        let observe = |status: &Status| left(status).into_iter().for_each(&mut observe);
        self.count_down(&format!("the handover from {place}"), timeout, left, observe)
    }

    pub fn wait_balanced(
        &self,
        timeout: Duration,
        observe: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        self.wait_until(timeout, observe, |status| status.balanced, "not balanced")
    }

    fn count_down(
        &self,
        what: &str,
        timeout: Duration,
        left: impl Fn(&Status) -> Option<usize>,
        observe: impl FnMut(&Status),
    ) -> Result<(), Error> {
        let is_over = |status: &Status| status.map_current && left(status).unwrap_or(0) == 0;
        let status = self.watch_status(timeout, observe, is_over)?;
        match (is_over(&status), left(&status)) {
            (true, Some(_)) => Ok(()),
            (true, None) => Err(ErrorKind::Conflict
                .because(format!("{what} has been called off; see `holdfast status`"))),
            (false, _) => Err(ErrorKind::Unavailable.because(format!(
                "{what} has not finished after {timeout:?}, and goes on:{}",
                complaints(&status)
            ))),
        }
    }
}

fn path(Place { kind, name }: &Place, action: &str) -> String {
    format!("{kind}s/{}/{action}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
