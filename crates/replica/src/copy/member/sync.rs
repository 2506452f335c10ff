//! Making a whole copy identical to another: first the fences, then every object that may differ.
//!
//! Invariant: an object that holds nothing newer than `floor` on either copy is the same on both,
//! so comparing the others is enough.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_block::{BlockSet, DriveId, ObjectKey, Version, VolumeId};
use holdfast_plant::planted;
use holdfast_store::Refusal;
use holdfast_wire::peer::{Fence, Follow, Holder, Pulled, Query, Room};

use super::damage::Damage;
use super::pull::{Asking, Goal, Position, Pull};
use crate::context::{Context, Purpose, Rare};
use crate::copy::notes::{self, Ledger};

/// Objects compared at once while guests wait.
const URGENT_PULLS: usize = 16;

pub struct Sync {
    source: DriveId,
    floor: Version,
    complete_through: Version,
    background: bool,
    may_object: bool,
    step: Step,
    queue: VecDeque<ObjectKey>,
    pulls: Vec<Pull>,
}

enum Step {
    Fences {
        after: Option<VolumeId>,
        asking: Asking,
    },
    /// The next page is listed once the queue is empty.
    Paused {
        after: Option<ObjectKey>,
    },
    Listing {
        after: Option<ObjectKey>,
        asking: Asking,
        own: Option<Page>,
        theirs: Option<Page>,
    },
    Listed,
}

struct Page {
    objects: Vec<ObjectKey>,
    more: bool,
}

impl Sync {
    pub fn start(cx: &mut Context, follow: &Follow, ledger: &Ledger, is_voter: bool) -> Self {
        let head = cx.local.store.head(cx.group());
        let is_kept = ledger.settled_under == cx.route.record.history_from
            && follow.lineage.contains(ledger.settled);
        let floor = if is_kept { ledger.settled } else { Version::ZERO };
        let is_prefix = is_voter && !cx.route.record.open_vote && follow.lineage.contains(head);
        let step = if follow.source == cx.me() {
            Step::Listed
        } else {
            Step::Fences { after: None, asking: Asking::new(cx) }
        };
        Self {
            source: follow.source,
            floor: if planted("catch-up-trusts-own-head") { head } else { floor },
            complete_through: if is_prefix { head } else { floor },
            background: follow.background,
            may_object: follow.may_object && !planted("damaged-authority-spreads-loss"),
            step,
            queue: VecDeque::new(),
            pulls: Vec::new(),
        }
    }

    pub fn end(self, cx: &mut Context) {
        if self.background {
            self.pulls.iter().for_each(|_| cx.local.pace.give_back());
        }
    }

    pub fn pulls(&mut self) -> &mut Vec<Pull> {
        &mut self.pulls
    }

    pub fn handle_pulled(
        &mut self,
        cx: &mut Context,
        position: Position,
        id: u64,
        answer: Option<Pulled>,
    ) -> Result<(), Refusal> {
        match (&mut self.step, answer) {
            (Step::Fences { asking, .. } | Step::Listing { asking, .. }, _) if asking.id != id => {}
            (Step::Fences { asking, .. } | Step::Listing { asking, .. }, None) => {
                asking.ask_again_soon(cx);
            }
            (&mut Step::Fences { after, .. }, Some(Pulled::Fences { fences, more })) => {
                let through = fences.last().map(|&(volume, _)| volume).filter(|_| more);
                adopt_fences(cx, position, after, through, fences.into_iter().collect())?;
                self.step = match through {
                    Some(_) => Step::Fences { after: through, asking: Asking::new(cx) },
                    None => Step::Paused { after: None },
                };
            }
            (Step::Listing { theirs, .. }, Some(Pulled::Objects { objects, more })) => {
                *theirs = Some(Page { objects, more });
            }
            _ => {}
        }
        Ok(())
    }

    pub fn handle_own_page(&mut self, id: u64, objects: Vec<ObjectKey>, more: bool) {
        if let Step::Listing { asking, own, .. } = &mut self.step
            && asking.id == id
        {
            *own = Some(Page { objects, more });
        }
    }

