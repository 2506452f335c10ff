//! A gateway's metrics. Invariant: a volume has a few series and no histogram, since there are many.

use std::sync::Arc;

use holdfast_block::VolumeId;
use holdfast_gateway::{Lane, Totals};
use holdfast_wire::traffic::Waits;

use super::page::Page;
use super::{Figures, describe_rare_paths};

pub struct LaneFigures {
    volumes: Vec<(VolumeId, String, Totals)>,
    has_recent_errors: bool,
    commits: Waits,
    rare_paths: Vec<(&'static str, u64)>,
}

impl LaneFigures {
    pub fn of(lane: &Lane) -> Self {
        let named = |(id, totals)| Some((id, lane.volume(id)?.name.clone(), totals));
        Self {
            volumes: lane.meter().totals().filter_map(named).collect(),
            has_recent_errors: lane.meter().has_recent_errors(),
            commits: lane.meter().commits().clone(),
            rare_paths: lane.rare_paths(),
        }
    }
}

type Pick = fn(&Totals) -> u64;

impl Figures for LaneFigures {
    const ROLE: &str = "gateway";

    fn describe(lanes: &[Arc<Self>], page: &mut Page) {
        let audience = page.audience;
        let volumes = || {
            let all = lanes.iter().flat_map(|lane| &lane.volumes);
            all.map(move |(id, name, totals)| (audience.volume(*id, name), totals))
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
        // An alert cannot go by the counters, which may have risen before their first scrape.
        let failing = volumes().map(|(labels, it)| (labels, it.has_recent_errors.into()));
        page.gauges(
            "volume_recent_errors",
            "Whether a request has failed in the last five minutes",
            failing,
        );
        let any = lanes.iter().any(|lane| lane.has_recent_errors);
        page.gauge(
            "recent_errors",
            "The same for all guests, also of volumes that have left",
            any.into(),
        );

        let mut commits = Waits::default();
        lanes.iter().for_each(|lane| commits.add(&lane.commits));
        page.histograms("commit_seconds", "Commit waits of all volumes", vec![(vec![], commits)]);
        describe_rare_paths(lanes.iter().flat_map(|lane| &lane.rare_paths), page);
    }
}
