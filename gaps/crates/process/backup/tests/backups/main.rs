//! Backups of a disk in memory, to a real folder.

mod faults;
mod faulty_store;
mod restores;
mod sets;
mod stores;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_backup::{Backup, Key, Origin, Piece, Repository, Retention, Series, Upload};
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tempfile::{TempDir, tempdir};
use walkdir::WalkDir;

const BLOCK: usize = 4096;
/// In blocks.
const MIB: usize = 256;
const KEY: Option<Key> = Some(Key([7; 32]));

#[derive(Clone)]
struct Disk {
    bytes: Vec<u8>,
    /// For each block, since the last backup.
    changed: Vec<bool>,
    random: Xoshiro256PlusPlus,
}

impl Disk {
    fn filled(blocks: usize, seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut disk =
            Self { bytes: vec![0; blocks * BLOCK], changed: vec![false; blocks], random };
        disk.write(0..blocks);
        disk
    }

    fn trim(&mut self, blocks: Range<usize>) {
        self.bytes[blocks.start * BLOCK..blocks.end * BLOCK].fill(0);
        self.changed[blocks].fill(true);
    }

    fn write(&mut self, blocks: Range<usize>) {
        self.random.fill_bytes(&mut self.bytes[blocks.start * BLOCK..blocks.end * BLOCK]);
        self.changed[blocks].fill(true);
    }

    fn churn(&mut self) {
        for _ in 0..20 {
            let length = self.random.random_range(1..=self.changed.len() / 32);
            let start = self.random.random_range(0..=self.changed.len() - length);
            let act = if self.random.random_bool(0.3) { Self::trim } else { Self::write };
            act(self, start..start + length);
        }
    }

    fn pieces(&self, from: u64) -> impl Iterator<Item = Result<Piece>> {
        let blocks = (0..).step_by(BLOCK).zip(self.bytes.chunks(BLOCK)).zip(&self.changed);
        blocks.filter(move |&((offset, _), &changed)| changed && offset >= from).map(
            |((offset, data), _)| {
                Ok(match data == [0; BLOCK] {
                    true => Piece::Zeros(offset..offset + BLOCK as u64),
                    false => Piece::Data { offset, data: data.to_vec().into() },
                })
            },
        )
    }

    fn begin<'a>(&self, series: Series<'a>) -> Result<Upload<'a>> {
        let origin = Origin { size_bytes: self.bytes.len() as u64, ..Origin::default() };
        series.begin(origin, series.backups()?.last())
    }

    fn finish(&mut self, upload: &Upload) -> Result<(Backup, Vec<u8>)> {
        let backup = upload.finish(|from| Ok(self.pieces(from)))?;
        self.changed.fill(false);
        Ok((backup, self.bytes.clone()))
    }

    fn back_up(&mut self, series: Series) -> Result<(Backup, Vec<u8>)> {
        self.finish(&self.begin(series)?)
    }
}

fn open(folder: &Path, key: Option<Key>) -> Result<Repository> {
    Repository::open(&format!("file://{}", folder.display()), key)
}

fn fresh(key: Option<Key>) -> Result<(TempDir, Repository)> {
    let folder = tempdir()?;
    open(folder.path(), key).map(|it| (folder, it))
}

fn restore(series: Series, backup: &Backup) -> Result<Vec<u8>> {
    let mut disk = vec![0; backup.origin.size_bytes as usize];
    let write = |offset, data: bytes::Bytes| {
        disk[offset as usize..][..data.len()].copy_from_slice(&data);
        Ok(())
    };
    series.restore(backup, write, |_, _| ())?;
    Ok(disk)
}

fn expect_whole(series: Series, made: &[(Backup, Vec<u8>)]) -> Result<()> {
    for (backup, bytes) in made {
        assert!(restore(series, backup)? == *bytes, "{} differs", backup.name());
    }
    let verdicts = series.verify(None, |_, _| ())?;
    assert!(
        verdicts.len() == made.len() && verdicts.iter().all(|it| it.1.is_empty()),
        "{verdicts:?}"
    );
    series.verify_catalog()
}

fn keep_newest(series: Series) -> Result<u64> {
    series.prune(&Retention::default().expired(&series.backups()?))
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    entries.filter(|it| it.file_type().is_file()).map(|it| it.into_path()).collect()
}

fn stored_bytes(folder: &Path) -> usize {
    files(folder).iter().map(|it| it.metadata().unwrap().len() as usize).sum()
}

fn refusal<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.err().expect("it should have failed"))
}

