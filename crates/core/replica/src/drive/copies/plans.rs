//! Putting a planned route off until the primary's order for it comes.
//!
//! Invariant: such a route has passed every check that another must, and is saved at once. A copy keeps its
//! promise into it only by that order.

use holdfast_block::GroupId;
use holdfast_map::Route;
use holdfast_wire::peer::{Body, Envelope, Order};

use super::{Copies, Learned};
use crate::context::{Context, Rare, Shared};
use crate::copy::{Plan, saved_routes};

impl Copies {
    /// For a route that is newer than the one that its copy acts on. Says whether the copy is not to take it now.
    pub(super) fn put_off(&mut self, shared: &mut Shared, route: &Route) -> bool {
        let group = route.record.id;
        let Some(held) = self.copies.get_mut(&group).filter(|_| !self.is_hung) else {
            return false;
        };
        let is_put_off = held.run(shared, &mut self.local, |roles, cx| {
            let step = route.record.step_after(&cx.route.record);
            let can_wait = step.is_some_and(|step| roles.can_wait_for(cx, step));
            match (&mut roles.plan, step) {
                (Some(plan), _) if route.freshness() <= plan.route.freshness() => return true,
                (Some(plan), Some(step)) if step == plan.step => plan.route = route.clone(),
                (None, Some(step)) if can_wait => {
                    roles.plan = Some(Box::new(Plan::new(cx.now(), route.clone(), step)));
                }
                _ => return false,
            }
            // As for any route.
            let _ = saved_routes::save(&mut cx.local.store, route);
            true
        });
        if is_put_off {
            self.stir(group);
        }
        is_put_off
    }

    /// The copy takes the route that it has put off, if any, and leaves its epoch.
    pub(super) fn abandon_plan(&mut self, shared: &mut Shared, group: GroupId) {
        let plan = self.copies.get(&group).and_then(|held| held.copy.1.plan.as_ref());
        if let Some(route) = plan.map(|plan| plan.route.clone()) {
            shared.rare.count(Rare::PlanAbandoned);
            self.adopt_at_once(shared, &route);
        }
    }

    /// Does what the message means for a planned route, and gives it back unless that was all. An order whose
    /// route the drive may not take on a peer's word is dropped.
    pub fn follow_plan(
        &mut self,
        shared: &mut Shared,
        envelope: Envelope,
    ) -> Result<Envelope, Learned> {
        let Envelope { group, from, .. } = envelope;
        match &envelope.body {
            Body::Order { order, .. } => {
                let Some(route) = order.next_route() else { return Ok(envelope) };
                return match self.learn_from_peer(shared, route) {
                    Learned::Nothing => self.take_step(shared, envelope).ok_or(Learned::Nothing),
                    learned => Err(learned),
                };
            }
            Body::Prepare { .. } => self.abandon_plan(shared, group),
            // The primary has gone on to that config, and any order for it would have come first.
            Body::News(news)
                if self.route(group).is_some_and(|it| {
                    it.record.primary == from && it.record.config < news.record.config
                }) =>
            {
                self.abandon_plan(shared, group);
            }
            _ => {}
        }
        Ok(envelope)
    }

    /// Takes up the planned route if this is the order for it.
    fn take_step(&mut self, shared: &mut Shared, envelope: Envelope) -> Option<Envelope> {
        let (Body::Order { incarnation, order }, Some(held)) =
            (&envelope.body, self.copies.get_mut(&envelope.group))
        else {
            return Some(envelope);
        };
        let (route, roles) = &mut *held.copy;
        let is_due = envelope.from == route.record.primary
            && roles.is_due_to_step((envelope.epoch, *incarnation), order);
        let Some(plan) = roles.plan.take_if(|_| is_due) else { return Some(envelope) };
        let route = plan.route.clone();
        self.stir(envelope.group);
        match envelope.body {
            Body::Order { order: Order::Handover(handover), .. } => {
                self.replace_route(shared, &route, |roles, cx: &mut Context, _| {
                    roles.take_handover(cx, *plan, *handover);
                });
                None
            }
            _ => {
                self.replace_route(shared, &route, |roles, cx, earlier| {
                    roles.go_on(cx, earlier.expect("it has followed under a route"));
                });
                Some(envelope)
            }
        }
    }
}

#[cfg(test)]
mod crew;
#[cfg(test)]
mod tests;
