//! A volume's move to another body, as its record keeps it, and the index that leads from a body to its record.
//! [`crate::decide::moves`] takes the steps.
//!
//! Invariant: a volume has at most two bodies. Each is indexed from the edit that draws its id until it is erased,
//! so no gap covers it.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, LayerId, VolumeId};
use holdfast_map::{Body, BodyRef, Source};
use serde::{Deserialize, Serialize};

use super::{Key, Mirror, PendingLayerTask, PurgeRecord, Record, VolumeRecord};

/// The volume's latest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Of the body that it is to.
    pub id: VolumeId,
    pub stage: Stage,
    /// The first round carries all beneath this.
    pub first_round: LayerId,
    /// The body that the move is heading for has every layer beneath this.
    pub carried_below: LayerId,
    pub carrying: Option<PendingLayerTask>,
    /// These two are the new body's, once it is a home. The history has the main body's.
    pub sealed_below: LayerId,
    pub sealing: Option<PendingLayerTask>,
    /// Whether any layer has had its home in the new body.
    pub has_turned: bool,
    pub given_up: Option<GivenUp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing has been sent to the body, and a merge may have to finish first.
    Planned(Body),
    /// The volume's spec has the new body, and says whether it has turned, or turned back.
    Carrying,
    /// The next record is saved in the new body. This one tells a rebuild of the map to look there.
    Turning,
    /// Nothing needs this body, but gateways may not have heard yet. It is kept for them until that Unix time.
    Ended {
        left: Body,
        kept_until: u64,
    },
    /// It has the groups that still hold it.
    Erasing(Body),
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GivenUp {
    Cancelled,
    GoalIsFull,
    DataIsLost,
    /// The volume went to the trash.
    Deleted,
    /// A rebuilt map found the new body erased.
    MapWasLost,
}

/// Each body that has an id of its own, with the record that has it.
pub(super) type Owners = BTreeSet<(VolumeId, Key)>;

impl VolumeRecord {
    /// Unless it is over.
    pub fn moving(&self) -> Option<&Move> {
        self.history.last_move.as_deref().filter(|it| it.stage != Stage::Over)
    }

    /// The one beside its main body, whatever its stage.
    pub fn other_body(&self) -> Option<&Body> {
        match &self.moving()?.stage {
            Stage::Planned(body) | Stage::Ended { left: body, .. } | Stage::Erasing(body) => {
                Some(body)
            }
            _ => self.spec.new_body().map(|it| &it.body),
        }
    }

    pub fn being_erased(&self) -> Option<&Body> {
        if let Stage::Erasing(body) = &self.moving()?.stage { Some(body) } else { None }
    }

    pub fn bodies(&self) -> impl Iterator<Item = BodyRef<'_>> + Clone {
        [self.spec.main_body()].into_iter().chain(self.other_body().map(Body::as_ref))
    }

    /// A gateway that has missed the end asks each body for its own layers alone, and would miss a block that a
    /// merge had moved beneath those. Once the other body is erased, it waits for a new grant.
    pub fn holds_merges_back(&self) -> bool {
        self.moving().is_some_and(|it| it.has_turned || it.given_up.is_none())
    }
}

impl PurgeRecord {
    /// Of the body that has `groups`.
    pub fn body_id(&self, volume: VolumeId) -> VolumeId {
        self.body.unwrap_or(volume)
    }

    pub fn bodies(&self, volume: VolumeId) -> impl Iterator<Item = BodyRef<'_>> + Clone {
        [(self.body_id(volume), &self.groups[..])]
            .into_iter()
            .chain(self.first.as_ref().map(Body::as_ref))
    }
}

impl Record {
    /// The body under whose id catalogs keep it. They drop it once that is in a gap.
    pub fn filed_under(&self) -> Option<VolumeId> {
        match self {
            Self::Volume(volume) => Some(volume.spec.writing_body().0),
            Self::Purge(id, purge) => Some(purge.body_id(*id)),
            _ => None,
        }
    }
}

/// Each group of each, with that body's id.
pub fn stripes_of<'a>(
    bodies: impl Iterator<Item = BodyRef<'a>>,
) -> impl Iterator<Item = (GroupId, VolumeId)> {
    bodies.flat_map(|(id, groups)| groups.iter().map(move |&group| (group, id)))
}

impl Mirror {
    /// The id of the volume, live or deleted, that has this body.
    pub fn owner_of(&self, body: VolumeId) -> VolumeId {
        match self.owners.range((body, Key::RevisionBase)..).next() {
            Some(&(found, Key::Volume(id) | Key::Purge(id))) if found == body => id,
            _ => body,
        }
    }

    /// For an id that a server has named.
    pub fn volume_with_body(&self, body: VolumeId) -> Option<&VolumeRecord> {
        self.volumes.get(&self.owner_of(body)).filter(|it| it.bodies().any(|it| it.0 == body))
    }

    /// A snapshot that a record names, as it is to be read now. All that are ready lie in their main bodies.
    pub fn locate(&self, source: &Source) -> Source {
        match self.volumes.get(&source.volume).map(|it| &it.spec) {
            Some(spec) => {
                Source { volume: spec.body_id(), groups: spec.groups.clone(), ..source.clone() }
            }
            None => source.clone(),
        }
    }

    /// Likewise for each of a clone's.
    pub fn parents_of(&self, clone: &VolumeRecord) -> Vec<Source> {
        clone.history.parents.iter().map(|it| self.locate(it)).collect()
    }
}

pub(super) fn owners_in<'a>(
    key: Key,
    bodies: impl Iterator<Item = BodyRef<'a>>,
) -> impl Iterator<Item = (VolumeId, Key)> {
    let is_its_own = move |id: &VolumeId| ![Key::Volume(*id), Key::Purge(*id)].contains(&key);
    bodies.map(|it| it.0).filter(is_its_own).map(move |id| (id, key))
}
