//! One manager's conversation with etcd: it feeds the mirror, and batches tasks' edits.
//!
//! Invariant: a task comes back as current only once the mirror has reached the revision of a
//! transaction that was sent after the task was handed in. At most one edit of a key is under way,
//! and none is sent until the map has been confirmed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{MapVersion, WriterId};
use rustc_hash::FxHashMap;

use super::continuity::{self, Continuity};
use super::{Change, Entry, Event, Request, Revision, Swap};
use crate::Config;
use crate::mirror::{Edit, Key, Mirror, Refusal};

const MAX_FLIGHTS: usize = 8;
/// No other edit takes these.
const FLIGHTS_FOR_FAILOVERS: usize = 2;
/// While so many transactions are under way, other edits gather for the next, though only for so long.
const BUSY_FLIGHTS: usize = 2;
const LONGEST_GATHERING: Duration = Duration::from_millis(20);
/// The operations in one swap that `swaps_per_transaction` leaves room for.
const USUAL_WIDEST: usize = 8;
/// A third of the largest request that etcd takes by default.
const BATCH_BYTES: usize = 512 << 10;
/// Doubles while answers come too late, so that a slow etcd is still of use.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);
const LAST_TIMEOUT: Duration = Duration::from_secs(6);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(25);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// The writer's own swap, and the two guards that it adds to each of the others.
const WRITERS_OPERATIONS: usize = 3;
/// After this long without an answer, others may have changed the map and etcd may have lost that
/// again. So the map must be confirmed anew, by the other managers or by the drives.
const OUT_OF_TOUCH: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// A group cannot serve meanwhile. It waits behind nothing else, and shares a transaction with nothing else.
    Failover,
    /// Guests or operators are waiting.
    Urgent,
    /// It waits for the transactions that are under way, so that more edits share the next.
    Background,
}

pub struct Session<T> {
    swaps_per_transaction: usize,
    probe_period: Duration,
    next_id: u64,
    requests: VecDeque<Request>,

    loaded: bool,
    /// The drives, or an operator, have vouched for the map.
    confirmed: bool,
    /// They vouched for a map with groups. One without has no drive that could vouch for it, so its
    /// confirmation says nothing of any that has them.
    had_groups: bool,
    /// From when the mirror was last known to be current, until etcd answered again. It is set only
    /// if nothing but that silence has ended the confirmation of a map with groups.
    silence: Option<Range<Time>>,
    continuity: Continuity,
    refusal: Option<Refusal>,
    load: Option<Load>,
    /// When to load again: the first time, after a refusal, or if the watch is behind till then.
    load_at: Option<Time>,
    /// For a load's next sign of progress.
    load_timeout: Duration,
    /// A watch that is behind is given this much longer, since it may well be the quicker way.
    last_load_took: Duration,
    highest_revision: Revision,

    failovers: VecDeque<(T, Edit)>,
    urgent: VecDeque<(T, Edit)>,
    background: VecDeque<(T, Edit)>,
    /// The keys being edited, each with the tasks that wait their turn.
    busy: FxHashMap<Key, Vec<T>>,
    flights: BTreeMap<u64, Flight<T>>,
    returned: VecDeque<(T, bool)>,
    held: usize,
    timeout: Duration,
    send_at: Time,
    probe_at: Time,
    answered_at: Option<Time>,
    /// When the last transaction that found the mirror's changes in etcd was sent.
    current_as_of: Option<Time>,
}

struct Load {
    id: u64,
    sent_at: Time,
    /// How much it has read, once it has begun to.
    bytes: Option<usize>,
    /// etcd was at least here before the load was sent.
    floor: Revision,
}

/// The size of a transaction that is being filled.
#[derive(Default)]
struct Batch {
    is_failover: bool,
    swaps: usize,
    widest: usize,
    bytes: usize,
}

