//! The one file that every process and command of a cluster shares.
//!
//! Invariant: it holds secrets, so only its owner can read it, and neither logs nor errors quote it.
//! The cluster's id is made from its checksum key, so peers that agree on the id have the same key.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use holdfast_block::{ChecksumKey, ClusterId};
use holdfast_format::{Format, Release};
use holdfast_map::ManagerId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Encryption;
use crate::machine_watch::MachineWatch;

/// Where `scripts/up` keeps its cluster, from the top of the clone.
const CLONE_CLUSTER: &str = ".local/cluster/cluster.toml";
const INSTALLED_CLUSTER: &str = "/etc/holdfast/cluster.toml";
const FORMAT: Format = Format::new("cluster-file", &[(1, Release::ONE)]);

/// It is read before the rest, which another release may have changed.
#[derive(Deserialize)]
struct Versioned {
    format: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct ClusterFile {
    /// Release 1 wrote none, and nor did the builds before it.
    pub format: Option<u32>,
    #[serde(with = "hex_id")]
    pub id: ClusterId,
    /// The name of this machine's gateway.
    pub gateway: Option<String>,
    // `Encryption` says what `always` and `never` gain and when to choose them, from
    // journal/trusting-no-hypervisor.md.
    #[serde(default)]
    pub encryption: Encryption,
    /// A manager's id is its position here.
    pub managers: Vec<ManagerAddress>,
    pub etcd: EtcdAccess,
    pub secrets: Secrets,
    /// Where it lies, and the credentials beside it.
    #[serde(skip)]
    pub folder: PathBuf,
    /// What has changed in it since, if this is a long-running process.
    #[serde(skip)]
    pub watch: Arc<MachineWatch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerAddress {
    pub wire: SocketAddr,
    pub http: SocketAddr,
}

/// The files are PEM, and only managers' machines have them. In the file, paths may be relative
/// to it; once it is loaded they are absolute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdAccess {
    /// Such as `https://10.0.0.1:2379`.
    pub endpoints: Vec<String>,
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Secrets {
    /// Keys the checksums on the drives, which cannot be read without it.
    #[serde(with = "hex")]
    pub checksum: [u8; 32],
}

impl Secrets {
    fn cluster_id(&self) -> ClusterId {
        let digest =
            Sha256::new().chain_update("cluster id ").chain_update(self.checksum).finalize();
        ClusterId(u64::from_be_bytes(*digest.first_chunk().expect("SHA-256 is longer")))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error(
        "no cluster is named; pass --cluster FILE, set HOLDFAST_CLUSTER, or start one with \
         scripts/up"
    )]
    Unnamed,
    #[error("cannot read the cluster file {path}: {cause}; check --cluster and HOLDFAST_CLUSTER")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("the cluster file {path} is not valid: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("cannot write the cluster file {path}: {cause}")]
    Unwritable { path: PathBuf, cause: io::Error },
}

impl ClusterFile {
    /// A new cluster, whose files are to go in `folder`.
    pub fn generate(
        folder: &Path,
        managers: Vec<ManagerAddress>,
        etcd_endpoints: Vec<String>,
    ) -> Self {
        let [ca, certificate, key] =
            ["ca.pem", "certificate.pem", "key.pem"].map(|name| Path::new("etcd-tls").join(name));
        let etcd = EtcdAccess { endpoints: etcd_endpoints, ca, certificate, key };
        let secrets = Secrets { checksum: rand::random() };
        let (encryption, folder) = (Encryption::default(), folder.into());
        Self {
            format: Some(FORMAT.newest().into()),
            id: secrets.cluster_id(),
            gateway: None,
            encryption,
            managers,
            etcd,
            secrets,
            folder,
            watch: Arc::default(),
        }
    }

    pub fn find(named: Option<&Path>) -> Result<Self, ClusterFileError> {
        Self::load(&Self::locate(named)?)
    }

    /// The file that was named; else that of `scripts/up` in the clone that holds the working
    /// directory or the program; else the machine's own.
    pub fn locate(named: Option<&Path>) -> Result<PathBuf, ClusterFileError> {
        if let Some(path) = named {
            return Ok(path.into());
        }
        let starts = [std::env::current_dir(), std::env::current_exe()];
        let user = rustix::process::geteuid().as_raw();
        let in_clone = starts.iter().flatten().find_map(|start| Self::in_clone(start, user));
        let installed = || Some(PathBuf::from(INSTALLED_CLUSTER)).filter(|path| path.exists());
        in_clone.or_else(installed).ok_or(ClusterFileError::Unnamed)
    }

    /// Another user could have planted one in a parent folder, to have commands go to his cluster.
    /// So the file, and the folders that lead to it from there, must be this user's or root's.
    fn in_clone(start: &Path, user: u32) -> Option<PathBuf> {
        let is_trusted =
            |path: &Path| fs::symlink_metadata(path).is_ok_and(|it| [user, 0].contains(&it.uid()));
        let depth = Path::new(CLONE_CLUSTER).components().count();
        let mut paths = start.ancestors().map(|folder| folder.join(CLONE_CLUSTER));
        paths.find(|path| path.ancestors().take(depth).all(is_trusted))
    }

    pub fn load(path: &Path) -> Result<Self, ClusterFileError> {
        let unreadable = |cause| ClusterFileError::Unreadable { path: path.into(), cause };
        let text = fs::read_to_string(path).map_err(unreadable)?;
        let mut file = Self::parse(&text)
            .map_err(|reason| ClusterFileError::Invalid { path: path.into(), reason })?;
        let absolute = std::path::absolute(path).map_err(unreadable)?;
        let folder = absolute.with_file_name("");
        for pem in [&mut file.etcd.ca, &mut file.etcd.certificate, &mut file.etcd.key] {
            *pem = folder.join(&pem);
        }
        Ok(Self { folder, watch: MachineWatch::of(absolute), ..file })
    }

    fn parse(text: &str) -> Result<Self, String> {
        let located = |error: toml::de::Error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            format!("line {}: {}", before.matches('\n').count() + 1, error.message())
        };
        if let Versioned { format: Some(version) } = toml::from_str(text).map_err(located)? {
            FORMAT.release_of(version).map_err(|unknown| unknown.to_string())?;
        }
        let file: Self = toml::from_str(text).map_err(located)?;
        if !(1..=usize::from(u16::MAX)).contains(&file.managers.len()) {
            return Err("it must list at least one manager".into());
        } else if file.id != file.secrets.cluster_id() && file.format.is_none() {
            return Err("a build older than release 1 seems to have made it. Run that build, export the \
                volumes, and import them into a new cluster. Otherwise its id or its checksum key is \
                mistyped; copy both from a machine that works".into());
        } else if file.id != file.secrets.cluster_id() {
            return Err("its id and its checksum key do not belong together; copy both from a machine that works".into());
        }
        Ok(file)
    }

    /// Writes it durably. An existing file is never replaced: its checksum key may be the only one.
    pub fn create(&self, path: &Path) -> Result<(), ClusterFileError> {
        let text = toml::to_string(self).expect("a cluster file is plain TOML");
        let text = format!("# Keep this secret, and keep a copy: the drives need its key.\n{text}");
        holdfast_trust::create_private(path, &text)
            .map_err(|cause| ClusterFileError::Unwritable { path: path.into(), cause })
    }

    pub fn checksum_key(&self) -> ChecksumKey {
        ChecksumKey::new(self.secrets.checksum)
    }

    pub fn manager_ids(&self) -> Vec<ManagerId> {
        (0..).map(ManagerId).take(self.managers.len()).collect()
    }
}

/// TOML's integers are signed, and logs show the id in hexadecimal.
mod hex_id {
    use holdfast_block::ClusterId;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &ClusterId, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(id.0.to_be_bytes(), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterId, D::Error> {
        hex::deserialize(deserializer).map(u64::from_be_bytes).map(ClusterId)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn example() -> ClusterFile {
        let address = "127.0.0.1:1".parse().unwrap();
        let managers = vec![ManagerAddress { wire: address, http: address }];
        ClusterFile::generate(Path::new(""), managers, Vec::new())
    }

    #[test]
    fn it_is_private_and_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let (path, first) = (dir.path().join("cluster.toml"), example());
        first.create(&path).unwrap();
        assert!(example().create(&path).is_err());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded = ClusterFile::load(&path).unwrap();
        assert_eq!((loaded.id, loaded.checksum_key()), (first.id, first.checksum_key()));
    }

    #[test]
    fn one_that_another_user_has_planted_is_not_found() {
        let dir = tempfile::tempdir().unwrap();
        let (path, start) = (dir.path().join(CLONE_CLUSTER), dir.path().join("some/where"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "").unwrap();
        // Root's own are trusted by everyone.
        std::os::unix::fs::chown(&path, Some(65_534), None).ok();
        let owner = fs::metadata(&path).unwrap().uid();
        assert_eq!(ClusterFile::in_clone(&start, owner).as_ref(), Some(&path));
        assert!(owner == 0 || ClusterFile::in_clone(&start, owner + 1).as_ref() != Some(&path));
    }

    #[test]
    fn a_mistyped_checksum_key_is_refused() {
        let mut file = example();
        file.secrets.checksum[31] ^= 1;
        let complaint = ClusterFile::parse(&toml::to_string(&file).unwrap()).err().unwrap();
        assert!(complaint.contains("do not belong together"), "{complaint}");
    }

    #[test]
    fn another_release_is_not_taken_for_damage() {
        let parse = |file, more: &str| {
            ClusterFile::parse(&(more.to_owned() + &toml::to_string(&file).unwrap()))
        };
        let of_release_1 = ClusterFile { format: None, ..example() };
        assert!(parse(of_release_1.clone(), "").is_ok());
        let newer = parse(of_release_1.clone(), "format = 2\nnovelty = true\n").err().unwrap();
        assert!(newer.contains("a newer release") && newer.contains("Upgrade"), "{newer}");
        let older = parse(ClusterFile { id: ClusterId(1), ..of_release_1 }, "").err().unwrap();
        assert!(older.contains("older than release 1"), "{older}");
    }

    #[test]
    fn mistakes_are_named_without_quoting_secrets() {
        let file = example();
        let text = toml::to_string(&file).unwrap();
        let secret = hex::encode(file.secrets.checksum);
        let complaint = |text: String| ClusterFile::parse(&text).err().unwrap();
        assert!(
            complaint(format!("gatway = 1\n{text}")).contains("line 1: unknown field `gatway`")
        );
        assert!(!complaint(text.replace(&secret, &secret[2..])).contains(&secret[2..]));
    }
}
