//! What `holdfast volume` prints for people to read.

use holdfast_manager::api::{DEFAULT_POOL, SlowCommitInfo, VolumeInfo};

use crate::commands::schedule;
use crate::listing::{print_table, word};
use crate::units::{date, format_if_known, format_size};

pub fn list(volumes: &[VolumeInfo]) -> anyhow::Result<()> {
    let heading = ["NAME", "SIZE", "CACHE", "STATE", "GATEWAY", "CLIENTS", "USED", "PROJECT"]
        .map(String::from);
    print_table([heading].into_iter().chain(volumes.iter().map(|volume| {
        [
            volume.name.clone(),
            format_size(volume.size_bytes),
            word(&volume.cache),
            word(&volume.state),
            volume.gateway.clone().unwrap_or("-".into()),
            volume.clients.to_string(),
            format_if_known(volume.used_bytes),
            volume.project.clone(),
        ]
    })))
}

pub fn show(volume: VolumeInfo) -> anyhow::Result<()> {
    let groups: Vec<_> = volume.groups.iter().map(ToString::to_string).collect();
    let attachments = volume.attachments.iter().chain(&volume.deposed).map(|it| {
        let holder = it.holder.as_ref().map_or(String::new(), |name| format!(" for {name}"));
        let text = format!("{} {} on {}{holder}", it.id, word(&it.state), it.gateway);
        ["attachment".to_owned(), text]
    });
    let attachments = Vec::from_iter(attachments);
    let [snapshot_schedule, backup_schedule] =
        [schedule::Kind::Snapshots, schedule::Kind::Backups].map(|it| it.describe(&volume));
    let seconds = volume.limits.seconds_of_burst();
    let fields = [
        ("name", Some(volume.name)),
        ("id", Some(volume.id.to_string())),
        ("project", Some(volume.project)),
        ("pool", Some(volume.pool).filter(|it| it != DEFAULT_POOL)),
        ("tier", Some(volume.tier).filter(|it| it != DEFAULT_POOL)),
        ("created", volume.created_at.map(date)),
        ("protected", volume.protected.then(|| "yes".to_owned())),
        ("size", Some(format_size(volume.size_bytes))),
        ("used", Some(format_if_known(volume.used_bytes))),
        ("freeable", Some(format_if_known(volume.freeable_bytes))),
        ("cache", Some(word(&volume.cache))),
        ("iops limit", volume.limits.iops.map(|it| it.to_string())),
        ("bandwidth limit", volume.limits.bytes_per_second.map(|it| format_size(it.get()) + "/s")),
        ("iops burst", volume.limits.burst_iops.map(|it| format!("{it} for {seconds}s"))),
        (
            "bandwidth burst",
            volume
                .limits
                .burst_bytes_per_second
                .map(|it| format!("{}/s for {seconds}s", format_size(it.get()))),
        ),
        ("serial", Some(volume.serial)),
        ("state", Some(word(&volume.state))),
        ("unfinished", volume.unfinished.map(|it| word(&it))),
        ("failure", volume.failure),
        ("gateway", volume.gateway),
        ("uri", volume.uri),
        ("clients", Some(volume.clients.to_string())),
        ("generation", Some(volume.generation.to_string())),
        ("snapshots", Some(volume.snapshots.to_string())),
        ("snapshot schedule", snapshot_schedule),
        ("backup schedule", backup_schedule),
        ("last scheduled backup", volume.schedules.backed_up_at.map(date)),
        ("parents", Some(volume.parents.join(" ")).filter(|parents| !parents.is_empty())),
        ("moving to", volume.moving_to),
        ("flattening", volume.flattening.then(|| "yes".to_owned())),
        ("merging", volume.merging.then(|| "yes".to_owned())),
        ("groups", Some(groups.join(" "))),
    ];
    let fields = fields.into_iter().filter_map(|(label, value)| Some([label.to_owned(), value?]));
    let labels =
        volume.labels.iter().map(|(key, value)| ["label".to_owned(), format!("{key}={value}")]);
    print_table(fields.chain(labels).chain(attachments))
}

pub fn slow_commits(name: &str, commits: Vec<SlowCommitInfo>) -> anyhow::Result<()> {
    if commits.is_empty() {
        eprintln!("No commit of {name} is known to have taken over 1 ms in the last ten minutes");
        return Ok(());
    }
    let heading = ["AGO", "WAIT", "LIMIT", "SHARE", "FAILOVER", "NETWORK", "DRIVE", "WHICH"];
    let span = |micros: u64| match micros {
        ..50 => "-".to_owned(),
        _ => format!("{:.1}ms", micros as f64 / 1000.0),
    };
    print_table([heading.map(String::from)].into_iter().chain(commits.into_iter().map(|it| {
        [
            format!("{}s", it.seconds_ago),
            span(it.wait_us),
            span(it.limit_us),
            span(it.share_us),
            span(it.failover_us),
            span(it.network_us),
            span(it.drive_us),
            it.drive.unwrap_or("-".into()),
        ]
    })))
}
