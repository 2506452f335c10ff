//! What QEMU asks on the control socket.
//!
//! Invariant: messages are obeyed in order, and none while a stop is unanswered. So a ring is never
//! replaced under a request.

use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::Arc;

use vhost::vhost_user::message::{
    BackendReq, FrontendReq as Ask, VhostUserConfig, VhostUserHeaderFlag, VhostUserInflight,
    VhostUserLog, VhostUserMemory, VhostUserMemoryRegion, VhostUserProtocolFeatures as Protocol,
    VhostUserVirtioFeatures as Transport, VhostUserVringAddr, VhostUserVringState,
};
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use vm_memory::ByteValued;

use super::bells::{Interrupt, Kick};
use super::channel::{self, Message};
use super::memo::{MEMO_BYTES, Memo};
use super::shared_log::Share;
use super::{Device, LastFlush, Queue, Running, Stop};
use crate::Error;
use crate::block::MAX_RINGS;
use crate::ring::{Addresses, Mark, Ring};

const MESSAGES_PER_TURN: usize = 16;
/// Adding and removing single regions is left out: between the two, a running ring may be nowhere.
const PROTOCOL: Protocol = Protocol::MQ
    .union(Protocol::LOG_SHMFD)
    .union(Protocol::REPLY_ACK)
    .union(Protocol::BACKEND_REQ)
    .union(Protocol::CONFIG)
    .union(Protocol::INFLIGHT_SHMFD);

impl Device {
    /// Obeys a few messages. Returns whether more may be waiting.
    pub fn converse(&mut self) -> Result<bool, Error> {
        for _ in 0..MESSAGES_PER_TURN {
            if self.stop.is_some() || self.hold.is_some() {
                return Ok(false);
            } else if self.memory.go_on_marking()? {
                self.share.iter().for_each(Share::search_anew);
                return Ok(true);
            }
            let Some(message) = self.inbox.receive(&self.socket, &mut self.keeper)? else {
                return Ok(false);
            };
            self.obey(message)?;
        }
        Ok(true)
    }

    fn obey(&mut self, mut message: Message) -> Result<(), Error> {
        let request = message.request;
        let reply = |socket, body: &[u8]| channel::reply(socket, request, body);
        match request {
            Ask::GET_FEATURES => {
                self.look_for_answer();
                reply(&self.socket, (self.disk.features() | Transport::all().bits()).as_slice())
            }
            Ask::GET_PROTOCOL_FEATURES => reply(&self.socket, PROTOCOL.bits().as_slice()),
            Ask::GET_QUEUE_NUM => reply(&self.socket, u64::from(MAX_RINGS).as_slice()),
            Ask::GET_CONFIG => {
                let (asked, space) =
                    (message.read::<VhostUserConfig>(0)?, self.disk.config_space());
                let part =
                    space.get(asked.offset as usize..).and_then(|it| it.get(..asked.size as usize));
                let part = part.ok_or(Error::Protocol("it reads past the configuration space"))?;
                self.size_told = (self.running_count() > 0).then_some(self.disk.size_bytes);
                self.note_config_read();
                reply(&self.socket, &[asked.as_slice(), part].concat())
            }
            Ask::SET_LOG_BASE => {
                // No log is lost, and QEMU takes a hang-up in place of this reply in its stride.
                self.check_count()?;
                let VhostUserLog { mmap_size, mmap_offset } = message.read(0)?;
                self.memory.set_log(&message.take_file()?, mmap_offset, mmap_size)?;
                self.share_log()?;
                reply(&self.socket, &message.body)
            }
            Ask::GET_INFLIGHT_FD => {
                self.look_for_answer();
                message.read::<VhostUserInflight>(0)?;
                let place = [MEMO_BYTES, 0].map(u64::to_ne_bytes);
                message.body[..size_of_val(&place)].copy_from_slice(place.as_flattened());
                let (flags, file) = (VhostUserHeaderFlag::REPLY, Memo::blank_file()?);
                let file = self.keeper.vet(file)?;
                channel::send(&self.socket, request.into(), flags, &message.body, &[file.as_fd()])
            }
            Ask::GET_VRING_BASE => self.begin_stop(message.read::<VhostUserVringState>(0)?.index),
            // QEMU waits for this before it starts the guest's processors. It ignores an error.
            Ask::SET_VRING_ENABLE if self.is_stale && message.wants_ack => {
                self.hold = Some(self.migrations.hold());
                Ok(())
            }
            _ => {
                if message.wants_ack {
                    self.look_for_answer();
                }
                self.apply(&mut message)?;
                if message.wants_ack { reply(&self.socket, 0_u64.as_slice()) } else { Ok(()) }
            }
        }
    }

