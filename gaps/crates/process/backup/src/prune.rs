//! Removing backups, and giving back their space.
//!
//! Invariant: a backup that stays takes over what it needs from those that go, in one change of the
//! catalog. Files are deleted only afterwards, and never a writer's that is in the catalog.
//! A sound backup goes only if all of its volume's that stay are sound.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::{fs, thread};

use anyhow::{Result, ensure};

use crate::catalog::{Catalog, Writer};
use crate::part::{self, Live, PART_BYTES, Part};
use crate::repository::NoRoom;
use crate::{Backup, Series, is_damage, parallel};

#[derive(Clone, Copy, PartialEq)]
enum Room {
    Ample,
    /// The store is full, so nothing is packed anew, and whatever can go first does.
    Scarce,
}

impl Room {
    /// Otherwise what is live in the part is packed anew.
    fn keeps_whole(self, live: &[Live]) -> bool {
        match self {
            Self::Ample => part::live_bytes(live) > PART_BYTES as u64 / 2,
            Self::Scarce => !live.is_empty(),
        }
    }
}

/// Why a prune has removed nothing.
#[derive(Debug, thiserror::Error)]
#[error(
    "no backup of {volume} was removed, because some that would stay cannot be restored: {fault}. \
     Make a sound one with `holdfast backup create {volume} --full`, and remove the damaged ones with \
     `holdfast backup prune {volume} --forget {}`",
    Vec::from_iter(backups.iter().map(Backup::name)).join(",")
)]
struct KeptAreDamaged {
    volume: String,
    backups: Vec<Backup>,
    fault: String,
}

