//! `holdfast-lab simulate`.
//!
//! Invariant: it succeeds only if no seed failed, and for each one that did it prints the command
//! that replays it.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZero;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::Args;
use holdfast_sim::{Campaign, Outcome, Profile, Summary, simulate};
use indicatif::ProgressBar;

#[derive(Args)]
#[command(
    after_help = "With no limit given, it runs seeds 0..100. testing/sim/README.md explains the output."
)]
pub struct Simulate {
    /// Run this one seed.
    #[arg(long, conflicts_with_all = ["seeds", "duration", "cuts"])]
    seed: Option<u64>,
    /// Print every message, request and fault of that seed, and the cores' logs.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Run a range of seeds, such as 0..5000, or 5000.. with another limit.
    #[arg(long, value_name = "FROM..TO", value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Start no seed after this long.
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Stop after this many whole-cluster power cuts under load.
    #[arg(long)]
    cuts: Option<u64>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    failures: usize,
    /// One kind of run: mixed, cuts, full, ambush, disaster, stall, busy, snapshots, flushes,
    /// and the others that testing/sim/README.md lists. Else each seed draws one.
    #[arg(long)]
    profile: Option<Profile>,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Also fail if one of the rare paths never ran.
    // Shows that the seeds reached every rare path, as each range of 6,000 did in
    // journal/long-runs.md; no other gain was measured. No reason for the default is recorded, but
    // a few seeds cannot reach them all. Turn it on for thousands of seeds.
    #[arg(long)]
    every_path: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(from, to)| {
        Some(from.parse().ok()?..if to.is_empty() { u64::MAX } else { to.parse().ok()? })
    });
    range.filter(|range| !range.is_empty()).ok_or_else(|| "give a range such as 0..5000".to_owned())
}

impl Simulate {
    pub fn run(self) -> anyhow::Result<()> {
        if let Some(seed) = self.seed.filter(|_| self.trace) {
            return self.trace(seed);
        }
        let limited = self.duration.is_some() || self.cuts.is_some();
        let usual = 0..if limited { u64::MAX } else { 100 };
        let one = self.seed.map(|seed| seed..seed.saturating_add(1));
        let campaign = Campaign {
            seeds: one.or(self.seeds.clone()).unwrap_or(usual),
            profile: self.profile,
            threads: self.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
            duration: self.duration,
            cuts: self.cuts,
            failures: self.failures.max(1),
        };
        let (started, spinner) = (Instant::now(), ProgressBar::new_spinner());
        let summary = campaign.run(|summary, _| spinner.set_message(headline(summary)));
        spinner.finish_and_clear();
        self.report(&summary, started.elapsed())?;

        ensure!(summary.failed.is_empty(), "{} seeds failed", summary.failed.len());
        let over = summary.excuses.over_their_caps();
        ensure!(over.is_empty(), "excuses were used too often: {}", over.join("; "));
        let never = summary.tally.never_ran();
        ensure!(!self.every_path || never.is_empty(), "these never ran: {}", never.join(", "));
        Ok(())
    }

    fn trace(&self, seed: u64) -> anyhow::Result<()> {
        let logs = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE);
        let logs = logs.without_time().with_ansi(false).log_internal_errors(false).finish();
        // A reader that has seen enough, such as `head`, is no error.
        let mut print = |line: &str| drop(writeln!(io::stdout(), "{line}"));
        let outcome = tracing::subscriber::with_default(logs, || {
            simulate(seed, self.profile, Some(&mut print))
        });
        print(&format!("digest {:016x}", outcome.digest));
        match outcome.failure {
            Some(failure) => bail!("{} {}", failure.kind, failure.details),
            None => Ok(()),
        }
    }

    fn report(&self, summary: &Summary, took: Duration) -> io::Result<()> {
        let mut out = io::stdout().lock();
        for ((source, name), count) in &summary.tally.counts {
            writeln!(out, "{count:>14}  {source}/{name}")?;
        }
        for line in summary.excuses.lines() {
            writeln!(out, "{:>14}  {line}", "")?;
        }
        for (fault, stall) in &summary.tally.stalls {
            writeln!(out, "{:>11} ms  longest stall: {fault}", stall.as_millis())?;
        }
        let mut kinds = BTreeMap::<&str, Vec<&Outcome>>::new();
        for outcome in &summary.failed {
            kinds
                .entry(outcome.failure.as_ref().map_or("", |f| &f.kind))
                .or_default()
                .push(outcome);
        }
        let profile =
            self.profile.map(|profile| format!(" --profile {profile}")).unwrap_or_default();
        for (kind, mut outcomes) in kinds {
            // The shortest run is the easiest to read.
            outcomes.sort_by_key(|outcome| outcome.tally.virtual_time);
            let seeds: Vec<_> = outcomes.iter().take(12).map(|outcome| outcome.seed).collect();
            writeln!(out, "\nFAILED in {} seeds, such as {seeds:?}: {kind}", outcomes.len())?;
            writeln!(out, "  holdfast-lab simulate{profile} --seed {} --trace", seeds[0])?;
            for line in outcomes[0].failure.iter().flat_map(|failure| failure.details.lines()) {
                writeln!(out, "  {line}")?;
            }
        }
        let simulated = summary.tally.virtual_time.as_secs();
        writeln!(out, "\n{}; {simulated} s simulated in {took:.1?}", headline(summary))
    }
}

fn headline(summary: &Summary) -> String {
    let (seeds, cuts, failed) =
        (&summary.seeds, summary.tally.cuts_under_load(), summary.failed.len());
    format!("seeds {seeds:?}: {failed} failed, {cuts} whole-cluster power cuts under load")
}
