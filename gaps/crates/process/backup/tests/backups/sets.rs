//! Backups of several volumes at one instant: which are restored, and which are pruned.

use holdfast_backup::{Member, Together};

use super::*;

/// A volume's id is its initial, so `wal2` is `wal` renamed.
fn id(name: &str) -> u64 {
    name.as_bytes()[0].into()
}

fn begin<'a>(store: &'a Repository, name: &'a str, set: &str, instant: u64) -> Result<Upload<'a>> {
    let members = set.split(' ').map(|it| Member { name: it.into(), id: id(it) }).collect();
    let origin = Origin {
        volume_id: id(name),
        snapshot: format!("s{instant}"),
        unix_time: instant * 3600,
        size_bytes: BLOCK as u64,
        ..Origin::default()
    };
    let together = (name != set).then_some(Together { instant, members });
    store.series(name)?.begin(origin.with_together(together), None)
}

/// Only the first `finished` of them are copied.
fn back_up_some(store: &Repository, set: &str, instant: u64, finished: usize) -> Result<()> {
    let uploads = set.split(' ').map(|it| begin(store, it, set, instant));
    for upload in uploads.collect::<Result<Vec<_>>>()?.iter().take(finished) {
        Disk::filled(1, instant).finish(upload)?;
    }
    Ok(())
}

fn back_up(store: &Repository, set: &str, instant: u64) -> Result<()> {
    back_up_some(store, set, instant, usize::MAX)
}

fn choose(store: &Repository, names: &str) -> Result<String> {
    let named =
        names.split(' ').map(|it| it.split_once('@').map_or((it, None), |(a, b)| (a, Some(b))));
    let chosen = store.sets().choose(&Vec::from_iter(named), "")?;
    Ok(Vec::from_iter(chosen.iter().map(|it| format!("{}@{}", it.0, it.1.origin.snapshot)))
        .join(" "))
}

/// Gives the hours of those that stay.
fn prune(store: &Repository, name: &str, retention: Retention) -> Result<Vec<u64>> {
    let (series, mut sets) = (store.series(name)?, store.sets());
    let expired = sets.expired(&retention, &series.backups()?)?;
    sets.check_partners_can_do_without(&expired)?;
    series.prune(&expired)?;
    Ok(series.backups()?.iter().map(|it| it.origin.unix_time / 3600).collect())
}

#[test]
fn a_restore_takes_an_instant_that_all_have_or_refuses() -> Result<()> {
    let (_folder, store) = fresh(KEY)?;
    // Equal names and times are no instant.
    back_up(&store, "db", 1)?;
    back_up(&store, "wal", 1)?;
    assert!(refusal(choose(&store, "db wal")).contains("no backups of one instant"));
    assert!(refusal(choose(&store, "db")).contains("no backup that was made together"));
    back_up_some(&store, "db wal", 2, 1)?;
    assert!(refusal(choose(&store, "db")).contains("db and wal have no backups"));

    back_up(&store, "db wal", 3)?;
    back_up(&store, "db wal", 4)?;
    back_up_some(&store, "db wal", 5, 1)?;
    back_up(&store, "wal", 6)?;
    for names in ["db", "wal", "db wal"] {
        assert_eq!(choose(&store, names)?, "db@s4 wal@s4");
    }
    assert_eq!(choose(&store, "wal db@s3")?, "wal@s3 db@s3");
    for names in ["db@s5", "db@s3 wal@s4", "db@s1 wal@s1"] {
        assert!(refusal(choose(&store, names)).contains("no such backups"));
    }
    Ok(())
}

#[test]
fn a_former_set_does_not_pass_for_the_present_one() -> Result<()> {
    let (_folder, store) = fresh(None)?;
    back_up(&store, "archive db wal", 1)?;
    back_up(&store, "db wal2", 2)?;
    assert_eq!(choose(&store, "db")?, "db@s2 wal2@s2");
    for names in ["archive", "db wal"] {
        assert!(refusal(choose(&store, names)).contains("db has a later one with wal2"));
    }
    assert_eq!(choose(&store, "archive@s1")?, "archive@s1 db@s1 wal@s1");
    Ok(())
}

#[test]
fn backups_that_are_alone_push_out_no_whole_instant() -> Result<()> {
    let (_folder, store) = fresh(None)?;
    for day in 0..3 {
        back_up(&store, "db wal", day * 24)?;
        back_up_some(&store, "db wal", day * 24 + 1, 1)?;
        back_up(&store, "db", day * 24 + 2)?;
    }
    let two_days = Retention { daily: 2, ..Retention::default() };
    // wal can still finish the one of hour 49.
    assert_eq!(prune(&store, "db", two_days)?, [24, 26, 48, 49, 50]);
    assert_eq!(prune(&store, "wal", two_days)?, [24, 48]);
    back_up(&store, "wal", 51)?;
    assert_eq!(prune(&store, "db", Retention::default())?, [48, 50]);
    assert_eq!(prune(&store, "wal", Retention::default())?, [48, 51]);
    assert_eq!(choose(&store, "db")?, "db@s48 wal@s48");
    Ok(())
}

#[test]
fn only_a_member_that_has_left_keeps_an_old_instant() -> Result<()> {
    let (_folder, store) = fresh(None)?;
    for (hour, set) in (1..).zip(["db wal", "db wal2", "db wal2 logs", "db wal2 logs", "db wal2"]) {
        back_up(&store, set, hour)?;
    }
    assert_eq!(prune(&store, "db", Retention::default())?, [4, 5]);
    let (logs, db) = (store.series("logs")?.backups()?, store.series("db")?.backups()?);
    assert_eq!(store.sets().stranded(&logs, &logs)?, ["db", "wal2"]);
    assert!(store.sets().stranded(&db, &db[1..])?.is_empty());
    store.series("logs")?.prune(&logs)?;
    assert_eq!(prune(&store, "db", Retention::default())?, [5]);
    Ok(())
}

#[test]
fn a_sound_instant_stays_while_a_partners_later_backup_is_damaged() -> Result<()> {
    let (folder, store) = fresh(None)?;
    back_up(&store, "db wal", 1)?;
    let sound = files(&folder.path().join("wal/data"));
    back_up(&store, "db wal", 2)?;
    for file in files(&folder.path().join("wal/data")).iter().filter(|it| !sound.contains(it)) {
        fs::write(file, "rotten")?;
    }
    assert!(
        refusal(prune(&store, "db", Retention::default())).contains("together with wal's stay")
    );
    assert_eq!(choose(&store, "db@s1")?, "db@s1 wal@s1");
    Ok(())
}
