//! The key that signs credentials, and the record of what it has signed.
//!
//! Invariant: each authority is endorsed by the one before it, and its credentials carry the
//! endorsements. So old and new credentials accept each other, and can be replaced in any order.
//! Each serial is higher than all on record, whatever any clock says.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use holdfast_block::VolumeId;
use pem::Pem;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, SanType,
};

use crate::certificate::{AUTHORITY_NAME, PROJECT_URI, VOLUME_URI, authority_in};
use crate::credential::{
    AUTHORITY, CERTIFICATE, LATER_PERMIT_KEY, PERMIT_KEY, PRIVATE_KEY, contents, encode,
};
use crate::{Certificate, Credential, Error, Identity, Serial, write_private};

const SECRETS: &str = "secrets.pem";
/// For browsers, curl and Prometheus.
const PUBLIC: &str = "ca.pem";
const ISSUED: &str = "issued";
/// Stands for an earlier authority's signature on a later one.
const ENDORSEMENT: &str = CERTIFICATE;

/// What a credential says besides who holds it.
#[derive(Clone)]
pub struct Terms {
    pub valid_for: Duration,
    pub hosts: Vec<String>,
    pub volumes: Vec<VolumeId>,
    pub project: Option<String>,
}

impl Default for Terms {
    fn default() -> Self {
        let valid_for = Duration::from_secs(730 * 24 * 3600);
        Self { valid_for, hosts: Vec::new(), volumes: Vec::new(), project: None }
    }
}

pub struct Authority {
    folder: PathBuf,
    serial: Serial,
    key: KeyPair,
    /// Everything but the key. Authorities and endorsements are oldest first.
    blocks: Vec<Pem>,
    serials: Serials,
    /// Held from reading the record until the last credential is saved, so that commands take turns.
    _lock: fs::File,
}

impl Authority {
    /// Refuses to replace one.
    pub fn create(folder: &Path) -> Result<Self, Error> {
        if Self::is_in(folder) {
            return Err(Error::invalid(folder, "it holds an authority already"));
        }
        let blocks = vec![Pem::new(PERMIT_KEY, rand::random::<[u8; 32]>())];
        let serials = Serials::above([]);
        let (serial, key, blocks) = Self::begin(folder, serials.next(), blocks, None)?;
        Ok(Self { folder: folder.into(), serial, key, blocks, serials, _lock: lock(folder)? })
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(SECRETS).exists()
    }

    pub fn open(folder: &Path) -> Result<Self, Error> {
        if !Self::is_in(folder) {
            return Err(Error::NoAuthority(folder.into()));
        }
        let (path, lock) = (folder.join(SECRETS), lock(folder)?);
        let text = fs::read(&path).map_err(Error::at(&path))?;
        let issued = issued_serials(folder)?;
        let parse = || {
            let mut blocks = pem::parse_many(text).ok()?;
            let key = KeyPair::try_from(contents(&blocks, PRIVATE_KEY).next()?).ok()?;
            let serial = authority_in(contents(&blocks, AUTHORITY).last()?)?;
            blocks.retain(|block| block.tag() != PRIVATE_KEY);
            let authorities = contents(&blocks, AUTHORITY).filter_map(authority_in);
            let serials = Serials::above(authorities.chain(issued));
            Some(Self { folder: folder.into(), serial, key, blocks, serials, _lock: lock })
        };
        parse().ok_or_else(|| Error::invalid(&path, "it is damaged; restore it from a backup"))
    }

    /// Replaces its own key and that of the permits. The old ones are trusted until it is revoked.
    pub fn rotate(mut self) -> Result<Self, Error> {
        let serial = self.serials.next();
        let key = [&serial.0.to_be_bytes()[..], &rand::random::<[u8; 32]>()].concat();
        self.blocks.push(Pem::new(LATER_PERMIT_KEY, key));
        self.succeed_as(serial)
    }

    /// For a cluster that may still have processes of release 3, which know only the first such key.
    pub fn rotate_keeping_permit_key(self) -> Result<Self, Error> {
        let serial = self.serials.next();
        self.succeed_as(serial)
    }

    fn succeed_as(self, serial: Serial) -> Result<Self, Error> {
        let (serial, key, blocks) =
            Self::begin(&self.folder, serial, self.blocks.clone(), Some(&self))?;
        Ok(Self { serial, key, blocks, ..self })
    }

