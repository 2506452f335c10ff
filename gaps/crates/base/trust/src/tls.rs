//! rustls, set up to ask [`Trust::judge`].
//!
//! Invariant: TLS 1.3 only, and no session is resumed, so every connection is judged afresh.

use std::io;
use std::sync::{Arc, LazyLock};

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::SingleCertAndKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, ServerConfig, SignatureScheme, version,
};

use crate::{Distrust, Role, Trust};

/// A certificate, and the endorsements of its authority.
pub type Chain = Vec<CertificateDer<'static>>;

/// The ciphers that every connection uses.
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    // The fastest comes first.
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, as docs/operating/security.md says"
    )]
    let provider = ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites, ..provider })
});

/// Given the choice, rustls answers with P-384, which makes a handshake several times as costly. A
/// failover waits for handshakes with the standbys.
static FOR_DIALLING: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider { kx_groups: vec![kx_group::X25519], ..(**PROVIDER).clone() })
});

/// Whether a caller may finish the handshake without a certificate, to show a token afterwards.
#[derive(Clone, Copy, PartialEq)]
pub enum Anonymous {
    Refused,
    Allowed,
}

impl Trust {
    /// For dialling a process in this role.
    pub fn dialling(self: &Arc<Self>, role: Role) -> Arc<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(FOR_DIALLING.clone())
            .with_protocol_versions(&[&version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Judge(self.clone(), role)))
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.own.signer.clone())));
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    pub fn answering(self: &Arc<Self>, anonymous: Anonymous) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(Judge(self.clone(), anonymous)))
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.own.signer.clone())));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

/// Why this end refused the other, if that is what made a handshake fail.
pub fn distrust_in(error: &io::Error) -> Option<Distrust> {
    match error.get_ref()?.downcast_ref()? {
        Error::NoCertificatesPresented => Some(Distrust::Absent),
        Error::InvalidCertificate(CertificateError::Other(cause)) => {
            cause.0.downcast_ref().cloned()
        }
        Error::InvalidCertificate(_) => Some(Distrust::Foreign),
        _ => None,
    }
}

struct Judge<Rule>(Arc<Trust>, Rule);

impl<Rule> std::fmt::Debug for Judge<Rule> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Judge")
    }
}

fn refusal(distrust: Distrust) -> Error {
    CertificateError::Other(OtherError(Arc::new(distrust))).into()
}

fn chain_of<'a>(
    first: &CertificateDer<'a>,
    rest: &[CertificateDer<'a>],
) -> Vec<CertificateDer<'a>> {
    [first].into_iter().chain(rest).cloned().collect()
}

/// Both of rustls's traits ask for these.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ECDSA_NISTP256_SHA256]
        }
    };
}

/// Processes move, so they are known by role and name, and not by address.
impl ServerCertVerifier for Judge<Role> {
    fn verify_server_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let identity = self.0.judge(&chain_of(first, rest)).map_err(refusal)?.certificate.identity;
        match identity.role == self.1 {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(refusal(Distrust::Misused(identity))),
        }
    }

    signature_checks!();
}

impl ClientCertVerifier for Judge<Anonymous> {
    fn client_auth_mandatory(&self) -> bool {
        self.1 == Anonymous::Refused
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let judged = self.0.judge(&chain_of(first, rest));
        judged.map(|_| ClientCertVerified::assertion()).map_err(refusal)
    }

    signature_checks!();
}
