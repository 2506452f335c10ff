//! The one file that a process or an operator needs, to prove who it is and to check others.
//!
//! Invariant: it begins with the certificate and its key, so curl and Prometheus can use it too.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;

use crate::certificate::authority_in;
use crate::{Certificate, Chain, Error, Serial, tls, write_private};

pub(crate) const CERTIFICATE: &str = "CERTIFICATE";
pub(crate) const PRIVATE_KEY: &str = "PRIVATE KEY";
pub(crate) const AUTHORITY: &str = "HOLDFAST AUTHORITY";
pub(crate) const PERMIT_KEY: &str = "HOLDFAST PERMIT KEY";
/// The serial of the authority that brought it, and then the key.
pub(crate) const LATER_PERMIT_KEY: &str = "HOLDFAST LATER PERMIT KEY";

#[derive(Clone)]
pub struct Credential {
    pub certificate: Certificate,
    /// Oldest first, each with the first authority that it came with. Only managers and servers have any.
    permit_keys: Vec<(Serial, [u8; 32])>,
    pub(crate) signer: Arc<CertifiedKey>,
    pub(crate) authorities: Vec<(Serial, CertificateDer<'static>)>,
    pub(crate) blocks: Vec<Pem>,
}

impl Credential {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text =
            fs::read(path).map_err(|cause| Error::NoCredential { path: path.into(), cause })?;
        let parsed = pem::parse_many(text).ok().and_then(Self::from_blocks);
        parsed.ok_or_else(|| Error::invalid(path, "it is no whole credential; copy it again"))
    }

    pub(crate) fn from_blocks(blocks: Vec<Pem>) -> Option<Self> {
        let chain: Chain = contents(&blocks, CERTIFICATE).map(|der| der.to_vec().into()).collect();
        let key = PrivatePkcs8KeyDer::from(contents(&blocks, PRIVATE_KEY).next()?.to_vec());
        let authorities = contents(&blocks, AUTHORITY)
            .map(|der| Some((authority_in(der)?, der.to_vec().into())))
            .collect::<Option<Vec<_>>>()?;
        let certificate = Certificate::parse(chain.first()?)?;
        let first =
            contents(&blocks, PERMIT_KEY).map(|key| Some((Serial(0), key.try_into().ok()?)));
        let later = contents(&blocks, LATER_PERMIT_KEY).map(|block| {
            let (serial, key) = block.split_first_chunk()?;
            Some((Serial(u64::from_be_bytes(*serial)), key.try_into().ok()?))
        });
        let permit_keys = first.chain(later).collect::<Option<Vec<_>>>()?;
        let signer = Arc::new(CertifiedKey::from_der(chain, key.into(), &tls::PROVIDER).ok()?);
        // The last blocks are these, so a file that is still being copied is not taken.
        let is_whole = authorities.iter().any(|&(serial, _)| serial == certificate.authority)
            && permit_keys.is_empty() != certificate.identity.role.is_storage();
        is_whole.then_some(Self { certificate, permit_keys, signer, authorities, blocks })
    }

    /// Oldest first, each with the authorities under which it was the newest.
    pub fn permit_keys(&self) -> impl Iterator<Item = ([u8; 32], Vec<Serial>)> {
        self.permit_keys.iter().enumerate().map(|(index, &(first, key))| {
            let next = self.permit_keys.get(index + 1).map(|it| it.0);
            let is_its = |it: &Serial| first <= *it && next.is_none_or(|next| *it < next);
            (key, self.authorities.iter().map(|it| it.0).filter(is_its).collect())
        })
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        write_private(path, &encode(&self.blocks))
    }

    /// Writes the files that QEMU and libnbd look for in a directory.
    pub fn save_for_nbd(&self, folder: &Path) -> Result<(), Error> {
        for (file, tag, as_tag) in [
            ("ca-cert.pem", AUTHORITY, CERTIFICATE),
            ("client-cert.pem", CERTIFICATE, CERTIFICATE),
            ("client-key.pem", PRIVATE_KEY, PRIVATE_KEY),
        ] {
            let blocks = contents(&self.blocks, tag).map(|der| Pem::new(as_tag, der));
            write_private(&folder.join(file), &encode(&blocks.collect::<Vec<_>>()))?;
        }
        Ok(())
    }
}

pub(crate) fn contents<'a>(blocks: &'a [Pem], tag: &'a str) -> impl Iterator<Item = &'a [u8]> {
    blocks.iter().filter(move |block| block.tag() == tag).map(Pem::contents)
}

pub(crate) fn encode(blocks: &[Pem]) -> String {
    pem::encode_many_config(blocks, EncodeConfig::new().set_line_ending(LineEnding::LF))
}
