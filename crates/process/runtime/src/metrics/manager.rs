//! A manager's metrics. Invariant: they describe the whole cluster, so every manager gives the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use holdfast_manager::api::{
    DriveCondition, DriveStatus, EtcdDatabase, LimpStatus, PeerStatus, PoolInfo, ProjectInfo,
    Severity, Status,
};

use super::Figures;
use super::page::Page;

impl Figures for holdfast_manager::Figures {
    const ROLE: &str = "manager";

    fn describe(managers: &[Arc<Self>], page: &mut Page) {
        let Some(Self { status, rebuild, projects, volumes }) = managers.first().map(Arc::as_ref)
        else {
            return;
        };
        let up = || status.drives.iter().filter(|drive| drive.condition == DriveCondition::Up);
        let total = |bytes: fn(&DriveStatus) -> u64| up().map(bytes).sum();
        let rebuild = rebuild.unwrap_or_default();
        for (name, help, value) in [
            ("healthy", "Whether every group has its three copies", status.healthy.into()),
            ("etcd_up", "Whether this manager can change the map", status.map_current.into()),
            ("capacity_bytes", "Of the drives that are up", total(|it| it.capacity_bytes)),
            ("used_bytes", "On the drives that are up, all copies", total(|it| it.used_bytes)),
            (
                "room_bytes",
                "What guests can write before the drives are 85% full",
                status.room_bytes,
            ),
            ("provisioned_bytes", "The sum of the volumes' sizes", status.provisioned_bytes),
            ("volumes", "Those that are not in the trash", status.volumes as u64),
            ("volumes_in_trash", "Deleted, and still kept", status.trashed_volumes as u64),
            ("volumes_attached", "Volumes that a gateway holds", status.attached_volumes as u64),
            ("overdue_backups", "Volumes that lack one", status.overdue_backups as u64),
            ("overdue_snapshots", "Volumes that lack one", status.overdue_snapshots as u64),
            ("lost_blocks", "Blocks with no good copy", status.lost_blocks.len() as u64),
            ("damaged_volumes", "Hit by an accepted loss", status.damaged.volumes.len() as u64),
            (
                "racks_without_spare_room",
                "Racks too large to rebuild",
                status.racks_without_spare_room.len() as u64,
            ),
            (
                "groups_short_of_room",
                "With no room for a third copy",
                status.groups.short_of_room as u64,
            ),
            (
                "volumes_stopped_for_space",
                "Whose guests a full drive has paused or frozen",
                status.stopped_for_space.len() as u64,
            ),
            (
                "full_system_disks",
                "Daemons that cannot write their state",
                status.full_system_disks.len() as u64,
            ),
            (
                "wrong_cluster_files",
                "Daemons whose file is unusable, or lists other managers",
                status.wrong_cluster_files.len() as u64,
            ),
            ("rebuild_copies", "Copies that are catching up", rebuild.copies_left),
            ("rebuild_left_bytes", "What they still lack", rebuild.bytes_left),
        ] {
            page.gauge(name, help, value);
        }

        describe_control_plane(status, page);
        describe_limps(status, page);
        describe_pools(&status.pools, page);
        describe_projects(projects, page);
        let audience = page.audience;
        let uses = volumes.iter().map(|it| (audience.volume(it.id, &it.name), it.used_bytes));
        page.gauges("volume_used_bytes", "One copy, with its snapshots", uses);

        let mut count_by = |name, help, label, rows: &[(&str, usize)]| {
            let row = |&(value, count): &(&str, usize)| (vec![(label, value.into())], count as u64);
            page.gauges(name, help, rows.iter().map(row));
        };
        let groups = status.groups;
        let states = [
            ("healthy", groups.healthy),
            ("degraded", groups.degraded),
            ("not-serving", groups.not_serving),
        ];
        count_by("groups", "Groups of three copies", "state", &states);
        let conditions = [
            ("up", DriveCondition::Up),
            ("starting", DriveCondition::Starting),
            ("hung", DriveCondition::Hung),
            ("failed", DriveCondition::Failed),
            ("silent", DriveCondition::Silent),
            ("replaced", DriveCondition::Replaced),
        ];
        let drives = |wanted| status.drives.iter().filter(|it| it.condition == wanted).count();
        count_by("drives", "Drives", "condition", &conditions.map(|(name, it)| (name, drives(it))));
        let gateways = |up| status.gateways.iter().filter(|it| it.up == up).count();
        count_by(
            "gateways",
            "Gateways",
            "state",
            &[("up", gateways(true)), ("down", gateways(false))],
        );
        let problems = |wanted| status.problems.iter().filter(|it| it.severity == wanted).count();
        let severities =
            [("critical", problems(Severity::Critical)), ("warning", problems(Severity::Warning))];
        count_by("problems", "What `holdfast status` lists", "severity", &severities);
    }
}

