//! A group's drives come and go in any order, and at some point all its counted copies lose their blocks.
//!
//! Invariant: whatever a drive has been to the group before, and whatever it is made afterwards, it
//! keeps the blocks that it had when the loss became known until they have been repaired from it.
//!
//! The cluster is that of the plots against witnesses. The guest writes little, so old copies stay useful.

use holdfast_manager::api::{Maintenance, PlaceKind, Request};

use super::succession::saved_write;
use crate::Failure;
use crate::dice::millis;
use crate::errands::Purpose;
use crate::remains::Remains;
use crate::world::World;

impl World<'_> {
    pub(super) fn tempt_erasures(&mut self) -> Result<(), Failure> {
        self.write_everything();
        self.await_balance()?;
        self.quiesce()?;
        let mut dark = Vec::new();
        self.shuffle_drives(&mut dark)?;
        self.read_as_drives_return(&mut dark)?;
        let record = self.watched_group().clone();
        for slot in 0..self.slots.len() {
            if self.drive_in(slot).is_some_and(|it| record.counts(it)) {
                self.rot_everything(slot);
            }
        }
        // Nobody could keep a drive for the sake of damage that no copy has met.
        self.read_as_drives_return(&mut dark)?;
        self.run_for(millis(2000))?;
        self.nemesis.remains = Some(Remains::of(self));
        self.shuffle_drives(&mut dark)?;
        dark.into_iter().for_each(|id| self.restore_power(id));
        self.calm()
    }

    fn shuffle_drives(&mut self, dark: &mut Vec<usize>) -> Result<(), Failure> {
        for _ in 0..self.dice.within(1..=12) {
            let slot = self.pick_slot();
            match self.dice.below(12) {
                0..4 if !dark.contains(&slot) => {
                    self.cut_power(slot);
                    dark.push(slot);
                }
                0..8 => self.restore_one(dark),
                8 => self.cut_site(&[]),
                9 => {
                    let regions: Vec<_> = self.disks[0].workload.regions().collect();
                    let write = saved_write(self.dice.pick(&regions));
                    self.dictate(0, &[write]);
                }
                10 => {
                    let place = self.place_of(slot, PlaceKind::Server);
                    let seconds = self.dice.within(1..=8);
                    let maintenance = Maintenance { seconds, token: Some(self.dice.word()) };
                    let request = Request::StartMaintenance { place, maintenance };
                    self.send_errand(millis(1), request, None, Purpose::Stray);
                }
                _ => {
                    // Some of a catch-up, or none of it, until the next such step.
                    let fetches = self.dice.within(0..=8);
                    self.network.fetches_left = self.dice.chance(0.7).then_some(fetches);
                }
            }
            let longest = self.dice.pick(&[millis(20), millis(2000), millis(8000)]);
            let gap = self.dice.span(longest / 20, longest);
            self.run_for(gap)?;
        }
        self.network.fetches_left = None;
        Ok(())
    }

    /// Mostly one of the group's own drives.
    fn pick_slot(&mut self) -> usize {
        let record = self.watched_group().clone();
        let is_its = |&slot: &usize| self.drive_in(slot).is_some_and(|it| record.lists(it));
        let own: Vec<_> = (0..self.slots.len()).filter(is_its).collect();
        match own.is_empty() || self.dice.chance(0.2) {
            true => self.dice.below(self.slots.len()),
            false => self.dice.pick(&own),
        }
    }

    fn restore_one(&mut self, dark: &mut Vec<usize>) {
        if !dark.is_empty() {
            let slot = dark.swap_remove(self.dice.below(dark.len()));
            self.restore_power(slot);
        }
    }

    /// No more of them return than the guest needs for its answers.
    fn read_as_drives_return(&mut self, dark: &mut Vec<usize>) -> Result<(), Failure> {
        self.read_back(true);
        let is_answered = |world: &Self| world.guests().all(|it| it.is_idle());
        while !dark.is_empty() && !self.run_until(millis(15_000), is_answered)? {
            self.restore_one(dark);
        }
        self.await_answers()
    }
}
