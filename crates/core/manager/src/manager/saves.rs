//! Getting intents saved on the drives, and then making them take effect.
//!
//! Invariant: an intent takes effect only once a quorum of groups have reported its very version
//! durable, and its entry is sent only once a quorum of drives has [noted](super::noting) that version.
//! So every map that can be confirmed follows every entry on the drives, only one side of a fork saves
//! any volume, and of two entries the higher version is truly the later.
//!
//! The manager whose task waits for an intent sees to it at once. Every manager looks for intents that
//! linger, so none depends on the manager that made it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_wire::catalog::{Saved, Subject};

use super::{Job, Manager, Task};
use crate::decide::quorum::Quorum;
use crate::etcd::Revision;
use crate::mirror::{Edit, Key, Locked, Parcel, SAVED_IN};

const SCAN_PERIOD: Duration = Duration::from_millis(200);
const RESEND_AFTER: Duration = Duration::from_millis(100);
/// Each round tries this many more groups than the last.
const GROUPS_ADDED_EACH_ROUND: usize = 2;
/// After these the intent gives way to others, until a scan finds it again.
const MOST_ROUNDS: usize = 8;
/// Of those that no task waits for. A rebuilt map begins with an intent for every volume.
const MOST_TAKEN_OVER: usize = 1024;
const MOST_BYTES_PER_ORDERS: usize = 2 << 20;
const REFRESHES_AT_ONCE: usize = 100;

#[derive(Default)]
pub struct Saves {
    under_way: BTreeMap<Subject, Save>,
    /// May name a save that has ended, or has been given another time.
    due: BTreeSet<(Time, Subject)>,
    /// Tasks that will plan again when the subject's intent has taken effect.
    waiting: BTreeMap<Subject, Vec<Task>>,
    pub tasks_held: usize,
    scan_at: Time,
    scans: usize,
    /// Records to save again, because a group that had them may have lost them.
    pub to_refresh: BTreeSet<Key>,
    /// Those that went with an accepted loss, and the map's revision then. A swap can fail, so each is planned
    /// again until a later version has been saved.
    pub owed: BTreeMap<Subject, (Key, Revision)>,
    /// Whether that has included the losses from before this manager's start.
    has_recalled_losses: bool,
}

struct Save {
    version: Revision,
    /// Known from the first round on, which waits until the version has been noted.
    quorum: Option<usize>,
    saved_in: BTreeSet<GroupId>,
    rounds: usize,
    /// Its first round is due, and waits only for the drives to note its version.
    is_held: bool,
    /// Since when half of the drives have, if that may be enough.
    half_noted_at: Option<Time>,
    due_at: Time,
}

impl Save {
    fn is_saved(&self) -> bool {
        self.quorum.is_some_and(|quorum| self.saved_in.len() >= quorum)
    }
}

/// Which must note the subject's intents. Two write quorums need not meet, so they will do only for
/// records that must be changed while half of the drives are dark. A rebuild of the map gathers the
/// revocations of both sides of a fork, and drives and gateways describe themselves again.
fn quorum_for(subject: Subject) -> Quorum {
    let names_voters =
        || [Key::Electorate, Key::Council].map(Key::subject).contains(&Some(subject));
    match matches!(subject, Subject::Volume(_)) || names_voters() {
        true => Quorum::Read,
        false => Quorum::Write,
    }
}

impl Manager {
    /// Sets the task aside until the lock is gone, or its time is up.
    pub(super) fn wait_for(&mut self, now: Time, task: Task, Locked(subject): Locked) {
        for subject in self.map.tied_to(subject).collect::<Vec<_>>() {
            self.take_on(subject, now);
        }
        self.saves.waiting.entry(subject).or_default().push(task);
        self.saves.tasks_held += 1;
    }

    /// Makes sure that the intent's first round is no later than `at`.
    fn take_on(&mut self, subject: Subject, at: Time) {
        let Some(version) = self.map.intent_version(subject) else { return };
        let known = self.saves.under_way.get_mut(&subject).filter(|it| it.version == version);
        match known {
            Some(save) if save.rounds > 0 || save.due_at <= at => return,
            Some(save) => save.due_at = at,
            None => {
                let saved_in = BTreeSet::new();
                let save = Save {
                    version,
                    quorum: None,
                    saved_in,
                    rounds: 0,
                    is_held: false,
                    half_noted_at: None,
                    due_at: at,
                };
                self.saves.under_way.insert(subject, save);
            }
        }
        self.saves.due.insert((at, subject));
    }

