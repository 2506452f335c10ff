//! Histories on disk: a line naming the format, a checksum, then the histories in postcard.
//!
//! Invariant: what `load` returns is what `save` was given, and is safe to judge.

use std::path::{Path, PathBuf};
use std::{fs, io};

use holdfast_checker::{History, Limits, Verdict};
use twox_hash::XxHash3_64;

const MAGIC: &[u8] = b"holdfast history 1\n";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} is damaged, or is not a history that this version of `holdfast verify` recorded")]
    Unreadable(PathBuf),
}

pub fn save(path: &Path, histories: &[History]) -> Result<(), Error> {
    let body = postcard::to_stdvec(histories).expect("a history always serialises");
    let checksum = XxHash3_64::oneshot(&body).to_le_bytes();
    fs::write(path, [MAGIC, &checksum, &body].concat())
        .map_err(|cause| Error::Io { path: path.into(), cause })
}

pub fn load(path: &Path) -> Result<Vec<History>, Error> {
    let bytes = fs::read(path).map_err(|cause| Error::Io { path: path.into(), cause })?;
    (bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .filter(|(checksum, body)| u64::from_le_bytes(**checksum) == XxHash3_64::oneshot(body))
        .and_then(|(_, body)| postcard::from_bytes::<Vec<History>>(body).ok())
        .filter(|histories| histories.iter().all(History::is_well_formed))
        .ok_or_else(|| Error::Unreadable(path.into()))
}

/// One verdict on all the volumes.
pub fn judge(histories: &[History], limits: &Limits) -> Verdict {
    let mut verdict = Verdict::default();
    for history in histories {
        verdict.merge(holdfast_checker::judge(history, limits));
    }
    verdict
}
