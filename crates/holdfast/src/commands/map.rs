//! `holdfast map`.
//!
//! Invariant: a rebuild shows what it found before it changes anything, and one that is refused or
//! declined has changed nothing.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use holdfast_manager::api::{Findings, MapRebuild, MapRebuildState as State, RebuildMap};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print, print_json, table};
use crate::units::format_size;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);
const MOST_DRIVES_NAMED: usize = 50;

#[derive(clap::Subcommand)]
pub enum Map {
    /// Make a current map from the drives, and put it in an empty or outdated etcd.
    ///
    /// It shows what it found, and asks before it changes anything. It can be interrupted and run
    /// again. A map that is current is left alone.
    Rebuild(Rebuild),
    /// Have the managers go on without the drives that are silent, because they are gone for good.
    ///
    /// Guests can then read old data if etcd has been restored from a copy, or if it later is and those
    /// drives return. It is refused if any drive or gateway that still runs has seen a later map.
    /// If the cluster file has replaced most of the managers, it gives up the old ones too.
    Confirm {
        /// Give up only those old managers, and no drive.
        // Keeps the votes of drives that are merely off; there is no gain to measure. Off because the command's
        // main use is for drives. `status` advises it when managers are lost. See journal/bugs/map-confirm.md.
        #[arg(long)]
        managers: bool,
    },
}

#[derive(clap::Args)]
pub struct Rebuild {
    /// Do not ask.
    #[arg(long)]
    yes: bool,
    /// Go on without drives that are needed to be sure. Only for drives that are dead: it can undo
    /// saved writes, and recent changes to volumes.
    // Gets a map back when too few drives answer; there is no gain to measure. Off because the
    // missing drives may have gone on without the others, which leaves two histories. Give it only
    // when they are dead. See journal/two-histories.md and docs/guides/losing-etcd.md.
    #[arg(long)]
    accept_missing: bool,
    /// Print what was found as JSON.
    #[arg(long)]
    json: bool,
}

impl Map {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let client = Client::new(&ClusterFile::find(cluster)?);
        match self {
            Self::Rebuild(rebuild) => rebuild.run(&client),
            Self::Confirm { managers } => {
                let failures =
                    if managers { client.confirm_managers() } else { client.confirm_map() };
                for failure in failures? {
                    eprintln!("One manager has not confirmed it: {failure}");
                }
                eprintln!("Confirmed. `holdfast status` says what to do next.");
                Ok(())
            }
        }
    }
}

impl Rebuild {
    fn run(self, client: &Client) -> Result<()> {
        eprintln!("Asking the drives what they hold.");
        let survey = self.ask(client, None)?;
        self.show(&survey)?;
        if survey.state != State::Surveyed {
            return conclude(&survey);
        }
        ensure!(
            self.yes || is_agreed()?,
            "nothing was changed; give --yes to go on without asking"
        );
        let rebuild = self.ask(client, survey.findings.as_ref())?;
        // The drives are asked again if the answer took more than a moment.
        if rebuild.findings != survey.findings && !self.json {
            self.show(&rebuild)?;
        }
        conclude(&rebuild)
    }

    /// Only surveys, unless there are findings that have been agreed to.
    fn ask(&self, client: &Client, agreed: Option<&Findings>) -> Result<MapRebuild> {
        let (apply, agreed) = (agreed.is_some(), agreed.map(|it| it.digest));
        let (request, mut shown_at) =
            (RebuildMap { apply, accept_missing: self.accept_missing, agreed }, Instant::now());
        Ok(client.rebuild_map(request, |rebuild| {
            if shown_at.elapsed() >= PROGRESS_EVERY {
                shown_at = Instant::now();
                eprintln!("  {}", rebuild.detail);
            }
        })?)
    }

    fn show(&self, rebuild: &MapRebuild) -> Result<()> {
        match &rebuild.findings {
            _ if self.json => print_json(rebuild),
            Some(findings) => print(&describe(findings)),
            None => Ok(()),
        }
    }
}

fn is_agreed() -> Result<bool> {
    eprint!("Replace what etcd holds with this map? [y/N] ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

fn conclude(MapRebuild { state, detail, findings }: &MapRebuild) -> Result<()> {
    match state {
        State::Done => {
            eprintln!("The map is rebuilt. `holdfast wait healthy` says when all is back.")
        }
        State::NotNeeded => eprintln!("There is nothing to rebuild: {detail}."),
        State::Refused => {
            let remedy = findings.as_ref().filter(|it| !it.doubts.is_empty()).map(remedy);
            bail!("nothing was changed: {detail}{}", remedy.unwrap_or_default());
        }
        _ => bail!("the rebuild did not finish: {detail}. Run it again"),
    }
    Ok(())
}

fn remedy(Findings { needed_drives: needed, .. }: &Findings) -> String {
    let mut text = String::from(". Bring back these drives, and run it again:");
    for it in needed.iter().take(MOST_DRIVES_NAMED) {
        text += &format!(
            "\n  {} in {}, on {} ({}) at {}, for {} groups",
            it.drive, it.rack, it.server, it.address, it.slot, it.groups
        );
    }
    if needed.len() > MOST_DRIVES_NAMED {
        text += &format!("\n  and {} more, which --json lists", needed.len() - MOST_DRIVES_NAMED);
    } else if needed.is_empty() {
        text = String::from(". Start every storage server, and run it again.");
    }
    text + "\nIf the drives are gone for good, see --accept-missing and docs/guides/losing-etcd.md"
}

fn describe(found: &Findings) -> String {
    let mut text = format!(
        "{} drives answered, and {} did not. They hold {} groups, and these records:\n\
         {} volumes ({} of them clones), {} snapshots, {} unfinished deletes, {} gateways and {} \
         revoked credentials.\n",
        found.drives,
        found.absent_drives,
        found.groups,
        found.volumes,
        found.clones,
        found.snapshots,
        found.unfinished_deletes,
        found.gateways,
        found.revoked_credentials
    );
    if !found.first_volumes.is_empty() {
        let volumes = found.first_volumes.iter();
        let rows = volumes
            .map(|it| [it.name.clone(), format_size(it.size_bytes), it.snapshots.to_string()]);
        text += &format!(
            "\n{}",
            table([["NAME", "SIZE", "SNAPSHOTS"].map(String::from)].into_iter().chain(rows))
        );
    }
    if found.volumes > found.first_volumes.len() {
        text += &format!("and {} more\n", found.volumes - found.first_volumes.len());
    }
    for (heading, sentences) in
        [("In doubt", &found.doubts), ("Not recovered", &found.unrecoverable)]
    {
        if !sentences.is_empty() {
            text += &format!("\n{heading}:\n  {}\n", sentences.join("\n  "));
        }
    }
    text
}