    /// The requests that have no reply of their own.
    fn apply(&mut self, message: &mut Message) -> Result<(), Error> {
        match message.request {
            Ask::SET_OWNER | Ask::SET_PROTOCOL_FEATURES | Ask::SET_VRING_ERR => {}
            Ask::SET_FEATURES => {
                self.features = message.read(0)?;
                let is_logging = self.features & Transport::LOG_ALL.bits() != 0;
                if std::mem::replace(&mut self.memory.is_logging, is_logging) && !is_logging {
                    self.end_logging()?;
                }
                self.share_log()?;
            }
            Ask::SET_BACKEND_REQ_FD => {
                self.back_channel = Some(message.take_file()?);
                self.ask_whether_open();
            }
            Ask::SET_INFLIGHT_FD => {
                let offset = message.read::<VhostUserInflight>(0)?.mmap_offset;
                let memo = Memo::open(&message.take_file()?, offset, &self.memory.fuse)?;
                self.memo = Some(Arc::new(memo));
            }
            Ask::SET_MEM_TABLE => {
                if message.read::<VhostUserMemory>(0)?.num_regions as usize != message.files.len() {
                    return Err(Error::Protocol("each region of memory needs one file descriptor"));
                }
                let place =
                    |nth| size_of::<VhostUserMemory>() + nth * size_of::<VhostUserMemoryRegion>();
                let regions = (0..message.files.len()).map(|nth| message.read(place(nth)));
                let regions = regions.collect::<Result<Vec<_>, _>>()?;
                self.memory.set_table(regions.into_iter().zip(message.files.drain(..)))?;
            }
            Ask::SET_VRING_NUM | Ask::SET_VRING_BASE | Ask::SET_VRING_ENABLE => {
                let VhostUserVringState { index, num } = message.read(0)?;
                let num =
                    num.try_into().map_err(|_| Error::Protocol("a ring's index is too high"))?;
                let queue = self.queue(index)?;
                match message.request {
                    Ask::SET_VRING_NUM => queue.size = num,
                    Ask::SET_VRING_BASE => queue.base = num,
                    _ => queue.is_enabled = num != 0,
                }
            }
            Ask::SET_VRING_ADDR => {
                let VhostUserVringAddr { index, descriptor, available, used, .. } =
                    message.read(0)?;
                let addresses = Some(Addresses {
                    descriptors: self.memory.locate(descriptor)?,
                    available: self.memory.locate(available)?,
                    used: self.memory.locate(used)?,
                });
                // QEMU names them again when a migration begins or ends.
                let queue = self.queue(index)?;
                if queue.running.is_some() && queue.addresses != addresses {
                    return Err(Error::Protocol("a running ring was moved"));
                }
                queue.addresses = addresses;
            }
            Ask::SET_VRING_CALL => {
                let queue = self.queue(ring_number(message)?)?;
                queue.interrupt = message.files.pop().map(Interrupt::new).transpose()?;
                queue.repeat_interrupt()?;
            }
            Ask::SET_VRING_KICK => {
                let kick = Kick::new(message.take_file()?, self.registry.clone(), self.kick_token)?;
                self.start(ring_number(message)?, kick)?;
            }
            _ => return Err(Error::Protocol("it uses a feature that was not offered")),
        }
        Ok(())
    }

    fn queue(&mut self, index: u32) -> Result<&mut Queue, Error> {
        if index >= MAX_RINGS.into() {
            return Err(Error::Protocol("a ring's number is too high"));
        }
        self.queues.resize_with(self.queues.len().max(index as usize + 1), Queue::default);
        Ok(&mut self.queues[index as usize])
    }