#[test]
fn whichever_are_pruned_the_others_restore_and_the_room_comes_back() -> Result<()> {
    for (seed, key) in [(1, None), (2, KEY)] {
        let (folder, repository) = fresh(key)?;
        let (series, mut disk, mut made) =
            (repository.series("db")?, Disk::filled(12 * MIB, seed), vec![]);
        for round in 0..18 {
            made.push(disk.back_up(series)?);
            disk.churn();
            if round % 3 == 2 {
                let newest = made.len() - 1;
                let doomed = made.extract_if(..newest, |_| disk.random.random_bool(0.6));
                series.prune(&Vec::from_iter(doomed.map(|it| it.0)))?;
                expect_whole(series, &made)?;
            }
        }
        keep_newest(series)?;
        expect_whole(series, &made[made.len() - 1..])?;
        let data = disk.bytes.chunks(BLOCK).filter(|it| **it != [0; BLOCK]).count() * BLOCK;
        assert!(stored_bytes(folder.path()) < 2 * data);
        series.prune(&series.backups()?)?;
        assert_eq!(fs::read_dir(folder.path().join("db/data"))?.count(), 0);
    }
    Ok(())
}

#[test]
fn an_increment_of_scattered_blocks_stores_little_more_than_they_are() -> Result<()> {
    let (folder, repository) = fresh(KEY)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(16 * MIB, 1));
    disk.back_up(series)?;
    let before = files(folder.path());
    (0..16).for_each(|it| disk.write(it * MIB..it * MIB + 1));
    disk.back_up(series)?;
    let new = files(folder.path()).into_iter().filter(|it| !before.contains(it));
    assert!(new.map(|it| stored_bytes(&it)).sum::<usize>() < 16 * BLOCK * 11 / 10);
    Ok(())
}

#[test]
fn a_backup_that_was_cut_off_resumes_at_its_first_gap() -> Result<()> {
    let (folder, repository) = fresh(KEY)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(20 * MIB, 1));
    let first = disk.back_up(series)?;
    disk.write(0..20 * MIB);
    disk.begin(series)?;
    // Each run saves one more part.
    let mut parts = Vec::new();
    for run in 0..3 {
        let before = files(folder.path());
        let cut = series.unfinished()?.unwrap().finish(|from| {
            assert_eq!(from, run * (4 << 20));
            Ok(disk.pieces(from).take(5 * MIB).chain([Err(anyhow!("no power"))]))
        });
        assert_eq!(refusal(cut), "no power");
        parts.extend(files(folder.path()).into_iter().filter(|it| !before.contains(it)));
        keep_newest(series)?;
        expect_whole(series, std::slice::from_ref(&first))?;
    }
    fs::File::options().write(true).open(&parts[1])?.set_len(1 << 20)?;
    let litter = format!("{}#9", parts[2].display());
    fs::write(&litter, "half a part")?;
    let second = series.unfinished()?.unwrap().finish(|from| {
        assert_eq!(from, 4 << 20);
        Ok(disk.pieces(from))
    })?;
    keep_newest(series)?;
    assert!(!Path::new(&litter).exists() && stored_bytes(folder.path()) < 21 << 20);
    expect_whole(series, &[(second, disk.bytes)])
}

#[test]
fn a_read_that_fails_once_leaves_no_hole() -> Result<()> {
    let (_folder, repository) = fresh(None)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(16 * MIB, 1));
    let mut reads = 0;
    let cut = disk.begin(series)?.finish(|from| {
        Ok(disk.pieces(from).map(|piece| {
            reads += 1;
            if reads == 6 * MIB { Err(anyhow!("no power")) } else { piece }
        }))
    });
    assert_eq!(refusal(cut), "no power");
    expect_whole(series, &[disk.finish(&series.unfinished()?.unwrap())?])?;
    assert_eq!(reads, 6 * MIB, "it went on with a connection that had failed");
    Ok(())
}

