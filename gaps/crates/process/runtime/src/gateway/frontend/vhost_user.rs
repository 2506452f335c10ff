//! One vhost-user client, whose rings the lane reads itself.
//!
//! Invariant: no request lies unseen. The client is [`Input::Quiet`] only if it has asked its guest
//! to kick, and has looked at the rings since.

use std::time::Duration;
use std::{io, mem};

use holdfast_block::Time;
use holdfast_gateway::{Answer, Asked, ClientId, Completion, Error, Lane, Life, Pin, Request};
use holdfast_nbd::server::Export;
use holdfast_vhost::{Device, Disk, Outcome, Tag, Taken};
use mio::Token;
use mio::net::UnixStream;
use rustc_hash::FxHashMap;

use super::{BELL, End, Frontend, Input, REQUESTS_PER_TURN, Seat, Signal, client_id, translate};
use crate::now;

/// Of writes, which take time to copy even if the volume then refuses them.
const BYTES_PER_TURN: usize = 1 << 20;
/// Reading a descriptor takes about as long as copying this much.
const BYTES_PER_STEP: usize = 128;
/// How long writes that found no space wait for their next try.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How often the lane is asked about requests that it has had held back.
const REVIEW_PAUSE: Duration = Duration::from_millis(50);
/// Between searches of the dirty log. One must end while QEMU makes one pass over the guest's memory.
const LOG_PAUSE: Duration = Duration::from_millis(10);

struct VhostUser {
    id: ClientId,
    asked: Asked,
    device: Device,
    awaits_kick: bool,
    /// QEMU may have sent control messages.
    has_messages: bool,
    /// The guest may want an interrupt.
    has_answers: bool,
    retry_at: Option<Time>,
    /// As the lane knows it.
    life: Life,
    stays: bool,
    review_at: Option<Time>,
    log_at: Option<Time>,
    /// Of the writes that are half done, and wait for space.
    pins: FxHashMap<Tag, Pin>,
}

pub fn open(socket: UnixStream, asked: Asked, seat: Seat) -> io::Result<Box<dyn Frontend>> {
    let Seat { token, registry, export, serial, closer, migrations, .. } = seat;
    let size_bytes = if translate::is_departed(&export) { 0 } else { export.size };
    let disk = Disk { name: export.name, serial, size_bytes, read_only: export.read_only };
    let tokens = [token, Token(token.0 | BELL)];
    let device = Device::new(socket, disk, closer, migrations, registry, tokens);
    Ok(Box::new(VhostUser {
        id: client_id(token),
        asked,
        device: device.map_err(io::Error::other)?,
        awaits_kick: true,
        has_messages: false,
        has_answers: false,
        retry_at: None,
        life: Life::Here,
        stays: false,
        review_at: None,
        log_at: None,
        pins: FxHashMap::default(),
    }))
}

impl From<holdfast_vhost::Error> for End {
    fn from(error: holdfast_vhost::Error) -> Self {
        match error {
            holdfast_vhost::Error::Closed => Self::Left,
            _ => Self::Failed(format!("closing a vhost-user connection: {error}")),
        }
    }
}

impl VhostUser {
    /// Call it whenever a ring may have stopped, or a request may have failed inside the device.
    fn drop_idle_pins(&mut self) {
        self.pins.retain(|&tag, _| self.device.is_half_done(tag));
    }

    fn watch(&mut self) -> Result<(), End> {
        if mem::take(&mut self.awaits_kick) {
            self.device.want_kicks(false)?;
        }
        Ok(())
    }

    /// Call it before taking requests, and whenever the guest may have shown life.
    fn review_life(&mut self, lane: &mut Lane) -> Result<(), End> {
        let (life, stays) = (self.device.life(), self.device.stays());
        if mem::replace(&mut self.stays, stays) != stays {
            lane.note_stay(self.id, stays);
        }
        if (mem::replace(&mut self.life, life), life) != (Life::Here, Life::Here) {
            let is_held_back = !lane.note_life(self.id, life) || self.device.may_be_saved_paused();
            self.device.hold_back(is_held_back)?;
            self.review_at = is_held_back.then(|| lane.now() + REVIEW_PAUSE);
        }
        Ok(())
    }

    fn converse(&mut self, lane: &mut Lane) -> Result<(), End> {
        let has_more = self.device.converse();
        if self.device.has_found_mark() {
            lane.bar(self.id);
        }
        self.has_messages = has_more?;
        self.review_life(lane)?;
        self.drop_idle_pins();
        lane.note_broken_queue(self.id, self.device.broken_queue());
        // A ring that has just started may hold requests whose kick went to another gateway.
        self.watch()
    }
}

impl Frontend for VhostUser {
    fn asked(&self) -> Option<Asked> {
        Some(self.asked)
    }

