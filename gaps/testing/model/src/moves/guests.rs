//! Gateways' streams and writes, and what their guests and a snapshot's readers would see.
//!
//! Invariant: a gateway goes by its last grant, however old that is. One that has been deposed by
//! force never hears of it.

use super::state::{ABSENT, BODIES, Body, FIRST, GARBLED, Homes, State, topmost};
use super::{GatewayStep, Moves, Rule};
use crate::steps::require;

impl Moves {
    pub(super) fn step_gateway(
        &self,
        state: &mut State,
        id: usize,
        step: GatewayStep,
    ) -> Option<()> {
        let grant = state.gateways[id].grant?;
        let claim = Some(id as u8);
        match step {
            GatewayStep::Hear => {
                require(usize::from(state.map.holder) == id)?;
                state.gateways[id].grant = Some(state.map.homes);
            }
            GatewayStep::Write => {
                require(state.writes < self.bounds.writes && self.may_serve(state, id))?;
                let (body, gateway) =
                    (&mut state.bodies[grant.writing_body()], &mut state.gateways[id]);
                require(!body.is_full)?;
                state.writes += 1;
                gateway.acknowledged = FIRST + state.writes;
                gateway.retained[usize::from(grant.writing)] = gateway.acknowledged;
                body.held.blocks[usize::from(grant.writing)] = gateway.acknowledged;
            }
            GatewayStep::Open(to) => {
                let (body, gateway) = (&mut state.bodies[to], &mut state.gateways[id]);
                require(grant.has(to) && !gateway.is_open[to])?;
                require(!body.is_erased && body.fence <= claim)?;
                let resent =
                    self.layers_sent_to(grant, to).filter(|&it| gateway.retained[it] != ABSENT);
                // A resend may use a full drive's reserve. One that a seal refuses ends the stream.
                require(resent.clone().all(|it| it >= usize::from(self.sealed_below(body))))?;
                body.durable = body.held;
                resent.for_each(|it| body.held.blocks[it] = gateway.retained[it]);
                (body.fence, gateway.is_open[to]) = (claim, true);
            }
            GatewayStep::Release(from) => {
                let (body, gateway) = (&state.bodies[from], &mut state.gateways[id]);
                require(gateway.is_open[from] && body.held == body.durable)?;
                for layer in self.layers_sent_to(grant, from) {
                    gateway.retained[layer] = ABSENT;
                }
            }
        }
        Some(())
    }

    /// As a stream finds it.
    fn sealed_below(&self, body: &Body) -> u8 {
        let carried = if self.obeys(Rule::CarryingSeals) { body.held.carried_below } else { 0 };
        body.sealed_below.max(carried)
    }

    /// Those whose retained writes belong to that body's stream.
    fn layers_sent_to(
        &self,
        grant: Homes,
        body: usize,
    ) -> impl Iterator<Item = usize> + Clone + use<> {
        let grant = match self.obeys(Rule::ResendToTheHome) {
            true => grant,
            false => grant.all_in(grant.writing_body()),
        };
        (0..=grant.writing).filter(move |&it| grant.of(it) == body).map(usize::from)
    }

    /// Whether it would send a request, and its writing layer's home would take that.
    pub(super) fn may_serve(&self, state: &State, id: usize) -> bool {
        let gateway = &state.gateways[id];
        let Some(grant) = gateway.grant else { return false };
        let (top, other) = (grant.writing_body(), 1 - grant.writing_body());
        // It cannot tell whether a later claim has come since, and an erased body has no writer.
        let has_fenced = |body: usize| {
            state.bodies[body].fence >= Some(id as u8) || state.bodies[body].is_erased
        };
        gateway.is_open[top]
            && grant.writing >= self.sealed_below(&state.bodies[top])
            && (!grant.has(other) || has_fenced(other) || !self.obeys(Rule::FenceEveryHome))
    }

    /// `None` if the read would wait.
    pub(super) fn read_volume(&self, state: &State, id: usize) -> Option<u8> {
        let gateway = &state.gateways[id];
        require(self.may_serve(state, id))?;
        let can_ask = |body: usize| gateway.is_open[body] || !self.obeys(Rule::ReadOnStreams);
        self.read(state, gateway.grant?, can_ask)
    }

    /// From the top down, until a layer has the block. `None` if the read would wait.
    pub(super) fn read(
        &self,
        state: &State,
        homes: Homes,
        can_ask: impl Fn(usize) -> bool,
    ) -> Option<u8> {
        let block_in = |body: usize, layer: u8| state.bodies[body].held.blocks[usize::from(layer)];
        for layer in (0..=homes.writing).rev() {
            let body = homes.of(layer);
            if state.bodies[body].is_erased {
                return (!self.obeys(Rule::WaitAtAnErasedBody)).then_some(GARBLED);
            }
            require(can_ask(body))?;
            let lowest = if self.obeys(Rule::ReadOnlyHomes) { layer } else { 0 };
            let block = topmost(lowest..=layer, |it| block_in(body, it));
            if block != ABSENT {
                return Some(block);
            }
        }
        Some(ABSENT)
    }

    /// Each guest flushes if that would succeed, and the second snapshot becomes ready if it can.
    pub(super) fn note_promises(&self, state: &mut State) {
        for gateway in &state.gateways {
            let Some(grant) = gateway.grant else { continue };
            let counts = |body| body == grant.writing_body() || self.obeys(Rule::FlushBothBodies);
            let mut awaited = (0..=grant.writing).filter(|&it| counts(grant.of(it)));
            if awaited.all(|it| gateway.retained[usize::from(it)] == ABSENT) {
                state.saved = state.saved.max(gateway.acknowledged);
            }
        }
        if let (None, Some(top)) = (state.second_snapshot, state.map.second_snapshot()) {
            let homes = Homes { writing: top, ..state.map.homes };
            let is_sealed = |body: usize| {
                let body_has = &state.bodies[body];
                homes.layers_in(body) >> body_has.sealed_below.max(body_has.durable.carried_below)
                    == 0
            };
            if (0..BODIES).all(is_sealed) {
                state.second_snapshot = self.read(state, homes, |_| true);
            }
        }
    }
}
