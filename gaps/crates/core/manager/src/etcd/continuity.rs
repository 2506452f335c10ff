//! Makes sure that the etcd which answers today has the map that answered yesterday.
//!
//! Invariant: a transaction changes nothing in an etcd that lacks the mirror's last changes. And once
//! this manager has acted on a version, or has been shown one, it accepts no map without it. Each
//! attempt at a transaction has a version of its own, and at most one of them lands in any etcd.

use holdfast_map::{MapVersion, WriterId};

use super::{Change, Entry, Revision, Swap};
use crate::mirror::{Key, LastChanges, Mirror, Record, Refusal, shuffle};

/// One would do for an old etcd. Several also expose a mirror that two forks have both fed.
const VERSIONS_REQUIRED: usize = 4;
/// Only these are used again, so that no transaction both uses a writer and forgets it.
const RECENT_WRITERS: usize = 64;

pub struct Continuity {
    /// It starts at random, so no two managers' writers ever meet.
    last_writer: WriterId,
    /// Those whose last transaction the mirror has seen land. Any other is never used again.
    idle_writers: Vec<WriterId>,
    /// The newest version that this manager has served.
    acted_on: Option<MapVersion>,
}

impl Continuity {
    pub fn new(entropy: u64) -> Self {
        Self {
            last_writer: WriterId(shuffle(entropy, 0)),
            idle_writers: Vec::new(),
            acted_on: None,
        }
    }

    pub fn acted_on(&self) -> Option<MapVersion> {
        self.acted_on
    }

    pub fn act_on(&mut self, mirror: &Mirror) {
        self.acted_on = mirror.version().or(self.acted_on);
    }

    /// Adds a writer's record to a transaction, and makes all of it depend on that writer's last
    /// change, and on its spare being unused. So of its [`attempt`]s only one does anything.
    pub fn sign(&mut self, mirror: &Mirror, swaps: &mut Vec<Swap>) -> WriterId {
        let is_recent = |writer| {
            mirror
                .versions
                .newest_first()
                .take(RECENT_WRITERS)
                .any(|it| it.writer.without_count() == writer)
        };
        self.idle_writers.retain(|&writer| is_recent(writer));
        let writer = self.idle_writers.pop().unwrap_or_else(|| {
            self.last_writer.0 = self.last_writer.0.wrapping_add(1);
            WriterId::drawn(self.last_writer.0)
        });
        let (before, counted) = mirror
            .versions
            .of(writer)
            .map_or((0, writer), |it| (it.revision, it.writer.counting_one_more()));
        let (key, last) = (Key::Writer(writer).to_string(), in_etcd(mirror, before));
        let guards = [(key, last), (Key::of_writer(writer.spare(0)).to_string(), 0)];
        let writes = Record::Writer(counted, before).entries(mirror.active_release());
        swaps.push(Swap { guards: Vec::new(), writes });
        swaps.iter_mut().for_each(|swap| swap.guards.extend(guards.clone()));
        counted
    }

    /// The transaction that `sign` gave this for has ended. Unless the mirror has its first attempt,
    /// that may have landed in another etcd, and the writer's next change would seem to follow it.
    pub fn reuse(&mut self, mirror: &Mirror, counted: WriterId) {
        if mirror.versions.of(counted).is_some_and(|last| last.writer == counted) {
            self.idle_writers.push(counted.without_count());
        }
    }

