//! etcd, as far as managers can tell: one linearizable map behind an unreliable connection.
//!
//! Invariant: only the nemesis makes it lose a committed transaction, or fork. A request or an answer may be lost, late or
//! repeated, so a manager cannot know what became of a transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_manager::etcd::{self, Entry, Request, Revision, Swap};

use super::{Input, MachineId, Pid, World};
use crate::dice::millis;
use crate::trace::trace;

/// A manager's process, and its life.
type Client = (Pid, u32);

#[derive(Default)]
pub struct Etcd {
    pub machine: MachineId,
    /// The chance for each request and answer to be lost, and to be late, and to be repeated.
    pub mischief: f64,
    pub contents: Contents,
    pub fork: Option<Fork>,
    watchers: BTreeMap<Pid, u32>,
    last_answer: BTreeMap<Pid, Time>,
}

/// A second etcd, which answers some managers in the place of the first.
pub struct Fork {
    pub contents: Contents,
    /// For each manager that can reach it, the share of its requests that do. One that reaches both
    /// etcds watches both, as it would if they were two sides of its list of members.
    pub shares: BTreeMap<Pid, f64>,
}

#[derive(Clone, Default)]
pub struct Contents {
    keys: BTreeMap<String, (Vec<u8>, Revision)>,
    changes: u64,
}

pub enum Event {
    Request(Client, Request),
    Answer(Client, etcd::Event),
}

impl Contents {
    /// All but the writers' records, so that neither map's versions give the exchange away.
    pub fn swap_keys(&mut self, other: &mut Self) {
        let is_exchanged = |key: &String, _: &mut _| !key.starts_with("holdfast/writers/");
        let ours: Vec<_> = self.keys.extract_if(.., is_exchanged).collect();
        self.keys.extend(other.keys.extract_if(.., is_exchanged));
        other.keys.extend(ours);
    }

    /// An empty etcd is at revision 1.
    pub fn revision(&self) -> Revision {
        self.changes + 1
    }

    fn holds(&self, swap: &Swap) -> bool {
        let modified = |key| self.keys.get(key).map_or(0, |(_, modified)| *modified);
        swap.guards.iter().all(|(key, revision)| modified(key) == *revision)
    }

    pub fn has(&self, requires: &[(String, Revision)]) -> bool {
        requires
            .iter()
            .all(|(key, at)| self.keys.get(key).is_some_and(|(_, modified)| modified >= at))
    }

    pub fn transact(&mut self, swaps: Vec<Swap>) -> Vec<etcd::Change> {
        let winners = swaps.into_iter().filter(|swap| self.holds(swap));
        let mut changes: Vec<_> = winners.flat_map(|swap| swap.writes).collect();
        changes.retain(|change| change.value.is_some() || self.keys.contains_key(&change.key));
        self.changes += u64::from(!changes.is_empty());
        let revision = self.revision();
        for change in &changes {
            let before = match &change.value {
                Some(value) => self.keys.insert(change.key.clone(), (value.clone(), revision)),
                None => self.keys.remove(&change.key),
            };
            assert!(before.is_none_or(|(_, at)| at < revision), "etcd refuses a key written twice");
        }
        changes
    }

    /// As another program that shares the etcd would.
    pub fn write_foreign_keys(&mut self, count: u64) {
        self.changes += count;
        self.keys.insert("other/key".to_owned(), (Vec::new(), self.revision()));
    }

    pub fn entries(&self) -> Vec<Entry> {
        let entry = |(key, (value, modified)): (&String, &(Vec<u8>, Revision))| Entry {
            key: key.clone(),
            value: value.clone(),
            modified: *modified,
        };
        self.keys.iter().map(entry).collect()
    }
}

impl Etcd {
    fn share_of_fork(&self, manager: Pid) -> f64 {
        self.fork.as_ref().and_then(|fork| fork.shares.get(&manager)).copied().unwrap_or(0.0)
    }

    fn side(&mut self, is_fork: bool) -> &mut Contents {
        self.fork.as_mut().filter(|_| is_fork).map_or(&mut self.contents, |fork| &mut fork.contents)
    }