struct Flight<T> {
    tasks: Vec<T>,
    keys: Vec<Key>,
    writer: Option<WriterId>,
    floor: Revision,
    sent_at: Time,
    done: Option<Revision>,
}

impl<T> Session<T> {
    pub fn new(now: Time, config: &Config, entropy: u64) -> Self {
        Self {
            swaps_per_transaction: config.swaps_per_transaction.max(1),
            probe_period: config.probe_period,
            next_id: entropy >> 1,
            requests: VecDeque::new(),
            loaded: false,
            confirmed: false,
            had_groups: false,
            silence: None,
            continuity: Continuity::new(entropy),
            refusal: None,
            load: None,
            load_at: Some(now),
            load_timeout: FIRST_TIMEOUT,
            last_load_took: Duration::ZERO,
            highest_revision: 0,
            failovers: VecDeque::new(),
            urgent: VecDeque::new(),
            background: VecDeque::new(),
            busy: FxHashMap::default(),
            flights: BTreeMap::new(),
            returned: VecDeque::new(),
            held: 0,
            timeout: FIRST_TIMEOUT,
            send_at: now,
            probe_at: now,
            answered_at: None,
            current_as_of: None,
        }
    }

    /// Whether the mirror is a map that etcd has held, however long ago, and is not refused.
    pub fn is_following(&self) -> bool {
        self.loaded && self.refusal.is_none()
    }

    /// Likewise, and it has been confirmed. Nobody may be told anything from any other map.
    pub fn has_map(&self) -> bool {
        self.is_following() && self.confirmed
    }

    /// Whether an edit is likely to go through now.
    pub fn is_usable(&self, now: Time) -> bool {
        self.confirmed && self.is_answering(now)
    }

    /// Whether only a confirmation is lacking for that.
    pub fn awaits_confirmation(&self, now: Time) -> bool {
        !self.confirmed && self.is_answering(now)
    }

    /// Whether etcd has been asked since then, and had all that the mirror has.
    pub fn has_checked_since(&self, time: Time) -> bool {
        self.current_as_of >= Some(time)
    }

    fn is_answering(&self, now: Time) -> bool {
        self.is_following() && self.answered_within(now, self.probe_period * 5 / 2)
    }

    fn answered_within(&self, now: Time, span: Duration) -> bool {
        self.answered_at.is_some_and(|at| now - at < span)
    }

    pub fn confirm(&mut self, mirror: &Mirror) {
        assert!(self.is_following(), "only a map that is loaded and not refused can be confirmed");
        (self.confirmed, self.had_groups) = (true, !mirror.groups.is_empty());
        self.continuity.act_on(mirror);
    }

    pub fn acted_on(&self) -> Option<MapVersion> {
        self.continuity.acted_on()
    }

    pub fn silence(&self) -> Option<&Range<Time>> {
        self.silence.as_ref()
    }

    pub fn forget_silence(&mut self) {
        self.silence = None;
    }

    fn end_silence(&mut self, now: Time) {
        let since = match self.confirmed {
            true => self.current_as_of.filter(|_| self.had_groups),
            false => self.silence.as_ref().map(|earlier| earlier.start),
        };
        (self.confirmed, self.silence) = (false, since.map(|since| since..now));
    }

    /// How much of the map a load that is under way has read.
    pub fn loaded_bytes(&self) -> Option<usize> {
        self.load.as_ref()?.bytes
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref()
    }

    /// Stops all edits until etcd shows a map that answers the refusal.
    pub fn refuse(&mut self, now: Time, refusal: Refusal) {
        // Evidence of an old map is kept, whatever else is wrong with etcd later.
        if refusal.is_of_an_old_map()
            || !self.refusal.as_ref().is_some_and(Refusal::is_of_an_old_map)
        {
            self.refusal = Some(refusal);
        }
        self.load = None;
        self.load_at = Some(now + PAUSE_AFTER_REFUSAL);
    }

    pub fn tasks_held(&self) -> usize {
        self.held
    }

