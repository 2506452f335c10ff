//! A connection to one volume, by NBD or by vhost-user-blk.
//!
//! Invariant: both take the same commands and give the same answers, so one workload measures both.

use std::os::fd::{AsFd, BorrowedFd};

use holdfast_nbd::Command;
use holdfast_nbd::client::{Address, Answer, Client, Options, Uri};
use holdfast_vhost::{self as vhost, Outcome};

use crate::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frontend {
    Nbd,
    /// At the socket that a Holdfast gateway keeps beside the volume's NBD one.
    VhostUser,
}

pub enum Connection {
    Nbd(Box<Client>),
    VhostUser(Box<vhost::Client>),
}

impl Connection {
    pub fn open(uri: &Uri, frontend: Frontend, options: &Options) -> Result<Self, Problem> {
        Ok(match (frontend, &uri.address) {
            (Frontend::Nbd, _) => Self::Nbd(Box::new(Client::connect_with(uri, options)?)),
            (Frontend::VhostUser, Address::Unix(path)) => {
                let path = path.with_extension(vhost::SOCKET_EXTENSION);
                Self::VhostUser(Box::new(vhost::Client::connect(&path)?))
            }
            (Frontend::VhostUser, Address::Tcp { .. }) => return Err(Problem::NotLocal),
        })
    }

    pub fn submit(&mut self, cookie: u64, command: Command) {
        match self {
            Self::Nbd(client) => client.submit(cookie, command),
            Self::VhostUser(client) => client.submit(cookie, command),
        }
    }

    /// Returns whether the socket is full. A broken one polls as readable, so `receive` sees its
    /// last replies and then its end.
    pub fn send(&mut self) -> bool {
        match self {
            Self::Nbd(client) => matches!(client.send(), Ok(false)),
            Self::VhostUser(client) => client.send().is_err(),
        }
    }

    pub fn descriptors(&self) -> Vec<BorrowedFd<'_>> {
        match self {
            Self::Nbd(client) => vec![client.as_fd()],
            Self::VhostUser(client) => client.descriptors().into(),
        }
    }

    /// Returns whether the connection is still good.
    pub fn receive(&mut self) -> bool {
        match self {
            Self::Nbd(client) => client.receive().is_ok(),
            Self::VhostUser(client) => client.receive().is_ok(),
        }
    }

    pub fn next_answer(&mut self) -> Result<Option<(u64, Answer)>, Problem> {
        Ok(match self {
            Self::Nbd(client) => match client.next_completion()? {
                Some(done) => {
                    Some((done.cookie, done.result.map_err(holdfast_nbd::client::Error::from)?))
                }
                None => None,
            },
            Self::VhostUser(client) => match client.next_completion()? {
                Some((cookie, Outcome::Done)) => Some((cookie, Answer::Done)),
                Some((cookie, Outcome::Data(data))) => Some((cookie, Answer::Data(data.joined()))),
                Some((_, Outcome::Failed | Outcome::Unsupported)) => return Err(Problem::Failed),
                None => None,
            },
        })
    }

    pub fn close(self) {
        if let Self::Nbd(client) = self {
            client.disconnect();
        }
    }
}
