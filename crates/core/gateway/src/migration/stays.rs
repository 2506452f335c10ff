//! How long each of a volume's visitors has stayed.
//!
//! An owner's clock ends with its process, so the volume's record is charged for each ten minutes of an
//! invitation before they begin. The next owner counts on from there.
//!
//! Invariant: nothing that a visitor says lets it see a write that is made once its invitation is a day
//! old. One that has lost the volume, and has not been invited back, sees none.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{GatewayId, Move, Visitor, Visits};

use crate::Timing;

pub struct Stays(Vec<Stay>);

struct Stay {
    visitor: Visitor,
    /// When this owner first heard of it.
    since: Time,
    /// The most that it can have stayed by then.
    earlier: Duration,
    /// When it last began or ceased to have a guest.
    changed_at: Time,
}

impl Stay {
    fn age(&self, at: Time) -> Duration {
        self.earlier.saturating_add(at - self.since)
    }

    fn has_overstayed(&self, now: Time, timing: &Timing, usage: Usage) -> bool {
        match self.visitor {
            Visitor { is_invited: false, .. } => {
                !usage.is_unused && now - self.since >= timing.visit
            }
            // An honest one has left by then.
            Visitor { is_present: false, .. } if now - self.changed_at >= timing.visit * 3 / 2 => {
                true
            }
            // While nothing is written here, its guest may be the one that is running.
            _ => usage.written_at.is_some_and(|at| self.age(at) >= timing.invitation),
        }
    }
}

/// What guests have done with a volume in its present generation. An owner that did not see that begin
/// takes its own start for a write.
#[derive(Clone, Copy)]
pub struct Usage {
    /// The guest that it was handed over for had gone when it came, and there has been no other.
    pub is_unused: bool,
    pub written_at: Option<Time>,
}

impl Stays {
    /// For an owner that finds these visitors there already.
    pub fn inherit(now: Time, timing: &Timing, visits: &Visits) -> Self {
        let stay = |&visitor: &Visitor| {
            let earlier = timing.visit.saturating_mul(visitor.extensions.saturating_add(1));
            Stay { visitor, since: now, earlier, changed_at: now }
        };
        Self(visits.visitors.iter().map(stay).collect())
    }

    pub fn follow(&mut self, now: Time, visits: &Visits) {
        let stay = |&visitor: &Visitor| {
            let id = |it: Visitor| (it.gateway, it.since);
            let known = self.0.iter().find(|it| id(it.visitor) == id(visitor));
            let unchanged = known.filter(|it| it.visitor.is_present == visitor.is_present);
            let (since, earlier) = known.map_or((now, Duration::ZERO), |it| (it.since, it.earlier));
            Stay { visitor, since, earlier, changed_at: unchanged.map_or(now, |it| it.changed_at) }
        };
        self.0 = visits.visitors.iter().map(stay).collect();
    }

    /// It does not wait for a dismissal, which needs the managers.
    pub fn may_read(&self, gateway: GatewayId, timing: &Timing, usage: Usage) -> bool {
        self.0.iter().any(|it| {
            (it.visitor.gateway, it.visitor.is_invited) == (gateway, true)
                && usage.written_at.is_none_or(|at| it.age(at) < timing.invitation)
        })
    }

    pub fn dismissal(&self, now: Time, timing: &Timing, usage: Usage) -> Option<Move> {
        let stay = self.0.iter().find(|it| it.has_overstayed(now, timing, usage))?;
        Some(Move::Dismiss { gateway: stay.visitor.gateway, since: stay.visitor.since })
    }

    pub fn extension(&self, now: Time, timing: &Timing) -> Option<Move> {
        self.0.iter().filter(|it| it.visitor.is_invited).find_map(|stay| {
            let Visitor { gateway, since, extensions: so_far, .. } = stay.visitor;
            let soon = stay.age(now).saturating_add(timing.visit / 2).min(timing.invitation);
            let extensions = (soon.as_nanos() / timing.visit.as_nanos()) as u32;
            (extensions > so_far).then_some(Move::Extend { gateway, since, extensions })
        })
    }
}
