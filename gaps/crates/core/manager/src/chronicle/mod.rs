//! Looks at the reports once a second, and remembers the last few minutes for operators.
//!
//! Invariant: no decision reads it, and all that it keeps is bounded and lost with the process.

mod events;
mod rebuild;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::traffic::{Traffic, Waits};

use self::events::Events;
use self::rebuild::Progress;
use crate::api::{Activity, BusyVolume, Rebuild, Sample};
use crate::decide::lookup;
use crate::fleet::View;

const PERIOD: Duration = Duration::from_secs(1);
const SAMPLES: usize = 300;
const BUSIEST: usize = 10;

#[derive(Default)]
pub struct Chronicle {
    due: Time,
    samples: VecDeque<(Time, Sample)>,
    events: Events,
    progress: Progress,
}

impl Chronicle {
    pub fn observe(&mut self, view: View, reaches_etcd: bool) {
        if view.now < self.due {
            return;
        }
        self.due = (self.due + PERIOD).max(view.now + PERIOD / 2);
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((view.now, sample(view.traffic())));
        self.progress.observe(view);
        self.events.observe(view, reaches_etcd, self.progress.rebuild());
    }

    pub fn rebuild(&self) -> Option<Rebuild> {
        self.progress.rebuild()
    }

    pub fn activity(&self, view: View) -> Activity {
        let aged = |&(at, sample)| Sample { age_ms: millis(view.now - at), ..sample };
        Activity {
            samples: self.samples.iter().map(aged).collect(),
            busiest: busiest(view),
            rebuild: self.rebuild(),
            events: self.events.recent(view.now),
        }
    }
}

fn sample<'a>(lanes: impl Iterator<Item = &'a Traffic>) -> Sample {
    let (mut sum, mut commits) = (Sample::default(), Waits::default());
    for lane in lanes {
        sum.per_second = sum.per_second.plus(lane.per_second);
        sum.commits_per_second = sum.commits_per_second.saturating_add(lane.commits_per_second);
        commits.add(&lane.commits);
    }
    let [commit_p50_us, commit_p99_us, commit_p999_us] =
        [0.5, 0.99, 0.999].map(|share| commits.quantile(share).map(micros));
    Sample { commit_p50_us, commit_p99_us, commit_p999_us, ..sum }
}

fn busiest(view: View) -> Vec<BusyVolume> {
    let mut all: Vec<_> = view.busiest().map(|(_, traffic)| traffic).collect();
    all.sort_unstable_by_key(|traffic| Reverse(traffic.interest()));
    let named = all.into_iter().filter_map(|traffic| {
        let volume = view.map.volumes.get(&traffic.volume)?;
        Some(BusyVolume {
            name: volume.spec.name.clone(),
            gateway: lookup::gateway_name(view.map, volume).to_owned(),
            per_second: traffic.per_second,
            commit_p99_us: traffic.commit_p99.map(micros),
            stalled_ms: traffic.stalled_for.map(millis),
        })
    });
    named.take(BUSIEST).collect()
}

fn micros(span: Duration) -> u64 {
    span.as_micros() as u64
}

fn millis(span: Duration) -> u64 {
    span.as_millis() as u64
}
