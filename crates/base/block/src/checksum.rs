//! Invariant: a payload's checksum depends on a secret that tenants lack, on its volume's id and
//! on its place in that volume. So neither chosen contents, nor a misplaced block, nor another
//! volume's can pass for the right one.

use std::fmt;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{ObjectKey, VolumeId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "holdfast_format::fixint::le")] pub u64);

/// The cluster's checksum secret. Gateways make checksums with it and every copy verifies them.
#[derive(Clone, PartialEq, Eq)]
pub struct ChecksumKey {
    seed: [u8; 32],
    secret: [u8; 192],
}

impl ChecksumKey {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut secret = [0; 192];
        for (n, word) in (0..).zip(secret.chunks_exact_mut(8)) {
            word.copy_from_slice(&XxHash3_64::oneshot_with_seed(n, &seed).to_le_bytes());
        }
        Self { seed, secret }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// The checksum of bytes that say for themselves what they are, such as metadata.
    pub fn of_bytes(&self, bytes: &[u8]) -> Checksum {
        let hash = XxHash3_64::oneshot_with_secret(&self.secret, bytes);
        Checksum(hash.expect("the secret is longer than XXH3's minimum"))
    }

    /// The checksum of `data` as block `index` of `object`. The layer is left out, so that merging
    /// layers moves no data.
    pub fn of_block(&self, object: ObjectKey, index: u16, data: &[u8]) -> Checksum {
        Checksum(self.of_bytes(data).0 ^ self.of_place(object, index))
    }

    /// The checksum of the same block in another volume. No data is read, so damage on the way still shows.
    pub fn moved(
        &self,
        checksum: Checksum,
        (from, index): (ObjectKey, u16),
        to: VolumeId,
    ) -> Checksum {
        let to = ObjectKey { volume: to, ..from };
        Checksum(checksum.0 ^ self.of_place(from, index) ^ self.of_place(to, index))
    }

    fn of_place(&self, object: ObjectKey, index: u16) -> u64 {
        let mut place = [0; 16];
        place[..8].copy_from_slice(&object.volume.0.to_le_bytes());
        place[8..].copy_from_slice(&object.volume_block(index).to_le_bytes());
        self.of_bytes(&place).0
    }
}

impl fmt::Debug for ChecksumKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ChecksumKey(secret)")
    }
}
