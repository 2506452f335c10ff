//! Tells the hypervisor's operator when a volume's guests are kept waiting, and by what.
//!
//! Invariant: each stall is logged once when it is noticed and once when it ends. Nothing here
//! changes what the volume does.

use std::time::Duration;

use holdfast_block::Time;

use super::Volume;

/// Far longer than any failover, so a healthy cluster never causes a message.
const NOTEWORTHY: Duration = Duration::from_secs(10);

impl Volume {
    /// Called about once a second. `parked` counts the requests that have yet to reach the volume.
    pub fn log_stall(&mut self, now: Time, parked: usize) {
        let is_old = |since: Time| now - since >= NOTEWORTHY;
        let (requests, flushes) = (self.requests_under_way(), self.flushes.count());
        // A guest that waits soon stops asking, unless it also uses groups that do answer.
        let is_stalled = requests + flushes + parked > 0
            && (is_old(self.used_at)
                || self.streams.iter().any(|it| it.troubled_since().is_some_and(is_old)));
        if is_stalled == std::mem::replace(&mut self.is_stalled, is_stalled) {
            return;
        }
        let volume = &self.spec().name;
        if !is_stalled {
            return tracing::info!(volume, "its guests are no longer waiting");
        }
        let silent =
            self.streams.iter().filter(|it| !it.is_open() || it.troubled_since().is_some());
        let silent_groups: Vec<_> = silent.map(|it| it.address().1.0).collect();
        tracing::warn!(
            volume,
            requests,
            flushes,
            parked,
            ?silent_groups,
            "its guests have waited for {NOTEWORTHY:?}. Run `holdfast status` to see why"
        );
    }
}
