//! The control plane, which is the managers and etcd's members, as one manager finds it.
//!
//! Invariant: a peer is ready only if it has just shown that it can do its part in changing the map.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// By its position in the cluster file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    Manager(usize),
    EtcdMember(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PeerStatus {
    /// Its position in the cluster file, from 0.
    pub index: usize,
    pub address: String,
    #[serde(flatten)]
    pub state: PeerState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PeerState {
    pub condition: PeerCondition,
    /// Why it is not ready, or silent.
    pub reason: Option<String>,
    /// Only for an etcd member that answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub database: Option<EtcdDatabase>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PeerCondition {
    /// A manager that can change the map, or an etcd member that votes and has caught up.
    Ready,
    /// It answers, but is not ready.
    NotReady,
    Silent,
    /// It has been asked, and there is no recent enough answer yet.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EtcdDatabase {
    pub is_leader: bool,
    /// This is what etcd's quota limits. It falls only when the member is defragmented.
    pub file_bytes: u64,
    pub used_bytes: u64,
    /// It has reached its quota, so etcd refuses every change.
    pub is_full: bool,
}

impl PeerStatus {
    pub fn is_ready(&self) -> bool {
        self.state.condition == PeerCondition::Ready
    }
}

impl PeerState {
    pub fn ready() -> Self {
        Self { condition: PeerCondition::Ready, ..Self::default() }
    }
}

impl PeerCondition {
    pub fn because(self, reason: impl Into<String>) -> PeerState {
        PeerState { condition: self, reason: Some(reason.into()), database: None }
    }
}
