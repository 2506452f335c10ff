//! Messages as bytes on one connection. docs/design/transport.md gives the layout.
//!
//! Invariant: a frame is accepted only at its own position in its own direction of the connection
//! that it was sealed for, and a claimed length costs little memory until its bytes have arrived.

use std::collections::VecDeque;
use std::mem;

use bytes::{Buf, Bytes};
use holdfast_block::ChecksumKey;
use holdfast_map::Endpoint;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Message, Release, from_lane, version_of};

/// Far above any payload, because a lane's whole list of volumes is one message.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// A frame that lacks this much is worth a read of its own.
const MIN_DIRECT_BYTES: usize = 32 << 10;
/// So much is set aside for a frame that has begun to arrive, to spare moving it as it grows.
const MAX_RESERVED_BYTES: usize = 2 << 20;
/// Less for a lane, which may be hostile.
const MAX_RESERVED_FOR_LANE_BYTES: usize = 512 << 10;
const HEADER_BYTES: usize = size_of::<Header>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    body_bytes: U32,
    bulk_bytes: U32,
    version: U16,
    /// Exposes a damaged length at once, where the receiver would otherwise wait for the body.
    length_check: U16,
    checksum: U64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a message of {0} bytes is longer than its sender may send")]
    TooLong(usize),
    #[error("a message failed its checksum; if this recurs, check the network and the memory")]
    Damaged,
    #[error("an intact message could not be understood; run the same release everywhere")]
    Unintelligible,
    #[error("a message cannot be sent, because the other end speaks only {0}; upgrade it")]
    TooNew(Release),
}

/// One direction of one connection. Only a finished handshake makes one.
pub struct FrameKey {
    release: Release,
    key: ChecksumKey,
    frames: u64,
}

impl FrameKey {
    pub(crate) fn new(release: Release, seed: [u8; 32]) -> Self {
        Self { release, key: ChecksumKey::new(seed), frames: 0 }
    }

    /// The header of the next frame, for a test that needs a body which no message encodes to.
    pub fn seal(&mut self, body: &[u8], bulk_bytes: u32) -> Vec<u8> {
        self.header_for(body, bulk_bytes).as_bytes().into()
    }

    /// Ties the next frame to its position and lengths.
    fn place(&self, body_bytes: u32, bulk_bytes: u32) -> u64 {
        let mut place = [0; 16];
        place[..8].copy_from_slice(&self.frames.to_le_bytes());
        place[8..12].copy_from_slice(&body_bytes.to_le_bytes());
        place[12..].copy_from_slice(&bulk_bytes.to_le_bytes());
        self.key.of_bytes(&place).0
    }

    /// The bulk's own checksums are in the body, and its receiver verifies them.
    fn header_for(&mut self, body: &[u8], bulk_bytes: u32) -> Header {
        let body_bytes = body.len() as u32;
        let place = self.place(body_bytes, bulk_bytes);
        self.frames += 1;
        Header {
            body_bytes: body_bytes.into(),
            bulk_bytes: bulk_bytes.into(),
            version: version_of(self.release).into(),
            length_check: (place as u16).into(),
            checksum: (self.key.of_bytes(body).0 ^ place).into(),
        }
    }
}

/// Frames on their way out. It can be filled before there is a connection to seal them for.
#[derive(Default)]
pub struct FrameWriter {
    /// Until a connection has agreed one, messages are in the latest.
    agreed: Option<Release>,
    /// Headers and bodies.
    bytes: Vec<u8>,
    sealed: usize,
    sent: usize,
    /// What is unsent of each bulk, and where among `bytes` it belongs.
    bulks: VecDeque<(usize, Bytes)>,
    bulk_bytes: usize,
}

