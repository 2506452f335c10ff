//! The order in which a disk's requests were first taken, whichever rings they are in.
//!
//! Invariant: the numbers wrap, so two compare truly while fewer than 2^31 requests came between them.
//! Running guests carry these values from one release to the next, so none ever changes.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival(pub(super) u32);

impl Arrival {
    /// No gateway has taken the request.
    pub(super) const NONE: Self = Self(0);
    /// It has been carried out, so nothing that it overlaps is before it.
    pub(super) const FIRST: Self = Self(1);
}

#[derive(Default)]
pub struct Arrivals {
    last: Option<u32>,
}

impl Arrivals {
    pub(super) fn draw(&mut self) -> Arrival {
        let next = self.last.unwrap_or(0).wrapping_add(1).max(Arrival::FIRST.0 + 1);
        Arrival(*self.last.insert(next))
    }

    /// All that it draws from now on come after `found`.
    pub fn follow(&mut self, found: Arrival) {
        if found != Arrival::FIRST && (self.last.is_none() || self.rank(found) > 0) {
            self.last = Some(found.0);
        }
    }

    /// The lower, the earlier.
    pub fn rank(&self, arrival: Arrival) -> i32 {
        match arrival {
            Arrival::FIRST => i32::MIN,
            Arrival(number) => number.wrapping_sub(self.last.unwrap_or(0)).cast_signed(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_outlasts_a_wrap_and_a_restart() {
        let mut old = Arrivals { last: Some(u32::MAX - 2) };
        let mut all = Vec::from_iter((0..4).map(|_| old.draw()));
        let mut new = Arrivals::default();
        [1, 3, 0, 2].into_iter().for_each(|nth| new.follow(all[nth]));
        all.insert(0, Arrival::FIRST);
        all.push(new.draw());
        assert!(all.is_sorted_by(|&a, &b| new.rank(a) < new.rank(b)), "{all:?}");
    }
}
