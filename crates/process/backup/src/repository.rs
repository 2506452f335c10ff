//! A folder or a prefix in S3, with blocking calls.
//!
//! Invariant: a file appears whole or not at all, and is durable once the call has returned.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
};
use tokio::runtime::Runtime;
use url::Url;
use walkdir::WalkDir;

use crate::Key;
use crate::envelope::{Fault, LARGEST_FILE};

/// Eight parts at once take this long at about a megabit a second.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Repository {
    url: String,
    store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    key: Option<Key>,
    runtime: Runtime,
}

impl Repository {
    /// `url` is `file:///DIR`, a plain path, or `s3://BUCKET/PREFIX`.
    pub fn open(url: &str, key: Option<Key>) -> Result<Self> {
        let wrong =
            || format!("{url:?} is no place for backups; write file:///DIR or s3://BUCKET/PREFIX");
        let folder = match Url::parse(url) {
            Err(url::ParseError::RelativeUrlWithoutBase) if !url.is_empty() => url.into(),
            Ok(it) if it.query().or(it.fragment()).is_some() => bail!(wrong()),
            Ok(it) if it.scheme() == "file" => it.to_file_path().ok().with_context(wrong)?,
            Ok(it) if it.scheme() == "s3" && it.host_str() == Some(it.authority()) => {
                let prefix = Path::from_url_path(it.path()).with_context(wrong)?;
                return Self::on(url, Arc::new(PrefixStore::new(s3(it.authority())?, prefix)), key);
            }
            _ => bail!(wrong()),
        };
        // The store makes the folder when it first writes, but takes no `..` in its name.
        let folder = std::path::absolute::<PathBuf>(folder)?;
        let known = folder.ancestors().find(|it| it.exists()).with_context(wrong)?;
        let folder = known.canonicalize()?.join(folder.strip_prefix(known)?);
        let prefix = Path::from_absolute_path(&folder).with_context(wrong)?;
        let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
        Ok(Self { folder: Some(folder), ..Self::on(url, Arc::new(store), key)? })
    }

    /// `url` is only for messages.
    pub fn on(url: &str, store: Arc<dyn ObjectStore>, key: Option<Key>) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Self { url: url.trim_end_matches('/').to_owned(), store, folder: None, key, runtime })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Every name under which there may be backups, in order.
    pub fn volumes(&self) -> Result<Vec<String>> {
        let listed = self.runtime.block_on(self.store.list_with_delimiter(None));
        let folders = listed.map_err(|error| self.failed("list", "", error))?.common_prefixes;
        let mut names: Vec<_> =
            folders.iter().filter_map(Path::filename).map(String::from).collect();
        names.sort();
        Ok(names)
    }

    pub(crate) fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    /// The store's errors repeat their causes in their own text.
    fn failed(&self, verb: &str, path: &str, error: Error) -> anyhow::Error {
        anyhow!("cannot {verb} {}/{path}: {error}", self.url)
    }

    pub(crate) fn blame(&self, path: &str, fault: Fault) -> anyhow::Error {
        BadFile { url: format!("{}/{path}", self.url), fault }.into()
    }

    /// Paths and lengths, at any depth.
    pub(crate) fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let files = self.store.list(Some(&Path::parse(folder)?));
        let files = files.map_ok(|file| (file.location.into(), file.size)).try_collect();
        self.runtime.block_on(files).map_err(|error| self.failed("list", folder, error))
    }

    /// Reads all of a file, or a range, and names the file if `parse` finds fault with it.
    pub(crate) fn read<T>(
        &self,
        path: &str,
        range: Option<Range<u64>>,
        parse: impl FnOnce(Bytes) -> Result<T, Fault>,
    ) -> Result<T> {
        let (location, options) = (Path::parse(path)?, GetOptions::new().with_range(range));
        let fetched = self.runtime.block_on(async {
            let file = self.store.get_opts(&location, options).await?;
            if file.meta.size > LARGEST_FILE {
                Ok(Err(Fault::Damaged))
            } else {
                file.bytes().await.map(Ok)
            }
        });
        match fetched {
            Ok(bytes) => bytes.and_then(parse).map_err(|fault| self.blame(path, fault)),
            Err(Error::NotFound { .. }) => Err(self.blame(path, Fault::Missing)),
            // An empty file has no range to give.
            Err(_)
                if self
                    .runtime
                    .block_on(self.store.head(&location))
                    .is_ok_and(|it| it.size == 0) =>
            {
                Err(self.blame(path, Fault::Damaged))
            }
            Err(error) => Err(self.failed("read", path, error)),
        }
    }

    /// For a file whose name fixes its contents.
    pub(crate) fn put(&self, path: &str, contents: PutPayload) -> Result<()> {
        let put = self.runtime.block_on(self.store.put(&Path::parse(path)?, contents));
        put.map(drop).map_err(|error| self.failed("write", path, error))
    }

    /// Says `false`, and changes nothing, if the file exists.
    pub(crate) fn create(&self, path: &str, contents: PutPayload) -> Result<bool> {
        let location = Path::parse(path)?;
        match self.runtime.block_on(self.store.put_opts(
            &location,
            contents,
            PutMode::Create.into(),
        )) {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.failed("write", path, error)),
        }
    }

    pub(crate) fn delete(&self, path: &str) -> Result<()> {
        match self.runtime.block_on(self.store.delete(&Path::parse(path)?)) {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed("delete", path, error)),
        }
    }

    /// What a file system has in a folder and [`Self::list`] does not show: the `NAME#1` files of
    /// writes that were cut off, and folders. Each comes before the folder that it is in.
    pub(crate) fn list_litter(&self, folder: &str, is_own: impl Fn(&str) -> bool) -> Vec<PathBuf> {
        let Some(root) = &self.folder else { return Vec::new() };
        let found = WalkDir::new(root.join(folder)).contents_first(true).into_iter().flatten();
        found
            .filter(|it| it.path().strip_prefix(root).is_ok_and(|it| is_own(&it.to_string_lossy())))
            .filter(|it| it.file_type().is_dir() || it.file_name().to_string_lossy().contains('#'))
            .map(walkdir::DirEntry::into_path)
            .collect()
    }
}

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
            Some(Self { fault: Fault::Missing | Fault::Damaged | Fault::Misplaced, .. })
        )
    }
}

/// Whether a file is at fault, so that trying again would not help.
pub fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<BadFile>()
}

fn s3(bucket: &str) -> Result<impl ObjectStore> {
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, as docs/operating/security.md says"
    )]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if that has been done already.
    provider.install_default().ok();
    let timeout = humantime::format_duration(REQUEST_TIMEOUT).to_string();
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
    // Without keys, the library would spend minutes asking for a cloud's metadata service.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    ensure!(
        keys.iter().all(|key| builder.get_config_value(key).is_some()),
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, and AWS_REGION or \
         AWS_ENDPOINT_URL to say where it is"
    );
    Ok(builder.build()?)
}
