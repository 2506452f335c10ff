//! A drive's gates for background work. docs/design/sharing.md argues them.
//!
//! Invariant: beside guests, each kind of work goes in small batches, at a rate that its shard steers. One
//! batch is all that a commit can find in its way at a shard. Nothing here changes what the work does.

use std::sync::{Arc, Weak};
use std::time::Duration;

use holdfast_block::{GroupId, Time};
use holdfast_share::{Quickest, cost_of};
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

/// Objects in memory at once. While some pulls are fetching, the rest share a barrier.
const PULLS: usize = 8;
const SPARSE_PULLS: usize = 32;
const MERGES: usize = 2;
/// The usual costs for each second. At its peak a drive takes 1,667 writes, and leads a third of
/// them. If each is to another object, these are over four times as fast.
const FETCH_RATE: u32 = 11_000 * cost_of(1);
const MERGE_RATE: u32 = 3200 * cost_of(1);
const SCRUB_RATE: u32 = 3000 * cost_of(1);
const SMALL_PIECE: u16 = 16;
/// A batch ends with this many objects, or blocks. They share each write to a socket or a journal.
pub const BATCH_OBJECTS: usize = 4;
pub const BATCH_BLOCKS: u16 = 8;
/// The window of work that is in nobody's way.
const IDLE_WINDOW: u32 = 8 * cost_of(MAX_WRITE_BLOCKS as u32);
/// A rate is kept up through this much queueing. Beyond it, more work would only lengthen the queue.
const MOST_QUEUEING: Duration = Duration::from_millis(1);
/// A batch that begins this late, or one round trip, does not put the next one off.
const SLACK: Duration = Duration::from_micros(500);
/// Work that has taken this long may never end, and holds up no other.
const STUCK_AFTER: Duration = Duration::from_millis(500);
const BUSY_FOR: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Work {
    /// A question to another copy, until it is answered.
    Fetch,
    /// An operation of a merge, until it is durable on every counted copy.
    Merge,
    /// A read.
    Scrub,
}

impl Work {
    fn rate(self, speed: f32) -> u32 {
        match self {
            Self::Fetch => (FETCH_RATE as f32 * speed) as u32,
            // Nobody waits for one, and the guests of its other copies' shards may not be seen.
            Self::Merge => (MERGE_RATE as f32 * speed.min(1.0)) as u32,
            Self::Scrub => SCRUB_RATE,
        }
    }
}

pub struct Pace {
    gates: [Gate; 3],
    pulls: Slots,
    merges: Slots,
    /// The most blocks that objects have lately lacked.
    lacking: u16,
    /// Until then, nothing more is fetched over a congested path.
    yielding_until: Time,
}

#[derive(Default)]
struct Gate {
    rate: u32,
    /// Until then the work may be in a guest's way, and so is paced.
    busy_until: Time,
    /// When the rate will have paid for all that has passed.
    paid_at: Time,
    /// Until it is full.
    batch: Option<Batch>,
    quickest: Quickest,
    /// The oldest first.
    passages: Vec<Passage>,
    waiting: Vec<GroupId>,
    /// It is woken after the others.
    last_admitted: Option<GroupId>,
}

/// Work that begins at one instant.
#[derive(Clone, Copy)]
struct Batch {
    at: Time,
    objects: usize,
    blocks: u32,
}

/// Work that is under way.
struct Passage {
    holder: Weak<()>,
    began: Time,
    cost: u32,
}

#[derive(Default)]
struct Slots(Arc<()>);

/// Leave to do some background work. Dropping it gives it back.
pub struct Slot(Arc<()>);

impl Slots {
    fn try_take(&self, limit: usize) -> Option<Slot> {
        (Arc::strong_count(&self.0) <= limit).then(|| Slot(Arc::clone(&self.0)))
    }
}

impl Gate {
    /// If nothing ends first.
    fn opens_at(&self, now: Time) -> Time {
        let under_way: u32 = self.passages.iter().map(|it| it.cost).sum();
        let (window, paid_at) = match self.batch {
            _ if now >= self.busy_until => (IDLE_WINDOW, now),
            Some(batch) if batch.at == now => return now,
            _ => {
                let round_trip = self.quickest.get() * 2 + MOST_QUEUEING;
                let window = self.rate as f32 * round_trip.as_secs_f32();
                (window as u32, self.paid_at.min(self.busy_until))
            }
        };
        let oldest = self.passages.first().filter(|_| under_way >= window);
        oldest.map_or(paid_at, |it| it.began + STUCK_AFTER)
    }

    fn is_open(&mut self, now: Time) -> bool {
        self.passages.retain(|it| it.holder.strong_count() > 0 && now - it.began < STUCK_AFTER);
        self.opens_at(now) <= now
    }

    /// That ends the batch.
    fn pay(&mut self, now: Time, cost: u32) {
        if now < self.busy_until {
            let price = Duration::from_secs(cost.into()) / self.rate;
            self.paid_at = self.paid_at.max(now.earlier_by(SLACK.max(self.quickest.get()))) + price;
        }
        self.batch = None;
    }
}

