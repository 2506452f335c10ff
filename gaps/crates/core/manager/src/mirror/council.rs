//! The managers whose word counts. docs/design/old-maps.md says how that set changes.
//!
//! Invariant: a member is an index at one address, so a machine and its replacement never share a vote.

use std::collections::BTreeMap;

use holdfast_format::Release;
use holdfast_map::{ManagerId, Share, Vote};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Each with the address of its API.
pub type Managers = BTreeMap<ManagerId, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    pub members: Managers,
    /// Who are to follow them. Until they have, "most managers" means most of both.
    pub next: Option<Managers>,
    /// How many councils there have been before this one.
    pub changes: u64,
}

impl Council {
    pub fn of(members: Managers) -> Self {
        Self { members, next: None, changes: 0 }
    }

    pub fn followed_by(&self, members: Managers) -> Self {
        Self { members, next: None, changes: self.changes + 1 }
    }

    pub fn lists(&self) -> [&Managers; 2] {
        [&self.members, self.next.as_ref().unwrap_or(&self.members)]
    }

    /// Whether these, if they all ran, would be most managers.
    pub fn is_mostly_among(&self, managers: &Managers) -> bool {
        Vote::are_most(managers.iter().map(|(&id, address)| self.vote_of(id, address)))
    }

    pub fn vote_of(&self, id: ManagerId, address: &str) -> Vote {
        let share = |list: &Managers| Share {
            is_member: list.get(&id).is_some_and(|it| it == address),
            members: list.len() as u16,
        };
        Vote { council: self.digest(), shares: self.lists().map(share) }
    }

    pub fn digest(&self) -> u64 {
        XxHash3_64::oneshot(&Release::earliest_for(self).1)
    }
}

/// As a testimony names its author's.
pub fn address_digest(address: &str) -> u64 {
    XxHash3_64::oneshot(address.as_bytes())
}
