//! A blank drive that takes no time, and keeps all that is written but the data.
//!
//! Invariant: it knows exactly how much memory it has touched, so that the rest of the process's
//! memory is the store's.

use holdfast_block::BLOCK_BYTES;
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Operation, Request};

use super::aged::DATA;

#[derive(Clone, Copy)]
enum Holds {
    Zeros,
    Data,
    /// A position in `kept`.
    Other(u32),
}

pub struct InstantDrive {
    blocks: Vec<Holds>,
    /// It never moves, since it has room for an eighth of the drive from the start.
    kept: Vec<[u8; BLOCK_BYTES]>,
    /// Positions in `kept` whose block has since been overwritten with data.
    unused: Vec<u32>,
}

impl InstantDrive {
    pub fn new(blocks: u64) -> Self {
        let blocks = blocks as usize;
        Self {
            blocks: vec![Holds::Zeros; blocks],
            kept: Vec::with_capacity(blocks / 8),
            unused: Vec::new(),
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        (size_of_val(&self.blocks[..]) + size_of_val(&self.kept[..])) as u64
    }

    pub fn run<M: Machine>(&mut self, mut machine: M) -> M::Output {
        while let Some(request) = machine.poll_io() {
            machine.handle_completion(self.perform(request));
        }
        machine.poll_done().expect("it waits for nothing")
    }

    pub fn perform(&mut self, Request { tag, operation }: Request) -> Completion {
        let addresses = operation.range().map(|address| address as usize).enumerate();
        let buffer = match operation {
            Operation::Read { mut buffer, .. } => {
                addresses.for_each(|(n, address)| *buffer.block_mut(n) = self.read(address));
                buffer
            }
            Operation::Write { buffer, .. } => {
                addresses.for_each(|(n, address)| self.write(address, buffer.block(n)));
                buffer
            }
            _ => Default::default(),
        };
        Completion { tag, buffer, result: Ok(()) }
    }

    fn read(&self, address: usize) -> [u8; BLOCK_BYTES] {
        match self.blocks[address] {
            Holds::Zeros => [0; BLOCK_BYTES],
            Holds::Data => DATA,
            Holds::Other(position) => self.kept[position as usize],
        }
    }

    fn write(&mut self, address: usize, block: &[u8; BLOCK_BYTES]) {
        if let Holds::Other(position) = std::mem::replace(&mut self.blocks[address], Holds::Data) {
            self.unused.push(position);
        }
        if *block != DATA {
            let position = self.unused.pop().unwrap_or_else(|| {
                self.kept.push(DATA);
                self.kept.len() as u32 - 1
            });
            self.kept[position as usize] = *block;
            self.blocks[address] = Holds::Other(position);
        }
    }
}