impl Default for Pace {
    fn default() -> Self {
        let gate = |work: Work| Gate { rate: work.rate(1.0), ..Gate::default() };
        // A merge runs on three servers, and its leader cannot see the others' guests.
        let for_merges = Gate { busy_until: Time(u64::MAX), ..gate(Work::Merge) };
        Self {
            gates: [gate(Work::Fetch), for_merges, gate(Work::Scrub)],
            pulls: Slots::default(),
            merges: Slots::default(),
            lacking: MAX_WRITE_BLOCKS,
            yielding_until: Time(0),
        }
    }
}

impl Pace {
    pub fn note_guest(&mut self, now: Time) {
        for work in [Work::Fetch, Work::Scrub] {
            self.gates[work as usize].busy_until = now + BUSY_FOR;
        }
    }

    /// In units of its usual rate.
    pub fn set_speed(&mut self, work: Work, speed: f32) {
        self.gates[work as usize].rate = work.rate(speed);
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.gates[Work::Fetch as usize].busy_until
    }

    pub fn try_pull(&self) -> Option<Slot> {
        self.pulls.try_take(if self.lacking < SMALL_PIECE { SPARSE_PULLS } else { PULLS })
    }

    pub fn try_merge(&self) -> Option<Slot> {
        self.merges.try_take(MERGES)
    }

    /// The most blocks that one fetch may bring.
    fn piece(&self, now: Time) -> u16 {
        if self.is_busy(now) { SMALL_PIECE } else { MAX_WRITE_BLOCKS }
    }

    /// If not, the group is woken when it is.
    pub fn is_open(&mut self, now: Time, work: Work, group: GroupId) -> bool {
        let gate = &mut self.gates[work as usize];
        let is_open = gate.is_open(now);
        if is_open {
            gate.last_admitted = Some(group);
        } else if !gate.waiting.contains(&group) {
            gate.waiting.push(group);
        }
        is_open
    }

    /// The gate must be open.
    pub fn take(&mut self, now: Time, work: Work, blocks: u32) -> Slot {
        let (gate, slot) = (&mut self.gates[work as usize], Slot(Arc::default()));
        let (holder, cost) = (Arc::downgrade(&slot.0), cost_of(blocks));
        let batch = match gate.batch.filter(|it| it.at == now) {
            Some(it) => Batch { at: now, objects: it.objects + 1, blocks: it.blocks + blocks },
            None => Batch { at: now, objects: 1, blocks },
        };
        gate.pay(now, cost);
        gate.batch =
            Some(batch).filter(|it| it.objects < BATCH_OBJECTS && it.blocks < BATCH_BLOCKS.into());
        gate.passages.push(Passage { holder, began: now, cost });
        slot
    }

    /// Gives a turn back, and lets the time that it took size its gate's window. Returns that time.
    pub fn finish(&mut self, now: Time, work: Work, slot: Slot) -> Option<Duration> {
        let gate = &mut self.gates[work as usize];
        let is_it = |it: &mut Passage| it.holder.as_ptr() == Arc::as_ptr(&slot.0);
        let took = now - gate.passages.extract_if(.., is_it).next()?.began;
        gate.quickest.note(now, took);
        Some(took)
    }

    /// For work that is a batch by itself, and that nobody waits to hear of.
    pub fn charge(&mut self, began: Time, work: Work, blocks: u32) {
        self.gates[work as usize].pay(began, cost_of(blocks));
    }

    /// Also says for how many blocks of data it may ask: what the object `lacks`, if that is known, and
    /// else what others did. `congestion` is the round trip to the source, if that is long.
    pub fn try_fetch(
        &mut self,
        now: Time,
        group: GroupId,
        lacks: Option<u16>,
        congestion: Option<Duration>,
    ) -> Option<(Slot, u16)> {
        let is_yielding = congestion.is_some() && now < self.yielding_until;
        if is_yielding || !self.is_open(now, Work::Fetch, group) {
            return None;
        }
        let blocks = match congestion {
            Some(round_trip) => {
                self.yielding_until = now + round_trip * 2;
                SMALL_PIECE
            }
            None => lacks.unwrap_or(self.lacking).clamp(1, self.piece(now)),
        };
        Some((self.take(now, Work::Fetch, blocks.into()), blocks))
    }

    pub fn note_pulled_object(&mut self, blocks: usize) {
        self.lacking = (self.lacking * 7 / 8).max(blocks.min(MAX_WRITE_BLOCKS.into()) as u16);
    }

    /// A group whose gate has opened.
    pub fn poll_woken(&mut self, now: Time) -> Option<GroupId> {
        let mut wanted = self.gates.iter_mut().filter(|gate| !gate.waiting.is_empty());
        let gate = wanted.find_map(|gate| gate.is_open(now).then_some(gate))?;
        let first = gate.waiting.iter().position(|&it| Some(it) != gate.last_admitted);
        Some(gate.waiting.remove(first.unwrap_or(0)))
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let wanted = self.gates.iter().filter(|gate| !gate.waiting.is_empty());
        wanted.map(|gate| gate.opens_at(now)).min()
    }
}

#[cfg(test)]
mod tests;
