//! Reads scattered blocks and checks each against what its parent expects.
//!
//! Invariant: no block is handed on unchecked, and one bad block never costs its neighbours: what
//! fails in a long request is read again alone.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Checksum, ChecksumKey, ObjectKey};
use holdfast_drive::Buffer;
use slab::Slab;
use smallvec::SmallVec;

use super::{Finished, Io, MAX_REQUEST_BLOCKS, Purpose};
use crate::disk::node::NodeRef;
use crate::disk::slot::{Slot, Value};
use crate::disk::superblock::{Found, Superblock};
use crate::pages::PageRef;

/// A verdict of damage can be final, so a passing fault must not bring it about.
pub const ATTEMPTS: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub address: u64,
    pub expect: Expect,
}

impl Want {
    pub fn node(node: NodeRef, copy: usize) -> Self {
        Self { address: node.copies[copy].get(), expect: Expect::Node(node.checksum) }
    }

    /// The data of block `index` of `object`, if its slot has any.
    pub fn data(object: ObjectKey, index: u16, slot: Slot) -> Option<Self> {
        let Value::Data { address, checksum } = slot.value else { return None };
        Some(Self { address: address.get(), expect: Expect::Data { object, index, checksum } })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Expect {
    /// The block is checked by whoever uses it.
    Anything,
    /// Whatever else is there after every attempt is handed on too, since it tells what the drive is.
    Superblock,
    Node(Checksum),
    Page(PageRef),
    Data {
        object: ObjectKey,
        index: u16,
        checksum: Checksum,
    },
}

impl Expect {
    fn is_met(self, key: &ChecksumKey, block: &[u8]) -> bool {
        match self {
            Self::Anything => true,
            Self::Superblock => matches!(Superblock::decode(block), Found::Valid(_)),
            Self::Node(checksum) => key.of_bytes(block) == checksum,
            Self::Page(page) => page.matches(key, block),
            Self::Data { object, index, checksum } => {
                key.of_block(object, index, block) == checksum
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unavailable {
    /// The drive returned an error, so what it holds is unknown.
    Unreadable,
    /// The drive holds something else.
    Wrong,
}

/// One outcome for each [`Want`], in order.
pub type Fetched = SmallVec<[Result<Bytes, Unavailable>; 1]>;

struct Job<T> {
    owner: T,
    wants: SmallVec<[Want; 1]>,
    fetched: Fetched,
    parts_left: usize,
}

/// One request, for some consecutive wants of a job.
struct Part {
    job: usize,
    wants: std::ops::Range<usize>,
    attempt: u8,
}

struct Shared(Arc<Buffer>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Runs any number of jobs, each on behalf of a `T`.
pub struct Fetcher<T> {
    purpose: Purpose,
    /// Unwanted blocks to read through, to save a request. Only for regions with no write in flight.
    max_gap: u64,
    /// Buffers to use again once nobody else holds them.
    lent: Option<VecDeque<Arc<Buffer>>>,
    jobs: Slab<Job<T>>,
    parts: Slab<Part>,
}

impl<T> Fetcher<T> {
    pub fn new(purpose: Purpose) -> Self {
        Self { purpose, max_gap: 0, lent: None, jobs: Slab::new(), parts: Slab::new() }
    }

    /// For gigabytes, where fresh memory for each request would cost more than the drive does.
    pub fn for_bulk(purpose: Purpose, max_gap: u64) -> Self {
        Self { max_gap, lent: Some(VecDeque::new()), ..Self::new(purpose) }
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Returns the result at once if nothing is wanted.
    #[must_use]
    pub fn start(
        &mut self,
        io: &mut Io,
        owner: T,
        wants: impl IntoIterator<Item = Want>,
    ) -> Option<(T, Fetched)> {
        let wants: SmallVec<[Want; 1]> = wants.into_iter().collect();
        if wants.is_empty() {
            return Some((owner, Fetched::new()));
        }
        let fetched = wants.iter().map(|_| Err(Unavailable::Unreadable)).collect();
        let count = wants.len();
        let job = self.jobs.insert(Job { owner, wants, fetched, parts_left: 0 });
        let mut first = 0;
        for end in 1..=count {
            let address = |n: usize| self.jobs[job].wants[n].address;
            let joins = end < count
                && (1..=self.max_gap + 1).contains(&address(end).wrapping_sub(address(end - 1)))
                && address(end).wrapping_sub(address(first)) < MAX_REQUEST_BLOCKS as u64;
            if !joins {
                self.read(io, Part { job, wants: first..end, attempt: 1 });
                first = end;
            }
        }
        None
    }

    /// Returns a job's result with its last completion.
    #[must_use]
    pub fn finish(
        &mut self,
        io: &mut Io,
        key: &ChecksumKey,
        finished: Finished,
    ) -> Option<(T, Fetched)> {
        let part = self.parts.remove(finished.id as usize);
        let bytes = match &mut self.lent {
            Some(lent) => {
                let buffer = Arc::new(finished.buffer);
                lent.push_back(Arc::clone(&buffer));
                Bytes::from_owner(Shared(buffer))
            }
            None => Bytes::from_owner(finished.buffer),
        };
        let start = self.jobs[part.job].wants[part.wants.start].address;
        let is_unreadable = bytes.is_empty() && part.wants.len() == 1;
        for n in part.wants {
            let job = &mut self.jobs[part.job];
            let Want { address, expect } = job.wants[n];
            let mut is_right = false;
            if !bytes.is_empty() {
                let offset = address.wrapping_sub(start) as usize * BLOCK_BYTES;
                let block = bytes.slice(offset..offset + BLOCK_BYTES);
                is_right = expect.is_met(key, &block);
                let is_of_use = is_right || matches!(expect, Expect::Superblock);
                job.fetched[n] = if is_of_use { Ok(block) } else { Err(Unavailable::Wrong) };
            }
            if !is_right && !is_unreadable && part.attempt < ATTEMPTS {
                self.read(io, Part { job: part.job, wants: n..n + 1, attempt: part.attempt + 1 });
            }
        }
        self.jobs[part.job].parts_left -= 1;
        (self.jobs[part.job].parts_left == 0).then(|| {
            let job = self.jobs.remove(part.job);
            (job.owner, job.fetched)
        })
    }

    fn read(&mut self, io: &mut Io, part: Part) {
        let job = &mut self.jobs[part.job];
        job.parts_left += 1;
        let first = job.wants[part.wants.start].address;
        let count = job.wants[part.wants.end - 1].address.wrapping_sub(first) as usize + 1;
        let is_back = |buffer: &mut Arc<Buffer>| Arc::strong_count(buffer) == 1;
        let used = self.lent.as_mut().and_then(|lent| lent.pop_front_if(is_back));
        let used = used.and_then(Arc::into_inner).filter(|buffer| buffer.capacity() >= count);
        let mut buffer = used.unwrap_or_else(|| Buffer::with_capacity(count));
        buffer.resize(count);
        io.read(self.purpose, self.parts.insert(part) as u64, first, buffer);
    }
}
