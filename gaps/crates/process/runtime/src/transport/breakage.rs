//! Why connections end, and the log of it.
//!
//! Invariant: neither a stranger nor a dead peer can flood the log, or crowd the other out of it.

use std::fmt::Display;
use std::io;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_trust::{Distrust, distrust_in};
use holdfast_wire::frame::FrameError;
use holdfast_wire::handshake::HandshakeError;
use rustc_hash::FxHashMap;

const REPEAT_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum Breakage {
    #[error("the other end closed it")]
    Closed,
    #[error("the other end has started a new one")]
    Replaced,
    #[error("it has not been used for a long time")]
    Unused,
    #[error("the cluster file no longer has that address")]
    Moved,
    #[error("no answer came in time")]
    TimedOut,
    #[error("the other end takes messages more slowly than they are queued")]
    Overflow,
    #[error("the gateway sent a message that is refused: {0}")]
    Forbidden(&'static str),
    #[error(transparent)]
    Io(io::Error),
    #[error("{0}")]
    Distrust(#[from] Distrust),
    #[error(
        "the other end refuses this process's credential, which may be revoked, expired or another \
         cluster's; `holdfast audit` says which"
    )]
    Refused,
    #[error(
        "the managers refuse this process, because the cluster is at {}, which this build ({}) does not speak; \
         install a build of that release", .0, crate::own_build()
    )]
    Unspoken(holdfast_wire::Release),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error(transparent)]
    Frame(#[from] FrameError),
}

impl From<io::Error> for Breakage {
    fn from(error: io::Error) -> Self {
        match distrust_in(&error) {
            Some(why) => Self::Distrust(why),
            None if crate::tls::is_refusal(&error) => Self::Refused,
            None => Self::Io(error),
        }
    }
}

impl From<tokio::time::error::Elapsed> for Breakage {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::TimedOut
    }
}

type Kind = (Discriminant<Breakage>, Option<Discriminant<HandshakeError>>);

/// Logs each kind of breakage at most once in a while.
#[derive(Default)]
pub(super) struct BreakageLog {
    /// When each may be logged again, and how many have been passed over.
    kinds: FxHashMap<Kind, (Time, u64)>,
}

impl BreakageLog {
    pub fn record(&mut self, now: Time, connection: impl Display, breakage: &Breakage) {
        let detail = match breakage {
            Breakage::Handshake(error) => Some(discriminant(error)),
            _ => None,
        };
        let (quiet_until, skipped) =
            self.kinds.entry((discriminant(breakage), detail)).or_default();
        if now < *quiet_until {
            *skipped += 1;
            return tracing::debug!("connection {connection}: {breakage}");
        }
        *quiet_until = now + REPEAT_AFTER;
        let similar = Some(std::mem::take(skipped)).filter(|&count| count > 0);
        match breakage {
            Breakage::Handshake(_)
            | Breakage::Frame(_)
            | Breakage::Unspoken(_)
            | Breakage::Overflow
            | Breakage::Forbidden(_)
            | Breakage::Distrust(_)
            | Breakage::Refused => {
                tracing::warn!(similar, "closed the connection {connection}: {breakage}");
            }
            _ => tracing::info!(similar, "connection {connection}: {breakage}"),
        }
    }
}
