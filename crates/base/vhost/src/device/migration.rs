//! What a device makes of its guest's migrations. docs/design/gateway.md argues it.
//!
//! Invariants: a guest whose memory may lack pages that a gateway changed has lost its disk, and its
//! QEMU never hears that the rings have started. A guest's [`Life`] is `Here` only for something that a stopped QEMU does not do.

use vhost::vhost_user::message::{BackendReq, VhostUserHeaderFlag};

use super::memo::{Known, Memo};
use super::{Device, Queue, channel};
use crate::memory::Pulse;
use crate::ring::{Mark, Ring};
use crate::{Error, Life};

/// A QEMU that redials starts the rings at once, whether or not its guest runs. Any later start is for a
/// guest that does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Begun,
    /// QEMU has been sent a question, which it answers when it is back in its main loop.
    Asked,
    /// It has gone on without answering. QEMU 6 answers at once, which shows nothing.
    AwaitsAnswer,
    Over,
}

impl Device {
    /// It looks at the rings until it has found a sign.
    pub fn life(&mut self) -> Life {
        let mut rings = self.queues.iter().filter_map(|it| it.running.as_ref());
        if self.life != Life::Here
            && (rings.any(|it| it.ring.has_had_offers(&self.memory))
                || self.pulse.as_ref().is_some_and(Pulse::beats))
        {
            self.note_life();
        }
        self.life
    }

    /// Whether the guest is at home in this QEMU, which is not sending it anywhere. A migration's source
    /// logs, or has stopped its rings, before its destination can start any.
    pub fn stays(&self) -> bool {
        self.life == Life::Here && self.running_count() > 0 && !self.memory.is_logging
    }

    /// QEMU started the rings as it redialled, and the guest has offered nothing since. It does not stop them
    /// to save a guest that was paused then.
    fn may_be_paused(&mut self) -> bool {
        let mut rings = self.queues.iter().filter_map(|it| it.running.as_ref());
        self.may_be_paused =
            self.may_be_paused && !rings.any(|it| it.ring.has_had_offers(&self.memory));
        self.may_be_paused
    }

    /// QEMU counts a guest's answers only when the rings stop or the connection ends, and refuses to load one
    /// that has had more. So one that may be paused is not saved on a connection that has had any to give.
    pub(super) fn check_count(&mut self) -> Result<(), Error> {
        let has_any = |it: &Queue| {
            let ring = it.running.as_ref().map(|it| &it.ring);
            ring.is_some_and(|ring| ring.used_index() != it.base || ring.has_unanswered())
        };
        if !self.memory.is_logging && self.may_be_paused() && self.queues.iter().any(has_any) {
            return Err(Error::MustRecount);
        }
        Ok(())
    }

    /// For the same reason, it gets no answer while it is saved.
    pub fn may_be_saved_paused(&self) -> bool {
        self.may_be_paused && self.life == Life::MayHaveLeft
    }

    /// Leaves the requests in the rings, until the guest shows life. Repeat it often, since it stirs an idle one.
    pub fn hold_back(&mut self, is_held_back: bool) -> Result<(), Error> {
        self.is_held_back = is_held_back;
        let mut rings = self.queues.iter().filter_map(|it| it.running.as_ref());
        if !is_held_back || !rings.any(|it| it.ring.has_request(&self.memory)) {
            self.pulse = None;
            return Ok(());
        } else if self.pulse.is_none() {
            let rings = self.queues.iter().filter_map(|it| Some(it.addresses?.used));
            self.pulse = Some(self.memory.watch(rings)?);
        }
        self.queues.iter().try_for_each(Queue::repeat_interrupt)
    }

    fn note_life(&mut self) {
        self.memo.iter().for_each(|it| it.learn(Known::HasRun));
        (self.life, self.is_held_back, self.pulse) = (Life::Here, false, None);
    }

    /// QEMU migrates a guest whether or not it has a disk, and the next process would be a stranger to its
    /// gateway. So the news must travel in the guest's memory. Call it before finishing the command that failed.
    pub fn mark_as_lost(&mut self) -> Result<(), Error> {
        self.remark(|_| Mark::Lost)
    }

    /// Whether a ring was [so marked](Self::mark_as_lost) when it started, or came with memory that may be
    /// stale. Every command must then fail.
    pub fn has_found_mark(&self) -> bool {
        self.has_found_mark
    }

    /// Whether the guest would lose its disk, if its migration ended after this connection and before the next.
    pub fn has_unsent_pages(&self) -> bool {
        let mut rings = self.queues.iter().filter_map(|it| it.running.as_ref());
        self.memory.is_logging && rings.any(|it| it.ring.mark() == Mark::Unsent)
    }

