//! A folder or a prefix in S3, with blocking calls.
//!
//! Invariant: a file appears whole or not at all, and is durable once the call has returned.

use std::collections::HashMap;
use std::fmt::Display;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use rustix::io::Errno;
use tokio::runtime::Runtime;

use crate::envelope::{Fault, LARGEST_FILE};
use crate::folder::{Folder, errno_in};
use crate::place::Place;
use crate::{Key, s3};

pub struct Repository {
    url: String,
    store: Arc<dyn ObjectStore>,
    folder: Option<Folder>,
    key: Option<Key>,
    runtime: Runtime,
    /// The highest revision that each volume's catalog has had.
    seen: Mutex<HashMap<String, u64>>,
}

impl Repository {
    /// `url` is `file:///DIR`, a plain path, or `s3://BUCKET/PREFIX`.
    pub fn open(url: &str, key: Option<Key>) -> Result<Self> {
        match Place::parse(url)? {
            Place::S3 { bucket, prefix } => {
                Self::on(url, Arc::new(PrefixStore::new(s3::open(&bucket)?, prefix)), key)
            }
            Place::Folder(path) => {
                let wrong = || format!("{url:?} cannot be a folder for backups");
                let folder = Folder::open(&path).with_context(wrong)?;
                let prefix = Path::from_absolute_path(&folder.root).with_context(wrong)?;
                let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
                Ok(Self { folder: Some(folder), ..Self::on(url, Arc::new(store), key)? })
            }
        }
    }

    /// `url` is only for messages.
    pub fn on(url: &str, store: Arc<dyn ObjectStore>, key: Option<Key>) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let url = url.trim_end_matches('/').to_owned();
        Ok(Self { url, store, folder: None, key, runtime, seen: Mutex::default() })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Every name under which there may be backups, in order.
    pub fn volumes(&self) -> Result<Vec<String>> {
        let mut names = self.call(async {
            let Some(folder) = &self.folder else {
                let listed = self.store.list_with_delimiter(None).await;
                let folders =
                    listed.map_err(|error| self.failed("list", "", error))?.common_prefixes;
                return Ok(folders.iter().filter_map(Path::filename).map(String::from).collect());
            };
            folder.children().map_err(|error| self.failed("list", "", error))
        })??;
        names.sort();
        Ok(names)
    }

    /// Its path, if it is one. That does not depend on what is mounted.
    pub fn folder(&self) -> Option<&std::path::Path> {
        self.folder.as_ref().map(|it| &*it.name)
    }

    /// Whether it is a folder with no trace of a backup, as a bare mount point is.
    pub fn is_a_bare_folder(&self) -> Result<bool> {
        let Some(folder) = &self.folder else { return Ok(false) };
        let has_series = self.call(async { folder.has_series() })?;
        Ok(!has_series.map_err(|error| self.failed("list", "", error))?)
    }

    /// Whether it is a folder in which a backup has been begun under that name.
    pub fn is_begun_in_folder(&self, volume: &str) -> Result<bool> {
        self.call(async { self.folder.as_ref().is_some_and(|it| it.has_series_of(volume)) })
    }

    pub(crate) fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    /// Notes that revision, and gives the highest so far.
    pub(crate) fn see(&self, volume: &str, revision: u64) -> u64 {
        let mut seen = self.seen.lock().expect("no panic under this lock");
        let highest = seen.entry(volume.to_owned()).or_default();
        *highest = revision.max(*highest);
        *highest
    }

    /// Every call goes through here. An answer counts only if it came from the folder that was opened.
    fn call<T>(&self, call: impl Future<Output = T>) -> Result<T> {
        let check = || self.folder.iter().try_for_each(Folder::check_is_in_place);
        check()?;
        let answer = self.runtime.block_on(call);
        check().and(Ok(answer))
    }

    /// The store's errors repeat their causes in their own text.
    fn failed(&self, verb: &str, path: &str, error: impl Display) -> anyhow::Error {
        anyhow!("cannot {verb} {}/{path}: {error}", self.url)
    }

    pub(crate) fn blame(&self, path: &str, fault: Fault) -> anyhow::Error {
        BadFile { url: format!("{}/{path}", self.url), fault }.into()
    }

