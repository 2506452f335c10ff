//! A gateway's metrics. Invariant: a volume has a few series and no histogram, since there are many.

use std::sync::Arc;

use holdfast_gateway::{Lane, Totals};
use holdfast_wire::traffic::Waits;

use super::page::Page;
use super::{Figures, describe_rare_paths};

pub struct LaneFigures {
    volumes: Vec<(String, Totals)>,
    commits: Waits,
    rare_paths: Vec<(&'static str, u64)>,
}

impl LaneFigures {
    pub fn of(lane: &Lane) -> Self {
        let named = |(id, totals)| Some((lane.volume(id)?.name.clone(), totals));
        Self {
            volumes: lane.meter().totals().filter_map(named).collect(),
            commits: lane.meter().commits().clone(),
            rare_paths: lane.rare_paths(),
        }
    }
}

type Pick = fn(&Totals) -> u64;

impl Figures for LaneFigures {
    const ROLE: &str = "gateway";

    fn describe(lanes: &[Arc<Self>], page: &mut Page) {
        let volumes = || {
            let all = lanes.iter().flat_map(|lane| &lane.volumes);
            all.map(|(name, totals)| (vec![("volume", name.clone())], totals))
        };
        let counters: [(_, _, Pick); 7] = [
            ("volume_reads", "Reads", |it| it.counts.reads),
            ("volume_writes", "Writes and trims", |it| it.counts.writes),
            ("volume_flushes", "Flushes", |it| it.counts.flushes),
            ("volume_read_bytes", "Read by guests", |it| it.counts.read_bytes),
            ("volume_written_bytes", "Written by guests", |it| it.counts.written_bytes),
            ("volume_errors", "Requests that failed", |it| it.counts.errors),
            ("volume_commits", "Writes with FUA, and flushes that follow writes", |it| it.commits),
        ];
        for (name, help, pick) in counters {
            page.counters(name, help, volumes().map(|(labels, totals)| (labels, pick(totals))));
        }
        let waits = volumes().map(|(labels, totals)| (labels, totals.commit_waits));
        page.summed_seconds("volume_commit_seconds", "The sum of its commits' waits", waits);
        let stalls = volumes().map(|(labels, it)| (labels, it.stalled_for.unwrap_or_default()));
        page.seconds(
            "volume_stalled_seconds",
            "How long it has had requests and no answer",
            stalls,
        );

        let mut commits = Waits::default();
        lanes.iter().for_each(|lane| commits.add(&lane.commits));
        page.histograms("commit_seconds", "Commit waits of all volumes", vec![(vec![], commits)]);
        describe_rare_paths(lanes.iter().flat_map(|lane| &lane.rare_paths), page);
    }
}
