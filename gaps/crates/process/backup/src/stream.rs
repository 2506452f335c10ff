//! A full backup as one stream of bytes, for a pipe.
//!
//! Invariant: each frame names its stream and its place there, and the last says that it is the last. So a
//! stream that is cut short, reordered or spliced with another is refused.

use std::io::{self, Read, Write};
use std::thread;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::catalog::Writer;
use crate::envelope::{self, Fault, LARGEST_FILE};
use crate::part::{self, Index};
use crate::{Key, Origin, Piece, parallel};

#[derive(Serialize, Deserialize)]
struct Head {
    id: Writer,
    volume: String,
    origin: Origin,
}

/// Its index's data follows it. The last has none.
#[derive(Serialize, Deserialize)]
struct Link {
    place: (Writer, u64),
    index: Option<Index>,
}

/// Gives the bytes of data that it has sent.
pub fn send(
    mut out: impl Write,
    key: Option<&Key>,
    (volume, origin): (&str, Origin),
    pieces: impl Iterator<Item = Result<Piece>>,
) -> Result<u64> {
    let (id, mut links, mut data_bytes) = (Writer::new(), 0, 0);
    let mut write = |frame: &[u8]| {
        let length = (frame.len() as u32).to_be_bytes();
        out.write_all(&length)
            .and_then(|()| out.write_all(frame))
            .context("cannot write the stream")
    };
    write(&envelope::encode(key, &Head { id, volume: volume.to_owned(), origin }))?;
    thread::scope(|scope| {
        for sealed in parallel::and_then(scope, part::batches(0, pieces), |it| Ok(it.seal(key))) {
            let (index, body, length) = sealed?;
            write(&envelope::encode(key, &Link { place: (id, links), index: Some(index) }))?;
            write(&body)?;
            (links, data_bytes) = (links + 1, data_bytes + length as u64);
        }
        write(&envelope::encode(key, &Link { place: (id, links), index: None }))
    })?;
    out.flush().context("cannot write the stream")?;
    Ok(data_bytes)
}

pub struct Stream<'a, R> {
    input: R,
    key: Option<&'a Key>,
    head: Head,
}

impl<'a, R: Read> Stream<'a, R> {
    pub fn open(mut input: R, key: Option<&'a Key>) -> Result<Self> {
        let head = envelope::decode(key, frame(&mut input)?).map_err(blame)?;
        Ok(Self { input, key, head })
    }

    pub fn volume(&self) -> &str {
        &self.head.volume
    }

    pub fn origin(&self) -> &Origin {
        &self.head.origin
    }

    /// Gives `write` the offset and data of all but the disk's zeros. Only its success shows that this was all.
    pub fn restore(self, mut write: impl FnMut(u64, Bytes) -> Result<()>) -> Result<()> {
        let (Self { mut input, key, head }, mut links) = (self, 0);
        let mut next = || {
            let Link { place, index } = envelope::decode(key, frame(&mut input)?).map_err(blame)?;
            if place != (head.id, links) {
                return Err(blame(Fault::Damaged));
            }
            links += 1;
            index.map(|index| Ok((index, frame(&mut input)?))).transpose()
        };
        let size_bytes = head.origin.size_bytes;
        let unseal = |(index, body): (Index, Bytes)| {
            let length = index.data_bytes(size_bytes).ok_or_else(|| blame(Fault::Damaged))?;
            let data = index.unseal(key, body, length).map_err(blame)?;
            anyhow::Ok(part::pieces(&data, index.cover(&mut RangeSet::new())))
        };
        thread::scope(|scope| {
            for pieces in
                parallel::and_then(scope, std::iter::from_fn(|| next().transpose()), unseal)
            {
                pieces?.into_iter().try_for_each(|it| it.write_with(&mut write))?;
            }
            Ok(())
        })
    }
}

fn frame(input: &mut impl Read) -> Result<Bytes> {
    let mut read = |length: u64| {
        let mut bytes = Vec::with_capacity(length.min(2 * part::PART_BYTES as u64) as usize);
        input.by_ref().take(length).read_to_end(&mut bytes)?;
        io::Result::Ok((bytes.len() as u64 == length).then_some(bytes))
    };
    let length = read(4)?.and_then(|it| Some(u64::from(u32::from_be_bytes(it.try_into().ok()?))));
    let bytes = length.filter(|&it| it <= LARGEST_FILE).map(read).transpose()?.flatten();
    bytes.map(Bytes::from).ok_or_else(|| blame(Fault::Damaged))
}

fn blame(fault: Fault) -> anyhow::Error {
    anyhow!("the stream {fault}")
}
