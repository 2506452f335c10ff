//! The groups' catalogs and gaps, kept in one place for all the servers that only pretend.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, Epoch, GroupId, VolumeId};
use holdfast_wire::catalog::*;
use holdfast_wire::control::{FromManager, ToManager};
use holdfast_wire::peer::{Fence, Holder};

use crate::server::Server;

#[derive(Default)]
pub struct Catalogs {
    pub entries: BTreeMap<(GroupId, Subject), Entry>,
    pub fences: BTreeMap<GroupId, BTreeMap<VolumeId, Fence>>,
    /// The highest that any layer task has brought.
    pub least_shapes: BTreeMap<(GroupId, VolumeId), u64>,
    /// These save no entry.
    pub deaf_groups: BTreeSet<GroupId>,
    /// These can read nothing of their catalogs.
    pub rotten_drives: BTreeSet<DriveId>,
    /// These drives have noted later routes, but have not served since this config.
    pub last_served: BTreeMap<DriveId, u32>,
    /// Old images, each with the entries that it has. Their copies are one write behind the others.
    pub images: BTreeMap<DriveId, BTreeMap<(GroupId, Subject), Entry>>,
    /// The highest generation of any volume that a group has been told to refuse.
    pub last_ended: u64,
    /// What every drive says of its catalogs.
    pub unknown_format: Option<String>,
}

impl Catalogs {
    /// What the server answers at once.
    pub fn hear(&mut self, server: &Server, message: &FromManager) -> Option<ToManager> {
        match message {
            FromManager::Orders(orders) => {
                for (group, purge) in &orders.purges {
                    let fence = Fence { holder: Holder::Nobody(purge.gap), ..Fence::default() };
                    self.fences.entry(*group).or_default().insert(purge.volume, fence);
                }
                for (group, task) in &orders.layer_tasks {
                    let known = self.least_shapes.entry((*group, task.volume)).or_default();
                    *known = task.ended.least_shape.max(*known);
                    self.last_ended = task.ended.generation.max(self.last_ended);
                }
                let taken = orders.entries.iter().filter(|(it, _)| !self.deaf_groups.contains(it));
                let saved: Vec<_> = taken.clone().map(|(group, it)| it.saved_in(*group)).collect();
                for (group, entry) in taken {
                    let known =
                        self.entries.entry((*group, entry.subject)).or_insert(entry.clone());
                    assert!(
                        known.version != entry.version || known == entry,
                        "one version, two entries"
                    );
                    if known.version < entry.version {
                        *known = entry.clone();
                    }
                }
                (!saved.is_empty()).then_some(ToManager::Saved(saved))
            }
            &FromManager::Inquiry(inquiry) => {
                Some(ToManager::Answer(inquiry, self.answer(server, inquiry)?))
            }
            _ => None,
        }
    }

    pub fn has_erased(&self, group: GroupId, volume: VolumeId) -> bool {
        let fences = self.fences.get(&group).into_iter().flat_map(BTreeMap::values);
        fences.filter_map(|it| it.holder.gap()).any(|gap| gap.contains(volume))
    }

    fn answer(&self, server: &Server, Inquiry { drive, question, .. }: Inquiry) -> Option<Answer> {
        let Question::Catalog { group, .. } = question else {
            let copies = server.groups_on(drive).map(|route| {
                let record = &route.record;
                let held_back = record.last_drop.filter(|_| server.awaits_endorsement(record));
                let config = held_back.map_or(record.config, |it| it.since - 1);
                let config = *self.last_served.get(&drive).unwrap_or(&config);
                let activated = Epoch { config, round: 1 };
                CopyDescription {
                    group: route.record.id,
                    route: Some(route.clone()),
                    activated,
                    head: activated.at(u64::from(!self.images.contains_key(&drive))),
                    outdated: false,
                }
            });
            let enrolment = server.enrolment(server.bays.iter().position(|it| it.drive == drive)?);
            return Some(Answer::Copies(Box::new(DriveDescription {
                posted: server.bays.iter().find(|it| it.drive == drive)?.posted.clone(),
                enrolment,
                copies: copies.collect(),
            })));
        };
        let whole = |entry: Entry| entry.fragment(0, entry.bytes.clone());
        let all = (group, Subject::Volume(VolumeId(0)))..=(group, Subject::Record(u64::MAX));
        let is_damaged = self.rotten_drives.contains(&drive);
        let entries =
            self.images.get(&drive).unwrap_or(&self.entries).range(all).filter(|_| !is_damaged);
        Some(Answer::Catalog(CatalogPart {
            fragments: entries.map(|(_, entry)| whole(entry.clone())).collect(),
            is_damaged,
            unknown_format: self.unknown_format.clone(),
            is_last: true,
            fences: self.fences.get(&group).cloned().unwrap_or_default().into_iter().collect(),
        }))
    }
}
