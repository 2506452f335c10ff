//! Groups whose last writes are damaged, and their seals too.
//!
//! Invariant: such a group may wait only for drives that are really gone, and only if another that the write
//! waited for has really been harmed. A cut is a cause only on a drive that is wrongly declared to tear cleanly. The nemesis says so, and the group is not asked.

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{Place, PlaceKind, Request, TrustSurvivors};
use holdfast_replica::activated;
use holdfast_wire::control::{CopyState, DriveState, Stall};

use crate::Failure;
use crate::dice::millis;
use crate::errands::Purpose;
use crate::world::World;

impl World<'_> {
    /// Drains the missing drives, as `status` says. The story may yet bring them back, so the drain then ends.
    pub(super) fn give_up_doubted_tails(&mut self) -> Result<(), Failure> {
        for record in self.auditor.records() {
            if !self.nemesis.operator_knows_of_old_image && self.doubts_beside_damage(record.id) {
                let trust = Request::TrustSurvivors(TrustSurvivors { groups: vec![record.id] });
                self.send_errand(millis(1), trust, None, Purpose::Stray);
            }
        }
        let Some((group, missing)) = self.group_in_doubt() else { return Ok(()) };
        if !missing.iter().all(|&drive| self.has_cause_to_await(group, drive)) {
            return Err(self.explain("a group doubts its last writes without cause", String::new()));
        }
        let places = || {
            missing.iter().map(|drive| Place { kind: PlaceKind::Drive, name: drive.to_string() })
        };
        for place in places() {
            self.send_errand(millis(1), Request::GiveUp { place }, None, Purpose::Stray);
        }
        self.run_for(millis(3000))?;
        for place in places() {
            self.send_errand(millis(1), Request::Undrain { place }, None, Purpose::Race);
        }
        self.run_for(millis(100))
    }

    /// Whether a last write can have waited for `missing`, and have been harmed on another that answers.
    ///
    /// The record can change after that write. A witness or a successor that it names only then was never
    /// sent the write, so its sound journal shows nothing.
    fn has_cause_to_await(&mut self, group: GroupId, missing: DriveId) -> bool {
        let (record, reports) = (self.auditor.record(group).clone(), self.drive_reports());
        let up = reports.iter().filter(|(_, it)| it.state == DriveState::Up);
        let up = Vec::from_iter(up.filter_map(|(slot, it)| Some((*slot, it.drive?))));
        if up.iter().any(|it| it.1 == missing) {
            return false;
        }
        // An epoch begins only once the doubts about earlier ones are settled.
        let epochs = self.stores().map(|it| activated(it, group).max(it.head(group).epoch));
        let last_begun = epochs.max().map_or(0, |epoch| epoch.config);
        (last_begun..=record.config).any(|config| {
            let was_awaited = |drive| record.terms_in(config).any(|term| term.drive == drive);
            let answering = up.iter().filter(|it| was_awaited(it.1)).map(|it| it.0);
            let was_cut = answering.clone().any(|slot| self.may_doubt_after_a_cut(slot));
            was_awaited(missing)
                && (self.excuses.doubted_tail(answering) || self.excuses.misdeclared_drive(was_cut))
        })
    }

    /// Whether its last writes are damaged on some drive that was really harmed, or doubted by two that are misdeclared.
    pub(super) fn doubts_beside_damage(&mut self, group: GroupId) -> bool {
        let (record, mut reports) = (self.auditor.record(group).clone(), self.drive_reports());
        reports.retain(|(_, it)| it.drive.is_some_and(|drive| record.awaits(drive)));
        let is_stalled = reports.iter().flat_map(|(_, it)| &it.copies).any(|copy| {
            copy.group == group
                && matches!(copy.state, CopyState::Stalled(Stall::NewestIsDamaged { .. }))
        });
        let is_harmed = |drive| self.nemesis.harmed.contains(&drive);
        let has_harm = reports.iter().any(|(_, it)| it.drive.is_some_and(is_harmed));
        let cut = reports.iter().filter(|it| self.may_doubt_after_a_cut(it.0)).count();
        is_stalled
            && ((has_harm && self.excuses.doubted_tail(reports.iter().map(|it| it.0)))
                || self.excuses.misdeclared_drive(cut >= 2))
    }

    fn group_in_doubt(&mut self) -> Option<(GroupId, Vec<DriveId>)> {
        let mut copies = self.drive_reports().into_iter().flat_map(|(_, it)| it.copies);
        copies.find_map(|copy| match copy.state {
            CopyState::Stalled(Stall::TailInDoubt { missing }) => Some((copy.group, missing)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use holdfast_drive::sim::{Faults, Image};
    use holdfast_drive::{Drive, SyncMethod};
    use holdfast_wire::control::DriveReport;

    use super::*;
    use crate::opened::Opened;
    use crate::scenario::Scenario;
    use crate::story::last_writes::*;
    use crate::story::witnesses::Plot;
    use crate::world::Role;
    use crate::{Excuse, Profile, Tearing};

    fn keeps_the_promises(plot: Plot<'static>) {
        keeps_the_promises_in(with_seals_and_shadows(0..4), plot);
    }

    fn with_seals_and_shadows(seeds: impl IntoIterator<Item = u64>) -> impl Iterator<Item = u64> {
        seeds.into_iter().flat_map(|seed| [seed, seed + Tearing::Declared.first_seed()])
    }

    /// Even seeds rot the write's data, and odd ones its journal block.
    fn keeps_the_promises_in(seeds: impl IntoIterator<Item = u64>, plot: Plot<'static>) {
        for seed in seeds {
            let mut scenario = Scenario::draw(seed, Some(Profile::SharedTails));
            if seed == ZEROS_SEED {
                scenario.topology.drive_blocks = 1 << 19;
            }
            let mut world = World::new(scenario, None);
            world.boot().unwrap();
            world.write_everything();
            world.hatch(("directed", plot)).unwrap();
            world.judge().unwrap();
            assert_eq!(world.excuses.lost_blocks(), 0, "a saved block is lost");
        }
    }

    /// The site loses power as soon as the guest is told that a write is saved.
    fn rot_the_last_write(
        world: &mut World,
        rotten: [usize; 2],
        late: &[usize],
    ) -> Result<(), Failure> {
        harm_the_last_write(world, rotten.map(|slot| (slot, Harm::RotWithSeals)), late)
    }

    fn cut_only_the_servers(world: &mut World, late: usize) {
        world.machines_of(Role::Server).into_iter().for_each(|id| world.cut_for(id, millis(1)));
        world.cut_power(late);
    }

    /// Its seals rot too, so that those drives can only doubt it.
    fn rot_a_write(
        world: &mut World,
        rotten: [usize; 2],
        cut: impl FnOnce(&mut World) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        harm_a_write(world, rotten.map(|slot| (slot, Harm::RotWithSeals)), cut)
    }

    fn await_return_of(world: &mut World, late: &[usize]) -> Result<(), Failure> {
        world.read_everything();
        world.run_for(millis(20_000))?;
        assert!(world.group_in_doubt().is_some(), "the group has gone on without a saved write");
        late.iter().for_each(|&id| world.restore_power(id));
        world.quiesce()
    }

    #[test]
    fn a_last_write_that_one_copy_loses_and_another_rots_is_kept_by_the_late_third() {
        keeps_the_promises(|world, [a, b, c]| {
            harm_the_last_write(world, [(a, Harm::LostWithoutTrace), (b, Harm::Rot)], &[c])?;
            world.read_everything();
            world.run_for(millis(20_000))?;
            world.restore_power(c);
            world.quiesce()
        });
    }

    /// The next write has told the stores that this one is saved, but their copies have not recorded that yet.
    #[test]
    fn the_write_before_the_last_is_repaired_as_soon_as_the_late_third_returns() {
        use holdfast_checker::{BLOCK, Extent, Request::Write};

        keeps_the_promises(|world, [a, b, c]| {
            world.quiesce()?;
            world.run_for(millis(3000))?;
            let [old, before] = [a, b].map(|slot| world.slots[slot].drive.image().clone());
            let offset = world.disks[0].workload.regions().next().unwrap().offset;
            let save = |world: &mut World, length| {
                world.dictate(0, &[Write { extent: Extent { offset, length }, fua: true }]);
                await_the_answer(world).map(|()| world.blocks_written_since(b, &before))
            };
            let first = save(world, 2 * BLOCK)?;
            save(world, BLOCK)?;
            world.cut_site(&[c]);
            let stores = [a, b].map(|it| Opened::new(&world.slots[it].drive).unwrap().store);
            let mut rotten = world.slots[b].drive.image().clone();
            for block in first.into_iter().filter(|it| stores[1].layout().data.contains(it)) {
                rotten.set_block(block, &[0xa5; BLOCK as usize]);
            }
            for ((slot, image), store) in [(a, old), (b, rotten)].into_iter().zip(stores) {
                world.list_as_harmed(slot, store.identity().drive);
                world.slots[slot].drive.restore(image);
            }
            world.read_everything();
            world.run_for(millis(20_000))?;
            world.restore_power(c);
            for _ in 0..30 {
                world.run_for(millis(500))?;
                assert_eq!(world.status()?.groups_with_survivor, [], "trust-survivor is advised");
            }
            world.quiesce()
        });
    }

    #[test]
    fn a_last_write_that_rots_on_every_copy_never_reads_as_older() {
        for seed in 0..4 {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::SharedTails)), None);
            world.boot().unwrap();
            world.write_everything();
            let plot: Plot = |world, cast| {
                harm_the_last_write(world, cast.map(|slot| (slot, Harm::Rot)), &[])?;
                world.read_everything();
                world.quiesce()
            };
            world.hatch(("directed", plot)).and_then(|()| world.judge()).unwrap();
            assert_eq!(world.excuses.lost_blocks() > 0, seed % 2 == 0, "a record is rebuilt");
        }
    }

    /// Only the third copy knows that the write was whole. Its data is rotten there too, and it has no shadow.
    #[test]
    fn a_trusted_survivor_does_not_take_back_a_write_that_it_doubts() {
        for seed in with_seals_and_shadows([1, 3]) {
            let mut world = World::new(Scenario::draw(seed, Some(Profile::SharedTails)), None);
            world.boot().unwrap();
            world.write_everything();
            let plot: Plot = |world, [a, b, c]| {
                if world.slots[c].tears.is_declared_clean {
                    world.cut_power(c);
                    world.declare(c, false);
                    world.restore_power(c);
                    world.await_health()?;
                }
                let harms =
                    [(a, Harm::RotWithSeals), (b, Harm::RotWithSeals), (c, Harm::RotOfData)];
                harm_the_last_write(world, harms, &[])?;
                world.read_everything();
                world.quiesce()
            };
            world.hatch(("directed", plot)).and_then(|()| world.judge()).unwrap();
            assert_eq!(world.excuses.lost_blocks(), 1);
        }
    }

    fn trust_the_survivor(world: &mut World) -> Result<(), Failure> {
        let groups = vec![world.first_group().id];
        let _ = world.ask(Request::TrustSurvivors(TrustSurvivors { groups }))?;
        world.run_for(millis(10_000))
    }

    /// The second drive doubts the write, or has lost it. Either way only the third can say that it was saved.
    #[test]
    fn no_survivor_is_trusted_while_the_intact_copy_is_only_late() {
        fn plot(world: &mut World, [a, b, c]: [usize; 3], harm: Harm) -> Result<(), Failure> {
            harm_the_last_write(world, [(a, Harm::RotOfData), (b, harm)], &[c])?;
            world.read_everything();
            world.run_for(millis(10_000))?;
            let (late, status) = (world.first_group().members, world.status()?);
            assert_eq!(status.groups_with_survivor, [], "trust-survivor is advised");
            let (_, missing) = world.group_in_doubt().expect("the group waits");
            assert!(missing.len() == 1 && late.iter().any(|it| it.drive == missing[0]));
            let advice = format!("Bring back drive {}", missing[0]);
            assert!(status.problems.iter().any(|it| it.remedy.contains(&advice)), "{status:?}");
            trust_the_survivor(world)?;
            world.restore_power(c);
            world.quiesce()
        }
        // A shadow would mend the first drive's data.
        keeps_the_promises_in(0..4, |world, cast| plot(world, cast, Harm::RotWithSeals));
        keeps_the_promises_in(0..4, |world, cast| plot(world, cast, Harm::LostWithoutTrace));
    }

    /// The damaged copy returns next, and the intact one last. With shadows a later frame may show that the write was
    /// whole. That survivor is then offered like any other, and trusting it must lose nothing.
    #[test]
    fn nor_is_a_lone_one_whose_last_write_has_rotted_with_its_seal() {
        keeps_the_promises(|world, [a, b, c]| {
            harm_the_last_write(world, [(a, Harm::RotOfData), (b, Harm::RotWithSeals)], &[a, c])?;
            world.read_everything();
            world.run_for(millis(10_000))?;
            if !world.slots[b].tears.is_declared_clean {
                assert_eq!(world.status()?.groups_with_survivor, [], "trust-survivor is advised");
            }
            trust_the_survivor(world)?;
            for late in [a, c] {
                world.restore_power(late);
                world.run_for(millis(10_000))?;
            }
            world.await_health()
        });
    }

    /// How many of these cuts under load leave a group waiting for its third copy.
    fn waits(seeds: std::ops::Range<u64>, method: SyncMethod, spares_gateways: bool) -> usize {
        let waits = |&seed: &u64| {
            let scenario = Scenario::draw(seed, Some(Profile::SharedTails));
            let mut world = World::new(Scenario { sync_method: method, ..scenario }, None);
            world.boot().and_then(|()| world.await_balance()).and_then(|()| world.work()).unwrap();
            let (dead, events) = (world.copies()[seed as usize % 3], world.dice.within(200..=800));
            world.nemesis.guests_rest = false;
            world.rush(events).unwrap();
            match spares_gateways {
                true => cut_only_the_servers(&mut world, dead),
                false => world.cut_site(&[dead]),
            }
            world.quiesce().and_then(|()| world.judge()).unwrap();
            world.excuses.used.contains_key(&Excuse::TailInDoubt)
        };
        seeds.filter(waits).count()
    }

    #[test]
    fn a_cut_under_load_that_kills_one_drive_needs_no_operator() {
        assert_eq!(
            [SyncMethod::Barrier, SyncMethod::Fua].map(|it| waits(0..20, it, false)),
            [0, 0]
        );
    }

    #[test]
    #[ignore = "the table in journal/sealing-the-last-write.md"]
    fn how_often_a_group_waits() {
        std::thread::scope(|scope| {
            for method in [SyncMethod::Barrier, SyncMethod::Fua] {
                for spared in [false, true] {
                    scope.spawn(move || {
                        println!("{method:?} {spared}: {}", waits(0..600, method, spared))
                    });
                }
            }
        });
    }

    #[test]
    fn a_last_write_that_rots_on_two_copies_is_awaited_from_the_third() {
        keeps_the_promises(|world, [a, b, c]| {
            rot_the_last_write(world, [a, b], &[c])?;
            await_return_of(world, &[c])
        });
    }

    #[test]
    fn a_last_record_that_turns_to_zeros_on_two_copies_is_awaited_from_the_third() {
        keeps_the_promises_in([ZEROS_SEED], |world, [a, b, c]| {
            rot_the_last_write(world, [a, b], &[c])?;
            await_return_of(world, &[c])
        });
    }

    /// In even seeds the upgrade has not been finished.
    #[test]
    fn a_copy_that_has_lost_the_last_write_does_not_settle_anothers_doubt() {
        keeps_the_promises(|world, [a, b, c]| {
            harm_the_last_write(
                world,
                [(a, Harm::LostWithoutTrace), (b, Harm::RotWithSeals)],
                &[c],
            )?;
            await_return_of(world, &[c])
        });
    }

    #[test]
    fn a_doubt_outlasts_further_cuts() {
        keeps_the_promises(|world, [a, b, c]| {
            rot_the_last_write(world, [a, b], &[c])?;
            for wait in [3, 30, 3000] {
                world.run_for(millis(wait))?;
                world.cut_site(&[]);
            }
            await_return_of(world, &[c])
        });
    }

    #[test]
    fn a_last_write_that_rots_on_both_voters_is_taken_from_their_witness() {
        keeps_the_promises(|world, [a, b, c]| {
            let witness = world.lose_copy(c)?;
            rot_the_last_write(world, [a, b], &[witness])?;
            await_return_of(world, &[witness, c])
        });
    }

    #[test]
    fn a_last_write_that_rots_on_a_voter_and_its_second_is_awaited_from_the_other_copy() {
        keeps_the_promises(|world, [a, b, c]| {
            let witness = world.lose_copy(c)?;
            rot_the_last_write(world, [a, witness], &[b])?;
            await_return_of(world, &[b, c])
        });
    }

    /// A gateway that has restarted in the meantime was told nothing, but its guest was.
    #[test]
    fn a_gateway_that_was_told_of_the_write_settles_no_doubt() {
        keeps_the_promises(|world, [a, b, c]| {
            rot_a_write(world, [a, b], |world| {
                await_the_answer(world)?;
                cut_only_the_servers(world, c);
                if world.scenario.seed >= 2 {
                    let gateways = world.machines_of(Role::Gateway);
                    gateways.into_iter().for_each(|id| world.kill_for(id, millis(1)));
                }
                Ok(())
            })?;
            await_return_of(world, &[c])
        });
    }

    fn save_on_two(world: &mut World, [a, b, c]: [usize; 3]) -> Result<(), Failure> {
        let durable = |world: &World, slot| {
            world.bay_of(slot).and_then(|(it, bay)| it.store(bay)).map(|it| it.durable())
        };
        let before = [a, b].map(|slot| (slot, durable(world, slot)));
        world.afflict(c, Faults::hung(), millis(1000));
        let have_it = |it: &World| before.iter().all(|&(slot, was)| durable(it, slot) != was);
        assert!(world.run_until(millis(1000), have_it)?);
        Ok(())
    }

    /// The site loses power as soon as the record names a witness in the place of `c`.
    fn doubt_beside_a_new_witness(world: &mut World, cast: [usize; 3]) -> Result<(), Failure> {
        let [a, b, c] = cast;
        rot_a_write(world, [a, b], |world| {
            save_on_two(world, cast)?;
            world.cut_power(c);
            assert!(world.run_until(millis(20_000), |it| !it.first_group().witnesses.is_empty())?);
            world.cut_site(&[]);
            Ok(())
        })?;
        world.run_for(millis(20_000))?;
        assert!(world.group_in_doubt().is_some());
        Ok(())
    }

    /// What the check says if no drive is harmed.
    fn check_without_harm(world: &mut World) -> Result<(), Failure> {
        let real = std::mem::take(&mut world.excuses);
        let verdict = world.give_up_doubted_tails();
        world.excuses = real;
        verdict
    }

    #[test]
    fn a_witness_that_was_named_after_the_doubted_write_settles_nothing() {
        keeps_the_promises_in([1, 3, 7, 9], |world, cast @ [.., c]| {
            doubt_beside_a_new_witness(world, cast)?;
            world.quiesce()?;
            assert!(world.excuses.used.contains_key(&Excuse::TailInDoubt));
            world.restore_power(c);
            Ok(())
        });
    }

    #[test]
    fn a_cut_is_no_cause_for_a_doubt() {
        keeps_the_promises_in([1, 3], |world, cast @ [.., c]| {
            doubt_beside_a_new_witness(world, cast)?;
            let failure = check_without_harm(world).unwrap_err();
            assert_eq!(failure.kind, "a group doubts its last writes without cause");
            world.restore_power(c);
            Ok(())
        });
    }

    fn replace_the_awaited_drive(world: &mut World, cast: [usize; 3]) -> Result<(), Failure> {
        let [a, b, c] = cast;
        let dead = world.drive_in(c).unwrap();
        rot_a_write(world, [a, b], |world| {
            save_on_two(world, cast)?;
            world.cut_site(&[c]);
            Ok(())
        })?;
        world.run_for(millis(20_000))?;
        assert!(world.group_in_doubt().is_some());
        world.list_as_harmed(c, dead);
        world.swap_image(c, Image::blank(world.slots[c].drive.blocks()), millis(1));
        world.restore_power(c);
        Ok(())
    }

    /// The write may have been saved, so only an operator can then go on without it.
    #[test]
    fn a_new_drive_in_the_dead_ones_slot_ends_the_wait() {
        keeps_the_promises(|world, cast| {
            replace_the_awaited_drive(world, cast)?;
            world.run_for(millis(20_000))?;
            assert!(world.group_in_doubt().is_none());
            assert!(world.doubts_beside_damage(world.first_group().id), "it went on by itself");
            world.quiesce()
        });
    }

    /// Odd seeds have release 3 active.
    #[test]
    fn so_does_a_new_drive_that_restarts_at_once() {
        keeps_the_promises_in([1, 3, 7, 9], |world, cast @ [.., c]| {
            replace_the_awaited_drive(world, cast)?;
            let is_up =
                |(slot, it): &(usize, DriveReport)| *slot == c && it.state == DriveState::Up;
            world.insist("the new drive does not start", |world| {
                Ok(world.drive_reports().iter().any(is_up).then_some(()))
            })?;
            world.kill_for(c, millis(1));
            world.run_for(millis(120_000))?;
            assert!(
                world.group_in_doubt().is_none(),
                "the group still waits for the replaced drive"
            );
            Ok(())
        });
    }

    /// The dead drive is each of the copies in turn, and so once the primary.
    #[test]
    fn a_gateway_that_was_not_told_of_the_write_settles_the_doubt() {
        keeps_the_promises_in([0, 2, 4], |world, _| {
            let mut cast = world.copies();
            cast.rotate_left(world.scenario.seed as usize % 3);
            let [a, b, c] = cast;
            rot_a_write(world, [a, b], |world| {
                save_on_two(world, cast)?;
                cut_only_the_servers(world, c);
                Ok(())
            })?;
            world.quiesce()?;
            let group = world.first_group().id;
            assert_eq!(world.stores().filter(|it| it.dropped(group) == 1).count(), 2);
            assert!(!world.excuses.used.contains_key(&Excuse::TailInDoubt));
            world.restore_power(c);
            Ok(())
        });
    }

    /// Otherwise any later cut with a dead drive would need an operator.
    #[test]
    fn a_doubt_ends_with_the_next_epoch() {
        keeps_the_promises(|world, [a, b, c]| {
            rot_the_last_write(world, [a, b], &[])?;
            world.await_health()?;
            world.run_for(millis(3000))?;
            world.cut_site(&[c]);
            world.quiesce()?;
            assert!(!world.excuses.used.contains_key(&Excuse::TailInDoubt));
            world.restore_power(c);
            Ok(())
        });
    }
}
