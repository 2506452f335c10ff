//! Waiting for a cluster that has been started.
//!
//! Invariant: when the wait ends well, a guest can be served. When it does not, it says why.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_manager::api::{DriveCondition, DriveStatus, Duty, Status};
use holdfast_runtime::client::Client;

use crate::LocalCluster;

/// A cluster with a bad drive or a long catch-up serves too, and must not be kept waiting.
const HEALTH_LIMIT: Duration = Duration::from_secs(20);
const SERVICE_LIMIT: Duration = Duration::from_secs(120);
const DISK_EVERY: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(50);

impl LocalCluster {
    pub fn await_service(&self) -> Result<()> {
        let (client, mut began) = (Client::new(&self.file), Instant::now());
        let mut disk_seen = began;
        loop {
            let status = client.status(true);
            if status.as_ref().is_ok_and(|it| self.serves(it)) || disk_seen.elapsed() > DISK_EVERY {
                disk_seen = Instant::now();
                if self.fit_elections_to_disk()? {
                    began = Instant::now();
                    continue;
                }
            }
            self.layout.members.iter().try_for_each(|member| self.check_running(member))?;
            for (name, _) in &self.shape().pools {
                let is_awaited =
                    |it: &DriveStatus| it.pool.as_ref() == Some(name) && it.duty == Duty::InService;
                if let Ok(status) = &status
                    && status.map_current
                    && status.drives.iter().any(is_awaited)
                    && status.pools.iter().all(|it| it.name != *name)
                {
                    // It is tried again in the next round.
                    client.create_pool(name, None).ok();
                }
            }
            let complaint = match status {
                Ok(status) if self.serves(&status) && self.is_whole(&status) => return Ok(()),
                Ok(status) if self.serves(&status) && began.elapsed() > HEALTH_LIMIT => {
                    eprintln!("It is not healthy yet:{}", problems(&status));
                    return Ok(());
                }
                Ok(status) => problems(&status),
                Err(error) => format!("\n  {error}"),
            };
            let logs = self.dir.join("logs");
            ensure!(
                began.elapsed() < SERVICE_LIMIT,
                "the cluster does not serve; its logs are in {}:{complaint}",
                logs.display()
            );
            std::thread::sleep(POLL_EVERY);
        }
    }

    fn serves(&self, status: &Status) -> bool {
        let gateways = status.gateways.iter().filter(|gateway| gateway.up).count();
        status.groups.total > 0
            && status.groups.not_serving == 0
            && gateways >= self.shape().gateways
    }

    fn is_whole(&self, status: &Status) -> bool {
        let drives = self.layout.members.iter().flat_map(|member| self.drives(member)).count();
        // In a cluster that holds data, a new drive gets its groups at leisure.
        let is_ready = |drive: &&DriveStatus| {
            drive.groups > 0 || (status.volumes > 0 && drive.condition == DriveCondition::Up)
        };
        status.healthy && status.drives.iter().filter(is_ready).count() >= drives
    }
}

fn problems(status: &Status) -> String {
    status
        .problems
        .iter()
        .map(|problem| format!("\n  {} {}", problem.what, problem.remedy))
        .collect()
}