    /// Paths and lengths, at any depth.
    pub(crate) fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        self.call(async {
            if let Some(root) = &self.folder {
                return root.files(folder).map_err(|error| self.failed("list", folder, error));
            }
            let files = self.store.list(Some(&Path::parse(folder)?));
            let files = files.map_ok(|file| (file.location.into(), file.size)).try_collect();
            files.await.map_err(|error| self.failed("list", folder, error))
        })?
    }

    fn unread(&self, path: &str, error: Error) -> anyhow::Error {
        match (errno_in(&error), error) {
            (_, Error::NotFound { .. }) => self.blame(path, Fault::Missing),
            (Some(errno @ (Errno::IO | Errno::BADMSG | Errno::UCLEAN)), _) => {
                self.blame(path, Fault::Unreadable(errno))
            }
            (_, error) => self.failed("read", path, error),
        }
    }

    fn unwritten(&self, path: &str, error: Error) -> anyhow::Error {
        let is_full = matches!(errno_in(&error), Some(Errno::NOSPC | Errno::DQUOT));
        let error = self.failed("write", path, error);
        if is_full { NoRoom(error).into() } else { error }
    }

    fn length_of(&self, path: &str) -> Result<u64> {
        let file = self.call(self.store.head(&Path::parse(path)?))?;
        file.map(|it| it.size).map_err(|error| self.unread(path, error))
    }

    /// Only "not found" is a no.
    pub(crate) fn has(&self, path: &str) -> Result<bool> {
        match self.length_of(path) {
            Err(error) if BadFile::is_missing(&error) => Ok(false),
            length => length.and(Ok(true)),
        }
    }

    pub(crate) fn expect(&self, path: &str, bytes: u64) -> Result<()> {
        if self.length_of(path)? == bytes { Ok(()) } else { Err(self.blame(path, Fault::Damaged)) }
    }

    /// Reads all of a file, or a range, and names the file if `parse` finds fault with it.
    pub(crate) fn read<T>(
        &self,
        path: &str,
        range: Option<Range<u64>>,
        parse: impl FnOnce(Bytes) -> Result<T, Fault>,
    ) -> Result<T> {
        let (location, options) = (Path::parse(path)?, GetOptions::new().with_range(range));
        let fetched = self.call(async {
            let file = self.store.get_opts(&location, options).await?;
            if file.meta.size > LARGEST_FILE {
                Ok(Err(Fault::Damaged))
            } else {
                file.bytes().await.map(Ok)
            }
        })?;
        match fetched {
            Ok(bytes) => bytes.and_then(parse).map_err(|fault| self.blame(path, fault)),
            // An empty file has no range to give.
            Err(_) if matches!(self.length_of(path), Ok(0)) => {
                Err(self.blame(path, Fault::Damaged))
            }
            Err(error) => Err(self.unread(path, error)),
        }
    }

    /// For a file whose name fixes its contents.
    pub(crate) fn put(&self, path: &str, contents: PutPayload) -> Result<()> {
        let put = self.call(self.store.put(&Path::parse(path)?, contents))?;
        put.map(drop).map_err(|error| self.unwritten(path, error))
    }

    /// Says `false`, and changes nothing, if the file exists.
    pub(crate) fn create(&self, path: &str, contents: PutPayload) -> Result<bool> {
        let location = Path::parse(path)?;
        match self.call(self.store.put_opts(&location, contents, PutMode::Create.into()))? {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.unwritten(path, error)),
        }
    }

    pub(crate) fn delete(&self, path: &str) -> Result<()> {
        match self.call(self.store.delete(&Path::parse(path)?))? {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed("delete", path, error)),
        }
    }

    /// What a file system has in a folder and [`Self::list`] does not show: the `NAME#1` files of
    /// writes that were cut off, and folders. Each comes before the folder that it is in.
    pub(crate) fn list_litter(&self, folder: &str, is_own: impl Fn(&str) -> bool) -> Vec<PathBuf> {
        self.folder.as_ref().map(|it| it.litter(folder, is_own)).unwrap_or_default()
    }
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct NoRoom(anyhow::Error);

#[derive(Debug, thiserror::Error)]
#[error("{url} {fault}")]
pub(crate) struct BadFile {
    url: String,
    fault: Fault,
}

impl BadFile {
    pub fn is_missing(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Self { fault: Fault::Missing, .. }))
    }

    /// As opposed to a store that does not answer, or a file that is sound and not for us to read.
    pub fn is_loss(error: &anyhow::Error) -> bool {
        matches!(
            error.downcast_ref(),
            Some(Self {
                fault: Fault::Missing | Fault::Damaged | Fault::Unreadable(_) | Fault::Misplaced,
                ..
            })
        )
    }
}

/// Whether a file is at fault, so that trying again would not help.
pub fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<BadFile>()
}