fn describe_pools(pools: &[PoolInfo], page: &mut Page) {
    let labels = |it: &PoolInfo| vec![("pool", it.name.clone()), ("tier", it.tier.clone())];
    let mut describe = |name, help, figure: fn(&PoolInfo) -> u64| {
        page.gauges(name, help, pools.iter().map(|it| (labels(it), figure(it))));
    };
    describe("pool_capacity_bytes", "Of its drives that are up", |it| it.capacity_bytes);
    describe("pool_used_bytes", "On those, all copies", |it| it.used_bytes);
    describe("pool_room_bytes", "What guests can write before it is 85% full", |it| it.room_bytes);
    describe("pool_provisioned_bytes", "The sum of its volumes' sizes", |it| it.provisioned_bytes);
    describe("pool_groups_not_serving", "Its groups that are stalled or failing over", |it| {
        (it.groups - it.groups_serving) as u64
    });
}

fn describe_projects(projects: &[ProjectInfo], page: &mut Page) {
    let audience = page.audience;
    let mut describe = |name, help, figure: fn(&ProjectInfo) -> Option<u64>| {
        page.gauges(
            name,
            help,
            projects.iter().filter_map(|it| Some((audience.project(it), figure(it)?))),
        );
    };
    describe("project_provisioned_bytes", "The sum of its volumes' sizes", |it| {
        it.charged.size_bytes.try_into().ok()
    });
    describe("project_used_bytes", "One copy, with its snapshots and its trash", |it| {
        it.used_bytes
    });
    describe("project_volumes", "With those in the trash", |it| Some(it.charged.volumes));
    describe("project_snapshots", "With those in the trash", |it| Some(it.charged.snapshots));
    describe("project_quota_bytes", "If it has one", |it| it.quota.size_bytes);
    describe("project_quota_volumes", "If it has one", |it| it.quota.volumes);
    describe("project_quota_snapshots", "If it has one", |it| it.quota.snapshots);
}

fn describe_limps(status: &Status, page: &mut Page) {
    let row = |limp: &LimpStatus| {
        let action = serde_json::to_value(limp.action).expect("it is a word");
        let labels = vec![
            ("kind", limp.kind.to_string()),
            ("name", limp.name.clone()),
            ("late_by", format!("{} ms", limp.late_by_ms)),
            ("action", action.as_str().unwrap_or_default().to_owned()),
        ];
        (labels, limp.per_mille.into())
    };
    let servers: BTreeSet<_> = status.drives.iter().map(|drive| &drive.server).collect();
    let sound =
        servers.iter().copied().filter(|&name| status.limps.iter().all(|it| it.name != *name));
    let sound = sound.map(|name| (vec![("kind", "server".into()), ("name", name.clone())], 0));
    let help = "The writes in a thousand that it held up, if it has been found to limp";
    page.gauges("limp_per_mille", help, status.limps.iter().map(row).chain(sound.clone()));
    let drops = status.limps.iter().map(|limp| (row(limp).0, limp.drops.into()));
    let help = "How often it dropped out in ten minutes, if it has been found to flap";
    page.gauges("flapping_drops", help, drops.chain(sound));
}

fn describe_control_plane(status: &Status, page: &mut Page) {
    let labels = |peer: &PeerStatus| vec![("address", peer.address.clone())];
    for (name, help, peers) in [
        ("manager_ready", "Whether it can change the map", &status.managers),
        ("etcd_member_ready", "Whether it votes and has caught up", &status.etcd_members),
    ] {
        page.gauges(name, help, peers.iter().map(|peer| (labels(peer), peer.is_ready().into())));
    }
    let mut describe = |name, help, figure: fn(EtcdDatabase) -> u64| {
        let row = |member: &PeerStatus| Some((labels(member), figure(member.state.database?)));
        page.gauges(name, help, status.etcd_members.iter().filter_map(row));
    };
    describe("etcd_member_used_bytes", "Of its database", |it| it.used_bytes);
    describe("etcd_member_full", "Whether it has reached its quota", |it| it.is_full.into());
    page.gauge("etcd_quota_bytes", "As this manager has been told", status.etcd_quota_bytes);
}