    /// Takes what a load has read. The mirror is updated if that is plainly a later state of the same
    /// etcd, and is otherwise replaced. Says whether it was replaced.
    ///
    /// `floor` is a revision that etcd had reached before the load was sent.
    pub fn load(
        &mut self,
        mirror: &mut Mirror,
        (floor, refusal): (Revision, Option<&Refusal>),
        (revision, mut entries): (Revision, Vec<Entry>),
    ) -> Result<bool, Refusal> {
        let base = revision_base(&entries);
        entries.iter_mut().for_each(|entry| entry.modified += base);
        let revision = revision + base;
        if refusal.is_none() && base == mirror.revision_base {
            // An earlier watch may have overtaken the load.
            if (floor..mirror.revision).contains(&revision) {
                return Ok(false);
            }
            if revision >= floor && has_last_changes_of(mirror, &entries) {
                return mirror.reload(revision, &entries).map(|()| false);
            }
        }
        let mut found = Mirror::default();
        found.reload(revision, &entries)?;
        // A rebuild leaves out a group of which no drive holds anything. Whoever still knows of one will
        // say so again.
        let is_rebuilt = found.revision_base > mirror.revision;
        let is_answered = |it: &&Refusal| {
            is_rebuilt && matches!(it, Refusal::Config { group, .. } if found.config(*group) == 0)
        };
        self.check(&found, refusal.filter(|it| !is_answered(it)))?;
        *mirror = found;
        self.idle_writers.clear();
        Ok(true)
    }

    fn check(&self, found: &Mirror, refusal: Option<&Refusal>) -> Result<(), Refusal> {
        match refusal {
            Some(old @ Refusal::OldMap { seen, .. }) if !found.versions.contains(*seen) => {
                return Err(old.clone());
            }
            Some(&Refusal::Config { group, seen, .. }) if found.config(group) < seen => {
                return Err(Refusal::Config { group, seen, found: found.config(group) });
            }
            _ => {}
        }
        let lost = self.acted_on.filter(|&seen| !found.versions.contains(seen));
        lost.map_or(Ok(()), |seen| Err(Refusal::OldMap { seen, by: "this manager".to_owned() }))
    }
}

/// What to send when a transaction is tried for the `number`th time, counting from 0.
///
/// The very same swaps could land in two etcds, as before and after a restore. Those would then share
/// a version, although other managers' changes had come before it in only one of them.
pub fn attempt(swaps: &[Swap], number: u16) -> Vec<Swap> {
    let mut swaps = swaps.to_vec();
    if let Some(Swap { writes, .. }) = swaps.last_mut().filter(|_| number > 0)
        && let [Change { key, value: Some(value) }] = &writes[..]
        && let Some(Record::Writer(writer, _)) =
            Key::parse(key).and_then(|it| Record::decode(it, value))
        && let Some(release) = Record::release_of(value)
    {
        *writes = Record::Writer(writer.spare(number), 0).entries(release);
    }
    swaps
}

/// What every transaction requires of the etcd that gets it.
pub fn requirements(mirror: &Mirror) -> Vec<(String, Revision)> {
    let last = mirror.versions.newest_first().take(VERSIONS_REQUIRED);
    last.map(|it| (Key::of_writer(it.writer).to_string(), in_etcd(mirror, it.revision))).collect()
}

/// As etcd itself counts. 0, which stands for an absent key, stays 0.
pub fn in_etcd(mirror: &Mirror, revision: Revision) -> Revision {
    revision.saturating_sub(mirror.revision_base)
}

fn has_last_changes_of(mirror: &Mirror, entries: &[Entry]) -> bool {
    mirror.versions.newest_first().take(VERSIONS_REQUIRED).all(|version| {
        let key = Key::of_writer(version.writer);
        let text = key.to_string();
        let Some(entry) = entries.iter().find(|it| it.key == text) else { return false };
        let Some(Record::Writer(writer, before)) = Record::decode(key, &entry.value) else {
            return false;
        };
        LastChanges { last: MapVersion { revision: entry.modified, writer }, before }
            .include(version)
    })
}

/// One that cannot be read counts as none here, and is refused when the mirror reads it.
pub fn revision_base(entries: &[Entry]) -> Revision {
    let key = Key::RevisionBase.to_string();
    let entry = entries.iter().find(|entry| entry.key == key);
    match entry.and_then(|entry| Record::decode(Key::RevisionBase, &entry.value)) {
        Some(Record::RevisionBase(base)) => base,
        _ => 0,
    }
}
