//! A read-only pass for a browser or a scraper, which cannot easily present a certificate.
//!
//! Invariant: a token ends no later than the credential that asked for it, by expiry or revocation.

use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{Certificate, Distrust, Trust, unix_time};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Token {
    /// For `Authorization: Bearer`. It needs no escaping in a URL.
    pub token: String,
    /// In seconds since 1970.
    pub expires: u64,
}

impl Trust {
    /// Any manager accepts it. `None` if this is not a manager.
    pub fn token_for(&self, asker: &Certificate, valid_for: Duration) -> Option<Token> {
        let Certificate { identity, serial, authority, expires, .. } = asker;
        let expires = unix_time().saturating_add(valid_for.as_secs()).min(*expires);
        let claim = format!("{identity}~{serial}~{authority}~{expires}");
        let tag = hex::encode(self.token_mac(&claim)?.finalize().into_bytes());
        Some(Token { token: format!("{claim}~{tag}"), expires })
    }

    /// Who asked for the token, as a certificate that expires with it.
    pub fn judge_token(&self, token: &str) -> Result<Certificate, Distrust> {
        let read = || {
            let (claim, tag) = token.rsplit_once('~')?;
            self.token_mac(claim)?.verify_slice(&hex::decode(tag).ok()?).ok()?;
            let mut parts = claim.split('~');
            Some(Certificate {
                identity: parts.next()?.parse().ok()?,
                serial: parts.next()?.parse().ok()?,
                authority: parts.next()?.parse().ok()?,
                expires: parts.next()?.parse().ok()?,
                hosts: Vec::new(),
                volumes: Vec::new(),
            })
        };
        let asker = read().ok_or(Distrust::Foreign)?;
        self.still_accepts(&asker).map(|()| asker)
    }

    fn token_mac(&self, claim: &str) -> Option<Hmac<Sha256>> {
        let mac = Hmac::new_from_slice(&self.own.permit_key?).ok()?;
        Some(mac.chain_update("token ").chain_update(claim))
    }
}
