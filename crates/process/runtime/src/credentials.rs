//! Where a cluster's credentials lie, and which one a process or a command uses.
//!
//! Invariant: a process runs only under the credential with its own role and name.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fs, io};

use holdfast_map::PermitKey;
use holdfast_trust::{Authority, Certificate, Error, Identity, Keyring, Role, Serial, Terms};

use crate::ClusterFile;
use crate::machine_watch::MachineWatch;

const FIRST_ADMIN: &str = "root";
const CHOSEN: &str = "HOLDFAST_CREDENTIAL";

/// A manager's or a server's key to the permits, which follows its credential and the revocations.
pub(crate) struct PermitKeyWatch {
    keyring: Arc<Keyring>,
    changes_seen: u64,
}

impl PermitKeyWatch {
    pub fn new(keyring: &Arc<Keyring>) -> Self {
        Self { keyring: keyring.clone(), changes_seen: keyring.changes() }
    }

    pub fn key(&self) -> PermitKey {
        let trust = self.keyring.trust();
        let numbers = |serials: Vec<Serial>| serials.iter().map(|it| it.0).collect();
        let editions = trust.own.permit_keys().map(|(key, serials)| (key, numbers(serials)));
        let mut key = PermitKey::of_editions(editions);
        key.retire(|serial| trust.revoked.contains(&Serial(serial)));
        key
    }

    /// Costs no lock unless the keyring has changed.
    pub fn poll(&mut self) -> Option<PermitKey> {
        let changes = self.keyring.changes();
        (std::mem::replace(&mut self.changes_seen, changes) != changes).then(|| self.key())
    }
}

impl ClusterFile {
    pub fn authority(&self) -> Result<Authority, Error> {
        Authority::open(&self.authority_folder())
    }

    fn authority_folder(&self) -> PathBuf {
        self.folder.join("authority")
    }

    /// An NBD client's is a directory.
    pub fn credential_path(&self, identity: &Identity) -> PathBuf {
        let extension = if identity.role.is_for_nbd() { "" } else { ".pem" };
        self.folder.join(format!("credentials/{identity}{extension}"))
    }

    /// For what a process must remember.
    pub(crate) fn state_folder(&self) -> PathBuf {
        let given = env::var_os("STATE_DIRECTORY").and_then(|it| env::split_paths(&it).next());
        given.unwrap_or_else(|| self.folder.join("state"))
    }

    /// Makes the authority, and the credentials of the managers and the first administrator.
    pub fn found_authority(&self) -> Result<(), Error> {
        let authority = Authority::create(&self.authority_folder())?;
        let managers = (0..self.managers.len()).map(|index| (Role::Manager, index.to_string()));
        managers.chain([(Role::Admin, FIRST_ADMIN.to_owned())]).try_for_each(|(role, name)| {
            let identity = Identity::new(role, &name).map_err(Error::Name)?;
            self.issue(&authority, &identity, Terms::default()).map(drop)
        })
    }

    /// Writes a credential to its place, replacing any that is there.
    pub fn issue(
        &self,
        authority: &Authority,
        identity: &Identity,
        mut terms: Terms,
    ) -> Result<Certificate, Error> {
        let own = identity.name().parse().ok().and_then(|index: usize| self.managers.get(index));
        terms.hosts.extend(match identity.role {
            Role::Manager => own.map(|it| it.http.ip().to_string()).into_iter().collect(),
            Role::Hypervisor => {
                [identity.name(), "localhost", "127.0.0.1"].map(String::from).into()
            }
            _ => Vec::new(),
        });
        terms.hosts.sort();
        terms.hosts.dedup();
        let (credential, path) =
            (authority.issue(identity, &terms)?, self.credential_path(identity));
        match identity.role {
            role if role.is_for_nbd() => credential.save_for_nbd(&path)?,
            _ => credential.save(&path)?,
        }
        Ok(credential.certificate)
    }

    /// For a long-running process. It follows its credential and the cluster file from now on.
    pub fn keyring(&self, role: Role, name: &str) -> Result<Arc<Keyring>, Error> {
        let identity = Identity::new(role, name).map_err(Error::Name)?;
        let path = self.credential_path(&identity);
        if !path.exists() && Authority::is_in(&self.authority_folder()) {
            self.issue(&self.authority()?, &identity, Terms::default())?;
        }
        let keyring = Keyring::open(&path, &self.state_folder())?;
        let found = keyring.certificate();
        if found.identity != identity {
            return Err(Error::Invalid { path, reason: format!("it is {}'s", found.identity) });
        }
        if found.has_expired() {
            tracing::error!("{} has expired; see `holdfast credential rotate`", path.display());
        }
        if let Err(error) = MachineWatch::start(self) {
            tracing::error!("changes to the cluster file will need a restart: {error}");
        }
        keyring.keep().map(|()| keyring)
    }

    /// For a command: the credential that was chosen, or the strongest that this user can read.
    pub fn operators_keyring(&self) -> Result<Arc<Keyring>, Error> {
        let folder = self.folder.join("credentials");
        let rank = |path: PathBuf| {
            let identity: Identity =
                path.file_name()?.to_str()?.strip_suffix(".pem")?.parse().ok()?;
            // Where credentials are issued, the others' lie beside one's own.
            let is_anothers =
                ![self.gateway.as_deref(), Some(FIRST_ADMIN)].contains(&Some(identity.name()));
            let is_usable = matches!(
                identity.role,
                Role::Admin | Role::ReadOnly | Role::Hypervisor | Role::Project
            );
            (is_usable && fs::File::open(&path).is_ok()).then_some((
                identity.role,
                is_anothers,
                path,
            ))
        };
        let strongest = || {
            let files = fs::read_dir(&folder).into_iter().flatten().flatten();
            files.filter_map(|file| rank(file.path())).min().map(|(.., path)| path)
        };
        let path = env::var_os(CHOSEN).map(PathBuf::from).or_else(strongest).ok_or_else(|| {
            let cause = io::Error::other(format!("this user has none, and {CHOSEN} is not set"));
            Error::NoCredential { path: folder.join("admin-NAME.pem"), cause }
        })?;
        Keyring::open(&path, &self.state_folder())
    }
}
