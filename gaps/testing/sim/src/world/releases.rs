//! Two releases in one cluster. An odd seed's is founded by the new one. An even seed's is founded by the old
//! one's managers, and each other start of a program installs one of the two at random.
//!
//! Invariant: nothing is written at the new release before an operator has asked to finish the upgrade
//! with no old build left, and every message can be said in the older release of its two ends.

use std::collections::BTreeSet;

use holdfast_replica::Bay;
use holdfast_wire::{Build, Message, Release};

use super::{Core, MachineId, Pid, Role, World};
use crate::dice::Dice;

pub const NEW_RELEASE: Release = Release::LATEST;
const OLD_RELEASE: Release = Release::numbered(NEW_RELEASE.number() - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upgrade {
    Undecided,
    /// Only the new release is installed from now on.
    Installing,
    /// Likewise, and an operator is asking to finish. Any restart may end the last old build meanwhile.
    Asking,
    /// The new release may be active.
    Finishing,
}

pub struct Releases {
    pub upgrade: Upgrade,
    /// Its own, so that the rest of a run is the same as if there were one release.
    dice: Dice,
    founders: BTreeSet<MachineId>,
}

impl Releases {
    pub fn new(seed: u64) -> Self {
        let upgrade = if seed.is_multiple_of(2) { Upgrade::Undecided } else { Upgrade::Finishing };
        Self { upgrade, dice: Dice::new(seed.rotate_left(16)), founders: BTreeSet::new() }
    }

    pub(super) fn install(&mut self, id: MachineId, role: Role) -> Build {
        let is_founder = role == Role::Manager && self.founders.insert(id);
        let is_old = self.upgrade == Upgrade::Undecided && (self.dice.chance(0.5) || is_founder);
        Build { release: if is_old { OLD_RELEASE } else { NEW_RELEASE }, commit: 0 }
    }
}

impl World<'_> {
    /// What a connection's handshake and its frames do.
    pub(super) fn agree_on_a_release(
        &mut self,
        from: Pid,
        to: Pid,
        core: &mut Core,
        message: &Message,
    ) {
        let [theirs, ours] = [from, to].map(|it| self.machines[self.processes[it].machine].build);
        if let Core::Manager(manager) = core {
            manager.handle_build(self.processes[from].endpoint, theirs);
        }
        let agreed = ours.release.agreed_with(theirs.release).expect("they are neighbours");
        if agreed.raised_for(message) != agreed {
            self.fail("a message is too new for its connection", format!("{message:?}"));
        }
    }

    pub fn may_have_finished_the_upgrade(&self) -> bool {
        let mut programs = self.machines.iter().filter(|it| it.role != Role::Etcd);
        match self.releases.upgrade {
            Upgrade::Undecided | Upgrade::Installing => false,
            Upgrade::Asking => programs.all(|it| it.build.release == NEW_RELEASE),
            Upgrade::Finishing => true,
        }
    }

    pub(super) fn check_written_release(&mut self, pid: Pid, core: &Core) {
        if !self.may_have_finished_the_upgrade()
            && self.written_releases(pid, core).any(|it| it > OLD_RELEASE)
        {
            self.fail(
                "a drive is written at a release that is not active",
                self.processes[pid].name.clone(),
            );
        }
    }

    /// Of each of the process's open drives.
    pub fn written_releases(&self, pid: Pid, core: &Core) -> impl Iterator<Item = Release> {
        (0..self.processes[pid].slots.len()).filter_map(move |bay| match core {
            Core::Shard(shard) => Some(shard.store(Bay(bay))?.release()),
            Core::Lane(_) | Core::Manager(_) => None,
        })
    }
}
