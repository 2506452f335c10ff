//! An etcd in memory. Invariant: it refuses what the real one would, with its default limits.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_manager::etcd::{Change, Entry, Event, Revision, Swap};
use holdfast_map::{MapVersion, WriterId};

const MAX_TXN_OPS: usize = 128;

#[derive(Clone, Default)]
pub struct Etcd {
    pub entries: BTreeMap<String, Entry>,
    /// The next swap that writes this key does nothing, as if it had been in a transaction that was lost.
    pub loses_once: Option<&'static str>,
    /// What each revision after the first changed.
    log: Vec<Vec<Change>>,
}

impl Etcd {
    pub fn revision(&self) -> Revision {
        self.log.len() as Revision + 1
    }

    /// Of the last change that a manager made.
    pub fn version(&self) -> MapVersion {
        let version = |entry: &Entry| {
            // The value begins with the format and the kind of record.
            let id = entry.key.starts_with("holdfast/writers/").then(|| &entry.value[2..10])?;
            let writer = WriterId(u64::from_le_bytes(id.try_into().unwrap()));
            Some(MapVersion { revision: entry.modified, writer })
        };
        self.entries.values().filter_map(version).max().unwrap()
    }

    pub fn snapshot(&self, id: u64) -> Event {
        let entries = self.entries.values().cloned().collect();
        Event::Snapshot { id, revision: self.revision(), entries }
    }

    pub fn change(&self, revision: Revision) -> Event {
        Event::Changed { revision, changes: self.log[revision as usize - 2].clone() }
    }

    pub fn has(&self, requires: &[(String, Revision)]) -> bool {
        requires.iter().all(|(key, at)| self.entries.get(key).is_some_and(|it| it.modified >= *at))
    }

    pub fn transact(&mut self, swaps: &[Swap]) {
        assert!(swaps.iter().all(|swap| swaps.len() + swap.writes.len() <= MAX_TXN_OPS));
        let keys: Vec<_> = swaps.iter().flat_map(|swap| &swap.writes).map(|w| &w.key).collect();
        assert_eq!(keys.len(), BTreeSet::from_iter(&keys).len(), "a key is written twice");

        let lost = self.loses_once.take_if(|lost| keys.iter().any(|key| key == lost));
        let swaps = swaps.iter().filter(|swap| swap.writes.iter().all(|it| Some(&*it.key) != lost));
        let modified = |key: &String| self.entries.get(key).map_or(0, |entry| entry.modified);
        let holds = |swap: &&Swap| swap.guards.iter().all(|(key, at)| modified(key) == *at);
        let changes: Vec<_> = swaps.filter(holds).flat_map(|s| s.writes.clone()).collect();
        let modified = self.revision() + 1;
        for Change { key, value } in changes.clone() {
            match value {
                Some(value) => self.entries.insert(key.clone(), Entry { key, value, modified }),
                None => self.entries.remove(&key),
            };
        }
        if !changes.is_empty() {
            self.log.push(changes);
        }
    }
}
