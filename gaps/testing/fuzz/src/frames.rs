//! The handshake and the frames, from a peer that has the keys and from a network that has not.
//!
//! Invariant: a frame that nobody altered arrives as it was sent, however the stream is cut.

use bytes::Bytes;
use holdfast_block::ClusterId;
use holdfast_golden::input::Input;
use holdfast_map::Endpoint;
use holdfast_wire::Message;
use holdfast_wire::frame::{FrameError, FrameKey, FrameReader, FrameWriter};
use holdfast_wire::handshake::{Greeting, Greetings, Member, Side};
use serde::Deserialize;

use crate::edit::Edit;

#[derive(Deserialize)]
enum Step {
    Honest(Message),
    /// Altered before it is sealed. It may claim more bulk than it has.
    Forged {
        message: Message,
        edits: Vec<Edit>,
        bulk: Bytes,
        claimed_bulk: Option<u32>,
    },
    /// Altered after it is sealed.
    Damaged(Message, Edit),
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let Some((dialer, acceptor, edit, piece)) = input.value::<(_, _, _, u16)>() else { return };
    let Some((mut key, receiving)) = shake_hands(dialer, acceptor, edit) else { return };
    let (mut reader, mut is_intact) = (FrameReader::new(receiving), true);
    for step in input.steps() {
        let (frame, expected) = match step {
            Step::Honest(message) => match seal(&mut key, message.clone()) {
                frame if frame.is_empty() => continue,
                frame => (frame, Some(message)),
            },
            Step::Forged { message, edits, bulk, claimed_bulk } => {
                let mut body = postcard::to_stdvec(&message).expect("it is plain data");
                edits.iter().for_each(|edit| edit.apply(&mut body));
                let header = key.seal(&body, claimed_bulk.unwrap_or(bulk.len() as u32));
                ([&header[..], &body, &bulk].concat(), None)
            }
            Step::Damaged(message, edit) => {
                let mut frame = seal(&mut key, message);
                edit.apply(&mut frame);
                (frame, None)
            }
        };
        is_intact &= expected.is_some();
        let received = receive(&mut reader, &frame, usize::from(piece) + 1 + frame.len() / 64);
        if is_intact {
            assert!(received == Ok(Vec::from_iter(expected)), "{received:?}");
        } else if received.is_err() {
            return;
        }
    }
}

/// The dialer's key for sending and the acceptor's for receiving, if they still agree after an edit
/// to the dialer's greeting.
fn shake_hands(from: Endpoint, to: Endpoint, edit: Option<Edit>) -> Option<(FrameKey, FrameKey)> {
    let greet = |endpoint| Greeting::new(Member { cluster: ClusterId(1), endpoint }, to, false);
    let (first, second) = (greet(from), greet(to));
    let mut heard = first.bytes().to_vec();
    edit.iter().for_each(|edit| edit.apply(&mut heard));
    let is_altered = heard != first.bytes();
    let acceptor = Greetings::new(Side::Acceptor, second.clone(), Greeting::parse(&heard).ok()??);
    let dialer = Greetings::new(Side::Dialer, first, second).expect("nobody altered these");
    let [dialer, acceptor] = [dialer, acceptor.ok()?].map(|it| it.challenge(&[1; 32]));
    let accepted = acceptor.verify(&dialer.proof());
    assert_eq!(accepted.is_err(), is_altered);
    Some((dialer.verify(&acceptor.proof()).ok()?.sending, accepted.ok()?.receiving))
}

/// Empty if the message is too long to send.
fn seal(key: &mut FrameKey, message: Message) -> Vec<u8> {
    let mut writer = FrameWriter::default();
    let _ = writer.push(message);
    let frame = writer.seal(key).collect::<Vec<_>>().concat();
    writer.mark_sent(frame.len());
    assert_eq!(writer.unsent_bytes(), 0);
    frame
}

fn receive(
    reader: &mut FrameReader,
    bytes: &[u8],
    piece: usize,
) -> Result<Vec<Message>, FrameError> {
    let mut messages = Vec::new();
    for piece in bytes.chunks(piece) {
        let accept = |message| messages.push(message);
        match reader.large_frame() {
            Some(frame) => {
                frame.extend_from_slice(piece);
                reader.filled(accept)?;
            }
            None => reader.feed(piece, Bytes::copy_from_slice, accept)?,
        }
    }
    Ok(messages)
}
