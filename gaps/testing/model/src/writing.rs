//! Within one epoch: streams, writes, resends and the reports that answer them.
//!
//! Invariant: the gateway believes only its newest stream.

use crate::state::{COPIES, MAX_LOG, State, Term};
use crate::steps::require;
use crate::{Protocol, Rule};

impl State {
    /// The primary of the gateway's stream and its term, unless that epoch is over there.
    pub(crate) fn stream(&self) -> Option<(usize, Term)> {
        let (primary, epoch) = self.gateway.stream?;
        let term = self.copies[usize::from(primary)].term?;
        (term.serving && term.epoch == epoch).then_some((usize::from(primary), term))
    }
}

impl Protocol {
    pub(crate) fn open(&self, state: &mut State, primary: usize) -> Option<()> {
        let epoch = state.copies[primary].term?.epoch;
        let gateway = &mut state.gateway;
        if let Some((_, seen)) = gateway.stream {
            require(epoch > seen || epoch < seen && !self.obeys(Rule::GatewayEpochsRise))?;
        }
        gateway.stream = Some((primary as u8, epoch));
        gateway.sent = None;
        if gateway.acknowledged == gateway.written && !self.obeys(Rule::Resend) {
            gateway.retains = false;
        }
        Some(())
    }

    /// The new claim's fence makes all that is in the group durable.
    pub(crate) fn open_anew(&self, state: &mut State, primary: usize) -> Option<()> {
        let own = state.copies[primary];
        let term = own.term?;
        require(state.gateway.retains)?;
        require(term.activated.iter().all(|copy| self.follows(state, &term, copy)))?;
        self.open(state, primary)?;
        let gateway = &mut state.gateway;
        (gateway.retains, gateway.acknowledged) = (false, own.cache.block.1);
        gateway.saved = (own.cache.block.1, term.epoch);
        Some(())
    }

    /// The resend if one is due, and otherwise the guest's next write.
    pub(crate) fn write(&self, state: &mut State) -> Option<()> {
        let (primary, mut term) = state.stream()?;
        let gateway = &mut state.gateway;
        if !gateway.retains || gateway.sent.is_some() {
            require(!gateway.retains || gateway.acknowledged == gateway.written)?;
            require(gateway.written < self.bounds.writes)?;
            gateway.written += 1;
            gateway.retains = true;
        }
        let taken = term.held[primary];
        require(usize::from(taken) < MAX_LOG)?;
        term.log[usize::from(taken)] = gateway.written;
        gateway.sent = Some(taken + 1);
        state.copies[primary].term = Some(term);
        self.apply(state, primary, primary)
    }

    pub(crate) fn replicate(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let term = state.copies[primary].term?;
        require(term.activated.has(copy) && term.held[copy] < term.held[primary])?;
        require(self.follows(state, &term, copy))?;
        self.apply(state, primary, copy)
    }

    fn apply(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let settled = state.copies[primary].cache.settled;
        let term = state.copies[primary].term.as_mut()?;
        let value = term.log[usize::from(term.held[copy])];
        term.held[copy] += 1;
        let version = (term.epoch, term.held[copy]);
        let image = &mut state.copies[copy].cache;
        (image.head, image.block) = (version, (version, value));
        image.settled = image.settled.max(settled);
        // The earliest acknowledgement promises the most, so no later one needs exploring.
        if self.everywhere(state, |term| term.held).is_some() {
            state.gateway.acknowledged = state.gateway.written;
        }
        Some(())
    }

    pub(crate) fn flush(&self, state: &mut State, copy: usize) -> Option<()> {
        state.copies[copy].flush();
        for primary in 0..COPIES {
            if state.copies[primary].term.is_some_and(|term| self.follows(state, &term, copy)) {
                let term = state.copies[primary].term.as_mut()?;
                term.durable[copy] = term.held[copy];
            }
        }
        Some(())
    }

    pub(crate) fn report_durable(&self, state: &mut State) -> Option<()> {
        let (primary, term) = state.stream()?;
        let sent = state.gateway.sent?;
        match self.obeys(Rule::DurableOnEveryCopy) {
            true => self.everywhere(state, |term| term.durable)?,
            false => self
                .everywhere(state, |term| term.held)
                .and(require(term.durable[primary] >= sent))?,
        }
        state.copies[primary].cache.settled = (term.epoch, sent);
        let gateway = &mut state.gateway;
        (gateway.retains, gateway.sent, gateway.saved) =
            (false, None, (gateway.written, term.epoch));
        Some(())
    }

    /// Whether every copy of the stream's epoch has come as far as the gateway's newest write.
    fn everywhere(&self, state: &State, progress: fn(&Term) -> [u8; COPIES]) -> Option<()> {
        let ((_, term), sent) = (state.stream()?, state.gateway.sent?);
        require(term.activated.iter().all(|copy| progress(&term)[copy] >= sent))
    }
}