    /// If another edit has one of the keys, this one is dropped, and the task comes back to plan
    /// again when that one has ended.
    pub fn submit(&mut self, task: T, edit: Edit, priority: Priority) {
        self.held += 1;
        let contended = edit.keys().find(|key| self.busy.contains_key(key));
        if let Some(key) = contended {
            return self.busy.entry(key).or_default().push(task);
        }
        self.busy.extend(kept_busy_by(&edit).map(|key| (key, Vec::new())));
        match priority {
            Priority::Failover => self.failovers.push_back((task, edit)),
            Priority::Urgent => self.urgent.push_back((task, edit)),
            Priority::Background => self.background.push_back((task, edit)),
        }
    }

    /// A task to step again, and whether the mirror is now current for it.
    pub fn poll_task(&mut self) -> Option<(T, bool)> {
        self.returned.pop_front().inspect(|_| self.held -= 1)
    }

    pub fn poll_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    pub fn handle(&mut self, now: Time, mirror: &mut Mirror, event: Event) {
        match event {
            Event::Loading { id, bytes } => {
                if let Some(load) = self.load.as_mut().filter(|load| load.id == id) {
                    load.bytes = Some(bytes);
                    // The more that starting again would throw away, the longer it may pause.
                    self.load_at = Some(now + self.load_timeout.max(now - load.sent_at));
                }
            }
            Event::Snapshot { id, revision, entries } => {
                let Some(load) = self.load.take_if(|load| load.id == id) else { return };
                self.last_load_took = load.bytes.map_or(Duration::ZERO, |_| now - load.sent_at);
                match self.take_snapshot(mirror, load.floor, revision, entries) {
                    Ok(()) => self.watch_progressed(now, mirror),
                    Err(refusal) => self.refuse(now, refusal),
                }
            }
            Event::Changed { revision, changes } => {
                let base = mirror.revision_base;
                if self.is_following() && revision + base == mirror.revision + 1 {
                    match mirror.apply(&changes) {
                        Ok(()) if mirror.revision_base == base => {
                            self.watch_progressed(now, mirror)
                        }
                        Ok(()) => self.refuse(now, Refusal::Replaced),
                        Err(refusal) => self.refuse(now, refusal),
                    }
                }
            }
            Event::Diverged { id } => {
                if self.flights.contains_key(&id) && self.is_following() {
                    self.start_again(now);
                }
            }
            Event::Done { id, revision } => {
                let revision = revision + mirror.revision_base;
                let is_following = self.is_following();
                let Some(flight) = self.flights.get_mut(&id).filter(|_| is_following) else {
                    return;
                };
                if revision < flight.floor {
                    return self.start_again(now);
                }
                flight.done = Some(revision);
                self.highest_revision = self.highest_revision.max(revision);
                if revision > mirror.revision {
                    self.load_at.get_or_insert(now + self.timeout + self.last_load_took);
                }
            }
            Event::Failed { id } => {
                if self.load.take_if(|load| load.id == id).is_some() {
                    self.load_at = Some(now + self.probe_period);
                } else if let Some(flight) = self.flights.remove(&id) {
                    self.send_at = now + PAUSE_AFTER_FAILURE;
                    self.hand_back(flight.tasks, flight.keys, false);
                }
            }
        }
    }

    /// Another etcd is answering. What it holds decides whether that is harmless.
    fn start_again(&mut self, now: Time) {
        self.refuse(now, Refusal::Replaced);
        self.load_at = Some(now);
    }

