//! Sending as one the patches that continue each other.
//!
//! Each shares a block with the next, so they would otherwise go one round trip at a time.
//!
//! Invariant: only patches that have never been sent are joined, and none passes a piece that it
//! conflicts with. They then succeed or find no room together. A lost block parts them again.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::BytesMut;
use holdfast_block::{BLOCK_BYTES, Extent, Padding};
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::piece::{Ack, Piece, Work};
use super::requests::Requests;
use crate::Error;
use crate::context::{Context, Rare};

/// How many waiting pieces a patch may pass, to reach the one that it continues.
const MOST_PASSED: usize = 16;
/// Of a burst that is in somebody's way.
const MOST_PACED_BLOCKS: u16 = 17;

/// The bytes of its object that an unsent patch changes.
fn changed_by(piece: &Piece) -> Option<(Range<usize>, Ack)> {
    let Work::Patch { padding, ack, .. } = piece.work else { return None };
    let Extent { first, count, .. } = piece.extent;
    let [start, end] = [first, first + count].map(|it| usize::from(it) * BLOCK_BYTES);
    let is_plain = !piece.is_repeat && !piece.awaits_parents && ack != Ack::Insisted;
    is_plain.then(|| (start + usize::from(padding.head)..end - usize::from(padding.tail), ack))
}

/// Returns the piece, unless it has become a part of one that is waiting.
pub fn join(
    cx: &mut Context,
    requests: &mut Requests,
    waiting: &mut VecDeque<Piece>,
    piece: Piece,
) -> Option<Piece> {
    let Some((own, ack)) = changed_by(&piece) else { return Some(piece) };
    let most = if ack == Ack::Paced { MOST_PACED_BLOCKS } else { MAX_WRITE_BLOCKS };
    let end = piece.extent.first + piece.extent.count;
    let last = waiting.iter_mut().rev().take(MOST_PASSED).find(|it| it.conflicts_with(&piece));
    let Some(earlier) = last.filter(|it| {
        changed_by(it).is_some_and(|(bytes, its_ack)| bytes.end == own.start && its_ack == ack)
            && it.extent.object == piece.extent.object
            && end - it.extent.first <= most
    }) else {
        return Some(piece);
    };
    cx.rare.count(Rare::PatchJoined);
    earlier.request = requests.join(earlier, &piece);
    let (Work::Patch { padded, padding, .. }, Work::Patch { padded: more, padding: its, .. }) =
        (&mut earlier.work, &piece.work)
    else {
        unreachable!("both are patches")
    };
    let mut data = BytesMut::from(std::mem::take(padded));
    data.truncate(data.len() - usize::from(padding.tail));
    data.extend_from_slice(&more[its.head.into()..]);
    let (data, padding) = (data.freeze(), Padding { head: padding.head, tail: its.tail });
    (earlier.extent.count, earlier.class) =
        (end - earlier.extent.first, earlier.class.max(piece.class));
    match padding.is_empty() {
        true => earlier.become_write(data, ack),
        false => earlier.work = Work::Patch { padded: data, padding, ack },
    }
    None
}

/// A block that the patch needs is lost. If it is several, they wait again at `position`, each for its own fate.
pub fn fail(
    cx: &mut Context,
    requests: &mut Requests,
    (waiting, position): (&mut VecDeque<Piece>, usize),
    patch: &Piece,
) {
    let Some(parts) = requests.part(patch.request) else {
        return requests.finish(cx, patch.request, Err(Error::Damaged));
    };
    for part in parts.into_iter().rev() {
        waiting.insert(position, Piece { is_repeat: patch.is_repeat, ..part });
    }
}
