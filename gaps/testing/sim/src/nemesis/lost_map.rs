//! etcd loses its data, or goes back to an old copy, and an operator rebuilds the map.
//!
//! Invariant: it counts as a fault in force until a manager says that the map is current again. So
//! no calm begins without a map, and every check of the calm applies to the rebuilt one.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_manager::api::{MapRebuildState as State, RebuildMap};

use super::Undo;
use crate::dice::{micros, millis};
use crate::trace::trace;
use crate::world::{Contents, Core, MachineId, Role, World};

/// With no other fault in force.
const PATIENCE: Duration = Duration::from_secs(90);
/// Each takes seconds, so more would make a run long without making it harder.
const MOST_LOSSES: u32 = 4;

#[derive(Default)]
pub struct LostMap {
    /// etcd as it once was.
    old_copy: Option<Contents>,
    strike_at_event: Option<u64>,
    losses: u32,
    rebuild: Option<Rebuild>,
    /// The last loss has not been followed by a rebuild, because the map seemed current.
    is_unrepaired: bool,
    /// Each manager's life when a fork last ended, unless the map has been rebuilt since.
    lives_at_end_of_fork: BTreeMap<MachineId, u32>,
    /// By the volume's name, with how often the map had been lost by then.
    pub unsaved_detaches: BTreeMap<String, u32>,
}

impl LostMap {
    pub fn losses(&self) -> u32 {
        self.losses
    }

    /// The story itself is about to lose the map, and no other loss is to follow.
    pub fn note_last_loss(&mut self) {
        self.losses = self.losses.max(MOST_LOSSES) + 1;
    }
}

struct Rebuild {
    manager: MachineId,
    /// The last moment at which another fault was in force.
    troubled_at: Time,
    accept_missing: bool,
    may_be_cut: bool,
    has_asked: bool,
}

