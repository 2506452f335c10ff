//! The command line of `holdfast backup`. Invariant: stdout carries only what a script would want to read.

mod create;
mod due;
mod folders;
mod gateway;
mod project;
mod restore;
mod settings;
mod source;
mod store;
mod together;

use std::cell::Cell;
use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use holdfast_backup::{Backup, Key, Repository};
use holdfast_manager::api::Listing;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};

use self::create::Order;
use self::settings::Settings;
use self::together::Restorer;
use super::schedule::Kind;
use crate::listing::print_json;
use crate::units::parse_duration;

const LOG_PROGRESS_EVERY: Duration = Duration::from_secs(10);
const ONE_THROUGH_A_PIPE: &str = "a pipe carries one volume. For several at one instant, use a folder or S3, or take \
    a joint snapshot with `holdfast snapshot create` and send each VOLUME@SNAPSHOT";

#[derive(clap::Args)]
#[command(after_help = "A URL is file:///DIR or s3://BUCKET/PREFIX. S3 takes AWS_ACCESS_KEY_ID, \
    AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL from the environment.")]
pub struct Args {
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
    /// Encrypt and decrypt with the key in this file. `keygen` makes one.
    #[arg(long, global = true, env = "HOLDFAST_BACKUP_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Copy a volume, as it is now, or a snapshot. Only what has changed is sent, when that is known.
    ///
    /// A volume keeps the snapshot that was taken for its last backup, so that the next can be an
    /// increment. A backup that was cut off is finished first.
    Create {
        /// Several, such as all the disks of one guest, are copied as they were at one instant.
        #[arg(value_name = "VOLUME[@SNAPSHOT]", required = true)]
        sources: Vec<Named>,
        /// file:///DIR, s3://BUCKET/PREFIX, or - for a full backup on standard output
        #[arg(long, value_name = "URL", env = "HOLDFAST_BACKUP_URL")]
        to: String,
        /// Copy everything, so that this backup needs no earlier one.
        #[arg(long)]
        full: bool,
        /// Use a folder that has had backups and now has none. Without this, that is taken for one that is not mounted.
        #[arg(long)]
        new_folder: bool,
        #[command(flatten)]
        gateway: gateway::Args,
    },
    /// Say how often `run` is to back a volume up, or several at one instant, and how many backups stay.
    Schedule(super::schedule::Args),
    /// Make and prune the scheduled backups that are due. Run it every few minutes.
    Run {
        /// file:///DIR or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL", env = "HOLDFAST_BACKUP_URL")]
        to: String,
        /// Only this project's volumes.
        #[arg(long, value_name = "NAME")]
        project: Option<String>,
        /// Only volumes with this label.
        #[arg(long = "label", value_name = "KEY[=VALUE]")]
        labels: Vec<String>,
        /// How many volumes to copy at once.
        #[arg(long, value_name = "COUNT", default_value = "2")]
        jobs: NonZeroUsize,
        #[command(flatten)]
        gateway: gateway::Args,
    },
    /// Make a new volume from a backup. It gets its name only once it is whole.
    ///
    /// Repeat it to resume one that was cut off. With `--from -` it reads what `create --to -` wrote.
    #[command(
        override_usage = "holdfast backup restore [OPTIONS] --from <URL> <VOLUME[@BACKUP]> <NEW>
       holdfast backup restore [OPTIONS] --from <URL> --together <VOLUME[@BACKUP]>...
       holdfast backup restore [OPTIONS] --from <URL> --all-of <PROJECT>"
    )]
    #[command(group = clap::ArgGroup::new("several").args(["together", "all_of"]))]
    Restore {
        /// A backup's name or its snapshot's may follow the volume's [default: the newest]. Without --together, the
        /// second name is the new volume's.
        #[arg(value_name = "VOLUME[@BACKUP]", required_unless_present = "all_of")]
        names: Vec<String>,
        /// Restore these volumes from one instant that all of them have. One alone brings all that it was backed up with.
        #[arg(long)]
        together: bool,
        /// Restore every volume that this project had, and each set together. Give its name or its id.
        #[arg(long, value_name = "PROJECT", conflicts_with = "names")]
        all_of: Option<String>,
        /// With those two, the new volumes get the old names, and this after each.
        #[arg(long, requires = "several", allow_hyphen_values = true)]
        suffix: Option<String>,
        /// With --all-of, how many volumes or sets to restore at once.
        #[arg(long, value_name = "COUNT", default_value = "4")]
        jobs: NonZeroUsize,
        #[command(flatten)]
        place: Place,
        /// [default: the project that it was in]
        #[arg(long, value_name = "NAME")]
        project: Option<String>,
        #[command(flatten)]
        placing: super::pool::Placing,
        #[command(flatten)]
        gateway: gateway::Args,
    },
    /// List the backups of one volume, or of all, oldest first.
    List {
        volume: Option<String>,
        #[command(flatten)]
        place: Place,
    },
    /// Read every byte that backups depend on, and name each file that is damaged or missing.
    Verify {
        /// [default: all]
        #[arg(value_name = "VOLUME[@BACKUP]")]
        backup: Option<Named>,
        #[command(flatten)]
        place: Place,
    },
    /// Remove the backups, of one volume or of each, that no rule keeps. Every rule keeps the newest.
    ///
    /// It removes none of a volume's backups if that would leave a damaged one in place of a sound one. Volumes that
    /// were backed up together keep their instants in common.
    Prune {
        volume: Option<String>,
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        keep: Keep,
        /// Only say which would go.
        #[arg(long)]
        dry_run: bool,
        /// Let --forget, --forget-volume-of or --keep-none remove the last instant that the volume has in common with others.
        #[arg(long, requires = "volume", conflicts_with_all = ["keep_last", "keep_within", "keep_daily", "keep_weekly"])]
        break_set: bool,
    },
    /// Write a new key. Keep a copy outside the cluster: without it, nobody can restore.
    Keygen { file: PathBuf },
}

