//! Whoever has waited long must be named by `status`.
//!
//! Invariant: it only looks, so it changes no run. It asks every manager whose map is current.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_manager::api::Status;

use crate::Failure;
use crate::world::{Core, World};

/// `status` speaks after ten seconds. A gateway's figures can be two seconds old, on a slow clock.
const LONG: Duration = Duration::from_secs(13);

/// The story's goals that a command waits for, and what `status` must say meanwhile.
const COMMANDS: [(&str, &[&str]); 6] = [
    ("a snapshot does not become ready", &["written before: snapshot"]),
    ("a detach does not finish", &["before a detach", "get errors"]),
    ("a delete does not finish", &["to erase the data"]),
    ("a scrub does not finish", &["Waiting for scrub"]),
    ("a server is never safe to stop", &["Do not stop it yet"]),
    ("flattening or merging does not finish", &["in a flattening", "old layers", "has paused"]),
];

impl World<'_> {
    /// The story has waited for `goal` since then, with no fault in force.
    pub(super) fn check_that_waits_are_named(
        &mut self,
        goal: &str,
        since: Time,
    ) -> Result<(), Failure> {
        if self.now - since <= LONG {
            return Ok(());
        }
        let long_ago = Time(0) + (self.elapsed() - LONG);
        let waiting = self.guests().filter(|it| !it.deposed && it.has_waited_since(long_ago));
        let names: Vec<_> = waiting.map(|it| self.disks[it.disk].info.name.clone()).collect();
        let words = COMMANDS.iter().find(|(it, _)| *it == goal).map(|(_, words)| words);
        for status in self.current_statuses() {
            let said = || status.problems.iter().map(|it| &it.what).chain(&status.notes);
            for name in &names {
                self.tally.add("judged", "long-wait-of-a-guest", 1);
                let is_named = |it: &String| {
                    it.contains("get no answers")
                        && (it.split([' ', ',']).any(|word| word == name) || it.contains(" more "))
                };
                if !said().any(is_named) {
                    return Err(self.explain("status does not name a guest's wait", name.clone()));
                }
            }
            let Some(words) = words else { continue };
            self.tally.add("judged", "long-wait-of-a-command", 1);
            if !said().any(|it| words.iter().any(|words| it.contains(words))) {
                return Err(self.explain("status does not name a command's wait", goal.into()));
            }
        }
        Ok(())
    }

    fn current_statuses(&self) -> Vec<Status> {
        let all = self.processes.iter().enumerate().filter_map(|(pid, it)| match &it.core {
            Some(Core::Manager(manager)) => Some(manager.status(self.clock_of(pid))),
            _ => None,
        });
        all.filter(|status| status.map_current).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Profile;
    use crate::scenario::Scenario;
    use crate::world::Role;

    /// The nemesis ends its faults, so in a storm commands seldom wait long enough to be judged. Here the
    /// hypervisors stay dark without its knowing.
    #[test]
    fn a_snapshot_that_waits_for_a_dark_gateway_is_judged_and_named() -> Result<(), Failure> {
        let mut world = World::new(Scenario::draw(0, Some(Profile::Snapshots)), None);
        world.boot()?;
        world.machines_of(Role::Gateway).into_iter().for_each(|id| world.cut_power(id));
        world.take_snapshot_of(0)?;
        let until = world.now + LONG * 2;
        world.insist("a snapshot does not become ready", |world| {
            assert!(!world.confirm_snapshots()?);
            Ok((world.now > until).then_some(()))
        })?;
        assert!(world.tally.count("judged", "long-wait-of-a-command") > 0);
        Ok(())
    }
}
