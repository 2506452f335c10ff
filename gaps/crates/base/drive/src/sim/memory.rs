//! The simulated drive in memory, and what only a simulation can do to it.
//!
//! Invariant: [`Volatile`] can produce every readable state, at whole blocks, that a power cut
//! could.

use std::collections::VecDeque;
use std::io;

use holdfast_block::BLOCK_BYTES;
use rand::Rng;

use super::cut::{self, CutReport};
use super::image::{BlockBytes, Image, Page};
use super::medium::{Cached, Medium};
use super::{SimConfig, SimDrive};
use crate::Operation;

/// A medium that lives and dies with the simulation.
#[derive(Clone)]
pub struct Memory {
    image: Image,
    cache: VecDeque<Cached>,
    flushed: u64,
}

impl Medium for Memory {
    fn blocks(&self) -> u64 {
        self.image.blocks()
    }

    fn read(&self, block: u64, bytes: &mut [u8]) -> io::Result<()> {
        for (block, bytes) in (block..).zip(bytes.as_chunks_mut::<BLOCK_BYTES>().0) {
            self.image.page(block).copy_to(bytes);
        }
        Ok(())
    }

    fn write(&mut self, start: u64, bytes: &[u8], fua: bool) -> io::Result<()> {
        for (block, bytes) in (start..).zip(bytes.as_chunks().0) {
            let before = self.image.replace(block, Page::new(bytes));
            if !(fua && self.cache.is_empty()) {
                self.cache.push_back(Cached { block, before, first: block == start, forced: fua });
            }
        }
        Ok(())
    }

    fn overwrite(&mut self, block: u64, bytes: &BlockBytes) -> io::Result<()> {
        self.image.set_block(block, bytes);
        Ok(())
    }

    fn mark(&self) -> u64 {
        self.flushed + self.cache.len() as u64
    }

    fn flush(&mut self, mark: u64) -> io::Result<()> {
        self.cache.drain(..mark.saturating_sub(self.flushed) as usize);
        self.flushed = self.flushed.max(mark);
        Ok(())
    }

    fn cached(&self) -> io::Result<Vec<Cached>> {
        Ok(self.cache.iter().cloned().collect())
    }
}

const INFALLIBLE: &str = "memory does not fail";

impl SimDrive {
    /// A blank drive.
    pub fn new(blocks: u64, config: SimConfig) -> Self {
        Self::with_image(Image::blank(blocks), config)
    }

    pub fn with_image(image: Image, config: SimConfig) -> Self {
        Self::over(Memory { image, cache: VecDeque::new(), flushed: 0 }, config)
    }

    /// What reads see now, cached writes included. Clone it for a snapshot.
    pub fn image(&self) -> &Image {
        &self.medium.image
    }

    /// Swaps the contents, as when a drive is rolled back or wiped. Nothing in flight completes.
    pub fn restore(&mut self, image: Image) {
        self.abandon_requests();
        self.unreadable.clear();
        self.medium = Memory { image, cache: VecDeque::new(), flushed: 0 };
    }

    /// Each write or discard that is cached or in flight is kept, dropped or torn, and its blocks may be left
    /// unreadable. Nothing in flight completes. The drive is usable again at once, with the same
    /// [`Faults`](super::Faults).
    pub fn power_cut(&mut self) -> CutReport {
        if self.config.power_loss_protection {
            self.medium.flush(self.medium.mark()).expect(INFALLIBLE);
        }
        for operation in self.abandon_requests() {
            if let Operation::Write { block, buffer, .. } = operation {
                self.medium.write(block, &buffer, false).expect(INFALLIBLE);
            } else if let Operation::Discard { .. } = operation {
                self.erase(operation.range()).expect(INFALLIBLE);
            }
        }
        self.counters.power_cuts += 1;
        self.cut_power().expect(INFALLIBLE)
    }

    /// The process dies and the power stays on. The cache stays volatile, and most writes in flight
    /// still reach it, though nobody hears of them.
    pub fn kill(&mut self) {
        for operation in self.abandon_requests() {
            if let Operation::Write { block, buffer, .. } = operation {
                let blocks = match self.random.random_ratio(3, 4) {
                    true => buffer.blocks(),
                    false => self.random.random_range(0..buffer.blocks().max(1)),
                };
                self.medium.write(block, &buffer[..blocks * BLOCK_BYTES], false).expect(INFALLIBLE);
                self.counters.landed_after_kill += u64::from(blocks > 0);
            } else if let Operation::Discard { .. } = operation {
                self.erase(operation.range()).expect(INFALLIBLE);
            }
        }
        self.counters.kills += 1;
    }

    /// Flips one bit of `block`.
    pub fn rot(&mut self, block: u64) {
        self.flip_bit(block).expect(INFALLIBLE);
    }

    /// A seeded choice among the blocks that hold anything but zeros.
    pub fn pick_written(&mut self) -> Option<u64> {
        let written = self.medium.image.written();
        (!written.is_empty()).then(|| written[self.random.random_range(0..written.len())])
    }

    /// All that a power cut could take at this moment. The drive is not disturbed.
    pub fn volatile(&self) -> Volatile {
        let mut medium = self.medium.clone();
        for operation in self.in_flight() {
            if let Operation::Write { block, buffer, .. } = operation {
                medium.write(*block, buffer, false).expect(INFALLIBLE);
            } else if let Operation::Discard { .. } = operation {
                let is_written = |block: &u64| self.image().page(*block) != Page::default();
                for block in operation.range().filter(is_written) {
                    medium.write(block, &[0; BLOCK_BYTES], false).expect(INFALLIBLE);
                }
            }
        }
        let Memory { image: mut durable, cache, .. } = medium;
        let steps = cut::steps(cache.into(), |block| durable.page(block));
        for step in steps.iter().rev() {
            durable.replace(step.cached.block, step.cached.before.clone());
        }
        let mut blocks = Vec::new();
        for step in steps {
            if step.cached.forced {
                blocks.retain(|(block, _)| *block != step.cached.block);
                durable.replace(step.cached.block, step.after);
            } else {
                blocks.push((step.cached.block, step.after));
            }
        }
        Volatile { durable, blocks }
    }
}

/// A drive's durable contents, and the block writes that may or may not join them.
pub struct Volatile {
    durable: Image,
    blocks: Vec<(u64, Page)>,
}

impl Volatile {
    /// Where each volatile block was written, oldest first.
    pub fn addresses(&self) -> Vec<u64> {
        self.blocks.iter().map(|(block, _)| *block).collect()
    }

    /// The drive after a cut that keeps the block writes whose position `keep` accepts.
    pub fn image_keeping(&self, mut keep: impl FnMut(usize) -> bool) -> Image {
        let mut image = self.durable.clone();
        for (position, (block, page)) in self.blocks.iter().enumerate() {
            if keep(position) {
                image.replace(*block, page.clone());
            }
        }
        image
    }

    /// One image for each subset of the volatile blocks.
    pub fn every_outcome(&self) -> impl Iterator<Item = Image> {
        assert!(self.blocks.len() < 32, "too many volatile blocks to try every subset");
        (0..1_u32 << self.blocks.len()).map(|set| self.image_keeping(|n| set >> n & 1 == 1))
    }
}