#[derive(clap::Args)]
struct Place {
    /// file:///DIR or s3://BUCKET/PREFIX
    #[arg(long, alias = "to", value_name = "URL", env = "HOLDFAST_BACKUP_URL")]
    from: String,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Keep {
    /// Keep this many of the newest.
    #[arg(long, alias = "keep", value_name = "COUNT")]
    keep_last: Option<usize>,
    /// Keep those that are at most this much older than either of the two newest, such as 30d.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    keep_within: Option<Duration>,
    /// Keep the last of each of this many days, in UTC, that have a backup.
    #[arg(long, value_name = "COUNT")]
    keep_daily: Option<usize>,
    /// Likewise, for weeks.
    #[arg(long, value_name = "COUNT")]
    keep_weekly: Option<usize>,
    /// Remove every backup of the volume, even the newest and one that is being made.
    #[arg(long, requires = "volume")]
    #[arg(conflicts_with_all = ["keep_last", "keep_within", "keep_daily", "keep_weekly"])]
    keep_none: bool,
    /// Where several volumes have had the name, remove this backup and all others of its own volume.
    #[arg(long, value_name = "BACKUP", requires = "volume")]
    #[arg(conflicts_with_all = ["keep_last", "keep_within", "keep_daily", "keep_weekly", "keep_none"])]
    forget_volume_of: Option<String>,
    /// Remove just these backups, such as those that `verify` finds damaged.
    #[arg(long, value_name = "BACKUP,...", value_delimiter = ',', requires = "volume")]
    #[arg(conflicts_with_all = ["keep_last", "keep_within", "keep_daily", "keep_weekly", "keep_none", "forget_volume_of"])]
    forget: Vec<String>,
}

#[derive(Clone)]
struct Named {
    volume: String,
    name: Option<String>,
}

impl Named {
    fn check_are_distinct(all: &[Self]) -> Result<()> {
        let mut met = std::collections::HashSet::new();
        match all.iter().find(|it| !met.insert(&it.volume)) {
            Some(again) => bail!("{} is named twice", again.volume),
            None => Ok(()),
        }
    }
}

impl FromStr for Named {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (volume, name) = text.split_once('@').map_or((text, None), |(a, b)| (a, Some(b)));
        Ok(Self { volume: volume.into(), name: name.map(String::from) })
    }
}