    /// Says whether the sync is finished.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        position: Position,
        damage: &mut Damage,
    ) -> Result<bool, Refusal> {
        self.merge_pages();
        self.advance_pulls(cx, position, damage)?;
        self.ask(cx, position);
        Ok(matches!(self.step, Step::Listed) && self.queue.is_empty() && self.pulls.is_empty())
    }

    /// Queues both sides' objects, as far as both pages reach.
    fn merge_pages(&mut self) {
        let Step::Listing { own: Some(own), theirs: Some(theirs), .. } = &self.step else { return };
        let pages = [own, theirs];
        let reach =
            pages.iter().filter(|page| page.more).filter_map(|page| page.objects.last()).min();
        let objects: BTreeSet<_> = pages.iter().flat_map(|page| &page.objects).collect();
        self.queue
            .extend(objects.into_iter().filter(|&object| reach.is_none_or(|it| object <= it)));
        self.step = reach.map_or(Step::Listed, |&last| Step::Paused { after: Some(last) });
    }

    fn advance_pulls(
        &mut self,
        cx: &mut Context,
        position: Position,
        damage: &mut Damage,
    ) -> Result<(), Refusal> {
        let mut next = 0;
        while let Some(pull) = self.pulls.get_mut(next) {
            let Some(lost) = pull.advance(cx, position)? else {
                next += 1;
                continue;
            };
            damage.suspect(self.pulls.swap_remove(next).object, lost);
            if self.background {
                cx.local.pace.give_back();
            }
        }
        let Self { source, complete_through, background, may_object, .. } = *self;
        while !self.queue.is_empty() && self.take_slot(cx) {
            let object = self.queue.pop_front().expect("checked above");
            let goal = Goal::Sync { source, complete_through, background, may_object };
            self.pulls.push(Pull::start(cx, object, BlockSet::ALL, goal));
        }
        Ok(())
    }

    fn take_slot(&self, cx: &mut Context) -> bool {
        if self.background {
            // On a full drive, one pull at a time may still free space, by bringing trims.
            let is_tight = cx.local.reservations.room(cx.local.store.space()) != Room::Plenty;
            (!is_tight || self.pulls.is_empty()) && cx.local.pace.try_take(cx.shared.now)
        } else {
            self.pulls.len() < URGENT_PULLS
        }
    }

    fn ask(&mut self, cx: &mut Context, position: Position) {
        let (group, newer_than) = (cx.group(), self.floor);
        if let (Step::Paused { after }, true) = (&self.step, self.queue.is_empty()) {
            let (after, asking) = (*after, Asking::new(cx));
            cx.local.list(group, after, newer_than, Purpose::OwnSide { id: asking.id });
            self.step = Step::Listing { after, asking, own: None, theirs: None };
        }
        match self.step {
            Step::Fences { after, ref mut asking } => {
                asking.send_if_due(cx, position, self.source, || Query::Fences { after });
            }
            Step::Listing { after, ref mut asking, theirs: None, .. } => {
                asking.send_if_due(cx, position, self.source, || Query::Objects {
                    after,
                    newer_than,
                });
            }
            _ => {}
        }
    }
}

/// Makes our fences for the volumes in `(after, through]` the same as `theirs`.
fn adopt_fences(
    cx: &mut Context,
    position: Position,
    after: Option<VolumeId>,
    through: Option<VolumeId>,
    theirs: BTreeMap<VolumeId, Fence>,
) -> Result<(), Refusal> {
    let own: BTreeMap<_, _> = notes::fences(&cx.local.store, cx.group(), after)
        .take_while(|&(volume, _)| through.is_none_or(|last| volume <= last))
        .collect();
    let is_deletion = |fence: Option<Fence>| fence.is_some_and(|it| it.holder == Holder::Nobody);
    for &volume in own.keys().chain(theirs.keys()).collect::<BTreeSet<_>>() {
        let (own, theirs) = (own.get(&volume).copied(), theirs.get(&volume).copied());
        // A fence of this epoch that is newer than the source's came by the live stream.
        let is_live = own.is_some_and(|own| {
            own.version.epoch == position.epoch && Some(own.version) > theirs.map(|it| it.version)
        });
        let is_coming = theirs.is_some_and(|theirs| !position.has_passed(theirs.version));
        // Deleted data cannot be brought back, and the managers will repeat the delete.
        let is_final = is_deletion(own) && !is_deletion(theirs);
        if own != theirs && !is_live && !is_coming && !is_final && !planted("fences-not-pulled") {
            cx.count(Rare::FencePulled);
            notes::set_fence(cx, volume, theirs, None)?;
        }
    }
    Ok(())
}
