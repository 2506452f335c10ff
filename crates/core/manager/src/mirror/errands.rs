//! The part of a job that a volume's record could not otherwise show: what is to follow a detach or a flattening.
//!
//! Invariant: an errand stands only while the volume is as its caller left it. Once it has lapsed it never
//! stands again, because the edit that makes it lapse also strikes it out.

use holdfast_block::LayerId;
use holdfast_map::GatewayId;
use serde::{Deserialize, Serialize};

use super::{Mirror, VolumeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    /// The volume's, when it was given.
    pub generation: u64,
    /// The map's, likewise. A rebuilt map has another, and may lack a change that made the errand lapse.
    pub revision_base: u64,
    pub work: Work,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// `layer` was being written, so any later snapshot has it.
    Delete {
        with_snapshots: bool,
        purge: bool,
        layer: LayerId,
    },
    Rename {
        to: String,
    },
    Rollback {
        snapshot: String,
        id: u64,
        token: u64,
        purge: bool,
        gateway: Option<GatewayId>,
    },
    /// The rollback with this stamp has been made.
    Reattach {
        stamp: u64,
        gateway: GatewayId,
    },
    /// Once it is no longer being flattened.
    Detach,
}

impl Work {
    /// It puts the attachment back as its job found it.
    pub fn only_tidies(&self) -> bool {
        matches!(self, Self::Reattach { .. } | Self::Detach)
    }
}

impl VolumeRecord {
    pub fn may_have_a_job(&self) -> bool {
        let history = &self.history;
        self.errand.is_some()
            || self.moving().is_some()
            || history.flattening
            || history.merging.is_some()
            || history.leftovers != super::Leftovers::None
            || history.snapshots.last().is_some_and(|it| it.top() >= history.sealed_below)
            || self.spec.name.starts_with(super::IMPORTING)
    }

    pub fn strike_lapsed_errand(&mut self) {
        if !self.errand_stands() {
            self.errand = None;
        }
    }

    fn errand_stands(&self) -> bool {
        let Some(errand) = &self.errand else { return false };
        let is_let_go = match self.is_attached() {
            true => self.attachments.leaving.is_some(),
            false => self.released == self.generation,
        };
        let is_as_left = match &errand.work {
            Work::Delete { .. } | Work::Rollback { .. } if self.tenancy.is_protected => false,
            Work::Delete { layer, .. } => {
                is_let_go && self.history.snapshots.last().is_none_or(|it| it.top() < *layer)
            }
            Work::Rename { to } => is_let_go && self.spec.name != *to,
            Work::Rollback { .. } => is_let_go,
            Work::Reattach { .. } => true,
            Work::Detach => self.is_attached() && !is_let_go,
        };
        is_as_left && errand.generation == self.generation && self.trashed.is_none()
    }
}

impl Mirror {
    pub fn errand_of<'a>(&self, volume: &'a VolumeRecord) -> Option<&'a Work> {
        let errand = volume.errand.as_ref().filter(|it| it.revision_base == self.revision_base)?;
        volume.errand_stands().then_some(&errand.work)
    }

    pub fn give_errand(&self, volume: &mut VolumeRecord, work: Work) {
        let (generation, revision_base) = (volume.generation, self.revision_base);
        volume.errand = Some(Box::new(Errand { generation, revision_base, work }));
    }
}
