//! What a survey found, in words for the operator who must decide.
//!
//! Invariant: whatever makes the rebuilt map uncertain is named here. Lists are cut to a length that
//! can be read, and say how much was left out.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_format::Release;
use twox_hash::XxHash3_64;

use super::Recovered;
use crate::Config;
use crate::api::{Findings, FoundVolume, NeededDrive};
use crate::decide::stripes::stripes_for;
use crate::diagnosis::some;
use crate::mirror::{Key, REBUILD_MARGIN, Record, VolumeRecord, quorum};

const MOST_LISTED: usize = 100;

impl Recovered {
    pub fn findings(&self, config: &Config) -> Findings {
        // The fewest groups that any volume was given, since a cluster's groups only grow in number.
        let stripes = stripes_for(config, self.found.groups.len(), 0);
        let count = |is: fn(&Key) -> bool| self.records.keys().filter(|key| is(key)).count();
        let mut volumes: Vec<_> = self.volumes().collect();
        volumes.sort_unstable_by_key(|volume| &volume.spec.name);
        let describe = |volume: &&VolumeRecord| FoundVolume {
            name: volume.spec.name.clone(),
            size_bytes: volume.spec.size_bytes,
            snapshots: volume.history.snapshots.len(),
        };
        let doubts = self.doubts(stripes);
        let summary = (&self.heard, &self.doubtful, &self.damaged, &doubts, &self.losses);
        let summary = Release::earliest_for(&summary).1;
        Findings {
            digest: XxHash3_64::oneshot_with_seed(self.highest_revision / REBUILD_MARGIN, &summary)
                as u32,
            drives: self.heard.len(),
            absent_drives: self.found.absent.len(),
            groups: count(|key| matches!(key, Key::Group(_))),
            volumes: volumes.len(),
            snapshots: volumes.iter().map(|volume| volume.history.snapshots.len()).sum(),
            clones: volumes.iter().filter(|volume| !volume.history.parents.is_empty()).count(),
            unfinished_deletes: count(|key| matches!(key, Key::Purge(_))),
            gateways: count(|key| matches!(key, Key::Gateway(_))),
            revoked_credentials: match self.records.get(&Key::Revoked) {
                Some(Record::Revoked(serials)) => serials.len(),
                _ => 0,
            },
            first_volumes: volumes.iter().take(MOST_LISTED).map(describe).collect(),
            needed_drives: self.needed_drives(),
            doubts,
            unrecoverable: shortened(self.losses.iter().cloned().chain(self.broken_links())),
        }
    }

    /// Why the map cannot be rebuilt, even by an operator who accepts what is missing.
    pub fn fault(&self) -> Option<String> {
        let is_empty = self.found.groups.is_empty();
        let why = "no drive that holds a group has answered; start the storage servers";
        self.fault.clone().or(is_empty.then(|| why.to_owned()))
    }

    pub(super) fn needed_drives(&self) -> Vec<NeededDrive> {
        let (mut needed, silent) = (BTreeMap::<DriveId, usize>::new(), self.silent_drives());
        for id in &self.doubtful {
            // Any absent drive may hold a group of which no copy was found.
            let drives = match self.found.groups.get(id) {
                Some(group) => {
                    group.route.record.awaited().chain(group.left_behind.iter().copied()).collect()
                }
                None => Vec::from_iter(silent.iter().copied()),
            };
            for drive in drives.into_iter().filter(|drive| !self.heard.contains(drive)) {
                *needed.entry(drive).or_default() += 1;
            }
        }
        if !self.found.has_quorum {
            silent.iter().for_each(|&drive| _ = needed.entry(drive).or_default());
        }
        let describe = |(drive, groups)| {
            let record = self.drive(drive)?.clone();
            let (rack, server, slot) = (record.rack, record.server, record.slot);
            Some(NeededDrive {
                drive,
                rack,
                server,
                slot,
                address: record.address.to_string(),
                groups,
            })
        };
        needed.into_iter().filter_map(describe).collect()
    }

    fn doubts(&self, stripes: usize) -> Vec<String> {
        let names = |groups: &BTreeSet<GroupId>| some("group", &Vec::from_iter(groups));
        let mut doubts = Vec::new();
        if !self.doubtful.is_empty() {
            doubts.push(format!(
                "Too few copies of {} have answered to prove that they have every saved write.",
                names(&self.doubtful)
            ));
        }
        if !self.found.has_quorum {
            doubts.push(
                "The drives that have answered have no more than half of the votes, so the others may \
                 have gone on without them."
                    .to_owned(),
            );
        }
        if self.damaged.len() >= quorum(stripes.min(self.found.groups.len())) {
            doubts
                .push(format!("Every copy of the catalog of {} is damaged.", names(&self.damaged)));
        }
        let unsure = self.volumes().filter(|volume| self.may_lack_a_change_of(volume));
        let unsure: Vec<_> = unsure.map(|volume| &volume.spec.name).collect();
        if !unsure.is_empty() {
            doubts.push(format!("A later change to {} may be missing.", some("volume", &unsure)));
        }
        let unread = self.doubtful.union(&self.damaged).count();
        if unread >= quorum(stripes.min(self.found.groups.len())) {
            doubts.push("New volumes, deletes and revocations may be missing.".to_owned());
        }
        doubts
    }

    /// Records that refer to one that was not found.
    fn broken_links(&self) -> impl Iterator<Item = String> {
        self.volumes().flat_map(|volume| {
            let name = &volume.spec.name;
            let is_missing = |key| !self.records.contains_key(&key);
            let mut parents = volume.history.parents.iter().filter(|_| !volume.history.copied);
            let parent = parents.find(|it| is_missing(Key::Volume(it.volume))).map(|it| {
                format!("The clone {name} reads from volume {}, which was not found.", it.volume)
            });
            let gateway =
                volume.holding_gateway().filter(|&it| is_missing(Key::Gateway(it))).map(|_| {
                    format!(
                        "The gateway of {name} was not found. Restart it, or detach the volume."
                    )
                });
            parent.into_iter().chain(gateway)
        })
    }
}

pub(super) fn shortened(mut sentences: impl Iterator<Item = String>) -> Vec<String> {
    let mut listed: Vec<_> = sentences.by_ref().take(MOST_LISTED).collect();
    let more = sentences.inspect(|sentence| tracing::warn!("{sentence}")).count();
    listed.extend((more > 0).then(|| format!("The manager's log has {more} more.")));
    listed
}
