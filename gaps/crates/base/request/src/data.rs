//! What a read returns.
//!
//! Invariant: no part is empty, and where the bytes are divided makes no difference to their value.

use bytes::Bytes;
use smallvec::SmallVec;

/// Consecutive bytes, left in the buffers in which they arrived.
#[derive(Clone, Debug, Default, Eq)]
pub struct Data(SmallVec<[Bytes; 1]>);

impl Data {
    pub fn parts(&self) -> &[Bytes] {
        &self.0
    }

    /// It copies them unless they are one part.
    pub fn joined(&self) -> Bytes {
        match self.parts() {
            [only] => only.clone(),
            parts => parts.concat().into(),
        }
    }
}

impl PartialEq for Data {
    fn eq(&self, other: &Self) -> bool {
        self.joined() == other.joined()
    }
}

impl FromIterator<Bytes> for Data {
    fn from_iter<Parts: IntoIterator<Item = Bytes>>(parts: Parts) -> Self {
        let mut parts = SmallVec::from_iter(parts);
        parts.retain(|part: &mut Bytes| !part.is_empty());
        Self(parts)
    }
}

impl IntoIterator for Data {
    type Item = Bytes;
    type IntoIter = smallvec::IntoIter<[Bytes; 1]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl From<Bytes> for Data {
    fn from(bytes: Bytes) -> Self {
        Self::from_iter([bytes])
    }
}

impl From<Vec<u8>> for Data {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}
