//! How the lanes of one process agree on the instant of a joint snapshot, with nobody waiting.
//!
//! Invariant: each of its volumes goes on writing into the snapshot until the last of them has heard of it.
//! That is the instant, for all. A volume that was not there from before it until after has no part in it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};

use holdfast_map::Joint;

/// All the lanes of a process must have clones of one.
#[derive(Clone, Debug, Default)]
pub struct Meetings(Arc<Mutex<BTreeMap<u64, Weak<Meeting>>>>);

#[derive(Debug)]
pub struct Meeting {
    absent: AtomicIsize,
}

impl Meetings {
    /// A volume may do this once for each snapshot.
    pub(crate) fn join(&self, joint: Joint) -> Arc<Meeting> {
        let mut open = self.0.lock().expect("a panic ends the process");
        open.retain(|_, it| it.strong_count() > 0);
        let new = || Arc::new(Meeting { absent: isize::from(joint.volumes).into() });
        let meeting = open.get(&joint.id).and_then(Weak::upgrade).unwrap_or_else(new);
        open.insert(joint.id, Arc::downgrade(&meeting));
        meeting.absent.fetch_sub(1, SeqCst);
        meeting
    }
}

impl Meeting {
    pub fn is_complete(&self) -> bool {
        self.absent.load(SeqCst) <= 0
    }
}
