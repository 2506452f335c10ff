//! The end of an upgrade, in a cluster whose machines have gone back and forth between two releases.
//!
//! Invariant: it cannot be finished while an old build runs, and once it is, every drive hears of it,
//! whatever faults follow.

use holdfast_manager::api::{FinishUpgrade, Request};

use crate::dice::millis;
use crate::world::{NEW_RELEASE, Role, Upgrade, World};
use crate::{Failure, Profile};

/// One in this many of `Mixed`'s stories ends so.
const RARITY: u64 = 16;

impl World<'_> {
    pub(super) fn perhaps_finish_the_upgrade(&mut self) -> Result<(), Failure> {
        if self.scenario.profile != Profile::Mixed || !self.scenario.seed.is_multiple_of(RARITY) {
            return Ok(());
        }
        let finish = Request::FinishUpgrade(FinishUpgrade { release: NEW_RELEASE.number() });
        (self.releases.upgrade, self.nemesis.guests_rest) = (Upgrade::Installing, false);
        for id in 0..self.machines.len() {
            let is_old = |world: &Self| world.machines[id].build.release < NEW_RELEASE;
            if !is_old(self) || self.machines[id].role == Role::Etcd {
                continue;
            } else if self.try_to_finish_early(&finish)? && is_old(self) {
                let name = self.machines[id].name.clone();
                return Err(self.failure("an upgrade was finished beside an old build", name));
            }
            self.kill(id);
            self.run_for(millis(5))?;
            self.revive(id);
            self.await_health()?;
        }
        self.releases.upgrade = Upgrade::Finishing;
        self.start_storm();
        self.insist("the upgrade is not finished", |world| Ok(world.ask(finish.clone())?.ok()))?;
        self.wait_out_storm()?;
        self.calm()?;
        self.tally.add("operator", "upgrade-finish", 1);
        self.insist("a drive is not told the active release", |world| {
            let cores = world.processes.iter().enumerate();
            let cores = cores.filter_map(|(pid, it)| Some((pid, it.core.as_ref()?)));
            let mut written = cores.flat_map(|(pid, core)| world.written_releases(pid, core));
            Ok(written.all(|it| it == NEW_RELEASE).then_some(()))
        })
    }

    fn try_to_finish_early(&mut self, finish: &Request) -> Result<bool, Failure> {
        self.releases.upgrade = Upgrade::Asking;
        let has_finished = self.ask(finish.clone())?.is_ok();
        self.releases.upgrade = match self.may_have_finished_the_upgrade() {
            true => Upgrade::Finishing,
            false => Upgrade::Installing,
        };
        if has_finished {
            self.tally.add("operator", "upgrade-finish-early", 1);
        }
        Ok(has_finished)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    /// Every machine comes back from the cut with the new build, while the operator is asking.
    #[test]
    fn a_cut_that_ends_the_last_old_build_lets_an_early_finish_succeed() -> Result<(), Failure> {
        let mut scenario = Scenario::draw(0, Some(Profile::Mixed));
        scenario.faults = vec![(crate::nemesis::Fault::ResetLinks, 1)];
        let mut world = World::new(scenario, None);
        world.boot()?;
        (0..world.machines.len()).for_each(|id| {
            let is_manager = world.machines[id].role == Role::Manager;
            world.cut_for(id, millis(if is_manager { 50 } else { 1 }));
        });
        world.perhaps_finish_the_upgrade()?;
        assert_eq!(world.tally.count("operator", "upgrade-finish-early"), 1);
        Ok(())
    }
}
