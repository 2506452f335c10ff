//! A real volume. Small requests go to random places, and large ones follow each other.

use anyhow::{Result, ensure};
use bytes::Bytes;
use holdfast_load::{Connection, Frontend};
use holdfast_nbd::Command;
use holdfast_nbd::client::{Options, Uri};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::closed_loop::{Disk, Request, Tag};

const USED_BYTES: usize = 128 << 20;
const LARGEST_RANDOM_BYTES: usize = 64 << 10;

pub struct Volume {
    connection: Connection,
    data: Bytes,
    place: usize,
}

impl Volume {
    pub fn open(uri: &Uri, frontend: Frontend, bytes: usize) -> Result<Self> {
        let connection = Connection::open(uri, frontend, &Options::default())?;
        Ok(Self { connection, data: rand::random_iter().take(bytes).collect(), place: 0 })
    }

    fn next_offset(&mut self) -> u64 {
        let places = USED_BYTES / self.data.len();
        self.place = match self.data.len() {
            ..=LARGEST_RANDOM_BYTES => rand::random_range(0..places),
            _ => (self.place + 1) % places,
        };
        (self.place * self.data.len()) as u64
    }
}

impl Disk for Volume {
    fn ask(&mut self, tag: Tag, request: Request) -> Result<()> {
        let (data, length) = (self.data.clone(), self.data.len() as u32);
        let command = match request {
            Request::Write => Command::Write { offset: self.next_offset(), data, fua: false },
            Request::Flush => Command::Flush,
            Request::Read => Command::Read { offset: self.next_offset(), length },
        };
        self.connection.submit(tag.into(), command);
        Ok(())
    }

    fn exchange(&mut self, answered: &mut Vec<Tag>) -> Result<()> {
        self.connection.send();
        // Unlike a read, this takes no lock that the sender needs.
        if let Connection::Nbd(client) = &self.connection
            && poll(&mut [PollFd::new(client, PollFlags::IN)], Some(&Timespec::default()))? > 0
        {
            ensure!(self.connection.receive(), "the server has hung up");
        }
        while let Some((tag, _)) = self.connection.next_answer()? {
            answered.push(tag.try_into()?);
        }
        Ok(())
    }
}
