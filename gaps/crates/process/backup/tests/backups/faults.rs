//! Each call to the store, and each read of the source, fails in turn. The command is then repeated.
//!
//! `HOLDFAST_SEED` chooses other data, and other short and stale listings.

use holdfast_backup::is_damage;

use super::faulty_store::{Fault, Store};
use super::*;

/// As many calls as any command makes.
const TO_THE_END: usize = 10_000;
/// Each with the numbers of calls for which it lasts.
const FAULTS: [(Fault, &[usize]); 10] = [
    (Fault::Refusal, &[1, TO_THE_END]),
    (Fault::LostReply, &[1]),
    (Fault::Repeat, &[1, TO_THE_END]),
    (Fault::Vanishing, &[1]),
    (Fault::Rot, &[1]),
    (Fault::NotFound, &[1, TO_THE_END]),
    (Fault::Unreadable, &[1, TO_THE_END]),
    (Fault::EmptyListing, &[1, 4, TO_THE_END]),
    (Fault::ShortListing, &[1, TO_THE_END]),
    (Fault::StaleListing, &[1, TO_THE_END]),
];
/// What one request to a gateway reads.
const BLOCKS_IN_A_READ: usize = 64;

/// Three snapshots of a disk. The first has two parts, of which a prune keeps one and packs the other anew.
struct Story {
    seed: u64,
    snapshots: Vec<Disk>,
}

impl Story {
    fn new() -> Self {
        let seed = std::env::var("HOLDFAST_SEED").map_or(1, |it| it.parse().unwrap());
        let mut snapshots = vec![Disk::filled(5 * MIB, seed)];
        for last in 0..2 {
            let mut disk = snapshots[last].clone();
            disk.changed.fill(false);
            disk.churn();
            snapshots.push(disk);
        }
        Self { seed, snapshots }
    }

    fn store_with(&self, backups: usize) -> Result<Store> {
        let store = Store::new();
        (0..backups).try_for_each(|it| self.create(&store, it, None))?;
        Ok(store)
    }

    /// The read with that number fails, and later ones would succeed.
    fn create(&self, store: &Store, snapshot: usize, bad_read: Option<usize>) -> Result<()> {
        let (repository, disk) = (store.open(), &self.snapshots[snapshot]);
        let (series, snapshot_id) = (repository.series("db")?, snapshot as u64);
        let origin =
            Origin { snapshot_id, size_bytes: disk.bytes.len() as u64, ..Origin::default() };
        series.tag()?;
        let upload = match (series.unfinished()?, series.backups()?.pop()) {
            (Some(upload), _) if *upload.origin() == origin => upload,
            (_, Some(newest)) if newest.origin.snapshot_id == snapshot_id => return Ok(()),
            (_, newest) => {
                let base = newest.filter(|it| it.origin.snapshot_id + 1 == snapshot_id);
                series.begin(origin, base.as_ref())?
            }
        };
        let mut disk = disk.clone();
        if upload.base().is_none() {
            disk.changed.fill(true);
        }
        let read = |(block, piece)| match bad_read == Some(block / BLOCKS_IN_A_READ) {
            true => (block % BLOCKS_IN_A_READ == 0).then(|| Err(anyhow!("no answer"))),
            false => Some(piece),
        };
        upload.finish(|from| Ok(disk.pieces(from).enumerate().filter_map(read))).map(drop)
    }

    /// Every listed backup must be its snapshot. Gives their numbers.
    fn check(&self, store: &Store, may_be_damaged: bool) -> Result<Vec<usize>> {
        let (repository, mut listed) = (store.open(), Vec::new());
        let series = repository.series("db")?;
        for backup in series.backups()? {
            let snapshot = backup.origin.snapshot_id as usize;
            match restore(series, &backup) {
                Err(error) if may_be_damaged && is_damage(&error) => {
                    ensure!(!series.verify(Some(&backup), |_, _| ())?[0].1.is_empty());
                }
                bytes => {
                    ensure!(bytes? == self.snapshots[snapshot].bytes, "backup {snapshot} differs")
                }
            }
            listed.push(snapshot);
        }
        Ok(listed)
    }

