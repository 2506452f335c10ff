//! How long each of a volume's visitors has stayed, as its owner has seen it.
//!
//! Invariant: nothing that a visitor says lets it see a write that is made more than a day after its
//! invitation. One that has lost the volume, and has not been invited back, sees none.

use holdfast_block::Time;
use holdfast_map::{Move, Visitor, Visits};

use crate::Timing;

#[derive(Default)]
pub struct Stays(Vec<Stay>);

struct Stay {
    visitor: Visitor,
    since: Time,
    /// When it last began or ceased to have a guest.
    changed_at: Time,
}

impl Stays {
    pub fn follow(&mut self, now: Time, visits: &Visits) {
        let stay = |&visitor: &Visitor| {
            let id = |it: Visitor| (it.gateway, it.since);
            let known = self.0.iter().find(|it| id(it.visitor) == id(visitor));
            let unchanged = known.filter(|it| it.visitor.is_present == visitor.is_present);
            let since = known.map_or(now, |it| it.since);
            Stay { visitor, since, changed_at: unchanged.map_or(now, |it| it.changed_at) }
        };
        self.0 = visits.visitors.iter().map(stay).collect();
    }

    /// `written_at` is `None` while the last owner may still have the volume back.
    pub fn dismissal(&self, now: Time, timing: &Timing, written_at: Option<Time>) -> Option<Move> {
        let has_overstayed = |it: &&Stay| match it.visitor {
            Visitor { is_invited: false, .. } => {
                written_at.is_some() && now - it.since >= timing.visit
            }
            // An honest one has left by then.
            Visitor { is_present: false, .. } if now - it.changed_at >= timing.visit * 3 / 2 => {
                true
            }
            // While nothing is written here, its guest may be the one that is running.
            _ => written_at.is_some_and(|at| at - it.since >= timing.invitation),
        };
        let Visitor { gateway, since, .. } = self.0.iter().find(has_overstayed)?.visitor;
        Some(Move::Dismiss { gateway, since })
    }
}
