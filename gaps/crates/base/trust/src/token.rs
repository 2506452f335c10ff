//! A read-only pass for a browser or a scraper, which cannot easily present a certificate.
//!
//! Invariant: a token ends no later than the credential that asked for it, or that of the manager that
//! signed it, by expiry or by the revocation of any link in either's chain.

use std::time::Duration;

use holdfast_wire::notice::Renewal;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::clock::steady_time;
use crate::{Accepted, Certificate, Distrust, Role, Trust};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Token {
    /// For `Authorization: Bearer`. It needs no escaping in a URL.
    pub token: String,
    /// In seconds since 1970.
    pub expires: u64,
}

impl Trust {
    /// Any manager accepts it. `None` if this is not a manager.
    pub fn token_for(&self, asker: &Accepted, valid_for: Duration) -> Option<Token> {
        let Certificate { identity, serial, expires, .. } = &asker.certificate;
        let (authority, endorsers) = asker.authorities.split_first()?;
        let endorsers = String::from_iter(endorsers.iter().map(|it| format!("~{it}")));
        let own = Some(&self.own.certificate).filter(|it| it.identity.role == Role::Manager)?;
        let expires =
            steady_time().saturating_add(valid_for.as_secs()).min(*expires).min(own.expires);
        self.sign_token(&format!("{identity}~{serial}~{authority}~{expires}{endorsers}"))
            .map(|token| Token { token, expires })
    }

    /// Appends the signature, and the chain of certificates that it is checked by.
    fn sign_token(&self, claim: &str) -> Option<String> {
        let Renewal { chain, signature } = self.renewal(&binding(claim))?;
        let proof: Vec<_> = [signature].into_iter().chain(chain).map(hex::encode).collect();
        Some(format!("{claim}~{}", proof.join(".")))
    }

    /// Who asked for the token, as a certificate that expires with it.
    pub fn judge_token(&self, token: &str) -> Result<Accepted, Distrust> {
        let read = || {
            let (claim, proof) = token.rsplit_once('~')?;
            let mut proof = proof.split('.').map(|it| hex::decode(it).ok());
            let renewal =
                Renewal { signature: proof.next()??, chain: proof.collect::<Option<_>>()? };
            let (_, signer) = self.judge_renewal(renewal, &binding(claim)).ok()?;
            let mut parts = (signer.identity.role == Role::Manager).then(|| claim.split('~'))?;
            let certificate = Certificate {
                identity: parts.next()?.parse().ok()?,
                serial: parts.next()?.parse().ok()?,
                authority: parts.next()?.parse().ok()?,
                expires: parts.next()?.parse().ok()?,
                hosts: Vec::new(),
                volumes: Vec::new(),
                project: None,
            };
            let endorsers = parts.map(|it| it.parse().ok());
            let authorities = [Some(certificate.authority)].into_iter().chain(endorsers);
            let authorities: Vec<_> = authorities.collect::<Option<_>>()?;
            // Release 2 named only the issuer, which may be one that nobody knows to revoke.
            let own = self.own.authorities.iter().map(|(serial, _)| serial);
            let is_rooted = own.chain(&signer.authorities).any(|it| Some(it) == authorities.last());
            is_rooted.then_some(Accepted { certificate, authorities })
        };
        self.check(read().ok_or(Distrust::Foreign)?)
    }
}

/// Takes the place of a connection's secret, which nobody can make equal to it.
fn binding(claim: &str) -> [u8; 32] {
    Sha256::new().chain_update("token ").chain_update(claim).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Terms};

    #[test]
    fn only_a_manager_that_is_not_revoked_can_sign_a_token() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let [signer, mut judge, server] = ["manager-0", "manager-1", "server-a"].map(|identity| {
            let own = authority.issue(&identity.parse().unwrap(), &Terms::default()).unwrap();
            Trust { own, revoked: Default::default() }
        });
        let rootless = "admin-nobody~0000000000000001~0000000000000002~99999999999";
        assert_eq!(
            judge.judge_token(&signer.sign_token(rootless).unwrap()),
            Err(Distrust::Foreign)
        );
        let claim = &format!("admin-nobody~0000000000000001~{}~99999999999", authority.serial());
        let [genuine, forged] = [&signer, &server].map(|it| it.sign_token(claim).unwrap());
        assert!(judge.judge_token(&genuine).is_ok());
        assert_eq!(judge.judge_token(&forged), Err(Distrust::Foreign));
        assert_eq!(judge.judge_token(&genuine.replace("nobody", "other")), Err(Distrust::Foreign));
        assert_eq!(judge.judge_token(&format!("{claim}~00")), Err(Distrust::Foreign));
        judge.revoked.insert(signer.own.certificate.serial);
        assert_eq!(judge.judge_token(&genuine), Err(Distrust::Foreign));
    }
}
