//! The memory that sockets are read into. Payloads stay where they land, and are not copied out.
//!
//! Invariant: however long payloads are kept, they pin at most [`MAX_LENT`] buffers. Beyond that
//! they are copied, so one stalled stream cannot hold many times its own size.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

/// The most that one read brings. A turn's payloads should still be in the cache when they are used.
pub(super) const BUFFER_BYTES: usize = 256 << 10;
const MAX_LENT: usize = 32;

#[derive(Default)]
pub(super) struct Landing {
    /// The first that is free is used, so the same few stay warm.
    buffers: Vec<Arc<Vec<u8>>>,
}

/// What one read brought.
pub(super) struct Landed<'a> {
    buffer: &'a Arc<Vec<u8>>,
    length: usize,
    may_lend: bool,
}

struct Loan(Arc<Vec<u8>>);

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Landing {
    pub fn read(
        &mut self,
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<Landed<'_>> {
        let free = self.buffers.iter().position(|buffer| Arc::strong_count(buffer) == 1);
        let index = free.unwrap_or_else(|| {
            self.buffers.push(Arc::new(vec![0; BUFFER_BYTES]));
            self.buffers.len() - 1
        });
        let buffer = &mut self.buffers[index];
        let length = read(Arc::get_mut(buffer).expect("nobody else holds it"))?;
        Ok(Landed { buffer, length, may_lend: index < MAX_LENT })
    }

    /// Gives back the memory that a burst left behind.
    pub fn shrink(&mut self) {
        let mut free = 0;
        self.buffers.retain(|buffer| {
            free += usize::from(Arc::strong_count(buffer) == 1);
            free <= 2 || Arc::strong_count(buffer) > 1
        });
    }
}

impl Landed<'_> {
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    /// Makes parts of [`Self::bytes`] outlive the read.
    pub fn keeper(&self) -> impl FnMut(&[u8]) -> Bytes {
        let mut whole = None;
        move |part| match self.may_lend {
            true => whole
                .get_or_insert_with(|| Bytes::from_owner(Loan(self.buffer.clone())))
                .slice_ref(part),
            false => Bytes::copy_from_slice(part),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_payloads_stay_intact_and_pin_only_so_many_buffers() {
        let mut landing = Landing::default();
        let mut keep = |byte| {
            let landed = landing.read(|room| io::Read::read(&mut &[byte; 9][..], room)).unwrap();
            landed.keeper()(landed.bytes())
        };
        let kept: Vec<_> = (0..200).map(&mut keep).collect();
        assert!((0..).zip(&kept).all(|(byte, bytes)| bytes[..] == [byte; 9]));
        assert_eq!(landing.buffers.len(), MAX_LENT + 1);
        drop(kept);
        landing.shrink();
        assert_eq!(landing.buffers.len(), 2);
    }
}
