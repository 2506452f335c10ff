//! Guests' reads and writes that are waiting for their pieces.
//!
//! Invariant: a request is answered once, after all its pieces, and with the first error if any
//! piece had one.

mod gathering;
mod voids;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use holdfast_block::{BLOCK_BYTES, Block, Extent, LayerId, OBJECT_BYTES, Time};
use slab::Slab;

pub use self::gathering::{Beyond, Gathered};
use self::gathering::{Gathering, blocks_touched};
pub use self::voids::Sought;
use self::voids::Voids;
use super::caller::{Caller, ClientCall};
use super::piece::{Beneath, Piece, Work};
use crate::context::{Context, Rare};
use crate::flow::{Class, Conditions, Flow, Kind};
use crate::parent_read::{ParentRead, RequestKey};
use crate::{Error, MAX_DATA_BYTES, Pin, Request, Rest};

/// What a piece costs beyond its data, generously.
const PIECE_BYTES: usize = 1024;
/// What block status costs for each block, about which a parent may have to be asked.
const STATUS_BYTES: usize = size_of::<Block>();

/// The most that a volume can be charged for a request, however it is cut into pieces.
pub fn most_cost_bytes(request: &Request) -> usize {
    let data_piece = PIECE_BYTES + BLOCK_BYTES;
    let objects = |length: u32| length as usize / OBJECT_BYTES + 2;
    match *request {
        Request::Read { .. } | Request::Write { .. } => {
            request.bytes().map_or(1, |bytes| blocks_touched(&bytes)) * data_piece
        }
        // Either end may be a part of a block.
        Request::Zero { length, .. } => objects(length) * PIECE_BYTES + 2 * data_piece,
        Request::Status { length, .. } | Request::Changes { length, .. } => {
            let length = length.min(MAX_DATA_BYTES);
            objects(length) * PIECE_BYTES + (length as usize / BLOCK_BYTES + 2) * STATUS_BYTES
        }
        Request::Flush => PIECE_BYTES,
    }
}

/// One that has yet to start.
pub struct Waiting {
    pub caller: ClientCall,
    pub request: Request,
}

impl Waiting {
    pub fn cost_bytes(&self) -> usize {
        most_cost_bytes(&self.request)
    }
}

/// Who is waiting for a request.
enum Owner {
    Guest(Caller),
    Flattening,
    /// It goes on when the clone's own group has answered, whatever it says.
    ParentRead(Box<ParentRead>),
    /// The requests of these patches, which travel as one piece.
    Joined(Vec<Piece>),
}

struct Pending {
    owner: Owner,
    pieces_left: usize,
    answer: Gathering,
    error: Option<Error>,
    /// Of a try at a staged write.
    progress: Option<Box<WriteProgress>>,
    cost_bytes: usize,
    /// Its flow, and what it counts for there.
    weight: Option<(Kind, u32)>,
}

struct WriteProgress {
    layer: Arc<LayerId>,
    /// Some piece has taken effect, or may have.
    has_begun: bool,
    refused: Vec<Range<u64>>,
}

/// What became of a try at a staged write, or at a part of one.
pub struct EndedTry {
    pub bytes: Range<u64>,
    pub refused: Vec<Range<u64>>,
    pub has_begun: bool,
    /// In a way that another try would not mend.
    pub has_failed: bool,
    /// The pin that went to its client, if one did.
    pub client: Option<Weak<Arc<LayerId>>>,
}

#[derive(Default)]
pub struct Requests {
    pending: Slab<Pending>,
    used_bytes: usize,
    flows: [Flow; Kind::COUNT],
    /// The offsets of the copies that have ended. Receipts say how they fared.
    pub copied: Vec<u64>,
    /// They must be dealt with before their answers leave the lane.
    pub ended_tries: Vec<EndedTry>,
    pins: BTreeMap<LayerId, Weak<LayerId>>,
    pub voids: Voids,
}

impl Requests {
    pub fn begin(&mut self, caller: Caller, range: Range<u64>, gathered: Gathered) -> RequestKey {
        let cost_bytes = match &gathered {
            Gathered::Holes(blocks) | Gathered::Unchanged(blocks) => blocks.len() * STATUS_BYTES,
            _ => 0,
        };
        let key = self.insert(Owner::Guest(caller), range, gathered);
        self.pending[key.0].cost_bytes = cost_bytes;
        self.used_bytes += cost_bytes;
        key
    }

    pub fn begin_copy(&mut self, offset: u64) -> RequestKey {
        self.insert(Owner::Flattening, offset..offset, Gathered::Nothing)
    }

    pub fn begin_probe(&mut self, parent_read: ParentRead) -> RequestKey {
        let start =
            parent_read.extent.object.volume_block(parent_read.extent.first) * BLOCK_BYTES as u64;
        let range = start..start + BLOCK_BYTES as u64;
        self.insert(
            Owner::ParentRead(Box::new(parent_read)),
            range.clone(),
            Gathered::for_status(&range),
        )
    }

