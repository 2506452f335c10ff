//! What an attachment asks the managers to do to its record.
//!
//! Invariant: a holder hears of a migration only when it retains nothing, and yields only when it will also start
//! nothing more. A successor takes the volume only for a client that is still there.

use holdfast_map::{Leaving, Move, Phase};

use super::Attachment;
use super::notes::Notes;
use super::state::{Progress, State};
use crate::context::Context;

impl Attachment {
    /// `has_parked_write` counts only the guests that are known to run.
    pub fn next_move(
        &self,
        cx: &Context,
        notes: &Notes,
        has_parked_write: bool,
        Progress { written_at, is_ready_to_migrate, is_at_rest }: Progress,
    ) -> Option<Move> {
        if let Some(ticket) = self.tickets.unrecorded(self.recorded_ticket()) {
            return Some(Move::Admit { id: self.id(), ticket });
        }
        let (record, timing) = (&self.grant.attachments, &cx.config.timing);
        let remote = self.remote.step(self.knocks.values().any(|it| it.awaits_record));
        let dismissal = || self.stays.dismissal(cx.now, timing, written_at);
        let extension = || self.stays.extension(cx.now, timing);
        match self.state {
            State::Offered => match self.opener {
                Some(opener) => Some(Move::Open { migrates: opener.migrates }),
                None => (self.knocks.is_empty() && cx.now - self.wanted_at >= timing.offer)
                    .then_some(Move::Leave),
            },
            _ if remote.is_some() => remote,
            State::Opened | State::Arriving | State::Taking
                if self.opener.is_none() && !self.is_in_use(cx, notes) =>
            {
                Some(Move::Withdraw)
            }
            State::Opened => None,
            State::Arriving => has_parked_write.then_some(Move::Ask),
            State::Taking => (record.phase() == Some(Phase::Yielded)).then_some(Move::Take),
            State::Holding => dismissal().or_else(extension),
            State::Contested => dismissal()
                .or_else(|| self.answer_rival(cx, notes, is_ready_to_migrate))
                .or_else(extension),
            State::Leaving if record.leaving == Some(Leaving::Release) => {
                is_at_rest.then_some(Move::Yield)
            }
            // A migration's source has stopped by now, so this guest is no such thing.
            State::Leaving if has_parked_write => Some(Move::Keep),
            State::Leaving if self.has_staying_guest(cx, notes) => Some(Move::Keep),
            // The successor's host may have died.
            State::Leaving if self.is_wanted_here() => Some(Move::Keep),
            State::Leaving if record.phase() == Some(Phase::Yielded) => None,
            State::Leaving if record.leaving.is_some() && cx.elder.may_run() => {
                is_at_rest.then_some(Move::Abandon)
            }
            State::Leaving => is_at_rest.then_some(Move::Yield),
        }
    }

    /// A new client of the holder's comes before another host's, which has yet to be admitted.
    fn is_wanted_here(&self) -> bool {
        self.grant.attachments.successor.as_ref().is_some_and(|it| !it.migrates)
            && !self.knocks.is_empty()
    }

    /// For a holder that is in use.
    fn answer_rival(&self, cx: &Context, notes: &Notes, is_ready: bool) -> Option<Move> {
        let Some(successor) = self.migration() else { return Some(Move::Keep) };
        if successor.phase != Phase::Opened {
            return None;
        }
        // After a migration within this host, either of its two processes could be the one to leave. Both
        // have this attachment, so `--from` does not tell them apart.
        let machines = self.machines(cx, notes);
        let is_doubtful = machines > 1 || notes.has_silent_loser(cx, self.id(), true);
        match is_doubtful || cx.elder.may_run() {
            false => is_ready.then_some(Move::Hear { is_qemu: machines > 0 }),
            true => (cx.now - self.changed_at >= cx.config.timing.handshake).then_some(Move::Keep),
        }
    }
}
