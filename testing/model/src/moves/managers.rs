//! Changes to the volume's record, the orders that follow from it, and its rebuild.
//!
//! Invariant: an order is never withdrawn, since one that was sent can arrive at any time.

use super::state::{ABSENT, MergeOrder, NEW, OLD, Phase, Record, State};
use super::{Decision, Moves, Rule};
use crate::steps::require;

impl Moves {
    pub(super) fn decide(&self, state: &mut State, decision: Decision) -> Option<()> {
        let mut next = state.map;
        let (homes, writing_body) = (next.homes, next.homes.writing_body());
        let is_going_forward = next.phase == Phase::Moving { goal: NEW as u8 };
        let mut is_saved = true;
        let is_a_rebuild = matches!(decision, Decision::Rebuild | Decision::RebuildWithout(_));
        require(next.phase != Phase::Deleted || is_a_rebuild)?;
        match decision {
            Decision::Begin => {
                require(next.phase == Phase::Before)?;
                next.phase = Phase::Moving { goal: NEW as u8 };
                next.homes = homes.with_a_layer_in(OLD);
            }
            Decision::PrepareToTurn => {
                require(self.bounds.dark_bodies && is_going_forward && writing_body == OLD)?;
                next.is_turning = true;
            }
            Decision::Turn => {
                require(is_going_forward && writing_body == OLD)?;
                require(std::mem::take(&mut next.is_turning) == self.bounds.dark_bodies)?;
                next.homes = homes.with_a_layer_in(NEW);
                is_saved = self.obeys(Rule::SaveTheTurnFirst);
            }
            Decision::Cancel => {
                require(is_going_forward)?;
                (next.phase, next.is_turning) = (Phase::Moving { goal: OLD as u8 }, false);
                if writing_body == NEW {
                    require(self.obeys(Rule::TurnBack))?;
                    next.homes = homes.with_a_layer_in(OLD);
                }
            }
            Decision::End => {
                let Phase::Moving { goal } = next.phase else { return None };
                require(
                    writing_body == usize::from(goal) && self.has_carried_all(state, writing_body),
                )?;
                (next.phase, next.homes) = (Phase::Ended { goal }, homes.all_in(goal.into()));
                is_saved = self.obeys(Rule::SaveTheEndFirst);
            }
            Decision::Snapshot => {
                require(next.second_snapshot().is_none())?;
                next.snapshots |= 1 << homes.writing;
                next.homes = homes.with_a_layer_in(writing_body);
            }
            Decision::DeleteFirstSnapshot => next.snapshots &= !1,
            Decision::Migrate | Decision::Force => {
                let [first, second] = &mut state.gateways;
                let may_yield = first.retained.iter().all(|&it| it == ABSENT);
                require(next.holder == 0 && (may_yield || decision == Decision::Force))?;
                first.grant.take_if(|_| decision == Decision::Migrate);
                (next.holder, second.grant) = (1, Some(homes));
            }
            Decision::Delete => {
                (next.phase, next.is_turning, state.was_deleted) = (Phase::Deleted, false, true);
                state.gateways = Default::default();
            }
            Decision::Rebuild => {
                state.map = self.rebuilt(state).unwrap_or(Record { phase: Phase::Deleted, ..next });
                return Some(());
            }
            Decision::RebuildWithout(dark) => {
                state.map = self.rebuilt_without(state, dark)?;
                return Some(());
            }
        }
        state.map = next;
        if next.homes.writing > homes.writing && next.homes.writing_body() == NEW {
            state.born_in_new |= 1 << next.homes.writing;
        }
        if is_saved {
            let is_followed = self.obeys(Rule::SaveInTheWritingBody);
            let body = if is_followed { next.homes.writing_body() } else { OLD };
            (state.bodies[body].entry, state.newest_entry) = (Some(next), body as u8);
        }
        Some(())
    }

    fn has_carried_all(&self, state: &State, goal: usize) -> bool {
        let body = &state.bodies[goal];
        let contents = if self.obeys(Rule::EndOnlyWhenDurable) { body.durable } else { body.held };
        let elsewhere = state.map.homes.layers_in(1 - goal);
        elsewhere >> contents.carried_below == 0
            || (contents.carried_below > 1 && !self.obeys(Rule::CarryEveryLayer))
    }

    /// `None` if the drives show that the volume is deleted.
    fn rebuilt(&self, state: &State) -> Option<Record> {
        let is_erased = |body: usize| state.bodies[body].is_erased;
        let newest = usize::from(state.newest_entry);
        let mut entries = [newest, 1 - newest].into_iter().filter(|&body| !is_erased(body));
        let entry = entries.find_map(|body| state.bodies[body].entry)?;
        (!is_erased(OLD) || self.obeys(Rule::RetiredBodyIsNoDelete)).then_some(entry)
    }

    /// `None` if the volume is left out.
    fn rebuilt_without(&self, state: &State, dark: usize) -> Option<Record> {
        let entry = state.bodies[1 - dark].entry?;
        let may_be_outdated = match dark {
            NEW => entry.is_turning && self.obeys(Rule::DoubtTheTurn),
            _ => matches!(entry.phase, Phase::Moving { .. }) && self.obeys(Rule::DoubtTheTurnBack),
        };
        (!may_be_outdated).then_some(entry)
    }

    pub(super) fn send_orders(&self, state: &mut State) {
        let Record { phase, homes, snapshots, .. } = state.map;
        let may_merge = match phase {
            Phase::Before => true,
            Phase::Moving { goal } => {
                let goal = usize::from(goal);
                state.bodies[goal].copy_orders |= homes.layers_in(1 - goal) & !(1 << homes.writing);
                !self.obeys(Rule::HoldMerges)
            }
            Phase::Ended { goal } => {
                state.bodies[1 - usize::from(goal)].is_erased
                    || !self.obeys(Rule::HoldMergesUntilErased)
            }
            Phase::Deleted => false,
        };
        if may_merge && !homes.has(1 - homes.writing_body()) {
            let has_the_moves_shape = phase != Phase::Before;
            let order = MergeOrder { snapshots, below: homes.writing, has_the_moves_shape };
            state.bodies[homes.writing_body()].merge_order = Some(order);
        }
    }
}