    fn begin(
        folder: &Path,
        serial: Serial,
        mut blocks: Vec<Pem>,
        before: Option<&Self>,
    ) -> Result<(Serial, KeyPair, Vec<Pem>), Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let params = authority_params(serial);
        blocks.push(Pem::new(AUTHORITY, params.self_signed(&key)?.der().to_vec()));
        if let Some(before) = before {
            let endorsement = params.signed_by(&key, &before.issuer())?;
            blocks.push(Pem::new(ENDORSEMENT, endorsement.der().to_vec()));
        }
        let secret = [Pem::new(PRIVATE_KEY, key.serialize_der())];
        write_private(&folder.join(SECRETS), &encode(&[&blocks[..], &secret].concat()))?;
        let public = contents(&blocks, AUTHORITY).map(|der| Pem::new(CERTIFICATE, der));
        write_private(&folder.join(PUBLIC), &encode(&public.collect::<Vec<_>>()))?;
        Ok((serial, key, blocks))
    }

    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// The authorities before this one.
    pub fn predecessors(&self) -> impl Iterator<Item = Serial> {
        contents(&self.blocks, AUTHORITY).filter_map(authority_in).filter(|&it| it != self.serial)
    }

    fn issuer(&self) -> Issuer<'static, &KeyPair> {
        Issuer::new(authority_params(self.serial), &self.key)
    }

    /// It is on record before anyone has it, so it can always be revoked.
    pub fn issue(&self, identity: &Identity, terms: &Terms) -> Result<Credential, Error> {
        let (serial, key) = (self.serials.next(), KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?);
        // It is valid from 1975, so that a machine whose clock a power cut has reset gets back in.
        let mut params = CertificateParams::new(terms.hosts.clone())?;
        let expiry = SystemTime::now().checked_add(terms.valid_for);
        let never = SystemTime::from(params.not_after);
        params.not_after = expiry.map_or(never, |expiry| expiry.min(never)).into();
        params.serial_number = Some(serial.0.into());
        params.distinguished_name.push(DnType::CommonName, identity.name());
        params.distinguished_name.push(DnType::OrganizationalUnitName, identity.role.to_string());
        params.is_ca = IsCa::ExplicitNoCa;
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        for volume in &terms.volumes {
            let uri = format!("{VOLUME_URI}{}", volume.0).try_into()?;
            params.subject_alt_names.push(SanType::URI(uri));
        }
        if let Some(project) = &terms.project {
            params
                .subject_alt_names
                .push(SanType::URI(format!("{PROJECT_URI}{project}").try_into()?));
        }
        let signed = Pem::new(CERTIFICATE, params.signed_by(&key, &self.issuer())?.der().to_vec());
        let record = self.folder.join(ISSUED).join(format!("{serial}.pem"));
        write_private(&record, &encode(std::slice::from_ref(&signed)))?;

        let tagged = |tag| self.blocks.iter().filter(move |block| block.tag() == tag).cloned();
        let permit_keys = tagged(PERMIT_KEY).chain(tagged(LATER_PERMIT_KEY));
        let blocks = ([signed].into_iter().chain(tagged(ENDORSEMENT).rev()))
            .chain([Pem::new(PRIVATE_KEY, key.serialize_der())])
            .chain(permit_keys.filter(|_| identity.role.is_storage()))
            .chain(tagged(AUTHORITY));
        Credential::from_blocks(blocks.collect())
            .ok_or_else(|| Error::invalid(&self.folder, "it is damaged; restore it from a backup"))
    }

    /// Everything that it and its predecessors have signed, by identity and then oldest first.
    pub fn issued(&self) -> Result<Vec<Certificate>, Error> {
        let mut issued = Vec::new();
        for path in records(&self.folder)? {
            let block = pem::parse(fs::read(&path).map_err(Error::at(&path))?).ok();
            let certificate = block.and_then(|block| Certificate::parse(block.contents()));
            issued.push(certificate.ok_or_else(|| Error::invalid(&path, "it is damaged"))?);
        }
        issued.sort_by_key(|it| (it.identity.clone(), it.serial));
        Ok(issued)
    }
}

fn authority_params(serial: Serial) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.serial_number = Some(serial.0.into());
    params.distinguished_name.push(DnType::CommonName, format!("{AUTHORITY_NAME}{serial}"));
    params
}

fn lock(folder: &Path) -> Result<fs::File, Error> {
    fs::File::open(folder).and_then(|it| it.lock().map(|()| it)).map_err(Error::at(folder))
}

fn records(authority: &Path) -> Result<Vec<PathBuf>, Error> {
    let folder = authority.join(ISSUED);
    let list = || fs::read_dir(&folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
    let mut paths = list().map_err(Error::at(&folder))?;
    paths.retain(|it| it.extension().is_some_and(|extension| extension == "pem"));
    Ok(paths)
}

/// By the records' names, so that a damaged one still counts. The first record makes their folder.
fn issued_serials(authority: &Path) -> Result<Vec<Serial>, Error> {
    let folder = authority.join(ISSUED);
    let has_any = folder.try_exists().map_err(Error::at(&folder))?;
    let records = if has_any { records(authority)? } else { Vec::new() };
    Ok(records.iter().filter_map(|it| it.file_stem()?.to_str()?.parse().ok()).collect())
}

/// The highest so far. Steps are random, so two copies of an authority seldom give out the same one.
struct Serials(AtomicU64);

impl Serials {
    /// A new cluster begins anywhere in a range that DER keeps at eight bytes.
    fn above(used: impl IntoIterator<Item = Serial>) -> Self {
        let first = || 1 << 62 | rand::random::<u64>() >> 8;
        Self(used.into_iter().max().map_or_else(first, |it| it.0).into())
    }

    fn next(&self) -> Serial {
        let step = rand::random_range(1..1 << 30);
        Serial(self.0.fetch_add(step, Ordering::Relaxed).saturating_add(step))
    }
}
