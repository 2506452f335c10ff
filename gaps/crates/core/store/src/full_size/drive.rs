//! A drive that starts out with [`Aged`] contents, and keeps all that is written but the data.
//!
//! Invariant: it behaves as a datacenter NVMe drive does at light load. Requests take a fixed time
//! and share one bandwidth, and none is ever lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use holdfast_drive::{Completion, Operation, Request};
use rustc_hash::FxHashMap;

use super::aged::{Aged, DATA};

const READ: Duration = Duration::from_micros(80);
const WRITE: Duration = Duration::from_micros(25);
const BARRIER: Duration = Duration::from_micros(10);
const DISCARD: Duration = Duration::from_millis(1);
/// 3 GB a second.
const PER_BLOCK: Duration = Duration::from_nanos(1365);

/// Without their trailing zeros, and `None` for data.
type Blocks = FxHashMap<u64, Option<Box<[u8]>>>;

#[derive(Default)]
pub struct ModelDrive {
    pub aged: Option<Arc<Aged>>,
    /// What was written before each fork, and since the last.
    shared: Vec<Arc<Blocks>>,
    own: Blocks,
    in_flight: BTreeMap<(Time, u64), Completion>,
    busy_until: Time,
    pub bytes_kept: u64,
}

impl ModelDrive {
    /// Another drive with the same contents. Requests in flight have reached it.
    pub fn fork(&mut self) -> Self {
        if !self.own.is_empty() {
            self.shared.push(Arc::new(std::mem::take(&mut self.own)));
        }
        Self { aged: self.aged.clone(), shared: self.shared.clone(), ..Self::default() }
    }

    pub fn submit(&mut self, now: Time, Request { tag, operation }: Request) {
        let blocks = operation.range();
        let is_transfer = !matches!(operation, Operation::Discard { .. });
        let transferred = if is_transfer { blocks.clone().count() } else { 0 };
        self.busy_until = self.busy_until.max(now) + PER_BLOCK * transferred as u32;
        let (buffer, latency) = match operation {
            Operation::Read { mut buffer, .. } => {
                blocks.enumerate().for_each(|(n, address)| self.read(address, buffer.block_mut(n)));
                (buffer, READ)
            }
            Operation::Write { buffer, .. } => {
                blocks.enumerate().for_each(|(n, address)| self.write(address, buffer.block(n)));
                (buffer, WRITE)
            }
            Operation::Barrier => (Default::default(), BARRIER),
            Operation::Discard { .. } => (Default::default(), DISCARD),
        };
        self.in_flight
            .insert((self.busy_until + latency, tag), Completion { tag, buffer, result: Ok(()) });
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.in_flight.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn poll(&mut self, now: Time) -> Option<Completion> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }

    fn read(&self, address: u64, block: &mut [u8; BLOCK_BYTES]) {
        let mut layers = [&self.own].into_iter().chain(self.shared.iter().rev().map(Arc::as_ref));
        let aged = || self.aged.as_ref().and_then(|aged| aged.node_at(address));
        match layers.find_map(|layer| layer.get(&address)) {
            Some(Some(bytes)) => {
                block[..bytes.len()].copy_from_slice(bytes);
                block[bytes.len()..].fill(0);
            }
            None if self.aged.is_none() => block.fill(0),
            None if let Some(node) = aged() => block.copy_from_slice(&node),
            _ => *block = DATA,
        }
    }

    fn write(&mut self, address: u64, block: &[u8; BLOCK_BYTES]) {
        let used =
            || block.as_chunks::<64>().0.iter().rposition(|it| *it != [0; 64]).map_or(0, |n| n + 1);
        let kept: Option<Box<[u8]>> = (*block != DATA).then(|| block[..64 * used()].into());
        let size = |kept: &Option<Box<[u8]>>| 48 + kept.as_ref().map_or(0, |it| it.len() as u64);
        self.bytes_kept += size(&kept);
        self.bytes_kept -= self.own.insert(address, kept).as_ref().map_or(0, size);
    }
}
