//! A manager's settings. Invariant: none of them bears on safety, so managers may disagree.

use std::time::Duration;

use holdfast_wire::Build;

#[derive(Clone, Debug)]
pub struct Config {
    /// The program that it is part of. Tests name a later one, to mix two releases.
    pub build: Build,
    /// How long a drive may be away before its copies are rebuilt elsewhere.
    pub rebuild_grace: Duration,
    /// For which the body that a volume has left is kept, while some gateway has yet to hear of that. Afterwards
    /// that gateway's guests must wait for a manager.
    pub move_grace: Duration,
    /// The same, for a group that cannot take writes until it has another copy.
    pub urgent_grace: Duration,
    /// How long a drive or server that has limped must keep up before it is counted again.
    pub probation: Duration,
    /// How long no new drive must have appeared before groups are founded.
    pub settle: Duration,
    /// How long the cluster must have been uneven before anything is moved to even it out.
    pub balance_after: Duration,
    /// The most copies that a drive pulls, or supplies, before it is given no more moves.
    pub moves_per_drive: usize,
    /// The most groups to aim for on a drive. A cluster of fewer drives than this aims for as
    /// many groups on each as it has drives.
    pub groups_per_drive: usize,
    /// How many copysets to found at most, or one for each drive if that is more.
    pub copysets: usize,
    /// In a small cluster.
    pub groups_per_volume: usize,
    /// What that falls to as the cluster grows.
    pub fewest_groups_per_volume: usize,
    /// The most that a volume gets for its size alone.
    pub groups_per_large_volume: usize,
    /// How often an idle manager checks that etcd answers.
    pub probe_period: Duration,
    /// At most etcd's `--max-txn-ops`, less eight for the operations inside a swap.
    pub swaps_per_transaction: usize,
    /// etcd's `--quota-backend-bytes`, which it cannot be asked for. The map may fill three quarters.
    pub etcd_quota_bytes: u64,
    /// Whether a bad edit is a panic, so that no test overlooks one. The daemon only refuses it.
    pub is_strict: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            build: Build::default(),
            move_grace: Duration::from_secs(10),
            rebuild_grace: Duration::from_secs(600),
            urgent_grace: Duration::from_secs(10),
            probation: Duration::from_secs(20),
            settle: Duration::from_secs(1),
            balance_after: Duration::from_secs(10),
            moves_per_drive: 2,
            groups_per_drive: 32,
            copysets: 3600,
            groups_per_volume: 16,
            fewest_groups_per_volume: 4,
            groups_per_large_volume: 256,
            probe_period: Duration::from_millis(200),
            swaps_per_transaction: 120,
            etcd_quota_bytes: 8 << 30,
            is_strict: true,
        }
    }
}