    fn take_snapshot(
        &mut self,
        mirror: &mut Mirror,
        floor: Revision,
        revision: Revision,
        entries: Vec<Entry>,
    ) -> Result<(), Refusal> {
        let known = (floor, self.refusal.as_ref());
        let is_replaced = self.continuity.load(mirror, known, (revision, entries))?;
        if is_replaced || !self.loaded {
            // Reports will show who lacks anything, which is cheaper than telling everyone all.
            mirror.take_news();
            (self.confirmed, self.answered_at, self.highest_revision) = (false, None, 0);
            self.silence = None;
            // Their answers may be another etcd's.
            for flight in std::mem::take(&mut self.flights).into_values() {
                self.hand_back(flight.tasks, flight.keys, false);
            }
        }
        (self.loaded, self.refusal, self.load_timeout) = (true, None, FIRST_TIMEOUT);
        Ok(())
    }

    fn watch_progressed(&mut self, now: Time, mirror: &Mirror) {
        self.confirmed &= self.had_groups || mirror.groups.is_empty();
        if self.confirmed {
            self.continuity.act_on(mirror);
        }
        self.highest_revision = self.highest_revision.max(mirror.revision);
        if self.load.is_none() {
            let is_behind = mirror.revision < self.highest_revision;
            self.load_at = is_behind.then_some(now + self.timeout + self.last_load_took);
        }
    }

    /// Hands back the tasks whose transactions have ended, one way or another.
    pub fn settle(&mut self, now: Time, mirror: &Mirror) {
        let reached =
            |flight: &Flight<T>| flight.done.is_some_and(|revision| revision <= mirror.revision);
        let timeout = self.timeout;
        let ended: Vec<_> = (self.flights)
            .extract_if(.., |_, flight| reached(flight) || now - flight.sent_at >= timeout)
            .map(|(_, flight)| flight)
            .collect();
        for flight in ended {
            let current = reached(&flight) && self.is_following();
            if current {
                if !self.answered_within(now, OUT_OF_TOUCH) {
                    self.end_silence(now);
                }
                flight.writer.into_iter().for_each(|writer| self.continuity.reuse(mirror, writer));
                self.answered_at = Some(now);
                self.current_as_of = self.current_as_of.max(Some(flight.sent_at));
                self.timeout = ((now - flight.sent_at) * 2).clamp(FIRST_TIMEOUT, timeout);
            } else {
                self.timeout = (timeout * 3 / 2).min(LAST_TIMEOUT);
            }
            self.hand_back(flight.tasks, flight.keys, current);
        }
        if !self.is_following() {
            while let Some((task, edit)) = self.next_queued() {
                self.hand_back(vec![task], kept_busy_by(&edit).collect(), false);
            }
        }
    }

    fn hand_back(&mut self, tasks: Vec<T>, keys: Vec<Key>, current: bool) {
        self.returned.extend(tasks.into_iter().map(|task| (task, current)));
        for key in keys {
            let waiting = self.busy.remove(&key).unwrap_or_default();
            self.returned.extend(waiting.into_iter().map(|task| (task, false)));
        }
    }

    fn next_queued(&mut self) -> Option<(T, Edit)> {
        [&mut self.failovers, &mut self.urgent, &mut self.background]
            .into_iter()
            .find_map(VecDeque::pop_front)
    }

    /// The next edit, if one transaction has room for it beside those in `batch`.
    fn next_queued_for(&mut self, batch: &mut Batch) -> Option<(T, Edit)> {
        let other = self.urgent.front().or(self.background.front()).filter(|_| !batch.is_failover);
        let (_, next) = self.failovers.front().or(other)?;
        let is_first = batch.swaps == 0;
        let changes = || next.0.iter().flat_map(|write| &write.changes);
        batch.swaps += usize::from(!next.0.is_empty());
        batch.widest = batch.widest.max(changes().count()).max(next.0.len());
        batch.bytes += changes().map(Change::size_bytes).sum::<usize>();
        // etcd adds the widest swap's operations to the number of swaps.
        let operations =
            WRITERS_OPERATIONS + batch.swaps + batch.widest.saturating_sub(USUAL_WIDEST);
        let fits = operations <= self.swaps_per_transaction && batch.bytes <= BATCH_BYTES;
        if is_first || fits { self.next_queued() } else { None }
    }

