//! A disk in memory behind a [`Session`]. Invariant: it answers what has piled up in reverse order.

use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use holdfast_nbd::server::{Context, Event, Export, Limits, Request, Segment, Session};
use holdfast_nbd::{BASE_ALLOCATION, Command, Extent};
use tempfile::TempDir;

pub struct RamServer {
    pub uri: String,
    pub dir: TempDir,
}

pub fn serve(export: Export) -> RamServer {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("nbd.sock");
    let uri = format!("nbd+unix:///{}?socket={}", export.name, path.display());
    let listener = UnixListener::bind(path).unwrap();
    let disk = Arc::new(Mutex::new(vec![0; export.size as usize]));
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let (export, disk) = (export.clone(), disk.clone());
            std::thread::spawn(move || converse(socket.unwrap(), &export, &disk));
        }
    });
    RamServer { uri, dir }
}

fn converse(mut socket: UnixStream, export: &Export, disk: &Mutex<Vec<u8>>) -> Option<()> {
    let mut session = Session::new(Limits::default());
    while !session.is_finished() {
        let mut requests = Vec::new();
        while let Some(event) = session.poll(export).ok()? {
            if let Event::Request(request) = event {
                requests.push(request);
            }
        }
        for request in requests.into_iter().rev() {
            answer(&mut session, request, &mut disk.lock().unwrap());
        }
        session.write_to(&mut socket).ok()?;
        if session.wants_input() {
            session.read_from(&mut socket).ok().filter(|bytes| *bytes > 0)?;
        }
    }
    Some(())
}

/// Sectors of zeros count as holes, and in any other context the rest count as dirty.
pub fn answer(session: &mut Session, Request { command, ticket }: Request, disk: &mut [u8]) {
    let range = |offset: u64, length: u32| offset as usize..offset as usize + length as usize;
    let is_hole = |sector: &[u8]| sector == [0; 512];
    match command {
        Command::Read { offset, length } => {
            let segment = |sector: &[u8]| match is_hole(sector) {
                true => Segment::Zeros(512),
                false => Segment::Data(Bytes::copy_from_slice(sector)),
            };
            let segments: Vec<_> = disk[range(offset, length)].chunks(512).map(segment).collect();
            return session.reply_data(ticket, &segments);
        }
        Command::Changes { .. } => unreachable!("a session asks for status instead"),
        Command::Status { offset, length } => {
            let list = |context: &Context| -> Vec<Extent> {
                let extent = |sector| match (context.name == BASE_ALLOCATION, is_hole(sector)) {
                    (true, true) => Extent::hole(512),
                    (true, false) => Extent::data(512),
                    (false, hole) => Extent { length: 512, flags: u32::from(!hole) },
                };
                disk[range(offset, length)].chunks(512).map(extent).collect()
            };
            let lists: Vec<_> = session.contexts().iter().map(list).collect();
            return session.reply_extents(ticket, &lists);
        }
        Command::Write { offset, data, .. } => {
            disk[range(offset, data.len() as u32)].copy_from_slice(&data);
        }
        Command::Zero { offset, length, .. } => {
            disk[range(offset, length)].fill(0);
        }
        Command::Flush => {}
    }
    session.reply_done(ticket);
}
