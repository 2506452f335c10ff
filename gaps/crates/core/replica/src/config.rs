//! Invariant: no setting here can make an answer wrong. The one span that can, the read lease, is
//! a constant, so that no two servers can disagree on it.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{ChecksumKey, ClusterId};
use holdfast_map::{ManagerId, PermitKey, ShardId};
use holdfast_store::{Owner, Recovery};

use crate::{Claims, Recover};

/// How long a primary serves reads on the strength of one round of acknowledgements.
pub const LEASE: Duration = Duration::from_millis(1000);
/// How long a new epoch waits out its predecessor's lease, allowing for clocks of unequal rate.
pub const LEASE_WAIT: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Config {
    pub build: holdfast_wire::Build,
    pub id: ShardId,
    pub server: String,
    /// Stands for its machine, through all its boots.
    pub host: String,
    pub rack: String,
    /// Where others reach this shard.
    pub address: SocketAddr,
    /// The same for all the shards of a server, and for no other process that can run beside it at that
    /// IP address.
    pub place: u64,
    pub cluster: ClusterId,
    pub key: ChecksumKey,
    pub permits: PermitKey,
    pub managers: Vec<ManagerId>,
    pub timing: Timing,
    /// Says where the work of a recovery is done, such as [`recover_in_place`](crate::recover_in_place).
    pub recover: fn(Recovery) -> Box<dyn Recover>,
    /// The same for all the shards of a server.
    pub claims: Claims,
    /// Fresh randomness for each start.
    pub entropy: u64,
}

impl Config {
    pub(crate) fn owner(&self) -> Owner {
        Owner::new(&self.host, &self.server)
    }

    /// No other process that runs at the same time has it.
    pub(crate) fn own_place(&self) -> u64 {
        let all = format!("{} {} {}", self.id.server.0, self.address.ip(), self.place);
        ChecksumKey::new([0; 32]).of_bytes(all.as_bytes()).0
    }
}

#[derive(Clone, Debug)]
pub struct Timing {
    /// Between pings to a shard that owes an answer.
    pub heartbeat: Duration,
    /// How long a peer may leave messages unanswered, or alone hold up writes, before it is dropped
    /// without further evidence against it.
    pub silence: Duration,
    /// How long the background scrub takes to read a whole drive.
    pub scrub_period: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            silence: Duration::from_millis(450),
            scrub_period: Duration::from_secs(14 * 24 * 3600),
        }
    }
}

impl Timing {
    /// How often timers are looked at while anything is going on.
    pub(crate) fn tick(&self) -> Duration {
        self.heartbeat / 10
    }

    /// How long a broken connection may take to come back before its peer is taken for dead.
    pub(crate) fn redial(&self) -> Duration {
        self.tick() * 3
    }

    /// How long a server or drive may be silent while others answer, if the longest delay seen
    /// lately was `peak`. Delays have long tails, so the margin is wide.
    pub(crate) fn short_silence(&self, peak: Duration) -> Duration {
        (peak * 8).clamp(self.silence / 6, self.silence)
    }

    /// How old a follower's last echo may be before a gateway's challenge makes it be pinged.
    /// Gateways need a recent one, whatever the heartbeat.
    pub(crate) fn fresh(&self) -> Duration {
        (self.heartbeat * 2).min(Duration::from_millis(200))
    }

    /// Between repeats of an unanswered request.
    pub(crate) fn retry(&self) -> Duration {
        self.heartbeat / 2
    }

    /// How long a drive that has just started waits for the others, and how long one request may
    /// take before its drive is taken for hung.
    pub(crate) fn patience(&self) -> Duration {
        self.silence * 4
    }

    /// Between signs of life in an idle group, where a drive can vanish behind a healthy server.
    pub(crate) fn idle_check(&self) -> Duration {
        self.patience() * 2
    }

    /// Managers expect one each second, whatever the heartbeat.
    pub(crate) fn report(&self) -> Duration {
        (self.heartbeat * 10).min(Duration::from_secs(1))
    }
}
