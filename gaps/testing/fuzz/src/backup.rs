//! Backups whose catalog, manifests, indexes, data or envelopes have been edited.
//!
//! Invariant: a restore gives each byte at most once and within the disk, and one that succeeds gives
//! the same after pruning.

use std::sync::Arc;

use holdfast_backup::{Backup, Key, Repository, Retention, Series, forgery};
use holdfast_golden::input::Input;
use object_store::memory::InMemory;

use crate::edit::Edit;

/// Ten structures, each before and after it is sealed.
const PLACES: u8 = 20;

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let key = input.value::<bool>().unwrap_or_default().then_some(Key([7; 32]));
    let edits: Vec<(u8, Edit)> = input.steps().collect();
    let repository = Repository::on("memory", Arc::new(InMemory::new()), key).unwrap();
    let (series, mut place) = (repository.series("db").unwrap(), 0);
    let alter = |bytes: &mut Vec<u8>| {
        edits.iter().filter(|it| it.0 % PLACES == place).for_each(|it| it.1.apply(bytes));
        place += 1;
    };
    forgery::forge(series, alter).unwrap();
    assert_eq!(place, PLACES);

    if let Ok(Some(upload)) = series.unfinished() {
        drop(upload.finish(|_| Ok(std::iter::empty())));
    }
    drop(series.verify(None, |_, _| ()));
    let backups = series.backups().unwrap_or_default();
    let before = backups.last().and_then(|it| restore(series, it));
    assert!(!edits.is_empty() || (backups.len() == 3 && before.is_some()));
    drop(
        series.prune(&Retention { daily: 1, weekly: 1, ..Retention::default() }.expired(&backups)),
    );
    assert!(before.is_none() || before == backups.last().and_then(|it| restore(series, it)));
}

/// Each byte that was written, with its offset.
fn restore(series: Series, backup: &Backup) -> Option<Vec<(u64, u8)>> {
    let mut written = Vec::new();
    let write = |offset, data| {
        written.extend((offset..).zip(data));
        Ok(())
    };
    series.restore(backup, write, |_, _| ()).ok()?;
    written.sort_unstable();
    assert!(written.is_sorted_by(|a, b| a.0 < b.0));
    assert!(written.last().is_none_or(|it| it.0 < backup.origin.size_bytes));
    Some(written)
}
