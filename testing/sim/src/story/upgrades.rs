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
            } else if self.ask(finish.clone())?.is_ok() && is_old(self) {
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
}