    pub(super) fn handle_saved(&mut self, now: Time, Saved { group, subject, version, .. }: Saved) {
        let subject = match subject {
            Subject::Volume(body) => Subject::Volume(self.map.owner_of(body)),
            other => other,
        };
        let save = self.saves.under_way.get_mut(&subject).filter(|it| it.version == version);
        let Some(save) = save.filter(|save| !save.is_saved()) else { return };
        save.saved_in.insert(group);
        if self.is_saved(subject) {
            self.begin(now, Job::Fulfil(subject));
        }
    }

    fn is_saved(&self, subject: Subject) -> bool {
        self.map.tied_to(subject).all(|it| {
            let save = self.saves.under_way.get(&it);
            save.is_some_and(|save| {
                save.is_saved() && Some(save.version) == self.map.intent_version(it)
            })
        })
    }

    pub(super) fn plan_fulfilment(&self, subject: Subject) -> Option<Edit> {
        self.is_saved(subject).then(|| self.map.fulfil(subject))
    }

    pub(super) fn handle_intent_ended(&mut self, now: Time, subject: Subject) {
        let version = self.map.intent_version(subject);
        if self.saves.under_way.get(&subject).is_some_and(|it| Some(it.version) != version) {
            self.saves.under_way.remove(&subject);
        }
        for task in self.saves.waiting.remove(&subject).unwrap_or_default() {
            self.saves.tasks_held -= 1;
            self.step(now, task);
        }
    }

    pub(super) fn advance_saves(&mut self, now: Time) {
        if now >= self.saves.scan_at {
            self.saves.scan_at = now + SCAN_PERIOD;
            self.review_waiting(now);
            self.take_over(now);
        }
        while let Some(&(at, subject)) = self.saves.due.first().filter(|&&(at, _)| at <= now) {
            self.saves.due.pop_first();
            if self.saves.under_way.get(&subject).is_some_and(|save| save.due_at == at) {
                self.next_round(now, subject);
            }
        }
        if self.advance_noting(now) {
            let is_ready = |subject, save: &Save| {
                save.is_held && self.noting.has(save.version, quorum_for(subject))
            };
            let ready = self.saves.under_way.iter().filter(|&(&subject, it)| is_ready(subject, it));
            for subject in Vec::from_iter(ready.map(|(&subject, _)| subject)) {
                self.next_round(now, subject);
            }
        }
    }

    pub(super) fn saves_wake_at(&self) -> Option<Time> {
        let is_busy = self.saves.tasks_held > 0 || !self.map.intents.is_empty();
        let due = self.saves.due.first().map(|&(at, _)| at);
        due.into_iter().chain(is_busy.then_some(self.saves.scan_at)).min()
    }

    fn review_waiting(&mut self, now: Time) {
        self.saves.tasks_held = 0;
        for (subject, tasks) in std::mem::take(&mut self.saves.waiting) {
            for task in tasks {
                if !self.session.has_map() || !self.map.intents.contains_key(&subject) {
                    self.step(now, task);
                } else if now < task.deadline {
                    self.wait_for(now, task, Locked(subject));
                } else {
                    self.abandon_unsaved(now, task.job);
                }
            }
        }
    }

    /// Managers begin at different places, so that they share a long list between them.
    fn take_over(&mut self, now: Time) {
        self.saves.scans += 1;
        let start = (self.entropy as u32 as usize + self.saves.scans * MOST_TAKEN_OVER)
            % self.map.intents.len().max(1);
        let subjects = self.map.intents.keys();
        let subjects = subjects.clone().skip(start).chain(subjects.take(start));
        let room = MOST_TAKEN_OVER.saturating_sub(self.saves.under_way.len());
        let new = subjects.filter(|it| !self.saves.under_way.contains_key(it)).take(room);
        for subject in new.flat_map(|&it| self.map.tied_to(it)).collect::<Vec<_>>() {
            self.take_on(subject, now + RESEND_AFTER);
        }
    }

