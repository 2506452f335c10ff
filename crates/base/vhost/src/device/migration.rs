//! What a device makes of its guest's migrations. docs/design/gateway.md argues it.
//!
//! Invariants: a guest whose memory may lack pages that a gateway changed has lost its disk, and its
//! QEMU never hears that the rings have started. A guest's [`Life`] is `Here` only for something that a stopped QEMU does not do.

use vhost::vhost_user::message::{BackendReq, VhostUserHeaderFlag};

use super::memo::{Known, Memo};
use super::shared_log::{Share, Sharer};
use super::{Device, Queue, channel};
use crate::memory::Pulse;
use crate::ring::{Flags, Mark, Ring};
use crate::{Error, Life};

/// A QEMU that redials starts the rings at once, whether or not its guest runs. Any later start is for a
/// guest that does, unless a disk that is started later holds QEMU up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Begun,
    /// QEMU has been sent a question, which it answers when it is back in its main loop.
    Asked,
    /// It has gone on without answering. QEMU 6 answers at once, which shows nothing.
    AwaitsAnswer,
    Over,
    /// After that, it has started the rings of a guest that has arrived. It reads the disk's size when it is back
    /// in its main loop, which shows that every other disk has let it by.
    Arriving,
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
        self.ring_flags().try_for_each(|it| it.set(&self.memory, Mark::Lost))
    }

    /// Whether a ring was [so marked](Self::mark_as_lost) when it started, or came with memory that may be
    /// stale. Every command must then fail.
    pub fn has_found_mark(&self) -> bool {
        self.has_found_mark
    }

    /// Whether the guest would lose its disk, if its migration ended after this connection and before the next.
    #[cfg(test)]
    pub(crate) fn has_unsent_pages(&self) -> bool {
        self.share.as_ref().is_some_and(Share::is_marked)
    }

    /// As for a guest that may be paused, once QEMU has read the log.
    #[cfg(test)]
    pub(crate) fn unmark(&self) {
        self.share.iter().for_each(|it| it.unmark_if_read(&self.memory).unwrap());
        assert!(!self.has_unsent_pages());
    }

    /// Call it whenever the log or the rings may be other ones.
    pub(super) fn share_log(&mut self) -> Result<(), Error> {
        let mut new = None;
        if let Some(file) = self.memory.log_file().filter(|_| self.running_count() > 0) {
            let rings = Vec::from_iter(self.ring_flags());
            let is_unsent = |it: &Flags| it.mark(&self.memory).is_ok_and(Mark::is_unsent);
            let disk = Sharer {
                name: self.disk.name.clone(),
                // A disk at another gateway may change pages, and nothing here would hear of that.
                is_marked: !self.may_be_paused || rings.iter().any(is_unsent),
                rings,
                memo: self.memo.clone(),
                may_have_left: self.may_be_saved_paused(),
            };
            new = Some(self.migrations.join(file, &self.memory, disk)?);
        }
        std::mem::replace(&mut self.share, new).map(Share::leave);
        Ok(())
    }

    /// Call it before changing the guest's memory.
    pub(super) fn mark_as_unsent(&self) -> Result<(), Error> {
        self.share.iter().try_for_each(|it| it.mark_all(&self.memory))
    }

    /// The rings of a guest that was paused when it redialled never stop. So its mark goes once QEMU has
    /// read the whole log. Call [`Self::review_log`] often while this holds.
    pub fn watches_log(&mut self) -> bool {
        self.share.is_some() && self.may_be_paused()
    }

    pub fn review_log(&mut self) -> Result<(), Error> {
        let watches_log = self.watches_log();
        self.share.iter().filter(|_| watches_log).try_for_each(|it| it.unmark_if_read(&self.memory))
    }

    /// QEMU ends its logging only for a guest that runs, which has therefore stayed.
    pub(super) fn end_logging(&mut self) -> Result<(), Error> {
        self.share.take().map(Share::leave);
        self.mark_as_sent()?;
        if self.running_count() > 0 {
            self.note_life();
        }
        Ok(())
    }

    /// Once the last ring has stopped, QEMU reads the log, or else the disks that still have it bear the mark.
    pub(super) fn mark_as_stopped(&mut self) -> Result<(), Error> {
        self.mark_as_unsent()?;
        if self.share.take().is_none_or(Share::leave) {
            self.mark_as_sent()?;
        }
        self.stopped.clear();
        Ok(())
    }

    fn mark_as_sent(&self) -> Result<(), Error> {
        self.ring_flags().try_for_each(|it| it.set_unsent(&self.memory, false))
    }

    fn ring_flags(&self) -> impl Iterator<Item = Flags> {
        let running = self.queues.iter().filter_map(|it| Some(&it.running.as_ref()?.ring));
        self.stopped.iter().chain(running).map(Ring::flags)
    }

    /// The question is whether it has heard of a change in the disk, which does no harm.
    pub(super) fn ask_whether_open(&mut self) {
        let (question, flags) = (BackendReq::CONFIG_CHANGE_MSG, VhostUserHeaderFlag::NEED_REPLY);
        let ask = |socket| channel::send(socket, question.into(), flags, &[], &[]).is_ok();
        if self.opening == Opening::Begun && self.back_channel.as_ref().is_some_and(ask) {
            self.opening = Opening::Asked;
        }
    }

    /// QEMU asks when it makes the device, and otherwise only from its main loop, once the rings have run.
    pub(super) fn note_config_read(&mut self) {
        if std::mem::replace(&mut self.opening, Opening::Over) == Opening::Arriving {
            self.note_life();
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
    pub(super) fn take_over(&mut self, ring: &Ring, base: u16) -> Result<(), Error> {
        let (found, known) =
            (ring.flags().mark(&self.memory)?, self.memo.as_deref().map(Memo::known));
        let is_logging = self.memory.is_logging;
        let has_arrived = known == Some(Known::Nothing) && found != Mark::None;
        let may_be_stale = found == Mark::Stale
            || (found.is_unsent() && known < Some(Known::OwnsMarks))
            || (has_arrived && base != ring.used_index());
        if may_be_stale && !std::mem::replace(&mut self.is_stale, true) {
            tracing::error!(
                volume = self.disk.name,
                "a guest was migrated or saved while its gateway was away, so its memory may lack what \
                 it had read. Its QEMU is kept waiting: kill that. Then continue the migration's \
                 source, or boot the guest afresh"
            );
        }
        self.has_found_mark |= self.is_stale || found.is_lost();

        if self.running_count() == 0 {
            let is_redial = !matches!(self.opening, Opening::Over | Opening::Arriving);
            self.may_be_paused = is_redial && self.back_channel.is_some();
            self.opening = Opening::Over;
            if !is_redial && has_arrived && self.back_channel.is_some() {
                (self.opening, self.size_told) = (Opening::Arriving, None);
            }
            self.life = match (is_redial, known) {
                _ if self.opening == Opening::Arriving => Life::MayNotHaveBegun,
                (false, _) => Life::Here,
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
        // Release 2 did not say whether it had changed anything.
        let is_unsent = is_logging && (found.is_unsent() || found == Mark::None);
        let mark = match found {
            _ if self.is_stale => Mark::Stale,
            _ if self.has_found_mark => Mark::Lost,
            _ if is_unsent => Mark::Unsent,
            _ => Mark::Served,
        };
        self.memo.iter().filter(|_| !has_arrived).for_each(|it| it.learn(Known::OwnsMarks));
        ring.flags().set(&self.memory, mark)?;
        ring.flags().set_unsent(&self.memory, is_unsent)?;
        if self.life == Life::Here {
            self.note_life();
        }
        Ok(())
    }
}
