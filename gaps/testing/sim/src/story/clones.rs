//! Servers are suspended, their clones save writes, and the originals wake.
//!
//! Invariant: no gateway remembers the clones' writes, and no operator is needed. Each original ends once it hears a manager.
//!
//! The cluster is that of the ambushes.

use holdfast_wire::control::Medium;

use crate::Failure;
use crate::dice::millis;
use crate::world::{Role, World};

impl World<'_> {
    pub(super) fn wake_originals(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        self.work()?;
        let mut cast = self.dice.pick(&[[0, 1, 2], [2, 1, 0]]);
        cast.rotate_left(self.dice.below(3));
        let cloned = &cast[..self.dice.pick(&[1, 1, 3])];
        let mut dark =
            Vec::from_iter((cloned.len() == 1 && self.dice.chance(0.7)).then_some(cast[2]));
        dark.iter().for_each(|&id| self.cut_power(id));
        self.work()?;
        self.run_for(millis(2000))?;
        // Three clones serve only on disks that pass for the originals'.
        let medium = Medium((cloned.len() == 1 && self.dice.chance(0.5)).into());
        let mut twins = Vec::from_iter(cloned.iter().map(|&id| self.clone_server(id, medium)));
        twins.iter_mut().for_each(|twin| self.swap_twin(twin));
        self.run_for(millis(6000))?;
        self.work()?;

        let gateways = self.machines_of(Role::Gateway);
        let screen = self.build_wall(&cast, &gateways, (true, true));
        self.cut_hypervisors();
        self.run_for(millis(2000))?;
        let returning = std::mem::take(&mut dark);
        dark.extend((cloned.len() == 1 && self.dice.chance(0.7)).then_some(cast[1]));
        dark.iter().for_each(|&id| self.cut_power(id));
        self.linger()?;
        let (managers, is_cut_off) = (self.machines_of(Role::Manager), self.dice.chance(0.8));
        let wall = self.build_wall(cloned, &managers, (is_cut_off, is_cut_off));
        twins.iter_mut().for_each(|twin| self.swap_twin(twin));
        self.tally.add("fault", "original-woken", twins.len() as u64);
        self.undo_after(millis(1), screen);
        for ids in [returning, dark] {
            ids.into_iter().for_each(|id| self.restore_power(id));
            self.linger()?;
            self.read_back(true);
            self.linger()?;
        }
        self.undo_after(millis(1), wall);
        self.insist("a woken original runs on", |world| {
            let has_ended =
                |&slot: &usize| world.bay_of(slot).is_some_and(|it| it.0.is_name_taken());
            Ok(cloned.iter().all(has_ended).then_some(()))
        })?;
        twins.iter_mut().for_each(|twin| self.swap_twin(twin));
        if self.dice.chance(0.5) {
            cloned.iter().for_each(|&id| self.cut_for(id, millis(1)));
        }
        self.calm()
    }

    fn linger(&mut self) -> Result<(), Failure> {
        let span = self.dice.pick(&[millis(5), millis(500), millis(4000)]);
        self.run_for(span)
    }
}