    fn next_round(&mut self, now: Time, subject: Subject) {
        let Some(mut save) = self.saves.under_way.remove(&subject) else { return };
        let is_wanted = self.session.has_map() && save.rounds < MOST_ROUNDS;
        if !is_wanted || self.map.intent_version(subject) != Some(save.version) {
            return;
        }
        if Key::Electorate.subject() == Some(subject) {
            let is_half_noted = self.seek_note_of(save.version, Quorum::Write);
            let since = || save.half_noted_at.unwrap_or_else(|| self.testimonies.call_for(now));
            save.half_noted_at = is_half_noted.then(since);
        }
        self.seek_note_of(save.version, quorum_for(subject));
        save.is_held = !self.may_send(subject, &save);
        if !save.is_held
            && let Some(parcel) = self.map.parcel(subject)
        {
            save.quorum = Some(parcel.quorum);
            if !save.is_saved() {
                self.send_parcel(now, parcel, &save);
            }
            save.rounds += 1;
            if let Subject::Volume(volume) = subject {
                self.post_if_deleted(now, volume, &save);
            }
        }
        save.due_at = now + RESEND_AFTER;
        self.saves.due.insert((save.due_at, subject));
        self.saves.under_way.insert(subject, save);
        if self.is_saved(subject) {
            self.begin(now, Job::Fulfil(subject));
        }
    }

    /// Full groups may be unable to save a delete until it has made room.
    fn post_if_deleted(&mut self, now: Time, volume: VolumeId, save: &Save) {
        if self.map.posted_deletes.volumes.contains(&volume) {
            self.seek_note_of(self.map.modified(Key::PostedDeletes), Quorum::Read);
        } else if save.rounds == MOST_ROUNDS && self.map.post_delete(volume).is_some() {
            self.begin(now, Job::PostDelete(volume));
        }
    }

    /// Half of the drives may change the electorate, so as to become a majority. The other half could be
    /// doing the same under a fork, but only one side can have most of the managers too.
    fn may_send(&self, subject: Subject, save: &Save) -> bool {
        self.noting.has(save.version, quorum_for(subject))
            || (save.half_noted_at.filter(|_| self.knows_the_managers()))
                .is_some_and(|at| self.do_most_managers_follow(save.version, at))
    }

    /// To the same first few groups each time if they serve, so that old versions are replaced.
    fn send_parcel(&mut self, now: Time, Parcel { entry, groups, .. }: Parcel, save: &Save) {
        assert!(
            self.noting.has(entry.version, Quorum::Write) && self.may_send(entry.subject, save),
            "a map without this entry could be confirmed"
        );
        let view = self.view(now);
        let all = groups.iter().filter_map(|id| self.map.groups.get(id));
        let (serving, others) =
            (all.clone().filter(|it| view.is_serving(it)), all.filter(|it| !view.is_serving(it)));
        let count = SAVED_IN + save.rounds * GROUPS_ADDED_EACH_ROUND;
        let groups = Vec::from_iter(serving.chain(others).take(count));
        for group in groups.into_iter().filter(|group| !save.saved_in.contains(&group.id)) {
            let Some(primary) = self.map.drives.get(&group.primary) else { continue };
            let orders = self.orders.entry(primary.shard).or_default();
            if orders.entry_bytes < MOST_BYTES_PER_ORDERS {
                orders.entry_bytes += entry.bytes.len();
                orders.entries.push((group.id, entry.clone()));
            }
        }
    }

    pub(super) fn owe_the_records_of(&mut self, groups: &[GroupId]) {
        let (keys, revision) = (self.map.saved_in(groups).into_iter(), self.map.revision);
        self.saves.owed.extend(keys.filter_map(|key| Some((key.subject()?, (key, revision)))));
    }

    pub(super) fn plan_refreshes(&mut self) -> Vec<Edit> {
        // The map does not say whether earlier managers finished saving those records.
        if !std::mem::replace(&mut self.saves.has_recalled_losses, true) {
            let restarted = self.map.groups.values().filter(|group| group.history_from > 1);
            self.owe_the_records_of(&Vec::from_iter(restarted.map(|group| group.id)));
        }
        let Saves { to_refresh, owed, .. } = &mut self.saves;
        if to_refresh.is_empty() {
            owed.retain(|it, (key, _)| self.map.has(*key) || self.map.intents.contains_key(it));
            let is_idle = |it: &(&Subject, _)| !self.map.intents.contains_key(it.0);
            to_refresh.extend(owed.iter().filter(is_idle).map(|(_, &(key, _))| key));
        }
        let keys = std::iter::from_fn(|| self.saves.to_refresh.pop_first()).take(REFRESHES_AT_ONCE);
        keys.filter_map(|key| self.map.save_again(key)).collect()
    }
}
