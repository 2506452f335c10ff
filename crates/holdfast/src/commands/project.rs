//! `holdfast project`. Invariant: stdout carries only what a script would want to read.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use holdfast_manager::api::{NewProject, NewQuota, NewVolume, ProjectInfo, ProjectSettings, Quota};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use super::pool::Placing;
use crate::listing::{print_json, print_table};
use crate::units::{format_if_known, format_size, parse_duration, parse_size};

#[derive(clap::Args)]
pub struct Args {
    /// Print the project, or the list, as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Make a project. `holdfast credential issue project NAME` then gives a credential that is confined to it.
    Create {
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// List the projects.
    List,
    /// Describe one project.
    Show { name: String },
    /// Change a project. What is not named stays. A quota below its present use takes nothing away.
    #[command(group = clap::ArgGroup::new("some").args(["quota", "tier_quota", "max_volumes", "max_snapshots", "keep_trash"]).required(true).multiple(true))]
    Set {
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Delete a project that has no volume, not even in the trash. Its credentials cease to work.
    Delete { name: String },
}

#[derive(clap::Args)]
struct Settings {
    /// The most that its volumes' sizes may add up to, such as 10T, or `none`. The trash counts.
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_limit(text, parse_size))]
    quota: Option<Limit>,
    /// The same for its volumes in one tier, such as nvme=2T or nvme=none. Repeat it for each tier.
    #[arg(long, value_name = "TIER=SIZE", value_parser = parse_tier_quota)]
    tier_quota: Vec<(String, Limit)>,
    /// The most volumes, or `none`.
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_limit(text, parse_count))]
    max_volumes: Option<Limit>,
    /// The most snapshots of all its volumes together, or `none`.
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_limit(text, parse_count))]
    max_snapshots: Option<Limit>,
    /// How long what is deleted from now on can be brought back. With 0s every delete purges. A new project has 1d.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    keep_trash: Option<Duration>,
}

type Limit = Option<u64>;

fn parse_limit(text: &str, parse: fn(&str) -> Result<u64, String>) -> Result<Limit, String> {
    let is_lifted = ["none", "unlimited"].contains(&text.trim().to_lowercase().as_str());
    (!is_lifted).then(|| parse(text)).transpose()
}

fn parse_tier_quota(text: &str) -> Result<(String, Limit), String> {
    let (tier, size) = text.split_once('=').ok_or("write it as TIER=SIZE")?;
    Ok((tier.to_owned(), parse_limit(size, parse_size)?))
}

fn parse_count(text: &str) -> Result<u64, String> {
    text.trim().parse().map_err(|_| format!("`{text}` is neither a whole number nor `none`"))
}

impl From<Settings> for ProjectSettings {
    fn from(it: Settings) -> Self {
        let quota =
            NewQuota { size_bytes: it.quota, volumes: it.max_volumes, snapshots: it.max_snapshots };
        Self {
            quota,
            tier_quotas: it.tier_quota.into_iter().collect(),
            trash_seconds: it.keep_trash.map(|it| it.as_secs_f64().ceil() as u64),
        }
    }
}

/// The flags of each command that makes a volume.
#[derive(clap::Args)]
pub struct Owner {
    /// [default: your credential's, a clone's parent's, or else `default`]
    #[arg(long, value_name = "NAME")]
    project: Option<String>,
    /// Repeat it for each label.
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// The serial number that its guest sees, of up to 20 characters. [default: the start of its name]
    #[arg(long)]
    serial: Option<String>,
    #[command(flatten)]
    placing: Placing,
    /// The gateway that is expected to attach it. Volumes that name the same one are placed so that their
    /// empty flushes share messages. Any other can still attach it.
    #[arg(long, value_name = "GATEWAY")]
    hypervisor: Option<String>,
}

pub fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write a label as KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

impl From<Owner> for NewVolume {
    fn from(
        Owner { placing: Placing { pool, tier }, project, labels, serial, hypervisor }: Owner,
    ) -> Self {
        Self {
            pool,
            tier,
            project,
            serial,
            hypervisor,
            labels: labels.into_iter().collect(),
            ..Self::default()
        }
    }
}

pub fn run(Args { json, action }: Args, cluster: Option<&Path>) -> Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let changed = |project: ProjectInfo, done: &str| {
        eprintln!("{done} project {}", project.name);
        if json { print_json(&project) } else { Ok(()) }
    };
    match action {
        Action::Create { name, settings } => {
            let ProjectSettings { quota, tier_quotas, trash_seconds } = settings.into();
            let new = NewProject {
                name,
                quota: quota.over(Quota::default()),
                tier_quotas: tier_quotas
                    .into_iter()
                    .filter_map(|(tier, it)| Some((tier, it?)))
                    .collect(),
                trash_seconds,
                token: None,
            };
            changed(client.create_project(new)?, "Created")
        }
        Action::Set { name, settings } => {
            changed(client.set_project(&name, settings.into())?, "Changed")
        }
        Action::Delete { name } => {
            client.delete_project(&name)?;
            eprintln!("Deleted project {name}");
            Ok(())
        }
        Action::List if json => print_json(&client.list_projects()?),
        Action::List => {
            let heading = FIELDS.map(str::to_uppercase);
            print_table([heading].into_iter().chain(client.list_projects()?.iter().map(row)))
        }
        Action::Show { name } if json => print_json(&client.show_project(&name)?),
        Action::Show { name } => {
            let project = client.show_project(&name)?;
            let fields = FIELDS.into_iter().zip(row(&project)).chain([("id", project.id)]);
            let has_choice = project.tiers.len() > 1;
            let tiers = project.tiers.iter().filter(|it| has_choice || it.1.quota_bytes.is_some());
            let tiers = tiers.map(|(tier, it)| {
                let most =
                    it.quota_bytes.map(|it| format!("/{}", format_size(it))).unwrap_or_default();
                [format!("size in {tier}"), format_size(it.charged_bytes) + &most]
            });
            print_table(fields.map(|(label, value)| [label.to_owned(), value]).chain(tiers))
        }
    }
}

const FIELDS: [&str; 6] = ["name", "size", "used", "volumes", "snapshots", "keep-trash"];

fn row(
    ProjectInfo { name, quota, charged, used_bytes, trash_seconds, .. }: &ProjectInfo,
) -> [String; FIELDS.len()] {
    let of = |has, most: Limit, format: fn(u64) -> String| {
        most.map_or(format(has), |most| format!("{}/{}", format(has), format(most)))
    };
    [
        name.clone(),
        of(charged.size_bytes.try_into().unwrap_or(u64::MAX), quota.size_bytes, format_size),
        format_if_known(*used_bytes),
        of(charged.volumes, quota.volumes, |it| it.to_string()),
        of(charged.snapshots, quota.snapshots, |it| it.to_string()),
        humantime::format_duration(Duration::from_secs(*trash_seconds)).to_string(),
    ]
}
