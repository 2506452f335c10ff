//! `holdfast trust-survivor`, `holdfast accept-loss` and `holdfast dismiss-loss`.
//!
//! Invariant: data is given up only in groups that have no counted copy left to trust, and only
//! after the operator has been shown all that depends on them, and has confirmed.

use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use holdfast_block::GroupId;
use holdfast_manager::api;
use holdfast_manager::some;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

/// Few enough that a manager finishes with them well within one call's time.
const GROUPS_PER_CALL: usize = 512;
/// Several times what a group takes to find that it is stalled, and to tell every manager.
const VERDICT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Groups {
    /// As `holdfast status` names them, such as g12.
    #[arg(value_parser = parse_group, required_unless_present = "all")]
    groups: Vec<GroupId>,
    /// Every group that is waiting for this decision.
    #[arg(long, conflicts_with = "groups")]
    all: bool,
    /// Do it. Without this, the command only says what it would do.
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct AcceptLoss {
    #[command(flatten)]
    chosen: Groups,
    /// Serve what an outdated copy still has, to salvage it. Guests then read old data with no
    /// error wherever it had been overwritten since.
    // Keeps an outdated copy readable, which is mostly right; how much it saves was not measured.
    // Off because it breaks the first promise on purpose. Give it only when there is no backup. See
    // journal/accepted-losses.md.
    #[arg(long)]
    keep_old_data: bool,
    /// Give up even groups that have a counted copy left, because its drive was restored from an
    /// image. Without this, --all restarts those as `holdfast trust-survivor` does.
    // Keeps an old image from being served as current; there is no gain to measure. Off because a
    // sound survivor has every saved write, and this gives them up. Give it when that drive was
    // restored from an image. See journal/accepted-losses.md and docs/operating/operations.md.
    #[arg(long)]
    distrust_survivors: bool,
    /// Accept no new loss, but let the copies be overwritten that have returned with writes which
    /// their groups have gone on without.
    // Lets a returned drive rejoin its group; there is no gain to measure. Off because it may hold
    // the only copy of saved writes. Give it once you have an image of the drive, or do not want
    // them. See journal/bugs/overruled-drive-is-overwritten.md.
    #[arg(long, conflicts_with_all = ["keep_old_data", "distrust_survivors"])]
    discard_newer: bool,
}

#[derive(clap::Args)]
pub struct DismissLoss {
    #[arg(required = true)]
    volumes: Vec<String>,
}

pub fn trust_survivor(args: Groups, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let groups = if args.all { all_stalls(&client)?.groups_with_survivor } else { args.groups };
    ensure!(!groups.is_empty(), "no group is waiting with one copy left; see `holdfast status`");
    explain_trust(&groups);
    ensure!(args.yes, "nothing was done. If none of those drives was, repeat it with --yes");
    trust(&client, &groups)
}

pub fn accept_loss(args: AcceptLoss, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let AcceptLoss { chosen, keep_old_data, distrust_survivors, discard_newer } = args;
    if discard_newer {
        return discard_newer_copies(&client, chosen);
    }
    let (mut lost, mut surviving) = (chosen.groups, Vec::new());
    if chosen.all {
        let status = all_stalls(&client)?;
        let is_given_up = |group: &GroupId| {
            distrust_survivors || status.groups_with_survivor.binary_search(group).is_err()
        };
        (lost, surviving) = status.stalled_groups.iter().copied().partition(is_given_up);
        ensure!(lost.len() + surviving.len() > 0, "no group is waiting; see `holdfast status`");
    }
    let request = |groups: &[GroupId], dry_run| api::AcceptLoss {
        groups: groups.to_vec(),
        keep_old_data,
        distrust_survivors,
        discard_newer: false,
        dry_run,
    };
    if !surviving.is_empty() {
        explain_trust(&surviving);
    }
    if !lost.is_empty() {
        explain_loss(&lost, keep_old_data, &client.accept_loss(&request(&lost, true))?);
    }
    if !chosen.yes {
        bail!(
            "nothing was done. This cannot be undone, even if the missing drives return. Stop \
             those volumes' guests, then repeat it with --yes"
        );
    }
    trust(&client, &surviving)?;
    for groups in lost.chunks(GROUPS_PER_CALL) {
        client.accept_loss(&request(groups, false))?;
        eprintln!("Restarted without the lost data: {}.", some("group", groups));
    }
    Ok(())
}

fn discard_newer_copies(client: &Client, chosen: Groups) -> anyhow::Result<()> {
    let mut groups = client.status(true)?.groups_with_newer_copy;
    groups.retain(|group| chosen.all || chosen.groups.contains(group));
    ensure!(!groups.is_empty(), "no such copy has been left alone; see `holdfast status`");
    eprintln!("A drive has saved writes that the other copies of {} lack.", some("group", &groups));
    ensure!(chosen.yes, "nothing was done. To erase those writes for good, repeat it with --yes");
    for groups in groups.chunks(GROUPS_PER_CALL) {
        let groups = groups.to_vec();
        client.accept_loss(&api::AcceptLoss {
            groups,
            discard_newer: true,
            ..Default::default()
        })?;
    }
    eprintln!("They have been given up.");
    Ok(())
}

pub fn dismiss_loss(args: DismissLoss, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    for name in args.volumes {
        client.dismiss_loss(&name)?;
        eprintln!("{name} is no longer listed. Lost blocks that were not rewritten still fail.");
    }
    Ok(())
}

/// The status that `--all` goes by. It must not miss a group silently.
fn all_stalls(client: &Client) -> anyhow::Result<api::Status> {
    let status = client.wait_for_verdicts(VERDICT_PATIENCE)?;
    let left_out = status.groups.not_serving - status.stalled_groups.len();
    if left_out > 0 {
        eprintln!(
            "This leaves out groups that do not serve, but may yet start by themselves ({left_out} \
             of them). Look at `holdfast status` afterwards."
        );
    }
    Ok(status)
}

/// A group that is refused holds up no other.
fn trust(client: &Client, groups: &[GroupId]) -> anyhow::Result<()> {
    let mut refusals = Vec::new();
    for groups in groups.chunks(GROUPS_PER_CALL) {
        match client.trust_survivors(groups.to_vec()) {
            Ok(()) => eprintln!("Restarted from the surviving copy: {}.", some("group", groups)),
            Err(refusal) => refusals.push(refusal.to_string()),
        }
    }
    ensure!(refusals.is_empty(), "{}", refusals.join("\n"));
    Ok(())
}

fn explain_trust(groups: &[GroupId]) {
    eprintln!(
        "One counted copy is left of {}, or an old copy and a witness.\nWhat is left has every \
         saved write, so nothing is lost, unless a drive was restored from an image.\nBut where \
         `holdfast status` says that the last writes are damaged, they may have been saved. This \
         gives them up, and their blocks then read as older data.",
        some("group", groups)
    );
}

fn explain_loss(groups: &[GroupId], keep_old_data: bool, affected: &api::Affected) {
    let fate = match keep_old_data {
        true => "will read as it was on the outdated copy, or as errors where that has nothing",
        false => "will read as errors until it is rewritten",
    };
    eprintln!("No whole copy is left of {}. Their data {fate}.", some("group", groups));
    eprintln!("Volumes and clones that lose data: {}", affected.volumes.join(" "));
    if !affected.trash.is_empty() {
        eprintln!("In the trash, these lose data: {}", affected.trash.join(" "));
    }
    if !affected.snapshots.is_empty() {
        eprintln!("Snapshots that lose data: {}", affected.snapshots.join(" "));
    }
}

fn parse_group(text: &str) -> Result<GroupId, String> {
    let number = text.strip_prefix('g').unwrap_or(text).parse();
    number.map(GroupId).map_err(|_| format!("`{text}` is not a group; write one like g12"))
}
