//! An image that is read from front to back: an NBD export, a pipe or a file.
//!
//! Invariant: its pieces follow each other without a gap, and begin on block boundaries. Reading succeeds only
//! if they make up exactly its size, and if all but a pipe read the same a second time.

use std::hash::Hasher;
use std::io::Read;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::PREFERRED_BLOCK;
use holdfast_nbd::client::{Client, Uri};
use twox_hash::XxHash3_64;

use crate::image::{Image, check_steady};
use crate::remote::{self, REQUEST_BYTES, parts};

const PIECE_BYTES: u64 = 8 << 20;
const BLOCK: usize = PREFERRED_BLOCK as usize;
const VHD_MARK: &[u8] = b"conectix";
/// A VHD file of a fixed size has no other mark than this sector at its end.
const VHD_FOOTER_BYTES: u64 = 512;
/// Each has its mark at that offset.
const PACKINGS: [(&str, u64, &[u8]); 13] = [
    ("a qcow2 file", 0, b"QFI\xfb"),
    ("a QED file", 0, b"QED\0"),
    ("a VMDK file", 0, b"KDMV"),
    ("a VMDK file", 0, b"COWD"),
    ("a VMDK file", 0, b"# Disk DescriptorFile"),
    ("a VHD file", 0, VHD_MARK),
    ("a VHDX file", 0, b"vhdxfile"),
    ("a VDI file", 64, b"\x7f\x10\xda\xbe"),
    ("a gzip file", 0, b"\x1f\x8b\x08"),
    ("an xz file", 0, b"\xfd7zXZ\0"),
    ("a zstd file", 0, b"\x28\xb5\x2f\xfd"),
    ("`rbd export-diff`", 0, b"rbd diff v"),
    ("`rbd export --export-format 2`", 0, b"rbd image v2"),
];

pub(crate) enum Piece {
    Data(u64, Vec<u8>),
    Zeros(Range<u64>),
}

pub struct Source {
    pub size_bytes: u64,
    /// The user has said so. Otherwise, it is refused if it has the mark of a packed image.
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
            if let Piece::Data(offset, data) = &piece
                && let Some(kind) = packing(self.size_bytes, *offset, data)
            {
                ensure!(
                    self.is_surely_raw,
                    "it is marked as {kind} is, and must be a raw disk. Unpack it, or give --format raw if it is one"
                );
            }
            take(piece)
        };
        match self.kind {
            Kind::Nbd(disk) => check_steady("it", read_twice(*disk, take)?),
            Kind::Pipe(pipe) => read_pipe(pipe, self.size_bytes, take),
            Kind::File(image) => image.check_unchanged(read_twice(image.serve()?, take)?),
        }
    }
}

/// `data` lies at `offset` in an image of this size.
fn packing(size_bytes: u64, offset: u64, data: &[u8]) -> Option<&'static str> {
    let footer = ("a VHD file", size_bytes.saturating_sub(VHD_FOOTER_BYTES), VHD_MARK);
    PACKINGS.into_iter().chain([footer]).find_map(|(kind, at, mark)| {
        data.get(at.checked_sub(offset)? as usize..)?.starts_with(mark).then_some(kind)
    })
}

/// Whether the two readings agree. `take` is given the first.
fn read_twice(mut disk: Client, take: impl FnMut(Piece) -> Result<()>) -> Result<bool> {
    let is_same = digest(&mut disk, take)? == digest(&mut disk, |_| Ok(()))?;
    disk.disconnect();
    Ok(is_same)
}

/// It does not depend on which zeros the server calls holes.
fn digest(disk: &mut Client, mut take: impl FnMut(Piece) -> Result<()>) -> Result<u64> {
    let mut hasher = XxHash3_64::new();
    read_export(disk, |piece| {
        if let Piece::Data(offset, data) = &piece {
            let blocks = (*offset..).step_by(BLOCK).zip(data.chunks(BLOCK));
            for (at, block) in blocks.filter(|(_, it)| **it != [0; BLOCK][..it.len()]) {
                hasher.write_u64(at);
                hasher.write(block);
            }
        }
        take(piece)
    })?;
    Ok(hasher.finish())
}

fn read_export(disk: &mut Client, mut take: impl FnMut(Piece) -> Result<()>) -> Result<()> {
    let size = disk.info().size;
    let (mut unmapped, mut done) = (0..size, 0);
    while !unmapped.is_empty() {
        for run in remote::take_data_runs(disk, &mut unmapped)? {
            // Whole requests suit any server's alignment, and small holes cost more to skip than to read.
            let start = done.max(run.start - run.start % REQUEST_BYTES);
            take(Piece::Zeros(done..start))?;
            done = size.min(run.end.next_multiple_of(REQUEST_BYTES));
            for part in parts(start..done, PIECE_BYTES) {
                take(Piece::Data(part.start, remote::read(disk, part)?))?;
            }
        }
    }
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
