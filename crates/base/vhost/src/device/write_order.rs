//! The order of a guest's requests while some writes wait for space.
//!
//! Invariant: a request is not carried out while it overlaps an earlier one that is waiting, unless
//! both are reads. Those that wait stay in the guest's memory.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use super::Tag;

/// A write may overtake this many that are waiting. The bound keeps each decision cheap.
const MAX_OVERTAKEN: usize = 1024;

#[derive(Default)]
pub struct WriteOrder {
    /// Every unanswered read and write, with its place in the order of arrival and whether it writes.
    unanswered: HashMap<Tag, (u64, Range<u64>, bool)>,
    /// By place, those that have had to wait at some time.
    delayed: BTreeMap<u64, Delayed>,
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
            self.unanswered.entry(tag).or_insert((self.arrivals, bytes, is_write));
        let mut earlier = self.delayed.range(..*place).enumerate();
        let is_held = earlier.any(|(n, (_, it))| {
            n + 1 >= MAX_OVERTAKEN || ((is_write || it.is_write) && overlap(&it.bytes, bytes))
        });
        if is_held {
            self.delay(tag, true);
        }
        !is_held
    }

    /// The write found no space, and will be tried again.
    pub fn defer(&mut self, tag: Tag) {
        self.delay(tag, false);
    }

    fn delay(&mut self, tag: Tag, is_held: bool) {
        if let Some((place, bytes, is_write)) = self.unanswered.get(&tag) {
            self.delayed.insert(
                *place,
                Delayed { tag, bytes: bytes.clone(), is_write: *is_write, is_held },
            );
        }
    }

    /// The request has been answered. Returns the held requests that should be offered again.
    pub fn finish(&mut self, tag: Tag) -> Vec<Tag> {
        let place = self.unanswered.remove(&tag).map(|(place, ..)| place);
        let Some(Delayed { bytes, .. }) = place.and_then(|it| self.delayed.remove(&it)) else {
            return Vec::new();
        };
        let first = self.delayed.values_mut().take(MAX_OVERTAKEN).enumerate();
        let affected = first.filter(|(n, it)| n + 1 == MAX_OVERTAKEN || overlap(&it.bytes, &bytes));
        affected.filter_map(|(_, it)| std::mem::take(&mut it.is_held).then_some(it.tag)).collect()
    }

    /// The ring has stopped, and will offer its writes afresh. Returns all that the others hold.
    pub fn forget(&mut self, queue: usize) -> Vec<Tag> {
        self.unanswered.retain(|tag, _| tag.parts().0 != queue);
        self.delayed.retain(|_, it| it.tag.parts().0 != queue);
        let others = self.delayed.values_mut();
        others.filter_map(|it| std::mem::take(&mut it.is_held).then_some(it.tag)).collect()
    }
}
