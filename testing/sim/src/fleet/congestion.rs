//! Guests that ask for several times what the network carries, until they stop and it drains.
//!
//! Invariant: unless a server is cut, nothing is broken, so every change of a group is a mistake.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use holdfast_checker::BLOCK;
use holdfast_drive::sim::Faults;
use serde::Serialize;

use super::guests::Mood;
use super::queue::{Capacity, Queue};
use super::surge::Surge;
use super::world::{Event, MANAGERS, Thief, World};
use super::{Costs, Fleet, Story};
use crate::dice::millis;
use crate::world::{Core, Pid};

/// A write crosses the network once for each copy.
const BYTES_OF_A_COMMIT: u64 = 3 * BLOCK;
/// The exponent of Zipf's law for a gateway's volumes, as in `holdfast bench`.
const SKEW: f64 = 0.9;
const STARVING: Thief = Thief { share: 0.33, longest: millis(300) };
const VISITORS_GAP: Duration = millis(25);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Congestion {
    /// Everything but etcd passes this one queue.
    pub shared: Option<Capacity>,
    /// One for each server, with its part of the gateways.
    pub each_machine: Option<Capacity>,
    /// All that the first rack's servers send and receive.
    pub slow_rack: Option<Capacity>,
    pub loss: f64,
    /// Of an empty network.
    pub round_trip: Duration,
    /// The share of the time for which a process has no core.
    pub stolen: f64,
    /// So many have half the speed, and stop for 50 to 300 ms at a time, with their gateways.
    pub starved_machines: usize,
    /// What a shard or a lane computes for each message that it gets.
    pub for_each_message: Duration,
    /// What each drive does in a second.
    pub drive_requests: Option<NonZeroU32>,
    /// That guests begin in each second, all together.
    pub commits: u32,
    pub lasts: Duration,
    /// Half way through, the last server loses its power.
    pub cuts_a_server: bool,
    /// The load begins as the whole site returns from a power cut, with one server limping and a drive in a hundred dead.
    pub site_returns: bool,
    /// The visitors come after a second, and first zero their objects, one piece at a time.
    pub visitors_erase: bool,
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
    /// Their median wait, and the 90th and 99th percentiles.
    pub waits: [Duration; 3],
    /// The longest that any volume waited without any answer at all. Visitors' requests are larger, and do not count.
    pub longest_stall: Duration,
    /// Until the last gateway's visitor had read its first 4 MiB and made a commit, if all did.
    pub visitors_commit: Option<Duration>,
    /// The groups that the dead drives were in.
    pub groups_struck: usize,
    /// The share of the time under load that the answered writes' data needs of the shared queue.
    pub goodput: Option<f64>,
    /// What the writes that were unanswered at the end of the load need of it.
    pub least_drain: Option<Duration>,
    /// The gateways with a request that was still unanswered when the patience ran out.
    pub gateways_stuck: usize,
    /// From the cut until all that server's groups served again.
    pub failover: Option<Duration>,
    /// Two seconds after the last answer.
    pub groups_not_serving: usize,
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
        let (dead, groups_struck) =
            if it.site_returns { story.cut_the_site()? } else { <_>::default() };
        let (before, mut failover, began) = (story.proposals(), None, story.world.now);
        story.stretch("under load", |story| {
            let end = story.world.now + it.lasts;
            story.begin_surges(it);
            if it.site_returns {
                story.power_on_all_but(&dead);
            }
            story.world.run_for(began + it.lasts / 2 - story.world.now);
            if it.cuts_a_server {
                failover = Some(story.cut_last_server(it.lasts / 2));
            }
            story.world.run_for(end - story.world.now);
            Ok(())
        })?;
        let mut waits = Vec::from_iter(story.surges().flat_map(|it| it.commit_waits.clone()));
        waits.sort_unstable();
        let percentile = |it| waits.get(waits.len() * it / 100).copied().unwrap_or_default();
        let answered = story.surges().map(|it| it.blocks_written).sum();
        let unanswered = story.surges().map(|it| it.unanswered_blocks()).sum();
        story.stretch("draining", |story| {
            let end = story.world.now + it.patience;
            while story.world.now < end && !story.surges().all(|it| it.is_idle()) {
                story.world.run_for(millis(50));
            }
            Ok(())
        })?;
        let longest_stall = story
            .surges()
            .filter(|it| !it.is_visitor())
            .map(|it| it.longest_stall)
            .max()
            .unwrap_or_default();
        let mut visitors = story.surges().filter(|it| it.is_visitor());
        let visitors_commit = visitors
            .try_fold(Duration::ZERO, |last, it| Some(last.max(it.first_commit_at? - began)));
        drop(visitors);
        let lanes = story.world.processes.iter();
        let gateways_stuck = lanes
            .filter(|it| it.guests.iter().flat_map(|it| &it.surge).any(|it| !it.is_idle()))
            .count();
        if gateways_stuck == 0 {
            story.guests().for_each(|guest| guest.surge = None);
            story.pass("calm again", Mood::Resting, millis(2000))?;
        }
        let groups_not_serving = story.status().groups.not_serving;
        let mut proposals = story.proposals();
        proposals.iter_mut().for_each(|(why, count)| {
            *count = count.saturating_sub(before.get(why).copied().unwrap_or(0))
        });
        proposals.retain(|_, count| *count > 0);
        if gateways_stuck == 0 {
            story.stretch("reading back", |story| {
                story.set_mood(Mood::ReadingBack);
                story.until("all is read", |story| story.guests().all(|it| it.has_read_all_back()))
            })?;
        }
        story.verdict()?;
        let need = |blocks: u64| Some(it.shared?.time_for(0, blocks * BYTES_OF_A_COMMIT));
        let mut stretch = |name| stretches.remove(name).expect("it was told");
        Ok(Congested {
            groups,
            under_load: stretch("under load"),
            draining: stretch("draining"),
            proposals,
            commits: waits.len(),
            waits: [50, 90, 99].map(percentile),
            longest_stall,
            visitors_commit,
            groups_struck,
            goodput: need(answered).map(|need| need.div_duration_f64(it.lasts)),
            least_drain: need(unanswered),
            gateways_stuck,
            failover,
            groups_not_serving,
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
            if let Some(drive) = &mut process.drive {
                drive.set_faults(Faults {
                    requests_per_second: it.drive_requests,
                    ..<_>::default()
                });
            }
        }
        let shards = (0..fleet.servers).flat_map(|it| vec![it; fleet.drives.into()]);
        for (pid, machine) in (MANAGERS..).zip(shards.chain(0..fleet.gateways)) {
            let is_starved = machine % fleet.servers < it.starved_machines;
            world.processes[pid].for_each_message =
                it.for_each_message * (1 + u32::from(is_starved));
            let thief =
                if is_starved { STARVING } else { Thief { share: it.stolen, longest: millis(30) } };
            if thief.share > 0.0 {
                let at = world.now + world.dice.span(millis(1), thief.longest);
                world.event_queue.push(at, Event::Theft(pid, thief));
            }
        }
        (world.tcp.loss, world.tcp.one_way) = (it.loss, it.round_trip / 2);
        (world.tcp.is_modelled, world.managers_take_time) = (true, true);
    }

    /// Cuts all power in the midst of commits. Returns the drives that are to stay dead, of which no two share
    /// a group, and how many groups they are in. The first server will limp.
    fn cut_the_site(&mut self) -> Result<(BTreeSet<Pid>, usize), String> {
        let Some(Core::Manager(manager)) = &self.world.processes[0].core else {
            unreachable!("no manager is off")
        };
        let (drives, mut struck) = (self.drives(), BTreeSet::new());
        let is_stranger = |&&(_, drive): &&(Pid, _)| {
            let groups = manager.groups().filter(|it| it.counts(drive)).map(|it| it.id);
            let groups = BTreeSet::from_iter(groups);
            struck.is_disjoint(&groups) && {
                struck.extend(groups);
                true
            }
        };
        let dead = drives.iter().rev().filter(is_stranger).take(drives.len().div_ceil(100));
        let dead = dead.map(|it| it.0).collect();
        self.stretch("everything dark", |story| {
            story.cut(|_| true);
            story.stay_dark();
            Ok(())
        })?;
        for process in &mut self.world.processes[MANAGERS..][..self.fleet.drives.into()] {
            process.limp.delay = millis(10);
        }
        Ok((dead, struck.len()))
    }

    fn begin_surges(&mut self, it: Congestion) {
        let world = &mut self.world;
        let for_each_gateway = f64::from(it.commits) / self.fleet.gateways as f64;
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-SKEW);
        for process in &mut world.processes {
            let total: f64 = (0..process.guests.len().saturating_sub(1)).map(weight).sum();
            let Some((visitor, others)) = process.guests.split_last_mut() else { continue };
            let span = world.now..world.now + it.lasts;
            let arrival = span.start + millis(1000) * u32::from(it.visitors_erase);
            let surge = Surge::new(VISITORS_GAP, arrival..span.end, &mut world.dice)
                .visiting(it.visitors_erase);
            visitor.surge = Some(Box::new(surge));
            for (rank, guest) in others.iter_mut().enumerate() {
                let gap =
                    Duration::from_micros((1e6 * total / weight(rank) / for_each_gateway) as u64);
                guest.surge = Some(Box::new(Surge::new(gap, span.clone(), &mut world.dice)));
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
