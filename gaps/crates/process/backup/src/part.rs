//! A few mebibytes of a backup, in one file: an index of ranges of the disk, and then their data.
//!
//! Invariant: a [`Part`] fixes every byte of its file, and an [`Index`] that has been read is sound.
//! The index can be read alone, so nobody fetches data to learn that they do not need it.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use hex::FromHex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::catalog::Writer;
use crate::envelope::{self, Digest, Fault};
use crate::parallel::until_error;
use crate::{Key, Series};

/// A part ends once it has this much data, or this many pieces.
pub(crate) const PART_BYTES: usize = 4 << 20;
const PART_PIECES: usize = 64 << 10;

/// What a range of a disk holds.
#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    Data { offset: u64, data: Bytes },
    Zeros(Range<u64>),
}

impl Piece {
    pub fn range(&self) -> Range<u64> {
        match self {
            Self::Data { offset, data } => *offset..offset + data.len() as u64,
            Self::Zeros(range) => range.clone(),
        }
    }

    /// To a disk that is all zeros.
    pub fn write_with(self, write: impl FnOnce(u64, Bytes) -> Result<()>) -> Result<()> {
        if let Self::Data { offset, data } = self { write(offset, data) } else { Ok(()) }
    }

    pub fn data(&self) -> &[u8] {
        if let Self::Data { data, .. } = self { data } else { &[] }
    }
}

/// What will become a part. The data is copied, so that a small piece pins no large buffer.
pub(crate) struct Batch {
    extents: Vec<Extent>,
    data: Vec<u8>,
    /// From the end of the batch before it to the end of its own last piece.
    span: Range<u64>,
}

impl Batch {
    /// Its index, its sealed data, and how long that was before.
    pub fn seal(self, key: Option<&Key>) -> (Index, Vec<u8>, usize) {
        let body = envelope::seal(key, &self.data);
        let index = Index {
            span: self.span,
            extents: self.extents,
            data_digest: envelope::digest_of(&body),
        };
        assert!(index.ranges().is_some(), "it could not be read back");
        (index, body, self.data.len())
    }
}

/// Only this gives a batch its span, and it ends at the first error. So a batch holds every piece in its span.
pub(crate) fn batches(
    mut reached: u64,
    pieces: impl Iterator<Item = Result<Piece>>,
) -> impl Iterator<Item = Result<Batch>> {
    let mut pieces = pieces.fuse();
    let mut next = move || {
        let (mut extents, mut last_end) = (Vec::new(), 0);
        let mut data = Vec::with_capacity(PART_BYTES + PART_BYTES / 4);
        while data.len() < PART_BYTES
            && extents.len() < PART_PIECES
            && let Some(piece) = pieces.next().transpose()?
        {
            let (Range { start, end }, bytes) = (piece.range(), piece.data());
            let gap = start as i64 - last_end as i64;
            extents.push(Extent { gap, length: end - start, has_data: !bytes.is_empty() });
            data.extend_from_slice(bytes);
            last_end = end;
        }
        let span = std::mem::replace(&mut reached, last_end)..last_end;
        Ok((!extents.is_empty()).then_some(Batch { extents, data, span }))
    };
    until_error(std::iter::from_fn(move || next().transpose()))
}

/// All of this is in its file's name too, which is how a backup that was cut off finds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub writer: Writer,
    index_bytes: u32,
    pub data_bytes: u32,
    pub stored_bytes: u32,
    pub index_digest: Digest,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Extent {
    /// From the end of the one before.
    pub gap: i64,
    pub length: u64,
    pub has_data: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    /// How far its backup had got before this part, and after it, bound to its writer.
    /// Only an unfinished backup heeds it.
    pub span: Range<u64>,
    pub extents: Vec<Extent>,
    pub data_digest: Digest,
}

/// A range that no newer part has, and where its bytes begin in this part's data, unless they are zeros.
pub(crate) type Live = (Range<u64>, Option<usize>);

pub(crate) fn live_bytes(live: &[Live]) -> u64 {
    live.iter().filter(|it| it.1.is_some()).map(|it| it.0.end - it.0.start).sum()
}

impl Index {
    /// `None` if the numbers overflow.
    fn ranges(&self) -> Option<Vec<Live>> {
        let (mut end, mut position) = (0u64, 0usize);
        let place = |extent: &Extent| {
            let (start, at) = (end.checked_add_signed(extent.gap)?, position);
            end = start.checked_add(extent.length).filter(|&end| start < end && end < 1 << 62)?;
            position = at.checked_add(if extent.has_data { extent.length as usize } else { 0 })?;
            Some((start..end, extent.has_data.then_some(at)))
        };
        self.extents.iter().map(place).collect()
    }

