//! Stores that are hostile, full, unreadable or replaced, and those that release 2 wrote.

use std::os::unix::fs::symlink;

use super::faulty_store::{Fault, Store};
use super::*;

fn parts(folder: &Path) -> Vec<PathBuf> {
    files(folder).into_iter().filter(|it| stored_bytes(it) > 1 << 20).collect()
}

/// Leaves its first part.
fn cut_off(disk: &Disk, series: Series) -> Result<()> {
    let pieces = disk.pieces(0).take(5 * MIB).chain([Err(anyhow!("no power"))]);
    assert_eq!(refusal(disk.begin(series)?.finish(|_| Ok(pieces))), "no power");
    Ok(())
}

#[test]
fn a_backup_resumes_from_no_part_that_is_anothers_or_rotten() -> Result<()> {
    let (folder, repository) = fresh(KEY)?;
    Disk::filled(4 * MIB, 1).back_up(repository.series("theirs")?)?;
    let theirs = parts(folder.path()).remove(0);
    for name in ["spliced", "rotten"] {
        let (series, mut disk) = (repository.series(name)?, Disk::filled(6 * MIB, 2));
        cut_off(&disk, series)?;
        let own = parts(&folder.path().join(name)).remove(0);
        if name == "spliced" {
            fs::copy(&theirs, own.with_file_name(theirs.file_name().unwrap()))?;
            fs::remove_file(own)?;
        } else {
            let mut bytes = fs::read(&own)?;
            bytes[1 << 20] ^= 1;
            fs::write(own, bytes)?;
        }
        expect_whole(series, &[disk.finish(&series.unfinished()?.unwrap())?])?;
    }
    Ok(())
}

#[test]
fn a_command_does_not_go_on_in_a_folder_that_has_replaced_its_own() -> Result<()> {
    let parent = tempdir()?;
    let [mount, away] = ["mount", "away"].map(|it| parent.path().join(it));
    fs::create_dir(&mount)?;
    let (repository, disk) = (open(&mount.join("backups"), None)?, Disk::filled(1, 1));
    let upload = disk.begin(repository.series("db")?)?;
    fs::rename(&mount, away)?;
    fs::create_dir(&mount)?;
    assert!(refusal(upload.finish(|from| Ok(disk.pieces(from)))).contains("unmounted or replaced"));
    assert_eq!(fs::read_dir(mount)?.count(), 0);
    Ok(())
}

#[test]
fn a_command_accepts_no_older_catalog_than_it_has_seen() -> Result<()> {
    let (folder, repository) = fresh(None)?;
    Disk::filled(1, 1).back_up(repository.series("db")?)?;
    files(&folder.path().join("db/catalog")).iter().rev().take(2).try_for_each(fs::remove_file)?;
    assert!(refusal(repository.series("db")?.prune(&[])).contains("is missing revision"));
    Ok(())
}

#[test]
fn a_catalog_that_cannot_be_examined_is_not_passed_over() -> Result<()> {
    let (folder, repository) = fresh(None)?;
    Disk::filled(1, 1).back_up(repository.series("db")?)?;
    for newest in files(&folder.path().join("db/catalog")).iter().rev().take(2) {
        fs::remove_file(newest)?;
        symlink(newest, newest)?;
    }
    assert!(refusal(open(folder.path(), None)?.series("db")?.backups()).contains("db/catalog"));
    assert!(refusal(open(&folder.path().join("absent"), None)?.volumes()).contains("No such file"));
    Ok(())
}

#[test]
fn a_file_that_gives_an_io_error_is_damage() -> Result<()> {
    let store = Store::new();
    let repository = store.open();
    let series = repository.series("db")?;
    Disk::filled(1, 1).back_up(series)?;
    store.state().calls = 0;
    series.verify(None, |_, _| ())?;
    let last = std::mem::take(&mut store.state().calls) - 1;
    store.state().plan = Some((Fault::Unreadable, last..last + 1));
    assert!(series.verify(None, |_, _| ())?[0].1[0].contains("Input/output error"));
    Ok(())
}

#[test]
fn a_store_with_no_byte_free_can_be_pruned() -> Result<()> {
    let store = Store::new();
    let (repository, mut disk) = (store.open(), Disk::filled(9 * MIB, 1));
    let series = repository.series("db")?;
    disk.back_up(series)?;
    disk.write(0..7 * MIB);
    disk.back_up(series)?;
    disk.trim(8 * MIB..8 * MIB + 1);
    let (last, full) = (disk.back_up(series)?, store.bytes());
    store.state().capacity = full;
    assert!(keep_newest(series)? > 4 << 20 && store.bytes() < full - (4 << 20));
    expect_whole(series, &[last])
}

#[test]
fn a_chain_that_lacks_a_file_is_no_base() -> Result<()> {
    let (folder, repository) = fresh(None)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(2 * MIB, 1));
    disk.back_up(series)?;
    let (newest, _) = disk.back_up(series)?;
    assert_eq!(series.flaw_as_a_base(&newest)?, None);
    fs::remove_file(parts(folder.path()).remove(0))?;
    assert!(series.flaw_as_a_base(&newest)?.unwrap().contains("is missing"));
    Ok(())
}

#[test]
fn what_release_2_stored_is_pruned_but_neither_resumed_nor_built_on() -> Result<()> {
    let (golden, folder) = (golden(1), tempdir()?);
    for file in files(&golden) {
        let copy = folder.path().join(file.strip_prefix(&golden)?);
        fs::create_dir_all(copy.parent().unwrap())?;
        fs::copy(file, copy)?;
    }
    for (name, key) in [("plain", None), ("encrypted", KEY)] {
        let repository = open(folder.path(), key)?;
        let (series, mut disk) = (repository.series(name)?, Disk::filled(16, 1));
        assert!(series.unfinished()?.is_none());
        keep_newest(series)?;
        let old = series.find(None)?;
        assert!(old.is_suspect() && series.flaw_as_a_base(&old)?.is_some());
        assert!(refusal(disk.begin(series)).contains("release 2"));

        // Release 2 takes a turn at a full backup, and leaves parts there.
        let (data, upload) = (
            folder.path().join(name).join("data"),
            series.begin(Origin { size_bytes: 1 << 16, ..Origin::default() }, None)?,
        );
        let before = files(&data);
        let lone = |block| Ok(Piece::Zeros(block..block + 1));
        refusal(upload.finish(|_| Ok((0..1 << 16).map(lone).chain([Err(anyhow!("no power"))]))));
        let own = files(&data).into_iter().find(|it| !before.contains(it)).unwrap();
        fs::remove_file(&own)?;
        for file in files(&golden.join(name).join("data")) {
            fs::copy(&file, own.with_file_name(file.file_name().unwrap()))?;
        }
        let new = disk.finish(&upload)?;
        let mut stored = files(folder.path())
            .into_iter()
            .filter(|it| !it.ends_with("stream"))
            .flat_map(fs::read);
        assert!(stored.all(|it| it[4] == 1), "release 2 could not read them");
        assert!(!new.0.is_suspect());
        expect_whole(series, &[(old, golden_disks()[1].clone()), new])?;
    }
    Ok(())
}
