//! For the fuzzer, which cannot guess digests.
//!
//! Invariant: whatever is done to a structure, it is stored with the right digests all the way up.

use anyhow::Result;
use holdfast_format::Release;
use serde::Serialize;
use twox_hash::XxHash3_128;

use crate::catalog::{Catalog, Unfinished, Writer};
use crate::envelope::{digest_of, seal};
use crate::part::{Extent, Index, Part};
use crate::{Backup, Origin, Series};

const SIZE_BYTES: u64 = 1000;

/// Stores a full backup, an increment, and a part of an unfinished one. `alter` is given each structure
/// before it is sealed, and again after.
pub fn forge(series: Series, mut alter: impl FnMut(&mut Vec<u8>)) -> Result<()> {
    let mut seal = |mut content: Vec<u8>| {
        alter(&mut content);
        let mut sealed = seal(series.repository.key(), &content);
        sealed.truncate(sealed.len() - size_of::<u128>());
        alter(&mut sealed);
        sealed.extend(XxHash3_128::oneshot(&sealed).to_be_bytes());
        sealed
    };
    let origin = Origin { size_bytes: SIZE_BYTES, ..Origin::default() }.as_gapless();
    let mut backups = Vec::new();
    for number in 1..=3 {
        let (id, data) = (Writer([number; 8]), seal(vec![number; 60]));
        let extent = |has_data| Extent { gap: 10 * i64::from(number), length: 30, has_data };
        let extents = [true, false, true].map(extent).into();
        let index =
            seal(encode(&Index { span: id.bind(0..200), extents, data_digest: digest_of(&data) }));
        let part = Part::of(id, &index, &data, 60)?;
        series.repository.put(&part.path(series), [index, data].concat().into())?;
        let sealed = seal(encode(&vec![part]));
        let manifest = (id, digest_of(&sealed));
        series.repository.put(&series.manifest_path(manifest), sealed.into())?;
        let (origin, is_full, number) = (origin.clone(), number == 1, number.into());
        backups.push(Backup {
            id,
            number,
            origin,
            is_full,
            data_bytes: 60,
            stored_bytes: 99,
            manifest,
        });
    }
    let unfinished =
        backups.pop().map(|it| Unfinished { id: it.id, origin, base: Some(backups[1].id) });
    let volume = series.volume.to_owned();
    let catalog =
        Catalog { volume, revision: 9, last_number: 2, backups, unfinished, ..Catalog::default() };
    series.repository.put(&series.catalog_paths(9)[0], seal(encode(&catalog)).into())
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    Release::LATEST.encode(value).expect("it can express every value")
}
