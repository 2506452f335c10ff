//! Why a benchmark has no score.

use std::time::Duration;

use holdfast_nbd::client;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Settings(&'static str),
    #[error("{uri}: {problem}")]
    Volume { uri: String, problem: Problem },
    #[error("cannot read the CPU time in {path}: {source}")]
    Cpu { path: String, source: std::io::Error },
    #[error("cannot wait for the sockets: {0}")]
    Poll(#[from] rustix::io::Errno),
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error(
        "WRONG DATA at offset {offset}: write {expected} was acknowledged, but it holds {found}"
    )]
    WrongData { offset: u64, expected: u32, found: String },
    #[error("it holds data that the benchmark would destroy. Use --force if it is expendable")]
    HoldsData,
    #[error("the benchmark needs a writable export of at least 4M that supports flush")]
    Unfit,
    #[error("a request went unanswered for {0:?}. Check the server, or raise --patience")]
    Stuck(Duration),
    #[error("vhost-user reaches only a gateway on this host; name a nbd+unix URI")]
    NotLocal,
    #[error("a request failed. vhost-user cannot say why; see `holdfast status`")]
    Failed,
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error("over vhost-user: {0}")]
    VhostUser(#[from] holdfast_vhost::Error),
}

impl Problem {
    pub fn on(self, uri: &client::Uri) -> Error {
        Error::Volume { uri: uri.to_string(), problem: self }
    }
}
