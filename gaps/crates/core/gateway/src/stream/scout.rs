//! Leaving out the zeros that would fall on nothing.
//!
//! Invariant: a piece is left out only if neither the volume nor any parent had its object, at a moment
//! when nothing later could have passed that piece. The piece at a scout's own object is always sent, so
//! a request succeeds only if each group would have taken it.

use std::collections::VecDeque;

use holdfast_block::Extent;

use super::piece::Piece;
use super::requests::Requests;
use crate::context::Context;

/// Where a scout saves fewer pieces than this, so many are sent before it asks again.
const STRIDE: usize = 16;

/// Takes a scout's answer. It goes on to a later piece, if there is one.
pub fn report(
    cx: &mut Context,
    requests: &mut Requests,
    waiting: &mut VecDeque<Piece>,
    scout: Piece,
    empty_after: u32,
) {
    let own = scout.extent.object.index;
    let is_later = |it: &Piece| scout.scouts_for(it) && it.extent.object.index > own;
    let parents = scout.parents().map_or(&[][..], |it| it);
    let is_empty = |index: u32| {
        index - own <= empty_after
            && parents.iter().all(|it| it.group_of(index) == it.group_of(own))
    };
    let before = waiting.len();
    waiting.retain(|it| !(is_later(it) && is_empty(it.extent.object.index)));
    let left_out = before - waiting.len();
    (0..left_out).for_each(|_| requests.finish(cx, scout.request, Ok(())));

    let mut later = waiting.iter().enumerate().filter(|(_, it)| is_later(it));
    match later.nth(if left_out < STRIDE { STRIDE } else { 0 }) {
        Some((position, next)) => {
            let extent = Extent { count: 1, ..next.extent };
            waiting.insert(position, Piece { extent, awaits_parents: false, ..scout });
        }
        None => requests.finish(cx, scout.request, Ok(())),
    }
}
