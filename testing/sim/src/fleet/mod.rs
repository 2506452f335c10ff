//! A whole fleet, idle and through three power cuts or three limps, to count what each costs. docs/scale.md has the
//! results. It has none of the small world's mischief, and so gets by with far less work per event.
//!
//! Invariant: the cores are the ones that ship, with their default settings, and they take no time.
//! So a run counts messages and shows how long the protocol waits, but says nothing of CPU.

mod congestion;
mod costs;
mod etcd;
mod guests;
mod limps;
mod network;
mod overload;
mod peak;
mod queue;
mod returns;
mod staggered;
mod step;
mod surge;
mod tcp;
mod uneven;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_checker::{Limits, Scope, Verdict, judge};
use holdfast_manager::api::{Attach, NewVolume, Request, Response, Status};

pub use self::congestion::{Congested, Congestion};
pub use self::costs::Costs;
use self::guests::{Guest, Mood};
pub use self::limps::Limping;
pub use self::peak::{Hints, Peak, Spread};
pub use self::queue::Capacity;
pub use self::staggered::StaggeredCut;
pub use self::uneven::Churn;
use self::world::{MANAGERS, World};
use crate::dice::millis;
use crate::world::{Core, Input, Pid};

const PATIENCE: Duration = Duration::from_secs(120);
const STALL_BUDGET: Duration = Duration::from_secs(1);
const RESTART_BUDGET: Duration = Duration::from_secs(30);
const CALLS_AT_ONCE: usize = 256;

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Fleet {
    pub racks: usize,
    pub servers: usize,
    /// In each server.
    pub drives: u16,
    pub gateways: usize,
    pub volumes: usize,
    /// From the first rack of the staggered cut to the last.
    pub going_dark: Duration,
    /// The managers' settings of these names, if not the usual ones.
    pub copysets: Option<usize>,
    pub fewest_groups_per_volume: Option<usize>,
    pub groups_per_volume: Option<usize>,
    pub instant_drives: bool,
    pub seed: u64,
}

pub struct FleetReport {
    pub groups: usize,
    /// Writes that drives' caches dropped or tore in the cuts.
    pub lost_from_caches: u64,
    /// From the power's return until every guest has had a flush answered.
    pub restart: Duration,
    /// The longest wait of any guest after a rack's cut.
    pub rack_cut_wait: Duration,
    pub staggered_cut: StaggeredCut,
    pub verdict: Verdict,
}

struct Story<'a> {
    fleet: Fleet,
    world: World,
    groups_of: BTreeMap<VolumeId, Vec<GroupId>>,
    lost_from_caches: u64,
    tell: &'a mut dyn FnMut(&Costs),
}

impl Fleet {
    /// Tells the costs of each stretch as it ends. Fails if a promise or a budget is broken.
    pub fn simulate(self, tell: &mut dyn FnMut(&Costs)) -> Result<FleetReport, String> {
        Story::begin(self, tell)?.power_cuts()
    }

    /// The same fleet with three servers limping, in the place of the power cuts. Fails if a promise
    /// is broken.
    pub fn simulate_limps(
        self,
        tell: &mut dyn FnMut(&Costs),
    ) -> Result<(Limping, Verdict), String> {
        let mut story = Story::begin(self, tell)?;
        Ok((story.three_limps()?, story.verdict()?))
    }
}

impl<'a> Story<'a> {
    fn begin(fleet: Fleet, tell: &'a mut dyn FnMut(&Costs)) -> Result<Self, String> {
        Self::begin_with(fleet, None, tell)
    }

    fn begin_with(
        fleet: Fleet,
        hints: Option<Hints>,
        tell: &'a mut dyn FnMut(&Costs),
    ) -> Result<Self, String> {
        let (world, groups_of) = (World::new(&fleet), BTreeMap::new());
        let mut story = Self { fleet, world, groups_of, lost_from_caches: 0, tell };
        story.stretch("first start", |story| {
            story.power_on();
            story.until_status("the groups are founded", |status| status.balanced)
        })?;
        story.stretch("creating and attaching", |story| story.make_volumes(hints))?;
        Ok(story)
    }

