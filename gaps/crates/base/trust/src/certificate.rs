//! What a certificate says.
//!
//! Invariant: reading one proves nothing about it. Only [`crate::Trust::judge`] does.

use std::net::IpAddr;
use std::time::{Duration, UNIX_EPOCH};

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Name};

use crate::{Chain, Distrust, Identity, Serial};

pub(crate) const VOLUME_URI: &str = "urn:holdfast:volume:";
pub(crate) const PROJECT_URI: &str = "urn:holdfast:project:";
/// An authority's common name is this and its serial number.
pub(crate) const AUTHORITY_NAME: &str = "Holdfast authority ";
const WARNING: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
pub struct Certificate {
    pub identity: Identity,
    /// In seconds since 1970.
    pub expires: u64,
    pub serial: Serial,
    pub authority: Serial,
    /// The names and addresses by which other programs' TLS clients may know it.
    pub hosts: Vec<String>,
    /// What an NBD client may open, or whose snapshots a backup may. Ids are never reused, as names are.
    pub volumes: Vec<VolumeId>,
    /// The id of the project that it is confined to.
    pub project: Option<String>,
}

impl Certificate {
    pub(crate) fn parse(der: &[u8]) -> Option<Self> {
        let (_, certificate) = X509Certificate::from_der(der).ok()?;
        let role = certificate.subject().iter_organizational_unit().next()?.as_str().ok()?;
        let (mut hosts, mut volumes, mut project) = (Vec::new(), Vec::new(), None);
        let names = certificate.subject_alternative_name().ok()?;
        for name in names.iter().flat_map(|names| &names.value.general_names) {
            match *name {
                GeneralName::DNSName(name) => hosts.push(name.to_owned()),
                GeneralName::IPAddress(bytes) => hosts.push(address_from(bytes)?.to_string()),
                GeneralName::URI(uri) if uri.starts_with(PROJECT_URI) => {
                    project = uri.strip_prefix(PROJECT_URI).map(str::to_owned);
                }
                GeneralName::URI(uri) => {
                    volumes.push(VolumeId(uri.strip_prefix(VOLUME_URI)?.parse().ok()?));
                }
                _ => {}
            }
        }
        Some(Self {
            identity: Identity::new(role.parse().ok()?, common_name(certificate.subject())?)
                .ok()?,
            expires: certificate.validity().not_after.timestamp().try_into().ok()?,
            serial: Serial(u64::from_be_bytes(certificate.raw_serial().try_into().ok()?)),
            authority: authority_named(certificate.issuer())?,
            hosts,
            volumes,
            project,
        })
    }

    /// Of a chain that TLS has had judged already.
    pub fn first_of(chain: &Chain) -> Result<Self, Distrust> {
        Self::parse(chain.first().ok_or(Distrust::Absent)?).ok_or(Distrust::Foreign)
    }

    pub fn has_expired(&self) -> bool {
        self.expires < unix_time()
    }

    pub fn expires_soon(&self) -> bool {
        self.expires < unix_time() + WARNING.as_secs()
    }
}

/// The authority whose certificate this is.
pub(crate) fn authority_in(der: &[u8]) -> Option<Serial> {
    authority_named(X509Certificate::from_der(der).ok()?.1.subject())
}

fn authority_named(name: &X509Name) -> Option<Serial> {
    common_name(name)?.strip_prefix(AUTHORITY_NAME)?.parse().ok()
}

fn common_name<'a>(name: &'a X509Name) -> Option<&'a str> {
    name.iter_common_name().next()?.as_str().ok()
}

fn address_from(bytes: &[u8]) -> Option<IpAddr> {
    let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    short.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}

/// Seconds since 1970.
pub fn unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
