//! How long a volume's offers and its successor have lasted, by the holder's clock.
//!
//! That clock ends with its process, so the record is charged for each ten minutes before they begin. The
//! holder's next process, or the next holder, counts on from there.
//!
//! Invariant: nothing that another gateway says lets it see a write that is made once its offer is a day old.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Attachment, AttachmentId, Attachments, Move, Role};

use crate::Timing;

#[derive(Default)]
pub struct Stays(Vec<Stay>);

struct Stay {
    id: AttachmentId,
    /// These two are as in the record.
    since: u64,
    extensions: u32,
    /// When this holder first heard of it.
    heard_at: Time,
    /// The most that it can have lasted by then.
    earlier: Duration,
    /// `None` while it is the successor.
    idle_since: Option<Time>,
}

impl Stay {
    fn new(now: Time, earlier: Duration, (role, it): (Role, &Attachment)) -> Self {
        let Attachment { id, since, extensions, .. } = *it;
        let idle_since = (role == Role::Offer).then_some(now);
        Self { id, since, extensions, heard_at: now, earlier, idle_since }
    }

    fn age(&self, at: Time) -> Duration {
        self.earlier.saturating_add(at - self.heard_at)
    }
}

fn others(record: &Attachments) -> impl Iterator<Item = (Role, &Attachment)> {
    record.live().filter(|it| it.0 != Role::Holder)
}

impl Stays {
    /// For a holder that finds these there already.
    pub fn inherit(now: Time, timing: &Timing, record: &Attachments) -> Self {
        let earlier =
            |it: &Attachment| timing.offer.saturating_mul(it.extensions.saturating_add(1));
        Self(others(record).map(|it| Stay::new(now, earlier(it.1), it)).collect())
    }

    pub fn follow(&mut self, now: Time, record: &Attachments) {
        let stay = |other| {
            let new = Stay::new(now, Duration::ZERO, other);
            let Some(known) = self.0.iter().find(|it| (it.id, it.since) == (new.id, new.since))
            else {
                return new;
            };
            let idle_since = new.idle_since.map(|now| known.idle_since.unwrap_or(now));
            Stay { heard_at: known.heard_at, earlier: known.earlier, idle_since, ..new }
        };
        self.0 = others(record).map(stay).collect();
    }

    /// It does not wait for a dismissal, which needs the managers.
    pub fn may_read(&self, id: AttachmentId, timing: &Timing, written_at: Time) -> bool {
        self.0.iter().any(|it| it.id == id && it.age(written_at) < timing.invitation)
    }

    pub fn dismissal(&self, now: Time, timing: &Timing, written_at: Time) -> Option<Move> {
        let Stay { id, since, .. } = *self.0.iter().find(|it| {
            // An honest offer has left by then. And while nothing is written here, a successor's guest may
            // be the one that is running.
            it.idle_since.is_some_and(|since| now - since >= timing.offer * 3 / 2)
                || it.age(written_at) >= timing.invitation
        })?;
        Some(Move::Dismiss { id, since })
    }

    pub fn extension(&self, now: Time, timing: &Timing) -> Option<Move> {
        self.0.iter().find_map(|stay| {
            let Stay { id, since, extensions: so_far, .. } = *stay;
            let soon = stay.age(now).saturating_add(timing.offer / 2).min(timing.invitation);
            let extensions = (soon.as_nanos() / timing.offer.as_nanos()) as u32;
            (extensions > so_far).then_some(Move::Extend { id, since, extensions })
        })
    }
}
