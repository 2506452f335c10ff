//! One volume's connection, which outlives its server.
//!
//! Invariant: like QEMU, it sends again exactly the requests that were unanswered when the
//! connection broke. Their clocks keep running, and no other volume waits for the redial.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use holdfast_nbd::Command;
use holdfast_nbd::client::{self, Answer, Client, Options, Uri};
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;

use crate::{Nanos, Problem};

const REDIAL_PAUSE: Duration = Duration::from_millis(5);

pub struct Outstanding<Tag> {
    pub command: Command,
    pub tag: Tag,
    pub since: Nanos,
}

enum State {
    Up {
        client: Box<Client>,
        interest: EventFlags,
    },
    /// A thread dials until it fills this slot, or finds that nobody else holds it.
    Dialling(Arc<Mutex<Option<Client>>>),
}

pub struct Link<Tag> {
    pub uri: Uri,
    pub reconnects: u64,
    state: State,
    outstanding: Slab<Outstanding<Tag>>,
}

impl<Tag> Link<Tag> {
    pub fn connect(uri: &Uri) -> Result<Self, Problem> {
        let client = Box::new(Client::connect(uri)?);
        let state = State::Up { client, interest: EventFlags::empty() };
        Ok(Self { uri: uri.clone(), reconnects: 0, state, outstanding: Slab::new() })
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
        // A broken socket polls as readable, so `receive` sees its last replies and then its end.
        let full = matches!(client.send(), Ok(false));
        let wanted = if full { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        match std::mem::replace(interest, wanted) {
            had if had == wanted => Ok(()),
            had if had.is_empty() => {
                epoll::add(poller, &**client, EventData::new_u64(token), wanted)
            }
            _ => epoll::modify(poller, &**client, EventData::new_u64(token), wanted),
        }
    }

    pub fn receive(&mut self) {
        if let State::Up { client, .. } = &mut self.state
            && client.receive().is_err()
        {
            self.state = State::Dialling(dial(self.uri.clone()));
        }
    }

    /// The next request that succeeded. One that failed ends the benchmark.
    pub fn next_answer(&mut self) -> Result<Option<(Outstanding<Tag>, Answer)>, client::Error> {
        let State::Up { client, .. } = &mut self.state else { return Ok(None) };
        let Some(completion) = client.next_completion()? else { return Ok(None) };
        Ok(Some((self.outstanding.remove(completion.cookie as usize), completion.result?)))
    }

    fn adopt_new_connection(&mut self) {
        let State::Dialling(slot) = &self.state else { return };
        let Some(mut client) = slot.lock().expect("dialling never panics").take() else { return };
        for (cookie, request) in &self.outstanding {
            client.submit(cookie as u64, request.command.clone());
        }
        self.reconnects += 1;
        self.state = State::Up { client: Box::new(client), interest: EventFlags::empty() };
    }

    pub fn close(self) {
        if let State::Up { client, .. } = self.state {
            client.disconnect();
        }
    }
}

fn dial(uri: Uri) -> Arc<Mutex<Option<Client>>> {
    let slot = Arc::new(Mutex::new(None));
    let shared = Arc::clone(&slot);
    std::thread::spawn(move || {
        let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
        while Arc::strong_count(&shared) > 1 {
            if let Ok(client) = Client::connect_with(&uri, &options) {
                return *shared.lock().expect("adopting never panics") = Some(client);
            }
            std::thread::sleep(REDIAL_PAUSE);
        }
    });
    slot
}
