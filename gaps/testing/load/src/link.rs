//! One volume's connection, which outlives its server.
//!
//! Invariant: like QEMU, it sends again exactly the requests that were unanswered when the
//! connection broke. Their clocks keep running, and no other volume waits for the redial.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use holdfast_nbd::Command;
use holdfast_nbd::client::{Answer, Options, Uri};
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;

use crate::connection::{Connection, Frontend};
use crate::{Nanos, Problem};

const REDIAL_PAUSE: Duration = Duration::from_millis(5);

pub struct Outstanding<Tag> {
    pub command: Command,
    pub tag: Tag,
    pub since: Nanos,
}

enum State {
    Up {
        client: Connection,
        interest: EventFlags,
    },
    /// A thread dials until it fills this slot, or finds that nobody else holds it.
    Dialling(Arc<Mutex<Option<Connection>>>),
}

pub struct Link<Tag> {
    pub uri: Uri,
    pub reconnects: u64,
    frontend: Frontend,
    state: State,
    outstanding: Slab<Outstanding<Tag>>,
}

impl<Tag> Link<Tag> {
    pub fn connect(uri: &Uri, frontend: Frontend) -> Result<Self, Problem> {
        let client = Connection::open(uri, frontend, &Options::default())?;
        let state = State::Up { client, interest: EventFlags::empty() };
        Ok(Self { uri: uri.clone(), reconnects: 0, frontend, state, outstanding: Slab::new() })
    }

    pub fn in_flight(&self) -> usize {
        self.outstanding.len()
    }

    pub fn oldest(&self) -> Option<Nanos> {
        self.outstanding.iter().map(|(_, request)| request.since).min()
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.state, State::Dialling(_))
    }

    pub fn submit(&mut self, now: Nanos, tag: Tag, command: Command) {
        if let State::Up { client, .. } = &mut self.state {
            client.submit(self.outstanding.vacant_key() as u64, command.clone());
        }
        self.outstanding.insert(Outstanding { command, tag, since: now });
    }

    /// Sends what is queued, and has `poller` report this link as `token` when it can go on.
    pub fn send(&mut self, poller: &OwnedFd, token: u64) -> rustix::io::Result<()> {
        self.adopt_new_connection();
        let State::Up { client, interest } = &mut self.state else { return Ok(()) };
        let wanted = if client.send() { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        let had = std::mem::replace(interest, wanted);
        if had == wanted {
            return Ok(());
        }
        let watch = if had.is_empty() { epoll::add } else { epoll::modify };
        let mut files = client.descriptors().into_iter();
        files.try_for_each(|file| watch(poller, file, EventData::new_u64(token), wanted))
    }

    pub fn receive(&mut self) {
        if let State::Up { client, .. } = &mut self.state
            && !client.receive()
        {
            self.state = State::Dialling(dial(self.uri.clone(), self.frontend));
        }
    }

    /// The next request that succeeded. One that failed ends the benchmark.
    pub fn next_answer(&mut self) -> Result<Option<(Outstanding<Tag>, Answer)>, Problem> {
        let State::Up { client, .. } = &mut self.state else { return Ok(None) };
        let Some((cookie, answer)) = client.next_answer()? else { return Ok(None) };
        Ok(Some((self.outstanding.remove(cookie as usize), answer)))
    }

    fn adopt_new_connection(&mut self) {
        let State::Dialling(slot) = &self.state else { return };
        let Some(mut client) = slot.lock().expect("dialling never panics").take() else { return };
        for (cookie, request) in &self.outstanding {
            client.submit(cookie as u64, request.command.clone());
        }
        self.reconnects += 1;
        self.state = State::Up { client, interest: EventFlags::empty() };
    }

    pub fn close(self) {
        if let State::Up { client, .. } = self.state {
            client.close();
        }
    }
}

fn dial(uri: Uri, frontend: Frontend) -> Arc<Mutex<Option<Connection>>> {
    let slot = Arc::new(Mutex::new(None));
    let shared = Arc::clone(&slot);
    std::thread::spawn(move || {
        let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
        while Arc::strong_count(&shared) > 1 {
            if let Ok(client) = Connection::open(&uri, frontend, &options) {
                return *shared.lock().expect("adopting never panics") = Some(client);
            }
            std::thread::sleep(REDIAL_PAUSE);
        }
    });
    slot
}
