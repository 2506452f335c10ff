//! Staged writes, from their first piece until all of them has taken effect. A full drive can make
//! that take many tries: by the guest, or by the gateway once the guest's frontend has let go.
//!
//! Invariant: a write that is half done stays staged and pins its layer until it is whole, or its
//! client is told that it has failed. Meanwhile no other request touches its bytes. So finishing it
//! undoes nothing, and changes nothing that anyone has seen.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use holdfast_block::{ChecksumKey, LayerId};

use crate::retention::{Retention, Staged, WholeWrite};
use crate::stream::{EndedTry, PinKey};

#[derive(Default)]
pub struct UnfinishedWrites {
    /// By their first bytes. No two overlap.
    staged: BTreeMap<u64, Unfinished>,
    /// The pins that clients still keep for writes that have become whole.
    finished: Vec<Weak<Arc<LayerId>>>,
}

struct Unfinished {
    bytes: Range<u64>,
    has_data: bool,
    /// It pins the layer.
    layer: Arc<LayerId>,
    staged: Staged,
    /// What no try has written, or is writing.
    missing: Vec<Range<u64>>,
    tries_under_way: usize,
    may_have_begun: bool,
    /// It ends with the tries that are under way, however they end.
    is_given_up: bool,
    /// Something waits for it to end, so a want of space is no longer a reason to try later.
    is_awaited: bool,
    /// The pin that its client was given last. While that is kept, the client does the trying.
    client: Weak<Arc<LayerId>>,
}

impl UnfinishedWrites {
    /// `may_have_begun` is for a write that an earlier process staged.
    pub fn add(
        &mut self,
        write: &WholeWrite,
        staged: Staged,
        layer: Arc<LayerId>,
        may_have_begun: bool,
    ) {
        assert!(self.overlapping(&write.bytes).next().is_none(), "two staged writes overlap");
        let unfinished = Unfinished {
            bytes: write.bytes.clone(),
            has_data: write.data.is_some(),
            layer,
            staged,
            missing: vec![write.bytes.clone()],
            tries_under_way: 0,
            may_have_begun,
            is_given_up: write.may_fail,
            is_awaited: false,
            client: Weak::new(),
        };
        self.staged.insert(write.bytes.start, unfinished);
    }

    pub fn is_empty(&self) -> bool {
        self.staged.is_empty()
    }

    fn overlapping(&self, bytes: &Range<u64>) -> impl Iterator<Item = &Unfinished> {
        let before_end = self.staged.range(..bytes.end).rev().map(|(_, it)| it);
        before_end.take_while(|it| it.bytes.end > bytes.start)
    }

    fn around(&mut self, bytes: &Range<u64>) -> &mut Unfinished {
        let found = self.staged.range_mut(..=bytes.start).next_back().map(|(_, it)| it);
        found.filter(|it| bytes.end <= it.bytes.end).expect("a try is within its write")
    }

    /// If this is another try at one of them, the layer that it began in. A client that has lost
    /// its pin sends the whole write again, which is known by its contents.
    pub fn layer_of(
        &self,
        write: &WholeWrite,
        has_pin: bool,
        retention: &Retention,
    ) -> Option<LayerId> {
        let it = self.overlapping(&write.bytes).next()?;
        let is_part = it.bytes.start <= write.bytes.start && write.bytes.end <= it.bytes.end;
        let is_same = (it.bytes == write.bytes || (has_pin && is_part))
            && it.part(write.bytes.clone(), retention).data == write.data;
        is_same.then_some(*it.layer)
    }

    /// `is_last` if its client would be told of a want of space, and need not try again.
    pub fn begin_try(&mut self, bytes: &Range<u64>, is_last: bool) {
        let it = self.around(bytes);
        it.missing.retain(|part| part.start < bytes.start || bytes.end < part.end);
        it.tries_under_way += 1;
        it.is_given_up |= is_last;
    }

    pub fn end_try(&mut self, ended: EndedTry, retention: &mut Retention) {
        let it = self.around(&ended.bytes);
        it.tries_under_way -= 1;
        it.missing.extend(ended.refused);
        it.may_have_begun |= ended.has_begun;
        it.is_given_up |= ended.has_failed || !it.may_have_begun;
        if let Some(client) = ended.client {
            it.client = client;
        }
        if it.tries_under_way == 0 && (it.is_given_up || it.missing.is_empty()) {
            let start = it.bytes.start;
            let Unfinished { staged, client, is_given_up, .. } =
                self.staged.remove(&start).expect("just seen");
            retention.unstage(staged);
            self.finished.extend((!is_given_up).then_some(client));
            self.finished.retain(|pin| pin.strong_count() > 0);
        }
    }

    pub fn has_finished(&self, pin: PinKey) -> bool {
        self.finished.iter().any(|it| it.as_ptr().addr() == pin.address)
    }

    /// Returns whether any of these bytes belong to a write that is half done, and hastens that. Even a
    /// read must wait, and even if the pin is kept: its holder may have died unnoticed.
    pub fn await_in(&mut self, bytes: &Range<u64>) -> bool {
        let before_end = self.staged.range_mut(..bytes.end).rev().map(|(_, it)| it);
        let overlapping = before_end.take_while(|it| it.bytes.end > bytes.start);
        overlapping.filter(|it| it.may_have_begun).map(|it| it.is_awaited = true).count() > 0
    }

    pub fn await_orphans(&mut self) {
        self.staged
            .values_mut()
            .for_each(|it| it.is_awaited |= it.may_have_begun && it.is_orphan());
    }

    /// A move waits for these, and the body that it leaves may never have room again.
    pub fn await_below(&mut self, layer: LayerId) {
        self.staged
            .values_mut()
            .for_each(|it| it.is_awaited |= it.may_have_begun && *it.layer < layer);
    }

    /// Whether something waits for a write there that must become whole.
    pub fn is_owed_in(&self, bytes: &Range<u64>) -> bool {
        self.overlapping(bytes).any(|it| it.is_awaited && !it.is_given_up)
    }

    /// The missing parts that are the gateway's to try: of writes that are awaited, and unless
    /// `only_awaited` of orphans. `None` if the memory that holds one has been damaged.
    pub fn due_parts(
        &self,
        only_awaited: bool,
        retention: &Retention,
        key: &ChecksumKey,
    ) -> Option<Vec<WholeWrite>> {
        let is_due = |it: &&Unfinished| {
            it.tries_under_way == 0 && (it.is_awaited || (it.is_orphan() && !only_awaited))
        };
        let mut parts = Vec::new();
        for it in self.staged.values().filter(is_due) {
            parts.extend(it.missing.iter().map(|part| it.part(part.clone(), retention)));
            retention.is_intact(&it.staged, key).then_some(())?;
        }
        Some(parts)
    }

    /// The shared memory of those that wait for space.
    pub fn waiting_bytes(&self) -> usize {
        self.staged.values().filter(|it| it.tries_under_way == 0).map(|it| it.staged.bytes()).sum()
    }
}

impl Unfinished {
    fn is_orphan(&self) -> bool {
        self.client.strong_count() == 0
    }

    fn part(&self, bytes: Range<u64>, retention: &Retention) -> WholeWrite {
        let within =
            (bytes.start - self.bytes.start) as usize..(bytes.end - self.bytes.start) as usize;
        let data = self.has_data.then(|| retention.read_staged(&self.staged, within));
        WholeWrite { bytes, data, layer: *self.layer, may_fail: self.is_given_up }
    }
}
