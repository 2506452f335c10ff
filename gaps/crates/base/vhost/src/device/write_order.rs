//! The order of a guest's requests while some writes wait for space.
//!
//! Invariant: a request is not carried out while it overlaps an earlier one that is waiting, unless
//! both are reads. Those that wait stay in the guest's memory.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use super::Tag;

#[derive(Default)]
pub struct WriteOrder {
    /// Every unanswered read and write, with its place in the order of arrival and whether it writes.
    unanswered: HashMap<Tag, (u64, Range<u64>, bool)>,
    /// By place, those that have had to wait at some time.
    delayed: BTreeMap<u64, Delayed>,
    /// Their first bytes and places, by the power of two that bounds their lengths.
    by_bytes: BTreeMap<u64, BTreeSet<(u64, u64)>>,
    /// The place of a delayed request, and that of one which it holds.
    holds: BTreeSet<(u64, u64)>,
    arrivals: u64,
}

struct Delayed {
    tag: Tag,
    bytes: Range<u64>,
    is_write: bool,
    /// It waits for another request, and not for space.
    is_held: bool,
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

impl WriteOrder {
    /// Whether the request may be carried out now. If not, [`Self::finish`] names it later.
    pub fn admit(&mut self, tag: Tag, bytes: Range<u64>, is_write: bool) -> bool {
        self.arrivals += 1;
        let (place, bytes, _) =
            self.unanswered.entry(tag).or_insert((self.arrivals, bytes, is_write)).clone();
        let Some(earlier) = self.obstacle(place, &bytes, is_write) else { return true };
        self.holds.insert((earlier, place));
        self.delay(tag, true);
        false
    }

    /// Of many for the same bytes it finds the latest, so that each answer frees only the next.
    fn obstacle(&self, place: u64, bytes: &Range<u64>, is_write: bool) -> Option<u64> {
        let near = self.by_bytes.iter().flat_map(|(&longest, starts)| {
            let from_here = starts
                .range((bytes.start.saturating_add(1), 0)..)
                .take_while(|it| it.0 < bytes.end);
            starts
                .range((bytes.start.saturating_sub(longest - 1), 0)..(bytes.start, place))
                .rev()
                .chain(from_here)
        });
        near.map(|it| it.1).filter(|&earlier| earlier < place).find(|earlier| {
            let it = &self.delayed[earlier];
            (is_write || it.is_write) && overlap(&it.bytes, bytes)
        })
    }

    fn starts_like(&mut self, bytes: &Range<u64>) -> &mut BTreeSet<(u64, u64)> {
        self.by_bytes.entry((bytes.end - bytes.start).next_power_of_two()).or_default()
    }

    /// The write found no space, and will be tried again.
    pub fn defer(&mut self, tag: Tag) {
        self.delay(tag, false);
    }

    fn delay(&mut self, tag: Tag, is_held: bool) {
        if let Some((place, bytes, is_write)) = self.unanswered.get(&tag).cloned() {
            self.starts_like(&bytes).insert((bytes.start, place));
            self.delayed.insert(place, Delayed { tag, bytes, is_write, is_held });
        }
    }

    /// The request has been answered. Returns the held requests that should be offered again.
    pub fn finish(&mut self, tag: Tag) -> Vec<Tag> {
        let Some((place, bytes, _)) = self.unanswered.remove(&tag) else { return Vec::new() };
        if self.delayed.remove(&place).is_none() {
            return Vec::new();
        }
        self.starts_like(&bytes).remove(&(bytes.start, place));
        let held = self.holds.extract_if((place, 0)..(place + 1, 0), |_| true);
        let free = |(_, held)| {
            let it = self.delayed.get_mut(&held)?;
            std::mem::take(&mut it.is_held).then_some(it.tag)
        };
        held.filter_map(free).collect()
    }

    /// The ring has stopped, and will offer its writes afresh. Returns all that the others hold.
    pub fn forget(&mut self, queue: usize) -> Vec<Tag> {
        let is_its = |tag: &Tag| tag.parts().0 == queue;
        let tags = Vec::from_iter(self.unanswered.keys().copied().filter(is_its));
        let mut freed = Vec::from_iter(
            tags.into_iter().flat_map(|tag| self.finish(tag)).filter(|tag| !is_its(tag)),
        );
        freed.sort_by_key(|tag| self.unanswered[tag].0);
        freed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_waiting_writes_hold_only_what_they_overlap() {
        let mut order = WriteOrder::default();
        for n in 0..5000 {
            assert!(order.admit(Tag(n), n * 8192..n * 8192 + 4096, true));
            order.defer(Tag(n));
        }
        assert!(order.admit(Tag(5000), 4096..8192, false), "a read waits for room");
        assert!(order.admit(Tag(5001), 1 << 30..2 << 30, true), "a trim waits for room");
        let (across, bytes) = (Tag(5002), 3584..8704);
        for write in [0, 1] {
            assert!(!order.admit(across, bytes.clone(), false));
            assert_eq!(order.finish(Tag(write)), [across]);
        }
        assert!(order.admit(across, bytes, false));
    }
}
