//! Keeps the transport in step with the managers in the cluster file.
//!
//! Invariant: no connection outlasts its manager's address, so a machine that has been replaced is
//! not heard beside its successor.

use holdfast_block::ChecksumKey;
use holdfast_map::{Endpoint, ManagerId};
use holdfast_trust::Certificate;
use holdfast_wire::notice::Machine;

use super::{Breakage, Transport};

impl Transport {
    pub(super) fn follow_machine(&mut self) {
        let seen = self.watch.seen();
        if let Some((managers, _)) = seen.control_plane {
            let new = managers.iter().map(|manager| manager.wire).collect();
            let old = std::mem::replace(&mut self.managers, new);
            if old != self.managers {
                tracing::info!("the managers are now at {:?}", self.managers);
                self.advice.manager_count = Some(self.managers.len() as u16);
            }
            for (index, address) in old.iter().enumerate() {
                if self.managers.get(index) != Some(address) {
                    self.break_link(Endpoint::Manager(ManagerId(index as u16)), Breakage::Moved);
                }
            }
        }
        let addresses = format!("{:?}", self.managers);
        self.machine = Machine {
            managers: ChecksumKey::new([0; 32]).of_bytes(addresses.as_bytes()).0,
            lacks_cluster_file: seen.lacks_cluster_file,
            cannot_save: seen.cannot_save,
        };
    }

    /// What a manager's peers have said of theirs.
    pub fn machines(&self) -> impl Iterator<Item = (&Certificate, Machine)> {
        let peers = self.connections.values().map(|it| &it.peer_trust);
        peers.filter_map(|it| Some((&**it.presented.certificate(), it.machine?)))
    }
}