impl FrameWriter {
    /// Call it before anything is sealed. What has been pushed is encoded again if it must be.
    pub fn speak(&mut self, release: Release) -> Result<(), FrameError> {
        assert!(self.agreed.is_none() && self.sealed == 0, "a writer serves one connection");
        self.agreed = Some(release);
        if release == Release::LATEST {
            return Ok(());
        }
        let mut waiting = mem::replace(self, Self { agreed: Some(release), ..Self::default() });
        let key = || FrameKey::new(Release::LATEST, [0; 32]);
        let (mut reader, mut messages) = (FrameReader::new(key()), Vec::new());
        for part in waiting.seal(&mut key()) {
            reader.feed(part, Bytes::copy_from_slice, |it| messages.push(it))?;
        }
        messages.into_iter().try_for_each(|it| self.push(it))
    }

    /// After [`FrameError::TooNew`] all that was unsent is lost, and the connection must end.
    pub fn push(&mut self, mut message: Message) -> Result<(), FrameError> {
        let (start, first_bulk, mut bulk_bytes) = (self.bytes.len(), self.bulks.len(), 0);
        message.take_bulk(|part| {
            bulk_bytes += part.len();
            self.bulks.push_back((start, part));
        });
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        let release = self.agreed.unwrap_or(Release::LATEST);
        let Ok(bytes) = release.extend(mem::take(&mut self.bytes), &message) else {
            *self = Self::default();
            return Err(FrameError::TooNew(release));
        };
        self.bytes = bytes;
        let body_bytes = self.bytes.len() - start - HEADER_BYTES;
        if body_bytes + bulk_bytes > MAX_BODY_BYTES {
            self.bytes.truncate(start);
            self.bulks.truncate(first_bulk);
            return Err(FrameError::TooLong(body_bytes + bulk_bytes));
        }
        let (header, _) = split_frame(&mut self.bytes[start..]);
        header.body_bytes.set(body_bytes as u32);
        header.bulk_bytes.set(bulk_bytes as u32);
        self.bulks.range_mut(first_bulk..).for_each(|(at, _)| *at = self.bytes.len());
        self.bulk_bytes += bulk_bytes;
        Ok(())
    }

    pub fn unsent_bytes(&self) -> usize {
        self.bytes.len() - self.sent + self.bulk_bytes
    }

    /// Seals what has been pushed, and returns all that is still to be sent, in order.
    pub fn seal(&mut self, key: &mut FrameKey) -> impl Iterator<Item = &[u8]> + use<'_> {
        while self.sealed < self.bytes.len() {
            let (header, rest) = split_frame(&mut self.bytes[self.sealed..]);
            let body = &rest[..header.body_bytes.get() as usize];
            self.sealed += HEADER_BYTES + body.len();
            *header = key.header_for(body, header.bulk_bytes.get());
        }
        let (bytes, mut from) = (&self.bytes, self.sent);
        let bulks = self.bulks.iter().map(|(at, bulk)| (*at, &bulk[..]));
        (bulks.chain([(bytes.len(), &[][..])]))
            .flat_map(move |(at, bulk)| [&bytes[mem::replace(&mut from, at)..at], bulk])
            .filter(|part| !part.is_empty())
    }

    pub fn mark_sent(&mut self, mut bytes: usize) {
        while let Some((at, bulk)) = self.bulks.front_mut()
            && self.sent + bytes > *at
        {
            bytes -= *at - mem::replace(&mut self.sent, *at);
            let part = bytes.min(bulk.len());
            bulk.advance(part);
            (bytes, self.bulk_bytes) = (bytes - part, self.bulk_bytes - part);
            self.bulks.pop_front_if(|(_, bulk)| bulk.is_empty());
        }
        self.sent += bytes;
        assert!(self.sent <= self.sealed);
        // Moving the rest only when it is the smaller part keeps the cost linear.
        if 2 * self.sent >= self.bytes.len() {
            self.bytes.drain(..self.sent);
            self.bulks.iter_mut().for_each(|(at, _)| *at -= self.sent);
            self.sealed -= self.sent;
            self.sent = 0;
        }
    }

    /// Gives back the memory that a burst left behind.
    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
    }
}

