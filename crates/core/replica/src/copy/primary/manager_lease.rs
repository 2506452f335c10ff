//! The read lease of a primary that has no follower to confirm it.
//!
//! Invariant: it runs from the moment of a question to which a manager answered that the config was
//! still the current one. Any other primary needs a later config, so its epoch began after that.

use holdfast_block::Time;
use holdfast_wire::control::{LeaseRequest, ToManager};

use crate::config::LEASE;
use crate::context::Context;

#[derive(Default)]
pub struct ManagerLease {
    pub confirmed: Option<Time>,
    /// The nonce of the question that is out, and when it was first asked.
    asking: Option<(u64, Time)>,
}

impl ManagerLease {
    pub fn ask(&mut self, cx: &mut Context) {
        self.asking.take_if(|(_, since)| cx.now() - *since >= LEASE);
        let (nonce, _) = *self.asking.get_or_insert_with(|| (cx.shared.nonce(), cx.now()));
        let (drive, group, config) = (cx.me(), cx.group(), cx.route.record.config);
        let request = LeaseRequest { drive, group, config, nonce };
        cx.shared.post.for_manager.push(ToManager::AskLease(request));
    }

    pub fn handle_grant(&mut self, nonce: u64) {
        if let Some((_, since)) = self.asking.take_if(|(asked, _)| *asked == nonce) {
            self.confirmed = Some(since);
        }
    }
}
