//! The ended attachments of which a guest may still be running.
//!
//! Invariant: they are listed under their volume's name, because such a guest knows nothing else. So a
//! delete moves them from the volume's record to the [orphans](super::Orphans), where a later volume of that name finds them.
//! Those of release 1, which no volume's record has had, are there too.

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, Attachments, Deposed, GatewayId};

use super::{Mirror, OrphanList, VolumeRecord};

impl Mirror {
    pub fn deposed_of(&self, name: &str) -> impl Iterator<Item = Deposed> {
        let own = self.volume_named(name).into_iter().flat_map(|it| &it.attachments.deposed);
        own.copied().chain(self.orphans.named(name).map(|it| it.0))
    }

    /// Each with its volume's name.
    pub fn deposed_at(&self, gateway: GatewayId) -> impl Iterator<Item = (&String, AttachmentId)> {
        let ids = self.deposed_by_gateway.range((gateway, VolumeId(0))..=(gateway, VolumeId::MAX));
        let volumes = ids.filter_map(|(_, id)| self.volumes.get(id));
        let own =
            volumes.flat_map(|it| it.attachments.deposed.iter().map(|one| (&it.spec.name, one)));
        let all = own.chain(self.orphans.iter().map(|(name, it)| (name, it)));
        all.filter(move |(_, it)| it.gateway == gateway).map(|(name, it)| (name, it.id))
    }

    /// The volume whose record would have this attachment. `None` for an orphan.
    pub fn record_with(&self, id: AttachmentId) -> Option<&VolumeRecord> {
        self.volumes.get(&id.volume).filter(|_| self.orphans.lists_with(id).next().is_none())
    }

    /// Whether it is deposed, and this gateway can tell when its guests have gone.
    pub fn is_deposed_at(&self, gateway: GatewayId, id: AttachmentId) -> bool {
        let wanted = Deposed::local(id, gateway);
        match self.record_with(id) {
            Some(volume) => volume.attachments.deposed.contains(&wanted),
            None => self.orphans.contains(wanted),
        }
    }

    /// As a grant has them, with one of the name's deposed to stand for all.
    /// One of another project does not count: a guest arrives by its volume's id, or by `--from`.
    pub fn attachments_of(&self, volume: &VolumeRecord) -> Attachments {
        let lists = [OrphanList::Shared, OrphanList::of(&volume.tenancy.project)];
        let orphans = self.orphans.named(&volume.spec.name).filter(|it| lists.contains(&it.1));
        let own = volume.attachments.deposed.iter().copied();
        let deposed = own.chain(orphans.map(|it| it.0));
        let unknown = self.old_gateways.iter().map(|&it| Deposed::unknown_at(it));
        Attachments {
            deposed: deposed.chain(unknown).take(1).collect(),
            ..volume.attachments.clone()
        }
    }
}

impl VolumeRecord {
    /// The gateways that have an ended attachment of it to forget.
    pub(super) fn deposed_gateways(&self) -> impl Iterator<Item = (GatewayId, VolumeId)> {
        self.attachments.deposed.iter().map(|it| (it.gateway, self.spec.id))
    }
}
