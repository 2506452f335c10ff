//! Guests that ask for several times what the network carries, until they stop and it drains.
//!
//! Invariant: unless a server is cut, nothing is broken, so every change of a group is a mistake.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_checker::BLOCK;
use serde::Serialize;

use super::guests::Mood;
use super::queue::{Capacity, Queue};
use super::surge::Surge;
use super::world::{MANAGERS, World};
use super::{Costs, Fleet, Story};
use crate::dice::millis;
use crate::world::Core;

/// A write crosses the network once for each copy.
const BYTES_OF_A_COMMIT: u64 = 3 * BLOCK;
/// The exponent of Zipf's law for a gateway's volumes, as in `holdfast bench`.
const SKEW: f64 = 0.9;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Congestion {
    /// Everything but etcd passes this one queue.
    pub shared: Option<Capacity>,
    /// One for each server, with its part of the gateways.
    pub each_machine: Option<Capacity>,
    /// All that the first rack's servers send and receive.
    pub slow_rack: Option<Capacity>,
    pub loss: f64,
    /// That guests begin in each second, all together.
    pub commits: u32,
    pub lasts: Duration,
    /// Half way through, the last server loses its power.
    pub cuts_a_server: bool,
    /// The longest that the story waits for it to drain.
    pub patience: Duration,
}

#[derive(Debug, Serialize)]
pub struct Congested {
    pub groups: usize,
    pub under_load: Costs,
    pub draining: Costs,
    /// By each reason that a group's copy may have. Repeats are not counted.
    pub proposals: BTreeMap<&'static str, u64>,
    /// Answered while the load lasted.
    pub commits: usize,
    /// The share of the time under load that the answered writes' data needs of the shared queue.
    pub goodput: Option<f64>,
    /// What the writes that were unanswered at the end of the load need of it.
    pub least_drain: Option<Duration>,
    /// The gateways with a request that was still unanswered when the patience ran out.
    pub gateways_stuck: usize,
    /// From the cut until all that server's groups served again.
    pub failover: Option<Duration>,
}

impl Fleet {
    pub fn simulate_congestion(
        self,
        it: Congestion,
        tell: &mut dyn FnMut(&Costs),
    ) -> Result<Congested, String> {
        let mut stretches = BTreeMap::new();
        let mut tell = |costs: &Costs| {
            tell(costs);
            stretches.insert(costs.name, costs.clone());
        };
        let mut story = Story::begin(self, &mut tell)?;
        let groups = story.status().groups.total;
        story.lay_queues(it);
        story.pass("idle", Mood::Resting, millis(1000))?;
        let (before, mut failover) = (story.proposals(), None);
        story.stretch("under load", |story| {
            let end = story.world.now + it.lasts;
            story.begin_surges(it);
            story.world.run_for(it.lasts / 2);
            if it.cuts_a_server {
                failover = Some(story.cut_last_server(it.lasts / 2));
            }
            story.world.run_for(end - story.world.now);
            Ok(())
        })?;
        let commits = story.surges().map(|it| it.commit_waits.len()).sum();
        let unanswered: usize = story.surges().map(|it| it.unanswered_writes()).sum();
        story.stretch("draining", |story| {
            let end = story.world.now + it.patience;
            while story.world.now < end && !story.surges().all(|it| it.is_idle()) {
                story.world.run_for(millis(50));
            }
            Ok(())
        })?;
        let lanes = story.world.processes.iter();
        let gateways_stuck = lanes
            .filter(|it| it.guests.iter().flat_map(|it| &it.surge).any(|it| !it.is_idle()))
            .count();
        if gateways_stuck == 0 {
            story.guests().for_each(|guest| guest.surge = None);
            story.pass("calm again", Mood::Resting, millis(2000))?;
        }
        let mut proposals = story.proposals();
        proposals.iter_mut().for_each(|(why, count)| *count = count.saturating_sub(before[why]));
        proposals.retain(|_, count| *count > 0);
        if gateways_stuck == 0 {
            story.stretch("reading back", |story| {
                story.set_mood(Mood::ReadingBack);
                story.until("all is read", |story| story.guests().all(|it| it.has_read_all_back()))
            })?;
        }
        story.verdict()?;
        let need = |writes: usize| Some(it.shared?.time_for(0, writes as u64 * BYTES_OF_A_COMMIT));
        let mut stretch = |name| stretches.remove(name).expect("it was told");
        let under_load = stretch("under load");
        let answered = under_load.writes as usize - unanswered;
        Ok(Congested {
            groups,
            under_load,
            draining: stretch("draining"),
            proposals,
            commits,
            goodput: need(answered).map(|need| need.div_duration_f64(it.lasts)),
            least_drain: need(unanswered),
            gateways_stuck,
            failover,
        })
    }
}