fn split_frame(bytes: &mut [u8]) -> (&mut Header, &mut [u8]) {
    Header::mut_from_prefix(bytes).expect("every pushed frame has a header")
}

/// Frames on their way in. After an error the connection is beyond use.
pub struct FrameReader {
    key: FrameKey,
    /// The start of a frame whose end has not arrived.
    partial: Vec<u8>,
    most_bytes: usize,
    most_reserved: usize,
    may_decode: fn(&[u8]) -> bool,
}

impl FrameReader {
    pub fn new(key: FrameKey) -> Self {
        Self {
            key,
            partial: Vec::new(),
            most_bytes: MAX_BODY_BYTES,
            most_reserved: MAX_RESERVED_BYTES,
            may_decode: |_| true,
        }
    }

    /// For what a lane sends to this endpoint, which is held to much lower limits.
    pub fn for_lane(key: FrameKey, to: Endpoint) -> Self {
        let (most_bytes, may_decode) = (from_lane::most_bytes(to), from_lane::may_decode);
        Self {
            most_bytes,
            most_reserved: MAX_RESERVED_FOR_LANE_BYTES,
            may_decode,
            ..Self::new(key)
        }
    }

    /// The memory that is set aside for a frame whose end has not arrived.
    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// Hands each message that `input` completes to `accept`. Whole frames are decoded in place,
    /// and `keep` makes their bulks outlive `input`.
    pub fn feed(
        &mut self,
        mut input: &[u8],
        mut keep: impl FnMut(&[u8]) -> Bytes,
        mut accept: impl FnMut(Message),
    ) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.partial.is_empty()
                && let Some(frame) = input.split_off(..self.frame_bytes(input)?)
            {
                accept(self.open(frame, &mut keep)?);
                continue;
            }
            let missing = self.frame_bytes(&self.partial)? - self.partial.len();
            self.partial.reserve(missing.min(self.most_reserved) + HEADER_BYTES);
            let (taken, rest) = input.split_at(missing.min(input.len()));
            self.partial.extend_from_slice(taken);
            input = rest;
            if self.partial.len() == self.frame_bytes(&self.partial)? {
                let frame = Bytes::from(mem::take(&mut self.partial));
                accept(self.open(&frame, |bulk| frame.slice_ref(bulk))?);
            }
        }
        Ok(())
    }

    /// If much of a frame is still to come, where to append it, which spares a copy. It has room
    /// for the next header too, so that a run of large frames is all read in this way. Call
    /// [`Self::filled`] afterwards.
    pub fn large_frame(&mut self) -> Option<&mut Vec<u8>> {
        let missing = self.frame_bytes(&self.partial).ok()? - self.partial.len();
        (missing >= MIN_DIRECT_BYTES).then(|| {
            self.partial.reserve(missing.min(self.most_reserved) + HEADER_BYTES);
            &mut self.partial
        })
    }

    pub fn filled(&mut self, accept: impl FnMut(Message)) -> Result<(), FrameError> {
        if self.partial.len() < self.frame_bytes(&self.partial)? {
            return Ok(());
        }
        let input = Bytes::from(mem::take(&mut self.partial));
        self.feed(&input, |bulk| input.slice_ref(bulk), accept)
    }

    /// How long the frame that begins with `start` is, as far as can be told yet.
    fn frame_bytes(&self, start: &[u8]) -> Result<usize, FrameError> {
        let Ok((header, _)) = Header::ref_from_prefix(start) else { return Ok(HEADER_BYTES) };
        let (body_bytes, bulk_bytes) = (header.body_bytes.get(), header.bulk_bytes.get());
        let length_check = self.key.place(body_bytes, bulk_bytes) as u16;
        if header.version != version_of(self.key.release) || header.length_check != length_check {
            return Err(FrameError::Damaged);
        }
        match body_bytes.saturating_add(bulk_bytes) as usize {
            bytes if bytes <= self.most_bytes => Ok(HEADER_BYTES + bytes),
            bytes => Err(FrameError::TooLong(bytes)),
        }
    }

    /// `keep` makes a bulk outlive `frame`.
    fn open(
        &mut self,
        frame: &[u8],
        keep: impl FnOnce(&[u8]) -> Bytes,
    ) -> Result<Message, FrameError> {
        let (header, rest) = Header::ref_from_prefix(frame).expect("the frame was measured");
        let (body, bulk) = rest.split_at(header.body_bytes.get() as usize);
        if self.key.header_for(body, bulk.len() as u32).as_bytes() != header.as_bytes() {
            return Err(FrameError::Damaged);
        } else if !(self.may_decode)(body) {
            return Err(FrameError::TooLong(body.len()));
        }
        let Ok(mut message) = self.key.release.decode::<Message>(body) else {
            return Err(FrameError::Unintelligible);
        };
        if !bulk.is_empty() && !message.put_bulk(keep(bulk)) {
            return Err(FrameError::Unintelligible);
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{
        BLOCK_BYTES, Block, Checksum, Content, Epoch, Extent, ObjectKey, Payload, Version,
    };
    use proptest::prelude::*;

    use super::*;
    use crate::control::{Report, ToManager};
    use crate::peer::{AppendHeader, Body, Envelope, Operation, Order};
    use crate::stream::{Reply, StreamId, ToLane};

    fn key() -> FrameKey {
        FrameKey::new(Release::LATEST, [7; 32])
    }

    fn message(bytes: usize) -> Message {
        let report = Report {
            server: "x".repeat(bytes),
            place: 0,
            drives: Vec::new(),
            sequel: Default::default(),
        };
        Message::ToManager(ToManager::Report(report))
    }

    fn append(bytes: usize) -> Message {
        let extent = Extent { object: ObjectKey::default(), first: 0, count: 1 };
        let bytes = (0..bytes).map(|n| (n % 251) as u8).collect();
        let operation = Operation::Write { extent, payload: Payload { checksums: vec![], bytes } };
        let header =
            AppendHeader { sequence: 1, settled: Version::ZERO, sent: 0, map_version: None };
        let order = Order::Append { header, operation, report_held: true };
        let (group, from, to) = Default::default();
        let body = Body::Order { incarnation: 0, order };
        Message::Peer(Envelope {
            group,
            from,
            start: Default::default(),
            to,
            epoch: Epoch::ZERO,
            body,
        })
    }

    /// Every third block has no data.
    fn answer(count: usize, block_bytes: usize) -> Message {
        let content = |n| match n % 3 {
            2 => Content::Zero,
            _ => Content::Data { checksum: Checksum(7), bytes: vec![n as u8; block_bytes].into() },
        };
        let blocks = (0..count).map(|n| Block { content: content(n), ..Block::ABSENT }).collect();
        let (group, volume, claim) = Default::default();
        let stream = StreamId { group, volume, claim, number: 1 };
        let reply = Reply::Blocks {
            epoch: Epoch::ZERO,
            id: 1,
            blocks,
            load: Default::default(),
            empty_after: 0,
            attestation: None,
        };
        Message::ToLane(ToLane { stream, reply })
    }

    fn encode(messages: &[Message]) -> Vec<u8> {
        let mut writer = FrameWriter::default();
        messages.iter().for_each(|message| writer.push(message.clone()).unwrap());
        writer.seal(&mut key()).flatten().copied().collect()
    }

    fn decode(key: FrameKey, bytes: &[u8]) -> (Vec<Message>, Result<(), FrameError>) {
        let mut messages = Vec::new();
        let result = FrameReader::new(key)
            .feed(bytes, Bytes::copy_from_slice, |message| messages.push(message));
        (messages, result)
    }

    #[test]
    fn every_flipped_bit_outside_the_bulk_is_noticed_without_waiting_for_more() {
        let cases = [(message(40), 0), (append(99), 99), (answer(3, BLOCK_BYTES), 2 * BLOCK_BYTES)];
        for (message, bulk_bytes) in cases {
            let intact = encode(&[message]);
            for bit in 0..(intact.len() - bulk_bytes) * 8 {
                let mut bytes = intact.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(decode(key(), &bytes), (vec![], Err(FrameError::Damaged)), "bit {bit}");
            }
        }
    }

    #[test]
    fn a_frame_is_void_anywhere_but_in_its_place() {
        let frame = encode(&[message(1)]);
        assert_eq!(decode(key(), &frame.repeat(2)), (vec![message(1)], Err(FrameError::Damaged)));
        assert_eq!(
            decode(FrameKey::new(Release::LATEST, [8; 32]), &frame),
            (vec![], Err(FrameError::Damaged))
        );
    }

    #[test]
    fn what_waited_for_a_connection_is_sent_in_the_release_that_it_agrees() {
        let other = Release::numbered(Release::LATEST.number() + 1);
        let other_key = || FrameKey::new(other, [7; 32]);
        let sent = vec![append(99), answer(3, BLOCK_BYTES), message(4)];
        let mut writer = FrameWriter::default();
        sent[..2].iter().for_each(|it| writer.push(it.clone()).unwrap());
        writer.speak(other).unwrap();
        writer.push(sent[2].clone()).unwrap();
        let bytes = Vec::from_iter(writer.seal(&mut other_key()).flatten().copied());
        assert_eq!(decode(other_key(), &bytes), (sent, Ok(())));
        assert_eq!(decode(key(), &bytes), (vec![], Err(FrameError::Damaged)));
    }

    #[test]
    fn the_length_limit_binds_both_ends() {
        let mut writer = FrameWriter::default();
        assert!(matches!(writer.push(message(MAX_BODY_BYTES)), Err(FrameError::TooLong(_))));
        assert_eq!(writer.unsent_bytes(), 0);
        let header = key().header_for(&vec![0; MAX_BODY_BYTES], 1);
        assert!(matches!(decode(key(), header.as_bytes()).1, Err(FrameError::TooLong(_))));
    }

    proptest! {
        #[test]
        fn messages_survive_any_segmentation(
            sizes in prop::collection::vec((0..600usize, 0..4), 1..20),
            segment in prop_oneof![1..700usize, 700..50_000usize],
        ) {
            let either = |(size, kind)| match kind {
                0 => append(size * 200),
                1 => answer(size / 20, BLOCK_BYTES),
                2 => answer(size, 0),
                _ => message(size),
            };
            let sent: Vec<_> = sizes.into_iter().map(either).collect();
            let (mut writer, mut sealing) = (FrameWriter::default(), key());
            let (mut reader, mut received) = (FrameReader::new(key()), Vec::new());
            let mut unpushed = sent.iter().cloned();
            while unpushed.next().map(|m| writer.push(m)).is_some() || writer.unsent_bytes() > 0 {
                let unsent = writer.seal(&mut sealing).flatten();
                let bytes: Vec<_> = unsent.take(segment).copied().collect();
                let accept = |message| received.push(message);
                if let Some(frame) = reader.large_frame() {
                    frame.extend_from_slice(&bytes);
                    reader.filled(accept).unwrap();
                } else {
                    reader.feed(&bytes, Bytes::copy_from_slice, accept).unwrap();
                }
                writer.mark_sent(bytes.len());
            }
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn sealed_nonsense_never_panics(body in prop::collection::vec(0..8u8, 0..200)) {
            let frame = [key().header_for(&body, 0).as_bytes(), &body].concat();
            let (messages, result) = decode(key(), &frame);
            prop_assert!(messages.len() == 1 || result == Err(FrameError::Unintelligible));
        }
    }
}
