//! The backups under one volume's name, and where their files are.
//!
//! Invariant: each writer's files are in its own folder.

use std::collections::{BTreeMap, HashSet};
use std::thread;

use anyhow::{Context, Result, ensure};
use hex::FromHex;

use crate::catalog::Writer;
use crate::envelope::{self, Digest};
use crate::key::random;
use crate::part::Part;
use crate::{Backup, Origin, Repository, parallel};

#[derive(Clone, Copy)]
pub struct Series<'a> {
    pub(crate) repository: &'a Repository,
    pub(crate) volume: &'a str,
}

impl Repository {
    pub fn series<'a>(&'a self, volume: &'a str) -> Result<Series<'a>> {
        let is_plain = !volume.contains('/') && !["", ".", ".."].contains(&volume);
        ensure!(is_plain, "{volume:?} cannot name a volume");
        Ok(Series { repository: self, volume })
    }
}

impl Series<'_> {
    /// Whether a backup has ever been begun under this name.
    pub fn exists(&self) -> Result<bool> {
        Ok(self.catalog()?.revision > 0)
    }

    /// Oldest first.
    pub fn backups(&self) -> Result<Vec<Backup>> {
        Ok(self.catalog()?.backups)
    }

    /// The snapshots that its backups are copies of, with that of the unfinished one.
    pub fn origins(&self) -> Result<Vec<Origin>> {
        let catalog = self.catalog()?;
        let finished = catalog.backups.into_iter().map(|it| it.origin);
        Ok(finished.chain(catalog.unfinished.map(|it| it.origin)).collect())
    }

    /// By its own name or its snapshot's. Without a name, the newest.
    pub fn find(&self, name: Option<&str>) -> Result<Backup> {
        let (mut backups, volume, url) = (self.backups()?, self.volume, self.repository.url());
        let advice = format!("see `holdfast backup list --from {url}`");
        let Some(name) = name else {
            return backups
                .pop()
                .with_context(|| format!("{url} has no backup of {volume}; {advice}"));
        };
        backups.retain(|it| it.name() == name || it.origin.snapshot == name);
        ensure!(backups.len() < 2, "{url} has several backups of {volume}@{name}; {advice}");
        backups.pop().with_context(|| format!("{url} has no backup {volume}@{name}; {advice}"))
    }

    /// What that cluster restores if no backup is named. Which other cluster's was meant, it cannot know.
    pub fn newest_for(&self, cluster: &str) -> Result<Backup> {
        let (newest, volume) = (self.find(None)?, self.volume);
        let choices = BTreeMap::from_iter(self.backups()?.into_iter().map(|it| {
            let choice = format!("{volume}@{} of cluster {}", it.name(), it.origin.cluster);
            (it.origin.cluster, choice)
        }));
        ensure!(
            newest.origin.cluster == cluster || choices.len() < 2,
            "several clusters have backed up a volume named {volume} there, and the last was not this \
             one, {cluster}. Name the backup that you mean; the newest are {}",
            Vec::from_iter(choices.into_values()).join(", and ")
        );
        Ok(newest)
    }

    /// The backup of that name, and all the others of its very volume.
    pub fn of_same_volume_as(&self, name: &str) -> Result<Vec<Backup>> {
        let (named, mut backups) = (self.find(Some(name))?, self.backups()?);
        backups.retain(|it| it.origin.volume() == named.origin.volume());
        Ok(backups)
    }

    /// Starts the series if it is new. Gives a word that tells it from the volume's other series.
    pub fn tag(&self) -> Result<String> {
        let catalog = self.change(|catalog| {
            if catalog.revision == 0 {
                catalog.tag = random();
            }
            Ok(())
        })?;
        Ok(hex::encode(catalog.tag))
    }

    pub(crate) fn data_folder(&self) -> String {
        format!("{}/data", self.volume)
    }

    pub(crate) fn folder_of(&self, writer: Writer) -> String {
        format!("{}/{writer}", self.data_folder())
    }

    /// Whether it is a writer's folder, or a file in one. Another place may lie within ours.
    pub(crate) fn is_a_writers(&self, path: &str) -> bool {
        let steps = Vec::from_iter(path.split('/').skip(2));
        matches!(steps[..], [writer] | [writer, _] if FromHex::from_hex(writer).map(Writer).is_ok())
    }

    pub(crate) fn manifest_path(&self, (writer, digest): (Writer, Digest)) -> String {
        format!("{}/manifest-{}", self.folder_of(writer), hex::encode(digest))
    }

    /// Where two of them have the same byte, the earlier counts.
    pub(crate) fn parts_of(&self, backup: &Backup) -> Result<Vec<Part>> {
        self.repository.read(&self.manifest_path(backup.manifest), None, |bytes| {
            envelope::decode(self.repository.key(), envelope::expect(bytes, backup.manifest.1)?)
        })
    }

    /// Asks by name for each part that is not among `listed` with its length.
    pub(crate) fn expect_parts(
        self,
        parts: &[Part],
        listed: &HashSet<(String, u64)>,
    ) -> Result<()> {
        let files = parts.iter().map(|it| (it.path(self), it.stored_bytes.into()));
        let expect = |(path, bytes): (String, u64)| self.repository.expect(&path, bytes);
        thread::scope(|scope| {
            parallel::map(scope, files.filter(|it| !listed.contains(it)), expect).collect()
        })
    }

    /// That the store has taken a file does not show that it still has it. So it is asked for each that
    /// this writer has made.
    pub(crate) fn save_manifest(&self, writer: Writer, parts: &[Part]) -> Result<(Writer, Digest)> {
        let sealed = envelope::encode(self.repository.key(), &parts);
        let manifest = (writer, envelope::digest_of(&sealed));
        let (path, bytes) = (self.manifest_path(manifest), sealed.len() as u64);
        self.repository.put(&path, sealed.into())?;
        let own = Vec::from_iter(parts.iter().copied().filter(|it| it.writer == writer));
        self.expect_parts(&own, &HashSet::new())?;
        self.repository.expect(&path, bytes)?;
        Ok(manifest)
    }
}
