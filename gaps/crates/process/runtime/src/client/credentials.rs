//! The calls about credentials, tokens and the audit log.
//!
//! Invariant: each manager knows only its own connections and its own log, so all are asked, and
//! the caller is told which did not answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_manager::api::Error;
use holdfast_trust::{Serial, Token};
use serde::de::IgnoredAny;

use super::Call;
use super::{Client, Gathered};
use crate::api::bodies::{NewToken, Revoke};
use crate::api::{AuditEntry, Credentials};

/// Keeps each request within the API's limit on size.
const SERIALS_PER_CALL: usize = 500;
const DASHBOARD_TOKEN_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

impl Client {
    pub fn credentials(&self) -> Result<Gathered<Credentials>, Error> {
        let Gathered { found: answers, failures } = self.ask_all(&Call::get("credentials"))?;
        let mut found = Credentials::default();
        for Credentials { in_use, revoked } in answers {
            found.in_use.extend(in_use);
            found.revoked.extend(revoked);
        }
        self.remember_revoked(found.revoked.iter().copied());
        Ok(Gathered { found, failures })
    }

    /// As [`Self::credentials`], but with every revocation so far. The managers that answer may all have missed
    /// one, so unless every one does, this needs one that has the current map.
    pub fn current_credentials(&self) -> Result<Credentials, Error> {
        let Gathered { mut found, failures } = self.credentials()?;
        let Some(failure) = failures.first() else { return Ok(found) };
        let ask = || {
            let only =
                Self { managers: vec![self.choose()?], chosen: Arc::default(), ..self.clone() };
            only.revision()?;
            only.credentials()
        };
        let current = ask().map_err(|error| {
            error.kind.because(format!(
                "what has been revoked is not known while a manager is away ({failure}) and no other has \
                 the current map ({error}). Credentials can still be rotated by name"
            ))
        })?;
        found.revoked.extend(current.found.revoked);
        Ok(found)
    }

    /// It is in etcd when this returns, and every process that is connected follows at once.
    pub fn revoke(&self, serials: &[Serial]) -> Result<(), Error> {
        // A manager refuses the caller's own, and none of the others should have gone by then.
        let (own, mut serials) = (self.keyring.clone()?.certificate(), serials.to_vec());
        serials.sort_by_key(|it| ![own.serial, own.authority].contains(it));
        for serials in serials.chunks(SERIALS_PER_CALL) {
            let revoke = Revoke { serials: serials.to_vec() };
            self.call::<IgnoredAny>(&Call::post("credentials/revoke", &revoke))?;
        }
        self.remember_revoked(serials.iter().copied());
        Ok(())
    }

    /// So that later commands refuse a revoked manager too, if this user can write the state.
    fn remember_revoked(&self, serials: impl Iterator<Item = Serial>) {
        if let Ok(keyring) = &self.keyring {
            keyring.revoke(serials);
            keyring.save_revoked().ok();
        }
    }

    /// Oldest first, with the last so many of each kind from each manager.
    pub fn audit(&self, last: usize) -> Result<Gathered<Vec<AuditEntry>>, Error> {
        let Gathered { found, failures } =
            self.ask_all::<Vec<AuditEntry>>(&Call::get(format!("audit?last={last}")))?;
        let (mut found, mut seen) = (found.concat(), BTreeSet::new());
        found.sort();
        found.retain(|it| {
            it.report.is_none_or(|at| {
                seen.insert((at, it.by.clone(), it.what.clone(), it.outcome.clone()))
            })
        });
        Ok(Gathered { found, failures })
    }

    pub fn token(&self, valid_for: Duration) -> Result<Token, Error> {
        self.call(&Call::post("tokens", &NewToken { seconds: valid_for.as_secs() }))
    }

    /// Opens the dashboard of a manager that answers. It holds a read-only token.
    pub fn dashboard_link(&self) -> Result<String, Error> {
        let (Token { token, .. }, manager) = (self.token(DASHBOARD_TOKEN_LIFE)?, self.choose()?);
        let scheme = if self.encryption.is_needed_by_clients(manager) { "https" } else { "http" };
        Ok(format!("{scheme}://{manager}/#token={token}"))
    }
}