    /// Sends what has been submitted, in as few transactions as will hold it.
    pub fn flush(&mut self, now: Time, mirror: &Mirror) {
        if self.load_at.is_some_and(|at| at <= now) {
            let id = self.draw_id();
            if self.is_following() {
                tracing::warn!("etcd's changes are not arriving, so the whole map is read again");
            }
            self.load = Some(Load { id, sent_at: now, bytes: None, floor: self.highest_revision });
            // Its first sign of progress needs only an empty transaction.
            self.load_at = Some(now + self.load_timeout.min(LAST_TIMEOUT));
            self.load_timeout = (self.load_timeout * 2).min(LAST_TIMEOUT * 5);
            self.requests.push_back(Request::Load { id });
        }
        while self.next_send().is_some_and(|at| at <= now) {
            let (mut tasks, mut keys, mut swaps) = (Vec::new(), Vec::new(), Vec::new());
            let mut batch = Batch { is_failover: !self.failovers.is_empty(), ..Batch::default() };
            while let Some((task, edit)) = self.next_queued_for(&mut batch) {
                tasks.push(task);
                keys.extend(kept_busy_by(&edit));
                swaps.extend(swap_for(mirror, edit));
            }
            // The tasks then come back as if their edits had met a conflict.
            if !self.confirmed || !self.answered_within(now, OUT_OF_TOUCH) {
                swaps.clear();
            }
            let writer = (!swaps.is_empty()).then(|| self.continuity.sign(mirror, &mut swaps));
            let (id, floor) = (self.draw_id(), self.highest_revision);
            self.flights
                .insert(id, Flight { tasks, keys, writer, floor, sent_at: now, done: None });
            let requires = continuity::requirements(mirror);
            self.requests.push_back(Request::Transact { id, requires, swaps });
            self.probe_at = now + self.probe_period;
        }
    }

    fn next_send(&self) -> Option<Time> {
        let (most_flights, at) = match (self.urgent.is_empty(), self.background.is_empty()) {
            _ if !self.failovers.is_empty() => (MAX_FLIGHTS, self.send_at),
            (false, _) => {
                let busy_since =
                    self.flights.values().nth_back(BUSY_FLIGHTS - 1).map(|it| it.sent_at);
                let at =
                    busy_since.map_or(self.send_at, |it| self.send_at.max(it + LONGEST_GATHERING));
                (MAX_FLIGHTS - FLIGHTS_FOR_FAILOVERS, at)
            }
            (true, false) if self.flights.is_empty() => (1, self.send_at),
            // Probes leave most flights free, so that edits need not wait for lost ones to time out.
            (true, _) => (MAX_FLIGHTS / 2, self.probe_at),
        };
        (self.is_following() && self.flights.len() < most_flights).then_some(at)
    }

    fn draw_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn wake_at(&self) -> Option<Time> {
        let expiry = self.flights.values().next().map(|flight| flight.sent_at + self.timeout);
        [self.load_at, self.next_send(), expiry].into_iter().flatten().min()
    }
}

/// Any number of edits may compare a project's record at once, as those of its volumes do. So may a drive's
/// proposals, and the attaches to one gateway.
fn kept_busy_by(edit: &Edit) -> impl Iterator<Item = Key> {
    let own = edit.0.iter().filter(|it| {
        !(it.changes.is_empty()
            && matches!(it.key, Key::Project(_) | Key::Drive(_) | Key::Gateway(_)))
    });
    own.map(|it| it.key)
}

fn swap_for(mirror: &Mirror, edit: Edit) -> Option<Swap> {
    let mut swap = Swap::default();
    for write in edit.0 {
        swap.guards.push((write.key.to_string(), continuity::in_etcd(mirror, write.expected)));
        swap.writes.extend(write.changes);
    }
    (!swap.writes.is_empty()).then_some(swap)
}