impl Story<'_> {
    fn surges(&mut self) -> impl Iterator<Item = &mut Surge> {
        self.guests().filter_map(|guest| guest.surge.as_deref_mut())
    }

    fn lay_queues(&mut self, it: Congestion) {
        let Self { world, fleet, .. } = self;
        let mut lay = |capacity: Option<Capacity>| {
            world.tcp.queues.push(Queue::new(capacity?));
            Some(world.tcp.queues.len() - 1)
        };
        let (shared, slow_rack) = (lay(it.shared), lay(it.slow_rack));
        let machines = Vec::from_iter((0..fleet.servers).map(|_| lay(it.each_machine)));
        let shards = (0..fleet.servers).flat_map(|it| vec![it; fleet.drives.into()]);
        let seats = shards.chain((0..fleet.servers).cycle()).map(|it| machines[it]);
        for (process, machine) in
            world.processes.iter_mut().zip([None; MANAGERS].into_iter().chain(seats))
        {
            let is_slow = process.drive.is_some() && process.rack == Some(0);
            process.queues =
                [shared, machine, slow_rack.filter(|_| is_slow)].into_iter().flatten().collect();
        }
        (world.tcp.loss, world.managers_take_time) = (it.loss, true);
    }

    fn begin_surges(&mut self, it: Congestion) {
        let world = &mut self.world;
        let for_each_gateway = f64::from(it.commits) / self.fleet.gateways as f64;
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-SKEW);
        for process in &mut world.processes {
            let total: f64 = (0..process.guests.len()).map(weight).sum();
            for (rank, guest) in process.guests.iter_mut().enumerate() {
                let gap =
                    Duration::from_micros((1e6 * total / weight(rank) / for_each_gateway) as u64);
                let span = world.now..world.now + it.lasts;
                guest.surge = Some(Box::new(Surge::new(gap, span, &mut world.dice)));
            }
        }
        self.set_mood(Mood::Resting);
    }

    /// Returns how long it took until all its groups served again, or about `patience`.
    fn cut_last_server(&mut self, patience: Duration) -> Duration {
        let (began, all) = (self.world.now, self.drives());
        let victims = &all[all.len() - usize::from(self.fleet.drives)..];
        self.lost_from_caches += victims.iter().map(|it| self.world.cut_power(it.0)).sum::<u64>();
        let Some(Core::Manager(manager)) = &self.world.processes[0].core else { return patience };
        let struck = manager.groups().filter(|record| victims.iter().any(|it| record.awaits(it.1)));
        let struck = Vec::from_iter(struck.map(|record| (record.id, record.config)));
        let is_stalled = |world: &World| {
            struck.iter().any(|(group, old)| world.served_in.get(group).is_some_and(|it| it <= old))
        };
        while is_stalled(&self.world) && self.world.now - began < patience {
            self.world.run_for(millis(10));
        }
        self.world.now - began
    }

    fn proposals(&self) -> BTreeMap<&'static str, u64> {
        let is_proposal = |name: &str| {
            [
                "proposed",
                "copy dropped",
                "named or relieved",
                "joiner counted",
                "primary ",
                "recruit",
            ]
            .iter()
            .any(|it| name.contains(it))
        };
        let mut sums = BTreeMap::new();
        for process in &self.world.processes {
            let Some(Core::Shard(shard)) = &process.core else { continue };
            for (name, count) in shard.rare_paths().into_iter().filter(|it| is_proposal(it.0)) {
                *sums.entry(name).or_default() += count;
            }
        }
        sums
    }
}