    fn start(&mut self, index: u32, kick: Kick) -> Result<(), Error> {
        let queue = self.queue(index)?;
        if let Some(running) = &mut queue.running {
            running._kick = kick;
            return Ok(());
        }
        let addresses =
            queue.addresses.ok_or(Error::Protocol("a ring starts before it is placed"))?;
        let (size, base) = (queue.size, queue.base);
        let has_event_index = self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0;
        let ring = Ring::start(&self.memory, size, addresses, has_event_index)?;
        self.stopped.clear();
        ring.arrivals().for_each(|it| self.arrivals.follow(it));
        if ring.flags().mark(&self.memory)? == Mark::None {
            // The guest has reset its disk.
            self.queues.iter_mut().for_each(|it| it.left = None);
        }
        self.take_over(&ring, base)?;
        let is_first = self.running_count() == 0;
        let queue = &mut self.queues[index as usize];
        queue.running = Some(Running { ring, _kick: kick, is_broken: false });
        queue.is_enabled |= self.features & Transport::PROTOCOL_FEATURES.bits() == 0;
        queue.repeat_interrupt()?;
        if is_first {
            self.announce_size();
        }
        self.share_log()
    }

    pub(super) fn running_count(&self) -> usize {
        self.queues.iter().filter(|queue| queue.running.is_some()).count()
    }

    fn begin_stop(&mut self, index: u32) -> Result<(), Error> {
        let is_last = self.queue(index)?.running.is_some() && self.running_count() == 1;
        let flush = if is_last { LastFlush::Owed } else { LastFlush::Over };
        self.stop = Some(Stop { queue: index as usize, flush });
        // Disks that other gateways serve may have changed pages.
        self.mark_as_unsent()?;
        self.notify().map(drop)
    }

    pub(super) fn end_stop(&mut self) -> Result<bool, Error> {
        let has_ended = |stop: &Stop| stop.flush == LastFlush::Over && self.is_drained(stop.queue);
        let Some(Stop { queue: index, .. }) = self.stop.filter(has_ended) else { return Ok(false) };
        self.stop = None;
        let queue = &mut self.queues[index];
        if let Some(running) = queue.running.take() {
            (queue.base, queue.left) = (running.ring.used_index(), running.ring.arrivals().next());
            self.stopped.push(running.ring);
        }
        let state = VhostUserVringState::new(index as u32, queue.base.into());
        if self.running_count() == 0 {
            self.mark_as_stopped()?;
        }
        let freed = self.write_order.forget(index);
        self.offer_again(freed);
        channel::reply(&self.socket, Ask::GET_VRING_BASE, state.as_slice()).map(|()| true)
    }

    /// QEMU ignores this while the disk is stopped, so it is tried again at each start.
    pub(super) fn announce_size(&self) {
        if let Some(socket) = &self.back_channel
            && self.size_told != Some(self.disk.size_bytes)
            && self.running_count() > 0
        {
            // If the socket is full, the news is in it already.
            let news = BackendReq::CONFIG_CHANGE_MSG.into();
            let _ = channel::send(socket, news, VhostUserHeaderFlag::empty(), &[], &[]);
        }
    }
}

/// A socket that is closed with a request unread gives its peer an error in place of a plain end. QEMU aborts on
/// that as it begins a migration.
impl Drop for Device {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Both);
        let mut skip = || self.inbox.receive(&self.socket, &mut self.keeper).is_ok();
        (0..MESSAGES_PER_TURN).all(|_| skip());
    }
}

impl Queue {
    /// The last may have died with another gateway, or gone to a descriptor that QEMU has replaced.
    pub(super) fn repeat_interrupt(&self) -> Result<(), Error> {
        let interrupt = self.interrupt.as_ref().filter(|_| self.running.is_some());
        interrupt.map_or(Ok(()), Interrupt::raise)
    }
}

fn ring_number(message: &Message) -> Result<u32, Error> {
    Ok((message.read::<u64>(0)? as u8).into())
}
