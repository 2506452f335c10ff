//! Which identities a server's drives have, so that one device is never served as two.
//!
//! Two paths to one device have a lock each, and usually fall to different shards. All that gives
//! them away is that they show the same identity. A blank device has none yet, so blank drives take
//! turns at being formatted, and each is looked at again when its turn comes.
//!
//! Invariant: a drive claims its identity before it is first written to, and a drive whose identity
//! is taken is never written to. Nothing says which of two such drives to believe, so neither serves.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use holdfast_block::{DriveId, Time};

/// A drive that hangs in its format must not keep the other blank ones out of service.
const LONGEST_TURN: Duration = Duration::from_secs(30);

/// All the shards of a server share one. They lock it only while a drive starts.
#[derive(Clone, Debug, Default)]
pub struct Claims(Arc<Mutex<Table>>);

#[derive(Debug, Default)]
struct Table {
    identities: BTreeMap<DriveId, Arc<Claimant>>,
    /// Who may format, and since when.
    turn: Option<(Arc<Claimant>, Time)>,
}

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
            format!(
                "it has the same identity as {}, so neither is used. If they are two paths to one \
                 device, list only one. If one is a copy, take it out or format it with \
                 `holdfast drive format --force`. Then restart the server",
                other.slot
            )
        });
    }
}

impl Claims {
    pub(super) fn claim(&self, drive: &Arc<Claimant>, identity: DriveId) {
        let mut table = self.table();
        let first = table.identities.entry(identity).or_insert_with(|| drive.clone());
        if !Arc::ptr_eq(first, drive) {
            first.refuse_as_twin_of(drive);
            drive.refuse_as_twin_of(first);
        }
    }

    /// Says whether it is now this drive's turn to be formatted.
    pub(super) fn try_turn(&self, drive: &Arc<Claimant>, now: Time) -> bool {
        let turn = &mut self.table().turn;
        if let Some((late, _)) = turn.take_if(|(_, since)| now - *since > LONGEST_TURN) {
            let reason = "it hung while it was formatted. Check the kernel log, then restart its \
                          server or replace it";
            late.refusal.get_or_init(|| reason.into());
        }
        Arc::ptr_eq(&turn.get_or_insert_with(|| (drive.clone(), now)).0, drive)
    }

    pub(super) fn end_turn(&self, drive: &Arc<Claimant>) {
        self.table().turn.take_if(|(holder, _)| Arc::ptr_eq(holder, drive));
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_that_hangs_in_its_format_loses_its_turn_for_good() {
        let (claims, [hung, next]) = (Claims::default(), ["hung", "next"].map(Claimant::new));
        assert!(claims.try_turn(&hung, Time(0)));
        assert!(!claims.try_turn(&next, Time(0) + LONGEST_TURN) && hung.refusal().is_none());
        assert!(claims.try_turn(&next, Time(1) + LONGEST_TURN) && hung.refusal().is_some());
        claims.end_turn(&hung);
        assert!(!claims.try_turn(&Claimant::new("third"), Time(1) + LONGEST_TURN));
    }
}
