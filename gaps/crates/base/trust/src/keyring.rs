//! A process's [`Trust`], kept in step with its credential's file and with the managers.
//!
//! Invariant: revocations only accumulate, on disk too, so neither a restart nor an old etcd brings
//! a credential back. Threads that carry I/O never wait for a file here.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{fs, io};

use crate::clock::{self, Memory};
use crate::{Certificate, Credential, Error, Serial, Trust, write_private};

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Keyring {
    trust: Mutex<Arc<Trust>>,
    changes: AtomicU64,
    credential_file: PathBuf,
    revoked_file: PathBuf,
    clock_file: PathBuf,
    keeper: OnceLock<Thread>,
}

impl Keyring {
    /// `state` is the directory that remembers revocations, and the date.
    pub fn open(credential_file: &Path, state: &Path) -> Result<Arc<Self>, Error> {
        let own = Credential::load(credential_file)?;
        let revoked_file = state.join(format!("{}.revoked", own.certificate.identity));
        let revoked = read_revoked(&revoked_file)?;
        // From now on a jump in the time of day is noticed.
        let clock_file = revoked_file.with_extension("clock");
        save_clock(
            &clock_file,
            &mut fs::read_to_string(&clock_file).ok().and_then(|it| Memory::parse(&it)),
        );
        Ok(Arc::new(Self {
            clock_file,
            trust: Mutex::new(Arc::new(Trust { own, revoked })),
            changes: AtomicU64::new(0),
            credential_file: credential_file.into(),
            revoked_file,
            keeper: OnceLock::new(),
        }))
    }

    pub fn trust(&self) -> Arc<Trust> {
        self.lock().clone()
    }

    pub fn certificate(&self) -> Certificate {
        self.trust().own.certificate.clone()
    }

    /// Rises whenever [`Self::trust`] has changed. It costs no lock.
    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::Acquire)
    }

    pub fn revoke(&self, serials: impl IntoIterator<Item = Serial>) {
        let mut trust = self.lock();
        let mut news: BTreeSet<_> =
            serials.into_iter().filter(|it| !trust.revoked.contains(it)).collect();
        if !news.is_empty() {
            news.extend(&trust.revoked);
            *trust = Arc::new(Trust { own: trust.own.clone(), revoked: news });
            self.changes.fetch_add(1, Ordering::Release);
            self.keeper.get().inspect(|keeper| keeper.unpark());
        }
    }

    pub fn save_revoked(&self) -> Result<usize, Error> {
        let revoked = &self.trust().revoked;
        let text: String = revoked.iter().map(|serial| format!("{serial}\n")).collect();
        write_private(&self.revoked_file, &text).map(|()| revoked.len())
    }

    /// Starts the thread that follows the credential's file and saves revocations.
    pub fn keep(self: &Arc<Self>) -> Result<(), Error> {
        // A folder that will never do must show now, not on the day. A full disk must not stop a start.
        let mut saved = match self.revoked_file.exists() {
            true => self.trust().revoked.len(),
            false => match self.save_revoked() {
                Err(Error::File { cause, .. }) if cause.kind() == io::ErrorKind::StorageFull => 0,
                outcome => outcome?,
            },
        };
        let (keyring, mut complaint, mut seen) = (Arc::downgrade(self), None, Vec::new());
        let mut date = Some(clock::remember(None));
        let keep = move || {
            while let Some(keyring) = keyring.upgrade() {
                save_clock(&keyring.clock_file, &mut date);
                let mut outcome = keyring.reload(&mut seen);
                if keyring.trust().revoked.len() > saved {
                    outcome = keyring.save_revoked().map(|count| saved = count).and(outcome);
                }
                let trouble = outcome.err().map(|error| error.to_string());
                if let Some(trouble) = trouble.as_ref().filter(|_| trouble != complaint) {
                    tracing::warn!("{trouble}");
                }
                complaint = trouble;
                drop(keyring);
                thread::park_timeout(LOOK_EVERY);
            }
        };
        let spawned = thread::Builder::new().name("keyring".into()).spawn(keep);
        let thread = spawned.map_err(Error::at(&self.credential_file))?.thread().clone();
        self.keeper.get_or_init(|| thread);
        Ok(())
    }

    /// A file that would lock the process out is ignored, and the old credential stays in use.
    fn reload(&self, seen: &mut Vec<u8>) -> Result<(), Error> {
        let path = &self.credential_file;
        let text = fs::read(path).map_err(Error::at(path))?;
        if text == *seen {
            return Ok(());
        }
        let (own, old) = (Credential::load(path)?, self.trust());
        if own.certificate != old.own.certificate {
            // The old authority tells whether it is of this cluster, even if that one has been revoked since.
            let as_at_first = Trust { own: old.own.clone(), revoked: BTreeSet::new() };
            let afterwards = Trust { own: own.clone(), revoked: old.revoked.clone() };
            let judged = (as_at_first.judge(&own.signer.cert))
                .and_then(|_| afterwards.judge(&own.signer.cert))
                .map_err(|why| Error::invalid(path, why))?;
            if judged.identity != old.own.certificate.identity {
                return Err(Error::invalid(path, format!("it is {}'s", judged.identity)));
            }
            let mut trust = self.lock();
            *trust = Arc::new(Trust { own, revoked: trust.revoked.clone() });
            self.changes.fetch_add(1, Ordering::Release);
            drop(trust);
            tracing::info!(serial = %judged.serial, "now using a new credential");
        }
        *seen = text;
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Arc<Trust>> {
        self.trust.lock().expect("no panic under this lock")
    }
}

/// A user who cannot write there has only the machine's clock to go by at the next start.
fn save_clock(path: &Path, saved: &mut Option<Memory>) {
    let memory = clock::remember(*saved);
    if saved.replace(memory) != Some(memory) {
        write_private(path, &memory.text()).ok();
    }
}

fn read_revoked(path: &Path) -> Result<BTreeSet<Serial>, Error> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    let damaged = |_| Error::invalid(path, "it is damaged; delete it while a manager is running");
    match fs::read_to_string(path) {
        Ok(text) => text.lines().map(|line| line.parse().map_err(damaged)).collect(),
        // An operator's command cannot see into a daemon's directory. A daemon fails in `keep`.
        Err(error) if error.kind() == NotFound => Ok(BTreeSet::new()),
        Err(error) if error.kind() == PermissionDenied && !path.exists() => Ok(BTreeSet::new()),
        Err(error) => Err(Error::at(path)(error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Terms};

    #[test]
    fn a_new_credential_is_taken_up_even_after_the_old_authority_has_been_revoked() {
        let [ours, theirs, state] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let file = state.path().join("manager-0.pem");
        let issue = |by: &Authority| {
            let credential = by.issue(&"manager-0".parse().unwrap(), &Terms::default()).unwrap();
            credential.save(&file).unwrap();
            credential
        };
        let first = Authority::create(ours.path()).unwrap();
        let (spare, _) = (issue(&first), issue(&first));
        let keyring = Keyring::open(&file, state.path()).unwrap();
        let reload = || keyring.reload(&mut Vec::new());
        let second = first.rotate().unwrap();
        keyring.revoke(second.predecessors());

        spare.save(&file).unwrap();
        assert!(reload().is_err(), "its authority has been revoked");
        issue(&Authority::create(theirs.path()).unwrap());
        assert!(reload().is_err(), "it is another cluster's");
        let new = issue(&second);
        reload().unwrap();
        assert!(keyring.certificate() == new.certificate);
    }
}
