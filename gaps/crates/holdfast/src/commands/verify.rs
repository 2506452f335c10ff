//! `holdfast verify`.
//!
//! Invariant: it succeeds only if every promise was kept and every disk was read back in full. It
//! never overwrites data without `--force`.

use std::io::{self, BufRead};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::{Args, ValueEnum, value_parser};
use holdfast_checker::{History, Limits, OutageId, Scope};
use holdfast_nbd::client::Uri;
use holdfast_verify::{Guest, Workload, record};

use crate::units::{format_size, parse_size};

const EVENTS_HELP: &str = "\
Kill, pause and restart the storage as you like while this runs. A few faults change what a guest
may expect, so with --events name them on standard input, one a line. Each is confirmed on standard
error with `noted EVENT`, and the run ends early at the end of the input.

  guest-died     The hypervisor lost power, so unflushed writes may be lost. Send it before the
                 disk is served again.
  outage-began   Too few copies are reachable, so nothing may be written. Send it after the fault.
  outage-ended   Send it before undoing the fault.
  damaged        Blocks may have lost their last good copy, so reads may fail.";

#[derive(Args)]
#[command(after_help = EVENTS_HELP)]
pub struct Verify {
    /// The disks to load, on any NBD server.
    #[arg(value_name = "URI", required_unless_present = "judge")]
    uris: Vec<Uri>,
    /// Judge a history saved by --record, and send nothing.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["uris", "record", "events"])]
    judge: Option<PathBuf>,
    /// Save the history here.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// How long to keep up the load.
    #[arg(long, default_value = "30s", value_parser = crate::units::parse_duration)]
    duration: Duration,
    /// How much of each disk to use, from its start.
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    span: u64,
    /// Overwrite the span even if it holds data.
    #[arg(long)]
    force: bool,
    /// Connections to each disk.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=64))]
    connections: u16,
    /// Requests in flight on each disk.
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u16).range(1..))]
    depth: u16,
    /// Requests per second on each disk, at most. Each takes about 250 bytes of memory.
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Chooses the requests.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Expect every successful write to be saved, flushed or not.
    // Catches the loss of unflushed writes too; the gain was not measured. Off because a write-back
    // disk may lose those. Turn it on for a disk that is write-through. No journal entry covers it;
    // see docs/design/testing.md.
    #[arg(long)]
    write_through: bool,
    /// Send no trims. For servers that do not read trimmed blocks back as zeros.
    #[arg(long)]
    no_trim: bool,
    /// Read fault events from standard input.
    #[arg(long)]
    events: bool,
    /// How long the final read-back may take, waiting for the disk included.
    #[arg(long, default_value = "120s", value_parser = crate::units::parse_duration)]
    timeout: Duration,
    /// Added to the delays that promise 5 allows, for this machine's scheduling.
    #[arg(long, default_value = "250ms", value_parser = crate::units::parse_duration)]
    slack: Duration,
    /// Print the verdict as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Event {
    GuestDied,
    OutageBegan,
    OutageEnded,
    Damaged,
}

impl Verify {
    pub fn run(self) -> anyhow::Result<()> {
        let (histories, outcome) = match &self.judge {
            Some(path) => (record::load(path)?, Ok(())),
            None => {
                let mut guests = self.start_guests()?;
                let outcome = self.drive(&mut guests);
                (guests.iter().map(Guest::history).collect::<Vec<History>>(), outcome)
            }
        };
        let saved = self.record.as_ref().map(|path| record::save(path, &histories));
        let verdict = record::judge(&histories, &Limits::default().with_slack(self.slack));
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(&verdict)?),
            false => println!("{verdict}"),
        }
        ensure!(verdict.is_clean(), "a promise was broken; the examples above say how");
        saved.transpose()?;
        outcome.context("the run is incomplete")?;
        ensure!(verdict.counts.writes > 0, "no write succeeded, so nothing was verified");
        Ok(())
    }

    fn start_guests(&self) -> anyhow::Result<Vec<Guest>> {
        let workload = |index: usize| Workload {
            span: self.span,
            connections: self.connections.into(),
            depth: self.depth.into(),
            rate: Some(self.rate),
            trim: !self.no_trim,
            write_through: self.write_through,
            seed: self.seed.wrapping_add(index as u64),
        };
        for (index, uri) in self.uris.iter().enumerate() {
            ensure!(!self.uris[..index].contains(uri), "{uri} is named twice; name each disk once");
            ensure!(
                self.force || !holdfast_verify::holds_data(uri, &workload(index))?,
                "the first {} of {uri} hold data; pass --force to overwrite it",
                format_size(self.span)
            );
        }
        let origin = Instant::now();
        let start = |(index, uri)| Ok(Guest::start(uri, &workload(index), origin)?);
        self.uris.iter().enumerate().map(start).collect()
    }

    fn drive(&self, guests: &mut [Guest]) -> anyhow::Result<()> {
        eprintln!("loading {} disk(s) for up to {:?}", guests.len(), self.duration);
        let mut outages = Vec::new();
        if self.events {
            let (lines, start) = (input_lines(), Instant::now());
            while let Ok(line) = lines.recv_timeout(self.duration.saturating_sub(start.elapsed())) {
                note(line.trim(), guests, &mut outages)?;
            }
            // Nobody can report the end of an outage any more.
            guests.iter().zip(outages).for_each(|(guest, outage)| guest.outage_ended(outage));
        } else {
            thread::sleep(self.duration);
        }
        eprintln!("reading everything back");
        for guest in guests {
            guest.read_back(self.timeout)?;
        }
        Ok(())
    }
}

fn input_lines() -> Receiver<String> {
    let (sender, lines) = mpsc::sync_channel(0);
    thread::spawn(move || {
        io::stdin().lock().lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    lines
}

fn note(line: &str, guests: &mut [Guest], outages: &mut Vec<OutageId>) -> anyhow::Result<()> {
    match Event::from_str(line, false) {
        Ok(Event::GuestDied) => guests.iter_mut().try_for_each(Guest::reboot)?,
        Ok(Event::OutageBegan) if !outages.is_empty() => {}
        Ok(Event::OutageBegan) => outages.extend(guests.iter().map(Guest::outage_began)),
        Ok(Event::OutageEnded) => {
            guests.iter().zip(outages.drain(..)).for_each(|(guest, id)| guest.outage_ended(id));
        }
        Ok(Event::Damaged) => guests.iter().for_each(|guest| guest.damaged(Scope::Volume)),
        Err(_) => bail!("`{line}` is not an event; `holdfast verify --help` lists them"),
    }
    eprintln!("noted {line}");
    Ok(())
}
