//! What a process believes at one moment: its own credential, and what has been revoked.
//!
//! Invariant: a certificate is accepted only if it has not expired, and an authority that this process
//! knows stands behind it, by a chain of which no link is revoked.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use holdfast_wire::notice::{Culprit, Renewal};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use webpki::{EndEntityCert, KeyUsage, anchor_from_trusted_cert, ring::ECDSA_P256_SHA256};

use crate::certificate::authority_in;
use crate::clock::steady_time;
use crate::{Certificate, Chain, Credential, Identity, Serial};

/// Keeps a renewal's signature from meaning anything else.
const RENEWAL: &[u8] = b"Holdfast renewal ";

pub struct Trust {
    pub own: Credential,
    pub revoked: BTreeSet<Serial>,
}

/// A certificate that has been judged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    pub(crate) certificate: Certificate,
    /// From the one that issued it, to the one that the judge knew.
    pub(crate) authorities: Vec<Serial>,
}

impl Accepted {
    /// Revoking any of these overturns the judgement.
    pub fn serials(&self) -> impl Iterator<Item = Serial> {
        [self.serial].into_iter().chain(self.authorities.iter().copied())
    }

    pub fn check_expiry(&self) -> Result<(), Distrust> {
        if self.expires < steady_time() {
            return Err(Distrust::Expired(self.identity.clone()));
        }
        Ok(())
    }
}

impl Deref for Accepted {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.certificate
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Distrust {
    #[error("it has no credential")]
    Absent,
    #[error("its credential is from another cluster, or from an authority that has been revoked")]
    Foreign,
    #[error("its credential has expired")]
    Expired(Identity),
    #[error("its credential has been revoked")]
    Revoked(Identity),
    #[error("its credential is for another role or name")]
    Misused(Identity),
}

impl Distrust {
    pub fn culprit(&self) -> Culprit {
        match self {
            Self::Absent | Self::Foreign => Culprit::Stranger,
            Self::Expired(who) | Self::Revoked(who) | Self::Misused(who) => {
                Culprit::Named(who.to_string())
            }
        }
    }
}

impl Trust {
    /// Says whose certificate this is. That the peer holds its key is for TLS to prove.
    pub fn judge(&self, chain: &[CertificateDer]) -> Result<Accepted, Distrust> {
        let (first, endorsements) = chain.split_first().ok_or(Distrust::Absent)?;
        let certificate = Certificate::parse(first).ok_or(Distrust::Foreign)?;
        let first = EndEntityCert::try_from(first).map_err(|_| Distrust::Foreign)?;
        // Expiry is judged afterwards, so that only a name that is genuine gets into the log.
        let time = UnixTime::since_unix_epoch(Duration::from_secs(certificate.expires));
        let known = self.own.authorities.iter().filter(|it| !self.revoked.contains(&it.0));
        let (serials, anchors): (Vec<Serial>, Vec<_>) = known
            .filter_map(|(serial, der)| Some((*serial, anchor_from_trusted_cert(der).ok()?)))
            .unzip();
        let (algorithms, usage) = (&[ECDSA_P256_SHA256], KeyUsage::client_auth());
        let path =
            (first.verify_for_usage(algorithms, &anchors, endorsements, time, usage, None, None))
                .map_err(|_| Distrust::Foreign)?;
        let anchor = anchors.iter().position(|it| it == path.anchor()).map(|at| serials[at]);
        let links = path.intermediate_certificates().map(|it| authority_in(&it.der()));
        let authorities = links.chain([anchor]).collect::<Option<_>>().ok_or(Distrust::Foreign)?;
        self.check(Accepted { certificate, authorities })
    }

    /// What is left of [`Self::judge`] once the signatures are known to be good.
    pub(crate) fn check(&self, it: Accepted) -> Result<Accepted, Distrust> {
        let is_revoked = it.serials().any(|it| self.revoked.contains(&it));
        if is_revoked {
            return Err(Distrust::Revoked(it.certificate.identity));
        }
        it.check_expiry().map(|()| it)
    }

