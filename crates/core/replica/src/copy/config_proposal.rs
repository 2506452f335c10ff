//! A proposal that is repeated until the route changes.
//!
//! Invariant: proposing changes nothing here. Whoever proposes keeps to the old config, so it does
//! not matter whether, or how late, the proposal is accepted.

use holdfast_block::{DriveId, Time};
use holdfast_map::{Proposal, Route};
use holdfast_wire::Release;
use holdfast_wire::control::{Stall, ToManager};

use crate::context::{Context, Rare};

/// In units of the timing's silence. A whole rack's groups may be waiting.
const LONGEST_BETWEEN_SUGGESTIONS: u32 = 5;

#[derive(Default)]
pub struct ConfigProposal {
    first: Option<Time>,
    again_at: Time,
    /// When a suggestion was first made, and when the next may be. They hold up no proposal.
    suggested: Option<(Time, Time)>,
}

impl ConfigProposal {
    /// Proposes to wait for exactly these drives, led by this copy if it is one of the counted.
    pub fn recount(
        &mut self,
        cx: &mut Context,
        counted: Vec<DriveId>,
        witnesses: Vec<DriveId>,
        why: Rare,
    ) {
        let primary = if counted.contains(&cx.me()) { cx.me() } else { counted[0] };
        self.send(cx, Proposal { primary, counted, witnesses, ..unchanged(cx) }, Some(why));
    }

    /// As [`Self::recount`], for a group that no drive is holding up. It may then wait its turn.
    pub fn count_at_leisure(
        &mut self,
        cx: &mut Context,
        counted: Vec<DriveId>,
        witnesses: Vec<DriveId>,
    ) {
        self.suggest(cx, Proposal { counted, witnesses, ..unchanged(cx) }, Rare::JoinerCounted);
    }

    pub fn hand_back(&mut self, cx: &mut Context, primary: DriveId) {
        self.suggest(cx, Proposal { primary, ..unchanged(cx) }, Rare::PrimaryHandedBack);
    }

    /// Proposes to count one more member, and to drop nobody.
    pub fn count_successor(&mut self, cx: &mut Context, successor: DriveId, primary: DriveId) {
        let mut proposal = Proposal { primary, ..unchanged(cx) };
        proposal.witnesses.retain(|&drive| drive != successor);
        proposal.counted.retain(|&drive| drive != successor);
        proposal.counted.push(successor);
        self.send(cx, proposal, Some(Rare::SuccessorProposed));
    }

    pub fn hand_over(&mut self, cx: &mut Context, primary: DriveId, why: Rare) {
        self.send(cx, Proposal { primary, ..unchanged(cx) }, Some(why));
    }

    /// Proposes a config that differs from this one only in its number.
    pub fn renew(&mut self, cx: &mut Context) {
        self.send(cx, unchanged(cx), None);
    }

    pub fn close_vote(&mut self, cx: &mut Context) {
        self.send(cx, Proposal { close_vote: true, ..unchanged(cx) }, None);
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        let waited = cx.now() - self.first?;
        (waited > cx.timing().patience() && !self.has_lapsed(cx)).then_some(Stall::NeedsManager)
    }

    /// Its reason has gone away, so nobody waits for the answer.
    fn has_lapsed(&self, cx: &Context) -> bool {
        cx.now() - self.again_at > cx.timing().patience()
    }

    fn suggest(&mut self, cx: &mut Context, proposal: Proposal, why: Rare) {
        if cx.local.store.release() < Release::FOUR || !is_content(cx.route) {
            return self.send(cx, proposal, Some(why));
        }
        let now = cx.now();
        let (first, again_at) = self.suggested.unwrap_or_else(|| {
            tell(cx, &proposal, why);
            (now, now)
        });
        if now >= again_at {
            let longest = cx.timing().silence * LONGEST_BETWEEN_SUGGESTIONS;
            let pause =
                cx.repeat_after(cx.timing().heartbeat, now - first).max(longest.min(now - first));
            self.suggested = Some((first, now + pause));
            let request = ToManager::Suggest(cx.author(), proposal);
            cx.shared.post.for_manager.push(request);
        }
    }

    fn send(&mut self, cx: &mut Context, proposal: Proposal, why: Option<Rare>) {
        if cx.now() < self.again_at {
            return;
        }
        if self.has_lapsed(cx) {
            self.first = None;
        }
        if let (None, Some(why)) = (self.first, why) {
            tell(cx, &proposal, why);
        }
        let waited = cx.now() - *self.first.get_or_insert(cx.now());
        self.again_at = cx.now() + cx.repeat_after(cx.timing().heartbeat, waited);
        if is_unwitnessed(cx.route, &proposal) {
            let request = ToManager::ProposeUnwitnessed(cx.author(), proposal);
            cx.shared.post.for_manager.push(request);
        } else {
            cx.propose(proposal, waited);
        }
    }
}

fn tell(cx: &mut Context, proposal: &Proposal, why: Rare) {
    cx.count(why);
    let Proposal { group, config, primary, counted, witnesses, .. } = proposal;
    let drive = cx.me();
    tracing::info!(%group, config, %drive, %primary, ?counted, ?witnesses, ?why, "proposing");
}

/// Whether writes wait for drives on three servers, and the managers want none of them out.
fn is_content(route: &Route) -> bool {
    let record = &route.record;
    let is_apart = |&drive: &DriveId| !route.shares_a_server(drive, record.counted());
    record.excused.is_empty()
        && !record.has_one_whole_copy()
        && record.witnesses().filter(is_apart).count() >= record.witnesses_wanted(record.counted())
}

/// Whether a failure would leave writes in only two racks, with no witness on a third server. Managers find
/// a witness in advance for the place of a drive that they excuse.
fn is_unwitnessed(route: &Route, proposal: &Proposal) -> bool {
    let record = &route.record;
    let is_beside =
        |&drive: &DriveId| route.shares_a_server(drive, proposal.counted.iter().copied());
    let has_failed = |drive| {
        ![&proposal.counted, &proposal.witnesses, &record.excused]
            .iter()
            .any(|it| it.contains(&drive))
    };
    proposal.counted.len() >= 2
        && record.witnesses_wanted(proposal.counted.iter().copied()) > 0
        && proposal.witnesses.iter().all(is_beside)
        && record.awaited().any(has_failed)
}

pub fn unchanged(cx: &Context) -> Proposal {
    let record = &cx.route.record;
    Proposal {
        group: record.id,
        config: record.config,
        primary: record.primary,
        counted: record.counted().collect(),
        witnesses: record.witnesses().collect(),
        close_vote: false,
    }
}

#[test]
fn a_drop_in_a_move_seeks_a_witness_if_it_leaves_two_racks() {
    use crate::context::fixture::{A, B, C, Fixture, record};

    let (mut record, to) = (record(&[A, B, C], &[]), DriveId(5));
    record.members.push(holdfast_map::Member { drive: to, ..record.members[1] });
    let mut it = Fixture::new(record);
    let cx = it.cx();
    let seeks = |counted: [DriveId; 3]| {
        is_unwitnessed(cx.route, &Proposal { counted: counted.into(), ..unchanged(&cx) })
    };
    assert_eq!([[A, B, to], [A, C, to]].map(seeks), [true, false]);
}
