//! Getting ready for a proposal, so that the group can take it up without peering.
//!
//! Invariant: this delays a proposal only briefly, and never while a drive holds the group up.

use holdfast_block::{DriveId, Time};
use holdfast_format::Release;
use holdfast_map::Proposal;

use super::Roster;
use crate::commit::Sequencer;
use crate::context::{Context, Rare};
use crate::copy::config_proposal::unchanged;

/// A standby that follows the epoch, so that a change can make it a witness.
#[derive(Clone, Copy)]
pub struct Recruit {
    pub drive: DriveId,
    /// Since when some standby has been wanted, and when one last was.
    wanted: (Time, Time),
}

pub fn may_plan(cx: &Context) -> bool {
    cx.release() >= Release::FOUR
}

fn can_be_planned(cx: &Context, proposal: &Proposal) -> bool {
    let record = &cx.route.record;
    record.after(proposal).is_ok_and(|next| next.possible_step_after(record).is_some())
}

impl Roster {
    /// Does what must come before a proposal to wait for these drives. Says whether there was anything.
    pub(super) fn prepares(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        (counted, witnesses): (&[DriveId], &[DriveId]),
        why: Rare,
    ) -> bool {
        if !may_plan(cx) || self.has_a_slow_drive {
            return false;
        }
        let record = &cx.route.record;
        // The next primary then drops this copy. If this one limps, two steps would each wait for it.
        if !counted.contains(&cx.me())
            && record.on_probation != Some(cx.me())
            && can_be_planned(cx, &Proposal { primary: counted[0], ..unchanged(cx) })
        {
            self.config_proposal.hand_over(cx, counted[0], why);
            return true;
        }
        let change =
            Proposal { counted: counted.to_vec(), witnesses: witnesses.to_vec(), ..unchanged(cx) };
        let standby = witnesses.iter().find(|&&drive| !record.awaits(drive));
        standby.is_some_and(|&it| {
            can_be_planned(cx, &change) && !self.is_done_recruiting(cx, sequencer, it)
        })
    }

    /// Has the standby take a delta. Says whether it has one, or has been waited for long enough.
    fn is_done_recruiting(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        drive: DriveId,
    ) -> bool {
        let since = self.recruit.map_or(cx.now(), |it| it.wanted.0);
        if self.recruit.is_none_or(|it| it.drive != drive) {
            self.dismiss_recruit(sequencer);
            self.joiners.entry(drive).or_default();
            if !sequencer.is_changing() {
                self.tend_joiner(cx, sequencer, drive);
            }
        }
        self.recruit = Some(Recruit { drive, wanted: (since, cx.now()) });
        let follower = sequencer.follower(drive).map(|(follower, _)| follower);
        follower.is_some_and(|it| it.has_answered() && !it.standing().owes_delta)
            || cx.now() - since > cx.time_for_a_step() * 4
    }

    pub(super) fn forget_unwanted_recruit(&mut self, cx: &Context, sequencer: &mut Sequencer) {
        if self
            .recruit
            .is_some_and(|it| cx.now() - it.wanted.1 > cx.shared.links.long_silence(cx.timing()))
        {
            self.dismiss_recruit(sequencer);
        }
    }

    fn dismiss_recruit(&mut self, sequencer: &mut Sequencer) {
        if let Some(Recruit { drive, .. }) = self.recruit.take() {
            sequencer.dismiss(drive);
            self.joiners.remove(&drive);
            self.debts.0.remove(&drive);
        }
    }
}
