//! Which release each version of a format belongs to.
//!
//! Invariant: a version that this build does not know is an error of its own. No caller may take it
//! for damage or for absence, since both of those get overwritten.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Garbled, Release, TooNew};

/// Something that is stored with a version, and every version that this build reads.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    name: &'static str,
    versions: &'static [(u8, Release)],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownVersion {
    format: &'static str,
    pub found: u32,
    /// The first and the last that this build reads.
    known: (u8, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error(transparent)]
    Version(#[from] UnknownVersion),
    #[error("it is damaged")]
    Garbled,
}

impl Format {
    /// Each version with the release that brought it, in order and from release 1. A release that
    /// has no row keeps the version, and the shapes, of the one before.
    pub const fn new(name: &'static str, versions: &'static [(u8, Release)]) -> Self {
        assert!(versions[0].1.number() == 1, "every format is read as release 1 wrote it");
        Self::introduced_later(name, versions)
    }

    /// Likewise, for something that release 1 did not store. No release before its first can write it.
    pub const fn introduced_later(name: &'static str, versions: &'static [(u8, Release)]) -> Self {
        let mut row = 1;
        while row < versions.len() {
            let (before, this) = (versions[row - 1], versions[row]);
            assert!(before.0 + 1 == this.0 && before.1.number() < this.1.number());
            row += 1;
        }
        Self { name, versions }
    }

    const fn row(&self, release: Release) -> (u8, Release) {
        let mut row = self.versions.len() - 1;
        while self.versions[row].1.number() > release.number() {
            row -= 1;
        }
        self.versions[row]
    }

    /// The one that this release writes.
    pub const fn version(&self, release: Release) -> u8 {
        self.row(release).0
    }

    /// The release whose shapes this one writes.
    pub const fn shapes(&self, release: Release) -> Release {
        self.row(release).1
    }

    pub const fn newest(&self) -> u8 {
        self.version(Release::LATEST)
    }

    /// The release whose shapes this version has.
    pub fn release_of(&self, found: u32) -> Result<Release, UnknownVersion> {
        let row = self.versions.iter().find(|row| u32::from(row.0) == found);
        let known = (self.versions[0].0, self.newest());
        row.map(|row| row.1).ok_or(UnknownVersion { format: self.name, found, known })
    }

    /// One byte of version, then the value.
    pub fn encode<T: Serialize + ?Sized>(
        &self,
        release: Release,
        value: &T,
    ) -> Result<Vec<u8>, TooNew> {
        let (version, release) = self.row(release);
        release.extend(vec![version], value)
    }

    /// Reads only the version of what [`Self::encode`] made.
    pub fn check(&self, bytes: &[u8]) -> Result<(), UnknownVersion> {
        bytes.first().map_or(Ok(()), |&version| self.release_of(version.into()).map(drop))
    }

    /// The bytes must be one value and no more.
    pub fn decode<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T, Unreadable> {
        let (release, body) = self.split(bytes)?;
        Ok(release.decode(body)?)
    }

    /// Whatever follows the value is ignored.
    pub fn decode_padded<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T, Unreadable> {
        let (release, body) = self.split(bytes)?;
        Ok(release.take(body)?.0)
    }

    fn split<'a>(&self, bytes: &'a [u8]) -> Result<(Release, &'a [u8]), Unreadable> {
        let (&version, body) = bytes.split_first().ok_or(Garbled)?;
        Ok((self.release_of(version.into())?, body))
    }
}

impl From<Garbled> for Unreadable {
    fn from(Garbled: Garbled) -> Self {
        Self::Garbled
    }
}

impl UnknownVersion {
    pub fn is_newer(&self) -> bool {
        self.found > self.known.1.into()
    }

    /// What is wrong. The error's text is this and the remedy.
    pub fn cause(&self) -> String {
        let Self { format, found, known: (first, last) } = self;
        match self.is_newer() {
            true => format!(
                "a newer release of Holdfast wrote it ({format} format {found}; this program reads up to {last})"
            ),
            false => format!(
                "a build older than release 1 wrote it ({format} format {found}; this program reads from {first})"
            ),
        }
    }

    pub fn remedy(&self) -> &'static str {
        match self.is_newer() {
            true => "Upgrade this program.",
            false => {
                "Run the build that wrote it, export the volumes, and import them into a new cluster."
            }
        }
    }
}

impl fmt::Display for UnknownVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}. {}", self.cause(), self.remedy())
    }
}

impl std::error::Error for UnknownVersion {}
