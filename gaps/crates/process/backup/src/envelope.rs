//! What surrounds everything that is stored: a version, compression, encryption and a digest.
//!
//! Invariant: the digest is checked before the version, so damage is never blamed on a newer release.
//! Every later version must therefore keep both where they are.

use bytes::{Bytes, BytesMut};
use holdfast_format::{Format, Release, UnknownVersion};
use lz4_flex::block::{compress_into, decompress, get_maximum_output_size};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_128;

use crate::Key;

pub const FORMAT: Format = Format::introduced_later("backup", &[(1, Release::TWO)]);

const MAGIC: [u8; 4] = *b"HFBK";
/// The magic, the version, whether it is encrypted, and the length of the content.
const HEADER_BYTES: usize = 10;
/// LZ4 can do no better.
const BEST_RATIO: usize = 255;
/// The manifest of a full volume of 16 TiB is about half of this.
const LARGEST_CONTENT: usize = 256 << 20;
pub const LARGEST_FILE: u64 = 2 * LARGEST_CONTENT as u64;

pub type Digest = [u8; 16];

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Fault {
    #[error("is missing")]
    Missing,
    #[error("is damaged or cut short")]
    Damaged,
    #[error("is damaged, and its file system cannot read it: {0}")]
    Unreadable(rustix::io::Errno),
    #[error("was written under another name; give it and its folder their old names back")]
    Misplaced,
    #[error("cannot be read: {0}")]
    Version(UnknownVersion),
    #[error("is encrypted; give its key with --key-file")]
    NeedsKey,
    #[error("was encrypted with another key")]
    WrongKey,
    /// Otherwise whoever can write to the store could make up a backup.
    #[error(
        "is not encrypted, but a key was given; leave the key out, or use another folder or prefix"
    )]
    NotEncrypted,
}

pub fn digest_of(sealed: &[u8]) -> Digest {
    sealed.last_chunk().copied().unwrap_or_default()
}

pub fn seal(key: Option<&Key>, content: &[u8]) -> Vec<u8> {
    assert!(content.len() <= LARGEST_CONTENT, "it could not be read back");
    let mut sealed = vec![0; HEADER_BYTES + get_maximum_output_size(content.len())];
    let (header, body) = sealed.split_at_mut(HEADER_BYTES);
    let (kind, length) = ([FORMAT.newest(), key.is_some().into()], content.len() as u32);
    header.copy_from_slice(&[&MAGIC[..], &kind, &length.to_be_bytes()].concat());
    let used = compress_into(content, body).expect("there is room for the worst case");
    sealed.truncate(HEADER_BYTES + used);
    if let Some(key) = key {
        let (header, body) = sealed.split_at_mut(HEADER_BYTES);
        let trailer = key.encrypt(header, body);
        sealed.extend(trailer);
    }
    sealed.extend(XxHash3_128::oneshot(&sealed).to_be_bytes());
    sealed
}

/// Gives the content, and the release whose shapes it has.
pub fn open(key: Option<&Key>, sealed: Bytes) -> Result<(Release, Vec<u8>), Fault> {
    let mut sealed = BytesMut::from(sealed);
    let (rest, digest) = sealed.split_last_chunk_mut().ok_or(Fault::Damaged)?;
    if XxHash3_128::oneshot(rest).to_be_bytes() != *digest || !rest.starts_with(&MAGIC) {
        return Err(Fault::Damaged);
    }
    let (header, body) = rest.split_first_chunk_mut::<HEADER_BYTES>().ok_or(Fault::Damaged)?;
    let [_, _, _, _, version, encryption, length @ ..] = *header;
    let release = FORMAT.release_of(version.into()).map_err(Fault::Version)?;
    let body = match (encryption, key) {
        (0, None) => body,
        (0, Some(_)) => return Err(Fault::NotEncrypted),
        (1, None) => return Err(Fault::NeedsKey),
        (1, Some(key)) => key.decrypt(header, body).ok_or(Fault::WrongKey)?,
        _ => return Err(Fault::Damaged),
    };
    let length = u32::from_be_bytes(length) as usize;
    if length > LARGEST_CONTENT.min(body.len() * BEST_RATIO) {
        return Err(Fault::Damaged);
    }
    let content = decompress(body, length).ok().filter(|it| it.len() == length);
    Ok((release, content.ok_or(Fault::Damaged)?))
}

pub fn encode(key: Option<&Key>, value: &impl Serialize) -> Vec<u8> {
    let release = FORMAT.shapes(Release::LATEST);
    seal(key, &release.encode(value).expect("a new field comes with a new version"))
}

pub fn decode<T: DeserializeOwned>(key: Option<&Key>, sealed: Bytes) -> Result<T, Fault> {
    let (release, content) = open(key, sealed)?;
    release.decode(&content).map_err(|_| Fault::Damaged)
}

/// Refuses a sound file that has been put in another's place.
pub fn expect(sealed: Bytes, digest: Digest) -> Result<Bytes, Fault> {
    if digest_of(&sealed) == digest { Ok(sealed) } else { Err(Fault::Damaged) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_version_is_told_from_a_damaged_one() {
        let mut sealed = seal(None, b"content");
        sealed[MAGIC.len()] += 1;
        assert_eq!(open(None, sealed.clone().into()), Err(Fault::Damaged));
        let (rest, digest) = sealed.split_last_chunk_mut().unwrap();
        *digest = XxHash3_128::oneshot(rest).to_be_bytes();
        assert!(matches!(open(None, sealed.into()), Err(Fault::Version(it)) if it.is_newer()));
    }
}
