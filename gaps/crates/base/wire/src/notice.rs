//! What transports tell each other, unseen by the cores: chiefly news about credentials and reports
//! for the audit log, which docs/operating/security.md explains.
//!
//! Invariant: nobody can make a process report refusals without bound.

use std::collections::BTreeMap;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::GatewayId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const PERIOD: Duration = Duration::from_secs(10);
const MOST_KEYS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// From a manager: all that has ever been revoked.
    Revoked(Vec<Serial>),
    /// The sender has a new credential, so the connection need not end with the old one.
    Renewal(Renewal),
    /// To every manager.
    Refusal(Refusal),
    /// Means nothing. Its arrival shows TCP that the packets before it were lost.
    Probe,
    /// From a manager, which ignores the receiver because it cannot speak this, the active release.
    Unspoken(crate::Release),
    /// To every manager, on each connection and whenever it changes.
    Machine(Machine),
}

/// What a process finds around it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// A digest of the managers' addresses that it goes by.
    pub managers: u64,
    /// Its cluster file has gone, or could not be started from.
    pub lacks_cluster_file: bool,
    /// The file system with its state is full, or refuses writes.
    pub cannot_save: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub chain: Vec<Vec<u8>>,
    /// With the new key, of a secret that belongs to this connection.
    pub signature: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// Tells the managers' copies of one report from a repeat of the offence.
    pub at: u64,
    pub who: Culprit,
    pub what: String,
    pub why: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Culprit {
    Stranger,
    Named(String),
    Gateway(GatewayId),
}

/// Names a certificate or an authority. It is written as 16 hexadecimal digits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(try_from = "String", into = "String")]
pub struct Serial(pub u64);

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Serial {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl TryFrom<String> for Serial {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}

impl From<Serial> for String {
    fn from(serial: Serial) -> Self {
        serial.to_string()
    }
}

/// Lets each key through `EACH` times in ten seconds, so that one offender cannot hide another.
pub struct Ration<Key, const EACH: u32> {
    until: Time,
    used: BTreeMap<Key, u32>,
}

impl<Key, const EACH: u32> Default for Ration<Key, EACH> {
    fn default() -> Self {
        Self { until: Time(0), used: BTreeMap::new() }
    }
}

impl<Key: Ord, const EACH: u32> Ration<Key, EACH> {
    pub fn allows(&mut self, now: Time, key: Key) -> bool {
        if now >= self.until {
            *self = Self { until: now + PERIOD, used: BTreeMap::new() };
        }
        if self.used.len() >= MOST_KEYS {
            return false;
        }
        let used = self.used.entry(key).or_default();
        *used = used.saturating_add(1);
        *used <= EACH
    }
}

/// One process's refusals, on their way to its own log and to the managers'.
#[derive(Default)]
pub struct Refusals(Ration<(Culprit, String), 4>);

impl Refusals {
    /// `why` must be one of a few fixed texts. `None` if that offender has had its share of them.
    pub fn note(
        &mut self,
        now: Time,
        who: Culprit,
        what: impl fmt::Display,
        why: impl fmt::Display,
    ) -> Option<Refusal> {
        let why = why.to_string();
        self.0.allows(now, (who.clone(), why.clone())).then(|| {
            tracing::warn!(?who, "refused {what}: {why}");
            Refusal { at: now.0, who, what: what.to_string(), why }
        })
    }
}
