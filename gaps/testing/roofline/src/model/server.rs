//! A server of the model: primary for the writes that the gateway sends it, and follower for the rest.
//! Its drive is a file in memory.
//!
//! Invariant: each write costs the drive one write at a random place, and a turn's writes share one
//! block of journal.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use holdfast_block::{BLOCK_BYTES, ChecksumKey};
use rustix::fs::{MemfdFlags, memfd_create};

use super::links::{Kind, Links, Message, Outputs};
use super::{SERVERS, TAGS, UP, hash};
use crate::closed_loop::Tag;

/// Far more than the processor's caches.
const DRIVE_BYTES: usize = 256 << 20;
const JOURNAL_BYTES: u64 = 32 << 20;
/// A larger write has left for the followers already, so it is not worth a copy to make it wait.
const LARGEST_DEFERRED_BYTES: usize = 64 << 10;

pub struct Server {
    id: usize,
    links: Links,
    key: ChecksumKey,
    drive: File,
    journal_at: u64,
    /// As long as a request.
    read: Vec<u8>,
    unwritten: Vec<u8>,
    /// This turn's writes, and the links that they came by.
    unanswered: Vec<(usize, Tag)>,
    copies: Copies,
}

/// For each write that it is primary for, how many servers have it.
struct Copies([usize; TAGS]);

impl Copies {
    fn count(&mut self, outputs: &mut Outputs, tag: Tag) -> Result<()> {
        let copies = &mut self.0[usize::from(tag)];
        *copies = (*copies + 1) % SERVERS;
        if *copies == 0 { outputs.send(UP, Kind::Done, tag, &[]) } else { Ok(()) }
    }
}

impl Server {
    pub fn new(id: usize, links: Links, bytes: usize) -> Result<Self> {
        let drive = File::from(memfd_create("drive", MemfdFlags::CLOEXEC)?);
        let filling = vec![1; 1 << 20];
        for at in (0..DRIVE_BYTES).step_by(filling.len()) {
            drive.write_all_at(&filling, at as u64)?;
        }
        let (key, read) = (ChecksumKey::new([1; 32]), vec![0; bytes]);
        let ((journal_at, unwritten, unanswered), copies) = (Default::default(), Copies([0; TAGS]));
        Ok(Self { id, links, key, drive, journal_at, read, unwritten, unanswered, copies })
    }

    pub fn turn(&mut self) -> Result<()> {
        let bytes = self.read.len();
        let place = || (rand::random_range(0..DRIVE_BYTES / bytes) * bytes) as u64;
        self.links.receive(|outputs, Message { link, kind, tag, data }| {
            hash(&self.key, data);
            match kind {
                Kind::Write => {
                    let mut followers = (0..SERVERS).filter(|&other| other != self.id);
                    followers.try_for_each(|other| outputs.send(other, Kind::Copy, tag, data))?;
                }
                Kind::Copy => {}
                Kind::Read => {
                    self.drive.read_exact_at(&mut self.read, place())?;
                    hash(&self.key, &self.read);
                    return outputs.send(link, Kind::Done, tag, &self.read);
                }
                Kind::Done => return self.copies.count(outputs, tag),
                Kind::Flush => unreachable!("the gateway answers those"),
            }
            self.unanswered.push((link, tag));
            match bytes {
                ..=LARGEST_DEFERRED_BYTES => self.unwritten.extend_from_slice(data),
                _ => self.drive.write_all_at(data, place())?,
            }
            Ok(())
        })?;
        // The followers have the longer way to go, so their copies leave before the drive is written.
        let outputs = &mut self.links.outputs;
        outputs.flush()?;
        if self.unanswered.is_empty() {
            return Ok(());
        }
        self.unwritten.chunks(bytes).try_for_each(|data| self.drive.write_all_at(data, place()))?;
        self.unwritten.clear();
        self.journal_at = (self.journal_at + BLOCK_BYTES as u64) % JOURNAL_BYTES;
        hash(&self.key, &[1; BLOCK_BYTES]);
        self.drive.write_all_at(&[1; BLOCK_BYTES], self.journal_at)?;
        self.unanswered.drain(..).try_for_each(|(link, tag)| match link {
            UP => self.copies.count(outputs, tag),
            primary => outputs.send(primary, Kind::Done, tag, &[]),
        })?;
        outputs.flush()
    }
}