    /// Proves the present credential on a connection that was made with an earlier one.
    pub fn renewal(&self, binding: &[u8; 32]) -> Option<Renewal> {
        let signer =
            self.own.signer.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?;
        let signature = signer.sign(&[RENEWAL, binding].concat()).ok()?;
        let chain = self.own.signer.cert.iter().map(|der| der.to_vec()).collect();
        Some(Renewal { chain, signature })
    }

    pub fn judge_renewal(
        &self,
        Renewal { chain, signature }: Renewal,
        binding: &[u8; 32],
    ) -> Result<(Chain, Accepted), Distrust> {
        let chain: Chain = chain.into_iter().map(Into::into).collect();
        let certificate = self.judge(&chain)?;
        let signed = [RENEWAL, binding].concat();
        EndEntityCert::try_from(&chain[0])
            .and_then(|it| it.verify_signature(ECDSA_P256_SHA256, &signed, &signature))
            .map_err(|_| Distrust::Foreign)?;
        Ok((chain, certificate))
    }
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, NamedGroup, ServerConnection};

    use super::*;
    use crate::{Anonymous, Authority, Role, Terms};

    fn holder(authority: &Authority, identity: &str) -> Trust {
        let own = authority.issue(&identity.parse().unwrap(), &Terms::default()).unwrap();
        Trust { own, revoked: BTreeSet::new() }
    }

    fn verdict(judge: &Trust, on: &Trust) -> Result<(), Distrust> {
        judge.judge(&on.own.signer.cert).map(drop)
    }

    #[test]
    fn generations_of_authority_accept_each_other_until_the_old_one_is_revoked() {
        let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let first = Authority::create(dir.path()).unwrap();
        let old = holder(&first, "server-a");
        first.rotate_keeping_permit_key().unwrap().rotate().unwrap();
        let third = Authority::open(dir.path()).unwrap();
        let (mut new, peer) = (holder(&third, "server-b"), holder(&third, "hypervisor-c"));
        let foreign = holder(&Authority::create(other.path()).unwrap(), "server-a");
        assert_eq!([verdict(&old, &new), verdict(&new, &old)], [Ok(()), Ok(())]);
        assert_eq!(verdict(&new, &foreign), Err(Distrust::Foreign));
        new.revoked.extend(third.predecessors());
        assert_eq!([verdict(&new, &peer), verdict(&new, &old)], [Ok(()), Err(Distrust::Foreign)]);
        let [old, new, peer] = [old, new, peer].map(|it| Vec::from_iter(it.own.permit_keys()));
        assert_eq!(new[0], (old[0].0, Vec::from_iter(third.predecessors())));
        assert!(new[1].0 != old[0].0 && new[1].1 == [third.serial()] && peer.is_empty());
    }

    #[test]
    fn keys_are_exchanged_by_x25519() {
        let dir = tempfile::tempdir().unwrap();
        let trust =
            std::sync::Arc::new(holder(&Authority::create(dir.path()).unwrap(), "server-a"));
        let (dialling, answering) =
            (trust.dialling(Role::Server), trust.answering(Anonymous::Refused));
        let mut dialler = ClientConnection::new(dialling, "a".try_into().unwrap()).unwrap();
        let (mut answerer, mut hello) = (ServerConnection::new(answering).unwrap(), Vec::new());
        dialler.write_tls(&mut hello).unwrap();
        answerer.read_tls(&mut &hello[..]).unwrap();
        answerer.process_new_packets().unwrap();
        let group = answerer.negotiated_key_exchange_group().map(|group| group.name());
        assert_eq!(group, Some(NamedGroup::X25519));
    }

    #[test]
    fn a_renewal_is_void_on_another_connection_or_without_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let (thief, owner) = (holder(&authority, "server-a"), holder(&authority, "server-a"));
        let renewal = owner.renewal(&[1; 32]).unwrap();
        let forged = Renewal { chain: renewal.chain.clone(), ..thief.renewal(&[1; 32]).unwrap() };
        assert!(owner.judge_renewal(renewal.clone(), &[1; 32]).is_ok());
        assert!(owner.judge_renewal(renewal, &[2; 32]).is_err());
        assert!(owner.judge_renewal(forged, &[1; 32]).is_err());
    }
}
