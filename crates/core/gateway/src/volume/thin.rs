//! Requests that cover far more of a thin volume than it holds.
//!
//! Invariant: a group's word that it lacks some objects is used only by a request that began while
//! no data was on its way to them. Only a snapshot's, which cannot change, is kept for later requests.

use std::ops::Range;

use holdfast_block::{Extent, OBJECT_BYTES};

use super::{Pieces, Volume, status_range};
use crate::context::Context;
use crate::parent_read::{Purpose, RequestKey};
use crate::stream::{Beyond, Caller, Gathered, Piece, Sight, Sought, Work};
use crate::{Answer, Error, Origin, Span};

const OBJECT: u64 = OBJECT_BYTES as u64;
/// With fewer pieces in each group, it is quicker to send them than to ask.
const ZEROS_FOR_A_SCOUT: usize = 8;

impl Volume {
    fn has_data_on_its_way(&self, objects: Range<u32>) -> bool {
        self.streams.iter().any(|stream| stream.has_data_for(&objects))
    }

    /// Takes a request for block status, or for changed blocks.
    pub(super) fn map(
        &mut self,
        cx: &mut Context,
        (caller, origin): (Caller, Origin),
        (offset, length): (u64, u32),
        sought: Sought,
    ) -> Result<(), Error> {
        let range = status_range(self.spec(), offset, length)?;
        let end = offset + u64::from(length);
        if caller.client().is_some() && self.outstanding.requests.voids.cover(sought, offset..end) {
            caller.answer(cx, Ok(Answer::Status(vec![Span { length, hole: true }])));
            return Ok(());
        }
        let request = self.begin_status(caller, &range, end, sought);
        match sought {
            Sought::Data => self.read(cx, request, origin, range, false),
            Sought::ChangesSince(since) => {
                self.read_sources(cx, range, false, request, Purpose::Changes(request, since));
            }
        }
        Ok(())
    }

    /// `range` is looked up block by block. Its last whole object in each group looks ahead, and the answer
    /// goes on towards `end` as far as all those find nothing.
    fn begin_status(
        &mut self,
        caller: Caller,
        range: &Range<u64>,
        end: u64,
        sought: Sought,
    ) -> RequestKey {
        let beyond = (range.end / OBJECT) as u32..end.div_ceil(OBJECT) as u32;
        let sources = self.sources().unwrap_or_default();
        let groups = sources
            .iter()
            .map(|it| it.groups.len())
            .fold(self.spec().writing_body().1.len(), usize::max);
        // A visitor expects just that range.
        let goes_on = end > range.end
            && caller.client().is_some()
            && (1..=range.end / OBJECT - range.start / OBJECT).contains(&(groups as u64))
            && !self.has_data_on_its_way(beyond.clone());
        let gathered = match sought {
            Sought::Data => Gathered::for_status(range),
            Sought::ChangesSince(_) => Gathered::for_changes(range),
        };
        let request = self.outstanding.requests.begin(caller, range.clone(), gathered);
        if goes_on {
            let beyond = Beyond {
                from_object: beyond.start - groups as u32,
                empty_until: self.spec().size_bytes,
                request_end: end,
                lasting: self.spec().is_export().then_some(sought),
            };
            self.outstanding.requests.look_ahead(request, beyond);
        }
        request
    }

    /// Sends a scout ahead of each group's share of a long run of zeros. They must all be in one layer.
    pub(super) fn enqueue_zeros(&mut self, cx: &mut Context, pieces: Pieces) {
        let groups = self.spec().writing_body().1.len();
        let object = |at: usize| pieces[at].extent.object.index;
        if pieces.len() < groups * ZEROS_FOR_A_SCOUT
            || self.has_data_on_its_way(object(0)..object(pieces.len() - 1) + 1)
        {
            return self.enqueue(cx, pieces);
        }
        let scout = |first: &Piece| {
            self.outstanding.requests.add_scout(first.request);
            let work = Work::Read { with_data: false, reader: Origin::Remote };
            let read =
                Piece::new(first.request, Extent { count: 1, ..first.extent }, work, &self.beneath);
            Piece { sight: Sight::Scout, class: first.class, ..read }
        };
        let scouts: Vec<_> =
            pieces.iter().filter(|it| it.is_zeros()).take(groups).map(scout).collect();
        for piece in scouts.into_iter().chain(pieces) {
            self.streams[self.grant.volume.place_of(piece.extent.object)].push(cx, piece);
        }
        self.streams.iter_mut().for_each(|stream| stream.dispatch(cx));
    }
}
