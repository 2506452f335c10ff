//! The disks of one guest, while it migrates. QEMU gives them all one dirty log, and reads that for the last
//! time as the last of them stops. So if any one is cut off, the pages that all have changed may never be sent.
//!
//! Invariant: while the log may name a page that a disk has changed, every disk that has the log is marked
//! as unsent, whichever lane serves it. So the last to stop has the mark, and it is the first that a destination starts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use super::memo::{Known, Memo};
use crate::Error;
use crate::memory::{Inode, Memory};
use crate::ring::Flags;

/// Those that a gateway's guests are in. Give every device of the process a clone.
#[derive(Clone, Default)]
pub struct Migrations(Arc<Mutex<Logs>>);

#[derive(Default)]
struct Logs {
    /// A guest is known by its log's file, which no other tenant has.
    by_file: BTreeMap<Inode, Weak<Mutex<Log>>>,
    held: Hold,
    is_closed: bool,
}

/// A QEMU that is kept from running its guest. It would go on if its connection ended.
pub type Hold = Arc<()>;

#[derive(Default)]
struct Log {
    disks: BTreeMap<u64, Sharer>,
    last_key: u64,
    /// These were cut off without a mark. QEMU may not have noticed, and may yet stop one of them last.
    absent: BTreeSet<String>,
    /// In bytes of the log, as far as it has been searched since the last change that matters.
    is_empty_until: usize,
    is_closed: bool,
}

pub struct Sharer {
    pub name: String,
    pub rings: Vec<Flags>,
    pub memo: Option<Arc<Memo>>,
    /// It has redialled during a migration that may have ended, in which case its rings will never stop.
    pub may_have_left: bool,
    pub is_marked: bool,
}

/// One disk's place among them. To drop it is to be cut off.
pub struct Share {
    log: Arc<Mutex<Log>>,
    key: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Migrations {
    /// Returns how many guests depend on their present connections. If none does, none ever will: a connection
    /// ends instead, while that costs its guest nothing.
    pub fn close_if_none(&self) -> usize {
        let mut all = lock(&self.0);
        let logs = Vec::from_iter(all.by_file.values().filter_map(Weak::upgrade));
        let mut logs = Vec::from_iter(logs.iter().map(|it| lock(it)));
        let depends = |it: &Sharer| it.is_marked || !it.may_have_left;
        let sources = logs.iter().filter(|it| it.disks.values().any(depends)).count();
        let guests = sources + Arc::strong_count(&all.held) - 1;
        if guests == 0 {
            all.is_closed = true;
            logs.iter_mut().for_each(|it| it.is_closed = true);
        }
        guests
    }

    pub(super) fn hold(&self) -> Hold {
        lock(&self.0).held.clone()
    }

    pub(super) fn join(&self, file: Inode, memory: &Memory, disk: Sharer) -> Result<Share, Error> {
        let shared = {
            let mut all = lock(&self.0);
            if all.is_closed {
                return Err(Error::Reloading);
            }
            all.by_file.retain(|_, it| it.strong_count() > 0);
            let shared = all.by_file.get(&file).and_then(Weak::upgrade).unwrap_or_default();
            all.by_file.insert(file, Arc::downgrade(&shared));
            shared
        };
        let (key, is_unsent) = {
            let mut log = lock(&shared);
            if log.is_closed {
                return Err(Error::Reloading);
            }
            let is_unsent = disk.is_marked || log.disks.values().any(|it| it.is_marked);
            log.absent.remove(&disk.name);
            log.last_key += 1;
            let key = log.last_key;
            log.disks.insert(key, Sharer { is_marked: false, ..disk });
            (key, is_unsent)
        };
        let share = Share { log: shared, key };
        if is_unsent {
            share.mark_all(memory)?;
        }
        Ok(share)
    }
}

impl Share {
    #[cfg(test)]
    pub fn is_marked(&self) -> bool {
        lock(&self.log).disks[&self.key].is_marked
    }

    /// All the disks have the same memory, so the caller's own mapping reaches every ring.
    pub fn mark_all(&self, memory: &Memory) -> Result<(), Error> {
        let mut log = lock(&self.log);
        if log.is_closed {
            return Err(Error::Reloading);
        }
        log.is_empty_until = 0;
        for disk in log.disks.values_mut().filter(|it| !it.is_marked) {
            // Or an idle disk that redialled would take the mark for another QEMU's.
            disk.memo.iter().for_each(|it| it.learn(Known::OwnsMarks));
            disk.rings.iter().try_for_each(|it| it.set_unsent(memory, true))?;
            disk.is_marked = true;
        }
        Ok(())
    }

    pub fn search_anew(&self) {
        lock(&self.log).is_empty_until = 0;
    }

    /// Searches a part of the log, and takes this disk's mark away once QEMU has read it all.
    pub fn unmark_if_read(&self, memory: &Memory) -> Result<(), Error> {
        let Log { disks, is_empty_until, .. } = &mut *lock(&self.log);
        let own = disks.get_mut(&self.key).expect("it has not left");
        if own.is_marked && memory.look_for_empty_log(is_empty_until) {
            own.rings.iter().try_for_each(|it| it.set_unsent(memory, false))?;
            own.is_marked = false;
        }
        Ok(())
    }

    /// For a disk that QEMU knows to be done with the log. Returns whether it may give up its mark.
    pub fn leave(self) -> bool {
        let mut log = lock(&self.log);
        log.disks.remove(&self.key);
        log.absent.is_empty()
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut log = lock(&self.log);
        let unmarked = log.disks.remove(&self.key).filter(|it| !it.is_marked);
        log.absent.extend(unmarked.map(|it| it.name));
    }
}
