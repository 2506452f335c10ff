//! What a manager's process knows of credentials and refusals, and its core does not.
//!
//! Invariant: every refusal that it logs names who was refused and by whom.

use std::collections::BTreeSet;

use holdfast_block::Time;
use holdfast_manager::api::Status;
use holdfast_map::Endpoint;
use holdfast_wire::notice::{Culprit, Refusal};

use super::Process;
use crate::api::audit::{AuditEntry, AuditKind};
use crate::api::{Credentials, warn_of_expiry};

impl Process {
    /// Spreads what etcd says is revoked, and logs what has been refused.
    pub(super) fn oversee(&mut self, now: Time) {
        if let Some(revoked) = self.core.poll_revocations() {
            self.access.keyring.revoke(revoked.iter().copied());
        }
        while let Some(refusal) = self.core.poll_refusal() {
            self.reactor.report(refusal);
        }
        for (by, Refusal { at, who, what, why }) in self.reactor.take_refusals() {
            let by = self.name_of(|peer| peer == by).unwrap_or_else(|| format!("{by:?}"));
            if !self.reports.allows(now, by.clone()) {
                continue;
            }
            let who = match who {
                Culprit::Stranger => "a stranger".to_owned(),
                Culprit::Named(name) => name,
                Culprit::Gateway(id) => match self.core.gateway_name(id) {
                    Some(name) => format!("hypervisor-{name}"),
                    None => (self
                        .name_of(|it| matches!(it, Endpoint::Lane(it) if it.gateway == id)))
                    .unwrap_or_else(|| format!("{id:?}")),
                },
            };
            let entry = AuditEntry::now(AuditKind::Refusal, [&who, &what, &why, &by]);
            self.access.audit.record(AuditEntry { report: Some(at), ..entry });
        }
    }

    fn name_of(&self, is_wanted: impl Fn(Endpoint) -> bool) -> Option<String> {
        let own = self.access.keyring.certificate();
        let mut all = self.reactor.certificates().chain([(Endpoint::Manager(self.id), &own)]);
        all.find(|&(peer, _)| is_wanted(peer)).map(|(_, it)| it.identity.to_string())
    }

    pub(super) fn credentials(&self) -> Credentials {
        let trust = self.access.keyring.trust();
        let peers = self.reactor.certificates().map(|(_, certificate)| certificate);
        let in_use: BTreeSet<_> = peers.chain([&trust.own.certificate]).collect();
        Credentials {
            in_use: in_use.into_iter().cloned().collect(),
            revoked: trust.revoked.clone(),
        }
    }

    pub(super) fn warn_of_expiry(&self, status: &mut Status) {
        let own = self.access.keyring.certificate();
        let in_use = self.reactor.certificates().map(|(_, it)| it).chain([&own]);
        warn_of_expiry(status, in_use);
    }
}
