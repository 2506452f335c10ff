//! The flags that say how a server's or a gateway's threads wait for work.

use std::time::Duration;

use anyhow::Result;
use holdfast_runtime::{Cores, Waiting};

#[derive(clap::Args)]
pub struct WaitingFlags {
    /// How long a busy thread looks for more work before it sleeps, while no other thread wants its
    /// core. 0s saves CPU at light loads, and makes commits slower.
    // Polling is on by default, and 0s is the mode that saves CPU. At 4,000 commits a second it
    // took 453 µs of CPU for each write against 2,150, but the median commit took 635 µs against
    // 271 (single runs). The commit wait comes first, so use 0s only where cores or power matter
    // more. See journal/polling.md.
    #[arg(long, value_name = "DURATION", value_parser = crate::units::parse_duration)]
    #[arg(default_value = "1ms")]
    poll: Duration,
    /// The numbers of cores that are set aside for this process, such as 2,3 or 8-11. A thread is
    /// pinned to each and never sleeps, whatever --poll says.
    // Spares every request a wake-up, however light the load. Off by default, because it keeps those
    // cores busy when idle, and only the operator knows which are free. Turn it on where cores can be
    // kept from guests. See journal/runtime-of-a-commit.md.
    #[arg(long, value_name = "LIST")]
    dedicated_cores: Option<Cores>,
}

impl WaitingFlags {
    pub fn checked(&self) -> Result<Waiting> {
        let Some(cores) = &self.dedicated_cores else { return Ok(Waiting::Polling(self.poll)) };
        cores.check()?;
        Ok(Waiting::Dedicated(cores.clone()))
    }
}