    fn power_cuts(mut self) -> Result<FleetReport, String> {
        self.pass("idle", Mood::Resting, millis(10_000))?;
        self.pass("first flushes", Mood::Flushing, millis(1000))?;
        self.pass("flushing", Mood::Flushing, millis(2000))?;
        self.pass("working", Mood::Working, millis(1000))?;

        let stall = self.stretch("a rack's cut", |story| {
            story.cut(|rack| rack == 0);
            story.world.run_for(STALL_BUDGET * 2);
            story.until_all_have_flushed()
        })?;
        if stall > STALL_BUDGET {
            return Err(format!("a guest waited {stall:?} after a rack's cut"));
        }
        self.stretch("its return", |story| {
            story.power_on();
            story.until_status("the rack has caught up", |status| status.balanced)
        })?;

        self.stretch("everything dark", |story| {
            story.cut(|_| true);
            story.stay_dark();
            Ok(())
        })?;
        let returned = self.world.now;
        self.stretch("its return", |story| {
            story.power_on();
            story.until_all_have_flushed()
        })?;
        let restart = self.world.now - returned;
        if restart > RESTART_BUDGET {
            return Err(format!("guests waited {restart:?} after the power had returned"));
        }
        self.stretch("reading back", |story| {
            story.set_mood(Mood::ReadingBack);
            story.until("all is read", |story| story.guests().all(|it| it.has_read_all_back()))?;
            story.until_status("the cluster is healthy", |status| status.healthy)
        })?;

        let staggered_cut = self.staggered_cut()?;
        let (groups, verdict) = (self.status().groups.total, self.verdict()?);
        let (lost_from_caches, rack_cut_wait) = (self.lost_from_caches, stall);
        Ok(FleetReport { groups, lost_from_caches, rack_cut_wait, restart, staggered_cut, verdict })
    }

    fn verdict(&mut self) -> Result<Verdict, String> {
        let mut verdict = Verdict::default();
        self.guests().for_each(|guest| verdict.merge(judge(&guest.history, &Limits::default())));
        match self.guests().map(|guest| guest.errors).sum::<u64>() {
            _ if !verdict.is_clean() => Err(format!("a promise was broken: {verdict}")),
            0 => Ok(verdict),
            errors => Err(format!("guests got {errors} errors")),
        }
    }

    /// Returns the longest wait of a guest in it.
    fn stretch(
        &mut self,
        name: &'static str,
        act: impl FnOnce(&mut Self) -> Result<(), String>,
    ) -> Result<Duration, String> {
        let began = self.world.now;
        let outcome = act(self);
        let now = self.world.now;
        let wait = |guest: &mut Guest| {
            std::mem::take(&mut guest.longest_wait).max(now - guest.waiting_since().unwrap_or(now))
        };
        let longest_wait = self.guests().map(wait).max().unwrap_or_default();
        self.world.costs.flushes = self.guests().map(|it| std::mem::take(&mut it.flushes)).sum();
        self.world.costs.writes = self.guests().map(|it| std::mem::take(&mut it.writes)).sum();
        let (seconds, connections) = ((now - began).as_secs_f64(), self.world.connections.len());
        let is_gateways = |&&(_, higher): &&(Pid, Pid)| self.world.processes[higher].rack.is_none();
        let gateway_connections = self.world.connections.keys().filter(is_gateways).count();
        let costs = std::mem::take(&mut self.world.costs);
        (self.tell)(&Costs {
            name,
            seconds,
            connections,
            gateway_connections,
            longest_wait,
            ..costs
        });
        outcome.map(|()| longest_wait)
    }

    fn pass(&mut self, name: &'static str, mood: Mood, span: Duration) -> Result<Duration, String> {
        self.stretch(name, |story| {
            story.set_mood(mood);
            story.world.run_for(span);
            Ok(())
        })
    }

    fn until(&mut self, what: &str, done: impl Fn(&mut Self) -> bool) -> Result<(), String> {
        self.until_by(self.world.now + PATIENCE, what, done)
    }

    fn until_by(
        &mut self,
        end: Time,
        what: &str,
        done: impl Fn(&mut Self) -> bool,
    ) -> Result<(), String> {
        while self.world.now < end {
            self.world.run_for(millis(100));
            if done(self) {
                return Ok(());
            }
        }
        Err(format!("waited in vain until {what}: {:?}", self.status().problems.first()))
    }

    /// A status takes far longer to work out than a tenth of a second takes to simulate.
    fn until_status(&mut self, what: &str, done: fn(&Status) -> bool) -> Result<(), String> {
        self.until(what, |story| {
            story.world.run_for(millis(900));
            done(&story.status())
        })
    }

