//! What a lane will probably hear next, so that its thread can choose how to wait.
//!
//! Invariant: it is a guess that changes no answer, and it calls for delay only while every guest
//! of this lane is keeping a long queue of small requests, and none is committing.

use std::time::Duration;

use holdfast_block::Time;

use crate::Request;

/// A guest that keeps this many requests outstanding is not waiting for any one of them.
const DEEP_QUEUE: u64 = 12;
/// Larger requests are batches in themselves.
const SMALL_BYTES: usize = 16 << 10;
/// How long one request that someone waits for keeps the lane prompt.
const URGENCY_LASTS: Duration = Duration::from_millis(250);
const LONGEST_GAP_COUNTED: Duration = Duration::from_millis(1);
/// A flood's turns may take this share of the time that its requests take anyway.
const TURNS_PER_REQUEST: u64 = 3;
const LONGEST_TURN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// A primary owes an answer.
    Answer,
    /// The last request was a write, which has been answered.
    Flush,
    /// Nothing is under way.
    Request,
    /// More of some long queues. They cost far less if taken up only this often.
    Flood(Duration),
}

/// Of about the last `N` values.
#[derive(Default)]
pub struct Mean<const N: u64> {
    sum: u64,
}

impl<const N: u64> Mean<N> {
    fn add(&mut self, value: u64) {
        self.sum = self.sum - self.sum.div_ceil(N) + value;
    }

    fn get(&self) -> u64 {
        self.sum / N
    }
}

/// How many of a volume's requests its next one finds under way.
pub type Depth = Mean<64>;

/// The lane's recent requests.
#[derive(Default)]
pub struct Demand {
    gap_ns: Mean<256>,
    last_at: Time,
    last_was_write: bool,
    urgent_until: Time,
}

impl Demand {
    /// `under_way` and `depth` are those of the request's volume.
    pub fn note(&mut self, now: Time, request: &Request, under_way: usize, depth: &mut Depth) {
        depth.add(under_way as u64);
        self.gap_ns.add((now - self.last_at).min(LONGEST_GAP_COUNTED).as_nanos() as u64);
        (self.last_at, self.last_was_write) = (now, request.is_write());
        let is_small = match request {
            Request::Write { data, fua: false, .. } => data.len() <= SMALL_BYTES,
            Request::Read { length, .. } => *length as usize <= SMALL_BYTES,
            _ => false,
        };
        if !is_small || depth.get() < DEEP_QUEUE {
            self.urgent_until = now + URGENCY_LASTS;
        }
    }

    /// `blocks` is about how many the lane has under way, or retains.
    pub fn outlook(&self, now: Time, blocks: usize) -> Outlook {
        match blocks {
            0 if self.last_was_write => Outlook::Flush,
            0 => Outlook::Request,
            _ if holdfast_block::trial::on(0) || now < self.urgent_until || now - self.last_at > URGENCY_LASTS => Outlook::Answer,
            // By Little's law, a request takes as long as it takes that many to arrive.
            _ => Outlook::Flood(
                Duration::from_nanos(self.gap_ns.get() * blocks as u64 / TURNS_PER_REQUEST)
                    .min(LONGEST_TURN),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_micros(20);
    const READ: Request = Request::Read { offset: 0, length: 4096 };

    #[test]
    fn a_flood_is_gathered_only_while_nobody_else_waits() {
        let (mut demand, mut now, mut depth) = (Demand::default(), Time(0), Depth::default());
        let large = Request::Read { offset: 0, length: 1 << 20 };
        for (urgent, is_floods_own) in [(Request::Flush, true), (large, true), (READ, false)] {
            for _ in 0..20_000 {
                now = now + GAP;
                demand.note(now, &READ, 32, &mut depth);
            }
            let Outlook::Flood(turn) = demand.outlook(now, 40) else { panic!("not gathered") };
            assert!((GAP * 12..=GAP * 14).contains(&turn), "{turn:?}");
            assert_eq!(demand.outlook(now, 0), Outlook::Request);
            match is_floods_own {
                true => demand.note(now, &urgent, 32, &mut depth),
                false => demand.note(now, &urgent, 0, &mut Depth::default()),
            }
            assert_eq!(demand.outlook(now, 40), Outlook::Answer);
        }
    }
}
