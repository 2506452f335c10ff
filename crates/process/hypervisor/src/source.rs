//! An image that is read once, from front to back: an NBD export, a pipe or a file.
//!
//! Invariant: its pieces follow each other without a gap, and begin on block boundaries. Reading succeeds only
//! if they make up exactly its size.

use std::io::Read;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::{Client, Uri};

use crate::Image;
use crate::remote::{self, REQUEST_BYTES, parts};

const PIECE_BYTES: u64 = 8 << 20;
const PACKINGS: [(&str, &[u8]); 7] = [
    ("a qcow2 file", b"QFI\xfb"),
    ("a VMDK file", b"KDMV"),
    ("a gzip file", b"\x1f\x8b\x08"),
    ("an xz file", b"\xfd7zXZ\0"),
    ("a zstd file", b"\x28\xb5\x2f\xfd"),
    ("`rbd export-diff`", b"rbd diff v"),
    ("`rbd export --export-format 2`", b"rbd image v2"),
];

pub(crate) enum Piece {
    Data(u64, Vec<u8>),
    Zeros(Range<u64>),
}

pub struct Source {
    pub size_bytes: u64,
    /// The user has said so. Otherwise, it is refused if it begins as a packed image does.
    is_surely_raw: bool,
    kind: Kind,
}

enum Kind {
    Nbd(Box<Client>),
    Pipe(Box<dyn Read + Send>),
    File(Image),
}

impl From<Image> for Source {
    fn from(image: Image) -> Self {
        Self { size_bytes: image.size_bytes, is_surely_raw: true, kind: Kind::File(image) }
    }
}

impl Source {
    pub fn nbd(uri: &Uri, is_surely_raw: bool) -> Result<Self> {
        let disk = Client::connect(uri).with_context(|| format!("cannot open {uri}"))?;
        Ok(Self { size_bytes: disk.info().size, is_surely_raw, kind: Kind::Nbd(disk.into()) })
    }

    /// Of raw bytes. Only the size can tell its end from the death of whatever feeds it.
    pub fn pipe(pipe: impl Read + Send + 'static, size_bytes: u64, is_surely_raw: bool) -> Self {
        Self { size_bytes, is_surely_raw, kind: Kind::Pipe(Box::new(pipe)) }
    }

    pub(crate) fn read(self, mut take: impl FnMut(Piece) -> Result<()>) -> Result<()> {
        let take = |piece: Piece| {
            if let Piece::Data(0, data) = &piece
                && let Some((kind, _)) = PACKINGS.iter().find(|it| data.starts_with(it.1))
            {
                ensure!(
                    self.is_surely_raw,
                    "it begins as {kind} does, and must be a raw disk. Unpack it, or give --format raw if it is one"
                );
            }
            take(piece)
        };
        match self.kind {
            Kind::Nbd(disk) => read_export(*disk, take),
            Kind::Pipe(pipe) => read_pipe(pipe, self.size_bytes, take),
            Kind::File(image) => {
                read_export(image.serve()?, take)?;
                image.check_unchanged()
            }
        }
    }
}

fn read_export(mut disk: Client, mut take: impl FnMut(Piece) -> Result<()>) -> Result<()> {
    let size = disk.info().size;
    let (mut unmapped, mut done) = (0..size, 0);
    while !unmapped.is_empty() {
        for run in remote::take_data_runs(&mut disk, &mut unmapped)? {
            // Whole requests suit any server's alignment, and small holes cost more to skip than to read.
            let start = done.max(run.start - run.start % REQUEST_BYTES);
            take(Piece::Zeros(done..start))?;
            done = size.min(run.end.next_multiple_of(REQUEST_BYTES));
            for part in parts(start..done, PIECE_BYTES) {
                take(Piece::Data(part.start, remote::read(&mut disk, part)?))?;
            }
        }
    }
    disk.disconnect();
    take(Piece::Zeros(done..size))
}

fn read_pipe(
    mut pipe: impl Read,
    size: u64,
    mut take: impl FnMut(Piece) -> Result<()>,
) -> Result<()> {
    for Range { start, end } in parts(0..size, PIECE_BYTES) {
        let mut data = Vec::with_capacity((end - start) as usize);
        let reached = start + pipe.by_ref().take(end - start).read_to_end(&mut data)? as u64;
        ensure!(
            reached == end,
            "the pipe ended after {reached} of {size} bytes. Either what feeds it failed, or --size is wrong, or \
             the image is compressed or not raw"
        );
        take(Piece::Data(start, data))?;
    }
    let is_over = pipe.take(1).read_to_end(&mut Vec::new())? == 0;
    ensure!(is_over, "the pipe has more than {size} bytes; give its exact length as --size");
    Ok(())
}
