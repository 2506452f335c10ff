//! A disk in memory that can lie, freeze or hang up. Invariant: it does so only when told to.

use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_nbd::client::Uri;
use holdfast_nbd::server::{Event, Export, Limits, Request, Segment, Session};
use holdfast_nbd::{Command, Errno, Extent};
use tempfile::TempDir;

pub const SIZE: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub enum Fault {
    #[default]
    None,
    /// Acknowledges the write with this number, and drops it.
    LoseWrite(usize),
    FlipBitInReads,
    FailFlushes,
    /// At the write with this number, answers nothing for a while.
    Freeze(usize, Duration),
    /// At the write with this number, hangs up, and turns connections away for a while.
    Vanish(usize, Duration),
}

#[derive(Default)]
pub struct Disk {
    pub data: Vec<u8>,
    pub fault: Fault,
    /// The offset and length of every write so far.
    pub writes: Vec<(u64, usize)>,
    pub flushes: usize,
    away_until: Option<Instant>,
}

pub struct Server {
    pub uri: Uri,
    disk: Arc<Mutex<Disk>>,
    _dir: TempDir,
}

impl Server {
    pub fn start(fault: Fault) -> Self {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("sock");
        let uri = format!("nbd+unix:///?socket={}", path.display()).parse().unwrap();
        let listener = UnixListener::bind(path).unwrap();
        let disk = Disk { data: vec![0; SIZE as usize], fault, ..Disk::default() };
        let server = Self { uri, disk: Arc::new(Mutex::new(disk)), _dir: dir };
        let disk = Arc::clone(&server.disk);
        std::thread::spawn(move || {
            for socket in listener.incoming() {
                if disk.lock().unwrap().away_until.is_none_or(|until| until < Instant::now()) {
                    converse(socket.unwrap(), &disk);
                }
            }
        });
        server
    }

    pub fn disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().unwrap()
    }
}

fn converse(mut socket: UnixStream, disk: &Mutex<Disk>) -> Option<()> {
    let (mut session, export) = (Session::new(Limits::default()), Export::new("", SIZE));
    while !session.is_finished() {
        while let Some(event) = session.poll(&export).unwrap() {
            if let Event::Request(request) = event {
                disk.lock().unwrap().answer(&mut session, request)?;
            }
        }
        session.write_to(&mut socket).ok()?;
        if session.wants_input() {
            session.read_from(&mut socket).ok().filter(|bytes| *bytes > 0)?;
        }
    }
    Some(())
}

impl Disk {
    fn answer(&mut self, session: &mut Session, request: Request) -> Option<()> {
        let Request { command, ticket } = request;
        match (command, self.fault) {
            (Command::Read { offset, length }, fault) => {
                let mut data = self.data[offset as usize..][..length as usize].to_vec();
                data[length as usize - 1] ^= u8::from(matches!(fault, Fault::FlipBitInReads));
                session.reply_data(ticket, &[Segment::Data(data.into())]);
            }
            (Command::Write { offset, data, .. }, _) => {
                self.write(offset, &data)?;
                session.reply_done(ticket);
            }
            (Command::Status { offset, length }, _) => {
                // As a server may, it describes only a part of what was asked.
                let runs =
                    self.data[offset as usize..][..length as usize].chunks(64 << 10).take(40);
                let extents = runs.map(|run| match run.iter().all(|&byte| byte == 0) {
                    true => Extent::hole(run.len() as u32),
                    false => Extent::data(run.len() as u32),
                });
                session.reply_extents(ticket, &[Vec::from_iter(extents)]);
            }
            (_, Fault::FailFlushes) => session.reply_error(ticket, Errno::Io, "the drive is gone"),
            _ => {
                self.flushes += 1;
                session.reply_done(ticket);
            }
        }
        Some(())
    }

    fn write(&mut self, offset: u64, data: &Bytes) -> Option<()> {
        self.writes.push((offset, data.len()));
        match (self.fault, self.writes.len()) {
            (Fault::LoseWrite(at), count) if at == count => return Some(()),
            (Fault::Freeze(at, pause), count) if at == count => std::thread::sleep(pause),
            (Fault::Vanish(at, pause), count) if at == count => {
                self.away_until = Some(Instant::now() + pause);
                return None;
            }
            _ => {}
        }
        self.data[offset as usize..][..data.len()].copy_from_slice(data);
        Some(())
    }
}