    /// Runs `command` on a copy of the store under each fault, and then gives its outcome to `judge`.
    fn under_each_fault<T>(
        &self,
        start: &Store,
        command: impl Fn(&Store) -> T,
        judge: impl Fn(&Store, Fault, T) -> Result<()>,
    ) -> Result<()> {
        let (clean, mut runs) = (start.fork(0), 0);
        command(&clean);
        let calls = clean.state().calls;
        for (fault, lengths) in FAULTS {
            let mut call = 0;
            while call < calls {
                // Finds the next call to which the fault applies.
                let scout = start.fork(0);
                scout.state().plan = Some((fault, call..TO_THE_END));
                command(&scout);
                let Some(first) = scout.state().first_struck else { break };
                for length in lengths {
                    let (store, plan) =
                        (start.fork(self.seed << 32 | runs), (fault, first..first + length));
                    store.state().plan = Some(plan.clone());
                    let outcome = command(&store);
                    store.state().plan = None;
                    judge(&store, fault, outcome)
                        .with_context(|| format!("seed {}, {plan:?}", self.seed))?;
                    runs += 1;
                }
                call = first + 1;
            }
        }
        println!("{calls} calls, {runs} runs");
        ensure!(runs as usize > 2 * calls);
        Ok(())
    }

    fn create_under_each_fault(&self, snapshot: usize) -> Result<()> {
        let (create, all) =
            (|it: &Store| self.create(it, snapshot, None), Vec::from_iter(0..=snapshot));
        self.under_each_fault(&self.store_with(snapshot)?, create, |store, fault, outcome| {
            let listed = self.check(store, fault == Fault::Rot)?;
            ensure!(listed == all || (outcome.is_err() && listed == all[..snapshot]), "{listed:?}");
            create(store)?;
            ensure!(self.check(store, fault == Fault::Rot)? == all);
            expect_a_copy_of_the_catalog(store)
        })
    }
}

fn expect_a_copy_of_the_catalog(store: &Store) -> Result<()> {
    let last =
        store.all().into_iter().rfind(|it| it.location.as_ref().contains("catalog")).unwrap();
    ensure!(last.location.extension() == Some("copy"), "{} has no copy", last.location);
    Ok(())
}

#[test]
fn each_read_of_the_source_fails_in_turn() -> Result<()> {
    let story = Story::new();
    for snapshot in 0..2 {
        let start = story.store_with(snapshot)?;
        for read in 0..story.snapshots[snapshot].pieces(0).count().div_ceil(BLOCKS_IN_A_READ) {
            let store = start.fork(0);
            assert_eq!(refusal(story.create(&store, snapshot, Some(read))), "no answer");
            story.create(&store, snapshot, None)?;
            let listed = story.check(&store, false).with_context(|| format!("read {read}"))?;
            assert_eq!(listed.len(), snapshot + 1);
        }
    }
    Ok(())
}

#[test]
fn each_call_of_a_first_backup_fails_in_turn() -> Result<()> {
    Story::new().create_under_each_fault(0)
}

#[test]
fn each_call_of_an_increment_fails_in_turn() -> Result<()> {
    Story::new().create_under_each_fault(1)
}

#[test]
fn each_call_of_a_prune_fails_in_turn() -> Result<()> {
    let story = Story::new();
    let prune = |store: &Store| {
        let repository = store.open();
        let series = repository.series("db")?;
        ensure!(series.exists()?);
        series.prune(&Retention { last: 2, ..Retention::default() }.expired(&series.backups()?))
    };
    story.under_each_fault(&story.store_with(3)?, prune, |store, _, outcome| {
        let listed = story.check(store, false)?;
        ensure!(listed == [1, 2] || (outcome.is_err() && listed == [0, 1, 2]), "{listed:?}");
        prune(store)?;
        ensure!(story.check(store, false)? == [1, 2]);
        expect_a_copy_of_the_catalog(store)
    })
}

#[test]
fn each_call_of_a_restore_fails_in_turn() -> Result<()> {
    let story = Story::new();
    let (start, newest) = (story.store_with(3)?, &story.snapshots[2].bytes);
    let go_on = |store: &Store, (mut disk, mut mark): (Vec<u8>, String)| {
        let (repository, from) = (store.open(), mark.clone());
        let series = repository.series("db").unwrap();
        let outcome = series.find(None).and_then(|backup| {
            series.resume(&backup, Some(&from), |pieces, reached| {
                for piece in pieces {
                    disk[piece.range().start as usize..][..piece.data().len()]
                        .copy_from_slice(piece.data());
                }
                mark = reached.to_string();
                Ok(())
            })
        });
        (outcome, (disk, mark))
    };
    let begin = |store: &Store| go_on(store, (vec![0; newest.len()], String::new()));
    story.under_each_fault(&start, begin, |store, _, (outcome, so_far)| {
        ensure!(outcome.is_err() || so_far.0 == *newest, "it restored other data");
        let (outcome, (disk, _)) = go_on(store, so_far);
        ensure!(outcome.map(|()| disk == *newest)? && store.all() == start.all());
        Ok(())
    })
}
