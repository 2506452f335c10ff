//! `holdfast drain`, `remove`, `maintenance` and `balancer`.
//!
//! Invariant: each can be interrupted and run again. The work goes on in the managers.

use std::path::Path;
use std::time::Duration;

use crate::units::parse_duration;
use anyhow::{Context, Result, ensure};
use holdfast_manager::api::{JobState, Place, PlaceKind};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use humantime::format_duration;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// One drive, by its id or as SERVER:SLOT.
    #[arg(long, value_name = "DRIVE")]
    drive: Option<String>,
    /// Every drive of this server.
    #[arg(long, value_name = "NAME")]
    server: Option<String>,
    /// Every drive in this rack.
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    target: Target,
    /// Wait until no copy is left there.
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long. The drain goes on.
    #[arg(long, requires = "wait", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Put it back in service instead, after a drain, a removal or a limp.
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    /// Also have groups stop waiting for last writes that only its absent drives may have. Those are lost for ever.
    // Lets a stalled group go on; there is no gain to measure. Off because the drive may yet bring those
    // writes back. Give it when the drive is gone for good. See journal/bugs/plain-drain-gives-blocks-up.md.
    #[arg(long, conflicts_with = "cancel")]
    give_up_blocks: bool,
}

#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    target: Target,
    /// Stop waiting after this long. The drain and the removal go on.
    #[arg(long, value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Go on even if it may have the last good copy of some blocks, which are then lost for ever.
    // Lets a removal end although a block is missed; there is no gain to measure. Off because the
    // drive may yet bring that block back. Give it when the drive is gone for good. See
    // journal/bugs/first-removal-gives-blocks-up.md.
    #[arg(long)]
    give_up_blocks: bool,
}

#[derive(clap::Subcommand)]
pub enum Maintenance {
    /// Hand its work to the other copies, and return once it can be stopped. Nothing is rebuilt
    /// while it is away. Run it again to allow more time.
    Start {
        #[command(flatten)]
        target: Target,
        /// After this long it ends by itself.
        #[arg(long = "for", value_name = "DURATION", default_value = "30m")]
        #[arg(value_parser = parse_duration)]
        length: Duration,
        /// How long to wait for the handover.
        #[arg(long, default_value = "120s", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Have it catch up and take its work back. `holdfast wait healthy` waits for that.
    End {
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Subcommand)]
pub enum Balancer {
    /// Begin no more moves to even the drives out. Drains and rebuilds go on.
    // Spares guests the moves, each of which briefly holds its group's requests; the gain was not
    // measured. No reason for the default is recorded, but while paused nothing evens the drives
    // out or gathers scattered copies. Pause only while moves are in the way. No journal entry
    // covers it; see docs/operating/reshaping.md.
    Pause,
    /// Even the drives out again whenever they need it.
    Resume,
}

impl Target {
    fn place(self) -> Place {
        let Self { drive, server, rack } = self;
        let named =
            [(PlaceKind::Drive, drive), (PlaceKind::Server, server), (PlaceKind::Rack, rack)];
        let place = named.into_iter().find_map(|(kind, name)| Some(Place { kind, name: name? }));
        place.expect("one of them is required")
    }
}

impl Drain {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let (client, place) = (Client::new(&ClusterFile::find(cluster)?), self.target.place());
        if self.cancel {
            eprintln!("No longer drained: {}.", client.undrain(&place)?);
            return Ok(());
        }
        let place =
            if self.give_up_blocks { client.give_up(&place) } else { client.drain(&place) }?;
        eprintln!("Draining {place}. `holdfast status` shows how far it has got.");
        if self.wait {
            let may_have_lost_blocks = await_drain(&client, &place, self.timeout)?;
            ensure!(
                !may_have_lost_blocks,
                "every copy on {place} has been replaced, but it may have blocks that the others \
                 lack; see `holdfast status`"
            );
            eprintln!("Nothing is left on {place}.");
        }
        Ok(())
    }
}

impl Remove {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        let job = client.drain_and_remove(&self.target.place())?;
        let place = job.place.context("the managers name no place")?;
        eprintln!(
            "This goes on if the command is interrupted, unless you run `holdfast job cancel {}`.",
            job.id
        );
        if self.give_up_blocks {
            client.give_up(&place)?;
        }
        match await_drain(&client, &place, self.timeout) {
            // The managers end the drain as they remove it.
            _ if client.show_job(&job.id)?.state == JobState::Done => {}
            drained => {
                if drained? && self.give_up_blocks {
                    eprintln!("Giving up the blocks that only {place} may have.");
                }
                client.remove(&place, self.give_up_blocks)?;
            }
        }
        eprintln!("Removed {place}. It can be switched off and taken away.");
        Ok(())
    }
}

impl Maintenance {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        match self {
            Self::Start { target, length, timeout } => {
                let place = client.start_maintenance(&target.place(), length)?;
                client.wait_unneeded(&place, timeout, countdown("groups that rely on it"))?;
                eprintln!("No group relies on {place} for the next {}.", format_duration(length));
            }
            Self::End { target } => {
                eprintln!(
                    "No longer in maintenance: {}.",
                    client.end_maintenance(&target.place())?
                );
            }
        }
        Ok(())
    }
}

impl Balancer {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        Ok(client.pause_balancer(matches!(self, Self::Pause))?)
    }
}

/// Gives whether the place may still have the last copy of a block.
fn await_drain(client: &Client, place: &Place, timeout: Option<Duration>) -> Result<bool> {
    let (mut count, mut has_last_copy) = (countdown("copies left"), false);
    client.wait_drained(place, timeout.unwrap_or(Duration::MAX), |drain| {
        count(drain.copies_left);
        has_last_copy = drain.may_have_lost_blocks;
    })?;
    Ok(has_last_copy)
}

fn countdown(things: &str) -> impl FnMut(usize) {
    let mut said = 0;
    move |left| {
        if std::mem::replace(&mut said, left) != left && left > 0 {
            eprintln!("Waiting: {things}: {left}.");
        }
    }
}
