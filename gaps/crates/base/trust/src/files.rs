//! Files that hold secrets.
//!
//! Invariant: only the owner can read one, nobody sees half of one, and no error quotes one.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, PersistError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "cannot read the credential {path}: {cause}; make it with `holdfast credential issue`, and \
         copy it there"
    )]
    NoCredential { path: PathBuf, cause: io::Error },
    #[error(
        "{0} holds no authority; run this on the machine that has the output of `holdfast init`"
    )]
    NoAuthority(PathBuf),
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("{path} cannot be used: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("{0}")]
    Name(String),
    #[error("cannot make a certificate: {0}")]
    Signing(#[from] rcgen::Error),
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }

    pub(crate) fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.into(), reason: reason.to_string() }
    }
}

/// Makes or replaces the file durably.
pub fn write_private(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> Result<(), Error> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder_of(path)?)?;
        write_whole(path, contents.as_ref(), |file| file.persist(path))
    };
    write().map_err(Error::at(path))
}

/// Likewise, but its folder must exist, and the file must not.
pub fn create_private(path: &Path, text: &str) -> io::Result<()> {
    write_whole(path, text.as_bytes(), |file| file.persist_noclobber(path))
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}

fn write_whole(
    path: &Path,
    contents: &[u8],
    name: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let folder = folder_of(path)?;
    let mut file = NamedTempFile::with_prefix_in(".partial-", &folder)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    name(file)?;
    File::open(folder)?.sync_all()
}
