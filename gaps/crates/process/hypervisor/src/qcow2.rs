//! Whether a qcow2 file has all that its tables point to.
//!
//! QEMU reads zeros beyond a file's end, and `qemu-img check` overlooks a cut within the last cluster.
//!
//! Invariant: it is given only files that QEMU has opened, which bounds the tables' sizes.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use flate2::bufread::DeflateDecoder;
use ruzstd::decoding::StreamingDecoder;

const OFFSET: u64 = 0x00ff_ffff_ffff_fe00;
const COMPRESSED: u64 = 1 << 62;
const READS_AS_ZEROS: u64 = 1;
const ZSTD: u64 = 1 << 3;
const EXTENDED_ENTRIES: u64 = 1 << 4;
const SUBCLUSTERS: u64 = 32;
const SECTOR_BYTES: u64 = 512;

pub fn is_whole(file: &File) -> io::Result<bool> {
    match walk(file) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        outcome => outcome,
    }
}

/// An `UnexpectedEof` if even its tables are cut off.
fn walk(mut file: &File) -> io::Result<bool> {
    let (length, header) = (file.seek(SeekFrom::End(0))?, words(file, 0, 10)?);
    let (version, cluster_bits) = (header[0] as u32, header[2] as u32);
    let (size_bytes, tables, tables_at) = (header[3], header[4] as u32, header[5]);
    let has = |feature| version >= 3 && header[9] & feature != 0;
    let (cluster_bytes, entry_words) =
        (1u64 << cluster_bits, 1 + usize::from(has(EXTENDED_ENTRIES)));
    let entries = cluster_bytes / 8 / entry_words as u64;
    let counts = words(file, header[6], (header[7] >> 32) * cluster_bytes / 8)?;
    if counts.into_iter().any(|it| (it & OFFSET) + cluster_bytes > length) {
        return Ok(false);
    }
    for (number, table) in (0u64..).zip(words(file, tables_at, tables.into())?) {
        if table & OFFSET == 0 {
            continue;
        }
        let table = words(file, table & OFFSET, cluster_bytes / 8)?;
        for (cluster, entry) in (number * entries..).zip(table.chunks(entry_words)) {
            let is_there = if entry[0] & COMPRESSED != 0 {
                let (start, end) = bounds_of_compressed(entry[0], cluster_bits);
                end <= length || unpacks(file, start, cluster_bytes, has(ZSTD))?
            } else {
                let rest_bytes = size_bytes.saturating_sub(cluster.saturating_mul(cluster_bytes));
                let bytes = stored_bytes(entry, cluster_bytes).min(rest_bytes);
                bytes == 0 || (entry[0] & OFFSET) + bytes <= length
            };
            if !is_there {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// How far into its cluster a read may go.
fn stored_bytes(entry: &[u64], cluster_bytes: u64) -> u64 {
    match *entry {
        [_, bitmap] => {
            u64::from(u32::BITS - (bitmap as u32).leading_zeros()) * cluster_bytes / SUBCLUSTERS
        }
        _ if entry[0] & OFFSET == 0 || entry[0] & READS_AS_ZEROS != 0 => 0,
        _ => cluster_bytes,
    }
}

/// Its end is known only to the sector, and a sound file may stop short of that.
fn bounds_of_compressed(entry: u64, cluster_bits: u32) -> (u64, u64) {
    let (entry, offset_bits) = (entry & (COMPRESSED - 1), 70 - cluster_bits);
    let (further_sectors, start) = (entry >> offset_bits, entry & ((1 << offset_bits) - 1));
    (start, (start / SECTOR_BYTES + 1 + further_sectors) * SECTOR_BYTES)
}

/// Whether the rest of the file gives a whole cluster.
fn unpacks(mut file: &File, start: u64, cluster_bytes: u64, is_zstd: bool) -> io::Result<bool> {
    let (mut packed, mut cluster) = (Vec::new(), vec![0; cluster_bytes as usize]);
    file.seek(SeekFrom::Start(start))?;
    file.read_to_end(&mut packed)?;
    Ok(match is_zstd {
        true => StreamingDecoder::new(&packed[..])
            .is_ok_and(|mut it| it.read_exact(&mut cluster).is_ok()),
        false => DeflateDecoder::new(&packed[..]).read_exact(&mut cluster).is_ok(),
    })
}

fn words(file: &File, at: u64, count: u64) -> io::Result<Vec<u64>> {
    let mut bytes = vec![0; count as usize * 8];
    file.read_exact_at(&mut bytes, at)?;
    Ok(bytes.as_chunks().0.iter().map(|&word| u64::from_be_bytes(word)).collect())
}