#[test]
fn any_file_that_is_damaged_is_refused_by_name() -> Result<()> {
    for key in [None, KEY] {
        let (folder, repository) = fresh(key)?;
        let (series, mut disk) = (repository.series("db")?, Disk::filled(64, 1));
        disk.back_up(series)?;
        disk.write(0..1);
        disk.back_up(series)?;
        disk.write(1..2);
        let (backup, bytes) = disk.back_up(series)?;
        let data = files(&folder.path().join("db/data"));
        let mut catalogs = files(&folder.path().join("db/catalog"));
        let newest = catalogs.split_off(catalogs.len() - 2);
        for path in data.iter().chain(&newest) {
            let (sound, name) = (fs::read(path)?, path.to_str().unwrap());
            let places = [0, 4, 5, 20, sound.len() / 2, sound.len() - 1];
            let flipped =
                places.map(|at| [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat());
            let others = data.iter().chain(&catalogs).filter(|it| *it != path).flat_map(fs::read);
            let wrong =
                places.map(|at| sound[..at].to_vec()).into_iter().chain(flipped).chain(others);
            for contents in wrong.chain([[&sound[..], &[0]].concat()]).map(Some).chain([None]) {
                contents.map_or_else(|| fs::remove_file(path), |it| fs::write(path, it))?;
                if newest.contains(path) {
                    assert!(restore(series, &series.find(None)?)? == bytes);
                    // A cut just before the copy is written leaves none, and that is no damage.
                    if path.exists() || !name.ends_with(".copy") {
                        assert!(refusal(series.verify_catalog()).contains(name));
                    }
                } else {
                    let why = refusal(restore(series, &backup));
                    assert!(why.contains(name) && why.contains(&backup.name()), "{why}");
                    assert!(series.verify(Some(&backup), |_, _| ())?[0].1[0].contains(name));
                }
            }
            fs::write(path, sound)?;
        }

        // An older catalog must not stand in, or a restore would give older data.
        newest.iter().try_for_each(|it| fs::write(it, ""))?;
        assert!(refusal(series.find(None)).contains(newest[0].to_str().unwrap()));
        fs::remove_dir_all(folder.path().join("db/catalog"))?;
        assert!(refusal(series.prune(&[])).contains("db/catalog is missing"));
        assert_eq!(files(folder.path()), data);
    }
    Ok(())
}

#[test]
fn no_sound_backup_is_pruned_in_favour_of_a_damaged_one() -> Result<()> {
    // Two chains of two. Each row has the backup that is damaged, and the sound one that is to go.
    for (damaged, doomed) in [(1, 0), (2, 0), (2, 1), (3, 1), (3, 2), (0, 2)] {
        let (folder, repository) = fresh(None)?;
        let (series, mut disk, mut made) = (repository.series("db")?, Disk::filled(1, 0), vec![]);
        let mut part = PathBuf::new();
        for number in 0..4 {
            let before = files(folder.path());
            // A part this large is taken over by name, and not packed anew.
            disk = Disk::filled(3 * MIB, disk.random.next_u64());
            let origin = Origin { size_bytes: disk.bytes.len() as u64, ..Origin::default() };
            let base = series.backups()?.pop().filter(|_| number % 2 == 1);
            made.push(disk.finish(&series.begin(origin, base.as_ref())?)?);
            if number == damaged {
                let new = files(folder.path()).into_iter().filter(|it| !before.contains(it));
                part = new.max_by_key(|it| stored_bytes(it)).unwrap();
            }
        }
        let mut bytes = fs::read(&part)?;
        bytes[1 << 20] ^= 1;
        fs::write(&part, bytes)?;

        let why = refusal(series.prune(&[made[doomed].0.clone()]));
        assert!(why.contains(part.to_str().unwrap()) && why.contains(&made[damaged].0.name()));
        series.prune(&Vec::from_iter(made.drain(damaged..=damaged | 1).map(|it| it.0)))?;
        expect_whole(series, &made)?;
    }
    Ok(())
}

#[test]
fn pruning_in_the_middle_of_a_backup_loses_nothing() -> Result<()> {
    let (_folder, repository) = fresh(None)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(48 * MIB, 1));
    disk.back_up(series)?;
    disk.churn();
    let base = disk.back_up(series)?;
    // More parts than are written at once, so some are in the store when the last piece is read.
    disk.write(0..40 * MIB);
    let prune = std::iter::from_fn(|| {
        keep_newest(series).unwrap();
        assert!(refusal(series.prune(&series.backups().unwrap())).contains("builds on these"));
        None
    });
    let backup = disk.begin(series)?.finish(|from| Ok(disk.pieces(from).chain(prune)))?;
    expect_whole(series, &[base, (backup, disk.bytes)])
}

#[test]
fn a_backup_that_another_has_replaced_cannot_finish() -> Result<()> {
    let (_folder, repository) = fresh(None)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(64, 1));
    let (slow, rival) = (disk.begin(series)?, disk.begin(series)?);
    assert!(refusal(disk.clone().finish(&slow)).contains("another command"));
    expect_whole(series, &[disk.finish(&rival)?])
}

