//! `holdfast volume`. Invariant: stdout carries only what a script would want to read.

mod tables;

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::{Subcommand, ValueEnum};
use holdfast_block::VolumeId;
use holdfast_hypervisor::{KeyFile, Monitor};
use holdfast_manager::api::{
    Attach, ErrorKind, Listing, NewClone, NewLimits, NewVolume, SnapshotName, VolumeInfo,
    VolumeSettings, VolumeState,
};
use holdfast_map::{AttachmentId, CacheMode, RateLimits};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::{Client, Deletion, Opening};

use self::tables::{list, show, slow_commits};
use super::hypervisor::{GuestArgs, parse_key_file};
use super::project::{Owner, parse_label};
use crate::listing::{print_json, print_table, word};
use crate::units::{NewSize, date, format_size, parse_duration, parse_new_size, parse_size};

#[derive(clap::Args)]
pub struct Args {
    /// Print the volume, or the list, as JSON.
    #[arg(long, global = true)]
    json: bool,
    /// How long to wait for the volume's gateway.
    #[arg(long, global = true, default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Make a volume. It takes no space until it is written.
    Create {
        name: String,
        /// Such as 512M or 50G.
        #[arg(long, value_parser = parse_size)]
        size: u64,
        #[arg(long, value_enum, default_value = "write-back")]
        cache: Cache,
        #[command(flatten)]
        owner: Owner,
        /// As `volume protect` does.
        #[arg(long)]
        protect: bool,
        /// Make it for QEMU to encrypt, with the passphrase in this file. Its header takes 2M of the size.
        #[arg(long, value_name = "FILE", value_parser = parse_key_file)]
        key_file: Option<KeyFile>,
        #[command(flatten)]
        limits: Limits,
    },
    /// Change how much a volume's guests may ask for, attached or not. A limit that is not named stays.
    #[command(group = clap::ArgGroup::new("some").args(["iops", "bandwidth", "burst_iops", "burst_bandwidth", "burst_for"]).required(true).multiple(true))]
    Limit {
        name: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// Make a volume that starts as a snapshot. It takes space only for what it changes, and starts
    /// with the limits of the snapshot's volume.
    Clone {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        name: String,
        /// Without this, as the snapshot's volume has it.
        #[arg(long, value_enum)]
        cache: Option<Cache>,
        #[command(flatten)]
        owner: Owner,
        /// As `volume protect` does.
        #[arg(long)]
        protect: bool,
    },
    /// Copy into a clone all that it reads from its parents, so that their space can be freed. For any
    /// volume, also give back space that deleted snapshots left. Its guest carries on meanwhile.
    Flatten {
        name: String,
        /// Call it off. The clone keeps its parents, and gives back the room that the copying has taken.
        #[arg(long)]
        cancel: bool,
        /// The gateway that copies, if the volume is detached [default: this machine's]
        #[arg(long, conflicts_with = "cancel")]
        gateway: Option<String>,
    },
    /// Move a volume to another pool, with its snapshots. Its guest carries on meanwhile.
    ///
    /// Given neither a pool nor a tier, a volume that has grown is spread over more groups of its own pool.
    Move {
        name: String,
        #[arg(long, value_name = "NAME")]
        pool: Option<String>,
        /// Any pool of this tier will do.
        #[arg(long, value_name = "NAME")]
        tier: Option<String>,
        /// Print the job's id, and do not wait for it.
        #[arg(long)]
        no_wait: bool,
        /// Call it off. What has been written in the new pool is copied back.
        #[arg(long, conflicts_with_all = ["pool", "tier"])]
        cancel: bool,
    },
    /// List the volumes, by name.
    List(Filter),
    /// Give a volume another name, and so another URI. Refused while a guest has it open. It is left detached.
    Rename { old: String, new: String },
    /// Change a volume's labels or serial number, or move it to another project with its snapshots.
    #[command(group = clap::ArgGroup::new("some").args(["project", "labels", "remove_label", "serial"]).required(true).multiple(true))]
    Set {
        name: String,
        #[arg(long, value_name = "NAME")]
        project: Option<String>,
        /// Add or change a label. The others stay.
        #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
        labels: Vec<(String, String)>,
        #[arg(long, value_name = "KEY")]
        remove_label: Vec<String>,
        /// The serial number that its guest sees. The volume must be detached.
        #[arg(long)]
        serial: Option<String>,
    },
    /// Refuse to delete a volume or to roll it back, even with --force, until it is unprotected.
    Protect { name: String },
    /// Let a protected volume be deleted and rolled back again.
    Unprotect { name: String },
    /// Bring a volume back from the trash with its snapshots, or what a rollback replaced as a snapshot.
    Undelete {
        /// Or its id, as `trash list` shows them.
        name: String,
        /// Under this name, as when another has taken its own.
        #[arg(long = "name", value_name = "NEW")]
        new_name: Option<String>,
    },
    /// Describe one volume.
    Show {
        /// Or its id, by which metrics and alerts may know it.
        name: String,
    },
    /// List a volume's slowest commits of the last ten minutes, and where each waited.
    Slow {
        /// Or its id.
        name: String,
    },
    /// Grow a volume, attached or not. A vhost-user guest sees that at once. For a running NBD guest, run
    /// this on its host with --domain or --qmp.
    Resize {
        name: String,
        /// The new size, such as 50G, or how much to add, such as +20G.
        #[arg(long, value_parser = parse_new_size)]
        size: NewSize,
        /// Tell this libvirt guest too. The volume's NBD connections are closed for that, and QEMU makes its own again.
        #[arg(long, value_name = "NAME")]
        domain: Option<String>,
        /// Likewise the QEMU that has this QMP socket.
        #[arg(long, value_name = "SOCKET", conflicts_with = "domain")]
        qmp: Option<PathBuf>,
    },
    /// Move a volume to the trash, from which `undelete` brings it back. Refused while a guest has it open.
    Delete {
        name: String,
        /// Delete it for good, and free all the space that no clone needs.
        #[arg(long)]
        purge: bool,
        /// Delete its snapshots too.
        #[arg(long)]
        with_snapshots: bool,
        /// Delete it even from under a guest, or from a gateway that does not answer.
        #[arg(long)]
        force: bool,
    },
    /// Give a volume to a gateway, and print its URI once guests can connect.
    Attach {
        name: String,
        #[command(flatten)]
        guest: GuestArgs,
        /// Take it from the gateway that has it. Writes not yet flushed there are lost.
        // Frees a volume from a host that cannot let go; there is no gain to measure. Off because
        // unflushed writes there may be lost. Give it when that host is dead or cut off. No journal
        // entry covers the choice; see docs/operating/operations.md.
        #[arg(long)]
        force: bool,
        /// Change the volume's cache mode.
        #[arg(long, value_enum)]
        cache: Option<Cache>,
    },
    /// Take a volume from its gateway, which first makes every write durable. Refused while a guest
    /// has it open. Given VOLUME@NAME, end that snapshot's exports.
    Detach {
        name: String,
        /// Take it even from under a guest, and do not wait for the gateway. Writes not yet flushed there are lost.
        // As for `attach --force`: off because unflushed writes may be lost, and meant for a host
        // that is dead or cut off. journal/bugs/late-forced-detach.md has a risk.
        #[arg(long)]
        force: bool,
    },
    /// Say that an attachment's guest has gone, and end it once its writes are saved. If it is a
    /// migration's source, the destination gets the volume. A guest that has not gone gets I/O errors.
    Release {
        /// As `volume show` lists it.
        id: AttachmentId,
        /// Do not wait for its gateway. Writes not yet flushed there are lost.
        // As for `attach --force`.
        #[arg(long)]
        force: bool,
    },
    /// Shut out every gateway but the one that holds the volume, as after a migration from a host
    /// that is not trusted. A migration that is under way fails.
    Dismiss { name: String },
    /// Print a volume's NBD URI, attaching it here if it is attached nowhere. One attached elsewhere
    /// is offered here too, for a live migration. Given VOLUME@NAME, export that snapshot here,
    /// read-only.
    Uri {
        name: String,
        #[command(flatten)]
        guest: GuestArgs,
    },
    #[command(flatten)]
    Hypervisor(super::hypervisor::Action),
}

#[derive(clap::Args)]
struct Filter {
    /// Only those of this project.
    #[arg(long, value_name = "NAME")]
    project: Option<String>,
    /// Only those with this label. Repeat it to ask for several.
    #[arg(long = "label", value_name = "KEY[=VALUE]")]
    labels: Vec<String>,
    /// Only those that have this text in their name, or as their id.
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Only those in this state, such as serving or detached.
    #[arg(long, value_parser = |text: &str| serde_json::from_value::<VolumeState>(text.into()))]
    state: Option<VolumeState>,
    /// Only those with an attachment on this gateway.
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    /// Begin after this name.
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
    /// Show no more than so many.
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
struct Limits {
    /// The most requests a second, not counting flushes. 0 for no limit.
    // This and `bandwidth` cap a tenant outright; the gain to its neighbours was not measured. No
    // reason for the default is recorded, but floods already make way for others without a limit.
    // Set one to hold a tenant to a rate. See journal/fair-shares.md.
    #[arg(long, value_name = "N")]
    iops: Option<u64>,
    /// The most bytes a second, read and written together, such as 200M. 0 for no limit.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    bandwidth: Option<u64>,
    /// A higher rate of requests, for as long as the volume has credit. It earns that by staying beneath --iops.
    #[arg(long, value_name = "N")]
    burst_iops: Option<u64>,
    /// Likewise for --bandwidth.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    burst_bandwidth: Option<u64>,
    /// How long full credit lasts at the higher rate. At first that is 60s.
    #[arg(long, value_name = "DURATION", value_parser = parse_burst)]
    burst_for: Option<NonZeroU64>,
}

fn parse_burst(text: &str) -> Result<NonZeroU64, String> {
    let why = "a burst lasts at least 1s; to have none, give its rate as 0";
    NonZeroU64::new(parse_duration(text)?.as_secs()).ok_or(why.into())
}

impl From<Limits> for NewLimits {
    fn from(Limits { iops, bandwidth, burst_iops, burst_bandwidth, burst_for }: Limits) -> Self {
        Self {
            iops: iops.map(NonZeroU64::new),
            bytes_per_second: bandwidth.map(NonZeroU64::new),
            burst_iops: burst_iops.map(NonZeroU64::new),
            burst_bytes_per_second: burst_bandwidth.map(NonZeroU64::new),
            burst_seconds: burst_for.map(Some),
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Cache {
    /// A write is durable once a flush after it has returned.
    WriteBack,
    /// A write is durable once it has returned.
    // Saves every write without relying on the gateway's retained writes, and gains no speed. Not
    // the default, because one writer's commits of four writes fell from 896 to 533 a second on a
    // disk, and from 198 to 92 with 2 ms flushes. Choose it for a guest that sends no flushes, or
    // so as not to depend on retention. See journal/commit-trade-offs.md.
    WriteThrough,
}

impl From<Cache> for CacheMode {
    fn from(cache: Cache) -> Self {
        match cache {
            Cache::WriteBack => Self::WriteBack,
            Cache::WriteThrough => Self::WriteThrough,
        }
    }
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let Args { json, timeout, action } = args;
    let changed = |volume: VolumeInfo, done: &str| {
        eprintln!("{done} {} ({})", volume.name, format_size(volume.size_bytes));
        if json { print_json(&volume) } else { Ok(()) }
    };
    let protect = |name: &str, on| {
        client.set(name, &VolumeSettings { protected: Some(on), ..Default::default() })
    };
    match action {
        Action::Create { name, size, cache, limits, owner, protect, key_file } => {
            let limits = NewLimits::from(limits).over(RateLimits::default());
            let new = NewVolume {
                name,
                size_bytes: size,
                cache: cache.into(),
                limits,
                protected: protect,
                ..owner.into()
            };
            let volume = match key_file {
                Some(key) => super::images::create_encrypted(&client, &key, new, timeout)?,
                None => client.create_volume(new)?,
            };
            changed(volume, "Created")
        }
        Action::Limit { name, limits } => {
            changed(client.limit(&name, limits.into())?, "Changed the limits of")
        }
        Action::Clone { snapshot, name, cache, owner, protect } => {
            let NewVolume { pool, tier, project, labels, serial, hypervisor, .. } = owner.into();
            let new = NewClone {
                name,
                cache: cache.map(Into::into),
                pool,
                tier,
                project,
                labels,
                serial,
                hypervisor,
                protected: protect,
                token: None,
            };
            changed(client.clone_snapshot(&snapshot, new)?, "Created")
        }
        Action::Flatten { name, cancel: true, .. } => {
            changed(client.cancel_flatten(&name)?, "No longer flattening")
        }
        Action::Flatten { name, cancel: false, gateway } => {
            eprintln!(
                "Flattening {name}; interrupting this command does not stop it, but --cancel does"
            );
            changed(client.at_gateway(gateway).flatten(&name, timeout)?, "Flattened")
        }
        Action::Move { name, cancel: true, no_wait, .. } => {
            super::moves::cancel(&client, &name, no_wait)?;
            changed(client.show(&name)?, "No longer moving")
        }
        Action::Move { name, pool, tier, no_wait: true, .. } => {
            let job = client.move_volume(&name, pool, tier)?;
            if json {
                return print_json(&job);
            }
            crate::listing::print(&format!("{}\n", job.id))
        }
        Action::Move { name, pool, tier, .. } => {
            let outcome = super::moves::run(&client, &name, (pool, tier))?;
            changed(client.show(&name)?, outcome)
        }
        Action::Resize { name, size, domain, qmp } => {
            let monitor = qmp
                .map(|it| Monitor::at(&it, timeout))
                .transpose()?
                .or(domain.map(Monitor::Libvirt));
            let disk = monitor.map(|it| it.disk_of(&name)).transpose()?;
            let (client, bytes) = match size {
                NewSize::Exactly(bytes) => (client, bytes),
                NewSize::LargerBy(0) => return changed(client.show(&name)?, "Resized"),
                NewSize::LargerBy(bytes) => {
                    (client.as_of_now()?, client.show(&name)?.size_bytes.saturating_add(bytes))
                }
            };
            let volume = client.resize(&name, bytes, timeout)?;
            if let Some(disk) = disk {
                client.as_of_now()?.about(&volume).reconnect(&name)?;
                disk.grow(bytes, timeout).with_context(|| format!("{name} has grown, but its guest has not been told; repeat this with --size {bytes}"))?;
            }
            changed(volume, "Resized")
        }
        Action::Dismiss { name } => changed(client.dismiss(&name)?, "Dismissed the visitors of"),
        Action::Detach { name, force } => match name.parse() {
            Ok(snapshot) => {
                let snapshot = client.unexport(&snapshot)?;
                eprintln!("Ended the exports of {name}");
                if json { print_json(&snapshot) } else { Ok(()) }
            }
            Err(_) => changed(client.detach(&name, force, timeout)?, "Detached"),
        },
        Action::Rename { old, new } => {
            changed(client.rename_idle(&old, &new, timeout)?, &format!("Renamed {old} to"))
        }
        Action::Set { name, project, labels, remove_label, serial } => {
            let removed = remove_label.into_iter().map(|key| (key, None));
            let labels =
                removed.chain(labels.into_iter().map(|(key, value)| (key, Some(value)))).collect();
            changed(
                client.set(
                    &name,
                    &VolumeSettings { project, labels, serial, ..Default::default() },
                )?,
                "Changed",
            )
        }
        Action::Protect { name } => changed(protect(&name, true)?, "Protected"),
        Action::Unprotect { name } => changed(protect(&name, false)?, "No longer protecting"),
        Action::Undelete { name, new_name } => {
            let volume = super::trash::undelete(&client, &name, new_name)?;
            if json { print_json(&volume) } else { Ok(()) }
        }
        Action::Delete { name, with_snapshots, force, purge } => {
            if !force {
                super::holds::end_stopped_try(&client, &name, timeout)?;
            }
            let id = client.delete(&name, Deletion { with_snapshots, force, purge }, timeout)?;
            eprintln!("Deleted {name}");
            // The delete has succeeded, whatever becomes of this look.
            let kept = client.list_trash(None, Some(id.to_string())).unwrap_or_default();
            if let Some(until) = kept.first().and_then(|it| it.kept_until) {
                eprintln!("`holdfast volume undelete {name}` brings it back until {}", date(until));
            }
            Ok(())
        }
        Action::Attach { name, guest: GuestArgs { gateway, holder, from }, force, cache } => {
            let (cache, from) = (cache.map(Into::into), from.map(|it| it.to_string()));
            let how = Attach { gateway, force, cache, holder, from };
            let Opening { volume, attachment } = client.attach_guest(&name, how, timeout)?;
            eprintln!(
                "Attachment {} is {} on {}",
                attachment.id,
                word(&attachment.state),
                attachment.gateway
            );
            if json { print_json(&volume) } else { print_table([[attachment.uri]]) }
        }
        Action::Release { id, force } => {
            let released = client.release(id, force, timeout)?;
            match &released {
                Some(it) => eprintln!("Released {} from gateway {}", it.volume, it.gateway),
                None => eprintln!("Attachment {id} has ended already, or has never been"),
            }
            if let Some(it) = client.show_attachment(id)? {
                eprintln!(
                    "warning: its guest may still be running on {}. Until that is stopped, a migration \
                     of {} needs `--from`",
                    it.gateway, it.volume
                );
            }
            if json { print_json(&released) } else { Ok(()) }
        }
        Action::Uri { name, guest } => {
            let uri = guest.open(&client, &name, timeout)?.uri;
            if json { print_json(&uri) } else { print_table([[uri]]) }
        }
        Action::Hypervisor(action) => action.run(&client, timeout, json),
        Action::List(Filter { project, labels, search, state, gateway, after, limit }) => {
            let volumes = client.list_some(&Listing {
                project,
                labels,
                search,
                state,
                gateway,
                after,
                limit,
            })?;
            if json { print_json(&volumes) } else { list(&volumes) }
        }
        Action::Slow { name } => {
            let commits = client.slow_commits(&find(&client, &name)?.name)?;
            if json { print_json(&commits) } else { slow_commits(&name, commits) }
        }
        Action::Show { name } if json => print_json(&find(&client, &name)?),
        Action::Show { name } => show(find(&client, &name)?),
    }
}

/// A name may look like an id, and then comes first.
fn find(client: &Client, name: &str) -> anyhow::Result<VolumeInfo> {
    match (client.show(name), name.parse::<VolumeId>()) {
        (Err(error), Ok(id)) if error.kind == ErrorKind::NotFound => {
            let listing = Listing { search: Some(name.to_owned()), ..Listing::default() };
            Ok(client.list_some(&listing)?.into_iter().find(|it| it.id == id).ok_or(error)?)
        }
        (shown, _) => Ok(shown?),
    }
}