    fn until_all_have_flushed(&mut self) -> Result<(), String> {
        let since = self.world.now;
        self.until("all guests are served", |story| story.guests().all(|it| it.flushed > since))
    }

    /// As the last manager sees it, whose rack is not the one that is cut.
    fn status(&self) -> Status {
        match &self.world.processes[MANAGERS - 1].core {
            Some(Core::Manager(manager)) => manager.status(self.world.now),
            _ => Status::default(),
        }
    }

    fn guests(&mut self) -> impl Iterator<Item = &mut Guest> {
        self.world.processes.iter_mut().flat_map(|process| &mut process.guests)
    }

    fn set_mood(&mut self, mood: Mood) {
        self.world.mood = mood;
        (0..self.world.processes.len()).for_each(|pid| self.world.prod(pid));
    }

    fn power_on(&mut self) {
        self.power_on_all_but(&BTreeSet::new());
    }

    /// One after another within half a second, so that timers are not in step.
    fn power_on_all_but(&mut self, dead: &BTreeSet<Pid>) {
        let mut off: Vec<_> = (0..self.world.processes.len()).collect();
        off.retain(|&pid| self.world.processes[pid].core.is_none() && !dead.contains(&pid));
        for batch in off.chunks(off.len().div_ceil(100)) {
            batch.iter().for_each(|&pid| self.world.start(pid));
            self.world.run_for(millis(5));
        }
    }

    /// Every guest begins a commit first, so that the cut finds some saved and some in caches.
    fn cut(&mut self, picks: impl Fn(usize) -> bool) {
        let now = self.world.now;
        self.guests().for_each(|guest| (guest.must_write, guest.due) = (true, now));
        self.set_mood(Mood::Working);
        self.world.run_for(millis(3));
        let mut victims: Vec<_> = (0..self.world.processes.len()).collect();
        victims.retain(|&pid| self.world.processes[pid].rack.is_some_and(&picks));
        self.lost_from_caches +=
            victims.into_iter().map(|pid| self.world.cut_power(pid)).sum::<u64>();
    }

    /// The guests are told that nothing may succeed meanwhile.
    fn stay_dark(&mut self) {
        let now = self.world.now - Default::default();
        let begin = |guest: &mut Guest| guest.history.outage_began(now, Scope::Volume);
        let outages: Vec<_> = self.guests().map(begin).collect();
        self.world.run_for(millis(2500));
        self.guests().zip(outages).for_each(|(guest, id)| guest.history.outage_ended(id));
    }

    /// Of 50 to 500 GB.
    fn make_volumes(&mut self, hints: Option<Hints>) -> Result<(), String> {
        let fleet @ Fleet { volumes, gateways, .. } = self.fleet;
        self.call_for_each(|number| {
            Request::Create(NewVolume {
                name: format!("v{number}"),
                size_bytes: (50 + number as u64 * 7919 % 451) << 30,
                cache: Default::default(),
                limits: Default::default(),
                hypervisor: hints.map(|it| format!("gw{}", it.first_host(&fleet, number))),
                ..Default::default()
            })
        })?;
        self.call_for_each(|number| {
            let host = hints.map_or(number * gateways / volumes, |it| it.host(&fleet, number));
            let gateway = Some(format!("gw{host}"));
            Request::Attach {
                name: format!("v{number}"),
                how: Attach { gateway, ..<_>::default() },
            }
        })?;
        self.until("all are attached", |story| {
            story.guests().filter(|it| it.is_admitted()).count() == volumes
        })?;
        self.until_status("the cluster has settled", |status| status.balanced)?;
        self.world.run_for(millis(2000));
        Ok(())
    }

    fn call_for_each(&mut self, request: impl Fn(usize) -> Request) -> Result<(), String> {
        let (mut asked, mut answered) = (0, 0);
        while answered < self.fleet.volumes {
            while asked < self.fleet.volumes.min(answered + CALLS_AT_ONCE) {
                self.world.give(0, Input::Call(asked as u64, request(asked)));
                asked += 1;
            }
            self.world.run_for(millis(1));
            for (number, response) in self.world.responses.drain(..) {
                let response = response.map_err(|error| format!("volume {number}: {error}"))?;
                if let Response::Volume(info) = response {
                    self.groups_of.insert(info.id, info.groups);
                }
                answered += 1;
            }
        }
        Ok(())
    }
}
