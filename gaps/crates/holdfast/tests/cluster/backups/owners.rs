//! Which snapshots a backup deletes.

use holdfast_backup::Repository;

use super::*;

fn names(cluster: &Cluster) -> Result<Vec<String>> {
    let listed = json(cluster, "snapshot list")?;
    Ok(listed.as_array().unwrap().iter().map(|it| text(it, "name").to_owned()).collect())
}

#[test]
fn no_name_makes_a_users_snapshot_a_backups() -> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    cluster.run("volume create db --size 1M")?;
    let first = place.run(&cluster, "create db")?;
    let tag = text(&first, "snapshot").split('-').nth(1).unwrap();
    let digest = format!("{:08x}", twox_hash::XxHash3_64::oneshot(b"db") as u32);
    let own = [
        "backup-20270108-9f86d081884c7d65".to_owned(),
        format!("backup-stream-{digest}0badf00d"),
        format!("backup-{tag}-{digest}0badf00d"),
        format!("backup-{tag}-0badf00d"),
    ];
    for name in &own {
        cluster.run(&format!("snapshot create db@{name}"))?;
    }
    place.run(&cluster, &format!("create db@{}", own[3]))?;
    assert_eq!(names(&cluster)?, own);
    shell::run(&mut crate::imports::bash(&cluster, "$H backup create db --to - >/dev/null"))?;
    place.run(&cluster, "create db")?;
    cluster.run("volume rename db renamed")?;
    let last = place.run(&cluster, "create renamed")?;
    assert_eq!(names(&cluster)?, [&own[..], &[text(&last, "snapshot").to_owned()]].concat());
    cluster.finish()
}

/// As before release 4, these have no owner in the map.
#[test]
fn one_without_an_owner_is_a_base_and_goes_only_if_the_catalog_shows_it_to_be_a_backups()
-> Result<()> {
    let (cluster, place) = (Cluster::up(one_drive_each())?, Place::folder()?);
    cluster.run("volume create db --size 1M")?;
    let repository = Repository::open(&place.folder.path().to_string_lossy(), None)?;
    let series = repository.series("db")?;
    let tag = series.tag()?;
    let stray = format!("backup-{tag}-00000000");
    cluster.run(&format!("snapshot create db@{stray}"))?;
    let mut kept = vec![stray];
    for (name, note, stays) in [
        (format!("backup-{tag}-0123456789abcdef"), r#""unknown":0"#, false),
        (format!("backup-{tag}-01234567"), r#""unknown":0"#, false),
        ("backup-20270108-01234567".into(), r#""unknown":0"#, true),
        ("of-another-members-tag".into(), r#""own_snapshot":true"#, false),
    ] {
        cluster.run(&format!("snapshot create db@{name}"))?;
        place.run(&cluster, &format!("create db@{name}"))?;
        let made = series.find(None)?;
        let mut origin = made.origin.clone();
        origin.settings = origin.settings.replace(r#""own_snapshot":false"#, note);
        series.begin(origin, None)?.finish(|_| Ok(std::iter::empty()))?;
        series.prune(&[made])?;

        let next = place.run(&cluster, "create db")?;
        assert_eq!(next["full"], false);
        kept.extend(stays.then_some(name));
        assert_eq!(names(&cluster)?, [&kept[..], &[text(&next, "snapshot").to_owned()]].concat());
    }
    cluster.finish()
}