    /// Call it before changing the guest's memory.
    pub(super) fn mark_as_unsent(&mut self) -> Result<(), Error> {
        self.memory.log_is_empty_until = 0;
        if self.memory.is_logging { self.remark(|_| Mark::Unsent) } else { Ok(()) }
    }

    /// The rings of a guest that was paused when it redialled never stop. So its mark goes once QEMU has
    /// read the whole log. Returns whether to call again soon.
    pub fn review_log(&mut self) -> Result<bool, Error> {
        let waits = self.may_be_paused() && self.has_unsent_pages();
        if waits && self.memory.look_for_empty_log() {
            self.remark(|_| Mark::Served)?;
        }
        Ok(waits)
    }

    /// QEMU ends its logging only for a guest that runs, which has therefore stayed.
    pub(super) fn end_logging(&mut self) -> Result<(), Error> {
        self.remark(|_| Mark::Served)?;
        if self.running_count() > 0 {
            self.note_life();
        }
        Ok(())
    }

    /// Once the last ring has stopped, QEMU reads the log.
    pub(super) fn mark_as_stopped(&mut self) -> Result<(), Error> {
        self.stopped.drain(..).try_for_each(|ring| ring.stop(&self.memory))
    }

    fn remark(&mut self, new: impl Fn(Mark) -> Mark) -> Result<(), Error> {
        let running = self.queues.iter_mut().filter_map(|it| Some(&mut it.running.as_mut()?.ring));
        let mut rings = self.stopped.iter_mut().chain(running);
        rings.try_for_each(|ring| ring.set_mark(&self.memory, new(ring.mark())))
    }

    /// The question is whether it has heard of a change in the disk, which does no harm.
    pub(super) fn ask_whether_open(&mut self) {
        let (question, flags) = (BackendReq::CONFIG_CHANGE_MSG, VhostUserHeaderFlag::NEED_REPLY);
        let ask = |socket| channel::send(socket, question.into(), flags, &[], &[]).is_ok();
        if self.opening == Opening::Begun && self.back_channel.as_ref().is_some_and(ask) {
            self.opening = Opening::Asked;
        }
    }

    /// Call it while QEMU waits for a reply.
    pub(super) fn look_for_answer(&mut self) {
        let has_answered = || self.back_channel.as_ref().is_some_and(channel::has_input);
        self.opening = match self.opening {
            Opening::Asked if has_answered() => Opening::Begun,
            Opening::Asked => Opening::AwaitsAnswer,
            Opening::AwaitsAnswer if has_answered() => Opening::Over,
            other => other,
        };
    }

    /// Reads the past of a ring that is about to run. `base` is QEMU's count of its answers.
    pub(super) fn take_over(&mut self, ring: &mut Ring, base: u16) -> Result<(), Error> {
        let (found, known) = (ring.mark(), self.memo.as_ref().map(Memo::known));
        let is_logging = self.memory.is_logging;
        let has_arrived = known == Some(Known::Nothing) && found != Mark::None;
        let may_be_stale = found == Mark::Stale
            || (found == Mark::Unsent && known < Some(Known::OwnsMarks))
            || (has_arrived && base != ring.used_index());
        if may_be_stale && !std::mem::replace(&mut self.is_stale, true) {
            tracing::error!(
                volume = self.disk.name,
                "a guest was migrated or saved while its gateway was away, so its memory may lack what \
                 it had read. Its QEMU is kept waiting: kill that. Then continue the migration's \
                 source, or boot the guest afresh"
            );
        }
        self.has_found_mark |= self.is_stale || found == Mark::Lost;

        if self.running_count() == 0 {
            self.may_be_paused = self.opening != Opening::Over && self.back_channel.is_some();
            self.life = match (self.opening, known) {
                (Opening::Over, _) => Life::Here,
                _ if has_arrived => Life::MayNotHaveBegun,
                _ if is_logging => Life::MayHaveLeft,
                (_, Some(Known::HasRun)) => Life::Here,
                (_, Some(_)) => Life::MayHaveArrived,
                (_, None) => Life::Unknown,
            };
        }
        // QEMU has dropped the last connection's log unread.
        if !std::mem::replace(&mut self.has_started, true) && is_logging {
            self.memory.mark_all_changed();
        }
        let mark = match found {
            _ if self.is_stale => Mark::Stale,
            _ if self.has_found_mark => Mark::Lost,
            // Release 2 did not say whether it had changed anything.
            Mark::Unsent | Mark::None if is_logging => Mark::Unsent,
            _ => Mark::Served,
        };
        self.memo.iter().filter(|_| !has_arrived).for_each(|it| it.learn(Known::OwnsMarks));
        ring.set_mark(&self.memory, mark)?;
        self.opening = Opening::Over;
        if self.life == Life::Here {
            self.note_life();
        }
        Ok(())
    }
}
