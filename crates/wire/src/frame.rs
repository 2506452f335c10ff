//! Messages as bytes on one connection. docs/transport.md gives the layout.
//!
//! Invariant: a frame is accepted only at its own position in its own direction of the connection
//! that it was sealed for, and memory is spent only on bytes that have really arrived.

use holdfast_block::ChecksumKey;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Message, PROTOCOL_VERSION};

/// Far above any payload, because a lane's whole list of volumes is one message.
pub const MAX_BODY_BYTES: usize = 32 << 20;
const HEADER_BYTES: usize = size_of::<Header>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    body_bytes: U32,
    version: U16,
    /// Exposes a damaged length at once, where the receiver would otherwise wait for the body.
    length_check: U16,
    checksum: U64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a message of {0} bytes is over the limit of {MAX_BODY_BYTES}")]
    TooLong(usize),
    #[error("a message failed its checksum; if this recurs, check the network and the memory")]
    Damaged,
    #[error("an intact message could not be understood; run the same release everywhere")]
    Unintelligible,
}

/// One direction of one connection. Only a finished handshake makes one.
pub struct FrameKey {
    key: ChecksumKey,
    frames: u64,
}

impl FrameKey {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self { key: ChecksumKey::new(seed), frames: 0 }
    }

    /// Ties the next frame to its position and length.
    fn place(&self, body_bytes: u32) -> u64 {
        let mut place = [0; 12];
        place[..8].copy_from_slice(&self.frames.to_le_bytes());
        place[8..].copy_from_slice(&body_bytes.to_le_bytes());
        self.key.of_bytes(&place).0
    }

    fn header_for(&mut self, body: &[u8]) -> Header {
        let body_bytes = body.len() as u32;
        let place = self.place(body_bytes);
        self.frames += 1;
        Header {
            body_bytes: body_bytes.into(),
            version: PROTOCOL_VERSION.into(),
            length_check: (place as u16).into(),
            checksum: (self.key.of_bytes(body).0 ^ place).into(),
        }
    }
}

/// Frames on their way out. It can be filled before there is a connection to seal them for.
#[derive(Default)]
pub struct FrameWriter {
    bytes: Vec<u8>,
    sealed: usize,
    sent: usize,
}

impl FrameWriter {
    pub fn push(&mut self, message: &Message) -> Result<(), FrameError> {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        postcard::to_io(message, &mut self.bytes).expect("a vector takes any message");
        let body_bytes = self.bytes.len() - start - HEADER_BYTES;
        if body_bytes > MAX_BODY_BYTES {
            self.bytes.truncate(start);
            return Err(FrameError::TooLong(body_bytes));
        }
        split_frame(&mut self.bytes[start..]).0.body_bytes.set(body_bytes as u32);
        Ok(())
    }

    pub fn unsent_bytes(&self) -> usize {
        self.bytes.len() - self.sent
    }

    /// Seals what has been pushed, and returns all that is still to be sent.
    pub fn seal(&mut self, key: &mut FrameKey) -> &[u8] {
        while self.sealed < self.bytes.len() {
            let (header, rest) = split_frame(&mut self.bytes[self.sealed..]);
            let body = &rest[..header.body_bytes.get() as usize];
            *header = key.header_for(body);
            self.sealed += HEADER_BYTES + body.len();
        }
        &self.bytes[self.sent..]
    }

    pub fn mark_sent(&mut self, bytes: usize) {
        self.sent += bytes;
        assert!(self.sent <= self.sealed);
        // Moving the rest only when it is the smaller part keeps the cost linear.
        if self.sent >= self.unsent_bytes() {
            self.bytes.drain(..self.sent);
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
}

impl FrameReader {
    pub fn new(key: FrameKey) -> Self {
        Self { key, partial: Vec::new() }
    }

    /// Hands each message that `input` completes to `accept`. Whole frames are decoded in place.
    pub fn feed(
        &mut self,
        mut input: &[u8],
        mut accept: impl FnMut(Message),
    ) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.partial.is_empty()
                && let Some(frame) = input.split_off(..self.frame_bytes(input)?)
            {
                accept(open(&mut self.key, frame)?);
                continue;
            }
            let missing = self.frame_bytes(&self.partial)? - self.partial.len();
            let (taken, rest) = input.split_at(missing.min(input.len()));
            self.partial.extend_from_slice(taken);
            input = rest;
            if self.partial.len() == self.frame_bytes(&self.partial)? {
                accept(open(&mut self.key, &self.partial)?);
                self.partial.clear();
            }
        }
        Ok(())
    }

