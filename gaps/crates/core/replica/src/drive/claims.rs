//! Which identities a server's drives have, so that one device is never served as two.
//!
//! Two paths to one device have a lock each, and usually fall to different shards. All that gives
//! them away is that they show the same identity.
//!
//! Invariant: a drive claims its identity before it is first written to, and a drive whose identity
//! is taken is never written to. Nothing says which of two such drives to believe, so neither serves.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use holdfast_block::DriveId;

/// All the shards of a server share one. They lock it only while a drive starts.
#[derive(Clone, Debug, Default)]
pub struct Claims(Arc<Mutex<BTreeMap<DriveId, Arc<Claimant>>>>);

/// One drive, as the others see it.
#[derive(Debug)]
pub struct Claimant {
    slot: String,
    refusal: OnceLock<String>,
}

impl Claimant {
    pub fn new(slot: &str) -> Arc<Self> {
        Arc::new(Self { slot: slot.into(), refusal: OnceLock::new() })
    }

    /// Why the drive must not be used.
    pub fn refusal(&self) -> Option<&String> {
        self.refusal.get()
    }

    fn refuse_as_twin_of(&self, other: &Self) {
        self.refusal.get_or_init(|| {
            if self.slot == other.slot {
                return "this server has closed it, and can open it again only after a restart".into();
            }
            format!(
                "it has the same identity as {}, so neither is used. If they are two paths to one \
                 device, list only one. If one is a copy, take the copy out. Then restart the server",
                other.slot
            )
        });
    }
}

impl Claims {
    /// Says whether the identity was free.
    pub(super) fn claim(&self, drive: &Arc<Claimant>, identity: DriveId) -> bool {
        let mut identities = self.0.lock().expect("a panic ends the process");
        let first = identities.entry(identity).or_insert_with(|| drive.clone());
        if !Arc::ptr_eq(first, drive) {
            first.refuse_as_twin_of(drive);
            drive.refuse_as_twin_of(first);
        }
        drive.refusal().is_none()
    }
}
