//! Tells a hypervisor that has rebooted from a second machine that has the same name.
//!
//! Invariant: a lane on a new host gets no start while the old host is still reporting. Its start
//! would fence the old host out, and every guest there would lose its disks. Nor does a process get
//! one after its successor has.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{GatewayId, LaneId};
use holdfast_wire::control::GatewayInfo;

use crate::mirror::Mirror;

/// A report that comes this long after a newcomer's first request was not merely delayed.
const PROOF_AFTER: Duration = Duration::from_secs(1);
/// Lanes report each second. So before one manager admits a twin, any other that can hear the old
/// host has had the time to turn it away.
const SILENCE: Duration = Duration::from_secs(3);

pub enum Admission {
    Granted,
    NameTaken,
}

#[derive(Default)]
pub struct Newcomers {
    /// It is kept when a connection ends, since a twin's connection displaces the old host's.
    reported_at: BTreeMap<GatewayId, Time>,
    /// The nonce of each lane that is waiting, the tenure that it would end, and when it first asked.
    waiting: BTreeMap<LaneId, ((u64, u64), Time)>,
}

impl Newcomers {
    pub fn hear(&mut self, now: Time, gateway: GatewayId) {
        self.reported_at.insert(gateway, now);
    }

    /// `None` while it is too soon to tell. The lane asks again.
    pub fn judge(
        &mut self,
        now: Time,
        map: &Mirror,
        (lane, nonce): (LaneId, u64),
        info: &GatewayInfo,
    ) -> Option<Admission> {
        let Some(known) = map.gateways.get(&lane.gateway) else { return Some(Admission::Granted) };
        if known.info.host == info.host {
            // A request can outlive its process, and must not undo the next one's start.
            let is_latest = info.incarnation.uptime >= known.info.incarnation.uptime;
            return is_latest.then_some(Admission::Granted);
        }
        // One host's silence says nothing of a host that has been admitted since.
        let contest = (nonce, known.tenure().since);
        let first = self.waiting.entry(lane).or_insert((contest, now));
        if first.0 != contest {
            *first = (contest, now);
        }
        let (asked_at, reported_at) = (first.1, self.reported_at.get(&lane.gateway));
        if reported_at.is_some_and(|&at| at > asked_at + PROOF_AFTER) {
            return Some(Admission::NameTaken);
        }
        (now - asked_at >= SILENCE).then_some(Admission::Granted)
    }
}