impl Series<'_> {
    /// Removes those backups, and whatever failed commands have left. Gives the bytes that it deleted.
    pub fn prune(self, doomed: &[Backup]) -> Result<u64> {
        match self.prune_with(Room::Ample, doomed) {
            Err(error) if error.is::<NoRoom>() => self.prune_with(Room::Scarce, doomed),
            outcome => outcome,
        }
    }

    fn make_room(self, room: Room) -> Result<u64> {
        if room == Room::Ample {
            return Ok(0);
        }
        self.delete_all_old_revisions()?;
        // A damaged backup stops a sweep, and may be the very one that is to go.
        self.sweep().or_else(|error| if is_damage(&error) { Ok(0) } else { Err(error) })
    }

    fn prune_with(self, room: Room, doomed: &[Backup]) -> Result<u64> {
        let mut deleted = self.make_room(room)?;
        let is_doomed = |backup: &Backup| doomed.iter().any(|it| it.id == backup.id);
        let overtaken = || format!("another command has begun to prune {}", self.volume);
        let (writer, rival) = (Writer::new(), self.catalog()?);
        let claimed = self.change(|catalog| {
            ensure!([rival.pruner, Some(writer)].contains(&catalog.pruner), overtaken());
            catalog.pruner = Some(writer);
            Ok(())
        })?;

        deleted += self.make_room(room)?;
        let before = &claimed.backups;
        let after = self
            .check_kept(&claimed, is_doomed)
            .and_then(|()| self.merge_into_kept(writer, room, before, is_doomed));
        // A rival's sweep would look like damage.
        ensure!(after.is_ok() || self.catalog()?.pruner == Some(writer), overtaken());
        let after = after?;

        self.change(|catalog| {
            if catalog.pruner != Some(writer) {
                ensure!(!catalog.backups.iter().any(is_doomed), overtaken());
                return Ok(());
            }
            // Only a pruner takes backups away, so these are still the first.
            ensure!(catalog.backups.starts_with(before), overtaken());
            if before.last().is_some_and(is_doomed) {
                let is_needed = match catalog.backups.get(before.len()) {
                    Some(next) => !next.is_full,
                    None => catalog.unfinished.as_ref().is_some_and(|it| it.base.is_some()),
                };
                ensure!(
                    !is_needed,
                    "a later backup of {} builds on these; nothing was removed",
                    self.volume
                );
            }
            catalog.backups.splice(..before.len(), after.iter().cloned());
            catalog.pruner = None;
            Ok(())
        })?;
        Ok(deleted + self.sweep()?)
    }

    /// Gives up the unfinished backup. If it is still running, it fails.
    pub fn abandon(self) -> Result<()> {
        let seen = self.catalog()?.unfinished;
        self.change(|catalog| {
            catalog.unfinished.take_if(|it| Some(&*it) == seen.as_ref());
            Ok(())
        })?;
        Ok(())
    }

    /// Reads what each backup that stays depends on, except what all that go depend on too: damage there
    /// leaves no sound one to lose. So dropping the oldest of a chain reads only increments.
    pub(crate) fn check_kept(
        self,
        catalog: &Catalog,
        is_doomed: impl Fn(&Backup) -> bool,
    ) -> Result<()> {
        let (doomed, kept): (Vec<_>, Vec<_>) = catalog.backups.iter().partition(|it| is_doomed(it));
        let (mut faults, mut backups) = (HashMap::new(), Vec::new());
        for backup in kept {
            let chain = catalog.chain(backup.id).expect("it is in the catalog");
            let shared = doomed
                .iter()
                .filter(|it| it.origin.volume() == backup.origin.volume())
                .map(|gone| chain.iter().position(|it| it.id == gone.id).map_or(0, |at| at + 1));
            let unshared = &chain[shared.min().unwrap_or(chain.len())..];
            for link in unshared {
                if let Entry::Vacant(unread) = faults.entry(link.id) {
                    unread.insert(self.faults_in(link, drop)?.pop());
                }
            }
            if unshared.iter().any(|it| faults[&it.id].is_some()) {
                backups.push(backup.clone());
            }
        }
        match faults.into_values().flatten().min() {
            Some(fault) => {
                Err(KeptAreDamaged { volume: self.volume.into(), backups, fault }.into())
            }
            None => Ok(()),
        }
    }

    fn merge_into_kept(
        self,
        writer: Writer,
        room: Room,
        backups: &[Backup],
        is_doomed: impl Fn(&Backup) -> bool,
    ) -> Result<Vec<Backup>> {
        let mut kept = Vec::new();
        for run in backups.split_inclusive(|it| !is_doomed(it)) {
            match &run[run.iter().rposition(|it| it.is_full).unwrap_or(0)..] {
                [.., last] if is_doomed(last) => {}
                [alone] => kept.push(alone.clone()),
                several => kept.push(self.merge(writer, room, several)?),
            }
        }
        Ok(kept)
    }

    /// The last of these, made to need none of the others. A part that is small or mostly overwritten
    /// is packed anew, so that a backup never takes much more than twice the room of its data.
    fn merge(self, writer: Writer, room: Room, backups: &[Backup]) -> Result<Backup> {
        let (last, parts) = (&backups[backups.len() - 1], self.parts_of_all(backups)?);
        let mut kept = Vec::new();
        let mut packed: Vec<_> = thread::scope(|scope| {
            let sparse =
                self.live_ranges(scope, &parts, last.origin.size_bytes).filter(|it| match it {
                    Ok((part, _, live)) if room.keeps_whole(live) => {
                        kept.push(*part);
                        false
                    }
                    _ => true,
                });
            let fetch = move |(part, index, live): (Part, _, _)| part.pieces(self, &index, live);
            let pieces = parallel::and_then(scope, sparse, fetch).flat_map(|it| match it {
                Ok(pieces) => pieces.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            });
            parallel::and_then(scope, part::batches(0, pieces), move |it| {
                Part::save(self, writer, it)
            })
            .collect::<Result<_>>()
        })?;
        // Their originals are about to go, so what has been written is read back.
        let size_bytes = last.origin.size_bytes;
        thread::scope(|scope| {
            parallel::map(scope, &packed, |it| it.read_all(self, size_bytes).map(drop))
                .collect::<Result<()>>()
        })?;
        // The new parts hold only live ranges, and must hide the dead ones of those that are kept.
        packed.append(&mut kept);
        let (data_bytes, stored_bytes) = part::totals(&packed);
        let manifest = self.save_manifest(writer, &packed)?;
        let merged = Backup {
            is_full: backups[0].is_full,
            data_bytes,
            stored_bytes,
            manifest,
            ..last.clone()
        };
        self.parts_of(&merged).and(Ok(merged))
    }

    /// The listing comes first. So the writer of any file in it entered the catalog before that is read:
    /// it is either still there, or has finished, or can never finish.
    fn sweep(self) -> Result<u64> {
        let litter = self.repository.list_litter(&self.data_folder(), |it| self.is_a_writers(it));
        let mut files = self.repository.list(&self.data_folder())?;
        let catalog = self.catalog()?;
        let parts = self.parts_of_all(&catalog.backups)?;
        let manifests = catalog.backups.iter().map(|it| self.manifest_path(it.manifest));
        let needed: HashSet<_> = parts.iter().map(|it| it.path(self)).chain(manifests).collect();
        let busy: Vec<_> = catalog.writers().map(|it| self.folder_of(it)).collect();
        let is_idle = |path: &str| !busy.iter().any(|folder| path.contains(folder));

        files
            .retain(|(path, _)| self.is_a_writers(path) && !needed.contains(path) && is_idle(path));
        thread::scope(|scope| {
            parallel::map(scope, &files, |(path, _)| self.repository.delete(path))
                .collect::<Result<()>>()
        })?;
        for path in litter.iter().filter(|it| is_idle(&it.to_string_lossy())) {
            // A folder that still holds anything stays.
            fs::remove_file(path).or_else(|_| fs::remove_dir(path)).ok();
        }
        Ok(files.iter().map(|it| it.1).sum())
    }
}
