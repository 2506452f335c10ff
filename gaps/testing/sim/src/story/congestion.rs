//! Guests ask for twice what the network carries, and then for half of it.
//!
//! Invariant: an overload must not feed on itself. Nobody is dropped, the cluster keeps doing nearly
//! as much as it can at best, and the waits come back down when the load does.

use std::time::Duration;

use crate::Failure;
use crate::dice::millis;
use crate::world::{Role, World};

const LEAST_SHARE_OF_PEAK: f64 = 0.8;
const RECOVERS_WITHIN: Duration = millis(5000);

/// What guests got in some stretch of time.
struct Service {
    answers_per_second: f64,
    longest_wait: Duration,
}

impl World<'_> {
    pub(super) fn congest(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        let bytes_per_second = self.dice.within(2..=8) << 20;
        for id in self.machines_of(Role::Server) {
            self.machines[id].limp.bytes_per_second = Some(bytes_per_second);
        }
        self.nemesis.saw_eviction = false;

        // Shallow queues keep the network full without making anything late.
        self.disks.iter_mut().for_each(|disk| disk.workload.depth = 4);
        self.nemesis.guests_rush = true;
        let peak = self.measure_service(millis(2000))?.answers_per_second;
        self.nemesis.guests_rush = false;

        // What guests leave queued would take this long at the peak rate. It takes several times as
        // long to drain, since it is all for the busiest server, which has new work too.
        let backlog = self.dice.span(millis(400), millis(800));
        let depth = (peak * backlog.as_secs_f64()) as usize / self.disks.len();
        self.disks.iter_mut().for_each(|disk| disk.workload.depth = depth);
        self.offer(peak / 2.0);
        self.run_for(millis(500))?;
        let before = self.measure_service(millis(1500))?;
        self.offer(peak * 2.0);
        self.run_for(millis(3000))?;
        let during = self.measure_service(millis(5000))?;
        self.offer(peak / 2.0);
        self.run_for(RECOVERS_WITHIN)?;
        let after = self.measure_service(millis(1500))?;

        self.tally.note_stall("network overloaded", during.longest_wait);
        self.judge_congestion(peak, [before, during, after])?;
        self.machines.iter_mut().for_each(|machine| machine.limp = Default::default());
        self.calm()
    }

    fn judge_congestion(&mut self, peak: f64, service: [Service; 3]) -> Result<(), Failure> {
        let [before, during, after] = service;
        if self.nemesis.saw_eviction {
            return Err(self.explain("an overloaded network evicted a copy", String::new()));
        }
        if during.answers_per_second < peak * LEAST_SHARE_OF_PEAK {
            let details =
                format!("{:.0} answers a second, of {peak:.0}", during.answers_per_second);
            return Err(self.failure("an overload fed on itself", details));
        }
        // The longest of a few hundred waits varies by itself.
        if after.longest_wait > before.longest_wait * 3 {
            let details = format!("{:?}, against {:?}", after.longest_wait, before.longest_wait);
            return Err(self.failure("waits stayed long after an overload", details));
        }
        self.tally.add("judged", "congestions-without-eviction", 1);
        Ok(())
    }

    /// A guest sends one request on average between two beats, which are 1.25 paces apart.
    pub(super) fn offer(&mut self, requests_per_second: f64) {
        let seconds = self.disks.len() as f64 / requests_per_second / 1.25;
        self.scenario.load.pace = Duration::from_secs_f64(seconds);
    }

    fn measure_service(&mut self, span: Duration) -> Result<Service, Failure> {
        for disk in &mut self.disks {
            (disk.answers, disk.longest_wait) = (0, Duration::ZERO);
        }
        self.run_for(span)?;
        let answers: u64 = self.disks.iter().map(|disk| disk.answers).sum();
        let longest_wait = self.disks.iter().map(|disk| disk.longest_wait).max();
        Ok(Service {
            answers_per_second: answers as f64 / span.as_secs_f64(),
            longest_wait: longest_wait.unwrap_or_default(),
        })
    }
}
