//! What a copy does about its own damage while it follows: finding it, and fetching good blocks.
//!
//! Invariant: every pull and comparison hears of each operation that touches its blocks.

use holdfast_block::{BlockSet, ObjectKey, Version};
use holdfast_store::Refusal;

use crate::commit::Position;
use crate::context::Context;
use crate::copy::member::comparison::Comparison;
use crate::copy::member::damage::Damage;
use crate::copy::member::history::History;
use crate::copy::member::prunes::Prunes;
use crate::copy::member::pull::{Goal, Pull};
use crate::copy::member::search::Search;

const MAX_REPAIRS: usize = 4;

#[derive(Default)]
pub struct Repairs {
    repairs: Vec<Pull>,
    pub search: Search,
    /// As of the last time that they were advanced.
    has_stuck_repair: bool,
    comparison: Option<Comparison>,
}

impl Repairs {
    pub fn compared_object(&self) -> Option<ObjectKey> {
        self.comparison.as_ref().map(|it| it.object)
    }

    pub fn has_stuck_repair(&self) -> bool {
        self.has_stuck_repair
    }

    /// One object at a time. Says whether it has begun.
    pub fn compare(&mut self, cx: &mut Context, object: ObjectKey) -> bool {
        if self.comparison.is_some() {
            return false;
        }
        self.comparison = Comparison::start(cx, object);
        self.comparison.is_some()
    }

    pub fn is_comparing(&self) -> bool {
        self.comparison.as_ref().is_some_and(|comparison| !comparison.is_stuck)
    }

    pub fn comparison_awaiting(&mut self, id: u64) -> Option<&mut Comparison> {
        self.comparison.as_mut().filter(|it| it.awaits(id))
    }

    pub fn is_busy(&self) -> bool {
        !self.repairs.is_empty() || self.is_comparing()
    }

    pub fn pulls(&mut self) -> impl Iterator<Item = &mut Pull> {
        self.repairs.iter_mut()
    }

    /// Whether [`Self::touch`] has anyone to tell.
    pub fn watches_writes(&self) -> bool {
        !self.repairs.is_empty() || self.comparison.is_some()
    }

    pub fn touch(&mut self, object: ObjectKey, blocks: BlockSet) {
        self.comparison.iter_mut().for_each(|it| it.touch(object, blocks));
        self.pulls().for_each(|pull| pull.touch(object, blocks));
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        (position, settled): (Position, Version),
        history: &mut History,
        damage: &mut Damage,
    ) -> Result<(), Refusal> {
        if damage.has_suspects() {
            let of_delta = history.delta.map_or(Version::ZERO, |it| it.settled);
            let settled = settled.max(history.hard_state.settled).max(of_delta);
            self.repair(cx, (position, settled), &mut history.prunes, damage)?;
        }
        self.comparison.take_if(|it| it.advance(cx, position, &mut damage.disagreements));
        self.search.advance(cx, position.epoch, damage);
        Ok(())
    }

    fn repair(
        &mut self,
        cx: &mut Context,
        (position, settled): (Position, Version),
        prunes: &mut Prunes,
        damage: &mut Damage,
    ) -> Result<(), Refusal> {
        let mut next = 0;
        while let Some(pull) = self.repairs.get_mut(next) {
            match pull.advance(cx, position)? {
                Some(lost) => {
                    let pull = self.repairs.swap_remove(next);
                    damage.conclude(
                        pull.object,
                        pull.blocks,
                        lost,
                        &pull.unasked,
                        &pull.failed_reads,
                    );
                }
                None => next += 1,
            }
        }
        let is_stuck = |pull: &Pull| pull.is_stuck_for(cx, cx.timing().patience());
        self.has_stuck_repair = self.repairs.iter().any(is_stuck);
        for (object, blocks) in damage.suspects() {
            if self.repairs.len() >= MAX_REPAIRS {
                break;
            }
            if self.repairs.iter().all(|pull| pull.object != object) {
                // Its source may be ahead by a prune that never arrives here.
                prunes.note(position.epoch.at(u64::MAX), object);
                let mut pull = Pull::start(cx, object, blocks, Goal::Repair);
                pull.saved_through = settled;
                self.repairs.push(pull);
            }
        }
        Ok(())
    }
}