    /// `None` unless it is sound, for a disk of that size.
    pub fn data_bytes(&self, size_bytes: u64) -> Option<u64> {
        let ranges = self.ranges().filter(|all| all.iter().all(|it| it.0.end <= size_bytes))?;
        Some(live_bytes(&ranges))
    }

    pub fn unseal(&self, key: Option<&Key>, body: Bytes, length: u64) -> Result<Bytes, Fault> {
        let (_, data) = envelope::open(key, envelope::expect(body, self.data_digest)?)?;
        if data.len() as u64 == length { Ok(data.into()) } else { Err(Fault::Damaged) }
    }

    /// Gives what `covered` lacked of this part's ranges, and adds them to it.
    pub fn cover(&self, covered: &mut RangeSet<u64>) -> Vec<Live> {
        let mut live = Vec::new();
        for (range, at) in self.ranges().expect("it was checked when it was read") {
            let locate = |gap: &Range<u64>| at.map(|at| at + (gap.start - range.start) as usize);
            live.extend(covered.gaps(&range).map(|gap| (gap.clone(), locate(&gap))));
            covered.insert(range);
        }
        live
    }
}

impl Part {
    /// From its sealed index and data.
    pub fn of(writer: Writer, index: &[u8], body: &[u8], data_bytes: usize) -> Result<Self> {
        Ok(Self {
            writer,
            index_bytes: index.len().try_into()?,
            data_bytes: data_bytes.try_into()?,
            stored_bytes: (index.len() + body.len()).try_into()?,
            index_digest: envelope::digest_of(index),
        })
    }

    pub fn save(series: Series, writer: Writer, batch: Batch) -> Result<Self> {
        let key = series.repository.key();
        let (index, body, data_bytes) = batch.seal(key);
        let index = envelope::encode(key, &Index { span: writer.bind(index.span), ..index });
        let part = Self::of(writer, &index, &body, data_bytes)?;
        let contents = [index, body].into_iter().map(Bytes::from).collect();
        series.repository.put(&part.path(series), contents)?;
        Ok(part)
    }

    pub fn path(&self, series: Series) -> String {
        let Self { writer, index_bytes, data_bytes, stored_bytes, index_digest } = *self;
        let (folder, digest) = (series.folder_of(writer), hex::encode(index_digest));
        format!("{folder}/{digest}-{index_bytes}-{data_bytes}-{stored_bytes}")
    }

    pub fn from_path(writer: Writer, path: &str) -> Option<Self> {
        let mut fields = path.rsplit('/').next()?.split('-');
        Some(Self {
            writer,
            index_digest: FromHex::from_hex(fields.next()?).ok()?,
            index_bytes: fields.next()?.parse().ok()?,
            data_bytes: fields.next()?.parse().ok()?,
            stored_bytes: fields.next()?.parse().ok()?,
        })
    }

    /// Of a disk of that size.
    pub fn index(&self, series: Series, size_bytes: u64) -> Result<Index> {
        series.repository.read(&self.path(series), Some(0..self.index_bytes.into()), |bytes| {
            let bytes = envelope::expect(bytes, self.index_digest)?;
            let index: Index = envelope::decode(series.repository.key(), bytes)?;
            let is_sound = index.data_bytes(size_bytes) == Some(self.data_bytes.into());
            if is_sound { Ok(index) } else { Err(Fault::Damaged) }
        })
    }

    fn data(&self, series: Series, index: &Index) -> Result<Bytes> {
        series.repository.read(&self.path(series), None, |mut bytes| {
            drop(bytes.split_to(bytes.len().min(self.index_bytes as usize)));
            index.unseal(series.repository.key(), bytes, self.data_bytes.into())
        })
    }

    /// Checks every byte, and gives the index.
    pub fn read_all(&self, series: Series, size_bytes: u64) -> Result<Index> {
        let index = self.index(series, size_bytes)?;
        self.data(series, &index).and(Ok(index))
    }

    /// Fetches the data only if some of it is live.
    pub fn pieces(&self, series: Series, index: &Index, live: Vec<Live>) -> Result<Vec<Piece>> {
        let data = if live_bytes(&live) > 0 { self.data(series, index)? } else { Bytes::new() };
        Ok(pieces(&data, live))
    }
}

pub(crate) fn pieces(data: &Bytes, live: Vec<Live>) -> Vec<Piece> {
    let piece = |(Range { start, end }, at): Live| match at {
        Some(at) => {
            Piece::Data { offset: start, data: data.slice(at..at + (end - start) as usize) }
        }
        None => Piece::Zeros(start..end),
    };
    live.into_iter().map(piece).collect()
}

/// The data in these parts, and what it takes in the store.
pub(crate) fn totals(parts: &[Part]) -> (u64, u64) {
    let sum = |field: fn(&Part) -> u32| parts.iter().map(|it| u64::from(field(it))).sum();
    (sum(|it| it.data_bytes), sum(|it| it.stored_bytes))
}