    /// Takes the answer to a probe that has read one of the volume's own runs, unless that was damaged.
    pub fn finish_run(&mut self, cx: &mut Context, key: RequestKey, blocks: Option<&[Block]>) {
        let Owner::ParentRead(read) = &mut self.pending[key.0].owner else {
            unreachable!("only probes read runs")
        };
        match blocks {
            Some(blocks) => read.absorb_run(blocks.to_vec()),
            None => read.give_up(),
        }
        self.finish(cx, key, Ok(()));
    }

    /// Returns the request whose one piece stands for both, the first of which may be several already.
    pub fn join(&mut self, earlier: &Piece, later: &Piece) -> RequestKey {
        if let Owner::Joined(parts) = &mut self.pending[earlier.request.0].owner {
            parts.push(later.clone());
            return earlier.request;
        }
        let parts = vec![earlier.clone(), later.clone()];
        let key = self.insert(Owner::Joined(parts), 0..0, Gathered::Nothing);
        self.pending[key.0].pieces_left = 1;
        key
    }

    /// Undoes that, if the request was made by it.
    pub fn part(&mut self, key: RequestKey) -> Option<Vec<Piece>> {
        let Owner::Joined(parts) = &mut self.pending[key.0].owner else { return None };
        let parts = std::mem::take(parts);
        self.pending.remove(key.0);
        Some(parts)
    }

    fn insert(&mut self, owner: Owner, range: Range<u64>, gathered: Gathered) -> RequestKey {
        let pending = Pending {
            owner,
            pieces_left: 0,
            answer: Gathering { range, gathered, beyond: None },
            error: None,
            progress: None,
            cost_bytes: 0,
            weight: None,
        };
        RequestKey(self.pending.insert(pending))
    }

    /// Counts a new request in its flow until it is answered, and says how urgent it is.
    pub fn classify(
        &mut self,
        now: Time,
        key: RequestKey,
        weight: (Kind, u32),
        conditions: Conditions,
    ) -> Class {
        self.pending[key.0].weight = Some(weight);
        self.flows[weight.0 as usize].begin(now, weight, conditions)
    }

    pub fn unanswered_cost(&self, kind: Kind) -> u32 {
        self.flows[kind as usize].unanswered()
    }

    /// Every piece must be added before any is finished.
    pub fn add_piece(&mut self, key: RequestKey, data_blocks: u16) {
        let pending = &mut self.pending[key.0];
        let cost_bytes = PIECE_BYTES + usize::from(data_blocks) * BLOCK_BYTES;
        pending.pieces_left += 1;
        pending.cost_bytes += cost_bytes;
        self.used_bytes += cost_bytes;
    }

    /// It is one among many pieces, whose charge has room for it.
    pub fn add_scout(&mut self, key: RequestKey) {
        self.pending[key.0].pieces_left += 1;
    }

    /// Adds each part of a request as the iterator yields its piece.
    pub fn pieces(
        &mut self,
        key: RequestKey,
        parts: impl Iterator<Item = (Extent, Work)>,
        beneath: &Option<Arc<Beneath>>,
    ) -> impl Iterator<Item = Piece> {
        parts.map(move |(extent, work)| {
            self.add_piece(key, if work.moves_data() { extent.count } else { 0 });
            Piece::new(key, extent, work, beneath)
        })
    }

    /// The request is a try at a staged write, whose pieces may fare differently.
    pub fn note_staged(&mut self, key: RequestKey, layer: LayerId) {
        let progress =
            WriteProgress { layer: self.pin(layer), has_begun: false, refused: Vec::new() };
        self.pending[key.0].progress = Some(Box::new(progress));
    }

