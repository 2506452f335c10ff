//! `holdfast backup list`, `verify` and `prune`. Invariant: they need no cluster.

use anyhow::{Result, ensure};
use holdfast_backup::{Repository, Retention};

use super::{Keep, Named, Settings, describe, progress};
use crate::listing::{print_json, print_table};
use crate::units::format_size;

/// Acts on the volume, or on each. One that fails does not keep the others from their turn.
fn for_each(
    repository: &Repository,
    volume: Option<String>,
    mut act: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    if let Some(volume) = volume {
        return act(&volume);
    }
    let failures = repository.volumes()?.into_iter().filter_map(|it| act(&it).err());
    let count = failures.inspect(|error| eprintln!("holdfast: {error:#}")).count();
    ensure!(count == 0, "that failed for {count} of the volumes");
    Ok(())
}

pub fn list(repository: &Repository, volume: Option<String>, json: bool) -> Result<()> {
    let (mut all, mut sets) = (Vec::new(), repository.sets());
    let outcome = for_each(repository, volume, |volume| {
        for backup in sets.backups(volume)? {
            // A partner's catalog that cannot be read must not hide this volume's backups.
            all.push((volume.to_owned(), sets.missing(&backup).ok(), backup));
        }
        Ok(())
    });
    if json {
        let described = all.iter().map(|(volume, missing, backup)| {
            let mut described = describe(volume, backup);
            if !backup.origin.partners().is_empty() {
                described["missing"] = missing.clone().into();
            }
            described
        });
        return print_json(&Vec::from_iter(described)).and(outcome);
    }
    let heading = [
        "NAME", "PROJECT", "TAKEN", "SIZE", "KIND", "DATA", "STORED", "SNAPSHOT", "INSTANT", "WITH",
    ];
    let heading = heading.map(String::from);
    let rows = all.iter().map(|(volume, missing, backup)| {
        let partner = |name: String| match missing {
            None => name + "(unknown)",
            Some(missing) if missing.contains(&name) => name + "(missing)",
            Some(_) => name,
        };
        let with = Vec::from_iter(backup.origin.partners().into_iter().map(|it| partner(it.name)));
        [
            format!("{volume}@{}", backup.name()),
            Settings::of(&backup.origin).map(|it| it.project).unwrap_or_default(),
            backup.origin.time(),
            format_size(backup.origin.size_bytes),
            if backup.is_full { "full" } else { "increment" }.to_owned(),
            format_size(backup.data_bytes),
            format_size(backup.stored_bytes),
            backup.origin.snapshot.clone(),
            backup.origin.together().map_or("-".to_owned(), |it| it.instant.to_string()),
            if with.is_empty() { "-".to_owned() } else { with.join(",") },
        ]
    });
    print_table([heading].into_iter().chain(rows)).and(outcome)
}

pub fn verify(repository: &Repository, named: Option<Named>, json: bool) -> Result<()> {
    let (volume, name) = named.map_or((None, None), |it| (Some(it.volume), it.name));
    let (mut verdicts, mut damaged) = (Vec::new(), 0);
    let outcome = for_each(repository, volume, |volume| {
        let series = repository.series(volume)?;
        let only = name.as_deref().map(|name| series.find(Some(name))).transpose()?;
        for (backup, faults) in
            series.verify(only.as_ref(), progress(format!("verifying {volume}")))?
        {
            let name = format!("{volume}@{}", backup.name());
            match &faults[..] {
                [] if backup.is_suspect() => eprintln!(
                    "{name} is sound as stored. Release 2 made it, so it may lack data if it or one \
                     that it builds on was resumed"
                ),
                [] => eprintln!("{name} is sound"),
                [fault] => eprintln!("{name} is DAMAGED: {fault}"),
                [fault, rest @ ..] => {
                    eprintln!("{name} is DAMAGED: {fault}; --json names {} more", rest.len())
                }
            }
            damaged += usize::from(!faults.is_empty());
            let mut verdict = describe(volume, &backup);
            verdict["faults"] = faults.into();
            verdicts.push(verdict);
        }
        series.verify_catalog()
    });
    if json {
        print_json(&verdicts)?;
    }
    outcome?;
    ensure!(!verdicts.is_empty(), "{} has no such backups", repository.url());
    ensure!(
        damaged == 0,
        "{damaged} of {} backups depend on damaged files. Later increments would too, so make the next \
         with `holdfast backup create --full`",
        verdicts.len()
    );
    Ok(())
}

pub fn prune(
    repository: &Repository,
    volume: Option<String>,
    keep: &Keep,
    break_set: bool,
    dry_run: bool,
    json: bool,
) -> Result<()> {
    let retention = Retention {
        last: keep.keep_last.unwrap_or(0),
        periods: 0,
        within: keep.keep_within,
        daily: keep.keep_daily.unwrap_or(0),
        weekly: keep.keep_weekly.unwrap_or(0),
    };
    let (mut removed, is_named, mut has_any) = (Vec::new(), volume.is_some(), false);
    let outcome = for_each(repository, volume, |volume| {
        let series = repository.series(volume)?;
        if !series.exists()? {
            ensure!(!is_named, "{} has no backup of {volume}", repository.url());
            return Ok(());
        }
        has_any = true;
        let (backups, mut sets) = (series.backups()?, repository.sets());
        let named = match &keep.forget_volume_of {
            Some(name) => Some(series.of_same_volume_as(name)?),
            None if !keep.forget.is_empty() => {
                Some(keep.forget.iter().map(|it| series.find(Some(it))).collect::<Result<_>>()?)
            }
            None => keep.keep_none.then(|| backups.clone()),
        };
        let doomed = match named {
            Some(doomed) if break_set => doomed,
            Some(doomed) => {
                let partners = sets.stranded(&backups, &doomed)?.join(" and ");
                ensure!(
                    partners.is_empty(),
                    "that would remove the last instant that {volume} has in common with {partners}. Back them up \
                     together first, or give --break-set"
                );
                doomed
            }
            None => {
                let expired = sets.expired(&retention, &backups)?;
                for kept in retention.expired(&backups).iter().filter(|it| !expired.contains(it)) {
                    let partners = Settings::belongs_with(&kept.origin).join(" and ");
                    eprintln!(
                        "{volume}@{} stays, as an instant in common with {partners}",
                        kept.name()
                    );
                }
                if !dry_run {
                    sets.check_partners_can_do_without(&expired)?;
                }
                expired
            }
        };
        if dry_run {
            doomed.iter().for_each(|it| eprintln!("Would remove {volume}@{}", it.name()));
        } else {
            if keep.keep_none {
                series.abandon()?;
            }
            let deleted = format_size(series.prune(&doomed)?);
            eprintln!("Removed {} of the backups of {volume}, and deleted {deleted}", doomed.len());
        }
        removed.extend(doomed.iter().map(|it| describe(volume, it)));
        Ok(())
    });
    if json {
        print_json(&removed)?;
    }
    outcome?;
    ensure!(has_any, "{} has no backups", repository.url());
    Ok(())
}