impl World<'_> {
    /// Now and then, has the loss fall within the next few events, among whatever has just begun.
    pub fn tempt_loss_of_map(&mut self, chance: f64) {
        let may_strike =
            self.scenario.loses_map && self.scenario.map_plot.is_none() && !self.disks.is_empty();
        if !may_strike || self.nemesis.lost_map.rebuild.is_some() || self.etcd.fork.is_some() {
            return;
        }
        if self.dice.chance(chance) {
            self.nemesis.lost_map.old_copy = Some(self.etcd.contents.clone());
        } else if self.nemesis.lost_map.losses < MOST_LOSSES && self.dice.chance(chance) {
            let at_event = self.events + self.dice.scale(1, 400);
            if self.nemesis.lost_map.strike_at_event.replace(at_event).is_none() {
                self.nemesis.in_force += 1;
            }
        }
    }

    pub(super) fn step_loss_of_map(&mut self) {
        if self.nemesis.lost_map.strike_at_event.take_if(|at| self.events >= *at).is_none() {
            return;
        }
        self.nemesis.in_force -= 1;
        self.nemesis.lost_map.losses += 1;
        let (what, mut contents) = match (self.dice.below(5), &self.nemesis.lost_map.old_copy) {
            (0, _) => ("etcd-copied", self.etcd.contents.clone()),
            (1..4, Some(old)) => ("etcd-taken-back", old.clone()),
            _ => ("etcd-emptied", Contents::default()),
        };
        self.nemesis.lost_map.is_unrepaired |= what != "etcd-copied";
        if self.dice.chance(0.4) {
            self.tally.add("fault", "etcd-overtakes", 1);
            contents.write_foreign_keys(self.dice.scale(1, 10_000));
        }
        trace!(self, "nemesis", "{what}");
        self.tally.add("fault", what, 1);
        self.tally.add("map-lost-during", self.nemesis.deed.unwrap_or("other-work"), 1);
        let is_moving = self.auditor.has_seen_a_move_under_way();
        self.tally.add("map-lost-during", "a-move", is_moving.into());
        let everyone: Vec<_> = (0..self.machines.len()).collect();
        match self.dice.below(7) {
            0 => self.cut_cluster(&everyone),
            1 => self.cut_cluster(
                &[Role::Server, Role::Manager].map(|it| self.machines_of(it)).concat(),
            ),
            2 => self.cut_cluster(&self.machines_of(Role::Manager)),
            3 | 4 => self.restart_in_any_order(),
            _ => {}
        }
        if what == "etcd-copied" || self.dice.chance(0.4) {
            return self.fork_etcd(contents);
        }
        self.etcd.contents = contents;
        self.begin_rebuild_of_map();
    }

    pub(super) fn note_end_of_fork(&mut self) {
        let managers = self.machines_of(Role::Manager).into_iter();
        self.nemesis.lost_map.lives_at_end_of_fork =
            managers.map(|id| (id, self.life_of(id))).collect();
    }

    fn life_of(&self, manager: MachineId) -> u32 {
        self.processes[self.machines[manager].pids.start].life
    }

    /// The operator goes on until a manager has a current map. That ends the fault.
    pub fn begin_rebuild_of_map(&mut self) {
        let manager = self.dice.pick(&self.machines_of(Role::Manager));
        let (troubled_at, may_be_cut) = (self.now, self.dice.chance(0.4));
        let rebuild =
            Rebuild { manager, troubled_at, accept_missing: false, may_be_cut, has_asked: false };
        if self.nemesis.lost_map.rebuild.replace(rebuild).is_none() {
            // Until a manager has heard the drives again, it may take its map to be current.
            let delay = self.dice.span(millis(600), millis(3000));
            self.undo_after(delay, Undo::LostMap);
        }
    }

    /// A drive that was away can expose an old map after the rebuild has called it current. The
    /// operator then runs that again, but never for a map that has been rebuilt since it was lost,
    /// unless that rebuild went on without the drive.
    ///
    /// If a fork left nothing to rebuild, a manager may still remember the side that was given up.
    /// The operator restarts it, as it says, but only once, and never for what a drive has seen.
    pub fn heed_refusal(&mut self, manager: MachineId, words: &str) {
        if self.nemesis.is_over() && words.contains("The map was rebuilt without") {
            return self.begin_rebuild_of_map();
        }
        if self.nemesis.is_over()
            && words.contains("the map has gone backwards")
            && self.excuses.late_refusal(self.nemesis.lost_map.is_unrepaired)
        {
            return self.begin_rebuild_of_map();
        }
        let life_then = self.nemesis.lost_map.lives_at_end_of_fork.get(&manager);
        if self.nemesis.is_over()
            && words.contains("which this manager has seen")
            && self.excuses.restart_of_manager(life_then == Some(&self.life_of(manager)))
        {
            trace!(self, "operator", "restarts {}", self.machines[manager].name);
            self.kill(manager);
            self.revive(manager);
        }
    }

    pub(super) fn go_on_rebuilding_map(&mut self) {
        let mut rebuild = self.nemesis.lost_map.rebuild.take().expect("one has begun");
        if self.nemesis.in_force > 0 {
            rebuild.troubled_at = self.now;
        }
        let (pid, mut pause) = (self.machines[rebuild.manager].pids.start, millis(200));
        let (now, accept_missing) = (self.clock_of(pid), rebuild.accept_missing);
        let answer = match &mut self.processes[pid].core {
            Some(Core::Manager(manager)) if rebuild.has_asked => Some(manager.map_rebuild()),
            Some(Core::Manager(manager)) => Some(
                manager.rebuild_map(now, RebuildMap { apply: true, accept_missing, agreed: None }),
            ),
            _ => None,
        };
        trace!(self, "operator", "rebuilds the map: {answer:?}");
        self.prod(pid);
        let state = answer.as_ref().map(|answer| answer.state);
        rebuild.has_asked = matches!(state, Some(State::Surveying | State::Writing));
        match state {
            Some(State::NotNeeded) => return,
            Some(State::Writing) if rebuild.may_be_cut && self.dice.chance(0.03) => {
                self.tally.add("fault", "map-rebuild-cut", 1);
                (rebuild.may_be_cut, rebuild.has_asked) = (self.dice.chance(0.3), false);
                self.cut_cluster(&[rebuild.manager]);
                rebuild.manager = self.dice.pick(&self.machines_of(Role::Manager));
            }
            Some(State::Writing) => {
                pause = self.dice.span(micros(100), self.scenario.physics.etcd * 2)
            }
            Some(State::Done) => {
                self.nemesis.lost_map.is_unrepaired = false;
                self.nemesis.lost_map.lives_at_end_of_fork.clear();
                self.tally.add("operator", "map-rebuild", 1);
            }
            Some(State::Refused) => {
                self.tally.add("operator", "map-rebuild-refused", 1);
                let findings = answer.iter().flat_map(|it| &it.findings);
                let needed: Vec<_> = findings.flat_map(|it| &it.needed_drives).collect();
                let are_all_harmed = !needed.is_empty()
                    && needed.iter().all(|it| self.nemesis.harmed.contains(&it.drive));
                // Only harm to a drive can leave a group without enough votes for good.
                rebuild.accept_missing = self.now - rebuild.troubled_at > millis(20_000)
                    && self.excuses.rebuild_without_drives(are_all_harmed);
            }
            None => rebuild.manager = self.dice.pick(&self.machines_of(Role::Manager)),
            _ => {}
        }
        if self.now - rebuild.troubled_at > PATIENCE {
            return self.fail("the map is not rebuilt", format!("{answer:#?}"));
        }
        self.nemesis.lost_map.rebuild = Some(rebuild);
        self.undo_after(pause, Undo::LostMap);
    }
}