    pub fn pin(&mut self, layer: LayerId) -> Arc<LayerId> {
        let pin = self.pins.get(&layer).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(layer));
        self.pins.insert(layer, Arc::downgrade(&pin));
        pin
    }

    /// The layers in which a write may be half done, and is still to be finished. Lowest first.
    pub fn pinned(&self) -> impl Iterator<Item = LayerId> {
        self.pins.iter().filter(|(_, pin)| pin.strong_count() > 0).map(|(&layer, _)| layer)
    }

    /// Returns whether the layers beneath `layer` are free of pins, and if so forgets them.
    pub fn unpin_below(&mut self, layer: LayerId) -> bool {
        self.pins.retain(|&it, pin| it >= layer || pin.strong_count() > 0);
        self.pins.range(..layer).next().is_none()
    }

    pub fn look_ahead(&mut self, key: RequestKey, beyond: Beyond) {
        self.pending[key.0].answer.beyond = Some(Box::new(beyond));
    }

    /// Also those that the requests under way will find.
    pub fn forget_voids(&mut self) {
        self.voids = Voids::default();
        let beyonds = self.pending.iter_mut().filter_map(|(_, it)| it.answer.beyond.as_mut());
        beyonds.for_each(|it| it.lasting = None);
    }

    pub fn looks_ahead(&self, key: RequestKey, piece: Extent) -> bool {
        self.pending[key.0]
            .answer
            .beyond
            .as_ref()
            .is_some_and(|it| piece.object.index >= it.from_object)
    }

    /// Finishes a piece of a read or status request. The blocks have been verified.
    pub fn finish_read(
        &mut self,
        cx: &mut Context,
        key: RequestKey,
        at: Extent,
        blocks: &[Block],
        empty_after: u32,
    ) {
        let looks_ahead = self.looks_ahead(key, at);
        let pending = &mut self.pending[key.0];
        if let Some(beyond) = pending.answer.beyond.as_mut().filter(|_| looks_ahead) {
            let next_object = u64::from(at.object.index) + 1 + u64::from(empty_after);
            beyond.empty_until = beyond.empty_until.min(next_object * OBJECT_BYTES as u64);
        }
        let mut result = Ok(());
        for (index, block) in at.indices().zip(blocks) {
            result =
                result.and(pending.answer.gather(at.object.volume_block(index), &block.content));
        }
        if result.is_err() {
            cx.rare.count(Rare::BlockLost);
        }
        self.finish(cx, key, result);
    }

    /// Finishes a piece of a write, for which there was no space. If it `is_repeat`, there may have
    /// been space the first time.
    pub fn refuse(&mut self, cx: &mut Context, key: RequestKey, piece: Extent, is_repeat: bool) {
        if let Some(parts) = self.part(key) {
            return parts.iter().for_each(|it| self.refuse(cx, it.request, it.extent, is_repeat));
        }
        let pending = &mut self.pending[key.0];
        let first = piece.object.volume_block(piece.first);
        let last = first + u64::from(piece.count) - 1;
        let bytes = pending.answer.overlap(first).start..pending.answer.overlap(last).end;
        if let Some(WriteProgress { refused, has_begun, .. }) = pending.progress.as_deref_mut() {
            *has_begun |= is_repeat;
            // It may have been sent to several layers, and cut up in the same way for each.
            let is_new = !refused.iter().any(|it| it.contains(&bytes.start));
            match refused.last_mut() {
                _ if !is_new => {}
                Some(before) if before.end == bytes.start => before.end = bytes.end,
                _ => refused.push(bytes),
            }
        }
        self.finish(cx, key, Err(Error::NoSpace));
    }

    pub fn finish(&mut self, cx: &mut Context, key: RequestKey, result: Result<(), Error>) {
        let pending = &mut self.pending[key.0];
        let earlier = pending.error;
        // A want of space must not hide a failure that a retry would not mend.
        let graver = result.err().filter(|_| earlier == Some(Error::NoSpace));
        pending.error = graver.or(earlier).or(result.err());
        pending.progress.iter_mut().for_each(|it| it.has_begun |= result.is_ok());
        assert!(pending.pieces_left > 0, "a piece was finished twice");
        pending.pieces_left -= 1;
        if pending.pieces_left == 0 {
            let mut pending = self.pending.remove(key.0);
            let rest = pending.progress.take().and_then(|progress| {
                let WriteProgress { layer, has_begun, refused } = *progress;
                let is_half_done = has_begun && pending.error == Some(Error::NoSpace);
                let rest = is_half_done
                    .then(|| Rest { refused: refused.clone(), pin: Pin(Arc::new(layer)) });
                self.ended_tries.push(EndedTry {
                    bytes: pending.answer.range.clone(),
                    refused,
                    has_begun,
                    has_failed: pending.error.is_some_and(|it| it != Error::NoSpace),
                    client: rest.as_ref().map(|it| Arc::downgrade(&it.pin.0)),
                });
                rest
            });
            if let Some((kind, cost)) = pending.weight {
                self.flows[kind as usize].end(cx.now, cost);
            }
            if let Some(&Beyond { empty_until, request_end, lasting: Some(sought), .. }) =
                pending.answer.beyond.as_deref()
                && pending.error.is_none()
                && empty_until > request_end
            {
                self.voids.add(sought, pending.answer.range.end..empty_until);
            }
            self.used_bytes -= pending.cost_bytes;
            assert!(!self.pending.is_empty() || self.used_bytes == 0, "memory has leaked");
            match pending.owner {
                Owner::Guest(caller) => {
                    caller.answer_in_part(cx, pending.answer.into_result(pending.error), rest)
                }
                Owner::Flattening => self.copied.push(pending.answer.range.start),
                Owner::ParentRead(parent_read) => cx.parent_reads.push_back(*parent_read),
                Owner::Joined(parts) => {
                    parts.iter().for_each(|it| self.finish(cx, it.request, result))
                }
            }
        }
    }

    /// The caller must also forget every piece.
    pub fn fail_all(&mut self, cx: &mut Context, error: Error) {
        for (_, pending) in std::mem::take(self).pending {
            if let Owner::Guest(caller) = pending.owner {
                caller.answer(cx, Err(error));
            }
        }
    }

    pub fn count(&self) -> usize {
        self.pending.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub fn shrink(&mut self) {
        self.pending.shrink_to_fit();
    }
}