    fn accept(&mut self, _: bool) {
        self.has_messages = true;
    }

    /// The protocol has no refusal. A QEMU that is starting gives up when its socket is closed.
    fn refuse(self: Box<Self>, _: &str) {}

    fn wake(&mut self, signal: Signal) -> Result<(), End> {
        match signal {
            Signal::Socket => self.has_messages = true,
            Signal::HalfClosed => return Err(End::Left),
            Signal::Bell => self.watch()?,
        }
        Ok(())
    }

    fn input(&self) -> Input {
        match (self.device.has_requests(), self.awaits_kick) {
            (true, _) => Input::Ready,
            (false, false) => Input::Watch,
            (false, true) => Input::Quiet,
        }
    }

    fn rest(&mut self) -> Result<(), End> {
        self.awaits_kick = true;
        Ok(self.device.want_kicks(true)?)
    }

    fn has_room(&self) -> bool {
        true
    }

    fn read(&mut self, lane: &mut Lane) -> Result<Input, End> {
        self.watch()?;
        self.review_life(lane)?;
        let (mut bytes, mut has_settled, mut input) = (0, false, Input::Ready);
        for _ in 0..REQUESTS_PER_TURN {
            if bytes >= BYTES_PER_TURN || !lane.has_room(self.id) {
                break;
            }
            let taken = self.device.take()?;
            bytes += BYTES_PER_STEP * self.device.take_steps();
            match taken {
                Some(Taken::Command(tag, request)) => {
                    if let Request::Write { data, .. } = &request {
                        bytes += data.len();
                    }
                    let pin = self.pins.get(&tag).filter(|_| self.device.is_half_done(tag));
                    // The clock is read afterwards: a flush must never seem older than it is.
                    lane.submit_rest(now(), self.id, tag.0, request, pin);
                }
                Some(Taken::Settled) => has_settled = true,
                None => {
                    input = Input::Watch;
                    break;
                }
            }
        }
        if has_settled {
            self.drop_idle_pins();
            lane.note_broken_queue(self.id, self.device.broken_queue());
            self.has_answers = true;
        }
        self.review_life(lane)?;
        Ok(input)
    }

    fn complete(&mut self, lane: &mut Lane, completion: Completion) -> Result<(), End> {
        let Completion { tag, result, rest, receipt, .. } = completion;
        let tag = Tag(tag);
        if matches!(result, Err(Error::Barred | Error::Revoked)) {
            self.device.mark_as_lost()?;
        }
        let refused = rest.map(|rest| {
            self.pins.insert(tag, rest.pin);
            rest.refused
        });
        match result {
            Ok(Answer::Data(data)) => self.device.finish(tag, &Outcome::Data(data)),
            Ok(_) => self.device.finish(tag, &Outcome::Done),
            // QEMU cannot pause a guest on an error here, as it does over NBD. So the write waits.
            Err(Error::NoSpace) => {
                self.retry_at.get_or_insert(now() + RETRY_PAUSE);
                self.device.defer(tag, refused.unwrap_or_default())
            }
            Err(_) => self.device.finish(tag, &Outcome::Failed),
        }?;
        if !self.pins.is_empty() && !self.device.is_half_done(tag) {
            self.pins.remove(&tag);
        }
        self.has_answers = true;
        receipt.into_iter().for_each(|it| lane.confirm_delivery(it));
        Ok(())
    }

    fn has_output(&self) -> bool {
        self.has_answers || self.has_messages
    }

    /// At most one interrupt for each ring that has had answers.
    fn send(&mut self, lane: &mut Lane) -> Result<Option<Time>, End> {
        if self.retry_at.take_if(|at| *at <= lane.now()).is_some() {
            self.device.retry_deferred();
            self.watch()?;
        }
        if self.review_at.is_some_and(|at| at <= lane.now()) {
            self.review_life(lane)?;
            self.watch()?;
        }
        if mem::take(&mut self.has_answers) {
            self.has_messages |= self.device.notify()?;
            // An answer turns kicks off.
            self.watch()?;
        }
        if self.has_messages {
            self.converse(lane)?;
        }
        if self.log_at.is_none_or(|at| at <= lane.now()) {
            self.device.review_log()?;
            self.log_at = self.device.watches_log().then(|| lane.now() + LOG_PAUSE);
        }
        let at_once = self.has_messages.then(|| lane.now());
        Ok([at_once, self.log_at, self.retry_at, self.review_at].into_iter().flatten().min())
    }

    fn update(&mut self, export: &Export) {
        self.device.grow(export.size);
    }

    fn held_bytes(&self) -> usize {
        0
    }

    fn close(self: Box<Self>) -> bool {
        false
    }
}
