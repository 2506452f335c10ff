//! Making a volume the same as an image, whatever it held before.
//!
//! Invariant: only the blocks that differ, or lie in a piece that cannot be read, are written.
//! So a copy that was cut off needs no record of how far it
//! got, and a later image takes only the space of its changes beside a snapshot of the earlier.

use std::ops::Range;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use bytes::Bytes;
use holdfast_nbd::client::Client;
use holdfast_nbd::{Command, PREFERRED_BLOCK, Zeroing};

use crate::remote::{self, REQUEST_BYTES, SPAN_BYTES};
use crate::source::{Piece, Source};

const BLOCK: usize = PREFERRED_BLOCK as usize;
const PIECES_READ_AHEAD: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Applied {
    pub written_bytes: u64,
    pub zeroed_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Need {
    Nothing,
    Zeros,
    Data,
}

/// The volume is as large as the image, rounded up to a block. It is durable once this succeeds.
/// `applied` counts all that was sent, even if it fails. `progress` is given percentages.
pub fn apply(
    source: Source,
    mut volume: Client,
    applied: &mut Applied,
    mut progress: impl FnMut(f64),
) -> Result<()> {
    let (sender, pieces) = mpsc::sync_channel(PIECES_READ_AHEAD);
    let size = source.size_bytes;
    // If the volume fails, nothing waits for this thread, which may be reading a silent pipe.
    let reader = thread::spawn(move || source.read(|piece| Ok(sender.send(piece)?)));
    for piece in pieces {
        let outcome = match piece {
            Piece::Zeros(range) if range.is_empty() => continue,
            Piece::Zeros(Range { start, end }) => {
                applied.zero(&mut volume, start..end.next_multiple_of(BLOCK as u64))
            }
            Piece::Data(offset, data) => {
                progress(100.0 * offset as f64 / size as f64);
                applied.write(&mut volume, offset, data)
            }
        };
        outcome.context("the volume failed")?;
    }
    volume.flush().context("the volume failed")?;
    volume.disconnect();
    reader.join().expect("reading does not panic").context("cannot read the image")
}

impl Applied {
    fn zeroing(&mut self, Range { start, end }: Range<u64>) -> Command {
        self.zeroed_bytes += end - start;
        Command::Zero {
            offset: start,
            length: (end - start) as u32,
            fua: false,
            kind: Zeroing::Sparse,
        }
    }

    fn zero(&mut self, volume: &mut Client, mut range: Range<u64>) -> Result<()> {
        while !range.is_empty() {
            let runs = remote::if_readable(remote::take_data_runs(volume, &mut range))?;
            let runs = runs.unwrap_or_else(|| {
                let unmapped = range.start..range.end.min(range.start + SPAN_BYTES);
                range.start = unmapped.end;
                vec![unmapped]
            });
            remote::call_all(volume, runs.into_iter().map(|run| self.zeroing(run)))?;
        }
        Ok(())
    }

    fn write(&mut self, volume: &mut Client, mut offset: u64, mut data: Vec<u8>) -> Result<()> {
        data.resize(data.len().next_multiple_of(BLOCK), 0);
        let before = remote::if_readable(remote::read(volume, offset..offset + data.len() as u64))?;
        let mut before = before.iter().flat_map(|it| it.chunks(BLOCK));
        let need = |new: &[u8]| match new {
            _ if before.next() == Some(new) => Need::Nothing,
            _ if new == [0; BLOCK] => Need::Zeros,
            _ => Need::Data,
        };
        let needs = Vec::from_iter(data.chunks(BLOCK).map(need));
        let (mut rest, mut commands) = (Bytes::from(data), Vec::new());
        for run in needs.chunks(REQUEST_BYTES as usize / BLOCK).flat_map(|it| it.chunk_by(Need::eq))
        {
            let data = rest.split_to(run.len() * BLOCK);
            let end = offset + data.len() as u64;
            match run[0] {
                Need::Nothing => {}
                Need::Zeros => commands.push(self.zeroing(offset..end)),
                Need::Data => {
                    self.written_bytes += end - offset;
                    commands.push(Command::Write { offset, data, fua: false });
                }
            }
            offset = end;
        }
        remote::call_all(volume, commands.into_iter()).map(drop)
    }
}
