//! The credential of a connection that stays open.
//!
//! Invariant: it passes a review only if a new connection with the same chain would be accepted.

use std::sync::Arc;

use holdfast_wire::notice::Renewal;

use crate::{Accepted, Chain, Distrust, Trust};

pub struct Presented {
    chain: Chain,
    accepted: Accepted,
    judged_by: Arc<Trust>,
}

impl Presented {
    pub fn new(trust: &Arc<Trust>, chain: Chain) -> Result<Self, Distrust> {
        Ok(Self { accepted: trust.judge(&chain)?, chain, judged_by: trust.clone() })
    }

    pub fn certificate(&self) -> &Accepted {
        &self.accepted
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The same peer has proved a later credential.
    pub fn renew(
        &mut self,
        trust: &Arc<Trust>,
        renewal: Renewal,
        binding: &[u8; 32],
    ) -> Result<(), Distrust> {
        let (chain, accepted) = trust.judge_renewal(renewal, binding)?;
        if accepted.identity != self.accepted.identity {
            return Err(Distrust::Misused(self.accepted.identity.clone()));
        }
        *self = Self { chain, accepted, judged_by: trust.clone() };
        Ok(())
    }

    /// It checks signatures only if what the process believes has changed.
    pub fn review(&mut self, trust: &Arc<Trust>) -> Result<(), Distrust> {
        if !Arc::ptr_eq(&self.judged_by, trust) {
            *self = Self::new(trust, self.chain.clone())?;
        }
        self.accepted.check_expiry()
    }
}
