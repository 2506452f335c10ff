//! An etcd in memory. Invariant: it answers at once, and refuses what is too large for a real one.

use std::collections::BTreeMap;

use holdfast_block::Time;
use holdfast_manager::Manager;
use holdfast_manager::etcd::{Change, Entry, Event, Request, Revision, Swap};

const LARGEST_REQUEST_BYTES: usize = 3 << 19;

#[derive(Default)]
pub struct Etcd {
    pub entries: BTreeMap<String, Entry>,
    pub revision: Revision,
}

impl Etcd {
    /// Says whether the manager had asked anything.
    pub fn serve(&mut self, now: Time, manager: &mut Manager) -> bool {
        let Some(request) = manager.poll_etcd() else { return false };
        let answer = match request {
            Request::Load { id } => {
                let entries = self.entries.values().cloned().collect();
                Event::Snapshot { id, revision: self.revision, entries }
            }
            Request::Transact { id, swaps, .. } if size_of_all(&swaps) > LARGEST_REQUEST_BYTES => {
                Event::Failed { id }
            }
            Request::Transact { id, mut swaps, .. } => {
                let modified = |key| self.entries.get(key).map_or(0, |entry| entry.modified);
                let holds: Vec<_> = (swaps.iter())
                    .map(|swap| swap.guards.iter().all(|(key, at)| modified(key) == *at))
                    .collect();
                let held = swaps.drain(..).zip(holds).filter(|(_, holds)| *holds);
                let changes: Vec<_> = held.flat_map(|(swap, _)| swap.writes).collect();
                if !changes.is_empty() {
                    self.apply(changes.clone());
                    manager.handle_etcd(now, Event::Changed { revision: self.revision, changes });
                }
                Event::Done { id, revision: self.revision }
            }
        };
        manager.handle_etcd(now, answer);
        true
    }

    pub fn apply(&mut self, changes: Vec<Change>) {
        self.revision += 1;
        for Change { key, value } in changes {
            let modified = self.revision;
            match value {
                Some(value) => self.entries.insert(key.clone(), Entry { key, value, modified }),
                None => self.entries.remove(&key),
            };
        }
    }
}

fn size_of_all(swaps: &[Swap]) -> usize {
    swaps.iter().flat_map(|swap| &swap.writes).flat_map(|it| &it.value).map(Vec::len).sum()
}
