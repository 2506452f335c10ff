//! An NBD server in memory, with a volatile cache and at most one defect.
//!
//! Invariant: without a defect it keeps all five promises, and takes every liberty that they leave.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;

use bytes::Bytes;
use holdfast_nbd::Command;
use holdfast_nbd::server::{Event, Export, Limits, Request, Segment, Session};

const BLOCK: usize = 4096;
const SIZE: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    IgnoresFlushes,
    TearsBlocks,
    ReadsFromLaggingCopy,
    FlipsBits,
    IgnoresOutages,
}

#[derive(Default)]
struct Disk {
    defect: Option<Defect>,
    current: Vec<u8>,
    durable: Vec<u8>,
    dirty_blocks: Vec<usize>,
    off: bool,
    outage: bool,
    /// Requests served since the last cut or outage began or ended.
    served: u64,
    sockets: Vec<UnixStream>,
    boots: u64,
}

#[derive(Clone)]
pub struct Server(Arc<(Mutex<Disk>, Condvar)>);

impl Server {
    pub fn start(socket: &Path, defect: Option<Defect>) -> Self {
        let disk =
            Disk { defect, current: vec![0; SIZE], durable: vec![0; SIZE], ..Disk::default() };
        let server = Self(Arc::new((Mutex::new(disk), Condvar::new())));
        let (listener, handle) = (UnixListener::bind(socket).unwrap(), server.clone());
        thread::spawn(move || {
            for socket in listener.incoming().map(Result::unwrap) {
                let mut disk = server.wait(|_| true);
                if !disk.off {
                    disk.sockets.push(socket.try_clone().unwrap());
                    let (server, boot) = (server.clone(), disk.boots);
                    thread::spawn(move || server.converse(socket, boot));
                }
            }
        });
        handle
    }

    pub fn wait_for_load(&self) {
        drop(self.wait(|disk| disk.served > 3000));
    }

    /// Cuts the power at a moment when there is something to lose.
    pub fn cut(&self) {
        let mut disk = self.wait(|disk| disk.served > 3000 && disk.dirty_blocks.len() > 20);
        let disk = &mut *disk;
        for (index, block) in disk.dirty_blocks.drain(..).enumerate() {
            let kept = match disk.defect {
                Some(Defect::TearsBlocks) => BLOCK / 2,
                _ if block % 2 == 0 && index % 2 == 0 => BLOCK,
                _ => 0,
            };
            let range = block * BLOCK..block * BLOCK + kept;
            disk.durable[range.clone()].copy_from_slice(&disk.current[range]);
        }
        disk.current.clone_from(&disk.durable);
        disk.sockets.drain(..).for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
        (disk.off, disk.served, disk.boots) = (true, 0, disk.boots + 1);
    }

    pub fn power_on(&self) {
        self.wait(|_| true).off = false;
    }

    pub fn set_outage(&self, outage: bool) {
        let mut disk = self.wait(|_| true);
        (disk.outage, disk.served) = (outage, 0);
        self.0.1.notify_all();
    }

    fn wait(&self, ready: impl Fn(&Disk) -> bool) -> MutexGuard<'_, Disk> {
        self.0.1.wait_while(self.0.0.lock().unwrap(), |disk| !ready(disk)).unwrap()
    }

    fn converse(&self, mut socket: UnixStream, boot: u64) -> Option<()> {
        let (export, mut session) =
            (Export::new("disk", SIZE as u64), Session::new(Limits::default()));
        while !session.is_finished() {
            let mut requests = Vec::new();
            while let Some(event) = session.poll(&export).ok()? {
                if let Event::Request(request) = event {
                    requests.push(request);
                }
            }
            for Request { command, ticket } in requests.into_iter().rev() {
                let mut disk =
                    self.wait(|disk| !disk.outage || disk.defect == Some(Defect::IgnoresOutages));
                match (disk.boots == boot).then(|| disk.execute(command))? {
                    Some(data) => session.reply_data(ticket, &[Segment::Data(data)]),
                    None => session.reply_done(ticket),
                }
                self.0.1.notify_all();
            }
            session.write_to(&mut socket).ok()?;
            if session.wants_input() {
                session.read_from(&mut socket).ok().filter(|bytes| *bytes > 0)?;
            }
        }
        Some(())
    }
}

impl Disk {
    fn execute(&mut self, command: Command) -> Option<Bytes> {
        self.served += 1;
        match command {
            Command::Read { offset, length } => {
                let lagging = self.defect == Some(Defect::ReadsFromLaggingCopy);
                let source = if lagging { &self.durable } else { &self.current };
                let mut data = source[offset as usize..][..length as usize].to_vec();
                if self.defect == Some(Defect::FlipsBits) && self.served > 2000 {
                    data[100] ^= 1;
                }
                return Some(data.into());
            }
            Command::Write { offset, data, fua } => self.write(offset as usize, &data, fua),
            Command::Zero { offset, length, fua, .. } => {
                self.write(offset as usize, &vec![0; length as usize], fua);
            }
            Command::Flush => self.flush(),
            Command::Status { .. } | Command::Changes { .. } => {
                unreachable!("guests do not ask for block status")
            }
        }
        None
    }

    fn write(&mut self, offset: usize, data: &[u8], fua: bool) {
        self.current[offset..][..data.len()].copy_from_slice(data);
        self.dirty_blocks.extend(offset / BLOCK..(offset + data.len()).div_ceil(BLOCK));
        if fua {
            self.flush();
        }
    }

    fn flush(&mut self) {
        if self.defect != Some(Defect::IgnoresFlushes) {
            for range in self.dirty_blocks.drain(..).map(|at| at * BLOCK..(at + 1) * BLOCK) {
                self.durable[range.clone()].copy_from_slice(&self.current[range]);
            }
        }
    }
}