#[test]
fn backups_pruners_and_restores_race_without_harm() -> Result<()> {
    let (_folder, repository) = fresh(KEY)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(64, 1));
    let latest = Mutex::new(Some(disk.back_up(series)?));
    let look = || latest.lock().unwrap().clone();
    let last = std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                while look().is_some() {
                    if series.backups().unwrap().len() > 2
                        && let Err(error) = keep_newest(series)
                    {
                        assert!(error.to_string().contains("another command"), "{error:#}");
                        std::thread::sleep(Duration::from_millis(20));
                    }
                }
            });
        }
        scope.spawn(|| {
            while let Some((backup, bytes)) = look() {
                match restore(series, &backup) {
                    Ok(restored) => assert!(restored == bytes),
                    gone => assert!(refusal(gone).contains("has been pruned")),
                }
                assert!(series.verify(None, |_, _| ()).unwrap().iter().all(|it| it.1.is_empty()));
            }
        });
        let made = (0..100).map(|_| {
            disk.churn();
            disk.back_up(series).map(|it| *latest.lock().unwrap() = Some(it))
        });
        let made: Result<()> = made.collect();
        made.and(Ok(latest.lock().unwrap().take()))
    })?;
    keep_newest(series)?;
    expect_whole(series, last.as_slice())
}

#[test]
fn only_the_right_key_opens_a_backup() -> Result<()> {
    let (folder, keys) = (tempdir()?, tempdir()?);
    let file = keys.path().join("key");
    Key::create(&file)?;
    assert!(refusal(Key::create(&file)).contains("exists"));
    let repository = open(folder.path(), Some(Key::load(&file)?))?;
    let (_, bytes) = Disk::filled(64, 1).back_up(repository.series("secret")?)?;
    let plain = open(folder.path(), None)?;
    Disk::filled(64, 1).back_up(plain.series("plain")?)?;
    let shows = |name| {
        let mut contents = files(&folder.path().join(name)).into_iter().flat_map(fs::read);
        contents.any(|file| file.windows(16).any(|it| it == &bytes[..16]))
    };
    assert!(shows("plain") && !shows("secret"));
    assert!(refusal(plain.series("secret")?.backups()).contains("--key-file"));
    assert!(refusal(open(folder.path(), KEY)?.series("secret")?.backups()).contains("another key"));
    assert!(refusal(repository.series("plain")?.backups()).contains("is not encrypted"));
    Ok(())
}

#[test]
fn each_rule_keeps_what_it_says() -> Result<()> {
    let (_folder, repository) = fresh(None)?;
    let (mut backup, _) = Disk::filled(1, 1).back_up(repository.series("db")?)?;
    // Two a day, from Monday, 4 January 2027, to the Tuesday of the next week.
    let backups = Vec::from_iter((0..18).map(|number| {
        (backup.number, backup.origin.unix_time) = (number, 1_799_020_800 + number * 12 * 3600);
        backup.clone()
    }));
    assert_eq!(backups[1].name(), "20270104T120000Z-1");
    let kept = |rules: Retention| {
        let expired = rules.expired(&backups);
        Vec::from_iter(backups.iter().filter(|it| !expired.contains(it)).map(|it| it.number))
    };
    let none = Retention::default();
    assert_eq!(kept(none), [17]);
    assert_eq!(kept(Retention { daily: 3, ..none }), [13, 15, 17]);
    assert_eq!(kept(Retention { last: 2, weekly: 5, ..none }), [13, 16, 17]);
    assert_eq!(
        kept(Retention { within: Some(Duration::from_hours(24)), ..none }),
        [14, 15, 16, 17]
    );

    let with_one_dated = |unix_time, rules: Retention| {
        let mut all = backups.clone();
        all[17].origin.unix_time = unix_time;
        rules.expired(&all)
    };
    let (week, days) = (
        Retention { within: Some(Duration::from_hours(168)), ..none },
        Retention { daily: 7, ..none },
    );
    assert_eq!(with_one_dated(4_000_000_000, week), week.expired(&backups));
    assert_eq!(with_one_dated(backups[9].origin.unix_time, days), days.expired(&backups[..17]));

    // Ten runs of a schedule, while clocks disagree about which of two periods it is.
    let mut burst = backups.clone();
    burst[8..].iter_mut().for_each(|it| it.origin = it.origin.with_period_end(Some(it.number % 2)));
    assert_eq!(Retention { periods: 6, ..none }.expired(&burst), backups[..4]);
    Ok(())
}

