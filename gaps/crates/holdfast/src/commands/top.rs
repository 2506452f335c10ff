//! `holdfast top` and `holdfast dashboard`.
//!
//! Invariant: `top` leaves the terminal's modes alone, so it may be ended in any way, and a manager
//! that does not answer is shown instead of old figures.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use console::{Term, truncate_str};
use holdfast_manager::api::{Activity, BusyVolume, Rebuild, Status};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use humantime::format_duration;

use crate::listing::{print, print_json, table};
use crate::units::{format_size, parse_duration};

/// A large cluster's status is work for its manager, so slow answers are asked for less often.
const THRIFT: u32 = 20;
const EVENTS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Print one screen and stop. That is also what happens if stdout is no terminal.
    #[arg(long)]
    once: bool,
    /// Print the last few minutes as JSON, and stop.
    #[arg(long)]
    json: bool,
    #[arg(long, default_value = "1s", value_parser = parse_duration, value_name = "DURATION")]
    interval: Duration,
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    let (client, terminal) = (Client::new(&ClusterFile::find(cluster)?), Term::buffered_stdout());
    if args.json {
        return print_json(&client.activity()?);
    } else if args.once || !terminal.is_term() {
        return print(&screen(&client.status(false)?, &client.activity()?));
    }
    loop {
        let began = Instant::now();
        let answers = client.status(false).and_then(|status| Ok((status, client.activity()?)));
        let (text, pause) = match answers {
            Ok((status, activity)) => (screen(&status, &activity), began.elapsed() * THRIFT),
            Err(error) => (error.to_string(), Duration::ZERO),
        };
        let (rows, columns) = terminal.size();
        terminal.clear_screen()?;
        for line in text.lines().take(usize::from(rows).saturating_sub(1)) {
            terminal.write_line(&truncate_str(line, columns.into(), "…"))?;
        }
        terminal.flush()?;
        sleep(args.interval.max(pause.min(args.interval * 10)));
    }
}

pub fn dashboard(cluster: Option<&Path>) -> anyhow::Result<()> {
    print(&(Client::new(&ClusterFile::find(cluster)?).dashboard_link()? + "\n"))
}

fn screen(status: &Status, activity: &Activity) -> String {
    let mut lines = vec![match status.problems.as_slice() {
        [] => "Healthy.".to_owned(),
        [only] => only.what.clone(),
        [worst, rest @ ..] => {
            format!("{} (and {} more in `holdfast status`)", worst.what, rest.len())
        }
    }];
    let now = activity.samples.last().copied().unwrap_or_default();
    let rate = now.per_second;
    lines.extend([
        format!(
            "commits   {}/s, p50 {}, p99 {}, p99.9 {}",
            now.commits_per_second,
            wait(now.commit_p50_us),
            wait(now.commit_p99_us),
            wait(now.commit_p999_us)
        ),
        format!("writes    {}/s, {}/s", rate.writes, format_size(rate.written_bytes)),
        format!("reads     {}/s, {}/s", rate.reads, format_size(rate.read_bytes)),
    ]);
    lines.extend((rate.errors > 0).then(|| format!("errors    {}/s", rate.errors)));
    lines.extend(activity.rebuild.map(rebuild));
    let heading = ["VOLUME", "GATEWAY", "WRITES/S", "READS/S", "BYTES/S", "COMMIT P99"];
    let volumes = [heading.map(String::from)].into_iter().chain(activity.busiest.iter().map(row));
    let events = activity.events.iter().take(EVENTS).map(|event| {
        let age = format_duration(Duration::from_secs(event.age_ms / 1000));
        [format!("{age} ago"), event.text.clone()]
    });
    [lines.join("\n") + "\n", table(volumes), table(events)].join("\n")
}

fn rebuild(rebuild: Rebuild) -> String {
    let time = rebuild.seconds_left.map(|left| format_duration(Duration::from_secs(left.max(1))));
    format!(
        "rebuild   {} copies, {} to go at {}/s, time left {}",
        rebuild.copies_left,
        format_size(rebuild.bytes_left),
        format_size(rebuild.bytes_per_second),
        time.map_or("unknown".to_owned(), |time| time.to_string())
    )
}

fn row(volume: &BusyVolume) -> [String; 6] {
    let rate = volume.per_second;
    let stall = volume.stalled_ms.map(|millis| format!("stalled {:.1}s", millis as f64 / 1e3));
    [
        volume.name.clone(),
        volume.gateway.clone(),
        rate.writes.to_string(),
        rate.reads.to_string(),
        format_size(rate.read_bytes.saturating_add(rate.written_bytes)),
        stall.unwrap_or_else(|| wait(volume.commit_p99_us)),
    ]
}

fn wait(micros: Option<u64>) -> String {
    micros.map_or("-".to_owned(), |micros| format!("{:.2}ms", micros as f64 / 1e3))
}
