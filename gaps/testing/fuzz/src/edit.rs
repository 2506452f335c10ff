//! One change to bytes that were valid. Invariant: any edit applies to any bytes.

use bytes::Bytes;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Edit {
    at: u16,
    change: Change,
}

#[derive(Deserialize)]
enum Change {
    /// Little-endian, in 1, 2, 4 or 8 bytes.
    Number {
        width_log2: u8,
        value: u64,
    },
    /// In place of one byte, which is how postcard's small numbers become large.
    Varint(u64),
    Add(u8),
    Copy {
        from: u16,
        length: u8,
    },
    Splice {
        removed: u8,
        with: Bytes,
    },
}

impl Edit {
    #[cfg(test)]
    pub fn number_at(at: u16, value: u64) -> Self {
        Self { at, change: Change::Varint(value) }
    }

    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let place = |at: u16| usize::from(at) % bytes.len().max(1);
        let at = place(self.at);
        let from = |at: usize, length: usize| at..bytes.len().min(at + length);
        let (removed, with) = match self.change {
            Change::Number { width_log2, value } => {
                let width = 1 << (width_log2 % 4);
                (width, value.to_le_bytes()[..width].to_vec())
            }
            Change::Varint(value) => (1, postcard::to_stdvec(&value).expect("it is a number")),
            Change::Add(step) => (1, vec![bytes.get(at).unwrap_or(&0).wrapping_add(step)]),
            Change::Copy { from: source, length } => {
                let copy = bytes[from(place(source), length.into())].to_vec();
                (copy.len(), copy)
            }
            Change::Splice { removed, ref with } => (removed.into(), with.to_vec()),
        };
        bytes.splice(from(at, removed), with);
    }
}