    fn watchers_of(&self, is_fork: bool) -> Vec<Client> {
        let unreachable = if is_fork { 0.0 } else { 1.0 };
        let all = self.watchers.iter().map(|(&pid, &life)| (pid, life));
        all.filter(|&(pid, _)| self.share_of_fork(pid) != unreachable).collect()
    }
}

impl World<'_> {
    pub(super) fn ask_etcd(&mut self, pid: Pid, request: Request) {
        let client = (pid, self.processes[pid].life);
        let due = self.now + self.etcd_latency();
        self.convey(due, |is_repeat| {
            let mut request = request.clone();
            if let Request::Transact { swaps, .. } = &mut request {
                *swaps = etcd::attempt(swaps, is_repeat.into());
            }
            Event::Request(client, request)
        });
    }

    fn answer(&mut self, client: Client, event: etcd::Event) {
        let due = self.now + self.etcd_latency();
        let last = self.etcd.last_answer.entry(client.0).or_default();
        *last = due.max(*last);
        let due = *last;
        self.convey(due, |_| Event::Answer(client, event.clone()));
    }

    fn etcd_latency(&mut self) -> Duration {
        let most = self.scenario.physics.etcd;
        self.dice.span(most / 8, most / 2)
    }

    fn convey(&mut self, due: Time, event: impl Fn(bool) -> Event) {
        // Either may be the one that was sent first.
        let is_repeated = self.dice.chance(self.etcd.mischief);
        let is_first_late = is_repeated && self.events.is_multiple_of(2);
        if is_repeated {
            self.tally.add("etcd", "late-or-repeated", 1);
            let delay = self.dice.span(millis(1), millis(5000));
            self.after(delay, super::Event::Etcd(event(!is_first_late)));
        }
        if self.dice.chance(self.etcd.mischief) {
            self.tally.add("etcd", "lost", 1);
        } else {
            self.event_queue.push(due, super::Event::Etcd(event(is_first_late)));
        }
    }

    pub(super) fn handle_etcd(&mut self, event: Event) {
        match event {
            Event::Request(client, request) => self.serve(client, request),
            Event::Answer((pid, life), event) => {
                let process = &self.processes[pid];
                if process.life == life && self.reaches(self.etcd.machine, process.machine) {
                    self.give(pid, Input::Etcd(event));
                }
            }
        }
    }

    fn serve(&mut self, client: Client, request: Request) {
        let (Request::Load { id } | Request::Transact { id, .. }) = request;
        let machine = self.etcd.machine;
        if !self.reaches(self.processes[client.0].machine, machine) {
            if self.dice.chance(0.5) {
                self.answer(client, etcd::Event::Failed { id });
            }
            return;
        }
        let share = self.etcd.share_of_fork(client.0);
        let is_fork = share > 0.0 && self.dice.chance(share);
        let Request::Transact { requires, swaps, .. } = request else {
            let life = self.etcd.watchers.entry(client.0).or_default();
            *life = client.1.max(*life);
            let contents = self.etcd.side(is_fork);
            let (revision, entries) = (contents.revision(), contents.entries());
            return self.answer(client, etcd::Event::Snapshot { id, revision, entries });
        };
        let contents = self.etcd.side(is_fork);
        if !contents.has(&requires) {
            return self.answer(client, etcd::Event::Diverged { id });
        }
        let changes = contents.transact(swaps);
        let revision = contents.revision();
        if !changes.is_empty() {
            let keys = changes.iter().map(|change| &change.key);
            trace!(self, "etcd", "revision {revision}: {:?}", keys.collect::<Vec<_>>());
            for watcher in self.etcd.watchers_of(is_fork) {
                self.answer(watcher, etcd::Event::Changed { revision, changes: changes.clone() });
            }
        }
        if self.dice.chance(self.etcd.mischief) {
            self.tally.add("etcd", "applied-but-reported-failed", u64::from(!changes.is_empty()));
            self.answer(client, etcd::Event::Failed { id });
        } else {
            self.answer(client, etcd::Event::Done { id, revision });
        }
    }
}
