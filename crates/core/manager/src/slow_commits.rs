//! Each volume's slowest recent commits, as its gateways have reported them. They are lost with the process.
//!
//! Invariant: a volume has a few at most, and only a gateway that it is granted to adds to them.

use holdfast_block::{Time, VolumeId};
use holdfast_wire::slow_commits::{SlowCommit, Slowest};
use rustc_hash::FxHashMap;

use crate::api::SlowCommitInfo;
use crate::mirror::Mirror;

#[derive(Default)]
pub struct SlowCommits {
    volumes: FxHashMap<VolumeId, Slowest>,
    sweep_at: Time,
}

impl SlowCommits {
    pub fn hear(&mut self, now: Time, commits: &[(VolumeId, SlowCommit)]) {
        for &(volume, commit) in commits {
            self.volumes.entry(volume).or_default().offer(now, commit);
        }
        if now >= self.sweep_at {
            self.sweep_at = now + Slowest::KEPT_FOR;
            self.volumes.retain(|_, it| it.expire(now));
        }
    }

    pub fn list(&self, now: Time, map: &Mirror, volume: VolumeId) -> Vec<SlowCommitInfo> {
        let commits = self.volumes.get(&volume).into_iter().flat_map(|it| it.list(now));
        let described = commits.map(|(age, causes)| SlowCommitInfo {
            seconds_ago: age.as_secs(),
            wait_us: causes.total().as_micros() as u64,
            limit_us: causes.limit.into(),
            share_us: causes.share.into(),
            failover_us: causes.failover.into(),
            network_us: causes.network.into(),
            drive_us: causes.drive.map_or(0, |it| it.micros.into()),
            drive: causes.drive.map(|it| map.place_of(it.drive)),
        });
        described.collect()
    }
}
