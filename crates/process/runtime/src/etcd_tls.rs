//! The certificate with which etcd's members and the managers know each other.
//!
//! Invariant: the authority's key is never stored, so nobody can make a second certificate. To add
//! an address, or to shut a machine out, takes a new authority. That is trusted beside the earlier ones
//! until they are retired, so that the members can change one at a time.

use std::fs;
use std::io;
use std::path::Path;

use axum::http::Uri;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;

use crate::EtcdAccess;

impl EtcdAccess {
    /// Writes the three files, taking their paths from `folder`. `hosts` are the names or addresses
    /// of etcd's members.
    pub fn issue_certificate(&self, folder: &Path, hosts: Vec<String>) -> io::Result<()> {
        self.write(folder, generate(hosts).map_err(io::Error::other)?)
    }

    /// For the members that are now listed. Those that have an earlier certificate stay trusted.
    pub fn reissue_certificate(&self) -> io::Result<()> {
        let host = |url: &String| {
            let host = url
                .parse::<Uri>()
                .ok()
                .and_then(|it| Some(it.host()?.trim_matches(['[', ']']).to_owned()));
            host.ok_or_else(|| io::Error::other(format!("the endpoint {url} is not a URL")))
        };
        let hosts = self.endpoints.iter().map(host).collect::<io::Result<_>>()?;
        let mut pems = generate(hosts).map_err(io::Error::other)?;
        pems[0] += &fs::read_to_string(&self.ca)?;
        self.write(Path::new(""), pems)
    }

    /// Leaves only the authority of the present certificate. Says how many others there were.
    pub fn retire_earlier_authorities(&self) -> io::Result<usize> {
        let own = CertificateDer::from_pem_file(&self.certificate).map_err(io::Error::other)?;
        let all = pem::parse_many(fs::read(&self.ca)?).map_err(io::Error::other)?;
        let present = all.iter().find(|it| has_signed(it.contents().into(), &own));
        let present = present.ok_or_else(|| {
            io::Error::other("no authority in ca.pem has signed it; run `holdfast credential etcd`")
        })?;
        holdfast_trust::write_private(&self.ca, &pem::encode(present)).map_err(io::Error::other)?;
        Ok(all.len() - 1)
    }

    /// For noticing a change.
    pub(crate) fn read_files(&self) -> Option<Vec<u8>> {
        let files = [&self.ca, &self.certificate, &self.key].map(|it| fs::read(it).ok());
        Some(files.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }

    fn write(&self, folder: &Path, pems: [String; 3]) -> io::Result<()> {
        for (path, pem) in [&self.ca, &self.certificate, &self.key].into_iter().zip(pems) {
            holdfast_trust::write_private(&folder.join(path), &pem).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

fn has_signed(authority: CertificateDer, certificate: &CertificateDer) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([authority]);
    let provider = holdfast_trust::PROVIDER.clone();
    let judge = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build();
    judge.is_ok_and(|it| it.verify_client_cert(certificate, &[], UnixTime::now()).is_ok())
}

fn generate(hosts: Vec<String>) -> Result<[String; 3], rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.distinguished_name.push(DnType::CommonName, "Holdfast etcd authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    let mut holder = CertificateParams::new(hosts)?;
    holder.distinguished_name.push(DnType::CommonName, "holdfast");
    holder.extended_key_usages = vec![ServerAuth, ClientAuth];
    let key = KeyPair::generate()?;
    Ok([authority.pem(), holder.signed_by(&key, &authority)?.pem(), key.serialize_pem()])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last reissue was cut off after it had added its authority.
    #[test]
    fn only_the_authority_of_the_present_certificate_outlasts_a_retirement() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [ca, certificate, key] = ["ca", "certificate", "key"].map(|it| folder.path().join(it));
        let access = EtcdAccess { endpoints: vec!["https://a".into()], ca, certificate, key };
        access.issue_certificate(Path::new(""), vec!["a".into()])?;
        access.reissue_certificate()?;
        let authorities = || pem::parse_many(fs::read(&access.ca).unwrap()).unwrap();
        let (present, certificate) = (authorities().remove(0), fs::read(&access.certificate)?);
        access.reissue_certificate()?;
        fs::write(&access.certificate, certificate)?;
        assert_eq!(access.retire_earlier_authorities()?, 2);
        assert_eq!(authorities(), [present]);
        Ok(())
    }

    /// So a kill or a full disk cannot take the earlier authorities.
    #[test]
    fn a_reissue_writes_nothing_in_place() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [ca, certificate, key] = ["ca", "certificate", "key"].map(|it| folder.path().join(it));
        let access = EtcdAccess { endpoints: vec!["https://a".into()], ca, certificate, key };
        access.issue_certificate(Path::new(""), vec!["a".into()])?;
        let (old, before) = (fs::File::open(&access.ca)?, fs::read_to_string(&access.ca)?);
        access.reissue_certificate()?;
        assert_eq!(io::read_to_string(old)?, before);
        assert!(
            fs::read_to_string(&access.ca)?.strip_suffix(&before).is_some_and(|it| !it.is_empty())
        );
        Ok(())
    }
}