pub fn run(Args { json, key_file, action }: Args, cluster: Option<&Path>) -> Result<()> {
    let key = || key_file.as_deref().map(Key::load).transpose();
    let open = |url: &str| {
        ensure!(
            url != "-",
            "only `create` and `restore` take a pipe. For a folder named -, write ./-"
        );
        Repository::open(url, key()?)
    };
    match action {
        Action::Create { sources, to, gateway, .. } if to == "-" => {
            ensure!(!json, "the backup goes to standard output, so JSON cannot");
            ensure!(sources.len() == 1, ONE_THROUGH_A_PIPE);
            create::send(key()?.as_ref(), &gateway.find(cluster)?, &sources[0])
        }
        Action::Create { sources, to, full, new_folder, gateway } => {
            let (repository, gateway) = (open(&to)?, gateway.find(cluster)?);
            let orders = Order::all(&gateway, &sources, full)?;
            if !new_folder {
                folders::check_is_mounted(&repository, &gateway.client)?;
                for order in &orders {
                    folders::check_has_backups_of(&repository, &order.volume)?;
                }
            }
            warn_of_absent_partners(&orders);
            let backups = create::run(&repository, &gateway, &orders, None)?;
            let made = sources.iter().zip(&backups).map(|(it, made)| describe(&it.volume, made));
            match &Vec::from_iter(made)[..] {
                _ if !json => Ok(()),
                [one] => print_json(one),
                several => print_json(&several),
            }
        }
        Action::Schedule(args) => {
            args.set(&Client::new(&ClusterFile::find(cluster)?), json, Kind::Backups)
        }
        Action::Run { to, project, labels, jobs, gateway } => {
            let listing = Listing { project, labels, ..Listing::default() };
            due::run(&open(&to)?, &gateway.find(cluster)?, &listing, jobs, json)
        }
        Action::Restore {
            names,
            together: false,
            all_of: None,
            place,
            project,
            placing,
            gateway,
            ..
        } => {
            let [backup, new] = &names[..] else {
                bail!(
                    "give one volume and the new volume's name. To restore several at one instant, give --together"
                );
            };
            let (gateway, backup, name) = (&gateway.find(cluster)?, backup.parse()?, new.clone());
            let volume = match &place.from[..] {
                "-" => restore::Target { gateway, name, project, placing }
                    .restore_stream(key()?.as_ref(), &backup)?,
                url => Restorer {
                    repository: &open(url)?,
                    gateway,
                    project,
                    placing,
                    suffix: String::new(),
                }
                .alone(&backup, name)?,
            };
            if json { print_json(&volume) } else { Ok(()) }
        }
        Action::Restore {
            names, all_of, suffix, jobs, place, project, placing, gateway, ..
        } => {
            ensure!(place.from != "-", ONE_THROUGH_A_PIPE);
            let (repository, gateway) = (&open(&place.from)?, &gateway.find(cluster)?);
            let restorer = Restorer {
                repository,
                gateway,
                project,
                placing,
                suffix: suffix.unwrap_or_default(),
            };
            let named = names.iter().map(|it| it.parse()).collect::<Result<Vec<_>, _>>()?;
            let (volumes, outcome) = match all_of {
                Some(project) => restorer.all_of(&project, jobs),
                None => (restorer.together(&named)?, Ok(())),
            };
            if json { print_json(&volumes).and(outcome) } else { outcome }
        }
        Action::List { volume, place } => store::list(&open(&place.from)?, volume, json),
        Action::Verify { backup, place } => store::verify(&open(&place.from)?, backup, json),
        Action::Prune { volume, place, keep, dry_run, break_set } => {
            store::prune(&open(&place.from)?, volume, &keep, break_set, dry_run, json)
        }
        Action::Keygen { file } => {
            Key::create(&file)?;
            eprintln!("Wrote {}. Keep a copy outside the cluster.", file.display());
            Ok(())
        }
    }
}

fn warn_of_absent_partners(orders: &[Order]) {
    for Order { volume, .. } in orders {
        let partners = volume.scheduled_with.iter().flat_map(|it| &it.backups);
        for absent in partners.filter(|name| orders.iter().all(|it| it.volume.name != **name)) {
            eprintln!(
                "warning: {} is scheduled together with {absent}, which this backup leaves out",
                volume.name
            );
        }
    }
}

fn describe(volume: &str, backup: &Backup) -> Value {
    let origin = &backup.origin;
    json!({
        "volume": volume,
        "name": backup.name(),
        "cluster": origin.cluster,
        "volume_id": origin.volume_id,
        "project": Settings::of(origin).ok().map(|it| it.project),
        "project_id": Settings::of(origin).ok().and_then(|it| it.project_id),
        "snapshot": origin.snapshot,
        "instant": origin.together().map(|it| it.instant),
        "with": Vec::from_iter(origin.partners().into_iter().map(|it| it.name)),
        "unix_time": origin.unix_time,
        "size_bytes": origin.size_bytes,
        "full": backup.is_full,
        "suspect": backup.is_suspect(),
        "data_bytes": backup.data_bytes,
        "stored_bytes": backup.stored_bytes,
    })
}

/// Is told how much is done, and of how much. A terminal gets a bar, and a log a line now and then.
fn progress(doing: String) -> impl Fn(u64, u64) {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {elapsed}");
    let bar = ProgressBar::new(100).with_style(style.expect("the template is sound"));
    let bar = bar.with_message(doing.clone()).with_finish(ProgressFinish::AndClear);
    let (logged, is_log) = (Cell::new(Instant::now()), !std::io::stderr().is_terminal());
    move |done, total| {
        let percent = done.saturating_mul(100) / total.max(1);
        bar.set_position(percent);
        if is_log && logged.get().elapsed() >= LOG_PROGRESS_EVERY {
            logged.set(Instant::now());
            eprintln!("{doing}: {percent}%");
        }
    }
}
