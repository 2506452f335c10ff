//! etcd as one queue of transactions. Invariant: it loses nothing that it has committed, and
//! answers each manager in order.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_manager::etcd::{self, Request};

use super::world::{Event, World};
use crate::dice::{micros, millis};
use crate::world::{Contents, Input, Pid};

/// These two are assumptions. docs/scale.md has what a real etcd takes.
const COMMIT: Duration = millis(2);
const PER_SWAP: Duration = micros(50);

#[derive(Default)]
pub struct Etcd {
    contents: Contents,
    busy_until: Time,
    /// Managers, each with its life.
    watchers: Vec<(Pid, u32)>,
}

impl World {
    pub(super) fn ask_etcd(&mut self, pid: Pid, request: Request) {
        let swaps = if let Request::Transact { swaps, .. } = &request { swaps.len() } else { 0 };
        self.etcd.busy_until = self.etcd.busy_until.max(self.now) + PER_SWAP * swaps as u32;
        let life = self.processes[pid].life();
        self.event_queue.push(self.etcd.busy_until + COMMIT, Event::Etcd((pid, life), request));
    }

    pub(super) fn serve_etcd(&mut self, client: (Pid, u32), request: Request) {
        let (id, swaps) = match request {
            Request::Transact { id, swaps, .. } => (id, swaps),
            Request::Load { id } => {
                if !self.etcd.watchers.contains(&client) {
                    self.etcd.watchers.push(client);
                }
                let (revision, entries) =
                    (self.etcd.contents.revision(), self.etcd.contents.entries());
                let bytes = entries.iter().map(|it| it.key.len() + it.value.len());
                self.costs.etcd_loaded_bytes += bytes.sum::<usize>() as u64;
                return self.answer(client, etcd::Event::Snapshot { id, revision, entries });
            }
        };
        let changes = self.etcd.contents.transact(swaps);
        let revision = self.etcd.contents.revision();
        if !changes.is_empty() {
            let bytes =
                changes.iter().map(|it| it.key.len() + it.value.as_ref().map_or(0, Vec::len));
            self.costs.etcd_written_bytes += bytes.sum::<usize>() as u64;
            self.costs.etcd_transactions += 1;
            self.costs.group_changes +=
                changes.iter().filter(|it| it.key.starts_with("holdfast/groups/")).count();
            for watcher in self.etcd.watchers.clone() {
                self.answer(watcher, etcd::Event::Changed { revision, changes: changes.clone() });
            }
        }
        self.answer(client, etcd::Event::Done { id, revision });
    }

    fn answer(&mut self, (pid, life): (Pid, u32), event: etcd::Event) {
        if self.processes[pid].life() == life {
            self.give(pid, Input::Etcd(event));
        }
    }
}