    /// Gives back the memory that a burst left behind.
    pub fn shrink(&mut self) {
        self.partial.shrink_to_fit();
    }

    /// How long the frame that begins with `start` is, as far as can be told yet.
    fn frame_bytes(&self, start: &[u8]) -> Result<usize, FrameError> {
        let Ok((header, _)) = Header::ref_from_prefix(start) else { return Ok(HEADER_BYTES) };
        let length_check = self.key.place(header.body_bytes.get()) as u16;
        if header.version != PROTOCOL_VERSION || header.length_check != length_check {
            return Err(FrameError::Damaged);
        }
        match header.body_bytes.get() as usize {
            body_bytes @ ..=MAX_BODY_BYTES => Ok(HEADER_BYTES + body_bytes),
            body_bytes => Err(FrameError::TooLong(body_bytes)),
        }
    }
}

fn open(key: &mut FrameKey, frame: &[u8]) -> Result<Message, FrameError> {
    let (header, body) = frame.split_at(HEADER_BYTES);
    if key.header_for(body).as_bytes() != header {
        return Err(FrameError::Damaged);
    }
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        _ => Err(FrameError::Unintelligible),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::control::{Report, ToManager};

    fn key() -> FrameKey {
        FrameKey::new([7; 32])
    }

    fn message(bytes: usize) -> Message {
        let report = Report { server: "x".repeat(bytes), drives: Vec::new() };
        Message::ToManager(ToManager::Report(report))
    }

    fn encode(messages: &[Message]) -> Vec<u8> {
        let mut writer = FrameWriter::default();
        messages.iter().for_each(|message| writer.push(message).unwrap());
        writer.seal(&mut key()).to_vec()
    }

    fn decode(key: FrameKey, bytes: &[u8]) -> (Vec<Message>, Result<(), FrameError>) {
        let mut messages = Vec::new();
        let result = FrameReader::new(key).feed(bytes, |message| messages.push(message));
        (messages, result)
    }

    #[test]
    fn every_flipped_bit_is_noticed_without_waiting_for_more() {
        let intact = encode(&[message(40)]);
        for bit in 0..intact.len() * 8 {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(key(), &bytes), (vec![], Err(FrameError::Damaged)), "bit {bit}");
        }
    }

    #[test]
    fn a_frame_is_void_anywhere_but_in_its_place() {
        let frame = encode(&[message(1)]);
        assert_eq!(decode(key(), &frame.repeat(2)), (vec![message(1)], Err(FrameError::Damaged)));
        assert_eq!(decode(FrameKey::new([8; 32]), &frame), (vec![], Err(FrameError::Damaged)));
    }

    #[test]
    fn the_length_limit_binds_both_ends() {
        let mut writer = FrameWriter::default();
        assert!(matches!(writer.push(&message(MAX_BODY_BYTES)), Err(FrameError::TooLong(_))));
        assert_eq!(writer.unsent_bytes(), 0);
        let header = key().header_for(&vec![0; MAX_BODY_BYTES + 1]);
        assert!(matches!(decode(key(), header.as_bytes()).1, Err(FrameError::TooLong(_))));
    }

    proptest! {
        #[test]
        fn messages_survive_any_segmentation(
            sizes in prop::collection::vec(0..600usize, 1..20),
            segment in 1..700usize,
        ) {
            let sent: Vec<_> = sizes.into_iter().map(message).collect();
            let (mut writer, mut sealing) = (FrameWriter::default(), key());
            let (mut reader, mut received) = (FrameReader::new(key()), Vec::new());
            let mut unpushed = sent.iter();
            while unpushed.next().map(|m| writer.push(m)).is_some() || writer.unsent_bytes() > 0 {
                let bytes = writer.seal(&mut sealing);
                let length = bytes.len().min(segment);
                reader.feed(&bytes[..length], |message| received.push(message)).unwrap();
                writer.mark_sent(length);
            }
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn sealed_nonsense_never_panics(body in prop::collection::vec(0..8u8, 0..200)) {
            let frame = [key().header_for(&body).as_bytes(), &body].concat();
            let (messages, result) = decode(key(), &frame);
            prop_assert!(messages.len() == 1 || result == Err(FrameError::Unintelligible));
        }
    }
}
