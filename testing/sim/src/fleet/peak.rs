//! A moment at Harrowgate's peak load, to count what a commit and an empty flush cost.
//!
//! Invariant: only the last stretch is counted, when every stream is open and has had a flush.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_map::GatewayId;
use serde::Serialize;

use super::guests::Mood;
use super::world::{MANAGERS, STEP};
use super::{Costs, Fleet, Story};
use crate::dice::millis;
use crate::world::Core;

#[derive(Clone, Copy, Default)]
pub struct Peak {
    pub hints: Option<Hints>,
    /// Between any two processes, if it is longer than usual.
    pub round_trip: Duration,
}

/// Each volume names a hypervisor as it is created.
#[derive(Clone, Copy, Default)]
pub struct Hints {
    /// Of the volumes, which are attached to another.
    pub percent_migrated: usize,
    /// Each hypervisor gets all its volumes before the next gets any. Otherwise they grow together.
    pub one_after_another: bool,
}

impl Hints {
    pub(super) fn first_host(self, fleet: &Fleet, number: usize) -> usize {
        match self.one_after_another {
            true => number * fleet.gateways / fleet.volumes,
            false => number % fleet.gateways,
        }
    }

    pub(super) fn host(self, fleet: &Fleet, number: usize) -> usize {
        let lot = GatewayId::named(&number.to_string()).0 as usize;
        let has_moved = lot % 100 < self.percent_migrated;
        if has_moved { lot / 100 % fleet.gateways } else { self.first_host(fleet, number) }
    }
}

/// What the placement of the volumes costs. Each pair is a mean and the most.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    /// In provisioned bytes, over the mean.
    pub fullest_drive: f64,
    pub volumes_of_a_server: (f64, usize),
    /// The volumes of one gateway that have a copy on one server, at most.
    pub most_of_a_gateway_on_a_server: usize,
}

impl Fleet {
    /// The costs of a moment at peak load, in the place of the power cuts.
    pub fn simulate_peak(
        self,
        peak: Peak,
        tell: &mut dyn FnMut(&Costs),
    ) -> Result<(Costs, Spread), String> {
        let mut last = Costs::default();
        let mut tell = |costs: &Costs| {
            tell(costs);
            last = costs.clone();
        };
        let mut story = Story::begin_with(self, peak.hints, &mut tell)?;
        let spread = story.spread();
        for process in &mut story.world.processes {
            process.limp.delay =
                Some(peak.round_trip / 2).filter(|&it| it > STEP).unwrap_or_default();
        }
        story.pass("first flushes", Mood::Peak, millis(100))?;
        story.pass("peak", Mood::Peak, millis(100))?;
        story.verdict()?;
        Ok((last, spread))
    }
}

impl Story<'_> {
    fn spread(&self) -> Spread {
        let Some(Core::Manager(manager)) = &self.world.processes[MANAGERS - 1].core else {
            unreachable!("nothing has been cut")
        };
        let drives = self.status().drives;
        let server_of: BTreeMap<_, _> =
            drives.iter().map(|it| (it.id.clone(), &it.server)).collect();
        let groups: BTreeMap<_, _> = manager.groups().map(|it| (it.id, it)).collect();
        let servers_of = |group| groups[group].counted().map(|it| server_of[&Some(it.to_string())]);
        let (mut on_servers, mut most_of_a_gateway) = (BTreeMap::<_, usize>::new(), 0);
        for process in &self.world.processes {
            let mut own = BTreeMap::<_, usize>::new();
            for guest in &process.guests {
                let servers = self.groups_of[&guest.volume].iter().flat_map(servers_of);
                for server in BTreeSet::from_iter(servers) {
                    *own.entry(server).or_default() += 1;
                    *on_servers.entry(server).or_default() += 1;
                }
            }
            most_of_a_gateway = own.into_values().fold(most_of_a_gateway, usize::max);
        }
        let drives = Vec::from_iter(drives.iter().map(|it| it.provisioned_bytes as f64));
        let mean = drives.iter().sum::<f64>() / drives.len() as f64;
        Spread {
            fullest_drive: drives.into_iter().fold(0.0, f64::max) / mean,
            volumes_of_a_server: (
                on_servers.values().sum::<usize>() as f64 / on_servers.len() as f64,
                on_servers.into_values().max().unwrap_or(0),
            ),
            most_of_a_gateway_on_a_server: most_of_a_gateway,
        }
    }
}
