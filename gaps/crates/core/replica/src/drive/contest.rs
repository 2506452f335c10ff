//! Whether a drive with this one's identity is in use elsewhere. It is if this is a copy of it, or another
//! path to the same device, and its server runs. Such a server can have any name and any host id.
//!
//! Invariant: the drive counts as free only on a manager's word, and never while any manager hears of it
//! from another place. It counts as taken only if one manager has heard that twice, some time apart.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{Endpoint, ManagerId};
use holdfast_wire::Message;
use holdfast_wire::control::{Claim, Holder, ToManager};

use crate::config::Config;
use crate::context::Shared;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// Servers report each second. A machine takes longer than this to boot, so a boot waits for nothing.
const GONE_AFTER: Duration = Duration::from_secs(2);
/// The first manager to answer may have only just started, or be cut off from the holder. And when an
/// original and its clone boot together, this lets the original be first.
const MOVED_DRIVE_WAITS: Duration = Duration::from_secs(3);

pub struct Contest {
    /// How long managers must have been answering.
    wait: Duration,
    ask_at: Time,
    first_answer: Option<Time>,
    /// When the holder would count as gone, by each manager's first answer that named it.
    first_deadlines: BTreeMap<ManagerId, Time>,
    /// Likewise by the latest news.
    deadline: Time,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Free,
    InUse(Holder),
}

impl Contest {
    /// `has_moved` says that the drive was last used from another IP address, or on another medium.
    pub fn new(now: Time, has_moved: bool) -> Self {
        Self {
            wait: if has_moved { MOVED_DRIVE_WAITS } else { Duration::ZERO },
            ask_at: now,
            first_answer: None,
            first_deadlines: BTreeMap::new(),
            deadline: now,
        }
    }

    pub fn wake_at(&self) -> Time {
        self.ask_at
    }

    pub fn ask_if_due(&mut self, shared: &mut Shared, config: &Config, slot: &str, drive: DriveId) {
        if shared.now < self.ask_at {
            return;
        }
        self.ask_at = shared.now + ASK_EVERY;
        let claim = Claim {
            nonce: config.entropy,
            drive,
            place: config.own_place(),
            server: config.server.clone(),
            slot: slot.into(),
            address: config.address,
        };
        for &manager in &config.managers {
            let message = Message::ToManager(ToManager::Claim(claim.clone()));
            shared.post.send(Endpoint::Manager(manager), None, message);
        }
    }

    pub fn hear(&mut self, now: Time, from: ManagerId, holder: Option<&Holder>) -> Option<Verdict> {
        let first_answer = *self.first_answer.get_or_insert(now);
        if let Some(holder) = holder.filter(|it| it.silent_for < GONE_AFTER) {
            let deadline = now + (GONE_AFTER - holder.silent_for);
            self.deadline = self.deadline.max(deadline);
            let first = *self.first_deadlines.entry(from).or_insert(deadline);
            if deadline - first > Holder::ALIVE_AFTER {
                return Some(Verdict::InUse(holder.clone()));
            }
        }
        (now >= self.deadline && now - first_answer >= self.wait).then_some(Verdict::Free)
    }
}