#[test]
fn a_namesake_neither_pushes_a_volumes_backups_out_nor_passes_for_it() -> Result<()> {
    let (_folder, repository) = fresh(None)?;
    let (series, mut made) = (repository.series("db")?, Vec::new());
    for (seed, (cluster, volume_id)) in (0..).zip([("a", 1), ("a", 1), ("a", 2), ("b", 2)]) {
        let (cluster, size_bytes) = (cluster.to_owned(), BLOCK as u64);
        let origin = Origin { cluster, volume_id, size_bytes, ..Origin::default() };
        made.push(Disk::filled(1, seed).finish(&series.begin(origin, None)?)?);
    }
    keep_newest(series)?;
    expect_whole(series, &made[1..])?;
    assert_eq!(series.newest_for("b")?, made[3].0);
    for cluster in ["a", "fresh"] {
        let why = refusal(series.newest_for(cluster));
        assert!(made[2..].iter().all(|it| why.contains(&it.0.name())), "{why}");
    }
    series.prune(&series.of_same_volume_as(&made.remove(2).0.name())?)?;
    expect_whole(series, &made[1..])
}

#[test]
fn pruning_spares_a_place_that_lies_within_a_volumes_folder() -> Result<()> {
    let (folder, outer) = fresh(None)?;
    let inner = open(&folder.path().join("acme"), None)?;
    Disk::filled(1, 1).back_up(outer.series("acme")?)?;
    let made = Disk::filled(1, 2).back_up(inner.series("data")?)?;
    keep_newest(outer.series("acme")?)?;
    expect_whole(inner.series("data")?, &[made])
}

#[test]
fn places_are_taken_as_people_type_them_or_refused() -> Result<()> {
    let folder = tempdir()?;
    let dir = folder.path().display();
    let first = Repository::open(&format!("{dir}/new/my backups"), None)?;
    Disk::filled(1, 1).back_up(first.series("db")?)?;
    for url in [format!("file://{dir}/new/my%20backups/"), format!("{dir}/new/../new/my backups")] {
        assert_eq!(Repository::open(&url, None)?.volumes()?, ["db"]);
    }
    for url in
        ["", "file://backups/db", "ftp://host/a", "s3://", "s3://me:secret@bucket", "file:///a#b"]
    {
        assert!(refusal(Repository::open(url, None)).contains("file:///DIR"), "{url}");
    }
    for (reason, urls) in [
        (
            "another machine",
            &["me@host:/srv", "10.0.0.1:/export", "nas:/a", "//nas/a", r"\\nas\a"][..],
        ),
        ("quotes", &["\"s3://backups/a\"", "'/mnt/a'", "“/mnt/a”"]),
        (
            "expanded",
            &["~/a", "$HOME/a", "/mnt/${SITE}", "file:///mnt/$SITE", "s3://b/$(hostname)"],
        ),
        ("invisible", &["\u{feff}s3://backups/a", "/mnt/a\r", " /mnt/a"]),
    ] {
        for url in urls {
            assert!(refusal(Repository::open(url, None)).contains(reason), "{url}");
        }
    }
    for meant in ["./a:b", "./~", "backups", "/mnt/c$/12:00", "file:///mnt/%24SITE"] {
        Repository::open(meant, None)?;
    }
    assert!(["", "..", "a/b"].iter().all(|name| first.series(name).is_err()));
    Ok(())
}

fn golden(version: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../testing/golden/backup-{version}"))
}

fn golden_disks() -> [Vec<u8>; 2] {
    [[1, 2, 3, 0], [1, 0, 4, 5]].map(|it| it.map(|byte| [byte; BLOCK]).concat())
}

/// Each folder has a full backup and an increment, as the first build with that version stored them.
#[test]
fn golden_bytes_of_each_version_restore() -> Result<()> {
    let kinds = |version| [(version, "plain", None), (version, "encrypted", KEY)];
    for (version, name, key) in (1..=holdfast_backup::FORMAT.newest()).flat_map(kinds) {
        let repository = open(&golden(version), key)?;
        let series = repository.series(name)?;
        let backups: [_; 2] = series.backups()?.try_into().unwrap();
        for Backup { origin, .. } in &backups {
            assert_eq!((origin.volume_id, origin.snapshot_id, origin.unix_time), (1, 2, 3));
        }
        expect_whole(series, &Vec::from_iter(backups.into_iter().zip(golden_disks())))?;
    }
    Ok(())
}
