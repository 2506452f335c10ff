//! Files that hold secrets.
//!
//! Invariant: only the owner can read one, nobody sees half of one, and no error quotes one.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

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
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    let write = || {
        let folder = std::path::absolute(path)?.with_file_name("");
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let partial = folder.join(format!(".partial-{:x}", rand::random::<u64>()));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&partial)?;
        let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
        written
            .and_then(|()| fs::rename(&partial, path))
            .inspect_err(|_| drop(fs::remove_file(&partial)))?;
        File::open(folder)?.sync_all()
    };
    write().map_err(Error::at(path))
}
